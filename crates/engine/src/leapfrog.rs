//! Looks up many keys under all predicates, in an order that sorts by predicate first.

use tessera_store::{Id, Reader, Span};

/// Visits the span of each of the sorted `keys` under each of the `predicates` that has it. The two leap over each
/// other, so a predicate costs no more than the shorter of them.
pub(crate) fn for_each_key<'a>(
    reader: &mut Reader<'a>,
    predicates: Span,
    keys: &[Id],
    mut visit: impl FnMut(&mut Reader<'a>, usize, Span),
) {
    if keys.is_empty() {
        return;
    }
    for predicate in reader.predicates(predicates) {
        let mut position = 0;
        while let Some(&key) = keys.get(position) {
            let span = Span::key(predicate, key);
            match reader.first_from(span.start).filter(|first| first.predicate() == predicate) {
                Some(first) if first.key() == key => {
                    visit(reader, position, span);
                    position += 1;
                }
                Some(first) => position += keys[position..].partition_point(|&key| key < first.key()),
                None => break,
            }
        }
    }
}
