//! Answers about equal terms.

use super::list::List;
use crate::plan::GIANTS;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::term::{SAME_AS, TYPE};
use crate::triples::clique::{self, CliqueShape, SHAPES, compound_of};
use crate::triples::hard;
use crate::triples::record::Record;

impl List<'_> {
    pub fn giant_cliques(&mut self) {
        let clique_of = self.cliques_of_compounds();
        let (graph, newest) = (self.graph, clique_of.len() as u64 - 1);
        let name = |compound| graph.name(Kind::Compound, compound);
        let equals = |compound: u64| {
            let members = clique_of.iter().filter(|&&clique| clique == clique_of[compound as usize]).count();
            // A term that is equal to no other is not the same as itself either.
            if members == 1 { 0 } else { members as u64 }
        };
        for giant in 0..GIANTS {
            let second = GIANTS + giant;
            self.count(
                format!("members of giant clique {giant}"),
                (name(second), SAME_AS, "?x"),
                equals(second),
            );
        }
        let oldest = newest % GIANTS;
        let holds = clique_of[newest as usize] == clique_of[oldest as usize];
        self.ask(
            "the newest member of a giant clique equals the oldest".into(),
            (name(newest), SAME_AS, name(oldest)),
            holds,
        );
        for late in (newest + 1 - GIANTS..=newest).filter(|_| !self.deleted.is_empty()) {
            let what = format!("members that stay with the newest of giant clique {}", late % GIANTS);
            self.count(what, (name(late), SAME_AS, "?x"), equals(late));
        }
    }

    /// A number for each compound, which is the same for those that are equal.
    fn cliques_of_compounds(&self) -> Vec<u64> {
        let compounds = self.total(Kind::Compound);
        let mut is_bonded = vec![false; compounds as usize];
        for record in Record::all(self.graph, Kind::Compound, self.last_night) {
            is_bonded[compound_of(&record) as usize] = !self.deleted.has(Kind::Compound, record.index, 0);
        }
        // A bond leads to an earlier compound, or to a key.
        let mut clique_of = Vec::new();
        for (compound, is_bonded) in (0..).zip(is_bonded) {
            clique_of.push(match SHAPES[(compound % GIANTS) as usize] {
                CliqueShape::Chain(_) if is_bonded && compound >= GIANTS => {
                    clique_of[(compound - GIANTS) as usize]
                }
                CliqueShape::Star(_) if is_bonded => compound % GIANTS,
                CliqueShape::Key(_) if is_bonded => compounds + compound % GIANTS,
                _ => compound,
            });
        }
        for night in self.hard_nights(Hard::Merge) {
            let [kept, gone] =
                hard::merged(night).map(|giant| clique_of[(hard::MERGED_POSITION * GIANTS + giant) as usize]);
            clique_of.iter_mut().filter(|clique| **clique == gone).for_each(|clique| *clique = kept);
        }
        clique_of
    }

    pub fn small_clique(&mut self, night: u32) {
        let (graph, deleted) = (self.graph, self.deleted);
        let links = |night| {
            graph.records(Kind::CrossReference, night).map(move |entry| {
                let mut record = Record::new(graph, Kind::CrossReference, night, entry);
                (clique::cross_referenced_protein(&mut record), entry)
            })
        };
        // The night's link to the oldest protein, which is likely to be the base's.
        let (protein, entry) = links(night).min().expect("every night has a cross-reference");
        let is_linked = |entry| !deleted.has(Kind::CrossReference, entry, 0);
        let aliases =
            (0..=self.last_night).flat_map(links).filter(|link| link.0 == protein && is_linked(link.1));
        let names = if is_linked(entry) { 1 + aliases.count() as u64 } else { 0 };
        let name = |what| format!("night {night}, a cross-reference: {what}");
        let (alias, gene) = (graph.name(Kind::CrossReference, entry), clique::foreign_gene(graph, entry));
        self.count(name("names of its protein"), (alias, SAME_AS, "?x"), names);
        if !deleted.is_random() {
            self.ask(name("its gene equals a known one"), (gene, TYPE, iri!(v:Gene)), true);
            let taxon = ("?x . ?x a", " ", iri!(v:Taxon));
            self.count(name("it has its protein's taxon"), (alias, iri!(v:inTaxon), taxon), 1);
        }
    }
}
