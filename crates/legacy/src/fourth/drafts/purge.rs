use std::collections::BTreeMap;
use std::sync::Arc;

use crate::fourth::api::Purged;
use serde::{Deserialize, Serialize};

use crate::fourth::{Batch, Catalog, Chunk, Draft, JobId, Refusal, Remaining, RunState};

pub type DraftBatchKey = (u64, u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DraftPurge {
    stamp: u64,
    counts: BTreeMap<u64, usize>,
    rewritten: Option<Vec<(DraftBatchKey, Vec<Chunk>)>>,
}

impl Draft {
    fn erase_quotes(&mut self, count: usize) {
        let before = self.clone();
        let batches = before.contents_after(count).batches;
        let graphs = Vec::from_iter(batches.iter().filter_map(|(_, batch)| batch.source.graph.as_ref()));
        for (id, _) in &batches {
            let (batch, update) = self.batch_mut(id);
            batch.source.prefixes.0.clear();
            batch.source.traces.reach = None;
            batch.source.imports.retain(|iri| graphs.contains(&iri));
            update.iter_mut().for_each(|update| update.request = None);
        }
        self.reports.retain(|_, report| report.state == RunState::Running);
    }
}

impl Catalog {
    pub fn drafts_to_rewrite(&self) -> Option<(u64, Vec<(DraftBatchKey, &Batch)>)> {
        let purge = self.draft_purge.as_ref().filter(|it| it.rewritten.is_none())?;
        let mut batches = Vec::new();
        for draft in self.drafts.values() {
            let contents = draft.contents_after(purge.counts.get(&draft.id).copied().unwrap_or(0));
            let kept = contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id));
            batches.extend(kept.map(|&(_, batch)| ((draft.id, batch.sequence), &**batch)));
        }
        Some((purge.stamp, batches))
    }

    pub fn accept_purge_of_drafts(&mut self) {
        let counts = BTreeMap::from_iter(self.drafts.values().map(|draft| (draft.id, draft.changes.len())));
        let rewritten = counts.is_empty().then(Vec::new);
        self.draft_purge = Some(Arc::new(DraftPurge { stamp: self.draft_changes, counts, rewritten }));
        for (name, draft) in &self.drafts.clone() {
            if !draft.contents().withdrawn.is_empty() {
                self.forget_closure_of(name, "a purge has made batches final");
            }
        }
    }

    pub fn have_drafts_outgrown_purge(&self) -> bool {
        self.draft_purge.as_ref().map_or(0, |purge| purge.stamp) != self.draft_changes
    }

    pub fn rewrite_drafts(
        &mut self,
        job: JobId,
        (run, stamp): (u64, u64),
        batches: &[(DraftBatchKey, Vec<Remaining>)],
    ) -> Result<(), Refusal> {
        let before = self.clone();
        let is_due = before.purge_to_rewrite().is_some_and(|purge| purge.run == run);
        let (_, old) =
            before.drafts_to_rewrite().filter(|it| is_due && it.0 == stamp).ok_or(Refusal::Superseded)?;
        self.finish(job)?;
        let (old, mut rewritten) = (BTreeMap::from_iter(old), Vec::new());
        for (key, remaining) in batches.iter().filter(|(key, _)| old.contains_key(key)) {
            let record = |chunk: &Remaining| match chunk {
                Remaining::Kept(kept) if old[key].chunks.contains(kept) => Ok(*kept),
                Remaining::New(new) => self.add_chunk(job, new),
                _ => Err(Refusal::Superseded),
            };
            rewritten.push((*key, remaining.iter().map(record).collect::<Result<_, _>>()?));
        }
        Arc::make_mut(self.draft_purge.as_mut().expect("it is due")).rewritten = Some(rewritten);
        Ok(())
    }

    pub fn rewritten_in_drafts(&self) -> impl Iterator<Item = &Chunk> {
        self.draft_purge.iter().flat_map(|it| &it.rewritten).flatten().flat_map(|(_, chunks)| chunks)
    }

    pub(super) fn forget_rewritten(&mut self, draft: u64) {
        let Some(rewritten) = self.draft_purge.as_mut().and_then(|it| Arc::make_mut(it).rewritten.as_mut())
        else {
            return;
        };
        for (_, chunks) in rewritten.extract_if(.., |(key, _)| key.0 == draft) {
            chunks.iter().for_each(|chunk| drop(self.files.remove(&chunk.file)));
        }
    }

    pub fn publish_purge_of_drafts(&mut self) {
        let Some(purge) = self.draft_purge.take() else { return };
        let rewritten = BTreeMap::from_iter(purge.rewritten.iter().flatten().cloned());
        for (name, draft) in &self.drafts.clone() {
            let count = purge.counts.get(&draft.id).copied().unwrap_or(0);
            let contents = draft.contents_after(count);
            for (id, old) in contents.batches {
                let chunks = rewritten.get(&(draft.id, old.sequence)).unwrap_or(&old.chunks);
                let (batch, _) = self.draft_mut(name).batch_mut(id);
                batch.chunks = if contents.withdrawn.contains(id) { Vec::new() } else { chunks.clone() };
                let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
                batch.purged = Some(Purged { triples_sent: old.triples(), triples_left, version: Some(0) });
            }
            self.draft_mut(name).erase_quotes(count);
        }
    }
}
