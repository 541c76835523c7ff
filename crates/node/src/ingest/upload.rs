//! One upload, from its first byte to its acknowledgement.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tessera_api::Batch;
use tessera_catalog::{Command, FileId, JobId, NewChunk, NewFile, Outcome, Purpose, Refusal};
use tessera_consensus::Error;
use tessera_faults::failpoint;
use tessera_rdf::Piece;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::io::{StreamReader, SyncIoBridge};
use tokio_util::task::AbortOnDropHandle;

use super::Intake;
use super::content_hash::ContentHash;
use super::copies::{counted, too_few_machines};
use crate::files::label_of;
use crate::http::Problem;

/// How long to wait for a turn among the uploads.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(30);
/// How far the pieces may run ahead of one that is held up. Finished ones take next to no memory.
const PIECES_AHEAD_MAX: usize = 1024;
/// A batch that took long to send is not thrown away for a short election.
const SAVE_TIME_MAX: Duration = Duration::from_secs(20);

impl Intake {
    /// A request's body, for a thread that may block.
    pub(super) fn reader(&self, body: Body) -> impl Read + Send + use<> {
        let node = self.node.clone();
        let bytes = body
            .into_data_stream()
            .inspect_ok(move |bytes| node.counters.received_bytes.add(bytes.len() as u64));
        SyncIoBridge::new(StreamReader::new(bytes.map_err(io::Error::other)))
    }

    /// Saves a batch, and says whether it is new.
    pub(super) async fn upload(
        self: &Arc<Self>,
        id: String,
        pieces: impl Iterator<Item = Result<Piece, Problem>> + Send + 'static,
    ) -> Result<(bool, Batch), Problem> {
        let turn = tokio::time::timeout(QUEUE_TIME_MAX, self.uploads.acquire()).await;
        let _turn = turn.map_err(|_| Problem::retry("this node is busy with other uploads"))?;
        let catalog = self.node.catalog().await?;
        let pieces = cut(pieces);

        if let Some(saved) = catalog.batches.get(&id) {
            let (hash, _) = self.digest_all(pieces, None).await?;
            if hash.to_bytes() != saved.content_hash {
                return Err(Refusal::Conflict(id).into());
            }
            return Ok((false, Batch { batch: id, triples: saved.triples(), version: saved.version }));
        }
        if catalog.machines(catalog.usable_nodes()) < catalog.copies.batch {
            return Err(too_few_machines(&catalog, None));
        }
        let job = self.node.consensus.open(Purpose::Write).await?;
        let (hash, chunks) = self.digest_all(pieces, Some(job.id())).await?;
        failpoint("upload-before-save");
        let saved = self.save(job.id(), id, hash, chunks).await?;
        failpoint("upload-after-save");
        Ok(saved)
    }

    /// Parses all pieces, and saves their chunks if there is a job. Of several errors, the earliest in the text wins.
    async fn digest_all(
        self: &Arc<Self>,
        pieces: BoxStream<'static, Result<Piece, Problem>>,
        job: Option<JobId>,
    ) -> Result<(ContentHash, Vec<NewChunk>), Problem> {
        let tasks = pieces.enumerate().then(|(number, piece)| {
            let (intake, file) = (self.clone(), job.map(|job| FileId { job, number: number as u64 }));
            // Both are taken before the next piece is read, as text is many times the size of its chunk.
            let (place, core) = (self.pieces.clone().acquire_owned(), self.cores.clone().acquire_owned());
            let turn = async { (place.await, core.await) };
            turn.map(move |(place, core)| {
                AbortOnDropHandle::new(tokio::spawn(async move {
                    let _place = place;
                    intake.digest(piece?, core.map_err(Problem::internal)?, file).await
                }))
            })
        });
        let mut digested = std::pin::pin!(tasks.buffered(PIECES_AHEAD_MAX));
        let (mut whole, mut chunks) = (ContentHash::default(), Vec::new());
        while let Some(piece) = digested.next().await {
            let (hash, file) = piece.map_err(Problem::internal)??;
            whole = whole.merge(hash);
            chunks.extend(file.map(|file| NewChunk { file, triples: hash.triples }));
        }
        Ok((whole, chunks))
    }

    /// Parses a piece. If a `file` is named and the piece has triples, saves its chunk under that name.
    async fn digest(
        &self,
        mut piece: Piece,
        core: OwnedSemaphorePermit,
        file: Option<FileId>,
    ) -> Result<(ContentHash, Option<NewFile>), Problem> {
        let parse = tokio::task::spawn_blocking(move || {
            let (_core, room) = (core, piece.take_room());
            let chunk = piece.parse()?;
            let encoded = file.filter(|_| !chunk.triples.is_empty()).map(|id| {
                let content = chunk.encode();
                (label_of(id, &content), content)
            });
            Ok::<_, Problem>((ContentHash::of(&chunk), encoded, room))
        });
        let (hash, encoded, mut room) = parse.await.map_err(Problem::internal)??;
        self.node.counters.parsed_triples.add(hash.triples);
        let Some((label, content)) = encoded else { return Ok((hash, None)) };
        // The chunk, and a message to each holder.
        room.shrink_to(content.len() * (1 + self.node.consensus.local().copies.batch));
        let mut file = NewFile { label, holders: Vec::new() };
        self.complete_copies(&mut file, content.into()).await?;
        failpoint("upload-after-chunk");
        Ok((hash, Some(file)))
    }

    async fn save(
        &self,
        job: JobId,
        id: String,
        hash: ContentHash,
        mut chunks: Vec<NewChunk>,
    ) -> Result<(bool, Batch), Problem> {
        let (started, mut may_be_saved) = (Instant::now(), false);
        loop {
            self.replace_lost_copies(&mut chunks).await?;
            let save = Command::SaveBatch {
                job,
                batch: id.clone(),
                content_hash: hash.to_bytes(),
                chunks: chunks.clone(),
            };
            match self.node.consensus.propose(save).await {
                Ok(Outcome::Saved { created, triples, version }) => {
                    let is_ours = |saved: &Arc<tessera_catalog::Batch>| {
                        saved.chunks.iter().all(|it| it.file.job == job)
                    };
                    let created = created
                        || (may_be_saved
                            && self.node.consensus.local().batches.get(&id).is_some_and(is_ours));
                    return Ok((created, Batch { batch: id, triples, version }));
                }
                Ok(other) => return Err(Problem::internal(format!("saving yielded {other:?}"))),
                Err(error) if started.elapsed() > SAVE_TIME_MAX => return Err(error.into()),
                Err(Error::Unavailable(_)) => may_be_saved = true,
                Err(Error::Refused(Refusal::ShortOfCopies(_))) => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Makes up for holders that have failed since the upload began.
    async fn replace_lost_copies(&self, chunks: &mut [NewChunk]) -> Result<(), Problem> {
        let catalog = &self.node.consensus.local();
        let files = chunks.iter_mut().map(|chunk| &mut chunk.file);
        let short = files.filter(|file| counted(catalog, file).len() < catalog.copies.batch);
        let replacements: Vec<_> = short
            .map(|file| async move {
                let up = file.holders.iter().filter(|holder| catalog.is_up(holder.node));
                let sources: Vec<_> =
                    up.map(|holder| catalog.nodes[&holder.node].profile.address.clone()).collect();
                let content = self.node.files.get(file.label, &sources).await?;
                self.complete_copies(file, content).await
            })
            .collect();
        futures::stream::iter(replacements).buffer_unordered(8).try_collect().await
    }
}

/// Reads a piece whenever one is asked for, on a thread that may block.
fn cut(
    pieces: impl Iterator<Item = Result<Piece, Problem>> + Send + 'static,
) -> BoxStream<'static, Result<Piece, Problem>> {
    futures::stream::try_unfold(pieces, async |mut pieces| {
        let read = tokio::task::spawn_blocking(move || (pieces.next(), pieces));
        let (piece, pieces) = read.await.map_err(Problem::internal)?;
        Ok(piece.transpose()?.map(|piece| (piece, pieces)))
    })
    .boxed()
}
