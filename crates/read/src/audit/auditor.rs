//! One node's part in an audit. It makes the checks that come down a channel, and lets the other auditors ask its
//! tables. All of that goes when the channel closes. The tables have no copies, so losing a node ends the audit.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::DatasetDefinition;
use tessera_node::priority::spawn_in_background;
use tessera_node::{MemoryShares, Node};
use tessera_peer::{Addressee, Call, Channel, PeerError};
use tessera_proof::audit::{AllTables, Audit, AuditTables, Findings, TableQuestion};
use tessera_proof::{Fact, sources::Replay};
use tessera_query::Error;
use tessera_rdf::{Band, Chunk};
use tessera_rules::RuleSet;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::admission::Weight;
use crate::batches::{ChunkNumber, chunks, find_chunk, part_of, replay, with_chunk};
use crate::scatter::scatter;
use crate::versions::{VersionReader, Versions, Wanted, dropped};

pub(super) const SERVICE: &str = "read.audit";
const CONSULT_TIME_MAX: Duration = Duration::from_secs(120);

/// The first message. Each later one is a list of [`Check`]s, and each of those is answered with its findings.
#[derive(Serialize, Deserialize)]
pub(super) struct AuditSpec {
    pub id: u64,
    pub version: u64,
    pub dataset: Option<String>,
    /// For each partition.
    pub sample: Option<usize>,
    /// Each partition's auditor.
    pub owners: Vec<Addressee>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Check {
    Terms(usize),
    Triples(Vec<usize>),
    Chunk(ChunkNumber),
}

#[derive(Serialize, Deserialize)]
struct Consult {
    audit: u64,
    questions: Vec<(usize, TableQuestion)>,
}

impl Call for Consult {
    const NAME: &'static str = "read.consult";
    type Reply = Result<Vec<Bytes>, String>;
}

/// A node's parts in the audits under way.
struct Audits {
    versions: Arc<Versions>,
    by_id: Mutex<HashMap<u64, Weak<Auditor>>>,
    checks: CheckTurns,
}

/// The checks that all audits together may make at once. Each takes much memory, however little the node has.
#[derive(Clone)]
struct CheckTurns {
    free: Arc<Semaphore>,
    all: u32,
}

impl CheckTurns {
    fn new(memory: MemoryShares) -> Self {
        let all = memory.checks_of_all_audits() as u32;
        Self { free: Arc::new(Semaphore::new(all as usize)), all }
    }

    /// Beside an attempt, which may have left room for only one, a check goes alone.
    async fn take(self, is_reasoning: bool) -> OwnedSemaphorePermit {
        self.free.acquire_many_owned(if is_reasoning { self.all } else { 1 }).await.expect("nobody closes it")
    }
}

struct Auditor {
    node: Arc<Node>,
    spec: AuditSpec,
    reader: VersionReader,
    rules: RuleSet,
    /// Every chunk is read for it, so the audit does not rely on what the records say of the batches' graphs.
    dataset: Option<Arc<DatasetDefinition>>,
    tables: AuditTables,
    /// The chunks that may delete or clear, and the first of each release.
    removing: Vec<(ChunkNumber, Band)>,
    runtime: Handle,
    _permit: OwnedSemaphorePermit,
}

pub(crate) fn start(versions: &Arc<Versions>) {
    let checks = CheckTurns::new(versions.node.config.memory());
    let audits = Arc::new(Audits { versions: versions.clone(), by_id: Mutex::default(), checks });
    let (node, consulted) = (&versions.node, audits.clone());
    node.network.handle_channel(SERVICE, move |channel| {
        let audits = audits.clone();
        async move { drop(serve(&audits, channel).await) }
    });
    node.network.handle(move |question| consult(consulted.clone(), question));
}

async fn serve(audits: &Audits, Channel { mut sender, mut receiver }: Channel) -> Result<(), PeerError> {
    let node = &audits.versions.node;
    let auditor = Auditor::new(audits, receiver.receive().await?).await.map_err(|error| error.to_string());
    let _stop = auditor.as_ref().map(|auditor| auditor.reader.stop_on_drop());
    let mut checks: Vec<Check> = receiver.receive().await?;
    loop {
        let work = async {
            let check = |check| {
                let (auditor, turns) = (auditor.clone(), audits.checks.clone());
                let checked = async {
                    let auditor = auditor?;
                    auditor.node.loans.room_for_check().await;
                    let turn = turns.take(is_reasoning(&auditor.node)).await;
                    auditor.check(check, turn).await.map_err(|error| error.to_string())
                };
                // In a task of its own, so that it keeps no turn while the coordinator is slow to take findings.
                AbortOnDropHandle::new(tokio::spawn(checked))
                    .map(|done| done.map_err(|error| error.to_string())?)
            };
            let affordable = if is_reasoning(node) { 1 } else { node.memory().audit_checks() as usize };
            let mut outcomes =
                stream::iter(checks).map(check).buffer_unordered(affordable.min(node.config.workers));
            while let Some(outcome) = outcomes.next().await {
                sender.send(&outcome).await?;
            }
            std::future::pending().await
        };
        // More checks come only once these have been answered, so anything sooner is the channel closing.
        checks = tokio::select! {
            failed = work => return failed,
            next = receiver.receive() => next?,
        };
    }
}

/// An attempt that is under way has left no room for the tables of an audit that begins now, and at most for one check.
fn is_reasoning(node: &Node) -> bool {
    node.consensus.local().is_reasoning()
}

async fn consult(audits: Arc<Audits>, Consult { audit, questions }: Consult) -> <Consult as Call>::Reply {
    let auditor = audits.by_id.lock().get(&audit).and_then(Weak::upgrade).ok_or("it has left the audit")?;
    let _permit = audits.versions.admission.owner_permit(Weight::Audit).await;
    let work = spawn_in_background(move || auditor.tables.ask(questions));
    let answers = work.await.map_err(|error| error.to_string())?.map_err(|error| error.to_string())?;
    Ok(answers.into_iter().map(Bytes::from).collect())
}

impl Auditor {
    async fn new(
        Audits { versions, by_id, .. }: &Audits,
        spec: AuditSpec,
    ) -> Result<Arc<Self>, tessera_node::Error> {
        let (node, _permit) = (&versions.node, versions.admission.audit().await?);
        let wanted = Wanted { dataset: spec.dataset.clone(), ..Some(spec.version).into() };
        let reader = versions.open(wanted).await?.without_hold();
        reader.replicas.weigh(Weight::Audit);
        let catalog = node.with_version(node.consensus.local(), spec.version).await?;
        let record = catalog.version(reader.version).ok_or_else(|| dropped(spec.version))?;
        let dataset = catalog.dataset_of(reader.version).cloned();
        let rules = RuleSet::parse(catalog.rules_of(record)).map_err(tessera_node::Error::internal)?;
        let table_bytes = if is_reasoning(node) { 0 } else { node.memory().audit_tables() };
        let tables = AuditTables::new(spec.owners.len(), table_bytes, node.config.data.clone());
        let removing = chunks(node, (catalog, spec.version), |number, (batch, band), chunk| {
            (batch.may_remove_in(chunk) || batch.chunks.first() == Some(chunk) && band != Band::Edit)
                .then_some((number, band))
        });
        let auditor = Arc::new(Self {
            removing: if spec.sample.is_some() { removing.await? } else { Vec::new() },
            node: node.clone(),
            spec,
            reader,
            rules,
            dataset,
            tables,
            runtime: Handle::current(),
            _permit,
        });
        let mut audits = by_id.lock();
        audits.retain(|_, earlier| earlier.strong_count() > 0);
        audits.insert(auditor.spec.id, Arc::downgrade(&auditor));
        Ok(auditor)
    }

    /// In a task of its own, so that reading starts no thread at this one's [priority](tessera_node::priority).
    fn read_chunk(&self, number: ChunkNumber) -> Result<Chunk, String> {
        let (node, version) = (self.node.clone(), self.spec.version);
        let read = self.runtime.spawn(async move {
            Ok::<_, tessera_node::Error>(
                with_chunk(&node, find_chunk(&node, version, number).await?, |chunk| chunk).await?,
            )
        });
        let chunk = self
            .runtime
            .block_on(read)
            .map_err(|error| error.to_string())?
            .map_err(|error| error.to_string())?;
        Ok(part_of(chunk, self.dataset.as_deref()))
    }

    fn replay(&self, facts: &[Fact], graph: Option<&str>) -> Result<Replay, Error> {
        let (node, version) = (self.node.clone(), self.spec.version);
        let (facts, graphs) = (Arc::from(facts), Arc::from([graph.map(String::from)]));
        let replayed = self.runtime.spawn(async move { replay(&node, version, &facts, graphs).await });
        self.runtime.block_on(replayed).map_err(|error| Error::Unavailable(error.to_string()))?
    }

    async fn check(
        self: Arc<Self>,
        check: Check,
        turn: OwnedSemaphorePermit,
    ) -> Result<Findings, tessera_node::Error> {
        let work = move || {
            let _turn = turn;
            let Self { reader, rules, tables, spec, .. } = &*self;
            let audit = Audit { closure: &reader.closure, rules, sample: spec.sample, tables, peers: &*self };
            Ok(match check {
                Check::Terms(partition) => audit.hash_terms(partition)?,
                Check::Triples(partitions) => audit.check_partitions(&partitions)?,
                Check::Chunk(number) => {
                    let read = |number: &ChunkNumber| self.read_chunk(*number).map_err(Error::Unavailable);
                    let (earlier, later) =
                        self.removing.split_at(self.removing.partition_point(|it| it.0 <= number));
                    let own = earlier
                        .last()
                        .filter(|it| it.0.is_of_same_batch(number))
                        .map_or(Band::Edit, |it| it.1);
                    let later = later.iter().filter(|it| it.1 != Band::Release || own != Band::Edit);
                    let earlier =
                        earlier.iter().rev().filter(|it| own == Band::Release && it.1 != Band::Release);
                    let earlier = earlier.map(|(number, band)| Ok((*band, read(number)?)));
                    let replay = |facts: &_, graph: Option<&str>| self.replay(facts, graph);
                    audit.check_chunk(&read(&number)?, later.map(|it| read(&it.0)), earlier, replay)?
                }
            })
        };
        spawn_in_background(work).await.map_err(tessera_node::Error::internal)?
    }
}

impl AllTables for Auditor {
    fn ask(&self, questions: Vec<(usize, TableQuestion)>) -> Result<Vec<Vec<u8>>, Error> {
        let call = async |owner: &Addressee, questions| {
            let consult = Consult { audit: self.spec.id, questions };
            let reply = self.node.network.call(owner, &consult, CONSULT_TIME_MAX).await;
            let reply = reply.unwrap_or_else(|error| Err(error.to_string()));
            reply.map_err(|why| Error::Unavailable(format!("{}: {why}", owner.address)))
        };
        let answers = scatter(questions.into_iter().map(|it| (&self.spec.owners[it.0], it)), call);
        let answers = self.runtime.block_on(self.reader.replicas.cancelled.run_until_cancelled(answers));
        Ok(answers.ok_or(Error::Cancelled)??.into_iter().map(Vec::from).collect())
    }
}

#[test]
fn checks_go_one_at_a_time_on_a_small_node_and_beside_an_attempt() {
    // (--memory in GiB, whether an attempt is under way, checks at once)
    for (memory, is_reasoning, expected) in [(1, false, 1), (2, false, 1), (12, false, 9), (12, true, 1)] {
        let turns = CheckTurns::new(MemoryShares::of(memory << 30));
        let taken = Vec::from_iter((0..20).map_while(|_| turns.clone().take(is_reasoning).now_or_never()));
        assert_eq!(taken.len(), expected, "{memory} GiB");
    }
}
