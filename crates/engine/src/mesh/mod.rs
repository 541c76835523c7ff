//! Moves parcels between workers, and decides when an exchange is over.
//!
//! All workers go through the same sequence of *exchanges*. In each they send what they like and then
//! [`Mesh::meet`], which returns once timely's frontier has passed the exchange. The frontier cannot overtake a
//! message, so silence proves nothing and no clock is involved. The [`Tally`] then confirms it independently.
//!
//! A [`Parcel`] is what the reasoning sends. All that one worker has for another at a time travels as one
//! [`Envelope`], which a [`courier`] carries over [`lane`]s. It waits in an [`Inbox`] until it is opened.
//!
//! Timely has no back-pressure, so parcels leave in *waves*, each with its own timestamp, and a worker waits
//! when it is more waves ahead of the slowest than its budget allows.

mod courier;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod inbox;
mod lane;
mod outbox;
mod parcel;
mod tally;

use std::{
    mem, panic,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use tessera_faults::planted;

pub(crate) use self::{
    courier::carry,
    inbox::{Delivery, Inbox},
    outbox::{Outbox, hand_over},
    parcel::{Address, Body, Channel, Parcel},
    tally::Votes,
};
use self::{
    inbox::Storeroom,
    lane::{END, Envelope, Lane},
    tally::Tally,
};
use crate::Job;

/// A timestamp is the exchange, followed by this many bits for the wave.
const WAVE_BITS: u32 = 28;
/// How often a waiting worker looks whether another of its process has failed.
const ABANDON_CHECK: Duration = Duration::from_millis(50);

/// What a worker unwinds with when another of its process has failed.
pub(crate) struct Abandoned;

fn unwind_if(abandoned: &AtomicBool) {
    if abandoned.load(Ordering::Relaxed) {
        panic::resume_unwind(Box::new(Abandoned));
    }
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
    index: usize,
    timely: timely::worker::Worker,
    outward: Lane,
    /// From the courier. A process that is alone has none, and its workers send straight to each other.
    inward: Option<Lane>,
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
    /// For a worker of `process`, one of `processes`, whose `timely` joins it to the others there and any courier.
    pub fn new(
        mut timely: timely::worker::Worker,
        process: usize,
        processes: usize,
        job: &'a Job,
        abandoned: &'a AtomicBool,
    ) -> Self {
        let workers = processes * job.workers;
        let (outward, inward) = if processes == 1 {
            (Lane::new(&mut timely, 0..workers, 0..workers), None)
        } else {
            let (outward, inward) = courier::local_lanes(&mut timely);
            (outward, Some(inward))
        };
        Self {
            job,
            abandoned,
            index: process * job.workers + timely.index(),
            timely,
            outward,
            inward,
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
        self.index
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
        if to / self.job.workers != self.index / self.job.workers {
            parcel.body.pack();
            self.traffic.bytes_shipped += parcel.body.bytes() as u64;
        }
        self.wave_bytes += parcel.body.bytes();
        self.wave[to].push(parcel);
        let budget = self.job.budget();
        if self.wave_bytes >= budget.wave_bytes {
            let next = self.outward.time() + 1;
            assert_eq!(next >> WAVE_BITS, self.exchange, "too many waves in one exchange");
            self.ship(None, next);
            self.wait_for(next.saturating_sub(budget.waves_ahead));
        }
    }

    /// Ends this exchange. Returns all that was sent here in it, and the sum of all workers' votes.
    pub fn meet(&mut self, votes: Votes) -> (Inbox, Votes) {
        let next = (self.exchange + 1) << WAVE_BITS;
        self.ship(Some(votes), next);
        self.wait_for(next);

        self.exchange += 1;
        self.traffic.exchanges += 1;
        self.open.swap(0, 1);
        let (inbox, tally) = mem::replace(&mut self.open[1], (Inbox::default(), Tally::new(self.wave.len())));
        (inbox, tally.close().unwrap_or_else(|mismatch| panic!("the frontier passed, but {mismatch}")))
    }

    /// Leaves the dataflow, once every worker does.
    pub fn finish(mut self) {
        self.ship(None, END);
        while self.timely.step_or_park(Some(ABANDON_CHECK)) {
            unwind_if(self.abandoned);
        }
    }

    /// Sends the wave, and moves on to the time `next`.
    fn ship(&mut self, votes: Option<Votes>, next: u64) {
        let mut envelopes = Vec::new();
        for (to, parcels) in self.wave.iter_mut().map(mem::take).enumerate() {
            let closing = self.open[0].1.count_sent(to, &parcels, votes);
            if closing.is_some() || !parcels.is_empty() {
                envelopes.push(Envelope { from: self.index, to, exchange: self.exchange, parcels, closing });
            }
        }
        self.outward.send(envelopes, |envelope| if self.inward.is_some() { 0 } else { envelope.to }, next);
        self.wave_bytes = 0;
    }

    /// Takes in what arrives until nothing before `time` can.
    fn wait_for(&mut self, time: u64) {
        let mut patience = Duration::ZERO;
        loop {
            let started = Instant::now();
            self.timely.step_or_park(Some(patience));
            self.traffic.waited += started.elapsed();
            let (arrived, frontier) = self.inward.as_mut().unwrap_or(&mut self.outward).receive();
            arrived.into_iter().for_each(|envelope| self.receive(envelope));
            unwind_if(self.abandoned);
            if frontier >= time {
                return;
            }
            patience = ABANDON_CHECK;
        }
    }

    fn receive(&mut self, Envelope { from, exchange, mut parcels, closing, .. }: Envelope) {
        let ahead = exchange.checked_sub(self.exchange).expect("nothing arrives behind the frontier");
        let (inbox, tally) = &mut self.open[ahead as usize];
        tally.count_received(from, &parcels, closing);
        if planted("message-in-flight") && self.exchange > 12 && tally.is_complete() {
            // As if the round had been ended without waiting for its last envelope.
            parcels.retain(|parcel| parcel.channel != Channel::Candidates);
        }
        parcels.into_iter().for_each(|parcel| inbox.insert(from, parcel, &mut self.storeroom));
    }
}
