//! A pack holds thousands of batches, which must not be lost together while each still lies on some disk. Those that are found
//! move to a new pack. They keep their bytes and checksums, so no closure or backup is affected.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::refusal::require;
use crate::{Catalog, Chunk, Content, FileId, JobId, NewFile, NodeId, Refusal};

impl Catalog {
    /// The last job that may have made a pack which is short of copies. What earlier jobs have left on a disk may be needed for that.
    pub fn last_pack_in_danger(&self) -> Option<JobId> {
        let copies = |id: &FileId| self.machines_up(self.files.recorded()[id].holders.iter().copied());
        let sealed =
            self.inputs.ledger.volumes.iter().flat_map(|volume| &volume.chunk_files).map(|label| &label.id);
        let is_out_of_reach = |content, holders: &[NodeId]| {
            content == Content::Chunk && !holders.iter().any(|node| self.is_up(*node))
        };
        let is_any =
            self.files.holdings().keys().any(|(content, holders)| is_out_of_reach(*content, holders));
        let all = self.files.recorded().iter().take_while(|_| is_any);
        let out_of_reach = all.filter(|(_, file)| is_out_of_reach(file.content, &file.holders));
        let short = sealed.filter(|id| copies(id) < self.settings.copies().batch);
        short.chain(out_of_reach.map(|(id, _)| id)).map(|id| id.job).max()
    }

    /// The chunks of the open records that are in packs which are lost.
    pub fn lost_parts(&self) -> Vec<Chunk> {
        let chunks = self.inputs.batches.values().flat_map(|batch| &batch.chunks);
        chunks.filter(|chunk| chunk.part.is_some() && self.is_any_lost(&[chunk.file])).copied().collect()
    }

    pub(crate) fn repack(
        &mut self,
        job: JobId,
        packs: &[NewFile],
        moves: &[(Chunk, Chunk)],
    ) -> Result<(), Refusal> {
        self.finish(job)?;
        packs.iter().try_for_each(|pack| self.add_new_file(job, pack, Content::Chunk))?;
        let content = |chunk: &Chunk| chunk.part.map(|it| (it.bytes, it.seed, it.checksum, chunk.triples));
        let is_sound = |(old, new): &(Chunk, Chunk)| {
            content(old) == content(new) && self.files.recorded().contains_key(&new.file)
        };
        require(moves.iter().all(is_sound), "the same chunks in the new packs")?;
        let place = |chunk: &Chunk| (chunk.file, chunk.part.map(|part| part.offset));
        let moves = BTreeMap::from_iter(moves.iter().map(|(old, new)| (place(old), *new)));
        for (id, batch) in &self.inputs.batches.clone() {
            for (number, old) in batch.chunks.iter().enumerate() {
                if let Some(new) = moves.get(&place(old)) {
                    Arc::make_mut(&mut self.inputs.batches[id]).chunks[number] = *new;
                }
            }
        }
        // What a purge has written so far would go with the old packs.
        if self.running_purge().is_some_and(|purge| purge.rewritten.is_some()) {
            self.rewrite_again("lost batches were found");
        }
        self.drop_unused_chunks();
        Ok(())
    }
}
