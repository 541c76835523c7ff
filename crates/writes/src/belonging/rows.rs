//! The rows that a verdict rests on.

use hashbrown::{HashMap, HashSet};
use tessera_rdf::{Action, Chunk, Interner, Terms};

/// In the place of a graph's position.
const UNNAMED: u32 = u32::MAX;
/// What a row and a term take while they are judged, beside the text.
const ROW_BYTES: usize = 96;
const TERM_BYTES: usize = 96;

/// Where a row is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// In the write that is judged, or in the version that an erasure searches.
    Write,
    /// In the cluster, where it stays unless the write deletes it, or a later row beside it.
    Beside,
    /// In the cluster, in a graph that the write replaces. It shows only that its subject is not new.
    Replaced,
}

/// The rows around erased people, as far as they have been wanted.
#[derive(Debug, Default)]
pub struct Belonging {
    terms: Interner,
    /// Each triple with its graph.
    rows: HashMap<[u32; 4], Origin>,
    /// The subjects of the rows that the cluster has.
    old: HashSet<u32>,
    deleted: HashSet<[u32; 4]>,
}

impl Belonging {
    /// Takes the rows of a `chunk`. `origin` is given the IRI of each graph, and may leave that out.
    pub fn add(&mut self, chunk: &Chunk, origin: impl Fn(&str) -> Option<Origin>) {
        let (places, mut added) =
            (Vec::from_iter(chunk.terms.iter().map(|it| self.terms.intern(it))), HashMap::new());
        for (action, graph, rows) in chunk.changes() {
            let Some(origin) = origin(&chunk.graph_iri(graph)) else { continue };
            for [subject, predicate, object] in rows.iter().map(|row| row.map(|at| places[at as usize])) {
                let quad = [subject, predicate, object, graph.map_or(UNNAMED, |at| places[at as usize])];
                if action == Action::Add {
                    added.insert(quad, origin);
                } else {
                    added.remove(&quad);
                    match origin {
                        Origin::Write => _ = self.deleted.insert(quad),
                        _ if self.rows.get(&quad) == Some(&Origin::Beside) => _ = self.rows.remove(&quad),
                        _ => {}
                    }
                }
            }
        }
        for (quad, origin) in added {
            self.old.extend((origin != Origin::Write).then_some(quad[0]));
            self.rows.entry(quad).and_modify(|it| *it = origin.min(*it)).or_insert(origin);
        }
    }

    /// Leaves out the rows so far that have a term which `has_gone`.
    pub fn forget(&mut self, has_gone: impl Fn(&[u8]) -> bool) {
        let gone = Vec::from_iter(self.terms.terms().iter().map(has_gone));
        self.rows.retain(|quad, _| !quad[..3].iter().any(|it| gone[*it as usize]));
    }

    /// Roughly the memory that it takes, with that of a verdict.
    pub fn bytes(&self) -> usize {
        let terms = self.terms.terms();
        ROW_BYTES * (self.rows.len() + self.deleted.len()) + TERM_BYTES * terms.len() + terms.text_bytes()
    }

    pub(super) fn graph(&self) -> Graph<'_> {
        let terms = self.terms.terms();
        let mut by_subject = Vec::new();
        for (quad @ &[subject, predicate, object, _], &origin) in &self.rows {
            if origin == Origin::Write || (origin == Origin::Beside && !self.deleted.contains(quad)) {
                by_subject.push([subject, predicate, object]);
            }
        }
        by_subject.sort_unstable();
        by_subject.dedup();
        let mut by_object = by_subject.clone();
        by_object.sort_unstable_by_key(|it| [it[2], it[1], it[0]]);
        Graph { terms, sorted: [by_subject, by_object], old: &self.old }
    }
}

/// The triples that hold once the write has taken effect.
pub(super) struct Graph<'a> {
    pub terms: &'a Terms,
    /// By their subjects, and by their objects.
    sorted: [Vec<[u32; 3]>; 2],
    /// The terms that the cluster has a row about.
    pub old: &'a HashSet<u32>,
}

impl<'a> Graph<'a> {
    pub fn text(&self, at: u32) -> &'a [u8] {
        self.terms.get(at as usize)
    }

    pub fn rows(&self) -> impl Iterator<Item = [u32; 3]> + Clone {
        self.sorted[0].iter().copied()
    }

    /// Those that have a `node` at this `place`, which is that of the subject or of the object.
    pub fn at(&self, place: usize, node: u32) -> impl Iterator<Item = [u32; 3]> + Clone {
        let rows = &self.sorted[place / 2];
        rows[rows.partition_point(|it| it[place] < node)..]
            .iter()
            .copied()
            .take_while(move |it| it[place] == node)
    }

    /// Those that have it at either.
    pub fn around(&self, node: u32) -> impl Iterator<Item = [u32; 3]> + Clone {
        self.at(0, node).chain(self.at(2, node))
    }
}
