//! A node's part in the rewriting of chunks: it reads those that it holds, owns some of the deletions, and writes what is left.
//!
//! All that it remembers belongs to the leader's job, and goes with that. Each request says how much must be there, so a node that has
//! restarted fails the rewrite, and never takes a dead row for a living one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{FileId, JobId, NewChunk, NewFile, NodeId, Remaining};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::{FileError, label_of};
use tessera_node::priority::spawn_in_background;
use tessera_peer::Call;
use tessera_rdf::{Action, Chunk, ChunkBuilder};

use super::rows::{Dead, Deletions, Entry, Pass, Survey};
use crate::Uploads;
use crate::holders::call;

const FORGET_EVERY: Duration = Duration::from_secs(2);

/// A chunk, after the place of its release in the chain.
pub(crate) type Placed = (u16, tessera_catalog::Chunk);

/// One pass of one rewrite.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Work {
    pub job: JobId,
    pub pass: Pass,
    pub owners: Vec<NodeId>,
}

/// Sends the deletions of a chunk to their owners.
#[derive(Serialize, Deserialize)]
pub(super) struct Scatter(pub Work, pub Placed);

/// Finds the dead rows of some chunks. In the last pass, it writes all others as one chunk.
#[derive(Serialize, Deserialize)]
pub(super) struct Sift {
    pub work: Work,
    /// How many deletions each owner has been sent.
    pub sent: Vec<u64>,
    pub chunks: Vec<Placed>,
    /// It names the task in all passes, and its new file.
    pub number: u64,
}

/// Is answered with the bytes that the node can store and still take the next night.
#[derive(Serialize, Deserialize)]
pub(super) struct Spare {
    /// Whether a version needs the old chunks, which otherwise go as soon as the new ones are recorded.
    pub does_chain_stay: bool,
}

impl Call for Spare {
    const NAME: &'static str = "fold.spare";
    type Reply = Result<u64, String>;
}

#[derive(Serialize, Deserialize)]
struct Keep(JobId, u32, Vec<Entry>);

#[derive(Serialize, Deserialize)]
struct Ask {
    job: JobId,
    pass: u32,
    sent: u64,
    additions: Vec<Entry>,
}

impl Call for Scatter {
    const NAME: &'static str = "fold.scatter";
    /// With the number of entries for each owner.
    type Reply = Result<(Survey, Vec<u64>), String>;
}

impl Call for Sift {
    const NAME: &'static str = "fold.sift";
    type Reply = Result<Option<Remaining>, String>;
}

impl Call for Keep {
    const NAME: &'static str = "fold.keep";
    type Reply = Result<(), String>;
}

impl Call for Ask {
    const NAME: &'static str = "fold.ask";
    type Reply = Result<Vec<u32>, String>;
}

#[derive(Default)]
struct Memory {
    pass: u32,
    arriving: Vec<Entry>,
    deletions: Arc<tokio::sync::OnceCell<Arc<Deletions>>>,
    /// By task: how many passes it has had, and what they have found.
    dead: HashMap<u64, (u32, Vec<Dead>)>,
}

struct Holder {
    uploads: Arc<Uploads>,
    jobs: Mutex<HashMap<JobId, Memory>>,
}

pub(super) fn start(uploads: &Arc<Uploads>) {
    let holder = Arc::new(Holder { uploads: uploads.clone(), jobs: Mutex::default() });
    uploads.node.answer(&holder, Holder::scatter);
    uploads.node.answer(&holder, Holder::sift);
    uploads.node.answer(&holder, Holder::spare);
    uploads.node.answer(&holder, Holder::keep);
    uploads.node.answer(&holder, Holder::ask);
    uploads.node.spawn("forgetting folds", async move {
        loop {
            tokio::time::sleep(FORGET_EVERY).await;
            holder.jobs.lock().retain(|job, _| !holder.uploads.node.consensus.local().is_closed(*job));
        }
    });
}

async fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Error> {
    spawn_in_background(work).await.map_err(Error::internal)
}

fn forgotten() -> Error {
    Error::unavailable("a node has forgotten its part in a fold")
}

impl Holder {
    /// A later `pass` takes the memory of the one before.
    fn with_memory<T>(&self, job: JobId, pass: u32, work: impl FnOnce(&mut Memory) -> T) -> T {
        let mut jobs = self.jobs.lock();
        let memory = jobs.entry(job).or_default();
        if memory.pass < pass {
            *memory = Memory { pass, dead: std::mem::take(&mut memory.dead), ..Memory::default() };
        }
        work(memory)
    }

    async fn read(&self, stored: tessera_catalog::Chunk) -> Result<Arc<Chunk>, Error> {
        let bytes = self.uploads.node.read_chunk(stored).await?;
        in_background(move || Chunk::decode(&bytes)).await?.map(Arc::new).map_err(Error::internal)
    }

    async fn spare(self: Arc<Self>, Spare { does_chain_stay }: Spare) -> Result<u64, Error> {
        let (node, meets_a_night) = (&self.uploads.node, does_chain_stay || self.uploads.staged.has_rows());
        let catalog = node.consensus.local();
        let spare = node.files.on_disk(move |store| match meets_a_night {
            true => store.spare_bytes(&catalog),
            false => store.spare_bytes_between_nights(&catalog),
        });
        Ok(spare.await?)
    }

    async fn scatter(
        self: Arc<Self>,
        Scatter(work, (place, stored)): Scatter,
    ) -> Result<(Survey, Vec<u64>), Error> {
        let (bytes, Work { job, pass, owners }) = (self.uploads.node.read_chunk(stored).await?, work);
        let hash = move || {
            let chunk = Chunk::decode(&bytes).ok()?;
            Some((Survey::of(&chunk, &bytes)?, pass.entries(&chunk, place, Action::Delete)))
        };
        let (survey, entries) = in_background(hash).await?.ok_or(FileError::Corrupt(stored.file))?;
        let (counts, node) = (entries.iter().map(|it| it.0.len() as u64).collect(), &self.uploads.node);
        let due = owners.into_iter().zip(entries).filter(|(_, it)| !it.0.is_empty());
        try_join_all(
            due.map(
                |(to, (entries, _))| async move { call(node, to, &Keep(job, pass.number, entries)).await },
            ),
        )
        .await?;
        Ok((survey, counts))
    }

    async fn keep(self: Arc<Self>, Keep(job, pass, entries): Keep) -> Result<(), Error> {
        self.with_memory(job, pass, |memory| {
            let room = memory.arriving.capacity() - memory.arriving.len();
            memory.arriving.reserve_exact(if room < entries.len() {
                entries.len() + memory.arriving.len() / 2
            } else {
                0
            });
            memory.arriving.extend(entries);
        });
        Ok(())
    }

    async fn ask(self: Arc<Self>, Ask { job, pass, sent, additions }: Ask) -> Result<Vec<u32>, Error> {
        let sorted = self.with_memory(job, pass, |memory| memory.deletions.clone());
        let sort = || {
            let arrived = self.with_memory(job, pass, |memory| std::mem::take(&mut memory.arriving));
            in_background(|| Arc::new(Deletions::new(arrived)))
        };
        let deletions = sorted.get_or_try_init(sort).await?.clone();
        if deletions.len() != sent {
            return Err(forgotten());
        }
        in_background(move || deletions.dead_among(&additions)).await
    }

    async fn sift(
        self: Arc<Self>,
        Sift { work, sent, chunks, number }: Sift,
    ) -> Result<Option<Remaining>, Error> {
        let (&Work { job, pass, .. }, node) = (&work, &self.uploads.node);
        let before = self.with_memory(job, pass.number, |memory| memory.dead.remove(&number));
        let (passes, mut dead) = before.unwrap_or_else(|| (0, vec![Dead::default(); chunks.len()]));
        if passes != pass.number {
            return Err(forgotten());
        }
        let (is_last, mut left) = (pass.number + 1 == pass.count, ChunkBuilder::default());
        for (&(place, stored), dead) in chunks.iter().zip(&mut dead) {
            let chunk = self.read(stored).await?;
            ask_owners(node, (&work, &sent), (place, chunk.clone()), dead).await?;
            let is_whole = dead.is_empty() && chunk.changes().all(|it| it.0 == Action::Add);
            if is_last && is_whole && chunks.len() == 1 && stored.part.is_none() {
                return Ok(Some(Remaining::Kept(stored)));
            } else if is_last {
                let dead = std::mem::take(dead);
                left = in_background(move || (dead.copy_living(&chunk, &mut left), left).1).await?;
            }
        }
        if !is_last {
            self.with_memory(job, pass.number, |memory| memory.dead.insert(number, (passes + 1, dead)));
            return Ok(None);
        }
        let left = left.finish();
        if left.is_empty() {
            return Ok(None);
        }
        if self.uploads.staged.has_rows() && self.clone().spare(Spare { does_chain_stay: false }).await? == 0
        {
            return Err(Error::unavailable("a release needs the room of the new chunks"));
        }
        let written = write(&self.uploads, FileId { job, number }, left).await?;
        failpoint("fold-after-chunk");
        Ok(Some(written))
    }
}

/// Adds to the `dead` rows of a `chunk` at some `place` those that the owners of the deletions know of. Each has been `sent` so many.
pub(crate) async fn ask_owners(
    node: &tessera_node::Node,
    (&Work { job, pass, ref owners }, sent): (&Work, &[u64]),
    (place, chunk): (u16, Arc<Chunk>),
    dead: &mut Dead,
) -> Result<(), Error> {
    let entries = in_background(move || pass.entries(&chunk, place, Action::Add)).await?;
    let due = owners.iter().zip(sent).zip(entries).filter(|((_, sent), it)| **sent > 0 && !it.0.is_empty());
    let asks = Vec::from_iter(due.map(|((&to, &sent), (additions, rows))| async move {
        let found = call(node, to, &Ask { job, pass: pass.number, sent, additions }).await?;
        Ok::<_, Error>(found.into_iter().map(move |position| rows[position as usize]))
    }));
    try_join_all(asks).await?.into_iter().flatten().for_each(|row| dead.insert(row));
    Ok(())
}

/// Gives a chunk its copies, and reads them back.
pub(super) async fn write(uploads: &Uploads, id: FileId, chunk: Chunk) -> Result<Remaining, Error> {
    let triples = chunk.triples.len() as u64;
    let content = in_background(move || chunk.encode()).await?;
    let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
    uploads.complete_copies(&mut file, content.into()).await?;
    uploads.read_back(vec![&mut file]).await?;
    Ok(Remaining::New(NewChunk { file, triples }))
}
