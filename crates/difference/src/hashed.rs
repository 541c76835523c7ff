//! Hashes one chunk, on any thread.

use std::io;

use tessera_rdf::{Action, Chunk};

use crate::bits::Bits;
use crate::hash::{Hasher, Secret, TermHashes};
use crate::select::{Opened, lacking, terms_max};
use crate::shapes::{NO_NODE, Row, Shape};
use crate::{Age, Entry, Labels, spool};

/// A chunk of a release, as a [`Part`](crate::Part) takes it.
#[derive(Default)]
pub struct Hashed {
    /// A hash of each row, with its labels.
    pub rows: Vec<u64>,
    pub(crate) text: Vec<u8>,
    pub(crate) term_count: usize,
    pub(crate) row_count: usize,
    /// For the rows without blank nodes. An entry's place is its subject's position.
    pub(crate) subjects: Vec<Entry>,
    /// The positions of the blank nodes.
    pub(crate) nodes: Bits,
    pub(crate) blank: BlankRows,
}

/// A chunk's rows with blank nodes. The nodes are numbered as its terms are ordered.
#[derive(Default)]
pub(crate) struct BlankRows {
    pub labels: Vec<u128>,
    /// Those that it adds.
    pub rows: Vec<Row>,
    /// The nodes of those that it deletes.
    pub deleted: Vec<u32>,
    /// The nodes whose structures are paired with no other.
    pub held: Vec<u32>,
    pub batch: u32,
    /// If it has been [settled](Self::settle): the root of each node within the chunk, and the structures whose rows it no longer has.
    pub roots: Vec<u32>,
    pub settled: Vec<Shape>,
}

impl Hashed {
    /// Has the structures of the blank nodes at these `positions` paired with no other.
    pub(crate) fn hold(&mut self, positions: &[u32]) {
        if !positions.is_empty() {
            let ranks = self.nodes.ranks();
            self.blank.held.extend(positions.iter().map(|at| ranks.of(*at)));
        }
    }
}

impl Hasher {
    /// For a chunk of the new release, which only adds.
    pub fn hash(&self, chunk: Chunk) -> io::Result<Hashed> {
        self.hash_aged(chunk, Age::NEW)
    }

    pub(crate) fn hash_aged(&self, chunk: Chunk, age: Age) -> io::Result<Hashed> {
        let mut hashed = self.hash_parsed(&chunk, age)?;
        hashed.blank.settle(self);
        Ok(Hashed { text: spool::write(chunk)?, ..hashed })
    }

    /// Only its [`Hashed::rows`].
    pub fn rows_of(&self, chunk: &Chunk) -> io::Result<Vec<u64>> {
        Ok(self.hash_parsed(chunk, Age::NEW)?.rows)
    }

    pub(crate) fn hash_parsed(&self, chunk: &Chunk, age: Age) -> io::Result<Hashed> {
        let (mut terms, mut nodes) = (TermHashes::new(self, chunk.terms.len()), Bits::default());
        for (position, term) in chunk.terms.iter().enumerate() {
            terms.push(term);
            _ = is_blank(term) && nodes.insert(position);
        }
        self.hash_rows(chunk, terms.finish(), nodes, age)
    }

    pub(crate) fn hash_stored(&self, chunk: &Opened, age: Age, held: &Labels) -> io::Result<Hashed> {
        let (mut terms, mut nodes, mut position) =
            (TermHashes::new(self, terms_max(&chunk.terms)), Bits::default(), 0);
        let mut to_hold = Vec::new();
        let is_read = chunk.terms.for_each_text(|_, term| {
            terms.push(term);
            if is_blank(term) && nodes.insert(position) && held.has(term) {
                to_hold.push(position as u32);
            }
            position += 1;
        });
        is_read.ok_or_else(lacking)?;
        let mut hashed = self.hash_rows(&chunk.rows, terms.finish(), nodes, age)?;
        hashed.hold(&to_hold);
        Ok(hashed)
    }

    /// What a row adds to the sum of its subject, which is 0 if both sides have the same rows.
    #[inline]
    pub(crate) fn weight(&self, row: u128, age: Age, deletes: bool) -> u128 {
        match (age.is_old(), deletes) {
            (true, false) => row.wrapping_neg(),
            (true, true) if !age.is_exact => {
                let mut other = [row ^ self.secret(Secret::Inexact)];
                self.scramble(&mut other);
                other[0]
            }
            _ => row,
        }
    }

    fn hash_rows(&self, chunk: &Chunk, mut terms: Vec<u128>, nodes: Bits, age: Age) -> io::Result<Hashed> {
        let labels = Vec::from_iter(nodes.iter().map(|position| std::mem::take(&mut terms[position])));
        // A blank node's number, or where another subject's sum is after those.
        let (mut numbers, node_count) = (vec![NO_NODE; terms.len()], labels.len() as u32);
        nodes.iter().zip(0..).for_each(|(position, number)| numbers[position] = number);
        let [as_subject, as_object] =
            [Secret::SubjectLabel, Secret::ObjectLabel].map(|it| self.secret(it) as u64);
        let row_count = chunk.triples.len();
        let (mut blank, mut sums) = (BlankRows::default(), Vec::<(u32, u128)>::with_capacity(row_count));
        blank.rows.reserve(if node_count > 0 { row_count } else { 0 });
        let mut rows = Vec::with_capacity(if age.is_old() { 0 } else { row_count });
        for (action, graph, triples) in chunk.changes().filter(|(.., triples)| !triples.is_empty()) {
            let deletes = action != Action::Add;
            if deletes && (action != Action::Delete || !age.is_old()) {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "a release cannot delete rows"));
            }
            let graph = graph.map_or(0, |position| terms[position as usize]);
            self.rows(&terms, graph, triples, |[subject, _, object], hash| {
                let node =
                    |at: u32| Some(numbers[at as usize]).filter(|it| *it < node_count).unwrap_or(NO_NODE);
                let (ends, mut labelled) =
                    (if node_count > 0 { [node(subject), node(object)] } else { [NO_NODE; 2] }, hash as u64);
                if ends == [NO_NODE; 2] {
                    let number = &mut numbers[subject as usize];
                    if *number == NO_NODE {
                        *number = node_count + sums.len() as u32;
                        sums.push((subject, 0));
                    }
                    let (_, sum) = &mut sums[(*number - node_count) as usize];
                    *sum = sum.wrapping_add(self.weight(hash, age, deletes));
                } else if deletes {
                    blank.deleted.extend(ends.into_iter().filter(|it| *it != NO_NODE));
                } else {
                    blank.rows.push(Row::new(ends, hash));
                    for (end, secret) in ends.into_iter().zip([as_subject, as_object]) {
                        let label = labels.get(end as usize).map_or(0, |it| *it as u64);
                        labelled = folded_product(labelled ^ secret, label ^ (hash >> 64) as u64);
                    }
                }
                if !age.is_old() {
                    rows.push(labelled);
                }
            });
        }
        let entry =
            |(subject, sum): (u32, u128)| Entry::of_subject(terms[subject as usize], sum, subject.into());
        let (subjects, term_count) = (sums.into_iter().map(entry).collect(), terms.len());
        let blank = BlankRows { labels, batch: age.batch, ..blank };
        Ok(Hashed { rows, text: Vec::new(), term_count, row_count, subjects, nodes, blank })
    }
}

#[inline]
pub(crate) fn is_blank(term: &[u8]) -> bool {
    term.first() == Some(&b'_')
}

#[inline]
fn folded_product(one: u64, other: u64) -> u64 {
    let product = u128::from(one) * u128::from(other);
    product as u64 ^ (product >> 64) as u64
}
