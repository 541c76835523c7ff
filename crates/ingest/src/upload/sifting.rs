//! Finishes the work of the [sieve](crate::sieve), once all chunks of a release have come.

use std::sync::Arc;

use bytes::Bytes;
use tessera_api::{Filtered, SettingKind};
use tessera_catalog::{Catalog, NewChunk, Refusal, SettingCommand};
use tessera_consensus::guarded;
use tessera_node::{Error, now_ms};
use tessera_rdf::Chunk;
use tokio::task::spawn_blocking;

use super::UploadState;
use crate::sieve::{Pass, Sieve};
use crate::{Filter, Uploads};

impl UploadState {
    /// The filter that its rows have passed.
    pub(super) fn passed(&self) -> Option<&Arc<Filter>> {
        self.taught.get().map(|it| &it.0).or(self.blocked.as_ref())
    }

    /// What has been left out of it.
    pub(super) fn filtered(&self) -> Option<Filtered> {
        Some(Filtered { new_records: self.taught.get().map_or(0, |it| it.1), ..self.content.filtered()? })
    }
}

impl Uploads {
    /// Adds to the filter what the sieve has found, before the release is saved without the rows that show it.
    /// A sender who may change only some graphs must not decide what the others lose, so those findings wait for `tessera erase`.
    pub(super) async fn teach_filter(self: &Arc<Self>, state: &UploadState) -> Result<(), Error> {
        let (Some(sieve), Some(before)) = (state.content.sieve.clone(), state.blocked.clone()) else {
            return Ok(());
        };
        let (filter, may_block) = (before.clone(), state.writable.is_all());
        let learn = move || {
            let (lessons, records) = sieve.lessons(may_block);
            (!lessons.is_empty()).then(|| (filter.learning(&lessons), records))
        };
        let Some((changes, records)) = spawn_blocking(learn).await.map_err(Error::internal)? else {
            return Ok(());
        };
        let (uploads, after) = (self.clone(), Arc::new(before.after(changes.clone())));
        _ = state.taught.set((after.clone(), records));
        let is_same = move |now: &Catalog| {
            [&before, &after].contains(&&uploads.filter(now)).then_some(()).ok_or(Refusal::GuardsChanged)
        };
        let command = SettingCommand::Set { kind: SettingKind::Blocked, changes, at_ms: now_ms() };
        guarded(Arc::new(is_same), self.node.propose(command.into())).await.map(drop)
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
