//! Compares the heads that a draft changes three ways: as it has seen them, as they are live, and as it leaves them. The records suffice.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns, Part, first_derived_id};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};
use tessera_writes::Sources;

use super::unseen::Record;
use crate::Uploads;
use crate::sources::change_of;

/// A head that a draft would change, although it has not seen the live one.
pub struct HeadConflict {
    /// The IRI of the source's graph.
    pub graph: String,
    /// The id of the draft's batch, or of the live release that it withdraws.
    pub batch: String,
    /// Whether it is the latter.
    pub is_withdrawal: bool,
}

/// The `sources` with just those of the `changed` batches that `count`.
fn sources_with(mut sources: Sources, changed: &[Record], count: impl Fn(&Batch) -> bool) -> Sources {
    for (id, batch) in changed {
        match change_of(id, batch) {
            Some(mut change) if count(batch) => sources.add(batch.sequence, &mut change),
            Some(change) => sources.remove(batch.sequence, &change),
            None => {}
        }
    }
    sources
}

/// Whether an edit makes all of a `graph` equal to its content, as a `PUT` or a `COPY` does.
fn rewrites(edit: &Batch, graph: &str) -> bool {
    let is_put = edit.source.kind == BatchKind::Replace
        && edit.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH) == graph;
    let clears =
        edit.source.traces.emptied.as_ref().is_some_and(|it| it.cleared.contains(&graph_hash(graph)));
    is_put
        || clears
        || edit.source.traces.transfer.as_ref().is_some_and(|it| it.refilled.contains(&graph_hash(graph)))
}

/// A release gets other blank nodes with each id, and so another hash.
fn is_same_release((id, one): &Record, (other_id, other): &Record) -> bool {
    one.content_hash == other.content_hash
        || first_derived_id(id).is_some_and(|file| first_derived_id(other_id) == Some(file))
}

impl Uploads {
    /// The first release of a `draft` that is stored as its difference from another head than the one before it, and whether it is
    /// that head's like, which nothing else in the draft builds on.
    pub async fn misplaced_difference(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
    ) -> Result<Option<(HeadConflict, bool)>, Error> {
        let own = Vec::from_iter(self.own_batches(catalog, draft).await?.into_iter().map(|it| it.0));
        if !own.iter().any(|(_, it)| it.is_difference() || it.source.released_graphs().is_some()) {
            return Ok(None);
        }
        let (sources, view) =
            (self.sources(catalog, Some(draft)).await?, catalog.clone().with_draft(Some(draft)));
        for (at, ours @ (id, batch)) in own.iter().enumerate() {
            if let Some(graph) = sources.misfit(&batch.source, view.batch(id)?.sequence) {
                return Ok(Some((HeadConflict { graph, batch: id.clone(), is_withdrawal: false }, false)));
            }
            let (graph, sequence) =
                (batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH), view.batch(id)?.sequence);
            if batch.is_difference() && !sources.follows_parent(&batch.source, sequence) {
                let before = sources.head_before(graph, sequence).map(|it| it.batch);
                let patterns = GraphPatterns(
                    batch.source.graphs_of_quads().cloned().chain([graph.to_owned()]).collect(),
                );
                let is_last = !own[at + 1..].iter().any(|(_, it)| it.may_reach(&patterns));
                let theirs = self.head_of(catalog, None, Some(graph)).await?;
                let is_live =
                    theirs.is_some_and(|it| before.as_ref() == Some(&it.0) && is_same_release(ours, &it));
                let (graph, batch) = (graph.to_owned(), id.clone());
                return Ok(Some((HeadConflict { graph, batch, is_withdrawal: false }, is_last && is_live)));
            }
        }
        Ok(None)
    }

    /// The first release of a `draft` that is stored as its difference from another head than the draft's base has.
    pub async fn difference_off_base(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
    ) -> Result<Option<HeadConflict>, Error> {
        let (base, contents) = catalog.draft(draft).map(|it| (it.base, it.contents()))?;
        let is_in_force = |id: &str| !contents.withdrawn.iter().any(|it| *it == id);
        let differences =
            Vec::from_iter(contents.batches.iter().filter(|(id, it)| it.is_difference() && is_in_force(id)));
        if differences.is_empty() || catalog.stranded_changes().is_some() {
            return Ok(None);
        }
        let is_change = |id: &str, batch: &Batch| change_of(id, batch).is_some() && is_in_force(id);
        let changed = self.changed_after(catalog, base, is_change).await?;
        let sources =
            sources_with(self.sources(catalog, Some(draft)).await?, &changed, |it| it.is_held_by(base));
        let view = catalog.clone().with_draft(Some(draft));
        for (id, batch) in differences {
            let graph = batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
            if !sources.follows_parent(&batch.source, view.batch(id)?.sequence) {
                return Ok(Some(HeadConflict {
                    graph: graph.to_owned(),
                    batch: String::clone(id),
                    is_withdrawal: false,
                }));
            }
        }
        Ok(None)
    }

    /// The first conflict of a `draft` with the live heads. If its publisher `overrides` the others, only one that would put a release over a
    /// newer one, or leave a head that nobody has sent.
    pub async fn head_conflict(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
        overrides: bool,
    ) -> Result<Option<HeadConflict>, Error> {
        if let found @ Some(_) = self.withdrawal_beneath_head(catalog, draft, overrides).await? {
            return Ok(found);
        }
        let mut own = self.own_batches(catalog, draft).await?;
        own.retain(|((id, batch), _)| match overrides {
            true => batch.source.is_replacing_file(id) && batch.source.part(id) != Part::Dropped,
            false => batch.source.kind == BatchKind::Replace || batch.source.traces.transfer.is_some(),
        });
        let Some(oldest) = own.iter().map(|(_, seen)| seen.version).min() else { return Ok(None) };
        let is_change = |id: &str, batch: &Batch| change_of(id, batch).is_some();
        let changed = self.changed_after(catalog, oldest.saturating_sub(1), is_change).await?;
        let (live, mut settled) = (self.sources(catalog, None).await?, BTreeSet::new());
        for ((id, batch), seen) in own.iter().filter(|_| !changed.is_empty()) {
            if batch.is_difference() {
                // It has been compared with the head, which it is known to follow.
                settled.insert(batch.source.graph.clone().unwrap_or(UNNAMED_GRAPH.into()));
                settled.extend(batch.source.graphs_of_quads().cloned());
                continue;
            }
            // A release is judged as it begins to come in, which may be before its draft begins.
            let sent_after = batch.source.traces.drafted_after.map_or(u64::MAX, |it| it.get());
            let then =
                sources_with(live.clone(), &changed, |it| it.was_in_force(seen) && it.sequence <= sent_after);
            let change = change_of(id, batch);
            let graphs = Vec::from_iter(then.heads().chain(live.heads()).map(|it| it.graph.clone()));
            for graph in graphs {
                if then.head(&graph) == live.head(&graph) {
                    continue;
                } else if !change.as_ref().is_some_and(|it| it.reaches(&graph)) {
                    if rewrites(batch, &graph) && !settled.contains(&graph) {
                        return Ok(Some(HeadConflict { graph, batch: id.clone(), is_withdrawal: false }));
                    }
                    continue;
                } else if !settled.insert(graph.clone()) {
                    continue;
                }
                let theirs = self.head_of(catalog, None, Some(&graph)).await?;
                match (self.head_of(catalog, Some(draft), Some(&graph)).await?, theirs) {
                    (None, None) => {}
                    (Some(ours), Some(theirs)) if is_same_release(&ours, &theirs) => {}
                    _ => return Ok(Some(HeadConflict { graph, batch: id.clone(), is_withdrawal: false })),
                }
            }
        }
        Ok(None)
    }

    /// A live release that the `draft` withdraws, and that a later one has replaced.
    async fn withdrawal_beneath_head(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
        overrides: bool,
    ) -> Result<Option<HeadConflict>, Error> {
        let (after_live, mut sources) = (catalog.inputs.last_sequence() + 1, None);
        for id in catalog.draft(draft)?.contents().withdrawn {
            if let Some(batch) = catalog.batch(id).ok().filter(|it| it.withdrawn.is_none())
                && let Some(change) = change_of(id, batch)
                && let Some(later) =
                    self.sources(catalog, Some(draft)).await?.taken_after(batch.sequence, &change)
            {
                return Ok(Some(HeadConflict { graph: later.graph, batch: id.clone(), is_withdrawal: true }));
            }
            let is_release = |it: &&Batch| it.source.is_replacing_file(id) && it.source.part(id) == Part::Own;
            let Some(release) =
                catalog.batch(id).ok().filter(is_release).filter(|it| it.withdrawn.is_none() && !overrides)
            else {
                continue;
            };
            if sources.is_none() {
                sources = Some(self.sources(catalog, Some(draft)).await?);
            }
            let graph = release.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
            let [then, now] =
                [release.sequence, after_live].map(|it| sources.as_ref()?.head_before(graph, it));
            if now.is_some() && now != then {
                let (graph, batch) = (graph.to_owned(), id.clone());
                return Ok(Some(HeadConflict { graph, batch, is_withdrawal: true }));
            }
        }
        Ok(None)
    }
}
