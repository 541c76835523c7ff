//! Takes in one file of a release.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join_all;
use parking_lot::Mutex;

use tessera_catalog::Catalog;
use tessera_difference::{Hasher, Part};
use tessera_failpoints::failpoint;
use tessera_node::{Error, Node};
use tessera_rdf::{Piece, UNNAMED_GRAPH};
use tessera_writes::Masks;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::Name;
use super::staged::{File, Rows, Sent};
use crate::content::Content;
use crate::distinct::Distinct;
use crate::sieve::Sieve;
use crate::{Filter, NewBatch, Uploads};

/// One thread at a time reads and unpacks a file, which takes over a quarter of its work.
const THREADS_MAX: usize = 4;

/// All that decides which rows of a release are left out. A file that was staged under another must be sent again.
#[derive(PartialEq)]
pub(super) struct Screen {
    filter: Arc<Filter>,
    masks: Arc<Masks>,
    last_purge: u64,
}

/// A file that is coming in.
struct Intake {
    hasher: Hasher,
    content: Content,
    /// There is no part if the release is saved already, so that it is only hashed.
    so_far: Mutex<(Option<Part>, Sent, Distinct)>,
    has_part: bool,
}

/// For a part, or for a node's share in a comparison. Most of it is touched only for a huge structure of blank nodes.
pub(super) fn memory_bytes(node: &Node) -> usize {
    (node.config.memory().uploads / 2) as usize
}

/// Scratch files leave the disk's reserve alone.
pub(super) fn check_room(node: &Node) -> io::Result<()> {
    match node.files.store.room_bytes()? {
        0 => Err(io::Error::other("the disk has no room to compare the release")),
        _ => Ok(()),
    }
}

impl Intake {
    fn take(&self, piece: Piece, node: &Node) -> Result<(), Error> {
        let chunk = piece.parse()?;
        self.content.check(&chunk)?;
        let sifted = self.content.sieve.as_ref().map(|it| it.sifted(&chunk)).transpose()?.flatten();
        let as_sent = (sifted.is_some() || !self.has_part).then(|| self.hasher.rows_of(&chunk));
        let (as_sent, chunk) = (as_sent.transpose().map_err(Error::internal)?, sifted.unwrap_or(chunk));
        self.content.note_imports(&chunk);
        node.counters.parsed_triples.add(chunk.triples.len() as u64);
        let is_kept = self.has_part && !chunk.triples.is_empty();
        let hashed = is_kept
            .then(|| self.hasher.hash(chunk))
            .transpose()
            .map_err(Error::internal)?
            .unwrap_or_default();
        let (rows, (part, sent, distinct)) =
            (as_sent.as_ref().unwrap_or(&hashed.rows), &mut *self.so_far.lock());
        sent.add(Sent { rows: rows.len() as u64, sum: rows.iter().fold(0, |sum, it| sum.wrapping_add(*it)) });
        distinct.add(rows);
        let Some(part) = part.as_mut().filter(|_| is_kept) else { return Ok(()) };
        check_room(node).and_then(|()| part.push(&hashed)).map_err(Error::unavailable)
    }
}

impl Uploads {
    pub(super) async fn screen(&self, catalog: &Arc<Catalog>, name: &Name) -> Result<Screen, Error> {
        let (sources, graph) = (self.sources(catalog, name.draft.as_deref()).await?, name.graph.as_deref());
        let masks = if name.resets {
            Arc::default()
        } else {
            sources.masks_of(graph.unwrap_or(UNNAMED_GRAPH)).into()
        };
        let filter = self.filter_for(catalog, name.draft.as_deref(), Some((graph, true))).await?;
        Ok(Screen { filter, masks, last_purge: catalog.inputs.last_purge().version })
    }

    /// Stages the `pieces` as the file of a release with that name. The acknowledgement is of no batch.
    pub(crate) async fn stage_file(
        self: &Arc<Self>,
        new: &NewBatch,
        file_name: &str,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<tessera_api::Batch, Error> {
        let name = Name::of(new);
        let catalog = self.node.catalog_with_batch(&name.id).await?;
        let key = self.key_of(&catalog, &name).await;
        let file = self.take_in(&catalog, new, key, pieces).await?;
        let filtered = file.rows.as_ref().and_then(|it| it.sieve.as_ref()?.filtered());
        let triples = file.sent.rows - filtered.map_or(0, |it| it.triples);
        self.staged.insert(&name, file_name, file)?;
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
        let name = Name::of(new);
        let (screen, has_part) = (self.screen(catalog, &name).await?, name.needs_rows(catalog));
        if has_part {
            check_room(&self.node).map_err(Error::unavailable)?;
        }
        let mut content = new.content()?;
        let is_screened = !(screen.filter.is_empty() && screen.masks.is_empty());
        if has_part && is_screened && !tessera_failpoints::planted("release-skips-filter") {
            // The nodes exchange what their sieves have found.
            let seed = xxhash_rust::xxh3::xxh3_64(&key);
            content.sieve = Some(
                Sieve::new(
                    screen.filter.clone(),
                    screen.masks.clone(),
                    self.node.config.memory().uploads / 4,
                )
                .with_seed(seed)
                .into(),
            );
        }
        let part = has_part.then(|| Part::new(&self.node.config.data, memory_bytes(&self.node)));
        let so_far = Mutex::new((part, Sent::default(), Distinct::default()));
        let intake = Arc::new(Intake { hasher: Hasher::new(key), content, so_far, has_part });
        self.take_pieces(&intake, pieces).await?;

        let (core, (part, sent, distinct)) =
            (self.cores.clone().acquire_owned().await, std::mem::take(&mut *intake.so_far.lock()));
        let seal = move || (part.map(|it| it.seal(&Hasher::new(key))).transpose(), core).0;
        let part = spawn_blocking(seal).await.map_err(Error::internal)?.map_err(Error::unavailable)?;
        if self.node.consensus.local().inputs.last_purge().version != screen.last_purge {
            return Err(Error::unavailable("there was a purge while the file came"));
        }
        let (imports, sieve) = (intake.content.take_imports(), intake.content.sieve.clone());
        Ok(File {
            key,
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
        let pieces = Arc::new(Mutex::new(pieces.fuse().enumerate()));
        let has_ended = scopeguard::guard(Arc::new(AtomicBool::new(false)), |it| it.store(true, Relaxed));
        // The other threads may be waiting for a sender that has stalled.
        let (failed, mut failures) = tokio::sync::mpsc::unbounded_channel();
        let parsing = Arc::new(tokio::sync::RwLock::new(()));
        let threads = (0..self.node.config.workers.min(THREADS_MAX)).map(|_| {
            let (uploads, intake, pieces, has_ended) =
                (self.clone(), intake.clone(), pieces.clone(), Arc::clone(&has_ended));
            let (failed, parsing, runtime) = (failed.clone(), parsing.clone(), Handle::current());
            spawn_blocking(move || {
                loop {
                    let mut pieces = pieces.lock();
                    let (number, piece) = (!has_ended.load(Relaxed)).then(|| pieces.next())??;
                    let _parsing = parsing.blocking_read();
                    drop(pieces);
                    let _core = runtime.block_on(uploads.cores.acquire());
                    let taken = piece.and_then(|mut piece| {
                        let _room = piece.take_room();
                        intake.take(piece, &uploads.node)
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
            return threads.await.map(drop).map_err(Error::internal);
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
