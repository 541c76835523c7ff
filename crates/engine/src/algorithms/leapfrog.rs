//! Looks up many keys under all predicates, in an order that sorts by predicate first.

use tessera_store::{Entry, Id, Reader, Span, gallop};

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

/// Hands over, in order, the live entries that have one of the `predicates` and one of the sorted `keys`.
pub(crate) fn for_each_live(reader: &mut Reader, predicates: Span, keys: &[Id], mut take: impl FnMut(Entry)) {
    reader.for_each_under(predicates, keys, |entry| {
        if entry.is_live() {
            take(entry);
        }
    });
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
