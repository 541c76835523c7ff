//! Look-ups that have a key but no predicate. Each tries all predicates, so the keys of many rows are read at once: as many as have
//! entries that fit the memory. A key that has too many by itself is read a few entries at a time.

use std::ops::Range;

use tessera_store::{Entry, Id, Span};

use super::lookup::Site;
use crate::plan::Probe;

#[derive(Default)]
pub(super) struct Prefetched {
    /// Those of the rows to come, sorted.
    keys: Vec<Id>,
    /// The ones that have been read.
    read: Range<usize>,
    /// How many to try next.
    width: usize,
    /// By key and value. `None` if one key has too many.
    entries: Option<Vec<Entry>>,
}

impl Prefetched {
    pub fn new(mut keys: Vec<Id>) -> Self {
        keys.dedup();
        Self { width: keys.len(), keys, ..Self::default() }
    }

    /// The entries of `key`, unless they are too many or it was not expected.
    pub fn get(&mut self, key: Id, site: &Site, probe: &Probe) -> Option<&[Entry]> {
        let position = self.keys.binary_search(&key).ok()?;
        if !self.read.contains(&position) {
            self.read_from(position, site, probe);
        }
        let entries = self.entries.as_ref()?;
        let entries = &entries[entries.partition_point(|entry| entry.key() < key)..];
        Some(&entries[..entries.partition_point(|entry| entry.key() == key)])
    }

    fn read_from(&mut self, first: usize, site: &Site, probe: &Probe) {
        // A list that grows may take twice its length, and one key's matches are copied.
        let room = site.store.portion_bytes / size_of::<Entry>() / 3;
        let keys = &self.keys[first..self.keys.len().min(first + self.width)];
        let (mut entries, mut buffer, mut count) =
            (self.entries.take().unwrap_or_default(), Vec::new(), keys.len());
        entries.clear();
        let (mut reader, mut left) = (site.reader(probe.order, probe.age), probe.kind.span());
        // One entry has been enough for the predicate and key that end here.
        let mut enough_before = Entry::default();
        while reader.read_under(&mut left, &keys[..count], &mut buffer) {
            for &entry in &buffer {
                if entry.is_live() && entry >= enough_before {
                    entries.push(entry);
                    if probe.one_is_enough.is_some_and(|flags| entry.flags().has(flags)) {
                        enough_before = Span::key(entry.predicate(), entry.key()).end;
                    }
                }
            }
            left.start = left.start.max(enough_before);
            while entries.len() > room {
                count /= 2;
                entries.retain(|entry| entry.key() < keys[count]);
            }
        }
        site.count(entries.len());
        entries.sort_unstable_by_key(|entry| (entry.key(), entry.value()));
        (self.read, self.width) = (first..first + count.max(1), 2 * count.max(1));
        self.entries = (count > 0).then_some(entries);
    }
}

/// Appends some of the live entries that `key` has under the predicates that are `left`, and takes them off those. It appends none
/// only if none is left. If there is a `value`, they must have that too.
pub(super) fn read_some(
    (key, value): (Id, Option<Id>),
    left: &mut Span,
    site: &Site,
    probe: &Probe,
    matches: &mut Vec<Entry>,
) {
    let (mut reader, mut buffer) = (site.reader(probe.order, probe.age), Vec::new());
    while matches.len() < site.store.execution.tuning.matches_max && !left.is_empty() {
        let Some(first) = reader.first_from(left.start).filter(|&first| first < left.end) else {
            left.start = left.end;
            break;
        };
        let (predicate, mut span) = (first.predicate(), Span::key(first.predicate(), key));
        span.start = span.start.max(first).min(span.end);
        let has_read = !span.is_empty() && reader.read(&mut span, &mut buffer);
        if has_read {
            let is_match = |entry: &&Entry| entry.is_live() && value.is_none_or(|it| it == entry.value());
            matches.extend(buffer.iter().filter(is_match));
        }
        left.start = if has_read && !span.is_empty() { span.start } else { Span::predicate(predicate).end };
        site.count(1 + buffer.len());
    }
}
