//! What one partition knows of the cliques of its terms.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tessera_rdf::{Kind, Terms};
use tessera_store::{Id, Layout, Order, Partition, Reader, Span};

use crate::{Texts, View};

/// One of the [`AliasCounts`], with its part of their filter.
const COUNT_BYTES: u64 = 20;
/// About so many stretches of a partition's terms are told apart by its [`ranges`].
const STRETCHES: u32 = 2048;

/// The answer to [`Request::CliqueRanges`](crate::Request::CliqueRanges).
pub(super) fn ranges(partition: &Partition) -> Vec<Range<u32>> {
    let (mut reader, mut rest) = (partition.reader(Order::ByObject), Span::predicate(Id::ALIAS_OF));
    let (length, mut ranges) =
        ((partition.term_count() / STRETCHES).next_power_of_two(), Vec::<Range<u32>>::new());
    while let Some(next) = reader.first_from(rest.start).filter(|&next| next < rest.end) {
        let start = next.key().sequence() / length * length;
        let first = Id::new(next.key().kind(), 0, start);
        let beyond = Id::from_bits(first.bits() + Id::new(Kind::Iri, 0, length).bits());
        let stretch = Span::keys(Id::ALIAS_OF, first..beyond);
        match ranges.last_mut() {
            _ if reader.count(stretch) == 0 => {}
            Some(last) if last.end == start => last.end += length,
            _ => ranges.push(start..start + length),
        }
        rest.start = stretch.end;
    }
    ranges
}

/// The texts of `ids` that fit `bytes_max`.
pub(super) fn texts(
    layout: &Layout,
    partition: &Partition,
    view: View,
    ids: &[Id],
    bytes_max: usize,
) -> Texts {
    let representatives = if view == View::Canonical { partition.representatives(ids) } else { ids.to_vec() };
    let mut sizes = matches!(view, View::Expanded | View::Canonical).then(|| CliqueCounter::new(partition));
    let clique = |(&id, representative): (&Id, Id)| {
        let may_head =
            |sizes: &mut CliqueCounter| id.is_resource() && (layout.is_hub(id) || sizes.of(id) > 1);
        let shared = representative != id || sizes.as_mut().is_some_and(may_head);
        shared.then_some(representative)
    };
    let cliques: Vec<_> = ids.iter().zip(representatives).map(clique).collect();
    let (mut texts, mut terms) = (Terms::default(), Vec::with_capacity(ids.len()));
    partition.texts_within(ids, bytes_max, |position, text| {
        if texts.text_bytes() + text.len() <= bytes_max {
            texts.push(text);
            terms.push((ids[position], cliques[position]));
        }
    });
    (texts, terms)
}

/// Counts the members of cliques, as far as this partition knows them: all, if it owns a representative that
/// is no hub.
pub(super) struct CliqueCounter<'a>(Option<Reader<'a>>);

impl<'a> CliqueCounter<'a> {
    pub fn new(partition: &'a Partition) -> Self {
        let mut reader = partition.reader(Order::ByObject);
        Self(reader.first_from(Span::predicate(Id::ALIAS_OF).start).map(|_| reader))
    }

    pub fn of(&mut self, representative: Id) -> u64 {
        match &mut self.0 {
            Some(reader) if representative.is_resource() => {
                1 + reader.count(Span::key(Id::ALIAS_OF, representative))
            }
            _ => 1,
        }
    }

    /// The first representative from `key` on. It may have lost its aliases.
    fn first_from(&mut self, key: Id) -> Option<Id> {
        let first = self.0.as_mut()?.first_from(Span::key(Id::ALIAS_OF, key).start)?;
        (first.predicate() == Id::ALIAS_OF).then(|| first.key())
    }
}

/// Goes through the cliques of a partition and those of the hubs, in order, without a list of its own.
pub(super) struct CliqueCursor<'a> {
    layout: &'a Layout,
    /// What is left of the [`AliasCounts`], if they are kept.
    kept: Option<&'a [(Id, u64)]>,
    stored: CliqueCounter<'a>,
    hubs: &'a [(Id, u64)],
}

impl<'a> CliqueCursor<'a> {
    pub fn new(
        layout: &'a Layout,
        partition: &'a Partition,
        counts: &'a AliasCounts,
        hubs: &'a [(Id, u64)],
    ) -> Self {
        Self { layout, kept: counts.kept(partition), stored: CliqueCounter::new(partition), hubs }
    }

    /// Gives the first representative from a key on, and the number of its aliases. The keys must not fall.
    pub fn start(&mut self) -> impl FnMut(Id) -> Option<(Id, u64)> {
        let (mut kept, mut hubs) = (self.kept, self.hubs);
        move |key| {
            hubs = from_key(hubs, key);
            let own = match &mut kept {
                Some(kept) => {
                    *kept = from_key(kept, key);
                    kept.iter().copied().find(|&(id, _)| !self.layout.is_hub(id))
                }
                None => self.stored_from(key),
            };
            own.into_iter().chain(hubs.first().copied()).min()
        }
    }

    fn stored_from(&mut self, key: Id) -> Option<(Id, u64)> {
        let mut id = self.stored.first_from(key)?;
        while self.layout.is_hub(id) {
            id = self.stored.first_from(Id::from_bits(id.bits() + 1))?;
        }
        Some((id, self.stored.of(id) - 1))
    }
}

/// Those of the sorted `cliques` from `key` on, which is most often near their start.
fn from_key(cliques: &[(Id, u64)], key: Id) -> &[(Id, u64)] {
    let near = cliques.get(..4).filter(|near| near[3].0 >= key).unwrap_or(cliques);
    &cliques[near.partition_point(|&(id, _)| id < key)..]
}

/// How many aliases each representative has in one partition of one version. It is worked out when it is first needed,
/// and an owner may keep it or not.
#[derive(Debug, Default)]
pub struct AliasCounts {
    /// `None` if there was no room for them.
    counts: OnceLock<Option<Vec<(Id, u64)>>>,
    /// Bits, by sequence number modulo their length. That of each representative is set, which spares most other terms a search.
    filter: OnceLock<Vec<u8>>,
    room_bytes: Option<Arc<AtomicU64>>,
}

impl AliasCounts {
    /// They are kept only if they fit into `room_bytes`, and take those until they are dropped.
    pub fn within(room_bytes: Arc<AtomicU64>) -> Self {
        Self { counts: OnceLock::new(), filter: OnceLock::new(), room_bytes: Some(room_bytes) }
    }

    /// `None` if they are not kept.
    pub(super) fn clique_size(&self, partition: &Partition, id: Id) -> Option<u64> {
        let counts = self.kept(partition)?;
        let place =
            |id: Id, bytes: usize| ((id.sequence() as usize / 8) & (bytes - 1), 1 << (id.sequence() % 8));
        let filter = self.filter.get_or_init(|| {
            let mut filter = vec![0; (2 * counts.len()).next_power_of_two()];
            for &(representative, _) in counts {
                let (byte, bit) = place(representative, filter.len());
                filter[byte] |= bit;
            }
            filter
        });
        let (byte, bit) = place(id, filter.len());
        if filter[byte] & bit == 0 {
            return Some(1);
        }
        Some(counts.binary_search_by_key(&id, |it| it.0).map_or(1, |at| 1 + counts[at].1))
    }

    /// In order.
    fn kept(&self, partition: &Partition) -> Option<&[(Id, u64)]> {
        let list = || {
            let mut cliques = 0;
            if let Some(room) = &self.room_bytes {
                for_each_clique(partition, |_| cliques += 1);
                room.try_update(Relaxed, Relaxed, |room| room.checked_sub(cliques * COUNT_BYTES)).ok()?;
            }
            let mut counts = Vec::with_capacity(cliques as usize);
            for_each_clique(partition, |clique| counts.push(clique));
            Some(counts)
        };
        self.counts.get_or_init(list).as_deref()
    }
}

impl Drop for AliasCounts {
    fn drop(&mut self) {
        if let (Some(room), Some(Some(counts))) = (&self.room_bytes, self.counts.get()) {
            room.fetch_add(counts.len() as u64 * COUNT_BYTES, Relaxed);
        }
    }
}

/// Each representative, in order, with the number of aliases that it has here.
pub(super) fn for_each_clique(partition: &Partition, mut take: impl FnMut((Id, u64))) {
    let mut last = None;
    partition.reader(Order::ByObject).for_each(Span::predicate(Id::ALIAS_OF), |entry| match &mut last {
        _ if !entry.is_live() => {}
        Some((representative, count)) if *representative == entry.key() => *count += 1,
        _ => last.replace((entry.key(), 1)).into_iter().for_each(&mut take),
    });
    last.into_iter().for_each(take);
}
