//! Finishes the work of the [sieve](crate::sieve), once all chunks of a write have come.

use std::sync::Arc;

use bytes::Bytes;
use tessera_catalog::NewChunk;
use tessera_node::Error;
use tessera_rdf::Chunk;
use tokio::task::spawn_blocking;

use super::{Judging, UploadState};
use crate::sieve::{Pass, Sieve};
use crate::{HeadTest, Uploads};

impl UploadState {
    /// That of a release or of an edit.
    pub(super) fn sieve(&self) -> Option<&Arc<Sieve>> {
        self.content.sieve.as_ref().or(self.edit_sieve.as_ref())
    }
}

impl Uploads {
    /// Takes the nodes that belong to erased terms out of the chunks that are `written`. The files that they no longer use go with the
    /// upload's job.
    pub(crate) async fn finish_sifting(
        &self,
        state: &UploadState,
        written: &mut Vec<NewChunk>,
    ) -> Result<(), Error> {
        let (Some(sieve), mut judging) = (state.sieve(), Judging::default()) else { return Ok(()) };
        while let Some(pass) = self.next_pass(state, &mut judging).await? {
            *written = self.sift_written(state, (sieve, pass.into()), std::mem::take(written)).await?;
        }
        Ok(())
    }

    /// Writes those deletions of a source's patch that the sieve has taken out, but whose rows the head has. That is so for a term that
    /// is only blocked, or is still being erased, and for values that came before their link.
    pub(super) async fn keep_deletions(
        &self,
        state: &UploadState,
        test: Option<HeadTest>,
    ) -> Result<Option<NewChunk>, Error> {
        let Some((sieve, test)) = state.content.sieve.clone().zip(test) else { return Ok(None) };
        let (deletions, catalog) = (sieve.take_deletions(), self.node.consensus.local());
        if deletions.is_empty() {
            return Ok(None);
        }
        let held = test(deletions).await?;
        let triples = held.triples.len() as u64;
        if triples == 0 {
            return Ok(None);
        }
        state.meaning.forbid_purges_after(&catalog);
        let encode = move || {
            sieve.put_back(&held);
            Bytes::from(held.encode())
        };
        let content = spawn_blocking(encode).await.map_err(Error::internal)?;
        Ok(Some(NewChunk { file: self.write_chunk(state, content).await?, triples }))
    }

    async fn sift_written(
        &self,
        state: &UploadState,
        (sieve, pass): (&Arc<Sieve>, Arc<Pass>),
        written: Vec<NewChunk>,
    ) -> Result<Vec<NewChunk>, Error> {
        let mut left = Vec::new();
        for chunk in written {
            let bytes = self.read_unsaved(state, &chunk).await?;
            let (sieve, pass, core) = (sieve.clone(), pass.clone(), self.cores.clone().acquire_owned().await);
            let sift = move || {
                let (_core, chunk) = (core, Chunk::decode(&bytes).map_err(Error::internal)?);
                Ok::<_, Error>(sieve.pass(&pass, &chunk)?.map(|it| (it.triples.len() as u64, it.encode())))
            };
            match spawn_blocking(sift).await.map_err(Error::internal)?? {
                None => left.push(chunk),
                Some((0, _)) => {}
                Some((triples, content)) => {
                    left.push(NewChunk {
                        file: self.write_chunk(state, Bytes::from(content)).await?,
                        triples,
                    });
                }
            }
        }
        Ok(left)
    }
}
