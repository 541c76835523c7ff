//! One node's work in a comparison. It lasts as long as the channel from the comparison's leader, and leaves only chunks of the leader's job.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tessera_catalog::{FileId, NewChunk, NewFile};
use tessera_consensus::addressee;
use tessera_difference::{
    Entry, Gather, Hasher, Labels, Message, Part, Read, SealedPart, Search, Share, Wanted, Watch, scopes,
};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tessera_peer::{Addressee, Channel};
use tessera_rdf::{Action, Chunk, PackedChunk};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::messages::{
    Answer, BUSY_EVERY, CHANNEL, Effort, Entries, Open, SILENCE_MAX, Step, Stored, Summary, Written,
};
use super::staging::{check_room, memory_bytes};
use crate::Uploads;
use crate::sieve::{Found, Pass, Sieve};

pub(super) fn serve(uploads: &Arc<Uploads>) {
    let (follower, receiver) = (uploads.clone(), uploads.clone());
    uploads.node.network.handle_channel(CHANNEL, move |channel| {
        let uploads = follower.clone();
        async move { _ = follow(uploads, channel).await }
    });
    uploads.node.network.handle(move |Entries { comparison, message, bytes }| {
        let (share, node) = (receiver.staged.shares.lock().get(&comparison).cloned(), receiver.node.clone());
        let receive = move || {
            let mut entries = vec![<Entry as bytemuck::Zeroable>::zeroed(); bytes.len() / size_of::<Entry>()];
            let room: &mut [u8] = bytemuck::cast_slice_mut(&mut entries);
            room.copy_from_slice(&bytes[..room.len()]);
            check_room(&node)?;
            share.ok_or_else(ended)?.receive(message, &entries)
        };
        async { spawn_blocking(receive).await.map_err(|it| it.to_string())?.map_err(|it| it.to_string()) }
    });
}

fn ended() -> io::Error {
    io::Error::other("the comparison has ended")
}

struct Follower {
    uploads: Arc<Uploads>,
    runtime: Handle,
    open: Open,
    addressees: Vec<Addressee>,
    share: Arc<Share>,
    has_ended: AtomicBool,
    /// That of any of its files.
    sieve: Option<Arc<Sieve>>,
    /// A part is replaced if the sieve takes rows out. The flag says whether its blank nodes may be among those that the sieve has found.
    files: Mutex<Vec<(Arc<SealedPart>, bool)>>,
    /// Each part that has been read, with its chunks if it is of the head.
    read: Mutex<Vec<(Read, Vec<Stored>)>>,
    watch: Mutex<Arc<Watch>>,
    written: Mutex<Written>,
    chunks_made: AtomicU64,
    effort: Mutex<Effort>,
}

/// Tells the leader how some `work` has ended, and meanwhile that it goes on. Gives it up if the leader has left.
async fn answer<T: Serialize>(
    channel: &mut Channel,
    effort: &Mutex<Effort>,
    work: impl Future<Output = Result<T, Error>>,
) -> Option<()> {
    let mut work = std::pin::pin!(work);
    let outcome = loop {
        match tokio::time::timeout(BUSY_EVERY, &mut work).await {
            Ok(outcome) => break outcome,
            Err(_) => channel.sender.send(&Answer::<()>::Busy).await.ok()?,
        }
    };
    let effort = std::mem::take(&mut *effort.lock());
    let answer = outcome
        .map_or_else(|it| Answer::Failed(it.to_string(), it.is_rejection()), |it| Answer::Done(it, effort));
    channel.sender.send(&answer).await.ok()
}

async fn follow(uploads: Arc<Uploads>, mut channel: Channel) -> Option<()> {
    let open: Open = channel.receiver.receive().await.ok()?;
    // It must know the nodes, and that the leader is up.
    uploads.node.catalog().await.ok()?;
    let (mut catalogs, leader) = (uploads.node.consensus.watch(), open.leader);
    let purged = catalogs.borrow().inputs.last_purge().version;
    let is_over = async {
        drop(catalogs.wait_for(|it| !it.is_up(leader) || it.inputs.last_purge().version != purged).await)
    };
    tokio::select! {
        done = take_steps(uploads.clone(), &mut channel, open) => done,
        () = is_over => None,
    }
}

async fn take_steps(uploads: Arc<Uploads>, channel: &mut Channel, open: Open) -> Option<()> {
    let (turn, mut opened) = (uploads.staged.with(&open.name, |it| it.turn.clone()), None);
    let opening = async {
        let turn = turn.lock_owned().await;
        let (follower, summary) = Follower::open(uploads, open)?;
        opened = Some((turn, follower));
        Ok(summary)
    };
    answer(channel, &Mutex::default(), opening).await?;
    let (_turn, follower) = opened?;
    follower.uploads.staged.shares.lock().insert(follower.open.comparison, follower.share.clone());
    let follower = scopeguard::guard(follower, |it| {
        it.has_ended.store(true, Relaxed);
        it.uploads.staged.shares.lock().remove(&it.open.comparison);
    });
    let effort = &follower.effort;
    loop {
        match channel.receiver.receive().await.ok()? {
            Step::Sift(pass, is_for_all, found) => {
                answer(channel, effort, follower.sift(pass, is_for_all, *found)).await?
            }
            Step::Read(chunks) => answer(channel, effort, follower.read(chunks)).await?,
            Step::ReadParts(parts, watch) => {
                answer(channel, effort, follower.read_parts(parts, watch.into())).await?
            }
            Step::Pair => answer(channel, effort, follower.pair()).await?,
            Step::Pick => answer(channel, effort, follower.pick()).await?,
            Step::Finish => answer(channel, effort, follower.finish()).await?,
            Step::WriteAll => answer(channel, effort, follower.write_all()).await?,
            Step::DropRows => {
                follower.uploads.staged.with(&follower.open.name, |it| it.drop_rows());
                return None;
            }
        }
    }
}

impl Follower {
    fn open(uploads: Arc<Uploads>, open: Open) -> Result<(Arc<Self>, Summary), Error> {
        let (staged, catalog) =
            (uploads.staged.with(&open.name, |it| it.files.clone()), uploads.node.consensus.local());
        let (mut summary, mut files, mut sieve) = (Summary::default(), Vec::new(), None);
        for name in &open.files {
            let file = staged.get(name).filter(|it| it.key == open.plan.key);
            let (file, rows) = file
                .and_then(|it| Some((it, it.rows.as_ref()?)))
                .ok_or_else(|| Error::unavailable("it no longer has a file"))?;
            summary.sent.add(file.sent);
            summary.distinct.merge(&rows.distinct);
            summary.imports.extend(rows.imports.iter().cloned());
            let found = rows.sieve.as_ref().map(|it| it.found()).unwrap_or_default();
            files.push((rows.part.clone(), found.nodes() > 0));
            summary.found.merge(found);
            sieve = sieve.or_else(|| rows.sieve.clone());
        }
        if !open.nodes.iter().all(|node| catalog.is_up(*node)) {
            return Err(Error::unavailable("another node is down"));
        }
        let follower = Self {
            runtime: Handle::current(),
            addressees: open.nodes.iter().map(|node| addressee(&catalog, *node)).collect(),
            share: Share::new(open.plan, open.number, &uploads.node.config.data, memory_bytes(&uploads.node))
                .into(),
            has_ended: AtomicBool::new(false),
            sieve,
            files: files.into(),
            read: Mutex::default(),
            watch: Mutex::default(),
            written: Mutex::default(),
            chunks_made: AtomicU64::new(0),
            effort: Mutex::default(),
            uploads,
            open,
        };
        Ok((follower.into(), summary))
    }

    /// Has each of some threads `work` on the `items` that no other has taken. There is one more than cores, since they wait for other nodes.
    async fn on_threads<I: Send + 'static, T: Send + 'static>(
        self: &Arc<Self>,
        items: Vec<I>,
        work: impl Fn(&Self, &mut dyn Iterator<Item = I>) -> io::Result<T> + Send + Sync + 'static,
    ) -> Result<Vec<T>, Error> {
        let threads = items.len().min(self.uploads.node.config.workers + 1);
        let shared = Arc::new((self.clone(), Mutex::new(items.into_iter()), work));
        let tasks = (0..threads).map(|_| {
            let shared = shared.clone();
            let task = spawn_blocking(move || {
                (shared.2)(&shared.0, &mut std::iter::from_fn(|| shared.1.lock().next()))
            });
            async {
                task.await
                    .map_err(Error::internal)?
                    .map_err(|it| it.downcast().unwrap_or_else(Error::unavailable))
            }
        });
        try_join_all(Vec::from_iter(tasks)).await
    }

    fn may_go_on(&self) -> io::Result<()> {
        if self.has_ended.load(Relaxed) { Err(ended()) } else { Ok(()) }
    }

    fn post(&self, to: u32, message: Message, entries: &[Entry]) -> io::Result<()> {
        self.may_go_on()?;
        let node = &self.uploads.node;
        if to == self.open.number {
            return check_room(node).and_then(|()| self.share.receive(message, entries));
        }
        let bytes = Bytes::copy_from_slice(bytemuck::cast_slice(entries));
        self.effort.lock().sent += bytes.len() as u64;
        let (call, other) =
            (Entries { comparison: self.open.comparison, message, bytes }, self.open.nodes[to as usize]);
        let reply =
            node.while_up(other, node.network.call(&self.addressees[to as usize], &call, SILENCE_MAX));
        let reply = self.runtime.block_on(reply).map_err(io::Error::other)?;
        let blame = |why| io::Error::other(format!("{}: {why}", node.consensus.local().name(other)));
        reply.map_err(|it| it.to_string()).flatten().map_err(blame)
    }

    fn read_stored(&self, chunk: tessera_catalog::Chunk) -> io::Result<PackedChunk> {
        self.may_go_on()?;
        let bytes = self.runtime.block_on(self.uploads.node.read_chunk(chunk)).map_err(io::Error::other)?;
        let (own, catalog) =
            (self.open.nodes[self.open.number as usize], self.uploads.node.consensus.local());
        let is_far = catalog.files.recorded().get(&chunk.file).is_none_or(|it| !it.holders.contains(&own));
        self.effort.lock().read += bytes.len() as u64;
        self.effort.lock().fetched += u64::from(is_far) * bytes.len() as u64;
        PackedChunk::decode(&bytes).map_err(io::Error::other)
    }

    fn write(&self, chunk: &Chunk) -> io::Result<()> {
        self.write_to(chunk, |it| &mut it.chunks)
    }

    fn write_to(&self, chunk: &Chunk, lists: fn(&mut Written) -> &mut [Vec<NewChunk>; 2]) -> io::Result<()> {
        self.may_go_on()?;
        let (first, content) = (self.open.first_chunk, Bytes::from(chunk.encode()));
        let id = FileId { number: first.number + self.chunks_made.fetch_add(1, Relaxed), ..first };
        self.effort.lock().written += content.len() as u64;
        let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
        self.runtime.block_on(self.uploads.complete_copies(&mut file, content)).map_err(io::Error::other)?;
        failpoint("upload-after-chunk");
        let deletes = chunk.changes().any(|(action, ..)| action != Action::Add);
        lists(&mut self.written.lock())[usize::from(deletes)]
            .push(NewChunk { file, triples: chunk.triples.len() as u64 });
        Ok(())
    }

    async fn sift(self: &Arc<Self>, pass: Pass, is_for_all: bool, found: Found) -> Result<Found, Error> {
        let Some(sieve) = self.sieve.as_ref().map(|it| Arc::new(it.going_on_from(found))) else {
            return Ok(Found::default());
        };
        self.files.lock().iter_mut().for_each(|(_, is_concerned)| *is_concerned |= is_for_all);
        let (files, own) = (
            Vec::from_iter(self.files.lock().clone().into_iter().enumerate().filter(|it| it.1.1)),
            sieve.clone(),
        );
        let sift = self.on_threads(files, move |this, files| {
            for (number, (part, _)) in files {
                let left = this.sift_part(&own, pass, &part)?;
                left.into_iter().for_each(|left| this.files.lock()[number].0 = left.into());
            }
            Ok(())
        });
        sift.await.map(|_| sieve.found())
    }

    /// Gives what is left of a `part`, if that is less.
    fn sift_part(&self, sieve: &Sieve, pass: Pass, part: &SealedPart) -> io::Result<Option<SealedPart>> {
        let (node, hasher, mut left) = (&self.uploads.node, Hasher::new(self.open.plan.key), None::<Part>);
        for (number, chunk) in part.chunks().enumerate() {
            let chunk = self.may_go_on().and(chunk)?;
            let sifted = sieve.pass(pass, &chunk).map_err(io::Error::other)?;
            if sifted.is_some() && left.is_none() {
                let left = left.insert(Part::new(&node.config.data, memory_bytes(node)));
                part.chunks().take(number).try_for_each(|earlier| left.push(&hasher.hash(earlier?)?))?;
            }
            if let Some(left) = &mut left {
                check_room(node)?;
                left.push(&hasher.hash(sifted.unwrap_or(chunk))?)?;
            }
        }
        left.map(|it| it.seal(&hasher)).transpose()
    }

    async fn read(self: &Arc<Self>, chunks: Vec<Stored>) -> Result<Vec<(Stored, BTreeSet<u64>)>, Error> {
        let files = std::mem::take(&mut *self.files.lock());
        self.on_threads(files, |this, files| {
            for (part, _) in files {
                let read =
                    this.share.read_new(part, &|to, message, entries: &_| this.post(to, message, entries))?;
                this.read.lock().push((read, Vec::new()));
            }
            Ok(())
        })
        .await?;
        failpoint("release-while-reading");
        let read = self.on_threads(chunks, |this, chunks| {
            let (mut plain, mut others) = (Vec::new(), Vec::new());
            let mut unless_blank = |stored @ (chunk, age): Stored| {
                let packed = this.read_stored(chunk)?;
                let scopes = scopes(&packed).ok_or_else(|| io::Error::other("a chunk makes no sense"))?;
                let is_plain = scopes.is_empty();
                if is_plain {
                    plain.push(stored)
                } else {
                    others.push((stored, scopes))
                }
                Ok(is_plain.then_some((packed, age)))
            };
            let packed = chunks.filter_map(|it| unless_blank(it).transpose());
            let read = this.share.read_old(packed, &Labels::default(), &|to, message, entries: &_| {
                this.post(to, message, entries)
            })?;
            this.read.lock().push((read, plain));
            Ok(others)
        });
        Ok(read.await?.concat())
    }

    async fn read_parts(self: &Arc<Self>, parts: Vec<Vec<Stored>>, watch: Arc<Watch>) -> Result<(), Error> {
        *self.watch.lock() = watch.clone();
        let read = self.on_threads(parts, move |this, parts| {
            for part in parts {
                let packed = part.iter().map(|&(chunk, age)| Ok((this.read_stored(chunk)?, age)));
                let read = this.share.read_old(packed, &watch.held, &|to, message, entries: &_| {
                    this.post(to, message, entries)
                })?;
                this.read.lock().push((read, part));
            }
            Ok(())
        });
        read.await.map(drop)
    }

    async fn pair(self: &Arc<Self>) -> Result<(), Error> {
        let pair = self.on_threads(vec![()], |this, _| {
            this.share.pair(&|to, message, entries: &_| this.post(to, message, entries), || this.may_go_on())
        });
        pair.await.map(drop)
    }

    async fn pick(self: &Arc<Self>) -> Result<(), Error> {
        let read = std::mem::take(&mut *self.read.lock());
        let pick = self.on_threads(read, |this, parts| {
            let mut of_files = Gather::new(|chunk| this.write(&chunk));
            let mut aside = Gather::new(|chunk| this.write_to(&chunk, |it| &mut it.aside));
            let (node, watch) = (&this.uploads.node, this.watch.lock().clone());
            for (read, stored) in parts {
                // A chunk with the blank nodes of two parts of the head would make them one part for good.
                let mut of_head = Gather::new(|chunk| this.write(&chunk));
                let mut keep = |rows| match stored.is_empty() {
                    true => watch
                        .cut_among(&rows)
                        .map(|cut| this.written.lock().cut.extend(cut))
                        .and_then(|()| of_files.push(rows)),
                    false => of_head.push(rows),
                };
                // The head gives a whole release only the structures that have paired.
                let is_searched = stored.is_empty() || this.open.plan.wanted == Wanted::Difference;
                let mut search = (is_searched && watch.concerns(!stored.is_empty()))
                    .then(|| Search::new(&node.config.data, memory_bytes(node)));
                let take = |rows| match &mut search {
                    Some(search) => search.push_picked(rows, &watch),
                    None => keep(rows),
                };
                let post = |to, message, entries: &_| this.post(to, message, entries);
                this.share.pick(&read, |number| this.read_stored(stored[number].0), &post, take)?;
                search.map_or(Ok(()), |it| it.finish_picked(&watch, |rows| aside.push(rows), keep))?;
                of_head.cut()?;
            }
            aside.cut().and_then(|()| of_files.cut())
        });
        pick.await.map(|_| failpoint("release-after-picking"))
    }

    async fn finish(self: &Arc<Self>) -> Result<Written, Error> {
        let finish = self.on_threads(vec![()], |this, _| {
            let mut gather = Gather::new(|chunk| this.write(&chunk));
            let tally = this.share.finish(|rows| gather.push(rows))?;
            gather.cut().map(|()| tally)
        });
        Ok(Written { tally: finish.await?[0], ..std::mem::take(&mut *self.written.lock()) })
    }

    async fn write_all(self: &Arc<Self>) -> Result<Written, Error> {
        let files = std::mem::take(&mut *self.files.lock());
        let write = self.on_threads(files, |this, files| {
            let mut gather = Gather::new(|chunk| this.write(&chunk));
            for (part, _) in files {
                part.chunks().try_for_each(|chunk| gather.push(chunk?))?;
            }
            gather.cut()
        });
        write.await.map(|_| std::mem::take(&mut *self.written.lock()))
    }
}
