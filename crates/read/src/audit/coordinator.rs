//! Conducts an audit: shares its checks out among the nodes, and adds up what they find.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::take;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tessera_api::{Contradictions, Verification, Verifying};
use tessera_catalog::{Catalog, ClosureFiles, FileId, NodeId};
use tessera_node::files::FileError;
use tessera_node::{Error, Node, shortened};
use tessera_peer::{Addressee, Channel};
use tessera_proof::audit::Findings;
use tessera_rdf::UNNAMED_GRAPH;
use tokio::sync::watch;

use super::auditor;
use super::auditor::{AuditSpec, Check};
use crate::batches::{check_whole, chunks, holders_up, replay};
use crate::versions::Versions;

/// Of segments.
const CHECKED_TOGETHER_BYTES: u64 = 1 << 20;

pub(super) struct AuditCoordinator {
    pub node: Arc<Node>,
    pub catalog: Arc<Catalog>,
    pub closure: Arc<ClosureFiles>,
    pub version: u64,
    pub dataset: Option<String>,
    /// Whether to leave out the files that all graphs share.
    pub is_confined: bool,
    /// How many the closure was published with.
    pub triples: u64,
    pub progress: watch::Sender<Verifying>,
    pub findings: Mutex<Findings>,
}

type Auditors = BTreeMap<NodeId, Channel>;

impl AuditCoordinator {
    pub async fn run(self, versions: &Arc<Versions>, sample: Option<usize>) -> Result<Verification, Error> {
        if sample.is_some() && !self.is_confined {
            self.check_catalog().await;
        }
        let copies = if sample.is_some() { self.check_files().await? } else { 0 };
        match self.check_contents(sample).await {
            Ok(()) => {}
            Err(error) if self.findings.lock().problems.is_empty() => return Err(error),
            // Asking again would lose what has been found, since damaged files get repaired.
            Err(error) => {
                self.report(format!("the remaining checks could not be made: {}", shortened(error)))
            }
        }
        let Findings { problems, asserted, proved, undecided, fingerprint, .. } = self.findings.into_inner();
        let (version, triples, fingerprint) = (self.version, fingerprint.lines(), fingerprint.to_string());
        let mut contradictions = Vec::new();
        if sample.is_some() && problems.is_empty() {
            let reader = versions.open_dataset_in(&self.catalog, version, self.dataset.as_deref())?;
            contradictions =
                reader.run(|closure| closure.contradictions(None, Contradictions::EXAMPLES_MAX)).await?;
        }
        Ok(Verification {
            version,
            problems,
            copies,
            asserted,
            proved,
            undecided,
            triples,
            fingerprint,
            contradictions,
        })
    }

    /// Has every node that is up read its files of the catalog.
    async fn check_catalog(&self) {
        let up = self.catalog.members.nodes().keys().copied().filter(|&node| self.catalog.is_up(node));
        let checks = up.map(async |node| {
            let address = self.address(node);
            // As with the other files, a node that does not answer has no copy that counts.
            if let Ok(Ok(found)) =
                self.node.while_up(node, self.node.consensus.scrub(&self.addressee(node))).await
            {
                found.iter().for_each(|damage| self.report(format!("on {address}, {damage}")));
            }
        });
        join_all(checks).await;
    }

    /// Has every copy of every file read whole. Returns the number of good ones.
    async fn check_files(&self) -> Result<u64, Error> {
        let mut files = self.closure.partitions.concat();
        if !self.is_confined {
            files.extend(
                chunks(&self.node, (self.catalog.clone(), self.version), |_, _, it| Some(it.file)).await?,
            );
            files.extend(
                self.catalog.inputs.ledger().volumes.iter().flat_map(|it| &it.labels).map(|label| label.id),
            );
        }
        files.sort_unstable();
        files.dedup();
        let copies: Vec<_> = files
            .iter()
            .flat_map(|&file| holders_up(&self.catalog, file).map(move |holder| (file, holder)))
            .collect();
        self.begin("reading every copy of its files", copies.len());
        let read = stream::iter(copies).map(|(file, holder)| async move {
            let to = self.addressee(holder);
            let verify = self.node.files.verify(&to, file);
            (file, holder, self.node.while_up(holder, verify).await.flatten())
        });
        let outcomes: Vec<_> =
            read.buffer_unordered(self.workers()).inspect(|_| self.advance()).collect().await;

        let (mut good, mut machines) = (0, HashMap::<FileId, BTreeSet<&String>>::new());
        for (file, holder, outcome) in outcomes {
            match outcome {
                Ok(_) => {
                    good += 1;
                    machines
                        .entry(file)
                        .or_default()
                        .insert(&self.catalog.members.nodes()[&holder].profile.machine);
                }
                Err(FileError::Missing(_) | FileError::Peer(_)) => {}
                Err(error) => self.report(format!("on {}, {error}", self.address(holder))),
            }
        }
        let now = self.node.catalog().await?;
        for id in files {
            // A file that was merged away meanwhile has not been lost, and a copy that was made meanwhile counts.
            let (file, Some(later)) = (&self.catalog.files.recorded()[&id], now.files.recorded().get(&id))
            else {
                continue;
            };
            let mut found = machines.remove(&id).unwrap_or_default();
            let new = later.holders.iter().filter(|holder| !file.holders.contains(holder));
            found.extend(new.map(|holder| &now.members.nodes()[holder].profile.machine));
            let (found, needed) = (found.len(), self.catalog.copies_needed(file));
            if found < needed {
                self.report(format!("file {id} has {found} of its {needed} copies"));
            }
        }
        Ok(good)
    }

    async fn check_contents(&self, sample: Option<usize>) -> Result<(), Error> {
        let mut auditors = self.gather_auditors().await?;
        let partitions = self.closure.partitions.len();
        let servers = (0..partitions).map(|index| self.catalog.servers(&self.closure, index as u32));
        let owners = share_out(&auditors, servers, |_, position| position);
        let spec = AuditSpec {
            id: fastrand::u64(..),
            version: self.version,
            dataset: self.dataset.clone(),
            sample: sample.map(|sample| sample.div_ceil(partitions.max(1))),
            owners: owners.iter().map(|&owner| self.addressee(owner)).collect(),
        };
        for channel in auditors.values_mut() {
            channel.sender.send(&spec).await.map_err(Error::unavailable)?;
        }
        let checks = owners.iter().copied().zip((0..).map(Check::Terms)).collect();
        let name = match self.node.consensus.local().attempts().next() {
            Some(_) => "hashing its terms (a small node first waits for the run's attempt to end)",
            None => "hashing its terms",
        };
        self.step(name, checks, &mut auditors).await?;
        self.step("going through its triples", self.checks_of_triples(&owners), &mut auditors).await?;
        if sample.is_some() {
            check_whole(&self.node, self.catalog.clone(), self.version).await?;
            let files = chunks(&self.node, (self.catalog.clone(), self.version), |number, _, it| {
                Some((number, it.file))
            })
            .await?;
            let holders = files.iter().map(|&(_, file)| holders_up(&self.catalog, file).collect());
            let readers = share_out(&auditors, holders, |load, _| load);
            let checks =
                readers.into_iter().zip(files.into_iter().map(|(number, _)| Check::Chunk(number))).collect();
            self.step("looking for the triples of its batches", checks, &mut auditors).await?;
        }
        drop(auditors);

        let (lines, leaves, quads) = {
            let mut findings = self.findings.lock();
            findings.check_sums();
            (findings.fingerprint.lines(), take(&mut findings.leaves), take(&mut findings.quads))
        };
        let recorded = self.triples;
        if lines != recorded {
            self.report(format!("it has {lines} triples, but was published with {recorded}"));
        }
        let facts = BTreeSet::from_iter(leaves.iter().chain(quads.iter().map(|(fact, _)| fact)));
        let facts = Arc::from_iter(facts.into_iter().cloned());
        let graphs = BTreeSet::from_iter(quads.iter().map(|(_, graph)| graph));
        let replayed =
            replay(&self.node, self.version, &facts, graphs.into_iter().cloned().collect()).await?;
        let (held, position) = (replayed.held(), |fact| facts.partition_point(|it| it < fact));
        for leaf in leaves.iter().filter(|leaf| !held.contains(&position(leaf))) {
            self.report(format!("a triple is marked as asserted, but no batch has it: {}", leaf.join(" ")));
        }
        let dataset = self.dataset.as_ref().map(|name| self.catalog.dataset(name)).transpose()?;
        for (fact, graph) in &quads {
            let iri = graph.as_deref().map_or(UNNAMED_GRAPH, |term| term.trim_matches(['<', '>']));
            if dataset.is_some_and(|dataset| !dataset.definition.graphs.covers(iri)) {
                self.report(format!("it has a triple of a graph outside the dataset: {}", fact.join(" ")));
            } else if !replayed.holds(graph.as_deref(), position(fact)) {
                let graph = graph.as_deref().unwrap_or("the unnamed graph");
                self.report(format!(
                    "{graph} holds a triple that no batch has left there: {}",
                    fact.join(" ")
                ));
            }
        }
        Ok(())
    }

    /// Small partitions are checked together, since each check takes thousands of round trips however little it covers.
    fn checks_of_triples(&self, owners: &[NodeId]) -> Vec<(NodeId, Check)> {
        let files = self.closure.partitions.iter().flatten();
        let bytes: u64 = files.map(|id| self.catalog.files.recorded()[id].bytes).sum();
        let together = (CHECKED_TOGETHER_BYTES * owners.len() as u64 / bytes.max(1)).max(1) as usize;
        let mut partitions = Vec::from_iter(0..owners.len());
        partitions.sort_by_key(|&partition| owners[partition]);
        let by_owner = partitions.chunk_by(|&one, &other| owners[one] == owners[other]);
        let groups = by_owner.flat_map(|own| own.chunks(together));
        groups.map(|group| (owners[group[0]], Check::Triples(group.to_vec()))).collect()
    }

    /// A channel to each node that is up and answers.
    async fn gather_auditors(&self) -> Result<Auditors, Error> {
        let up = self.catalog.members.nodes().keys().copied().filter(|&node| self.catalog.is_up(node));
        let channels = up.map(async |node| {
            Some((node, self.node.network.open(&self.addressee(node), auditor::SERVICE).await.ok()?))
        });
        let auditors: Auditors = join_all(channels).await.into_iter().flatten().collect();
        if auditors.is_empty() { Err(Error::unavailable("no node answers")) } else { Ok(auditors) }
    }

    /// Has each of `checks` made by the node that it names.
    async fn step(
        &self,
        name: &str,
        checks: Vec<(NodeId, Check)>,
        auditors: &mut Auditors,
    ) -> Result<(), Error> {
        self.begin(name, checks.len());
        let conversations = auditors.iter_mut().map(async |(&auditor, channel)| {
            let share = Vec::from_iter(
                checks.iter().filter(|(node, _)| *node == auditor).map(|(_, check)| check.clone()),
            );
            let conversation = async {
                channel.sender.send(&share).await.map_err(|error| error.to_string())?;
                for _ in &share {
                    let found: Result<Findings, String> =
                        channel.receiver.receive().await.map_err(|error| error.to_string())?;
                    self.findings.lock().merge(found?);
                    self.advance();
                }
                Ok(())
            };
            let outcome =
                self.node.while_up(auditor, conversation).await.unwrap_or_else(|down| Err(down.to_string()));
            outcome.map_err(|why| {
                Error::unavailable(format!("{} failed while {name}: {why}", self.address(auditor)))
            })
        });
        try_join_all(conversations).await.map(drop)
    }

    fn begin(&self, step: &str, total: usize) {
        self.progress.send_replace(Verifying::Step { step: step.to_owned(), done: 0, total });
    }

    fn advance(&self) {
        self.progress.send_modify(|news| {
            if let Verifying::Step { done, .. } = news {
                *done += 1;
            }
        });
    }

    fn report(&self, problem: String) {
        self.findings.lock().report(problem);
    }

    fn addressee(&self, node: NodeId) -> Addressee {
        self.node.consensus.latest_addressee(&self.catalog, node)
    }

    fn address(&self, node: NodeId) -> &str {
        &self.catalog.members.nodes()[&node].profile.address
    }

    /// How many checks to have under way.
    fn workers(&self) -> usize {
        self.catalog.members.nodes().values().map(|node| node.profile.workers as usize).sum::<usize>().max(1)
    }
}

/// For each list of holders, the auditor among them that is least by `rank` of its load so far and its place in the
/// list. If there is none, any will do, by reading from afar.
fn share_out(
    auditors: &Auditors,
    holders: impl Iterator<Item = Vec<NodeId>>,
    rank: fn(usize, usize) -> usize,
) -> Vec<NodeId> {
    let mut loads: BTreeMap<NodeId, usize> = auditors.keys().map(|&auditor| (auditor, 0)).collect();
    let choose = |holders: Vec<NodeId>| {
        let place = |node: NodeId| holders.iter().position(|&holder| holder == node);
        let (&chosen, load) = loads
            .iter_mut()
            .min_by_key(|(node, load)| {
                place(**node).map_or((true, **load), |place| (false, rank(**load, place)))
            })
            .expect("an auditor");
        *load += 1;
        chosen
    };
    holders.map(choose).collect()
}
