//! Limits the connections to a port that have not yet shown a secret or a token.
//!
//! If new connections had to wait at the limit, an attacker could keep everyone out by holding idle ones. So a new one
//! is always accepted, and the oldest from the address that has the most is closed to make room.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// Enough for every node of a large cluster, or a load generator, to be shaking hands at once.
pub const UNAUTHENTICATED_MAX: usize = 1024;

type Evict = Box<dyn FnOnce() + Send>;

/// The connections to one port that have not yet authenticated.
#[derive(Default)]
pub struct Unauthenticated(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    /// How to end each connection, by its number in the order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, Evict>>,
    count: usize,
    arrivals: u64,
}

/// One of the [`Unauthenticated`] connections. Dropping this takes it off the list, and leaves it open.
pub struct PendingConnection {
    waiting: Arc<Mutex<Waiting>>,
    address: IpAddr,
    number: u64,
}

impl Unauthenticated {
    /// Takes in a connection, which `evict` must end. It may be called until the result is dropped.
    pub fn enter(&self, address: IpAddr, evict: impl FnOnce() + Send + 'static) -> PendingConnection {
        let mut waiting = self.0.lock();
        let evicted = (waiting.count == UNAUTHENTICATED_MAX).then(|| waiting.take_first_of_crowd()).flatten();
        let number = waiting.arrivals;
        waiting.by_address.entry(address).or_default().insert(number, Box::new(evict));
        waiting.arrivals += 1;
        waiting.count += 1;
        drop(waiting);
        if let Some(evict) = evicted {
            evict();
        }
        PendingConnection { waiting: self.0.clone(), address, number }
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

impl Drop for PendingConnection {
    fn drop(&mut self) {
        self.waiting.lock().take(self.address, self.number);
    }
}

#[test]
fn a_crowd_evicts_its_own_oldest_and_nobody_who_has_left() {
    let (unauthenticated, (sender, evicted)) = (Unauthenticated::default(), std::sync::mpsc::channel());
    let enter = |host: u8, number: usize| {
        let sender = sender.clone();
        unauthenticated.enter([10, 0, 0, host].into(), move || sender.send(number).unwrap())
    };
    let _alone = enter(1, 0);
    drop(enter(2, 1));
    let _crowd: Vec<_> = (2..UNAUTHENTICATED_MAX + 3).map(|number| enter(2, number)).collect();
    assert_eq!(Vec::from_iter(evicted.try_iter()), [2, 3]);
}
