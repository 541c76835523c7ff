//! Finishes the work of the [sieve](crate::sieve), once all chunks of a release have come.

use std::sync::Arc;

use bytes::Bytes;
use tessera_api::{Filtered, Setting};
use tessera_catalog::NewChunk;
use tessera_node::Error;
use tessera_rdf::Chunk;
use tokio::task::spawn_blocking;

use super::UploadState;
use crate::sieve::{Pass, Sieve};
use crate::{HeadTest, Uploads};

impl UploadState {
    /// What its record is to say of the records of erased people.
    pub(super) fn learnt(&self) -> &[Arc<Setting>] {
        self.learnt.get().map_or(&[], |it| &it.0)
    }

    /// What has been left out of it.
    pub(super) fn filtered(&self) -> Option<Filtered> {
        Some(Filtered { new_records: self.learnt.get().map_or(0, |it| it.1), ..self.content.filtered()? })
    }
}

impl Uploads {
    /// Notes what the sieve has found. A sender who may change only some graphs must not decide what the others lose, so those
    /// findings wait for `tessera erase`.
    pub(super) async fn note_lessons(&self, state: &UploadState) -> Result<(), Error> {
        let (Some(sieve), may_block) = (state.content.sieve.clone(), state.writable.is_all()) else {
            return Ok(());
        };
        _ = state
            .learnt
            .set(spawn_blocking(move || sieve.lessons(may_block)).await.map_err(Error::internal)?);
        Ok(())
    }

    /// Takes the nodes that belong to erased terms out of the chunks that are `written`. The files that they no longer use go with the
    /// upload's job.
    pub(crate) async fn finish_sifting(
        &self,
        state: &UploadState,
        written: &mut Vec<NewChunk>,
    ) -> Result<(), Error> {
        let Some(sieve) = &state.content.sieve else { return Ok(()) };
        for (pass, _) in sieve.passes() {
            *written = self.sift_written(state, (sieve, pass), std::mem::take(written)).await?;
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
        (sieve, pass): (&Arc<Sieve>, Pass),
        written: Vec<NewChunk>,
    ) -> Result<Vec<NewChunk>, Error> {
        let mut left = Vec::new();
        for chunk in written {
            let bytes = match chunk.file.label.bytes {
                0 => state.unwritten.lock()[chunk.file.label.id.number as usize].clone(),
                _ => self.read_new(&chunk.file).await?,
            };
            let (sieve, core) = (sieve.clone(), self.cores.clone().acquire_owned().await);
            let sift = move || {
                let (_core, chunk) = (core, Chunk::decode(&bytes).map_err(Error::internal)?);
                Ok::<_, Error>(sieve.pass(pass, &chunk)?.map(|it| (it.triples.len() as u64, it.encode())))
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
