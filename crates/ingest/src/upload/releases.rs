//! A release that is [compared](crate::release) with its source's head, or made of staged files.

use std::sync::Arc;

use tessera_api::{BatchKind, Difference, KeyedHash, Part};
use tessera_catalog::{Batch, Refusal};
use tessera_difference::Wanted;
use tessera_node::Error;
use tessera_rdf::{Piece, UNNAMED_GRAPH};

use super::{AS_IT_IS, Taken, UploadState};
use crate::release::{Compared, Comparison, just_saved};
use crate::{NewBatch, Uploads};

/// How often the nodes begin again with a release that would otherwise have to be sent again whole.
const TRIES_MAX: usize = 3;

type Head = Vec<(String, Arc<Batch>)>;

fn keyed_hash(comparison: &Comparison) -> KeyedHash {
    KeyedHash { key: comparison.key(), sum: comparison.sent().sum.to_le_bytes() }
}

/// The second half is the number of the rows that are stored or filtered, as in any content hash.
fn content_hash(comparison: &Comparison, rows: u64) -> [u8; 32] {
    let sent = comparison.sent();
    let words = [sent.sum, sent.rows, rows, 0].map(u64::to_le_bytes);
    words.as_flattened().try_into().expect("four times 8 bytes")
}

pub(super) fn head_has_changed() -> Error {
    Error::unavailable("the source's head has changed meanwhile, so the release must be compared again")
}

/// Whether a `draft` can count on the release `head` without having one of its own: that is in the draft, or in its base.
fn is_seen_by(catalog: &tessera_catalog::Catalog, draft: &str, (id, head): &(String, Arc<Batch>)) -> bool {
    let draft = catalog.draft(draft).ok();
    draft.is_some_and(|it| it.batch(id).is_some())
        || head.version <= draft.map_or(catalog.latest().version, |it| it.base)
}

/// Refuses a release under the id of one that was `saved` with other rows.
fn check_same(new: &NewBatch, saved: &Batch, comparison: &Comparison) -> Result<(), Error> {
    let was_compared = saved.source.delivery.as_ref().is_some_and(|it| it.rows.is_some());
    let was_unchanged = saved.source.kind == BatchKind::Add;
    if !was_compared || saved.source.graph != new.graph || (was_unchanged && new.intent.resets) {
        return Err(Refusal::Conflict(new.id.clone()).into());
    }
    if saved.source.traces.keyed_hash.is_some_and(|it| it.key != comparison.key()) {
        return Err(just_saved());
    }
    let is_same = saved.content_hash[..16] == content_hash(comparison, 0)[..16];
    if is_same { Ok(()) } else { Err(Refusal::Conflict(new.id.clone()).into()) }
}

impl Uploads {
    /// Saves such a release, and says whether it is new.
    pub(super) async fn receive_release(
        self: &Arc<Self>,
        mut new: NewBatch,
        opening: tessera_rdf::Opening,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
        state: Arc<UploadState>,
    ) -> Result<(bool, tessera_api::Batch), Error> {
        let is_new = state.is_new();
        // It stands for all rows in the checks of the graph.
        state.content.opening().iter().try_for_each(|chunk| state.check_rows(chunk))?;
        if is_new {
            self.check_new(&new)?;
        }
        let mut comparison = self.comparison(&mut new, pieces).await?;
        if !is_new {
            return self.repeat_release(&new, comparison, &state).await.map(|it| (false, it));
        }

        let mut tries = 0;
        let ((head, wanted), compared, repeats) = loop {
            tries += 1;
            match self.compare_release(&mut new, &mut comparison, &state).await {
                Err(Error::Unavailable(why)) if comparison.has_own_file() && tries < TRIES_MAX => {
                    tracing::warn!(batch = new.id, why, "comparing a release again");
                }
                outcome => break outcome?,
            }
        };
        let Compared { chunks: [came, went], rows, remembered } = compared;
        let [came_rows, went_rows] = [&came, &went].map(|it| it.iter().map(|it| it.triples).sum::<u64>());
        let (base, clearing) =
            (head.last().filter(|_| wanted == Wanted::Difference), state.content.opening());
        let unclear = state.content.filtered().map_or(0, |it| it.unclear);
        let moves_no_mask = self.notes_for(&new, &state, &[]).await?.is_empty();
        // One that has kept unclear nodes is replaced once the operator has decided about some of them.
        let unchanged = base.filter(|(_, base)| {
            came_rows + went_rows == 0
                && new.intent.may_be_unchanged
                && moves_no_mask
                && base.source.traces.unclear_nodes() <= unclear
                && state.blocks.lock().is_empty()
        });
        let content_hash = content_hash(&comparison, came_rows + went_rows + comparison.sent().rows - rows);
        let keyed_hash = keyed_hash(&comparison);
        let is_seen = |base: &&_| {
            state.draft.as_ref().is_none_or(|it| is_seen_by(&self.node.consensus.local(), it, base))
        };
        let outcome = match unchanged.filter(is_seen) {
            Some(base) => {
                self.check_clearing(&head[0]).await?;
                (false, self.keep_head(new, base, &mut comparison, state).await?)
            }
            None => {
                clearing.iter().for_each(|chunk| state.reached.note(chunk));
                state.reached.note_deleted(went_rows);
                let first = self.pieces_of(
                    clearing.into_iter().filter(|_| base.is_none()).map(Ok).collect::<Vec<_>>().into_iter(),
                );
                let chunks = [self.digest_all(first, &state, AS_IT_IS).await?.1, went, came].concat();
                (new.delivery.rows, *state.remembered.lock()) = (Some(rows), remembered);
                new.delivery.difference = base.map(|(id, _)| Difference {
                    base: id.clone(),
                    came: came_rows,
                    went: went_rows,
                    is_patch: false,
                });
                let (triples, parts) = (comparison.sent().rows, comparison.parts());
                let taken =
                    Taken { chunks, content_hash, keyed_hash, triples, repeats, parts, same_as: None };
                self.record(new, &opening, taken, state).await?
            }
        };
        comparison.drop_rows().await;
        Ok(outcome)
    }

    /// Another try of the same release may have been saved meanwhile. That has another key, or has met another head, so only a repeat can tell.
    pub(super) async fn unless_overtaken<T>(
        &self,
        id: &str,
        state: &UploadState,
        outcome: Result<T, Error>,
    ) -> Result<T, Error> {
        if state.is_new() && matches!(&outcome, Err(Error::Refused(it)) if !it.retry_may_help()) {
            let catalog = self.node.catalog_with_batch(id).await?;
            if catalog.batch_seen_from(state.draft.as_deref(), id).is_some() {
                return Err(just_saved());
            }
        }
        outcome
    }

    /// Gives the head that it has read, what it has written, and how many rows of the release are repeats.
    async fn compare_release(
        &self,
        new: &mut NewBatch,
        comparison: &mut Comparison,
        state: &UploadState,
    ) -> Result<((Head, Wanted), Compared, u64), Error> {
        let catalog = self.node.catalog().await?;
        let mut head = self.head_batches(&catalog, state.draft.as_deref(), new.graph.as_deref()).await?;
        if !head.last().is_some_and(|(id, it)| new.may_compare_with(id, it)) {
            head.clear();
        }
        if let Some((id, _)) = head.iter().find(|it| catalog.is_batch_lost(&it.1)) {
            if !new.intent.resets {
                return Err(self.unreadable(
                    id,
                    "the release cannot be compared with its source's head. With --again it is saved whole, which ends all corrections of its graphs: ",
                ));
            }
            head.clear();
        }
        let sources = self.sources(&catalog, state.draft.as_deref()).await?;
        let lacks_a_graph =
            new.source_of_quads().is_some_and(|it| sources.taken_from(it, u64::MAX).is_some());
        // A live release has come between, which may yet be withdrawn.
        let is_mixed = state.draft.is_some() && !crate::sources::is_linked(&head);
        let wanted =
            if new.intent.resets || lacks_a_graph || is_mixed { Wanted::Whole } else { Wanted::Difference };
        let (repeats, sent) = (comparison.open(state, &head, wanted).await?, comparison.sent().rows);
        if let Some(source) = new.source_of_quads() {
            new.delivery.graphs = Some(self.released_graphs(state, source).await?);
        }
        // To delete nearly all of a head would be the dearest way to find that a download has failed. One of the head's size may be unchanged.
        let has_size =
            |it: &(_, Arc<Batch>)| it.1.delivered_triples() + it.1.source.traces.filtered_triples() == sent;
        if let Some(test) = new.size_test.take_if(|_| !head.last().is_some_and(has_size)) {
            let is_first = new.source_of_quads().is_some_and(|it| sources.head(it).is_none());
            let named = new.delivery.graphs.iter().filter(|_| is_first).flat_map(|it| it.named.to_vec());
            test(sent - repeats, named.collect()).await?;
        }
        let compared = comparison.carry_out(state, &head).await?;
        Ok(((head, wanted), compared, repeats))
    }

    /// A comparison has read all chunks of a head but the one that clears its graph.
    async fn check_clearing(&self, (id, first): &(String, Arc<Batch>)) -> Result<(), Error> {
        let (catalog, mut unread) = (self.node.consensus.local(), Batch::clone(first));
        unread.chunks.retain(|it| it.triples == 0 && catalog.files.recorded().contains_key(&it.file));
        if self.can_read(&catalog, id, &unread).await? { Ok(()) } else { Err(self.unreadable(id, "")) }
    }

    /// Acknowledges the `head`, which has the rows of the `new` release. An id that its sender chose gets an empty batch, or a late
    /// retry would replace a newer release. A derived id needs none, since its file is meant to become the release whenever it comes.
    async fn keep_head(
        self: &Arc<Self>,
        mut new: NewBatch,
        (id, head): &(String, Arc<Batch>),
        comparison: &mut Comparison,
        state: Arc<UploadState>,
    ) -> Result<tessera_api::Batch, Error> {
        let catalog = self.node.catalog().await?;
        if let Some(crate::Condition::Unchanged(version)) = new.condition {
            catalog.check_unchanged(Some(version))?;
        }
        self.check_head(&catalog, state.draft.as_deref(), new.graph.as_deref(), id).await?;
        self.node.consensus.confirm_history(Some(id)).await?;
        if tessera_api::first_derived_id(crate::without_ending(&new.id)).is_none() {
            (new.kind, new.condition, new.size_test, new.imports) = (BatchKind::Add, None, None, Vec::new());
            (new.delivery, new.intent.is_plain) =
                (tessera_api::Delivery { rows: Some(0), ..Default::default() }, false);
            let (content_hash, keyed_hash) = (content_hash(comparison, 0), keyed_hash(comparison));
            let (parts, same_as) = (comparison.parts(), Some(id.as_str().into()));
            let taken = Taken { content_hash, keyed_hash, parts, same_as, ..Taken::default() };
            self.record(new, &tessera_rdf::Opening::default(), taken, state).await?;
        } else if let Some(draft) = new.draft {
            // The job's later steps name the draft.
            self.node.propose(tessera_catalog::DraftCommand::CreateDraft { draft }.into()).await?;
        }
        Ok(head.acknowledgement(id))
    }

    /// Refuses unless the batch `id` is the head of the source of a `graph`.
    pub async fn check_head(
        &self,
        catalog: &Arc<tessera_catalog::Catalog>,
        draft: Option<&str>,
        graph: Option<&str>,
        id: &str,
    ) -> Result<(), Error> {
        match self.sources(catalog, draft).await?.head(graph.unwrap_or(UNNAMED_GRAPH)) {
            Some(head) if head.batch == id => Ok(()),
            _ => Err(head_has_changed()),
        }
    }

    /// For a release under the id of a saved batch.
    async fn repeat_release(
        self: &Arc<Self>,
        new: &NewBatch,
        mut comparison: Comparison,
        state: &Arc<UploadState>,
    ) -> Result<tessera_api::Batch, Error> {
        let (id, draft) = (&new.id, state.draft.as_deref());
        let catalog = self.node.catalog_with_batch(id).await?;
        let saved = catalog.batch_in(draft, id)?;
        check_same(new, saved, &comparison)?;
        if state.unreadable.is_some() {
            return self.refill_release(id, saved, &mut comparison, state).await;
        }
        // The first try may have ended between the catalog's yes and this.
        self.node.consensus.confirm_history(Some(id)).await?;
        if saved.source.kind == BatchKind::Replace {
            return Ok(saved.acknowledgement(id));
        }
        let sequence = catalog.clone().with_draft(draft).batch(id)?.sequence;
        let head = self.head_before(&catalog, draft, new.graph.as_deref(), sequence).await?;
        let head = head.filter(|it| saved.source.traces.same_as.as_deref().is_none_or(|same| it.0 == same));
        head.map(|(id, head)| head.acknowledgement(&id)).ok_or_else(|| {
            Error::Conflict(
                "this release had the rows of an earlier one, which has since been replaced or withdrawn. To go back, give a new id".into(),
            )
        })
    }

    /// A first release gets the same labels again. Which of two equal structures a comparison has kept cannot be found out.
    async fn refill_release(
        self: &Arc<Self>,
        id: &str,
        saved: &Batch,
        comparison: &mut Comparison,
        state: &Arc<UploadState>,
    ) -> Result<tessera_api::Batch, Error> {
        let (catalog, draft) = (self.node.catalog_with_batch(id).await?, state.draft.as_deref());
        let sequence = catalog.clone().with_draft(draft).batch(id)?.sequence;
        if saved.is_difference()
            || saved.folding_of_rows() != (false, false)
            || self.head_before(&catalog, draft, saved.source.graph.as_deref(), sequence).await?.is_some()
        {
            return Err(
                self.unreadable(id, "no resend can refill a release that was compared with another, and ")
            );
        }
        if saved.has_lost_triples() {
            return Err(self.unreadable(id, "a resend would bring back what a purge has erased, and "));
        }
        if !catalog.is_batch_lost(saved) {
            return Err(self.unreadable(id, ""));
        }
        let other_terms =
            || self.unreadable(id, "other terms of this release are blocked than when it was saved, and ");
        comparison.open(state, &[], Wanted::Whole).await?;
        let Compared { chunks: [rows, _], .. } = comparison.carry_out(state, &[]).await?;
        if state.content.filtered().map(|it| it.hash)
            != saved.source.traces.filtered.as_ref().map(|it| it.hash)
        {
            return Err(other_terms());
        }
        let clearing = if saved.purged_in().is_none() { state.content.opening() } else { Vec::new() };
        let (_, first) =
            self.digest_all(self.pieces_of(clearing.into_iter().map(Ok)), state, AS_IT_IS).await?;
        self.record_refill(id, saved, [first, rows].concat(), (saved.content_hash, false), state).await
    }
}

impl NewBatch {
    pub(crate) fn is_release(&self) -> bool {
        self.kind == BatchKind::Replace && !self.delivery.is_edit && self.delivery.part != Part::Dropped
    }

    /// Whether it may be compared with the `head` of that id. An import and a release of the graph's own are not judged alike.
    pub(crate) fn may_compare_with(&self, id: &str, head: &Batch) -> bool {
        head.source.part(id) == self.delivery.part
            && self.intent.knows.as_ref().is_none_or(|knows| knows(&head.source))
    }
}
