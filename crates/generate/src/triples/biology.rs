//! Genes, proteins, variants, drugs, trials and the biobank's specimens.

use super::university::researcher_id;
use crate::plan::kind::Kind;
use crate::rng::scatter;
use crate::term::Namespace::{self, Serial};
use crate::term::{Accession, HUMAN, LABEL, Lines, TYPE};
use crate::triples::record::Record;

const TAXON: Namespace = Serial("http://purl.proteins.example/taxonomy/1");
/// The largest panel, a hub subject, has one in this many of its night's triples.
const TRIPLES_PER_HUB_ENTRY: u64 = 2_000;

pub fn gene(record: &mut Record, out: &mut Lines) {
    let gene = record.name();
    let position = record.rng.below(250_000_000);
    out.add(gene, TYPE, iri!(v:Gene));
    out.add(gene, LABEL, record.phrase(2));
    out.add(gene, iri!(v:position), ("\"", position, ("\"", "^^", iri!(xsd:integer))));
    out.add(gene, iri!(v:interactsWith), record.popular(Kind::Gene, 1));
}

pub fn protein(record: &mut Record, out: &mut Lines) {
    let protein = record.name();
    let status = if record.rng.one_in(8) { iri!(v:Reviewed) } else { iri!(v:Unreviewed) };
    out.add(protein, TYPE, iri!(v:Protein));
    out.add(protein, TYPE, status);
    out.add(protein, LABEL, record.phrase(4));
    out.add(protein, iri!(v:encodedBy), record.any(Kind::Gene));
    if record.rng.one_in(3) {
        out.add(protein, iri!(v:inTaxon), HUMAN);
    } else {
        let taxon = record.rng.zipf(record.tonight(Kind::Gene).end.div_ceil(10), 1);
        out.add(protein, iri!(v:inTaxon), TAXON.name(record.graph.seed, taxon));
    }
}

pub fn variant(record: &mut Record, out: &mut Lines) {
    let variant = record.name();
    let changes = [iri!(v:Substitution), iri!(v:Deletion), iri!(v:Insertion)];
    let effects = [iri!(v:Intronic), iri!(v:Synonymous), iri!(v:Missense), iri!(v:StopGained)];
    out.add(variant, TYPE, iri!(v:Variant));
    out.add(variant, TYPE, record.rng.choose(&changes));
    out.add(variant, TYPE, record.rng.choose(&effects));
    out.add(variant, iri!(v:locatedIn), record.popular(Kind::Gene, 1));
}

pub fn specimen(record: &mut Record, out: &mut Lines) {
    let specimen = record.name();
    let materials = [iri!(v:Blood), iri!(v:Plasma), iri!(v:Saliva), iri!(v:Biopsy)];
    out.add(specimen, TYPE, iri!(v:Specimen));
    out.add(specimen, TYPE, record.rng.choose(&materials));
    out.add(specimen, iri!(v:collectedFor), record.popular(Kind::Trial, 1));
}

pub fn drug(record: &mut Record, out: &mut Lines) {
    let drug = record.name();
    // Every fourth drug is the one before it under another name.
    let structure = record.index - u64::from(record.index % 4 == 1);
    let structure = Accession { index: structure, key: record.graph.seed };
    out.add(drug, TYPE, iri!(old:Medicine));
    out.add(drug, LABEL, record.proper_name());
    out.add(drug, iri!(rdfs:comment), record.phrase(60));
    out.add(drug, iri!(v:structureKey), ("\"", structure, "-DRUGFORMSA-N\""));
    out.add(drug, iri!(v:targets), record.popular(Kind::Protein, 1));
    out.add(drug, iri!(v:hasIngredient), record.any(Kind::Compound));
}

pub fn trial(record: &mut Record, out: &mut Lines) {
    let trial = record.name();
    let arms = ("_:arms", record.index, "");
    // Known only by a key, which makes this blank node equal to a professor.
    let investigator = ("_:investigator", record.index, "");
    let professor = record.any_index(Kind::Professor);
    let phases = [iri!(v:PhaseOneTrial), iri!(v:PhaseTwoTrial), iri!(v:PhaseThreeTrial)];
    out.add(trial, TYPE, record.rng.choose(&phases));
    out.add(trial, iri!(v:title), record.phrase(16));
    out.add(trial, iri!(v:sponsor), record.popular(Kind::Department, 1));
    out.add(trial, iri!(v:investigator), investigator);
    out.add(investigator, iri!(v:researcherId), researcher_id(record.graph.seed, professor));
    out.add(trial, iri!(v:arms), arms);
    out.add(arms, TYPE, iri!(rdf:Seq));
    out.add(arms, iri!(rdf:_1), record.popular(Kind::Drug, 1));
    out.add(arms, iri!(rdf:_2), record.any(Kind::Drug));
}

/// One variant on a genotyping panel. Panels are the hub subjects, and their sizes follow Zipf's
/// law: the entries fall into equal bands, and each band's panels are half the size of the last's.
pub fn panel_entry(record: &mut Record, out: &mut Lines) {
    let (place, entries) = record.place();
    let largest = first_panel(entries);
    let band_entries = entries.div_ceil(u64::from(largest.ilog2().max(1)));
    let size = largest >> (place / band_entries);
    let first_entry = record.index - place % band_entries % size;
    // Consecutive entries get different variants, as a panel is far smaller than their number.
    let variants = record.tonight(Kind::Variant).end;
    let variant = record.graph.name(Kind::Variant, scatter(record.index % variants, variants));
    out.add(record.graph.name(Kind::PanelEntry, first_entry), iri!(v:assays), variant);
}

/// The size of the first panel of a night that has `entries` in all. None is larger.
pub fn first_panel(entries: u64) -> u64 {
    let triples = entries * 10_000 / Kind::PanelEntry.shape().frequency;
    (triples / TRIPLES_PER_HUB_ENTRY).max(2).min(entries)
}
