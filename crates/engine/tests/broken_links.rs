//! Links that break as an execution ends. The transport's threads then panic, which would disturb the tests in `network.rs`.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    sync::Arc,
    thread,
};

use tessera_engine::{
    Changeset, Error, Execution, Grid, Header, Host, HostError, Peers, RoundEnd, Stream, Tuning, run,
};
use tessera_rdf::PackedChunk;
use tessera_store::Segment;

struct NoInput;

impl Host for NoInput {
    fn segments(&self, _: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(Vec::new())
    }

    fn open_changeset(&self, _: u32) -> Result<Option<Changeset>, HostError> {
        Ok(None)
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        Ok(None)
    }

    fn round_ended(&self, _: RoundEnd) -> Result<(), HostError> {
        Ok(())
    }
}

/// Carries everything, and then seems to have lost its other end, as when a quicker node has ended its process.
struct Link(UnixStream);

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Stream for Link {
    fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    fn set_nonblocking(&self, nonblocking: bool) -> io::Result<()> {
        self.0.set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        self.0.shutdown(how).and(Err(io::ErrorKind::NotConnected.into()))
    }
}

#[test]
fn a_process_whose_row_and_column_both_break_at_the_end_does_not_abort() {
    let (grid, mut sockets) = (Grid::square(4), <[BTreeMap<_, _>; 4]>::default());
    for process in 0..4 {
        for (hop, other) in grid.neighbours(process).filter(|(_, other)| *other > process) {
            let ends = UnixStream::pair().unwrap();
            sockets[process].insert((hop, other), Link(ends.0));
            sockets[other].insert((hop, process), Link(ends.1));
        }
    }
    let execution = &Execution {
        earlier_rules: None,
        rules: Default::default(),
        start: Header::empty(4),
        first_round: 0,
        workers: 1,
        owners: (0..4).collect(),
        tuning: Tuning::default(),
    };
    thread::scope(|scope| {
        for (process, sockets) in sockets.into_iter().enumerate() {
            scope.spawn(move || {
                let outcome = run(execution, &NoInput, Peers { process, grid, sockets });
                assert!(matches!(outcome, Err(Error::Stopped(_))), "{outcome:?}");
            });
        }
    });
}
