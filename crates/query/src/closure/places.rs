//! Where the terms of some keys lie. It is a hash table of our own, since no library's can fetch a slot ahead of its use.

use tessera_rdf::prefetch;
use tessera_store::Id;

/// A list, and a range of it, which is never empty.
pub(super) type Place = (u32, u32, u32);

const NOWHERE: Place = (0, 0, 0);

/// Probes linearly, and is at most two thirds full.
#[derive(Debug, Default)]
pub(super) struct Places {
    slots: Vec<(Id, Place)>,
    count: usize,
}

impl Places {
    pub fn with_capacity(keys: usize) -> Self {
        Self { slots: vec![(Id::MIN, NOWHERE); keys + keys / 2 + 2], count: 0 }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    fn home(&self, key: Id) -> usize {
        let mixed = key.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(mixed) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    /// That of `key`, or else the free one that it would get.
    #[inline]
    fn slot(&self, key: Id) -> usize {
        let mut at = self.home(key);
        while self.slots.get(at).is_some_and(|it| it.0 != key && it.1.2 > 0) {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    #[inline]
    pub fn prefetch(&self, key: Id) {
        let home = self.home(key);
        prefetch(&self.slots, home);
        prefetch(&self.slots, home + 2);
    }

    #[inline]
    pub fn get(&self, key: Id) -> Option<Place> {
        self.slots.get(self.slot(key)).map(|it| it.1).filter(|it| it.2 > 0)
    }

    #[inline]
    pub fn insert(&mut self, key: Id, place: Place) {
        debug_assert!(place.1 < place.2);
        if self.count + self.count / 2 + 2 > self.slots.len() {
            self.grow();
        }
        let at = self.slot(key);
        self.count += usize::from(self.slots[at].1.2 == 0);
        self.slots[at] = (key, place);
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Self::with_capacity(2 * self.count + 1));
        old.iter().for_each(|(key, place)| self.insert(key, place));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Id, Place)> {
        self.slots.iter().copied().filter(|it| it.1.2 > 0)
    }
}

#[test]
fn it_agrees_with_a_map() {
    let mut random = fastrand::Rng::with_seed(1);
    for room in [0, 1, 2, 3, 500] {
        let (mut places, mut expected) = (Places::with_capacity(room), std::collections::HashMap::new());
        for start in 0..2000 {
            let key = Id::from_bits(random.u64(..1000));
            assert_eq!((places.get(key), places.len()), (expected.get(&key).copied(), expected.len()));
            places.insert(key, (0, start, start + 1));
            expected.insert(key, (0, start, start + 1));
        }
        assert_eq!(std::collections::HashMap::from_iter(places.iter()), expected);
    }
    assert_eq!(Places::default().get(Id::MIN), None);
}
