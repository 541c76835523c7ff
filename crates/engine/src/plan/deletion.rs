//! The joins of a [deletion](crate::maintain::Deletion). Each starts from triples that it is [given](crate::state::Age::Given), and is planned like any
//! other.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use hashbrown::HashMap;
use tessera_store::{Id, Order};

use super::{
    instance::{Instance, Strategy},
    joins::Joins,
    program::{Program, with_sources},
    table::{self, Row},
    template::{Atom, Condition, Shape, Template},
};
use crate::state::Broadcast;

/// The predicates whose asserted triples make terms equal whatever a deletion retires: by rules that stay, with asserted schema.
pub(crate) struct Grounds {
    /// The two ends of each triple are equal.
    pub links: BTreeSet<Id>,
    /// The values of each key are equal, in this order.
    pub functionals: BTreeSet<(Id, Order)>,
}

impl Grounds {
    /// The `schema` must have its births.
    pub fn of(program: &Program, schema: &Broadcast) -> Self {
        let (mut sources, mut functionals) = (HashMap::<Id, Vec<Id>>::new(), BTreeSet::new());
        for (template, rows) in program.tables_without_aliases() {
            let (copy, functional) = (template.copy(), template.functional());
            let is_certain = |row: &&Row| program.is_certain(&template, row, schema);
            for row in rows.iter().filter(|_| copy.is_some() || functional.is_some()).filter(is_certain) {
                copy.inspect(|&[from, to]| sources.entry(row[to]).or_default().push(row[from]));
                functionals.extend(functional.map(|(predicate, order)| (row[predicate], order)));
            }
        }
        Self { links: with_sources(program.constants.same_as(), sources), functionals }
    }

    /// Each predicate, with the order whose keys are the terms that it makes equal.
    pub fn about_members(&self) -> impl Iterator<Item = (Id, Order)> {
        let other = |order| if order == Order::BySubject { Order::ByObject } else { Order::BySubject };
        let functionals = self.functionals.iter().map(move |&(predicate, order)| (predicate, other(order)));
        self.links.iter().map(|&predicate| (predicate, Order::BySubject)).chain(functionals)
    }
}

/// If the `template` is a chain: the predicate that a `row` carries, and the one that it is carried along.
fn chain_of(template: &Template, row: &Row) -> Option<(Id, Id)> {
    let Shape::Chain { carried, along } = template.shape else { return None };
    Some((row[carried], row[along]))
}

impl Program {
    /// The templates that have chains with this `strategy`, and the groups of those.
    fn chains(&self, strategy: Strategy) -> impl Iterator<Item = (Template, Vec<(Vec<Row>, Strategy)>)> {
        self.tables().filter_map(move |(template, rows)| {
            let mut groups = self.group(template.shape, rows);
            groups.retain(|it| it.1 == strategy);
            (!groups.is_empty()).then_some((template, groups))
        })
    }

    /// Each predicate that only one chain carries, with the other, transitive one that it is carried along, in order.
    pub fn linear_chains(&self) -> Vec<(Id, Id)> {
        let mut chains = BTreeSet::new();
        for (template, groups) in self.chains(Strategy::Linear) {
            chains.extend(groups.iter().flat_map(|it| &it.0).filter_map(|row| chain_of(&template, row)));
        }
        chains.into_iter().collect()
    }

    fn tables_without_aliases(&self) -> impl Iterator<Item = (Template, Vec<Row>)> {
        self.tables().filter(|it| !it.0.mentions_an_alias(&self.constants))
    }

    /// Whether the rule of a `row` stays, and its `schema` is asserted.
    fn is_certain(&self, template: &Template, row: &Row, schema: &Broadcast) -> bool {
        !self.removed.contains(&table::rule_of(row)) && table::is_asserted(template, row, schema)
    }

    /// Each predicate with a transitive one that it is carried along whatever a deletion retires, in order. A transitive predicate
    /// comes only with itself, and an equivalence not at all. The `schema` must have its births.
    pub fn firm_chains(&self, schema: &Broadcast) -> Vec<(Id, Id)> {
        let mut chains = BTreeSet::new();
        for (template, rows) in self.tables_without_aliases() {
            for (chain, row) in rows.iter().filter_map(|row| Some((chain_of(&template, row)?, row))) {
                chains.extend(self.is_certain(&template, row, schema).then_some(chain));
            }
        }
        let is_plain =
            |it: Id| it.is_resource() && Some(it) != self.constants.same_as() && !self.closed().contains(&it);
        let is_firm = |&(carried, along): &(Id, Id)| {
            is_plain(carried)
                && is_plain(along)
                && chains.contains(&(along, along))
                && (carried == along || !self.may_be_transitive(carried))
        };
        chains.iter().copied().filter(is_firm).collect()
    }
}

impl Joins {
    /// The joins that find what the rules have derived from the given triples.
    ///
    /// They leave out tests that two terms differ. Terms that differed when the rule fired may have been merged since.
    pub fn overdeleting(program: &Program) -> Self {
        Self::lenient(program, None)
    }

    /// Joins that take a given pair of a transitive predicate to all the paths that end in it, and not only to those with one more edge.
    pub fn leaping(program: &Program) -> Self {
        let mut joins = Self::default();
        for (template, mut groups) in program.chains(Strategy::Transitive) {
            groups.iter_mut().for_each(|(_, strategy)| *strategy = Strategy::Plain);
            joins.push(Template { shape: Shape::Plain, ..template }, groups, 1..2);
        }
        joins
    }

    /// [`Joins::overdeleting`] for the rules that are being removed. These joins are to be run over all triples.
    pub fn of_removed_rules(program: &Program) -> Self {
        Self::lenient(program, Some(&program.removed))
    }

    fn lenient(program: &Program, only: Option<&BTreeSet<usize>>) -> Self {
        let mut joins = Self::default();
        for (template, mut rows) in program.tables() {
            rows.retain(|row| only.is_none_or(|rules| rules.contains(&table::rule_of(row))));
            let mut lenient = Template { shape: Shape::Plain, ..template.clone() };
            lenient.conditions.retain(|condition| !matches!(condition, Condition::Different(..)));
            if only.is_none() && !template.schema.is_empty() && !rows.is_empty() {
                let constants = template.constant_rows(&program.constants).map(Row::from).collect();
                let schema = template.data.len()..template.data.len() + template.schema.len();
                joins.push(lenient.without_schema(), vec![(constants, Strategy::Plain)], schema);
            }
            // A closed component goes as a whole, so a subject that loses one pair loses all. Joining would be cubic.
            let is_closed_chain = |row: &mut Row| {
                matches!(template.shape, Shape::Chain { .. }) && program.is_closed(template.shape, row)
            };
            let closed = Vec::from_iter(rows.extract_if(.., is_closed_chain));
            if !closed.is_empty() {
                let data = vec![template.data[0], template.head[0]];
                joins.push(Template { data, ..lenient.clone() }, vec![(closed, Strategy::Plain)], 0..1);
            }
            joins.push(lenient, program.group(template.shape, rows), 0..template.data.len());
        }
        joins
    }

    /// The joins that find which of the given triples follow in one step from live ones, by the templates whose positions are `wanted`.
    /// They leave out the sorted `skipped` ones of the [linear chains](Program::linear_chains).
    pub fn rederiving(program: &Program, wanted: impl Fn(usize) -> bool, skipped: &[(Id, Id)]) -> Self {
        let mut joins = Self::default();
        joins.seeks_reasons = true;
        for (_, (template, mut rows)) in program.tables().enumerate().filter(|it| wanted(it.0)) {
            let is_skipped =
                |row: &Row| chain_of(&template, row).is_some_and(|it| skipped.binary_search(&it).is_ok());
            rows.retain(|row| !program.is_closed(template.shape, row) && !is_skipped(row));
            let mut groups = program.group(template.shape, rows);
            let linear = Vec::from_iter(groups.extract_if(.., |(_, strategy)| *strategy == Strategy::Linear));
            joins.push_for_heads(&template, &groups);
            if !linear.is_empty() {
                joins.push_for_subjects(template, linear);
            }
        }
        joins
    }

    /// The same by the linear chains alone.
    pub fn inheriting(program: &Program) -> Self {
        let mut joins = Self::default();
        joins.seeks_reasons = true;
        program
            .chains(Strategy::Linear)
            .for_each(|(template, groups)| joins.push_for_subjects(template, groups));
        joins
    }

    /// The joins that find which of the given triples follow, and whether from older ones, by the asserted part of the `schema`.
    ///
    /// They leave out linear chains, whose output is never spared. They also leave out rules with a constant that is an
    /// alias, since the age of that equality is not known. The positions of templates that are not wholly among them go to
    /// `left_out`, and so do those of all chains, whose strategies may change.
    pub fn supporting(program: &Program, schema: &Broadcast, left_out: &mut BTreeSet<usize>) -> Self {
        let mut joins = Self::default();
        (joins.limits_births, joins.takes_younger) = (true, true);
        for (position, (template, mut rows)) in program.tables().enumerate() {
            rows.retain(|row| !program.removed.contains(&table::rule_of(row)));
            let (all, has_alias) = (rows.len(), template.mentions_an_alias(&program.constants));
            rows.retain(|row| !has_alias && table::is_asserted(&template, row, schema));
            left_out.extend(
                (rows.len() < all || matches!(template.shape, Shape::Chain { .. })).then_some(position),
            );
            let mut groups = program.group(template.shape, rows);
            groups.retain(|(_, strategy)| *strategy == Strategy::Plain);
            joins.push_for_heads(&template, &groups);
        }
        joins
    }

    /// Adds a join for each atom of the head, in which that atom is part of the body too.
    fn push_for_heads(&mut self, template: &Template, groups: &[(Vec<Row>, Strategy)]) {
        for &head in &template.head {
            let data = [&template.data[..], &[head]].concat();
            let last = template.data.len()..data.len();
            self.push(
                Template { data, head: vec![head], shape: Shape::Plain, ..template.clone() },
                groups.into(),
                last,
            );
        }
    }

    /// Adds a join that passes all of a given subject's direct triples along a `chain` again. A subject mostly loses several
    /// objects at once, such as a class's superclasses, and gets them back as sets.
    fn push_for_subjects(&mut self, mut chain: Template, mut groups: Vec<(Vec<Row>, Strategy)>) {
        // The given triple's object gets a register of its own, before that of the rule.
        let any = chain.rule_register();
        for row in groups.iter_mut().flat_map(|(rows, _)| rows) {
            *row = [&row[..any], &[Id::MIN], &row[any..]].concat().into();
        }
        chain.labels.push("[]".into());
        chain.rules.iter_mut().for_each(|rule| rule.constants.push(None));
        chain.data.push(Atom { object: any, ..chain.head[0] });
        self.push(Template { shape: Shape::Plain, ..chain }, groups, 2..3);
    }

    fn push(&mut self, template: Template, groups: Vec<(Vec<Row>, Strategy)>, atoms: Range<usize>) {
        let template = Rc::new(template);
        for (rows, strategy) in groups {
            self.insert(Rc::new(Instance::new(template.clone(), rows, strategy)), atoms.clone());
        }
    }
}
