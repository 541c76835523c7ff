//! What all uploads to this node share, which bounds their memory and their threads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tessera_catalog::NodeId;
use tessera_node::Node;
use tessera_rdf::Budget;
use tokio::sync::Semaphore;

use crate::ReadStructures;
use crate::content::BlankMemory;
use crate::group::Groups;
use crate::spool::Spooled;
use crate::turns::Turns;

/// The uploads to this node.
pub struct Uploads {
    /// The node that they arrive at.
    pub node: Arc<Node>,
    pub(crate) filter: crate::filter::LastFilter,
    /// As last [counted](crate::erasures::keep_counting).
    pub(crate) older_erasures: tokio::sync::watch::Sender<Option<u64>>,
    pub(crate) known_sources: crate::sources::KnownSources,
    pub(crate) memory: Budget,
    pub(crate) blank_memory: Arc<BlankMemory>,
    pub(crate) find_graphs: crate::reach::FindGraphs,
    pub(crate) read_structures: ReadStructures,
    pub(crate) turns: Turns,
    pub(crate) receiving: crate::load::Receiving,
    pub(crate) spooled: Spooled,
    /// Pieces between being cut and having their copies.
    pub(crate) pieces: Arc<Semaphore>,
    /// Pieces being parsed.
    pub(crate) cores: Arc<Semaphore>,
    pub(crate) groups: Groups,
    /// When each node last failed to take a copy in good time.
    pub(crate) slow_nodes: Mutex<HashMap<NodeId, Instant>>,
}
