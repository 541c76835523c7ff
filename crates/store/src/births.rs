//! Looks up the [births](crate::sorted_run::births) of a partition's triples.

use crate::{
    Entry, Flags, Order, Partition,
    sorted_run::{
        Cursor,
        births::{NONE, needs_birth, unmerged_birth},
    },
};

/// Looks up births in one order of a partition. A rising sequence of look-ups is fastest.
#[derive(Debug)]
pub struct Births<'a> {
    /// Newest first, each with its segment's generation.
    cursors: Vec<(Cursor<'a>, u64)>,
}

impl<'a> Births<'a> {
    /// For the entries of `partition` in `order`.
    pub fn new(partition: &'a Partition, order: Order) -> Self {
        let runs = partition.segments.iter().rev().map(|segment| (segment.run(order), segment.generation));
        let runs = runs.filter(|(run, _)| !run.is_empty());
        Self { cursors: runs.map(|(run, generation)| (Cursor::new(run, Flags::NONE), generation)).collect() }
    }

    /// The same as [`Reader::announce`](crate::Reader::announce).
    #[inline]
    pub fn announce(&mut self, targets: impl Iterator<Item = Entry> + Clone) {
        self.cursors.iter_mut().for_each(|(cursor, _)| cursor.announce(targets.clone()));
    }

    /// The newest entry for the triple of the bare `entry`. Asking for its birth next takes no further search.
    #[inline]
    pub fn stored(&mut self, entry: Entry) -> Option<Entry> {
        self.cursors.iter_mut().find_map(|(cursor, _)| cursor.get_next(entry))
    }

    /// The birth of the triple of `entry`, if it is live and not asserted.
    #[inline]
    pub fn get(&mut self, entry: Entry) -> Option<u32> {
        for (cursor, generation) in &mut self.cursors {
            let Some(stored) = cursor.get_next(entry.bare()) else { continue };
            needs_birth(stored).then_some(())?;
            match cursor.stored_birth().unwrap_or_else(|| unmerged_birth(stored, *generation)) {
                NONE => {}
                birth => return Some(birth),
            }
        }
        None
    }
}
