//! What a worker has worked out about a closure, and need not work out again for the next execution that extends it.
//!
//! None of it refers to a segment, so segments may be merged or moved in between. A merge drops retired entries, which only
//! leaves the counts too high, as they may be.

use super::Worker;
use crate::{
    dataflow::{Exchange, Line},
    operators::SentFilter,
    plan::Program,
    state::{Broadcast, Cardinalities, Degrees, Replicated, Store},
};

pub(super) struct Tables {
    pub replicated: Replicated,
    pub program: Program,
    pub degrees: Degrees,
    pub sent: SentFilter,
}

impl Tables {
    /// Counts the closure. The rules' tables have no rows yet.
    pub fn new(program: Program, store: &Store, exchange: &mut Exchange) -> Self {
        let execution = store.execution;
        let cardinalities = match store.generation {
            0 => Cardinalities::default(),
            generation => Cardinalities::of(store.stored(), generation, exchange),
        };
        Self {
            replicated: Replicated { cardinalities, broadcast: Broadcast::new(execution) },
            program,
            degrees: Degrees::default(),
            sent: SentFilter::default(),
        }
    }
}

impl Worker<'_> {
    /// Lets go of the segments, and of all else that belongs to one execution.
    pub(super) fn leave(self) -> (Line, Tables) {
        let Self { exchange, replicated, mut program, degrees, sent, .. } = self;
        program.forget_work();
        (exchange.into_line(), Tables { replicated, program, degrees, sent })
    }
}
