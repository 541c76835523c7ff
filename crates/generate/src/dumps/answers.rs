//! What the expanded `owl-horst` closure of a night must answer. Nothing here applies a rule.
//!
//! A fingerprint treats all blank nodes alike, so several queries follow the links within structures: they notice nodes
//! that have been merged, doubled or crossed.

use std::iter::successors;

use super::Dumps;
use super::history::{Kind, releases};
use super::nodes::{Node, TERM};
use super::pieces::POLICY;
use crate::expect::{Answer, Expectation};
use crate::part::Part;
use crate::term::{TYPE, Term};

const PREFIXES: &str =
    concat!("PREFIX v: <", iri!(v:), "> PREFIX rdf: <", iri!(rdf:), "> PREFIX owl: <", iri!(owl:), ">");
const COUNT: &str = "COUNT(*)";
const LENGTHS: &str = "SUM(?last - ?first)";
const RANGE: &str =
    "?a v:range ?r . ?r v:begin ?b . ?b v:position ?first . ?r v:end ?e . ?e v:position ?last";
/// The terms whose instances are counted. They lie near the root, so a release moves other terms in and out.
const COUNTED_TERMS: [u64; 4] = [1, 3, 7, 15];

#[derive(Default)]
struct Tally {
    proteins: u64,
    equal_pairs: u64,
    terms: u64,
    instances: [u64; COUNTED_TERMS.len()],
    names: u64,
    annotations: u64,
    positions: u64,
    evidence: u64,
    active_lengths: u64,
    never_revised: u64,
    revised: u64,
    revised_lengths: u64,
    citations: u64,
    cells: u64,
    steps: u64,
    pairs_of_steps: u64,
}

impl Dumps {
    /// The same queries for any part of `night`. Their answers are counts, and those of all parts add up to the night's.
    pub fn expectations(&self, night: u32, part: Part) -> Vec<Expectation> {
        let (tally, mut list) = (self.tally(night, part), Vec::new());
        let mut add = |name: &str, total: &str, pattern: &str, answer| {
            let query = format!("{PREFIXES} SELECT ({total} AS ?n) {{ {pattern} }}");
            list.push(Expectation { name: name.to_owned(), query, answer: Answer::Count(answer) });
        };
        let governed = format!("?x a <{POLICY}{}>", releases(night));
        let equal = "?x owl:sameAs ?y . ?x a v:Protein FILTER (?x != ?y)";
        for (name, pattern, answer) in [
            ("names of proteins", "?x a v:Macromolecule", tally.proteins),
            ("the same, by the ontology's latest release", &governed, tally.proteins),
            ("pairs of merged proteins", equal, tally.equal_pairs),
            ("terms", "?x a owl:Class", tally.terms),
            ("structured names", "?x a v:StructuredName", tally.names),
            ("annotations, some of them equal", "?x a v:Annotation", tally.annotations),
            ("positions, some of them shared", "?x a v:Position", tally.positions),
            ("equal siblings", "?x v:evidence ?y", tally.evidence),
            ("annotations as the first dump had them", "?x v:revisedIn 0", tally.never_revised),
            ("citations", "?x a v:Publication", tally.citations),
            ("ends of lists", "?x rdf:rest rdf:nil", tally.citations),
            ("cells of lists", "?x rdf:first ?y", tally.cells),
            ("steps that lead back to themselves", "?x v:leadsTo ?x", tally.steps),
            ("pairs of steps in one cycle", "?x v:leadsTo ?y", tally.pairs_of_steps),
        ] {
            add(name, COUNT, pattern, answer);
        }
        for (term, instances) in COUNTED_TERMS.into_iter().zip(tally.instances) {
            let pattern = ("?x a ", TERM.name(self.seed, term), "").text();
            add(&format!("instances of term {term}"), COUNT, &pattern, instances);
        }
        add(
            "lengths of active sites",
            LENGTHS,
            &format!("?a a v:ActiveSite . {RANGE}"),
            tally.active_lengths,
        );
        if night > 0 {
            let tonight = format!("?a v:revisedIn {night}");
            add("annotations that came or changed tonight", COUNT, &tonight, tally.revised);
            add("their lengths", LENGTHS, &format!("{tonight} . {RANGE}"), tally.revised_lengths);
        }
        list
    }

    fn tally(&self, night: u32, part: Part) -> Tally {
        let mut tally = Tally::default();
        let parent = |&term: &u64| self.parent(self.of_term(term, Kind::Term, 0, night));
        self.for_each_piece(night, part, |piece, triples| match piece.kind {
            Kind::Type => tally.proteins += 1,
            Kind::SameAs => {
                // A protein that has gone is still a name of the one that links to it.
                tally.proteins += u64::from(self.birth_if_alive(piece.owner - 1, night).is_none());
                let earlier = (0..=piece.owner).rev().take_while(|&protein| self.is_linked(protein, night));
                tally.equal_pairs += 2 * earlier.count() as u64;
            }
            Kind::Term => tally.terms += 1,
            Kind::Name => tally.names += 1,
            Kind::Annotation => {
                for site in &triples.sites {
                    let is_revised = u64::from(piece.revised == u64::from(night));
                    tally.annotations += 1;
                    tally.positions += 1 + u64::from(site.length > 0);
                    tally.active_lengths += u64::from(site.is_active) * site.length;
                    tally.never_revised += u64::from(piece.revised == 0);
                    tally.revised += is_revised;
                    tally.revised_lengths += is_revised * site.length;
                }
                for &(_, predicate, object) in &triples.all {
                    tally.evidence += u64::from(predicate == iri!(v:evidence));
                    if let (Node::Term(term), TYPE) = (object, predicate) {
                        for above in successors(Some(term), parent) {
                            COUNTED_TERMS
                                .binary_search(&above)
                                .into_iter()
                                .for_each(|at| tally.instances[at] += 1);
                        }
                    }
                }
            }
            Kind::Citation if triples.nested > 0 => {
                tally.citations += 1;
                tally.cells += triples.nested - 1;
            }
            Kind::Cycle => {
                tally.steps += triples.nested;
                tally.pairs_of_steps += triples.nested * triples.nested;
            }
            _ => {}
        });
        tally
    }
}
