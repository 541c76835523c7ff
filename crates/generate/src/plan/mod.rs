//! The plan of a graph: how many records of each kind each night has. Nothing here writes a triple.

pub mod cascades;
pub mod change;
pub mod kind;
pub mod levels;

use std::collections::BTreeSet;
use std::ops::Range;

use self::cascades::{Cascades, Flood};
use self::change::{Deletion, Hard, Release};
use self::kind::{Kind, SHAPES};
use self::levels::Levels;
use crate::schema;
use crate::term::Name;
use crate::triples::remarks;

/// A night is 1.25% of the base.
const NIGHTS_PER_BASE: u64 = 80;
/// The number of giant cliques. Compound `n` is in clique `n % GIANTS`.
pub const GIANTS: u64 = 6;
/// A base has one sample for so many of its ordinary triples, and no fewer than `SAMPLES_MIN`.
const TRIPLES_PER_SAMPLE: u64 = 200;
const SAMPLES_MIN: u64 = 20;
/// The same for pairs of catalogues, each of which gives one chain of dependent equalities.
const TRIPLES_PER_CATALOGUE_PAIR: u64 = 1_000;

/// A base (night 0) and an endless series of nights on top of it.
#[derive(Clone, Debug)]
pub struct Graph {
    pub(crate) seed: u64,
    pub(crate) levels: Levels,
    pub(crate) hard_nights: BTreeSet<(u32, Hard)>,
    pub(crate) deletions: BTreeSet<(u32, Deletion)>,
    pub(crate) release: Option<Release>,
    pub(crate) samples: Option<Series>,
    pub(crate) catalogue_pairs: Option<Series>,
    /// The remarks of each night, if nights are real.
    pub(crate) nightly_remarks: Option<u64>,
    /// The triples that the base was asked to have.
    size: u64,
    flood: Flood,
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
        Self::plan(triples, seed, Flood::SIXTEEN_CLASSES, None)
    }

    fn plan(size: u64, seed: u64, flood: Flood, nightly_remarks: Option<u64>) -> Self {
        let compounds = GIANTS * giant_members(size);

        let cascades = Cascades::for_base(size, flood);
        let rest = size.saturating_sub(schema_triples() + cascades.triples());
        let records = kind::share_out(rest, |kind| match kind {
            Kind::Compound => compounds,
            Kind::OntologyTerm => levels::DEPTH + 1,
            _ => 1,
        });
        let base = Budget { cascades, records };

        let triples =
            (size / NIGHTS_PER_BASE).saturating_sub(nightly_remarks.unwrap_or(0) * remarks::TRIPLES);
        let cascades = Cascades::for_night(triples, flood);
        let rest = triples.saturating_sub(cascades.triples());
        let records = kind::share_out(rest, |kind| match kind {
            Kind::Compound => (compounds / NIGHTS_PER_BASE).max(1),
            _ => 1,
        });
        let nightly = Budget { cascades, records };

        let levels = Levels::new(base.records[Kind::OntologyTerm as usize]);
        Self {
            seed,
            levels,
            hard_nights: BTreeSet::new(),
            deletions: BTreeSet::new(),
            release: None,
            samples: None,
            catalogue_pairs: None,
            nightly_remarks,
            size,
            flood,
            base,
            nightly,
        }
    }

    /// The seed that it was made with.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Adds a hard change to the ordinary triples of `night`. No other night changes.
    #[must_use]
    pub fn with_hard_night(mut self, night: u32, hard: Hard) -> Self {
        self.hard_nights.insert((night, hard));
        self
    }

    /// Has `night` also delete something, by the patch that [`Self::write_deletions`] writes.
    #[must_use]
    pub fn with_deletion(mut self, night: u32, deletion: Deletion) -> Self {
        self.deletions.insert((night, deletion));
        self
    }

    /// Whether `night` has a patch.
    pub fn deletes_in(&self, night: u32) -> bool {
        self.is_real(night) || self.deletions.iter().any(|deletion| deletion.0 == night)
    }

    /// Adds a source that links into the base, as [`Self::write_release`] writes it. It belongs to no night.
    #[must_use]
    pub fn with_release(self, release: Release) -> Self {
        Self { release: Some(release), ..self }
    }

    /// Adds about 4.5% to every night, in triples for the rule set `owl-rl`: chains, intersections, a key and a few
    /// contradictions. The others stay as they are.
    #[must_use]
    pub fn with_owl_rl(mut self) -> Self {
        self.samples = Some(Series::new((self.ordinary_triples(0) / TRIPLES_PER_SAMPLE).max(SAMPLES_MIN)));
        self
    }

    /// Adds about 10% to every night, in chains of 50 equalities of which each follows only from the one before.
    /// The other triples stay as they are.
    #[must_use]
    pub fn with_dependent_equalities(mut self) -> Self {
        let base = (self.ordinary_triples(0) / TRIPLES_PER_CATALOGUE_PAIR).max(1);
        self.catalogue_pairs = Some(Series::new(base));
        self
    }

    /// Makes half of every night the edges of cascades that carry one class each, instead of an eighth that carry 16.
    /// No duplicate then shares its work with another. The size stays, so there are fewer records of all kinds.
    #[must_use]
    pub fn with_one_class_flood(self) -> Self {
        Self { flood: Flood::ONE_CLASS, ..self }.planned_again()
    }

    /// Makes half of every night remarks about things all over the base, with hashes, UUIDs and free text. A night's lines
    /// come in no order, and its patch deletes an 800th of the base. The base and the size of a night stay as they are.
    #[must_use]
    pub fn with_real_nights(self) -> Self {
        let remarks = (self.size / NIGHTS_PER_BASE / 2 / remarks::TRIPLES).max(1);
        Self { nightly_remarks: Some(remarks), ..self }.planned_again()
    }

    fn planned_again(self) -> Self {
        let Self { levels, base, nightly, .. } =
            Self::plan(self.size, self.seed, self.flood, self.nightly_remarks);
        Self { levels, base, nightly, ..self }
    }

    pub(crate) fn is_real(&self, night: u32) -> bool {
        night > 0 && self.nightly_remarks.is_some()
    }

    /// The numbers of the remarks that arrive in `night`.
    pub(crate) fn remarks(&self, night: u32) -> Range<u64> {
        let nightly = self.nightly_remarks.unwrap_or(0);
        u64::from(night.saturating_sub(1)) * nightly..u64::from(night) * nightly
    }

    /// The triples of `night` without those that options add.
    pub(crate) fn ordinary_triples(&self, night: u32) -> u64 {
        let budget = self.budget(night);
        let records: u64 = SHAPES.iter().zip(budget.records).map(|(shape, n)| n * shape.triples).sum();
        records + budget.cascades.triples() + if night == 0 { schema_triples() } else { 0 }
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

fn schema_triples() -> u64 {
    schema::triples() + cascades::SCHEMA_TRIPLES
}

/// The members of each giant clique in a base of `triples`.
fn giant_members(triples: u64) -> u64 {
    match triples {
        // Short of 100, to leave the nights room to add some.
        ..1_000_000 => (triples / 1_000).clamp(4, 64),
        _ => (triples / 400).min(50_000),
    }
}

/// Things that an option adds to the base and to every night, numbered from the base on.
#[derive(Clone, Copy, Debug)]
pub struct Series {
    base: u64,
    nightly: u64,
}

impl Series {
    fn new(base: u64) -> Self {
        Self { base, nightly: (base / NIGHTS_PER_BASE).max(1) }
    }

    /// How many arrive in `night`.
    pub fn count(self, night: u32) -> u64 {
        if night == 0 { self.base } else { self.nightly }
    }

    /// The numbers of those that arrive in `night`.
    pub fn of(self, night: u32) -> Range<u64> {
        let end = self.base + u64::from(night) * self.nightly;
        end - self.count(night)..end
    }
}
