//! What a night contains, worked out from its plan and so at once for any size.
//! The tests hold these same figures against the triples and their closure.

use std::io::{self, Write};

use crate::plan::cascades::LAST_LAYER;
use crate::plan::change::Hard;
use crate::plan::kind::{Kind, SHAPES};
use crate::plan::levels::DEPTH;
use crate::plan::{GIANTS, Graph};
use crate::triples::biology::first_panel;
use crate::triples::hard::{self, GIANT_CLASSES, GiantClass};
use crate::triples::{catalogues, remarks, samples};

impl Graph {
    /// Writes a summary of the hard cases in `night` for a person to read.
    pub fn describe(&self, night: u32, mut out: impl Write) -> io::Result<()> {
        let mut line = |what: &str, figure: u64| writeln!(out, "{figure:>14}  {what}");
        let records = |kind| self.records(kind, night).end - self.records(kind, night).start;
        let compounds = self.records(Kind::Compound, night).end;
        let cascades = self.cascades(night);

        line("triples", self.triples(night))?;
        for shape in &SHAPES {
            line(&format!("  in {:?} records", shape.kind), records(shape.kind) * shape.triples)?;
        }
        line("  in cascades", cascades.triples())?;
        if self.is_real(night) {
            line("  in remarks about old things", self.remarks(night).count() as u64 * remarks::TRIPLES)?;
        }
        if let Some(samples) = self.samples {
            line("  in samples, for owl-rl", samples::triples(samples, night))?;
        }
        if let Some(pairs) = self.catalogue_pairs {
            line("  in catalogues", catalogues::triples(pairs, night))?;
            line(&format!("chains of {} dependent equalities", catalogues::EDITIONS), pairs.count(night))?;
        }
        for GiantClass { kind, .. } in GIANT_CLASSES {
            line(&format!("asserted instances of {kind:?}"), records(kind))?;
        }
        line("triples of the largest panel, a hub subject", first_panel(records(Kind::PanelEntry)))?;
        line(&format!("classes of a hierarchy {DEPTH} deep"), records(Kind::OntologyTerm))?;
        line("aliases in small cliques, at least", 2 * records(Kind::CrossReference) + records(Kind::Doi))?;
        line("giant cliques: chains, stars and shared keys", GIANTS)?;
        line("members of each by this night, before any merge", compounds / GIANTS)?;
        line("cascades", cascades.count)?;
        line("dependent rounds", LAST_LAYER)?;
        let late_steps: u64 = (25..=40).map(|layer| cascades.count * cascades.width(layer)).sum();
        line("new facts in rounds 25 to 40", late_steps * cascades.markers)?;
        line("duplicates of each, rounded down", cascades.edges(40) / cascades.width(40) - 1)?;
        for hard in self.hard_changes(night) {
            match hard {
                Hard::Ontology => {
                    let kind = hard::reclassified(night).kind;
                    let what = format!("instances of {kind:?} get a new class");
                    line(&what, self.records(kind, night).end)?;
                }
                Hard::Merge => {
                    let [left, right] = hard::merged(night);
                    line(
                        &format!("members of giant cliques {left} and {right} become equal"),
                        compounds / GIANTS * 2,
                    )?;
                }
            }
        }
        Ok(())
    }
}
