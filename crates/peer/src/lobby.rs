//! Keeps strangers from taking a port away from those who hold a secret or a token.
//!
//! A connection is a stranger's until it has proved itself. Newcomers are never kept waiting, for then a
//! crowd could block the door. Instead, one too many ends the oldest from the address that has most.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// Enough for every node of a large cluster, or a load generator, to be shaking hands at once.
pub const STRANGERS_MAX: usize = 1024;

type Evict = Box<dyn FnOnce() + Send>;

/// The connections to one port that have not proved themselves.
#[derive(Default)]
pub struct Lobby(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    /// How to end each connection, by its number in the order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, Evict>>,
    count: usize,
    arrivals: u64,
}

/// A place in the [`Lobby`]. Dropping it leaves the connection be.
pub struct Stranger {
    waiting: Arc<Mutex<Waiting>>,
    address: IpAddr,
    number: u64,
}

impl Lobby {
    /// Takes in a connection, which `evict` must end. It may be called until the result is dropped.
    pub fn enter(&self, address: IpAddr, evict: impl FnOnce() + Send + 'static) -> Stranger {
        let mut waiting = self.0.lock();
        let evicted = (waiting.count == STRANGERS_MAX).then(|| waiting.take_first_of_crowd()).flatten();
        let number = waiting.arrivals;
        waiting.by_address.entry(address).or_default().insert(number, Box::new(evict));
        waiting.arrivals += 1;
        waiting.count += 1;
        drop(waiting);
        if let Some(evict) = evicted {
            evict();
        }
        Stranger { waiting: self.0.clone(), address, number }
    }
}

impl Waiting {
    fn take_first_of_crowd(&mut self) -> Option<Evict> {
        let crowds = self.by_address.iter().filter_map(|(&address, crowd)| {
            Some((std::cmp::Reverse(crowd.len()), *crowd.first_key_value()?.0, address))
        });
        let (_, number, address) = crowds.min()?;
        self.take(address, number)
    }

    fn take(&mut self, address: IpAddr, number: u64) -> Option<Evict> {
        let crowd = self.by_address.get_mut(&address)?;
        let evict = crowd.remove(&number)?;
        if crowd.is_empty() {
            self.by_address.remove(&address);
        }
        self.count -= 1;
        Some(evict)
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.waiting.lock().take(self.address, self.number);
    }
}

#[test]
fn a_crowd_evicts_its_own_oldest_and_nobody_who_has_left() {
    let (lobby, (sender, evicted)) = (Lobby::default(), std::sync::mpsc::channel());
    let enter = |host: u8, number: usize| {
        let sender = sender.clone();
        lobby.enter([10, 0, 0, host].into(), move || sender.send(number).unwrap())
    };
    let _alone = enter(1, 0);
    drop(enter(2, 1));
    let _crowd: Vec<_> = (2..STRANGERS_MAX + 3).map(|number| enter(2, number)).collect();
    assert_eq!(Vec::from_iter(evicted.try_iter()), [2, 3]);
}
