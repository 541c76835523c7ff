//! What is in a piece. Its version decides all of it, apart from a value or two that its last revision decides.

use super::Dumps;
use super::history::{Kind, Piece, SLOTS};
use super::nodes::Node::{self, Checksum, Integer, Iri, Numbered, Protein, Term};
use super::nodes::{Site, Triples};
use crate::rng::{Rng, scatter};
use crate::term::{HUMAN, LABEL, SAME_AS, SUB_CLASS_OF, TYPE};
use crate::text::Phrase;

const PURPOSE: u64 = 1 << 54;
/// With the number of a release, the class that this release puts above all proteins.
pub const POLICY: &str = "https://ontology.verdant.example/core#GovernedByPolicy";
const TAXON: &str = "http://purl.proteins.example/taxonomy/t";
const SEQUENCE: &str = "http://purl.sequences.example/embl/AB";
const AUTHOR: &str = "https://researchers.example/id/";
const EVIDENCE: &str = "http://purl.terms.example/obo/ECO_";

const AXIOMS: [[&str; 3]; 8] = [
    [iri!(v:Annotation), SUB_CLASS_OF, iri!(v:InformationEntity)],
    [iri!(v:ActiveSite), SUB_CLASS_OF, iri!(v:Annotation)],
    [iri!(v:Domain), SUB_CLASS_OF, iri!(v:Annotation)],
    [iri!(v:ExactPosition), SUB_CLASS_OF, iri!(v:Position)],
    [iri!(v:citation), iri!(rdfs:range), iri!(v:Publication)],
    [iri!(v:step), iri!(rdfs:range), iri!(v:Reaction)],
    [iri!(v:precedes), iri!(rdfs:subPropertyOf), iri!(v:leadsTo)],
    [iri!(v:leadsTo), TYPE, iri!(owl:TransitiveProperty)],
];

impl Dumps {
    /// Replaces `out` with the triples of `piece`.
    pub(super) fn fill(&self, piece: Piece, out: &mut Triples) {
        out.clear();
        let (mut rng, protein) = (self.rng(piece), Protein(piece.owner));
        match piece.kind {
            Kind::Axioms => {
                AXIOMS
                    .iter()
                    .for_each(|&[subject, predicate, object]| out.add(Iri(subject), predicate, Iri(object)));
                for release in 0..=piece.version {
                    out.add(Iri(iri!(v:Protein)), SUB_CLASS_OF, Numbered(POLICY, release));
                }
            }
            Kind::Term => {
                let term = Term(piece.owner);
                out.add(term, TYPE, Iri(iri!(owl:Class)));
                out.add(term, SUB_CLASS_OF, self.parent(piece).map_or(Iri(iri!(v:Annotation)), Term));
                out.add(term, LABEL, phrase(&mut rng, 4));
            }
            Kind::Restriction if rng.one_in(4) => {
                let restriction = out.nest(Term(piece.owner), SUB_CLASS_OF);
                out.add(restriction, TYPE, Iri(iri!(owl:Restriction)));
                out.add(restriction, iri!(owl:onProperty), Iri(iri!(v:involvedIn)));
                out.add(restriction, iri!(owl:someValuesFrom), Term(rng.below(self.terms)));
            }
            Kind::Type => out.add(protein, TYPE, Iri(iri!(v:Protein))),
            Kind::Checksum => out.add(protein, iri!(v:checksum), Checksum(rng)),
            Kind::Taxon if rng.one_in(3) => out.add(protein, iri!(v:inTaxon), Iri(HUMAN)),
            Kind::Taxon => out.add(protein, iri!(v:inTaxon), Numbered(TAXON, rng.zipf(20_000, 2))),
            Kind::Function => out.add(protein, iri!(v:classifiedWith), self.popular_term(&mut rng)),
            Kind::CrossReference => {
                let sequence = rng.below(self.proteins) * SLOTS + piece.slot;
                out.add(protein, iri!(v:crossReference), Numbered(SEQUENCE, sequence));
            }
            Kind::Interaction => {
                let partner = scatter(rng.zipf(self.proteins, 64), self.proteins);
                out.add(protein, iri!(v:interactsWith), Protein(partner));
            }
            Kind::SameAs => out.add(protein, SAME_AS, Protein(piece.owner - 1)),
            Kind::Name => {
                let name = out.nest(protein, iri!(v:recommendedName));
                out.add(name, TYPE, Iri(iri!(v:StructuredName)));
                out.add(name, LABEL, phrase(&mut rng, 3));
            }
            Kind::Annotation => {
                // Two equal structures on one protein must stay two.
                let copies = 1 + u64::from(rng.one_in(32));
                (0..copies).for_each(|_| self.annotation(piece, rng, out));
            }
            Kind::Citation if rng.one_in(4) => self.citation(piece, rng, out),
            Kind::Cycle if rng.one_in(50) => cycle(piece, rng, out),
            Kind::Restriction | Kind::Citation | Kind::Cycle => {}
        }
    }

    /// The superclass of a term, given its piece of [`Kind::Term`]. Term 0 is the root, and no new term has subclasses.
    pub(super) fn parent(&self, piece: Piece) -> Option<u64> {
        let last = (piece.owner.checked_sub(1)? / 3).min(self.terms - 1);
        Some(last - Rng::new(self.rng(piece).next_u64(), 0, 0).below(last / 2 + 1))
    }

    fn rng(&self, piece: Piece) -> Rng {
        let slot =
            Rng::new(self.seed, PURPOSE + piece.kind as u64, piece.owner * SLOTS + piece.slot).next_u64();
        Rng::new(slot, 0, piece.version)
    }

    fn popular_term(&self, rng: &mut Rng) -> Node {
        Term(scatter(rng.zipf(self.terms, 16), self.terms))
    }

    /// A tree, three deep. Some have a node with two parents, and some two equal leaves.
    fn annotation(&self, piece: Piece, mut rng: Rng, out: &mut Triples) {
        let (is_active, is_one_residue) = (rng.one_in(64), rng.one_in(4));
        let annotation = out.nest(Protein(piece.owner), iri!(v:annotation));
        out.add(annotation, TYPE, Iri(if is_active { iri!(v:ActiveSite) } else { iri!(v:Domain) }));
        out.add(annotation, TYPE, self.popular_term(&mut rng));
        out.add(annotation, iri!(rdfs:comment), phrase(&mut rng, 6));
        out.add(annotation, iri!(v:revisedIn), Integer(piece.revised));
        if rng.one_in(8) {
            let code = Numbered(EVIDENCE, rng.zipf(40, 1));
            for _ in 0..2 {
                let evidence = out.nest(annotation, iri!(v:evidence));
                out.add(evidence, iri!(v:code), code);
            }
        }
        let range = out.nest(annotation, iri!(v:range));
        out.add(range, TYPE, Iri(iri!(v:Region)));
        let position = |out: &mut Triples, side, residue| {
            let position = out.nest(range, side);
            out.add(position, TYPE, Iri(iri!(v:ExactPosition)));
            out.add(position, iri!(v:position), Integer(residue));
            position
        };
        let (start, edited) = (rng.below(900), 1 + revision(piece, &mut rng).below(90));
        if is_one_residue {
            let shared = position(out, iri!(v:begin), start + edited);
            out.add(range, iri!(v:end), shared);
        } else {
            position(out, iri!(v:begin), start);
            position(out, iri!(v:end), start + edited);
        }
        out.sites.push(Site { length: if is_one_residue { 0 } else { edited }, is_active });
    }

    /// An RDF list of authors. A consortium's has hundreds of cells, most of which are alike.
    fn citation(&self, piece: Piece, mut rng: Rng, out: &mut Triples) {
        let citation = out.nest(Protein(piece.owner), iri!(v:citation));
        out.add(citation, LABEL, phrase(&mut rng, 8));
        let (cells, authors) = match rng.one_in(2_000) {
            true => (200 + rng.below(1_800), 2),
            false => (1 + rng.below(10), self.proteins / 4),
        };
        let (edited, mut revision) = (rng.below(cells), revision(piece, &mut rng));
        let (mut last, mut link) = (citation, iri!(v:authors));
        for cell in 0..cells {
            (last, link) = (out.nest(last, link), iri!(rdf:rest));
            let author = if cell == edited { revision.below(self.proteins) } else { rng.zipf(authors, 8) };
            out.add(last, iri!(rdf:first), Numbered(AUTHOR, author));
        }
        out.add(last, link, Iri(iri!(rdf:nil)));
    }
}

/// A ring of steps. Unless its revision has marked one, nothing tells them apart.
fn cycle(piece: Piece, mut rng: Rng, out: &mut Triples) {
    let steps = 2 + rng.below(5);
    for step in 0..steps {
        let node = out.nest(Protein(piece.owner), iri!(v:step));
        out.add(node, iri!(v:precedes), Node::Nested((step + 1) % steps));
    }
    if let Some(rate) = revision(piece, &mut rng).below(1_000).checked_sub(500) {
        out.add(Node::Nested(0), iri!(v:rate), Integer(rate));
    }
}

fn revision(piece: Piece, rng: &mut Rng) -> Rng {
    Rng::new(rng.next_u64(), 1, piece.revised)
}

fn phrase(rng: &mut Rng, words: u64) -> Node {
    Node::Phrase(Phrase { rng: Rng::new(rng.next_u64(), 0, 0), words })
}
