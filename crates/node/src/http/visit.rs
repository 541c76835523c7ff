//! A client's connection counts among the node's own only once it has shown a token that is good for a request.

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_peer::Stranger;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Problem;

/// The standing of the connection that a request came on.
#[derive(Clone)]
pub(super) struct Visit {
    standing: Arc<Mutex<Standing>>,
    seats: Arc<Semaphore>,
}

enum Standing {
    Stranger { _place: Stranger },
    Admitted { _seat: OwnedSemaphorePermit },
}

impl Visit {
    pub fn new(place: Stranger, seats: Arc<Semaphore>) -> Self {
        Self { standing: Arc::new(Mutex::new(Standing::Stranger { _place: place })), seats }
    }

    /// From now on, no newcomer can end the connection.
    pub fn admit(&self) -> Result<(), Problem> {
        let mut standing = self.standing.lock();
        if matches!(*standing, Standing::Stranger { .. }) {
            let seat = self.seats.clone().try_acquire_owned();
            let _seat = seat.map_err(|_| Problem::retry("this node has too many connections"))?;
            *standing = Standing::Admitted { _seat };
        }
        Ok(())
    }
}
