//! The plan of a graph: how many records each night has, and the loop that writes them.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::ops::Range;

use crate::cascade::{self, Cascades};
use crate::hard::Hard;
use crate::kind::{self, Kind, SHAPES};
use crate::ontology::{self, Levels};
use crate::part::Part;
use crate::record::Record;
use crate::samples::{self, Samples};
use crate::term::{Lines, Name};
use crate::{clique, schema};

/// A night is 1.25% of the base.
pub(crate) const NIGHTS_PER_BASE: u64 = 80;
const WRITE_BYTES: usize = 1 << 16;

/// A base (night 0) and an endless series of nights on top of it.
#[derive(Clone, Debug)]
pub struct Graph {
    pub(crate) seed: u64,
    pub(crate) levels: Levels,
    pub(crate) hard_nights: BTreeSet<(u32, Hard)>,
    pub(crate) samples: Option<Samples>,
    base: Budget,
    nightly: Budget,
}

#[derive(Clone, Debug)]
struct Budget {
    cascades: Cascades,
    records: [u64; SHAPES.len()],
}

impl Graph {
    /// The largest base. Identifiers have room for this and tens of thousands of nights.
    pub const TRIPLES_MAX: u64 = 1_000_000_000_000;

    /// The graph whose base has `triples` triples, and whose nights have an 80th of that each.
    ///
    /// Every hard case has a least size, so a base has no fewer than about 600 triples and a night
    /// no fewer than about 100. [`Self::triples`] is always exact.
    ///
    /// # Panics
    /// Above [`Self::TRIPLES_MAX`].
    pub fn new(triples: u64, seed: u64) -> Self {
        assert!(triples <= Self::TRIPLES_MAX, "too many triples");
        let compounds = clique::GIANTS * clique::giant_members(triples);

        let cascades = Cascades::for_base(triples);
        let rest = triples.saturating_sub(schema::triples() + cascades.triples());
        let records = kind::share_out(rest, |kind| match kind {
            Kind::Compound => compounds,
            Kind::OntologyTerm => ontology::DEPTH + 1,
            _ => 1,
        });
        let base = Budget { cascades, records };

        let triples = triples / NIGHTS_PER_BASE;
        let cascades = Cascades::for_night(triples);
        let rest = triples.saturating_sub(cascades.triples());
        let records = kind::share_out(rest, |kind| match kind {
            Kind::Compound => (compounds / NIGHTS_PER_BASE).max(1),
            _ => 1,
        });
        let nightly = Budget { cascades, records };

        let levels = Levels::new(base.records[Kind::OntologyTerm as usize]);
        Self { seed, levels, hard_nights: BTreeSet::new(), samples: None, base, nightly }
    }

    /// Adds a hard change to the ordinary triples of `night`. No other night changes.
    #[must_use]
    pub fn with_hard_night(mut self, night: u32, hard: Hard) -> Self {
        self.hard_nights.insert((night, hard));
        self
    }

    /// Adds about 4.5% to every night, in triples for the rule set `owl-rl`: chains, intersections, a key and a few
    /// contradictions. The others stay as they are.
    #[must_use]
    pub fn with_owl_rl(mut self) -> Self {
        self.samples = self.samples.or(Some(Samples::for_base(self.triples(0))));
        self
    }

    /// The number of triples in all parts of `night` together.
    pub fn triples(&self, night: u32) -> u64 {
        let budget = self.budget(night);
        let records = SHAPES.iter().zip(budget.records).map(|(shape, n)| n * shape.triples);
        let hard = self.hard_changes(night).map(Hard::triples);
        let schema = if night == 0 { schema::triples() } else { 0 };
        let samples = self.samples.map_or(0, |samples| samples.triples(night));
        schema + samples + budget.cascades.triples() + records.chain(hard).sum::<u64>()
    }

    /// Writes one part of one night as N-Triples, in large pieces that end with a line.
    pub fn write(&self, night: u32, part: Part, mut out: impl Write) -> io::Result<()> {
        let mut lines = Lines::default();
        let mut drain = |lines: &mut Lines, at_bytes| {
            if lines.0.len() >= at_bytes {
                out.write_all(&lines.0)?;
                lines.0.clear();
            }
            io::Result::Ok(())
        };
        if part.is_first() {
            if night == 0 {
                schema::write(&mut lines);
            }
            self.hard_changes(night).for_each(|hard| hard.write(self, night, &mut lines));
        }
        for shape in &SHAPES {
            for index in part.of(self.records(shape.kind, night)) {
                (shape.write)(&mut Record::new(self, shape.kind, night, index), &mut lines);
                drain(&mut lines, WRITE_BYTES)?;
            }
        }
        for index in part.of(0..self.cascades(night).steps()) {
            cascade::write_step(self, night, index, &mut lines);
            drain(&mut lines, WRITE_BYTES)?;
        }
        if let Some(samples) = self.samples {
            if part.is_first() && night == 0 {
                samples::write_schema(self, &mut lines);
            }
            for index in part.of(samples.of(night)) {
                samples::write(self, samples, night, index, &mut lines);
                drain(&mut lines, WRITE_BYTES)?;
            }
        }
        drain(&mut lines, 0)?;
        out.flush()
    }

    /// The numbers of the records of `kind` that arrive in `night`.
    pub(crate) fn records(&self, kind: Kind, night: u32) -> Range<u64> {
        let kind = kind as usize;
        let end = self.base.records[kind] + u64::from(night) * self.nightly.records[kind];
        end - self.budget(night).records[kind]..end
    }

    pub(crate) fn cascades(&self, night: u32) -> &Cascades {
        &self.budget(night).cascades
    }

    pub(crate) fn name(&self, kind: Kind, index: u64) -> Name {
        kind.shape().namespace.name(self.seed, index)
    }

    pub(crate) fn hard_changes(&self, night: u32) -> impl Iterator<Item = Hard> {
        self.hard_nights.iter().filter(move |hard| hard.0 == night).map(|hard| hard.1)
    }

    fn budget(&self, night: u32) -> &Budget {
        if night == 0 { &self.base } else { &self.nightly }
    }
}
