//! A node's part in rewriting the batches of a purge: it finds the dead rows of the chunks that it holds, and writes what is left.
//!
//! The deletions of releases are many, and have [owners](crate::fold) as in a fold. All other removals, and the masks, are told to every node.
//! A node that has restarted has forgotten those, and so fails the rewrite.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::HashedMasks;
use tessera_catalog::{FileId, JobId, NewChunk, NewFile};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tessera_node::priority::spawn_in_background;
use tessera_peer::Call;
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder};
use tessera_writes::{Masks, Removals};

use crate::Uploads;
use crate::fold::{Dead, Work, ask_owners};

const FORGET_EVERY: Duration = Duration::from_secs(2);

/// Tells a node what one pass takes out.
#[derive(Serialize, Deserialize)]
pub(super) struct Brief {
    pub work: Work,
    /// How many deletions each owner has been sent.
    pub sent: Vec<u64>,
    pub removals: Removals,
    pub masks: Vec<HashedMasks>,
    pub is_last: bool,
}

/// Finds the dead rows of a chunk. In the last pass, it writes the others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sift {
    /// That of its new file.
    pub id: FileId,
    pub pass: u32,
    pub stored: tessera_catalog::Chunk,
    /// Its number among all chunks.
    pub position: u32,
    pub band: Band,
    /// The place of its batch among the releases whose deletions have owners, if any of those may undo its rows.
    pub place: Option<u16>,
}

/// What the last pass leaves of a chunk.
#[derive(Serialize, Deserialize)]
pub(super) enum Left {
    Nothing,
    Whole,
    New(NewChunk),
    /// So many rows, which are to be packed.
    Small(u64, Bytes),
}

impl Call for Brief {
    const NAME: &'static str = "purge.brief";
    type Reply = Result<(), String>;
}

impl Call for Sift {
    const NAME: &'static str = "purge.sift";
    type Reply = Result<Left, String>;
}

struct Memory {
    brief: Arc<(Brief, Masks)>,
    /// By the position of each chunk: how many passes it has had, and what they have found.
    dead: HashMap<u32, (u32, Dead)>,
}

struct Holder {
    uploads: Arc<Uploads>,
    jobs: Mutex<HashMap<JobId, Memory>>,
}

pub(crate) fn start(uploads: &Arc<Uploads>) {
    let (node, holder) =
        (&uploads.node, Arc::new(Holder { uploads: uploads.clone(), jobs: Mutex::default() }));
    node.answer(&holder, Holder::brief);
    node.answer(&holder, Holder::sift);
    node.spawn("forgetting purges", async move {
        loop {
            tokio::time::sleep(FORGET_EVERY).await;
            holder.jobs.lock().retain(|job, _| !holder.uploads.node.consensus.local().is_closed(*job));
        }
    });
}

impl Holder {
    async fn brief(self: Arc<Self>, brief: Brief) -> Result<(), Error> {
        let (job, mut masks) = (brief.work.job, Masks::default());
        let unpack = move || {
            brief.masks.iter().for_each(|it| masks.add(it));
            Arc::new((brief, masks))
        };
        let brief = spawn_in_background(unpack).await.map_err(Error::internal)?;
        let mut jobs = self.jobs.lock();
        let dead = jobs.remove(&job).map(|it| it.dead).unwrap_or_default();
        jobs.insert(job, Memory { brief, dead });
        Ok(())
    }

    fn recall(&self, sift: &Sift) -> Option<(Arc<(Brief, Masks)>, Dead)> {
        let mut jobs = self.jobs.lock();
        let memory = jobs.get_mut(&sift.id.job).filter(|it| it.brief.0.work.pass.number == sift.pass)?;
        let (passes, dead) = memory.dead.remove(&sift.position).unwrap_or_default();
        (passes == sift.pass).then(|| (memory.brief.clone(), dead))
    }

    async fn sift(self: Arc<Self>, sift: Sift) -> Result<Left, Error> {
        let (briefed, mut dead) =
            self.recall(&sift).ok_or_else(|| Error::unavailable("a node has forgotten its part"))?;
        let (Sift { id, stored, position, band, .. }, node) = (sift, &self.uploads.node);
        let (bytes, own) = (node.read_chunk(stored).await?, briefed.clone());
        let find = move || {
            let (chunk, (brief, masks)) = (Chunk::decode(&bytes).map_err(Error::internal)?, &*own);
            brief.removals.for_each_undone(position, band, &chunk, |row| dead.insert(row));
            if band == Band::Release && !masks.is_empty() {
                let (hides, rows) = (masks.hides_in(&chunk), chunk.changes());
                let rows = rows.flat_map(|(_, graph, triples)| triples.iter().map(move |it| (graph, *it)));
                (0..)
                    .zip(rows)
                    .filter(|(_, (graph, it))| hides(*graph, *it))
                    .for_each(|(row, _)| dead.insert(row));
            }
            Ok::<_, Error>((Arc::new(chunk), dead))
        };
        let ((chunk, mut dead), brief) =
            (spawn_in_background(find).await.map_err(Error::internal)??, &briefed.0);
        if let Some(place) = sift.place.filter(|_| brief.sent.iter().any(|it| *it > 0)) {
            ask_owners(node, (&brief.work, &brief.sent), (place, chunk.clone()), &mut dead).await?;
        }
        if !brief.is_last {
            self.jobs.lock().get_mut(&id.job).map(|it| it.dead.insert(position, (sift.pass + 1, dead)));
            return Ok(Left::Whole);
        }
        let write = move || {
            (!dead.is_empty() || !only_adds_its_terms(&chunk)).then(|| {
                let mut left = ChunkBuilder::default();
                dead.copy_living(&chunk, &mut left);
                Some(left.finish())
                    .filter(|it| !it.is_empty())
                    .map(|it| (it.triples.len() as u64, it.encode()))
            })
        };
        Ok(match spawn_in_background(write).await.map_err(Error::internal)? {
            None => Left::Whole,
            Some(None) => Left::Nothing,
            Some(Some((triples, content))) if stored.part.is_some() => Left::Small(triples, content.into()),
            Some(Some((triples, content))) => {
                let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
                self.uploads.complete_copies(&mut file, content.into()).await?;
                failpoint("purge-after-chunk");
                Left::New(NewChunk { file, triples })
            }
        })
    }
}

/// Whether a chunk has only additions, and no term that none of them has.
fn only_adds_its_terms(chunk: &Chunk) -> bool {
    let mut is_used = vec![false; chunk.terms.len()];
    let graphs = chunk.changes().filter(|it| !it.2.is_empty()).filter_map(|it| it.1);
    chunk.triples.as_flattened().iter().copied().chain(graphs).for_each(|at| is_used[at as usize] = true);
    chunk.changes().all(|it| it.0 == Action::Add) && !is_used.contains(&false)
}
