//! A client's connection counts among the node's own only once it has shown a token that is good for a request.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_peer::Stranger;

use super::Problem;

/// Room for admitted connections. A token gets another seat only while it holds fewer than are free, so it
/// can take half at most, and leaves some to the next.
pub(super) struct Seats {
    free: usize,
    by_token: HashMap<String, usize>,
}

impl Seats {
    pub fn new(count: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { free: count, by_token: HashMap::new() }))
    }
}

/// Given back when dropped.
struct Seat {
    seats: Arc<Mutex<Seats>>,
    token: Option<String>,
}

impl Seat {
    /// Without a secret there are no tokens, and anyone may take any seat.
    fn take(seats: &Arc<Mutex<Seats>>, token: Option<&str>) -> Option<Self> {
        let Seats { free, by_token } = &mut *seats.lock();
        if token.and_then(|token| by_token.get(token)).unwrap_or(&0) >= free {
            return None;
        }
        *free -= 1;
        if let Some(token) = token {
            *by_token.entry(token.to_owned()).or_default() += 1;
        }
        Some(Self { seats: seats.clone(), token: token.map(str::to_owned) })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Seats { free, by_token } = &mut *self.seats.lock();
        *free += 1;
        if let Some(token) = self.token.take()
            && let Some(held @ 2..) = by_token.remove(&token)
        {
            by_token.insert(token, held - 1);
        }
    }
}

/// The standing of the connection that a request came on.
#[derive(Clone)]
pub(crate) struct Visit {
    from: IpAddr,
    standing: Arc<Mutex<Standing>>,
    seats: Arc<Mutex<Seats>>,
}

enum Standing {
    Stranger { _place: Stranger },
    Admitted { _seat: Seat },
}

impl Visit {
    pub(super) fn new(from: IpAddr, place: Stranger, seats: Arc<Mutex<Seats>>) -> Self {
        Self { from, standing: Arc::new(Mutex::new(Standing::Stranger { _place: place })), seats }
    }

    /// Who is at the other end, as a batch records it.
    pub fn sender(&self) -> String {
        self.from.to_string()
    }

    /// From now on, no newcomer can end the connection.
    pub fn admit(&self, token: Option<&str>) -> Result<(), Problem> {
        let mut standing = self.standing.lock();
        if matches!(*standing, Standing::Stranger { .. }) {
            let seat = Seat::take(&self.seats, token);
            let _seat = seat.ok_or_else(|| Problem::retry("this node has too many connections"))?;
            *standing = Standing::Admitted { _seat };
        }
        Ok(())
    }
}

#[test]
fn a_token_leaves_seats_to_others() {
    let seats = Seats::new(16);
    let take_all = |token| Vec::from_iter(std::iter::from_fn(|| Seat::take(&seats, token)));
    for _ in 0..2 {
        let taken = [Some("a"), Some("b"), Some("a"), None].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [8, 4, 0, 4]);
    }
    assert!(seats.lock().by_token.is_empty());
}
