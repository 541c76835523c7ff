//! The rows of some edits, in portions whose memory is bounded by that of their chunks, however many rows share a term.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tessera_api::Slot;
use tessera_catalog::{Batch, Catalog, Chunk as Stored};
use tessera_node::{Error, Node};
use tessera_query::{Bases, Edit, EditedRow, Judged, RowTerms};
use tessera_rdf::{Action, Band, Chunk, graph_hash};
use tessera_writes::{Masks, Supplies, row_key};

use super::{Record, has_older_purged_masks};
use crate::ages::graphs_of;
use crate::batches::with_chunk;
use crate::versions::Versions;

/// So many small chunks are read at once, and a larger one alone.
const CHUNKS_AT_ONCE: usize = 16;
const SMALL_ROWS_MAX: u64 = 64;
const ROWS_AT_ONCE: usize = 8192;
/// A portion takes no further chunk once its terms have so many bytes.
const BYTES_AT_ONCE: usize = 8 << 20;

/// The masks that purges have left in a closure, and what its heads say to them.
#[derive(Default)]
pub(crate) struct PurgedMasks {
    masks: Arc<Masks>,
    supplies: Supplies,
}

impl PurgedMasks {
    /// Whether no later edit than a `batch` names the row of its `slot`. That is taken for granted if no masks have been looked up.
    pub fn has_last_word(&self, batch: &Batch, slot: &Slot) -> bool {
        self.masks.is_empty() || self.supplies.of(slot.key).is_some_and(|it| it.edited_at == batch.sequence)
    }

    /// A `row` with what these say of it.
    pub fn seen(&self, row: &EditedRow) -> EditedRow {
        let hidden = row.key.and_then(|key| self.supplies.of(key)).map(|it| (it.is_supplied, it.turned_at));
        EditedRow { hidden, ..row.clone() }
    }

    /// Those of a `batch` that have the last word, in the graphs with these `iris`.
    fn slots_of(&self, batch: &Batch, edit: &Arc<Edit>, iris: &HashMap<u64, Arc<str>>) -> Vec<EditedRow> {
        let row = |slot: &Slot| {
            let (terms, key) = (RowTerms::Hashed(iris.get(&slot.graph)?.clone(), slot.terms), Some(slot.key));
            Some(self.seen(&EditedRow {
                edit: edit.clone(),
                terms,
                adds: false,
                is_below_mask: false,
                key,
                hidden: None,
            }))
        };
        batch.source.traces.slots().filter(|it| self.has_last_word(batch, it)).filter_map(row).collect()
    }

    /// The rows of a `chunk` of an `edit`. A row that it deletes and then adds comes once.
    fn rows_of(&self, chunk: &Chunk, edit: &Arc<Edit>) -> Vec<EditedRow> {
        let terms =
            Vec::from_iter(chunk.terms.iter().map(|it| Arc::<str>::from(String::from_utf8_lossy(it))));
        let (hides, mut rows, mut linked) = (self.masks.hides_in(chunk), HashMap::new(), HashSet::new());
        for (action, graph, triples) in chunk.changes() {
            for &triple in triples {
                let key = || row_key(&chunk.graph_iri(graph), triple.map(|at| chunk.terms.get(at as usize)));
                rows.insert(triple, (action == Action::Add, hides(graph, triple).then(key)));
                linked.extend((action != Action::Add).then_some(triple[2]));
            }
        }
        let mut rows = Vec::from_iter(rows);
        // The masks come first, since they tell what a later addition has replaced.
        rows.sort_unstable_by_key(|(triple, (adds, _))| (*adds, *triple));
        let row = |(triple, (adds, key)): ([u32; 3], _)| {
            let (terms, is_below_mask) =
                (triple.map(|at| terms[at as usize].clone()), linked.contains(&triple[0]));
            self.seen(&EditedRow {
                edit: edit.clone(),
                terms: RowTerms::Text(terms),
                adds,
                is_below_mask,
                key,
                hidden: None,
            })
        };
        rows.into_iter().map(row).collect()
    }
}

/// Some rows, and for each the position of its batch.
pub(crate) type Portion = (Arc<[EditedRow]>, Vec<usize>);

/// The rows of one chunk, or the slots of one record, with their batch's position and the bytes of their terms.
type Found = (usize, usize, Vec<EditedRow>);

pub(crate) struct Rows<'a> {
    found: BoxStream<'a, Result<Found, Error>>,
    waiting: (usize, std::vec::IntoIter<EditedRow>),
}

impl<'a> Rows<'a> {
    /// Those of some `batches`, with their `purged` masks in some `graphs`.
    pub fn of(
        node: &'a Node,
        batches: &'a [Record],
        purged: &'a PurgedMasks,
        graphs: &BTreeSet<String>,
    ) -> Self {
        let has_slots = batches.iter().any(|it| it.1.source.traces.slots().next().is_some());
        let iris = graphs.iter().filter(|_| has_slots).map(|it| (graph_hash(it), Arc::<str>::from(&**it)));
        let iris = HashMap::<_, _>::from_iter(iris);
        let edits = Vec::from_iter(batches.iter().map(|(id, batch)| {
            let traces = &batch.source.traces;
            let has_lost_masks =
                has_older_purged_masks(batch) || traces.purged_masks() > traces.slots().count() as u64;
            Arc::new(Edit::new(id, batch.sequence, traces, has_lost_masks))
        }));
        let mut groups = Vec::<Vec<(usize, Option<Stored>)>>::new();
        for (at, (_, batch)) in batches.iter().enumerate() {
            let slots = batch.source.traces.slots().next().map(|_| None);
            for part in slots.into_iter().chain(batch.chunks.iter().copied().map(Some)) {
                let is_small =
                    |it: &(usize, Option<Stored>)| it.1.is_none_or(|chunk| chunk.triples <= SMALL_ROWS_MAX);
                match groups.last_mut().filter(|it| it.len() < CHUNKS_AT_ONCE && it.iter().all(is_small)) {
                    Some(group) => group.push((at, part)),
                    None => groups.push(vec![(at, part)]),
                }
            }
        }
        let shared = Arc::new((edits, iris));
        let read = move |(at, part): (usize, Option<Stored>)| {
            let shared = shared.clone();
            async move {
                let (edit, iris) = (&shared.0[at], &shared.1);
                let Some(stored) = part else {
                    return Ok((at, 0, purged.slots_of(&batches[at].1, edit, iris)));
                };
                let chunk = with_chunk(node, stored, |chunk| chunk).await?;
                Ok((at, chunk.terms.iter().map(<[u8]>::len).sum(), purged.rows_of(&chunk, edit)))
            }
        };
        let found = stream::iter(groups)
            .flat_map(move |it| stream::iter(it).map(read.clone()).buffered(CHUNKS_AT_ONCE).boxed());
        Self { found: found.boxed(), waiting: Default::default() }
    }

    pub async fn next(&mut self) -> Result<Option<Portion>, Error> {
        let (mut rows, mut owners, mut bytes) = (Vec::new(), Vec::new(), 0);
        loop {
            rows.extend(self.waiting.1.by_ref().take(ROWS_AT_ONCE - rows.len()));
            owners.resize(rows.len(), self.waiting.0);
            if rows.len() == ROWS_AT_ONCE || (bytes >= BYTES_AT_ONCE && !rows.is_empty()) {
                break;
            }
            let Some((at, more_bytes, more)) = self.found.next().await.transpose()? else { break };
            (self.waiting, bytes) = ((at, more.into_iter()), bytes + more_bytes);
        }
        Ok((!rows.is_empty()).then(|| (rows.into(), owners)))
    }
}

impl Versions {
    /// Those of the `closure` with this number.
    pub(crate) async fn purged_masks(
        &self,
        catalog: &Arc<Catalog>,
        closure: u64,
    ) -> Result<PurgedMasks, Error> {
        let (mut pages, mut supplies) =
            (self.node.pages(catalog.clone(), 0).held_by(closure), Supplies::default());
        let mut masking = Vec::new();
        while let Some(page) = pages.next().await? {
            for (id, batch) in page {
                if !masking.is_empty() && batch.band(&id) == Band::Reset {
                    graphs_of(&batch).for_each(|graph| supplies.end(graph));
                }
                supplies.take(batch.sequence, &batch.source.traces.masks, |_| true);
                masking.extend((batch.source.traces.purged_masks() > 0).then_some(batch));
            }
        }
        let records = masking.iter().flat_map(|it| &it.source.traces.masks).filter(|it| it.count() > 0);
        Ok(PurgedMasks { masks: Masks::shared(&Vec::from_iter(records)), supplies })
    }

    /// How some `edited` rows stand in the `closure` with this number.
    pub(crate) async fn judge(
        self: &Arc<Self>,
        catalog: &Catalog,
        closure: u64,
        edited: &Arc<[EditedRow]>,
        bases: &Arc<Bases>,
    ) -> Result<Vec<Judged>, Error> {
        let (edited, bases) = (edited.clone(), bases.clone());
        self.open_in(catalog, Some(closure))?.run(move |it| it.judge_edits(&edited, &bases)).await
    }
}

#[test]
fn rows_share_the_text_of_their_terms() {
    let mut chunk = tessera_rdf::ChunkBuilder::default();
    [b"<x:a>", b"<x:b>"]
        .into_iter()
        .for_each(|it| chunk.push(Action::Add, None, [it, b"<x:terms>", b"\"long\""]));
    let edit = Arc::new(Edit::new("edit", 1, &tessera_api::Traces::default(), false));
    let rows = PurgedMasks::default().rows_of(&chunk.finish(), &edit);
    let [RowTerms::Text(one), RowTerms::Text(other)] = [0, 1].map(|at| &rows[at].terms) else {
        panic!("{rows:?}")
    };
    assert!(Arc::ptr_eq(&one[2], &other[2]) && one[0] != other[0]);
}
