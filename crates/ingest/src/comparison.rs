//! Compares an upload with the batch that was saved under its id, and has the same recorded hash.
//!
//! That hash has no key, so other content can be made to have it. So a batch's record also has a hash under a key that no
//! sender knows. Where it lacks one with the upload's key, the saved chunks are read: for a batch of 0.2, and one that was
//! saved while the upload came. If a purge has rewritten those, the rows that are left must be among those that were sent.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_api::{BatchKind, KeyedHash};
use tessera_catalog::{Batch, FileId, Refusal};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Kind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::Uploads;
use crate::content_hash::ContentHash;

const PRIME: u64 = (1 << 61) - 1;
/// Set in the hash of a row that clears a graph, and in no other.
const CLEARS: u64 = 1;
const CHUNKS_AT_ONCE: usize = 4;

/// A replacement is saved with other labels than it was sent with, so as saved all its blank nodes count as one.
#[derive(Clone, Copy, PartialEq)]
enum Labels {
    AsSent,
    AsSaved,
}

/// Records depend on its hashes, so they must never change.
#[derive(Clone, Copy)]
struct RowHasher {
    key: u128,
    kind: BatchKind,
}

impl RowHasher {
    #[inline]
    #[expect(deprecated, reason = "the other hashers of std may change from one release to the next")]
    fn hash(self, bytes: &[u8]) -> u64 {
        let mut hasher = std::hash::SipHasher::new_with_keys(self.key as u64, (self.key >> 64) as u64);
        hasher.write(bytes);
        hasher.finish()
    }

    fn rows(self, chunk: &Chunk, labels: Labels) -> Vec<u64> {
        let is_replacement = self.kind == BatchKind::Replace;
        let is_relabelled = is_replacement && labels == Labels::AsSaved;
        let hash =
            |term| self.hash(if is_relabelled && Kind::of(term) == Kind::Blank { b"_:" } else { term });
        let (terms, mut rows) = (Vec::from_iter(chunk.terms.iter().map(hash)), Vec::new());
        for (action, graph, triples) in chunk.changes() {
            let operation = self.hash(&[&[action as u8], chunk.graph(graph).unwrap_or_default()].concat());
            // A replacement is saved after such a row, and not sent with it.
            if action == Action::Clear && !is_replacement {
                rows.push(operation | CLEARS);
            }
            rows.extend(triples.iter().map(|triple| {
                let [subject, predicate, object] = triple.map(|term| terms[term as usize]);
                self.hash([operation, subject, predicate, object].map(u64::to_le_bytes).as_flattened())
                    & !CLEARS
            }));
        }
        rows
    }

    fn sum(self, rows: &[u64]) -> KeyedSum {
        let weight = if self.kind == BatchKind::Patch { self.hash(b"place") } else { 1 };
        rows.iter().fold(KeyedSum::EMPTY, |before, &sum| before.followed_by(KeyedSum { sum, weight }))
    }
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

    #[inline]
    pub fn followed_by(self, later: Self) -> Self {
        let times = |other: u64| (u128::from(self.weight) * u128::from(other) % u128::from(PRIME)) as u64;
        Self { sum: (self.sum + times(later.sum)) % PRIME, weight: times(later.weight) }
    }
}

/// What is noted of the rows of an upload, for its record, and in case that it turns out to be a repeat.
pub(crate) struct SentRows {
    hasher: RowHasher,
    /// Each row's hash, if the saved batch is from 0.2 and from before a purge, and there is room for them.
    each: Option<(Mutex<Vec<u64>>, OwnedSemaphorePermit)>,
    /// Of a replacement, with the labels as saved.
    relabelled: Mutex<KeyedSum>,
    /// Set once all have come.
    pub whole: Mutex<Option<ContentHash>>,
}

impl SentRows {
    /// `memory` is in KiB.
    pub fn new(kind: BatchKind, saved: Option<&Batch>, memory: &Arc<Semaphore>) -> Self {
        let recorded = saved.and_then(|saved| saved.source.traces.keyed_hash);
        let random = || u128::from(RandomState::new().hash_one(()));
        let key = recorded.map_or_else(|| random() << 64 | random(), |it| u128::from_le_bytes(it.key));
        let each = saved.filter(|saved| saved.purged.is_some() && recorded.is_none()).and_then(|saved| {
            let count = ContentHash::triples_in(saved.content_hash);
            let room = memory.clone().try_acquire_many_owned(count.div_ceil(128).try_into().ok()?).ok()?;
            Some((Mutex::new(Vec::with_capacity(count as usize)), room))
        });
        Self {
            hasher: RowHasher { key, kind },
            each,
            relabelled: KeyedSum::EMPTY.into(),
            whole: Mutex::default(),
        }
    }

    pub fn note(&self, chunk: &Chunk) -> KeyedSum {
        let (hasher, mut rows) = (self.hasher, self.hasher.rows(chunk, Labels::AsSent));
        let sum = hasher.sum(&rows);
        if hasher.kind == BatchKind::Replace {
            if chunk.terms.iter().any(|term| Kind::of(term) == Kind::Blank) {
                rows = hasher.rows(chunk, Labels::AsSaved);
            }
            let (sum, mut relabelled) = (hasher.sum(&rows), self.relabelled.lock());
            *relabelled = relabelled.followed_by(sum);
        }
        if let Some((each, _)) = &self.each {
            let mut each = each.lock();
            // An upload with more triples has another recorded hash too.
            let room = each.capacity() - each.len();
            each.extend(rows.into_iter().filter(|row| row & CLEARS == 0).take(room));
        }
        sum
    }

    /// For the record of an upload whose rows have the hash `whole`.
    pub fn keyed_hash(&self, whole: ContentHash) -> KeyedHash {
        KeyedHash { key: self.hasher.key.to_le_bytes(), sum: whole.keyed.sum.to_le_bytes() }
    }
}

impl Uploads {
    /// Refuses the upload unless it has the `graph` and the rows of the saved batch `id`.
    pub(crate) async fn compare(&self, id: &str, graph: Option<&str>, sent: &SentRows) -> Result<(), Error> {
        let catalog = self.node.catalog().await?;
        let saved = catalog.batch(id)?;
        let is_same = saved.source.graph.as_deref() == graph && self.has_rows(saved, sent).await?;
        if is_same { Ok(()) } else { Err(Refusal::Conflict(id.to_owned()).into()) }
    }

    async fn has_rows(&self, saved: &Batch, sent: &SentRows) -> Result<bool, Error> {
        let whole = sent.whole.lock().ok_or_else(|| Error::internal("an upload was not hashed"))?;
        let (hasher, ours) = (sent.hasher, sent.keyed_hash(whole));
        let sum =
            if hasher.kind == BatchKind::Replace { sent.relabelled.lock().sum } else { whole.keyed.sum };
        let has_all_triples = saved.chunks.iter().map(|chunk| chunk.triples).sum::<u64>() == whole.triples();
        let has_all_rows =
            has_all_triples && (saved.purged_in().is_none() || hasher.kind != BatchKind::Patch);
        match saved.source.traces.keyed_hash {
            Some(theirs) if theirs.key == ours.key => return Ok(theirs == ours),
            // The chunks do not tell all, and the next try has the right key.
            Some(_) if !has_all_rows || sum != whole.keyed.sum => {
                return Err(Error::unavailable(
                    "another upload has just been saved under this id: send it again",
                ));
            }
            _ => {}
        }
        let saved_rows = futures::stream::iter(Vec::from_iter(saved.chunks.iter().map(|chunk| chunk.file)))
            .map(|file| self.saved_rows(file, hasher))
            .buffered(CHUNKS_AT_ONCE);
        if has_all_rows {
            let add =
                async |sum: KeyedSum, rows: Vec<u64>| Ok::<_, Error>(sum.followed_by(hasher.sum(&rows)));
            return Ok(saved_rows.try_fold(KeyedSum::EMPTY, add).await?.sum == sum);
        }
        let Some((each, _)) = &sent.each else { return Ok(true) };
        let mut each = std::mem::take(&mut *each.lock());
        let sort = move || {
            each.sort_unstable();
            each
        };
        let each = spawn_blocking(sort).await.map_err(Error::internal)?;
        let was_sent = |row: &u64| row & CLEARS != 0 || each.binary_search(row).is_ok();
        saved_rows.try_all(|rows| std::future::ready(rows.iter().all(was_sent))).await
    }

    async fn saved_rows(&self, file: FileId, hasher: RowHasher) -> Result<Vec<u64>, Error> {
        // A task of its own, so that it never holds its turns while it waits to be polled.
        let (node, pieces, cores) = (self.node.clone(), self.pieces.clone(), self.cores.clone());
        let read = async move {
            let _place = pieces.acquire_owned().await.map_err(Error::internal)?;
            let bytes = node.read_file(file).await.map_err(Error::unavailable)?;
            let core = cores.acquire_owned().await.map_err(Error::internal)?;
            let hash = move || {
                let _core = core;
                Ok(hasher.rows(&Chunk::decode(&bytes).map_err(Error::internal)?, Labels::AsSaved))
            };
            spawn_blocking(hash).await.map_err(Error::internal)?
        };
        AbortOnDropHandle::new(tokio::spawn(read)).await.map_err(Error::internal)?
    }
}

#[test]
fn recorded_sums_never_change() {
    let text = "A <e:s> <e:p> <e:o> .\nD <e:s> <e:p> \"text\" <e:g> .\n";
    let chunk = tessera_rdf::parse_document(text, tessera_rdf::Format::Patch).unwrap();
    let hasher = RowHasher { key: 1 << 64 | 2, kind: BatchKind::Patch };
    assert_eq!(hasher.sum(&hasher.rows(&chunk, Labels::AsSent)).sum, 887_391_902_642_437_010);
}
