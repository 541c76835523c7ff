//! Judges an upload by its [`Intent`] and by the present state.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use parking_lot::Mutex;
use tessera_api::{BatchKind, EmptiedGraphs, Parent, Source};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Chunk, Piece, graph_hash};
use tessera_writes::{InForce, Masks, Sources};

use super::digest::cut;
use super::{AS_IT_IS, UploadState};
use crate::content_hash::ContentHash;
use crate::{Body, InForceTest, NewBatch, Uploads};

/// The rows of a repeat are compared as soon as they take this part of the node's memory.
const MEMORY_DIVISOR: u64 = 32;
/// Of more ended graphs than these, a record lists only those that matter to sources.
const ENDED_GRAPHS_MAX: usize = 1024;

/// What an upload is judged by, as it was at its beginning.
#[derive(Default)]
pub(super) struct Meaning {
    /// For a plain file, whose rows must be in none of their graphs.
    sources: Option<Sources>,
    /// The hash of the graph that it replaces as an edit, which must be no source's.
    replaced: Option<u64>,
    /// Whether it is a release that is [compared](super::releases), or the repeat of one.
    pub is_compared: bool,
    /// Whether it is a release that has not been saved before.
    pub is_new_release: bool,
    repeat: Option<Repeat>,
    release: Option<Release>,
}

/// A release that leaves the edits in force, unless it turns out to be its source's first.
struct Release {
    graph: String,
    /// The purged masks that it loses.
    masks: Arc<Masks>,
    /// The version of the last purge, when those were last found to be all.
    purged_in: OnceLock<u64>,
}

struct Repeat {
    test: InForceTest,
    /// Whether the saved batch has had all its effect.
    was_applied: bool,
    /// Those that have not been compared yet.
    rows: Mutex<InForce>,
}

/// Why a plain file with rows for this `graph` is refused.
pub fn plain_file_refusal(graph: &str) -> String {
    format!(
        "<{graph}> belongs to a source, and this file has rows for it. If the file is a part of that source's release, \
         name all its files in one `ingest --replace`. If it is an edit, pass --edit, or over HTTP `edit=true`"
    )
}

impl Meaning {
    pub fn masks(&self) -> Arc<Masks> {
        self.release.as_ref().map(|it| it.masks.clone()).unwrap_or_default()
    }

    /// No other purge may publish before it is saved.
    pub fn last_purge(&self) -> Option<u64> {
        self.release.as_ref()?.purged_in.get().copied()
    }

    /// For a release that deletes rows of a `catalog`, which a later purge may have erased.
    pub fn forbid_purges_after(&self, catalog: &Catalog) {
        self.release.iter().for_each(|it| _ = it.purged_in.set(catalog.inputs.last_purge().version));
    }

    /// For each chunk that was sent, in their order if it is a repeat.
    pub fn check_rows(&self, chunk: &Chunk) -> Result<(), Error> {
        let graphs =
            || BTreeSet::from_iter(chunk.changes().map(|it| it.1)).into_iter().map(|it| chunk.graph_iri(it));
        if let Some(sources) = &self.sources
            && let Some(graph) = graphs().find(|it| sources.head(it).is_some())
        {
            return Err(Error::Conflict(format!("nothing was saved: {}", plain_file_refusal(&graph))));
        }
        if let Some(Repeat { test, was_applied, rows }) = &self.repeat {
            rows.lock().note(&chunk.clone().only_in(|iri| test.readable.has(Some(iri))), *was_applied);
        }
        Ok(())
    }
}

impl Uploads {
    /// For a `new` batch, whose id may be that of one that is `saved`.
    pub(super) async fn meaning_of(
        &self,
        catalog: &Arc<Catalog>,
        new: &NewBatch,
        saved: Option<&Batch>,
    ) -> Result<Meaning, Error> {
        let (draft, mut meaning) = (new.draft.as_ref().map(|it| &*it.name), Meaning::default());
        match (saved, new.intent.in_force.clone()) {
            (Some(saved), Some(test)) => {
                let view = catalog.clone().with_draft(draft);
                let was_applied = view.batch(&new.id)?.withdrawn.is_none() && !saved.has_lost_triples();
                meaning.repeat =
                    Some(Repeat { test, was_applied, rows: InForce::new(fastrand::u64(..)).into() });
            }
            (None, Some(_)) if !new.intent.is_patch => {
                return Err(Error::NotFound("no batch has been saved under this id".into()));
            }
            (None, None) if new.intent.is_plain && new.kind == BatchKind::Add => {
                meaning.sources = Some(self.sources(catalog, draft).await?);
            }
            (None, None) if new.intent.is_put => {
                meaning.replaced =
                    Some(graph_hash(new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH)));
            }
            _ => {}
        }
        meaning.is_new_release = saved.is_none() && new.is_release();
        if meaning.is_new_release {
            let graph = new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH);
            super::quads::check_owners(&self.sources(catalog, draft).await?, graph, [graph].into_iter())?;
        }
        if saved.map_or(new.is_release() && !new.intent.resets, |it| it.source.keeps_edits()) {
            let graph = new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH).to_owned();
            let masks = self.sources(catalog, draft).await?.masks_of(&graph);
            meaning.release = Some(Release { graph, masks, purged_in: OnceLock::new() });
        }
        meaning.is_compared = match saved {
            _ if !new.is_release() || new.intent.is_patch => false,
            _ if matches!(new.body, Body::Staged(_)) || new.source_of_quads().is_some() => true,
            Some(saved) => saved.source.delivery.as_ref().is_some_and(|it| it.rows.is_some()),
            None => {
                let head = self.head_of(catalog, draft, new.graph.as_deref()).await?;
                let graph = graph_hash(new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH));
                // Only a comparison finds the structures that have been erased or corrected.
                let counts = |it: &tessera_api::HashedMasks| {
                    it.has_erased || !(new.intent.resets || it.structures.is_empty())
                };
                self.sources(catalog, draft).await?.remembered(graph).any(|it| counts(it.0))
                    || head.is_some_and(|(id, head)| new.may_compare_with(&id, &head))
            }
        };
        if meaning.is_compared {
            meaning.forbid_purges_after(catalog);
        }
        Ok(meaning)
    }

    /// The id and the record of the head of the source that owns a `graph`, as a `draft` sees that.
    pub async fn head_of(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        graph: Option<&str>,
    ) -> Result<Option<(String, Arc<Batch>)>, Error> {
        self.head_before(catalog, draft, graph, u64::MAX).await
    }

    pub(super) async fn head_before(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        graph: Option<&str>,
        sequence: u64,
    ) -> Result<Option<(String, Arc<Batch>)>, Error> {
        let (sources, graph) =
            (self.sources(catalog, draft).await?, graph.unwrap_or(tessera_rdf::UNNAMED_GRAPH));
        let Some(head) = sources.head_before(graph, sequence) else { return Ok(None) };
        let found = self.node.with_batch(catalog.clone(), &head.batch).await?;
        Ok(found.batch_seen_from(draft, &head.batch).map(|it| (head.batch, it.clone())))
    }

    /// For a batch that has come whole: whether it is a release that leaves the edits in force. One that has lost other rows than it
    /// now would must be sent again.
    pub(super) async fn keeps_edits(&self, state: &UploadState) -> Result<bool, Error> {
        let Some(Release { graph, masks, purged_in }) = &state.meaning.release else { return Ok(false) };
        let catalog = self.node.catalog().await?;
        let now = self.sources(&catalog, state.draft.as_deref()).await?;
        if now.masks_of(graph) != *masks {
            return Err(Error::unavailable(
                "the graph's purged corrections have changed meanwhile, so the release must be sent again",
            ));
        }
        let has_head = now.head(graph).is_some();
        if has_head {
            _ = purged_in.set(catalog.inputs.last_purge().version);
        }
        Ok(has_head)
    }

    /// Has a plain file or a `PUT` sent again, if a source may have taken one of the graphs of its rows while it came.
    /// Otherwise gives the number of releases for which that holds. A draft is checked again when it is published.
    pub(super) async fn check_still_plain(
        &self,
        state: &UploadState,
        source: &Source,
    ) -> Result<Option<u64>, Error> {
        let Meaning { sources: before, replaced, .. } = &state.meaning;
        let Some(reach) = source.traces.reach.as_ref().filter(|_| before.is_some() || replaced.is_some())
        else {
            return Ok(None);
        };
        let catalog = self.node.consensus.local();
        let now = self.sources(&catalog, state.draft.as_deref()).await?;
        let is_taken = |before: &Sources| {
            now != *before
                && now.heads().any(|it| reach.graphs.covers(&it.graph) && before.head(&it.graph).is_none())
        };
        if before.as_ref().is_some_and(is_taken) || replaced.is_some_and(|it| now.has_corrections(it)) {
            return Err(Error::unavailable("a release has come meanwhile, so the file must be sent again"));
        }
        Ok(state.draft.is_none().then(|| catalog.inputs.replacements()))
    }

    /// For the record of a patch. A draft's list stays whole, since a release may come before it is published.
    pub(super) async fn emptied_graphs(&self, state: &UploadState) -> Result<EmptiedGraphs, Error> {
        let mut emptied = state.reached.emptied();
        if emptied.ended.len() > ENDED_GRAPHS_MAX && state.draft.is_none() {
            let sources = self.sources(&self.node.catalog().await?, None).await?;
            emptied.ended.retain(|it| sources.was_released(*it));
        }
        Ok(emptied)
    }

    /// For the record of a `new` release. It is refused if it is known to be older than that head.
    pub(super) async fn parent_of(&self, state: &UploadState, new: &NewBatch) -> Result<Parent, Error> {
        let (catalog, graph) =
            (self.node.catalog().await?, new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH));
        if let Some(began_after) = catalog.inputs.parts().get(&new.id).and_then(|it| it.began_after)
            && self.sources(&catalog, None).await?.head(graph).is_some_and(|it| it.sequence > began_after)
        {
            return Err(Error::Conflict(
                "nothing was saved: another release of that source has been saved since this one's first part came. \
                 If this one is to replace that, send all its parts again with a new --release".into(),
            ));
        }
        let head = match &new.delivery.difference {
            Some(difference) => Some(difference.base.clone()),
            None => self.sources(&catalog, state.draft.as_deref()).await?.head(graph).map(|it| it.batch),
        };
        if new.intent.is_parent.as_ref().is_some_and(|is_parent| !head.as_deref().is_some_and(&**is_parent)) {
            return Err(Error::Unmet(
                "the source has another head than the release was sent to follow".into(),
            ));
        }
        Ok(head.map_or(Parent::None, Parent::Head))
    }

    /// Hashes the `pieces` of a repeat, and says whether their rows are in force. They count as that unless it was asked.
    pub(super) async fn digest_repeat(
        self: &Arc<Self>,
        id: &str,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: &Arc<UploadState>,
    ) -> Result<(ContentHash, bool), Error> {
        let Some(repeat) = &state.meaning.repeat else {
            return Ok((self.digest_all(pieces, state, AS_IT_IS).await?.0, true));
        };
        let (mut pieces, mut whole, mut holds) = (cut(pieces), ContentHash::new(&Source::default()), true);
        loop {
            let piece = pieces.next().await;
            let is_last = piece.is_none();
            whole = whole.followed_by(self.digest_all(piece.into_iter(), state, AS_IT_IS).await?.0);
            if is_last || repeat.rows.lock().bytes() as u64 > self.node.config.memory_bytes / MEMORY_DIVISOR {
                let rows = std::mem::replace(&mut *repeat.rows.lock(), InForce::new(fastrand::u64(..)));
                holds = holds && self.replay(id, rows, repeat, state).await?;
            }
            if is_last {
                return Ok((whole, holds));
            }
        }
    }

    /// Whether some `rows` of the batch `id` are in force after all saved batches.
    async fn replay(
        &self,
        id: &str,
        mut rows: InForce,
        repeat: &Repeat,
        state: &UploadState,
    ) -> Result<bool, Error> {
        let mut catalog = self.node.catalog_with_batch(id).await?;
        for follower in &repeat.test.followers {
            catalog = self.node.with_batch(catalog, follower).await?;
        }
        let view = catalog.with_draft(state.draft.as_deref());
        let (saved, graphs) = (view.batch(id)?, state.reached.graphs());
        for follower in &repeat.test.followers {
            for chunk in &view.batch(follower)?.chunks {
                rows = self.with_chunk(chunk, move |chunk| (rows.overrule(&chunk), rows).1).await?;
            }
        }
        // Whatever has taken a row out of the batch has taken it out of the earlier ones too.
        let after =
            if saved.withdrawn.is_some() { 0 } else { saved.sequence - u64::from(!repeat.was_applied) };
        let mut may_be_undone = !repeat.was_applied || saved.source.kind != BatchKind::Add;
        let mut pages = self.node.pages(view.clone(), after);
        while let Some(page) = pages.next().await? {
            for (id, batch) in page.iter().filter(|(_, it)| it.withdrawn.is_none() && it.may_reach(&graphs)) {
                let band = batch.band(id);
                may_be_undone |= batch.source.kind != BatchKind::Add;
                for chunk in batch.chunks.iter().filter(|_| may_be_undone) {
                    rows = self.with_chunk(chunk, move |chunk| (rows.replay(&chunk, band), rows).1).await?;
                }
            }
        }
        Ok(rows.holds())
    }
}
