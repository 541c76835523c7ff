//! Looks up many keys under all predicates, in an order that sorts by predicate first.

use tessera_store::{Id, Order, Partition, Reader, Span, gallop};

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
                Some(first) => position = gallop(position, keys.len(), |it| keys[it] < first.key()),
                None => break,
            }
        }
    }
}

/// Each of the `predicates` under which `stored` has an entry for one of the sorted `keys`, with that key. Sorted.
///
/// A segment is asked only about the terms that it can know. So a term that has just come costs nothing in the large, old ones.
pub(crate) fn find_keys(stored: &Partition, order: Order, predicates: Span, keys: &[Id]) -> Vec<(Id, Id)> {
    let (mut found, mut terms, mut known) = (Vec::new(), None, Vec::new());
    for segment in &stored.segments {
        let terms_by_now = segment.dictionary.sequences().end;
        if terms < Some(terms_by_now) {
            terms = Some(terms_by_now);
            known.clear();
            known.extend(
                keys.iter().filter(|key| key.partition() != stored.index || key.sequence() < terms_by_now),
            );
        }
        for_each_key(&mut Reader::new([segment.run(order)]), predicates, &known, |_, position, span| {
            found.push((span.start.predicate(), known[position]));
        });
    }
    found.sort_unstable();
    found.dedup();
    found
}
