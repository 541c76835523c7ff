//! What a purge notes of each correction, so that it keeps its state and its reason, and can still be retired.
//!
//! The latest version tells how the masked rows stand. Each release that this version lacks notes what it changes about that.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::{HashedMasks, Notes, Slot};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Band, Chunk, UNNAMED_GRAPH, graph_hash, term_hash};
use tessera_writes::{Findings, Masks, Sources, Supplies, row_key};

use super::reasons::Erased;
use crate::masks::Place;
use crate::{Filter, Uploads};

/// What the chunks of one edit show.
#[derive(Default)]
struct Seen {
    slots: Vec<Slot>,
    is_correction: bool,
    is_touched: bool,
}

/// What is the same for all edits of a place.
struct Known {
    erased: Arc<Erased>,
    filter: Arc<Filter>,
    sources: Sources,
}

impl Seen {
    /// For a `chunk` of the edit with this `sequence`, of which some `masks` are about to lose their rows.
    fn take(&mut self, chunk: &Chunk, (sequence, masks): (u64, &Masks), known: &Known) {
        self.is_touched |= known.erased.touches(chunk, &known.filter);
        let (hides, text) =
            (masks.hides_in(chunk), |row: &[u32; 3]| row.map(|at| chunk.terms.get(at as usize)));
        let mut slot = |iri: &str, row| {
            let terms @ [subject, predicate, _] = text(row);
            let (key, terms) = (row_key(iri, terms), [subject, predicate].map(term_hash));
            self.slots.push(Slot { key, graph: graph_hash(iri), terms, ..Slot::default() });
        };
        for (action, graph, rows) in chunk.changes() {
            let iri = chunk.graph_iri(graph);
            if action == Action::DeleteEverywhere {
                let found = masks.graphs_in(chunk, rows);
                let iris = HashMap::<_, _>::from_iter(
                    known.sources.heads().map(|it| (graph_hash(&it.graph), it.graph.clone())),
                );
                found
                    .into_iter()
                    .filter_map(|(graph, row)| Some((iris.get(&graph)?, row)))
                    .for_each(|(iri, row)| slot(iri, row));
            } else if known.sources.is_correction(sequence, graph_hash(&iri)) {
                self.is_correction = true;
                rows.iter()
                    .filter(|it| action != Action::Add && hides(graph, **it))
                    .for_each(|row| slot(&iri, row));
            }
        }
    }
}

/// For the records of some batches, by their ids. The live releases among those are added to the first of the `places`.
pub(crate) async fn notes(
    uploads: &Uploads,
    (catalog, through): (&Arc<Catalog>, u64),
    places: &mut [Place],
) -> Result<(BTreeMap<String, HashedMasks>, Arc<Erased>), Error> {
    let (filter, mut erased, mut notes) = (uploads.filter(catalog), Erased::default(), BTreeMap::new());
    let erasures = places.iter().flat_map(|it| &it.batches).filter(|(_, id, it)| it.is_erasure(id));
    for chunk in Vec::from_iter(erasures.flat_map(|it| &it.2.chunks)) {
        let filter = filter.clone();
        erased = uploads.with_chunk(chunk, move |chunk| (erased.take(&chunk, &filter), erased).1).await?;
    }
    let (erased, version) = (Arc::new(erased), catalog.latest().version);
    let mut findings = findings(uploads, catalog, &places[0]).await?;
    let drafts = catalog.drafts.open().values().map(|it| it.contents());
    let withdrawn_in_drafts = BTreeSet::from_iter(drafts.flat_map(|it| it.withdrawn));
    let mut live = Supplies::default();
    for place in places {
        let known = Arc::new(Known {
            erased: erased.clone(),
            filter: filter.clone(),
            sources: place.sources.clone(),
        });
        let mut supplies = live.clone();
        for (sequence, id, batch) in place.batches.iter().filter(|(_, id, it)| is_correction(id, it)) {
            let masks = Arc::new(place.by_batch.get(sequence).cloned().unwrap_or_default());
            let mut seen = Seen::default();
            for chunk in &batch.chunks {
                let (sequence, masks, known) = (*sequence, masks.clone(), known.clone());
                seen = uploads
                    .with_chunk(chunk, move |it| (seen.take(&it, (sequence, &masks), &known), seen).1)
                    .await?;
            }
            let (traces, Findings { facts, gone, moved }) =
                (&batch.source.traces, findings.remove(id).unwrap_or_default());
            let mut slots = seen.slots;
            slots.iter_mut().for_each(|it| {
                (it.is_gone, it.has_moved) = (gone.contains(&it.key), moved.contains(&it.key))
            });
            supplies.take(*sequence, &[purged_with(slots.clone())], |_| true);
            slots.extend(traces.slots().filter(|it| place.sources.is_correction(*sequence, it.graph)));
            let anchors = traces.hooks().flat_map(|it| it.anchor);
            let is_touched =
                seen.is_touched || slots.iter().map(|it| it.terms[0]).chain(anchors).any(|it| erased.has(it));
            slots.sort_by_key(|it| it.key);
            slots.dedup_by_key(|it| it.key);
            slots.retain(|it| !erased.blocked.contains(&it.terms[0]));
            let has_masks = traces
                .masks
                .iter()
                .any(|it| it.count() > 0 && place.sources.is_correction(*sequence, it.graph));
            if !(seen.is_correction || has_masks || !masks.is_empty()) {
                continue;
            }
            let facts = Vec::from_iter(BTreeSet::from_iter(facts.into_iter().chain(traces.facts().copied())));
            let keeps_reason = !is_touched && erased.spares_reason(traces, &filter);
            // The closure keeps the stamps of the rows beneath one that was deleted and added again, but the batches lose those rows.
            // And a draft that has withdrawn it counts on the masked rows to come back.
            let is_separable = (batch.purged_in().is_none() || traces.is_separable())
                && !place.adding_again.contains(sequence)
                && (batch.purged_in().is_some() || !withdrawn_in_drafts.contains(id));
            notes.insert(id.clone(), Notes::Purged { slots, facts, keeps_reason, is_separable }.into());
        }
        if place.draft.is_none() {
            let mut pages = uploads.node.pages(catalog.clone(), 0).only_from(|it| it.changed_in > version);
            while let Some(page) = pages.next().await? {
                let later = page.into_iter().filter(|(_, it)| it.version > version && it.sequence <= through);
                let releases =
                    later.filter(|(id, it)| it.band(id) == Band::Release && it.withdrawn.is_none());
                place.batches.extend(releases.map(|(id, it)| (it.sequence, id, it)));
            }
        }
        let masks = Arc::new(place.all.clone());
        let releases =
            place.batches.iter().filter(|(_, id, it)| it.band(id) == Band::Release && it.withdrawn.is_none());
        for (sequence, id, release) in Vec::from_iter(releases.filter(|_| !masks.is_empty())) {
            let mut names = HashMap::new();
            for chunk in &release.chunks {
                let masks = masks.clone();
                names.extend(uploads.with_chunk(chunk, move |it| masks.keys_in(&it)).await?);
            }
            let own = release.source.graphs_of_quads().map(|it| &**it);
            let own = BTreeSet::from_iter(
                own.chain([release.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)]).map(graph_hash),
            );
            let is_whole_in = |graph| !release.is_difference() && own.contains(&graph);
            if let Some(news) = supplies.news(|key| names.get(&key).copied(), is_whole_in) {
                supplies.take(*sequence, std::slice::from_ref(&news), |_| true);
                notes.insert(id.clone(), news);
            }
        }
        if place.draft.is_none() {
            live = supplies;
        }
    }
    Ok((notes, erased))
}

fn purged_with(slots: Vec<Slot>) -> HashedMasks {
    Notes::Purged { slots, facts: Vec::new(), keeps_reason: false, is_separable: false }.into()
}

/// Whether the batch `id` may be one.
pub(crate) fn is_correction(id: &str, batch: &Batch) -> bool {
    batch.band(id) == Band::Edit && !batch.source.traces.is_plain && !batch.is_erasure(id)
}

/// Those of the `live` corrections in the latest version. A purge may be the way to a new closure, so it does without a lost one.
async fn findings(
    uploads: &Uploads,
    catalog: &Catalog,
    live: &Place,
) -> Result<HashMap<String, Findings>, Error> {
    let version = catalog.latest().version;
    let held = live.batches.iter().filter(|(_, id, it)| is_correction(id, it) && it.is_held_by(version));
    let edits = Vec::from_iter(held.map(|(_, id, it)| (id.clone(), it.clone())));
    if edits.is_empty() || catalog.needs_recomputing() {
        return Ok(HashMap::new());
    }
    let ids = Vec::from_iter(edits.iter().map(|it| it.0.clone()));
    Ok(ids.into_iter().zip((uploads.ask_closures.findings)(version, edits).await?).collect())
}

/// An `old` entry of a record as a purge leaves it, unless it has masks or the last purge's notes. Nothing stays of where an `erased` person's structures hung.
pub(crate) fn carried(old: &HashedMasks, erased: &Erased) -> Option<HashedMasks> {
    let notes = match old.notes.as_deref() {
        _ if !old.triples.is_empty() => return None,
        Some(Notes::Purged { .. }) => return None,
        Some(Notes::Saved { hooks, overrides }) => {
            let hooks = hooks.iter().filter(|it| !it.anchor.iter().any(|term| erased.blocked.contains(term)));
            Some(Notes::Saved { hooks: hooks.cloned().collect(), overrides: overrides.clone() }.into())
        }
        _ => old.notes.clone(),
    };
    Some(HashedMasks { notes, ..old.clone() })
}
