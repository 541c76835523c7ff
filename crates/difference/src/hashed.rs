//! Hashes one chunk, on any thread.

use std::hint::select_unpredictable;
use std::io;

use tessera_rdf::{Action, Chunk};

use crate::bits::Bits;
use crate::entry::{KeptSum, kept_sum};
use crate::hash::{Hasher, Secret, TermHashes};
use crate::select::{Opened, lacking, terms_max};
use crate::shapes::{NO_NODE, Row, Shape};
use crate::{Age, spool};

/// A chunk of a release, as a [`Part`](crate::Part) takes it.
#[derive(Default)]
pub struct Hashed {
    /// A hash of each row, with its labels.
    pub rows: Vec<u64>,
    pub(crate) text: Vec<u8>,
    pub(crate) term_count: usize,
    pub(crate) row_count: usize,
    /// The positions of the subjects that are not blank, and the sum of the rows of each that have no blank node.
    pub(crate) subjects: Bits,
    pub(crate) sums: Vec<KeptSum>,
    pub(crate) has_plain_rows: bool,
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
    /// The nodes that hang from a subject, each with some bits of its hash and its position among the subjects.
    pub anchors: Vec<[u32; 3]>,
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
        let (mut terms, mut nodes) =
            (TermHashes::new(self, chunk.terms.len()), Vec::with_capacity(chunk.terms.len()));
        for (text, bytes) in (0..chunk.terms.len()).map(|it| chunk.terms.onwards(it)) {
            terms.push(text, bytes);
            nodes.push(is_blank(text));
        }
        self.hash_rows(chunk, terms.finish(), Bits::of_flags(&nodes), age)
    }

    pub(crate) fn hash_stored(&self, chunk: &Opened, age: Age) -> io::Result<Hashed> {
        let (mut terms, mut nodes) = (TermHashes::new(self, terms_max(&chunk.terms)), Vec::new());
        let is_read = chunk.terms.for_each_onwards(|text, bytes| {
            terms.push(text, bytes);
            nodes.push(is_blank(text));
        });
        is_read.ok_or_else(lacking)?;
        self.hash_rows(&chunk.rows, terms.finish(), Bits::of_flags(&nodes), age)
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

    /// Whether a row has a blank node or a new subject cannot be guessed, so nothing branches on that.
    fn hash_rows(&self, chunk: &Chunk, mut terms: Vec<u128>, nodes: Bits, age: Age) -> io::Result<Hashed> {
        let labels = Vec::from_iter(nodes.iter().map(|position| std::mem::take(&mut terms[position])));
        let (term_count, row_count, has_nodes) = (terms.len(), chunk.triples.len(), !labels.is_empty());
        // Each term's number as a node, and the start of its label's hash.
        let mut numbers = vec![(NO_NODE, 0); if has_nodes { term_count } else { 0 }];
        nodes
            .iter()
            .zip(0..)
            .for_each(|(position, number)| numbers[position] = (number, labels[number as usize] as u64));
        let secrets = [Secret::SubjectLabel, Secret::ObjectLabel].map(|it| self.secret(it) as u64);
        let (mut blank, mut sums, mut is_subject) =
            (BlankRows::default(), vec![0_u128; term_count], vec![false; term_count]);
        blank.rows.reserve(if has_nodes { row_count } else { 0 });
        let mut rows = Vec::with_capacity(if age.is_old() { 0 } else { row_count });
        for (action, graph, triples) in chunk.changes().filter(|(.., triples)| !triples.is_empty()) {
            let deletes = action != Action::Add;
            if deletes && (action != Action::Delete || !age.is_old()) {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "a release cannot delete rows"));
            }
            let graph = graph.map_or(0, |position| terms[position as usize]);
            self.rows(&terms, graph, triples, |[subject, _, object], hash| {
                let (mut labelled, mut is_plain) = (hash as u64, true);
                if has_nodes {
                    let both = [subject, object].map(|at| numbers[at as usize]);
                    let (ends, before) = (both.map(|it| it.0), blank.rows.len());
                    is_plain = ends[0] & ends[1] == NO_NODE;
                    if deletes {
                        blank.deleted.extend(ends.into_iter().filter(|it| *it != NO_NODE));
                    } else {
                        blank.rows.push(Row::new(ends, hash));
                        blank.rows.truncate(before + usize::from(!is_plain));
                        blank.anchors.push([ends[1], 0, subject]);
                        blank
                            .anchors
                            .truncate(blank.anchors.len() - usize::from(is_plain | (ends[0] != NO_NODE)));
                    }
                    let label =
                        |sum, at: usize| folded_product(sum ^ secrets[at], both[at].1 ^ (hash >> 64) as u64);
                    labelled = select_unpredictable(is_plain, labelled, label(label(labelled, 0), 1));
                }
                let (subject, weight) =
                    (subject as usize, select_unpredictable(is_plain, self.weight(hash, age, deletes), 0));
                (sums[subject], is_subject[subject]) =
                    (sums[subject].wrapping_add(weight), is_subject[subject] | is_plain);
                if !age.is_old() {
                    rows.push(labelled);
                }
            });
        }
        let has_plain_rows = is_subject.contains(&true);
        blank.anchors.iter().for_each(|it| is_subject[it[2] as usize] = true);
        let (subjects, mut kept) = (Bits::of_flags(&is_subject), Vec::new());
        kept.reserve(subjects.count());
        subjects.iter().for_each(|at| kept.push(kept_sum(terms[at], sums[at])));
        let ranks = subjects.ranks();
        for [_, hash, subject] in &mut blank.anchors {
            (*hash, *subject) = (terms[*subject as usize] as u32, ranks.of(*subject));
        }
        let blank = BlankRows { labels, batch: age.batch, ..blank };
        Ok(Hashed {
            rows,
            text: Vec::new(),
            term_count,
            row_count,
            subjects,
            sums: kept,
            has_plain_rows,
            nodes,
            blank,
        })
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
