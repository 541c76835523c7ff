//! Turns sorted candidates into the entries that they add to a partition.
//!
//! Deriving a live triple again changes nothing. A candidate changes its flags only if it is asserted or retired, or if it
//! carries [`Flags::AMENDS`] to say that it must. A retired triple that is derived comes back.

use std::sync::LazyLock;

use tessera_store::{Entry, Flags, Id, Span, Tuples};

use crate::{
    execution::Statistics,
    state::{Cardinalities, DIRECT, OwnedPartition},
};

const FLAG_SETS: usize = 1 << Flags::BITS;

/// What becomes of a candidate.
#[derive(Clone, Copy)]
struct Change {
    flags: Flags,
    /// Whether it is stored: in the lower layer, and in the upper one.
    is_kept: [bool; 2],
    /// Whether a triple becomes live, or ceases to be.
    adds: bool,
    retires: bool,
}

impl Change {
    /// The entry is [`Flags::KEPT`] if it may be: an amendment must follow the entry that it amends, even if one end is a hub by now.
    fn of(candidate: Flags, known: Option<Flags>) -> Self {
        let (flags, is_live) = (candidate.without(Flags::AMENDS), candidate.is_live());
        let Some(known) = known.filter(|known| known.is_live() || !is_live) else {
            let kept = known.map_or(Flags::KEPT, |known| known.without(Flags::RETIRED | Flags::AMENDS));
            // A retired triple that was never stored is kept only as a record of the input, and the upper layer has none.
            return Self { flags: flags | kept, is_kept: [true, is_live], adds: is_live, retires: false };
        };
        let is_kept = candidate.without(DIRECT) != Flags::NONE && !known.has(flags);
        let amends = if known.is_live() { Flags::AMENDS } else { Flags::NONE };
        let flags = known.without(Flags::AMENDS) | flags | amends;
        Self { flags, is_kept: [is_kept; 2], adds: false, retires: is_kept && !is_live }
    }
}

/// By the stored flags, or [`FLAG_SETS`] for none, and then by the candidate's. A table spares branches that could not be predicted.
static CHANGES: LazyLock<[[Change; FLAG_SETS]; FLAG_SETS + 1]> = LazyLock::new(|| {
    let flags = |bits: usize| Flags::of_word(bits as u64);
    std::array::from_fn(|known| {
        std::array::from_fn(|it| Change::of(flags(it), (known < FLAG_SETS).then(|| flags(known))))
    })
});

/// Leaves the entries that `candidates` add, and counts the facts that come and go.
pub(super) fn keep_changes(candidates: &mut Tuples, stored: &OwnedPartition, statistics: &mut Statistics) {
    let (found, changes) = (stored.find_tuples(candidates), &*CHANGES);
    let mut found = &found[..];
    candidates.rewrite(|base, words| {
        let (layer, is_upper_fact) =
            (usize::from(base >= Span::UPPER_LAYER.start), base >= Span::UPPER_FACTS.start);
        let (mut kept, mut added, mut retired) = (0, 0, 0);
        for (position, known) in found.split_off(..words.len()).expect("one for each").iter().enumerate() {
            let (word, known) = (words[position], known.map_or(FLAG_SETS, |it| it.bits() as usize));
            let own = Flags::of_word(word).bits();
            let change = &changes[known][own as usize];
            words[kept] = word ^ own | change.flags.bits();
            kept += usize::from(change.is_kept[layer]);
            (added, retired) = (added + u64::from(change.adds), retired + u64::from(change.retires));
        }
        statistics.new += if base.predicate().is_resource() || is_upper_fact { added } else { 0 };
        statistics.retired += if is_upper_fact { retired } else { 0 };
        kept
    });
}

/// Drops those of the `candidates` for the upper layer that the lower one has.
pub(super) fn drop_lower_facts(candidates: &mut Tuples, stored: &OwnedPartition, counts: &Cardinalities) {
    let lower_base = |base: Entry| {
        if base.predicate() == Id::BEYOND_UPPER {
            tessera_store::PartitionFull.raise();
        }
        Some(base.under(base.predicate().beneath().filter(|&it| counts.get(it).all() > 0)?))
    };
    let mut lower = Tuples::default();
    for (base, words) in candidates.strips().filter_map(|it| Some((lower_base(it.base)?, it.words))) {
        lower.extend(base, words.iter().copied());
    }
    if !lower.is_empty() {
        let mut found = stored.find_tuples(&lower).into_iter();
        let is_needed = |it: Entry| !found.next().flatten().is_some_and(Flags::is_live) || !it.is_live();
        candidates.retain(|base| lower_base(base).is_some(), is_needed);
    }
}
