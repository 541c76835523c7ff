//! Extends bindings by matches, and adds up those that have become equal once their counted variables are unbound.

use hashbrown::HashMap;
use tessera_store::{Id, Layout, Partition};

use super::cliques::CliqueCounter;
use crate::request::binding::{Binding, Bindings};
use crate::request::search::{Atom, Found, Search};
use crate::{Pattern, View};

/// Extends a binding by the matches of one pattern. It holds each back until it has seen that the next one differs.
pub(super) struct Merger {
    pub atom: Atom,
    /// The aggregated variables that nothing later reads.
    aggregated: Vec<usize>,
    held: Binding,
    is_holding: bool,
    next: Binding,
    /// Whether `next` extends the present binding.
    has_begun: bool,
    pub is_used: bool,
}

impl Merger {
    pub fn new(atom: Atom, aggregated: Vec<usize>) -> Self {
        let (held, next) = Default::default();
        Self { atom, aggregated, held, is_holding: false, next, has_begun: false, is_used: false }
    }

    /// `None` unless what was `found` agrees with `binding`. Otherwise a binding that is ready to go on, if there is one.
    /// It must be flushed before it is given another `binding`.
    #[inline(always)]
    pub fn add(
        &mut self,
        sizes: &mut CliqueWeights,
        binding: &Binding,
        found: &Found,
    ) -> Option<Option<&Binding>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.next.copy_from(binding);
        }
        if !self.next.bind(binding, &self.atom, found) {
            return None;
        }
        if self.aggregated.is_empty() {
            return Some(Some(&self.next));
        }
        sizes.aggregate(self.aggregated.iter().copied(), &mut self.next);
        if self.is_holding && self.held.is_like(&self.next) {
            self.held.count = self.held.count.saturating_add(self.next.count);
            return Some(None);
        }
        std::mem::swap(&mut self.held, &mut self.next);
        self.has_begun = std::mem::replace(&mut self.is_holding, true);
        Some(self.has_begun.then_some(&self.next))
    }

    #[inline]
    pub fn flush(&mut self, onwards: impl FnOnce(&Binding)) {
        self.has_begun = false;
        if std::mem::take(&mut self.is_holding) {
            onwards(&self.held);
        }
    }
}

/// Knows how many terms some values stand for.
pub(super) struct CliqueWeights<'a> {
    layout: &'a Layout,
    partition: &'a Partition,
    search: &'a Search,
    counter: Option<CliqueCounter<'a>>,
}

impl<'a> CliqueWeights<'a> {
    pub fn new(layout: &'a Layout, partition: &'a Partition, search: &'a Search) -> Self {
        Self { layout, partition, search, counter: None }
    }

    /// How many terms `key` stands for, if that is known here.
    #[inline(always)]
    pub fn of(&mut self, key: Id) -> Option<u64> {
        if self.search.view == View::Expanded && self.search.cliques.may_have(key) {
            self.count(key)
        } else {
            Some(1)
        }
    }

    fn count(&mut self, key: Id) -> Option<u64> {
        (key.partition() == self.partition.index && !self.layout.is_hub(key))
            .then(|| self.counter.get_or_insert_with(|| CliqueCounter::new(self.partition)).of(key))
    }

    /// Few bindings with as many solutions as `all`, which match one pattern. They keep only the keys whose sizes are not known here.
    pub fn added_up(&mut self, all: &Bindings) -> Bindings {
        let (mut known, mut others) = (0_u64, HashMap::<Pattern, u64>::new());
        for found in all.iter() {
            let (mut count, mut unknown) = (found.count(), [None; 3]);
            for key in found.ids() {
                match self.of(key) {
                    Some(size) => count = count.saturating_mul(size),
                    None => unknown = [Some(key), unknown[0], unknown[1]],
                }
            }
            let sum = if unknown[0].is_none() { &mut known } else { others.entry(unknown).or_default() };
            *sum = sum.saturating_add(count);
        }
        let mut left = Bindings::default();
        others
            .into_iter()
            .chain([([None; 3], known)])
            .for_each(|(keys, count)| left.push_seed(0, keys, Some(count)));
        left
    }

    /// Unbinds those of `variables` for which that is known, or all if their number does not matter.
    #[inline(always)]
    pub fn aggregate(&mut self, variables: impl Iterator<Item = usize>, binding: &mut Binding) {
        for variable in variables {
            let key = binding.get(variable).filter(|_| self.search.counted);
            if let Some(size) = key.map_or(Some(1), |key| self.of(key)) {
                binding.count = binding.count.saturating_mul(size);
                binding.set(variable, None);
            }
        }
    }
}
