//! What a member tells the coordinator, whoever that is.
//!
//! An attempt outlasts its leader, but what that leader was told does not. So a member keeps its reports from the last checkpoint on, and
//! sends them again in each new term. A coordinator takes only those of its own term, so it has heard from every member before it records anything.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use tessera_peer::Call;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use super::Member;
use crate::calls::{Costs, Failed, Fault, Saved, SavedRound};

/// A coordinator that is busy is waited for, as long as it gives signs of life.
const SILENCE_MAX: Duration = Duration::from_secs(8);
/// The first pause before another try, and the longest. Each is twice the one before.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// By round. The first may have a checkpoint, and then has the costs of all rounds up to it.
type Reports = BTreeMap<u32, (Saved, Costs)>;

impl Member {
    pub(super) async fn report_rounds(
        &self,
        mut saved: UnboundedReceiver<(Saved, Costs)>,
    ) -> Result<(), Fault> {
        let mut reports = Reports::new();
        loop {
            let catalog = self.node.consensus.local();
            let (attempt, term) = (self.attempt, catalog.runs.term());
            fold_checkpointed(&mut reports, catalog.next_round(self.slot));
            drop(catalog);
            let mut unsent = Vec::new();
            let mut send = async |report: (Saved, Costs)| {
                let is_passed_over = report.0.is_passed_over;
                unsent.push(report);
                if !is_passed_over {
                    self.ask(&SavedRound { attempt, term, reports: std::mem::take(&mut unsent) }).await;
                }
            };
            let report = async {
                for report in reports.clone().into_values() {
                    send(report).await;
                }
                while let Some(report) = saved.recv().await {
                    log_round(report.0.round, &report.1);
                    fold_checkpointed(&mut reports, self.node.consensus.local().next_round(self.slot));
                    reports.insert(report.0.round, report.clone());
                    send(report).await;
                }
            };
            tokio::select! {
                () = report => return Ok(()),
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
            let keep_calling = async {
                let mut pause = PAUSES.0;
                loop {
                    if let Some(leader) = self.node.consensus.leader_addressee()
                        && let Ok(Some(reply)) =
                            self.node.network.call_patiently(&leader, call, SILENCE_MAX).await
                    {
                        return reply;
                    }
                    sleep(pause).await;
                    pause = PAUSES.1.min(2 * pause);
                }
            };
            tokio::select! {
                reply = keep_calling => return reply,
                () = self.term_after(term) => {}
            }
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

fn fold_checkpointed(reports: &mut Reports, next_round: u32) {
    while reports.range(..next_round).nth(1).is_some()
        && let Some((_, (_, earlier))) = reports.pop_first()
        && let Some((_, costs)) = reports.values_mut().next()
    {
        costs.add_earlier(earlier);
    }
}
