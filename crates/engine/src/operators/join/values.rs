//! The values of the one variable that a match may hold as a set.
//!
//! Only the head uses that variable, so matches that differ in nothing else go on as one match. When several arrive
//! together, the union of their sets is computed only once it is needed, since the next step may well find nothing.

use tessera_store::Id;

use crate::{
    algorithms::{Set, Sets, Union},
    operators::rows,
    plan::RowLayout,
};

#[derive(Debug)]
pub(super) struct SetValues {
    /// Sorted.
    singles: Vec<Id>,
    sets: Vec<Set>,
    union: Union,
    /// Rises whenever the values are replaced.
    pub version: u64,
}

impl SetValues {
    pub fn new(partitions: usize) -> Self {
        Self { singles: Vec::new(), sets: Vec::new(), union: Union::new(partitions), version: 0 }
    }

    /// Starts afresh with `values`, which are sorted.
    #[inline]
    pub fn replace(&mut self, values: impl IntoIterator<Item = Id>) {
        self.singles.clear();
        self.singles.extend(values);
        self.sets.clear();
        self.version += 1;
    }

    /// Starts afresh with the values of a [group](rows::groups) of rows, given the `sets` that it refers to.
    #[inline]
    pub fn unpack(&mut self, layout: &RowLayout, group: &[u128], sets: &Sets) {
        let all =
            group.chunks_exact(rows::width(layout)).map(|row| rows::column(row, layout.registers.len() - 1));
        self.replace(all.clone().take_while(|&value| rows::reference(value).is_none()));
        self.sets.extend(all.rev().map_while(rows::reference).map(|number| sets.all()[number].clone()));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.singles.is_empty() && self.sets.is_empty()
    }

    /// Sorted.
    #[inline]
    pub fn members(&mut self) -> &[Id] {
        if self.sets.len() > usize::from(self.singles.is_empty()) {
            self.unite();
        }
        self.sets.first().map_or(&self.singles, |set| &set.members)
    }

    /// The members as a set that rows can share. The caller may replace it with an equal one.
    pub fn shared(&mut self) -> &mut Set {
        self.members();
        if self.sets.is_empty() {
            self.sets.push(Set::new(&self.singles));
            self.singles.clear();
        }
        &mut self.sets[0]
    }

    fn unite(&mut self) {
        let lists = self.sets.iter().map(|set| &set.members[..]).chain([&self.singles[..]]);
        let all = self.union.of(lists);
        // Often one set has all the others' members, and then it need not be copied or hashed again.
        let whole = self.sets.drain(..).find(|set| set.members.len() == all.len());
        self.singles.clear();
        match whole {
            Some(set) => self.sets.push(set),
            None => self.singles.extend_from_slice(all),
        }
    }
}

/// The values that a plan with [buckets](crate::plan::Plan::buckets) handles in one run: those that hash into a range.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bucket {
    start: u32,
    width: u32,
}

impl Bucket {
    const WHOLE: u32 = 1 << 16;

    pub fn first_of(buckets: f64) -> Self {
        Self { start: 0, width: Self::width(f64::from(Self::WHOLE) / buckets) }
    }

    /// The next one, which is `growth` times as wide.
    pub fn next(self, growth: f64) -> Option<Self> {
        let start = self.start + self.width;
        (start < Self::WHOLE).then(|| Self { start, width: Self::width(f64::from(self.width) * growth) })
    }

    fn width(wanted: f64) -> u32 {
        (wanted as u32).clamp(Self::WHOLE >> 10, Self::WHOLE)
    }

    #[inline]
    pub fn has(self, value: Id) -> bool {
        let place = (value.bits().wrapping_mul(0xd6e8_feb8_6659_fd93) >> 48) as u32;
        (self.start..self.start + self.width).contains(&place)
    }
}
