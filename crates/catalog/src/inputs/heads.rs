//! Keeps a restore from mixing the two sides of a fork within one source.
//!
//! Invariant: a release that was stored by what its source held stays in force only on that very head. Where both sides have changed
//! a source, the restore asks, and the side that gives way has its releases withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::{BatchKind, GraphPatterns, Parent};
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use crate::inputs::doubts::Questions;
use crate::inputs::fork::{Fork, has_lost_removals};
use crate::{Batch, Catalog, History, Refusal};

impl Batch {
    /// The IRIs of its source and of that one's graphs, if it is a replacement.
    pub(crate) fn replaced_graphs(&self) -> impl Iterator<Item = &str> {
        let own = self.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
        let all = self.source.graphs_of_quads().map(String::as_str).chain([own]);
        all.filter(|_| self.source.kind == BatchKind::Replace)
    }

    /// Whether it is a release, or a replacement that only ends its graph. A backup's record has no chunks to tell its band by.
    fn replaces_head(&self, id: &str) -> bool {
        self.source.is_replacing_file(id)
            || (self.source.kind == BatchKind::Replace && self.triples_hashed() == 0)
    }

    /// Whether it gives another head to any of the graphs with these hashes, or takes one from its source.
    fn changes_head_of(&self, id: &str, graphs: &BTreeSet<u64>) -> bool {
        let (ended, ends_named) = self.source.traces.ended_graphs();
        (self.replaces_head(id) && self.replaced_graphs().any(|it| graphs.contains(&graph_hash(it))))
            || ended.iter().any(|it| graphs.contains(it))
            || (ends_named && graphs.iter().any(|it| *it != graph_hash(UNNAMED_GRAPH)))
    }

    fn hashes_of_graphs(&self) -> BTreeSet<u64> {
        self.replaced_graphs().map(graph_hash).collect()
    }

    /// The head that it was stored by. A whole release of quads empties only the graphs that its source had then.
    fn counts_on(&self) -> Option<Parent> {
        let of_quads =
            self.source.traces.parent.as_deref().filter(|_| self.source.released_graphs().is_some());
        self.source.difference().map(|it| Parent::Head(it.base.clone())).or(of_quads.cloned())
    }
}

impl Catalog {
    /// The batches in force that the cluster has saved since the fork.
    pub(crate) fn batches_since<'a>(&'a self, old: &History) -> Vec<(&'a String, &'a Batch)> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, it)| (id, it.content_hash)));
        let own = self.all_batches().filter(|(id, it)| theirs.get(id) != Some(&it.content_hash));
        own.filter(|(_, it)| it.withdrawn.is_none()).collect()
    }

    /// Gives up the lost changes that would put a release of either side on another head than its own.
    pub(crate) fn check_heads<'a>(&self, fork: &mut Fork<'a>, old: &'a History, questions: &mut Questions) {
        let withdrawn = old.batches.iter().filter(|(_, it)| it.withdrawn.is_some());
        let withdrawn = BTreeMap::from_iter(withdrawn.map(|(id, _)| (id.as_str(), id)));
        for (id, ours) in
            self.batches_since(old).into_iter().filter(|(id, it)| it.source.is_replacing_file(id))
        {
            let Some(parent) = ours.counts_on() else {
                questions.extend(fork.correction_ended_by(id, ours));
                continue;
            };
            let (graphs, base) =
                (ours.hashes_of_graphs(), parent.id().and_then(|id| self.saved_or_awaited(id)));
            let places = base.map_or(0, |it| it.sequence)..ours.sequence;
            for (lost, theirs) in &fork.lost {
                if places.contains(&fork.places[lost].after) && theirs.changes_head_of(lost, &graphs) {
                    fork.given_up.insert(lost);
                    questions.extend([compared_without(format!("batch {lost}"), id)]);
                }
            }
            for (base, _) in self.chain_beneath(ours).filter(|(_, it)| it.withdrawn.is_none()) {
                if let Some(base) = withdrawn.get(base) {
                    fork.not_withdrawn.insert(base);
                    questions.extend([compared_without(format!("withdrawal of {base}"), id)]);
                }
            }
            questions.extend(fork.correction_ended_by(id, ours));
        }
        for (lost, theirs) in &fork.lost {
            let Some(Parent::Head(base)) = theirs.counts_on() else { continue };
            let is_withdrawn = self.saved_or_awaited(&base).is_some_and(|it| it.withdrawn.is_some());
            if is_withdrawn && !withdrawn.contains_key(&*base) {
                fork.given_up.insert(lost);
                questions.extend([Refusal::BaseWithdrawn { lost: lost.to_string(), base }]);
            }
        }
        fork.give_up_followers(self);
    }

    /// The releases whose rows a difference still has, the latest first.
    fn chain_beneath<'a>(&'a self, release: &'a Batch) -> impl Iterator<Item = (&'a str, &'a Batch)> {
        let base_of = |later: &'a Batch| {
            let id = &later.source.difference()?.base;
            Some((id.as_str(), self.saved_or_awaited(id).filter(|it| it.sequence < later.sequence)?))
        };
        std::iter::successors(base_of(release), move |(_, it)| base_of(it))
    }

    /// One of the releases since the fork that was saved without the masks which a lost purge has left of a correction.
    pub(crate) fn missed_by_lost_masks(&self, old: &History) -> Option<Refusal> {
        let since = self.batches_since(old);
        old.batches.iter().filter(|(_, it)| it.withdrawn.is_none()).find_map(|(lost, theirs)| {
            let ours = self.saved_or_awaited(lost);
            if theirs.purged.is_none() || ours.is_some_and(|it| it.purged.is_some() || it.withdrawn.is_some())
            {
                return None;
            }
            let masks = theirs.source.traces.masks.iter().filter(|it| !it.triples.is_empty());
            let graphs = BTreeSet::from_iter(masks.map(|it| it.graph));
            let (by, _) =
                since.iter().find(|(id, it)| it.source.keeps_edits() && it.changes_head_of(id, &graphs))?;
            Some(Refusal::MaskedBefore { lost: lost.clone(), by: by.to_string() })
        })
    }
}

impl<'a> Fork<'a> {
    /// The sender of a first release never asked to end any edits, and without the loss it would have kept them.
    fn correction_ended_by(&self, id: &str, ours: &Batch) -> Option<Refusal> {
        let traces = &ours.source.traces;
        let has_parent = traces.parent.as_deref().is_some_and(|it| it.id().is_some());
        (!(has_parent || traces.is_reset_asked || ours.source.keeps_edits())).then_some(())?;
        let earlier = || self.lost.iter().filter(|(lost, _)| self.places[*lost].after < ours.sequence);
        let graphs = ours.hashes_of_graphs();
        let since = earlier()
            .filter(|(lost, it)| it.changes_head_of(lost, &graphs))
            .map(|(_, it)| it.sequence)
            .min()?;
        let own = GraphPatterns(ours.replaced_graphs().map(str::to_owned).collect());
        let (lost, _) = earlier()
            .find(|(lost, it)| it.sequence > since && !it.replaces_head(lost) && it.may_reach(&own))?;
        Some(Refusal::EndsCorrection { lost: lost.to_string(), by: id.to_owned() })
    }

    /// Gives up the lost releases that count on a lost batch or withdrawal which has been given up.
    pub(crate) fn give_up_followers(&mut self, catalog: &Catalog) {
        let mut lost = Vec::from_iter(self.lost.iter().map(|(id, it)| (*id, *it)));
        lost.sort_by_key(|(_, it)| it.sequence);
        for (id, theirs) in lost {
            let Some(parent) = theirs.counts_on() else { continue };
            let graphs = theirs.hashes_of_graphs();
            let is_in_the_way = |other: &&String| {
                catalog.saved_or_awaited(other).is_some_and(|it| it.changes_head_of(other, &graphs))
            };
            if parent.id().is_some_and(|base| self.given_up.contains(&base.to_owned()))
                || self.not_withdrawn.iter().any(is_in_the_way)
            {
                self.given_up.insert(id);
            }
        }
    }

    /// The lost batches that have been given up, although a lost purge has taken what they dropped out of a head that the cluster keeps.
    pub(crate) fn purged_beneath_heads(&self, catalog: &Catalog, old: &History) -> Vec<&'a String> {
        let mut whole = catalog.batches_since(old);
        whole.retain(|(_, it)| !it.is_difference());
        let is_replaced =
            |graph| whole.iter().any(|(id, it)| it.changes_head_of(id, &BTreeSet::from([graph])));
        let has_cut = |id: &&String| {
            let (batch, (ended, ends_named)) = (self.lost[id], self.lost[id].source.traces.ended_graphs());
            let replaced = batch.replaced_graphs().filter(|_| batch.replaces_head(id)).map(graph_hash);
            has_lost_removals(batch)
                && (ends_named || !replaced.chain(ended.iter().copied()).all(is_replaced))
        };
        self.given_up.iter().copied().filter(has_cut).collect()
    }
}

fn compared_without(lost: String, by: &str) -> Refusal {
    Refusal::ComparedWithout { lost, by: by.to_owned() }
}

impl History {
    /// Withdraws what one side has put beneath a release of a later side. The batches must be in their order.
    pub(crate) fn keep_last_heads(&mut self, since_fork: &BTreeSet<String>) -> Result<(), Refusal> {
        for at in (0..self.batches.len()).rev() {
            let (earlier, later) = self.batches.split_at_mut(at);
            let (id, release) = &later[0];
            let is_checked = since_fork.contains(id) && release.withdrawn.is_none();
            let Some(parent) = release.counts_on().filter(|_| is_checked) else { continue };
            let graphs = release.hashes_of_graphs();
            for (other, batch) in earlier.iter_mut().rev() {
                if parent.id() == Some(other) {
                    batch.withdrawn.map_or(Ok(()), |_| Err(Refusal::TwoHeads(id.clone())))?;
                    break;
                }
                if since_fork.contains(other)
                    && batch.withdrawn.is_none()
                    && batch.changes_head_of(other, &graphs)
                {
                    if batch.is_final() {
                        return Err(Refusal::TwoHeads(id.clone()));
                    }
                    batch.withdrawn = Some(u64::MAX);
                }
            }
        }
        Ok(())
    }
}
