//! Takes a draft through its checks to its publication.
//!
//! The catalog publishes only the closure that was checked, and only if nothing has changed since. Live changes go on meanwhile, and may
//! overtake a try. Only once a try has been quick are they made to wait for the next. A draft whose run is long has its closure take in the live
//! changes, so its later tries cost what those do.
//!
//! How far a publication has come is read off the catalog. So a request that is repeated on another node goes on with the same run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tessera_catalog::{
    Catalog, Command, DraftCommand, JobId, Outcome, PublishedDraft, Purpose, Refusal, RunState,
};
use tessera_consensus::{OpenJob, last_cancellation};
use tessera_failpoints::failpoint;
use tessera_node::{Error, Node};
use tessera_read::{Failing, Reads, Wanted, start_draft_run, until_ended};
use tokio::time::sleep;

use crate::draft_closures::has_many_updates;
use crate::write::{TRIES_MAX, publish_waiting};
use crate::{Caller, Problem};

const WAIT_FOR_COPIES: Duration = Duration::from_millis(250);
/// Live changes may have to wait for about as long as a try that takes less than this.
const QUICK: Duration = Duration::from_secs(1);
/// After so many tries they wait however long it takes, or they might keep the draft from ever being published.
const FREE_TRIES_MAX: usize = 6;
/// A request that has waited so long for copies is asked to come back.
const COPIES_TIME_MAX: Duration = Duration::from_secs(20);

/// Whether the draft may be published with so many changes.
type MayPublish<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// What one try leaves to the next.
#[derive(Default)]
struct Tries {
    /// The job that live changes wait for.
    job: Option<OpenJob>,
    /// Whether the draft takes in live changes, and is not run again on them.
    catches_up: bool,
    failing: Failing,
    checked_withdrawals: (usize, u64),
    checked_edits: (usize, u64),
    checked_losses: usize,
    checked_blocks: Option<(Arc<tessera_ingest::Filter>, usize)>,
    checked_corrections: (usize, u64),
}

/// One request to publish a draft.
pub(crate) struct Publication<'a> {
    pub node: &'a Node,
    pub reads: &'a Reads,
    pub uploads: &'a Arc<tessera_ingest::Uploads>,
    pub caller: &'a Arc<Caller>,
    pub name: &'a str,
    pub id: u64,
    pub if_match: Option<u64>,
    /// How many changes the sender has seen in the draft, if it says so.
    pub if_changes: Option<usize>,
    pub force: bool,
    pub unless_undone: bool,
}

impl Publication<'_> {
    /// Gives the version. It takes in changes that the draft gets meanwhile only while a request `is_waiting` for it.
    pub async fn carry_out(&self, is_waiting: impl Fn() -> bool + Sync) -> Result<u64, Problem> {
        let changes = self.node.consensus.local().draft(self.name)?.changes.len();
        let may_publish = |count| count == changes || is_waiting();
        let mut tries = Tries::default();
        let outcome = self.keep_trying(&mut tries, &may_publish).await;
        // A client that was asked to come back would begin again.
        let outcome = outcome.map_err(|problem| self.check_not_cancelled().err().unwrap_or(problem));
        if let Some(job) = tries.job {
            job.close().await;
        }
        let catalog = self.node.consensus.local();
        if let Some(draft) =
            catalog.draft(self.name).ok().filter(|_| outcome.as_ref().is_err_and(Problem::is_conflict))
        {
            let (id, changes) = (self.id, draft.changes.len());
            _ = self
                .node
                .propose(DraftCommand::NoteRefusal { draft: self.name.to_owned(), id, changes }.into())
                .await;
            // Whoever mends it will ask for its difference from its base, which could only be found by reading both whole.
            if catalog.has_caught_up(draft) {
                _ = start_draft_run(self.node, self.name, true, Some(0)).await;
            }
        }
        outcome
    }

    async fn keep_trying(&self, tries: &mut Tries, may_publish: MayPublish<'_>) -> Result<u64, Problem> {
        for count in 1..=TRIES_MAX {
            self.check_not_cancelled()?;
            if tries.job.is_none() {
                self.finish_own_run().await?;
            }
            self.finish_live_work().await?;
            self.check_not_cancelled()?;
            let (started, catalog) = (Instant::now(), self.node.consensus.local());
            self.check_no_parts_wait(&catalog)?;
            let draft = catalog.draft(self.name)?;
            if draft.changes.is_empty() {
                return self.end_empty_draft(&catalog).await;
            }
            tries.catches_up |= draft.is_slow(QUICK);
            let was_run =
                draft.base == catalog.latest().version && catalog.closure_of_draft(draft, None).is_some();
            let has_many = !self.force && has_many_updates(draft);
            drop(catalog);
            if let Some(version) = self.try_once(tries, may_publish).await? {
                return Ok(version);
            }
            let free_max = match has_many {
                false => FREE_TRIES_MAX,
                // By then their closures are made, and each try still has to evaluate them all.
                true if self.can_keep_more(&self.node.consensus.local()) => FREE_TRIES_MAX / 2,
                // Each try has to make some of those again, so none would be any quicker.
                true => 1,
            };
            let is_quick = started.elapsed() < QUICK;
            if tries.job.is_none() && ((is_quick && !was_run) || count >= free_max) {
                // The live run may be a long one, and nothing is to be held up for that.
                self.finish_live_work().await?;
                if started.elapsed() < 2 * QUICK || count >= free_max {
                    tries.job =
                        Some(self.node.consensus.open(Purpose::Publication(self.name.to_owned())).await?);
                }
            }
            tries.catches_up |= !is_quick && tries.job.is_none();
        }
        Err(Problem::retry("the draft keeps changing"))
    }

    /// Each sender of a part but the last ends with success, so nothing else would tell that a source is missing.
    fn check_no_parts_wait(&self, catalog: &Catalog) -> Result<(), Problem> {
        let Some((id, parts)) = catalog.release_awaited_by(self.name).filter(|_| !self.force) else {
            return Ok(());
        };
        let awaited = Vec::from_iter(parts.awaited().iter().map(u32::to_string)).join(", ");
        let what = if awaited.is_empty() {
            "any of its parts again".into()
        } else {
            format!("these parts: {awaited}")
        };
        let id = tessera_ingest::without_ending(id);
        Err(self.refusal(&format!(
            "its release {id} is not saved yet. Send {what}. To publish without it, pass --force"
        )))
    }

    fn check_not_cancelled(&self) -> Result<(), Problem> {
        let last = self.node.consensus.local().last_cancellation_of(self.name);
        let is_cancelled = last_cancellation().is_some_and(|seen| last > seen);
        if is_cancelled { Err(self.refusal("its publication was cancelled")) } else { Ok(()) }
    }

    /// To move the base would send a run that is under way back to its start.
    async fn finish_own_run(&self) -> Result<(), Error> {
        if self.node.catalog().await?.draft(self.name)?.running().next().is_some() {
            self.reads
                .versions
                .open(Wanted { draft: Some(self.name.to_owned()), ..Wanted::default() })
                .await?;
        }
        for run in self.node.consensus.local().runs_of_draft(self.name) {
            if until_ended(self.node, run)
                .await?
                .report(run)
                .is_some_and(|it| it.state == RunState::Cancelled)
            {
                return Err(Error::Conflict(format!("run {run}, of draft {}, was cancelled", self.name)));
            }
        }
        Ok(())
    }

    async fn end_empty_draft(&self, catalog: &Catalog) -> Result<u64, Problem> {
        match self.propose(catalog, self.command([None; 2], 0).await).await? {
            Outcome::Version(version) => Ok(version),
            other => Err(Problem::internal(format!("publishing no changes yielded {other:?}"))),
        }
    }

    async fn command(&self, [job, checker]: [Option<tessera_catalog::JobId>; 2], preview: u64) -> Command {
        let (name, published_by) = (self.name.to_owned(), self.caller.sender());
        let draft = PublishedDraft { name, id: self.id, published_by, forced: self.force, rules: None };
        let kept_ms = self.node.config.keep_named.as_millis() as u64;
        DraftCommand::PublishDraft {
            job,
            checker,
            draft,
            preview,
            kept_ms,
            at_ms: self.node.checked_ms().await,
        }
        .into()
    }

    /// That is no try, and no live change waits for it.
    async fn wait_for_copies(&self, tries: &mut Tries, preview: u64) -> Result<(), Error> {
        if let Some(job) = tries.job.take() {
            job.close().await;
        }
        let started = Instant::now();
        loop {
            sleep(WAIT_FOR_COPIES).await;
            let copied = self.node.consensus.local().check_copies_of_preview(preview);
            if copied.is_ok() || started.elapsed() > COPIES_TIME_MAX {
                return Ok(copied?);
            }
        }
    }

    async fn finish_live_work(&self) -> Result<(), Error> {
        // The draft may be what mends the data.
        let may_go_first = || self.node.consensus.local().has_rebuild_failed();
        publish_waiting(self.node).await.or_else(|error| if may_go_first() { Ok(()) } else { Err(error) })?;
        match self.node.consensus.local().runs.main().run.as_ref().map(|run| run.id) {
            Some(run) => until_ended(self.node, run).await.map(drop),
            None => Ok(()),
        }
    }

    /// `None` if something came between the checks and the publication.
    async fn try_once(&self, tries: &mut Tries, may_publish: MayPublish<'_>) -> Result<Option<u64>, Problem> {
        let mut catalog = self.node.consensus.local();
        self.check_records(&catalog)?;
        let catches_up = tries.catches_up || catalog.stranded_changes().is_some();
        if catches_up || catalog.draft(self.name)?.base != catalog.latest().version {
            self.caller.check_draft(self.node, &catalog, self.name).await?;
            Box::pin(self.check_differences(&catalog)).await?;
            match catches_up {
                true => {
                    _ = self
                        .node
                        .propose(DraftCommand::CatchUpDraft { draft: self.name.to_owned() }.into())
                        .await?
                }
                false => _ = start_draft_run(self.node, self.name, true, Some(0)).await?,
            }
            catalog = self.node.consensus.local();
            self.check_records(&catalog)?;
        }
        self.caller.check_draft(self.node, &catalog, self.name).await?;
        if self.unless_undone {
            Box::pin(self.check_not_undone(&catalog, &mut tries.checked_withdrawals)).await?;
        }
        if Box::pin(self.settle_releases(&catalog)).await? || Box::pin(self.settle_heads(&catalog)).await? {
            return Ok(None);
        }
        if !self.force {
            self.check_rules(&catalog).await?;
            Box::pin(self.check_losses(&catalog, &mut tries.checked_losses)).await?;
            self.check_updates(&catalog).await?;
            Box::pin(self.check_edits(&catalog, &mut tries.checked_edits)).await?;
        }
        let reader = self
            .reads
            .versions
            .open(Wanted { draft: Some(self.name.to_owned()), ..Wanted::default() })
            .await?;
        let (checked, preview, now) =
            (catalog.draft(self.name)?, reader.version, self.node.consensus.local());
        let made = now.drafts.previews().get(&preview).map(|it| (it.base, it.changes));
        if made != Some((checked.base, checked.changes.len())) {
            return Ok(None);
        }
        self.check_blocks(&catalog, preview, &mut tries.checked_blocks).await?;
        let (has_caught_up, failing) =
            (now.has_caught_up(now.draft(self.name)?), tries.catches_up.then_some(&mut tries.failing));
        let mut objections = Vec::new();
        if !self.force {
            objections.extend(
                Box::pin(self.new_conflicts(&catalog, &reader, &mut tries.checked_corrections)).await?,
            );
            objections.extend(self.reads.queries.objections(reader, failing).await?);
        }
        if !objections.is_empty() {
            return Err(self.refusal(&format!("it brings {}", objections.join("; and "))));
        }
        Box::pin(self.run_datasets(&catalog)).await?;
        if !may_publish(checked.changes.len()) {
            return Err(Problem::retry("the draft has changed since its publication was asked for"));
        }
        failpoint("draft-before-publication");
        let checking = match self.force || now.runs.datasets().is_empty() {
            true => None,
            false => Some(self.node.consensus.open(Purpose::Check).await?),
        };
        let [job, checker] = [&tries.job, &checking].map(|it| it.as_ref().map(OpenJob::id));
        let version = match self.propose(&catalog, self.command([job, checker], preview).await).await {
            Ok(Outcome::Version(version)) => Some(version),
            Ok(Outcome::Run(run)) => self.wait_for_datasets(run, checked.base, checker).await?,
            Ok(other) => return Err(Problem::internal(format!("publishing a draft yielded {other:?}"))),
            Err(Error::Refused(Refusal::Outdated)) => None,
            Err(Error::Refused(Refusal::PartitionShortOfCopies(_))) => {
                self.wait_for_copies(tries, preview).await?;
                None
            }
            Err(error) => return Err(error.into()),
        };
        Ok(version.inspect(|version| {
            tracing::info!(draft = self.name, version, forced = self.force, has_caught_up, "published");
            failpoint("draft-after-publication");
        }))
    }

    /// Gives the version that `run` makes of the draft on its `base`, or `None` if the draft is to be tried again.
    async fn wait_for_datasets(
        &self,
        run: u64,
        base: u64,
        checker: Option<JobId>,
    ) -> Result<Option<u64>, Problem> {
        if let Some(checker) = checker {
            self.check_datasets(run, checker).await?;
        }
        let report = until_ended(self.node, run).await?.report(run).cloned();
        let report = report.ok_or_else(|| Problem::retry(format!("the report of run {run} is gone")))?;
        match &report.state {
            RunState::Published if report.version == base => Ok(None),
            RunState::Published => {
                self.node.consensus.confirm_history(None).await?;
                Ok(Some(report.version))
            }
            RunState::Failed(why) | RunState::Runaway(why) => {
                Err(self.refusal(&format!("run {run} failed: {why}")))
            }
            _ => Err(self.refusal(&format!("run {run} was cancelled"))),
        }
    }

    pub fn refusal(&self, why: &str) -> Problem {
        Problem::conflict(format!("draft {} was not published: {why}", self.name))
    }
}
