//! The reasoning process's end of the socket to its node. When that breaks, the process exits.

use std::collections::VecDeque;
use std::io::BufReader;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;
use std::{io, process, thread};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tessera_disk as disk;
use tessera_engine::Changeset;
use tessera_sandbox::wire;

use crate::calls::Fault;
use crate::pipe::{AttemptSpec, Bundled, Event, Order};

/// The node, as any thread may talk to it.
#[derive(Clone)]
pub struct Parent(Arc<Shared>);

struct Shared {
    events: Mutex<UnixStream>,
    heard: Mutex<ReceivedOrders>,
    news: Condvar,
    /// What is left of the dataflow's turn to send.
    turn_bytes: Mutex<usize>,
}

/// What the node has said so far.
#[derive(Default)]
struct ReceivedOrders {
    spec: Option<Box<AttemptSpec>>,
    begin: Option<Vec<Bundled>>,
    changesets: VecDeque<Option<(Changeset, usize)>>,
    chunks: VecDeque<(u32, Bytes)>,
    next_turn: Option<usize>,
    first_unsaved_round: u32,
    is_published: bool,
}

impl Parent {
    /// Waits for the spec, and then shows signs of life for as long as the disk does.
    pub fn connect() -> io::Result<(AttemptSpec, Self)> {
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let parent = Self(Arc::new(Shared {
            events: Mutex::new(socket.try_clone()?),
            heard: Mutex::default(),
            news: Condvar::new(),
            turn_bytes: Mutex::new(0),
        }));
        let (listener, beater) = (parent.clone(), parent.clone());
        thread::spawn(move || listener.listen(BufReader::new(socket)));
        let spec = *parent.wait(|heard| heard.spec.take());
        let member = spec.member();
        thread::spawn(move || {
            while !disk::hangs() {
                beater.tell(&Event::Alive);
                // It is kept up to date by being asked for.
                tessera_node::peak_memory_bytes();
                thread::sleep(disk::LOOK_EVERY);
            }
            beater.tell(&Event::Failed(Fault::Disk(member, "it hangs".into())));
        });
        parent.tell(&Event::TurnWanted);
        Ok((spec, parent))
    }

    /// Waits until the attempt has published. Should it end in another way, the node kills the process.
    pub fn wait_for_publication(&self) {
        self.wait(|heard| heard.is_published.then_some(()));
    }

    /// The next attempt, if it comes within this `time`.
    pub fn next_attempt(&self, time: Duration) -> Option<AttemptSpec> {
        let mut heard = self.0.heard.lock();
        self.0.news.wait_while_for(&mut heard, |heard| heard.spec.is_none(), time);
        let (spec, has_turn) = (*heard.spec.take()?, heard.next_turn.is_some());
        drop(heard);
        // The last attempt's member may have left a request unanswered.
        if !has_turn {
            self.tell(&Event::TurnWanted);
        }
        Some(spec)
    }

    pub fn tell(&self, event: &Event) {
        // The lock is held until the exit, so that no message follows one that was cut short.
        let socket = self.0.events.lock();
        if wire::send(&*socket, event).is_err() {
            process::exit(1);
        }
    }

    /// Waits until the files to start with are on the disk, and returns the segments that follow them.
    pub fn wait_to_begin(&self) -> Vec<Bundled> {
        self.wait(|heard| heard.begin.take())
    }

    /// A changeset and how many of its chunks this process has to load, if there is one.
    pub fn changeset(&self, changeset: u32) -> Option<(Changeset, usize)> {
        self.tell(&Event::ChangesetWanted(changeset));
        self.wait(|heard| heard.changesets.pop_front().or(heard.is_published.then_some(None)))
    }

    /// One more chunk of the changeset, with its position.
    pub fn chunk(&self) -> (u32, Bytes) {
        self.tell(&Event::ChunkWanted);
        self.wait(|heard| heard.chunks.pop_front())
    }

    /// Waits until the node's throttle lets the dataflow send some of `bytes`, and returns how many.
    pub fn leave_to_send(&self, bytes: usize) -> usize {
        let mut left = self.0.turn_bytes.lock();
        if *left == 0 {
            *left = self.wait(|heard| heard.next_turn.take());
            // Asking ahead hides the way there and back.
            self.tell(&Event::TurnWanted);
        }
        let taken = bytes.min(*left);
        *left -= taken;
        taken
    }

    /// Waits until every round before `round` is checkpointed.
    pub fn wait_for_checkpoints_before(&self, round: u32) {
        self.wait(|heard| (heard.first_unsaved_round >= round).then_some(()));
    }

    fn wait<T>(&self, mut take: impl FnMut(&mut ReceivedOrders) -> Option<T>) -> T {
        let mut heard = self.0.heard.lock();
        loop {
            match take(&mut heard) {
                Some(taken) => return taken,
                None => self.0.news.wait(&mut heard),
            }
        }
    }

    fn listen(&self, mut socket: BufReader<UnixStream>) {
        while let Ok(Ok(order)) = wire::wait_for(&mut socket).map(|it| postcard::from_bytes(&it)) {
            let mut heard = self.0.heard.lock();
            match order {
                Order::Attempt(spec) => {
                    let (first_unsaved_round, spec) = (spec.first_round, Some(spec));
                    let next_turn = heard.next_turn;
                    *heard = ReceivedOrders { first_unsaved_round, spec, next_turn, ..Default::default() }
                }
                Order::Rest => (heard.is_published, heard.first_unsaved_round) = (true, u32::MAX),
                Order::Begin(bundled) => heard.begin = Some(bundled),
                Order::Changeset(chunks) => heard.changesets.push_back(chunks),
                Order::Chunk(position, bytes) => heard.chunks.push_back((position, bytes)),
                Order::Turn(bytes) => heard.next_turn = Some(bytes),
                Order::Checkpointed(round) => heard.first_unsaved_round = round + 1,
            }
            self.0.news.notify_all();
        }
        process::exit(1);
    }
}
