//! Carries the envelopes of all a process's workers, so that two processes trade one message and not one for
//! each pair of their workers.
//!
//! An envelope takes three hops: out to its router, across to the recipient's router, and in to the recipient.
//! A router's time on each hop follows the frontier of the hop before, and only after it has passed on all
//! that came by that. So when a worker's frontier has passed a time, nothing older is on its way to it.

use std::{
    mem::{self, ManuallyDrop},
    sync::atomic::AtomicBool,
    time::Duration,
};

use timely::worker::Worker;

use super::{
    ABANDON_CHECK,
    transport::{END, Envelope, Transport},
    unwind_if,
};
use crate::job::Job;

/// The transports out and in. Within a process the router is the timely worker after those that reason.
pub(super) fn local_transports(timely: &mut Worker) -> (Transport, Transport) {
    let router = timely.peers() - 1;
    let [workers, router] = [0..router, router..router + 1];
    (Transport::new(timely, workers.clone(), router.clone()), Transport::new(timely, router, workers))
}

/// Works among this process's workers as `local`, and among the routers as `global`, until all have finished.
pub(crate) fn route(mut local: Worker, global: Worker, job: &Job, abandoned: &AtomicBool) {
    // Dropped while unwinding, these would make the transport panic, and that would hide the failure's cause.
    let mut global = ManuallyDrop::new(global);
    let (mut outward, mut inward) = local_transports(&mut local);
    let routers = 0..global.peers();
    let mut across = ManuallyDrop::new(Transport::new(&mut global, routers.clone(), routers));
    let mut held = Vec::new();
    while local.has_dataflows() || global.has_dataflows() {
        // Both wake the same thread, so it is enough to park in one of them.
        let is_busy = global.activations().borrow().empty_for() == Some(Duration::ZERO);
        local.step_or_park(Some(if is_busy { Duration::ZERO } else { ABANDON_CHECK }));
        let (envelopes, frontier) = outward.receive();
        // A full wave leaves at once. The end of an exchange waits for the other workers'.
        let is_urgent = envelopes.iter().any(|envelope: &Envelope| envelope.closing.is_none());
        held.extend(envelopes);
        if is_urgent || frontier > across.time() {
            across.send(mem::take(&mut held), |envelope| envelope.to / job.workers, frontier);
        }

        global.step();
        let (envelopes, frontier) = across.receive();
        if inward.time() < END && (frontier > inward.time() || !envelopes.is_empty()) {
            inward.send(envelopes, |envelope| envelope.to % job.workers, frontier);
        }
        unwind_if(abandoned);
    }
    drop((ManuallyDrop::into_inner(across), ManuallyDrop::into_inner(global)));
}
