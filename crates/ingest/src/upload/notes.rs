//! What the record of a new batch notes for [corrections](crate::corrections).

use bytes::Bytes;
use tessera_api::HashedMasks;
use tessera_catalog::NewChunk;
use tessera_node::Error;
use tessera_rdf::UNNAMED_GRAPH;

use super::UploadState;
use crate::{NewBatch, Uploads};

impl Uploads {
    /// For a `new` batch with these `chunks`, which only an edit needs.
    pub(super) async fn notes_for(
        &self,
        new: &NewBatch,
        state: &UploadState,
        chunks: &[NewChunk],
    ) -> Result<Vec<HashedMasks>, Error> {
        if !new.is_release() {
            let is_correction = !new.intent.is_plain && !new.is_erasure;
            return if is_correction {
                self.notes_of_edit(&new.id, state, chunks).await
            } else {
                Ok(Vec::new())
            };
        }
        let Some(sieve) = state.content.sieve.as_ref().filter(|_| !state.meaning.masks().is_empty()) else {
            return Ok(Vec::new());
        };
        let (sources, hits) =
            (self.sources(&self.node.consensus.local(), state.draft.as_deref()).await?, sieve.hits());
        let supplies = sources.supplies(new.graph.as_deref().unwrap_or(UNNAMED_GRAPH));
        Ok(Vec::from_iter(supplies.news(|key| hits.get(&key).copied(), |_| !new.intent.is_patch)))
    }

    /// The content of a `chunk` of a batch that is not on record yet.
    pub(crate) async fn read_unsaved(&self, state: &UploadState, chunk: &NewChunk) -> Result<Bytes, Error> {
        match chunk.file.label.bytes {
            0 => Ok(state.unwritten.lock()[chunk.file.label.id.number as usize].clone()),
            _ => self.read_new(&chunk.file).await,
        }
    }
}
