//! What travels on a connection: a greeting each way, TLS if there is a secret, then messages.
//!
//! The end that has dialled sends frames, each with a [`Head`], and the other answers in [`Piece`]s. On a channel both send plain frames.

use std::io;
use std::time::Duration;

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tessera_release::WIRE_FORMAT;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::bytes::Buf;

use crate::lanes::Lane;
use crate::secret::Tls;
use crate::{PeerError, ProcessName};

/// The largest request or reply. Only a catalog with millions of batches comes near it; files travel in pieces.
pub const FRAME_BYTES_MAX: usize = u32::MAX as usize;
/// Memory for a frame is set aside in these steps, as the frame arrives.
pub(crate) const STEP_BYTES: usize = 64 << 20;

/// The flags in the last byte of a greeting. Only the end that dials says the lane.
const HAS_SECRET: u8 = 1;
const LANE_SHIFT: u8 = 1;

/// The first bytes in each direction, sent in the clear so that a mismatch can be explained.
/// Forging them gains nothing: a node with a secret never goes on without TLS.
pub(crate) fn greeting(has_secret: bool, lane: Lane) -> [u8; 9] {
    let flags = if has_secret { HAS_SECRET } else { 0 } | (lane as u8) << LANE_SHIFT;
    let mut greeting = *b"tessera??";
    greeting[7..].copy_from_slice(&[WIRE_FORMAT, flags]);
    greeting
}

/// Returns the lane that the peer asks for.
pub(crate) fn check_greeting(theirs: [u8; 9], has_secret: bool) -> Result<Lane, PeerError> {
    let [name @ .., format, flags] = theirs;
    let reason = if &name != b"tessera" {
        "the peer is not a tessera node".to_owned()
    } else if format != WIRE_FORMAT {
        format!("the peer speaks wire format {format} and this node {WIRE_FORMAT}")
    } else if (flags & HAS_SECRET != 0) != has_secret {
        "only one of the two nodes has a secret".to_owned()
    } else {
        return Ok(Lane::ALL[usize::from(flags >> LANE_SHIFT) % Lane::ALL.len()]);
    };
    Err(PeerError::Refused(reason))
}

/// Tells a peer that failed the proof from one that went away.
pub(crate) fn handshake_error(error: io::Error) -> PeerError {
    match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        Some(reason) => PeerError::Refused(format!("the nodes' secrets differ ({reason})")),
        None => PeerError::Unreachable(error),
    }
}

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A connection whose other end has passed the checks.
pub(crate) type Connection = Box<dyn Duplex>;

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Dialling,
    Accepting,
}

/// Exchanges greetings, and returns the lane that the peer asks for.
pub(crate) async fn greet(socket: &mut TcpStream, has_secret: bool, lane: Lane) -> Result<Lane, PeerError> {
    let mut theirs = [0; 9];
    let greet = async {
        socket.set_nodelay(true)?;
        // Frees the socket of a peer that lost power, and so never closed it.
        let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
        SockRef::from(&*socket).set_tcp_keepalive(&keepalive)?;
        socket.write_all(&greeting(has_secret, lane)).await?;
        socket.read_exact(&mut theirs).await
    };
    greet.await.map_err(PeerError::Unreachable)?;
    check_greeting(theirs, has_secret)
}

/// Has both ends prove the secret, if there is one. They must have greeted each other.
pub(crate) async fn secure(
    socket: TcpStream,
    tls: Option<&Tls>,
    side: Side,
) -> Result<Connection, PeerError> {
    Ok(match (tls, side) {
        (None, _) => Box::new(socket),
        (Some(tls), Side::Dialling) => {
            let secured = TlsConnector::from(tls.client.clone()).connect(Tls::server_name(), socket);
            Box::new(secured.await.map_err(handshake_error)?)
        }
        (Some(tls), Side::Accepting) => {
            let secured = TlsAcceptor::from(tls.server.clone()).accept(socket);
            Box::new(secured.await.map_err(handshake_error)?)
        }
    })
}

/// How a caller's message begins.
#[derive(Serialize, Deserialize)]
pub(crate) enum Head<'a> {
    /// The request follows. No other call on the connection has the number.
    Call { number: u64, name: &'a str, to: Option<ProcessName> },
    /// The connection is a channel from now on.
    Channel { name: &'a str, to: ProcessName },
    /// Nobody waits for the call with this number, if there is one. It is answered with a receipt.
    Leave(u64),
}

/// What precedes some bytes of a reply's message.
pub(crate) struct Piece {
    /// That of the call.
    pub number: u64,
    pub bytes: usize,
    /// Of the whole message, with these.
    pub bytes_left: usize,
}

impl Piece {
    /// The numbers that no call has. Their pieces are empty.
    pub const RECEIPT: u64 = 0;
    pub const SIGN_OF_LIFE: u64 = 1;
    pub const FIRST_CALL: u64 = 2;

    pub async fn read(connection: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let head = connection.read_u128().await?;
        Ok(Self {
            bytes_left: (head >> 96) as usize,
            bytes: (head >> 64) as u32 as usize,
            number: head as u64,
        })
    }

    pub async fn write(self, connection: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        let head = ((self.bytes_left as u128) << 96 | (self.bytes as u128) << 64 | u128::from(self.number))
            .to_be_bytes();
        connection.write_all_buf(&mut Buf::chain(&head[..], bytes)).await?;
        connection.flush().await
    }
}

/// A frame without its length.
pub(crate) fn message_of(frame: &[u8]) -> &[u8] {
    &frame[size_of::<u32>()..]
}

/// A frame: the length of the encoded message, then the message.
pub(crate) fn encode_frame(message: &impl Serialize) -> io::Result<Vec<u8>> {
    // A frame that grew would copy the parts of files in it, and into fresh memory.
    let length = postcard::serialize_with_flavor(message, Size::default()).map_err(io::Error::other)?;
    let mut frame = Vec::with_capacity(4 + bounded(length)?);
    frame.extend((length as u32).to_be_bytes());
    postcard::to_io(message, frame).map_err(io::Error::other)
}

pub(crate) async fn write(connection: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    connection.write_all(bytes).await?;
    connection.flush().await
}

/// Reads one frame and returns its encoded message.
pub(crate) async fn read_frame(connection: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let (mut message, bytes) = read_start(connection, STEP_BYTES).await?;
    read_rest(connection, &mut message, bytes).await.map(|()| message)
}

/// Reads at most `bytes_max` of a frame's message. Returns those, and its whole length.
pub(crate) async fn read_start(
    connection: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> io::Result<(Vec<u8>, usize)> {
    let bytes = connection.read_u32().await? as usize;
    let mut message = vec![0; bytes.min(bytes_max)];
    connection.read_exact(&mut message).await?;
    Ok((message, bytes))
}

/// Reads on until `message` has all its `bytes`. If this is given up, `message` has all that was read.
pub(crate) async fn read_rest(
    connection: &mut (impl AsyncRead + Unpin),
    message: &mut Vec<u8>,
    bytes: usize,
) -> io::Result<()> {
    while message.len() < bytes {
        let missing = bytes - message.len();
        if message.len() == message.capacity() {
            message.reserve(missing.min(STEP_BYTES));
        }
        if connection.take(missing as u64).read_buf(message).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

fn bounded(length: usize) -> io::Result<usize> {
    if length > FRAME_BYTES_MAX {
        return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
    }
    Ok(length)
}
