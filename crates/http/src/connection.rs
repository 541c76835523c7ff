//! A client's connection counts among the node's own only once it has shown a token that is good for a request.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_peer::PendingConnection;

use crate::Problem;
use crate::unread::Outlet;

/// Room for admitted connections. All tokens of one name count as one. A token gets another slot only while it holds fewer than are free, so it
/// can take half at most, and leaves some to the next.
pub(crate) struct ConnectionSlots {
    free: usize,
    by_token: HashMap<String, usize>,
}

impl ConnectionSlots {
    pub fn new(count: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { free: count, by_token: HashMap::new() }))
    }
}

/// Given back when dropped.
struct ConnectionSlot {
    slots: Arc<Mutex<ConnectionSlots>>,
    token: Option<String>,
}

impl ConnectionSlot {
    /// Without a secret there are no tokens, and anyone may take any slot.
    fn take(slots: &Arc<Mutex<ConnectionSlots>>, token: Option<&str>) -> Option<Self> {
        let ConnectionSlots { free, by_token } = &mut *slots.lock();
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

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let ConnectionSlots { free, by_token } = &mut *self.slots.lock();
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
    pub outlet: Arc<Outlet>,
    pub shedding: Arc<crate::shedding::Shedding>,
    state: Arc<Mutex<ConnectionState>>,
    slots: Arc<Mutex<ConnectionSlots>>,
}

enum ConnectionState {
    Pending { _pending: PendingConnection },
    Admitted { slot: ConnectionSlot },
}

impl ClientConnection {
    pub(crate) fn new(
        from: IpAddr,
        outlet: Arc<Outlet>,
        pending: PendingConnection,
        slots: Arc<Mutex<ConnectionSlots>>,
    ) -> Self {
        Self {
            shedding: Arc::default(),
            from,
            outlet,
            state: Arc::new(Mutex::new(ConnectionState::Pending { _pending: pending })),
            slots,
        }
    }

    /// Tells its client from others: the token that it was admitted with, or else its address.
    pub fn holder(&self) -> String {
        match &*self.state.lock() {
            ConnectionState::Admitted { slot: ConnectionSlot { token: Some(token), .. } } => token.clone(),
            _ => self.from.to_string(),
        }
    }

    pub fn address(&self) -> IpAddr {
        self.from
    }

    /// From now on, no newcomer can end the connection.
    pub fn admit(&self, token: Option<&str>) -> Result<(), Problem> {
        let mut state = self.state.lock();
        if matches!(*state, ConnectionState::Pending { .. }) {
            let slot = ConnectionSlot::take(&self.slots, token);
            let slot = slot.ok_or_else(|| Problem::retry("this node has too many connections"))?;
            *state = ConnectionState::Admitted { slot };
        }
        Ok(())
    }
}

#[test]
fn a_token_leaves_slots_to_others() {
    let slots = ConnectionSlots::new(16);
    let take_all = |token| Vec::from_iter(std::iter::from_fn(|| ConnectionSlot::take(&slots, token)));
    for _ in 0..2 {
        let taken = [Some("a"), Some("b"), Some("a"), None].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [8, 4, 0, 4]);
    }
    assert!(slots.lock().by_token.is_empty());
}
