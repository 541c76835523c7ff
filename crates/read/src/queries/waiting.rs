//! Which slot gets which of a stage's tasks. Does no I/O and reads no clock.
//!
//! A query ends even if others keep every node's places for ever. A node that has been too busy for a task is offered no more until it has
//! room, and all that it could have done is *overdue*. The query's own slot needs no place, and has the first call on those tasks.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessera_catalog::NodeId;

pub(super) struct WaitingTask {
    pub share: Bytes,
    /// The nodes that have its partition. If there are none, any node will do.
    pub holders: Vec<NodeId>,
    pub is_overdue: bool,
    pub tries: usize,
}

/// Who asks for a task.
#[derive(Clone, Copy)]
pub(super) enum Taker {
    /// A slot that needs one of this node's places.
    Shared(NodeId),
    /// The query's own, on this node. If it `is_alone` there, it also stands for the shared ones.
    Own { node: NodeId, is_alone: bool },
}

pub(super) struct Waiting {
    tasks: Vec<WaitingTask>,
    /// The nodes that have been too busy, and have not had room since.
    full: BTreeSet<NodeId>,
    is_own_idle: bool,
}

impl Waiting {
    pub fn new(tasks: Vec<WaitingTask>) -> Self {
        Self { tasks, full: BTreeSet::new(), is_own_idle: false }
    }

    /// The task that suits `taker` best. One that gets none must ask again after each change.
    pub fn take(&mut self, taker: Taker) -> Option<WaitingTask> {
        let rank = |task: &WaitingTask| {
            let (node, may_take, takes_any) = match taker {
                Taker::Own { node, is_alone } => (node, is_alone || task.is_overdue, task.is_overdue),
                Taker::Shared(node) => {
                    (node, !(self.full.contains(&node) || (task.is_overdue && self.is_own_idle)), false)
                }
            };
            let copy = task.holders.iter().position(|&holder| holder == node);
            copy.or((takes_any || task.holders.is_empty()).then_some(usize::MAX)).filter(|_| may_take)
        };
        let best = self.tasks.iter().enumerate().filter_map(|(at, task)| Some((rank(task)?, at))).min();
        if let Taker::Own { .. } = taker {
            self.is_own_idle = best.is_none();
        }
        best.map(|(_, at)| self.tasks.remove(at))
    }

    pub fn has_overdue(&self) -> bool {
        self.tasks.iter().any(|task| task.is_overdue)
    }

    /// Takes back a task that was not done.
    pub fn put_back(&mut self, task: WaitingTask) {
        self.tasks.push(WaitingTask { is_overdue: true, ..task });
    }

    pub fn note_full(&mut self, node: NodeId) {
        self.full.insert(node);
        let could_do = |task: &&mut WaitingTask| task.holders.is_empty() || task.holders.contains(&node);
        self.tasks.iter_mut().filter(could_do).for_each(|task| task.is_overdue = true);
    }

    pub fn note_room(&mut self, node: NodeId) {
        self.full.remove(&node);
    }

    pub fn note_lost(&mut self, node: NodeId) {
        self.tasks.iter_mut().for_each(|task| task.holders.retain(|&holder| holder != node));
    }
}

#[test]
fn a_stage_ends_in_any_order_of_its_slots_though_no_node_ever_has_room() {
    let own = Taker::Own { node: NodeId(0), is_alone: false };
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let task = |n: u32| {
            let holders = Vec::from_iter((n..n + n % 3).map(|it| NodeId(it % 5)));
            WaitingTask { share: Bytes::new(), holders, is_overdue: false, tries: 0 }
        };
        let (mut left, mut sent_back) = (random.u32(1..40), 0);
        let mut waiting = Waiting::new((0..left).map(task).collect());
        for _ in 0..10_000 {
            let node = NodeId(random.u32(0..6));
            if node.0 == 5 {
                left -= u32::from(waiting.take(own).is_some());
            } else if let Some(task) = waiting.take(Taker::Shared(node)) {
                sent_back += 1;
                waiting.put_back(task);
                waiting.note_full(node);
            }
        }
        assert!(left == 0 && sent_back <= 5, "seed {seed}: {left} are left, {sent_back} came back");
    }
}
