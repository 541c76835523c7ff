//! Compares an upload with the batch that was saved under its id, and has the same recorded hash.
//!
//! That hash has no key, so other content can be made to have it. So a batch's record also has a hash under a key that no
//! sender knows. Where it lacks one with the upload's key, the saved chunks are read: for a batch of 0.2, and one that was
//! saved while the upload came. A replacement was saved with other labels than it was sent with, so each of its blank nodes
//! must have a match with the same rows. The upload is refused if that leaves a doubt: a purge has taken rows out, or blank nodes are linked.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_api::{BatchKind, KeyedHash};
use tessera_catalog::{Batch, Refusal};
use tessera_node::Error;
use tessera_rdf::{Chunk, Kind};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::Uploads;
use crate::content_hash::ContentHash;
use crate::distinct::Distinct;
use crate::siphash::SipHash;
use crate::sums::Sums;
use crate::upload::UploadState;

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

/// Whether the blank nodes of a repeat are compared one by one, as in a replacement of 0.2.
fn are_nodes_compared(saved: &Batch) -> bool {
    saved.source.traces.keyed_hash.is_none() && saved.source.kind == BatchKind::Replace
}

/// Whether the chunks of a batch hold all that it was sent with.
pub(crate) fn has_all_rows(saved: &Batch) -> bool {
    saved.chunks.iter().map(|chunk| chunk.triples).sum::<u64>() == saved.triples_hashed()
        && (saved.purged_in().is_none() || saved.source.kind != BatchKind::Patch)
}

/// Records depend on its hashes, so they must never change.
#[derive(Clone, Copy)]
struct RowHasher {
    key: u128,
    kind: BatchKind,
}

impl RowHasher {
    fn hash(self, bytes: &[u8]) -> u64 {
        SipHash(self.key).of(bytes)
    }

    fn rows(self, chunk: &Chunk, labels: Labels) -> Vec<u64> {
        let is_replacement = self.kind == BatchKind::Replace;
        let is_relabelled = is_replacement && labels == Labels::AsSaved;
        let text = |term| if is_relabelled && Kind::of(term) == Kind::Blank { b"_:" } else { term };
        let terms = SipHash(self.key).of_each(chunk.terms.iter().map(text));
        let mut rows = Vec::with_capacity(chunk.triples.len() + 8);
        for (action, graph, triples) in chunk.changes() {
            let operation =
                self.hash(&[&[action.code_in_hashes()], chunk.graph(graph).unwrap_or_default()].concat());
            // A replacement is saved after such a row, and not sent with it.
            if action.empties() && !is_replacement {
                rows.push(operation | CLEARS);
            }
            let first = rows.len();
            SipHash(self.key).of_rows(operation, triples, &terms, &mut rows);
            rows[first..].iter_mut().for_each(|row| *row &= !CLEARS);
        }
        rows
    }

    /// The keys and values for the [`Sums`] of a chunk whose `rows` are these, with the labels as saved.
    fn entries(self, chunk: &Chunk, rows: &[u64]) -> Vec<[u64; 2]> {
        let triples = rows.iter().copied().filter(|row| row & CLEARS == 0);
        let node = |term| (Kind::of(term) == Kind::Blank).then(|| self.hash(term));
        let (nodes, mut entries) = (Vec::from_iter(chunk.terms.iter().map(node)), Vec::new());
        for (row, triple) in triples.zip(chunk.changes().flat_map(|(.., triples)| triples)) {
            for (place, term) in (0..).zip(triple) {
                let value = || self.hash([row, place].map(u64::to_le_bytes).as_flattened());
                entries.extend(nodes[*term as usize].map(|node| [node, value()]));
            }
        }
        entries
    }

    fn agree(self, sent: &mut Sums, saved: &mut Sums) -> io::Result<bool> {
        let add = |total: u64, sum: u64| total.wrapping_add(self.hash(&sum.to_le_bytes()));
        Ok(sent.fold(add)? == saved.fold(add)?)
    }

    fn sum(self, rows: &[u64]) -> KeyedSum {
        if self.kind != BatchKind::Patch {
            return KeyedSum { sum: reduced(rows.iter().map(|&row| u128::from(row)).sum()), weight: 1 };
        }
        let weight = self.hash(b"place");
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
        let times = |other: u64| reduced(u128::from(self.weight) * u128::from(other));
        Self { sum: (self.sum + times(later.sum)) % PRIME, weight: times(later.weight) }
    }
}

/// `number` modulo the prime, without a division: 2^61 is 1 there.
#[inline]
fn reduced(number: u128) -> u64 {
    ((number as u64 & PRIME) + ((number >> 61) as u64 & PRIME) + (number >> 122) as u64) % PRIME
}

/// What is noted of the rows of an upload, for its record, and in case that it turns out to be a repeat.
pub(crate) struct SentRows {
    hasher: RowHasher,
    /// What it says of each blank node, if those are compared.
    nodes: Option<Arc<Mutex<Sums>>>,
    /// Whether any two of those are linked.
    has_links: AtomicBool,
    /// Of a replacement, with the labels as saved.
    relabelled: Mutex<KeyedSum>,
    /// Of a replacement.
    pub distinct: Mutex<Distinct>,
    /// Set once all have come.
    pub whole: Mutex<Option<ContentHash>>,
}

impl SentRows {
    /// What does not fit in memory goes to `scratch`.
    pub fn new(kind: BatchKind, saved: Option<&Batch>, scratch: &Path) -> Self {
        let recorded = saved.and_then(|saved| saved.source.traces.keyed_hash);
        let random = || u128::from(RandomState::new().hash_one(()));
        let key = recorded.map_or_else(|| random() << 64 | random(), |it| u128::from_le_bytes(it.key));
        let nodes = saved.is_some_and(are_nodes_compared).then(|| Arc::new(Sums::new(scratch).into()));
        Self {
            hasher: RowHasher { key, kind },
            nodes,
            has_links: AtomicBool::new(false),
            relabelled: KeyedSum::EMPTY.into(),
            distinct: Mutex::default(),
            whole: Mutex::default(),
        }
    }

    pub fn note(&self, chunk: &Chunk) -> Result<KeyedSum, Error> {
        let (hasher, mut rows) = (self.hasher, self.hasher.rows(chunk, Labels::AsSent));
        let sum = hasher.sum(&rows);
        if hasher.kind == BatchKind::Replace {
            self.distinct.lock().add(&rows);
            if chunk.terms.iter().any(|term| Kind::of(term) == Kind::Blank) {
                rows = hasher.rows(chunk, Labels::AsSaved);
            }
            let (sum, mut relabelled) = (hasher.sum(&rows), self.relabelled.lock());
            *relabelled = relabelled.followed_by(sum);
        }
        if let Some(sums) = &self.nodes {
            let is_link =
                |[subject, _, object]: [&[u8]; 3]| [subject, object].map(Kind::of) == [Kind::Blank; 2];
            self.has_links.fetch_or(chunk.iter().any(is_link), Relaxed);
            let entries = hasher.entries(chunk, &rows);
            sums.lock().add(entries).map_err(cannot_compare)?;
        }
        Ok(sum)
    }

    /// Whether a replacement whose rows have the hash `whole` has any.
    pub fn has_blank_nodes(&self, whole: ContentHash) -> bool {
        self.relabelled.lock().sum != whole.keyed.sum
    }

    /// For the record of an upload whose rows have the hash `whole`.
    pub fn keyed_hash(&self, whole: ContentHash) -> KeyedHash {
        KeyedHash { key: self.hasher.key.to_le_bytes(), sum: whole.keyed.sum.to_le_bytes() }
    }
}

impl Uploads {
    /// Refuses the upload unless it has the `graph` and the rows of the saved batch `id`.
    pub(crate) async fn compare(
        &self,
        id: &str,
        graph: Option<&str>,
        state: &UploadState,
    ) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?;
        let (saved, sent) = (catalog.batch_in(state.draft.as_deref(), id)?, &state.sent);
        let is_same = saved.source.graph.as_deref() == graph && self.has_rows(saved, sent).await?;
        if is_same { Ok(()) } else { Err(Refusal::Conflict(id.to_owned()).into()) }
    }

    async fn has_rows(&self, saved: &Batch, sent: &SentRows) -> Result<bool, Error> {
        let whole = sent.whole.lock().ok_or_else(|| Error::internal("an upload was not hashed"))?;
        let (hasher, ours) = (sent.hasher, sent.keyed_hash(whole));
        let sum =
            if hasher.kind == BatchKind::Replace { sent.relabelled.lock().sum } else { whole.keyed.sum };
        let has_all_rows = has_all_rows(saved);
        match saved.source.traces.keyed_hash {
            Some(theirs) if theirs.key == ours.key => return Ok(theirs == ours),
            // The chunks do not tell all, and the next try has the right key.
            Some(_) if !has_all_rows || sum != whole.keyed.sum => {
                return Err(Error::unavailable(
                    "a batch with this id has just been saved or purged: send it again",
                ));
            }
            None if !has_all_rows || sent.has_links.load(Relaxed) => {
                return Err(Error::Conflict("nothing was saved: release 0.2 saved a batch with this id, and kept too little of it to tell whether this is the same. \
                     If it is, do not send it again. If not, give it a new id".into()));
            }
            _ => {}
        }
        if sent.nodes.is_some() != are_nodes_compared(saved) {
            return Err(Error::unavailable("the batch has just been purged or restored: send it again"));
        }
        let scratch = &self.node.config.data;
        let nodes = sent.nodes.as_ref().map(|_| Arc::new(Mutex::new(Sums::new(scratch))));
        let saved_sum = futures::stream::iter(saved.chunks.clone())
            .map(|chunk| self.note_saved(chunk, hasher, nodes.clone()))
            .buffered(CHUNKS_AT_ONCE)
            .try_fold(KeyedSum::EMPTY, async |sum, later| Ok(sum.followed_by(later)))
            .await?;
        if saved_sum.sum != sum {
            return Ok(false);
        }
        let Some((sent, saved)) = sent.nodes.clone().zip(nodes) else { return Ok(true) };
        let core = self.cores.clone().acquire_owned().await.map_err(Error::internal)?;
        let agree = move || {
            let _core = core;
            hasher.agree(&mut sent.lock(), &mut saved.lock()).map_err(cannot_compare)
        };
        spawn_blocking(agree).await.map_err(Error::internal)?
    }

    async fn note_saved(
        &self,
        stored: tessera_catalog::Chunk,
        hasher: RowHasher,
        nodes: Option<Arc<Mutex<Sums>>>,
    ) -> Result<KeyedSum, Error> {
        // A task of its own, so that it never holds its turns while it waits to be polled.
        let (node, pieces, cores) = (self.node.clone(), self.pieces.clone(), self.cores.clone());
        let read = async move {
            let _place = pieces.acquire_owned().await.map_err(Error::internal)?;
            let bytes = node.read_chunk(stored).await.map_err(Error::unavailable)?;
            let core = cores.acquire_owned().await.map_err(Error::internal)?;
            let hash = move || {
                let _core = core;
                let chunk = Chunk::decode(&bytes).map_err(Error::internal)?;
                let rows = hasher.rows(&chunk, Labels::AsSaved);
                if let Some(sums) = nodes {
                    let entries = hasher.entries(&chunk, &rows);
                    sums.lock().add(entries).map_err(cannot_compare)?;
                }
                Ok(hasher.sum(&rows))
            };
            spawn_blocking(hash).await.map_err(Error::internal)?
        };
        AbortOnDropHandle::new(tokio::spawn(read)).await.map_err(Error::internal)?
    }
}

fn cannot_compare(error: io::Error) -> Error {
    Error::unavailable(format!("cannot compare the upload with the batch that was saved: {error}"))
}

#[test]
fn recorded_sums_never_change() {
    let text = "A <e:s> <e:p> <e:o> .\nD <e:s> <e:p> \"text\" <e:g> .\n";
    let chunk = tessera_rdf::parse_document(text, tessera_rdf::Format::Patch).unwrap();
    let hasher = RowHasher { key: 1 << 64 | 2, kind: BatchKind::Patch };
    assert_eq!(hasher.sum(&hasher.rows(&chunk, Labels::AsSent)).sum, 887_391_902_642_437_010);
    let text = String::from_iter((0..50).map(|n| format!("<e:s{n}> <e:p> \"{}\" .\n", "o".repeat(n))));
    let chunk = tessera_rdf::parse_document(text, tessera_rdf::Format::NTriples).unwrap();
    let hasher = RowHasher { kind: BatchKind::Add, ..hasher };
    assert_eq!(hasher.sum(&hasher.rows(&chunk, Labels::AsSent)).sum, 507_752_633_286_083_929);
}
