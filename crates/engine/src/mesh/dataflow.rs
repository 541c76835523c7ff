//! The timely dataflow under the mesh: one input, one exchange, and an operator that collects what arrives.
//!
//! Timely tells every worker each time that any worker has consumed something, and envelopes arrive a few at
//! a time, so those reports would outnumber the envelopes several times over. The last envelopes of an
//! exchange are therefore reported together, once all have come. Reporting late only holds the frontier back.

use std::{cell::RefCell, collections::BTreeMap, mem, rc::Rc, time::Duration};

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

/// One worker's share of a wave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub from: usize,
    pub to: usize,
    pub time: u64,
    pub parcels: Vec<Parcel>,
    /// Present on the last envelope of an exchange, which has the same time from all workers.
    pub closing: Option<Closing>,
}

#[derive(Default)]
struct Arrivals {
    envelopes: Vec<Envelope>,
    frontier: MutableAntichain<u64>,
}

pub(super) struct Dataflow {
    pub worker: Worker,
    pub input: InputHandleVec<u64, Envelope>,
    arrivals: Rc<RefCell<Arrivals>>,
}

impl Dataflow {
    pub fn new(mut worker: Worker) -> Self {
        let (mut input, workers) = (InputHandleVec::new(), worker.peers());
        let shared = Rc::new(RefCell::new(Arrivals::default()));
        let arrivals = shared.clone();
        worker.dataflow(|scope| {
            let mut operator = OperatorBuilder::new("collect".to_owned(), scope);
            let to_recipient = Exchange::new(|envelope: &Envelope| envelope.to as u64);
            let mut messages = operator.new_input(scope.input_from(&mut input), to_recipient);
            let mut closings = BTreeMap::<u64, usize>::new();
            operator.build(move |progress| {
                let arrivals = &mut *shared.borrow_mut();
                arrivals.frontier.update_iter(progress.frontiers[0].drain());
                while let Some(message) = messages.pull() {
                    for envelope in message.data.drain(..) {
                        match envelope.closing {
                            Some(_) => *closings.entry(envelope.time).or_default() += 1,
                            None => progress.consumeds[0].update(envelope.time, 1),
                        }
                        arrivals.envelopes.push(envelope);
                    }
                }
                for (time, count) in closings.extract_if(.., |_, count| *count == workers) {
                    progress.consumeds[0].update(time, count as i64);
                }
                false
            });
        });
        Self { worker, input, arrivals }
    }

    /// Lets timely work, waiting up to `patience` for it to have something to do. Returns what has arrived.
    pub fn step(&mut self, patience: Duration) -> Vec<Envelope> {
        self.worker.step_or_park(Some(patience));
        mem::take(&mut self.arrivals.borrow_mut().envelopes)
    }

    /// Whether nothing with a timestamp before `time` can arrive any more.
    pub fn has_passed(&self, time: u64) -> bool {
        // Until the operator has first run, it knows of no frontier at all.
        self.arrivals.borrow().frontier.frontier().first().is_some_and(|&least| least >= time)
    }
}
