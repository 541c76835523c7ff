//! The reasoning process's end of the pipes to its node. When they break, the process exits.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::{hint, io, process, thread};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tessera_disk as disk;
use tessera_engine::Changeset;

use crate::calls::Fault;
use crate::pipe;
use crate::pipe::{AttemptSpec, Bundled, Event, Order};

/// Memory is taken ahead in blocks, which are small so that an attempt need not wait long for one.
const BLOCK_BYTES: u64 = 8 << 20;

/// The node, as any thread may talk to it.
#[derive(Clone)]
pub struct Parent(Arc<Shared>);

struct Shared {
    events: Mutex<File>,
    heard: Mutex<ReceivedOrders>,
    news: Condvar,
    /// What is left of the dataflow's turn to send.
    turn_bytes: Mutex<usize>,
}

/// What the node has said so far.
#[derive(Default)]
struct ReceivedOrders {
    expected_bytes: u64,
    spec: Option<Box<AttemptSpec>>,
    begin: Option<Vec<Bundled>>,
    changesets: VecDeque<Option<(Changeset, usize)>>,
    chunks: VecDeque<(u32, Bytes)>,
    next_turn: Option<usize>,
    first_unsaved_round: u32,
}

impl Parent {
    /// Waits for the spec, and then shows signs of life for as long as the disk does.
    pub fn connect() -> io::Result<(AttemptSpec, Self)> {
        let parent = Self(Arc::new(Shared {
            // The standard library's stdout would cut messages at every newline byte.
            events: Mutex::new(io::stdout().as_fd().try_clone_to_owned()?.into()),
            heard: Mutex::default(),
            news: Condvar::new(),
            turn_bytes: Mutex::new(0),
        }));
        let (listener, beater) = (parent.clone(), parent.clone());
        thread::spawn(move || listener.listen());
        let spec = parent.take_memory_until_spec();
        let member = spec.member();
        thread::spawn(move || {
            while !disk::hangs() {
                beater.tell(&Event::Alive);
                thread::sleep(disk::LOOK_EVERY);
            }
            beater.tell(&Event::Failed(Fault::Disk(member, "it hangs".into())));
        });
        parent.tell(&Event::TurnWanted);
        Ok((spec, parent))
    }

    /// The first touch of a page is slow, in a virtual machine by some 3 ns a byte, which was a quarter of a night. So the
    /// memory is touched ahead. Once it is freed, the allocator keeps it for the workers.
    fn take_memory_until_spec(&self) -> AttemptSpec {
        let mut blocks = Vec::new();
        loop {
            let taken_bytes = blocks.len() as u64 * BLOCK_BYTES;
            let is_wanted = |heard: &ReceivedOrders| heard.expected_bytes > taken_bytes;
            match self.wait(|heard| (heard.spec.is_some() || is_wanted(heard)).then(|| heard.spec.take())) {
                Some(spec) => return *spec,
                None => blocks.push(hint::black_box(vec![1_u8; BLOCK_BYTES as usize])),
            }
        }
    }

    pub fn tell(&self, event: &Event) {
        if pipe::write(&mut *self.0.events.lock(), event).is_err() {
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
        self.wait(|heard| heard.changesets.pop_front())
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

    fn listen(&self) {
        while let Ok(order) = pipe::read(&mut io::stdin()) {
            let mut heard = self.0.heard.lock();
            match order {
                Order::Expect(bytes) => heard.expected_bytes = bytes,
                Order::Attempt(spec) => {
                    (heard.first_unsaved_round, heard.spec) = (spec.first_round, Some(spec))
                }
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
