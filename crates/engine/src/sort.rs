//! Puts candidates in order, which is how duplicates meet.
//!
//! There are few predicates, and a partition's keys are dense. So entries are dealt out by predicate and then
//! by where they lie between its least and its greatest, which leaves very little to compare.

use hashbrown::HashMap;
use tessera_store::{Entry, Id};

/// Fewer entries than this are sorted by comparison alone.
const DEALT_ENTRIES_MIN: usize = 96;
const PILE_BITS_MAX: u32 = 14;

/// Sorts `entries` and leaves one for each triple, with the flags of all.
pub(crate) fn consolidate(entries: &mut Vec<Entry>) {
    if entries.len() < DEALT_ENTRIES_MIN {
        entries.sort_unstable();
    } else {
        sort(entries);
    }
    entries.dedup_by(|later, kept| {
        let same = later.bare() == kept.bare();
        if same {
            *kept = kept.with(later.flags());
        }
        same
    });
}

fn sort(entries: &mut [Entry]) {
    let stretches = || entries.chunk_by(|a, b| a.predicate() == b.predicate());
    let mut places = HashMap::<Id, usize>::new();
    stretches().for_each(|stretch| *places.entry(stretch[0].predicate()).or_default() += stretch.len());
    let mut sizes: Vec<(Id, usize)> = places.drain().collect();
    sizes.sort_unstable();
    let mut start = 0;
    places.extend(sizes.iter().map(|&(predicate, size)| (predicate, (start, start += size).0)));

    let mut grouped = vec![Entry::default(); entries.len()];
    for stretch in stretches() {
        let place = places.get_mut(&stretch[0].predicate()).expect("counted above");
        for &entry in stretch {
            grouped[*place] = entry;
            *place += 1;
        }
    }
    for (predicate, size) in sizes {
        let range = places[&predicate] - size..places[&predicate];
        sort_into(&mut grouped[range.clone()], &mut entries[range]);
    }
}

/// Leaves the entries of `from` sorted in `into`, and rubbish in `from`.
fn sort_into(from: &mut [Entry], into: &mut [Entry]) {
    if from.len() < DEALT_ENTRIES_MIN || from.is_sorted() {
        into.copy_from_slice(from);
        return into.sort_unstable();
    }
    let (least, most) =
        from.iter().fold((from[0], from[0]), |(least, most), &entry| (least.min(entry), most.max(entry)));
    let spread = most.bits() - least.bits();
    let shift = (spread.ilog2() + 1).saturating_sub(from.len().ilog2().min(PILE_BITS_MAX));
    let pile = |entry: Entry| ((entry.bits() - least.bits()) >> shift) as usize;

    let mut ends = vec![0_usize; pile(most) + 1];
    from.iter().for_each(|&entry| ends[pile(entry)] += 1);
    ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
    for &entry in from.iter() {
        let end = &mut ends[pile(entry)];
        into[*end] = entry;
        *end += 1;
    }

    let mut start = 0;
    for end in ends {
        if end - start >= DEALT_ENTRIES_MIN {
            from[start..end].copy_from_slice(&into[start..end]);
            sort_into(&mut from[start..end], &mut into[start..end]);
        } else if end - start > 1 {
            into[start..end].sort_unstable();
        }
        start = end;
    }
}
