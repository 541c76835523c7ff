//! How many triples of each kind a release brings and takes. A row counts once however often it is stored, and not at all if it changes nothing.
//!
//! The hashes of the release's rows are sorted together with those of the head's batches that the latest version does not show. That
//! version is asked about the rows of a publisher's patch. Any other difference is known to add only what was absent.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tessera_api::{BatchKind, Source};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_node::priority::spawn_in_background;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};
use tessera_spill::HashSorter;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::origins::Batches;

const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const CHUNKS_AT_ONCE: usize = 4;
/// From the top, a record has 80 bits of a row's hash, the number of its kind, its step, and whether the row is there after that step.
const KIND_SHIFT: u32 = 20;
const HASH_SHIFT: u32 = 48;
/// The steps are the latest version, the batches that it does not show, and this.
const RELEASE: u32 = (1 << (KIND_SHIFT - 1)) - 1;

/// How many rows a chunk has, and what reads it.
type ReadChunk = (u64, Arc<dyn Fn() -> BoxFuture<'static, Result<Bytes, Error>> + Send + Sync>);

/// Gives the rows of a chunk that count.
type Counted = Box<dyn Fn(Chunk) -> Chunk + Send + Sync>;

/// A predicate, and if that is `rdf:type`, perhaps a class. Both are as N-Triples writes them.
type Kind = (String, Option<String>);

/// What a release does to its source's head.
#[derive(Default)]
pub struct Change {
    /// How many come, and how many go.
    pub rows: [u64; 2],
    pub(super) held: u64,
    /// The IRIs of those that the head has.
    pub(super) graphs: Vec<String>,
    /// Whether the head's first batches were left to the latest version.
    pub(super) is_shown: bool,
    pub(super) kinds: Vec<(Kind, Counts)>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    /// By how many the head has more than what is shown.
    pub waiting: i64,
    /// By how many the release has more than the head.
    pub gained: i64,
}

/// Turns rows into records.
struct Recorder {
    seed: u64,
    counted: Counted,
    kinds: Mutex<HashMap<Kind, u32>>,
}

impl Recorder {
    /// One for each row of the `chunk`, in order.
    fn records(&self, chunk: &Chunk, step: u32) -> Vec<u128> {
        let text = |at: u32| chunk.terms.get(at as usize);
        let hashes = Vec::from_iter(chunk.terms.iter().map(|it| xxh3_128_with_seed(it, self.seed)));
        let (mut kinds, mut records) = (HashMap::new(), Vec::with_capacity(chunk.triples.len()));
        for (action, graph, triples) in chunk.changes() {
            let graph = graph.map_or(0, |it| hashes[it as usize]).to_le_bytes();
            for &triple @ [_, predicate, object] in triples {
                let class = (text(predicate) == TYPE && text(object).starts_with(b"<")).then_some(object);
                let kind = *kinds.entry((predicate, class)).or_insert_with(|| {
                    let (own, mut all) =
                        (|at| String::from_utf8_lossy(text(at)).into_owned(), self.kinds.lock());
                    let next = all.len() as u32;
                    *all.entry((own(predicate), class.map(own))).or_insert(next)
                });
                let [s, p, o] = triple.map(|it| hashes[it as usize].to_le_bytes());
                let hash = xxh3_128_with_seed([graph, s, p, o].as_flattened(), self.seed);
                let tail =
                    u128::from(kind) << KIND_SHIFT | u128::from(step << 1 | u32::from(action == Action::Add));
                records.push(hash << HASH_SHIFT | tail);
            }
        }
        records
    }
}

/// Follows each row through its steps.
struct Replay {
    is_shown: bool,
    is_whole: bool,
    /// Its hash and kind, and whether it is there in the latest version, in the head and in the release.
    row: Option<(u128, [bool; 3])>,
    rows: [u64; 2],
    counts: Vec<Counts>,
}

impl Replay {
    fn take(&mut self, record: u128) {
        let (name, step, is_there) = (record >> KIND_SHIFT, (record >> 1) as u32 & RELEASE, record & 1 == 1);
        if self.row.is_some_and(|it| it.0 != name) {
            self.end_row();
        }
        let at_first = self.is_shown && is_there == (step == 0);
        let (_, [_, in_head, in_release]) = self.row.get_or_insert((name, [at_first; 3]));
        if step < RELEASE {
            *in_head = is_there;
        }
        *in_release = is_there && (step == RELEASE || !self.is_whole);
    }

    fn end_row(&mut self) {
        let Some((name, there)) = self.row.take() else { return };
        let [shown, in_head, in_release] = there.map(i64::from);
        let kind = name as usize & ((1 << (HASH_SHIFT - KIND_SHIFT)) - 1);
        self.counts.resize(self.counts.len().max(kind + 1), Counts::default());
        self.counts[kind].waiting += in_head - shown;
        self.counts[kind].gained += in_release - in_head;
        self.rows[usize::from(there[1])] += u64::from(in_head != in_release);
    }
}

/// How many of the first batches of a `head` the latest version shows.
pub(super) fn shown_of(catalog: &Catalog, head: &[(String, Arc<Batch>)]) -> usize {
    let Some((_, last)) = head.last() else { return 0 };
    let is_published = |version| (1..=catalog.latest().version).contains(&version);
    let is_withdrawing = catalog.inputs.batches().values().any(|it| {
        (it.source.kind, &it.source.graph) == (BatchKind::Replace, &last.source.graph)
            && is_published(it.version)
            && it.withdrawn.is_some_and(|it| !is_published(it))
    });
    head.iter().take_while(|it| !is_withdrawing && is_published(it.1.version)).count()
}

impl Batches {
    /// Those of a stored `batch`.
    pub fn chunks_of(&self, batch: &Batch) -> Vec<ReadChunk> {
        let chunks = batch.chunks.iter().map(|&chunk| -> ReadChunk {
            let node = self.versions.node.clone();
            let read = move || {
                let node = node.clone();
                async move { Ok(node.read_chunk(chunk).await?) }.boxed()
            };
            (chunk.triples, Arc::new(read))
        });
        chunks.collect()
    }

    /// For a `release` with these `chunks`, which come after the batches of the `head` or take their place. The `catalog` is as its draft sees it.
    pub async fn change_by(
        &self,
        catalog: &Catalog,
        (release, chunks): (&Source, Vec<ReadChunk>),
        head: &[(String, Arc<Batch>)],
        counted: Counted,
    ) -> Result<Change, Error> {
        let Some((_, last)) = head.last() else { return Ok(Change::default()) };
        let (node, is_whole) = (&self.versions.node, release.difference().is_none());
        let shown = if is_whole { 0 } else { shown_of(catalog, head) };
        let unshown = head[shown..]
            .iter()
            .zip(1..RELEASE)
            .map(|((_, it), step)| (step, &it.source, self.chunks_of(it)));
        let mut all = Vec::new();
        for (step, source, chunks) in unshown.chain([(RELEASE, release, chunks)]) {
            let is_asked = shown > 0 && source.is_patch_of_source();
            all.extend(chunks.into_iter().filter(|it| it.0 > 0).map(|chunk| (step, is_asked, chunk)));
        }

        let (bytes, room) = (
            all.iter().map(|it| 2 * 16 * it.2.0).sum::<u64>(),
            node.files.store.room_bytes().map_err(Error::unavailable)?,
        );
        let memory = node.config.memory().uploads / 4;
        let passes = bytes.div_ceil(memory.max(room / 2)).max(1);
        let recorder = Arc::new(Recorder { seed: fastrand::u64(..), counted, kinds: Mutex::default() });
        let mut replay =
            Replay { is_shown: shown > 0, is_whole, row: None, rows: [0; 2], counts: Vec::new() };
        for pass in 0..passes {
            let mut sorter = HashSorter::new(&node.config.data, memory as usize);
            let each =
                Vec::from_iter(all.iter().map(|it| self.records(catalog, recorder.clone(), it).boxed()));
            let mut each = stream::iter(each).buffer_unordered(CHUNKS_AT_ONCE);
            while let Some(records) = each.next().await {
                let mut records = records?;
                records.retain(|it| (it >> HASH_SHIFT) as u64 % passes == pass);
                let sort = spawn_in_background(move || sorter.extend(&records).map(|()| sorter));
                sorter = sort.await.map_err(Error::internal)?.map_err(Error::unavailable)?;
            }
            let count = spawn_in_background(move || {
                sorter.for_each_sorted(|records| {
                    records.iter().for_each(|it| replay.take(*it));
                    Ok(())
                })?;
                replay.end_row();
                std::io::Result::Ok(replay)
            });
            replay = count.await.map_err(Error::internal)?.map_err(Error::unavailable)?;
        }
        let kinds = Vec::from_iter(
            recorder.kinds.lock().drain().map(|(kind, at)| (kind, replay.counts[at as usize])),
        );
        let held = if shown > 0 {
            last.distinct_triples()
        } else {
            kinds.iter().map(|it| it.1.waiting as u64).sum()
        };
        let graphs = match last.source.released_graphs() {
            Some(graphs) => graphs.named.to_vec(),
            None => vec![release.graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()],
        };
        Ok(Change { rows: replay.rows, held, graphs, is_shown: shown > 0, kinds })
    }

    /// Those of one chunk. If it `is_asked` about, each row has a second one for the latest version.
    async fn records(
        &self,
        catalog: &Catalog,
        recorder: Arc<Recorder>,
        &(step, is_asked, (_, ref read)): &(u32, bool, ReadChunk),
    ) -> Result<Vec<u128>, Error> {
        let bytes = read().await?;
        let record = spawn_in_background(move || {
            Chunk::decode(&bytes).map(&recorder.counted).map(|it| (recorder.records(&it, step), it))
        });
        let (mut records, chunk) = record.await.map_err(Error::internal)?.map_err(Error::internal)?;
        if is_asked {
            let (reader, count) = (self.versions.open_in(catalog, None)?, records.len());
            reader.mark_heavy();
            records.extend_from_within(..);
            records[..count].iter_mut().for_each(|it| *it = *it >> KIND_SHIFT << KIND_SHIFT);
            reader
                .run(move |closure| closure.supplied(&chunk))
                .await?
                .into_iter()
                .for_each(|at| records[at] |= 1);
        }
        Ok(records)
    }
}
