//! A timely channel for envelopes, beside a dataflow that carries only time.
//!
//! A sender pushes its envelopes and then advances its input, and timely delivers all that one worker sends
//! another in order. So whoever sees the frontier pass a time already has every envelope from before it. Were
//! the envelopes inside the dataflow, each receiver would have to tell all others that it has consumed them,
//! which is a second trip over the network. The tally would notice if the order did not hold.

use std::{collections::BTreeMap, iter, mem, ops::Range, sync::Arc};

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

use super::{
    cork,
    flow::Sluice,
    message::{Message, Recipient},
    parcels::{self, Shred, Shreds},
    tally::Closing,
};

/// The time after all others.
pub(super) const END: u64 = u64::MAX;

/// What one worker has for a recipient in one wave.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub from: usize,
    pub to: Recipient,
    pub exchange: u64,
    pub messages: Vec<Message>,
}

/// All that goes the same way at the same time.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Packet {
    pub(super) envelopes: Vec<Envelope>,
    /// For all workers, by exchange.
    pub(super) closings: BTreeMap<u64, Closing>,
    /// For all processes: the exchange before this time is [wide](super::tree), unless it is 0.
    pub(super) wide_until: u64,
    /// Only on a link, and then it has nothing else.
    pub(super) shred: Option<Shred>,
}

impl Packet {
    pub(super) fn add(&mut self, mut later: Self) {
        self.closings_from(&mut later);
        self.envelopes.extend(later.envelopes);
        self.wide_until = self.wide_until.max(later.wide_until);
    }

    /// Takes them out of the `other`.
    pub(super) fn closings_from(&mut self, other: &mut Self) {
        for (exchange, closing) in mem::take(&mut other.closings) {
            self.closings.entry(exchange).or_default().add(&closing);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.envelopes.iter().flat_map(|envelope| &envelope.messages).map(|it| it.body.bytes()).sum()
    }

    /// A packet for each of so many `ways`. Each part goes to those that `route` counts off.
    pub(super) fn share_out(self, ways: usize, route: impl Fn(Recipient) -> Range<usize>) -> Vec<Self> {
        let mut shares = Vec::from_iter((0..ways).map(|_| Self::default()));
        for envelope in self.envelopes {
            let shares = &mut shares[route(envelope.to)];
            let copies = iter::repeat_n(envelope, shares.len());
            shares.iter_mut().zip(copies).for_each(|(share, copy)| share.envelopes.push(copy));
        }
        for share in &mut shares[route(None)] {
            (share.closings, share.wide_until) = (self.closings.clone(), self.wide_until);
        }
        shares
    }

    #[cfg(feature = "fuzzing")]
    pub fn into_encoded(self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        let messages = self.envelopes.into_iter().flat_map(|envelope| envelope.messages);
        messages.map(|message| (message.channel, message.body.into_encoded()))
    }
}

/// One timely worker's end of the channel. All the workers of an allocator must make theirs in the same order.
pub(super) struct Transport {
    receivers: Vec<Box<dyn Push<Bincode<Packet>>>>,
    arrivals: Box<dyn Pull<Bincode<Packet>>>,
    /// Held by each sender until the [`END`].
    clock: Option<InputHandleVec<u64, ()>>,
    probe: ProbeHandle<u64>,
    /// Timely's number for the channel.
    channel: usize,
    links: Option<Links>,
    shreds: Shreds,
}

/// The receivers are other processes, but for the one at this end's own `position`.
pub(super) struct Links {
    pub position: usize,
    pub buffer_bytes: usize,
    pub sluice: Arc<Sluice>,
}

impl Transport {
    pub fn new(worker: &mut Worker, senders: Range<usize>, receivers: Range<usize>) -> Self {
        let (mut clock, probe) = (InputHandleVec::new(), ProbeHandle::new());
        let (channel, (mut everyone, arrivals)) = worker.dataflow(|scope| {
            scope.input_from(&mut clock).probe_with(&probe);
            let channel = scope.worker().new_identifier();
            (channel, scope.worker().allocate(channel, scope.addr()))
        });
        // Until it has first run, the probe knows of no frontier at all.
        worker.step();
        let clock = senders.contains(&worker.index()).then_some(clock);
        Self {
            receivers: everyone.drain(receivers).collect(),
            arrivals,
            clock,
            probe,
            channel,
            links: None,
            shreds: Shreds::default(),
        }
    }

    pub fn over(self, links: Links) -> Self {
        assert!(cork::PACKETS.contains(&self.channel), "the links would hold back reports of progress");
        Self { links: Some(links), ..self }
    }

    /// The time at which this end sends.
    pub fn time(&self) -> u64 {
        self.clock.as_ref().map_or(END, |clock| *clock.time())
    }

    /// Sends each part of `packet` to the receivers that `route` counts off, and moves on to the time `next`.
    pub fn send(&mut self, packet: Packet, route: impl Fn(Recipient) -> Range<usize>, next: u64) {
        let shares = packet.share_out(self.receivers.len(), route);
        for (position, (receiver, share)) in self.receivers.iter_mut().zip(shares).enumerate() {
            if share.envelopes.is_empty() && share.closings.is_empty() && share.wide_until == 0 {
                continue;
            }
            match self.links.as_ref().filter(|links| links.position != position) {
                Some(links) => parcels::split(share, links.position, links.buffer_bytes, |part, bytes| {
                    links.sluice.note_queued(bytes);
                    receiver.send(part);
                }),
                None => receiver.send(share.into()),
            }
            receiver.done();
        }
        self.clock.as_mut().expect("only a sender sends, and not after the end").advance_to(next);
        self.clock.take_if(|_| next == END);
    }

    /// What has arrived, and the time before which nothing more can.
    pub fn receive(&mut self) -> (Packet, u64) {
        let frontier = self.probe.with_frontier(|frontier| frontier.first().copied().unwrap_or(END));
        let mut packet = Packet::default();
        let arrivals = iter::from_fn(|| self.arrivals.recv()).filter_map(|it| self.shreds.open(it.payload));
        arrivals.for_each(|arrival| packet.add(arrival));
        (packet, frontier)
    }
}
