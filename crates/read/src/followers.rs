//! Whether anybody is waiting for changes, and so could read a deletion in the moment before a purge erases it.
//!
//! No follower is registered, so none can hold up a purge.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tessera_node::Node;
use tessera_peer::Call;

/// How long a follower may take to ask again.
const PAUSE_MAX: Duration = Duration::from_secs(600);
const CALL_TIME_MAX: Duration = Duration::from_secs(2);

/// What one node knows of followers.
pub struct Followers {
    node: Arc<Node>,
    expected_until: Mutex<Option<Instant>>,
}

#[derive(Serialize, Deserialize)]
struct HasFollowers;

impl Call for HasFollowers {
    const NAME: &'static str = "read.has_followers";
    type Reply = bool;
}

impl Followers {
    pub(crate) fn start(node: &Arc<Node>) -> Arc<Self> {
        let followers = Arc::new(Self { node: node.clone(), expected_until: Mutex::default() });
        let asked = followers.clone();
        node.network.handle(move |HasFollowers| {
            std::future::ready(*asked.expected_until.lock() > Some(Instant::now()))
        });
        followers
    }

    /// Notes a request that waits for changes, for up to this `time`.
    pub fn note(&self, time: Duration) {
        let mut until = self.expected_until.lock();
        *until = Some(Instant::now() + time + PAUSE_MAX).max(*until);
    }

    /// Whether any node that answers has lately had such a request.
    pub async fn are_there_any(&self, catalog: &Catalog) -> bool {
        let replies = catalog.nodes.keys().filter(|id| catalog.is_up(**id)).map(async |id| {
            let to = tessera_consensus::addressee(catalog, *id);
            self.node.network.call(&to, &HasFollowers, CALL_TIME_MAX).await.unwrap_or(false)
        });
        join_all(replies).await.contains(&true)
    }
}
