//! What a worker keeps from round to round.
//!
//! Its own part of the closure is the [`store`]. The rest is *replicated*, which means that every worker has the same: the
//! [`cardinalities`] and [`degrees`] that plans are chosen by, the [`broadcast`] tables, and the list of [`hubs`].

use tessera_store::Flags;

mod broadcast;
mod cardinalities;
mod degrees;
pub(crate) mod hubs;
mod made_terms;
mod new_quads;
mod store;

pub(crate) use self::{
    broadcast::{Broadcast, Keys, Purpose, Selection, Update},
    cardinalities::{Cardinalities, Count, SentCounts},
    degrees::{Degrees, Question},
    hubs::{HUBS, Hub},
    made_terms::SPILLED_BYTES_MIN,
    store::{Age, OwnedPartition, Store, keep_briefly, made_in},
};

/// The triple has a reason other than being passed along a chain, such as a transitive predicate. A linear chain reads only such
/// triples, and so is not applied to its own output.
pub(crate) const DIRECT: Flags = Flags::MARKED;

/// What every worker knows alike. Each pass of `insert` keeps it up to date.
pub(crate) struct Replicated {
    pub cardinalities: Cardinalities,
    pub broadcast: Broadcast,
}
