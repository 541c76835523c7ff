//! The joins of a [deletion](crate::maintain::deletion). Each starts from triples that it is [given](Age::Given), and is planned like any
//! other.

use std::{ops::Range, rc::Rc};

use tessera_store::Id;

use super::{
    instance::{DeltaRule, Instance, Strategy},
    planner::{Planned, Task},
    program::Program,
    table::{self, Row},
    template::{Atom, Condition, Shape, Template},
};
use crate::state::{Age, Broadcast, Cardinalities};

/// Instances, each with the atoms that are matched against the given triples. The [upper layer](super::upper) makes its own.
#[derive(Default)]
pub(crate) struct GivenJoins {
    pub(super) instances: Vec<(Planned, Range<usize>)>,
    /// Whether the triples of the other atoms must be older than the given one.
    pub(super) limits_births: bool,
}

impl GivenJoins {
    /// The joins that find what the rules have derived from the given triples.
    ///
    /// They make no test that two terms differ. Two that did are one term now, if the rule has made them equal.
    pub fn overdeleting(program: &Program) -> Self {
        let mut joins = Self::default();
        for (template, mut rows) in program.tables() {
            let mut lenient = Template { shape: Shape::Plain, ..template.clone() };
            lenient.conditions.retain(|condition| !matches!(condition, Condition::Different(..)));
            if !template.schema.is_empty() && !rows.is_empty() {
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

    /// The joins that find which of the given triples follow in one step from live ones.
    pub fn rederiving(program: &Program) -> Self {
        let mut joins = Self::default();
        for (template, mut rows) in program.tables() {
            rows.retain(|row| !program.is_closed(template.shape, row));
            let mut groups = program.group(template.shape, rows);
            let linear = Vec::from_iter(groups.extract_if(.., |(_, strategy)| *strategy == Strategy::Linear));
            joins.push_for_heads(&template, &groups);
            if !linear.is_empty() {
                joins.push_for_subjects(template, linear);
            }
        }
        joins
    }

    /// The same from older triples, and from what is asserted of the `schema`.
    ///
    /// They leave out linear chains, whose output is never spared. Nor do they use a rule that holds only because one of its
    /// terms is the same as another, since nothing tells how old that reason is.
    pub fn supporting(program: &Program, schema: &Broadcast) -> Self {
        let mut joins = Self { limits_births: true, ..Self::default() };
        for (template, mut rows) in
            program.tables().filter(|(template, _)| !template.mentions_an_alias(&program.constants))
        {
            rows.retain(|row| table::is_asserted(&template, row, schema));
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
        // The given triple's object gets a variable of its own, so the constants move up.
        let any = chain.variables;
        for Atom { subject, predicate, object, .. } in
            chain.schema.iter_mut().chain(&mut chain.data).chain(&mut chain.head)
        {
            [subject, predicate, object].into_iter().filter(|it| **it >= any).for_each(|it| *it += 1);
        }
        for row in groups.iter_mut().flat_map(|(rows, _)| rows) {
            *row = [&row[..any], &[Id::MIN], &row[any..]].concat().into();
        }
        chain.labels.insert(any, "[]".into());
        chain.data.push(Atom { object: any, ..chain.head[0] });
        self.push(Template { variables: any + 1, shape: Shape::Plain, ..chain }, groups, 2..3);
    }

    fn push(&mut self, template: Template, groups: Vec<(Vec<Row>, Strategy)>, atoms: Range<usize>) {
        let template = Rc::new(template);
        let planned = |(rows, strategy)| Planned::new(Instance::new(template.clone(), rows, strategy));
        self.instances.extend(groups.into_iter().map(|group| (planned(group), atoms.clone())));
    }

    pub(super) fn triggers(&self) -> impl Iterator<Item = (&Planned, usize)> {
        self.instances.iter().flat_map(|(planned, atoms)| atoms.clone().map(move |atom| (planned, atom)))
    }

    /// The joins that have `given` triples to start from.
    pub fn tasks(&self, cardinalities: &Cardinalities, given: &Cardinalities) -> Vec<Task<'_>> {
        let task = |(planned, trigger)| {
            let Planned { instance, .. }: &Planned = planned;
            let size = |atom, counts| {
                Some(instance.counts(atom, counts).map(|it| it.1.all()).sum::<u64>()).filter(|&it| it > 0)
            };
            let (given, atoms) = (size(trigger, given)?, 0..instance.template.data.len());
            let each = atoms.map(|atom| {
                Some(if atom == trigger {
                    (Age::Given, given)
                } else {
                    (Age::All, size(atom, cardinalities)?)
                })
            });
            let ((ages, sizes), limits_births) = (each.collect::<Option<_>>()?, self.limits_births);
            let delta = Some(trigger);
            Some(Task(
                planned,
                DeltaRule { delta, ages, sizes, starts_with_delta: true, doubles: false, limits_births },
            ))
        };
        self.triggers().filter_map(task).collect()
    }
}
