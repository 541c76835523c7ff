//! What happens to the cluster: faults, elections, the leader's verdicts, curators and operators.

use std::sync::Arc;

use tessera_rules::RuleFile;

use super::world::World;
use super::{attempt, leader, node, purge};
use crate::{
    Catalog, ChangeStep, Command, Content, Health, InputCommand, MemberCommand, NodeId, PackedRows, Profile,
    RunCommand, RunState, SettingCommand, StepRows,
};

pub fn add_computer(world: &World, machine: usize) -> Profile {
    let node = world.state().computers.len();
    let profile = Profile {
        address: format!("node-{node}"),
        machine: format!("machine-{machine}"),
        zone: ["a", "b", "a", "c", "a", "b"][machine % 6].into(),
        workers: 1,
        disk: world.below(usize::MAX) as u64,
        room_bytes: None,
        incarnation: 0,
    };
    let (files, backup, view) = Default::default();
    let computer = super::world::Computer {
        profile: profile.clone(),
        is_running: false,
        is_removed: false,
        files,
        backup,
        view,
    };
    world.state().computers.push(computer);
    profile
}

pub fn start(world: &World) {
    world.spawn(None, leader::lead(world.clone(), 1));
    world.slots().iter().for_each(|slot| world.spawn(None, attempt::take_part(world.clone(), *slot)));
    world.spawn(None, cause_faults(world.clone()));
    world.spawn(None, judge(world.clone()));
    world.spawn(None, operate(world.clone()));
    world.spawn(None, curate(world.clone()));
    if world.state().has_purges {
        world.spawn(None, purge::request(world.clone()));
    }
}

async fn cause_faults(world: World) {
    let (mut term, calm) = (1, 10 + world.below(60));
    while world.has_faults() {
        let node = world.pick(world.catalog().members.nodes().keys().copied()).unwrap();
        match world.below(4) {
            0 => {
                term += 1;
                world.spawn(None, leader::lead(world.clone(), term));
            }
            1 if world.computer(node).is_running => {
                world.computer(node).is_running = false;
                world.spawn(None, restart(world.clone(), node));
            }
            2 => {
                let files = world.computer(node).files.clone();
                world.computer(node).backup = files;
            }
            // A mistaken verdict on a node that is merely slow.
            _ => {
                let health = if world.one_in(3) { Health::Gone } else { Health::Down };
                let holder = world.catalog().holder(node).unwrap();
                world.apply(MemberCommand::Silent { holder, health }.into()).unwrap();
            }
        }
        world.idle(calm).await;
    }
}

async fn restart(world: World, node: NodeId) {
    world.idle(60).await;
    let (fate, disk, catalog) = (world.below(3), world.below(usize::MAX) as u64, world.catalog());
    // Segments may lose every copy. Nothing could save a batch that did, so one of those is spared.
    let holds_last_chunk = catalog.files_on(node).any(|(id, file)| {
        let has = |other: &&NodeId| **other != node && world.computer(**other).files.contains(&id);
        file.content == Content::Chunk && file.holders.iter().filter(has).count() < 2
    });
    {
        let mut computer = world.computer(node);
        computer.profile.incarnation += 1;
        match fate {
            0 if !holds_last_chunk => computer.files = computer.backup.clone(),
            1 if !holds_last_chunk => {
                (computer.files, computer.backup, computer.profile.disk) = ([].into(), [].into(), disk)
            }
            _ => {}
        }
    }
    if catalog.members.nodes().contains_key(&node) {
        node::start(&world, node);
    }
}

/// Slowness that moves on before any attempt could end, for as long as there are clients.
pub async fn relieve_in_turn(world: World, turns_max: usize) {
    while world.has_clients() {
        // At its quickest, it strikes whichever node has just been given work.
        let member = world.catalog().attempt(crate::Slot::Live).map(|attempt| attempt.members[0]);
        let any = || world.pick(world.catalog().members.nodes().keys().copied());
        let node = member.filter(|_| turns_max == 1).or_else(any);
        world
            .apply(
                MemberCommand::Relieve {
                    nodes: node
                        .map(|it| (it, crate::Shortage { percent: 10, is_limit: true }))
                        .into_iter()
                        .collect(),
                }
                .into(),
            )
            .unwrap();
        world.idle(turns_max).await;
    }
}

/// Notices, in time, the processes that have ended.
async fn judge(world: World) {
    loop {
        world.idle(10).await;
        let catalog = world.catalog();
        let dead = catalog
            .members
            .nodes()
            .keys()
            .filter_map(|node| catalog.holder(*node))
            .filter(|it| !world.lives(*it));
        if let Some(holder) = world.pick(dead) {
            let health = if catalog.is_up(holder.node) { Health::Down } else { Health::Gone };
            world.propose(MemberCommand::Silent { holder, health }.into()).await;
        }
    }
}

/// Cancels runs, at any stage and even after their end. Withdraws an exploding batch only once a run has been stopped.
async fn curate(world: World) {
    loop {
        world.idle(30).await;
        let catalog = world.whole();
        if let Some((run, _)) =
            catalog.runs.reports().get_max().filter(|_| world.has_faults() && world.one_in(12))
        {
            world.propose(RunCommand::CancelRun { run: *run, at_ms: 0 }.into()).await;
        }
        if catalog
            .runs
            .reports()
            .values()
            .rev()
            .take(2)
            .any(|report| matches!(report.state, RunState::Runaway(_)))
        {
            let exploding = world.state().exploding.clone();
            for batch in exploding.into_iter().filter(|id| catalog.inputs.batches()[id].withdrawn.is_none()) {
                if catalog.inputs.batches()[&batch].is_final() {
                    // It cannot be withdrawn. As if the curator had mended it with a patch, or a new release.
                    world.state().exploding.remove(&batch);
                }
                if let Some(reopening) = world.reopening(&batch) {
                    world.propose(reopening).await;
                }
                world
                    .propose(
                        InputCommand::Withdraw { batch, along: Vec::new(), if_match: None, if_after: None }
                            .into(),
                    )
                    .await;
            }
        }
    }
}

/// Records steps, small and large, from a copy of the catalog that may be old. Now and then a disk needs their room.
pub async fn keep_changes(world: World) {
    world.apply(SettingCommand::KeepChanges { kept_ms: u64::MAX, at_ms: 0 }.into()).unwrap();
    loop {
        let next = world.catalog().next_step();
        world.idle(60).await;
        if let Some((since, version)) = next {
            let rows = world.one_in(2).then(PackedRows::default);
            let rows = rows.map_or(StepRows::Large, StepRows::Small);
            let step = Arc::new(ChangeStep { since, version, at_ms: 0, rows, datasets: Vec::new() });
            world.propose(RunCommand::RecordStep { step }.into()).await;
            // Mostly few closures are kept, so that versions go while they are read.
            if version % 4 != 0 {
                world.propose(RunCommand::FreeLargeSteps { before: since }.into()).await;
            }
        }
        if world.has_faults() && world.one_in(10) {
            world.propose(RunCommand::FreeOldVersions.into()).await;
        }
    }
}

async fn operate(world: World) {
    while world.has_faults() {
        if let Some(command) = operation(&world, &world.whole()) {
            if let Command::Inputs(InputCommand::Withdraw { batch, .. }) = &command
                && let Some(reopening) = world.reopening(batch)
            {
                world.apply(reopening).unwrap();
            }
            let removed = if let Command::Members(MemberCommand::Remove { node }) = command {
                Some(node)
            } else {
                None
            };
            if let (Ok(_), Some(node)) = (world.apply(command), removed) {
                world.computer(node).is_running = false;
                world.computer(node).is_removed = true;
            }
        }
        world.idle(50).await;
    }
}

fn operation(world: &World, catalog: &Catalog) -> Option<Command> {
    let draining = catalog.members.nodes().iter().filter(|(_, node)| node.draining).map(|(id, _)| *id);
    Some(match world.below(7) {
        0 | 1 => InputCommand::Withdraw {
            batch: world.pick(catalog.inputs.batches().keys())?.clone(),
            along: Vec::new(),
            if_match: None,
            if_after: None,
        }
        .into(),
        2 => {
            let file = RuleFile { name: String::new(), text: String::new() };
            RunCommand::SetRules { rules: Arc::new(vec![file; world.below(2)]), at_ms: 0 }.into()
        }
        3 => {
            MemberCommand::Drain { node: *world.pick(catalog.members.nodes().keys())?, draining: true }.into()
        }
        4 => MemberCommand::Remove { node: world.pick(draining)? }.into(),
        5 => RunCommand::StartRun { rebuild: true, at_ms: 0 }.into(),
        _ => {
            let node = NodeId(world.state().computers.len() as u32);
            let profile = add_computer(world, world.below(7));
            world.apply(MemberCommand::Join { profile }.into()).unwrap();
            node::start(world, node);
            return None;
        }
    })
}
