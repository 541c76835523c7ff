//! A salvage from both sides of a fork, restored into a new cluster. That cluster is neither side, so it cannot tell which was the
//! earlier. Where that matters, or a purge on one side has missed the other, it goes on only on an operator's word.

use std::collections::HashMap;

use tessera_api::{BatchKind, Link, first_after_fork};

use crate::inputs::fork::{has_lost_removals, removes};
use crate::{DraftChange, History, Refusal};

impl History {
    /// Every place that a batch has had.
    pub(crate) fn places(&self) -> impl Iterator<Item = (&String, u64, Option<Link>)> {
        let others = self.other_places.iter().map(|it| (&it.batch, it.sequence, it.link));
        self.batches.iter().map(|(id, batch)| (id, batch.sequence, batch.link)).chain(others)
    }

    /// Makes one history of its sides. Unless they are to be kept `anyway`, their order must make no difference.
    pub(crate) fn join_sides(&mut self, anyway: bool) -> Result<(), Refusal> {
        let first = first_after_fork(self.places().map(|(_, sequence, link)| (sequence, link)));
        let first = first.filter(|_| !self.is_one_chain());
        if !anyway {
            first.into_iter().try_for_each(|first| self.check_batches_from(first))?;
            self.check_drafts()?;
            if let Some(id) = self.withdrawn_and_purged.first() {
                return Err(Refusal::TwoHistories(id.clone()));
            }
        }
        let Some(first) = first else { return Ok(()) };
        let since_fork = self.batches.iter().filter(|(_, it)| it.sequence >= first);
        let since_fork = since_fork.map(|(id, _)| id.clone()).collect();
        self.put_side_after_side();
        self.keep_last_heads(&since_fork)
    }

    /// Whether one side has had all the batches in just this order, as when it has taken the other back.
    fn is_one_chain(&self) -> bool {
        let mut places =
            Vec::from_iter(self.batches.iter().map(|(_, it)| (it.sequence, it.link.unwrap_or_default())));
        places.sort_by_key(|(sequence, _)| *sequence);
        places.windows(2).all(|two| two[0].0 < two[1].0 && two[0].1.id == two[1].1.after)
    }

    fn check_batches_from(&self, first: u64) -> Result<(), Refusal> {
        let later = self.batches.iter().filter(|(_, it)| it.sequence >= first && it.withdrawn.is_none());
        let find =
            |is_it: fn(&_) -> bool| later.clone().find(|(_, batch)| is_it(batch)).map(|it| it.0.clone());
        let doubt =
            find(has_lost_removals).map(Refusal::TwoHistories).or(find(removes).map(Refusal::TwoOrders));
        doubt.filter(|_| later.count() > 1).map_or(Ok(()), Err)
    }

    fn check_drafts(&self) -> Result<(), Refusal> {
        let mut records = Vec::from_iter(self.drafts.iter().map(|it| &it.record));
        records.sort_by_key(|it| it.id);
        for draft in records.chunk_by(|one, other| one.id == other.id) {
            let links = || draft.iter().flat_map(|it| it.link);
            let is_of_one_side = self.draft_ids.iter().any(|ids| links().all(|link| ids.knows(link.id)));
            let needs_order = draft.iter().any(|it| match &*it.change {
                DraftChange::Batch { record, .. } => record.source.kind != BatchKind::Add,
                DraftChange::Withdrawal(_) => false,
                DraftChange::Rules(_) => true,
            });
            if needs_order && !is_of_one_side {
                return Err(Refusal::TwoOrders(format!("draft {}", draft[0].draft.name)));
            }
        }
        Ok(())
    }

    /// The side that has saved a batch last comes last. Batches without links do not show their sides, and go by their numbers.
    fn put_side_after_side(&mut self) {
        let mut places = Vec::from_iter(self.places());
        places.sort_by_key(|(_, sequence, _)| *sequence);
        let mut followers = HashMap::<u64, usize>::new();
        places.iter().flat_map(|it| it.2).for_each(|link| *followers.entry(link.after).or_default() += 1);
        let times = HashMap::<_, _>::from_iter(
            self.batches.iter().map(|(id, it)| (id, (it.link, it.source.saved_ms))),
        );
        // For each link, the first links of the sides that lead to it. And when each of those sides saved its last batch.
        let (mut paths, mut ends) = (HashMap::<u64, Vec<u64>>::new(), HashMap::<u64, u64>::new());
        for (id, link) in places.iter().filter_map(|&(id, _, link)| Some((id, link?))) {
            let mut path = paths.get(&link.after).cloned().unwrap_or_default();
            path.extend((followers[&link.after] > 1).then_some(link.id));
            let saved_ms = times.get(id).filter(|it| it.0 == Some(link)).map_or(0, |it| it.1);
            path.iter().for_each(|side| {
                _ = ends.entry(*side).and_modify(|it| *it = saved_ms.max(*it)).or_insert(saved_ms)
            });
            paths.insert(link.id, path);
        }
        places.sort_by_cached_key(|(.., link)| {
            Vec::from_iter(link.iter().flat_map(|it| &paths[&it.id]).map(|side| (ends[side], *side)))
        });
        // A batch that was sent on both sides counts where it was sent first.
        let ranks = HashMap::<_, _>::from_iter(
            places.iter().enumerate().rev().map(|(rank, it)| (it.0.clone(), rank)),
        );
        self.batches.sort_by_key(|(id, _)| ranks[id]);
        let (mut sequence, mut after) = (0u64, 0);
        for (_, batch) in &mut self.batches {
            sequence = batch.sequence.max(sequence.saturating_add(1));
            batch.sequence = sequence;
            batch.link =
                batch.link.map(|Link { id, .. }| Link { id, after: std::mem::replace(&mut after, id) });
        }
    }
}
