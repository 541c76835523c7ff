//! Refuses the edits that would bring back a row which the [filter](crate::filter) stops.

use std::collections::HashMap;
use std::sync::Arc;

use tessera_catalog::{Batch, Catalog, Refusal};
use tessera_consensus::GuardCheck;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Kind};
use tessera_writes::belonging::{self, Known, whole_keys};

use crate::Uploads;
use crate::filter::{Filter, Marks, datatype_of};
use crate::sieve::{Sieve, edit_refusal};

/// The position of a term for which the filter stops a row, given the terms of its chunk that are `marked`.
pub(crate) fn stopping_term(
    marked: &HashMap<u32, Marks>,
    graph: Option<u32>,
    triple: [u32; 3],
) -> Option<u32> {
    let has = |at, marks| marked.get(&at).is_some_and(|it| it.contains(marks));
    belonging::stopping_term(graph, triple, |at| has(at, Marks::BLOCKED), |at| has(at, Marks::RECORD))
}

/// The number of each row of a `chunk` that is stopped so, with the position of that term.
fn marked_rows(chunk: &Chunk, marked: HashMap<u32, Marks>) -> impl Iterator<Item = (usize, u32)> {
    let is_any = !marked.is_empty();
    let changes = chunk.changes().take_while(move |_| is_any);
    let rows = changes.flat_map(|(_, graph, triples)| triples.iter().map(move |it| (graph, *it)));
    rows.enumerate()
        .filter_map(move |(number, (graph, row))| Some((number, stopping_term(&marked, graph, row)?)))
}

impl Sieve {
    /// Why a chunk of an edit must be refused at first sight. Otherwise it notes the leads. An edit may delete what it likes.
    pub(crate) fn objection(&self, chunk: &Chunk) -> Option<String> {
        let ((stopped, leads), filter) = (self.view.sight(chunk), &self.view.filter);
        let actions = chunk.changes().flat_map(|(action, _, rows)| rows.iter().map(move |_| action));
        let actions = Vec::from_iter(actions.take_while(|_| !stopped.is_empty()));
        match stopped.iter().find(|it| actions[it.0] == Action::Add) {
            Some(&(_, at)) => Some(edit_refusal(filter.cause(chunk, at).as_bytes(), true)),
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
    pub(crate) fn cause(&self, chunk: &Chunk, at: u32) -> String {
        let term = chunk.terms.get(at as usize);
        let term = datatype_of(term).filter(|it| self.marks(it).contains(Marks::BLOCKED)).unwrap_or(term);
        String::from_utf8_lossy(term).into_owned()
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
                .with_chunk(chunk, move |it| marked_rows(&it, blocked.marks_in(&it)).count() as u64)
                .await?;
        }
        Ok(rows > 0 && rows == erasure.triples())
    }
}
