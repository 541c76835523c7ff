//! Keeps the [`Memory`] of a source's corrected structures in the records of its edits and releases, so that whatever carries those carries it.
//!
//! An edit [adds](crate::corrections) those that it corrects, unless they are too many or no closure has them yet.
//! A purge adds the structures from which it is about to erase a masked row. A [comparison](crate::release) adds those that its release lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_api::{GraphPatterns, HashedMasks};
use tessera_catalog::{Catalog, Chunk as Stored};
use tessera_difference::{Forms, Labels, Memory, scopes, structures};
use tessera_node::Error;
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder, graph_hash};
use tessera_writes::{Masks, Sources};
use tokio::task::spawn_blocking;

use crate::blocking::stopping_term;
use crate::masks::Place;
use crate::seeking::{find, terms_in};
use crate::{Filter, Uploads};

const CHUNKS_AT_ONCE: usize = 16;

/// That for the next release of a `graph`, which perhaps `resets` its edits. What a purge has found in the head counts first, since an
/// erasure may have changed a structure since its edit. So a purge looks at what is remembered without the `edits`.
/// What the filter has just `left` of some structures counts before either.
pub(crate) fn memory_of(
    sources: &Sources,
    graph: &str,
    (resets, edits): (bool, bool),
    left: &[Chunk],
) -> Result<Memory, Error> {
    let (mut memory, all) = (Memory::default(), sources.remembered(graph_hash(graph)));
    left.iter().try_for_each(|it| memory.remember(it)).map_err(Error::internal)?;
    let mut records =
        Vec::from_iter(all.filter(|it| !it.0.structures.is_empty() && (edits || it.0.notes.is_none())));
    records.sort_by_key(|it| it.0.notes.is_some());
    for (record, is_ended) in records {
        let record = BASE64_STANDARD.decode(&record.structures).map_err(Error::internal)?;
        memory.read(&record, is_ended || resets).map_err(Error::internal)?;
    }
    Ok(memory)
}

/// Those of the corrected structures of a `graph` whose edits hold.
pub(crate) fn forms_of(sources: &Sources, graph: &str) -> Result<Forms, Error> {
    let mut forms = Forms::default();
    for (record, _) in sources.remembered(graph_hash(graph)).filter(|it| !it.1 && !it.0.structures.is_empty())
    {
        let record = BASE64_STANDARD.decode(&record.structures).map_err(Error::internal)?;
        forms.read(&record).map_err(Error::internal)?;
    }
    Ok(forms)
}

/// What the record of a release of the `graph` is to get.
pub(crate) fn news_of(
    memory: &mut Memory,
    graph: &str,
    conflicts: Vec<(String, bool)>,
) -> io::Result<Option<HashedMasks>> {
    let (record, has_erased) = memory.take_news()?.unwrap_or_default();
    let (graph, structures) = (graph_hash(graph), BASE64_STANDARD.encode(record));
    let is_any = !structures.is_empty() || !conflicts.is_empty();
    Ok(is_any.then(|| HashedMasks { graph, structures, has_erased, conflicts, ..HashedMasks::default() }))
}

/// The labels in the edits `after` a sequence, which may reach a `graph`, and which are `among` some. Erasures do not count, and the
/// labels of a plain file are its own.
pub(crate) async fn edited_labels(
    uploads: &Uploads,
    catalog: &Arc<Catalog>,
    after: u64,
    graph: Option<&str>,
    among: Option<&Labels>,
) -> Result<Labels, Error> {
    let (mut pages, mut all) = (uploads.node.pages(catalog.clone(), after), Labels::default());
    let graph = graph
        .filter(|it| tessera_api::source_of_quads(it).is_none())
        .map(|it| GraphPatterns(vec![it.to_owned()]));
    while let Some(page) = pages.next().await? {
        let edits = page.iter().filter(|(id, it)| {
            (it.band(id), it.withdrawn.is_none()) == (Band::Edit, true)
                && !(it.source.traces.is_plain || it.is_erasure(id) || catalog.is_batch_lost(it))
                && graph.as_ref().is_none_or(|graph| it.may_reach(graph))
        });
        let read = |chunk: Stored| async move { uploads.with_chunk(&chunk, |it| Labels::of(&it)).await };
        let chunks = Vec::from_iter(edits.flat_map(|it| it.1.chunks.iter().copied()));
        let mut each = stream::iter(chunks).map(read).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some(mut labels) = each.try_next().await? {
            among.into_iter().for_each(|it| labels.only(it));
            all.merge(labels);
        }
    }
    Ok(all)
}

/// What a purge keeps for the structures that it cuts.
#[derive(Default)]
pub(crate) struct Kept {
    /// For the records of some heads, by their ids.
    pub by_head: BTreeMap<String, HashedMasks>,
    /// The rows of the structures that the filter would let in again. An erasure's masks of these must stay.
    pub unfiltered: Chunk,
}

/// Tells which structures of the heads are to be remembered.
#[derive(Default)]
struct Sought {
    /// The masks of corrections.
    corrected: Masks,
    /// Those of erasures.
    erased: Masks,
    /// The nodes of the corrections that delete, and the erased ones that another edit names. Perhaps only that has linked them to the person.
    edited: Labels,
    /// Those of all these nodes, unless an edit masks rows without naming them.
    scopes: BTreeSet<u64>,
    is_anywhere: bool,
    /// For each correction, its draft, its id, and the rows with blank nodes that it masks by name.
    cut: Vec<(Option<String>, String, Chunk)>,
}

impl Sought {
    async fn of(uploads: &Uploads, catalog: &Arc<Catalog>, places: &[Place]) -> Result<Self, Error> {
        let (mut this, mut erased, mut erased_scopes) = (Self::default(), Labels::default(), BTreeSet::new());
        for place in places {
            let owned = GraphPatterns(place.sources.heads().map(|it| it.graph.clone()).collect());
            for (sequence, id, batch) in &place.batches {
                // The head loses a deleted row even if a later edit has added it again.
                let (masks, is_erasure) = (place.by_batch.get(sequence).cloned(), batch.is_erasure(id));
                let may_cut = batch.band(id) == Band::Edit && batch.may_reach(&owned);
                let Some(masks) = masks.or(may_cut.then(Masks::default)) else { continue };

                let all = if is_erasure { &mut this.erased } else { &mut this.corrected };
                masks.to_record().iter().for_each(|it| all.add(it));
                let own = Arc::new(masks);
                for chunk in Vec::from_iter(batch.chunks.iter().filter(|it| batch.may_remove_in(it))) {
                    let masks = own.clone();
                    let look = move |chunk: Chunk| {
                        let (hides, mut cut) = (masks.hides_in(&chunk), ChunkBuilder::default());
                        for (_, graph, rows) in chunk.changes().filter(|it| it.0 != Action::Add) {
                            for (row, text) in
                                rows.iter().map(|it| (*it, it.map(|at| chunk.terms.get(at as usize))))
                            {
                                if !is_erasure
                                    && text.iter().any(|it| it.starts_with(b"_"))
                                    && hides(graph, row)
                                {
                                    cut.push(Action::Add, chunk.graph(graph), text);
                                }
                            }
                        }
                        drop(hides);
                        let clears = chunk.changes().any(|it| it.0 == Action::Clear);
                        (clears, cut.finish(), Labels::of(&chunk), scopes(&chunk.pack(false)))
                    };
                    let (clears, cut, labels, scopes) = uploads.with_chunk(chunk, look).await?;
                    // A hook tells where to look for the changed structure.
                    let is_unhooked = batch.source.traces.hooks().next().is_none();
                    this.cut.extend(
                        (is_unhooked && !cut.is_empty()).then(|| (place.draft.clone(), id.clone(), cut)),
                    );
                    this.is_anywhere |= clears;
                    if is_erasure { &mut erased_scopes } else { &mut this.scopes }
                        .extend(scopes.into_iter().flatten());
                    if is_erasure { &mut erased } else { &mut this.edited }.merge(labels);
                }
            }
        }
        let mut linked = Labels::default();
        for place in places.iter().take(if erased.count() > 0 { usize::MAX } else { 0 }) {
            let after = if place.draft.is_some() { catalog.inputs.last_sequence() } else { 0 };
            let view = catalog.clone().with_draft(place.draft.as_deref());
            linked.merge(edited_labels(uploads, &view, after, None, Some(&erased)).await?);
        }
        if this.is_anywhere {
            this.edited.merge(edited_labels(uploads, catalog, 0, None, None).await?);
        }
        this.scopes.extend(erased_scopes.into_iter().filter(|_| linked.count() > 0));
        this.edited.merge(linked);
        Ok(this)
    }

    /// Notes what the corrections of a head's own place cut. `live` has the source, the id and the labels of each that cuts a live structure.
    /// A draft's head that lacks such a one may have the row back, which could not be found out later. So that is given as a conflict.
    fn note_cuts(
        &self,
        (found, of_head): (&[Chunk], &BTreeSet<u64>),
        (source, draft): (&str, Option<String>),
        memory: &mut Memory,
        live: &mut Vec<(String, String, Labels)>,
    ) -> io::Result<Vec<(String, bool)>> {
        let (mut present, mut conflicts) = (Labels::default(), Vec::new());
        found.iter().for_each(|it| present.merge(Labels::of(it)));
        for (_, id, labels) in live.iter().filter(|it| draft.is_some() && it.0 == source) {
            let mut left = labels.clone();
            left.only(&present);
            conflicts.extend((left.count() < labels.count()).then(|| (id.clone(), true)));
        }
        for (_, id, rows) in self.cut.iter().filter(|it| it.0 == draft) {
            let is_of_source = scopes(&rows.clone().pack(false)).is_some_and(|it| !it.is_disjoint(of_head));
            let mut labels = memory.note_cut(id, rows, is_of_source.then_some(&present))?;
            labels.only(&present);
            live.extend(draft.is_none().then(|| (source.to_owned(), id.clone(), labels)));
        }
        Ok(conflicts)
    }

    /// Remembers the structures that were `found`, as the `filter` will leave them in a release.
    fn remember(
        &self,
        found: &[Chunk],
        filter: &Filter,
        memory: &mut Memory,
        unfiltered: &mut ChunkBuilder,
    ) -> io::Result<()> {
        for structure in structures(found) {
            let marks = filter.marks_in(&structure);
            let rows =
                || structure.changes().flat_map(|(_, graph, rows)| rows.iter().map(move |it| (graph, *it)));
            if rows().any(|(graph, row)| stopping_term(&marks, graph, row).is_some()) {
                let left = structures(&[self.erased.sift(&structure).unwrap_or(structure)]);
                left.iter()
                    .filter(|it| !terms_in(it, &self.corrected, &self.edited).is_empty())
                    .try_for_each(|it| memory.remember(it))?;
            } else {
                let text = |row: [u32; 3]| row.map(|at| structure.terms.get(at as usize));
                rows()
                    .for_each(|(graph, row)| unfiltered.push(Action::Add, structure.graph(graph), text(row)));
                memory.remember_erased(
                    &structure,
                    self.erased.sift(&structure).as_ref().unwrap_or(&structure),
                )?;
            }
        }
        Ok(())
    }
}

/// For `places` that have their masks, before anything is rewritten. The live heads whose records change are added to the first.
pub(crate) async fn at_purge(
    uploads: &Uploads,
    (catalog, through): (&Arc<Catalog>, u64),
    places: &mut [Place],
) -> Result<Kept, Error> {
    let (sought, mut by_head) = (Arc::new(Sought::of(uploads, catalog, places).await?), BTreeMap::new());
    let (mut unfiltered, mut seen) = (ChunkBuilder::default(), BTreeSet::new());
    let mut live = Vec::new();
    let is_any = sought.is_anywhere || !sought.scopes.is_empty();
    for place in places.iter_mut().take(if is_any { usize::MAX } else { 0 }) {
        let before = if place.draft.is_some() { u64::MAX } else { through + 1 };
        let heads = place
            .sources
            .heads_before(before)
            .filter(|it| it.is_of_source() && seen.insert(it.batch.clone()));
        for graph in Vec::from_iter(heads.map(|it| it.graph.clone())) {
            let head =
                uploads.head_batches_before(catalog, place.draft.as_deref(), Some(&graph), before).await?;
            let Some((id, latest)) = head.last().cloned() else { continue };
            let is_sought = |scope: &u64| sought.is_anywhere || sought.scopes.contains(scope);
            let (found, scopes) =
                find((uploads, catalog), &head, (&sought.corrected, &sought.edited), is_sought).await?;
            let mut memory = memory_of(&place.sources, &graph, (false, false), &[])?;
            let (sought, filter, draft) = (sought.clone(), uploads.filter(catalog), place.draft.clone());
            let mut in_live = std::mem::take(&mut live);
            let remember = move || {
                sought.remember(&found, &filter, &mut memory, &mut unfiltered)?;
                let conflicts =
                    sought.note_cuts((&found, &scopes), (&graph, draft), &mut memory, &mut in_live)?;
                news_of(&mut memory, &graph, conflicts).map(|news| (news, unfiltered, in_live))
            };
            let news;
            (news, unfiltered, live) =
                spawn_blocking(remember).await.map_err(Error::internal)?.map_err(Error::internal)?;
            if let Some(news) = news {
                by_head.insert(id.clone(), news);
                place.batches.extend(place.draft.is_none().then_some((latest.sequence, id, latest)));
            }
        }
    }
    Ok(Kept { by_head, unfiltered: unfiltered.finish() })
}
