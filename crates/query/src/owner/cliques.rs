//! What one partition knows of the cliques of its terms.

use std::borrow::Cow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tessera_rdf::Terms;
use tessera_store::{Id, Layout, Order, Partition, Reader, Span};

use crate::{Texts, View};

/// One of the [`AliasCounts`], with its part of their filter.
const COUNT_BYTES: u64 = 20;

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
    pub(super) fn of(&self, partition: &Partition) -> Cow<'_, [(Id, u64)]> {
        self.kept(partition).map_or_else(|| count_aliases(partition).into(), Cow::Borrowed)
    }

    fn kept(&self, partition: &Partition) -> Option<&[(Id, u64)]> {
        let fits = |counts: &Vec<_>| {
            let take = |room: u64| room.checked_sub(counts.len() as u64 * COUNT_BYTES);
            self.room_bytes.as_ref().is_none_or(|room| room.try_update(Relaxed, Relaxed, take).is_ok())
        };
        self.counts.get_or_init(|| Some(count_aliases(partition)).filter(fits)).as_deref()
    }
}

impl Drop for AliasCounts {
    fn drop(&mut self) {
        if let (Some(room), Some(Some(counts))) = (&self.room_bytes, self.counts.get()) {
            room.fetch_add(counts.len() as u64 * COUNT_BYTES, Relaxed);
        }
    }
}

/// How many aliases each representative has here, in order.
pub(super) fn count_aliases(partition: &Partition) -> Vec<(Id, u64)> {
    let mut counts = Vec::<(Id, u64)>::new();
    partition.reader(Order::ByObject).for_each(Span::predicate(Id::ALIAS_OF), |entry| {
        match counts.last_mut() {
            _ if !entry.is_live() => {}
            Some((representative, count)) if *representative == entry.key() => *count += 1,
            _ => counts.push((entry.key(), 1)),
        }
    });
    counts.shrink_to_fit();
    counts
}
