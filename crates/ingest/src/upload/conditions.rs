//! Saves a batch only if its [`Condition`] holds.

use std::sync::Arc;

use tessera_api::Batch;
use tessera_catalog::Refusal;
use tessera_node::Error;

use super::Unsaved;
use crate::{Condition, LaterTest, Uploads};

/// How often a [`Condition::Passes`] is tested before the client is asked to come back.
const TESTS_MAX: usize = 20;
/// The same for a [`Condition::Since`], whose tests cost far less.
pub(super) const LATER_TESTS_MAX: usize = 500;

impl Uploads {
    pub(super) async fn save_if(
        self: &Arc<Self>,
        batch: &mut Unsaved,
        condition: Option<&Condition>,
        is_patient: bool,
    ) -> Result<(bool, Batch), Error> {
        let test = match condition {
            None => return self.save(batch, None, is_patient).await,
            Some(Condition::Unchanged(version)) => {
                batch.upload.if_match = Some(*version);
                return self.save(batch, None, is_patient).await;
            }
            Some(Condition::Passes(test)) => test,
            Some(Condition::Since(sequence, test)) => return self.save_since(batch, *sequence, test).await,
        };
        for _ in 0..TESTS_MAX {
            let passed = test().await;
            // An earlier try, saved meanwhile, may be just why it fails.
            if self.is_saved(&batch.id).await? {
                return self.repeat(None, &batch.id, batch.upload.content_hash).await;
            }
            batch.upload.if_at = Some(passed?);
            match self.save(batch, None, is_patient).await {
                Err(Error::Refused(Refusal::Changed(_))) => {}
                outcome => return outcome,
            }
        }
        Err(Error::unavailable("other changes keep coming between the condition and the saving"))
    }

    /// Each try tests only the batches that have come since the one before.
    async fn save_since(
        self: &Arc<Self>,
        batch: &mut Unsaved,
        mut sequence: u64,
        test: &LaterTest,
    ) -> Result<(bool, Batch), Error> {
        for _ in 0..LATER_TESTS_MAX {
            let passed = test(sequence, &batch.upload).await;
            if self.is_saved(&batch.id).await? {
                return self.repeat(None, &batch.id, batch.upload.content_hash).await;
            }
            sequence = passed?;
            match self.save(batch, Some(sequence), false).await {
                Err(Error::Refused(Refusal::Changed(_))) => {}
                outcome => return outcome,
            }
        }
        Err(Error::unavailable("other batches keep coming between the condition and the saving"))
    }

    /// Whether this node's copy of the catalog has ever had a batch with this id.
    async fn is_saved(&self, id: &str) -> Result<bool, Error> {
        Ok(self.node.with_batch(self.node.consensus.local(), id).await?.inputs.batches().contains_key(id))
    }
}
