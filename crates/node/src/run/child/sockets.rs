//! The dataflow's sockets: one between each two processes of an attempt.
//!
//! Both ends name their attempt and their process before any data flows, so a process left over from
//! another attempt can never take part in this one.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tessera_peer::{BlockingStream, Network, Unauthenticated, offset_port};

use super::parent::Parent;
use crate::run::calls::Fault;
use crate::run::pipe::Briefing;

pub const PORT_OFFSET: u16 = 2;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
const REDIAL_AFTER: Duration = Duration::from_millis(3);

/// The member notices a cut of this port much sooner. This is for the loss of a single connection.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// A socket to another process of the attempt.
pub struct Link(BlockingStream, Parent);

/// The attempt and the process at one end of a link.
type Name = (u64, usize);

/// A link to every other process, by its number. Each dials those before it.
pub fn connect(briefing: &Briefing, network: &Network, parent: &Parent) -> Result<Vec<Option<Link>>, Fault> {
    let (me, deadline) = ((briefing.attempt.0, briefing.process), Instant::now() + CONNECT_TIME_MAX);
    let (found, arrivals) = mpsc::channel();
    if briefing.process + 1 < briefing.members.len() {
        let listener = retry(deadline, || listen(&briefing.config.listen))
            .map_err(|error| Fault::Crashed(format!("cannot listen for the dataflow: {error}")))?;
        let (network, found) = (network.clone(), found.clone());
        thread::spawn(move || accept(&listener, &network, me, &found));
    }
    for (process, (_, address)) in briefing.members[..briefing.process].iter().enumerate() {
        let (network, found, address) = (network.clone(), found.clone(), address.clone());
        thread::spawn(move || {
            let link = retry(deadline, || dial(&address, &network, me, process));
            link.map(|link| found.send((process, link)).is_ok())
        });
    }

    let mut links: Vec<_> = briefing.members.iter().map(|_| None).collect();
    while let Some(missing) = (0..links.len()).find(|&it| it != briefing.process && links[it].is_none()) {
        let arrival = arrivals.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        let (process, link) = arrival.map_err(|_| Fault::Unreachable(briefing.members[missing].0))?;
        links[process] = Some(Link(link, parent.clone()));
    }
    Ok(links)
}

fn listen(address: &str) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(offset_port(address, PORT_OFFSET)?)?;
    // All the others dial at once, and would take a full queue for a cut.
    SockRef::from(&listener).listen(4096)?;
    Ok(listener)
}

fn accept(listener: &TcpListener, network: &Network, me: Name, found: &Sender<(usize, BlockingStream)>) {
    let unauthenticated = Unauthenticated::default();
    for socket in listener.incoming().flatten() {
        let (Ok(from), Ok(handle)) = (socket.peer_addr(), socket.try_clone()) else { continue };
        let pending = unauthenticated.enter(from.ip(), move || drop(handle.shutdown(Shutdown::Both)));
        let (network, found) = (network.clone(), found.clone());
        thread::spawn(move || {
            let (process, link) = greet(network.accepted_stream(socket).ok()?, me).ok()?;
            drop(pending);
            found.send((process, link)).ok()
        });
    }
}

fn dial(address: &str, network: &Network, me: Name, process: usize) -> io::Result<BlockingStream> {
    let mut addresses = offset_port(address, PORT_OFFSET)?.to_socket_addrs()?;
    let socket = addresses.find_map(|it| TcpStream::connect_timeout(&it, CONNECT_TIME_MAX).ok());
    let stream = network.dialled_stream(socket.ok_or(io::ErrorKind::ConnectionRefused)?);
    let (answered, link) = greet(stream.map_err(io::Error::other)?, me)?;
    if answered == process { Ok(link) } else { Err(io::Error::other("another process answered")) }
}

/// Exchanges names, and returns the other end's process if it belongs to this attempt.
fn greet(mut stream: BlockingStream, (attempt, process): Name) -> io::Result<(usize, BlockingStream)> {
    stream.write_all([attempt.to_be_bytes(), (process as u64).to_be_bytes()].as_flattened())?;
    let mut theirs = [[0; 8]; 2];
    stream.socket().set_read_timeout(Some(CONNECT_TIME_MAX))?;
    stream.read_exact(theirs.as_flattened_mut())?;
    stream.socket().set_read_timeout(None)?;
    let [their_attempt, their_process] = theirs.map(u64::from_be_bytes);
    if their_attempt != attempt {
        return Err(io::Error::other("a process of another attempt answered"));
    }
    let socket = SockRef::from(stream.socket());
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE_MAX / 3).with_interval(SILENCE_MAX / 6))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))?;
    Ok((their_process as usize, stream))
}

/// The pause grows with the time waited, so a process that starts a moment late costs only that moment.
fn retry<T>(deadline: Instant, mut try_once: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let started = Instant::now();
    loop {
        match try_once() {
            Err(_) if Instant::now() < deadline => thread::sleep(REDIAL_AFTER.max(started.elapsed() / 8)),
            outcome => return outcome,
        }
    }
}

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let allowed = self.1.leave_to_send(bytes.len());
        self.0.write_all(&bytes[..allowed]).map(|()| allowed)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl tessera_engine::Stream for Link {
    fn try_clone(&self) -> io::Result<Self> {
        Ok(Self(self.0.clone(), self.1.clone()))
    }

    fn set_nonblocking(&self, nonblocking: bool) -> io::Result<()> {
        self.0.socket().set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        self.0.socket().shutdown(how)
    }
}
