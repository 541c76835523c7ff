//! Refuses the withdrawals and publications that would bring in what is an erased person's. Their rows were saved under an earlier filter, so
//! they are [sighted](View::sight) again, and the leads are judged as an edit's are.
//!
//! Only the lists that hold live count. What a draft's own later release has shown does not stop that draft, as it stops no live night.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_api::{BatchKind, GraphPatterns};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, ChunkBuilder, UNNAMED_GRAPH};
use tessera_writes::belonging::{Asker, Belonging, Class, Doubt, Finding, Known, Origin, Wants};

use crate::Uploads;
use crate::filter::View;
use crate::protection::iri_of;

const CHUNKS_AT_ONCE: usize = 8;

/// A row that the filter stops, or that is a lead.
pub struct SuspectRow {
    /// In canonical text.
    pub triple: [Vec<u8>; 3],
    graph: Option<Vec<u8>>,
    /// The term that stops it.
    blocked: Option<String>,
    action: Action,
}

impl SuspectRow {
    /// Whether its own is among the `graphs` with these IRIs. A deletion without a graph may have been of any.
    pub fn is_in(&self, graphs: &[Option<String>]) -> bool {
        let own = self.graph.as_ref().map(|it| &it[1..it.len() - 1]);
        graphs
            .iter()
            .any(|it| self.action == Action::DeleteEverywhere || it.as_ref().map(String::as_bytes) == own)
    }
}

impl View {
    /// Those among the rows of a `chunk` that count by their action and their graph, in order, each as if it were added.
    fn suspects_in(&self, chunk: &Chunk, counts: impl Fn(Action, Option<u32>) -> bool) -> Vec<SuspectRow> {
        let counted = || {
            let changes = chunk.changes().filter(|it| counts(it.0, it.1));
            changes.flat_map(|(action, graph, rows)| rows.iter().map(move |row| (action, graph, row)))
        };
        let is_as_added = chunk.changes().all(|it| it.0 == Action::Add && counts(it.0, it.1));
        let mut rebuilt = ChunkBuilder::default();
        for (_, graph, row) in counted().take_while(|_| !is_as_added) {
            rebuilt.push(Action::Add, chunk.graph(graph), row.map(|at| chunk.terms.get(at as usize)));
        }
        let (rebuilt, kinds) = (rebuilt.finish(), counted().map(|it| (it.0, it.1)));
        let added = if is_as_added { chunk } else { &rebuilt };
        let (stopped, leads) = self.sight(added);
        let (stopped, leads) = (
            HashMap::<_, _>::from_iter(stopped),
            HashSet::<_>::from_iter(leads.iter().flat_map(Chunk::iter)),
        );
        let rows = added.iter().zip(kinds).enumerate().take_while(|_| stopped.len() + leads.len() > 0);
        let rows =
            rows.filter(|(number, (triple, _))| stopped.contains_key(number) || leads.contains(triple));
        let suspect = |(number, (triple, (action, graph))): (usize, ([&[u8]; 3], _))| SuspectRow {
            triple: triple.map(<[u8]>::to_vec),
            graph: chunk.graph(graph).map(<[u8]>::to_vec),
            blocked: stopped.get(&number).map(|at| self.filter.cause(added, *at)),
            action,
        };
        rows.map(suspect).collect()
    }
}

impl Uploads {
    fn live_view(&self, catalog: &Catalog) -> View {
        View::of(self.filter(catalog), catalog, None)
    }

    /// Refuses to withdraw a batch that has taken something of a blocked term out of a graph.
    pub async fn check_stays_blocked(&self, draft: Option<&str>, id: &str) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?.with_draft(draft);
        let rows = self.suspects_taken_by(&catalog, id).await?;
        let Some(what) = Box::pin(self.objection_to(&rows, draft, false)).await? else { return Ok(()) };
        Err(Error::Conflict(format!(
            "nothing was withdrawn, as that could bring back {what}. Send the earlier data again as a release, which loses that term, \
             or have an admin lift the block with `tessera admin block --undo`"
        )))
    }

    /// Names a term for which some `rows` must not come, beside what is live and in a `draft`, and says why. If that `is_forced`, only a
    /// doubt about a blocked node counts.
    pub async fn objection_to(
        &self,
        rows: &[SuspectRow],
        draft: Option<&str>,
        is_forced: bool,
    ) -> Result<Option<String>, Error> {
        if let Some(term) = rows.iter().find_map(|it| it.blocked.as_ref()) {
            return Ok(Some(format!("{term:.200}, which is blocked")));
        } else if rows.is_empty() {
            return Ok(None);
        }
        let mut leads = ChunkBuilder::default();
        rows.iter().for_each(|it| {
            leads.push(Action::Add, it.graph.as_deref(), it.triple.each_ref().map(Vec::as_slice))
        });
        let (leads, catalog) = (leads.finish(), self.node.consensus.local());
        let graphs = BTreeSet::from_iter(leads.changes().map(|it| leads.graph_iri(it.1).into_owned()));
        let views = [None, draft].map(|it| View::of(self.filter(&catalog), &catalog, it.map(str::to_owned)));
        let (mut belonging, mut asked) = (Belonging::default(), Wants::default());
        belonging.add(&leads, |_| Some(Origin::Write));
        let [live, drafted] = views.each_ref().map(|it| it.within(graphs.iter().map(String::as_str)));
        while let wants = belonging.judge(&live, Asker::Write).wants.beyond(&mut asked, |_| true)
            && !wants.is_empty()
        {
            for (rows, _) in self.rows_beside(wants, draft).await? {
                belonging.add(&rows, |_| Some(Origin::Beside));
            }
        }
        let (verdict, own) =
            (belonging.judge(&live, Asker::Write), HashSet::<_>::from_iter(leads.terms.iter()));
        let is_new = |it: &&Finding| match it.terms_to_block().first() {
            Some(term) => drafted.entries(term.as_bytes()).is_empty(),
            None => matches!(it.class, Class::Person | Class::Record),
        };
        let theirs = verdict.theirs.iter().filter(is_new).map(|it| (it.term, "belongs"));
        let unsettled = verdict.unsettled.iter().filter(|it| !is_forced || it.doubt == Doubt::Blocked);
        let first = theirs.chain(unsettled.map(|it| (it.term, "may belong"))).find(|it| own.contains(it.0));
        Ok(first.map(|(term, how)| {
            format!("{:.200}, which {how} to a term that is blocked", String::from_utf8_lossy(term))
        }))
    }

    /// Those that the changes of a draft add or bring back. A later change may take them away again.
    pub async fn suspects_of_draft(
        &self,
        catalog: &Arc<Catalog>,
        name: &str,
    ) -> Result<Vec<SuspectRow>, Error> {
        let (view, contents, mut rows) =
            (self.live_view(catalog), catalog.draft(name)?.contents(), Vec::new());
        if view.filter.is_empty() {
            return Ok(rows);
        }
        let drifts = view.filter.drifts_since_live_changed(name);
        for (_, batch) in contents.batches {
            rows.extend(self.suspects_added_by(batch, &view, &drifts).await?);
        }
        for id in contents.withdrawn {
            rows.extend(self.suspects_taken_by(&self.node.with_batch(catalog.clone(), id).await?, id).await?);
        }
        Ok(rows)
    }

    /// Those that a batch has taken out of a graph, by deleting them or by emptying the graph.
    async fn suspects_taken_by(&self, catalog: &Arc<Catalog>, id: &str) -> Result<Vec<SuspectRow>, Error> {
        let (view, mut rows) = (self.live_view(catalog), Vec::new());
        // One that is lost can be given up even after a purge has been accepted, as long as none has carried out its removals.
        let may_undo = |it: &&Arc<Batch>| {
            let is_open = it.purged.is_none() || (it.purged_in().is_none() && catalog.is_batch_lost(it));
            it.source.kind != BatchKind::Add && it.withdrawn.is_none() && is_open
        };
        let Some(batch) =
            catalog.inputs.batches().get(id).filter(may_undo).filter(|_| !view.filter.is_empty())
        else {
            return Ok(rows);
        };
        let is_replacement = batch.is_whole_replacement();
        if !is_replacement && catalog.is_batch_lost(batch) {
            return self.suspects_before(catalog, batch.sequence).await;
        }
        let of_quads =
            batch.source.graphs_of_quads().map(|it| Some(it.clone()).filter(|it| it != UNNAMED_GRAPH));
        let replaced = Vec::from_iter(of_quads.chain([batch.source.graph.clone()]));
        let mut emptied = BTreeSet::from_iter(replaced.iter().filter(|_| is_replacement).cloned());
        let mut went = HashSet::new();
        for chunk in batch.chunks.iter().filter(|_| !is_replacement) {
            let view = view.clone();
            let read = move |chunk: Chunk| {
                let clears = chunk.changes().filter(|(action, ..)| action.empties());
                (
                    view.suspects_in(&chunk, |action, _| action != Action::Add),
                    Vec::from_iter(clears.map(|(_, graph, _)| iri_of(&chunk, graph).map(String::from))),
                )
            };
            let (deleted, cleared) = self.with_chunk(chunk, read).await?;
            // An erasure may have deleted the row before the difference did.
            match batch.is_difference() {
                true => {
                    emptied.extend(replaced.iter().filter(|_| !deleted.is_empty()).cloned());
                    went.extend(deleted.into_iter().map(|it| it.triple));
                }
                false => rows.extend(deleted),
            }
            emptied.extend(cleared);
        }
        for (graph, chunks) in self.chunks_filling(catalog, emptied, batch.sequence).await? {
            let mut held = HashMap::new();
            for chunk in &chunks {
                let (view, graph) = (view.clone(), graph.clone());
                let find = move |chunk: Chunk| {
                    view.suspects_in(&chunk, |action, to| {
                        action == Action::DeleteEverywhere
                            || iri_of(&chunk, to).as_deref() == graph.as_deref()
                    })
                };
                // What an erasure had deleted by then does not come back.
                for row in self.with_chunk(chunk, find).await? {
                    match row.action {
                        Action::Add => held.insert(row.triple.clone(), row),
                        _ => held.remove(&row.triple),
                    };
                }
            }
            rows.extend(held.into_values().filter(|it| went.is_empty() || went.contains(&it.triple)));
        }
        Ok(rows)
    }

    /// Those that the batches before `sequence` add. A patch that is lost may have deleted any of them.
    async fn suspects_before(&self, catalog: &Arc<Catalog>, sequence: u64) -> Result<Vec<SuspectRow>, Error> {
        let (view, mut rows) = (self.live_view(catalog), Vec::new());
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.after.sequence < sequence);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page.iter().filter(|(_, it)| it.sequence < sequence && it.withdrawn.is_none()) {
                rows.extend(self.suspects_added_by(batch, &view, &[view.drift()]).await?);
            }
        }
        Ok(rows)
    }

    /// It has none if it has passed the same lists of operators, with one of these `drifts`.
    async fn suspects_added_by(
        &self,
        batch: &Batch,
        view: &View,
        drifts: &[u32],
    ) -> Result<Vec<SuspectRow>, Error> {
        let traces = &batch.source.traces;
        if traces.blocked_digest == view.filter.short_digest() && drifts.contains(&traces.filter_drift) {
            return Ok(Vec::new());
        }
        let read = |chunk: tessera_catalog::Chunk| {
            let view = view.clone();
            async move {
                self.with_chunk(&chunk, move |it| view.suspects_in(&it, |action, _| action == Action::Add))
                    .await
            }
        };
        stream::iter(batch.chunks.clone()).map(read).buffered(CHUNKS_AT_ONCE).try_concat().await
    }

    /// For each of the `graphs`, the chunks that may have added to it before `sequence`, back to the last replacement that has left no earlier row.
    async fn chunks_filling(
        &self,
        catalog: &Arc<Catalog>,
        graphs: BTreeSet<Option<String>>,
        sequence: u64,
    ) -> Result<Vec<(Option<String>, Vec<tessera_catalog::Chunk>)>, Error> {
        let mut found = Vec::from_iter(graphs.into_iter().map(|graph| (graph, Vec::new())));
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.after.sequence < sequence);
        while !found.is_empty()
            && let Some(mut page) = pages.next().await?
        {
            page.retain(|(_, it)| it.sequence < sequence && it.withdrawn.is_none());
            for (graph, chunks) in &mut found {
                let pattern = GraphPatterns(vec![graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()]);
                for (_, batch) in &page {
                    if batch.source.kind == BatchKind::Replace
                        && batch.source.graph == *graph
                        && !batch.source.keeps_edits()
                    {
                        chunks.clear();
                    }
                    if batch.may_reach(&pattern) {
                        chunks.extend(&batch.chunks);
                    }
                }
            }
        }
        Ok(found)
    }
}
