//! A small set of ids that is asked about for every triple, such as the hubs.

use hashbrown::HashSet;
use tessera_store::Id;

/// So few ids share a slot.
const SLOTS_PER_ID_MIN: usize = 32;
const SLOTS_MAX: usize = 1 << 16;
/// No id has these bits.
const FREE: u64 = u64::MAX;
const SHARED: u64 = u64::MAX - 1;

/// Nearly every answer takes one look at a table, and no branch that depends on it.
#[derive(Clone, Debug, Default)]
pub(crate) struct IdSet {
    all: HashSet<Id>,
    /// By a hash: the one member that has it, or [`FREE`], or [`SHARED`].
    slots: Vec<u64>,
}

impl IdSet {
    #[inline(always)]
    fn place(&self, id: Id) -> usize {
        let hash = (id.bits() ^ id.bits() >> 15).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (u64::BITS - SLOTS_MAX.ilog2())) as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub fn contains(&self, id: Id) -> bool {
        match self.slots.get(self.place(id)) {
            Some(&SHARED) => self.contains_slowly(id),
            slot => slot == Some(&id.bits()),
        }
    }

    #[cold]
    fn contains_slowly(&self, id: Id) -> bool {
        self.all.contains(&id)
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, id: Id) -> bool {
        if self.slots.len() < ((self.all.len() + 1) * SLOTS_PER_ID_MIN).min(SLOTS_MAX) {
            self.slots = vec![FREE; (2 * self.slots.len()).max(16 * SLOTS_PER_ID_MIN)];
            Vec::from_iter(self.iter()).into_iter().for_each(|member| self.enter(member));
        }
        self.enter(id);
        self.all.insert(id)
    }

    fn enter(&mut self, id: Id) {
        let place = self.place(id);
        self.slots[place] = if [FREE, id.bits()].contains(&self.slots[place]) { id.bits() } else { SHARED };
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// In no particular order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Id> + Clone {
        self.all.iter().copied()
    }
}

impl FromIterator<Id> for IdSet {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let mut set = Self::default();
        ids.into_iter().for_each(|id| _ = set.insert(id));
        set
    }
}

#[test]
fn it_has_what_was_inserted_and_nothing_else() {
    for count in [0, 1, 17, 3000, 100_000] {
        let mut set = IdSet::from_iter((0..count).map(|it| Id::from_bits(3 * it)));
        assert!((0..400_000).all(|it| set.contains(Id::from_bits(it)) == (it % 3 == 0 && it < 3 * count)));
        assert!(set.insert(Id::MAX) && !set.insert(Id::MAX) && set.contains(Id::MAX));
    }
}
