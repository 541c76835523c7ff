//! Blocking streams for the dataflow, which reads on one thread while it writes on another.
//!
//! A TLS session is one state machine for both directions. Its lock is never held across a call
//! on the socket, so a reader that waits cannot hold up the writer, nor the other way round.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::{ClientConnection, Connection, ServerConnection};

use crate::lanes::Lane;
use crate::secret::Tls;
use crate::wire::{self, Side};
use crate::{Network, PeerError};

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

/// A checked connection to a peer. Clones are the same stream.
#[derive(Clone)]
pub struct BlockingStream {
    socket: Arc<TcpStream>,
    session: Option<Arc<Session>>,
}

struct Session {
    tls: Mutex<Connection>,
    incoming: Mutex<BufReader<TcpStream>>,
    /// Held from encryption until the socket has the records, which keeps them in order.
    outgoing: Mutex<Vec<u8>>,
}

impl Network {
    /// Checks and secures a socket that this process connected.
    pub fn dialled_stream(&self, socket: TcpStream) -> Result<BlockingStream, PeerError> {
        BlockingStream::new(socket, self, Side::Dialling)
    }

    /// Checks and secures a socket that this process accepted.
    pub fn accepted_stream(&self, socket: TcpStream) -> Result<BlockingStream, PeerError> {
        BlockingStream::new(socket, self, Side::Accepting)
    }
}

impl BlockingStream {
    /// The socket underneath, for time limits and shutting down. It must stay blocking.
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    fn new(mut socket: TcpStream, network: &Network, side: Side) -> Result<Self, PeerError> {
        let tls = network.tls.as_deref();
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(network.stretched(HANDSHAKE_TIME_MAX)))?;
        socket.write_all(&wire::greeting(tls.is_some(), Lane::Ordinary))?;
        let mut theirs = [0; 9];
        socket.read_exact(&mut theirs)?;
        wire::check_greeting(theirs, tls.is_some())?;
        let session = tls.map(|tls| Session::new(&mut socket, tls, side)).transpose();
        let session = session.map_err(wire::handshake_error)?.map(Arc::new);
        socket.set_read_timeout(None)?;
        Ok(Self { socket: Arc::new(socket), session })
    }
}

impl Session {
    fn new(socket: &mut TcpStream, tls: &Tls, side: Side) -> io::Result<Self> {
        let mut tls = match side {
            Side::Dialling => {
                ClientConnection::new(tls.client.clone(), Tls::server_name()).map(Connection::from)
            }
            Side::Accepting => ServerConnection::new(tls.server.clone()).map(Connection::from),
        }
        .map_err(io::Error::other)?;
        while tls.is_handshaking() || tls.wants_write() {
            tls.complete_io(socket)?;
        }
        let incoming = BufReader::with_capacity(64 << 10, socket.try_clone()?);
        Ok(Self { tls: tls.into(), incoming: incoming.into(), outgoing: Mutex::default() })
    }
}

impl Read for BlockingStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return (&*self.socket).read(buffer) };
        let mut incoming = session.incoming.lock();
        loop {
            match session.tls.lock().reader().read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            let mut records = incoming.fill_buf()?;
            if records.is_empty() {
                // As on a bare socket, the protocol above must tell an early end from a proper one.
                return Ok(0);
            }
            let mut tls = session.tls.lock();
            let taken = tls.read_tls(&mut records)?;
            incoming.consume(taken);
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for BlockingStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return (&*self.socket).write(bytes) };
        let mut records = session.outgoing.lock();
        records.clear();
        let mut tls = session.tls.lock();
        let taken = tls.writer().write(bytes)?;
        while tls.wants_write() {
            tls.write_tls(&mut *records)?;
        }
        drop(tls);
        (&*self.socket).write_all(&records)?;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
