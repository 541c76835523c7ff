//! Takes batches in.
//!
//! An upload is cut into pieces as it arrives. Each is parsed into a chunk, which is synced on as many
//! machines as a batch needs. Only then is the catalog asked to record the batch, and only once it has
//! is the batch acknowledged. Until then the chunks belong to the upload's job, and are deleted if that ends,
//! so a failed upload leaves nothing behind.
//!
//! One core parses text faster than a network carries it, so it is parsed where it arrives, unless the client has done that.
//! The chunks are spread over the whole cluster, and with them all further work.

pub mod backup;
mod blocking;
mod comparison;
mod confinement;
mod content;
mod content_hash;
mod copies;
mod corrections;
mod distinct;
pub mod drafts;
pub mod erasures;
mod filter;
mod fold;
mod group;
mod history;
mod holders;
mod later;
mod load;
mod masks;
pub mod obo_iris;
mod pace;
mod packs;
mod placing;
pub mod prefixes;
pub mod protection;
mod purge;
mod reach;
mod reading_back;
mod record;
mod refill;
mod release;
mod remembering;
mod returning;
pub mod salvage;
mod scratch;
mod seal;
mod seeking;
mod shared;
mod sieve;
mod siphash;
mod sources;
mod spool;
mod sums;
mod turns;
mod upload;
mod whole_text;

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use tessera_api::{Batch, BatchKind};
use tessera_catalog::{Position, ToDraft, Upload};
use tessera_node::{Error, Node};
use tessera_rdf::{Budget, Chunk, Compression, Format, Opening, Piece, Pieces, Scope};
use tokio::sync::Semaphore;

pub use self::confinement::Graphs;
pub use self::corrections::{AskClosures, CorrectedStructure};
pub use self::filter::{Filter, Marks};
pub use self::fold::FindAges;
pub use self::later::LaterTerm;
use self::pace::{Pace, Timed};
pub use self::reach::FindGraphs;
pub use self::release::{Body, Located, Sender, Whereabouts};
pub use self::returning::SuspectRow;
pub use self::shared::Uploads;
pub use self::sieve::FindRows;
pub use self::sources::is_linked;
pub use self::spool::Spool;
pub use self::turns::Turn;
use self::turns::Turns;
pub use self::upload::plain_file_refusal;

const ID_BYTES_MAX: usize = 255;
/// An id may go on with an *ending*, which says whose it is: `~` and so many hexadecimal digits.
pub const ENDING_DIGITS: usize = 16;

/// The least in which uploads can work, whatever their share.
const MEMORY_BYTES_MIN: usize = 32 << 20;
/// One upload at a time for each such part of the node's memory, within these bounds. Further ones wait.
const MEMORY_PER_UPLOAD_BYTES: usize = 32 << 20;
/// Of a file that is compared with a head, and so is not stored in its pieces. Larger ones each take new pages from the kernel.
const COMPARED_PIECE_BYTES: usize = 2 << 20;
const UPLOADS_MIN: usize = 4;
const UPLOADS_MAX: usize = 64;

/// What a request says about the batch that it brings.
pub struct NewBatch {
    /// The client chooses it.
    pub id: String,
    /// What it does to the graphs.
    pub kind: BatchKind,
    /// The IRI of the graph that is replaced, and that takes the triples that name none.
    pub graph: Option<String>,
    /// Whether a quad of any other graph is refused, as it always is in a replacement.
    pub has_one_graph: bool,
    /// Who sent it, for the record.
    pub sender: String,
    /// The graphs that were replaced along with it.
    pub imports: Vec<String>,
    /// For the record of a replacement.
    pub delivery: tessera_api::Delivery,
    /// It is only to be held for its release, under this number.
    pub hold: Option<u64>,
    /// The ids of the held batches that are saved with it.
    pub with: Vec<String>,
    /// What the request's body is to it.
    pub body: Body,
    /// What its sender means by it.
    pub intent: Intent,
    /// Declarations of the prefixes of the files that the client has parsed, as in Turtle.
    pub prefixes: Option<String>,
    /// The id under which the same file was first sent, so that its blank nodes are the same ones.
    pub again: Option<String>,
    /// What its sender calls that id, or else its own, if the sender may have made chunks.
    pub sent_as: Option<String>,
    /// If it is an update that reads: the digest of the request.
    pub request: Option<String>,
    /// If it is an update: what it does to whole graphs.
    pub transfer: Option<Box<tessera_api::Transfer>>,
    /// For its record.
    pub numbers_by_graph: bool,
    /// Given the number of its triples, and the IRIs of its graphs if it is the first release of a source of quads, refuses it if those are too few.
    pub size_test: Option<SizeTest>,
    /// Given its record and its chunks, refuses a release that loses too much, or else gives how many rows come and go. A source's patch needs one.
    pub loss_test: Option<LossTest>,
    /// Gives those rows of a chunk that the source's head may have. A source's patch needs one.
    pub head_test: Option<HeadTest>,
    /// What must be so for it to be saved.
    pub condition: Option<Condition>,
    /// Whether to wait a while for a run that takes in no more, since the client may not know to retry.
    pub is_patient: bool,
    /// Whether it is the patch of `tessera erase`, which may only delete, and reaches protected graphs too.
    pub is_erasure: bool,
    /// The graphs that its sender may change.
    pub writable: Graphs,
    /// The draft that it goes to, unless it is live.
    pub draft: Option<ToDraft>,
    /// If it is an update that reads a draft: the request, as JSON.
    pub update: Option<DescribeUpdate>,
}

/// What a request means by its batch.
#[derive(Clone, Default)]
pub struct Intent {
    /// Why it is sent, for the record.
    pub reason: Option<String>,
    /// The name of its sender's token. A file that is staged counts only until that is revoked.
    pub token: Option<String>,
    /// It is not said to be an edit, so it is refused if it only adds, and has a row for a source's graph.
    pub is_plain: bool,
    /// It is a `PUT` that replaces all of a graph, since that has no source.
    pub is_put: bool,
    /// It is a release that ends the edits of its graphs, even if it is not its source's first.
    pub resets: bool,
    /// It is a release that is not saved if the head has the same rows.
    pub may_be_unchanged: bool,
    /// A release is compared only with a head whose record passes this test.
    pub knows: Option<RecordTest>,
    /// It is a release that comes as the publisher's patch of the head.
    pub is_patch: bool,
    /// It is a release that is refused unless the id of the head passes this test.
    pub is_parent: Option<IdTest>,
    /// It is a repeat, or a publisher's patch, that is refused unless its rows are in force.
    pub in_force: Option<InForceTest>,
}

/// Says something of a batch's id.
pub type IdTest = Arc<dyn Fn(&str) -> bool + Send + Sync>;

/// Says something of a batch.
pub type RecordTest = Arc<dyn Fn(&tessera_api::Source) -> bool + Send + Sync>;

/// See [`Intent::in_force`].
#[derive(Clone)]
pub struct InForceTest {
    /// The batches that are meant to come after it. The quads that they have rows for do not count.
    pub followers: Vec<String>,
    /// The graphs of which its sender may be told. The rows of any other count as in force.
    pub readable: Graphs,
}

/// See [`NewBatch::size_test`].
pub type SizeTest = Box<dyn FnOnce(u64, Vec<String>) -> BoxFuture<'static, Result<(), Error>> + Send + Sync>;

/// See [`NewBatch::loss_test`].
pub type LossTest = Box<
    dyn FnOnce(tessera_api::Source, Vec<ReadChunk>) -> BoxFuture<'static, Result<[u64; 2], Error>>
        + Send
        + Sync,
>;

/// See [`NewBatch::head_test`].
pub type HeadTest = Box<dyn FnOnce(Chunk) -> BoxFuture<'static, Result<Chunk, Error>> + Send + Sync>;

/// How many rows a chunk has, and what reads it.
pub type ReadChunk = (u64, Arc<dyn Fn() -> BoxFuture<'static, Result<bytes::Bytes, Error>> + Send + Sync>);

/// Gives what a draft keeps of an update, once all of its chunks have been taken.
pub type DescribeUpdate = Box<dyn Fn() -> String + Send + Sync>;

/// What must be so for a batch to be saved. The catalog decides it together with the change, so nothing can come between them.
pub enum Condition {
    /// No batch or withdrawal is on record that this version lacks.
    Unchanged(u64),
    /// A test of the data, which gives the position at which it passed. It is made again if that has changed by the saving.
    Passes(Box<dyn Fn() -> BoxFuture<'static, Result<Position, Error>> + Send + Sync>),
    /// No batch after this sequence fails the test.
    Since(u64, LaterTest),
}

/// Given a sequence and the new batch, it tests the later batches, and gives the last sequence on record.
pub type LaterTest = Box<dyn Fn(u64, &Upload) -> BoxFuture<'static, Result<u64, Error>> + Send + Sync>;

impl NewBatch {
    /// The IRI that stands for its source, if it is to be a release of quads.
    fn source_of_quads(&self) -> Option<&str> {
        self.graph.as_deref().filter(|it| tessera_api::source_of_quads(it).is_some())
    }

    fn content(&self) -> Result<content::Content, Error> {
        let scope = self.scope()?;
        Ok(match self.source_of_quads() {
            Some(source) => content::Content::of(self.kind, Some(source)),
            None => content::Content::new(self.kind, scope.default_graph()),
        })
    }

    /// Checks the id and the graph.
    fn scope(&self) -> Result<Scope, Error> {
        check_id(&self.id)?;
        self.graph.as_deref().map_or(Ok(()), record::check_graph)?;
        let scope = match &self.body {
            // No batch has such an id.
            Body::File(name) => check_id(name).map(|()| Scope::of_batch(&format!("{}\n{name}", self.id)))?,
            _ => Scope::of_batch(self.again.as_ref().unwrap_or(&self.id)).sent_as(self.sent_as.as_deref()),
        };
        if self.source_of_quads().is_some() {
            if !self.is_release() || self.delivery.part != tessera_api::Part::Own || !self.imports.is_empty()
            {
                return Err(Error::bad_input(
                    "that IRI stands for a source of quads, which is no graph and has no imports",
                ));
            }
            return self.writable.check_all().map(|()| scope);
        }
        let scope = scope.in_graph(self.graph.as_deref())?;
        self.writable.check_target(self.kind, self.graph.as_deref()).map(|()| scope)
    }
}

impl Uploads {
    /// Also starts this node's part in sealing records, and in rewriting batches for a purge.
    pub fn start(
        node: &Arc<Node>,
        find_graphs: FindGraphs,
        find_ages: FindAges,
        find_rows: FindRows,
        ask_closures: AskClosures,
    ) -> Arc<Self> {
        let (memory_bytes, shares) = (node.config.memory_bytes as usize, node.config.memory());
        let uploads = Arc::new(Self {
            node: node.clone(),
            memory: Budget::new(MEMORY_BYTES_MIN.max(shares.uploads as usize)),
            staged: release::Staged::new(node),
            find_graphs,
            find_ages,
            find_rows,
            last_searches: Default::default(),
            identifying: Default::default(),
            ask_closures,
            named_labels: corrections::NamedLabels::default(),
            turns: Turns::new((memory_bytes / MEMORY_PER_UPLOAD_BYTES).clamp(UPLOADS_MIN, UPLOADS_MAX)),
            receiving: load::Receiving::default(),
            spooled: spool::Spooled::new(),
            pieces: Arc::new(Semaphore::new(2 * node.config.workers + 16)),
            cores: Arc::new(Semaphore::new(node.config.workers)),
            extra_copies: Semaphore::new(copies::EXTRA_COPIES_MAX),
            filter: filter::LastFilter::default(),
            older_erasures: tokio::sync::watch::Sender::new(None),
            known_sources: sources::KnownSources::default(),
            groups: group::Groups::default(),
        });
        reading_back::start(&uploads);
        release::start(&uploads);
        seeking::start(&uploads);
        purge::start(&uploads);
        node.spawn("erasures", erasures::keep_counting(uploads.clone()));
        fold::start(&uploads);
        later::start(node);
        sieve::start(node);
        node.spawn("sealing", seal::keep_sealing(uploads.clone()));
        node.spawn("repacking", seal::keep_repacking(uploads.clone()));
        uploads
    }

    /// Saves `text` as a batch, and says whether that is new. An addition whose text is a patch is a patch.
    /// A read of `text` may still be waiting when this returns, and holds memory until the caller makes it fail.
    pub async fn save_text(
        self: &Arc<Self>,
        turn: Turn,
        mut new: NewBatch,
        text: impl Read + Send + 'static,
        (format, charset): (Format, Option<String>),
        compression: Compression,
    ) -> Result<(bool, Batch), Error> {
        if new.intent.is_patch {
            return Box::pin(self.save_patch_of_source(turn, new, text, (format, charset), compression))
                .await;
        }
        let mut scope = new.scope()?;
        if format.may_be_obo() {
            scope.obo_iris = obo_iris::in_force(&self.node).await?;
        }
        // A file that is called RDF/XML may be JSON-LD.
        if matches!(format, Format::TriG | Format::JsonLd | Format::RdfXml | Format::Obo)
            && self.was_saved_by_0_4(&new).await?
        {
            (scope, new.numbers_by_graph) = (scope.as_in_0_4(), false);
        }
        if format == Format::Patch {
            if new.kind == BatchKind::Replace {
                return Err(Error::bad_input("a patch cannot replace a graph"));
            }
            new.kind = BatchKind::Patch;
        }
        let pace = Pace::default();
        let mut pieces = Pieces::with_charset(
            Timed(text, pace.clone()),
            (format, charset),
            compression,
            scope,
            &self.memory,
        );
        if new.is_release()
            && !new.intent.resets
            && self.head_of(&self.node.consensus.local(), None, new.graph.as_deref()).await?.is_some()
        {
            pieces = pieces.with_piece_bytes(COMPARED_PIECE_BYTES);
        }
        self.save_pieces(turn, new, pieces, pace).await
    }

    /// Whether release 0.4 has saved the same file, which must then give the same triples.
    pub async fn was_saved_by_0_4(&self, new: &NewBatch) -> Result<bool, Error> {
        let id = new.again.as_ref().unwrap_or(&new.id);
        let catalog = self.node.catalog_with_batch(id).await?;
        let in_any_draft = || catalog.drafts.open().values().find_map(|draft| draft.batch(id));
        let first = catalog.batch_seen_from(new.draft.as_ref().map(|it| &*it.name), id).or_else(in_any_draft);
        Ok(first.is_some_and(|it| !it.source.traces.numbers_by_graph))
    }

    /// As [`Self::save_text`], for `chunks` that the client has [made](Chunk::encode_to_send) of its text.
    pub async fn save_encoded(
        self: &Arc<Self>,
        turn: Turn,
        new: NewBatch,
        chunks: impl Read + Send + 'static,
    ) -> Result<(bool, Batch), Error> {
        let pace = Pace::default();
        let pieces = Pieces::of_chunks(Timed(chunks, pace.clone()), new.scope()?, &self.memory);
        self.save_pieces(turn, new, pieces, pace).await
    }

    async fn save_pieces(
        self: &Arc<Self>,
        _turn: Turn,
        new: NewBatch,
        pieces: Pieces<'static>,
        pace: Pace,
    ) -> Result<(bool, Batch), Error> {
        let _cancel = scopeguard::guard(pieces.is_cancelled.clone(), |it| it.store(true, Relaxed));
        let (_counted, room) = (self.receiving.one_more(), pieces.room());
        let left_out = pieces.left_out.clone();
        let opening = new.prefixes.as_deref().map_or_else(|| pieces.opening.clone(), Opening::of_text);
        let save = async {
            let pieces = pieces.map(|piece| Ok(piece?));
            match &new.body {
                Body::File(name) => Ok((true, Box::pin(self.stage_file(&new, name, pieces, &pace)).await?)),
                _ => self.upload(new, opening, pieces).await,
            }
        };
        let (is_new, batch) = tokio::select! {
            saved = save => saved,
            error = pace.until_in_the_way(room) => Err(error),
        }?;
        let left_out = left_out.get().cloned().into_iter().chain(batch.left_out.clone());
        Ok((is_new, Batch { left_out: left_out.reduce(|one, other| format!("{one}; {other}")), ..batch }))
    }

    /// The same for a release whose files have been [staged](Body::Staged).
    pub async fn save_staged(self: &Arc<Self>, new: NewBatch) -> Result<(bool, Batch), Error> {
        let _turn = self.turns.take(&new.sender).await?;
        let opening = Opening::of_text(new.prefixes.as_deref().unwrap_or_default());
        let (id, guard) = (new.id.clone(), new.body.guard());
        let save = self.upload(new, opening, self.pieces_of(std::iter::empty()));
        let saved = tessera_consensus::guarded(guard, Box::pin(save)).await?;
        if self.node.consensus.local().inputs.parts().contains_key(&id) {
            self.change_parts(&id, tessera_catalog::PartsChange::End).await?;
        }
        Ok(saved)
    }

    /// The same for chunks, which are asked for on a thread that may block.
    pub async fn save_chunks(
        self: &Arc<Self>,
        new: NewBatch,
        chunks: impl Iterator<Item = Result<Chunk, Error>> + Send + 'static,
    ) -> Result<(bool, Batch), Error> {
        let _turn = self.turns.take(&new.sender).await?;
        self.upload(new, Opening::default(), self.pieces_of(chunks)).await
    }

    /// Whether an `update` copies from a graph that another draft replaces, perhaps with the same blank nodes.
    pub fn copies_from_drafted_graph(&self, update: &NewBatch) -> bool {
        let Some(transfer) = update.transfer.as_ref().filter(|it| !it.copied.is_empty()) else {
            return false;
        };
        let (catalog, own) = (self.node.consensus.local(), update.draft.as_ref().map(|it| &it.name));
        let others = catalog.listed_drafts().filter(|(name, _)| Some(*name) != own);
        others.flat_map(|(_, draft)| draft.contents().batches).any(|(_, batch)| {
            let graph = batch.source.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH);
            let mut graphs = batch.source.graphs_of_quads().map(String::as_str).chain([graph]);
            batch.source.kind == BatchKind::Replace
                && graphs.any(|it| transfer.copied.contains(&tessera_rdf::graph_hash(it)))
        })
    }

    fn pieces_of<I>(&self, chunks: I) -> impl Iterator<Item = Result<Piece, Error>> + use<I>
    where
        I: Iterator<Item = Result<Chunk, Error>>,
    {
        let memory = self.memory.clone();
        chunks.map(move |chunk| Ok(Piece::of_chunk(chunk?, &memory)?))
    }
}

/// An id as its sender chose it.
pub fn without_ending(id: &str) -> &str {
    let is_ending = |it: &str| it.len() == ENDING_DIGITS && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    id.rsplit_once('~').filter(|(_, rest)| is_ending(rest)).map_or(id, |(chosen, _)| chosen)
}

/// For a batch in a backup, which may have been renamed and so have a longer id.
pub(crate) fn check_stored_id(id: &str) -> Result<(), Error> {
    let firsts =
        std::iter::successors(Some(id), |id| tessera_catalog::Batch::first_id(id).filter(|it| it.len() > 2));
    check_id(firsts.last().unwrap_or(id))
}

/// An id never becomes a file's name. But it is shown to people, and clients must be able to put it in a URL.
pub fn check_id(id: &str) -> Result<(), Error> {
    if without_ending(id).len() > ID_BYTES_MAX
        || id.contains(char::is_control)
        || matches!(id, "" | "." | "..")
    {
        let rule = format!(
            "a batch's id has 1 to {ID_BYTES_MAX} bytes and no control characters, and is not . or .."
        );
        return Err(Error::bad_input(rule));
    }
    Ok(())
}
