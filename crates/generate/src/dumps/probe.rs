//! Small queries whose answers are the same in all nights up to some last one.

use super::Dumps;
use super::history::{Entry, Kind};
use super::nodes::{Labels, Triples};
use crate::Probe;
use crate::rng::{Rng, scatter};
use crate::term::{LABEL, Lines};

const PURPOSE: u64 = 1 << 55;

impl Dumps {
    /// The query `number` of an endless mix, for nights up to `last_night`. Half of its proteins follow Zipf's law, and
    /// the others are drawn evenly. `None` if no protein stays the same for so long.
    pub fn probe(&self, number: u64, last_night: u32) -> Option<Probe> {
        let (mut rng, all) = (Rng::new(self.seed, PURPOSE, number), self.proteins);
        let kind = [Kind::Checksum, Kind::Taxon, Kind::Name][rng.below(3) as usize];
        let first = if rng.one_in(2) { scatter(rng.zipf(all, 1), all) } else { rng.below(all) };
        let piece = (first..all).chain(0..first).find_map(|protein| {
            let piece =
                |night| self.pieces(Entry::Protein(protein), night).flatten().find(|it| it.kind == kind);
            let has_alias = |night| self.is_linked(protein, night) || self.is_linked(protein + 1, night);
            piece(0).filter(|&it| Some(it) == piece(last_night) && !(0..=last_night).any(has_alias))
        })?;

        let (mut triples, mut lines) = (Triples::default(), Lines::default());
        self.fill(piece, &mut triples);
        triples.spell(self.seed, Labels::Stable(piece), &mut lines);
        let text = lines.text();
        let (protein, _) = text.split_once(' ')?;
        let answer = text.lines().last()?.strip_suffix(" .")?.splitn(3, ' ').last()?.to_owned();
        let (name, pattern) = match kind {
            Kind::Checksum => ("look-up", format!("{} ?x", iri!(v:checksum))),
            Kind::Taxon => (
                "join with an inferred class",
                format!("a {} ; {} ?x", iri!(v:Macromolecule), iri!(v:inTaxon)),
            ),
            _ => ("chain through a nested node", format!("{} [ {LABEL} ?x ]", iri!(v:recommendedName))),
        };
        Some(Probe { name, query: format!("SELECT ?x {{ {protein} {pattern} }}"), answer })
    }
}
