//! Instances: a template together with those rows of its table that share their plans.

use std::{
    cell::{OnceCell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use hashbrown::HashMap;
use tessera_store::Id;

use super::{
    steps::Plan,
    table::{Index, Row},
    template::{Register, Template},
};
use crate::state::{Age, Cardinalities, Count};

/// Where a register gets its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// It is the same in all rows of the table.
    Fixed,
    /// From the table or from the data, and the two must agree.
    Column,
    /// From the data alone.
    Data,
}

/// How a chain treats its own output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strategy {
    /// Like any other triples.
    Plain,
    /// It skips them: the first atom reads only [`DIRECT`](crate::state::DIRECT) triples, and the output lacks that flag.
    Linear,
    /// The same for transitivity, which may also [double its paths](crate::operators::Doubling).
    Transitive,
}

#[derive(Debug)]
pub(super) struct Instance {
    pub template: Rc<Template>,
    pub rows: Vec<Row>,
    pub sources: Vec<Source>,
    pub strategy: Strategy,
    /// The positions in the rule set of the rules that the rows come from.
    pub rules: Rc<[usize]>,
    /// For each data atom, the predicates that the rows allow, unless any will do. Sorted.
    pub predicates: Vec<Option<Rc<[Id]>>>,
    /// By their inputs and outputs.
    indexes: RefCell<HashMap<[Vec<Register>; 2], Rc<Index>>>,
    /// The latest plan for each of its joins.
    pub plans: RefCell<Vec<(DeltaRule, Rc<Plan>)>>,
    /// For each atom, the plan for running ahead from it.
    pub plans_ahead: Vec<OnceCell<Plan>>,
}

/// Which triples each atom of an instance ranges over in one join.
///
/// In a round, settled rows have one such join for each data atom that has a delta. Fresh rows have one, over everything.
#[derive(Clone, Debug, Default)]
pub(super) struct DeltaRule {
    /// The atom whose delta it is for.
    pub delta: Option<usize>,
    /// For each data atom, which triples it ranges over and how many those are.
    pub ages: Vec<Age>,
    pub sizes: Vec<u64>,
    /// Whether the plan has to start with the delta.
    pub starts_with_delta: bool,
    /// Whether it runs before the given triples have been filed, and so must read them by subject.
    pub is_early: bool,
    /// Whether it doubles the paths of a transitive predicate.
    pub doubles: bool,
    /// Whether it asks which of the given triples follow. They are then read by subject.
    pub seeks_reasons: bool,
    /// Whether the other atoms' triples must then be asserted, or older than the given one.
    pub limits_births: bool,
    /// Whether it [finds the other reasons too](super::Trigger::takes_younger).
    pub takes_younger: bool,
}

impl DeltaRule {
    /// Whether the two are the same join, perhaps over other triples.
    pub fn is_same_join(&self, other: &Self) -> bool {
        (self.delta, self.doubles, self.is_early) == (other.delta, other.doubles, other.is_early)
    }
}

impl Instance {
    /// There must be some `rows`.
    pub fn new(template: Rc<Template>, rows: Vec<Row>, strategy: Strategy) -> Self {
        let source = |register: Register| match template.is_in_table(register) {
            true if rows.iter().all(|row| row[register] == rows[0][register]) => Source::Fixed,
            true => Source::Column,
            false => Source::Data,
        };
        let sources: Vec<Source> = (0..=template.rule_register()).map(source).collect();
        let predicates = template.data.iter().map(|atom| {
            let stored =
                || values(&rows, atom.predicate).into_iter().filter_map(|value| atom.kind.stored(value));
            (sources[atom.predicate] != Source::Data)
                .then(|| BTreeSet::from_iter(stored()).into_iter().collect())
        });
        let rules = values(&rows, template.rule_register()).iter().map(|rule| rule.bits() as usize).collect();
        Self {
            predicates: predicates.collect(),
            plans: RefCell::default(),
            plans_ahead: vec![OnceCell::new(); template.data.len()],
            sources,
            rules,
            template,
            rows,
            strategy,
            indexes: RefCell::default(),
        }
    }

    pub fn is_fixed(&self, register: Register) -> bool {
        self.sources[register] == Source::Fixed
    }

    pub fn is_column(&self, register: Register) -> bool {
        self.sources[register] == Source::Column
    }

    /// For each data atom, whether variables connect it to the head or to the table. The others only need to have a match.
    pub fn connected_to_head(&self) -> Vec<bool> {
        let template = &self.template;
        let mut groups = Vec::from_iter(template.data.iter().map(|atom| atom.registers().to_vec()));
        groups.extend(template.conditions.iter().map(|condition| condition.registers().to_vec()));
        groups.extend(template.comparisons.iter().map(|it| it.sides.into_iter().flatten().collect()));
        let mut reached = Vec::from_iter((0..self.sources.len()).map(|register| self.is_column(register)));
        template.concluded().for_each(|register| reached[register] = true);
        let touches =
            |group: &[Register], reached: &[bool]| group.iter().any(|&it| reached[it] && !self.is_fixed(it));
        while let Some(place) = groups.iter().position(|group| touches(group, &reached)) {
            groups.swap_remove(place).into_iter().for_each(|register| reached[register] = true);
        }
        template.data.iter().map(|atom| touches(&atom.registers(), &reached)).collect()
    }

    /// The distinct values of a register that the table gives. Sorted.
    pub fn values(&self, register: Register) -> Vec<Id> {
        values(&self.rows, register)
    }

    pub fn index(&self, inputs: Vec<Register>, outputs: Vec<Register>) -> Rc<Index> {
        let new = |[inputs, outputs]: &[Vec<Register>; 2]| {
            Rc::new(Index::new(&self.rows, inputs.clone(), outputs.clone()))
        };
        self.indexes.borrow_mut().entry([inputs, outputs]).or_insert_with_key(new).clone()
    }

    /// How many distinct rows the table has if only the sorted `columns` count.
    pub fn distinct(&self, columns: Vec<Register>) -> f64 {
        if columns.is_empty() { 1.0 } else { self.index(columns, Vec::new()).rows as f64 }
    }

    /// The predicates of a data atom that have triples.
    pub fn counts(&self, atom: usize, cardinalities: &Cardinalities) -> impl Iterator<Item = (Id, Count)> {
        let listed = self.predicates[atom].iter().flat_map(|listed| listed.iter());
        let any = self.predicates[atom]
            .is_none()
            .then(|| cardinalities.within(self.template.data[atom].kind.span()));
        let listed = listed.map(|&predicate| (predicate, cardinalities.get(predicate)));
        listed.filter(|(_, count)| count.all() > 0).chain(any.into_iter().flatten())
    }

    /// Of all those predicates together.
    pub fn count(&self, atom: usize, cardinalities: &Cardinalities) -> Count {
        let mut sum = Count::default();
        self.counts(atom, cardinalities).for_each(|(_, more)| sum.add(more));
        sum
    }
}

fn values(rows: &[Row], register: Register) -> Vec<Id> {
    let mut values: Vec<Id> = rows.iter().map(|row| row[register]).collect();
    values.sort_unstable();
    values.dedup();
    values
}
