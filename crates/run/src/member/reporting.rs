//! What a member tells the coordinator, whoever that is.
//!
//! Among many members, the reports of a round go through *gatherers*, so that the leader gets one call for each group. Otherwise each
//! member is its own gatherer. A gatherer is a member, so the attempt cannot outlast it.
//!
//! An attempt outlasts its leader, but what that leader was told does not. So a gatherer keeps the reports from the last checkpoint on, and
//! sends them again in each new term. A coordinator takes only those of its own term, so it has heard from every member before it records anything.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_catalog::{JobId, NodeId};
use tessera_node::Node;
use tessera_peer::{Addressee, Call};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::sleep;

use super::Member;
use crate::calls::{Costs, Failed, Fault, Gather, Saved, SavedRound};
use crate::pipe::AttemptSpec;

/// A coordinator that is busy is waited for, as long as it gives signs of life.
const SILENCE_MAX: Duration = Duration::from_secs(8);
/// The first pause before another try, and the longest. Each is twice the one before.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

type Report = (Saved, Costs);

/// Where the reports go that this node gathers, by attempt.
#[derive(Clone, Default)]
pub struct Gatherers(Arc<Mutex<HashMap<JobId, UnboundedSender<Vec<Report>>>>>);

impl Gatherers {
    /// Answers the calls of other members from now on.
    pub fn start(node: &Node) -> Self {
        let gatherers = Self::default();
        let open = gatherers.0.clone();
        node.network.handle(move |Gather { attempt, reports }| {
            std::future::ready(open.lock().get(&attempt).and_then(|gatherer| gatherer.send(reports).ok()))
        });
        gatherers
    }

    fn open(&self, attempt: JobId, gatherer: UnboundedSender<Vec<Report>>) {
        let mut open = self.0.lock();
        open.retain(|_, gatherer| !gatherer.is_closed());
        open.insert(attempt, gatherer);
    }
}

/// The processes whose reports the last of them gathers. The first nodes of a cluster mostly have the catalog to keep.
fn group(spec: &AttemptSpec) -> Range<usize> {
    let members = spec.members.len();
    let size = if members >= spec.config.grid_from { members.isqrt().max(2) } else { 1 };
    let first = spec.process / size * size;
    first..members.min(first + size)
}

/// The reports that a gatherer holds, by member and round. Each member's first may have a checkpoint, and then has the costs of all
/// rounds up to it.
#[derive(Default)]
struct Held(BTreeMap<NodeId, BTreeMap<u32, Report>>);

impl Held {
    fn fold_checkpointed(&mut self, next_round: u32) {
        for reports in self.0.values_mut() {
            while reports.range(..next_round).nth(1).is_some()
                && let Some((_, (_, earlier))) = reports.pop_first()
                && let Some((_, costs)) = reports.values_mut().next()
            {
                costs.add_earlier(earlier);
            }
        }
    }

    /// Returns whether it is news. A call may have been repeated.
    fn add(&mut self, report: &Report, next_round: u32) -> bool {
        let (Saved { member, round, .. }, _) = report;
        let reports = self.0.entry(*member).or_default();
        let is_news = *round >= next_round && !reports.contains_key(round);
        reports.extend(is_news.then(|| (*round, report.clone())));
        is_news
    }

    /// Whether so many `members` have saved the round that a report is about, and not merely passed it over.
    fn is_whole(&self, (saved, _): &Report, members: usize) -> bool {
        !saved.is_passed_over && self.0.values().filter(|it| it.contains_key(&saved.round)).count() == members
    }
}

impl Member {
    pub(super) async fn report_rounds(
        &self,
        spec: &AttemptSpec,
        mut saved: UnboundedReceiver<Report>,
    ) -> Result<(), Fault> {
        let (group, (own, gathered)) = (group(spec), mpsc::unbounded_channel());
        let gatherer = spec.members[group.end - 1].0;
        let hand_in = async {
            let mut reports = Vec::new();
            while let Some(report) = saved.recv().await {
                log_round(report.0.round, &report.1);
                let is_passed_over = report.0.is_passed_over;
                reports.push(report);
                if is_passed_over {
                    continue;
                }
                let reports = std::mem::take(&mut reports);
                if gatherer == self.id {
                    _ = own.send(reports);
                } else {
                    let call = Gather { attempt: self.attempt, reports };
                    self.keep_calling(|| Some(self.addressee(gatherer)), &call).await;
                }
            }
        };
        self.gatherers.open(self.attempt, own.clone());
        tokio::select! {
            () = hand_in => Ok(()),
            never = self.gather(group.len(), gathered) => match never {},
        }
    }

    /// Passes on the reports of so many `members`, whenever they have all saved a round.
    async fn gather(&self, members: usize, mut gathered: UnboundedReceiver<Vec<Report>>) -> Infallible {
        let (mut held, next_round) = (Held::default(), || self.node.consensus.local().next_round(self.slot));
        loop {
            let (attempt, term) = (self.attempt, self.node.consensus.local().runs.term());
            held.fold_checkpointed(next_round());
            let mut unsent = Vec::from_iter(held.0.values().flat_map(BTreeMap::values).cloned());
            let mut is_due = !unsent.is_empty();
            let report = async {
                loop {
                    if std::mem::take(&mut is_due) {
                        self.ask(&SavedRound { attempt, term, reports: std::mem::take(&mut unsent) }).await;
                    }
                    let (reports, next_round) =
                        (gathered.recv().await.expect("it has a sender"), next_round());
                    held.fold_checkpointed(next_round);
                    for report in reports {
                        if held.add(&report, next_round) {
                            is_due |= held.is_whole(&report, members);
                            unsent.push(report);
                        }
                    }
                }
            };
            tokio::select! {
                never = report => return never,
                () = self.term_after(term) => {}
            }
        }
    }

    /// The process stays until the attempt is over, so that the coordinator hears of the cause before it
    /// hears from others that their links broke.
    pub(super) async fn give_up(&self, fault: Fault) -> Infallible {
        tracing::debug!(attempt = %self.attempt, "{}", fault.describe(self.id, &self.catalog));
        loop {
            let term = self.node.consensus.local().runs.term();
            let report = async {
                if matches!(fault, Fault::Full(_)) {
                    self.report_growth().await;
                }
                self.ask(&Failed { attempt: self.attempt, term, member: self.id, fault: fault.clone() })
                    .await;
                std::future::pending().await
            };
            tokio::select! {
                never = report => return never,
                () = self.term_after(term) => {}
            }
        }
    }

    /// Calls the coordinator until it answers, and turns to a new one as soon as there is one.
    pub(super) async fn ask<T>(&self, call: &impl Call<Reply = Option<T>>) -> T {
        loop {
            let term = self.node.consensus.local().runs.term();
            tokio::select! {
                reply = self.keep_calling(|| self.node.consensus.leader_addressee(), call) => return reply,
                () = self.term_after(term) => {}
            }
        }
    }

    async fn keep_calling<T>(
        &self,
        to: impl Fn() -> Option<Addressee>,
        call: &impl Call<Reply = Option<T>>,
    ) -> T {
        let mut pause = PAUSES.0;
        loop {
            if let Some(to) = to()
                && let Ok(Some(reply)) = self.node.network.call_patiently(&to, call, SILENCE_MAX).await
            {
                return reply;
            }
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    async fn term_after(&self, term: u64) {
        _ = self.node.consensus.watch().wait_for(|catalog| catalog.runs.term() != term).await;
    }
}

/// The run's report has only sums and means. This shows which member the others waited for.
fn log_round(round: u32, costs: &Costs) {
    let statistics = &costs.statistics;
    tracing::debug!(
        target: "tessera::rounds",
        round,
        seconds = statistics.seconds,
        load_seconds = statistics.phases.load,
        busy_seconds = costs.busy_seconds.iter().copied().fold(0.0, f64::max),
        held_seconds = costs.held_seconds,
        save_seconds = costs.save_seconds.iter().map(|(_, seconds)| *seconds).fold(0.0, f64::max),
        work = statistics.work,
        retired = statistics.retired,
        exchanges = statistics.exchanges,
        "saved a round"
    );
}
