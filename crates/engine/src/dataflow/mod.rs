//! Moves messages between workers, and decides when an exchange is over.
//!
//! All workers go through the same sequence of exchanges, by calling the [`operators`]. An exchange is over once timely's frontier
//! has passed it. The frontier cannot overtake a message, so silence proves nothing and no clock is involved.
//! The [`Tally`] then confirms it independently, and also that all workers were at the same step.
//!
//! All the messages that one worker has for another at a time travel in one [`Envelope`]. Between processes a
//! [`router`] carries it, over the [`grid`] or along the [`tree`]. A message then waits in an [`Inbox`] until it is opened.
//!
//! Timely has no back-pressure, so messages leave in waves, each with its own timestamp, and a worker waits
//! when it is more waves ahead of the slowest than its budget allows. The [`flow`] bounds what one worker is sent.

mod abandon;
mod cork;
mod flow;
mod grid;
mod inbox;
mod line;
mod message;
mod operators;
mod outbox;
mod parcels;
mod pile;
mod port;
mod riders;
mod router;
mod tally;
mod transport;
mod tree;
mod tuples;

use std::{
    cell::Cell,
    mem,
    panic::Location,
    rc::Rc,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use tessera_failpoints::planted;
use xxhash_rust::const_xxh32::xxh32;

pub use self::grid::{Grid, Hop, Neighbour};
use self::{
    abandon::ABANDON_CHECK,
    inbox::{Inbox, SpillBuffer},
    message::{Message, MessageBody, Recipient},
    riders::Riders,
    tally::{Tally, Votes},
    transport::{Envelope, Transport},
};
pub(crate) use self::{
    abandon::{Abandoned, unwind_if},
    cork::Corked,
    flow::Flow,
    inbox::{Arrivals, Delivery},
    line::Line,
    message::{Address, Channel, Item, Payload, decode, encode},
    outbox::Outbox,
    pile::Pile,
    port::{Any, Port, Sum},
    riders::Rider,
    router::route,
    transport::Packet,
    tuples::TupleOutbox,
};
use crate::execution::{Budget, Execution};

/// A timestamp is the exchange, followed by this many bits for the wave.
const WAVE_BITS: u32 = 28;
/// So many bytes for other processes are sent before the wave is full, so that the network works while the workers do.
const OUTBOUND_BYTES: usize = 1 << 20;
/// It is more if there are many of them, since the network charges for each packet.
const OUTBOUND_BYTES_PER_PROCESS: usize = 32 << 10;
/// Nothing wakes a worker when the sockets have taken more.
const CONGESTION_CHECK: Duration = Duration::from_millis(2);

/// What the exchanges have cost since this was last taken.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub bytes_shipped: u64,
    pub exchanges: u64,
    pub waited: Duration,
}

/// One worker's end of the dataflow.
pub(crate) struct Exchange<'a> {
    pub execution: &'a Execution,
    pub budget: Budget,
    pub abandoned: &'a AtomicBool,
    index: usize,
    timely: timely::worker::Worker,
    outward: Transport,
    /// From the router. A process that is alone has none, and its workers send straight to each other.
    inward: Option<Transport>,
    flow: Arc<Flow>,
    number: u64,
    /// The next wave, by recipient.
    wave: Vec<Vec<Message>>,
    /// The messages of that wave for all workers. They are copied only where the ways to those workers part.
    wave_for_all: Vec<Message>,
    wave_bytes: usize,
    /// How many bytes of the wave wait here for other processes.
    outbound_bytes: usize,
    buffer: SpillBuffer<'a>,
    /// This exchange and the next, which a faster worker may already have begun.
    open: [(Inbox, Tally); 2],
    /// For the sums of this exchange.
    votes: Votes,
    riders: Riders,
    /// The partitions that this worker owns.
    partitions: Rc<[usize]>,
    pub traffic: Traffic,
}

impl<'a> Exchange<'a> {
    /// Uses a worker's `line` for an execution.
    pub fn new(line: Line, execution: &'a Execution, abandoned: &'a AtomicBool) -> Self {
        let Line { index, workers, timely, outward, inward, flow, number, tally } = line;
        let budget = execution.budget();
        Self {
            execution,
            budget,
            abandoned,
            index,
            timely,
            outward,
            inward,
            flow,
            number,
            wave: (0..workers).map(|_| Vec::new()).collect(),
            wave_for_all: Vec::new(),
            wave_bytes: 0,
            outbound_bytes: 0,
            buffer: SpillBuffer::new(&execution.tuning.scratch, budget.inbox_bytes),
            open: [(Inbox::default(), tally), Default::default()],
            votes: Votes::default(),
            riders: Riders::default(),
            partitions: execution.partitions_of(index).collect(),
            traffic: Traffic::default(),
        }
    }

    /// This worker's number among all.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Whether there are workers in other processes.
    pub fn is_distributed(&self) -> bool {
        self.inward.is_some()
    }

    /// Sends `payload` to whoever is at `address`. May wait for slower workers.
    pub fn send<T: Payload>(&mut self, channel: Channel<T>, address: Address, payload: T) {
        let to =
            if let Address::Partition(index) = address { Some(self.execution.owners[index]) } else { None };
        self.enqueue(to, channel, address, payload);
    }

    /// Sends `payload` to a worker, whoever owns the `address` under which it will wait there.
    pub fn send_to_worker<T: Payload>(
        &mut self,
        to: usize,
        channel: Channel<T>,
        address: Address,
        payload: T,
    ) {
        self.enqueue(Some(to), channel, address, payload);
    }

    /// Keeps `payload` for later, in a file if the memory for messages is used up.
    pub fn keep<T: Payload>(&mut self, payload: T) -> Delivery<T> {
        self.buffer.keep(self.index, payload.items(), MessageBody::plain(payload))
    }

    /// Ends this exchange, and returns all that was sent here in it. Only [`Exchange::complete`] calls it.
    #[track_caller]
    fn barrier(&mut self) -> Inbox {
        let step = Location::caller();
        self.open[0].1.step = xxh32(step.file().as_bytes(), step.line());
        let next = (self.number + 1) << WAVE_BITS;
        let votes = mem::take(&mut self.votes);
        self.ship(Some(votes), next);
        self.wait_for(next);

        self.number += 1;
        self.traffic.exchanges += 1;
        self.open.swap(0, 1);
        let (mut inbox, tally) = mem::take(&mut self.open[1]);
        let sums = tally.close(self.index, self.wave.len());
        let Votes(sums) =
            sums.unwrap_or_else(|mismatch| panic!("the frontier passed {step}, but {mismatch}"));
        (inbox.sums, inbox.partitions) = (sums.into_iter(), self.partitions.clone());
        self.riders.hand_out(&mut inbox);
        inbox
    }

    /// Gives the line back, for the next execution.
    pub fn into_line(self) -> Line {
        let Self { index, wave, timely, outward, inward, flow, number, open: [(_, tally), _], .. } = self;
        Line { index, workers: wave.len(), timely, outward, inward, flow, number, tally }
    }

    fn enqueue<T: Payload>(&mut self, to: Recipient, channel: Channel<T>, address: Address, mut payload: T) {
        let (workers, items) = (self.execution.workers, payload.items());
        let processes = self.wave.len() / workers;
        let (wave, recipients, other_processes) = match to {
            Some(to) => (&mut self.wave[to], 1, usize::from(to / workers != self.index / workers)),
            None => (&mut self.wave_for_all, self.wave.len(), processes - 1),
        };
        let body = if other_processes == 0 {
            MessageBody::plain(payload)
        } else {
            MessageBody::Encoded(payload.encode())
        };
        self.traffic.bytes_shipped += (body.bytes() * other_processes) as u64;
        self.outbound_bytes += body.bytes() * other_processes;
        self.wave_bytes += body.bytes() * recipients;
        wave.push(Message { channel: channel.id | self.riders.tag, address, items, body });
        if self.wave_bytes >= self.budget.wave_bytes {
            let next = self.outward.time() + 1;
            assert_eq!(next >> WAVE_BITS, self.number, "too many waves in one exchange");
            self.ship(None, next);
            self.wait_for(next.saturating_sub(self.budget.waves_ahead));
            while self.flow.is_congested() {
                self.take_in(CONGESTION_CHECK);
            }
        } else if self.outbound_bytes >= OUTBOUND_BYTES.max(OUTBOUND_BYTES_PER_PROCESS * processes) {
            self.ship(None, self.outward.time());
        }
    }

    /// Sends the messages that wait, and moves on to the time `next`. The last wave of an exchange has the `votes`.
    fn ship(&mut self, votes: Option<Votes>, next: u64) {
        let (mut packet, tally) = (Packet::default(), &mut self.open[0].1);
        let waves = (0..).map(Some).zip(&mut self.wave).chain([(None, &mut self.wave_for_all)]);
        for (to, messages) in waves.filter(|(_, messages)| !messages.is_empty()) {
            tally.count_sent(self.index, to, messages);
            let (from, exchange, messages) = (self.index, self.number, mem::take(messages));
            packet.envelopes.push(Envelope { from, to, exchange, messages });
        }
        packet.closings.extend(votes.map(|votes| (self.number, tally.closing(self.index, votes))));
        let route = |to| if self.inward.is_some() { 0..1 } else { router::among(self.execution.workers, to) };
        if next > self.outward.time() {
            self.wave_bytes = 0;
        }
        self.outward.send(packet, route, next);
        self.outbound_bytes = 0;
    }

    /// Takes in what arrives until nothing before `time` can.
    fn wait_for(&mut self, time: u64) {
        let mut patience = Duration::ZERO;
        while self.take_in(patience) < time {
            patience = ABANDON_CHECK;
        }
    }

    /// Takes in what has arrived, or arrives within that time. Returns the time before which nothing more can.
    fn take_in(&mut self, patience: Duration) -> u64 {
        let started = Instant::now();
        self.timely.step_or_park(Some(patience));
        self.traffic.waited += started.elapsed();
        let (arrived, frontier) = self.inward.as_mut().unwrap_or(&mut self.outward).receive();
        self.receive(arrived);
        unwind_if(self.abandoned);
        frontier
    }

    fn receive(&mut self, Packet { envelopes, closings, .. }: Packet) {
        let ahead = |exchange: u64| {
            exchange.checked_sub(self.number).expect("nothing arrives behind the frontier") as usize
        };
        for (exchange, closing) in closings {
            self.open[ahead(exchange)].1.closings.add(&closing);
        }
        for Envelope { from, exchange, mut messages, .. } in envelopes {
            let (inbox, tally) = &mut self.open[ahead(exchange)];
            tally.count_received(from, &messages);
            if planted("message-in-flight") && self.number > 12 && from == (self.index + 1) % self.wave.len()
            {
                // As if the round had been ended without waiting for one worker's envelope.
                let lost = [Channel::<()>::new("candidates").id, Channel::<()>::new("candidate products").id];
                thread_local!(static STRUCK: Cell<u64> = const { Cell::new(0) });
                let is_lost = |message: &Message| lost.contains(&message.channel);
                if messages.iter().any(is_lost) && STRUCK.replace(exchange) != exchange {
                    messages.retain(|message| !is_lost(message));
                }
            }
            for message in messages {
                inbox.insert(
                    from,
                    Message { body: self.flow.take(message.body), ..message },
                    &mut self.buffer,
                );
            }
        }
    }
}
