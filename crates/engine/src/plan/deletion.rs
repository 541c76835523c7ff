//! The joins of a [deletion](crate::deletion). Each starts from retired triples, and is planned like any other.

use std::{ops::Range, rc::Rc};

use tessera_store::Id;

use super::{
    form::{Atom, Condition, Form, Shape},
    instance::{Instance, Strategy},
    planner::{Planned, Task},
    program::Program,
    table::Row,
};
use crate::{
    cardinalities::{Cardinalities, Count},
    store::Age,
};

/// Instances, each with the atoms that are matched against retired triples.
#[derive(Default)]
pub(crate) struct DeletionJoins(Vec<(Planned, Range<usize>)>);

impl DeletionJoins {
    /// The joins that find what the rules have derived from retired triples.
    ///
    /// They make no test that two terms differ. Two that did are one term now, if the rule has made them equal.
    pub fn overdeleting(program: &Program) -> Self {
        let mut joins = Self::default();
        for (form, rows) in program.tables() {
            let mut lenient = Form { shape: Shape::Plain, ..form.clone() };
            lenient.conditions.retain(|condition| !matches!(condition, Condition::Different(..)));
            if !form.schema.is_empty() && !rows.is_empty() {
                let constants = form.constant_rows(&program.constants).map(Row::from).collect();
                let schema = form.data.len()..form.data.len() + form.schema.len();
                joins.push(lenient.without_schema(), vec![(constants, Strategy::Plain)], schema);
            }
            joins.push(lenient, program.group(form.shape, rows), 0..form.data.len());
        }
        joins
    }

    /// The joins that find which retired triples follow in one step from live ones: each head atom joins its rule's body.
    ///
    /// Where both its ends are variables, only the subject has to match a retired triple. That also derives some triples that
    /// are there, but a subject that has lost many objects is looked at once, and gets them back as sets.
    pub fn rederiving(program: &Program) -> Self {
        let mut joins = Self::default();
        for (form, mut rows) in program.tables() {
            rows.retain(|row| !program.is_closed(form.shape, row));
            let (mut groups, (form, any)) = (program.group(form.shape, rows), form.with_another_variable());
            for row in groups.iter_mut().flat_map(|(rows, _)| rows) {
                *row = [&row[..any], &[Id::MIN], &row[any..]].concat().into();
            }
            for &head in &form.head {
                let is_open = !form.is_in_table(head.subject) && head.object < form.variables;
                let retired = if is_open { Atom { object: any, ..head } } else { head };
                let data = [&form.data[..], &[retired]].concat();
                let last = form.data.len()..data.len();
                joins.push(Form { data, head: vec![head], ..form.clone() }, groups.clone(), last);
            }
        }
        joins
    }

    fn push(&mut self, form: Form, groups: Vec<(Vec<Row>, Strategy)>, atoms: Range<usize>) {
        let form = Rc::new(form);
        let planned = |(rows, strategy)| Planned::new(Instance::new(form.clone(), rows, strategy));
        self.0.extend(groups.into_iter().map(|group| (planned(group), atoms.clone())));
    }

    /// The joins that have triples to start from. Of those that were `retired`, they read the `part` given.
    pub fn tasks(
        &self,
        cardinalities: &Cardinalities,
        retired: &Cardinalities,
        part: fn(Count) -> u64,
    ) -> Vec<Task<'_>> {
        let task = |planned, atom| {
            let Planned { instance, .. }: &Planned = planned;
            let size = instance.counts(atom, retired).map(|(_, count)| part(count)).sum::<u64>();
            let mut variant = (size > 0).then(|| instance.variant(None, cardinalities))??;
            (variant.delta, variant.starts_with_delta) = (Some(atom), true);
            (variant.ages[atom], variant.sizes[atom]) = (Age::Doomed, size);
            Some(Task(planned, variant))
        };
        let all = self.0.iter().flat_map(|(planned, atoms)| atoms.clone().map(move |atom| (planned, atom)));
        all.filter_map(|(planned, atom)| task(planned, atom)).collect()
    }
}
