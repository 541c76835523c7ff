//! The promises, judged by what is really on the disks and in the files.

use std::collections::BTreeSet;

use super::attempt::{DEPTH, touches};
use super::world::{Broken, Fact, State, World};
use crate::{
    Catalog, Command, FileCommand, FileId, InputCommand, NodeId, Outcome, Refusal, RunCommand, RunState,
    policy,
};

pub fn ensure(holds: bool, promise: &'static str, detail: impl FnOnce() -> String) -> Result<(), Broken> {
    if holds { Ok(()) } else { Err(Broken { promise, detail: detail() }) }
}

pub fn check_command(
    state: &State,
    before: &Catalog,
    command: &Command,
    result: &Result<Outcome, Refusal>,
) -> Result<(), Broken> {
    let now = &state.whole(&state.catalog);
    ensure(!matches!(result, Err(Refusal::Invalid(_))), "sense", || format!("{command:?}: {result:?}"))?;
    let parts = if let Command::InTurn(parts) = command { parts } else { std::slice::from_ref(command) };
    let is_superseded = parts.iter().filter_map(Command::term).any(|term| term != before.runs.term());
    ensure(!is_superseded || result.is_err(), "superseded", || format!("{command:?} was accepted"))?;
    check_ends(before, now, command, result.is_ok())?;
    if result.is_err() || !before.is_created() {
        return Ok(());
    }
    for (reader, version) in state.being_read.iter().filter(|(job, _)| !now.is_closed(*job)) {
        ensure(now.closure(*version).is_some(), "reader", || format!("{reader} lost version {version}"))?;
    }
    if let (
        Command::Inputs(InputCommand::SaveBatch { batch, .. }),
        Ok(Outcome::Saved { created: true, version, .. }),
    ) = (command, result)
    {
        ensure(*version == before.latest().version + 1, "saved", || {
            format!("{batch} is promised for {version}")
        })?;
        let mut chunks = now.inputs.batches()[batch].chunks.iter();
        ensure(chunks.all(|chunk| machines_with(state, &[chunk.file]) >= 3), "copies", || {
            format!("{batch} was acknowledged early")
        })?;
    }
    if now.runs.main().versions.len() > before.runs.main().versions.len() {
        check_exact(state, now.latest().version)?;
        check_listed(now)?;
        for segments in &now.runs.main().closures[&now.latest().version].partitions {
            ensure(machines_with(state, segments) >= 2, "copies", || format!("{segments:?} is not durable"))?;
        }
    }
    if matches!(command, Command::Files(FileCommand::Merge { .. })) {
        now.runs.main().closures.keys().try_for_each(|version| check_exact(state, *version))?;
    }
    check_records(state)
}

/// Only a run that has published cannot be cancelled, and a run that has ended stays so.
fn check_ends(before: &Catalog, now: &Catalog, command: &Command, was_accepted: bool) -> Result<(), Broken> {
    if let Command::Runs(RunCommand::CancelRun { run, .. }) = command {
        let is_due = before
            .runs
            .reports()
            .get(run)
            .is_some_and(|report| !matches!(report.state, RunState::Erasing | RunState::Published));
        let goes_on = now.runs.main().run.as_ref().is_some_and(|it| it.id == *run);
        ensure(was_accepted == is_due && !goes_on, "cancelled", || format!("run {run}"))?;
    }
    let Some((run, report)) = before.runs.reports().get_max() else { return Ok(()) };
    let stays = match (&report.state, &now.runs.reports()[run].state) {
        (RunState::Running, _) | (RunState::Erasing, RunState::Published) => true,
        (before, now) => before == now,
    };
    ensure(stays, "cancelled", || format!("run {run} has ended twice"))
}

/// A version holds exactly what follows from the batches that the records list, less the withdrawn.
fn check_exact(state: &State, version: u64) -> Result<(), Broken> {
    let rules = state.catalog.rules_of(state.catalog.version(version).unwrap()).len();
    check_facts(state, version, &held_by(state, version), rules)
}

pub fn held_by(state: &State, version: u64) -> BTreeSet<String> {
    let whole = state.whole(&state.catalog);
    let records = || whole.runs.main().versions.values().take(version as usize + 1);
    let withdrawn: BTreeSet<_> = records().flat_map(|record| &record.withdrawn).collect();
    records().flat_map(|record| &record.batches).filter(|id| !withdrawn.contains(id)).cloned().collect()
}

/// `version` may be the number of a preview.
pub fn check_facts(
    state: &State,
    version: u64,
    batches: &BTreeSet<String>,
    rules: usize,
) -> Result<(), Broken> {
    for (partition, segments) in state.catalog.closure(version).unwrap().partitions.iter().enumerate() {
        let touching = batches.iter().filter(|batch| touches(batch, partition));
        let expected = touching.flat_map(|batch| {
            (0..DEPTH).map(|depth| Fact { batch: batch.to_string(), rules, partition, depth })
        });
        let mut found: Vec<_> = segments.iter().flat_map(|id| state.contents[id].clone()).collect();
        found.sort();
        ensure(expected.eq(found), "exact", || format!("version {version}, partition {partition}"))?;
    }
    Ok(())
}

/// Every batch saved and every withdrawal made so far is in a record.
fn check_listed(catalog: &Catalog) -> Result<(), Broken> {
    catalog.inputs.batches().iter().try_for_each(|(id, batch)| {
        let is_listed = catalog.version(batch.version).is_some_and(|it| it.batches.contains(id))
            && batch
                .withdrawn
                .is_none_or(|from| catalog.version(from).is_some_and(|it| it.withdrawn.contains(id)));
        ensure(is_listed, "saved", || format!("{id} is not in the version that it was promised"))
    })
}

/// Whether the node has the file, or might until a restart that the catalog has yet to hear of.
fn had(state: &State, node: NodeId, file: FileId) -> bool {
    let computer = &state.computers[node.0 as usize];
    computer.files.contains(&file) || state.catalog.members.nodes()[&node].profile != computer.profile
}

pub fn machines_with(state: &State, files: &[FileId]) -> usize {
    let nodes = state
        .catalog
        .members
        .nodes()
        .keys()
        .copied()
        .filter(|node| files.iter().all(|id| had(state, *node, *id)));
    state.catalog.machines_up(nodes)
}

/// Every file that is referred to is on record, and every copy that counts exists.
fn check_records(state: &State) -> Result<(), Broken> {
    let catalog = &state.catalog;
    let segments = catalog.closures_in_use().flat_map(|closure| closure.partitions.iter().flatten().copied());
    let bundles = catalog.closures_in_use().flat_map(|closure| &closure.bundles).map(|it| it.label.id);
    let chunks =
        catalog.inputs.batches().values().flat_map(|batch| batch.chunks.iter().map(|chunk| chunk.file));
    let rewritten =
        catalog.inputs.batches().keys().flat_map(|id| catalog.chunks_to_load(id)).map(|chunk| chunk.file);
    let sealed = catalog
        .inputs
        .ledger()
        .volumes
        .iter()
        .chain(catalog.volumes_to_load(crate::Slot::Live))
        .flat_map(|it| it.files());
    let drafted = catalog.drafts.open().values().flat_map(|draft| draft.contents().batches);
    let drafted = drafted.flat_map(|(_, batch)| &batch.chunks).chain(catalog.rewritten_in_drafts());
    let used: BTreeSet<_> = segments
        .chain(drafted.map(|chunk| chunk.file))
        .chain(bundles)
        .chain(chunks)
        .chain(rewritten)
        .chain(sealed)
        .collect();
    ensure(catalog.files.recorded().keys().eq(&used), "records", || {
        "the files differ from those in use".into()
    })?;
    catalog.files.recorded().iter().try_for_each(|(id, file)| {
        let phantom = file.holders.iter().find(|node| catalog.is_up(**node) && !had(state, **node, *id));
        ensure(phantom.is_none(), "copies", || format!("{id} is not on node {phantom:?}"))
    })
}

/// After a collection.
pub fn check_disks(state: &mut State) {
    if let Err(broken) = check_records(state) {
        state.broken.get_or_insert(broken);
    }
}

/// Everything is published, whole and in its place, and no disk has anything else.
pub fn is_settled(world: &World) -> bool {
    let catalog = world.catalog();
    let is_tidy = |node: &NodeId| {
        let recorded = catalog.files_on(*node).map(|(id, _)| id);
        policy::Watch::new(*node).look(&catalog) == policy::Repair::default()
            && recorded.eq(world.computer(*node).files.clone())
    };
    let is_drained =
        |node: &NodeId| !catalog.members.nodes()[node].draining || catalog.files_on(*node).next().is_none();
    let purge = catalog.inputs.last_purge().version;
    let stand_in =
        catalog.change_route(purge.saturating_sub(1), purge, 0).and_then(|it| Some(it.compared?.0));
    let kept = catalog
        .runs
        .datasets()
        .keys()
        .flat_map(|name| catalog.runs.main().closures.keys().map(move |version| (*version, name)));
    let of_datasets =
        BTreeSet::from_iter(kept.flat_map(|(version, name)| catalog.closure_in(version, Some(name))));
    (catalog.runs.main().run.is_none()
        && catalog.drafts.open().is_empty()
        && catalog
            .drafts
            .previews()
            .keys()
            .all(|number| Some(*number) == stand_in || of_datasets.contains(number))
        && catalog.files.jobs().is_empty()
        && !catalog.has_news()
        && catalog.next_step().is_none())
        && catalog
            .runs
            .reports()
            .values()
            .all(|report| !matches!(report.state, RunState::Running | RunState::Erasing))
        && (catalog.under_replicated() == 0 && policy::rebalance(&catalog, &[].into()).is_none())
        && catalog.members.nodes().keys().all(|node| is_tidy(node) && is_drained(node))
}
