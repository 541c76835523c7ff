//! Carries messages between the workers of one process and the other processes.
//!
//! Between machines, the cost of a small exchange depends on the number of messages and not on their size. So each
//! process has one router, and only routers are connected. A router combines its workers' messages into packets, and adds
//! up their [closings](super::tally).
//!
//! A packet goes through a chain of transports: from the workers, over each hop of the [`Grid`], and to the workers. The
//! router never advances one of them past the frontier of the one before. So when a worker sees the frontier pass a time,
//! it has all earlier messages of all workers. Among many processes, a [`Tree`] takes the place of the grid whenever it can.

use std::{
    mem::{self, ManuallyDrop},
    ops::Range,
    sync::atomic::AtomicBool,
    time::Duration,
};

use timely::worker::Worker;

use super::{
    abandon::{ABANDON_CHECK, unwind_if},
    flow::Flow,
    grid::{Grid, Hop},
    message::Recipient,
    transport::{END, Links, Packet, Transport},
    tree::{Edge, Tree, Turn},
};

/// A packet is held until the frontier moves, so that its receivers wake once and not for each sender. One of more bytes
/// than this goes at once.
const HELD_BYTES_MAX: usize = 1 << 20;

/// The transports out and in. Within a process the router is the timely worker after those that reason.
pub(super) fn local_transports(timely: &mut Worker) -> (Transport, Transport) {
    let router = timely.peers() - 1;
    let outward = Transport::new(timely, 0..router, router..router + 1);
    (outward, Transport::new(timely, router..router + 1, 0..router))
}

/// A transport, and the packet that waits for it.
struct Relay {
    transport: Transport,
    held: Packet,
    held_bytes: usize,
}

impl Relay {
    fn new(transport: Transport) -> Self {
        Self { transport, held: Packet::default(), held_bytes: 0 }
    }

    /// Takes what the transport before has brought, and says whether it is time to [send](Self::send).
    fn hold(&mut self, packet: Packet, frontier: u64) -> bool {
        self.held_bytes += packet.bytes();
        self.held.add(packet);
        self.transport.time() < END && (frontier > self.transport.time() || self.held_bytes > HELD_BYTES_MAX)
    }

    fn send(&mut self, route: impl Fn(Recipient) -> Range<usize>, frontier: u64) {
        self.held_bytes = 0;
        self.transport.send(mem::take(&mut self.held), route, frontier);
    }
}

/// Works among this process's workers as `local`, and in each of its [groups](Grid::groups) of routers as `remote`, until all have finished.
pub(crate) fn route(
    mut local: Worker,
    remote: Vec<Worker>,
    (grid, process): (Grid, usize),
    workers: usize,
    flow: &Flow,
    abandoned: &AtomicBool,
) {
    let (mut outward, inward) = local_transports(&mut local);
    let (mut inward, mut keeper) = (Relay::new(inward), flow.keeper());
    let (mut hops, mut edges) = (Vec::new(), Vec::new());
    for ((hop, members), mut timely) in grid.groups(process).zip(remote) {
        let (position, buffer_bytes) = (timely.index(), crate::execution::buffer_bytes(grid.processes));
        let links = || Links { position, buffer_bytes, sluice: flow.sluice(hop).clone() };
        if hop == Hop::Tree {
            edges.push(Edge::new(timely, links));
        } else {
            let transport = Transport::new(&mut timely, 0..members.len(), 0..members.len()).over(links());
            hops.push((hop, members, Relay::new(transport), timely));
        }
    }
    let tree = (!edges.is_empty()).then(|| Tree::new((grid, process), workers, edges));
    // Dropped while unwinding, these would make the transport panic, and that would hide the failure's cause.
    let mut ways = ManuallyDrop::new((hops, tree));
    let (hops, tree) = &mut *ways;
    loop {
        let remote =
            || hops.iter().map(|(.., timely)| timely).chain(tree.iter().flat_map(Tree::timely_workers));
        if !local.has_dataflows() && !remote().any(Worker::has_dataflows) {
            break;
        }
        // All wake the same thread, so it is enough to park in one of them.
        let is_busy =
            remote().any(|timely| timely.activations().borrow().empty_for() == Some(Duration::ZERO));
        local.step_or_park(Some(if is_busy { Duration::ZERO } else { ABANDON_CHECK }));
        let (own, time) = outward.receive();
        let Turn { wide: (mut packet, mut frontier), arrived } = match tree {
            Some(tree) => tree.turn(own, time),
            None => Turn { wide: (own, time), arrived: Packet::default() },
        };
        for (hop, members, relay, timely) in hops.iter_mut() {
            if relay.hold(packet, frontier) {
                let process_of = |to: Recipient| to.map(|worker| worker / workers);
                relay.send(|to| grid.next(*hop, members, process_of(to)), frontier);
            }
            keeper.look(*hop);
            timely.step();
            (packet, frontier) = relay.transport.receive();
        }
        packet.add(arrived);
        let frontier =
            tree.as_ref().map_or(frontier, |it| it.frontier(frontier)).max(inward.transport.time());
        keeper.hand_over(&mut packet, |to| among(workers, to).len());
        if inward.hold(packet, frontier) {
            inward.send(|to| among(workers, to), frontier);
        }
        unwind_if(abandoned);
    }
    drop(keeper);
    drop(ManuallyDrop::into_inner(ways));
}

/// Which of the `workers` of its own process a recipient is.
pub(super) fn among(workers: usize, to: Recipient) -> Range<usize> {
    to.map_or(0..workers, |worker| worker % workers..worker % workers + 1)
}
