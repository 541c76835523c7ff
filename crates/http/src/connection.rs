//! A client's connection counts among the node's own only once it has shown a token that is good for a request.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_peer::PendingConnection;

use crate::Problem;

/// Room for admitted connections. A token gets another slot only while it holds fewer than are free, so it
/// can take half at most, and leaves some to the next.
pub(crate) struct Slots {
    free: usize,
    by_token: HashMap<String, usize>,
}

impl Slots {
    pub fn new(count: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { free: count, by_token: HashMap::new() }))
    }
}

/// Given back when dropped.
struct Slot {
    slots: Arc<Mutex<Slots>>,
    token: Option<String>,
}

impl Slot {
    /// Without a secret there are no tokens, and anyone may take any slot.
    fn take(slots: &Arc<Mutex<Slots>>, token: Option<&str>) -> Option<Self> {
        let Slots { free, by_token } = &mut *slots.lock();
        if token.and_then(|token| by_token.get(token)).unwrap_or(&0) >= free {
            return None;
        }
        *free -= 1;
        if let Some(token) = token {
            *by_token.entry(token.to_owned()).or_default() += 1;
        }
        Some(Self { slots: slots.clone(), token: token.map(str::to_owned) })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Slots { free, by_token } = &mut *self.slots.lock();
        *free += 1;
        if let Some(token) = self.token.take()
            && let Some(held @ 2..) = by_token.remove(&token)
        {
            by_token.insert(token, held - 1);
        }
    }
}

/// The connection that a request came on.
#[derive(Clone)]
pub(crate) struct ClientConnection {
    from: IpAddr,
    admission: Arc<Mutex<Admission>>,
    slots: Arc<Mutex<Slots>>,
}

enum Admission {
    Pending { _pending: PendingConnection },
    Admitted { _slot: Slot },
}

impl ClientConnection {
    pub(crate) fn new(from: IpAddr, pending: PendingConnection, slots: Arc<Mutex<Slots>>) -> Self {
        Self { from, admission: Arc::new(Mutex::new(Admission::Pending { _pending: pending })), slots }
    }

    pub fn address(&self) -> IpAddr {
        self.from
    }

    /// From now on, no newcomer can end the connection.
    pub fn admit(&self, token: Option<&str>) -> Result<(), Problem> {
        let mut admission = self.admission.lock();
        if matches!(*admission, Admission::Pending { .. }) {
            let slot = Slot::take(&self.slots, token);
            let _slot = slot.ok_or_else(|| Problem::retry("this node has too many connections"))?;
            *admission = Admission::Admitted { _slot };
        }
        Ok(())
    }
}

#[test]
fn a_token_leaves_slots_to_others() {
    let slots = Slots::new(16);
    let take_all = |token| Vec::from_iter(std::iter::from_fn(|| Slot::take(&slots, token)));
    for _ in 0..2 {
        let taken = [Some("a"), Some("b"), Some("a"), None].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [8, 4, 0, 4]);
    }
    assert!(slots.lock().by_token.is_empty());
}
