//! A node's part in attempts.
//!
//! Every node follows its own copy of the catalog: while that shows an open attempt in which the node owns partitions,
//! it runs a reasoning process, supplies it, and copies what it writes. Any other node only looks after its files. A node whose copy is stale may
//! go on for a while, but the catalog refuses all that comes of it.

mod growth;
mod keeping;
mod links;
mod process;
mod reporting;
mod resting;
mod saving;
mod sealed;
mod spec;
mod supply;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tessera_catalog::{Catalog, ClosureFiles, JobId, NodeId, Placement, RunCommand, Slot};
use tessera_failpoints::failpoint;
use tessera_node::Node;
use tessera_peer::Addressee;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{mpsc, watch};

use self::links::Stalls;
use self::process::Process;
pub use self::reporting::Gatherers;
use self::resting::Resting;
use super::attempt_ended;
use super::calls::Fault;
use super::pipe::{AttemptSpec, Event, Measurement, Order};

/// One node in one attempt.
struct Member {
    node: Arc<Node>,
    id: NodeId,
    slot: Slot,
    attempt: JobId,
    /// If the node owns partitions, the catalog as it was before the attempt's first checkpoint, which cannot be made without it.
    catalog: Arc<Catalog>,
    /// The keepers.
    placement: Arc<Placement>,
    /// To the reasoning process.
    orders: UnboundedSender<Order>,
    pace: Mutex<Pace>,
    /// For each portion that it has been given, how that was [shared out](tessera_catalog::coordinator::Saved::sharing), and which comes next.
    sharings: Mutex<Vec<(u64, tessera_catalog::coordinator::Portion)>>,
    /// The latest from the reasoning process.
    measurement: watch::Sender<Option<Measurement>>,
    /// Whether to check all segments before they are used. Where one file was bad more may be, and to
    /// find them by reasoning would cost an attempt each.
    is_wary: bool,
    stalls: Stalls,
    gatherers: Gatherers,
}

/// How far the member's workers have got.
struct Pace {
    /// The latest round that one of them has begun.
    round: Option<u32>,
    /// When that was; before the first round, when the member heard of the attempt.
    since: Instant,
    start_seconds: f64,
}

/// Takes part in every attempt of a slot, one after the other.
pub async fn take_part(node: Arc<Node>, slot: Slot, gatherers: Gatherers) {
    let id = node.consensus.ready().await.node;
    let (mut catalogs, mut last, mut is_wary) = (node.consensus.watch(), None, false);
    let (mut resting, lasting) = (None, (Stalls::default(), gatherers));
    loop {
        let is_new = |catalog: &Arc<Catalog>| catalog.attempt(slot).is_some_and(|it| Some(it.id) > last);
        let started = async { catalogs.wait_for(is_new).await.map(|catalog| catalog.clone()) };
        let catalog = tokio::select! {
            Ok(catalog) = started => catalog,
            () = Resting::until_useless(&mut resting, &node) => {
                resting.take().expect("there is one").kill().await;
                continue;
            }
        };
        let (attempt, is_beside) =
            catalog.attempt(slot).map(|it| (it.id, it.is_beside)).expect("it was waited for");
        last = Some(attempt);
        let (mut member, mut orders) = Member::new(&node, &catalog, slot, id, is_wary, &lasting);
        if catalog.attempt(slot).is_some_and(|it| !it.members.contains(&id)) {
            if let Some(resting) = resting.take() {
                resting.kill().await;
            }
            tokio::select! {
                () = attempt_ended(&node, attempt) => continue,
                never = member.keep_files() => match never {},
            }
        }

        is_wary = false;
        let memory = node.loans.begin_attempt(node.memory(), &node.audits, is_beside).await;
        let (mut spec, mut process) = (spec::prepare(&node, &catalog, slot, id, memory.bytes), None);
        if let Ok(spec) = &mut spec
            && let Some(resting) = resting.take()
        {
            process = resting.wake(spec, &catalog).await;
        }
        loop {
            let was_resting = process.is_some();
            let work = async {
                let Err(fault) = async {
                    let mut spec = spec.clone()?;
                    if !was_resting {
                        spec.endpoints = member.endpoints(&spec.members).await;
                    }
                    member.work(&mut process, &spec, orders).await
                }
                .await;
                let is_of_links =
                    matches!(fault, Fault::Stopped(_) | Fault::Crashed(_) | Fault::Unreachable(_));
                if !(was_resting && is_of_links && member.pace.lock().round.is_none()) {
                    is_wary = matches!(fault, Fault::Lacks(_));
                    match member.give_up(fault).await {}
                }
            };
            tokio::select! {
                () = attempt_ended(&node, attempt) => break,
                () = work => process.take().expect("it was resting").kill().await,
            }
            (member, orders) = Member::new(&node, &catalog, slot, id, member.is_wary, &lasting);
        }
        if let (Some(process), Ok(spec)) = (process, spec) {
            resting = Resting::keep(&node, process, spec).await;
        }
        drop(memory);
        member.note_last_round();
    }
}

impl Member {
    /// For the attempt that `catalog` shows. It comes with the orders that it will give.
    fn new(
        node: &Arc<Node>,
        catalog: &Arc<Catalog>,
        slot: Slot,
        id: NodeId,
        is_wary: bool,
        (stalls, gatherers): &(Stalls, Gatherers),
    ) -> (Self, mpsc::UnboundedReceiver<Order>) {
        let (orders, pending) = mpsc::unbounded_channel();
        let attempt = catalog.attempt(slot).expect("an attempt is open");
        let member = Self {
            node: node.clone(),
            id,
            slot,
            attempt: attempt.id,
            catalog: catalog.clone(),
            placement: attempt.keepers.clone(),
            orders,
            pace: Mutex::new(Pace { round: None, since: Instant::now(), start_seconds: 0.0 }),
            sharings: Mutex::default(),
            measurement: watch::Sender::default(),
            is_wary,
            stalls: stalls.clone(),
            gatherers: gatherers.clone(),
        };
        (member, pending)
    }

    /// Goes on until something fails. The process is left in `process`, for the caller to kill or to keep.
    async fn work(
        &self,
        process: &mut Option<Process>,
        spec: &AttemptSpec,
        orders: mpsc::UnboundedReceiver<Order>,
    ) -> Result<Infallible, Fault> {
        if spec.first_round > 0 {
            failpoint("attempt-resuming");
        }
        let (changesets, changesets_wanted) = mpsc::unbounded_channel();
        let (chunks, chunks_wanted) = mpsc::unbounded_channel();
        let (turns, turns_wanted) = mpsc::unbounded_channel();
        let (written, unsaved) = mpsc::unbounded_channel();
        let (saved, unreported) = mpsc::unbounded_channel();
        let on_event = |event| {
            // A receiver is dropped only together with this closure.
            match event {
                Event::Alive | Event::Resting | Event::Failed(_) => {}
                Event::ChangesetWanted(changeset) => _ = changesets.send(changeset),
                Event::ChunkWanted => _ = chunks.send(()),
                Event::TurnWanted => _ = turns.send(()),
                Event::Reached(round) => self.reach(round),
                Event::Written(round) => _ = written.send(*round),
                Event::Measured(measurement) => _ = self.measurement.send_replace(Some(measurement)),
            }
        };
        let started = process.take().map_or_else(|| Process::start(&self.node.network), Ok);
        let process = process.insert(started.map_err(|error| Fault::Crashed(error.to_string()))?);
        tokio::try_join!(
            process.converse(spec, orders, on_event),
            self.fetch_segments(),
            self.supply_chunks(changesets_wanted, chunks_wanted),
            self.supply_turns(turns_wanted),
            self.save_rounds(spec, unsaved, saved),
            self.report_rounds(spec, unreported),
            self.follow_checkpoints(),
            self.complete_copies(),
            self.watch_links(),
            self.keep_reporting_growth(),
        )
        .map(|(never, ..)| never)
    }

    fn reach(&self, round: u32) {
        let mut pace = self.pace.lock();
        if pace.round.is_none() {
            pace.start_seconds = pace.since.elapsed().as_secs_f64();
        }
        if pace.round < Some(round) {
            (pace.round, pace.since) = (Some(round), Instant::now());
            failpoint(&format!("round-{round}"));
        }
    }

    /// Lets the report show how far an attempt got beyond its last checkpoint.
    fn note_last_round(&self) {
        let (attempt, Some(last_round)) = (self.attempt, self.pace.lock().round) else { return };
        let catalog = self.node.consensus.local();
        let mut reports = catalog.all_reports().flat_map(|(_, report)| &report.attempts);
        if reports.any(|report| report.id == attempt && report.last_round < last_round) {
            let consensus = self.node.consensus.clone();
            let command = RunCommand::NoteRound { attempt, round: last_round }.into();
            tokio::spawn(async move { consensus.propose(command).await });
        }
    }

    /// What the attempt starts from.
    fn start(&self) -> &ClosureFiles {
        self.catalog.checkpointed(self.slot)
    }

    fn order(&self, order: Order) {
        // If the process is gone, `converse` says so.
        _ = self.orders.send(order);
    }

    fn addressee(&self, member: NodeId) -> Addressee {
        tessera_consensus::addressee(&self.catalog, member)
    }
}
