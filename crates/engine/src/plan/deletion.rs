//! The joins of a [deletion](crate::deletion). Each starts from retired triples, and is planned like any other.

use std::{ops::Range, rc::Rc};

use tessera_store::Id;

use super::{
    form::{Atom, Condition, Form, Register, Shape},
    instance::{Instance, Strategy},
    planner::{Planned, Task},
    program::Program,
    table::Row,
};
use crate::{
    broadcast::Broadcast,
    cardinalities::{Cardinalities, Count},
    store::Age,
};

/// Instances, each with the atoms that are matched against retired triples.
#[derive(Default)]
pub(crate) struct DeletionJoins {
    instances: Vec<(Planned, Range<usize>)>,
    /// Whether the object of such an atom is a birth, which the triples of the others must be older than.
    limits_births: bool,
}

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
            let is_open =
                |form: &Form, head: Atom| !form.is_in_table(head.subject) && head.object < form.variables;
            joins.push_for_heads(&form, program.group(form.shape, rows), |form, head, any| {
                Some(if is_open(form, head) { Atom { object: any, ..head } } else { head })
            });
        }
        joins
    }

    /// The joins that find which triples of a subject follow in one step from older ones, and from the `asserted` schema.
    ///
    /// They leave out linear chains, whose output is never spared. Nor do they use a rule that holds only because one of its
    /// terms is the same as another, since nothing tells how old that reason is.
    pub fn supporting(program: &Program, asserted: &Broadcast) -> Self {
        let mut joins = Self { limits_births: true, ..Self::default() };
        for (form, rows) in program.tables().filter(|(form, _)| !form.mentions_an_alias(&program.constants)) {
            let mut groups = program.group(form.shape, program.rows_within((&form, rows), asserted));
            groups.retain(|(_, strategy)| *strategy == Strategy::Plain);
            joins.push_for_heads(&form, groups, |form, head, birth| {
                (!form.is_in_table(head.subject)).then_some(Atom { object: birth, ..head })
            });
        }
        joins
    }

    /// Adds a join for each head atom that has a `trigger`, which may use a variable that nothing else does.
    fn push_for_heads(
        &mut self,
        form: &Form,
        mut groups: Vec<(Vec<Row>, Strategy)>,
        trigger: impl Fn(&Form, Atom, Register) -> Option<Atom>,
    ) {
        let (form, new) = form.with_another_variable();
        for row in groups.iter_mut().flat_map(|(rows, _)| rows) {
            *row = [&row[..new], &[Id::MIN], &row[new..]].concat().into();
        }
        for &head in &form.head {
            let Some(trigger) = trigger(&form, head, new) else { continue };
            let data = [&form.data[..], &[trigger]].concat();
            let last = form.data.len()..data.len();
            self.push(Form { data, head: vec![head], ..form.clone() }, groups.clone(), last);
        }
    }

    fn push(&mut self, form: Form, groups: Vec<(Vec<Row>, Strategy)>, atoms: Range<usize>) {
        let form = Rc::new(form);
        let planned = |(rows, strategy)| Planned::new(Instance::new(form.clone(), rows, strategy));
        self.instances.extend(groups.into_iter().map(|group| (planned(group), atoms.clone())));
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
            variant.born_before = self.limits_births.then(|| instance.form.data[atom].object);
            Some(Task(planned, variant))
        };
        let all =
            self.instances.iter().flat_map(|(planned, atoms)| atoms.clone().map(move |atom| (planned, atom)));
        all.filter_map(|(planned, atom)| task(planned, atom)).collect()
    }
}
