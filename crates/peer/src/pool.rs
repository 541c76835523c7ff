//! Connections that are between calls, kept for the next one.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;

use crate::wire::Connection;

const IDLE_PER_PEER_MAX: usize = 32;

/// After this long the spare connections of a burst are closed.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Pool(Mutex<HashMap<String, Vec<(Instant, Connection)>>>);

impl Pool {
    /// The most recently used connection to `address` that is not known to be closed.
    pub fn take(&self, address: &str) -> Option<Connection> {
        loop {
            let (_, mut connection) = self.0.lock().get_mut(address)?.pop()?;
            // Between calls there is nothing to read, unless it is the end of the stream.
            if connection.read(&mut [0]).now_or_never().is_none() {
                return Some(connection);
            }
        }
    }

    pub fn give_back(&self, address: &str, connection: Connection) {
        let mut peers = self.0.lock();
        let idle = peers.entry(address.to_owned()).or_default();
        idle.retain(|(since, _)| since.elapsed() < IDLE_TIME_MAX);
        if idle.len() < IDLE_PER_PEER_MAX {
            idle.push((Instant::now(), connection));
        }
    }

    /// When one connection to a peer has failed, the others are likely to be dead too.
    pub fn forget(&self, address: &str) {
        self.0.lock().remove(address);
    }
}
