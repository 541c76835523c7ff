//! Spreads whole replicas from node to node, as after a restart of a large cluster.
//!
//! A node that has just been given a replica is a *donor*: while the leader is busy sending, it has the next node fetch from that one.
//! So the donors double, and the leader sends a few dozen replicas where it would send one for each node.
//!
//! A donor gives only a replica of the leader's group that is as far as the leader's was. So it is one that the leader might have sent.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::calls::Request;
use crate::replica::{Position, Replica};
use crate::{Consensus, Error};

/// Each whole replica that is being sent takes its size in memory, and a share of the link that Raft needs too.
const REPLICAS_AT_ONCE_MAX: usize = 4;
/// In a smaller cluster there is too little to gain.
pub const DONATING_NODES_MIN: usize = 17;

/// Asks for a replica that has reached this position.
#[derive(Clone, Serialize, Deserialize)]
pub struct Donate(pub Position);

impl Request for Donate {
    const NAME: &'static str = "catalog.donate";
    const IS_TRANSFER: bool = true;
    type Reply = Replica;

    async fn answer(self, node: Consensus) -> Result<Replica, Error> {
        node.wait_for_copy(|replica| replica.position() >= self.0).await?;
        let replica = node.0.copy.borrow().replica.clone();
        (replica.epoch == self.0.epoch).then_some(replica).ok_or(Error::unavailable("it is of another group"))
    }
}

/// Whom to ask for what, and how long it may make no progress.
pub type Donation = (String, Donate, Duration);

/// The addresses of the donors that are free.
pub struct Donors {
    own_turns: Semaphore,
    free: (Semaphore, Mutex<Vec<String>>),
}

/// Who is to send a replica.
pub enum Sender<'a> {
    Leader(#[expect(dead_code, reason = "it is held")] SemaphorePermit<'a>),
    Donor(String),
}

impl Default for Donors {
    fn default() -> Self {
        Self { own_turns: Semaphore::new(REPLICAS_AT_ONCE_MAX), free: (Semaphore::new(0), Mutex::default()) }
    }
}

impl Donors {
    /// The leader, if it is free, since a donor may have failed meanwhile. A donor is not used again unless it is [added](Self::add).
    pub async fn next_sender(&self) -> Sender<'_> {
        tokio::select! {
            biased;
            Ok(turn) = self.own_turns.acquire() => Sender::Leader(turn),
            Ok(turn) = self.free.0.acquire() => {
                turn.forget();
                Sender::Donor(self.free.1.lock().pop().expect("each permit has its address"))
            }
        }
    }

    pub fn add(&self, address: String) {
        let mut free = self.free.1.lock();
        if !free.contains(&address) {
            free.push(address);
            self.free.0.add_permits(1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_leader_of_a_thousand_nodes_sends_few_of_their_replicas() {
    let (donors, began) = (&Donors::default(), tokio::time::Instant::now());
    let send = async |node: usize| {
        let sender = donors.next_sender().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        donors.add(node.to_string());
        match sender {
            Sender::Leader(_) => 1,
            Sender::Donor(donor) => {
                donors.add(donor);
                0
            }
        }
    };
    let by_leader: usize = futures::future::join_all((0..1000).map(send)).await.into_iter().sum();
    assert!(
        by_leader <= 40 && began.elapsed() <= Duration::from_secs(10),
        "{by_leader} {:?}",
        began.elapsed()
    );
}
