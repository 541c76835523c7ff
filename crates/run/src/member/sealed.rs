//! Reads from the volumes what a changeset does to old batches.

use tessera_catalog::Batch;
use tessera_catalog::coordinator::{SealedShare, Share};
use tessera_node::Error;

use super::Member;

impl Member {
    /// The coordinator shares out only the batches whose records are open.
    pub(super) async fn add_sealed_batches(&self, share: &mut Share) -> Result<(), Error> {
        let changes = match share {
            Share::Chunks { sealed, .. } if !sealed.is_empty() => sealed.clone(),
            _ => return Ok(()),
        };
        let (catalog, members) =
            (self.node.consensus.read().await?, &self.catalog.open_attempt(self.attempt)?.1.members);
        let mut own = SealedShare::new(&changes, members.partition_point(|it| *it < self.id), members.len());
        let dataset = self.catalog.dataset_in(self.slot);
        let is_wanted = |batch: &Batch| dataset.is_none_or(|dataset| batch.may_reach(&dataset.graphs));
        for volume in catalog.volumes_to_load(self.slot).iter().filter(|volume| changes.needs(volume)) {
            let sealed = self.node.read_volume(&catalog, volume).await?;
            let page = catalog.page(volume.sequences(), &sealed);
            page.iter().filter(|(_, batch)| is_wanted(batch)).for_each(|(id, batch)| own.offer(id, batch));
        }
        own.add_to(share);
        Ok(())
    }
}
