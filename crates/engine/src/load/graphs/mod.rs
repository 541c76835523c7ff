//! Applies a changeset's changes to the graphs, and finds the triples that gained their first graph or lost their last.
//!
//! Each change is stamped with its place in the changeset and sent to the partition that keeps its triple's graphs. That
//! is its subject's, unless the subject is a hub. There the changes are sorted, and compared with what is stored. This
//! takes one exchange, whatever the changeset does. The gained triples are then already sorted, and in the partitions
//! that decide whether they are new.
//!
//! For each triple and graph, the last change by each batch is stored, with its cause and with whether the graph then holds the triple. That includes a change with no effect, since it
//! may have one once another batch is withdrawn. There are two special cases:
//!
//! - For a batch that clears a graph, only its difference from the graph's earlier content is stored. See
//!   [`Changeset`](crate::Changeset).
//! - A deletion from every graph is stored only for the graphs that then held the triple.

mod alike;
mod history;
mod messages;
mod net;
mod outbox;
mod pending;
mod received;
mod short;
mod sorted;

#[cfg(feature = "fuzzing")]
pub(crate) use self::messages::Changes;
use self::received::Received;
pub(crate) use self::{
    messages::ALIASES,
    net::Netted,
    outbox::{ChangeOutbox, move_quads},
    pending::Pending,
    received::take_aliases,
};
