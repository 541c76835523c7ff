//! What a node sends, reads and writes in a comparison. Its threads wait for none of that while it keeps up.
//!
//! Invariant: a step is answered only once all that it has sent has [arrived](Transfers::finish).
//!
//! What fails elsewhere is an [`Error`] inside the `io::Error`. Any other is the fault of this node's disk.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Label, NewChunk, NewFile, NodeId};
use tessera_consensus::addressee;
use tessera_difference::{Entry, Message, Share, scopes, wire};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tessera_peer::Addressee;
use tessera_rdf::{Action, Chunk, PackedChunk};
use tessera_spill::{Extent, Scratch};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::Name;
use super::assisting::Helpers;
use super::keeping::Origin;
use super::messages::{Effort, Entries, Open, SILENCE_MAX, Stored, Written};
use super::room::memory_bytes;
use crate::Uploads;
use crate::placing::Places;

/// For each other node.
const MESSAGES_AT_ONCE: usize = 2;
const WRITES_AT_ONCE: usize = 6;
const READS_AHEAD: usize = 3;

/// The nodes that are to hold a chunk, and which of their copysets.
pub(super) type Place = (Vec<NodeId>, Option<u64>);

pub(super) struct Transfers {
    pub uploads: Arc<Uploads>,
    pub open: Open,
    pub origin: Origin,
    pub helpers: Arc<Helpers>,
    pub share: Arc<Share>,
    pub written: Arc<Mutex<Written>>,
    pub effort: Arc<Mutex<Effort>>,
    pub runtime: Handle,
    /// Each node, with the room for messages to it.
    others: Vec<(Addressee, Arc<Semaphore>)>,
    writes: Arc<Semaphore>,
    under_way: Mutex<JoinSet<io::Result<()>>>,
    places: OnceLock<Places>,
    chunks_made: AtomicU64,
    messages_sent: AtomicU64,
    has_ended: AtomicBool,
}

/// The chunks of the head that one task has read. Those that came from other nodes are kept, so that they come only once.
pub(super) struct HeadChunks {
    pub stored: Vec<Stored>,
    /// Their sums were kept, so they have not been read yet.
    pub is_unread: bool,
    fetched: BTreeMap<usize, Extent>,
    file: Scratch,
}

/// Takes what the other nodes send to a share.
pub(super) struct Inbox {
    name: Name,
    share: Arc<Share>,
    pub helpers: Arc<Helpers>,
    /// It is held while a message is taken, so a repeat is not answered before the first is in.
    received: Mutex<HashSet<(u32, u64)>>,
}

fn elsewhere(why: impl std::fmt::Display) -> io::Error {
    io::Error::other(Error::unavailable(why))
}

pub(super) fn ended() -> io::Error {
    elsewhere("the comparison has ended")
}

impl Inbox {
    pub fn receive(
        &self,
        uploads: &Uploads,
        id: (u32, u64),
        message: Message,
        entries: &[Entry],
    ) -> io::Result<()> {
        let mut received = self.received.lock();
        if !received.contains(&id) {
            let taken = uploads.check_room(&self.name).and_then(|()| self.share.receive(message, entries));
            taken.inspect_err(|error| uploads.give_up_files(&self.name, error))?;
            received.insert(id);
        }
        Ok(())
    }
}

impl Transfers {
    pub fn new(uploads: Arc<Uploads>, catalog: &Catalog, open: Open) -> Self {
        let other = |node: &NodeId| (addressee(catalog, *node), Semaphore::new(MESSAGES_AT_ONCE).into());
        let (name, purge) = (open.name.clone(), catalog.inputs.last_purge().version);
        Self {
            origin: Origin { name, key: open.plan.key, comparison: open.comparison, purge },
            helpers: Arc::default(),
            share: Share::new(open.plan, open.number, &uploads.node.config.data, memory_bytes(&uploads.node))
                .into(),
            written: Arc::default(),
            effort: Arc::default(),
            runtime: Handle::current(),
            others: open.nodes.iter().map(other).collect(),
            writes: Semaphore::new(WRITES_AT_ONCE).into(),
            under_way: Mutex::default(),
            places: OnceLock::new(),
            chunks_made: AtomicU64::new(0),
            messages_sent: AtomicU64::new(0),
            has_ended: AtomicBool::new(false),
            uploads,
            open,
        }
    }

    pub fn inbox(&self) -> Arc<Inbox> {
        Inbox {
            name: self.open.name.clone(),
            share: self.share.clone(),
            helpers: self.helpers.clone(),
            received: Mutex::default(),
        }
        .into()
    }

    pub fn check_room(&self) -> io::Result<()> {
        self.uploads.check_room(&self.open.name)
    }

    /// What the leader is told of an `error` in a step.
    pub fn blame(&self, error: io::Error) -> Error {
        error.downcast().unwrap_or_else(|error| {
            self.uploads.staged.kept.drop_used(&self.origin);
            self.uploads.give_up_files(&self.open.name, &error);
            Error::unavailable(error)
        })
    }

    pub fn own(&self) -> NodeId {
        self.open.nodes[self.open.number as usize]
    }

    pub fn end(&self) {
        self.has_ended.store(true, Relaxed);
        self.under_way.lock().abort_all();
    }

    pub fn may_go_on(&self) -> io::Result<()> {
        if self.has_ended.load(Relaxed) { Err(ended()) } else { Ok(()) }
    }

    /// Begins some `work` once there is `room` for it. It fails if earlier work has.
    fn begin(
        &self,
        room: &Arc<Semaphore>,
        work: impl Future<Output = io::Result<()>> + Send + 'static,
    ) -> io::Result<()> {
        let (permit, mut under_way) =
            (self.runtime.block_on(room.clone().acquire_owned()), self.under_way.lock());
        self.may_go_on()?;
        while let Some(outcome) = under_way.try_join_next() {
            outcome.map_err(elsewhere)??;
        }
        under_way.spawn_on(async move { (work.await, permit).0 }, &self.runtime);
        Ok(())
    }

    /// Waits for all that has begun.
    pub async fn finish(&self) -> Result<(), Error> {
        let mut under_way = std::mem::take(&mut *self.under_way.lock());
        while let Some(outcome) = under_way.join_next().await {
            outcome.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        }
        Ok(())
    }

    pub fn post(&self, to: u32, message: Message, entries: &[Entry]) -> io::Result<()> {
        self.may_go_on()?;
        let node = self.uploads.node.clone();
        if to == self.open.number {
            return self.check_room().and_then(|()| self.share.receive(message, entries));
        }
        let id = (self.open.number, self.messages_sent.fetch_add(1, Relaxed));
        let call =
            Entries { comparison: self.open.comparison, id, message, bytes: wire::encode(entries).into() };
        self.effort.lock().sent += call.bytes.len() as u64;
        let ((addressee, room), other) = (self.others[to as usize].clone(), self.open.nodes[to as usize]);
        let effort = self.effort.clone();
        self.begin(&room, async move {
            let reply = node
                .persistently(other, || node.network.call_patiently(&addressee, &call, SILENCE_MAX))
                .await;
            effort.lock().is_cut |= reply.is_err() && node.consensus.local().is_up(other);
            reply
                .map_err(elsewhere)?
                .map_err(|why| elsewhere(format!("{}: {why}", node.consensus.local().name(other))))
        })
    }

    /// The bytes of some `chunks`, in their order.
    pub fn read(&self, chunks: Vec<Stored>) -> impl Iterator<Item = io::Result<(Stored, Bytes)>> {
        let read = |stored: Stored| {
            let node = self.uploads.node.clone();
            AbortOnDropHandle::new(
                self.runtime.spawn(async move { node.read_chunk(stored.0).await.map(|it| (stored, it)) }),
            )
        };
        let mut ahead = stream::iter(chunks).map(read).buffered(READS_AHEAD);
        std::iter::from_fn(move || self.runtime.block_on(ahead.next())).map(|read| {
            let (stored, bytes) = self.may_go_on().and(read.map_err(elsewhere)?.map_err(elsewhere))?;
            let (is_far, mut effort) = (self.is_far(&stored), self.effort.lock());
            effort.read += bytes.len() as u64;
            effort.fetched += u64::from(is_far) * bytes.len() as u64;
            Ok((stored, bytes))
        })
    }

    pub fn read_one(&self, chunk: Stored) -> io::Result<PackedChunk> {
        PackedChunk::decode(&self.read(vec![chunk]).next().expect("one was asked for")?.1)
            .map_err(io::Error::other)
    }

    pub fn holders(&self, (chunk, _): &Stored) -> Vec<NodeId> {
        self.uploads
            .node
            .consensus
            .local()
            .files
            .recorded()
            .get(&chunk.file)
            .map(|it| it.holders.clone())
            .unwrap_or_default()
    }

    fn is_far(&self, stored: &Stored) -> bool {
        !self.holders(stored).contains(&self.own())
    }

    /// Adds a `chunk` to one of the `lists`. See [`Places::file`] for where it lies. Gives its label, and its scopes.
    pub fn write(
        &self,
        chunk: &Chunk,
        (wanted, turn): Place,
        lists: fn(&mut Written) -> &mut [Vec<NewChunk>; 2],
    ) -> io::Result<(Label, Option<BTreeSet<u64>>)> {
        let places = self
            .places
            .get_or_init(|| Places::new(&self.uploads.node.consensus.local(), self.open.first_chunk));
        let (id, content) =
            (places.file(self.chunks_made.fetch_add(1, Relaxed), &wanted, turn), Bytes::from(chunk.encode()));
        let found = match chunk.terms.iter().any(|it| it.starts_with(b"_")) {
            true => PackedChunk::decode(&content).ok().and_then(|it| scopes(&it)),
            false => Some(Default::default()),
        };
        self.uploads.staged.scopes.lock().extend(found.clone().map(|it| (id, it)));
        self.effort.lock().written += content.len() as u64;
        let (deletes, triples) = (chunk.changes().any(|it| it.0 != Action::Add), chunk.triples.len() as u64);
        let (uploads, written, label) = (self.uploads.clone(), self.written.clone(), label_of(id, &content));
        self.begin(&self.writes, async move {
            let mut file = NewFile { label, holders: Vec::new() };
            uploads.complete_copies(&mut file, content).await.map_err(io::Error::other)?;
            failpoint("upload-after-chunk");
            lists(&mut written.lock())[usize::from(deletes)].push(NewChunk { file, triples });
            Ok(())
        })?;
        Ok((label, found))
    }
}

impl HeadChunks {
    pub fn new(transfers: &Transfers) -> Self {
        Self {
            stored: Vec::new(),
            is_unread: false,
            fetched: BTreeMap::new(),
            file: Scratch::new(&transfers.uploads.node.config.data),
        }
    }

    pub fn unread(transfers: &Transfers, stored: Vec<Stored>) -> Self {
        Self { stored, is_unread: true, ..Self::new(transfers) }
    }

    pub fn push(&mut self, transfers: &Transfers, stored: Stored, bytes: &[u8]) -> io::Result<()> {
        if transfers.is_far(&stored) {
            self.fetched.insert(self.stored.len(), self.file.append(bytes)?);
        }
        self.stored.push(stored);
        Ok(())
    }

    /// The one with this `number`, again.
    pub fn get(&self, transfers: &Transfers, number: usize) -> io::Result<PackedChunk> {
        let Some(extent) = self.fetched.get(&number) else { return transfers.read_one(self.stored[number]) };
        let mut bytes = Vec::new();
        transfers.may_go_on().and_then(|()| self.file.read_onto(*extent, &mut bytes))?;
        PackedChunk::decode(&bytes).map_err(io::Error::other)
    }
}
