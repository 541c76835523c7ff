//! Puts candidates in order, which is how duplicates meet.

use tessera_store::Entry;

/// Beyond this many entries, duplicates are dropped while a partition's messages are still being opened.
pub(crate) const UNCONSOLIDATED_ENTRIES_MAX: usize = 8 << 20;

/// Sorts `entries` and leaves one for each triple, with the flags of all.
pub(crate) fn consolidate(entries: &mut Vec<Entry>) {
    entries.sort_unstable();
    entries.dedup_by(|later, kept| {
        let same = later.bare() == kept.bare();
        if same {
            *kept = kept.with(later.flags());
        }
        same
    });
}
