//! Rules that would join the members of a clique in pairs can *wait*, so that the other rules merge those members first.
//!
//! A waiting row is fresh, and is neither joined nor settled. So there is no fixpoint while it waits, it meets all triples afterwards, and a
//! checkpoint needs nothing more than its rule among the unsettled ones. Which rows wait, and for how long, cannot change the closure.
//!
//! Meeting all triples has its price. So a row that has been [released](Program::release) does not wait again in that changeset.

use std::{mem, ptr, rc::Rc};

use tessera_store::Id;

use super::{Program, SchemaUse, TemplateState, shapes::made_transitive};
use crate::{
    plan::{
        instance::{Instance, Strategy},
        joins::Task,
        steps::Plan,
        table::{Row, Table},
        template::{Predicate, Shape, Template},
    },
    state::{Age, Cardinalities},
};

/// How soon a rule's pairs are taken for those of a clique.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trial {
    /// They have to do with equality, so they probably are.
    Strict,
    /// Any other rule that pairs terms. Its pairs mostly stay apart, and a wait then only adds to their cost.
    Lenient,
}

/// The rows of one template that wait.
#[derive(Default)]
pub(super) struct Waiting {
    /// They are among the fresh ones.
    pub rows: Table,
    /// Those that have waited in this changeset, or still do.
    so_far: Table,
    /// Whether the template's [stars](crate::plan::template::Template::stars) have met all triples since the last row began to wait.
    pub star_is_settled: bool,
}

impl Program {
    /// The transitive predicates whose rules could wait, and which of their triples those rules have yet to see.
    pub fn transitives_that_may_wait(&self) -> impl Iterator<Item = (Id, Age)> {
        self.shaped().flat_map(move |state| {
            state.rows_that_may_wait().filter_map(move |row| {
                let predicate =
                    made_transitive(state.template.shape, row).filter(|&it| !self.is_equivalence(it))?;
                Some((predicate, if state.fresh.contains(row) { Age::All } else { Age::Delta }))
            })
        })
    }

    /// Has the rules wait that make these `predicates` transitive.
    pub fn hold_transitives(&mut self, predicates: &[Id]) {
        for position in self.with_shape.clone() {
            self.hold(position, |shape, row| {
                made_transitive(shape, row).is_some_and(|it| predicates.contains(&it))
            });
        }
    }

    /// The templates that have rows for a `trial`: those with stars and their tables, and the transitive ones that have lost theirs.
    /// No count of triples says how many pairs they would make.
    pub fn on_trial(&self, trial: Trial) -> Vec<usize> {
        let has_table = |position: &&usize| self.states[**position].schema_use == SchemaUse::Table;
        let is_transitive = |position: &&usize| matches!(self.states[**position].written.shape, Shape::Chain { carried, along } if carried == along);
        let transitive = self.with_schema.iter().filter(is_transitive).filter(move |it| !has_table(it));
        let all = transitive.chain(self.with_stars.iter().filter(has_table)).copied();
        let trial_of = |position| match self.rows_near_equality(position).next() {
            Some(_) => Some(Trial::Strict),
            None => self.states[position].rows_that_may_wait().next().map(|_| Trial::Lenient),
        };
        all.filter(|&position| trial_of(position) == Some(trial)).collect()
    }

    /// The next round's joins of the templates at these `positions`.
    pub fn tasks_of(&self, positions: &[usize], cardinalities: &Cardinalities) -> Vec<Task<'_>> {
        let instances = positions.iter().flat_map(|&it| self.states[it].instances.iter().flatten());
        let instances = Vec::from_iter(instances.map(Rc::as_ptr));
        let mut tasks = if instances.is_empty() { Vec::new() } else { self.tasks(cardinalities, false) };
        tasks.retain(|task| instances.contains(&ptr::from_ref(task.instance)));
        tasks
    }

    /// Has the rows wait whose `plans` have failed a `trial`. After a strict one, all that were on it wait.
    pub fn hold_after(&mut self, trial: Trial, plans: &[Rc<Plan>]) {
        let was_tried = |instance: &&Rc<Instance>| {
            instance.plans.borrow().iter().any(|(_, own)| plans.iter().any(|plan| Rc::ptr_eq(plan, own)))
        };
        for position in self.on_trial(trial) {
            let tried = self.states[position].instances.iter().flatten().filter(was_tried);
            let rows: Table = match trial {
                Trial::Strict => self.rows_near_equality(position).cloned().collect(),
                Trial::Lenient => tried.flat_map(|it| &it.rows).cloned().collect(),
            };
            self.hold(position, |_, row| rows.contains(row));
        }
    }

    /// The rows that may wait, and whose pairs lead to equality or share a key that does.
    fn rows_near_equality(&self, position: usize) -> impl Iterator<Item = &Row> {
        let state @ TemplateState { written, .. } = &self.states[position];
        let is_by_key = self.with_pairs_by_key.contains(&position);
        let takes_all = written.shape != Shape::Plain || is_by_key && written.head[0].kind != Predicate::Term;
        state.rows_that_may_wait().filter(move |row| {
            let mut read = written.links(&written.data).map(|atom| atom.relation(row));
            takes_all
                || self.shapes.leading_to_equality.contains(&written.head[0].relation(row))
                || is_by_key && read.any(|it| self.shapes.read_for_equality.contains(&it))
        })
    }

    fn hold(&mut self, position: usize, is_chosen: impl Fn(Shape, &[Id]) -> bool) {
        let state = &mut self.states[position];
        let chosen = state.rows_that_may_wait().filter(|row| is_chosen(state.template.shape, row));
        for row in Vec::from_iter(chosen.cloned()) {
            for table in [&mut state.fresh, &mut state.waiting.rows, &mut state.waiting.so_far] {
                table.insert(row.clone());
            }
            state.waiting.star_is_settled = false;
            self.with_waiting_rows.insert(position);
            self.with_fresh_rows.insert(position);
            self.with_stale_instances.insert(position);
        }
    }

    pub fn has_waiting_rows(&self) -> bool {
        self.with_waiting_rows.iter().any(|&position| !self.states[position].waiting.rows.is_empty())
    }

    /// Ends the wait of all rows.
    pub fn release(&mut self) {
        for &position in &self.with_waiting_rows {
            let released = mem::take(&mut self.states[position].waiting.rows);
            self.with_stale_instances.extend((!released.is_empty()).then_some(position));
        }
    }

    /// Ends the wait of the transitive rules, but lets them begin another. Their rows stay fresh.
    pub fn review_transitives(&mut self) {
        for &position in &self.with_waiting_rows {
            let state = &mut self.states[position];
            if matches!(state.written.shape, Shape::Chain { .. }) && !state.waiting.rows.is_empty() {
                let rows = mem::take(&mut state.waiting.rows);
                state.waiting.so_far.retain(|row| !rows.contains(row));
                self.with_stale_instances.insert(position);
            }
        }
    }

    /// Lets all rows wait again.
    pub fn begin_changeset(&mut self) {
        self.release();
        for position in mem::take(&mut self.with_waiting_rows) {
            self.states[position].waiting = Waiting::default();
        }
    }

    /// The version of `template` by which the rule at `position` is joined.
    pub(super) fn for_joining(&self, position: usize, template: Rc<Template>) -> Rc<Template> {
        let leads_to_equality =
            |row: &Row| self.shapes.leading_to_equality.contains(&template.head[0].relation(row));
        let TemplateState { written, table, .. } = &self.states[position];
        let may_merge = !template.comparisons.is_empty()
            && self.with_stars.binary_search(&position).is_ok()
            && table.iter().any(leads_to_equality);
        may_merge.then(|| template.for_cliques(written.paired()?)).flatten().map_or(template, Rc::new)
    }

    /// The instances that stand in for the waiting rows, if the template at `position` has stars.
    pub(super) fn stars(&self, position: usize) -> Vec<Rc<Instance>> {
        let TemplateState { written, waiting, .. } = &self.states[position];
        let instance = |star| {
            let rows = Vec::from_iter(waiting.rows.iter().cloned());
            Rc::new(Instance::new(self.for_joining(position, Rc::new(star)), rows, Strategy::Plain))
        };
        if waiting.rows.is_empty() { Vec::new() } else { written.stars().map(instance).collect() }
    }

    /// From now on, the stars of the waiting rows are joined with each delta.
    pub(super) fn settle_stars(&mut self) {
        for &position in &self.with_waiting_rows {
            let was_settled = mem::replace(&mut self.states[position].waiting.star_is_settled, true);
            self.with_stale_instances.extend((!was_settled).then_some(position));
        }
    }
}

impl TemplateState {
    fn rows_that_may_wait(&self) -> impl Iterator<Item = &Row> {
        self.table.difference(&self.waiting.so_far)
    }
}
