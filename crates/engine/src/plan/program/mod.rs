//! The rules as they stand in the present round. Does no I/O.
//!
//! Each template has a table, which changes when the schema does, and when equality renames a constant. A row of it is *settled*
//! once it has been joined with all triples, and from then on it is only joined with each delta. A new row is *fresh*, and is
//! joined with everything once.
//!
//! No row has a literal where its body has a predicate. As a predicate, a literal's id would be taken for a helper relation's.
//! So whoever reads a table may use its predicates as stored ones.
//!
//! A schema can be too large for a table on every worker. Its atoms are then joined like any others, and the table
//! has only the predicates that they name. It may have too many, since those atoms decide.

mod shapes;
mod waiting;

use std::{collections::BTreeSet, mem, rc::Rc};

use tessera_rules::{LoweredRule, RuleSet};
use tessera_store::Id;

pub(super) use self::shapes::with_sources;
use self::{shapes::Shapes, waiting::Waiting};
pub(crate) use self::{
    shapes::{Equivalence, Functional},
    waiting::Trial,
};
use super::{
    constants::Constants,
    instance::Instance,
    joins::{Joins, Task},
    steps::Operator,
    table::{self, Row, Table},
    template::{RangeIndex, Shape, Template, templates},
};
use crate::state::{Broadcast, Cardinalities, Keys, Selection};

/// How many rows a table may have beyond a few for each of its schema's triples.
const SPARE_ROWS: usize = 1 << 14;
/// Every worker holds the schema, and reads it again in each execution. So a large one may be at most one in so many triples.
const TRIPLES_PER_SCHEMA_TRIPLE: u64 = 64;
/// How many rows may be made in an execution to keep one table up to date.
const TABLE_WORK_MAX: usize = 1 << 22;

/// How a template's schema atoms are matched.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum SchemaUse {
    #[default]
    Table,
    /// As data, for as long as the schema is a large share of the closure.
    DataWhileLarge,
    /// As data for the rest of the execution, since the table did not fit or took too much work.
    Data,
}

/// A template, and what the schema and equality have made of it.
#[derive(Default)]
struct TemplateState {
    written: Rc<Template>,
    /// The same, or else its version without a schema.
    template: Rc<Template>,
    schema_use: SchemaUse,
    table: Table,
    /// The rows of `table` that are not settled.
    fresh: Table,
    waiting: Waiting,
    /// How many rows have been made for the table so far.
    work: usize,
    /// For the settled rows, and for the fresh ones.
    instances: [Vec<Rc<Instance>>; 2],
}

/// There may be thousands of templates and of rounds, so the lists of positions spare a round from going through all templates.
#[derive(Default)]
pub(crate) struct Program {
    pub constants: Constants,
    /// The positions of the rules that are being removed. They keep their rows until they are [forgotten](Self::forget_removed).
    pub removed: BTreeSet<usize>,
    without_rows: BTreeSet<usize>,
    states: Vec<TemplateState>,
    /// Positions among `states`.
    with_schema: Vec<usize>,
    with_shape: Vec<usize>,
    with_ranges: Vec<usize>,
    with_stars: Vec<usize>,
    with_pairs_by_key: BTreeSet<usize>,
    with_links: BTreeSet<usize>,
    with_copies: BTreeSet<usize>,
    /// Or with rows that have waited in this changeset.
    with_waiting_rows: BTreeSet<usize>,
    with_fresh_rows: BTreeSet<usize>,
    with_stale_instances: BTreeSet<usize>,
    shapes: Shapes,
    /// The instances of all settled rows, and of all fresh ones.
    joins: [Joins; 2],
}

impl Program {
    pub fn new(rules: &RuleSet, partitions: usize) -> Self {
        Self::of_lowered(rules, &rules.lowered(Id::packed_relations_max(partitions)))
    }

    pub fn of_lowered(rules: &RuleSet, lowered: &[LoweredRule]) -> Self {
        let mut program = Self { constants: Constants::new(rules), ..Self::default() };
        for (position, template) in
            templates(lowered, rules.equality, &mut program.constants).into_iter().enumerate()
        {
            program.with_schema.extend((!template.schema.is_empty()).then_some(position));
            program.with_shape.extend((template.shape != Shape::Plain).then_some(position));
            program.with_ranges.extend((!template.ranges.is_empty()).then_some(position));
            program.with_copies.extend((rules.equality && template.copy().is_some()).then_some(position));
            // A shared key costs only its members, whatever derives the key.
            if rules.equality && !matches!(template.shape, Shape::SharedKey { .. }) {
                program.with_stars.extend(template.paired().map(|_| position));
                program.with_pairs_by_key.extend(template.lists_pairs_by_key().then_some(position));
                program.with_links.extend(template.links(&template.head).next().map(|_| position));
            }
            let written = Rc::new(template);
            program.states.push(TemplateState {
                template: written.clone(),
                written,
                ..TemplateState::default()
            });
        }
        program.constants.extend(rules.upper.constants());
        program
    }

    /// Treats a schema as data if it has more triples than `floor`, and more than its share of the closure. It becomes a table
    /// again when it is below half of that.
    pub fn weigh_schemas(&mut self, cardinalities: &Cardinalities, floor: u64) {
        let triples_max = floor.max(cardinalities.total.all() / TRIPLES_PER_SCHEMA_TRIPLE);
        for &position in &self.with_schema {
            let state = &mut self.states[position];
            // An atom with a constant object is left out, since only the count for all objects is known.
            let whole = table::selections(&state.written, &self.constants).filter(|it| it.keys == Keys::All);
            let triples = whole.map(|it| cardinalities.get(it.predicate).all()).max().unwrap_or(0);
            match state.schema_use {
                SchemaUse::Table if triples > triples_max => state.use_schema(SchemaUse::DataWhileLarge),
                SchemaUse::DataWhileLarge if 2 * triples <= triples_max => state.use_schema(SchemaUse::Table),
                _ => continue,
            }
            self.constants.changed = true;
        }
    }

    /// The broadcast tables that [`Program::update`] needs, unless they are the same as last time.
    pub fn schema(&self) -> BTreeSet<Selection> {
        if self.constants.changed { self.whole_schema() } else { BTreeSet::new() }
    }

    /// The broadcast tables that the templates' tables are made of.
    pub fn whole_schema(&self) -> BTreeSet<Selection> {
        let states = self.with_schema.iter().map(|&it| &self.states[it]);
        let listings = states.clone().filter_map(|it| table::listing(&it.written, &self.constants));
        states.flat_map(|it| table::selections(&it.template, &self.constants)).chain(listings).collect()
    }

    /// Brings the tables up to date.
    pub fn update(&mut self, broadcast: &mut Broadcast) {
        let changed = mem::take(&mut broadcast.changed);
        let has_changed = |&it: &usize| {
            let TemplateState { written, template, .. } = &self.states[it];
            let listing = template.listed.and_then(|_| table::listing(written, &self.constants));
            table::selections(template, &self.constants).chain(listing).any(|it| changed.contains(&it))
        };
        let due: Vec<usize> = match self.constants.changed {
            true => (0..self.states.len()).collect(),
            false if changed.is_empty() => return,
            false => self.with_schema.iter().copied().filter(has_changed).collect(),
        };
        self.constants.changed = false;
        let (mut shapes_changed, mut copies_changed, mut links_changed) = (false, false, false);
        for position in due {
            if self.states[position].update(&self.constants, &self.without_rows, broadcast) {
                self.with_stale_instances.insert(position);
                self.with_fresh_rows.insert(position);
                shapes_changed |= self.states[position].written.shape != Shape::Plain;
                copies_changed |= self.with_copies.contains(&position);
                links_changed |= self.with_links.contains(&position) || self.states[position].written.equates;
            }
        }
        self.with_fresh_rows.retain(|&position| !self.states[position].fresh.is_empty());
        if shapes_changed {
            self.update_shapes();
        }
        if copies_changed {
            self.update_equating();
        }
        if links_changed && !self.with_stars.is_empty() {
            self.update_leading_to_equality();
        }
    }

    /// Has the next [update](Program::update) take away the rows of the rules that are being removed.
    pub fn forget_removed(&mut self) {
        self.constants.changed |= !self.removed.is_empty();
        self.without_rows.append(&mut self.removed);
    }

    /// Lets the next execution spend as much on the tables as this one could.
    pub fn forget_work(&mut self) {
        self.with_schema.iter().for_each(|&position| self.states[position].work = 0);
    }

    /// Marks all rows as settled, except those of the `unsettled` rules.
    pub fn settle(&mut self, unsettled: &[usize]) {
        let unsettled = BTreeSet::from_iter(unsettled);
        self.keep_fresh(|_, _, row| unsettled.contains(&table::rule_of(row)));
    }

    /// Marks the rows as settled that a round has just joined.
    pub fn settle_joined(&mut self) {
        self.keep_fresh(Self::is_held_back);
        self.settle_stars();
    }

    /// Whether a fresh `row` of a template is not to be joined yet.
    fn is_held_back(&self, state: &TemplateState, row: &[Id]) -> bool {
        self.awaits_closing(state.template.shape, row) || state.waiting.rows.contains(row)
    }

    fn keep_fresh(&mut self, stays: impl Fn(&Self, &TemplateState, &[Id]) -> bool) {
        for position in mem::take(&mut self.with_fresh_rows) {
            let mut fresh = mem::take(&mut self.states[position].fresh);
            let before = fresh.len();
            fresh.retain(|row| stays(self, &self.states[position], row));
            self.with_stale_instances.extend((fresh.len() < before).then_some(position));
            self.with_fresh_rows.extend((!fresh.is_empty()).then_some(position));
            self.states[position].fresh = fresh;
        }
    }

    /// The rules that have fresh rows.
    pub fn unsettled(&self) -> BTreeSet<usize> {
        self.with_fresh_rows
            .iter()
            .flat_map(|&position| &self.states[position].fresh)
            .map(|row| table::rule_of(row))
            .collect()
    }

    /// The rules whose schema is treated as data.
    pub fn without_schema(&self) -> impl Iterator<Item = usize> {
        let states = self.with_schema.iter().map(|&position| &self.states[position]);
        states
            .filter(|state| state.schema_use != SchemaUse::Table)
            .map(|state| state.template.rules[0].position)
    }

    /// The predicates under which the rules store the columns of tuples.
    pub fn tuple_columns(&self) -> impl Iterator<Item = Id> {
        self.states.iter().map(|it| &it.written).flat_map(|template| {
            let columns = template.tail.iter().flatten().flat_map(|operator| match operator {
                Operator::MakeTuple { columns, .. } => &columns[..],
                _ => &[],
            });
            columns.flat_map(|it| template.constant_rows(&self.constants).map(|row| row[it.predicate]))
        })
    }

    /// The range indexes that the rules can use.
    pub fn range_indexes(&self) -> BTreeSet<RangeIndex> {
        let mut indexes = BTreeSet::new();
        for template in self.with_ranges.iter().map(|&position| &self.states[position].written) {
            let registers = template.constant_rows(&self.constants).next().expect("a template has a rule");
            indexes.extend(template.ranges.iter().map(|atoms| atoms.index(&registers)));
        }
        indexes
    }

    /// Makes the instances that the tables now call for. The others stay, and so do their plans.
    pub fn update_joins(&mut self) {
        if self.with_stale_instances.is_empty() {
            return;
        }
        for position in mem::take(&mut self.with_stale_instances) {
            let state @ TemplateState { template, table, fresh, .. } = &self.states[position];
            let due = fresh.iter().filter(|row| !self.is_held_back(state, row));
            let both = [Vec::from_iter(table.difference(fresh).cloned()), Vec::from_iter(due.cloned())];
            let template = self.for_joining(position, template.clone());
            let mut instances: [Vec<_>; 2] = both.map(|mut rows| {
                rows.retain(|row| !self.is_closed(template.shape, row));
                let groups = self.group(template.shape, rows).into_iter();
                groups
                    .map(|(rows, strategy)| Rc::new(Instance::new(template.clone(), rows, strategy)))
                    .collect()
            });
            instances[usize::from(!state.waiting.star_is_settled)].extend(self.stars(position));
            self.states[position].instances = instances;
        }
        self.joins = Default::default();
        for (joins, instances) in self.joins.iter_mut().zip(0..) {
            for instance in self.states.iter().flat_map(|state| &state.instances[instances]) {
                joins.insert(instance.clone(), 0..instance.template.leading_atoms());
            }
        }
    }

    /// The joins of settled rows.
    pub fn settled(&self) -> &Joins {
        &self.joins[0]
    }

    /// The joins of the next round. If it is one for `doubling`, transitive rules double their paths.
    pub fn tasks(&self, cardinalities: &Cardinalities, doubling: bool) -> Vec<Task<'_>> {
        let [settled, fresh] = &self.joins;
        let mut tasks = settled.tasks_for_delta(cardinalities);
        tasks.iter_mut().filter(|_| doubling).for_each(Task::double_if_transitive);
        tasks.extend(fresh.tasks_for_all(cardinalities));
        tasks
    }

    /// Each template, with all its rows. None of them makes tuples.
    pub(super) fn tables(&self) -> impl Iterator<Item = (Template, Vec<Row>)> {
        self.states.iter().map(|it| (it.template.without_making_tuples(), it.table.iter().cloned().collect()))
    }
}

impl TemplateState {
    fn use_schema(&mut self, schema_use: SchemaUse) {
        self.template = match schema_use {
            SchemaUse::Table => self.written.clone(),
            SchemaUse::DataWhileLarge | SchemaUse::Data => Rc::new(self.written.without_schema()),
        };
        self.schema_use = schema_use;
        self.table.clear();
        self.waiting = Waiting::default();
    }

    /// Returns whether the table has changed.
    fn update(
        &mut self,
        constants: &Constants,
        without_rows: &BTreeSet<usize>,
        broadcast: &Broadcast,
    ) -> bool {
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
            self.use_schema(SchemaUse::Data);
        }
        let lacks_schema = self.schema_use != SchemaUse::Table;
        let (predicates, listed) =
            lacks_schema.then(|| table::listed(&self.written, constants, broadcast)).flatten().unzip();
        let has_new_columns = listed != self.template.listed;
        if has_new_columns {
            Rc::make_mut(&mut self.template).listed = listed;
            self.table.clear();
        }
        let constant_rows = || rows.into_iter().map(Row::from).collect();
        let mut table = evaluated.flatten().or(predicates).unwrap_or_else(constant_rows);
        table.retain(|row| self.template.can_match(row) && !without_rows.contains(&table::rule_of(row)));
        if table == self.table && !has_new_columns {
            return false;
        }
        self.fresh = table
            .iter()
            .filter(|row| self.fresh.contains(*row) || !self.table.contains(*row))
            .cloned()
            .collect();
        self.waiting.rows.retain(|row| table.contains(row));
        self.table = table;
        true
    }
}
