//! Keeps the tables of all templates in step with the schema and with equality. Does no I/O.
//!
//! A row of a table is *settled* once it has met all triples: from then on it only needs to meet each delta. A row that
//! is new, or in which a constant was renamed, is *fresh*, and gets one join over everything. If a template's schema is too
//! large to broadcast or too dear to keep up, all its atoms become data atoms for the rest of the execution. So they do
//! while it is a large share of the closure.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
};

use tessera_rules::RuleSet;
use tessera_store::{Id, Order};

use super::{
    constants::Constants,
    instance::{Instance, Strategy},
    table::{self, Row, Table},
    template::{Shape, Template, templates},
};
use crate::state::{Broadcast, Cardinalities, Keys, Selection};

/// How many rows a table may have beyond a few for each of its schema's triples.
const SPARE_ROWS: usize = 1 << 14;
/// Every worker holds a schema, and reads it anew in each execution. So beyond a floor, it is at most one in so many triples.
const TRIPLES_PER_SCHEMA_TRIPLE: u64 = 64;
/// How many rows may be made in an execution to keep one table up to date.
const TABLE_WORK_MAX: usize = 1 << 22;

/// A predicate under which all the values of one key are equal: a functional one, or by object an inverse functional one.
pub(crate) struct Functional {
    pub predicate: Id,
    pub order: Order,
    /// The rule that says so.
    pub rule: usize,
}

/// A predicate that is symmetric and transitive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Equivalence {
    pub predicate: Id,
    /// The rule that makes it transitive, which is credited with the pairs.
    pub rule: usize,
    /// Whether the triples before the delta are closed. If not, they are links too.
    pub was_closed: bool,
}

/// A template, and what the schema and equality have made of it.
struct TemplateState {
    template: Rc<Template>,
    table: Table,
    /// The rows of `table` that are not settled.
    fresh: Table,
    work: usize,
    /// The shape that the template had, if it has given up its schema.
    former_shape: Option<Shape>,
    /// The template as it was, if that was only because the schema is a large share of the closure.
    with_large_schema: Option<Rc<Template>>,
}

pub(crate) struct Program {
    pub constants: Constants,
    states: Vec<TemplateState>,
    /// Positions among `states`: those that were written with a schema, and those that have a shape.
    with_schema: Vec<usize>,
    with_shape: Vec<usize>,
    with_fresh_rows: BTreeSet<usize>,
    /// Those whose instances are out of date.
    stale: BTreeSet<usize>,
    /// For each predicate, those along which some chain carries it.
    chains: BTreeMap<Id, BTreeSet<Id>>,
    /// The predicates that are symmetric and transitive, each with the rule that makes it transitive.
    symmetric_and_transitive: BTreeMap<Id, usize>,
    /// The predicates whose symmetry and transitivity need no plans, because they have been closed.
    closed: Vec<Id>,
}

impl Program {
    pub fn new(rules: &RuleSet, partitions: usize) -> Self {
        let mut constants = Constants::new(rules.equality);
        let templates = templates(rules, partitions, &mut constants);
        rules.upper.constants().for_each(|text| _ = constants.position(text));
        let those = |have: fn(&Template) -> bool| {
            Vec::from_iter((0..templates.len()).filter(|&it| have(&templates[it])))
        };
        let (with_schema, with_shape) =
            (those(|template| !template.schema.is_empty()), those(|template| template.shape != Shape::Plain));
        let state = |template| TemplateState {
            template: Rc::new(template),
            table: Table::new(),
            fresh: Table::new(),
            work: 0,
            former_shape: None,
            with_large_schema: None,
        };
        let (with_fresh_rows, stale, chains, symmetric_and_transitive, closed) = Default::default();
        let states = templates.into_iter().map(state).collect();
        Self {
            constants,
            states,
            with_schema,
            with_shape,
            with_fresh_rows,
            stale,
            chains,
            symmetric_and_transitive,
            closed,
        }
    }

    /// Makes data of the schemas that have more triples than the `floor`, and than is their share of the closure. Once the
    /// closure has outgrown one, it is a schema again.
    pub fn weigh_schemas(&mut self, cardinalities: &Cardinalities, floor: u64) {
        let triples_max = floor.max(cardinalities.total.all() / TRIPLES_PER_SCHEMA_TRIPLE);
        for &position in &self.with_schema {
            let state = &self.states[position];
            let selections = self.selections(state.with_large_schema.as_ref().unwrap_or(&state.template));
            // Those with one object list predicates, and their count would be that of all objects.
            let whole = selections.iter().filter(|selection| selection.keys == Keys::All);
            let triples = whole.map(|it| cardinalities.get(it.predicate).all()).max().unwrap_or(0);
            let state = &mut self.states[position];
            if let Some(template) = state.with_large_schema.take_if(|_| 2 * triples <= triples_max) {
                (state.template, state.former_shape, state.table) = (template, None, Table::new());
                self.constants.renamed = true;
            } else if triples > triples_max && state.former_shape.is_none() {
                state.with_large_schema = Some(state.template.clone());
                state.give_up_schema();
                self.constants.renamed = true;
            }
        }
    }

    /// The broadcast tables that [`Program::update`] needs, beyond those that it has had before.
    pub fn schema(&self) -> BTreeSet<Selection> {
        if self.constants.renamed { self.whole_schema() } else { BTreeSet::new() }
    }

    /// The broadcast tables that the templates' tables are made of.
    pub fn whole_schema(&self) -> BTreeSet<Selection> {
        self.with_schema.iter().flat_map(|&it| self.selections(&self.states[it].template)).collect()
    }

    fn selections(&self, template: &Template) -> Vec<Selection> {
        let constants = template.constant_rows(&self.constants).next().expect("a template has a rule");
        template.schema.iter().map(|&atom| table::selection(template, atom, &constants)).collect()
    }

    /// Brings the tables up to date.
    pub fn update(&mut self, broadcast: &mut Broadcast) {
        let changed = mem::take(&mut broadcast.changed);
        let is_changed =
            |&it: &usize| self.selections(&self.states[it].template).iter().any(|it| changed.contains(it));
        let due: Vec<usize> = match self.constants.renamed {
            true => (0..self.states.len()).collect(),
            false if changed.is_empty() => return,
            false => self.with_schema.iter().copied().filter(is_changed).collect(),
        };
        self.constants.renamed = false;
        let mut shapes_changed = false;
        for position in due {
            let state = &mut self.states[position];
            let has_shape = state.former_shape.unwrap_or(state.template.shape) != Shape::Plain;
            if state.update(&self.constants, broadcast) {
                self.stale.insert(position);
                self.with_fresh_rows.insert(position);
                shapes_changed |= has_shape;
            }
        }
        self.with_fresh_rows.retain(|&position| !self.states[position].fresh.is_empty());
        if shapes_changed {
            // How one chain is best run depends on the others.
            self.chains = self.find_chains();
            self.symmetric_and_transitive = self.find_symmetric_and_transitive();
            self.stale.extend(&self.with_shape);
        }
    }

    /// The broadcast tables have been thrown away, so the next [update](Program::update) makes every table anew.
    pub fn forget_schema(&mut self) {
        self.constants.renamed = true;
    }

    /// Takes all rows as having met all triples, except those of the `unsettled` rules.
    pub fn settle(&mut self, unsettled: &[usize]) {
        let unsettled = BTreeSet::from_iter(unsettled);
        let Self { with_fresh_rows, states, stale, .. } = self;
        with_fresh_rows.retain(|&position| {
            let TemplateState { template, fresh, .. } = &mut states[position];
            fresh.retain(|row| unsettled.contains(&(row[template.rule_register()].bits() as usize)));
            stale.insert(position);
            !fresh.is_empty()
        });
    }

    /// The rules that have fresh rows.
    pub fn unsettled(&self) -> BTreeSet<usize> {
        let states = self.with_fresh_rows.iter().map(|&position| &self.states[position]);
        states
            .flat_map(|it| it.fresh.iter().map(|row| row[it.template.rule_register()].bits() as usize))
            .collect()
    }

    /// The rules that have given up their schema.
    pub fn without_schema(&self) -> impl Iterator<Item = usize> {
        let states = self.with_schema.iter().map(|&position| &self.states[position]);
        states.filter(|state| state.former_shape.is_some()).map(|state| state.template.rules[0].0)
    }

    /// The predicates that are both symmetric and transitive, but for `sameAs`, whose cliques are stored once.
    pub fn equivalences(&self) -> Vec<Equivalence> {
        let equivalence = |(&predicate, &rule): (&Id, &usize)| Equivalence {
            predicate,
            rule,
            was_closed: self.closed.contains(&predicate),
        };
        let all = self.symmetric_and_transitive.iter().map(equivalence);
        all.filter(|it| Some(it.predicate) != self.constants.same_as()).collect()
    }

    /// The predicates that a rule makes functional or inverse functional, with no further condition.
    pub fn functionals(&self) -> Vec<Functional> {
        let of = |TemplateState { template, table, .. }: &TemplateState| {
            let ((predicate, order), rule) = (template.functional()?, template.rules[0].0);
            Some(Vec::from_iter(table.iter().map(|row| Functional {
                predicate: row[predicate],
                order,
                rule,
            })))
        };
        self.with_shape.iter().filter_map(|&position| of(&self.states[position])).flatten().collect()
    }

    fn find_symmetric_and_transitive(&self) -> BTreeMap<Id, usize> {
        let (mut symmetric, mut transitive) = (BTreeSet::new(), BTreeMap::new());
        for TemplateState { template, table, .. } in
            self.with_shape.iter().map(|&position| &self.states[position])
        {
            match template.shape {
                Shape::Symmetry { predicate } => symmetric.extend(table.iter().map(|row| row[predicate])),
                Shape::Chain { carried, along } => {
                    let rows = table.iter().filter(|row| row[carried] == row[along]);
                    transitive.extend(rows.map(|row| (row[carried], template.rules[0].0)));
                }
                _ => {}
            }
        }
        transitive.retain(|predicate, _| symmetric.contains(predicate) && predicate.is_resource());
        transitive
    }

    pub fn closed(&self) -> &[Id] {
        &self.closed
    }

    /// These symmetric and transitive predicates, and no others, now have all their pairs.
    pub fn set_closed(&mut self, closed: Vec<Id>) {
        if closed != self.closed {
            self.closed = closed;
            self.stale.extend(&self.with_shape);
        }
    }

    pub(super) fn template_count(&self) -> usize {
        self.states.len()
    }

    /// The templates whose instances have changed since this was last called.
    pub(super) fn take_stale(&mut self) -> BTreeSet<usize> {
        mem::take(&mut self.stale)
    }

    /// The instances for the settled rows of a template, and those for its fresh rows.
    pub(super) fn instances(&self, position: usize) -> [Vec<Instance>; 2] {
        let TemplateState { template, table, fresh, .. } = &self.states[position];
        [Vec::from_iter(table.difference(fresh).cloned()), Vec::from_iter(fresh.iter().cloned())].map(
            |mut rows| {
                rows.retain(|row| !self.is_closed(template.shape, row));
                let groups = self.group(template.shape, rows).into_iter();
                groups.map(|(rows, strategy)| Instance::new(template.clone(), rows, strategy)).collect()
            },
        )
    }

    /// Each template, with all its rows. None of them makes tuples.
    pub(super) fn tables(&self) -> impl Iterator<Item = (Template, Vec<Row>)> {
        self.states.iter().map(|it| (it.template.without_making_tuples(), it.table.iter().cloned().collect()))
    }

    /// Whether a chain carries `predicate` along itself.
    pub fn is_transitive(&self, predicate: Id) -> bool {
        self.chains.get(&predicate).is_some_and(|along| along.contains(&predicate))
    }

    /// Groups the rows that can be planned for as one. Each pair of predicates in a chain gets plans of its own, since
    /// only some pairs can be run linearly.
    pub(super) fn group(&self, shape: Shape, rows: Vec<Row>) -> Vec<(Vec<Row>, Strategy)> {
        match shape {
            Shape::Chain { carried, along } => {
                let strategy = |row: &Row| match self.is_closed(shape, row) {
                    true => Strategy::Plain,
                    false => self.strategy(row[carried], row[along]),
                };
                rows.iter().map(|row| (vec![row.clone()], strategy(row))).collect()
            }
            _ => Vec::from_iter((!rows.is_empty()).then_some((rows, Strategy::Plain))),
        }
    }

    pub(super) fn is_closed(&self, shape: Shape, row: &[Id]) -> bool {
        match shape {
            Shape::Symmetry { predicate } => self.closed.contains(&row[predicate]),
            Shape::Chain { carried, along } => {
                row[carried] == row[along] && self.closed.contains(&row[carried])
            }
            _ => false,
        }
    }

    fn find_chains(&self) -> BTreeMap<Id, BTreeSet<Id>> {
        let mut chains = BTreeMap::<Id, BTreeSet<Id>>::new();
        for state in self.with_shape.iter().map(|&position| &self.states[position]) {
            match (state.template.shape, state.former_shape) {
                // Nobody knows what that one carries, so none counts as linear.
                (_, Some(Shape::Chain { .. })) => return BTreeMap::new(),
                (Shape::Chain { carried, along }, _) => {
                    state
                        .table
                        .iter()
                        .for_each(|row| _ = chains.entry(row[carried]).or_default().insert(row[along]));
                }
                _ => {}
            }
        }
        chains
    }

    /// A chain may ignore its own output if `along` is transitive: whatever a triple that was carried from `y` to `z`
    /// could reach, the triple at `y` reaches too. One flag tells such triples apart, so there must be no second chain
    /// that could be meant. A chain that is deleted takes its output with it, so a flag never changes its meaning.
    fn strategy(&self, carried: Id, along: Id) -> Strategy {
        let is_linear = self.chains.get(&carried).is_some_and(|others| others.len() == 1)
            && self.chains.get(&along).is_some_and(|others| others.contains(&along));
        match is_linear {
            true if carried == along => Strategy::Transitive,
            true => Strategy::Linear,
            false => Strategy::Plain,
        }
    }
}

impl TemplateState {
    fn give_up_schema(&mut self) {
        (self.former_shape, self.template) =
            (Some(self.template.shape), Rc::new(self.template.without_schema()));
        self.table.clear();
    }

    /// Returns whether the table has changed.
    fn update(&mut self, constants: &Constants, broadcast: &Broadcast) -> bool {
        let rows = Vec::from_iter(self.template.constant_rows(constants));
        // A chain gets plans for each row.
        let rows_max =
            if matches!(self.template.shape, Shape::Chain { .. }) { SPARE_ROWS } else { usize::MAX };
        let evaluated = (!self.template.schema.is_empty()).then(|| {
            let table =
                table::evaluate(&self.template, rows[0].clone(), broadcast, SPARE_ROWS, &mut self.work);
            table.filter(|table| self.work <= TABLE_WORK_MAX && table.len() <= rows_max)
        });
        if evaluated == Some(None) {
            self.give_up_schema();
        }
        let table = evaluated.flatten().unwrap_or_else(|| rows.into_iter().map(Row::from).collect());
        if table == self.table {
            return false;
        }
        self.fresh = table
            .iter()
            .filter(|row| self.fresh.contains(*row) || !self.table.contains(*row))
            .cloned()
            .collect();
        self.table = table;
        true
    }
}
