//! The part of a worker's end of the dataflow that outlasts an execution.

use std::sync::{Arc, atomic::AtomicBool};

use super::{
    abandon::{ABANDON_CHECK, unwind_if},
    flow::Flow,
    router,
    tally::Tally,
    transport::{END, Packet, Transport},
};

/// A worker's connection to all others, between two executions. Each execution but the first must begin with an exchange
/// that has no messages, since a quicker worker's would find no inbox here.
pub(crate) struct Line {
    pub(super) index: usize,
    /// Those of all processes.
    pub(super) workers: usize,
    pub(super) timely: timely::worker::Worker,
    pub(super) outward: Transport,
    pub(super) inward: Option<Transport>,
    pub(super) flow: Arc<Flow>,
    /// The next exchange, and what has arrived of it.
    pub(super) number: u64,
    pub(super) tally: Tally,
}

impl Line {
    /// For one of the `workers` of `process`. `timely` connects it to the others there, and to the router if there are
    /// several `processes`.
    pub fn new(
        mut timely: timely::worker::Worker,
        process: usize,
        processes: usize,
        workers: usize,
        flow: Arc<Flow>,
    ) -> Self {
        let (outward, inward) = if processes == 1 {
            (Transport::new(&mut timely, 0..workers, 0..workers), None)
        } else {
            let (outward, inward) = router::local_transports(&mut timely);
            (outward, Some(inward))
        };
        let (index, workers) = (process * workers + timely.index(), processes * workers);
        Self { index, workers, timely, outward, inward, flow, number: 0, tally: Tally::default() }
    }

    /// Whether an execution has used it.
    pub fn is_used(&self) -> bool {
        self.number > 0
    }

    /// Leaves the dataflow, once every worker does.
    pub fn finish(mut self, abandoned: &AtomicBool) {
        self.outward.send(Packet::default(), |_| 0..0, END);
        while self.timely.step_or_park(Some(ABANDON_CHECK)) {
            unwind_if(abandoned);
        }
    }
}
