//! Where lost batches belong among those of a cluster that has gone on without them.
//!
//! Each batch has a [`Link`] to the one before, so the links of a lost batch lead back to the last that both sides had. The order
//! is then what it would have been without the loss: the lost batches follow that one, and one that was sent again counts where it was sent first.
//!
//! Invariant: a purge takes the removals out of a patch or a replacement, which is right only while the batches before it are those that
//! were rewritten with it. So a lost one from which it may have removed something comes back only on an operator's word.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::{BatchKind, Link};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::inputs::doubts::Questions;
use crate::runs::changes::EXACT_IN_JSON;
use crate::{Batch, Catalog, Event, History};

/// The batches of a large draft skip more sequence numbers than this.
const SKIPPED_MIN: u64 = 1 << 19;

/// Where a restore puts lost batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    /// Before those that the cluster has saved since.
    Fork,
    /// The same, even if one of those may have removed from them, and has been purged.
    ForkDespitePurges,
}

/// How the history in a backup differs from the cluster's.
#[derive(Default)]
pub(crate) struct Fork<'a> {
    /// The batches that only the backup has, and that are not withdrawn.
    pub lost: BTreeMap<&'a String, &'a Batch>,
    /// Where those go, the withdrawn ones, and those of the cluster that were first sent before one of them.
    pub places: BTreeMap<&'a String, LostPlace>,
    /// The first fork after which the cluster has had batches again in an order that gives other triples.
    reordered_after: Option<u64>,
    /// The live batches from before the fork that the backup lacks, by their sequence numbers.
    absent: BTreeMap<u64, String>,
    /// The lost batches that are to be recorded as withdrawn.
    pub given_up: BTreeSet<&'a String>,
    /// The keys of such batches in drafts.
    pub given_up_in_drafts: BTreeSet<&'a String>,
    /// The batches whose lost withdrawals are given up.
    pub not_withdrawn: BTreeSet<&'a String>,
    /// What the restore goes without.
    pub missing: Vec<Event>,
}

#[derive(Clone, Copy)]
pub(crate) struct LostPlace {
    /// The sequence number of the cluster's batch after which its side has forked.
    pub after: u64,
    /// Its number on that side.
    sequence: u64,
    /// Its link there, if that leads back to the fork. Otherwise `after` is an estimate.
    pub link: Option<Link>,
}

pub(crate) fn removes(batch: &Batch) -> bool {
    batch.source.kind != BatchKind::Add && batch.withdrawn.is_none()
}

pub(crate) fn has_lost_removals(batch: &Batch) -> bool {
    removes(batch) && batch.purged_in().is_some()
}

impl Batch {
    /// How many triples it still has.
    pub(crate) fn triples_left(&self) -> u64 {
        self.purged.map_or_else(
            || self.triples_hashed().saturating_sub(self.source.traces.filtered_triples()),
            |purged| purged.triples_left,
        )
    }
}

impl Catalog {
    /// The saved batches, and those that a restore awaits.
    pub(crate) fn all_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        let awaited = self.inputs.restore.iter().flat_map(|restore| &restore.awaited);
        self.inputs.batches.iter().map(|(id, batch)| (id, &**batch)).chain(awaited)
    }

    /// The link of a batch that is getting the last place. Two sides of a fork never have the same next job.
    pub(crate) fn next_link(&mut self, batch: &str, saved_ms: u64) -> Link {
        let numbers = [self.inputs.last_link, self.inputs.last_sequence, saved_ms].map(u64::to_le_bytes);
        let hash =
            xxh3_64_with_seed(&[numbers.as_flattened(), batch.as_bytes()].concat(), self.files.next_job());
        self.link_to_last(1 + hash % (EXACT_IN_JSON - 1))
    }

    fn link_to_last(&mut self, id: u64) -> Link {
        Link { id, after: std::mem::replace(&mut self.inputs.last_link, id) }
    }

    /// Where no links tell: whether the cluster's batch was there before the `first` lost one. The backup has `taken` these sequence numbers.
    fn seems_earlier(
        ours: &Batch,
        same: Option<&Batch>,
        first: Option<&Batch>,
        taken: &BTreeSet<u64>,
    ) -> bool {
        let Some(first) = first else { return same.is_some() || !taken.contains(&ours.sequence) };
        match same {
            _ if ours.link.is_some() && first.link.is_none_or(|link| link.after == 0) => false,
            Some(same) => same.sequence < first.sequence && same.source.saved_ms == ours.source.saved_ms,
            None => {
                (ours.sequence < first.sequence && !taken.contains(&ours.sequence))
                    && (ours.version < first.version || first.sequence - ours.sequence < SKIPPED_MIN)
            }
        }
    }

    /// The first link of a history follows the batches of release 0.4. This is the last of those, if the cluster has them all.
    fn last_before_links(&self, old: &History) -> Option<u64> {
        let identity = |it: &Batch| (it.sequence, it.link, it.source.saved_ms);
        let mut older = old.batches.iter().filter(|(_, it)| it.link.is_none());
        let are_common = older.all(|(id, it)| self.saved_or_awaited(id).map(identity) == Some(identity(it)));
        let last = self.all_batches().filter(|(_, it)| it.link.is_none()).map(|(_, it)| it.sequence).max();
        let first = old.places().filter(|it| it.2.is_some()).map(|it| it.1).min();
        let is_next = |last| first.is_some_and(|first| first > last && first - last < SKIPPED_MIN);
        (are_common && last.is_none_or(is_next)).then(|| last.unwrap_or(0))
    }

    /// The first places of those batches that were sent `again` behind one which belongs after them, if either removes.
    /// A purge has made the cluster's order final. And a draft that both sides have published was sent only once.
    fn overtaken(&self, again: &BTreeMap<&String, LostPlace>, old: &History) -> Vec<(u64, u64)> {
        let theirs = HashMap::<_, _>::from_iter(old.batches.iter().map(|(id, it)| (id, it)));
        let mut own = Vec::from_iter(self.all_batches().filter(|(_, it)| it.withdrawn.is_none()));
        own.sort_by_key(|(_, it)| it.sequence);
        let (mut last, mut last_removal, mut overtaken) = ((0, None), (0, None), Vec::new());
        for (id, ours) in own {
            let there = again.get(id).map(|it| (it.after, it.sequence));
            let place = there.map_or((ours.sequence, None), |(after, sequence)| (after, Some(sequence)));
            let is_same_upload = theirs.get(id).is_some_and(|it| it.source.saved_ms == ours.source.saved_ms);
            let is_of_common_draft =
                is_same_upload && self.version(ours.version).is_some_and(|it| it.draft.is_some());
            if place < (if removes(ours) { last } else { last_removal })
                && ours.purged.is_none()
                && !is_of_common_draft
            {
                overtaken.extend(there);
            }
            last = last.max(place);
            last_removal = last_removal.max(if removes(ours) { place } else { (0, None) });
        }
        let purged =
            self.all_batches().filter(|(_, it)| has_lost_removals(it)).map(|(_, it)| it.sequence).max();
        overtaken.retain(|(after, _)| purged <= Some(*after));
        overtaken
    }

    /// For the id of each link, the sequence number of the cluster's batch that has it, or to which it leads back.
    fn forks_by_link(&self, old: &History) -> HashMap<u64, u64> {
        let mut forks =
            HashMap::from_iter(self.all_batches().filter_map(|(_, it)| Some((it.link?.id, it.sequence))));
        forks.extend(self.last_before_links(old).map(|sequence| (0, sequence)));
        let mut places = Vec::from_iter(old.places());
        places.sort_by_key(|(_, sequence, _)| *sequence);
        for link in places.into_iter().filter_map(|it| it.2) {
            if let Some(&after) = forks.get(&link.after) {
                forks.entry(link.id).or_insert(after);
            }
        }
        forks
    }

    /// The backup may have batches of either side, and lack some.
    pub(crate) fn find_fork<'a>(
        &self,
        old: &'a History,
        answers: (bool, Place),
        questions: &mut Questions,
    ) -> Fork<'a> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)));
        let (taken, forks) = (theirs.values().map(|batch| batch.sequence).collect(), self.forks_by_link(old));
        let mut lost = theirs.clone();
        lost.retain(|id, _| self.saved_or_awaited(id).is_none());
        let first = lost.values().copied().min_by_key(|batch| batch.sequence);
        let same = |id: &String, ours: &Batch| {
            theirs.get(id).copied().filter(|it| it.content_hash == ours.content_hash)
        };
        let certain = first.and_then(|first| forks.get(&first.link?.id));
        let earlier = Vec::from_iter(self.all_batches().filter(|(id, ours)| match certain {
            Some(after) => ours.sequence <= *after,
            None => Self::seems_earlier(ours, same(id, ours), first, &taken),
        }));
        let estimate = earlier.iter().map(|(_, ours)| ours.sequence).max().unwrap_or(0);
        let absent = earlier.iter().filter(|(id, ours)| same(id, ours).is_none() && ours.withdrawn.is_none());
        let absent = absent.map(|(id, ours)| (ours.sequence, id.to_string())).collect();

        let place_of = |sequence, link: Option<Link>| {
            let link = link.filter(|it| forks.contains_key(&it.id));
            LostPlace { after: link.map_or(estimate, |it| forks[&it.id]), sequence, link }
        };
        let mut places =
            BTreeMap::from_iter(lost.iter().map(|(id, it)| (*id, place_of(it.sequence, it.link))));
        lost.retain(|_, batch| batch.withdrawn.is_none());
        let mut again = BTreeMap::new();
        for (id, sequence, link) in old.places() {
            let (there, Some(ours)) = (place_of(sequence, link), self.saved_or_awaited(id)) else { continue };
            let is_other_place = match link {
                Some(link) => ours.link.is_none_or(|own| own.id != link.id),
                None => theirs.get(id).is_some_and(|it| it.source.saved_ms != ours.source.saved_ms),
            };
            let is_same = theirs.get(id).is_none_or(|it| it.content_hash == ours.content_hash);
            if is_other_place && is_same && ours.sequence > there.after {
                again.insert(id, there);
            }
        }
        let mut ends = BTreeSet::from_iter(self.overtaken(&again, old));
        let reordered_after = ends.first().map(|(after, _)| *after);
        ends.extend(lost.keys().map(|id| (places[id].after, places[id].sequence)));
        again.retain(|_, it| ends.range((it.after, it.sequence)..=(it.after, u64::MAX)).next().is_some());
        places.extend(again);
        let mut fork = Fork { lost, places, reordered_after, absent, ..Fork::default() };
        self.check_doubts(&mut fork, (old, &forks), answers, questions);
        fork
    }

    /// Has the cluster's later batches follow the lost ones, which are awaited by now, unless the order makes no difference.
    pub(crate) fn put_back(&mut self, fork: &Fork, version: u64) {
        for id in &fork.given_up {
            self.batch_mut(id).withdrawn = Some(version);
        }
        let place = |id: &String, batch: &Batch| {
            fork.places.get(id).map_or((batch.sequence, None), |it| (it.after, Some(it.sequence)))
        };
        let kept = fork.lost.keys().filter(|id| !fork.given_up.contains(*id));
        let start = kept.map(|id| fork.places[id].after).chain(fork.reordered_after).min();
        let start = (start.unwrap_or(u64::MAX), None);
        let mut later = Vec::from_iter(self.all_batches().filter(|(id, batch)| place(id, batch) > start));
        if !later.iter().any(|(_, batch)| removes(batch)) {
            // They stay last, as if they had been sent again. So if more of their side turns up, they move with that.
            let mut lost = Vec::from_iter(
                self.all_batches().filter(|(id, it)| fork.places.contains_key(id) && it.link.is_none()),
            );
            lost.sort_by_key(|(_, batch)| batch.sequence);
            for id in Vec::from_iter(lost.into_iter().map(|(id, _)| id.clone())) {
                self.batch_mut(&id).link = Some(self.next_link(&id, 0));
            }
            return;
        }
        later.sort_by_key(|(id, batch)| place(id, batch));
        let is_any_published = later.iter().any(|(_, batch)| batch.version < version);
        // With none of the cluster's own among them, the lost ones have their places already.
        let keep_numbers = later.is_sorted_by_key(|(_, batch)| batch.sequence)
            && later.iter().all(|(id, it)| {
                fork.places.contains_key(id) && !self.inputs.batches.contains_key(*id) && it.link.is_none()
            });
        let versions = BTreeSet::from_iter(later.iter().map(|(_, batch)| batch.version));
        let later = Vec::from_iter(later.into_iter().map(|(id, batch)| (id.clone(), batch.link)));
        Arc::make_mut(&mut self.inputs.lost).reordered.extend(versions);
        let before =
            self.all_batches().filter(|(_, it)| it.sequence <= start.0).max_by_key(|(_, it)| it.sequence);
        self.inputs.last_link = before.and_then(|(_, it)| it.link).map_or(0, |link| link.id);
        for (id, own) in later {
            self.inputs.last_sequence += u64::from(!keep_numbers);
            let link = match fork.places.get(&id).map_or(own, |it| it.link) {
                Some(link) => self.link_to_last(link.id),
                None => self.next_link(&id, 0),
            };
            let (sequence, batch) = (self.inputs.last_sequence, self.batch_mut(&id));
            batch.link = Some(link);
            let sequence = if keep_numbers { batch.sequence } else { sequence };
            let before = std::mem::replace(&mut batch.sequence, sequence);
            if let Some(effect) = self.inputs.effects.remove(&(before, id.clone())) {
                self.inputs.effects.insert((sequence, id), effect);
            }
        }
        // Closures know their batches by those numbers.
        if is_any_published {
            self.drop_closures_before(version);
        }
    }

    fn batch_mut(&mut self, id: &str) -> &mut Batch {
        let awaited = self.inputs.restore.as_mut().and_then(|restore| restore.awaited.get_mut(id));
        self.inputs.batches.get_mut(id).map(Arc::make_mut).or(awaited).expect("it is saved or awaited")
    }
}

impl<'a> Fork<'a> {
    /// Of the cluster's batches that a lost purge has `rewritten`, leaves those that may be taken from the backup.
    /// That is none if the backup lacks a batch from which the purge may have carried out a removal.
    pub fn keep_consistent(
        &mut self,
        (catalog, old): (&Catalog, &History),
        rewritten: &mut BTreeMap<&'a String, &'a Batch>,
        version: u64,
    ) {
        let purged = rewritten.iter().chain(&self.lost).filter(|(_, batch)| has_lost_removals(batch));
        let through = purged.map(|(_, batch)| batch.sequence).max().unwrap_or(0);
        let left_of = |id: &String| Event::Rewritten { batch: id.clone(), version };
        self.missing.extend(self.absent.range(..through).map(|(_, id)| left_of(id)));
        // What two purges have left of a release cannot be compared if only one side has moved rows into it, or out of it.
        let shared = catalog.shared_versions(old);
        let is_folded_apart = |(id, theirs): &(&&String, &&Batch)| {
            let is_purged_since = |it: &&Batch| it.purged_in().is_some_and(|it| !shared.contains(&it));
            let ours = catalog.saved_or_awaited(id).filter(is_purged_since);
            ours.is_some_and(|it| it.folding_of_rows() != theirs.folding_of_rows())
        };
        self.missing.extend(rewritten.iter().filter(is_folded_apart).map(|(id, _)| left_of(id)));
        if !rewritten.is_empty() {
            self.missing.extend(self.purged_beneath_heads(catalog, old).into_iter().map(left_of));
        }
        if !self.missing.is_empty() {
            rewritten.clear();
            for (id, batch) in self.lost.iter().filter(|(_, batch)| has_lost_removals(batch)) {
                self.given_up.insert(id);
                self.missing.extend(Event::of_batch(id, batch));
            }
            self.give_up_followers(catalog);
        }
        // One that was sent again after the fork may have removed from a batch that the lost side never had.
        let mut live = Vec::from_iter(catalog.all_batches().filter(|(_, batch)| batch.withdrawn.is_none()));
        live.sort_by_key(|(_, batch)| batch.sequence);
        for (id, ours) in
            live.into_iter().skip_while(|(id, _)| rewritten.contains_key(id)).collect::<Vec<_>>()
        {
            if removes(ours) && ours.purged_in().is_none() {
                rewritten.retain(|other, theirs| *other != id || theirs.withdrawn.is_some());
            }
        }
    }
}
