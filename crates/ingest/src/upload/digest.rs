//! Turns the pieces of an upload into chunks, and writes those to their holders.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tessera_api::Source;
use tessera_catalog::{FileId, JobId, NewChunk, NewFile};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tessera_rdf::{Chunk, Piece};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;

use super::{Admit, UploadState};
use crate::Uploads;
use crate::content_hash::ContentHash;

/// A batch with no more than this in its chunks is saved in a [group](crate::group).
const GROUPED_BYTES_MAX: usize = 16 << 10;
/// How far the pieces may run ahead of one that is held up. Finished ones take next to no memory.
const PIECES_AHEAD_MAX: usize = 1024;

impl UploadState {
    /// Keeps a chunk in memory while the batch is small, and gives what stands for its file.
    fn keep_unwritten(&self, content: &Bytes) -> Option<NewFile> {
        let mut unwritten = self.unwritten.lock();
        let bytes: usize = unwritten.iter().chain([content]).map(Bytes::len).sum();
        (bytes <= GROUPED_BYTES_MAX && !self.job.initialized()).then(|| {
            let id = FileId { job: JobId::default(), number: unwritten.len() as u64 };
            unwritten.push(content.clone());
            NewFile { label: label_of(id, &[]), holders: Vec::new() }
        })
    }
}

impl Uploads {
    /// Parses and hashes all pieces, and saves their chunks unless the batch is a repeat. Of several errors, the earliest in the
    /// text wins.
    pub(crate) async fn digest_all(
        self: &Arc<Self>,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: &Arc<UploadState>,
        admit: Admit,
    ) -> Result<(ContentHash, Vec<NewChunk>), Error> {
        let tasks = cut(pieces).then(|piece| {
            let (uploads, state) = (self.clone(), state.clone());
            // Both are taken before the next piece is read, as text is many times the size of its chunk.
            let (place, core) = (self.pieces.clone().acquire_owned(), self.cores.clone().acquire_owned());
            let turn = async { (place.await, core.await) };
            turn.map(move |(place, core)| {
                AbortOnDropHandle::new(tokio::spawn(async move {
                    let (_place, upload) = (place, state.clone());
                    let admit = move |chunk| {
                        state.check_rows(&chunk)?;
                        let hash = ContentHash::of(&chunk, state.content.kind, state.sent.note(&chunk)?);
                        state.reached.note(&chunk);
                        Ok((hash, admit(&state.content, chunk)?))
                    };
                    uploads.digest(piece?, core.map_err(Error::internal)?, admit, &upload).await
                }))
            })
        });
        let mut digested = std::pin::pin!(tasks.buffered(PIECES_AHEAD_MAX));
        let (mut whole, mut chunks) = (ContentHash::new(&Source::default()), Vec::new());
        while let Some(piece) = digested.next().await {
            let (hash, chunk) = piece.map_err(Error::internal)??;
            whole = whole.followed_by(hash);
            chunks.extend(chunk);
        }
        Ok((whole, chunks))
    }

    /// Parses a piece. If the batch is no repeat, and `admit` leaves anything of the chunk, saves that.
    async fn digest(
        &self,
        mut piece: Piece,
        core: OwnedSemaphorePermit,
        admit: impl FnOnce(Chunk) -> Result<(ContentHash, Chunk), Error> + Send + 'static,
        state: &UploadState,
    ) -> Result<(ContentHash, Option<NewChunk>), Error> {
        let (is_repeat, blocked) = (state.is_repeat, state.edit_sieve.clone());
        let is_found = state.has_blocked_term.clone();
        let objection = move |chunk: &Chunk| {
            blocked.as_ref()?.objection(chunk).inspect(|_| is_found.store(true, Relaxed))
        };
        let parse = tokio::task::spawn_blocking(move || {
            let (_core, room) = (core, piece.take_room());
            let (chunk, encoding) = piece.parse_unless(&objection)?;
            let (sent_triples, (hash, chunk)) = (chunk.triples.len(), admit(chunk)?);
            let encoded = (!is_repeat && !chunk.is_empty()).then(|| {
                let unchanged = encoding.filter(|_| chunk.triples.len() == sent_triples);
                Bytes::from(unchanged.unwrap_or_else(|| chunk.encode()))
            });
            Ok::<_, Error>((hash, chunk.triples.len() as u64, encoded, room))
        });
        let (hash, triples, encoded, mut room) = parse.await.map_err(Error::internal)??;
        self.node.counters.parsed_triples.add(triples);
        let Some(content) = encoded else { return Ok((hash, None)) };
        // The chunk, and a message to each holder.
        room.shrink_to(content.len() * (1 + self.node.consensus.local().settings.copies().batch));
        let file = match state.keep_unwritten(&content) {
            Some(unwritten) => unwritten,
            None => self.write_chunk(state, content).boxed().await?,
        };
        Ok((hash, Some(NewChunk { file, triples })))
    }

    pub(crate) async fn write_chunk(&self, state: &UploadState, content: Bytes) -> Result<NewFile, Error> {
        let id = FileId { job: self.job_of(state).await?, number: state.files_made.fetch_add(1, Relaxed) };
        let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
        self.complete_copies(&mut file, content).await?;
        failpoint("upload-after-chunk");
        Ok(file)
    }
}

/// Reads a piece whenever one is asked for, on a thread that may block.
pub(crate) fn cut(
    pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
) -> BoxStream<'static, Result<Piece, Error>> {
    futures::stream::try_unfold(pieces, async |mut pieces| {
        let read = tokio::task::spawn_blocking(move || (pieces.next(), pieces));
        let (piece, pieces) = read.await.map_err(Error::internal)?;
        Ok(piece.transpose()?.map(|piece| (piece, pieces)))
    })
    .boxed()
}
