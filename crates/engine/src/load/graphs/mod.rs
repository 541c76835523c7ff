//! Applies a changeset's changes to the graphs, and finds the triples that gained their first graph or lost their last.
//!
//! Each change is stamped with its place in the changeset and sent to the partition that keeps its triple's graphs, which is
//! its subject's unless that is a hub. There the changes are sorted, and compared with what is stored. That takes one exchange,
//! whatever the changeset does, and leaves the gained triples in order in the partitions that decide on them.
//!
//! What is stored is each batch's last change to each triple and graph, even if it made no difference, since it may once
//! another batch is withdrawn. Only of a batch that clears the graph is no more stored than the difference: see [`Changeset`](crate::Changeset).
//! A deletion from every graph is stored for the graphs that are known to have had the triple.

mod messages;
mod net;
mod outbox;
mod received;
mod short;

use self::received::Received;
pub(crate) use self::{
    messages::ALIASES,
    net::Netted,
    outbox::{ChangeOutbox, move_quads},
    received::take_aliases,
};

/// The places in the changeset at which each graph is cleared, in order.
type Clearings = std::collections::BTreeMap<tessera_store::Id, Vec<u64>>;
