//! The engine over TCP. Each "process" is a call of its own that shares nothing with the others but sockets.

mod common;

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use common::{assert_exact, owl_horst, turtle};
use tessera_engine::{
    Changeset, Execution, Grid, Header, Hop, Host, HostError, Peers, RoundEnd, StoredClosure, Tuning, run,
};
use tessera_rdf::{Chunk, PackedChunk};
use tessera_store::Segment;

const PROCESSES: usize = 3;
const WORKERS: usize = 2;
const PARTITIONS: usize = 6;

struct Process<'a> {
    input: Mutex<Option<Chunk>>,
    closure: &'a Mutex<StoredClosure>,
}

impl Host for Process<'_> {
    fn segments(&self, _: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(Vec::new())
    }

    fn open_changeset(&self, changeset: u32) -> Result<Option<Changeset>, HostError> {
        Ok((changeset == 0).then(|| Changeset::with_one_stamp(1)))
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        Ok(self.input.lock().unwrap().take().map(|chunk| chunk.pack(true)))
    }

    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError> {
        if end.header.fixpoint {
            let mut closure = self.closure.lock().unwrap();
            closure.header = end.header;
            end.partitions
                .iter()
                .for_each(|partition| closure.partitions[partition.index] = partition.clone());
        }
        Ok(())
    }
}

fn connection() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let ends = (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
    [&ends.0, &ends.1].iter().for_each(|end| end.set_nodelay(true).unwrap());
    ends
}

/// A connection on which all bytes arrive late.
fn delayed_connection(delay: Duration) -> (TcpStream, TcpStream) {
    let ((left, near_left), (near_right, right)) = (connection(), connection());
    for (from, to) in [(&near_left, &near_right), (&near_right, &near_left)] {
        let (mut from, mut to, mut buffer) =
            (from.try_clone().unwrap(), to.try_clone().unwrap(), vec![0; 1 << 20]);
        thread::spawn(move || {
            while let bytes @ 1.. = from.read(&mut buffer).unwrap() {
                thread::sleep(delay);
                to.write_all(&buffer[..bytes]).unwrap();
            }
            to.shutdown(Shutdown::Write).unwrap();
        });
    }
    (left, right)
}

fn all_grids(processes: usize) -> impl Iterator<Item = Grid> {
    [Grid::one_column(processes), Grid::square(processes)].into_iter().flat_map(|it| [it, it.with_tree()])
}

/// The closure of one chunk for each process. The link between the first two processes is slow by `delay`.
fn close(chunks: &[Chunk; PROCESSES], delay: Duration) -> StoredClosure {
    close_in(Grid::one_column(PROCESSES), chunks, delay, 64 << 10)
}

/// The first three processes own all partitions.
fn close_in(grid: Grid, chunks: &[Chunk], delay: Duration, wave_bytes: usize) -> StoredClosure {
    let mut sockets = Vec::from_iter(chunks.iter().map(|_| BTreeMap::new()));
    for a in 0..chunks.len() {
        for (hop, b) in grid.neighbours(a).filter(|(_, b)| a < *b) {
            let ends = if (a, b) == (0, 1) { delayed_connection(delay) } else { connection() };
            sockets[a].insert((hop, b), ends.0);
            sockets[b].insert((hop, a), ends.1);
        }
    }
    let execution = &Execution {
        earlier_rules: None,
        rules: owl_horst(),
        start: Header::empty(PARTITIONS),
        first_round: 0,
        workers: WORKERS,
        owners: (0..PARTITIONS).collect(),
        tuning: Tuning { wave_bytes, shared_links_max: 100, ..Tuning::default() },
    };
    let closure = Mutex::new(StoredClosure::empty(PARTITIONS));
    thread::scope(|scope| {
        for (process, (sockets, chunk)) in sockets.into_iter().zip(chunks).enumerate() {
            let host = Process { input: Mutex::new(Some(chunk.clone())), closure: &closure };
            scope.spawn(move || run(execution, &host, Peers { process, grid, sockets }).unwrap());
        }
    });
    closure.into_inner().unwrap()
}

#[test]
fn processes_reach_the_same_closure_over_tcp() {
    let schema = ":partOf a owl:TransitiveProperty ; owl:inverseOf :hasPart ; rdfs:domain :Part .
                  :Part rdfs:subClassOf :Thing . :code a owl:InverseFunctionalProperty .";
    let chunks = [
        turtle((1..5000).map(|n| format!(":n{n} :partOf :n{} .\n", n / 4))),
        turtle((2000..5000).map(|n| format!(":n{n} :code {} .\n", n / 3))),
        turtle([schema.to_owned()]),
    ];
    assert_exact(&close(&chunks, Duration::ZERO), &chunks, "three processes");
}

/// Among so many, the buffers of the links are smaller than the longest terms, and the waves let few messages wait in memory.
#[test]
fn many_processes_send_long_terms_to_a_few() {
    const MANY: u64 = 12;
    let noise = |seed: u64, words: u64| {
        String::from_iter((0..words).map(|n| {
            format!(
                "{:016x}",
                xxhash_rust::const_xxh32::xxh32(&n.to_le_bytes(), seed as u32) as u64 * 0x9E37_79B9
            )
        }))
    };
    let chunk = |process: u64| {
        let row = |n: u64| {
            format!(":n{n} :text \"{}\" .\n", noise(process << 16 | n, if n == 0 { 100_000 } else { 100 }))
        };
        turtle((0..300).map(row).chain([":text rdfs:domain :Page .".to_owned()]))
    };
    let chunks = Vec::from_iter((0..MANY).map(chunk));
    for grid in all_grids(MANY as usize) {
        assert_exact(&close_in(grid, &chunks, Duration::ZERO, 4 << 10), &chunks, &format!("{grid:?}"));
    }
}

/// Each round derives exactly one triple. Whenever that one is on the slow link, every worker is idle and
/// has received nothing, so an engine that took silence for the end would lose the rest of the path.
#[test]
fn a_round_that_looks_empty_is_not_over_while_its_message_is_in_flight() {
    let schema = ":Reached owl:onProperty :after ; owl:someValuesFrom :Reached . :n0 a :Reached .";
    let path = turtle((0..24).map(|n| format!(":n{} :after :n{n} .\n", n + 1)));
    let chunks = [path, turtle([schema.to_owned()]), Chunk::default()];
    let closure = close(&chunks, Duration::from_millis(80));
    assert_exact(&closure, &chunks, "a delayed link");

    let process =
        |n| closure.header.layout.partition_of(format!("<http://example.org/n{n}>").as_bytes()) / WORKERS;
    assert!((0..23).any(|n| process(n) + process(n + 1) == 1), "the path must cross the slow link");
}

/// The tree of three has its root in the last, so there the slow link is only for the process that has too much for the tree.
#[test]
fn an_exchange_that_only_one_process_makes_wide_waits_for_the_grid() {
    let schema = ":Reached owl:onProperty :after ; owl:someValuesFrom :Reached . :n0 a :Reached .";
    let path = (0..12).map(|n| format!(":n{} :after :n{n} .\n", n + 1));
    let fans =
        (0..12).step_by(3).flat_map(|n| (0..9_000).map(move |leaf| format!(":l{n}-{leaf} :after :n{n} .\n")));
    let chunks = [turtle(path.chain(fans)), turtle([schema.to_owned()]), Chunk::default()];
    let grid = Grid::one_column(PROCESSES).with_tree();
    assert_exact(&close_in(grid, &chunks, Duration::from_millis(30), 16 << 20), &chunks, "a delayed link");
}

struct Failing;

impl Host for Failing {
    fn segments(&self, _: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Err("the real cause".into())
    }

    fn open_changeset(&self, _: u32) -> Result<Option<Changeset>, HostError> {
        unreachable!()
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        unreachable!()
    }

    fn round_ended(&self, _: RoundEnd) -> Result<(), HostError> {
        unreachable!()
    }
}

/// A node ends an attempt at the first panic, so one in the transport would hide the cause.
#[test]
fn a_process_that_fails_tells_why_and_leaves_its_transport_running() {
    let (sender, panics) = std::sync::mpsc::channel();
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let _ = sender.send(panic.to_string());
        print(panic);
    }));
    let execution = Execution {
        earlier_rules: None,
        rules: owl_horst(),
        start: Header::empty(PARTITIONS),
        first_round: 0,
        workers: PARTITIONS / 2,
        owners: (0..PARTITIONS).collect(),
        tuning: Tuning::default(),
    };
    let (ours, theirs) = connection();
    let peers = Peers { process: 0, grid: Grid::one_column(2), sockets: [((Hop::Column, 1), ours)].into() };
    let error = run(&execution, &Failing, peers).unwrap_err();
    assert!(error.to_string().contains("the real cause"), "{error}");
    assert_eq!(panics.recv_timeout(Duration::from_secs(1)).ok(), None);
    // Closing it would make the transport panic after all.
    std::mem::forget(theirs);
}
