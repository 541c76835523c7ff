//! Picks the joins that are worth running: those that have something to start from, and no empty atom.

use std::{ops::Range, rc::Rc};

use hashbrown::HashMap;
use tessera_store::{Id, Span};

use super::{
    instance::{DeltaRule, Instance, Strategy},
    steps::Plan,
    template::Shape,
};
use crate::state::{Age, Cardinalities, Count};

/// Instances, each with the atoms that can trigger it. A round, a [deletion](super::deletion) and the [upper layer](super::upper)
/// each have their own.
#[derive(Default)]
pub(crate) struct Joins {
    instances: Vec<Rc<Instance>>,
    /// An instance's position and an atom of it, under each predicate that the atom can match. Under `None` if it can match any.
    triggers: HashMap<Option<Id>, Vec<(usize, usize)>>,
    /// These are as in a [`DeltaRule`].
    pub(super) seeks_reasons: bool,
    pub(super) limits_births: bool,
    pub(super) takes_younger: bool,
}

/// One join that is to be planned and run.
pub(crate) struct Task<'j> {
    pub(super) instance: &'j Instance,
    pub(super) delta_rule: DeltaRule,
}

impl Joins {
    pub(super) fn insert(&mut self, instance: Rc<Instance>, atoms: Range<usize>) {
        for atom in atoms {
            let listed = instance.predicates[atom].as_deref();
            for predicate in listed.map_or(vec![None], |listed| listed.iter().copied().map(Some).collect()) {
                self.triggers.entry(predicate).or_default().push((self.instances.len(), atom));
            }
        }
        self.instances.push(instance);
    }

    /// Each atom that can match one of the `predicates`, with its instance.
    pub(super) fn triggered_by(
        &self,
        predicates: impl IntoIterator<Item = Id>,
    ) -> impl Iterator<Item = (&Instance, usize)> {
        let (mut triggered, under) =
            (Vec::new(), |predicate| self.triggers.get(&predicate).into_iter().flatten());
        let mut open_to_any = Vec::from_iter(under(None).copied());
        for predicate in predicates {
            let may_match = |&mut (instance, atom): &mut (usize, usize)| {
                self.instances[instance].template.data[atom].kind.ranges_over(predicate)
            };
            triggered.extend(under(Some(predicate)).copied().chain(open_to_any.extract_if(.., may_match)));
        }
        triggered.sort_unstable();
        triggered.dedup();
        triggered.into_iter().map(|(instance, atom)| (&*self.instances[instance], atom))
    }

    /// The joins over all triples.
    pub fn tasks_for_all(&self, cardinalities: &Cardinalities) -> Vec<Task<'_>> {
        self.instances.iter().filter_map(|instance| Task::semi_naive(instance, None, cardinalities)).collect()
    }

    /// The joins that find all matches with a triple of the delta.
    pub fn tasks_for_delta(&self, cardinalities: &Cardinalities) -> Vec<Task<'_>> {
        let triggered = self.triggered_by(cardinalities.in_delta());
        triggered
            .filter_map(|(instance, atom)| Task::semi_naive(instance, Some(atom), cardinalities))
            .collect()
    }

    /// The joins that start from some triples, of which there are the `given` counts.
    pub fn tasks(&self, cardinalities: &Cardinalities, given: &Cardinalities) -> Vec<Task<'_>> {
        let task = |(instance, trigger)| {
            let mut task = Task::new(instance, Some(trigger), |atom| match atom == trigger {
                true => (Age::Given, instance.count(atom, given).all()),
                false => (Age::All, instance.count(atom, cardinalities).all()),
            })?;
            (task.delta_rule.starts_with_delta, task.delta_rule.limits_births) = (true, self.limits_births);
            task.delta_rule.seeks_reasons = self.seeks_reasons || self.limits_births;
            task.delta_rule.takes_younger = self.takes_younger;
            Some(task)
        };
        self.triggered_by(given.within(Span::ALL).map(|(predicate, _)| predicate)).filter_map(task).collect()
    }

    /// The same for triples that are yet to be filed and counted, and are `expected` to have these counts.
    pub fn early_tasks(&self, cardinalities: &Cardinalities, expected: &Cardinalities) -> Vec<Task<'_>> {
        let mut tasks = self.tasks(cardinalities, expected);
        tasks.iter_mut().for_each(|task| task.delta_rule.is_early = true);
        tasks
    }
}

impl<'j> Task<'j> {
    /// `range` says which triples an atom ranges over, and how many those are. `None` if an atom has none.
    fn new(
        instance: &'j Instance,
        delta: Option<usize>,
        range: impl Fn(usize) -> (Age, u64),
    ) -> Option<Self> {
        let each =
            (0..instance.template.data.len()).map(|atom| Some(range(atom)).filter(|&(_, size)| size > 0));
        let (ages, sizes) = each.collect::<Option<_>>()?;
        Some(Self { instance, delta_rule: DeltaRule { delta, ages, sizes, ..DeltaRule::default() } })
    }

    /// The join for the `delta` of one atom, or else over all triples. The atoms before that one see only older triples, so
    /// that no match is found by two joins.
    pub(super) fn semi_naive(
        instance: &'j Instance,
        delta: Option<usize>,
        cardinalities: &Cardinalities,
    ) -> Option<Self> {
        Self::new(instance, delta, |atom| match (delta, instance.count(atom, cardinalities)) {
            (Some(delta), Count { old, delta: 1.. }) if atom < delta => (Age::Old, old),
            (Some(delta), Count { old: 1.., delta: new }) if atom == delta => (Age::Delta, new),
            (_, count) => (Age::All, count.all()),
        })
    }

    /// How many triples its atoms range over together.
    pub fn triples(&self) -> u64 {
        self.delta_rule.sizes.iter().sum()
    }

    /// How many of them it is for.
    pub fn new_triples(&self) -> u64 {
        self.delta_rule.delta.map_or_else(|| self.triples(), |atom| self.delta_rule.sizes[atom])
    }

    /// Whether one of these early `plans` starts from the same atom.
    pub fn is_among(&self, plans: &[Rc<Plan>]) -> bool {
        let known = self.instance.plans.borrow();
        let early = known.iter().find(|(it, _)| it.is_early && it.delta == self.delta_rule.delta);
        early.is_some_and(|(_, own)| plans.iter().any(|plan| Rc::ptr_eq(plan, own)))
    }

    /// Whether an early plan would find all its matches, though the store lacks the delta of these `counts`.
    pub fn can_be_early(&self, counts: &Cardinalities) -> bool {
        let (template, trigger) = (&self.instance.template, self.delta_rule.delta);
        let is_stored = |atom| Some(atom) == trigger || self.instance.count(atom, counts).delta == 0;
        let lists_all_matches = !matches!(template.shape, Shape::SharedKey { .. } | Shape::Star { .. });
        lists_all_matches && template.tail.is_empty() && (0..template.data.len()).all(is_stored)
    }

    /// Whether one of these early `plans` has found all its matches.
    pub fn was_early(&self, plans: &[Rc<Plan>], counts: &Cardinalities) -> bool {
        self.is_among(plans) && self.can_be_early(counts)
    }

    pub(super) fn double_if_transitive(&mut self) {
        self.delta_rule.doubles =
            self.delta_rule.delta == Some(1) && self.instance.strategy == Strategy::Transitive;
    }
}
