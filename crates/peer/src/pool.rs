//! Connections that are between calls, kept for the next one.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::wire::Connection;

const IDLE_PER_PEER_MAX: usize = 32;

/// After this long the spare connections of a burst are closed.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// A reply that nobody wants is waited for and read within these limits, which is cheaper than a handshake.
const UNWANTED_TIME_MAX: Duration = Duration::from_secs(5);
const UNWANTED_BYTES_MAX: u64 = 1 << 20;

/// Each with when it was last used.
type Idle = Vec<(Instant, Connection)>;

#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<HashMap<String, Idle>>>);

/// A connection on which a whole request has been sent, and nothing of the reply has been read.
struct Asked<'a> {
    pool: &'a Pool,
    address: &'a str,
    connection: Option<Connection>,
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        let Some(mut connection) = self.connection.take() else { return };
        let (pool, address) = (self.pool.clone(), self.address.to_owned());
        let recover = async move {
            let bytes = connection.read_u32().await?.into();
            let mut reply = (&mut connection).take(bytes);
            if bytes <= UNWANTED_BYTES_MAX
                && tokio::io::copy(&mut reply, &mut tokio::io::sink()).await? == bytes
            {
                pool.give_back(&address, connection);
            }
            io::Result::Ok(())
        };
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(async { timeout(UNWANTED_TIME_MAX, recover).await });
        }
    }
}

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

    /// Waits for the first byte of a reply. If that is given up, the connection comes back by itself. Otherwise overload, which has calls
    /// cancelled, would add a handshake to each.
    pub async fn await_reply(&self, address: &str, connection: Connection) -> io::Result<(u8, Connection)> {
        let mut asked = Asked { pool: self, address, connection: None };
        let first = asked.connection.insert(connection).read_u8().await;
        let connection = asked.connection.take().expect("it has just been put there");
        Ok((first?, connection))
    }

    pub fn give_back(&self, address: &str, connection: Connection) {
        let mut peers = self.0.lock();
        let idle = peers.entry(address.to_owned()).or_default();
        if idle.len() < IDLE_PER_PEER_MAX {
            idle.push((Instant::now(), connection));
        }
    }

    /// Closes the spare connections that have long been unused. The latest to each peer stays.
    pub fn close_unused(&self) {
        for idle in self.0.lock().values_mut() {
            let unused = idle.partition_point(|(since, _)| since.elapsed() >= IDLE_TIME_MAX);
            idle.drain(..unused.min(idle.len().saturating_sub(1)));
        }
    }

    /// When one connection to a peer has failed, the others are likely to be dead too.
    pub fn forget(&self, address: &str) {
        self.0.lock().remove(address);
    }
}

#[test]
fn unused_connections_are_closed_but_for_one_to_each_peer() {
    let (pool, now) = (Pool::default(), Instant::now());
    for (unused, used, expected) in [(9, 0, 1), (9, 3, 3), (0, 0, 0)] {
        let times = std::iter::repeat_n(now - IDLE_TIME_MAX, unused).chain(std::iter::repeat_n(now, used));
        let idle = times.map(|since| (since, Box::new(tokio::io::duplex(1).0) as Connection));
        pool.0.lock().insert("peer".into(), idle.collect());
        pool.close_unused();
        assert_eq!(pool.0.lock()["peer"].len(), expected);
    }
}
