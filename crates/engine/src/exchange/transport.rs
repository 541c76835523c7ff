//! A timely dataflow that carries mail from some workers to others, through timely's own exchange.

use std::{cell::RefCell, collections::BTreeMap, iter, mem, ops::Range, rc::Rc};

use serde::{Deserialize, Serialize};
use timely::{
    dataflow::{
        InputHandleVec,
        channels::pact::Exchange,
        operators::{Input, Operator},
    },
    worker::Worker,
};

use super::{
    message::{Message, Recipient},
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
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub(super) envelopes: Vec<Envelope>,
    /// For all workers, by exchange.
    pub(super) closings: BTreeMap<u64, Closing>,
}

impl Mail {
    pub(super) fn add(&mut self, later: Self) {
        self.envelopes.extend(later.envelopes);
        for (exchange, closing) in later.closings {
            self.closings.entry(exchange).or_default().add(&closing);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.envelopes.iter().flat_map(|envelope| &envelope.messages).map(|it| it.body.bytes()).sum()
    }

    #[cfg(feature = "fuzzing")]
    pub fn into_encoded(self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        let messages = self.envelopes.into_iter().flat_map(|envelope| envelope.messages);
        messages.map(|message| (message.channel, message.body.into_encoded()))
    }
}

/// One timely worker's end of the channel. All the workers of an allocator must make theirs in the same order.
pub(super) struct Transport {
    receivers: Range<usize>,
    /// Held by each sender until the [`END`].
    input: Option<InputHandleVec<u64, (u64, Mail)>>,
    /// With the frontier.
    arrived: Rc<RefCell<(Mail, u64)>>,
}

impl Transport {
    pub fn new(worker: &mut Worker, senders: Range<usize>, receivers: Range<usize>) -> Self {
        let (mut input, arrived) = (InputHandleVec::new(), Rc::new(RefCell::new((Mail::default(), 0))));
        let (sink, by_receiver) = (arrived.clone(), Exchange::new(|(to, _): &(u64, Mail)| *to));
        worker.dataflow(|scope| {
            scope.input_from(&mut input).sink(by_receiver, "Receive", move |(input, frontier)| {
                let mut sink = sink.borrow_mut();
                input.for_each(|_, mails| mails.drain(..).for_each(|(_, mail)| sink.0.add(mail)));
                sink.1 = frontier.frontier().first().copied().unwrap_or(END);
            });
        });
        worker.step();
        Self { receivers, input: senders.contains(&worker.index()).then_some(input), arrived }
    }

    /// The time at which this end sends.
    pub fn time(&self) -> u64 {
        self.input.as_ref().map_or(END, |input| *input.time())
    }

    /// Sends each part of `mail` to the receivers that `route` counts off, and moves on to the time `next`.
    pub fn send(&mut self, mail: Mail, route: impl Fn(Recipient) -> Range<usize>, next: u64) {
        let mut shares: Vec<_> = self.receivers.clone().map(|_| Mail::default()).collect();
        for envelope in mail.envelopes {
            let shares = &mut shares[route(envelope.to)];
            let copies = iter::repeat_n(envelope, shares.len());
            shares.iter_mut().zip(copies).for_each(|(share, copy)| share.envelopes.push(copy));
        }
        shares[route(None)].iter_mut().for_each(|share| share.closings.clone_from(&mail.closings));
        let input = self.input.as_mut().expect("only a sender sends, and not after the end");
        for (receiver, share) in self.receivers.clone().zip(shares) {
            if !share.envelopes.is_empty() || !share.closings.is_empty() {
                input.send((receiver as u64, share));
            }
        }
        input.flush();
        input.advance_to(next);
        self.input.take_if(|_| next == END);
    }

    /// What has arrived, and the time before which nothing more can.
    pub fn receive(&mut self) -> (Mail, u64) {
        let mut arrived = self.arrived.borrow_mut();
        (mem::take(&mut arrived.0), arrived.1)
    }
}
