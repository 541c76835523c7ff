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

use crate::changes::EXACT_IN_JSON;
use crate::{Batch, Catalog, DraftChange, Event, History, Refusal};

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
    lost: BTreeMap<&'a String, &'a Batch>,
    /// Where those go, the withdrawn ones, and those of the cluster that were first sent before one of them.
    places: BTreeMap<&'a String, LostPlace>,
    /// The live batches from before the fork that the backup lacks, by their sequence numbers.
    absent: BTreeMap<u64, String>,
    /// The lost batches that are to be recorded as withdrawn.
    given_up: BTreeSet<&'a String>,
    /// The keys of such batches in drafts.
    pub given_up_in_drafts: BTreeSet<&'a String>,
    /// The batches whose lost withdrawals are given up.
    pub not_withdrawn: BTreeSet<&'a String>,
    /// What the restore goes without.
    pub missing: Vec<Event>,
}

#[derive(Clone, Copy)]
struct LostPlace {
    /// The sequence number of the cluster's batch after which its side has forked.
    after: u64,
    /// Its number on that side.
    sequence: u64,
    /// Its link there, if that leads back to the fork. Otherwise `after` is an estimate.
    link: Option<Link>,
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
        self.purged.map_or_else(|| self.triples_hashed(), |purged| purged.triples_left)
    }

    /// Whether it has taken away triples of which a lost batch may have more.
    pub(crate) fn may_have_erased(&self) -> bool {
        self.has_lost_deletions() || self.source.traces.is_erasure && self.withdrawn.is_none()
    }

    /// Whether it is a patch that a purge has cut, here or in its draft.
    fn has_lost_deletions(&self) -> bool {
        self.source.kind == BatchKind::Patch
            && removes(self)
            && (self.purged_in().is_some() || self.has_lost_triples())
    }
}

impl Catalog {
    /// The saved batches, and those that a restore awaits.
    fn all_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        let awaited = self.restore.iter().flat_map(|restore| &restore.awaited);
        self.batches.iter().map(|(id, batch)| (id, &**batch)).chain(awaited)
    }

    /// The link of a batch that is getting the last place. Two sides of a fork never have the same next job.
    pub(crate) fn next_link(&mut self, batch: &str, saved_ms: u64) -> Link {
        let numbers = [self.last_link, self.last_sequence, saved_ms].map(u64::to_le_bytes);
        let hash = xxh3_64_with_seed(&[numbers.as_flattened(), batch.as_bytes()].concat(), self.next_job);
        self.link_to_last(1 + hash % (EXACT_IN_JSON - 1))
    }

    fn link_to_last(&mut self, id: u64) -> Link {
        Link { id, after: std::mem::replace(&mut self.last_link, id) }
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

    /// For the id of each link, the sequence number of the cluster's batch that has it, or to which it leads back.
    fn forks_by_link(&self, old: &History) -> HashMap<u64, u64> {
        let mut forks =
            HashMap::from_iter(self.all_batches().filter_map(|(_, it)| Some((it.link?.id, it.sequence))));
        if self.all_batches().all(|(_, it)| it.link.is_some()) && old.places().all(|it| it.2.is_some()) {
            forks.insert(0, 0);
        }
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
        accept_loss: bool,
        place: Place,
    ) -> Result<Fork<'a>, Refusal> {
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
        let ends = BTreeSet::from_iter(lost.keys().map(|id| (places[id].after, places[id].sequence)));
        for (id, sequence, link) in old.places() {
            let there = place_of(sequence, link);
            let is_sent_again = self.saved_or_awaited(id).is_some_and(|ours| {
                ours.sequence > there.after
                    && theirs.get(id).is_none_or(|it| it.content_hash == ours.content_hash)
            });
            let is_followed = ends.range((there.after, sequence)..=(there.after, u64::MAX)).next().is_some();
            if is_sent_again && is_followed && there.link.is_some() {
                places.insert(id, there);
            }
        }
        let mut fork = Fork { lost, places, absent, ..Fork::default() };
        self.check_removals(&mut fork, accept_loss, place)?;
        if place == Place::Fork {
            self.check_erasures(&mut fork, old, &forks, accept_loss)?;
            self.check_lost_withdrawals(&mut fork, old, accept_loss)?;
            if let Some(id) = self.withdrawn_and_purged_in_draft(old).filter(|_| !accept_loss) {
                return Err(Refusal::WithdrawnAndPurged(id.clone()));
            }
        }
        Ok(fork)
    }

    /// Holds the lost batches against the patches and replacements that the cluster has saved since, and purged.
    fn check_removals(&self, fork: &mut Fork, accept_loss: bool, place: Place) -> Result<(), Refusal> {
        for (id, ours) in
            self.all_batches().filter(|(_, it)| has_lost_removals(it) || it.has_lost_deletions())
        {
            for (lost, theirs) in &fork.lost {
                let LostPlace { after, link, .. } = fork.places[lost];
                // If the first lost batches are missing, an estimate puts the fork too late.
                if ours.sequence <= after
                    && (link.is_some() || ours.source.saved_ms <= theirs.source.saved_ms)
                {
                    continue;
                }
                let is_replace = |batch: &Batch| batch.source.kind == BatchKind::Replace;
                let (is_same_graph, are_replacements) =
                    (theirs.source.graph == ours.source.graph, is_replace(ours) && is_replace(theirs));
                let is_replaced =
                    is_replace(ours) && is_same_graph && (are_replacements || ours.source.graph.is_some());
                // Only a replacement is known to keep to one graph.
                if !is_replaced && (are_replacements || place == Place::ForkDespitePurges) {
                    continue;
                }
                fork.given_up.insert(*lost);
                if !accept_loss {
                    let (lost, by) = (lost.to_string(), id.clone());
                    return Err(match is_replaced {
                        true => Refusal::ReplacedSince { lost, by },
                        false => Refusal::RemovedSince { lost, by },
                    });
                }
            }
        }
        Ok(())
    }

    /// An erasure patches the live graphs and the drafts, wherever it finds its term. So one in either place, or a purged patch,
    /// may have missed a lost batch in any. If it found nothing, it has left only its block.
    fn check_erasures<'a>(
        &self,
        fork: &mut Fork<'a>,
        old: &'a History,
        forks: &HashMap<u64, u64>,
        accept_loss: bool,
    ) -> Result<(), Refusal> {
        let give_up = |lost: &String, by: Option<(&String, &Batch)>| match by {
            _ if accept_loss => Ok(()),
            Some((by, patch)) if patch.has_lost_deletions() => {
                Err(Refusal::RemovedSince { lost: lost.clone(), by: by.clone() })
            }
            _ => Err(Refusal::ErasedSince(lost.clone())),
        };
        let (in_draft, has_blocked) = (self.erasures_in_drafts_since(old).pop(), self.has_blocked_since(old));
        let live =
            self.all_batches().filter(|(_, it)| it.may_have_erased()).max_by_key(|(_, it)| it.sequence);
        let erasure_after = |sequence| live.filter(|(_, ours)| ours.sequence > sequence).or(in_draft);
        // A lost erasure adds nothing.
        for (lost, _) in fork.lost.iter().filter(|(_, it)| !it.source.traces.is_erasure) {
            let by = erasure_after(fork.places[lost].after);
            if by.is_some() || has_blocked {
                give_up(lost, by)?;
                fork.given_up.insert(lost);
            }
        }
        let withdrawn = BTreeSet::from_iter(old.drafts.iter().filter_map(|it| match &*it.record.change {
            DraftChange::Withdrawal(id) => Some((it.record.id, id)),
            _ => None,
        }));
        for theirs in old.drafts.iter().filter(|it| self.lacks(&it.record.event())) {
            let Some((lost, batch)) = theirs.record.change.as_batch() else { continue };
            let after = theirs.record.link.and_then(|link| forks.get(&link.after));
            let by = erasure_after(after.copied().unwrap_or(0)).filter(|_| !batch.source.traces.is_erasure);
            // A blocked term keeps a draft from being published.
            if by.is_some() && !withdrawn.contains(&(theirs.record.id, lost)) {
                give_up(lost, by)?;
                fork.given_up_in_drafts.insert(&theirs.key);
            }
        }
        Ok(())
    }

    /// A withdrawal cannot bring back what a purge on the other side has erased.
    fn check_lost_withdrawals<'a>(
        &self,
        fork: &mut Fork<'a>,
        old: &'a History,
        accept_loss: bool,
    ) -> Result<(), Refusal> {
        for (id, theirs) in &old.batches {
            let Some(ours) = self.saved_or_awaited(id).filter(|it| it.content_hash == theirs.content_hash)
            else {
                continue;
            };
            let is_purged_there = has_lost_removals(theirs) || old.withdrawn_and_purged.contains(id);
            let lost = match self.lost_purge() {
                _ if theirs.withdrawn.is_some() && has_lost_removals(ours) => {
                    fork.not_withdrawn.insert(id);
                    None
                }
                Some(version) if ours.withdrawn.is_some() && is_purged_there => Some(version),
                _ => continue,
            };
            if !accept_loss {
                return Err(Refusal::WithdrawnAndPurged(id.clone()));
            }
            fork.missing.extend(lost.map(|version| Event::Rewritten { batch: id.clone(), version }));
        }
        Ok(())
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
        let start = kept.map(|id| (fork.places[id].after, None)).min().unwrap_or((u64::MAX, None));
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
        let versions = BTreeSet::from_iter(later.iter().map(|(_, batch)| batch.version));
        let later = Vec::from_iter(later.into_iter().map(|(id, batch)| (id.clone(), batch.link)));
        Arc::make_mut(&mut self.lost).reordered.extend(versions);
        let before =
            self.all_batches().filter(|(_, it)| it.sequence <= start.0).max_by_key(|(_, it)| it.sequence);
        self.last_link = before.and_then(|(_, it)| it.link).map_or(0, |link| link.id);
        for (id, own) in later {
            self.last_sequence += 1;
            let link = match fork.places.get(&id).map_or(own, |it| it.link) {
                Some(link) => self.link_to_last(link.id),
                None => self.next_link(&id, 0),
            };
            let (sequence, batch) = (self.last_sequence, self.batch_mut(&id));
            batch.link = Some(link);
            let before = std::mem::replace(&mut batch.sequence, sequence);
            if let Some(effect) = self.effects.remove(&(before, id.clone())) {
                self.effects.insert((sequence, id), effect);
            }
        }
        // Closures know their batches by those numbers.
        if is_any_published {
            self.drop_closures_before(version);
        }
    }

    fn batch_mut(&mut self, id: &str) -> &mut Batch {
        let awaited = self.restore.as_mut().and_then(|restore| restore.awaited.get_mut(id));
        self.batches.get_mut(id).map(Arc::make_mut).or(awaited).expect("it is saved or awaited")
    }
}

impl<'a> Fork<'a> {
    /// Of the cluster's batches that a lost purge has `rewritten`, leaves those that may be taken from the backup.
    /// That is none if the backup lacks a batch from which the purge may have carried out a removal.
    pub fn keep_consistent(
        &mut self,
        catalog: &Catalog,
        rewritten: &mut BTreeMap<&'a String, &'a Batch>,
        version: u64,
    ) {
        let purged = rewritten.iter().chain(&self.lost).filter(|(_, batch)| has_lost_removals(batch));
        let through = purged.map(|(_, batch)| batch.sequence).max().unwrap_or(0);
        let left_of = |id: &String| Event::Rewritten { batch: id.clone(), version };
        self.missing.extend(self.absent.range(..through).map(|(_, id)| left_of(id)));
        if !self.missing.is_empty() {
            rewritten.clear();
            for (id, batch) in self.lost.iter().filter(|(_, batch)| has_lost_removals(batch)) {
                self.given_up.insert(id);
                self.missing.extend(Event::of_batch(id, batch));
            }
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
