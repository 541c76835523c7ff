//! Applies a feed's changes to the graphs, and finds the triples that gained their first graph or lost their last.
//!
//! Each change is stamped with its place in the feed and sent to the partition that keeps its triple's graphs, which a
//! hash of the whole triple picks, so hubs do not matter. There the changes are sorted, and the last one to each
//! triple and graph is compared with what is stored. That takes one exchange, whatever the feed does.

mod messages;
mod net;
mod outbox;
mod received;

pub(crate) use self::{messages::ALIASES, net::Netted, outbox::ChangeOutbox, received::Received};

/// When a graph was last cleared in the feed.
type Clearings = std::collections::BTreeMap<tessera_store::Id, u64>;
