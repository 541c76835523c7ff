//! One upload, from its first byte to its acknowledgement.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tessera_api::{Batch, BatchKind, Source, Traces};
use tessera_catalog::{
    Catalog, Command, FileId, JobId, NewChunk, NewFile, Outcome, Purpose, Refusal, ToDraft, Upload,
};
use tessera_consensus::{Error as ConsensusError, OpenJob};
use tessera_failpoints::failpoint;
use tessera_node::files::label_of;
use tessera_node::{Error, now_ms};
use tessera_rdf::{Chunk, Opening, Piece, Survivors};
use tokio::sync::{OnceCell, OwnedSemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

use crate::comparison::SentRows;
use crate::content::Content;
use crate::content_hash::ContentHash;
use crate::copies::{are_enough, counted, too_few_machines};
use crate::group::Grouped;
use crate::labels::Labels;
use crate::reach::Reached;
use crate::refill::Origin;
use crate::{Blocked, Condition, Graphs, LaterTest, NewBatch, Uploads, prefixes, record};

/// A batch with no more than this in its chunks is saved in a [group](crate::group).
const GROUPED_BYTES_MAX: usize = 16 << 10;
/// How far the pieces may run ahead of one that is held up. Finished ones take next to no memory.
const PIECES_AHEAD_MAX: usize = 1024;
/// A batch that took long to send is not thrown away for a short election.
const SAVE_TIME_MAX: Duration = Duration::from_secs(20);
/// A batch that has had to wait this long is read back again.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How often a [`Condition::Passes`] is tested before the client is asked to come back.
const TESTS_MAX: usize = 20;
/// The same for a [`Condition::Since`], whose tests cost far less.
const LATER_TESTS_MAX: usize = 500;

/// What the pieces of one upload share.
pub(crate) struct UploadState {
    pub content: Content,
    pub sent: SentRows,
    reached: Reached,
    /// Whether the batch has been saved before and can be read, so that its content is only compared.
    is_repeat: bool,
    /// A small batch needs none of its own, unless it is saved alone.
    job: OnceCell<OpenJob>,
    /// The chunks that are not in files yet, since the batch may still turn out to be small.
    unwritten: Mutex<Vec<Bytes>>,
    /// Its record, if it has been saved before and cannot be read.
    unreadable: Option<Arc<tessera_catalog::Batch>>,
    /// No batch up to this sequence number has its id.
    new_through: u64,
    files_made: AtomicU64,
    /// The name of the draft that it goes to.
    pub draft: Option<String>,
    /// The graphs that it must not change.
    protection: Arc<tessera_catalog::Protection>,
    /// Those that its sender may change. They hold for a repeat too, or that could confirm a guess at another's batch.
    writable: Graphs,
    /// The terms that it must not add, unless it was saved before or is being restored.
    blocked: Option<Arc<Blocked>>,
}

/// A batch whose chunks have been written.
struct Unsaved {
    id: String,
    state: Arc<UploadState>,
    /// A chunk without bytes is the unwritten one with its number.
    upload: Upload,
    /// When its copies were last read back.
    read_at: Option<Instant>,
    /// While it is a replacement that keeps stored blank nodes.
    closing: Option<Closing>,
    draft: Option<ToDraft>,
    update: Option<String>,
}

impl Unsaved {
    /// The record that has its id.
    fn namesake<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<tessera_catalog::Batch>> {
        catalog.batch_seen_from(self.draft.as_ref().map(|it| &*it.name), &self.id)
    }

    fn command(&self, job: JobId, after: Option<u64>) -> Command {
        let (batch, upload) = (self.id.clone(), Box::new(Upload { if_after: after, ..self.upload.clone() }));
        match self.draft.clone() {
            Some(draft) => Command::SaveInDraft { draft, job, batch, upload, request: self.update.clone() },
            None => Command::SaveBatch { job, batch, upload },
        }
    }
}

/// The last chunks of a replacement, which have its blank nodes.
struct Closing {
    labels: Arc<Labels>,
    state: Arc<UploadState>,
    /// The position of the first.
    first: usize,
    /// The last sequence that the labels took into account, once the chunks have been written.
    known: Option<u64>,
}

/// Turns a parsed chunk into the one to save. It may only leave triples out.
type Admit = fn(&Content, Chunk) -> Result<Chunk, Error>;

pub(crate) const AS_IT_IS: Admit = |_, chunk| Ok(chunk);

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
    /// Saves a batch, and says whether it is new.
    pub(crate) async fn upload(
        self: &Arc<Self>,
        new: NewBatch,
        opening: Opening,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<(bool, Batch), Error> {
        let content = Content::new(new.kind, new.scope()?.default_graph(), self.blank_memory.clone());
        let state = self.begin(&new.id, content, Some(&new)).boxed().await?;
        let (id, graph) = (new.id.clone(), new.graph.clone());
        let outcome = match state.unreadable.as_deref() {
            Some(saved) if (saved.source.kind, &saved.source.graph) != (new.kind, &graph) => {
                Err(Refusal::Conflict(id).into())
            }
            Some(saved) => {
                self.refill((&id, saved), Origin::Resend, pieces, &state).boxed().await.map(|it| (false, it))
            }
            None => match self.receive(new, opening, pieces, state.clone()).await {
                Ok((false, batch)) => {
                    self.compare(&id, graph.as_deref(), &state).await.map(|()| (false, batch))
                }
                outcome => outcome,
            },
        };
        // A purge spares the chunks of open jobs, and may be the next thing that the client asks for.
        if let Some(job) = state.job.get().filter(|_| outcome.as_ref().is_err_and(Error::is_rejection)) {
            _ = self.node.propose(Command::Close { job: job.id() }).await;
        }
        outcome
    }

    async fn receive(
        self: &Arc<Self>,
        new: NewBatch,
        opening: Opening,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: Arc<UploadState>,
    ) -> Result<(bool, Batch), Error> {
        let NewBatch {
            id, kind, graph, sender, imports, request, condition, is_patient, draft, update, ..
        } = new;
        let source = Source { kind, graph, sender: record::shortened_sender(&sender), ..Source::default() };
        if state.is_repeat {
            let (sent, _) = self.digest_all(pieces, &state, AS_IT_IS).await?;
            *state.sent.whole.lock() = Some(sent);
            return self
                .repeat(state.draft.as_deref(), &id, ContentHash::new(&source).followed_by(sent).to_bytes())
                .await;
        }
        record::check_imports(&imports)?;
        // The catalog would refuse it too, but only after all of it was sent.
        if kind != BatchKind::Add
            && !is_patient
            && draft.is_none()
            && self.node.consensus.local().purge.is_some()
        {
            return Err(Refusal::Purging.into());
        }

        let first = self.pieces_of(state.content.opening().into_iter().map(Ok));
        let (_, mut chunks) = self.digest_all(first, &state, AS_IT_IS).await?;
        let (sent, admitted) = self.digest_all(pieces, &state, Content::admit).await?;
        *state.sent.whole.lock() = Some(sent);
        chunks.extend(admitted);
        let (mut held, mut closing) = (state.content.take_held(), None);
        if !held.is_whole {
            tracing::warn!("a replacement has too many blank nodes to keep those that did not change");
            let rest = self.pieces_of(std::mem::take(&mut held.chunks).into_iter().map(Ok));
            chunks.extend(self.digest_all(rest, &state, AS_IT_IS).await?.1);
        } else if !held.chunks.is_empty() {
            let labels = Arc::new(self.labels(&id, &state, held).await?);
            closing = Some(Closing { labels, state: state.clone(), first: chunks.len(), known: None });
        }

        let content_hash = ContentHash::new(&source).followed_by(sent).to_bytes();
        let prefixes = prefixes::new_in(&opening, &self.node.consensus.local());
        let find = Some(&self.find_graphs).filter(|_| !self.node.consensus.local().datasets.is_empty());
        let reach = Some(state.reached.take(source.graph.as_deref(), &opening, find).await);
        let source = Source {
            saved_ms: now_ms(),
            prefixes,
            imports: state.content.imports(imports),
            traces: Traces { request, keyed_hash: Some(state.sent.keyed_hash(sent)), reach },
            ..source
        };
        let upload =
            Upload { content_hash, chunks, source, new_through: state.new_through, ..Upload::default() };
        let mut batch = Unsaved { id, state, upload, read_at: None, closing, draft, update };
        self.write_closing(&mut batch, true).await?;
        self.save_if(&mut batch, condition.as_ref(), is_patient).await
    }

    /// Brings the labels of a replacement up to date, and writes the chunks that have them unless that changes nothing.
    /// If any stored node is kept, gives the sequence that the batch must come right after.
    async fn write_closing(
        self: &Arc<Self>,
        batch: &mut Unsaved,
        may_keep: bool,
    ) -> Result<Option<u64>, Error> {
        let Some(Closing { labels, state, first, known }) = &mut batch.closing else { return Ok(None) };
        if !may_keep {
            labels.keep_none();
        }
        let (sequence, is_changed) = self.catch_up(labels, known.unwrap_or(0)).boxed().await;
        if known.replace(sequence).is_none() || is_changed || !may_keep {
            let pieces = self.pieces_of(labels.clone().chunks().map(Ok));
            let (_, chunks) = self.digest_all(pieces, state, AS_IT_IS).await?;
            batch.upload.chunks.splice(*first.., chunks);
            batch.read_at = None;
        }
        batch.closing.take_if(|closing| !closing.labels.keeps_any());
        Ok(batch.closing.is_some().then_some(sequence))
    }

    async fn save_if(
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
        let is_empty = batch.upload.chunks.iter().all(|chunk| chunk.triples == 0);
        for _ in 0..LATER_TESTS_MAX {
            let passed = test(sequence, is_empty).await;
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

    /// Saves the chunks of a backup as they are, if they are those of the batch that `record` describes. If there are
    /// `survivors`, only those are saved.
    pub(crate) async fn upload_restored(
        self: &Arc<Self>,
        id: String,
        record: tessera_catalog::Batch,
        survivors: Option<Survivors>,
        chunks: impl Iterator<Item = Result<Chunk, Error>> + Send + 'static,
    ) -> Result<(bool, Batch), Error> {
        let tessera_catalog::Batch { source, content_hash: recorded, purged, withdrawn, .. } = record;
        let graph = source.graph.as_ref().map(|iri| format!("<{iri}>").into_bytes());
        let mut content = Content::new(source.kind, graph.as_deref(), self.blank_memory.clone());
        content.survivors = survivors;
        let _turn = self.turns.take("a restore").await?;
        let state = self.begin(&id, content, None).await?;
        if let Some(saved) = state.unreadable.as_deref() {
            let is_opening =
                move |chunk: &Chunk| source.kind == BatchKind::Replace && chunk.triples.is_empty();
            let pieces = self.pieces_of(chunks.filter(move |it| !it.as_ref().is_ok_and(is_opening)));
            return Ok((false, self.refill((&id, saved), Origin::Backup, pieces, &state).await?));
        }
        let (sent, chunks) = self.digest_all(self.pieces_of(chunks), &state, Content::admit_restored).await?;
        // The hash is from before a purge rewrote the batch, or a replacement's blank nodes were relabelled. Then only the
        // size can be compared.
        let has_its_size = match purged.filter(|purged| purged.version.is_some()) {
            // It was lost, and has been given up.
            _ if withdrawn.is_some() && sent.triples() == 0 => true,
            // A repeat may have more than was saved of it.
            Some(purged) if state.is_repeat => sent.triples() >= purged.triples_left,
            Some(purged) => sent.triples() == purged.triples_left,
            None => source.kind == BatchKind::Replace && sent.has_size_of(recorded),
        };
        let content_hash =
            if has_its_size { recorded } else { ContentHash::new(&source).followed_by(sent).to_bytes() };
        let upload = Upload { content_hash, chunks, source, ..Upload::default() };
        let mut batch =
            Unsaved { id, state, upload, read_at: None, closing: None, draft: None, update: None };
        self.save(&mut batch, None, false).await
    }

    /// Finds out whether the batch is saved and can be read. One that is not `new` is being restored.
    async fn begin(
        &self,
        id: &str,
        content: Content,
        new: Option<&NewBatch>,
    ) -> Result<Arc<UploadState>, Error> {
        let purpose = if new.is_some() { Purpose::Upload } else { Purpose::Write };
        let catalog = self.node.catalog_with_batch(id).await?;
        let draft = match new {
            Some(new) => new.draft.as_ref().map(|draft| draft.name.clone()),
            None => catalog.draft_that_lost(id).map(str::to_owned),
        };
        let saved = catalog.batch_seen_from(draft.as_deref(), id);
        let unreadable = match saved {
            Some(saved) if !self.can_read(&catalog, saved).await => Some(saved.clone()),
            _ => None,
        };
        let is_repeat = saved.is_some() && unreadable.is_none();
        let job = if is_repeat {
            None
        } else if purpose == Purpose::Upload && catalog.awaits(id) {
            // The catalog would refuse it too, but only once its chunks were on the disks.
            return Err(Refusal::Restoring.into());
        } else if catalog.machines(catalog.usable_nodes()) < catalog.copies.batch {
            return Err(too_few_machines(&catalog, None));
        } else if saved.is_some() || new.is_none() {
            Some(self.node.consensus.open(purpose).await?)
        } else {
            if !new.is_some_and(|new| new.may_erase && record::is_erasure(id, new.kind, &catalog)) {
                self.node.check_room_for_batch()?;
            }
            None
        };
        let is_live = |new: &NewBatch| {
            let is_erasure =
                new.may_erase && new.kind == BatchKind::Patch && id.starts_with(tessera_api::ERASURE_PREFIX);
            saved.is_none() && new.draft.is_none() && !is_erasure
        };
        let protection = if new.is_some_and(is_live) { catalog.protection.clone() } else { Arc::default() };
        let sent = SentRows::new(content.kind, saved.map(Arc::as_ref), &self.node.config.data);
        let state = UploadState {
            content,
            sent,
            reached: Reached::default(),
            is_repeat,
            job: OnceCell::new_with(job),
            unwritten: Mutex::default(),
            unreadable,
            new_through: if saved.is_none() { catalog.last_sequence } else { 0 },
            files_made: AtomicU64::new(0),
            protection,
            blocked: (new.is_some() && saved.is_none()).then(|| self.blocked.of(&catalog)),
            writable: new.map_or(Graphs::ALL, |new| new.writable.clone()),
            draft,
        };
        Ok(Arc::new(state))
    }

    /// The job of an upload, which is opened when it is first needed.
    pub(crate) async fn job_of(&self, state: &UploadState) -> Result<JobId, Error> {
        Ok(state.job.get_or_try_init(|| self.node.consensus.open(Purpose::Upload).boxed()).await?.id())
    }

    /// Whether this node's copy of the catalog has ever had a batch with this id.
    async fn is_saved(&self, id: &str) -> Result<bool, Error> {
        Ok(self.node.with_batch(self.node.consensus.local(), id).await?.batches.contains_key(id))
    }

    /// The outcome for a batch that was saved before.
    async fn repeat(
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
                        state.writable.check_rows(&chunk)?;
                        crate::protection::check_rows(&state.protection, &chunk)?;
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
        let (is_repeat, blocked) = (state.is_repeat, state.blocked.clone());
        let parse = tokio::task::spawn_blocking(move || {
            let (_core, room) = (core, piece.take_room());
            let (chunk, encoding) = piece.parse_unless(&|chunk| blocked.as_ref()?.objection(chunk))?;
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
        room.shrink_to(content.len() * (1 + self.node.consensus.local().copies.batch));
        let file = match state.keep_unwritten(&content) {
            Some(unwritten) => unwritten,
            None => self.write_chunk(state, content).boxed().await?,
        };
        Ok((hash, Some(NewChunk { file, triples })))
    }

    async fn write_chunk(&self, state: &UploadState, content: Bytes) -> Result<NewFile, Error> {
        let id = FileId { job: self.job_of(state).await?, number: state.files_made.fetch_add(1, Relaxed) };
        let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
        self.complete_copies(&mut file, content).await?;
        failpoint("upload-after-chunk");
        Ok(file)
    }

    /// Has the catalog record a batch, unless there is one `after` that sequence.
    async fn save(
        self: &Arc<Self>,
        batch: &mut Unsaved,
        after: Option<u64>,
        is_patient: bool,
    ) -> Result<(bool, Batch), Error> {
        // With a condition, a later batch is the caller's business.
        let (has_condition, mut tries) =
            (after.is_some() || batch.upload.if_match.is_some() || batch.upload.if_at.is_some(), 0);
        loop {
            let known = self.write_closing(batch, tries < LATER_TESTS_MAX).await?;
            match self.propose(batch, after.into_iter().chain(known).min(), is_patient).boxed().await {
                Err(Error::Refused(Refusal::Changed(_))) if known.is_some() && !has_condition => tries += 1,
                outcome => return outcome,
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
        let blocked = state.blocked.clone();
        let check_blocked = || {
            blocked
                .as_ref()
                .map_or(Ok(()), |it| self.blocked.check_none_since(it, &self.node.consensus.local()))
        };
        check_blocked()?;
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
                self.read_back(files).await?;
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
                _ = self.node.propose(Command::Close { job }).await;
                return Ok((may_be_saved && saved.source == upload.source, batch));
            }
            check_blocked()?;
            match self.node.consensus.propose(batch.command(job, after)).await {
                Ok(Outcome::Saved { created, triples, version, sequence }) => {
                    failpoint("upload-after-save");
                    let is_ours = |saved: &Arc<tessera_catalog::Batch>| saved.source == batch.upload.source;
                    let created = created
                        || (may_be_saved
                            && batch.namesake(&self.node.consensus.local()).is_some_and(is_ours));
                    return Ok((created, Batch { batch: batch.id.clone(), triples, version, sequence }));
                }
                Ok(other) => return Err(Error::internal(format!("saving yielded {other:?}"))),
                Err(error) if started.elapsed() > SAVE_TIME_MAX => return Err(error.into()),
                Err(ConsensusError::Unavailable(_)) => may_be_saved = true,
                Err(ConsensusError::Refused(Refusal::ShortOfCopies(_) | Refusal::Superseded)) => {}
                Err(ConsensusError::Refused(Refusal::Sealed | Refusal::Guarded | Refusal::Purging))
                    if is_patient => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// The record of the batch `id`, if this node's copy of the catalog has had one. Otherwise the `upload` learns how far it is new.
    async fn look_for(
        &self,
        id: &str,
        upload: &mut Upload,
    ) -> Result<Option<Arc<tessera_catalog::Batch>>, Error> {
        let mut catalog = self.node.consensus.local();
        if catalog.ledger.end().sequence > upload.new_through {
            catalog = self.node.with_batch(catalog, id).await?;
        }
        let saved = catalog.batches.get(id).cloned();
        if saved.is_none() {
            upload.new_through = catalog.last_sequence;
        }
        Ok(saved)
    }

    /// The content of a file that is not on record yet.
    pub(crate) async fn read_new(&self, file: &NewFile) -> Result<Bytes, Error> {
        let catalog = self.node.consensus.local();
        let up = file.holders.iter().map(|holder| holder.node).filter(|node| catalog.is_up(*node));
        Ok(self.node.read_from(&catalog, file.label, up.collect()).await?)
    }
}

/// Reads a piece whenever one is asked for, on a thread that may block.
fn cut(
    pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
) -> BoxStream<'static, Result<Piece, Error>> {
    futures::stream::try_unfold(pieces, async |mut pieces| {
        let read = tokio::task::spawn_blocking(move || (pieces.next(), pieces));
        let (piece, pieces) = read.await.map_err(Error::internal)?;
        Ok(piece.transpose()?.map(|piece| (piece, pieces)))
    })
    .boxed()
}
