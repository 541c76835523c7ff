//! Makes one connection to a peer.
//!
//! The peer's kernel and its urgent threads answer up to the greeting, so the limit on that finds a peer that cannot be reached.
//! The handshake then waits its turn behind the peer's work. To give it up would only put another at the end of that queue.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::lanes::Lane;
use crate::wire::{self, Connection, Side};
use crate::{Network, PeerError};

pub(crate) const GREETING_TIME_MAX: Duration = Duration::from_secs(5);
pub(crate) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(20);
/// The kernel repeats a lost first packet ever more seldom, and all calls to the peer may be waiting for this one.
const KNOCKS: u32 = 10;

impl Network {
    /// Returns a connection, and the socket beneath it.
    pub(crate) async fn dial(&self, address: &str, lane: Lane) -> Result<(Connection, RawFd), PeerError> {
        let (limit, late) =
            (self.stretched(GREETING_TIME_MAX), |_| PeerError::Unreachable(io::ErrorKind::TimedOut.into()));
        let greet = async {
            let mut socket = self.connect(address, limit / KNOCKS).await.map_err(PeerError::Unreachable)?;
            wire::greet(&mut socket, self.tls.is_some(), lane).await.map(|_| socket)
        };
        let socket = timeout(limit, greet.boxed()).await.map_err(late)??;
        let descriptor = socket.as_raw_fd();
        let secure = wire::secure(socket, self.tls.as_deref(), Side::Dialling).boxed();
        let secured = timeout(self.stretched(HANDSHAKE_TIME_MAX), secure).await.map_err(late)??;
        Ok((Box::new(BufReader::new(secured)), descriptor))
    }

    async fn connect(&self, address: &str, pause: Duration) -> io::Result<TcpStream> {
        let found = self.resolve(address, 1).await?;
        let knock = async |number: u32| {
            if number > 0 {
                sleep(pause * number).await;
            }
            TcpStream::connect(&*found).await
        };
        select_all((0..KNOCKS).map(|number| Box::pin(knock(number)))).await.0
    }
}
