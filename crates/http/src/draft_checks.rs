//! Whether the changes of a draft would do on the latest version what they did when they were made.

use std::sync::Arc;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Batch, Catalog, DraftChange, DraftCommand, DraftPart, DraftUpdate, Event, FileCommand, JobId, Purpose,
    Refusal, Rules, RulesId, RunState, ToDraft, scratch_draft,
};
use tessera_failpoints::failpoint;
use tessera_ingest::DescribeUpdate;
use tessera_node::Error;
use tessera_query::sparql::Outline;
use tessera_read::{Digests, EarlierClosure, UpdateRequest, VersionReader};
use tessera_rules::RuleFile;
use tokio::time::timeout;

use crate::draft_closures::has_many_updates;
use crate::publication::Publication;
use crate::update_steps::{Circumstances, Evaluation};
use crate::write::CHECK_EVERY;
use crate::{Problem, Role};

/// What the catalog keeps of a change that empties graphs, and does not read.
pub(crate) const ONLY_EMPTIES: &str = "null";
const SEND_AGAIN: &str = "Withdraw that batch from the draft, and send the update again";

/// What it takes to evaluate an update again as it was evaluated in its draft. The catalog keeps it as JSON.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptUpdate {
    #[serde(flatten)]
    pub request: Arc<UpdateRequest>,
    #[serde(default)]
    pub circumstances: Circumstances,
    #[serde(default)]
    digests: Option<Vec<u64>>,
}

impl KeptUpdate {
    fn of(update: &DraftUpdate) -> Result<Option<Self>, Problem> {
        serde_json::from_str(update.request.as_deref().unwrap_or(ONLY_EMPTIES)).map_err(Problem::internal)
    }

    /// `None` if its effect does not depend on the data.
    pub fn describe(
        request: &Arc<UpdateRequest>,
        outline: &Outline,
        circumstances: &Circumstances,
        digests: &Digests,
    ) -> Option<DescribeUpdate> {
        let kept = Self { request: request.clone(), circumstances: circumstances.clone(), digests: None };
        let (reads, digests) = (outline.reads.is_some(), digests.clone());
        let describe = move || {
            let kept = reads.then(|| Self { digests: digests.all(), ..kept.clone() });
            serde_json::to_string(&kept).expect("plain data")
        };
        (reads || outline.clears).then(|| Box::new(describe) as _)
    }
}

impl Publication<'_> {
    /// Has the datasets that the draft changes take it in, beside the live runs.
    pub async fn run_datasets(&self, catalog: &Catalog) -> Result<(), Problem> {
        for name in catalog.datasets_changed_by(catalog.draft(self.name)?) {
            let part = DraftPart::Dataset(name.clone());
            let Err(error) = self.closure_of(part.clone()).await else { continue };
            let now = self.node.consensus.local();
            let last_run = now.draft(&part.name_in(self.name)).ok().and_then(|it| it.reports.values().last());
            let has_failed =
                last_run.is_some_and(|it| matches!(it.state, RunState::Failed(_) | RunState::Runaway(_)));
            match error {
                // It is no worse off than before.
                _ if has_failed && catalog.runs.datasets()[name].failure().is_some() => {}
                Error::Conflict(why) => return Err(self.refusal(&why)),
                other => return Err(other.into()),
            }
        }
        Ok(())
    }

    /// Waits until the `run` of the publication has made the closures of the datasets, and lets it go on unless they have a new contradiction.
    pub async fn check_datasets(&self, run: u64, checker: JobId) -> Result<(), Problem> {
        let is_over = |catalog: &Catalog| catalog.runs.main().run.as_ref().is_none_or(|it| it.id != run);
        let mut catalogs = self.node.consensus.watch();
        let is_due = |catalog: &Arc<Catalog>| is_over(catalog) || !catalog.datasets_to_check().is_empty();
        let catalog = loop {
            if let Ok(Ok(due)) = timeout(CHECK_EVERY, catalogs.wait_for(is_due)).await {
                break due.clone();
            }
            self.node.catalog().await?;
        };
        if is_over(&catalog) {
            return Ok(());
        }
        failpoint("draft-before-checking-datasets");
        let objections = self.reads.queries.objections_to_datasets(&catalog).await?;
        if !objections.is_empty() {
            self.node.propose(FileCommand::Close { job: checker }.into()).await?;
            return Err(self.refusal(&format!("it brings {}", objections.join("; and "))));
        }
        Ok(self
            .node
            .propose(DraftCommand::PassDatasets { checker, at_ms: self.node.checked_ms().await }.into())
            .await
            .map(drop)?)
    }

    pub fn check_records(&self, catalog: &Catalog) -> Result<(), Problem> {
        if catalog.draft(self.name)?.contents().rules.is_some() {
            self.caller.role.require(Role::Admin)?;
        }
        crate::drafts::check_seen(catalog, self.name, self.if_changes)?;
        catalog.check_unchanged(self.if_match)?;
        if let Some(seen) = self.if_match
            && catalog.version(seen).is_none_or(|it| *catalog.rules_of(it) != catalog.runs.main().rules)
        {
            return Err(Refusal::Changed(seen).into());
        }
        if self.force {
            return Ok(());
        }
        catalog.check_withdrawals(self.name).map_err(|refusal| self.refusal(&refusal.to_string()))
    }

    /// Refuses rules that would undo a later change of the live ones.
    pub async fn check_rules(&self, catalog: &Arc<Catalog>) -> Result<(), Problem> {
        let (draft, live) = (catalog.draft(self.name)?, &catalog.runs.main().rules);
        let is_sound = match draft.replaced_rules {
            _ if draft.contents().rules.is_none_or(|own| own == live) => true,
            Some(replaced) => replaced == RulesId::of(live),
            None => {
                let (then, base) = self.uploads.base_by_date(catalog, self.name).await?;
                let are_live = |rules: &Rules| RuleFile::renewed(rules) == RuleFile::renewed(live);
                // Its own may have been set at any time since it began, in the place of any of these.
                let changes = catalog.changes().filter_map(Event::change_of_rules);
                then.version(base).is_some_and(|it| are_live(then.rules_of(it)))
                    && changes.filter(|it| it.number > draft.created_ms).all(|it| {
                        it.rules == RulesId::of(live)
                            || catalog.runs.rule_sets().get(&it.rules).is_some_and(are_live)
                    })
            }
        };
        if is_sound {
            return Ok(());
        }
        let names = Vec::from_iter(live.iter().map(|file| &*file.name)).join(" + ");
        Err(self.refusal(&format!(
            "its rules would undo a later change of the live rules, which are now {names}. Set the draft's rules again"
        )))
    }

    /// Holds each update against the draft's new base and the changes before it.
    pub async fn check_updates(&self, catalog: &Arc<Catalog>) -> Result<(), Problem> {
        let draft = catalog.draft(self.name)?;
        let (withdrawn, mut earlier) = (draft.contents().withdrawn, None);
        let shares_closures = has_many_updates(draft);
        for (&position, change) in &draft.changes {
            let DraftChange::Batch { id, record, update: Some(update) } = &**change else { continue };
            let has_same_rules =
                catalog.version(update.base).is_some_and(|it| it.rules == catalog.latest().rules);
            let is_current =
                has_same_rules && !catalog.is_outdated(update.base) && catalog.has_all_changes(update.base);
            if withdrawn.contains(id) {
                continue;
            }
            if !is_current {
                earlier.take_if(|_| !shares_closures);
                self.check_update(catalog, position, (id, record), update, &mut earlier).await?;
            }
            let is_earlier = |other: &str| draft.batch(other).is_none_or(|it| it.sequence < record.sequence);
            let gone =
                Vec::from_iter(draft.changes.range(position..).filter_map(|(_, later)| match &**later {
                    DraftChange::Withdrawal(other) if is_earlier(other) => Some(other.clone()),
                    _ => None,
                }));
            // It may be meant to save a part of them.
            if gone.is_empty() || self.if_match.is_some() {
                continue;
            }
            if update.request.is_none() {
                return Err(self.refusal(&format!(
                    "a purge has erased the text of its update {id}, which may have read a batch that the draft has since withdrawn, such as {}. \
                     Look at `tessera diff --draft`, and publish with --if-match {}",
                    gone[0], catalog.latest().version
                )));
            }
            if let Some(kept) = KeptUpdate::of(update)? {
                self.check_without(&gone, position, (id, record), &kept).await?;
            }
        }
        Ok(())
    }

    async fn check_update(
        &self,
        catalog: &Arc<Catalog>,
        position: usize,
        (id, record): (&str, &Batch),
        update @ DraftUpdate { base, .. }: &DraftUpdate,
        earlier: &mut Option<EarlierClosure>,
    ) -> Result<(), Problem> {
        let (Self { name, .. }, latest) = (self, catalog.latest().version);
        // Whoever names the version has seen what the draft does to it.
        let cannot_tell = |why: &str| {
            match self.if_match {
            Some(_) => Ok(()),
            None if catalog.stranded_changes().is_some() => Err(self.refusal(&format!(
                "{why} of its update {id}. Withdraw that batch from the draft, and name the triples with DELETE DATA and INSERT DATA"
            ))),
            None => Err(self.refusal(&format!(
                "{why} of its update {id}, which therefore cannot be tried on version {latest}. \
                 Look at `tessera diff --draft`, and publish with --if-match {latest}"
            ))),
        }
        };
        let other_effect =
            format!("its update {id} read version {base}, and would have another effect on version {latest}");
        if update.request.is_none() {
            return cannot_tell("a purge has erased the text");
        }
        let Some(kept) = KeptUpdate::of(update)? else { return Ok(()) };
        if position == 0 && catalog.is_outdated(latest) {
            return cannot_tell("no run since the upgrade has succeeded in making the input");
        }
        match self
            .try_on(self.input_of(catalog.draft(name)?, position, &kept, earlier).await?, (id, record), &kept)
            .await?
        {
            Effect::Same => Ok(()),
            Effect::LeftToChance => cannot_tell("chance decides the solutions"),
            Effect::Other => Err(self.refusal(&format!("{other_effect}. {SEND_AGAIN}"))),
        }
    }

    /// Tries an update, in a scratch draft, without the batches that have `gone` from before it.
    async fn check_without(
        &self,
        gone: &[String],
        position: usize,
        (id, record): (&str, &Batch),
        kept: &KeptUpdate,
    ) -> Result<(), Problem> {
        let before = self.closure_before(position).await?;
        let job =
            self.node.consensus.open(Purpose::Read(before.version)).await.map_err(
                |error| match Error::from(error) {
                    error @ Error::Refused(Refusal::VersionDropped(_)) => Error::unavailable(error),
                    other => other,
                },
            )?;
        self.node.propose(DraftCommand::OpenScratchDraft { job: job.id() }.into()).await?;
        let name = scratch_draft(job.id());
        let (draft, batch) = (ToDraft { name: name.clone(), ..ToDraft::default() }, gone[0].clone());
        self.node
            .propose_for_batches(
                DraftCommand::WithdrawInDraft { draft, batch, along: gone[1..].to_vec(), if_id: None }.into(),
            )
            .await?;
        let input = self.with_outline(self.reads.queries.closure_after(&name, None).await?, kept).await?;
        match self.try_on(input, (id, record), kept).await? {
            Effect::Same => Ok(()),
            _ => Err(self.refusal(&format!(
                "its update {id} may have another effect without the batches that the draft has since withdrawn, such as {}. {SEND_AGAIN}. \
                 Or, if that is meant, publish with --if-match {}",
                gone[0], before.name.version
            ))),
        }
    }

    async fn try_on(
        &self,
        (reader, ref outline): (Arc<VersionReader>, Outline),
        (id, record): (&str, &Batch),
        KeptUpdate { request, circumstances, digests: before }: &KeptUpdate,
    ) -> Result<Effect, Problem> {
        let (Self { uploads, reads, caller, .. }, digests) = (self, &Digests::default());
        let evaluation = &Evaluation { uploads, reads, caller, request, outline, id, circumstances, digests };
        let changes = |reader| evaluation.chunks(reader).boxed();
        let [removes_the_same, adds_the_same] =
            match reads.queries.has_same_rows(reader, (id, record), changes).await {
                // As when the source of a `COPY` has become empty.
                Err(tessera_node::Error::Query(tessera_query::Error::BadQuery(_))) => {
                    return Ok(Effect::Other);
                }
                compared => compared?,
            };
        let now = digests.all();
        // A later step may have computed with what an earlier one drew, or deleted it.
        let may_be_by_chance = before
            .as_ref()
            .zip(now.as_ref())
            .is_none_or(|(before, now)| outline.steps > 1 && before[0] == now[0]);
        Ok(if removes_the_same && (adds_the_same || before.is_some() && *before == now) {
            Effect::Same
        } else if outline.has_chance && may_be_by_chance {
            Effect::LeftToChance
        } else {
            Effect::Other
        })
    }
}

/// What an update does on another closure than the one that it has read.
enum Effect {
    Same,
    Other,
    LeftToChance,
}
