//! How much of a node's memory the records take that are kept for good: those of batches, versions and rule sets.
//!
//! Nothing in the state machine depends on it. Nodes weigh their copies, and [refuse](Weight::is_full) requests before they propose them.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use tessera_api::Source;

use crate::{Batch, Catalog, Chunk, File, FileId, Version};

/// Measured. A voter has the catalog twice, and encodes it for its disk and for other nodes. The history file is read in memory too.
const COPIES: usize = 6;
/// What a string takes beside its text.
const STRING_BYTES: usize = 48;
/// What a map of strings takes once it has an entry.
const MAP_BYTES: usize = 512;
const VERSION_BYTES: usize = size_of::<Version>() + STRING_BYTES;

/// The memory of some strings.
pub fn texts_bytes<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    texts.into_iter().map(|text| STRING_BYTES + text.len()).sum()
}

impl Batch {
    /// The memory of one copy of this record under its `id`, with the records of its chunks.
    pub fn record_bytes(&self, id: &String) -> usize {
        let Source { graph, sender, prefixes, imports, traces, .. } = &self.source;
        let names = prefixes.0.iter().flat_map(|(prefix, namespace)| [prefix, namespace]);
        let texts = [id, sender].into_iter().chain(graph).chain(imports).chain(&traces.request).chain(names);
        let chunks = self.chunks.len() * size_of::<(Chunk, FileId, File)>();
        size_of::<Self>() + texts_bytes(texts) + chunks + if prefixes.0.is_empty() { 0 } else { MAP_BYTES }
    }
}

/// Of a catalog, with all the copies that a node makes of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weight {
    /// In all.
    pub bytes: u64,
    /// The part that batches do not explain: the rule sets, and the versions beyond one for each saving and withdrawal.
    other_bytes: u64,
}

impl Weight {
    /// Whether no further batch fits into `room_bytes`.
    pub fn is_full(self, room_bytes: u64) -> bool {
        self.bytes >= room_bytes
    }

    /// The same for rules and rebuilds. They may be needed to mend a cluster that is full of batches, so they have some room of their own.
    pub fn is_full_for_others(self, room_bytes: u64) -> bool {
        self.is_full(room_bytes) && self.other_bytes >= room_bytes / 4
    }
}

/// Weighs one catalog after another, and looks only at the batches in which they differ.
#[derive(Default)]
pub struct Scales {
    batches: OrdMap<String, Arc<Batch>>,
    batches_bytes: usize,
}

impl Scales {
    /// The weight of `catalog`, which need not follow from the last one.
    pub fn weigh(&mut self, catalog: &Catalog) -> Weight {
        // Its version names it too.
        let bytes = |id, batch: &Batch| batch.record_bytes(id) + texts_bytes([id]);
        for difference in self.batches.diff(&catalog.batches) {
            let (less, more) = match difference {
                DiffItem::Add(id, new) => (0, bytes(id, new)),
                DiffItem::Update { old: (id, old), new: (_, new) } => (bytes(id, old), bytes(id, new)),
                DiffItem::Remove(id, old) => (bytes(id, old), 0),
            };
            self.batches_bytes = self.batches_bytes + more - less;
        }
        self.batches = catalog.batches.clone();

        let files = catalog.rule_sets.values().flat_map(|rules| rules.iter());
        let rules_bytes = texts_bytes(files.flat_map(|file| [&file.name, &file.text]));
        let with_versions = |versions: usize| rules_bytes + versions * VERSION_BYTES;
        let unexplained = catalog.main.versions.len().saturating_sub(2 * catalog.batches.len());
        Weight {
            bytes: (COPIES * (self.batches_bytes + with_versions(catalog.main.versions.len()))) as u64,
            other_bytes: (COPIES * with_versions(unexplained)) as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RuleFile;

    #[test]
    fn weighing_the_differences_is_as_good_as_weighing_afresh() {
        let (mut catalogs, mut scales) = (vec![Catalog::default()], Scales::default());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let back = if random.u8(..20) == 0 { random.usize(..catalogs.len()) } else { 0 };
            let mut catalog = catalogs[catalogs.len() - 1 - back].clone();
            for _ in 0..random.usize(..100) {
                let (id, sender) = (random.u32(..8000).to_string(), "s".repeat(random.usize(..50)));
                let batch = Batch { source: Source { sender, ..Source::default() }, ..Batch::default() };
                if random.u8(..10) == 0 {
                    catalog.batches.remove(&id);
                } else {
                    catalog.batches.insert(id, Arc::new(batch));
                }
            }
            assert_eq!(scales.weigh(&catalog), Scales::default().weigh(&catalog));
            catalogs.push(catalog);
        }
    }

    #[test]
    fn only_rules_and_rebuilds_use_up_their_own_room() {
        // (batches, versions, bytes of rules, whether it is full for batches and for the others)
        let cases = [
            (10, 10, 1000, [false, false]),
            (10_000, 20_000, 1000, [true, false]),
            (10, 20_000, 1000, [true, true]),
            (10, 10, 1 << 20, [true, true]),
        ];
        for (batches, versions, rules_bytes, expected) in cases {
            let mut catalog = Catalog::default();
            catalog.batches.extend((0..batches).map(|id: u32| (id.to_string(), Arc::<Batch>::default())));
            catalog
                .main
                .versions
                .extend((0..versions).map(|number: u64| (number, Arc::<Version>::default())));
            catalog
                .add_rule_set(Arc::new(vec![RuleFile { name: "a".into(), text: "#".repeat(rules_bytes) }]));
            let weight = Scales::default().weigh(&catalog);
            assert_eq!([weight.is_full(1 << 20), weight.is_full_for_others(1 << 20)], expected, "{weight:?}");
        }
    }
}
