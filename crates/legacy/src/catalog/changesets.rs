use super::*;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    pub batches: Vec<String>,
    pub forgotten: Vec<String>,
}

impl Changeset {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.forgotten.is_empty()
    }
}

impl Catalog {
    pub fn apply_changeset(&self, changeset: &Changeset, closure: &mut ClosureFiles) {
        changeset.forgotten.iter().for_each(|id| closure.batches.remove(self.batches[id].sequence));
        changeset.batches.iter().for_each(|id| closure.batches.insert(self.batches[id].sequence));
    }

    pub fn withdrawn_in(&self, closure: &ClosureFiles) -> impl Iterator<Item = &Batch> {
        let pending = self.pending_batches().map(|(_, batch)| batch);
        pending.filter(|batch| batch.withdrawn.is_some() && closure.batches.contains(batch.sequence))
    }

    pub fn missing_from(&self, closure: &ClosureFiles) -> Vec<&String> {
        if closure.batches.is_empty() {
            return self.live_batches().collect();
        }
        let is_missing =
            |batch: &Batch| batch.withdrawn.is_none() && !closure.batches.contains(batch.sequence);
        self.pending_batches().filter(|(_, batch)| is_missing(batch)).map(|(id, _)| id).collect()
    }

    pub fn changeset_for(&self, closure: &ClosureFiles) -> Changeset {
        let first = self.withdrawn_in(closure).map(|batch| batch.sequence).min();
        let from_first = first.into_iter().flat_map(|first| {
            self.batches
                .iter()
                .filter(move |(_, it)| it.sequence >= first && closure.batches.contains(it.sequence))
        });
        let (mut forgotten, mut replaced) = (Vec::new(), BTreeSet::new());
        for id in self.in_sequence(from_first.map(|(id, _)| id)) {
            let batch = &self.batches[&id];
            let is_forgotten = match &batch.source {
                _ if batch.withdrawn.is_some() => {
                    replaced.clear();
                    true
                }
                Source { kind: BatchKind::Add, .. } => false,
                Source { kind: BatchKind::Replace, graph, .. } => replaced.insert(graph),
                Source { kind: BatchKind::Patch, .. } => true,
            };
            forgotten.extend(is_forgotten.then_some(id));
        }
        let again = forgotten.iter().filter(|id| self.batches[*id].withdrawn.is_none());
        Changeset { batches: self.in_sequence(again.chain(self.missing_from(closure))), forgotten }
    }
}
