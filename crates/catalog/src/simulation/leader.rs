//! Drives the real [`Coordinator`], as a node does.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use super::world::{World, give_way};
use crate::coordinator::{AttemptTracker, Coordinator, Observation, Portion, Share, Step, Straggler};
use crate::{Catalog, JobId, NodeId, RunCommand, Slot};

/// The coordinator of the latest term, with its copy of the catalog.
pub type CoordinatorHandle = Rc<RefCell<(Coordinator, Catalog)>>;

pub async fn lead(world: World, term: u64) {
    world.apply(RunCommand::Elected { term }.into()).unwrap();
    world.slots()[1..].iter().for_each(|slot| world.spawn(None, coordinate(world.clone(), *slot, term)));
    coordinate(world, Slot::Live, term).await;
}

/// Its copy of the catalog lags, so it learns late that it has been replaced.
async fn coordinate(world: World, slot: Slot, term: u64) {
    let coordinator = Coordinator::new(slot, term, Some(Duration::ZERO), world.now());
    let coordinator = coordinator.with_portions_of(if term.is_multiple_of(2) { 0 } else { u64::MAX });
    let handle = Rc::new(RefCell::new((coordinator, world.catalog())));
    if world.catalog().runs.term() == term {
        world.state().coordinators[slot as usize] = Some(handle.clone());
    }
    while handle.borrow().1.runs.term() == term {
        let step = {
            let (coordinator, view) = &mut *handle.borrow_mut();
            let anyone = || {
                world
                    .pick(view.members.nodes().keys().copied())
                    .filter(|_| world.has_faults() && world.one_in(200))
            };
            let observed = Observation {
                now: world.now(),
                at_ms: 0,
                slow: anyone().into_iter().collect(),
                straggler: anyone().map(|node| Straggler {
                    node,
                    cost: Duration::MAX,
                    saves_slowly: node.0 % 2 == 0,
                }),
            };
            coordinator.next(view, &observed)
        };
        let mut is_up_to_date = !world.one_in(3);
        match step {
            Step::Propose(command) => {
                let answer = world.send(command).await;
                is_up_to_date |= answer.is_some();
                if let (Some(Err(refusal)), Some(tracker)) = (answer, handle.borrow_mut().0.tracker()) {
                    tracker.refused(&refusal);
                }
            }
            Step::PingNodes => {
                let nodes = world.catalog().members.nodes().clone();
                let running = nodes.keys().copied().filter(|node| world.computer(*node).is_running).collect();
                handle.borrow_mut().0.answering(running);
                give_way().await;
            }
            Step::Wait(_) => give_way().await,
        }
        if is_up_to_date {
            handle.borrow_mut().1 = world.catalog();
        }
    }
}

/// Calls the coordinator until it tracks the attempt. `None` if the attempt has ended first.
pub async fn ask<T>(
    world: &World,
    attempt: JobId,
    call: impl FnOnce(&mut AttemptTracker, &Catalog) -> T,
) -> Option<T> {
    loop {
        let handles = world.state().coordinators.clone();
        for handle in handles.into_iter().flatten() {
            let (coordinator, view) = &mut *handle.borrow_mut();
            if let Some(tracker) = coordinator.tracker().filter(|tracker| tracker.attempt() == attempt) {
                return Some(call(tracker, view));
            }
        }
        if world.catalog().is_closed(attempt) {
            return None;
        }
        give_way().await;
    }
}

/// Tells the coordinator something, now and then twice, and each later one too for as long as it `is_needed`.
pub async fn tell(
    world: &World,
    attempt: JobId,
    is_needed: impl Fn(&Catalog) -> bool,
    report: impl Fn(&mut AttemptTracker),
) {
    let call = |tracker: &mut AttemptTracker, _: &Catalog| {
        report(tracker);
        tracker.term()
    };
    while let Some(term) = ask(world, attempt, call).await {
        if world.one_in(8) {
            world.idle(20).await;
            continue;
        }
        while world.state().catalog.runs.term() == term {
            give_way().await;
            let catalog = &world.state().catalog;
            if catalog.is_closed(attempt) || !is_needed(catalog) {
                return;
            }
        }
    }
}

pub async fn share(world: &World, attempt: JobId, member: NodeId, portion: Portion) -> Option<Share> {
    let changeset = portion.changeset;
    loop {
        match ask(world, attempt, |tracker, view| (tracker.term(), tracker.share(view, member, portion)))
            .await?
        {
            (_, Some(share)) => return Some(share),
            (term, None) => {
                world.propose(RunCommand::NextChangeset { term, attempt, changeset }.into()).await
            }
        };
    }
}
