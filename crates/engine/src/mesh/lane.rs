//! One timely dataflow, which takes envelopes from some of its workers to some others, and has a frontier.
//!
//! Timely tells everyone each time that anyone has consumed something, and bundles arrive one at a time, so
//! those reports would outnumber the bundles many times over. A receiver therefore reports a timestamp only
//! when every sender has gone past it. Reporting late can hold the frontier back, but never hurry it.

use std::{cell::RefCell, collections::BTreeMap, mem, ops::Range, rc::Rc};

use serde::{Deserialize, Serialize};
use timely::{
    communication::Pull,
    dataflow::{
        InputHandleVec,
        channels::pact::Exchange,
        operators::{Input, generic::builder_raw::OperatorBuilder},
    },
    progress::frontier::MutableAntichain,
    worker::Worker,
};

use super::{Parcel, tally::Closing};

/// The time after all others.
pub(super) const END: u64 = u64::MAX;

/// What one worker has for another in one wave. Both are numbered among the workers of all processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub from: usize,
    pub to: usize,
    pub exchange: u64,
    pub parcels: Vec<Parcel>,
    /// Present on the last envelope of an exchange.
    pub closing: Option<Closing>,
}

/// The envelopes that go the same way at the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bundle {
    sender: usize,
    receiver: usize,
    /// The sender's time from now on.
    next: u64,
    pub envelopes: Vec<Envelope>,
}

#[derive(Default)]
struct Arrivals {
    envelopes: Vec<Envelope>,
    frontier: u64,
}

/// One timely worker's end of a lane. All the workers of an allocator must make their lanes in the same order.
pub(super) struct Lane {
    index: usize,
    receivers: Range<usize>,
    input: Option<InputHandleVec<u64, Bundle>>,
    arrivals: Rc<RefCell<Arrivals>>,
}

impl Lane {
    pub fn new(worker: &mut Worker, senders: Range<usize>, receivers: Range<usize>) -> Self {
        let (index, mut input) = (worker.index(), InputHandleVec::new());
        let shared = Rc::new(RefCell::new(Arrivals::default()));
        let arrivals = shared.clone();
        worker.dataflow(|scope| {
            let mut operator = OperatorBuilder::new("collect".to_owned(), scope);
            let to_receiver = Exchange::new(|bundle: &Bundle| bundle.receiver as u64);
            let mut messages = operator.new_input(scope.input_from(&mut input), to_receiver);
            let (first_sender, mut reached) = (senders.start, vec![0; senders.len()]);
            let (mut unreported, mut frontier) = (BTreeMap::<u64, i64>::new(), MutableAntichain::new());
            operator.build(move |progress| {
                let arrivals = &mut *shared.borrow_mut();
                while let Some(message) = messages.pull() {
                    for bundle in message.data.drain(..) {
                        let time = mem::replace(&mut reached[bundle.sender - first_sender], bundle.next);
                        *unreported.entry(time).or_default() += 1;
                        arrivals.envelopes.extend(bundle.envelopes);
                    }
                }
                let slowest = reached.iter().min().expect("a lane has a sender");
                progress.consumeds[0].extend(unreported.extract_if(..*slowest, |_, _| true));
                frontier.update_iter(progress.frontiers[0].drain());
                arrivals.frontier = frontier.frontier().first().copied().unwrap_or(END);
                false
            });
        });
        Self { index, receivers, input: senders.contains(&index).then_some(input), arrivals }
    }

    /// The time at which this end sends.
    pub fn time(&self) -> u64 {
        self.input.as_ref().map_or(END, |input| *input.time())
    }

    /// Sends each envelope to the receiver that `route` counts off, and moves on to the time `next`.
    pub fn send(&mut self, envelopes: Vec<Envelope>, route: impl Fn(&Envelope) -> usize, next: u64) {
        let mut shares = vec![Vec::new(); self.receivers.len()];
        envelopes.into_iter().for_each(|envelope| shares[route(&envelope)].push(envelope));
        let input = self.input.as_mut().expect("only a sender sends, and not after the end");
        for (receiver, envelopes) in self.receivers.clone().zip(shares) {
            if next > *input.time() || !envelopes.is_empty() {
                input.send(Bundle { sender: self.index, receiver, next, envelopes });
            }
        }
        input.flush();
        input.advance_to(next);
        self.input.take_if(|_| next == END);
    }

    /// What has arrived, and the time before which nothing more can.
    pub fn receive(&mut self) -> (Vec<Envelope>, u64) {
        let mut arrivals = self.arrivals.borrow_mut();
        (mem::take(&mut arrivals.envelopes), arrivals.frontier)
    }
}
