//! Picks the joins that a round needs, and plans them. It looks only at the rules that the delta's predicates can trigger,
//! and keeps a plan until the sizes that it was made for have shifted.

use std::{
    cell::{OnceCell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use hashbrown::HashMap;
use tessera_store::{Id, Order};

use super::{
    compile::compile,
    describe::describe,
    estimate::{estimates, questions},
    instance::{DeltaRule, Instance, Strategy},
    order::{JoinOrder, choose},
    program::Program,
    steps::Plan,
};
use crate::{
    execution::Execution,
    state::{Age, Cardinalities, Degrees, Keys, Question, Selection},
};

/// A plan is made anew when an atom has this many times more triples, or fewer.
const SIZE_SHIFT: u64 = 2;
/// A predicate with more triples than this is not broadcast whole, nor searched for hub objects.
const BROADCAST_TRIPLES_MAX: f64 = (1 << 20) as f64;
/// A deletion has to fetch its tables twice. It wants those of hubs only if it has a row for so many triples in them.
const TRIPLES_PER_ROW_MAX: f64 = 4.0;
/// A look-up that may be under more predicates than this wants no broadcast tables.
const BROADCAST_PREDICATES_MAX: usize = 16;

/// An instance and the plans that have been made for it.
pub(super) struct Planned {
    pub instance: Instance,
    /// The latest for each atom's delta, with and without doubling.
    plans: RefCell<Vec<(DeltaRule, Rc<Plan>)>>,
    /// For each atom, the plan for running ahead from it.
    plans_ahead: Vec<OnceCell<Option<Plan>>>,
}

/// A template, one of its settled instances, and one of that's data atoms.
type AtomAddress = (usize, usize, usize);

/// One of the joins that a round needs.
pub(crate) struct Task<'p>(pub(super) &'p Planned, pub(super) DeltaRule);

pub(crate) struct Planner<'a> {
    execution: &'a Execution,
    /// By template.
    settled: Vec<Vec<Planned>>,
    fresh: Vec<Planned>,
    /// The atoms that a predicate's delta can match, and those that any can.
    by_predicate: HashMap<Id, Vec<AtomAddress>>,
    for_any_predicate: Vec<AtomAddress>,
}

impl<'a> Planner<'a> {
    pub fn new(execution: &'a Execution, program: &Program) -> Self {
        let settled = (0..program.template_count()).map(|_| Vec::new()).collect();
        let (fresh, by_predicate, for_any_predicate) = Default::default();
        Self { execution, settled, fresh, by_predicate, for_any_predicate }
    }

    /// Catches up with `program`, whose fresh rows must be settled before this is called again.
    pub fn update(&mut self, program: &mut Program) {
        self.fresh.clear();
        let stale = program.take_stale();
        for &template in &stale {
            let [settled, fresh] = program.instances(template);
            self.settled[template] = settled.into_iter().map(Planned::new).collect();
            self.fresh.extend(fresh.into_iter().map(Planned::new));
        }
        if !stale.is_empty() {
            self.list_by_predicate();
        }
    }

    /// Lists the atoms of the settled instances under the predicates that can trigger them.
    fn list_by_predicate(&mut self) {
        (self.by_predicate, self.for_any_predicate) = Default::default();
        for (template, instances) in self.settled.iter().enumerate() {
            for (number, Planned { instance, .. }) in instances.iter().enumerate() {
                for (atom, predicates) in
                    instance.predicates[..instance.template.leading_atoms()].iter().enumerate()
                {
                    let address = (template, number, atom);
                    match predicates {
                        Some(listed) => listed
                            .iter()
                            .for_each(|&it| self.by_predicate.entry(it).or_default().push(address)),
                        None => self.for_any_predicate.push(address),
                    }
                }
            }
        }
    }

    fn triggered_by(&self, predicate: Id) -> impl Iterator<Item = AtomAddress> {
        let may_match = move |&&(template, number, atom): &&AtomAddress| {
            let span = self.settled[template][number].instance.template.data[atom].kind.span();
            (span.start.predicate()..span.end.predicate()).contains(&predicate)
        };
        self.by_predicate
            .get(&predicate)
            .into_iter()
            .flatten()
            .chain(self.for_any_predicate.iter().filter(may_match))
            .copied()
    }

    /// The joins of the next round. If it is one for `doubling`, transitive rules double their paths.
    pub fn tasks(&self, cardinalities: &Cardinalities, doubling: bool) -> Vec<Task<'_>> {
        let mut triggered: Vec<_> =
            cardinalities.in_delta().iter().flat_map(|&it| self.triggered_by(it)).collect();
        triggered.sort_unstable();
        triggered.dedup();
        let for_delta = triggered
            .into_iter()
            .map(|(template, number, atom)| (&self.settled[template][number], Some(atom)));
        let task = |(planned, delta): (&'_ Planned, Option<usize>)| {
            let doubles = doubling && delta == Some(1) && planned.instance.strategy == Strategy::Transitive;
            Some(DeltaRule { doubles, ..planned.instance.delta_rule(delta, cardinalities)? })
        };
        let all = for_delta.chain(self.fresh.iter().map(|planned| (planned, None)));
        all.filter_map(|(planned, delta)| Some(Task(planned, task((planned, delta))?))).collect()
    }

    /// The plan for each of `tasks`. New ones are described in `descriptions`, if that is given.
    pub fn plans(
        &self,
        tasks: Vec<Task>,
        (cardinalities, degrees): (&Cardinalities, &Degrees),
        mut descriptions: Option<&mut Vec<String>>,
    ) -> Vec<Rc<Plan>> {
        let plan = |Task(planned, delta_rule): Task| {
            planned.plan_for(&delta_rule).unwrap_or_else(|| {
                let instance = &planned.instance;
                let order = self.order(instance, &delta_rule, cardinalities, degrees);
                let mut plan = compile(instance, &delta_rule, order.as_ref());
                if let Some(order) = &order {
                    if plan.carried_set.is_some() && plan.index_builder.is_none() {
                        plan.buckets =
                            order.peak_cells / self.execution.cells_per_bucket(cardinalities.total.all());
                    }
                    plan.wanted = self.wanted_tables(instance, &delta_rule, order, cardinalities);
                    descriptions.iter_mut().for_each(|all| {
                        all.push(describe(&self.execution.rules, instance, &delta_rule, order))
                    });
                }
                let plan = Rc::new(plan);
                let mut plans = planned.plans.borrow_mut();
                plans.retain(|(before, _)| !before.is_same_join(&delta_rule));
                plans.push((delta_rule, plan.clone()));
                plan
            })
        };
        tasks.into_iter().map(plan).collect()
    }

    /// The plans that take one triple with `predicate` and join it with all that is stored. Each worker makes its own.
    /// Linear chains are left out, because their flags are only right for triples that are stored.
    pub fn plans_ahead(&self, predicate: Id, cardinalities: &Cardinalities, degrees: &Degrees) -> Vec<&Plan> {
        let plan = |(template, number, atom): AtomAddress| {
            let Planned { instance, plans_ahead, .. } = &self.settled[template][number];
            let all =
                instance.delta_rule(None, cardinalities).filter(|_| instance.strategy == Strategy::Plain)?;
            let new = || {
                let mut delta_rule = DeltaRule { delta: Some(atom), starts_with_delta: true, ..all };
                delta_rule.sizes[atom] = 1;
                let order = self.order(instance, &delta_rule, cardinalities, degrees)?;
                Some(compile(instance, &delta_rule, Some(&order)))
            };
            plans_ahead[atom].get_or_init(new).as_ref()
        };
        self.triggered_by(predicate).filter_map(plan).collect()
    }

    fn order(
        &self,
        instance: &Instance,
        delta_rule: &DeltaRule,
        cardinalities: &Cardinalities,
        degrees: &Degrees,
    ) -> Option<JoinOrder> {
        choose(instance, delta_rule, &estimates(instance, delta_rule, cardinalities, degrees), self.execution)
    }

    /// A predicate is worth broadcasting if that moves less than shipping the rows to it would.
    fn wanted_tables(
        &self,
        instance: &Instance,
        delta_rule: &DeltaRule,
        order: &JoinOrder,
        cardinalities: &Cardinalities,
    ) -> Vec<Selection> {
        let (workers, partitions) =
            (self.execution.owning_workers() as f64, self.execution.owners.len() as f64);
        let mut wanted = Vec::new();
        for stage in order.stages.iter().filter(|stage| !stage.gathers) {
            let accesses = stage.operation.atoms();
            for &(atom, order) in accesses.iter().filter(|&&(atom, _)| delta_rule.ages[atom] != Age::Delta) {
                let listed =
                    instance.predicates[atom].as_deref().filter(|it| it.len() <= BROADCAST_PREDICATES_MAX);
                let triples = delta_rule.sizes[atom] as f64;
                let is_small = triples <= BROADCAST_TRIPLES_MAX;
                let is_cheap =
                    triples * workers <= BROADCAST_TRIPLES_MAX.max(cardinalities.total.all() as f64 / 2.0);
                let has_few_rows = stage.rows * TRIPLES_PER_ROW_MAX < triples.min(BROADCAST_TRIPLES_MAX);
                let keys = match order {
                    _ if is_small && is_cheap && stage.shipments > 4.0 * triples * workers => Keys::All,
                    // A row for a hub object would go to every partition.
                    Order::ByObject if is_small && stage.rows * partitions > 8.0 * triples * workers => {
                        Keys::Hubs
                    }
                    _ if has_few_rows && delta_rule.ages.contains(&Age::Given) => continue,
                    Order::BySubject => Keys::Hubs,
                    Order::ByObject => Keys::HubSubjects,
                };
                wanted.extend(listed.into_iter().flatten().map(|&predicate| Selection {
                    predicate,
                    order,
                    keys,
                }));
            }
        }
        wanted
    }
}

impl Planned {
    pub fn new(instance: Instance) -> Self {
        let plans_ahead = instance.template.data.iter().map(|_| OnceCell::new()).collect();
        Self { instance, plans: RefCell::default(), plans_ahead }
    }

    fn plan_for(&self, delta_rule: &DeltaRule) -> Option<Rc<Plan>> {
        let plans = self.plans.borrow();
        let (before, plan) = plans.iter().find(|(before, _)| before.is_same_join(delta_rule))?;
        let is_close = |(a, b): (&u64, &u64)| *a.max(b) <= SIZE_SHIFT * a.min(b);
        let has_choice = delta_rule.sizes.len() > 1;
        let fits = before.ages == delta_rule.ages
            && (!has_choice || before.sizes.iter().zip(&delta_rule.sizes).all(is_close));
        fits.then(|| plan.clone())
    }
}

/// What should be measured before `tasks` are planned.
pub(crate) fn questions_for(tasks: &[Task], cardinalities: &Cardinalities) -> BTreeSet<Question> {
    let unplanned = tasks.iter().filter(|Task(planned, delta_rule)| planned.plan_for(delta_rule).is_none());
    unplanned.flat_map(|Task(planned, _)| questions(&planned.instance, cardinalities)).collect()
}
