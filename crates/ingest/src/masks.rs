//! Finds the masks that a purge must not lose, before it rewrites anything.
//!
//! A purge keeps only what is asserted, so it drops both a mask and the row beneath, and the next release would bring that row back.
//! Instead the mask stays as a keyed hash in the record of its edit. The [sieve](crate::sieve) takes the row out of later releases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::{GraphPatterns, HashedMasks};
use tessera_catalog::{Batch, Catalog, Chunk as Stored, InputCommand, Purge, ToRewrite};
use tessera_node::Error;
use tessera_rdf::{Action, Band, Chunk};
use tessera_writes::{Masks, Sources, Standings};

use crate::Uploads;
use crate::corrections::purging;

const COMMAND_BYTES: usize = 1 << 20;
/// Beyond so many shares, the memory is taken to be too small for any.
const SHARES_MAX: u32 = 1 << 12;

/// The masks that hold at a purge.
#[derive(Default)]
pub(crate) struct FoundMasks {
    /// What the live releases lose.
    pub live: Arc<Masks>,
    /// What those of each draft lose, by its name.
    pub in_drafts: BTreeMap<String, Arc<Masks>>,
    /// What the sealed records are to have where that changes, by their sequences.
    pub sealed: BTreeMap<u64, Vec<HashedMasks>>,
}

/// The live batches, or those of a draft.
pub(crate) struct Place {
    pub draft: Option<String>,
    pub sources: Sources,
    /// Each with its sequence among the `sources`. Of the live ones, only the corrections and the other edits that may mask.
    pub batches: Vec<(u64, String, Arc<Batch>)>,
    pub all: Masks,
    pub by_batch: BTreeMap<u64, Masks>,
    /// The sequences of those that add a row which an edit has deleted.
    pub adding_again: BTreeSet<u64>,
}

impl Place {
    fn new(draft: Option<&str>, sources: Sources, batches: Vec<(u64, String, Arc<Batch>)>) -> Self {
        Self {
            draft: draft.map(str::to_owned),
            sources,
            batches,
            all: Masks::default(),
            by_batch: BTreeMap::new(),
            adding_again: BTreeSet::new(),
        }
    }

    fn removing(&self) -> impl Iterator<Item = Stored> {
        let edits = self.batches.iter().filter(|(_, id, batch)| batch.band(id) == Band::Edit);
        edits.flat_map(|(.., batch)| batch.chunks.iter().copied().filter(|it| batch.may_remove_in(it)))
    }

    fn take(&mut self, key: u64, standings: &Standings) {
        let has_releases = self.draft.is_none() || self.batches.iter().any(|it| it.2.source.keeps_edits());
        let first = self.batches.first().map_or(u64::MAX, |it| it.0);
        self.adding_again.extend(standings.adders());
        for (sequence, graph, triple) in standings.masks() {
            if has_releases {
                self.all.insert(key, graph, triple);
            }
            if sequence >= first && self.sources.is_correction(sequence, graph) {
                self.by_batch.entry(sequence).or_default().insert(key, graph, triple);
            }
        }
    }
}

/// Also gives the open records theirs.
pub(crate) async fn find(
    uploads: &Uploads,
    catalog: &Arc<Catalog>,
    purge: &Purge,
) -> Result<FoundMasks, Error> {
    let mut places = places(uploads, catalog, purge.through).await?;
    let key =
        places.iter().find_map(|it| it.sources.masks(|_| true).key()).unwrap_or_else(|| fastrand::u64(..));
    let graphs = BTreeSet::from_iter(places.iter().flat_map(|it| it.sources.released_graphs()));
    let mut shares = Vec::from_iter((!graphs.is_empty()).then_some((0, 1)));
    while let Some((share, count)) = shares.pop() {
        let mut standings = Standings::new(key);
        standings.only_in(graphs.iter().copied());
        standings.only_share(share, count);
        // No attempt runs before the batches are rewritten, so the memory for reasoning is free.
        let bytes_max =
            if count < SHARES_MAX { uploads.node.reasoning_bytes() as usize / 4 } else { usize::MAX };
        let Some(live) =
            replay_live(uploads, (catalog, purge.through), &places, standings, bytes_max).await?
        else {
            shares.extend([(share, 2 * count), (share + count, 2 * count)]);
            continue;
        };
        for place in places.iter_mut().filter(|_| !live.is_empty()) {
            let mut standings = live.clone();
            for (sequence, id, batch) in place.batches.iter().filter(|_| place.draft.is_some()) {
                for chunk in &batch.chunks {
                    standings = replay(uploads, standings, chunk, (batch.band(id), *sequence)).await?;
                }
            }
            place.take(key, &standings);
        }
    }

    let (mut notes, erased) = purging::notes(uploads, (catalog, purge.through), &mut places).await?;
    let mut kept = crate::remembering::at_purge(uploads, (catalog, purge.through), &mut places).await?;
    let (mut found, mut open, mut bytes) = (FoundMasks::default(), Vec::new(), 0);
    for Place { draft, sources, mut batches, all, mut by_batch, .. } in places {
        batches.sort_by_key(|it| it.0);
        batches.dedup_by_key(|it| it.0);
        for (sequence, id, batch) in batches {
            let old = &batch.source.traces.masks;
            // The filter stands for what an erasure has deleted, and its block may be lifted.
            let mut masks = by_batch.remove(&sequence).unwrap_or_default();
            if batch.is_erasure(&id) {
                masks = masks.among(&kept.unfiltered);
            }
            old.iter().filter(|it| sources.is_correction(sequence, it.graph)).for_each(|it| masks.add(it));
            let mut new = masks.to_record();
            new.extend(old.iter().filter_map(|it| purging::carried(it, &erased)));
            new.extend(kept.by_head.remove(&id).into_iter().chain(notes.remove(&id)));
            if new == *old {
                continue;
            } else if draft.is_none() && !catalog.inputs.batches().contains_key(&id) {
                found.sealed.insert(sequence, new);
                continue;
            }
            bytes += id.len()
                + new
                    .iter()
                    .map(|it| {
                        size_of_val(it)
                            + it.triples.len()
                            + it.structures.len()
                            + it.notes.as_ref().map_or(0, |it| it.bytes())
                    })
                    .sum::<usize>();
            open.push((draft.clone(), id, new));
            if bytes >= COMMAND_BYTES {
                let masks = std::mem::take(&mut open);
                (bytes, _) = (
                    0,
                    uploads.node.propose(InputCommand::NoteMasks { run: purge.run, masks }.into()).await?,
                );
            }
        }
        match draft {
            Some(name) => drop(found.in_drafts.insert(name, all.into())),
            None => found.live = all.into(),
        }
    }
    if !open.is_empty() {
        uploads.node.propose(InputCommand::NoteMasks { run: purge.run, masks: open }.into()).await?;
    }
    Ok(found)
}

async fn places(uploads: &Uploads, catalog: &Arc<Catalog>, through: u64) -> Result<Vec<Place>, Error> {
    let mut places = vec![Place::new(None, uploads.sources(catalog, None).await?, Vec::new())];
    let mut pages = uploads.node.pages(catalog.clone(), 0);
    let has_releases = places[0].sources.released_graphs().next().is_some();
    let owned = GraphPatterns(places[0].sources.heads().map(|it| it.graph.clone()).collect());
    while has_releases && let Some(page) = pages.next().await? {
        let may_mask = |it: &Batch| {
            it.chunks.iter().any(|chunk| it.may_remove_in(chunk)) || !it.source.traces.masks.is_empty()
        };
        let live = page.into_iter().filter(|(_, it)| it.withdrawn.is_none() && it.sequence <= through);
        let edits = live.filter(|(id, it)| {
            it.band(id) == Band::Edit
                && (may_mask(it) || (purging::is_correction(id, it) && it.may_reach(&owned)))
        });
        places[0].batches.extend(edits.map(|(id, it)| (it.sequence, id, it)));
    }
    let drafted = catalog.drafts_to_rewrite().map(|it| it.1).unwrap_or_default();
    for own in Vec::from_iter(drafted.chunk_by(|one, other| one.draft == other.draft)) {
        let placed = |it: &ToRewrite| {
            (catalog.inputs.last_sequence() + it.batch.sequence, it.id.to_owned(), Arc::new(it.batch.clone()))
        };
        let (draft, batches) = (Some(own[0].draft), own.iter().map(placed).collect());
        places.push(Place::new(draft, uploads.sources(catalog, draft).await?, batches));
    }
    Ok(places)
}

/// Follows what the edits of all `places` remove, through the live batches. Gives up if that takes more than `bytes_max`.
async fn replay_live(
    uploads: &Uploads,
    (catalog, through): (&Arc<Catalog>, u64),
    places: &[Place],
    mut standings: Standings,
    bytes_max: usize,
) -> Result<Option<Standings>, Error> {
    let mut needs_releases = false;
    for stored in Vec::from_iter(places.iter().flat_map(Place::removing)) {
        let follow = move |chunk: Chunk| {
            standings.follow(&chunk, |action| action != Action::Add);
            let names_no_quads =
                chunk.changes().any(|it| matches!(it.0, Action::Clear | Action::DeleteEverywhere));
            (standings, needs_releases || names_no_quads)
        };
        (standings, needs_releases) = uploads.with_chunk(&stored, follow).await?;
        if standings.bytes() > bytes_max {
            return Ok(None);
        }
    }
    let mut pages = uploads.node.pages(catalog.clone(), 0);
    while !standings.is_empty()
        && let Some(page) = pages.next().await?
    {
        for (id, batch) in page.iter().filter(|(_, it)| it.withdrawn.is_none() && it.sequence <= through) {
            let band = batch.band(id);
            let matters = |it: &&Stored| {
                needs_releases || band == Band::Edit || (band == Band::Reset && batch.may_remove_in(it))
            };
            for chunk in Vec::from_iter(batch.chunks.iter().filter(matters)) {
                standings = replay(uploads, standings, chunk, (band, batch.sequence)).await?;
                if standings.bytes() > bytes_max {
                    return Ok(None);
                }
            }
        }
    }
    Ok(Some(standings))
}

async fn replay(
    uploads: &Uploads,
    mut standings: Standings,
    chunk: &Stored,
    (band, sequence): (Band, u64),
) -> Result<Standings, Error> {
    uploads.with_chunk(chunk, move |chunk| (standings.replay(&chunk, band, sequence), standings).1).await
}
