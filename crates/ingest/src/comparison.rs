//! Compares an upload with the batch that was saved under its id, and has the same recorded hash.
//!
//! That hash has no key, so other content can be made to have it. Here the rows of both are hashed under a key that never
//! leaves this process. Of a batch that a purge has rewritten, the rows that are left must be among those that were sent.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_api::BatchKind;
use tessera_catalog::{Batch, FileId, Refusal};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Kind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::Uploads;
use crate::content_hash::ContentHash;

static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
const PRIME: u64 = (1 << 61) - 1;
/// Set in the hash of a row that clears a graph, and in no other.
const CLEARS: u64 = 1;
const CHUNKS_AT_ONCE: usize = 4;

/// The keyed hash of each row.
fn rows(chunk: &Chunk, kind: BatchKind) -> Vec<u64> {
    // A replacement is saved with other labels, and after a row that clears its graph.
    let is_replacement = kind == BatchKind::Replace;
    let hash =
        |term| KEY.hash_one(if is_replacement && Kind::of(term) == Kind::Blank { b"_:" } else { term });
    let (terms, mut rows) = (Vec::from_iter(chunk.terms.iter().map(hash)), Vec::new());
    for (action, graph, triples) in chunk.changes() {
        let operation = KEY.hash_one((action as u8, chunk.graph(graph)));
        if action == Action::Clear && !is_replacement {
            rows.push(operation | CLEARS);
        }
        let row =
            |triple: &[u32; 3]| KEY.hash_one((operation, triple.map(|term| terms[term as usize]))) & !CLEARS;
        rows.extend(triples.iter().map(row));
    }
    rows
}

/// The sum of the keyed hashes of some rows, modulo a prime. Those of a patch are weighted by their places.
#[derive(Clone, Copy)]
pub(crate) struct KeyedSum {
    sum: u64,
    /// What the next row is multiplied by.
    weight: u64,
}

impl KeyedSum {
    pub const EMPTY: Self = Self { sum: 0, weight: 1 };

    fn of(rows: &[u64], kind: BatchKind) -> Self {
        let weight = if kind == BatchKind::Patch { KEY.hash_one("place") } else { 1 };
        rows.iter().fold(Self::EMPTY, |before, &sum| before.followed_by(Self { sum, weight }))
    }

    #[inline]
    pub fn followed_by(self, later: Self) -> Self {
        let times = |other: u64| (u128::from(self.weight) * u128::from(other) % u128::from(PRIME)) as u64;
        Self { sum: (self.sum + times(later.sum)) % PRIME, weight: times(later.weight) }
    }
}

/// What is noted of the rows of an upload, in case that it turns out to be a repeat.
pub(crate) struct SentRows {
    kind: BatchKind,
    /// Each row's hash, if the saved batch is from before a purge and there is room for them.
    each: Option<(Mutex<Vec<u64>>, OwnedSemaphorePermit)>,
    /// Set once all have come.
    pub whole: Mutex<Option<ContentHash>>,
}

impl SentRows {
    /// `memory` is in KiB.
    pub fn new(kind: BatchKind, saved: Option<&Batch>, memory: &Arc<Semaphore>) -> Self {
        let each = saved.filter(|saved| saved.purged.is_some()).and_then(|saved| {
            let count = ContentHash::triples_in(saved.content_hash);
            let room = memory.clone().try_acquire_many_owned(count.div_ceil(128).try_into().ok()?).ok()?;
            Some((Mutex::new(Vec::with_capacity(count as usize)), room))
        });
        Self { kind, each, whole: Mutex::default() }
    }

    pub fn note(&self, chunk: &Chunk) -> KeyedSum {
        let rows = rows(chunk, self.kind);
        let sum = KeyedSum::of(&rows, self.kind);
        if let Some((each, _)) = &self.each {
            let mut each = each.lock();
            // An upload with more triples has another recorded hash too.
            let room = each.capacity() - each.len();
            each.extend(rows.into_iter().filter(|row| row & CLEARS == 0).take(room));
        }
        sum
    }
}

impl Uploads {
    /// Refuses the upload unless it has the rows of the saved batch `id`.
    pub(crate) async fn compare(&self, id: &str, sent: &SentRows) -> Result<(), Error> {
        let catalog = self.node.catalog().await?;
        let saved = catalog.batch(id)?;
        let whole = sent.whole.lock().ok_or_else(|| Error::internal("an upload was not hashed"))?;
        let saved_rows = futures::stream::iter(Vec::from_iter(saved.chunks.iter().map(|chunk| chunk.file)))
            .map(|file| self.saved_rows(file, sent.kind))
            .buffered(CHUNKS_AT_ONCE);
        let has_all_triples = saved.chunks.iter().map(|chunk| chunk.triples).sum::<u64>() == whole.triples();
        let is_same = if has_all_triples && (saved.purged.is_none() || sent.kind != BatchKind::Patch) {
            let add =
                async |sum: KeyedSum, rows: Vec<u64>| Ok(sum.followed_by(KeyedSum::of(&rows, sent.kind)));
            saved_rows.try_fold(KeyedSum::EMPTY, add).await?.sum == whole.keyed.sum
        } else if let Some((each, _)) = &sent.each {
            let mut each = std::mem::take(&mut *each.lock());
            let sort = move || {
                each.sort_unstable();
                each
            };
            let each = spawn_blocking(sort).await.map_err(Error::internal)?;
            let was_sent = |row: &u64| row & CLEARS != 0 || each.binary_search(row).is_ok();
            saved_rows.try_all(|rows| std::future::ready(rows.iter().all(was_sent))).await?
        } else {
            true
        };
        if is_same { Ok(()) } else { Err(Refusal::Conflict(id.to_owned()).into()) }
    }

    async fn saved_rows(&self, file: FileId, kind: BatchKind) -> Result<Vec<u64>, Error> {
        // A task of its own, so that it never holds its turns while it waits to be polled.
        let (node, pieces, cores) = (self.node.clone(), self.pieces.clone(), self.cores.clone());
        let read = async move {
            let _place = pieces.acquire_owned().await.map_err(Error::internal)?;
            let bytes = node.read_file(file).await.map_err(Error::unavailable)?;
            let core = cores.acquire_owned().await.map_err(Error::internal)?;
            let hash = move || {
                let _core = core;
                Ok(rows(&Chunk::decode(&bytes).map_err(Error::internal)?, kind))
            };
            spawn_blocking(hash).await.map_err(Error::internal)?
        };
        AbortOnDropHandle::new(tokio::spawn(read)).await.map_err(Error::internal)?
    }
}
