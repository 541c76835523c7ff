//! One upload, from its first byte to its acknowledgement.

mod conditions;
mod digest;
mod guards;
mod judging;
mod meaning;
mod notes;
mod quads;
mod releases;
mod saving;
mod sifting;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tessera_api::{Batch, BatchKind, Delivery, KeyedHash, Source, Traces};
use tessera_catalog::{FileCommand, NewChunk, Purpose, Refusal, ToDraft, Upload};
use tessera_consensus::OpenJob;
use tessera_node::{Error, now_ms};
use tessera_rdf::{Chunk, Opening, Piece};
use tessera_writes::Survivors;
use tokio::sync::OnceCell;

use self::judging::Judged;
pub(crate) use self::judging::Judging;
use self::meaning::Meaning;
pub use self::meaning::plain_file_refusal;
use crate::comparison::SentRows;
use crate::content::{Content, clearing};
use crate::content_hash::ContentHash;
use crate::copies::too_few_machines;
use crate::filter::View;
use crate::reach::Reached;
use crate::refill::Origin;
use crate::sieve::Sieve;
use crate::{Filter, Graphs, NewBatch, Uploads, prefixes, record};

/// What the pieces of one upload share.
pub(crate) struct UploadState {
    pub content: Content,
    pub sent: SentRows,
    reached: Reached,
    meaning: Meaning,
    /// Whether the batch has been saved before and can be read, so that its content is only compared.
    is_repeat: bool,
    /// A small batch needs none of its own, unless it is saved alone.
    job: OnceCell<OpenJob>,
    /// The chunks that are not in files yet, since the batch may still turn out to be small.
    unwritten: Mutex<Vec<Bytes>>,
    /// What the record of a release remembers of corrected structures.
    remembered: Mutex<Option<tessera_api::HashedMasks>>,
    /// Its record, if it has been saved before and cannot be read.
    unreadable: Option<Arc<tessera_catalog::Batch>>,
    /// No batch up to this sequence number has its id.
    new_through: u64,
    files_made: AtomicU64,
    /// The name of the draft that it goes to.
    pub draft: Option<String>,
    /// The graphs that it must not change, unless it is exempt.
    protection: Option<Arc<tessera_catalog::Protection>>,
    is_erasure: bool,
    /// Those that its sender may change. They hold for a repeat too, or that could confirm a guess at another's batch.
    writable: Graphs,
    /// The terms that it must not add, unless it was saved before or is being restored.
    blocked: Option<Arc<Filter>>,
    /// Notes the leads of an edit, and takes nothing out.
    edit_sieve: Option<Arc<Sieve>>,
    /// If it is a release.
    judged: Option<Judged>,
    /// The lists that its commit adds to the filter.
    blocks: Mutex<Vec<(String, String)>>,
    has_blocked_term: Arc<AtomicBool>,
    /// What the filter left out when it was first saved.
    filtered_before: Option<tessera_api::Filtered>,
}

/// A batch whose chunks have been written.
struct Unsaved {
    id: String,
    state: Arc<UploadState>,
    /// A chunk without bytes is the unwritten one with its number.
    upload: Upload,
    /// When its copies were last read back.
    read_at: Option<Instant>,
    draft: Option<ToDraft>,
    update: Option<crate::DescribeUpdate>,
}

/// What has been made of the rows that were sent.
#[derive(Default)]
struct Taken {
    chunks: Vec<NewChunk>,
    content_hash: [u8; 32],
    keyed_hash: KeyedHash,
    /// How many were sent, and at least how many of those repeat another.
    triples: u64,
    repeats: u64,
    /// As in the [`Traces`].
    parts: Arc<[[u64; 2]]>,
    same_as: Option<Box<str>>,
}

impl UploadState {
    /// Whether no batch had its id when it began.
    fn is_new(&self) -> bool {
        !self.is_repeat && self.unreadable.is_none()
    }

    /// The first of more numbers for files than any node can use.
    pub fn many_file_numbers(&self) -> u64 {
        (self.files_made.fetch_add(1, Relaxed) + 1) << 32
    }
}

/// Turns a parsed chunk into the one to save. It may only leave triples out.
type Admit = fn(&Content, Chunk) -> Result<Chunk, Error>;

pub(crate) const AS_IT_IS: Admit = |_, chunk| Ok(chunk);

impl Uploads {
    /// Saves a batch, and says whether it is new.
    pub(crate) async fn upload(
        self: &Arc<Self>,
        new: NewBatch,
        opening: Opening,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<(bool, Batch), Error> {
        let mut content = new.content()?;
        content.has_one_graph |= new.has_one_graph;
        content.is_patch = new.intent.is_patch;
        let state = self.begin(&new.id, content, Some(&new)).boxed().await?;
        let (id, graph, sender) = (new.id.clone(), new.graph.clone(), new.sender.clone());
        let outcome = match state.unreadable.as_deref() {
            _ if state.meaning.is_compared => {
                let outcome = self.receive_release(new, opening, pieces, state.clone()).boxed().await;
                self.unless_overtaken(&id, &state, outcome).boxed().await
            }
            Some(saved) if (saved.source.kind, &saved.source.graph) != (new.kind, &graph) => {
                Err(Refusal::Conflict(id.clone()).into())
            }
            Some(saved) => {
                self.refill((&id, saved), Origin::Resend, pieces, &state).boxed().await.map(|it| (false, it))
            }
            None => match self.receive(new, opening, pieces, state.clone()).await {
                Ok((false, batch)) if batch.batch == id => {
                    self.compare(&id, graph.as_deref(), &state).await.map(|()| (false, batch))
                }
                outcome => outcome,
            },
        };
        if state.has_blocked_term.load(Relaxed)
            || state.content.filtered().is_some_and(|it| it.triples > it.masked)
        {
            tracing::warn!(target: "tessera::audit", who = sender, "sent a blocked term");
        }
        // A purge spares the chunks of open jobs, and may be the next thing that the client asks for.
        let is_unused = outcome.as_ref().map_or_else(Error::is_rejection, |(_, batch)| batch.batch != id);
        if let Some(job) = state.job.get().filter(|_| is_unused) {
            _ = self.node.propose(FileCommand::Close { job: job.id() }.into()).await;
        }
        if let (Ok(_), Some(draft)) = (&outcome, &state.draft) {
            self.compare_if_late(draft, &id).boxed().await?;
        }
        let left_out = state.filtered_before.or(state.content.filtered()).map(|it| it.to_string());
        outcome.map(|(is_new, batch)| (is_new, Batch { left_out, ..batch }))
    }

    async fn receive(
        self: &Arc<Self>,
        mut new: NewBatch,
        opening: Opening,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: Arc<UploadState>,
    ) -> Result<(bool, Batch), Error> {
        let source = Source { kind: new.kind, graph: new.graph.clone(), ..Source::default() };
        if state.is_repeat {
            return self.receive_repeat((&new.id, &source), pieces, &state).await;
        }
        self.check_new(&new)?;
        if new.intent.is_patch {
            // It makes the head of all its source's graphs, whatever its rows.
            let own = [new.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH)];
            let all = match &new.delivery.graphs {
                Some(graphs) => clearing(graphs.named.iter().map(String::as_str)),
                None => clearing(own.into_iter()),
            };
            state.check_rows(&all)?;
            state.reached.note(&all);
        }
        let first = self.pieces_of(state.content.opening().into_iter().map(Ok));
        let (_, mut chunks) = self.digest_all(first, &state, AS_IT_IS).await?;
        let (sent, admitted) = self.digest_all(pieces, &state, Content::admit).await?;
        *state.sent.whole.lock() = Some(sent);
        chunks.extend(admitted);
        self.finish_sifting(&state, &mut chunks).boxed().await?;
        chunks.extend(self.keep_deletions(&state, new.head_test.take()).boxed().await?);
        let content_hash = ContentHash::new(&source).followed_by(sent).to_bytes();
        let (keyed_hash, repeats) = (state.sent.keyed_hash(sent), state.sent.distinct.lock().repeats());
        let taken =
            Taken { chunks, content_hash, keyed_hash, triples: sent.triples(), repeats, ..Taken::default() };
        self.record(new, &opening, taken, state).await
    }

    /// The catalog would refuse it too, but only after all of it was sent.
    fn check_new(&self, new: &NewBatch) -> Result<(), Error> {
        record::check_imports(&new.imports)?;
        if !new.is_patient && new.draft.is_none() && self.node.consensus.local().does_purge_hold(new.kind) {
            return Err(Refusal::Purging.into());
        }
        Ok(())
    }

    /// Judges a batch whose chunks have been made, and has the catalog record it.
    async fn record(
        self: &Arc<Self>,
        new: NewBatch,
        opening: &Opening,
        Taken { chunks, content_hash, keyed_hash, triples, repeats, parts, same_as }: Taken,
        state: Arc<UploadState>,
    ) -> Result<(bool, Batch), Error> {
        let looks_like_a_file = new.delivery.is_edit && new.graph.is_some();
        let mut delivery =
            (new.kind == BatchKind::Replace || looks_like_a_file || new.delivery.rows.is_some())
                .then(|| Box::new(new.delivery.clone()));
        // Whatever else is judged by the head comes after this, and the release is saved only if that is the same still.
        let parent = match new.is_release() {
            true => Some(self.parent_of(&state, &new).boxed().await?.into()),
            false => None,
        };
        let notes = self.notes_for(&new, &state, &chunks).boxed().await?;
        let upload = Upload { hold: new.hold, with: new.with.clone(), ..Upload::default() };
        let NewBatch {
            id,
            kind,
            graph,
            sender,
            imports,
            request,
            transfer,
            numbers_by_graph,
            mut size_test,
            condition,
            loss_test,
            is_patient,
            draft,
            update,
            intent,
            ..
        } = new;
        let source = Source { kind, graph, sender: record::shortened_sender(&sender), ..Source::default() };
        if kind == BatchKind::Replace && self.keeps_edits(&state).boxed().await? {
            delivery.get_or_insert_default().keeps_edits = true;
        }
        delivery.iter_mut().filter(|it| it.tenth).for_each(|it| it.repeats = repeats);
        if let Some(test) = size_test.take_if(|_| !intent.is_patch) {
            test(triples - repeats, Vec::new()).await?;
        }
        let mut prefixes = prefixes::new_in(opening, &self.node.consensus.local());
        let find =
            Some(&self.find_graphs).filter(|_| !self.node.consensus.local().runs.datasets().is_empty());
        let mut reach = state.reached.take(source.graph.as_deref(), opening, find).await;
        for (filter, declared) in state.blocked.iter().cycle().zip([&mut prefixes, &mut reach.prefixes]) {
            declared.0.retain(|_, namespace| filter.marks(format!("<{namespace}>").as_bytes()).is_empty());
        }
        let mut source = Source {
            saved_ms: now_ms(),
            prefixes,
            imports: state.content.imports(imports),
            delivery,
            traces: Traces {
                reading: crate::obo_iris::READING,
                request,
                transfer,
                numbers_by_graph,
                drafted_after: draft.as_ref().and(state.new_through.max(1).try_into().ok()),
                seen: None,
                reason: intent.reason.clone(),
                keyed_hash: Some(keyed_hash),
                reach: Some(reach),
                is_erasure: state.is_erasure,
                follows_block: state.is_erasure,
                blocked_digest: state.blocked.as_ref().map_or(0, |it| it.short_digest()),
                filter_drift: state.blocked.as_ref().map_or(0, |it| it.drift(state.draft.as_deref())),
                learnt: Vec::new(),
                filtered: state.content.filtered().map(Box::new),
                is_plain: intent.is_plain && kind == BatchKind::Add,
                ages: Default::default(),
                masks: Vec::from_iter(state.remembered.lock().take().into_iter().chain(notes)),
                parts,
                same_as,
                emptied: None,
                parent,
                is_reset_asked: intent.resets,
            },
            ..source
        };
        if kind == BatchKind::Patch {
            source.traces.emptied = Some(self.emptied_graphs(&state).boxed().await?.into());
        }
        let blocks = state.blocks.lock().clone();
        let upload =
            Upload { content_hash, chunks, source, blocks, new_through: state.new_through, ..upload };
        let mut batch = Unsaved { id, state, upload, read_at: None, draft, update };
        // Only now is it known which rows of a source's patch change anything.
        if let Some([came, went]) =
            self.check_loss(&batch, loss_test).boxed().await?.filter(|_| intent.is_patch)
            && let Some(Delivery { rows: Some(rows), difference: Some(difference), .. }) =
                batch.upload.source.delivery.as_deref_mut()
        {
            if intent.in_force.is_some() && came + went > 0 {
                return Err(Error::Unmet("the patch would change the source's head".into()));
            }
            (*rows, difference.came, difference.went) = ((*rows + came).saturating_sub(went), came, went);
            if let Some(test) = size_test {
                test(*rows, Vec::new()).await?;
            }
        }
        self.save_if(&mut batch, condition.as_ref(), is_patient).await
    }

    async fn receive_repeat(
        self: &Arc<Self>,
        (id, source): (&str, &Source),
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: &Arc<UploadState>,
    ) -> Result<(bool, Batch), Error> {
        let (sent, is_in_force) = self.digest_repeat(id, pieces, state).boxed().await?;
        *state.sent.whole.lock() = Some(sent);
        let content_hash = ContentHash::new(source).followed_by(sent).to_bytes();
        let saved = self.repeat(state.draft.as_deref(), id, content_hash).await?;
        let undone =
            || Error::Unmet("it was saved before, but some of its rows are no longer in force".into());
        if is_in_force { Ok(saved) } else { Err(undone()) }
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
        let tessera_catalog::Batch { source, content_hash: recorded, purged, withdrawn, folded, .. } = record;
        let mut content = Content::of(source.kind, source.graph.as_deref());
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
        // The hash is from before a purge rewrote the batch, or a release was compared with another. Then only the
        // size can be compared.
        let has_its_size = match purged.filter(|purged| purged.version.is_some()) {
            // It was lost, and has been given up.
            _ if withdrawn.is_some() && sent.triples() == 0 => true,
            _ if folded.is_some_and(|it| it.triples_left == 0) => sent.triples() == 0,
            // A repeat may have more than was saved of it.
            Some(purged) if state.is_repeat => sent.triples() >= purged.triples_left,
            Some(purged) => sent.triples() == purged.triples_left,
            None if let Some(folded) = folded => sent.triples() == folded.triples_left,
            // It only keeps the id of an unchanged release.
            None if source.kind == BatchKind::Add
                && source.delivery.as_ref().is_some_and(|it| it.rows == Some(0)) =>
            {
                sent.triples() == 0
            }
            None => {
                source.kind == BatchKind::Replace
                    && sent.has_size_of(recorded, source.traces.filtered_triples())
            }
        };
        let content_hash =
            if has_its_size { recorded } else { ContentHash::new(&source).followed_by(sent).to_bytes() };
        let upload = Upload { content_hash, chunks, source, ..Upload::default() };
        let mut batch = Unsaved { id, state, upload, read_at: None, draft: None, update: None };
        self.save(&mut batch, None, false).await
    }

    /// Finds out whether the batch is saved and can be read. One that is not `new` is being restored.
    async fn begin(
        &self,
        id: &str,
        mut content: Content,
        new: Option<&NewBatch>,
    ) -> Result<Arc<UploadState>, Error> {
        let purpose = if new.is_some() { Purpose::Upload } else { Purpose::Write };
        let catalog = self.node.catalog_with_batch(id).await?;
        let draft = match new {
            Some(new) => new.draft.as_ref().map(|draft| draft.name.clone()),
            None => catalog.draft_that_lost(id).map(str::to_owned),
        };
        let saved = catalog.batch_seen_from(draft.as_deref(), id);
        if new.is_some() {
            catalog.check_none_awaited()?;
        }
        if new.is_some() && saved.is_none() {
            catalog.check_not_in_other_draft(draft.as_deref(), id)?;
        }
        let share = new.and_then(|it| it.body.repeated_part()).unwrap_or((0, 1));
        let unreadable = match saved {
            Some(saved) if !self.can_read_share(&catalog, (id, saved), share).await? => Some(saved.clone()),
            _ => None,
        };
        unreadable.iter().for_each(|it| content.clear_graphs(it.source.graphs_of_quads()));
        let is_repeat = saved.is_some() && unreadable.is_none();
        let job = if is_repeat {
            None
        } else if new.is_some() && saved.is_none() && catalog.is_restoring() {
            // The catalog would refuse it too, but only once its chunks were on the disks.
            return Err(Refusal::Restoring.into());
        } else if catalog.machines(catalog.usable_nodes()) < catalog.settings.copies().batch {
            return Err(too_few_machines(&catalog, None));
        } else if saved.is_some() || new.is_none() {
            Some(self.node.consensus.open(purpose).await?)
        } else {
            if !new.is_some_and(|new| new.is_erasure && record::has_room_for_erasure(&catalog)) {
                self.node.check_room_for_batch()?;
            }
            None
        };
        let is_live = |new: &NewBatch| saved.is_none() && new.draft.is_none() && !new.is_erasure;
        let protection = new.is_some_and(is_live).then(|| catalog.settings.protection().clone());
        let meaning = match new {
            Some(new) => self.meaning_of(&catalog, new, saved.map(Arc::as_ref)).await?,
            None => Meaning::default(),
        };
        let sent = SentRows::new(content.kind, saved.map(Arc::as_ref), &self.node.config.data);
        let release = new.filter(|it| it.kind == BatchKind::Replace && !it.delivery.is_edit);
        let (filter, filtered_before) = (
            if new.is_some() {
                self.whole_filter(&catalog, draft.as_slice()).boxed().await?
            } else {
                Arc::default()
            },
            saved.and_then(|it| it.source.traces.filtered.as_deref().copied()),
        );
        // A refill has to give the rows that were saved, whatever has been erased since.
        let masks = meaning.masks();
        let is_sifted = if saved.is_some() {
            !is_repeat && filtered_before.is_some()
        } else {
            !filter.is_empty() || !masks.is_empty()
        };
        let mut view = View::of(filter.clone(), &catalog, draft.clone());
        if release.is_some() {
            view = self.with_identifying(view).await;
        }
        let sieve = (is_sifted && new.is_some()).then(|| Arc::new(Sieve::new(view, masks, &self.node)));
        let edit_sieve = sieve.clone().filter(|_| release.is_none() && saved.is_none());
        content.sieve = sieve.filter(|_| release.is_some());
        let state = UploadState {
            content,
            sent,
            reached: Reached::default(),
            meaning,
            is_repeat,
            job: OnceCell::new_with(job),
            unwritten: Mutex::default(),
            remembered: Mutex::default(),
            unreadable,
            new_through: if saved.is_none() { catalog.inputs.last_sequence() } else { 0 },
            files_made: AtomicU64::new(0),
            protection,
            is_erasure: new.is_some_and(|new| new.is_erasure),
            blocked: (new.is_some() && saved.is_none()).then_some(filter),
            filtered_before,
            edit_sieve,
            judged: release.map(Judged::of),
            blocks: Mutex::default(),
            has_blocked_term: Arc::default(),
            writable: new.map_or(Graphs::ALL, |new| new.writable.clone()),
            draft,
        };
        Ok(Arc::new(state))
    }
}
