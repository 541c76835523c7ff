//! `/versions/{n}/verify`: audits a version, each file and partition on a node that holds it.
//!
//! A check that cannot be made is a 503 or a reported problem, never a pass.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_api::Verification;
use tessera_catalog::{Catalog, Closure, FileId, NodeId, Purpose};
use tessera_peer::Call;
use tessera_proof::audit::{self, Findings};
use tessera_rules::RuleSet;

use super::leaves::{self, chunks, holders_up};
use super::open;
use crate::{Node, files::FileError, http::Problem};

const SAMPLE: usize = 1000;
const CHECK_TIME_MAX: Duration = Duration::from_secs(6 * 3600);

#[derive(Deserialize)]
pub(super) struct Options {
    /// About how many facts to prove.
    sample: Option<usize>,
    /// Check nothing but the number of triples.
    #[serde(default, rename = "fingerprint-only")]
    fingerprint_only: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Subject {
    Chunk(FileId),
    /// Without a sample, it is only fingerprinted.
    Partition {
        index: usize,
        sample: Option<usize>,
    },
}

#[derive(Serialize, Deserialize)]
struct Check {
    version: u64,
    subject: Subject,
}

impl Call for Check {
    const NAME: &'static str = "read.check";
    type Reply = Result<Findings, String>;
}

pub(super) fn start(node: &Arc<Node>) {
    let holder = node.clone();
    node.network.handle(move |request| {
        let node = holder.clone();
        async move { check(&node, request).await.map_err(|problem| problem.to_string()) }
    });
}

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Path(version): Path<u64>,
    Query(options): Query<Options>,
) -> Result<Json<Verification>, Problem> {
    open(&node, Some(version)).await?;
    let _permit = node.reads.admission.export().await?;
    let _keeps_version = node.consensus.open(Purpose::Read(version)).await?;
    let catalog = node.catalog().await?;
    let closure = catalog
        .closure(version)
        .ok_or_else(|| Problem::gone(format!("version {version} has been dropped")))?;
    let audit = Audit { node: &node, catalog: &catalog, closure: &closure, version };

    let mut findings = Findings::default();
    let sample = (!options.fingerprint_only).then(|| options.sample.unwrap_or(SAMPLE));
    let copies = if sample.is_some() { audit.check_files(&mut findings).await? } else { 0 };
    match audit.check_contents(sample, &mut findings).await {
        Ok(()) => {}
        Err(problem) if findings.problems.is_empty() => return Err(problem),
        // Asking again would lose what has been found, since damaged files get repaired.
        Err(problem) => findings.report(format!("the remaining checks could not be made: {problem}")),
    }
    let Findings { problems, asserted, proved, undecided, fingerprint, .. } = findings;
    let (triples, fingerprint) = (fingerprint.lines(), fingerprint.to_string());
    Ok(Json(Verification { version, problems, copies, asserted, proved, undecided, triples, fingerprint }))
}

struct Audit<'a> {
    node: &'a Node,
    catalog: &'a Catalog,
    closure: &'a Closure,
    version: u64,
}

impl Audit<'_> {
    /// Has every copy of every file read whole. Returns the number of good ones.
    async fn check_files(&self, findings: &mut Findings) -> Result<u64, Problem> {
        let mut files = self.closure.partitions.concat();
        files.extend(chunks(self.catalog, self.version).into_iter().map(|(_, file)| file));
        let copies: Vec<_> = files
            .iter()
            .flat_map(|&file| holders_up(self.catalog, file).map(move |holder| (file, holder)))
            .collect();
        let read = stream::iter(copies).map(|(file, holder)| async move {
            let verify = self.node.files.verify(self.address(holder), file);
            (file, holder, self.node.while_up(holder, verify).await.flatten())
        });
        let outcomes: Vec<_> = read.buffer_unordered(self.workers()).collect().await;

        let (mut good, mut machines) = (0, HashMap::<FileId, BTreeSet<&String>>::new());
        for (file, holder, outcome) in outcomes {
            match outcome {
                Ok(_) => {
                    good += 1;
                    machines.entry(file).or_default().insert(&self.catalog.nodes[&holder].profile.machine);
                }
                Err(FileError::Missing(_) | FileError::Peer(_)) => {}
                Err(error) => findings.report(format!("on {}, {error}", self.address(holder))),
            }
        }
        let now = self.node.catalog().await?;
        for id in files {
            let (file, found) = (&self.catalog.files[&id], machines.get(&id).map_or(0, BTreeSet::len));
            // A file that was merged away or moved meanwhile has not been lost.
            let is_replaced = now
                .files
                .get(&id)
                .is_none_or(|now| now.holders.iter().any(|new| !file.holders.contains(new)));
            if found < self.catalog.copies_needed(file) && !is_replaced {
                findings.report(format!(
                    "file {id} has {found} of its {} copies",
                    self.catalog.copies_needed(file)
                ));
            }
        }
        Ok(good)
    }

    async fn check_contents(&self, sample: Option<usize>, findings: &mut Findings) -> Result<(), Problem> {
        let partitions = self.closure.partitions.len();
        let mut checks = Vec::new();
        for index in 0..partitions {
            let subject =
                Subject::Partition { index, sample: sample.map(|sample| sample.div_ceil(partitions)) };
            checks.push((subject, self.catalog.servers(self.closure, index as u32)));
        }
        for (_, file) in sample.iter().flat_map(|_| chunks(self.catalog, self.version)) {
            let mut holders: Vec<NodeId> = holders_up(self.catalog, file).collect();
            fastrand::shuffle(&mut holders);
            checks.push((Subject::Chunk(file), holders));
        }
        let checks = stream::iter(checks).map(|(subject, holders)| self.ask_any(subject, holders));
        let mut checks = checks.buffer_unordered(self.workers());
        while let Some(found) = checks.next().await {
            findings.merge(found?);
        }

        findings.check_orders_agree();
        let (lines, recorded) = (findings.fingerprint.lines(), self.catalog.versions[&self.version].triples);
        if lines != recorded {
            findings.report(format!("it has {lines} triples, but was published with {recorded}"));
        }
        let leaves = std::mem::take(&mut findings.leaves);
        let batches = leaves::batches(self.node, self.version, leaves.iter().cloned().collect()).await?;
        for leaf in leaves.iter().filter(|leaf| !batches.contains_key(*leaf)) {
            findings
                .report(format!("a triple is marked as asserted, but no batch has it: {}", leaf.join(" ")));
        }
        Ok(())
    }

    async fn ask_any(&self, subject: Subject, holders: Vec<NodeId>) -> Result<Findings, Problem> {
        let request = Check { version: self.version, subject };
        let mut trouble = "no node that is up holds it".to_owned();
        for holder in holders {
            let call = self.node.network.call(self.address(holder), &request, CHECK_TIME_MAX);
            trouble = match self.node.while_up(holder, call).await {
                Ok(Ok(Ok(findings))) => return Ok(findings),
                Ok(Ok(Err(why))) => why,
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            };
        }
        Err(Problem::retry(match subject {
            Subject::Chunk(file) => format!("cannot check file {file}: {trouble}"),
            Subject::Partition { index, .. } => format!("cannot check partition {index}: {trouble}"),
        }))
    }

    fn address(&self, node: NodeId) -> &str {
        &self.catalog.nodes[&node].profile.address
    }

    /// How many checks to have under way.
    fn workers(&self) -> usize {
        self.catalog.nodes.values().map(|node| node.profile.workers as usize).sum::<usize>().max(1)
    }
}

async fn check(node: &Arc<Node>, Check { version, subject }: Check) -> Result<Findings, Problem> {
    let reading = open(node, Some(version)).await?;
    reading.mark_heavy();
    match subject {
        Subject::Chunk(file) => {
            let chunk = leaves::read_chunk(node, file).await.map_err(Problem::retry)?;
            reading.run(move |closure| audit::check_chunk(closure, &chunk)).await
        }
        Subject::Partition { index, sample: None } => {
            let fingerprint = reading.run(move |closure| closure.fingerprint(&[index], 1)).await?;
            let mut findings = Findings::default();
            findings.fingerprint = fingerprint;
            Ok(findings)
        }
        Subject::Partition { index, sample: Some(sample) } => {
            let rules = RuleSet::parse(&node.consensus.local().versions[&version].rules)
                .map_err(Problem::internal)?;
            reading.run(move |closure| audit::check_partition(closure, &rules, index, sample)).await
        }
    }
}
