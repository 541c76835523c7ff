//! A timely channel for envelopes, beside a dataflow that carries only time.
//!
//! A sender pushes its envelopes and then advances its input, and timely delivers all that one worker sends
//! another in order. So whoever sees the frontier pass a time already has every envelope from before it. Were
//! the envelopes inside the dataflow, each receiver would have to tell all others that it has consumed them,
//! which is a second trip over the network. The tally would notice if the order did not hold.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use timely::{
    Bincode,
    communication::{Pull, Push},
    dataflow::{
        InputHandleVec, ProbeHandle,
        operators::{Input, Probe},
    },
    worker::Worker,
};

use super::{message::Message, tally::Closing};

/// The time after all others.
pub(super) const END: u64 = u64::MAX;

/// What one worker has for another in one wave. Both are numbered among the workers of all processes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: usize,
    pub to: usize,
    pub exchange: u64,
    pub(super) messages: Vec<Message>,
    /// Present on the last envelope of an exchange.
    pub(super) closing: Option<Closing>,
}

#[cfg(feature = "fuzzing")]
impl Envelope {
    pub fn into_encoded(self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        self.messages.into_iter().map(|message| (message.channel, message.body.into_encoded()))
    }
}

/// The envelopes that go the same way at the same time.
type Envelopes = Bincode<Vec<Envelope>>;

/// One timely worker's end of the channel. All the workers of an allocator must make theirs in the same order.
pub(super) struct Transport {
    receivers: Vec<Box<dyn Push<Envelopes>>>,
    arrivals: Box<dyn Pull<Envelopes>>,
    /// Held by each sender until the [`END`].
    clock: Option<InputHandleVec<u64, ()>>,
    probe: ProbeHandle<u64>,
}

impl Transport {
    pub fn new(worker: &mut Worker, senders: Range<usize>, receivers: Range<usize>) -> Self {
        let (mut clock, probe) = (InputHandleVec::new(), ProbeHandle::new());
        let (mut everyone, arrivals) = worker.dataflow(|scope| {
            scope.input_from(&mut clock).probe_with(&probe);
            scope.worker().allocate(scope.worker().new_identifier(), scope.addr())
        });
        // Until it has first run, the probe knows of no frontier at all.
        worker.step();
        let clock = senders.contains(&worker.index()).then_some(clock);
        Self { receivers: everyone.drain(receivers).collect(), arrivals, clock, probe }
    }

    /// The time at which this end sends.
    pub fn time(&self) -> u64 {
        self.clock.as_ref().map_or(END, |clock| *clock.time())
    }

    /// Sends each envelope to the receiver that `route` counts off, and moves on to the time `next`.
    pub fn send(&mut self, envelopes: Vec<Envelope>, route: impl Fn(&Envelope) -> usize, next: u64) {
        let mut shares: Vec<_> = self.receivers.iter().map(|_| Vec::new()).collect();
        envelopes.into_iter().for_each(|envelope| shares[route(&envelope)].push(envelope));
        for (receiver, share) in self.receivers.iter_mut().zip(shares).filter(|(_, share)| !share.is_empty())
        {
            receiver.send(share.into());
            receiver.done();
        }
        self.clock.as_mut().expect("only a sender sends, and not after the end").advance_to(next);
        self.clock.take_if(|_| next == END);
    }

    /// What has arrived, and the time before which nothing more can.
    pub fn receive(&mut self) -> (Vec<Envelope>, u64) {
        let frontier = self.probe.with_frontier(|frontier| frontier.first().copied().unwrap_or(END));
        (
            std::iter::from_fn(|| self.arrivals.recv()).flat_map(|envelopes| envelopes.payload).collect(),
            frontier,
        )
    }
}
