//! Takes in one file of a release.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join_all;
use parking_lot::Mutex;

use tessera_catalog::Catalog;
use tessera_difference::{Hasher, Part};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_rdf::{Piece, UNNAMED_GRAPH};
use tessera_writes::Masks;
use tokio::runtime::Handle;

use super::Name;
use super::helping::Progress;
use super::keeping::sum_for_record;
use super::locating::About;
use super::room::{memory_bytes, on_own_thread};
use super::staged::{File, Rows, Sent};
use crate::content::Content;
use crate::distinct::Distinct;
use crate::filter::View;
use crate::pace::Pace;
use crate::sieve::Sieve;
use crate::{NewBatch, Uploads};

/// One thread at a time reads and unpacks a file, which takes over a quarter of its work.
const THREADS_MAX: usize = 4;
/// A file of fewer pieces waits for no other.
const FREE_PIECES: usize = 2;

/// All that decides which rows of a release are left out. A file that was staged under another must be sent again.
#[derive(PartialEq)]
pub(super) struct Screen {
    view: View,
    masks: Arc<Masks>,
    last_purge: u64,
}

/// A file that is coming in.
struct Intake {
    name: Name,
    key: [u8; 16],
    hasher: Hasher,
    content: Content,
    /// There is no part if the release is saved already, so that it is only hashed.
    so_far: Mutex<(Option<Part>, Sent, Distinct)>,
    has_part: bool,
    progress: Option<Arc<Progress>>,
}

impl Intake {
    fn take(&self, piece: Piece, uploads: &Uploads) -> Result<(), Error> {
        let chunk = piece.parse()?;
        self.content.check(&chunk)?;
        let sifted = self.content.sieve.as_ref().map(|it| it.sifted(&chunk)).transpose()?.flatten();
        let as_sent = (sifted.is_some() || !self.has_part).then(|| self.hasher.rows_of(&chunk));
        let (as_sent, chunk) = (as_sent.transpose().map_err(Error::internal)?, sifted.unwrap_or(chunk));
        self.content.note_imports(&chunk);
        uploads.node.counters.parsed_triples.add(chunk.triples.len() as u64);
        let is_kept = self.has_part && !chunk.triples.is_empty();
        let hashed = is_kept
            .then(|| self.hasher.hash(chunk))
            .transpose()
            .map_err(Error::internal)?
            .unwrap_or_default();
        failpoint("release-after-piece");
        let (rows, (part, sent, distinct)) =
            (as_sent.as_ref().unwrap_or(&hashed.rows), &mut *self.so_far.lock());
        sent.add(Sent { rows: rows.len() as u64, sum: sum_for_record(rows, &self.name.id, self.key) });
        distinct.add(rows);
        self.progress.iter().for_each(|it| it.rows.store(sent.rows, Relaxed));
        let Some(part) = part.as_mut().filter(|_| is_kept) else { return Ok(()) };
        uploads.check_room(&self.name).and_then(|()| part.push(&hashed)).map_err(Error::unavailable)?;
        self.progress.iter().for_each(|it| it.scratch_bytes.store(part.bytes(), Relaxed));
        Ok(())
    }
}

impl Uploads {
    pub(super) async fn screen(&self, catalog: &Arc<Catalog>, name: &Name) -> Result<Screen, Error> {
        let (sources, graph) = (self.sources(catalog, name.draft.as_deref()).await?, name.graph.as_deref());
        let masks =
            if name.resets { Arc::default() } else { sources.masks_of(graph.unwrap_or(UNNAMED_GRAPH)) };
        let view =
            View::of(self.whole_filter(catalog, name.draft.as_slice()).await?, catalog, name.draft.clone());
        let view = self.with_identifying(view).await;
        Ok(Screen { view, masks, last_purge: catalog.inputs.last_purge().version })
    }

    /// Stages the `pieces` as the file of a release with that name. The acknowledgement is of no batch.
    pub(crate) async fn stage_file(
        self: &Arc<Self>,
        new: &NewBatch,
        file_name: &str,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        pace: &Pace,
    ) -> Result<tessera_api::Batch, Error> {
        let (name, progress) = (Name::of(new), self.begin_progress(pace));
        let catalog = self.node.catalog_with_batch(&name.id).await?;
        let key = self.key_of(&catalog, &name).await;
        let file = self.take_in_watched(&catalog, new, key, pieces, Some(progress.clone())).await?;
        file.rows.iter().for_each(|it| progress.scratch_bytes.store(it.part.bytes(), Relaxed));
        progress.log(&name.id);
        drop(progress);
        let filtered = file.rows.as_ref().and_then(|it| it.sieve.as_ref()?.filtered());
        let triples = file.sent.rows - filtered.map_or(0, |it| it.triples);
        let by = self.node.consensus.holder().map(|it| (it.node, self.speed_if_free()));
        let staged = About::Staged { file: file_name.to_owned(), key, sent: file.sent, by };
        self.staged.insert(&name, file_name, file)?;
        self.look(&self.node.consensus.local(), &name, staged).await;
        failpoint("release-after-file");
        Ok(tessera_api::Batch { batch: name.id, triples, version: 0, sequence: 0, left_out: None })
    }

    /// For a `catalog` that has the record of the `new` batch, if there is any.
    pub(super) async fn take_in(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        new: &NewBatch,
        key: [u8; 16],
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<File, Error> {
        self.take_in_watched(catalog, new, key, pieces, None).await
    }

    async fn take_in_watched(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        new: &NewBatch,
        key: [u8; 16],
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        progress: Option<Arc<Progress>>,
    ) -> Result<File, Error> {
        let name = Name::of(new);
        let (screen, has_part) = (self.screen(catalog, &name).await?, name.needs_rows(catalog));
        if has_part {
            self.staged.with(&name, |it| it.begin_file());
            self.node.check_disk()?;
            self.make_room().await;
            self.check_may_take(&name)?;
            self.check_room(&name).map_err(Error::unavailable)?;
        }
        let mut content = new.content()?;
        let is_screened = !(screen.view.filter.is_empty() && screen.masks.is_empty());
        if has_part && is_screened && !tessera_failpoints::planted("release-skips-filter") {
            content.sieve = Some(Sieve::new(screen.view.clone(), screen.masks.clone(), &self.node).into());
        }
        let part = has_part.then(|| Part::new(&self.node.config.data, memory_bytes(&self.node)));
        let so_far = Mutex::new((part, Sent::default(), Distinct::default()));
        let intake =
            Arc::new(Intake { name, key, hasher: Hasher::new(key), content, so_far, has_part, progress });
        self.take_pieces(&intake, pieces).await?;

        let (core, (part, sent, distinct)) =
            (self.cores.clone().acquire_owned().await, std::mem::take(&mut *intake.so_far.lock()));
        let seal = move || (part.map(|it| it.seal(&Hasher::new(key))).transpose(), core).0;
        let part = on_own_thread(seal).await?.map_err(Error::unavailable)?;
        if self.node.consensus.local().inputs.last_purge().version != screen.last_purge {
            return Err(Error::unavailable("there was a purge while the file came"));
        }
        let (imports, sieve) = (intake.content.take_imports(), intake.content.sieve.clone());
        Ok(File {
            key,
            token: new.intent.token.clone(),
            sent,
            rows: part.map(|part| Rows { part: part.into(), distinct, imports, screen, sieve }),
        })
    }
}

impl Uploads {
    /// Each thread parses the pieces that it has itself read, so that their text and its memory stay with one core. Of several
    /// errors, the earliest in the text wins.
    async fn take_pieces(
        self: &Arc<Self>,
        intake: &Arc<Intake>,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<(), Error> {
        let (uploads, runtime, mut place, mut pieces) =
            (self.clone(), Handle::current(), None, pieces.fuse());
        let in_turn = (0..).map_while(move |number: usize| {
            if number >= FREE_PIECES {
                runtime.block_on(uploads.until_file_may_go_on(&mut place));
            }
            pieces.next().map(|piece| (number, piece))
        });
        let pieces = Arc::new(Mutex::new(in_turn.fuse()));
        let has_ended = scopeguard::guard(Arc::new(AtomicBool::new(false)), |it| it.store(true, Relaxed));
        // The other threads may be waiting for a sender that has stalled.
        let (failed, mut failures) = tokio::sync::mpsc::unbounded_channel();
        let parsing = Arc::new(tokio::sync::RwLock::new(()));
        let threads = (0..self.node.config.workers.min(THREADS_MAX)).map(|_| {
            let (uploads, intake, pieces, has_ended) =
                (self.clone(), intake.clone(), pieces.clone(), Arc::clone(&has_ended));
            let (failed, parsing, runtime) = (failed.clone(), parsing.clone(), Handle::current());
            on_own_thread(move || {
                loop {
                    let mut pieces = pieces.lock();
                    let (number, piece) = (!has_ended.load(Relaxed)).then(|| pieces.next())??;
                    let _parsing = parsing.blocking_read();
                    drop(pieces);
                    let _core = runtime.block_on(uploads.cores.acquire());
                    let taken = piece.and_then(|mut piece| {
                        let _room = piece.take_room();
                        intake.take(piece, &uploads)
                    });
                    if let Err(error) = taken {
                        has_ended.store(true, Relaxed);
                        return failed.send((number, error)).ok();
                    }
                }
            })
        });
        let threads = try_join_all(Vec::from_iter(threads));
        drop(failed);
        let Some(mut first) = failures.recv().await else {
            return threads.await.map(drop);
        };
        drop(parsing.write().await);
        while let Ok(other) = failures.try_recv() {
            first = std::cmp::min_by_key(first, other, |it| it.0);
        }
        Err(first.1)
    }
}

impl Name {
    /// Whether the release has yet to be saved, or has been lost.
    pub(super) fn needs_rows(&self, catalog: &Catalog) -> bool {
        catalog.batch_seen_from(self.draft.as_deref(), &self.id).is_none_or(|it| catalog.is_batch_lost(it))
    }

    /// The key on the release's record.
    pub(super) fn saved_key(&self, catalog: &Catalog) -> Option<[u8; 16]> {
        Some(catalog.batch_seen_from(self.draft.as_deref(), &self.id)?.source.traces.keyed_hash?.key)
    }
}
