//! Looks up many keys under all predicates, in an order that sorts by predicate first.

use tessera_store::{Entry, Id, Reader, Span, gallop};

/// So many keys are read in one go, if there are no more entries than this for each. A search costs about as much.
const KEYS_AT_ONCE: usize = 256;
const ENTRIES_PER_KEY_MAX: usize = 8;

/// Visits the span of each of the sorted `keys` under each of the `predicates` that has it. The two leap over each
/// other, so a predicate costs no more than the shorter of them.
pub(crate) fn for_each_key<'a>(
    reader: &mut Reader<'a>,
    mut predicates: Span,
    keys: &[Id],
    mut visit: impl FnMut(&mut Reader<'a>, usize, Span),
) {
    if keys.is_empty() {
        return;
    }
    while let Some(predicate) = reader.next_predicate(&mut predicates) {
        let mut position = 0;
        while let Some(next) = leap(reader, predicate, keys, position) {
            visit(reader, next, Span::key(predicate, keys[next]));
            position = next + 1;
        }
    }
}

/// Hands over, in order, the live entries that have one of the `predicates` and one of the sorted `keys`. Where the keys lie
/// close together, it reads all that is between them.
pub(crate) fn for_each_live(
    reader: &mut Reader,
    mut predicates: Span,
    keys: &[Id],
    mut take: impl FnMut(Entry),
) {
    let mut entries = Vec::new();
    while !keys.is_empty()
        && let Some(predicate) = reader.next_predicate(&mut predicates)
    {
        let span_of = |keys: &[Id]| Span {
            start: Span::key(predicate, keys[0]).start,
            end: Span::key(predicate, keys[keys.len() - 1]).end,
        };
        // Up to `sparse_until`, the keys are known to lie far apart.
        let (mut position, mut sparse_until) = (0, 0);
        while let Some(next) = leap(reader, predicate, keys, position) {
            let mut wanted = &keys[next..keys.len().min(next + KEYS_AT_ONCE)];
            if next >= sparse_until
                && (wanted.len() < KEYS_AT_ONCE
                    || reader.entries_at_least(span_of(wanted)) > ENTRIES_PER_KEY_MAX * KEYS_AT_ONCE)
            {
                sparse_until = next + KEYS_AT_ONCE;
            }
            wanted = if next < sparse_until { &wanted[..1] } else { wanted };
            position = next + wanted.len();
            let mut span = span_of(wanted);
            while reader.read(&mut span, &mut entries) {
                for &entry in entries.iter().filter(|entry| entry.is_live()) {
                    while wanted[0] < entry.key() {
                        wanted = &wanted[1..];
                    }
                    if wanted[0] == entry.key() {
                        take(entry);
                    }
                }
            }
        }
    }
}

/// The position of the first of `keys`, from `position` on, that has an entry under `predicate`.
#[inline]
fn leap(reader: &mut Reader, predicate: Id, keys: &[Id], mut position: usize) -> Option<usize> {
    loop {
        let key = *keys.get(position)?;
        let first =
            reader.first_from(Span::key(predicate, key).start).filter(|it| it.predicate() == predicate)?;
        if first.key() == key {
            return Some(position);
        }
        position = gallop(position, keys.len(), |it| keys[it] < first.key());
    }
}
