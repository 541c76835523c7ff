//! A conversation on a connection of its own, for work that should end when the connection does.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{ReadHalf, WriteHalf};

use crate::PeerError;
use crate::wire::{self, Connection};

/// Both directions of a conversation. The connection closes when both are dropped.
/// Nothing here has a time limit, and a half whose future was dropped must not be used again.
pub struct Channel {
    /// To the peer.
    pub sender: Sender,
    /// From the peer.
    pub receiver: Receiver,
}

/// The sending half of a [`Channel`].
pub struct Sender(WriteHalf<Connection>);

/// The receiving half of a [`Channel`].
pub struct Receiver(ReadHalf<Connection>);

impl Channel {
    pub(crate) fn new(connection: Connection) -> Self {
        let (reader, writer) = tokio::io::split(connection);
        Self { sender: Sender(writer), receiver: Receiver(reader) }
    }
}

impl Sender {
    /// Sends one message.
    pub async fn send(&mut self, message: &impl Serialize) -> Result<(), PeerError> {
        Ok(wire::write(&mut self.0, &wire::encode_frame(message)?).await?)
    }
}

impl Receiver {
    /// Waits for the next message. The peer's leaving is an error.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, PeerError> {
        let message = wire::read_frame(&mut self.0).await?;
        Ok(postcard::from_bytes(&message).map_err(io::Error::other)?)
    }
}
