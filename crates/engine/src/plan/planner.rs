//! Makes the plan for a join, and keeps it until the sizes that it was made for have shifted.

use std::{collections::BTreeSet, rc::Rc};

use tessera_store::{Id, Order};

use super::{
    compile::compile,
    describe::describe,
    estimate::{estimates, questions},
    instance::DeltaRule,
    joins::{Joins, Task},
    order::{JoinOrder, choose},
    steps::Plan,
};
use crate::{
    execution::Execution,
    state::{Age, Cardinalities, Degrees, Keys, Question, Selection},
};

/// A plan is made anew when an atom has this many times more triples, or fewer.
const SIZE_SHIFT: u64 = 2;
/// A predicate with more triples than this is not broadcast whole.
const BROADCAST_TRIPLES_MAX: f64 = (1 << 20) as f64;
/// A deletion fetches tables twice, for the closure before it and after. So it wants the hubs' triples only if it has a row for
/// every so many of them.
const TRIPLES_PER_ROW_MAX: f64 = 4.0;
/// An early join wants all triples of a predicate if so many such tables take no longer to fetch than an empty round.
const TINY_TABLES_PER_ROUND: u64 = 8;
/// A look-up that may be under more predicates than this wants no broadcast tables.
const BROADCAST_PREDICATES_MAX: usize = 16;

/// All that plans are chosen by. It is the same on every worker.
#[derive(Clone, Copy)]
pub(crate) struct Planner<'a> {
    pub execution: &'a Execution,
    pub cardinalities: &'a Cardinalities,
    pub degrees: &'a Degrees,
    /// The [ids](super::RangeIndex::id) of those that are stored.
    pub range_indexes: &'a [u64],
}

impl Planner<'_> {
    /// If the plan is new, it is described in `descriptions`.
    pub fn plan(self, task: Task, descriptions: Option<&mut Vec<String>>) -> Rc<Plan> {
        if let Some(plan) = task.earlier_plan() {
            return plan;
        }
        let order = self.order(&task);
        let mut plan = compile(&task, order.as_ref());
        if let Some(order) = &order {
            if plan.carried_set.is_some() && plan.index_builder.is_none() {
                plan.buckets =
                    order.peak_cells / self.execution.cells_per_bucket(self.cardinalities.total.all());
            }
            plan.wanted = self.wanted_tables(&task, order);
            descriptions.into_iter().for_each(|all| all.push(describe(&self.execution.rules, &task, order)));
        }
        let (plan, mut plans) = (Rc::new(plan), task.instance.plans.borrow_mut());
        plans.retain(|(before, _)| !before.is_same_join(&task.delta_rule));
        plans.push((task.delta_rule, plan.clone()));
        plan
    }

    /// The plans that join one triple of `predicate` with all that is stored, for running ahead. Each worker makes its own.
    pub fn plans_ahead(self, joins: &Joins, predicate: Id) -> Vec<&Plan> {
        let plan = |(instance, atom)| {
            let mut task = Task::semi_naive(instance, None, self.cardinalities)?;
            let new = || {
                task.delta_rule = DeltaRule { delta: Some(atom), starts_with_delta: true, ..task.delta_rule };
                task.delta_rule.sizes[atom] = 1;
                compile(&task, self.order(&task).as_ref())
            };
            Some(instance.plans_ahead[atom].get_or_init(new))
        };
        joins.triggered_by([predicate]).filter_map(plan).collect()
    }

    fn order(self, task: &Task) -> Option<JoinOrder> {
        choose(task, &estimates(task, self.cardinalities, self.degrees), self)
    }

    /// A predicate is worth broadcasting if that moves less than shipping the rows to it would.
    fn wanted_tables(self, Task { instance, delta_rule }: &Task, order: &JoinOrder) -> Vec<Selection> {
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
                let is_tiny = delta_rule.sizes[atom] * TINY_TABLES_PER_ROUND
                    <= self.execution.tuning.round_cost_triples;
                let is_cheap = triples * workers
                    <= BROADCAST_TRIPLES_MAX.max(self.cardinalities.total.all() as f64 / 2.0);
                let has_few_rows = stage.rows * TRIPLES_PER_ROW_MAX < triples.min(BROADCAST_TRIPLES_MAX);
                let keys = match order {
                    _ if is_small && is_cheap && stage.shipments > 4.0 * triples * workers => Keys::All,
                    // A row for a hub object would go to every partition.
                    Order::ByObject if stage.rows * partitions > 8.0 * triples * workers => Keys::Hubs,
                    // Rounds are thin and many, and each would take an exchange for these rows.
                    _ if is_tiny && delta_rule.is_early && stage.shipments > 0.0 => Keys::All,
                    _ if has_few_rows && !delta_rule.is_early && delta_rule.ages.contains(&Age::Given) => {
                        continue;
                    }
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

impl Task<'_> {
    /// The plan that was made for the same join in an earlier round, if it still fits.
    fn earlier_plan(&self) -> Option<Rc<Plan>> {
        let (plans, now) = (self.instance.plans.borrow(), &self.delta_rule);
        let (before, plan) = plans.iter().find(|(before, _)| before.is_same_join(now))?;
        let is_close = |(a, b): (&u64, &u64)| *a.max(b) <= SIZE_SHIFT * a.min(b);
        let has_no_choice = now.sizes.len() <= 1;
        let fits =
            before.ages == now.ages && (has_no_choice || before.sizes.iter().zip(&now.sizes).all(is_close));
        fits.then(|| plan.clone())
    }
}

/// What should be measured before `tasks` are planned.
pub(crate) fn questions_for(tasks: &[Task], cardinalities: &Cardinalities) -> BTreeSet<Question> {
    let unplanned = tasks.iter().filter(|task| task.earlier_plan().is_none());
    unplanned.flat_map(|task| questions(task, cardinalities)).collect()
}
