//! Moves parcels between workers, and decides when an exchange is over.
//!
//! All workers go through the same sequence of *exchanges*. In each they send what they like and then
//! [`Mesh::meet`], which returns once timely's frontier has passed the exchange. The frontier counts messages
//! in flight, so silence proves nothing and no clock is involved. The [`Tally`] then confirms it independently.
//!
//! Timely has no back-pressure, so parcels leave in *waves*, each with its own timestamp, and a worker waits
//! when it is [`WAVES_AHEAD_MAX`] ahead of the slowest.

mod dataflow;
mod inbox;
mod outbox;
mod parcel;
mod tally;

use std::{
    mem, panic,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use tessera_faults::planted;

use self::{
    dataflow::{Dataflow, Envelope},
    inbox::Storeroom,
    tally::Tally,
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
    dataflow: Dataflow,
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
    pub fn new(timely: timely::worker::Worker, job: &'a Job, abandoned: &'a AtomicBool) -> Self {
        let workers = timely.peers();
        Self {
            job,
            abandoned,
            dataflow: Dataflow::new(timely),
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
        self.dataflow.worker.index()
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
            let next = self.latest.max(self.dataflow.input.time() + 1);
            assert_eq!((next + 1) >> WAVE_BITS, self.exchange, "too many waves in one exchange");
            self.dataflow.input.advance_to(next);
            self.wait_for(next.saturating_sub(WAVES_AHEAD_MAX));
        }
    }

    /// Ends this exchange. Returns all that was sent here in it, and the sum of all workers' votes.
    pub fn meet(&mut self, votes: Votes) -> (Inbox, Votes) {
        let next = (self.exchange + 1) << WAVE_BITS;
        self.dataflow.input.advance_to(next - 1);
        self.ship(Some(votes));
        self.dataflow.input.advance_to(next);
        self.wait_for(next);

        self.exchange += 1;
        self.traffic.exchanges += 1;
        self.open.swap(0, 1);
        let (inbox, tally) = mem::replace(&mut self.open[1], (Inbox::default(), Tally::new(self.wave.len())));
        (inbox, tally.close().unwrap_or_else(|mismatch| panic!("the frontier passed, but {mismatch}")))
    }

    /// Leaves the dataflow, once every worker does.
    pub fn finish(self) {
        let Self { dataflow: Dataflow { mut worker, input, .. }, abandoned, .. } = self;
        input.close();
        while worker.has_dataflows() && !abandoned.load(Ordering::Relaxed) {
            worker.step_or_park(Some(ABANDON_CHECK));
        }
    }

    fn ship(&mut self, votes: Option<Votes>) {
        let (from, time) = (self.index(), *self.dataflow.input.time());
        for (to, parcels) in self.wave.iter_mut().map(mem::take).enumerate() {
            let closing = self.open[0].1.count_sent(to, &parcels, votes);
            if closing.is_some() || !parcels.is_empty() {
                self.dataflow.input.send(Envelope { from, to, time, parcels, closing });
            }
        }
        self.wave_bytes = 0;
    }

    /// Takes in what arrives until nothing before `time` can.
    fn wait_for(&mut self, time: u64) {
        let mut patience = Duration::ZERO;
        loop {
            let started = Instant::now();
            let arrived = self.dataflow.step(patience);
            self.traffic.waited += started.elapsed();
            arrived.into_iter().for_each(|envelope| self.receive(envelope));
            if self.abandoned.load(Ordering::Relaxed) {
                panic::resume_unwind(Box::new(Abandoned));
            }
            if self.dataflow.has_passed(time) {
                return;
            }
            patience = ABANDON_CHECK;
        }
    }

    fn receive(&mut self, Envelope { from, time, mut parcels, closing, .. }: Envelope) {
        let ahead =
            (time >> WAVE_BITS).checked_sub(self.exchange).expect("nothing arrives behind the frontier");
        if ahead == 0 && closing.is_none() {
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
