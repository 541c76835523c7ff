//! What each later batch means for a file that is about to be sent again: see [`Bearing`].
//!
//! Only a token's name tells a job from a curator. Even so, a batch of the job's token may be a correction by hand, so it is a step of the job
//! only if it empties or fills a whole graph, or is a file that was added after a replacement. See `journal/repeating-a-file.md`.

mod follower;
mod rows;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tessera_api::{
    BatchKind, Bearing, GraphPatterns, Later, Part, Resets, Source, Transfer, first_derived_id,
};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use self::follower::{Follower, Sender, Whole, transfer_of};
use self::rows::Answer;
pub use self::rows::Findings;
use super::origins::Batches;
use super::undone::LATER_BATCHES_MAX;

/// Who is about to send the file again.
pub struct Asker {
    /// Whether its token has a name.
    pub is_named: bool,
    /// Whether it sends the file to a draft.
    pub is_drafting: bool,
    /// Whether a token of its name has sent a batch.
    pub has_sent: Box<dyn Fn(&Source) -> bool + Send + Sync>,
    /// Whether it may know of a batch.
    pub knows: Box<dyn Fn(&Source) -> bool + Send + Sync>,
    /// Whether it may read the graph with this IRI. Of any other, only the batches count that it knows.
    pub reads: Box<dyn Fn(&str) -> bool + Send + Sync>,
}

/// The file, and the batches after it that may concern its graphs.
struct History<'a> {
    catalog: Arc<Catalog>,
    id: &'a str,
    file: Batch,
    asker: Asker,
    followers: Vec<Follower>,
    /// The sequence of the last edit that was left out, because there are too many.
    last_left_out: u64,
    /// The sequences of the only batches that are to be listed.
    only: Option<RangeInclusive<u64>>,
}

impl Batches {
    /// What bears on the batch `id` in each of these `graphs`. If none is named they are those on its record, and `None` says that it lacks them.
    pub async fn resets(
        &self,
        catalog: Arc<Catalog>,
        id: &str,
        graphs: Vec<String>,
        asker: Asker,
    ) -> Result<Option<Resets>, Error> {
        let node = &self.versions.node;
        let file = node.with_batch(catalog.clone(), id).await?.batch(id)?.clone();
        let Some(graphs) = Some(graphs).filter(|it| !it.is_empty()).or_else(|| {
            graphs_of(&file.source).filter(|it| file.source.kind == BatchKind::Replace || are_named(it))
        }) else {
            return Ok(None);
        };
        let graphs = GraphPatterns(graphs);
        let history = self.history(catalog, (id, file), &graphs, asker).await?;
        let (mut resets, mut found) = (Resets::new(), Findings::default());
        for iri in graphs.0 {
            let later = history.of_graph(self, &iri, &mut found).await?;
            resets.insert(iri, later);
        }
        Ok(Some(resets))
    }

    /// Whether a batch with one of these `sequences` is an erasure, or speaks against repeating the batch `id` by a `new` one.
    /// What has been `found` spares the next such question about it from reading all its rows again.
    pub async fn is_opposed(
        &self,
        catalog: Arc<Catalog>,
        (id, new): (&str, &Source),
        sequences: RangeInclusive<u64>,
        asker: Asker,
        found: &mut Findings,
    ) -> Result<bool, Error> {
        let (node, graphs) = (&self.versions.node, GraphPatterns(graphs_of(new).unwrap_or_default()));
        let (mut pages, mut may_be) =
            (node.pages(catalog.clone(), sequences.start().saturating_sub(1)), false);
        let is_readable = graphs.0.iter().any(|it| (asker.reads)(it));
        while let Some(page) = pages.next().await? {
            for (other, it) in page.iter().filter(|it| sequences.contains(&it.1.sequence)) {
                if it.source.is_erasure(other) {
                    return Ok(true);
                }
                may_be |= (new.kind, it.source.kind) != (BatchKind::Add, BatchKind::Add)
                    && it.may_reach(&graphs)
                    && (is_readable || (asker.knows)(&it.source));
            }
        }
        if !may_be || !are_named(&graphs.0) {
            return Ok(may_be);
        }
        let file = node.with_batch(catalog.clone(), id).await?.batch(id)?.clone();
        let history =
            History { only: Some(sequences), ..self.history(catalog, (id, file), &graphs, asker).await? };
        found.forget_followers();
        for iri in &graphs.0 {
            if history.of_graph(self, iri, found).await?.iter().any(|it| !it.bearing.is_due()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn history<'a>(
        &self,
        catalog: Arc<Catalog>,
        (id, file): (&'a str, Batch),
        graphs: &GraphPatterns,
        asker: Asker,
    ) -> Result<History<'a>, Error> {
        let mut pages = self.versions.node.pages(catalog.clone(), file.sequence);
        let (mut followers, mut last_left_out) = (Vec::new(), 0);
        let is_import = file.source.part(id) == Part::Import;
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, it)| it.withdrawn.is_none());
            for (id, batch) in page {
                let sender = match asker.sender_of(&batch, &file) {
                    // An import belongs to all who need it, so it has no job of its own.
                    Sender::Own if is_import => Sender::Unknown,
                    sender => sender,
                };
                let transfer = transfer_of(&batch, &file);
                let follower = Follower { id, batch, sender, transfer };
                let is_partial = follower.transfer == Transfer::default();
                if is_partial && !follower.batch.may_reach(graphs) {
                    continue;
                }
                match is_partial && followers.len() >= LATER_BATCHES_MAX && !follower.is_file() {
                    true => last_left_out = follower.batch.sequence,
                    false => followers.push(follower),
                }
            }
        }
        Ok(History { catalog, id, file, asker, followers, last_left_out, only: None })
    }
}

impl Asker {
    fn sender_of(&self, batch: &Batch, file: &Batch) -> Sender {
        let name = batch.source.token_name();
        if (self.has_sent)(&batch.source) {
            Sender::Own
        } else if name == file.source.token_name() || (name.is_none() && !self.is_named) {
            Sender::Unknown
        } else {
            Sender::Other
        }
    }
}

impl History<'_> {
    async fn of_graph(
        &self,
        batches: &Batches,
        iri: &str,
        found: &mut Findings,
    ) -> Result<Vec<Later>, Error> {
        let (kind, is_readable) = (self.file.source.kind, (self.asker.reads)(iri));
        let (mut bearings, mut wholes, mut partial) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (hash, graph, mut copies) = (graph_hash(iri), GraphPatterns(vec![iri.to_owned()]), None);
        for (at, it) in self.followers.iter().enumerate() {
            if !is_readable && !(self.asker.knows)(&it.batch.source) {
                continue;
            }
            let mut whole = it.whole(hash, it.transfer.empties_named && iri != UNNAMED_GRAPH, &mut copies);
            // The record of an update goes by its text. It does less in a dataset, or if it moves from an empty graph.
            if whole.is_some()
                && it.batch.source.kind != BatchKind::Replace
                && !(it.batch.may_reach(&graph)
                    && (!is_readable || self.is_wiped(batches, hash, found).await?))
            {
                whole = None;
            }
            match whole {
                Some(whole) => _ = (wholes.insert(at, whole), bearings.insert(at, self.of_whole(it, whole))),
                None => partial.extend(it.batch.may_reach(&graph).then_some(at)),
            }
        }
        let last = |wanted: &[Bearing]| bearings.iter().rfind(|it| wanted.contains(it.1)).map(|it| *it.0);
        let (release, reset) = (last(&[Bearing::Release]), last(&[Bearing::Release, Bearing::Reset]));
        // What somebody else has taken away must not come back before another release does.
        let lasts = |at| Some(at) > reset || (Some(at) > release && self.is_by_another(at));
        bearings.retain(|&at, bearing| bearing.is_due() || lasts(at));
        // To go back to a release ends the edits of the later one.
        let goes_back = kind == BatchKind::Replace && release.is_some();
        let counts = |at| !goes_back || (reset > release && Some(at) > reset);
        bearings.retain(|&at, bearing| *bearing != Bearing::Edit || counts(at));

        // The usual quiet night: whatever the rows are, the file is passed over.
        let is_edit = |&at: &usize| {
            let it = &self.followers[at];
            self.of_partial(it) == Bearing::Edit
                && (it.sender == Sender::Other || !(it.is_file() || it.transfer.may_empty_more))
        };
        if kind == BatchKind::Replace && bearings.is_empty() && partial.iter().all(is_edit) {
            return Ok(Vec::new());
        }

        let is_emptied = reset.is_some_and(|at| wholes[&at] == Whole::Emptied);
        let mut files = vec![&self.file];
        for at in partial.into_iter().filter(|&at| Some(at) > release && counts(at)) {
            let (it, is_after_reset) = (&self.followers[at], reset.is_some_and(|reset| at > reset));
            let mut bearing = self.of_partial(it);
            // Such a batch has come before the file, in a job that has begun afresh.
            let is_earlier_step = it.sender == Sender::Own || (it.sender == Sender::Unknown && it.is_file());
            if (is_after_reset && is_earlier_step && kind != BatchKind::Replace)
                || (!lasts(at) && bearing != Bearing::Step)
            {
                continue;
            }
            let mut undoes = Answer::No;
            if Some(at) > reset || bearing == Bearing::Step {
                undoes = self.adds_against(batches, at, iri, found).await?;
            }
            for file in &files {
                if undoes < Answer::Yes && !(is_after_reset && is_emptied) {
                    undoes = undoes.max(self.removes_from(batches, (at, file), iri, found).await?);
                }
            }
            if undoes == Answer::No || (undoes == Answer::Perhaps && is_after_reset) {
                continue;
            }
            let is_purged = it.batch.purged_in().is_some();
            if bearing == Bearing::Step {
                files.push(&it.batch);
            } else if it.sender == Sender::Unknown && it.transfer.may_empty_more && kind != BatchKind::Patch {
                // A job may make room for its file by a pattern.
                let is_known = kind == BatchKind::Add && it.batch.source.traces.numbers_by_graph;
                if is_known || (is_readable && self.is_wiped(batches, hash, found).await?) {
                    bearing = Bearing::Unclear;
                }
            } else if undoes == Answer::Perhaps && is_purged && it.seems_elsewhere(iri, kind) {
                bearing = Bearing::Edit;
            }
            bearings.extend(lasts(at).then_some((at, bearing)));
        }

        let is_listed = |sequence| self.only.as_ref().is_none_or(|it| it.contains(&sequence));
        bearings.retain(|&at, _| is_listed(self.followers[at].batch.sequence));
        let mut later = Vec::<Later>::new();
        for (at, bearing) in bearings {
            let it = &self.followers[at];
            let is_known = (self.asker.knows)(&it.batch.source);
            // The asker looks for the other files of its command. Of the rest, one is enough.
            if bearing.is_due()
                || (bearing == Bearing::Unclear && wholes.contains_key(&at))
                || (is_known && it.is_file())
                || later
                    .last()
                    .is_none_or(|it| it.bearing != bearing || first_derived_id(&it.batch).is_some())
            {
                let batch = if is_known { it.id.clone() } else { String::new() };
                let saved_ms =
                    if bearing.is_due() || wholes.contains_key(&at) { it.batch.source.saved_ms } else { 0 };
                later.push(Later { batch, saved_ms, bearing });
            }
        }
        let since = reset.map_or(0, |at| self.followers[at].batch.sequence);
        if (self.last_left_out > since && !goes_back && is_listed(self.last_left_out))
            || (!is_readable && reset.is_none() && self.only.is_none())
        {
            later.push(Later { batch: String::new(), saved_ms: 0, bearing: Bearing::Edit });
        }
        Ok(later)
    }

    /// An erasure is judged apart, since it outlasts even a release.
    fn is_by_another(&self, at: usize) -> bool {
        let it = &self.followers[at];
        it.sender == Sender::Other && !it.batch.source.is_erasure(&it.id)
    }

    /// A job that replaces a graph in a draft makes its other changes there too.
    fn is_beside_draft(&self, it: &Follower) -> bool {
        let traces = &it.batch.source.traces;
        // Release 0.4 did not record which batches went to a draft.
        let may_be_drafted = !traces.numbers_by_graph && it.batch.version == self.file.version;
        self.asker.is_drafting && traces.drafted_after.is_none() && !may_be_drafted
    }

    fn of_whole(&self, it: &Follower, whole: Whole) -> Bearing {
        use {BatchKind::*, Sender::*, Whole::*};
        let is_drafted = || self.catalog.drafts.open().values().any(|draft| draft.batch(&it.id).is_some());
        match (whole, it.sender, self.file.source.kind) {
            // An import belongs to all who need it, and a patch follows anybody's release.
            (Replaced, Other, Add | Replace) if it.batch.source.part(&it.id) == Part::Own => Bearing::Unclear,
            (Replaced, ..) => Bearing::Release,
            (Emptied | Moved, Own | Unknown, _) | (Moved, Other, Patch) => Bearing::Reset,
            (Rewritten, Other, Add | Replace) | (Rewritten, Unknown, Replace) => Bearing::Edit,
            (Rewritten, Own, Replace) if self.is_beside_draft(it) => Bearing::Edit,
            (Swapped | Rewritten, Own, Add | Patch) => Bearing::Reset,
            (Swapped | Rewritten, Unknown, Add | Patch) if is_drafted() => Bearing::Reset,
            _ => Bearing::Unclear,
        }
    }

    /// For a batch that undoes some of the file.
    fn of_partial(&self, it: &Follower) -> Bearing {
        let (file, source) = (&self.file, &it.batch.source);
        let came_along = (it.batch.version, &source.sender) == (file.version, &file.source.sender);
        let is_added = source.kind == BatchKind::Add;
        let is_bulk = it.is_file() || (is_added && it.may_be_file()) || !it.transfer.copied.is_empty();
        match (it.sender, file.source.kind) {
            _ if source.is_erasure(&it.id) || file.source.part(self.id) == Part::Import => Bearing::Edit,
            // A patch may stand beside anybody's deliveries, and those bring back what it deletes without meaning to.
            (_, BatchKind::Patch) if is_bulk => Bearing::Unclear,
            (Sender::Other, _) => Bearing::Edit,
            (sender, BatchKind::Replace)
                if it.is_file() && is_added && (came_along || sender == Sender::Own) =>
            {
                if self.is_beside_draft(it) { Bearing::Unclear } else { Bearing::Step }
            }
            (Sender::Own, BatchKind::Replace) if self.is_beside_draft(it) => Bearing::Edit,
            (Sender::Own, _) => Bearing::Unclear,
            (_, BatchKind::Replace) if came_along && is_added && it.may_be_file() => Bearing::Unclear,
            _ => Bearing::Edit,
        }
    }
}

/// The graphs on the record of a batch.
fn graphs_of(source: &Source) -> Option<Vec<String>> {
    match source.kind {
        BatchKind::Replace => Some(vec![source.graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()]),
        _ => Some(source.traces.reach.as_ref()?.graphs.0.clone()),
    }
}

/// A record has room only for the starts of the IRIs if there are many.
fn are_named(graphs: &[String]) -> bool {
    graphs.iter().all(|it| !it.ends_with('*'))
}
