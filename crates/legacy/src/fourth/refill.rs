use std::sync::Arc;

use crate::fourth::api::LostBatches;

use crate::fourth::{Batch, Catalog, Chunk, JobId, NewChunk, Refusal, Slot};

const NAMED_MAX: usize = 100;

impl Catalog {
    pub fn is_batch_lost(&self, batch: &Batch) -> bool {
        batch.chunks.iter().any(|chunk| self.is_any_lost(&[chunk.file]))
    }

    pub fn lost_input(&self) -> Option<LostBatches> {
        self.run(Slot::Live).filter(|run| run.attempt.is_none())?;
        self.with_waiting_draft().describe_lost(self.input_of(Slot::Live).batches.iter())
    }

    pub fn is_out_of_reach(&self, chunks: &[Chunk]) -> bool {
        chunks.iter().any(|chunk| !self.files[&chunk.file].holders.iter().any(|node| self.is_up(*node)))
    }

    pub fn input_of(&self, slot: Slot) -> crate::fourth::Changeset {
        let held = self.run(slot).and_then(|run| run.closure.as_ref()).filter(|it| !self.is_unreachable(it));
        self.changes_lacking(slot, &held.cloned().unwrap_or_default())
    }

    fn describe_lost<'a>(&self, ids: impl Iterator<Item = &'a String>) -> Option<LostBatches> {
        let lost = self.in_sequence(ids.filter(|id| self.is_batch_lost(&self.batches[*id])));
        let (count, batches) = (lost.len() as u64, Vec::from_iter(lost.into_iter().take(NAMED_MAX)));
        (count > 0).then(|| LostBatches::new(count, batches))
    }

    pub fn refill_batch(
        &mut self,
        job: JobId,
        id: &str,
        (old, new): (&[Chunk], &[NewChunk]),
        is_relabelled: bool,
    ) -> Result<(), Refusal> {
        let has_it = |(_, draft): &(String, Arc<crate::fourth::Draft>)| {
            draft.batch(id).is_some_and(|it| it.chunks == old)
        };
        if let Some((name, _)) = self.drafts.clone().into_iter().find(has_it) {
            return self.refill_in_draft(&name, (job, id), new);
        }
        let batch = self.batch(id)?.clone();
        if batch.chunks != old {
            return Err(Refusal::Superseded);
        }
        self.finish(job)?;
        let reason = format!("batch {id} was refilled");
        let run = self.main.run.clone();
        let checkpoint = run.as_ref().and_then(|run| run.closure.as_ref());
        let has_old_labels = is_relabelled
            && checkpoint
                .into_iter()
                .chain(self.main.closures.values().next_back())
                .any(|it| it.batches.contains(batch.sequence));
        let mut changesets = self.attempt(Slot::Live).into_iter().flat_map(|attempt| &attempt.changesets);
        let starts_over =
            has_old_labels || self.running_purge().is_some() || (is_relabelled && !self.datasets.is_empty());
        if starts_over || changesets.any(|it| it.may_load(id, batch.sequence)) {
            self.end_attempt(Slot::Live, &reason);
        }
        if starts_over && run.is_some() {
            self.start_over(&reason);
        }
        self.drafts.clone().keys().for_each(|draft| self.forget_closure_of(draft, &reason));
        self.main.has_old_labels |= has_old_labels;
        if has_old_labels {
            self.main.labels_from = self.latest().version + 1;
        }
        if let Some(purge) = &mut self.purge {
            purge.rewritten = None;
        }
        let chunks = new.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        self.set_chunks(id, chunks);
        Ok(())
    }

    pub fn give_up_if_lost(&mut self, id: &str) {
        if self.purge.is_none() && self.is_batch_lost(&self.batches[id]) {
            self.set_chunks(id, Vec::new());
        }
    }

    fn set_chunks(&mut self, id: &str, chunks: Vec<Chunk>) {
        let batch = Arc::make_mut(&mut self.batches[id]);
        let old = std::mem::replace(&mut batch.chunks, chunks);
        batch.replaces = old.first().map(|chunk| chunk.file);
        self.drop_unused_chunks();
    }
}
