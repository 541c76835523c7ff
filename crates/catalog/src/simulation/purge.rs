//! Purges: the operator who asks for them, the nodes' part, and their promises.
//!
//! Every patch is taken to hold something that a purge must erase. So is every withdrawn batch, and every segment that was
//! begun before the batches were rewritten.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::BatchKind;

use super::node::Process;
use super::promises::{check_facts, ensure, held_by, machines_with};
use super::world::{Broken, State, World};
use crate::{Catalog, Command, DraftCommand, FileId, InputCommand, JobId, Purpose, Remaining, RunState};

/// What the checks remember.
#[derive(Default)]
pub struct Purges {
    /// The batches that a purge has made final, and whether each was withdrawn by then.
    is_withdrawn: BTreeMap<String, bool>,
    /// The job of the last rewrite that was recorded.
    rewritten_by: JobId,
    /// What the purge of each version had to erase.
    to_erase: BTreeMap<u64, BTreeSet<FileId>>,
}

pub async fn request(world: World) {
    while world.has_faults() {
        world.idle(200).await;
        // The followers are long gone at the later time.
        let at_ms = if world.state().catalog.revision.is_multiple_of(2) { 0 } else { u64::from(u32::MAX) };
        world.propose(InputCommand::NoteFollowers { until_ms: 1 }.into()).await;
        world.propose(InputCommand::Purge { at_ms, tags: None, request: None }.into()).await;
    }
}

impl Process {
    /// Any node does this, as if each took itself for the leader.
    pub async fn rewrite(self) -> Option<()> {
        let view = self.world.view(self.me.node);
        let purge = view.purge_to_rewrite()?;
        let work = async |job| {
            if let Some((stamp, old)) = view.drafts_to_rewrite() {
                let mut batches = Vec::new();
                for (number, crate::ToRewrite { key, .. }) in
                    (0..).zip(old.iter().filter(|it| it.batch.source.kind == BatchKind::Patch))
                {
                    batches.push((*key, vec![Remaining::New(self.new_chunk(FileId { job, number }).await)]));
                }
                return self
                    .propose(DraftCommand::RewriteDrafts { job, run: purge.run, stamp, batches }.into())
                    .await;
            }
            let mut batches = BTreeMap::new();
            for (number, id) in (0..).zip(view.live_batches()) {
                let batch = &view.inputs.batches()[id];
                if batch.sequence <= purge.through
                    && batch.chunks.iter().any(|chunk| batch.may_remove_in(chunk) || chunk.part.is_some())
                {
                    let rows = Vec::from_iter(batch.chunks.iter().map(|chunk| chunk.triples));
                    let new = self.new_chunks(job, 2 * number, &rows).await;
                    batches.insert(id.clone(), new.into_iter().map(Remaining::New).collect());
                }
            }
            let mut volumes =
                crate::RewrittenVolumes { revision: view.inputs.ledger().revision, ..Default::default() };
            for (number, old) in (1 << 20..).zip(view.inputs.ledger().volumes.iter()) {
                let mut records = crate::Records::clone(&self.world.state().records_in(old));
                for (_, batch) in &mut records.batches {
                    *batch = view.inputs.ledger().current(batch);
                    let batch = std::sync::Arc::make_mut(batch);
                    batch.chunks.retain(|_| batch.withdrawn.is_none());
                }
                let (new, files) = match old.labels.is_empty() {
                    true => (old.clone(), Vec::new()),
                    false => self.write_volume(old, records, job, number).await,
                };
                std::sync::Arc::make_mut(&mut volumes.volumes).push(new);
                volumes.files.extend(files);
            }
            self.propose(
                InputCommand::RewriteBatches {
                    job,
                    run: purge.run,
                    through: purge.through,
                    batches,
                    volumes,
                }
                .into(),
            )
            .await
        };
        self.with_job(Purpose::Write, work).await
    }

    pub async fn erase(self) {
        let (view, node) = (self.world.view(self.me.node), self.me.node);
        if view.holder(node) == Some(self.me) && view.must_erase(node) {
            self.world.computer(node).files.retain(|id| !view.is_purged(*id));
            self.propose(
                InputCommand::Erased { holder: self.me, version: view.inputs.last_purge().version }.into(),
            )
            .await;
        }
    }
}

pub fn check_command(
    state: &mut State,
    before: &Catalog,
    command: &Command,
    was_accepted: bool,
) -> Result<(), Broken> {
    let now = state.whole(&state.catalog);
    match command {
        Command::Inputs(InputCommand::Purge { .. }) if was_accepted => {
            let batches =
                now.inputs.batches().iter().map(|(id, batch)| (id.clone(), batch.withdrawn.is_some()));
            state.purges.is_withdrawn = batches.collect();
        }
        Command::Inputs(InputCommand::Withdraw { batch, .. })
            if let Some(was_withdrawn) = state.purges.is_withdrawn.get(batch) =>
        {
            ensure(was_accepted == *was_withdrawn, "final", || format!("{batch} after a purge"))?;
        }
        Command::Inputs(InputCommand::RewriteBatches { job, .. }) if was_accepted => {
            state.purges.rewritten_by = *job
        }
        _ => {}
    }
    if now.inputs.last_purge() != before.inputs.last_purge() {
        check_publication(state, before)?;
    } else if !matches!(
        command,
        Command::Inputs(InputCommand::Seal { .. } | InputCommand::Fold(_) | InputCommand::Collect { .. })
    ) {
        let is_kept = |(id, batch): (&String, &std::sync::Arc<crate::Batch>)| {
            now.inputs.batches()[id].chunks == batch.chunks
                || super::ledger::is_given_up(before, batch, &now.inputs.batches()[id])
        };
        ensure(before.inputs.batches().iter().all(is_kept), "remains", || {
            format!("{command:?} changed a batch")
        })?;
    }
    check_erased(state)
}

fn check_publication(state: &mut State, before: &Catalog) -> Result<(), Broken> {
    let (now, version) = (&state.whole(&state.catalog), state.catalog.latest().version);
    ensure(now.runs.main().closures.keys().eq([&version]), "erased", || {
        format!("a version before {version} is kept")
    })?;
    for (number, stand_in) in now.drafts.previews().iter().filter(|(_, it)| it.is_stand_in) {
        let mut batches = held_by(state, version - 1);
        batches.retain(|batch| {
            stand_in.dataset.iter().all(|it| it.graphs.covers(&super::datasets::graph_of(batch)))
        });
        check_facts(state, *number, &batches, stand_in.files.rules.len())?;
    }
    let mut to_erase = BTreeSet::from_iter(state.contents.keys().copied());
    to_erase.retain(|id| id.job < state.purges.rewritten_by);
    to_erase.extend(before.inputs.ledger().volumes.iter().flat_map(|it| &it.labels).map(|label| label.id));
    for (id, is_withdrawn) in &state.purges.is_withdrawn {
        let (old, new) = (&before.inputs.batches()[id], &now.inputs.batches()[id]);
        ensure(old.acknowledgement(id) == new.acknowledgement(id), "saved", || format!("{id} has changed"))?;
        let is_packed = old.chunks.iter().any(|chunk| chunk.part.is_some());
        if *is_withdrawn || is_packed || (old.source.kind == BatchKind::Patch && old.purged_in().is_none()) {
            to_erase.extend(old.chunks.iter().map(|chunk| chunk.file));
        }
        let files = Vec::from_iter(new.chunks.iter().map(|chunk| chunk.file));
        let is_safe = (!files.is_empty() || new.covered_in().is_some())
            && files.iter().all(|file| machines_with(state, &[*file]) >= 3);
        ensure(*is_withdrawn || is_safe, "remains", || format!("{id} is short of copies"))?;
    }
    state.purges.to_erase.insert(version, to_erase);
    Ok(())
}

/// Once a purge is done, no node that is up has anything of it. A process that has restarted is not ready, whatever the
/// catalog still says.
fn check_erased(state: &State) -> Result<(), Broken> {
    let catalog = &state.catalog;
    let is_done = |version: u64| {
        !catalog.runs.reports().values().any(|it| it.state == RunState::Erasing && it.version == version)
    };
    for (version, to_erase) in state.purges.to_erase.iter().filter(|(version, _)| is_done(**version)) {
        for (node, member) in catalog.members.nodes().iter().filter(|(node, _)| catalog.is_up(**node)) {
            let computer = &state.computers[node.0 as usize];
            let is_clean = computer.profile != member.profile || computer.files.is_disjoint(to_erase);
            ensure(is_clean, "erased", || format!("node {node} has a file from before version {version}"))?;
        }
    }
    Ok(())
}
