//! The conflicts that one closure has and an earlier one lacks, whatever has brought them: a release, an edit or a withdrawal.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use tessera_api::{BatchKind, CorrectionState, NewConflicts};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_query::{Bases, EditedRow, Judged};
use tessera_rdf::Band;

use super::rows::{PurgedMasks, Rows};
use super::{Record, may_edit, shown};
use crate::ages::graphs_of;
use crate::versions::Versions;

const EXAMPLES_MAX: usize = 5;

fn is_conflict(row: &Judged) -> bool {
    row.state == CorrectionState::Conflict
}

/// One of the two closures.
struct Side {
    number: u64,
    purged: PurgedMasks,
}

impl Versions {
    /// The batches that a `closure` holds, of those that may have come or gone after the version `since`.
    async fn recent(
        &self,
        catalog: &Arc<Catalog>,
        closure: u64,
        since: u64,
    ) -> Result<BTreeMap<String, Arc<Batch>>, Error> {
        let pages = self.node.pages(catalog.clone(), 0).held_by(closure);
        let (mut pages, mut all) = (pages.only_from(|it| it.changed_in > since), BTreeMap::new());
        while let Some(page) = pages.next().await? {
            all.extend(page);
        }
        Ok(all)
    }

    /// The conflicts of the closure with the number `later` that the version `since` lacks. The live batches up to the sequence `checked` have none.
    pub async fn new_conflicts(
        self: &Arc<Self>,
        [since, later]: [u64; 2],
        checked: u64,
    ) -> Result<NewConflicts, Error> {
        let (catalog, mut new) = (self.node.consensus.local(), NewConflicts::default());
        let (mut gone, mut came) =
            (self.recent(&catalog, since, since).await?, self.recent(&catalog, later, since).await?);
        came.retain(|id, _| gone.remove(id).is_none());
        let (mut moved, mut older) = (BTreeSet::new(), BTreeMap::new());
        for (id, batch) in came.iter().chain(&gone).filter(|(id, it)| it.band(id) == Band::Release) {
            moved.extend(graphs_of(batch).map(String::from));
            let noted = batch.source.traces.masks.iter().flat_map(|it| it.conflicts.clone());
            older.extend(noted.filter(|_| came.contains_key(id)));
        }
        new.count = older.values().filter(|it| **it).count() as u64;
        // Until a later release, one that only adds named things can be in no conflict.
        let may_conflict =
            |it: &Batch| it.source.kind != BatchKind::Add || it.source.traces.hooks().next().is_some();
        let is_edit = |(id, it): (&String, &Arc<Batch>)| it.band(id) == Band::Edit && may_conflict(it);
        if moved.is_empty() && gone.is_empty() && !came.iter().any(is_edit) {
            return Ok(new);
        }
        let bases = Arc::new(self.bases(&catalog).await?);
        let all = BTreeSet::from_iter(bases.keys().cloned());
        if gone.iter().any(|(id, it)| it.band(id) != Band::Release && !it.source.traces.is_plain) {
            moved.clone_from(&all);
        }
        let mut edits = Vec::from_iter(came.iter().map(|(id, it)| (id.clone(), it.clone())));
        edits.retain(|it| {
            it.1.sequence > checked && (may_conflict(&it.1) || !moved.is_empty()) && may_edit(it, &all)
        });
        let side = async |number, is_needed: bool| {
            let purged =
                if is_needed { self.purged_masks(&catalog, number).await? } else { PurgedMasks::default() };
            Ok::<_, Error>(Side { number, purged })
        };
        let after = side(later, !moved.is_empty() || edits.iter().any(|it| it.1.purged.is_some())).await?;
        self.count_conflicts(&catalog, (&edits, &all, &bases), (None, &after), &mut new).await?;
        let before = side(since, !moved.is_empty()).await?;
        let mut pages = self.node.pages(catalog.clone(), checked).held_by(later);
        while !moved.is_empty()
            && let Some(mut edits) = pages.next().await?
        {
            edits.retain(|it| !came.contains_key(&it.0) && may_edit(it, &moved));
            self.count_conflicts(&catalog, (&edits, &all, &bases), (Some(&before), &after), &mut new).await?;
        }
        Ok(new)
    }

    /// Adds those that some `edits` have in some `graphs` `after` a change, and did not have `before`.
    async fn count_conflicts(
        self: &Arc<Self>,
        catalog: &Catalog,
        (edits, graphs, bases): (&[Record], &BTreeSet<String>, &Arc<Bases>),
        (before, after): (Option<&Side>, &Side),
        new: &mut NewConflicts,
    ) -> Result<(), Error> {
        let mut rows = Rows::of(&self.node, edits, &after.purged, graphs);
        while let Some((edited, owners)) = rows.next().await? {
            let mut conflicts = self.judge(catalog, after.number, &edited, bases).await?;
            conflicts.retain(is_conflict);
            if let Some(before) = before.filter(|_| !conflicts.is_empty()) {
                let own = BTreeSet::from_iter(conflicts.iter().map(|it| owners[it.at]));
                let positions = Vec::from_iter((0..edited.len()).filter(|at| own.contains(&owners[*at])));
                let earlier = Arc::<[EditedRow]>::from_iter(
                    positions.iter().map(|at| before.purged.seen(&edited[*at])),
                );
                let old = self
                    .judge(catalog, before.number, &earlier, bases)
                    .await?
                    .into_iter()
                    .filter(is_conflict);
                let old = HashSet::<_>::from_iter(old.map(|it| (positions[it.at], it.graph)));
                conflicts.retain(|it| !old.contains(&(it.at, it.graph.clone())));
            }
            new.count += conflicts.len() as u64;
            let examples =
                conflicts.iter().map(|it| (edits[owners[it.at]].0.clone(), shown(&edited[it.at], it)));
            new.examples.extend(examples.take(EXAMPLES_MAX - new.examples.len()));
        }
        Ok(())
    }
}
