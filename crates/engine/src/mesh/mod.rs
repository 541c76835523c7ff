//! Moves parcels between workers, and decides when an exchange is over.
//!
//! All workers go through the same sequence of *exchanges*. In each they send what they like and then
//! [`Mesh::meet`], which returns once timely's frontier has passed the exchange. The frontier counts messages
//! in flight, so silence proves nothing and no clock is involved. The [`Tally`] then confirms it independently.
//!
//! Timely has no back-pressure, so parcels leave in *waves*, each with its own timestamp, and a worker waits
//! when it is [`WAVES_AHEAD_MAX`] ahead of the slowest.

mod inbox;
mod outbox;
mod parcel;
mod tally;

use std::{
    cell::{Cell, RefCell},
    mem, panic,
    rc::Rc,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tessera_faults::planted;
use timely::dataflow::{
    InputHandleVec,
    channels::pact::Exchange,
    operators::{Input, Operator},
};

use self::{
    inbox::Storeroom,
    tally::{Closing, Tally},
};
pub(crate) use self::{
    inbox::{Delivery, Inbox},
    outbox::Outbox,
    parcel::{Address, Body, Channel, Parcel},
    tally::Votes,
};
use crate::Job;

const WAVES_AHEAD_MAX: u64 = 3;
/// A timestamp is the exchange, followed by this many bits for the wave.
const WAVE_BITS: u32 = 28;
/// How often a waiting worker looks whether another of its process has failed.
const ABANDON_CHECK: Duration = Duration::from_millis(50);

/// What a worker unwinds with when another of its process has failed.
pub(crate) struct Abandoned;

/// One worker's share of a wave.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Envelope {
    from: usize,
    to: usize,
    time: u64,
    parcels: Vec<Parcel>,
    /// Present on the last envelope of an exchange.
    closing: Option<Closing>,
}

/// What the mesh has cost since this was last taken.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub bytes_shipped: u64,
    pub exchanges: u64,
    pub waited: Duration,
}

/// One worker's end of the dataflow.
pub(crate) struct Mesh<'a> {
    job: &'a Job,
    abandoned: &'a AtomicBool,
    timely: timely::worker::Worker,
    input: InputHandleVec<u64, Envelope>,
    arrived: Rc<RefCell<Vec<Envelope>>>,
    /// Nothing with an earlier timestamp can still arrive.
    frontier: Rc<Cell<u64>>,
    /// The latest timestamp seen in this exchange, which a worker that sends little catches up with.
    latest: u64,
    exchange: u64,
    /// The next wave, by recipient.
    wave: Vec<Vec<Parcel>>,
    wave_bytes: usize,
    storeroom: Storeroom<'a>,
    /// This exchange and the next, which a faster worker may already have begun.
    open: [(Inbox, Tally); 2],
    pub traffic: Traffic,
}

impl<'a> Mesh<'a> {
    pub fn new(mut timely: timely::worker::Worker, job: &'a Job, abandoned: &'a AtomicBool) -> Self {
        let (arrived, frontier) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(0)));
        let mut input = InputHandleVec::new();
        timely.dataflow(|scope| {
            let (arrived, frontier) = (arrived.clone(), frontier.clone());
            let to_recipient = Exchange::new(|envelope: &Envelope| envelope.to as u64);
            scope.input_from(&mut input).sink(to_recipient, "mesh", move |(input, upstream)| {
                input.for_each(|_, envelopes| arrived.borrow_mut().append(envelopes));
                frontier.set(upstream.frontier().first().copied().unwrap_or(u64::MAX));
            });
        });
        let workers = timely.peers();
        Self {
            job,
            abandoned,
            timely,
            input,
            arrived,
            frontier,
            latest: 0,
            exchange: 0,
            wave: vec![Vec::new(); workers],
            wave_bytes: 0,
            storeroom: Storeroom::new(&job.tuning.scratch, job.budget().inbox_bytes),
            open: [(); 2].map(|()| (Inbox::default(), Tally::new(workers))),
            traffic: Traffic::default(),
        }
    }

    /// This worker's number among all.
    pub fn index(&self) -> usize {
        self.timely.index()
    }

    /// Sends `body` to whoever is at `address`. May wait for slower workers.
    pub fn send(&mut self, channel: Channel, address: Address, tag: u64, body: Body) {
        let mut parcel = Parcel { channel, address, tag, body };
        match address {
            Address::Partition(partition) => self.post(self.job.owners[partition], parcel),
            Address::Everyone => {
                parcel.body.pack();
                (0..self.wave.len()).for_each(|to| self.post(to, parcel.clone()));
            }
        }
    }

    /// Sends a parcel to a worker, whoever owns its address.
    pub fn post(&mut self, to: usize, mut parcel: Parcel) {
        self.wave_bytes += parcel.body.bytes();
        if to / self.job.workers != self.index() / self.job.workers {
            parcel.body.pack();
            self.traffic.bytes_shipped += parcel.body.bytes() as u64;
        }
        self.wave[to].push(parcel);
        if self.wave_bytes >= self.job.budget().wave_bytes {
            self.ship(None);
            let next = self.latest.max(self.input.time() + 1);
            assert_eq!(next >> WAVE_BITS, self.exchange, "too many waves in one exchange");
            self.input.advance_to(next);
            self.wait_for(next.saturating_sub(WAVES_AHEAD_MAX));
        }
    }

    /// Ends this exchange. Returns all that was sent here in it, and the sum of all workers' votes.
    pub fn meet(&mut self, votes: Votes) -> (Inbox, Votes) {
        self.ship(Some(votes));
        let next = (self.exchange + 1) << WAVE_BITS;
        self.input.advance_to(next);
        self.wait_for(next);

        self.exchange += 1;
        self.traffic.exchanges += 1;
        self.open.swap(0, 1);
        let (inbox, tally) = mem::replace(&mut self.open[1], (Inbox::default(), Tally::new(self.wave.len())));
        (inbox, tally.close().unwrap_or_else(|mismatch| panic!("the frontier passed, but {mismatch}")))
    }

    /// Leaves the dataflow, once every worker does.
    pub fn finish(self) {
        let Self { mut timely, input, abandoned, .. } = self;
        input.close();
        while timely.has_dataflows() && !abandoned.load(Ordering::Relaxed) {
            timely.step_or_park(Some(ABANDON_CHECK));
        }
    }

    fn ship(&mut self, votes: Option<Votes>) {
        let (from, time) = (self.index(), *self.input.time());
        for (to, parcels) in self.wave.iter_mut().map(mem::take).enumerate() {
            let closing = self.open[0].1.count_sent(to, &parcels, votes);
            if closing.is_some() || !parcels.is_empty() {
                self.input.send(Envelope { from, to, time, parcels, closing });
            }
        }
        self.wave_bytes = 0;
    }

    /// Takes in what arrives until nothing before `time` can.
    fn wait_for(&mut self, time: u64) {
        let mut patience = Duration::ZERO;
        loop {
            let started = Instant::now();
            self.timely.step_or_park(Some(patience));
            self.traffic.waited += started.elapsed();
            self.arrived.take().into_iter().for_each(|envelope| self.receive(envelope));
            if self.abandoned.load(Ordering::Relaxed) {
                panic::resume_unwind(Box::new(Abandoned));
            }
            if self.frontier.get() >= time {
                return;
            }
            patience = ABANDON_CHECK;
        }
    }

    fn receive(&mut self, Envelope { from, time, mut parcels, closing, .. }: Envelope) {
        let ahead =
            (time >> WAVE_BITS).checked_sub(self.exchange).expect("nothing arrives behind the frontier");
        if ahead == 0 {
            self.latest = self.latest.max(time);
        }
        let (inbox, tally) = &mut self.open[ahead as usize];
        tally.count_received(from, &parcels, closing);
        if planted("message-in-flight") && self.exchange > 12 && tally.is_complete() {
            // As if the round had been ended without waiting for its last envelope.
            parcels.retain(|parcel| parcel.channel != Channel::Candidates);
        }
        parcels.into_iter().for_each(|parcel| inbox.insert(from, parcel, &mut self.storeroom));
    }
}
