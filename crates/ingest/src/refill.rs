//! A batch is acknowledged again only if each of its chunks can be read. If one is known to be damaged, what was sent refills
//! the batch. While neither is known, the sender must try again.
//!
//! The rows are checked against the hashes in the record, so it does not matter how they are cut into chunks or encoded. Those
//! hashes are of the rows as they were sent. Three things set the saved rows apart from them:
//! - A purge may have taken some out, and has not recorded which. Only a later backup has what is left.
//! - The filter may have left some out of a release. A resend has to lose the same ones.
//! - A replacement's blank nodes were relabelled. A backup has those labels. A resend gives other ones, which does no harm once the
//!   closure is rebuilt, unless a later batch names a stored node.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_api::{BatchKind, LostBatches};
use tessera_catalog::{Batch, Catalog, Health, InputCommand, NewChunk, Refusal};
use tessera_node::Error;
use tessera_node::files::FileError;
use tessera_rdf::{Chunk, Kind, Piece, Scope};
use tokio::task::spawn_blocking;

use crate::Uploads;
use crate::content::Content;
use crate::content_hash::ContentHash;
use crate::upload::{AS_IT_IS, UploadState};

const READS_AT_ONCE: usize = 8;

/// Where the rows of a refill come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Origin {
    Resend,
    Backup,
}

impl Uploads {
    /// The acknowledgement of a batch that is on record, once it is as safe as when it was first given.
    pub async fn acknowledge_again(
        &self,
        catalog: &Catalog,
        draft: Option<&str>,
        id: &str,
    ) -> Result<tessera_api::Batch, Error> {
        let batch = catalog.batch_in(draft, id)?;
        if !self.can_read(catalog, id, batch).await? {
            let hindrance = batch
                .source
                .traces
                .request
                .as_ref()
                .map(|_| "no resend can refill an update that reads, and ");
            return Err(self.unreadable(id, hindrance.unwrap_or_default()));
        }
        // The first try may have ended between the catalog's yes and the history files.
        self.node.consensus.confirm_history(Some(id)).await?;
        if let Some(draft) = draft {
            Box::pin(self.compare_if_late(draft, id)).await?;
        }
        Ok(batch.acknowledgement(id))
    }

    /// The error for a batch that cannot be read. It is final only once the catalog calls the batch lost.
    pub fn unreadable(&self, id: &str, hindrance: &str) -> Error {
        let catalog = self.node.consensus.local();
        let in_drafts = catalog.drafts.open().values().filter_map(|draft| draft.batch(id));
        if in_drafts.chain(catalog.inputs.batches().get(id)).any(|batch| catalog.is_batch_lost(batch)) {
            Error::Gone(format!("{hindrance}no node has {}", LostBatches::new(1, vec![id.to_owned()])))
        } else {
            Error::unavailable(format!("no node that is up can read all of batch {id}"))
        }
    }

    /// Whether some holder of each chunk finds its copy sound. The catalog learns of a bad copy only once that has been read.
    /// It fails if that cannot be told, since silence shows no damage.
    pub(crate) async fn can_read(&self, catalog: &Catalog, id: &str, batch: &Batch) -> Result<bool, Error> {
        self.can_read_share(catalog, (id, batch), (0, 1)).await
    }

    /// The same for the sender with this `number`, of so many that each repeat a part. They share out the chunks that have holders.
    pub(crate) async fn can_read_share(
        &self,
        catalog: &Catalog,
        (id, batch): (&str, &Batch),
        (number, count): (u32, u32),
    ) -> Result<bool, Error> {
        tessera_failpoints::failpoint("retry-before-reading");
        let (slow, mut unread) = (self.node.consensus.slow_nodes(), Vec::new());
        for (at, chunk) in (0..).zip(&batch.chunks) {
            let mut untried = catalog.files.recorded()[&chunk.file].holders.clone();
            untried.retain(|node| catalog.is_up(*node));
            untried.sort_by_key(|node| slow.contains(node));
            if at % count == number || untried.is_empty() {
                // With the holders that have said that they lack it.
                unread.extend(catalog.label(chunk.file).map(|label| (label, untried, Vec::new())));
            }
        }
        let mut unknown = Vec::new();
        loop {
            unknown.extend(unread.extract_if(.., |it| it.1.is_empty()));
            if unread.is_empty() {
                break;
            }
            let copies =
                Vec::from_iter(unread.iter_mut().map(|(label, untried, _)| (untried.remove(0), *label)));
            let mut verdicts = self.check_copies(&copies, true).await?.into_iter().zip(copies);
            unread.retain_mut(|(_, _, without_copy)| {
                let (verdict, (node, _)) = verdicts.next().expect("there is one for each");
                let lacks_it = matches!(verdict, Some(Err(FileError::Missing(_) | FileError::Corrupt(_))));
                without_copy.extend(lacks_it.then_some(node));
                !matches!(verdict, Some(Ok(())))
            });
        }
        if unknown.is_empty() {
            return Ok(true);
        }
        // A file is unsound only if each of its holders is gone, or says so itself. It may have moved meanwhile, or a purge or a pack may have taken its place.
        let now = self.node.consensus.read().await?;
        let is_any_unsound = unknown.iter().any(|(label, _, without_copy)| {
            let lacks_it =
                |node| without_copy.contains(node) || now.members.nodes()[node].health == Health::Gone;
            now.files.recorded().get(&label.id).is_some_and(|it| it.holders.iter().all(lacks_it))
        });
        let unknown = || Error::unavailable(format!("the nodes that hold batch {id} have not all answered"));
        is_any_unsound.then_some(false).ok_or_else(unknown)
    }

    /// Makes `pieces` the chunks of the batch `id`, if they have the rows that its record `saved` describes. A replacement's
    /// come without the chunk that clears its graph.
    pub(crate) async fn refill(
        self: &Arc<Self>,
        (id, saved): (&str, &Batch),
        origin: Origin,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: &Arc<UploadState>,
    ) -> Result<tessera_api::Batch, Error> {
        if origin == Origin::Resend && saved.has_lost_triples() {
            return Err(self.unreadable(id, "a resend would bring back what a purge has erased, and "));
        }
        if origin == Origin::Resend && saved.folding_of_rows() != (false, false) {
            return Err(
                self.unreadable(id, "a fold has changed the rows that are stored of this release, and ")
            );
        }
        let is_replacement = saved.source.kind == BatchKind::Replace;
        // A purge has dropped that chunk.
        let opening = if saved.purged_in().is_none() && !saved.is_difference() {
            state.content.opening()
        } else {
            Vec::new()
        };
        let (_, mut chunks) =
            self.digest_all(self.pieces_of(opening.into_iter().map(Ok)), state, AS_IT_IS).await?;
        let (sent, mut rest) = self.digest_all(pieces, state, Content::sift).await?;
        self.finish_sifting(state, &mut rest).await?;
        chunks.extend(rest);
        let (filtered, was_filtered) =
            (state.content.filtered().unwrap_or_default(), saved.source.traces.filtered.as_deref());

        let rows_hash = ContentHash::new(&saved.source).followed_by(sent).to_bytes();
        let is_as_sent = rows_hash == saved.content_hash
            && saved.source.traces.keyed_hash.is_none_or(|it| it == state.sent.keyed_hash(sent));
        let has_own_labels = is_replacement && state.sent.has_blank_nodes(sent);
        let triples: u64 = saved.chunks.iter().map(|chunk| chunk.triples).sum();
        // A purge does not count the rows that clear a graph.
        let is_cut = saved.has_lost_triples()
            || was_filtered.is_some()
            || saved.folded.is_some()
            || saved.source.delivery.as_ref().is_some_and(|it| it.rows.is_some())
            || (saved.source.kind == BatchKind::Patch && saved.purged_in().is_some());
        let goes_by_size = origin == Origin::Backup && (has_own_labels || is_cut);
        if is_as_sent && was_filtered.is_some_and(|it| it.hash != filtered.hash) {
            return Err(
                self.unreadable(id, "other terms of this release are blocked than when it was saved, and ")
            );
        }
        if !(is_as_sent || goes_by_size) || sent.triples() - filtered.triples != triples {
            return Err(Refusal::Conflict(id.to_owned()).into());
        }
        // A backup may be from before an earlier refill, unless it has what a later purge has left.
        let may_differ = origin == Origin::Resend || saved.replaces.is_some();
        let is_relabelled = has_own_labels
            && saved
                .refilled
                .as_ref()
                .map_or(may_differ, |it| it.rows_hash != rows_hash && it.triples <= triples);
        if is_relabelled {
            self.check_may_relabel(id, state.draft.as_deref()).await?;
        }
        self.record_refill(id, saved, chunks, (rows_hash, is_relabelled), state).await
    }

    pub(crate) async fn record_refill(
        &self,
        id: &str,
        saved: &Batch,
        mut new: Vec<NewChunk>,
        (rows_hash, is_relabelled): ([u8; 32], bool),
        state: &UploadState,
    ) -> Result<tessera_api::Batch, Error> {
        self.read_back(new.iter_mut().map(|chunk| &mut chunk.file).collect()).await?;
        let (job, old) = (self.job_of(state).await?, saved.chunks.clone());
        self.node
            .propose_for_batches(
                InputCommand::RefillBatch { job, batch: id.to_owned(), old, new, rows_hash, is_relabelled }
                    .into(),
            )
            .await?;
        tracing::warn!(batch = id, is_relabelled, "refilled a batch that could not be read");
        Ok(saved.acknowledgement(id))
    }

    /// Refuses while the old labels may yet come back, or if a later batch may name one of them.
    async fn check_may_relabel(&self, id: &str, draft: Option<&str>) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?.with_draft(draft);
        let saved = catalog.batch(id)?;
        if !catalog.is_batch_lost(saved) {
            return Err(self.unreadable(id, ""));
        }
        let mut pages = self.node.pages(catalog.clone(), saved.sequence);
        while let Some(page) = pages.next().await? {
            self.check_names_none(id, &page).await.or_else(|error| pages.again_after(error))?;
        }
        Ok(())
    }

    async fn check_names_none(&self, id: &str, later: &[(String, Arc<Batch>)]) -> Result<(), Error> {
        let later = later.iter().filter(|(_, it)| {
            let may_name_nodes = it.source.kind == BatchKind::Patch
                || it.is_difference()
                || it.source.traces.request.is_some();
            may_name_nodes && it.withdrawn.is_none()
        });
        let chunks = later.flat_map(|(other, it)| it.chunks.iter().map(move |chunk| (other, *chunk)));
        let checks = Vec::from_iter(chunks.map(|(other, chunk)| async move {
            let bytes = self.node.read_chunk(chunk).await.map_err(|_| self.unreadable(other, ""))?;
            let scope = Scope::of_batch(other);
            let is_foreign = move |term: &[u8]| Kind::of(term) == Kind::Blank && !scope.has(term);
            let names_any = move || Chunk::decode(&bytes).map(|chunk| chunk.terms.iter().any(is_foreign));
            if spawn_blocking(names_any).await.map_err(Error::internal)?.map_err(Error::internal)? {
                let why = format!(
                    "this would relabel blank nodes that batch {other} may name, so withdraw that first: "
                );
                return Err(self.unreadable(id, &why));
            }
            Ok(())
        }));
        stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await
    }
}
