//! Drafts: the curators who change, run, publish and discard them, and their promises.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_rules::RuleFile;

use super::node::Process;
use super::promises::{check_facts, ensure, held_by};
use super::world::{Broken, State, World};
use crate::{
    Catalog, Command, Draft, DraftChange, DraftCommand, DraftPart, PublishedDraft, Purpose, ToDraft,
};

thread_local! {
    pub static PUBLISHED: Cell<usize> = const { Cell::new(0) };
    /// Of the publications that have waited for datasets: how many were given up, and how many made a version.
    pub static WAITED: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
    /// How many closures of datasets a publication has taken over from the parts of its draft.
    pub static TAKEN_OVER: Cell<usize> = const { Cell::new(0) };
    pub static CAUGHT_UP: Cell<usize> = const { Cell::new(0) };
}

/// A change goes to one of a few drafts, or else is live.
pub fn choose(world: &World) -> Option<ToDraft> {
    let has_drafts = world.state().has_drafts;
    (has_drafts && world.one_in(2))
        .then(|| ToDraft { name: (1 + world.below(3)).to_string(), ..ToDraft::default() })
}

fn listed(catalog: &Catalog) -> impl Iterator<Item = (&String, &Arc<Draft>)> {
    catalog.drafts.open().iter().filter(|(_, draft)| draft.whole().is_none())
}

impl Process {
    pub async fn curate(self) -> Option<()> {
        let (world, view) = (&self.world, self.world.view(self.me.node));
        let is_slow = world.state().has_slow_curators && world.has_clients();
        let (name, draft) = world.pick(listed(&view)).filter(|_| !is_slow || world.one_in(10))?;
        let to = ToDraft { name: name.clone(), ..ToDraft::default() };
        let run = |rebase, changes| {
            DraftCommand::StartDraftRun { draft: name.clone(), rebase, changes, at_ms: 0 }.into()
        };
        let command = match world.below(16) {
            choice if choice == 0 || !world.has_clients() => {
                DraftCommand::DiscardDraft { draft: name.clone(), id: draft.id, changes: None }.into()
            }
            1 | 2 => {
                let own = draft.contents().batches.into_iter().map(|(id, _)| id);
                DraftCommand::WithdrawInDraft {
                    draft: to,
                    along: Vec::new(),
                    if_id: None,
                    batch: world.pick(view.inputs.batches().keys().chain(own))?.clone(),
                }
                .into()
            }
            3 if world.has_faults() => {
                let file = RuleFile { name: String::new(), text: String::new() };
                DraftCommand::SetRulesInDraft { draft: to, rules: Arc::new(vec![file; world.below(2)]) }
                    .into()
            }
            4..8 => return self.publish(name, run(true, None)).await,
            8 => run(false, Some(world.below(draft.changes.len()))),
            _ => run(world.one_in(3), None),
        };
        self.propose(command).await.map(drop)
    }

    async fn publish(&self, name: &str, run: Command) -> Option<()> {
        let work = async |job| {
            for _ in 0..20 {
                self.propose(run.clone()).await;
                self.world.idle(20).await;
                let view = self.world.view(self.me.node);
                let draft = view.draft(name).ok()?;
                if let Some(preview) = view.closure_of_draft(draft, None) {
                    let draft =
                        PublishedDraft { name: name.to_owned(), id: draft.id, ..PublishedDraft::default() };
                    self.propose(
                        DraftCommand::PublishDraft {
                            job: Some(job),
                            checker: None,
                            draft,
                            preview,
                            kept_ms: 0,
                            at_ms: 0,
                        }
                        .into(),
                    )
                    .await;
                }
            }
            None
        };
        self.with_job(Purpose::Publication(name.to_owned()), work).await
    }
}

/// Has drafts catch up, and publishes them without holding up live changes.
pub async fn catch_up(world: World) {
    while world.has_clients() {
        world.idle(10).await;
        let catalog = world.catalog();
        let Some((name, draft)) = world.pick(listed(&catalog)) else { continue };
        let preview = catalog.closure_of_draft(draft, None);
        if let Some(preview) = preview.filter(|_| catalog.has_caught_up(draft)) {
            let draft = PublishedDraft { name: name.clone(), id: draft.id, ..PublishedDraft::default() };
            world
                .propose(
                    DraftCommand::PublishDraft {
                        job: None,
                        checker: None,
                        draft,
                        preview,
                        kept_ms: 0,
                        at_ms: 0,
                    }
                    .into(),
                )
                .await;
        }
        if draft.preview.is_some() || draft.room == 0 {
            world.propose(DraftCommand::CatchUpDraft { draft: name.clone() }.into()).await;
        }
        world
            .propose(
                DraftCommand::StartDraftRun { draft: name.clone(), rebase: false, changes: None, at_ms: 0 }
                    .into(),
            )
            .await;
    }
}

/// Has the parts of drafts run, and so catch up.
pub async fn run_parts(world: World) {
    while world.has_clients() {
        world.idle(5).await;
        let catalog = world.catalog();
        let Some((name, draft)) = world.pick(listed(&catalog)) else { continue };
        let datasets = catalog.datasets_changed_by(draft).into_iter().cloned().map(DraftPart::Dataset);
        let first = world.one_in(4).then(|| DraftPart::First(1 + world.below(draft.changes.len())));
        for part in datasets.chain(first) {
            let draft = part.name_in(name);
            world.propose(DraftCommand::OpenDraftPart { draft: name.clone(), part }.into()).await;
            world
                .propose(DraftCommand::StartDraftRun { draft, rebase: false, changes: None, at_ms: 0 }.into())
                .await;
        }
    }
}

/// A preview holds exactly what follows from its base and its changes. A version lists all of a draft's batches, or none.
pub fn check_command(state: &State, before: &Catalog, command: &Command) -> Result<(), Broken> {
    check_waiting(&state.catalog, before)?;
    if before.drafts.open().is_empty() {
        return Ok(());
    }
    let now = &state.whole(&state.catalog);
    for (number, preview) in
        now.drafts.previews().iter().filter(|(number, it)| before.drafts.previews().get(*number) != Some(it))
    {
        let Some(draft) = now.draft(&preview.draft).ok().filter(|it| it.id == preview.draft_id) else {
            continue;
        };
        let (mut batches, mut rules) =
            (held_by(state, preview.base), now.rules_of(now.version(preview.base).unwrap()));
        // A part may end before the withdrawal of one of its batches.
        let whole = draft.whole().map_or(draft, |name| &now.drafts.open()[name]);
        for change in draft.changes.values().take(preview.changes) {
            match &**change {
                // A purge has erased it, so not even a closure from before its withdrawal may have it.
                DraftChange::Batch { id, record, .. }
                    if record.purged.is_some_and(|it| it.triples_left == 0)
                        && whole.contents().withdrawn.contains(id) => {}
                DraftChange::Batch { id, .. } => drop(batches.insert(id.clone())),
                DraftChange::Withdrawal(id)
                    if now.inputs.batches().get(id).is_some_and(|it| it.purged.is_some()) => {}
                DraftChange::Withdrawal(id) => drop(batches.remove(id)),
                DraftChange::Rules(own) => rules = own,
            }
        }
        if let Some(definition) = draft.dataset().map(|name| &now.runs.datasets()[name].definition) {
            batches.retain(|batch| definition.graphs.covers(&super::datasets::graph_of(batch)));
            // A part takes the live rules that wait for a run. Those are checked when it is published.
            rules = &preview.files.rules;
        }
        check_facts(state, *number, &batches, rules.len())?;
        CAUGHT_UP.set(CAUGHT_UP.get() + usize::from(now.has_caught_up(draft)));
    }
    for (name, draft) in listed(before).filter(|(name, _)| !now.drafts.open().contains_key(*name)) {
        let made = before.runs.datasets().values().filter_map(|it| before.dataset_after(name, it));
        let taken = made.filter(|part| now.latest_closures().any(|it| *it == part.files));
        TAKEN_OVER.set(TAKEN_OVER.get() + taken.count());
        let own = BTreeSet::from_iter(draft.contents().batches.into_iter().map(|(id, _)| id));
        let is_published = now.latest().version > before.latest().version;
        let is_accounted_for = match command {
            Command::Drafts(DraftCommand::DiscardDraft { .. }) => {
                now.inputs.batches() == before.inputs.batches() && !is_published
            }
            _ => {
                let asked = match command {
                    Command::Drafts(DraftCommand::PublishDraft { draft, .. }) => Some(draft),
                    _ => before.runs.main().next_draft.as_ref(),
                };
                is_published
                    && asked.is_some_and(|it| it.id == draft.id)
                    && now.latest().draft.as_deref() == asked
                    && own == BTreeSet::from_iter(&now.latest().batches)
            }
        };
        PUBLISHED.set(PUBLISHED.get() + usize::from(is_published));
        ensure(is_accounted_for, "whole", || format!("{command:?} has ended {name}"))?;
    }
    Ok(())
}

/// While a draft waits for datasets nothing becomes live, not even if its run fails. The only version that can come is the draft's.
fn check_waiting(now: &Catalog, before: &Catalog) -> Result<(), Broken> {
    let Some(draft) = before.runs.main().next_draft.as_ref().or(now.runs.main().next_draft.as_ref()) else {
        return Ok(());
    };
    let (latest, waits) = (now.latest(), now.runs.main().next_draft.as_ref() == Some(draft));
    let is_published = latest.version > before.latest().version;
    let holds = if is_published {
        let listed = BTreeSet::from_iter(latest.batches.iter().chain(&latest.withdrawn));
        let due = Arc::new(before.clone()).with_draft(Some(&draft.name));
        latest.draft.as_deref() == Some(draft)
            && listed == due.runs.main().pending.iter().collect()
            && !now.drafts.open().contains_key(&draft.name)
    } else {
        let run = before
            .runs
            .main()
            .run
            .as_ref()
            .or(now.runs.main().run.as_ref())
            .expect("a draft waits only for a run")
            .id;
        now.runs.main().pending.is_empty()
            && now.position() == before.position()
            && waits == (now.runs.reports()[&run].state == crate::RunState::Running)
            && (!waits || now.is_sealed() && now.drafts.open().contains_key(&draft.name))
    };
    let mut counts = WAITED.get();
    counts[usize::from(is_published)] += usize::from(!waits);
    WAITED.set(counts);
    ensure(holds, "whole", || format!("the version of draft {} differs from the draft", draft.name))
}
