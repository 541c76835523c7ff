//! Has the catalog record a batch whose chunks have been written.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use tessera_api::{Batch, BatchKind};
use tessera_catalog::{
    Catalog, Command, DraftCommand, FileCommand, InputCommand, JobId, NewChunk, NewFile, Outcome, Purpose,
    Refusal, Upload,
};
use tessera_consensus::{Error as ConsensusError, guarded};
use tessera_failpoints::failpoint;
use tessera_node::Error;

use super::conditions::LATER_TESTS_MAX;
use super::{Unsaved, UploadState};
use crate::copies::{are_enough, counted};
use crate::group::Grouped;
use crate::{LossTest, ReadChunk, Uploads};

/// A batch that took long to send is not thrown away for a short election.
const SAVE_TIME_MAX: Duration = Duration::from_secs(20);
/// A batch that has had to wait this long is read back again.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Unsaved {
    /// The record that has its id.
    fn namesake<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<tessera_catalog::Batch>> {
        catalog.batch_seen_from(self.draft.as_ref().map(|it| &*it.name), &self.id)
    }

    fn command(&self, job: JobId, after: Option<u64>) -> Command {
        let (batch, upload) = (self.id.clone(), Box::new(Upload { if_after: after, ..self.upload.clone() }));
        match self.draft.clone() {
            Some(draft) => DraftCommand::SaveInDraft {
                draft,
                job,
                batch,
                upload,
                request: self.update.as_ref().map(|kept| kept()),
            }
            .into(),
            None => InputCommand::SaveBatch { job, batch, upload }.into(),
        }
    }
}

impl Uploads {
    /// If the batch is a new release: the last sequence on record, once its parent has been found to be the head still.
    async fn check_parent(&self, Unsaved { state, upload, .. }: &Unsaved) -> Result<Option<u64>, Error> {
        if !state.meaning.is_new_release || upload.source.kind != BatchKind::Replace {
            return Ok(None);
        }
        let catalog = self.node.catalog().await?;
        match self.sources(&catalog, state.draft.as_deref()).await?.follows_parent(&upload.source, u64::MAX) {
            true => Ok(Some(catalog.inputs.last_sequence())),
            false => Err(super::releases::head_has_changed()),
        }
    }

    /// Has the catalog record a batch, unless there is one `after` that sequence.
    pub(super) async fn save(
        self: &Arc<Self>,
        batch: &mut Unsaved,
        after: Option<u64>,
        is_patient: bool,
    ) -> Result<(bool, Batch), Error> {
        // With a condition, a later batch is the caller's business.
        let (has_condition, mut tries) =
            (after.is_some() || batch.upload.if_match.is_some() || batch.upload.if_at.is_some(), 0);
        loop {
            let of_graphs = self.check_graphs(&batch.state, &batch.upload.source).boxed().await?;
            let known = self.check_parent(batch).boxed().await?.into_iter().chain(of_graphs).min();
            batch.upload.if_replacements =
                self.check_still_plain(&batch.state, &batch.upload.source).boxed().await?;
            let may_retry = !has_condition && (known.is_some() || batch.upload.if_replacements.is_some());
            let guard = self.guard(&batch.state, &batch.upload.source);
            match guarded(
                guard,
                self.propose(batch, after.into_iter().chain(known).min(), is_patient).boxed(),
            )
            .await
            {
                Err(Error::Refused(Refusal::Changed(_))) if may_retry => tries += 1,
                outcome => return outcome,
            }
            if tries == LATER_TESTS_MAX {
                return Err(Error::unavailable(
                    "other batches keep coming between the checks and the saving",
                ));
            }
        }
    }

    async fn propose(
        &self,
        batch: &mut Unsaved,
        after: Option<u64>,
        is_patient: bool,
    ) -> Result<(bool, Batch), Error> {
        let Unsaved { id, state, upload, .. } = batch;
        if state.is_repeat {
            return self.repeat(None, id, upload.content_hash).await;
        }
        let (mut first_try, mut may_be_saved, mut _group) = (None, false, None);
        let unwritten =
            |chunk: &NewChunk| state.unwritten.lock()[chunk.file.label.id.number as usize].clone();
        let has_condition = after.is_some() || upload.if_match.is_some() || upload.if_at.is_some();
        if !has_condition
            && state.draft.is_none()
            && !state.job.initialized()
            && self.look_for(id, upload).await?.is_none()
        {
            let chunks = upload.chunks.iter().map(|chunk| (chunk.triples, unwritten(chunk))).collect();
            match self
                .save_in_group(id.clone(), Upload { chunks: Vec::new(), ..upload.clone() }, chunks)
                .await?
            {
                Grouped::Confirmed => match self.look_for(id, upload).await? {
                    Some(saved) if saved.source == upload.source => {
                        return Ok((true, saved.acknowledgement(id)));
                    }
                    _ => {}
                },
                Grouped::Failed => may_be_saved = true,
                Grouped::Alone(job, group) => (_, _group) = (state.job.set(job), group),
            }
        }
        for chunk in upload.chunks.iter_mut().filter(|chunk| chunk.file.label.bytes == 0) {
            chunk.file = self.write_chunk(state, unwritten(chunk)).await?;
        }
        let job = self.job_of(state).await?;
        failpoint("upload-before-save");
        loop {
            let Unsaved { id, upload, read_at, .. } = batch;
            let mut files = Vec::from_iter(upload.chunks.iter_mut().map(|chunk| &mut chunk.file));
            if read_at.is_none_or(|at| at.elapsed() > READ_AGAIN_AFTER) {
                let (began, chunks) = (Instant::now(), files.len());
                self.read_back(files).await?;
                if began.elapsed() > READ_AGAIN_AFTER {
                    let ms = began.elapsed().as_millis() as u64;
                    tracing::info!(batch = id, chunks, ms, "read back the copies of a batch");
                }
                *read_at = Some(Instant::now());
            } else {
                let catalog = self.node.consensus.local();
                files.retain(|file| !are_enough(&catalog, &counted(&catalog, file)));
                self.read_back(files).await?;
            }
            let started = *first_try.get_or_insert_with(Instant::now);
            // An earlier try may have been saved, and even sealed. Each upload hashes with a key of its own.
            if let Some(saved) = self.look_for(id, upload).await? {
                let (_, batch) = self.repeat(None, id, upload.content_hash).await?;
                _ = self.node.propose(FileCommand::Close { job }.into()).await;
                return Ok((may_be_saved && saved.source == upload.source, batch));
            }
            match self.node.consensus.propose(batch.command(job, after)).await {
                Ok(Outcome::Saved { created, triples, version, sequence }) => {
                    failpoint("upload-after-save");
                    let is_ours = |saved: &Arc<tessera_catalog::Batch>| saved.source == batch.upload.source;
                    let created = created
                        || (may_be_saved
                            && batch.namesake(&self.node.consensus.local()).is_some_and(is_ours));
                    return Ok((
                        created,
                        Batch { batch: batch.id.clone(), triples, version, sequence, left_out: None },
                    ));
                }
                Ok(other) => return Err(Error::internal(format!("saving yielded {other:?}"))),
                Err(error) if started.elapsed() > SAVE_TIME_MAX => return Err(error.into()),
                Err(ConsensusError::Unavailable(_)) => may_be_saved = true,
                Err(ConsensusError::Refused(
                    Refusal::Unauthorized(_) | Refusal::Forbidden(_) | Refusal::GuardsChanged,
                )) if may_be_saved => {
                    return Err(Error::unavailable(
                        "the batch may have been saved before the guards changed; send it again under its id",
                    ));
                }
                Err(ConsensusError::Refused(Refusal::ShortOfCopies(_) | Refusal::Superseded)) => {}
                Err(ConsensusError::Refused(Refusal::Sealed | Refusal::Guarded | Refusal::Purging))
                    if is_patient => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Puts a release to the `test`, and gives how many rows come and go.
    pub(super) async fn check_loss(
        self: &Arc<Self>,
        Unsaved { state, upload, .. }: &Unsaved,
        test: Option<LossTest>,
    ) -> Result<Option<[u64; 2]>, Error> {
        let Some(test) = test.filter(|_| upload.source.kind == BatchKind::Replace) else { return Ok(None) };
        let chunks = upload.chunks.iter().map(|NewChunk { file, triples }| -> ReadChunk {
            let all = Arc::new((self.clone(), state.clone(), file.clone()));
            let read = move || {
                let all = all.clone();
                async move {
                    let (uploads, state, file) = &*all;
                    match file.label.bytes {
                        0 => Ok(state.unwritten.lock()[file.label.id.number as usize].clone()),
                        _ => uploads.read_new(file).await,
                    }
                }
                .boxed()
            };
            (*triples, Arc::new(read))
        });
        test(upload.source.clone(), chunks.collect()).await.map(Some)
    }

    /// The record of the batch `id`, if this node's copy of the catalog has had one. Otherwise the `upload` learns how far it is new.
    async fn look_for(
        &self,
        id: &str,
        upload: &mut Upload,
    ) -> Result<Option<Arc<tessera_catalog::Batch>>, Error> {
        let mut catalog = self.node.consensus.local();
        if catalog.inputs.ledger().end().sequence > upload.new_through {
            catalog = self.node.with_batch(catalog, id).await?;
        }
        let saved = catalog.inputs.batches().get(id).cloned();
        if saved.is_none() {
            upload.new_through = catalog.inputs.last_sequence();
        }
        Ok(saved)
    }

    /// The job of an upload, which is opened when it is first needed.
    pub(crate) async fn job_of(&self, state: &UploadState) -> Result<JobId, Error> {
        Ok(state.job.get_or_try_init(|| self.node.consensus.open(Purpose::Upload).boxed()).await?.id())
    }

    /// The outcome for a batch that was saved before.
    pub(super) async fn repeat(
        &self,
        draft: Option<&str>,
        id: &str,
        content_hash: [u8; 32],
    ) -> Result<(bool, Batch), Error> {
        let catalog = self.node.with_batch(self.node.consensus.local(), id).await?;
        let saved = catalog.batch_in(draft, id)?;
        if content_hash != saved.content_hash {
            return Err(Refusal::Conflict(id.to_owned()).into());
        }
        // The first try may have ended between the catalog's yes and this.
        self.node.consensus.confirm_history(Some(id)).await?;
        Ok((false, saved.acknowledgement(id)))
    }

    /// The content of a file that is not on record yet.
    pub(crate) async fn read_new(&self, file: &NewFile) -> Result<Bytes, Error> {
        let catalog = self.node.consensus.local();
        let up = file.holders.iter().map(|holder| holder.node).filter(|node| catalog.is_up(*node));
        Ok(self.node.read_from(&catalog, file.label, up.collect()).await?)
    }
}
