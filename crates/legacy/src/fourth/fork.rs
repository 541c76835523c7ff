use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::fourth::api::BatchKind;

use crate::fourth::{Batch, Catalog, Event, History, Refusal};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Fork,
    ForkDespitePurges,
}

pub struct Fork<'a> {
    lost: BTreeMap<&'a String, &'a Batch>,
    after: u64,
    absent: BTreeMap<u64, String>,
    given_up: BTreeSet<&'a String>,
    pub missing: Vec<Event>,
}

fn removes(batch: &Batch) -> bool {
    batch.source.kind != BatchKind::Add && batch.withdrawn.is_none()
}

fn has_lost_removals(batch: &Batch) -> bool {
    removes(batch) && batch.purged_in().is_some()
}

pub fn check_unforked(old: &History) -> Result<(), Refusal> {
    let mut sequences = Vec::from_iter(old.batches.iter().map(|(_, batch)| batch.sequence));
    sequences.sort_unstable();
    let Some(fork) = sequences.windows(2).find(|two| two[0] == two[1] && two[0] > 0) else { return Ok(()) };
    let is_later = |(_, batch): &&(String, Batch)| batch.sequence >= fork[0] && batch.withdrawn.is_none();
    let later = Vec::from_iter(old.batches.iter().filter(is_later));
    match later.iter().find(|(_, batch)| has_lost_removals(batch)) {
        Some((id, _)) if later.len() > 1 => Err(Refusal::TwoHistories(id.clone())),
        _ => Ok(()),
    }
}

impl Catalog {
    fn all_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        let awaited = self.restore.iter().flat_map(|restore| &restore.awaited);
        self.batches.iter().map(|(id, batch)| (id, &**batch)).chain(awaited)
    }

    pub fn find_fork<'a>(
        &self,
        old: &'a History,
        accept_loss: bool,
        place: Place,
    ) -> Result<Fork<'a>, Refusal> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)));
        let taken = BTreeSet::from_iter(theirs.values().map(|batch| batch.sequence));
        let mut lost = theirs.clone();
        lost.retain(|id, _| self.saved_or_awaited(id).is_none());
        let first = lost.values().map(|batch| batch.sequence).min().unwrap_or(u64::MAX);
        lost.retain(|_, batch| batch.withdrawn.is_none());

        let (mut after, mut absent, mut given_up) = (0, BTreeMap::new(), BTreeSet::new());
        for (id, ours) in self.all_batches() {
            let same = theirs.get(id).filter(|it| it.content_hash == ours.content_hash);
            let is_earlier = match same {
                Some(same) => same.sequence < first,
                None => ours.sequence < first && !taken.contains(&ours.sequence),
            };
            if is_earlier {
                after = after.max(ours.sequence);
            }
            if is_earlier && same.is_none() && ours.withdrawn.is_none() {
                absent.insert(ours.sequence, id.clone());
            }
            if !has_lost_removals(ours) {
                continue;
            }
            let is_before = |theirs: &Batch| !is_earlier || theirs.source.saved_ms < ours.source.saved_ms;
            for (lost, theirs) in lost.iter().filter(|(_, theirs)| is_before(theirs)) {
                let is_replace = |batch: &Batch| batch.source.kind == BatchKind::Replace;
                let (is_same_graph, are_replacements) =
                    (theirs.source.graph == ours.source.graph, is_replace(ours) && is_replace(theirs));
                let is_replaced =
                    is_replace(ours) && is_same_graph && (are_replacements || ours.source.graph.is_some());
                if !is_replaced && (are_replacements || place == Place::ForkDespitePurges) {
                    continue;
                }
                given_up.insert(*lost);
                if !accept_loss {
                    let (lost, by) = (lost.to_string(), id.clone());
                    return Err(match is_replaced {
                        true => Refusal::ReplacedSince { lost, by },
                        false => Refusal::RemovedSince { lost, by },
                    });
                }
            }
        }
        Ok(Fork { lost, after, absent, given_up, missing: Vec::new() })
    }

    pub fn put_back(&mut self, fork: &Fork, version: u64) {
        for id in &fork.given_up {
            self.batch_mut(id).withdrawn = Some(version);
        }
        let is_later = |(id, batch): &(&String, &Batch)| {
            batch.sequence > fork.after && batch.withdrawn.is_none() && !fork.lost.contains_key(id)
        };
        let mut later = Vec::from_iter(self.all_batches().filter(is_later));
        let lost = Vec::from_iter(fork.lost.iter().filter(|(id, _)| !fork.given_up.contains(*id)));
        let mut both = lost.iter().map(|(_, batch)| **batch).chain(later.iter().map(|(_, batch)| *batch));
        if lost.is_empty() || !both.any(removes) {
            return;
        }
        later.sort_by_key(|(_, batch)| batch.sequence);
        let is_any_published = later.iter().any(|(_, batch)| batch.version < version);
        for id in Vec::from_iter(later.into_iter().map(|(id, _)| id.clone())) {
            self.last_sequence += 1;
            let sequence = self.last_sequence;
            let before = std::mem::replace(&mut self.batch_mut(&id).sequence, sequence);
            if let Some(effect) = self.effects.remove(&(before, id.clone())) {
                self.effects.insert((sequence, id), effect);
            }
        }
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
