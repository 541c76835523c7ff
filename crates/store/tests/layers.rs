//! A reader shows the two layers as one, however their triples are interleaved.

use std::{collections::BTreeSet, sync::Arc};

use proptest::{collection::vec, prelude::*};
use tessera_store::{Entry, Flags, Id, Order, Partition, Segment, Span};

/// They lie all over the largest dictionary.
fn predicate(number: u64) -> Id {
    Id::new(tessera_rdf::Kind::Iri, 3, number as u32 * 13_000_000)
}

fn triple(number: u64) -> Entry {
    Entry::new(predicate(number / 10_000), Id::from_bits(number / 10), Id::from_bits(number % 10))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn the_layers_read_as_one(stretches in vec((0..5_u8, prop_oneof![1..4_u64, 1..9000_u64]), 1..12)) {
        let (mut stored, mut live, mut next) = (vec![triple(0).under(Id::internal(0))], BTreeSet::new(), 0);
        for (kind, length) in stretches {
            for lower in (next..next + length).map(triple) {
                let upper = lower.under(lower.predicate().upper());
                let [dead_lower, dead_upper] = [lower, upper].map(|it| it.with(Flags::RETIRED));
                stored.extend([&[lower][..], &[upper], &[lower, dead_upper], &[dead_lower, upper], &[dead_upper]][usize::from(kind)]);
                live.extend((kind < 4).then_some(lower));
            }
            next += length;
        }
        stored.sort_unstable();
        let segment = Segment { by_subject: stored.into_iter().collect(), ..Segment::default() };
        let partition = Partition::new(0, vec![Arc::new(segment)]);
        let mut reader = partition.reader(Order::BySubject);

        // The upper layer has no predicate for this one.
        let beyond = Id::from_bits(predicate(2).bits() + 1000);
        let onwards = Span { start: triple(5).under(beyond), ..Span::ALL };
        for span in [Span::ALL, Span::predicate(predicate(1)), Span::predicate(beyond), onwards, Span { start: triple(next / 2), end: triple(next) }] {
            let (wanted, mut found) = (Vec::from_iter(live.range(span.start..span.end).copied()), Vec::new());
            reader.for_each(span, |entry| found.extend(entry.is_live().then_some(entry)));
            prop_assert_eq!(reader.count(span), wanted.len() as u64);
            prop_assert!(found == wanted);
        }
        for probe in (0..next).step_by(7).map(triple) {
            prop_assert_eq!(reader.get(probe).is_some_and(Entry::is_live), live.contains(&probe));
        }
        prop_assert_eq!(Vec::from_iter(reader.predicates(Span::ALL)), Vec::from_iter((0..=(next - 1) / 10_000).map(predicate)));
    }
}
