//! Decides what the drafts are to be after a restore, from those of the cluster and those of the backup.
//!
//! Each side of a fork may have added to a draft, purged it or ended it. An end takes with it just the changes that its side had.
//! The others stay, the lost ones first. Lost changes of a draft that the cluster has ended come back under another name, so that
//! nobody publishes them unawares.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::{BatchKind, DraftIds, Link};

use super::ids::{renamed, start_of};
use super::restoring::{Planned, PlannedChange, RestoredDrafts};
use crate::{BackedUpChange, Batch, Catalog, DraftChange, DraftRecord, Event, History, ToDraft};

struct Merge<'a> {
    catalog: &'a mut Catalog,
    restored: RestoredDrafts,
    drafts: Vec<Planned>,
    /// What the histories in the backup have had. `None` if they are another cluster's, whose ids mean nothing here.
    sides: Option<Vec<&'a DraftIds>>,
    first_lost_version: Option<u64>,
}

/// Whether all these histories have had a change. One without a link is older than any that has one.
fn is_common<'a>(mut sides: impl Iterator<Item = &'a DraftIds>, link: Option<Link>) -> bool {
    link.is_none_or(|link| sides.all(|ids| ids.knows(link.id)))
}

impl History {
    /// What its histories have had of drafts, unless they are another cluster's.
    fn sides_in(&self, catalog: &Catalog) -> Option<Vec<&DraftIds>> {
        let sides =
            Vec::from_iter(self.draft_ids.iter().take_while(|it| it.may_be_of(Some(catalog.cluster))));
        (!sides.is_empty() || self.draft_ids.is_empty()).then_some(sides)
    }
}

impl Catalog {
    /// Whether some history in the backup never had the change with this link.
    pub(crate) fn is_since_fork(&self, link: Option<Link>, old: &History) -> bool {
        // Release 0.4 has neither links nor ids.
        (link.is_some() && old.draft_ids.is_empty())
            || !is_common(old.sides_in(self).into_iter().flatten(), link)
    }

    /// The patches in drafts that may have erased a term, and that some history in the backup never had.
    pub(crate) fn erasures_in_drafts_since(&self, old: &History) -> Vec<(&String, &Batch)> {
        self.erasures_in_drafts(|link| self.is_since_fork(link, old))
    }

    /// Those patches, as far as their links are `wanted`.
    pub(crate) fn erasures_in_drafts(&self, wanted: impl Fn(Option<Link>) -> bool) -> Vec<(&String, &Batch)> {
        let mut patches = Vec::new();
        for (_, draft) in self.listed_drafts() {
            let contents = draft.contents();
            for (id, batch) in contents.batches.into_iter().filter(|(id, _)| !contents.withdrawn.contains(id))
            {
                if wanted(draft.links.get(&draft.positions[id]).copied()) && batch.may_have_erased() {
                    patches.push((id, &**batch));
                }
            }
        }
        patches
    }

    /// A patch or a replacement that one side has withdrawn from a draft, and whose removals there the other has carried out in a purge.
    pub(crate) fn withdrawn_and_purged_in_draft<'a>(&'a self, old: &'a History) -> Option<&'a String> {
        let (sides, mut ours) = (old.sides_in(self)?, HashMap::new());
        for (_, draft) in self.listed_drafts() {
            for (position, change) in &draft.changes {
                let is_new = !is_common(sides.iter().copied(), draft.links.get(position).copied());
                match &**change {
                    DraftChange::Batch { id, record, .. } => {
                        _ = ours.insert((draft.id, id), (&**record, None))
                    }
                    DraftChange::Withdrawal(id) => {
                        _ = ours.entry((draft.id, id)).and_modify(|it| it.1 = Some(is_new))
                    }
                    DraftChange::Rules(_) => {}
                }
            }
        }
        let changes = || old.drafts.iter().map(|it| (it.record.id, &*it.record.change));
        let withdrawn_there = BTreeSet::from_iter(changes().filter_map(|(draft, change)| match change {
            DraftChange::Withdrawal(id) => Some((draft, id)),
            _ => None,
        }));
        // Either side may have published the draft, before or after that.
        let live_there =
            HashMap::<_, _>::from_iter(old.batches.iter().map(|(id, it)| ((id, it.source.saved_ms), it)));
        let in_open_drafts = ours.iter().filter(|&(&(draft, id), &(batch, withdrawal))| {
            let live = live_there.get(&(id, batch.source.saved_ms));
            match withdrawal {
                Some(is_new) => is_new && live.is_some_and(|it| it.has_removed_for_good()),
                None => {
                    batch.has_removed_for_good()
                        && (withdrawn_there.contains(&(draft, id))
                            || live.is_some_and(|it| it.withdrawn.is_some()))
                }
            }
        });
        let purged_there = changes().filter_map(|(draft, change)| {
            let (id, theirs) = change.as_batch().filter(|(_, it)| it.has_removed_for_good())?;
            let live =
                self.inputs.batches().get(id).filter(|it| it.source.saved_ms == theirs.source.saved_ms);
            let is_withdrawn_here = match ours.get(&(draft, id)) {
                Some((_, withdrawal)) => *withdrawal == Some(true),
                None => live?.withdrawn.is_some() && !withdrawn_there.contains(&(draft, id)),
            };
            (is_withdrawn_here && self.lost_purge().is_some()).then_some(id)
        });
        in_open_drafts.map(|((_, id), _)| *id).chain(purged_there).min()
    }

    /// A lost batch that a purge has carried out in a draft, of which the cluster has since published or discarded the rest.
    /// What it has removed there may now be live. If it is an erasure, that is erased again.
    pub(crate) fn purged_in_ended_draft<'a>(&self, old: &'a History) -> Option<&'a String> {
        let lost = old.drafts.iter().map(|it| &it.record).filter(|it| self.lacks(&it.event()));
        let mut of_ended = lost.filter(|it| self.has_had_in_drafts(it.id) && !self.stays_a_draft(it.id));
        of_ended.find_map(|record| {
            let (id, batch) = record.change.as_batch()?;
            (batch.has_removed_for_good() && !batch.source.traces.is_erasure).then_some(id)
        })
    }

    /// Awaits the drafts of another cluster.
    pub(crate) fn take_over_drafts(&mut self, old: &History) {
        let mut merge = Merge::new(self, None);
        merge.add_all(old, &BTreeSet::new());
        merge.finish();
        // They must not pass for this cluster's.
        let named = old
            .draft_ids
            .iter()
            .map(|ids| DraftIds { cluster: ids.cluster.or(Some(DraftIds::UNNAMED_ANCESTOR)), ..ids.clone() });
        self.inputs.lost_mut().drafts_inherited = named.collect();
        self.finish_drafts();
    }

    /// Awaits what lost histories have done to drafts. The batches with the keys `given_up` come back withdrawn.
    /// Returns what the backup fails to bring.
    pub(crate) fn take_back_drafts(&mut self, old: &History, given_up: &BTreeSet<&String>) -> Vec<Event> {
        let sides = old.sides_in(self);
        let brought = BTreeSet::from_iter(old.drafts.iter().map(|it| it.record.event().without_position()));
        let mut missing = Vec::new();
        for event in &self.inputs.lost().clone().events {
            let &Event::Drafted { id, link, .. } = event else { continue };
            let link = link.map(|id| Link { id, after: 0 });
            if !brought.contains(&event.without_position())
                && !sides.iter().flatten().any(|it| it.has_ended(id, link))
            {
                missing.push(event.clone());
            }
        }
        let mut merge = Merge::new(self, sides);
        merge.end_drafts(old);
        missing.extend(merge.take_purged(old));
        merge.add_all(old, given_up);
        merge.finish();
        // No ids tell of changes without links.
        let unlinked = brought.into_iter().filter(|it| matches!(it, Event::Drafted { link: None, .. }));
        unlinked.for_each(|event| self.settle(event));
        missing
    }
}

impl<'a> Merge<'a> {
    /// It goes on from what an unfinished restore was to make of the drafts.
    fn new(catalog: &'a mut Catalog, sides: Option<Vec<&'a DraftIds>>) -> Self {
        let mut restored = catalog.restored_mut().take().unwrap_or_else(|| RestoredDrafts {
            drafts: Arc::new(
                catalog.listed_drafts().filter(|(_, it)| !it.is_partial).map(Planned::of).collect(),
            ),
            ..RestoredDrafts::default()
        });
        let drafts = Arc::unwrap_or_clone(std::mem::take(&mut restored.drafts));
        let first_lost_version = catalog.inputs.lost().events.iter().filter_map(Event::version).min();
        Self { catalog, restored, drafts, sides, first_lost_version }
    }

    fn finish(self) {
        let Self { catalog, mut restored, drafts, sides, .. } = self;
        let keys = BTreeSet::from_iter(drafts.iter().flat_map(|it| &it.changes).flat_map(|it| &it.key));
        restored.awaited = restored.awaited.into_iter().filter(|(key, _)| keys.contains(key)).collect();
        restored.taken_back.extend(sides.into_iter().flatten().cloned());
        *catalog.restored_mut() = Some(RestoredDrafts { drafts: Arc::new(drafts), ..restored });
        catalog
            .drafts
            .open
            .clone()
            .keys()
            .for_each(|name| catalog.forget_closure_of(name, "a restore has begun"));
    }

    /// Takes out the changes that a lost history has published or discarded.
    fn end_drafts(&mut self, old: &History) {
        let Some(sides) = &self.sides else { return };
        self.drafts.retain_mut(|planned| {
            let was_published = planned.take_out_published(self.catalog, old, self.first_lost_version);
            let has_ended = |link| sides.iter().any(|ids| ids.has_ended(planned.id, link));
            let awaited = &self.catalog.inputs.restore().as_ref().expect("a restore has begun").awaited;
            planned.changes.retain(|PlannedChange { link, change, .. }| {
                let Some((id, batch)) = change.as_batch() else { return !has_ended(*link) };
                // Without the loss, to send it to a draft since the fork would only have repeated it.
                let is_repeat = awaited.get(id).is_some_and(|live| {
                    live.content_hash == batch.content_hash
                        && (live.source.saved_ms == batch.source.saved_ms
                            || !is_common(sides.iter().copied(), *link))
                });
                let of_upload = batch.chunks.first().map(|chunk| Link { id: chunk.file.job.0, after: 0 });
                !is_repeat && !has_ended(link.or(of_upload))
            });
            let is_over = was_published || has_ended(None);
            if is_over {
                planned.id = self.catalog.new_job_id().0;
            }
            !is_over || !planned.changes.is_empty()
        });
    }

    /// Awaits what a lost purge has left of the batches that both sides have. Returns what the backup lacks of that.
    fn take_purged(&mut self, old: &History) -> Vec<Event> {
        let (lost_purge, mut missing) = (self.catalog.lost_purge(), Vec::new());
        // A batch without a link may have been renamed.
        let identity = |link: Option<Link>, id: &str, batch: &Batch| {
            link.map(|it| it.id).ok_or_else(|| {
                (start_of(Batch::first_id(id).unwrap_or(id)).to_owned(), batch.source.saved_ms)
            })
        };
        let mut theirs = HashMap::new();
        for change in &old.drafts {
            let found = change.record.change.as_batch();
            theirs.extend(found.map(|(id, batch)| {
                ((change.record.id, identity(change.record.link, id, batch)), (change, batch))
            }));
        }
        for planned in &mut self.drafts {
            for own in &mut planned.changes {
                let Some((id, ours)) = own.change.as_batch() else { continue };
                let Some(&(change, batch)) = theirs.get(&(planned.id, identity(own.link, id, ours))) else {
                    let version =
                        lost_purge.filter(|_| is_common(self.sides.iter().flatten().copied(), own.link));
                    missing.extend(version.map(|version| Event::Rewritten { batch: id.clone(), version }));
                    continue;
                };
                if batch
                    .purged
                    .is_some_and(|it| lost_purge.is_some() || it.triples_left < ours.triples_left())
                {
                    let left_here = match own.key.as_ref().map(|key| (self.restored.awaited.get(key), key)) {
                        Some((Some(awaited), _)) => awaited.left_here.clone(),
                        Some((None, key)) => Some(self.restored.received[key].clone()),
                        None => ours.has_lost_triples().then(|| ours.chunks.clone()),
                    };
                    own.change = with_id(&change.record.change, id);
                    own.key = self.restored.await_chunks(change, left_here);
                }
            }
        }
        missing
    }

    fn add_all(&mut self, old: &History, given_up: &BTreeSet<&String>) {
        let is_lost =
            |it: &DraftRecord| self.is_lost(&it.draft, it.id, it.link, self.catalog.lacks(&it.event()));
        let mut changes = Vec::from_iter(old.drafts.iter().filter(|it| is_lost(&it.record)));
        changes.sort_by_key(|it| (it.record.id, it.record.position));
        changes
            .chunk_by(|one, other| one.record.id == other.record.id)
            .for_each(|lost| self.add(lost, given_up));
        for (draft, id) in &old.empty_drafts {
            let is_free = self.drafts.iter().all(|it| it.draft.name != draft.name);
            if is_free && self.is_lost(draft, *id, None, !self.catalog.has_had_in_drafts(*id)) {
                let planned = self.draft_for(draft, id);
                self.drafts.push(planned);
            }
        }
    }

    /// Whether a draft or its change is to be taken. That the cluster `lacks` it counts only if the backup is its own.
    fn is_lost(&self, draft: &ToDraft, id: u64, link: Option<Link>, lacks: bool) -> bool {
        let last_seen = self.catalog.inputs.restore().as_ref().map_or(0, |it| it.last_seen);
        match &self.sides {
            Some(sides) => lacks && !sides.iter().any(|it| it.has_ended(id, link)),
            None => {
                self.drafts.iter().all(|it| it.draft != *draft)
                    && !self.catalog.drafts.restored.contains(&(last_seen, draft.name.clone(), draft.at_ms))
            }
        }
    }

    /// Takes the draft that is to get the changes of this one out of the list, or makes one.
    fn draft_for(&mut self, draft: &ToDraft, id: &u64) -> Planned {
        let is_own = self.sides.is_some();
        if let Some(place) = self.drafts.iter().position(|it| is_own && it.id == *id) {
            return self.drafts.remove(place);
        }
        let has_ended = is_own && self.catalog.has_had_in_drafts(*id);
        let others = (*id..=u64::MAX).chain(0..).map(|number| format!("{:.70}-{number}", draft.name));
        let mut names = (!has_ended).then(|| draft.name.clone()).into_iter().chain(others);
        let name =
            names.find(|name| self.drafts.iter().all(|it| it.draft.name != *name)).expect("an endless range");
        let (old, id) = (*id, if is_own && !has_ended { *id } else { self.catalog.new_job_id().0 });
        self.catalog.inputs.lost_mut().ids_of_inherited.extend((!is_own).then_some((old, id)));
        Planned { draft: ToDraft { name, ..draft.clone() }, id, replaced_rules: None, changes: Vec::new() }
    }

    /// Adds the `lost` changes of one draft.
    fn add(&mut self, lost: &[&BackedUpChange], given_up: &BTreeSet<&String>) {
        let (count, DraftRecord { draft, id, .. }) = (self.drafts.len(), &lost[0].record);
        let mut planned = self.draft_for(draft, id);
        let hashes_in = |drafts: &[Planned]| {
            let batches = drafts.iter().flat_map(|it| &it.changes).filter_map(|it| it.change.as_batch());
            HashMap::<_, _>::from_iter(batches.map(|(id, batch)| (id.clone(), batch.content_hash)))
        };
        let (elsewhere, mut own) = (hashes_in(&self.drafts), hashes_in(std::slice::from_ref(&planned)));
        // What has become of the ids of its batches, and whether one of those removes.
        let (mut ids, mut removes) = (HashMap::<&String, Option<String>>::new(), false);
        for theirs in lost {
            let DraftRecord { link, change, position, .. } = &theirs.record;
            let mut new = PlannedChange { link: *link, change: change.clone(), key: None };
            match &**change {
                DraftChange::Batch { id, record, .. } if own.get(id) == Some(&record.content_hash) => {
                    // It was sent on both sides, and counts where it was sent first.
                    let is_it =
                        |it: &PlannedChange| it.change.as_batch().is_some_and(|(other, _)| other == id);
                    let place = planned.changes.iter().rposition(is_it).expect("it has the id");
                    if place < self.place_of(*link, &planned) {
                        continue;
                    }
                    new = planned.changes.remove(place);
                    new.link = link.or(new.link);
                }
                DraftChange::Batch { id, record, .. } => {
                    let live = self.catalog.saved_or_awaited(id).map(|it| it.content_hash);
                    if live == Some(record.content_hash) && !removes {
                        ids.insert(id, None);
                        continue;
                    }
                    let is_taken = live.is_some()
                        || own.contains_key(id)
                        || elsewhere.get(id).is_some_and(|hash| *hash != record.content_hash);
                    let new_id =
                        if is_taken { renamed(id, planned.id, *position as u64) } else { id.clone() };
                    (new.change, new.key) =
                        (with_id(change, &new_id), self.restored.await_chunks(theirs, None));
                    self.date_batch(Arc::make_mut(&mut new.change));
                    removes |= record.source.kind != BatchKind::Add;
                    if given_up.contains(&theirs.key) {
                        let (link, change) =
                            (self.catalog.new_link_of_job(), DraftChange::Withdrawal(new_id.clone()));
                        planned.changes.push(PlannedChange {
                            link: Some(link),
                            change: change.into(),
                            key: None,
                        });
                    }
                    own.insert(new_id.clone(), record.content_hash);
                    ids.insert(id, Some(new_id));
                }
                DraftChange::Withdrawal(id) => match ids.get(id) {
                    Some(None) => continue,
                    Some(Some(new_id)) => new.change = with_id(change, new_id),
                    None => {}
                },
                DraftChange::Rules(_) => {
                    let later = &planned.changes[self.place_of(*link, &planned)..];
                    if !later.iter().any(|it| matches!(*it.change, DraftChange::Rules(_))) {
                        planned.replaced_rules = theirs.record.replaced_rules;
                    }
                }
            }
            if self.sides.is_none() {
                new.link = Some(self.catalog.new_link_of_job());
            }
            planned.changes.insert(self.place_of(*link, &planned), new);
        }
        if !planned.changes.is_empty() || self.drafts.len() < count {
            self.drafts.push(planned);
        }
    }

    /// The cluster may have used the number of a lost version too. So a batch that has seen one has seen only the last common version here.
    fn date_batch(&self, change: &mut DraftChange) {
        let are_gone = self.catalog.inputs.restore().as_ref().is_some_and(|it| it.lost_versions.is_empty());
        if let DraftChange::Batch { record, update, .. } = change
            && let Some(first) = self.first_lost_version.filter(|_| are_gone)
        {
            let common = first.saturating_sub(1);
            update.iter_mut().for_each(|it| it.base = it.base.min(common));
            let seen = Arc::make_mut(record).source.traces.seen.as_mut();
            if let Some(seen) = seen.filter(|it| it.version > common) {
                (seen.version, seen.through, seen.withdrawn) = (common, 0, Vec::new());
            }
        }
    }

    /// A lost change follows those that its history had.
    fn place_of(&self, link: Option<Link>, planned: &Planned) -> usize {
        let Some(sides) = &self.sides else { return planned.changes.len() };
        let is_earlier = |other: &PlannedChange| match link {
            Some(link) => is_common(sides.iter().copied().filter(|ids| ids.knows(link.id)), other.link),
            None => other.link.is_none(),
        };
        planned.changes.iter().rposition(is_earlier).map_or(0, |place| place + 1)
    }
}

fn with_id(change: &Arc<DraftChange>, new: &str) -> Arc<DraftChange> {
    let mut change = DraftChange::clone(change);
    if let DraftChange::Batch { id, .. } | DraftChange::Withdrawal(id) = &mut change {
        new.clone_into(id);
    }
    Arc::new(change)
}
