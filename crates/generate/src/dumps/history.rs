//! Which entries and pieces a night has, and in which version, without going through the nights before it.
//!
//! What recurs has a period, and a phase that is drawn for each piece. The periods make a night bring 1.25% and take
//! 0.6%. As the graph grows the first share falls, to 1% in night 100.

use super::Dumps;
use crate::rng::Rng;

const PURPOSE: u64 = 1 << 53;
/// Each night has one new protein for so many of night 0.
const BIRTH_PROTEINS: u64 = 200;
/// A protein goes within so many nights.
const LIFE_NIGHTS: u64 = 500;
/// A late piece comes within so many nights of its protein.
const LATE_NIGHTS: u64 = 128;
/// A piece gives way to another once in so many nights.
const REPLACED_NIGHTS: u64 = 270;
/// A value within a structure changes once in so many nights.
const EDITED_NIGHTS: u64 = 250;
/// A term moves once in so many of the ontology's releases, and each release adds one term for so many.
const MOVED_RELEASES: u64 = 100;
/// Whether a protein is the same as the one before is decided anew once in so many nights of merges.
const RELINKED_MERGES: u64 = 10;
/// Only within each so many proteins can any be the same.
const CLIQUE_MAX: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Axioms,
    Term(u64),
    Protein(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Axioms,
    Term,
    Restriction,
    Type,
    Checksum,
    Taxon,
    Function,
    CrossReference,
    Interaction,
    SameAs,
    Name,
    Annotation,
    Citation,
    Cycle,
}

/// The slots from [`FIRST_LATE_SLOT`] on are empty when a protein comes.
const PROTEIN_SLOTS: [Kind; 16] = {
    use Kind::*;
    [
        Type,
        Checksum,
        Taxon,
        Function,
        CrossReference,
        CrossReference,
        Interaction,
        SameAs,
        Name,
        Annotation,
        Annotation,
        Citation,
        Cycle,
        CrossReference,
        Annotation,
        Citation,
    ]
};
const FIRST_LATE_SLOT: u64 = 13;
pub const SLOTS: u64 = PROTEIN_SLOTS.len() as u64;

/// All that decides the triples of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub kind: Kind,
    /// The number of its protein or term.
    pub owner: u64,
    pub slot: u64,
    /// How many pieces were in this slot before.
    pub version: u64,
    /// The night in which the piece came, or in which a value within it last changed.
    pub revised: u64,
}

/// The releases of the ontology up to `night`. They come in nights 5, 15 and so on.
pub fn releases(night: u32) -> u64 {
    (u64::from(night) + 5) / 10
}

/// How often something with this period has happened by `now`, and when it last did, or 0.
fn recurrence(rng: &mut Rng, period: u64, now: u64) -> (u64, u64) {
    let shifted = now + rng.below(period);
    (shifted / period, now.saturating_sub(shifted % period))
}

impl Dumps {
    pub(super) fn entry_count(&self, night: u32) -> u64 {
        1 + self.terms_in(night) + self.proteins_until(night)
    }

    pub(super) fn entry(&self, number: u64, night: u32) -> Entry {
        match (number.checked_sub(1), self.terms_in(night)) {
            (None, _) => Entry::Axioms,
            (Some(term), terms) if term < terms => Entry::Term(term),
            (Some(protein), terms) => Entry::Protein(protein - terms),
        }
    }

    /// What is in each slot of `entry`.
    pub(super) fn pieces(&self, entry: Entry, night: u32) -> impl Iterator<Item = Option<Piece>> {
        let (slots, born): (&[Kind], _) = match entry {
            Entry::Axioms => (&[Kind::Axioms], None),
            Entry::Term(_) => (&[Kind::Term, Kind::Restriction], None),
            Entry::Protein(protein) => (&PROTEIN_SLOTS, self.birth_if_alive(protein, night)),
        };
        (0..).zip(slots).map(move |(slot, &kind)| match entry {
            Entry::Axioms => Some(Piece { kind, owner: 0, slot, version: releases(night), revised: 0 }),
            Entry::Term(term) => (term < self.terms_in(night)).then(|| self.of_term(term, kind, slot, night)),
            Entry::Protein(protein) => self.of_protein(protein, kind, slot, born?, night),
        })
    }

    pub(super) fn terms_in(&self, night: u32) -> u64 {
        self.terms + releases(night) * self.terms.div_ceil(MOVED_RELEASES)
    }

    pub(super) fn of_term(&self, owner: u64, kind: Kind, slot: u64, night: u32) -> Piece {
        let mut rng = Rng::new(self.seed, PURPOSE + 1, owner * SLOTS + slot);
        Piece {
            kind,
            owner,
            slot,
            version: recurrence(&mut rng, MOVED_RELEASES, releases(night)).0,
            revised: 0,
        }
    }

    /// The night in which `protein` came, if `night` has it.
    pub(super) fn birth_if_alive(&self, protein: u64, night: u32) -> Option<u64> {
        let born = (protein + 1)
            .saturating_sub(self.proteins)
            .saturating_mul(BIRTH_PROTEINS)
            .div_ceil(self.proteins);
        let last = born + Rng::new(self.seed, PURPOSE + 2, protein).below(LIFE_NIGHTS);
        (born..=last).contains(&night.into()).then_some(born)
    }

    /// Whether `night` says that `protein` is the same as the one before. Nights 10, 20 and so on merge and split.
    pub(super) fn is_linked(&self, protein: u64, night: u32) -> bool {
        let mut rng = Rng::new(self.seed, PURPOSE + 3, protein);
        let (version, _) = recurrence(&mut rng, RELINKED_MERGES, u64::from(night / 10));
        !protein.is_multiple_of(CLIQUE_MAX)
            && Rng::new(rng.next_u64(), 0, version).one_in(16)
            && self.birth_if_alive(protein, night).is_some()
    }

    /// All that any night up to this one has had.
    fn proteins_until(&self, night: u32) -> u64 {
        self.proteins + self.proteins * u64::from(night) / BIRTH_PROTEINS
    }

    fn of_protein(&self, owner: u64, kind: Kind, slot: u64, born: u64, night: u32) -> Option<Piece> {
        let first = Piece { kind, owner, slot, version: 0, revised: 0 };
        let (mut rng, now) = (Rng::new(self.seed, PURPOSE, owner * SLOTS + slot), u64::from(night));
        let came = born + if slot < FIRST_LATE_SLOT { 0 } else { 1 + rng.below(LATE_NIGHTS) };
        let (version, replaced) = recurrence(&mut rng, REPLACED_NIGHTS, now);
        match kind {
            _ if now < came => None,
            Kind::Type => Some(first),
            Kind::SameAs => self.is_linked(owner, night).then_some(first),
            Kind::Annotation | Kind::Citation | Kind::Cycle => {
                let (_, edited) = recurrence(&mut rng, EDITED_NIGHTS, now);
                Some(Piece { version, revised: came.max(replaced).max(edited), ..first })
            }
            _ => Some(Piece { version, ..first }),
        }
    }
}
