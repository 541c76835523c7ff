//! What `owl-rl` needs in order to have work: samples and their donors, with chains, intersections, a key and a few
//! contradictions. They come on top of the graph, and change none of its other triples or answers.

use std::ops::Range;

use crate::plan::kind::Kind;
use crate::plan::{Graph, Series};
use crate::rng::Rng;
use crate::term::Namespace::{self, Accession, Serial};
use crate::term::{Lines, Name, TYPE};

const SAMPLE: Namespace = Accession("https://data.verdant.example/biobank/sample/");
const DONOR: Namespace = Accession("https://data.verdant.example/biobank/registration/");
const SITE: Namespace = Serial("https://data.verdant.example/biobank/site/");
const NETWORK: Namespace = Serial("https://data.verdant.example/biobank/network/");
const SITES: u64 = 32;
const NETWORKS: u64 = 4;
/// One of the key's two properties is shared by very many.
const COUNTRIES: u64 = 8;
/// A purpose for [`Rng`] that no [`Kind`] has.
const RNG_PURPOSE: u64 = 1000;

const SAMPLE_TRIPLES: u64 = 9;
/// The first few samples of each night are fixed in formalin, though they are frozen or fresh.
const CONTRADICTORY_MAX: u64 = 3;

/// Subject, predicate, and the members of the list.
const AXIOMS: [(&str, &str, &[&str]); 7] = [
    (iri!(v:collectedAt), iri!(owl:propertyChainAxiom), &[iri!(v:drawnFrom), iri!(v:enrolledAt)]),
    (
        iri!(v:sharedWith),
        iri!(owl:propertyChainAxiom),
        &[iri!(v:drawnFrom), iri!(v:enrolledAt), iri!(v:inNetwork)],
    ),
    (iri!(v:informsOn), iri!(owl:propertyChainAxiom), &[iri!(v:measures), iri!(v:encodedBy)]),
    (iri!(v:FrozenSample), iri!(owl:intersectionOf), &[iri!(v:Sample), iri!(v:Frozen)]),
    (iri!(v:UsableSample), iri!(owl:intersectionOf), &[iri!(v:Sample), iri!(v:Frozen), iri!(v:Consented)]),
    (iri!(v:Donor), iri!(owl:hasKey), &[iri!(v:country), iri!(v:donorNumber)]),
    (iri!(v:storageStates), iri!(owl:members), &[iri!(v:Frozen), iri!(v:Fresh), iri!(v:Fixed)]),
];

pub fn contradictory(samples: Series, night: u32) -> Range<u64> {
    let Range { start, end } = samples.of(night);
    start..end.min(start + CONTRADICTORY_MAX)
}

pub fn triples(samples: Series, night: u32) -> u64 {
    let lists: usize = AXIOMS.iter().map(|(.., members)| 1 + 2 * members.len()).sum();
    let schema = if night == 0 { lists as u64 + 2 + SITES } else { 0 };
    schema + samples.count(night) * SAMPLE_TRIPLES + contradictory(samples, night).count() as u64
}

pub fn sample(graph: &Graph, index: u64) -> Name {
    SAMPLE.name(graph.seed, index)
}

/// The name under which the donor of a sample was registered.
pub fn donor(graph: &Graph, index: u64) -> Name {
    DONOR.name(graph.seed, index)
}

/// Every tenth registration is of someone who was registered before: 9 and 19 are 0, 29 and 39 are 10, and so on.
fn first_registration(index: u64) -> u64 {
    if index % 10 == 9 { index / 20 * 10 } else { index }
}

pub fn write_schema(graph: &Graph, out: &mut Lines) {
    for (axiom, (subject, predicate, members)) in (0..).zip(AXIOMS) {
        let cell = |position: u64| ("_:list", axiom * 10 + position, "");
        out.add(subject, predicate, cell(0));
        for (position, &member) in (0..).zip(members) {
            out.add(cell(position), iri!(rdf:first), member);
            if position + 1 < members.len() as u64 {
                out.add(cell(position), iri!(rdf:rest), cell(position + 1));
            } else {
                out.add(cell(position), iri!(rdf:rest), iri!(rdf:nil));
            }
        }
    }
    out.add(iri!(v:storageStates), TYPE, iri!(owl:AllDisjointClasses));
    out.add(donor(graph, 9), iri!(owl:differentFrom), donor(graph, 0));
    for site in 0..SITES {
        out.add(SITE.name(graph.seed, site), iri!(v:inNetwork), NETWORK.name(graph.seed, site % NETWORKS));
    }
}

pub fn write(graph: &Graph, samples: Series, night: u32, index: u64, out: &mut Lines) {
    let (sample, donor, person) = (sample(graph, index), donor(graph, index), first_registration(index));
    let protein = Rng::new(graph.seed, RNG_PURPOSE, index).below(graph.records(Kind::Protein, night).end);
    out.add(sample, TYPE, iri!(v:Sample));
    out.add(sample, TYPE, if index.is_multiple_of(2) { iri!(v:Frozen) } else { iri!(v:Fresh) });
    out.add(sample, TYPE, if index.is_multiple_of(3) { iri!(v:Consented) } else { iri!(v:Withheld) });
    out.add(sample, iri!(v:measures), graph.name(Kind::Protein, protein));
    out.add(sample, iri!(v:drawnFrom), donor);
    out.add(donor, TYPE, iri!(v:Donor));
    out.add(donor, iri!(v:enrolledAt), SITE.name(graph.seed, person % SITES));
    // Each number is used once in every country.
    out.add(donor, iri!(v:country), ("\"country ", person % COUNTRIES, "\""));
    out.add(donor, iri!(v:donorNumber), ("\"", person / COUNTRIES, "\""));
    if contradictory(samples, night).contains(&index) {
        out.add(sample, TYPE, iri!(v:Fixed));
    }
}
