//! Divides the turns for uploads, so that no client can keep another out by being slow.
//!
//! Only three quarters of the turns may wait for clients. The rest are for uploads that have arrived whole, which one that finds no
//! other turn does in a [spool](crate::spool). So a slow client keeps its turn for as long as it likes.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_node::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const QUEUE_TIME_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Turns {
    streaming: Arc<Semaphore>,
    whole: Arc<Semaphore>,
    /// A sender waits here first, so that it can fill neither the turns for whole uploads nor the queue for them.
    by_sender: BySender<Semaphore>,
    each_max: usize,
}

/// The right to be one of the uploads that a node works on. It is given back when dropped.
pub struct Turn {
    _permits: Vec<OwnedSemaphorePermit>,
}

/// One value for each sender, for as long as some upload has it.
pub(crate) struct BySender<T>(Mutex<HashMap<String, Weak<T>>>);

impl<T> BySender<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self, sender: &str, first: T) -> Arc<T> {
        let mut all = self.0.lock();
        all.retain(|_, own| own.strong_count() > 0);
        let own = all.get(sender).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(first));
        all.insert(sender.to_owned(), Arc::downgrade(&own));
        own
    }
}

impl Turns {
    pub fn new(count: usize) -> Self {
        let whole = count / 4;
        let [streaming, whole_turns] = [count - whole, whole].map(|count| Arc::new(Semaphore::new(count)));
        Self { streaming, whole: whole_turns, by_sender: BySender::new(), each_max: whole - whole / 4 }
    }

    /// For an upload that may wait for its client.
    pub async fn streaming(&self) -> Turn {
        Turn { _permits: vec![acquire(&self.streaming).await] }
    }

    /// For one that has arrived whole, or is an operator's.
    pub async fn take(&self, sender: &str) -> Result<Turn, Error> {
        let whole = async {
            let own = self.by_sender.get(sender, Semaphore::new(self.each_max));
            Turn { _permits: vec![acquire(&own).await, acquire(&self.whole).await] }
        };
        let either = async {
            tokio::select! {
                biased;
                turn = self.streaming() => turn,
                turn = whole => turn,
            }
        };
        in_time(either).await
    }
}

pub(crate) async fn in_time(turn: impl Future<Output = Turn>) -> Result<Turn, Error> {
    timeout(QUEUE_TIME_MAX, turn)
        .await
        .map_err(|_| Error::unavailable("this node is busy with other uploads"))
}

async fn acquire(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.clone().acquire_owned().await.expect("nobody closes it")
}

#[tokio::test]
async fn neither_streams_nor_one_sender_take_all_turns() {
    use futures::FutureExt;
    let turns = Turns::new(32);
    let streams = Vec::from_iter(std::iter::from_fn(|| turns.streaming().now_or_never()));
    let take_all = |sender| Vec::from_iter(std::iter::from_fn(|| turns.take(sender).now_or_never()));
    for _ in 0..2 {
        assert_eq!((streams.len(), ["a", "a", "b"].map(take_all).each_ref().map(Vec::len)), (24, [6, 0, 2]));
    }
}
