//! The triples of one piece before they are text, so that they can be put in any order and given any labels.

use super::history::Piece;
use crate::rng::Rng;
use crate::term::Namespace::{self, Accession, Serial};
use crate::term::{Lines, Term};
use crate::text::{Hex, Phrase};

const PROTEIN: Namespace = Accession("http://purl.proteins.example/protein/");
pub const TERM: Namespace = Serial("http://purl.terms.example/obo/PF_");
const NESTED: &str = "<http://purl.proteins.example/node/";

#[derive(Clone, Copy)]
pub enum Node {
    Iri(&'static str),
    /// What comes before a number in an IRI, and the number.
    Numbered(&'static str, u64),
    Protein(u64),
    Term(u64),
    /// Counted within its piece.
    Nested(u64),
    Integer(u64),
    Phrase(Phrase),
    Checksum(Rng),
}

/// How the nested nodes of a piece are written.
#[derive(Clone, Copy)]
pub enum Labels {
    /// As IRIs, which last as long as the piece.
    Stable(Piece),
    /// As blank nodes that tell only the entry's `place` in the night. The piece's are numbered from `first`, beginning
    /// with any of them.
    Fresh { night: u32, place: u64, first: u64, turn: u64 },
}

/// What the closure must know of an annotation's range.
#[derive(Clone, Copy, Default)]
pub struct Site {
    pub length: u64,
    pub is_active: bool,
}

#[derive(Default)]
pub struct Triples {
    pub all: Vec<(Node, &'static str, Node)>,
    /// How many nested nodes they have.
    pub nested: u64,
    /// One for each annotation.
    pub sites: Vec<Site>,
}

impl Triples {
    pub fn clear(&mut self) {
        self.all.clear();
        self.sites.clear();
        self.nested = 0;
    }

    pub fn add(&mut self, subject: Node, predicate: &'static str, object: Node) {
        self.all.push((subject, predicate, object));
    }

    /// Gives `subject` a new nested node as a value.
    pub fn nest(&mut self, subject: Node, predicate: &'static str) -> Node {
        let node = Node::Nested(self.nested);
        self.nested += 1;
        self.add(subject, predicate, node);
        node
    }

    /// Starts anywhere and goes either way, so that most triples of one subject stay together.
    pub fn reorder(&mut self, rng: &mut Rng) {
        let start = rng.below(self.all.len() as u64);
        self.all.rotate_left(start as usize);
        if rng.one_in(2) {
            self.all.reverse();
        }
    }

    pub fn spell(&self, seed: u64, labels: Labels, out: &mut Lines) {
        let spelled = |node| Spelled { node, seed, labels: &labels, nested: self.nested };
        self.all
            .iter()
            .for_each(|(subject, predicate, object)| out.add(spelled(subject), *predicate, spelled(object)));
    }
}

#[derive(Clone, Copy)]
struct Spelled<'a> {
    node: &'a Node,
    seed: u64,
    labels: &'a Labels,
    nested: u64,
}

impl Term for Spelled<'_> {
    fn spell(self, out: &mut Vec<u8>) {
        match (*self.node, *self.labels) {
            (Node::Iri(iri), _) => iri.spell(out),
            (Node::Numbered(start, number), _) => (("<", start, number), ">", "").spell(out),
            (Node::Protein(number), _) => PROTEIN.name(self.seed, number).spell(out),
            (Node::Term(number), _) => TERM.name(self.seed, number).spell(out),
            (Node::Nested(node), Labels::Stable(Piece { kind, owner, version, slot, .. })) => {
                let place = ((owner, "k", kind as u64), "s", slot);
                ((NESTED, place, "v"), (version, "n", node), ">").spell(out);
            }
            (Node::Nested(node), Labels::Fresh { night, place, first, turn }) => {
                (("_:n", u64::from(night), "x"), (place, "x", first + (node + turn) % self.nested), "")
                    .spell(out);
            }
            (Node::Integer(value), _) => ("\"", value, ("\"", "^^", iri!(xsd:integer))).spell(out),
            (Node::Phrase(phrase), _) => phrase.spell(out),
            (Node::Checksum(rng), _) => ("\"", Hex { rng, groups: &[32] }, "\"").spell(out),
        }
    }
}
