//! Looks up the [births](crate::sorted_run::births) of a partition's triples.

use crate::{
    Entry, Flags, Order, Partition,
    reader::find_newest,
    sorted_run::{
        Cursor,
        births::{NONE, needs_birth, unmerged_birth},
    },
};

/// The flags of a stored triple, and its birth if it is live, is not asserted, and that was asked for.
pub type Born = (Flags, Option<u32>);

impl Partition {
    /// The same as [`Partition::find_stored`], with the birth of each triple that `wants_birth`, given its stored flags.
    pub fn find_born(&self, entries: &[Entry], wants_birth: impl Fn(Entry) -> bool) -> Vec<Option<Born>> {
        self.find_in_both_orders(entries, |order, entries, found: &mut [Option<Born>]| {
            let filled = Vec::from_iter(self.segments.iter().filter(|it| !it.run(order).is_empty()));
            let mut cursors = Vec::from_iter(filled.iter().map(|it| Cursor::new(it.run(order), Flags::NONE)));
            find_newest(&mut cursors, entries, |segment, position, hit| {
                let (stored, (flags, birth)) =
                    (hit.stored, found[position].get_or_insert((hit.stored.flags(), None)));
                let triple = if order == Order::BySubject { stored } else { stored.flipped() };
                if !needs_birth(stored) || !wants_birth(triple.bare().with(*flags)) {
                    return true;
                }
                let own =
                    hit.stored_birth().unwrap_or_else(|| unmerged_birth(stored, filled[segment].generation));
                *birth = (own != NONE).then_some(own);
                birth.is_some()
            });
        })
    }
}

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
