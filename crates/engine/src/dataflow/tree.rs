//! Ends every exchange along a tree of processes, and carries the messages of a thin one that way too.
//!
//! Over the [grid](super::grid), even an empty exchange costs each process a packet to and from every neighbour. Here it sends one to
//! its parent, once its workers and its children have closed the exchange, and the root sends all back down. Each edge is a timely
//! computation of two, with a transport in each direction.
//!
//! The grid's clocks stand still until some process has too much for the tree. That one declares the exchange *wide*, and the news goes
//! up and down at once, ahead of any closing. So whoever sees the tree's frontier pass an exchange knows whether it was wide, and then
//! waits for the grid's frontier too. All of one process's messages in an exchange take the same way, which keeps their order.
//! See journal/exchanges-along-a-tree.md.

use std::mem;

use timely::worker::Worker;

use super::{
    WAVE_BITS,
    grid::Grid,
    message::Recipient,
    transport::{END, Envelope, Links, Packet, Transport},
};

/// What an exchange over the grid costs a process for each neighbour, in bytes that the root could pass on instead.
const BYTES_PER_NEIGHBOUR: usize = 32 << 10;
/// What one process may send along the tree is within these bounds.
const THIN_BYTES: (usize, usize) = (2 << 10, 16 << 10);
/// To pass a message on costs as much as so many of its bytes.
const BYTES_PER_MESSAGE: usize = 64;

/// The last time of the exchange that is open at `time`.
fn last_wave(time: u64) -> u64 {
    time | ((1 << WAVE_BITS) - 1)
}

/// The first time of that exchange.
fn first_wave(time: u64) -> u64 {
    if time == END { END } else { time >> WAVE_BITS << WAVE_BITS }
}

/// What it would cost the root to pass a packet on, in bytes. A message for all comes in once, and goes out to each child.
fn weight(packet: &Packet, grid: Grid) -> usize {
    let of_envelope = |envelope: &Envelope| {
        let bytes: usize = envelope.messages.iter().map(|it| it.body.bytes() + BYTES_PER_MESSAGE).sum();
        bytes * envelope.to.map_or(grid.children.unwrap_or(0).div_ceil(2), |_| 1)
    };
    packet.envelopes.iter().map(of_envelope).sum()
}

/// One end of the link between a parent and a child.
pub(super) struct Edge {
    timely: Worker,
    up: Transport,
    down: Transport,
}

impl Edge {
    /// The child is the first of the two.
    pub fn new(mut timely: Worker, links: impl Fn() -> Links) -> Self {
        let up = Transport::new(&mut timely, 0..1, 1..2).over(links());
        let down = Transport::new(&mut timely, 1..2, 0..1).over(links());
        Self { timely, up, down }
    }
}

/// One process's part.
pub(super) struct Tree {
    grid: Grid,
    process: usize,
    workers: usize,
    parent: Option<Edge>,
    /// In the order of [`Grid::branch`].
    children: Vec<Edge>,
    thin_bytes_max: usize,
    /// What the workers have for other processes, until it is known which way that goes; and their time.
    undecided: (Packet, u64),
    /// What waits to go up, and the time at which the last has gone.
    rising: (Packet, u64),
    /// The same on the way down.
    falling: (Packet, u64),
    /// The end of the last exchange that is known to be wide. The grid's clocks go this far.
    wide_until: u64,
    /// The same, of those that the root has been told of or has told of.
    declared_until: u64,
}

/// What a [turn](Tree::turn) brings.
pub(super) struct Turn {
    /// For the grid, with the time to which its clock may go.
    pub wide: (Packet, u64),
    /// For this process's workers.
    pub arrived: Packet,
}

impl Tree {
    /// The `edges` are in the order of [`Grid::groups`].
    pub fn new((grid, process): (Grid, usize), workers: usize, mut edges: Vec<Edge>) -> Self {
        let parent = grid.parent(process).map(|_| edges.remove(0));
        // All processes must be able to send as much, since it all passes the root.
        let thin_bytes_max = grid.width() * BYTES_PER_NEIGHBOUR / grid.processes;
        Self {
            grid,
            process,
            workers,
            parent,
            children: edges,
            thin_bytes_max: thin_bytes_max.clamp(THIN_BYTES.0, THIN_BYTES.1),
            undecided: Default::default(),
            rising: Default::default(),
            falling: Default::default(),
            wide_until: 0,
            declared_until: 0,
        }
    }

    pub fn timely_workers(&self) -> impl Iterator<Item = &Worker> {
        self.parent.iter().chain(&self.children).map(|edge| &edge.timely)
    }

    /// Takes what the workers have sent before their `time`, and passes on all that need not wait.
    pub fn turn(&mut self, mut own: Packet, time: u64) -> Turn {
        let mut closed = time;
        for child in &mut self.children {
            child.timely.step();
            let (packet, frontier) = child.up.receive();
            self.rising.0.add(packet);
            closed = closed.min(frontier);
        }
        let mut from_above = self.falling.1;
        if let Some(parent) = &mut self.parent {
            parent.timely.step();
            let packet;
            (packet, from_above) = parent.down.receive();
            self.declared_until = self.declared_until.max(packet.wide_until);
            self.falling.0.add(packet);
        }
        self.wide_until = self.wide_until.max(self.declared_until).max(self.rising.0.wide_until);

        // These may not be encoded, and so could not leave the process.
        let is_local = |to: Recipient| to.is_some_and(|worker| worker / self.workers == self.process);
        let envelopes = own.envelopes.extract_if(.., |it| is_local(it.to)).collect();
        let mut arrived = Packet { envelopes, ..Packet::default() };
        self.rising.0.closings_from(&mut own);
        let wide = self.choose_way(own, time);

        if let Some((packet, time)) = self.due_to_rise(first_wave(closed)) {
            match &mut self.parent {
                Some(parent) => {
                    parent.up.send(packet, |_| 0..1, time);
                    parent.timely.step();
                }
                None => (self.falling.0, from_above) = (packet, time),
            }
        }
        if from_above > self.falling.1 {
            arrived.add(self.send_down(from_above));
        }
        Turn { wide, arrived }
    }

    /// The time before which nothing more can come for the workers, given that of the grid. It may be less than it was.
    pub fn frontier(&self, of_grid: u64) -> u64 {
        let closed = if of_grid >= self.wide_until { first_wave(self.falling.1) } else { 0 };
        closed.max(of_grid.min(last_wave(self.falling.1)))
    }

    /// Returns what is for the grid.
    fn choose_way(&mut self, own: Packet, time: u64) -> (Packet, u64) {
        let (packet, before) = &mut self.undecided;
        packet.add(own);
        let last = last_wave(mem::replace(before, time));
        // Workers that send in waves wait for those of all others, and only the grid's clocks count waves.
        let has_waves = time != first_wave(time);
        if self.wide_until <= last && (has_waves || weight(packet, self.grid) > self.thin_bytes_max) {
            self.wide_until = last + 1;
        }
        let clock = if time == END { END } else { time.min(self.wide_until) };
        if self.wide_until > last {
            return (mem::take(packet), clock);
        } else if time > last {
            self.rising.0.add(mem::take(packet));
        }
        (Packet::default(), clock)
    }

    /// What has to go up now that all here and below have `closed` the exchanges before that time.
    fn due_to_rise(&mut self, closed: u64) -> Option<(Packet, u64)> {
        let (packet, time) = &mut self.rising;
        if closed <= *time && (self.wide_until == self.declared_until || *time == END) {
            return None;
        }
        // A packet is passed on only once its sender's time has moved, if only by a wave.
        *time = closed.max(*time + 1);
        (packet.wide_until, self.declared_until) = (self.wide_until, self.wide_until);
        Some((mem::take(packet), *time))
    }

    /// Returns this process's own part.
    fn send_down(&mut self, time: u64) -> Packet {
        let (packet, _) = mem::replace(&mut self.falling, (Packet::default(), time));
        let own = self.children.len();
        let way = |to: Recipient| match to {
            Some(worker) => {
                let branch = self.grid.branch(self.process, worker / self.workers).unwrap_or(own);
                branch..branch + 1
            }
            None => 0..own + 1,
        };
        let mut shares = packet.share_out(own + 1, way);
        let own = shares.pop().expect("there is one more than there are children");
        for (child, share) in self.children.iter_mut().zip(shares) {
            child.down.send(share, |_| 0..1, time);
            child.timely.step();
        }
        own
    }
}
