//! A triple as it is sorted and stored.

use std::{fmt, ops::BitOr};

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::Id;

/// The two ways in which a triple is filed. Both sort by predicate first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Order {
    /// The key is the subject, in the subject's partition unless it is a hub.
    BySubject,
    /// The key is the object, in the object's partition unless it is a hub.
    ByObject,
}

/// What is known about a stored triple.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flags(pub(crate) u8);

impl Flags {
    /// How many of the lowest bits of an entry they take.
    pub const BITS: u32 = 5;
    /// A plain inferred triple.
    pub const NONE: Self = Self(0);
    /// A batch holds the triple, in these very terms.
    pub const ASSERTED: Self = Self(1);
    /// The caller's own flag. The store keeps it and can [filter](crate::Reader::requiring) by it, but gives it no meaning.
    pub const MARKED: Self = Self(2);
    /// Both of the triple's entries lie in one partition, because its subject or its object is a hub.
    pub const KEPT: Self = Self(4);
    /// The triple has been deleted, or replaced by one in the terms that represent its cliques. It may come back.
    pub const RETIRED: Self = Self(8);
    /// An older segment has this triple as live, so this entry adds nothing to the count of triples.
    pub const AMENDS: Self = Self(16);

    /// Those of the entry that has this [word](Entry::word).
    #[inline]
    pub fn of_word(word: u64) -> Self {
        Entry(word.into()).flags()
    }

    /// The flags as they are in a word.
    #[inline]
    pub fn bits(self) -> u64 {
        self.0.into()
    }

    /// Whether all of `other` are set.
    #[inline]
    pub fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether a triple with these flags is part of the closure as it is stored, that is, not retired.
    #[inline]
    pub fn is_live(self) -> bool {
        !self.has(Self::RETIRED)
    }

    /// These flags less `other`.
    #[inline]
    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOr for Flags {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Predicate, key, value and flags in one number that sorts in that order.
///
/// An entry gives the whole state of its triple, so the newest one is all that counts.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Pod, Zeroable,
)]
#[repr(transparent)]
pub struct Entry(u128);

impl Entry {
    const VALUE_SHIFT: u32 = Flags::BITS;
    const KEY_SHIFT: u32 = Self::VALUE_SHIFT + Id::BITS;
    const PREDICATE_SHIFT: u32 = Self::KEY_SHIFT + Id::BITS;
    const FLAGS_MASK: u128 = (1 << Flags::BITS) - 1;
    /// Above every entry.
    pub const END: Self = Self(u128::MAX);

    /// An entry without flags.
    #[inline]
    pub const fn new(predicate: Id, key: Id, value: Id) -> Self {
        Self(
            (predicate.bits() as u128) << Self::PREDICATE_SHIFT
                | (key.bits() as u128) << Self::KEY_SHIFT
                | (value.bits() as u128) << Self::VALUE_SHIFT,
        )
    }

    /// The entry that [`Entry::bits`] gave.
    #[inline]
    pub const fn from_bits(bits: u128) -> Self {
        Self(bits)
    }

    /// The entry as a number.
    #[inline]
    pub const fn bits(self) -> u128 {
        self.0
    }

    /// The triple's predicate.
    #[inline]
    pub fn predicate(self) -> Id {
        Id::from_bits((self.0 >> Self::PREDICATE_SHIFT) as u64)
    }

    /// The subject or the object, whichever the order goes by.
    #[inline]
    pub fn key(self) -> Id {
        Id::from_bits((self.0 >> Self::KEY_SHIFT) as u64)
    }

    /// The other of subject and object.
    #[inline]
    pub fn value(self) -> Id {
        Id::from_bits((self.0 >> Self::VALUE_SHIFT) as u64)
    }

    /// What is known about the triple.
    #[inline]
    pub fn flags(self) -> Flags {
        Flags((self.0 & Self::FLAGS_MASK) as u8)
    }

    /// Whether the triple is part of the closure as it is stored, that is, not retired.
    #[inline]
    pub fn is_live(self) -> bool {
        self.flags().is_live()
    }

    /// The entry with `flags` set as well.
    #[inline]
    #[must_use]
    pub fn with(self, flags: Flags) -> Self {
        Self(self.0 | u128::from(flags.0))
    }

    /// The entry with `flags` cleared.
    #[inline]
    #[must_use]
    pub fn without(self, flags: Flags) -> Self {
        Self(self.0 & !u128::from(flags.0))
    }

    /// The entry without flags, which sorts first among those for its triple.
    #[inline]
    #[must_use]
    pub fn bare(self) -> Self {
        Self(self.0 & !Self::FLAGS_MASK)
    }

    /// A quick hash that ignores the flags. It is never stored.
    #[inline]
    pub fn triple_hash(self) -> u64 {
        let (low, high) = (self.bare().0 as u64, (self.0 >> 64) as u64);
        let folded = low.wrapping_add(high.wrapping_mul(0xd6e8_feb8_6659_fd93));
        let product = u128::from(folded ^ folded >> 32) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    }

    /// The entry for the same triple in the other order.
    #[inline]
    #[must_use]
    pub fn flipped(self) -> Self {
        Self::new(self.predicate(), self.value(), self.key()).with(self.flags())
    }

    /// The same entry under another predicate.
    #[inline]
    #[must_use]
    pub fn under(self, predicate: Id) -> Self {
        Self::new(predicate, self.key(), self.value()).with(self.flags())
    }

    /// Subject, predicate and object of an entry that is filed in `order`.
    #[inline]
    pub fn triple(self, order: Order) -> [Id; 3] {
        match order {
            Order::BySubject => [self.key(), self.predicate(), self.value()],
            Order::ByObject => [self.value(), self.predicate(), self.key()],
        }
    }

    /// Merges this entry with a `newer` one for the same triple. The result has the newer state, and amends an older segment
    /// if this one did.
    #[inline]
    pub(crate) fn overridden_by(self, newer: Self) -> Self {
        newer.without(Flags::AMENDS).with(Flags(self.flags().0 & Flags::AMENDS.0))
    }

    /// By how much the entry changes the number of live triples.
    #[inline]
    pub(crate) fn weight(self) -> i64 {
        i64::from(self.is_live()) - i64::from(self.flags().has(Flags::AMENDS))
    }

    /// The least entry of the triples after this one.
    #[inline]
    pub(crate) fn successor(self) -> Self {
        Self((self.0 | Self::FLAGS_MASK).saturating_add(1))
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.predicate(), self.key(), self.value(), self.flags()).fmt(formatter)
    }
}

/// The entries from `start` up to, but without, `end`. Neither bound has flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The least entry inside.
    pub start: Entry,
    /// The least entry beyond.
    pub end: Entry,
}

impl Span {
    /// The facts that only the upper layer concludes, as they are stored.
    pub const UPPER_FACTS: Self = Self::predicates(Id::FIRST_UPPER, Id::BEYOND_UPPER);
    /// Those, and the relations that it keeps for itself.
    pub const UPPER_LAYER: Self = Self::predicates(Id::internal(0), Id::MAX);
    /// Everything else.
    pub const LOWER_LAYER: Self = Self::predicates(Id::MIN, Id::internal(0));
    /// Every triple of the closure, without helper facts and the [`Id::ALIAS_OF`] records.
    pub const FACTS: Self = Self::predicates(Id::MIN, Id::first_of_relation(0));
    /// All that rules read and derive: everything but the [`Id::ALIAS_OF`] records.
    pub const FACTS_AND_HELPERS: Self = Self::predicates(Id::MIN, Id::ALIAS_OF);
    /// Every entry.
    pub const ALL: Self = Self { start: Entry(0), end: Entry::new(Id::MAX, Id::MIN, Id::MIN) };

    /// The facts of one ternary helper relation, whatever their argument.
    #[inline]
    pub const fn helper(relation: u32) -> Self {
        if relation == Id::ASSERTED_RELATION {
            return Self::predicates(Id::FIRST_ASSERTED, Id::ALIAS_OF);
        }
        if relation == Id::UPPER_RELATION {
            return Self::UPPER_FACTS;
        }
        Self::predicates(Id::first_of_relation(relation), Id::first_of_relation(relation + 1))
    }

    const fn predicates(start: Id, end: Id) -> Self {
        Self { start: Entry::new(start, Id::MIN, Id::MIN), end: Entry::new(end, Id::MIN, Id::MIN) }
    }

    /// The entries with this predicate.
    #[inline]
    pub fn predicate(predicate: Id) -> Self {
        Self::keys(predicate, Id::MIN..Id::MAX)
    }

    /// The entries with this predicate and one of these keys.
    #[inline]
    pub fn keys(predicate: Id, keys: std::ops::Range<Id>) -> Self {
        Self {
            start: Entry::new(predicate, keys.start, Id::MIN),
            end: Entry::new(predicate, keys.end, Id::MIN),
        }
    }

    /// The entries with this predicate and key.
    #[inline]
    pub fn key(predicate: Id, key: Id) -> Self {
        Self { start: Entry::new(predicate, key, Id::MIN), end: Entry::new(predicate, key, Id::MAX) }
    }

    /// The entry for one triple.
    #[inline]
    pub fn triple(entry: Entry) -> Self {
        Self { start: entry.bare(), end: entry.successor() }
    }

    /// Whether no entry can be inside.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }
}
