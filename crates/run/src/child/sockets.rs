//! The dataflow's sockets: one between each two neighbours among the processes of an attempt.
//!
//! Both ends name their cluster, their attempt and their process before any data flows, so a process left over from
//! another attempt can never take part in this one.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};
use std::{io, thread};

use socket2::{SockRef, TcpKeepalive};
use tessera_catalog::{NodeId, Slot};
use tessera_engine::{Grid, Hop, Neighbour, Peers};
use tessera_peer::{BlockingStream, Network, Unauthenticated};

use super::parent::Parent;
use crate::calls::Fault;
use crate::pipe::{AttemptSpec, Event};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
const REDIAL_AFTER: Duration = Duration::from_millis(3);
/// The kernel would repeat a lost first packet only after a second. So a dial is given this long, or as long as all before it.
const DIAL_TIME_MIN: Duration = Duration::from_millis(50);

/// The member notices a cut of this port much sooner. This is for the loss of a single connection, or of large packets.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// A socket to another process of the attempt, which runs on that node.
pub struct Link(BlockingStream, Parent, NodeId);

/// The cluster, the attempt and the process at one end of a link.
type Name = (u32, u64, usize);

/// Each slot's processes listen on a port of their own.
pub fn port_offset(slot: Slot) -> u16 {
    2 + slot as u16
}

/// A run that adds to a closure has many exchanges of middling size. One that builds it has large ones, which should cross only once.
fn grid(spec: &AttemptSpec) -> Grid {
    let processes = spec.members.len();
    match (processes >= spec.config.grid_from, spec.start.generation > 0) {
        (false, _) => Grid::one_column(processes),
        (true, false) => Grid::one_column(processes).with_tree(),
        (true, true) => Grid::square(processes).with_tree(),
    }
}

/// A link to every neighbour. Each process dials those before it.
pub fn connect(spec: &AttemptSpec, network: &Network, parent: &Parent) -> Result<Peers<Link>, Fault> {
    let (process, grid) = (spec.process, grid(spec));
    network.set_strain(spec.endpoints.strain);
    let me = (spec.cluster, spec.attempt.0, process);
    let deadline = Instant::now() + network.stretched(CONNECT_TIME_MAX);
    let (found, arrivals) = mpsc::channel();
    if process + 1 < spec.members.len() {
        let listener = retry(deadline, |_| listen(&spec.endpoints.own))
            .map_err(|error| Fault::Crashed(format!("cannot listen for the dataflow: {error}")))?;
        let (network, found) = (network.clone(), found.clone());
        thread::spawn(move || accept(&listener, &network, me, &found));
    }
    let neighbours = Vec::from_iter(grid.neighbours(process));
    for &neighbour in neighbours.iter().filter(|(_, other)| *other < process) {
        let (network, found, addresses) =
            (network.clone(), found.clone(), spec.endpoints.dialled[neighbour.1].clone());
        thread::spawn(move || {
            let link = retry(deadline, |waited| {
                dial(&addresses, &network, me, neighbour, DIAL_TIME_MIN.max(waited))
            });
            link.map(|link| found.send((neighbour, link)).is_ok())
        });
    }

    let mut sockets = BTreeMap::new();
    while let Some((_, missing)) = neighbours.iter().find(|it| !sockets.contains_key(*it)) {
        let arrival = arrivals.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        let (neighbour, link) = arrival.map_err(|_| Fault::Unreachable(spec.members[*missing].0))?;
        if let Some((node, _)) = spec.members.get(neighbour.1) {
            sockets.insert(neighbour, Link(link, parent.clone(), *node));
        }
    }
    Ok(Peers { process, grid, sockets })
}

fn listen(addresses: &[SocketAddr]) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(addresses)?;
    // All the others dial at once, and would take a full queue for a cut.
    SockRef::from(&listener).listen(4096)?;
    Ok(listener)
}

fn accept(listener: &TcpListener, network: &Network, me: Name, found: &Sender<(Neighbour, BlockingStream)>) {
    let unauthenticated = Unauthenticated::default();
    for socket in listener.incoming().flatten() {
        let (Ok(from), Ok(handle)) = (socket.peer_addr(), socket.try_clone()) else { continue };
        let pending = unauthenticated.enter(from.ip(), move || drop(handle.shutdown(Shutdown::Both)));
        let (network, found) = (network.clone(), found.clone());
        thread::spawn(move || {
            let greeted = greet(network.accepted_stream(socket).ok()?, me, Hop::Column).ok()?;
            drop(pending);
            found.send(greeted).ok()
        });
    }
}

fn dial(
    addresses: &[SocketAddr],
    network: &Network,
    me: Name,
    (hop, process): Neighbour,
    limit: Duration,
) -> io::Result<BlockingStream> {
    let socket = addresses.iter().find_map(|it| TcpStream::connect_timeout(it, limit).ok());
    let stream = network.dialled_stream(socket.ok_or(io::ErrorKind::ConnectionRefused)?);
    let ((_, answered), link) = greet(stream.map_err(io::Error::other)?, me, hop)?;
    if answered == process { Ok(link) } else { Err(io::Error::other("another process answered")) }
}

/// Exchanges names, and returns the other end if it belongs to this attempt. Only the end that dials knows the `hop`.
fn greet(
    mut stream: BlockingStream,
    (cluster, attempt, process): Name,
    hop: Hop,
) -> io::Result<(Neighbour, BlockingStream)> {
    stream.write_all(
        [cluster.into(), attempt, process as u64, hop as u64].map(u64::to_be_bytes).as_flattened(),
    )?;
    let mut theirs = [[0; 8]; 4];
    stream.socket().set_read_timeout(Some(CONNECT_TIME_MAX))?;
    stream.read_exact(theirs.as_flattened_mut())?;
    stream.socket().set_read_timeout(None)?;
    let [their_cluster, their_attempt, their_process, their_hop] = theirs.map(u64::from_be_bytes);
    if (their_cluster, their_attempt) != (cluster.into(), attempt) {
        return Err(io::Error::other("a process of another attempt answered"));
    }
    let socket = SockRef::from(stream.socket());
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE_MAX / 3).with_interval(SILENCE_MAX / 6))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))?;
    let their_hop =
        [Hop::Row, Hop::Tree].into_iter().find(|it| *it as u64 == their_hop).unwrap_or(Hop::Column);
    Ok(((their_hop, their_process as usize), stream))
}

/// `try_once` is told the time waited. The pause grows with that, so a process that starts a moment late costs only that moment.
fn retry<T>(deadline: Instant, mut try_once: impl FnMut(Duration) -> io::Result<T>) -> io::Result<T> {
    let started = Instant::now();
    loop {
        match try_once(started.elapsed()) {
            Err(_) if Instant::now() < deadline => thread::sleep(REDIAL_AFTER.max(started.elapsed() / 8)),
            outcome => return outcome,
        }
    }
}

impl Link {
    /// The dataflow would only say that it has stopped, and the next attempt would use the same link.
    fn report_stall(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::TimedOut {
            self.1.tell(&Event::Failed(Fault::Unreachable(self.2)));
        }
    }
}

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect_err(|error| self.report_stall(error))
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let allowed = self.1.leave_to_send(bytes.len());
        self.0.write_all(&bytes[..allowed]).map(|()| allowed).inspect_err(|error| self.report_stall(error))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush().inspect_err(|error| self.report_stall(error))
    }
}

impl tessera_engine::Stream for Link {
    fn try_clone(&self) -> io::Result<Self> {
        Ok(Self(self.0.clone(), self.1.clone(), self.2))
    }

    fn set_nonblocking(&self, nonblocking: bool) -> io::Result<()> {
        self.0.socket().set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        self.0.socket().shutdown(how)
    }
}

#[test]
fn only_processes_of_the_same_cluster_and_attempt_are_linked() {
    let (listener, network) = (TcpListener::bind("127.0.0.1:0").unwrap(), Network::new(None));
    for (theirs, is_linked) in [((1, 7, 1), true), ((2, 7, 1), false), ((1, 8, 1), false)] {
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        thread::scope(|scope| {
            let dialled = scope.spawn(|| greet(network.dialled_stream(socket).unwrap(), theirs, Hop::Row));
            let stream = network.accepted_stream(listener.accept().unwrap().0).unwrap();
            let ends = [greet(stream, (1, 7, 0), Hop::Column), dialled.join().unwrap()];
            assert_eq!(ends.map(|end| end.is_ok()), [is_linked; 2], "{theirs:?}");
        });
    }
}
