//! Births come through any merging of segments unchanged.

use std::{collections::BTreeMap, sync::Arc};

use proptest::{
    collection::{btree_map, vec},
    prelude::*,
    sample::select,
};
use tessera_store::{Births, Entry, Flags, Id, Order, PARTITIONS_MAX, Partition, Segment, Span};

/// A triple's flags and birth, if it is live.
type Model = BTreeMap<Entry, (Flags, u32)>;

fn triple(number: u64) -> Entry {
    Entry::new(
        Id::from_bits(number % 2 + number / 9000 * 2),
        Id::from_bits(number / 10 * PARTITIONS_MAX as u64),
        Id::from_bits(number % 10),
    )
}

/// Applies `changes` to the model, and returns the segment that says the same.
fn segment(model: &mut Model, changes: BTreeMap<Entry, Flags>, generation: u32) -> Arc<Segment> {
    let entries = changes.into_iter().map(|(triple, flags)| {
        let old = model.remove(&triple);
        let (flags, birth) = old.map_or((flags, generation), |(old, birth)| (old | flags, birth));
        model.extend(flags.is_live().then_some((triple, (flags, birth))));
        triple.with(flags | old.map_or(Flags::NONE, |_| Flags::AMENDS))
    });
    Arc::new(Segment { by_subject: entries.collect(), generation: generation.into(), ..Segment::default() })
}

/// Some steps have predicates or flags of their own, so that their blocks can be copied.
fn changes() -> impl Strategy<Value = BTreeMap<Entry, Flags>> {
    const FLAGS: [Flags; 5] = [Flags::NONE, Flags::NONE, Flags::MARKED, Flags::ASSERTED, Flags::RETIRED];
    (select(vec![0, 0, 0, 9000, 18_000_u64]), select(vec![3, 4, 5, 5])).prop_flat_map(|(first, flags)| {
        btree_map((first..first + 9000).prop_map(triple), select(FLAGS[..flags].to_vec()), 0..6000)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn births_agree_with_a_map(
        steps in vec((changes(), select(vec![1, 3, 1 << 28]), 0..4_usize), 1..8),
    ) {
        let (mut model, mut segments, mut generation) = (Model::new(), Vec::new(), 0);
        for (changes, rounds, merged) in steps {
            generation += rounds;
            let newest = segment(&mut model, changes, generation);
            let range = segments.len().saturating_sub(merged)..;
            let merged = Segment::merge(&segments[range.clone()], u64::MAX, "".as_ref());
            segments.splice(range, [Arc::new(merged), newest]);
        }
        let partition = Partition::new(0, segments);
        let mut births = Births::new(&partition, Order::BySubject);
        prop_assert_eq!(partition.reader(Order::BySubject).count(Span::FACTS), model.len() as u64);
        for stride in [1, 700] {
            let mut wanted = Vec::from_iter((0..27_000).step_by(stride).map(triple));
            wanted.sort_unstable();
            let found = partition.find_born(&wanted, |it| !it.flags().has(Flags::MARKED));
            for (triple, found) in wanted.iter().zip(found) {
                let found = found.filter(|it| it.0.is_live()).map(|(flags, birth)| (flags.without(Flags::AMENDS), birth));
                let expected = model.get(triple).map(|&(flags, birth)| (flags, (flags == Flags::NONE).then_some(birth)));
                prop_assert_eq!(found, expected);
            }
        }
        for triple in (0..27_000).map(triple) {
            let expected = model.get(&triple).filter(|(flags, _)| !flags.has(Flags::ASSERTED));
            prop_assert_eq!(births.get(triple), expected.map(|&(_, birth)| birth));
        }
    }
}
