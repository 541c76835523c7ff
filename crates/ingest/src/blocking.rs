//! Refuses the edits, withdrawals and publications that would bring back a row which the [filter](crate::filter) stops.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns};
use tessera_catalog::{Batch, Catalog, Refusal};
use tessera_consensus::GuardCheck;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Kind, UNNAMED_GRAPH};
use tessera_writes::belonging::{self, Known, whole_keys};

use crate::Uploads;
use crate::filter::{Filter, Marks, datatype_of};
use crate::protection::iri_of;
use crate::sieve::{Sieve, edit_refusal};

/// A triple with a blocked term.
pub struct BlockedRow {
    /// That term.
    pub term: String,
    /// In canonical text.
    pub triple: [Vec<u8>; 3],
    action: Action,
}

/// The position of a term for which the filter stops a row, given the terms of its chunk that are `marked`.
pub(crate) fn stopping_term(
    marked: &HashMap<u32, Marks>,
    graph: Option<u32>,
    triple: [u32; 3],
) -> Option<u32> {
    let has = |at, marks| marked.get(&at).is_some_and(|it| it.contains(marks));
    belonging::stopping_term(graph, triple, |at| has(at, Marks::BLOCKED), |at| has(at, Marks::RECORD))
}

impl Sieve {
    /// Why a chunk of an edit must be refused at first sight. Otherwise it notes the leads. An edit may delete what it likes.
    pub(crate) fn objection(&self, chunk: &Chunk) -> Option<String> {
        let ((stopped, leads), filter) = (self.view.sight(chunk), &self.view.filter);
        let actions = chunk.changes().flat_map(|(action, _, rows)| rows.iter().map(move |_| action));
        let actions = Vec::from_iter(actions.take_while(|_| !stopped.is_empty()));
        let stop = stopped.iter().find(|it| actions[it.0] == Action::Add).map(|it| filter.cause(chunk, it.1));
        let labels =
            filter.marked_rows(chunk, filter.labels_in(chunk).collect(), |action, _| action == Action::Add);
        match stop.or_else(|| labels.map(|it| it.term).next()) {
            Some(term) => Some(edit_refusal(term.as_bytes(), true)),
            None => self.note_leads(leads).err().map(|it| it.to_string()),
        }
    }
}

impl Filter {
    /// Those of a chunk's terms that the operators' lists stop, by their positions. A blank node counts by the keys that it has in this chunk.
    pub(crate) fn marks_in(&self, chunk: &Chunk) -> HashMap<u32, Marks> {
        let (known, mut found) = (self.of_operators(), HashMap::<_, Marks>::new());
        let named = known
            .entries_in(&chunk.terms)
            .into_iter()
            .flat_map(|(at, its)| its.into_iter().map(move |it| (at, it)));
        for (at, entry) in named.chain(whole_keys(chunk, &known)) {
            *found.entry(at).or_default() |= if entry.is_person { Marks::BLOCKED } else { Marks::RECORD };
        }
        found
    }

    /// A `chunk` without the rows that operators have erased or blocked. A purge may yet have to take them out of a head.
    pub fn without_erased(&self, mut chunk: Chunk) -> Chunk {
        let marked = self.marks_and_labels_in(&chunk);
        chunk.retain(|_, triple| stopping_term(&marked, None, triple).is_none());
        chunk
    }

    fn marks_and_labels_in(&self, chunk: &Chunk) -> HashMap<u32, Marks> {
        let mut marked = self.marks_in(chunk);
        self.labels_in(chunk).for_each(|(at, marks)| *marked.entry(at).or_default() |= marks);
        marked
    }

    /// The erased blank nodes of a `chunk`, as records.
    fn labels_in(&self, chunk: &Chunk) -> impl Iterator<Item = (u32, Marks)> {
        let terms = (0..).zip(chunk.terms.iter()).take_while(|_| !self.is_empty());
        let is_erased =
            |term: &[u8]| Kind::of(term) == Kind::Blank && self.marks(term).contains(Marks::LABEL);
        terms.filter(move |it| is_erased(it.1)).map(|it| (it.0, Marks::RECORD))
    }

    /// What to name for the term `at` a position that stops a row.
    fn cause(&self, chunk: &Chunk, at: u32) -> String {
        let term = chunk.terms.get(at as usize);
        let term = datatype_of(term).filter(|it| self.marks(it).contains(Marks::BLOCKED)).unwrap_or(term);
        String::from_utf8_lossy(term).into_owned()
    }

    /// The rows that it stops, of those that count by their action and their graph. An erased blank node counts as a record.
    fn rows_in(
        &self,
        chunk: &Chunk,
        counts: impl Fn(Action, Option<u32>) -> bool,
    ) -> impl Iterator<Item = BlockedRow> {
        self.marked_rows(chunk, self.marks_and_labels_in(chunk), counts)
    }

    fn marked_rows(
        &self,
        chunk: &Chunk,
        marked: HashMap<u32, Marks>,
        counts: impl Fn(Action, Option<u32>) -> bool,
    ) -> impl Iterator<Item = BlockedRow> {
        let is_any = !marked.is_empty();
        let changes = chunk.changes().filter(move |&(action, graph, _)| is_any && counts(action, graph));
        let rows = changes
            .flat_map(|(action, graph, triples)| triples.iter().map(move |triple| (action, graph, *triple)));
        rows.filter_map(move |(action, graph, triple)| {
            let term = self.cause(chunk, stopping_term(&marked, graph, triple)?);
            let triple = triple.map(|at| chunk.terms.get(at as usize).to_vec());
            Some(BlockedRow { term, triple, action })
        })
    }
}

impl Uploads {
    /// That of a `catalog`.
    pub fn filter(&self, catalog: &Catalog) -> Arc<Filter> {
        self.filter.of(catalog)
    }

    /// Refuses any change once an operator has blocked other terms than in `catalog`.
    pub fn same_blocks(self: &Arc<Self>, catalog: &Catalog) -> GuardCheck {
        let (uploads, before) = (self.clone(), self.filter(catalog));
        Arc::new(move |now| {
            before.has_same_orders(&uploads.filter(now)).then_some(()).ok_or(Refusal::GuardsChanged)
        })
    }

    /// Refuses to withdraw a batch that has taken a blocked term out of a graph.
    pub async fn check_stays_blocked(&self, draft: Option<&str>, id: &str) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?.with_draft(draft);
        let Some(BlockedRow { term, .. }) = self.blocked_rows_taken_by(&catalog, id).await?.pop() else {
            return Ok(());
        };
        Err(Error::Conflict(format!(
            "nothing was withdrawn, as that could bring back {term:.200}, which is blocked. Send the earlier data again as a release, which loses that term, \
             or have an admin lift the block with `tessera admin block --undo`"
        )))
    }

    /// Whether an `erasure` has rows, and each has a blocked term. A label does not count, since the same node may have had another before.
    pub(crate) async fn has_only_blocked_rows(
        &self,
        catalog: &Catalog,
        erasure: &Batch,
    ) -> Result<bool, Error> {
        let (blocked, mut rows) = (self.filter(catalog), 0);
        if blocked.is_empty() || catalog.is_batch_lost(erasure) {
            return Ok(false);
        }
        for chunk in &erasure.chunks {
            let blocked = blocked.clone();
            rows += self
                .with_chunk(chunk, move |it| {
                    blocked.marked_rows(&it, blocked.marks_in(&it), |_, _| true).count() as u64
                })
                .await?;
        }
        Ok(rows > 0 && rows == erasure.triples())
    }

    /// The rows with blocked terms that the changes of a draft add or bring back. A later change may take them away again.
    pub async fn blocked_rows_of_draft(
        &self,
        catalog: &Arc<Catalog>,
        name: &str,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, contents, mut rows) =
            (self.filter(catalog), catalog.draft(name)?.contents(), Vec::new());
        if blocked.is_empty() {
            return Ok(rows);
        }
        for (_, batch) in contents.batches {
            rows.extend(self.blocked_rows_added_by(batch, &blocked).await?);
        }
        for id in contents.withdrawn {
            rows.extend(
                self.blocked_rows_taken_by(&self.node.with_batch(catalog.clone(), id).await?, id).await?,
            );
        }
        Ok(rows)
    }

    /// Those that a batch has taken out of a graph, by deleting them or by emptying the graph.
    async fn blocked_rows_taken_by(
        &self,
        catalog: &Arc<Catalog>,
        id: &str,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, mut rows) = (self.filter(catalog), Vec::new());
        // One that is lost can be given up even after a purge has been accepted, as long as none has carried out its removals.
        let may_undo = |it: &&Arc<Batch>| {
            let is_open = it.purged.is_none() || (it.purged_in().is_none() && catalog.is_batch_lost(it));
            it.source.kind != BatchKind::Add && it.withdrawn.is_none() && is_open
        };
        let Some(batch) = catalog.inputs.batches().get(id).filter(may_undo).filter(|_| !blocked.is_empty())
        else {
            return Ok(rows);
        };
        let is_replacement = batch.is_whole_replacement();
        if !is_replacement && catalog.is_batch_lost(batch) {
            return self.blocked_rows_before(catalog, batch.sequence).await;
        }
        let of_quads =
            batch.source.graphs_of_quads().map(|it| Some(it.clone()).filter(|it| it != UNNAMED_GRAPH));
        let replaced = Vec::from_iter(of_quads.chain([batch.source.graph.clone()]));
        let mut emptied = BTreeSet::from_iter(replaced.iter().filter(|_| is_replacement).cloned());
        for chunk in batch.chunks.iter().filter(|_| !is_replacement) {
            let blocked = blocked.clone();
            let read = move |chunk: Chunk| {
                let clears = chunk.changes().filter(|(action, ..)| action.empties());
                (
                    Vec::from_iter(blocked.rows_in(&chunk, |action, _| action != Action::Add)),
                    Vec::from_iter(clears.map(|(_, graph, _)| iri_of(&chunk, graph).map(String::from))),
                )
            };
            let (deleted, cleared) = self.with_chunk(chunk, read).await?;
            // An erasure may have deleted the row before the difference did.
            match batch.is_difference() {
                true => emptied.extend(replaced.iter().filter(|_| !deleted.is_empty()).cloned()),
                false => rows.extend(deleted),
            }
            emptied.extend(cleared);
        }
        for (graph, chunks) in self.chunks_filling(catalog, emptied, batch.sequence).await? {
            let mut held = HashMap::new();
            for chunk in &chunks {
                let (blocked, graph) = (blocked.clone(), graph.clone());
                let find = move |chunk: Chunk| {
                    Vec::from_iter(blocked.rows_in(&chunk, |action, to| {
                        action == Action::DeleteEverywhere
                            || iri_of(&chunk, to).as_deref() == graph.as_deref()
                    }))
                };
                // What an erasure had deleted by then does not come back.
                for row in self.with_chunk(chunk, find).await? {
                    match row.action {
                        Action::Add => held.insert(row.triple.clone(), row),
                        _ => held.remove(&row.triple),
                    };
                }
            }
            rows.extend(held.into_values());
        }
        Ok(rows)
    }

    /// Those that the batches before `sequence` add. A patch that is lost may have deleted any of them.
    async fn blocked_rows_before(
        &self,
        catalog: &Arc<Catalog>,
        sequence: u64,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, mut rows) = (self.filter(catalog), Vec::new());
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.after.sequence < sequence);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page.iter().filter(|(_, it)| it.sequence < sequence && it.withdrawn.is_none()) {
                rows.extend(self.blocked_rows_added_by(batch, &blocked).await?);
            }
        }
        Ok(rows)
    }

    async fn blocked_rows_added_by(
        &self,
        batch: &Batch,
        blocked: &Arc<Filter>,
    ) -> Result<Vec<BlockedRow>, Error> {
        let mut rows = Vec::new();
        for chunk in
            batch.chunks.iter().filter(|_| batch.source.traces.blocked_digest != blocked.short_digest())
        {
            let blocked = blocked.clone();
            let find =
                move |chunk| Vec::from_iter(blocked.rows_in(&chunk, |action, _| action == Action::Add));
            rows.extend(self.with_chunk(chunk, find).await?);
        }
        Ok(rows)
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
