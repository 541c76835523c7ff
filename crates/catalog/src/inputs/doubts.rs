//! What a restore of lost history must ask an operator. A purge or an erasure has seen only its own side of the fork, and cannot be repeated
//! on the other. Where that may matter, the restore is refused unless it is to accept a loss, or to keep the lost batches anyway.
//!
//! Invariant: one option answers several questions, so a refusal has all those that are open.

use std::collections::{BTreeSet, HashMap};
use std::mem::discriminant;
use std::sync::Arc;

use tessera_api::{BatchKind, SettingKind, VersionVector};

use crate::inputs::fork::{Fork, LostPlace, Place, has_lost_removals, removes};
use crate::{Batch, Catalog, DraftChange, Event, History, Refusal};

/// The first few of each kind.
#[derive(Default)]
pub(crate) struct Questions(Vec<Refusal>);

impl Extend<Refusal> for Questions {
    fn extend<T: IntoIterator<Item = Refusal>>(&mut self, questions: T) {
        for question in questions {
            let alike = self.0.iter().filter(|it| discriminant(*it) == discriminant(&question)).count();
            // The others speak of "such batches".
            let most = if matches!(question, Refusal::ChangedOnBothSides(_) | Refusal::TwoValues(_)) {
                20
            } else {
                1
            };
            self.0.extend((alike < most).then_some(question));
        }
    }
}

impl Questions {
    /// Refuses the restore if there are any.
    pub fn ask(&self) -> Result<(), Refusal> {
        match &self.0[..] {
            [] => Ok(()),
            [only] => Err(only.clone()),
            all => Err(Refusal::Several(Vec::from_iter(all.iter().map(Refusal::to_string)).join(". Also, "))),
        }
    }
}

impl Batch {
    /// Whether a purge has carried out its removals, if only within its draft. No withdrawal can then undo them.
    pub fn has_removed_for_good(&self) -> bool {
        removes(self) && self.purged.is_some_and(|purged| purged.version.is_some())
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
    /// `forks` has the sequence number to which each link leads back.
    pub(crate) fn check_doubts<'a>(
        &self,
        fork: &mut Fork<'a>,
        (old, forks): (&'a History, &HashMap<u64, u64>),
        (accept_loss, place): (bool, Place),
        questions: &mut Questions,
    ) {
        let of_losses = if accept_loss { &mut Questions::default() } else { &mut *questions };
        self.check_removals(fork, old, place, of_losses);
        if place == Place::Fork {
            self.check_erasures(fork, old, forks, of_losses);
            self.check_lost_withdrawals(fork, old, of_losses);
            of_losses
                .extend(self.withdrawn_and_purged_in_draft(old).cloned().map(Refusal::WithdrawnAndPurged));
        }
        self.check_heads(fork, old, of_losses);
        // No loss settles these, since the triples in doubt are the cluster's own.
        if place == Place::Fork {
            let missed = self.missed_by_lost_erasure(fork, old).cloned();
            questions.extend(missed.map(Refusal::ErasedBefore));
            questions.extend(self.missed_by_lost_masks(old));
            questions.extend(self.purged_in_ended_draft(old).cloned().map(Refusal::PurgedInEndedDraft));
        }
    }

    /// The cluster's batches, less those that were purged only in their drafts, and before the fork.
    fn batches_in_doubt(&self, old: &History) -> impl Iterator<Item = (&String, &Batch)> {
        let has_purged = self.is_since_fork(*self.drafts.last_purge(), old);
        self.all_batches()
            .filter(move |(_, it)| has_purged || it.purged.is_none_or(|it| it.version != Some(0)))
    }

    /// Holds the lost batches against the patches and replacements that the cluster has saved since, and purged.
    fn check_removals(&self, fork: &mut Fork, old: &History, place: Place, questions: &mut Questions) {
        for (id, ours) in
            self.batches_in_doubt(old).filter(|(_, it)| has_lost_removals(it) || it.has_lost_deletions())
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
                let is_of_quads = [ours, *theirs].iter().any(|it| it.source.released_graphs().is_some());
                let are_replacements = are_replacements && (is_same_graph || !is_of_quads);
                let is_replaced =
                    is_replace(ours) && is_same_graph && (are_replacements || ours.source.graph.is_some());
                if ours.source.keeps_edits() && theirs.band(lost) == tessera_rdf::Band::Edit {
                    continue;
                }
                // Only a replacement is known to keep to one graph.
                if !is_replaced && (are_replacements || place == Place::ForkDespitePurges) {
                    continue;
                }
                fork.given_up.insert(*lost);
                let (lost, by) = (lost.to_string(), id.clone());
                questions.extend([match is_replaced {
                    true => Refusal::ReplacedSince { lost, by },
                    false => Refusal::RemovedSince { lost, by },
                }]);
            }
        }
    }

    /// An erasure patches the live graphs and the drafts, wherever it finds its term. So one in either place, or a purged patch,
    /// may have missed a lost batch in any. If it found nothing, it has left only its block.
    fn check_erasures<'a>(
        &self,
        fork: &mut Fork<'a>,
        old: &'a History,
        forks: &HashMap<u64, u64>,
        questions: &mut Questions,
    ) {
        let question = |lost: &String, by: Option<(&String, &Batch)>| match by {
            Some((by, patch)) if patch.has_lost_deletions() => {
                Refusal::RemovedSince { lost: lost.clone(), by: by.clone() }
            }
            _ => Refusal::ErasedSince(lost.clone()),
        };
        let (in_draft, has_blocked) =
            (self.erasures_in_drafts_since(old).pop(), self.is_since_fork(*self.drafts.last_block(), old));
        let live = self
            .batches_in_doubt(old)
            .filter(|(_, it)| it.may_have_erased())
            .max_by_key(|(_, it)| it.sequence);
        let older_before = self.older_erasures_come_before();
        let erasure_after = |sequence| live.filter(|(_, ours)| ours.sequence > sequence).or(in_draft);
        // A lost erasure adds nothing.
        for (lost, _) in fork.lost.iter().filter(|(_, it)| !it.source.traces.is_erasure) {
            let by = erasure_after(fork.places[lost].after);
            if by.is_some() || has_blocked || fork.places[lost].after < older_before {
                questions.extend([question(lost, by)]);
                fork.given_up.insert(lost);
            }
        }
        let withdrawn = BTreeSet::from_iter(old.drafts.iter().filter_map(|it| match &*it.record.change {
            DraftChange::Withdrawal(id) => Some((it.record.id, id)),
            _ => None,
        }));
        // Release 0.4 gave no links. But a backup of just one history shows how far that was the cluster's.
        let is_one_history = matches!(&old.draft_ids[..], [only] if only.cluster == Some(self.cluster));
        let identity = |it: &Batch| (it.content_hash, it.sequence, it.source.saved_ms);
        let shared = old.batches.iter().filter(|(id, theirs)| {
            is_one_history && self.saved_or_awaited(id).is_some_and(|ours| identity(ours) == identity(theirs))
        });
        let shared = shared.map(|(_, it)| it.sequence).max().unwrap_or(0);
        for theirs in old.drafts.iter().filter(|it| self.lacks(&it.record.event())) {
            let Some((lost, batch)) = theirs.record.change.as_batch() else { continue };
            let after = theirs.record.link.and_then(|link| forks.get(&link.after));
            let by =
                erasure_after(after.copied().unwrap_or(shared)).filter(|_| !batch.source.traces.is_erasure);
            // A blocked term keeps a draft from being published.
            if by.is_some() && !withdrawn.contains(&(theirs.record.id, lost)) {
                questions.extend([question(lost, by)]);
                fork.given_up_in_drafts.insert(&theirs.key);
            }
        }
    }

    /// Release 0.4 gave no link to a block or to a patch in a draft, so only their dates place them. This is the sequence number of the
    /// first batch that was saved after all of them, or 0 if there are none.
    fn older_erasures_come_before(&self) -> u64 {
        let blocks = self.settings.standing().values().filter(|it| {
            (it.kind, it.value.is_some()) == (SettingKind::Blocked, true)
                && it.seen == VersionVector::default()
                && !self.inputs.lost.events.contains(&Event::Set(Arc::clone(it)))
        });
        let patches = self.erasures_in_drafts(|link| link.is_none());
        let dates = blocks.map(|it| it.number).chain(patches.iter().map(|(_, it)| it.source.saved_ms));
        let Some(last_ms) = dates.max() else { return 0 };
        let later = self.inputs.batches.values().filter(|it| it.source.saved_ms > last_ms);
        later.map(|it| it.sequence).min().unwrap_or(u64::MAX)
    }

    /// One of the cluster's later batches that a lost block might have refused, or an update that may have copied what a lost erasure deletes.
    fn missed_by_lost_erasure(&self, fork: &Fork, old: &History) -> Option<&String> {
        let blocks = self.inputs.lost.events.iter().filter_map(Event::setting);
        let blocks = blocks.filter(|it| it.kind == SettingKind::Blocked && it.value.is_some());
        let blocked_ms = blocks.map(|it| it.number).min();
        if blocked_ms.is_none() && !fork.lost.values().any(|it| it.source.traces.is_erasure) {
            return None;
        }
        let after = fork.places.values().map(|it| it.after).min();
        let theirs = BTreeSet::from_iter(old.batches.iter().map(|(id, _)| id));
        let is_in_doubt = |(id, ours): &(&String, &Arc<Batch>)| {
            // If no batch is lost, no link shows the fork.
            let is_later = after.map_or_else(
                || !theirs.contains(id) || Some(ours.source.saved_ms) > blocked_ms,
                |after| ours.sequence > after,
            );
            let traces = &ours.source.traces;
            let may_have_it = blocked_ms.is_some() || traces.request.is_some() || traces.transfer.is_some();
            is_later && may_have_it && ours.withdrawn.is_none() && !traces.is_erasure
        };
        self.inputs.batches.iter().find(is_in_doubt).map(|(id, _)| id)
    }

    /// A withdrawal cannot bring back what a purge on the other side has erased.
    fn check_lost_withdrawals<'a>(&self, fork: &mut Fork<'a>, old: &'a History, questions: &mut Questions) {
        for (id, theirs) in &old.batches {
            let Some(ours) = self.saved_or_awaited(id).filter(|it| it.content_hash == theirs.content_hash)
            else {
                continue;
            };
            if ours.is_retired() || theirs.is_retired() {
                continue;
            }
            let is_purged_there = theirs.has_removed_for_good() || old.withdrawn_and_purged.contains(id);
            let is_base = ours.withdrawn.is_none() && ours.folded.is_some_and(|it| it.covered_in.is_none());
            let lost = match self.lost_purge() {
                _ if theirs.withdrawn.is_some() && (ours.has_removed_for_good() || is_base) => {
                    fork.not_withdrawn.insert(id);
                    None
                }
                Some(version) if ours.withdrawn.is_some() && is_purged_there => Some(version),
                _ => continue,
            };
            questions.extend([Refusal::WithdrawnAndPurged(id.clone())]);
            fork.missing.extend(lost.map(|version| Event::Rewritten { batch: id.clone(), version }));
        }
    }
}
