//! How terms are numbered, and where their triples lie.

use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;

use crate::PartitionFull;

const PARTITION_BITS: u32 = 12;
const SEQUENCE_BITS: u32 = 27;
/// How many terms a partition can have.
pub const TERMS_MAX: u32 = 1 << SEQUENCE_BITS;
const KIND_SHIFT: u32 = PARTITION_BITS + SEQUENCE_BITS;
/// A predicate that is no term has its top bit set, then two bits for a relation, then the argument.
const RELATION_SHIFT: u32 = KIND_SHIFT - 1;
/// An argument is an id less the top bit of its kind, and with only so many bits for its partition.
const ARGUMENT_PARTITION_BITS: u32 = PARTITION_BITS - 2;
/// The relation that stands for all the binary helper relations and for [`Id::ALIAS_OF`].
const BINARY: u32 = 3;
/// The upper layer and `tessera:asserted` each need a predicate for every IRI, and have fewer bits for it than an id. So an IRI
/// from this sequence number on gives up some bits of its partition, which only the very largest closures use.
const LATE_SEQUENCE: u64 = 1 << 24;
const LATE_PARTITION_BITS: u32 = 9;

/// The most partitions that a closure can have.
pub const PARTITIONS_MAX: usize = 1 << PARTITION_BITS;

/// Names a term within one closure: its kind, its place in its partition's dictionary, and that partition.
///
/// It has 41 bits so that three ids and some flags fit one `u128`. IRIs sort before blank nodes, and
/// those before literals.
///
/// No literal is a predicate, so as predicates the upper ids are free for what is no term: the helper relations of
/// rules, then [`Id::ALIAS_OF`], and last what belongs to the upper layer of rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(u64);

impl Id {
    /// The width of an id.
    pub const BITS: u32 = KIND_SHIFT + 2;
    /// Below or equal to every id.
    pub const MIN: Self = Self(0);
    /// Above every id.
    pub const MAX: Self = Self((1 << Self::BITS) - 1);
    /// The graph that has no IRI. It is no term, so it has no text.
    pub const UNNAMED_GRAPH: Self = Self::MAX;
    /// The predicate of `member ALIAS_OF representative`, which records a clique. It is no term, so it has
    /// no text and no kind. Each member but the representative has exactly one such live triple.
    pub const ALIAS_OF: Self = Self(Self::first_of_relation(BINARY).0 | 1 << (RELATION_SHIFT - 1));

    /// The number of the ternary helper relation that repeats the asserted triples. It has ids of its own, after those
    /// of the binary relations, so it fits whatever the number of partitions.
    pub const ASSERTED_RELATION: u32 = 1 << 31;
    pub(crate) const FIRST_ASSERTED: Self = Self(Self::helper(u32::MAX).0 + 1);

    /// The number of the ternary relation that has the facts which only the upper layer concludes.
    pub const UPPER_RELATION: u32 = Self::ASSERTED_RELATION + 1;
    pub(crate) const FIRST_UPPER: Self = Self(Self::ALIAS_OF.0 + (1 << 24));
    /// What [`Id::upper`] makes of a term that is no IRI, or is beyond the first 2²⁴ terms of a partition beyond the first 512.
    /// Nothing is stored under it.
    pub const BEYOND_UPPER: Self = Self(Self::MAX.0 - 1);

    /// The predicate of a relation that the upper layer keeps for itself. Its subjects may be literals.
    pub const fn internal(relation: u32) -> Self {
        assert!(Self::ALIAS_OF.0 + 1 + (relation as u64) < Self::FIRST_UPPER.0);
        Self(Self::ALIAS_OF.0 + 1 + relation as u64)
    }

    /// The predicate under which the upper layer's facts with this one are stored, out of the sight of all other rules.
    #[inline]
    pub fn upper(self) -> Self {
        self.narrowed().map_or(Self::BEYOND_UPPER, |number| Self(Self::FIRST_UPPER.0 + number))
    }

    /// The least [`Id::upper`] of this id and all later ones.
    #[inline]
    pub(crate) fn upper_onwards(self) -> Self {
        let next_sequence = Self((self.0 | (PARTITIONS_MAX as u64 - 1)) + 1);
        self.upper().min(next_sequence.upper())
    }

    /// A number below 2³⁷ − 2³³ for this IRI, if there is one. They keep their order.
    #[inline]
    fn narrowed(self) -> Option<u64> {
        let Some(late) = (self.0 >> PARTITION_BITS).checked_sub(LATE_SEQUENCE) else { return Some(self.0) };
        let partition = self.partition() as u64;
        (self.kind() == Kind::Iri && partition < 1 << LATE_PARTITION_BITS)
            .then_some((LATE_SEQUENCE << PARTITION_BITS) + (late << LATE_PARTITION_BITS | partition))
    }

    /// The inverse of [`Id::narrowed`].
    #[inline]
    fn widened(number: u64) -> Self {
        let Some(late) = number.checked_sub(LATE_SEQUENCE << PARTITION_BITS) else { return Self(number) };
        let sequence = LATE_SEQUENCE + (late >> LATE_PARTITION_BITS);
        Self(sequence << PARTITION_BITS | (late % (1 << LATE_PARTITION_BITS)))
    }

    /// The predicate that [`Id::upper`] made this one of, if it did.
    #[inline]
    pub fn beneath(self) -> Option<Self> {
        self.0.checked_sub(Self::FIRST_UPPER.0).map(Self::widened)
    }

    /// Whether the triples of this predicate are decided on by their subject's owner, even if the subject is a hub.
    #[inline]
    pub(crate) fn stays_with_subject(self) -> bool {
        (Self::ALIAS_OF..Self::FIRST_UPPER).contains(&self)
    }

    /// Whether a triple with this predicate can have that `subject`.
    #[inline]
    pub fn admits_subject(self, subject: Self) -> bool {
        subject.is_resource() || self.stays_with_subject()
    }

    /// The predicate under which the facts of a binary helper relation are stored.
    #[inline]
    pub const fn helper(relation: u32) -> Self {
        Self(Self::first_of_relation(BINARY).0 | relation as u64)
    }

    /// How many ternary helper relations can have their argument in the predicate, in a closure of so many `partitions`.
    pub fn packed_relations_max(partitions: usize) -> usize {
        if partitions <= 1 << ARGUMENT_PARTITION_BITS { BINARY as usize } else { 0 }
    }

    /// The predicate under which one of those stores the facts whose argument is the resource `term`.
    #[inline]
    pub fn helper_of(relation: u32, term: Self) -> Self {
        if relation == Self::ASSERTED_RELATION {
            // A term without a number is no IRI, or is one that `Id::asserted` refuses. So it matches nothing.
            return Self(term.narrowed().map_or(Self::ALIAS_OF.0 - 1, |it| Self::FIRST_ASSERTED.0 + it));
        }
        if relation == Self::UPPER_RELATION {
            return term.upper();
        }
        debug_assert!(
            relation < BINARY && term.is_resource() && term.partition() < 1 << ARGUMENT_PARTITION_BITS
        );
        let argument = term.0 >> PARTITION_BITS << ARGUMENT_PARTITION_BITS | term.partition() as u64;
        Self(Self::first_of_relation(relation).0 | argument)
    }

    /// The predicate under which [`Id::ASSERTED_RELATION`] repeats the triples of this one.
    pub fn asserted(self) -> Self {
        let predicate = Self::helper_of(Self::ASSERTED_RELATION, self);
        if predicate.0 >= Self::ALIAS_OF.0 - 1 {
            PartitionFull.raise();
        }
        predicate
    }

    /// The relation and the term that [`Id::helper_of`] made this predicate of, if it did.
    #[inline]
    pub fn helper_argument(self) -> Option<(u32, Self)> {
        if (Self::FIRST_ASSERTED..Self::ALIAS_OF).contains(&self) {
            return Some((Self::ASSERTED_RELATION, Self::widened(self.0 - Self::FIRST_ASSERTED.0)));
        }
        if let Some(predicate) = self.beneath() {
            return Some((Self::UPPER_RELATION, predicate));
        }
        let relation = (self.0 >> RELATION_SHIFT) as u32 % 4;
        let argument = self.0 % (1 << RELATION_SHIFT);
        let term = argument >> ARGUMENT_PARTITION_BITS << PARTITION_BITS
            | (argument % (1 << ARGUMENT_PARTITION_BITS));
        (!self.is_resource() && relation != BINARY).then_some((relation, Self(term)))
    }

    /// Whether this predicate is that of a helper relation, of either kind.
    #[inline]
    pub fn is_helper(self) -> bool {
        !self.is_resource() && self < Self::ALIAS_OF
    }

    pub(crate) const fn first_of_relation(relation: u32) -> Self {
        Self((4 | relation as u64) << RELATION_SHIFT)
    }

    /// The id of the term at `sequence` in the dictionary of `partition`.
    #[inline]
    pub fn new(kind: Kind, partition: usize, sequence: u32) -> Self {
        if sequence >= TERMS_MAX {
            PartitionFull.raise();
        }
        debug_assert!(partition < PARTITIONS_MAX);
        Self((kind as u64) << KIND_SHIFT | u64::from(sequence) << PARTITION_BITS | partition as u64)
    }

    /// The ids of all terms of these kinds.
    pub fn of_kinds(kinds: std::ops::RangeInclusive<Kind>) -> std::ops::Range<Self> {
        Self((*kinds.start() as u64) << KIND_SHIFT)..Self((*kinds.end() as u64 + 1) << KIND_SHIFT)
    }

    /// The id in the low [`Id::BITS`] of `bits`.
    #[inline]
    pub const fn from_bits(bits: u64) -> Self {
        Self(bits & Self::MAX.0)
    }

    /// The id as a number.
    #[inline]
    pub const fn bits(self) -> u64 {
        self.0
    }

    /// The partition that owns the term: its text and, unless it is a hub, the triples filed under it.
    #[inline]
    pub fn partition(self) -> usize {
        self.0 as usize % PARTITIONS_MAX
    }

    /// The term's place in its partition's dictionary. Older terms come first.
    #[inline]
    pub fn sequence(self) -> u32 {
        (self.0 >> PARTITION_BITS) as u32 % (1 << SEQUENCE_BITS)
    }

    /// What sort of term this is.
    #[inline]
    pub fn kind(self) -> Kind {
        match self.0 >> KIND_SHIFT {
            0 => Kind::Iri,
            1 => Kind::Blank,
            _ => Kind::Literal,
        }
    }

    /// Whether the term is an IRI or a blank node, and so may be a subject or a predicate.
    #[inline]
    pub fn is_resource(self) -> bool {
        self.0 >> KIND_SHIFT < 2
    }
}

#[test]
fn helper_predicates_keep_their_argument_and_stay_out_of_the_facts() {
    use crate::{Entry, Span};
    let holds =
        |span: Span, predicate| (span.start..span.end).contains(&Entry::new(predicate, Id::MIN, Id::MIN));
    for relation in 0..BINARY {
        for term in [Id::new(Kind::Iri, 0, 0), Id::new(Kind::Blank, 1023, (1 << SEQUENCE_BITS) - 1)] {
            let predicate = Id::helper_of(relation, term);
            assert_eq!(predicate.helper_argument(), Some((relation, term)));
            assert!(predicate.is_helper() && !holds(Span::FACTS, predicate) && holds(Span::FACTS, term));
            assert!((0..BINARY).all(|other| holds(Span::helper(other), predicate) == (other == relation)));
        }
    }
    for term in [
        Id::new(Kind::Iri, PARTITIONS_MAX - 1, (1 << 24) - 1),
        Id::new(Kind::Iri, 511, (1 << SEQUENCE_BITS) - 1),
    ] {
        for (relation, predicate) in
            [(Id::ASSERTED_RELATION, term.asserted()), (Id::UPPER_RELATION, term.upper())]
        {
            assert_eq!(predicate.helper_argument(), Some((relation, term)));
            assert!(holds(Span::helper(relation), predicate));
        }
        assert!(term.asserted().is_helper());
    }
    for predicate in [Id::helper(0), Id::helper(u32::MAX), Id::ALIAS_OF] {
        assert!(predicate.helper_argument().is_none() && !holds(Span::FACTS, predicate));
        assert_eq!(holds(Span::FACTS_AND_HELPERS, predicate), predicate.is_helper());
    }
}
