//! Lowers the bodies inside a body: `NOT` and `GROUP`.
//!
//! A `NOT` or a `GROUP` may use a variable from outside that none of its atoms binds. It then reads the *demand*, a relation
//! of the values that the body before it gives to the shared variables.
//!
//! Otherwise it is worked out for all values, whether or not the body around it needs them. So there an expression just has no
//! value at a limit. A join of both bodies then evaluates it once more, only to stop the run if that value is needed.

use std::{collections::BTreeSet, mem};

use tessera_expression::{Aggregate, Formula};
use tessera_rules::{Aggregation, Element, Group, Reads, Slot};

use super::Lowering;
use crate::plan::{
    Operator, Reduction,
    template::{Atom, Register},
    upper::{Body, Clause, Component, Groups, Relation, Timing},
};

fn may_exceed_limits(element: &Element) -> bool {
    has_formula(element, Formula::may_exceed_limits)
}

fn has_formula(element: &Element, test: fn(&Formula) -> bool) -> bool {
    match element {
        Element::Atom(_) => false,
        Element::Filter(expression) | Element::Set(_, expression) => test(&expression.formula),
        Element::Not(_, body) | Element::Group(Group { body, .. }) => {
            body.iter().any(|it| has_formula(it, test))
        }
    }
}

/// The `elements` as they are written. But if one can stop the run, the atoms that join on no computed value come first.
///
/// Mere arithmetic is too common to pay for a larger join. It waits only for the atoms that bind nothing new.
pub(super) fn in_order(elements: &[Element]) -> impl Iterator<Item = &Element> {
    let may_stop = elements.iter().any(may_exceed_limits);
    let computed = Vec::from_iter(elements.iter().flat_map(|element| match element {
        Element::Set(variable, _) => vec![*variable],
        Element::Group(group) => group.aggregations.iter().map(|it| it.result).collect(),
        _ => Vec::new(),
    }));
    let is_plain = |element: &&Element| {
        matches!(element, Element::Atom(_)) && !element.binds().iter().any(|it| computed.contains(it))
    };
    let computes = |it| matches!(it, &Element::Set(..)) && has_formula(it, Formula::may_exceed_digits);
    let leading = elements.iter().take_while(|it| !matches!(it, Element::Set(..) | Element::Group(_)));
    let bound = Vec::from_iter(leading.filter(is_plain).flat_map(Element::binds));
    let only_tests =
        |it: &Element| elements.iter().any(computes) && it.binds().iter().all(|it| bound.contains(it));
    let (first, rest): (Vec<_>, Vec<_>) =
        elements.iter().partition(|it| is_plain(it) && (may_stop || only_tests(it)));
    first.into_iter().chain(rest)
}

impl Lowering {
    pub(super) fn negate(&mut self, elements: &[Element], reads: Reads, body: &mut Body) {
        let mentioned =
            BTreeSet::from_iter(elements.iter().flat_map(Element::slots).flat_map(Slot::variables).copied());
        let shared = Vec::from_iter(&mentioned & &body.bound);
        let first_component = self.components.len();
        let (inner, demand) = self.inner(elements, reads, &shared, body);
        if let ([atoms], [], []) = (&inner.atoms[..], &inner.columns[..], &inner.tail[..])
            && mentioned.len() == shared.len()
            && demand.is_none()
        {
            return body.tail.extend(atoms.iter().map(|&atom| vec![Operator::Absent(atom)]));
        }
        let is_on_demand = inner.timing == Timing::OnDemand;
        let matched = self.define(&shared, inner);
        // A new demand takes one round for each relation that it passes through. The rule must not test for absence before
        // that, so it reads the demand through as many copies.
        if let Some(mut demand) = demand.filter(|_| is_on_demand) {
            for _ in first_component..self.components.len() {
                let mut delay = Body::default();
                delay.read(&demand);
                demand = self.define_for_good(&shared, delay);
            }
            body.read(&demand);
        }
        body.tail.push(
            self.scope.make_tuple(&matched).into_iter().chain([Operator::Absent(matched.atom)]).collect(),
        );
    }

    /// The body of a `NOT` or a `GROUP` that has the `shared` variables in common with the `outer` one, and its demand.
    fn inner(
        &mut self,
        elements: &[Element],
        reads: Reads,
        shared: &[Register],
        outer: &mut Body,
    ) -> (Body, Option<Relation>) {
        shared.iter().for_each(|&variable| self.keep(variable, outer));
        let is_set = |variable: &usize| {
            elements.iter().any(|it| matches!(it, Element::Set(own, _) if own == variable))
        };
        let (plain, others): (Vec<_>, Vec<_>) =
            elements.iter().partition(|it| matches!(it, Element::Atom(_)) && !it.binds().iter().any(is_set));
        let mut others = Vec::from_iter(others.into_iter().cloned());
        let has_demand =
            shared.iter().any(|variable| plain.iter().all(|atom| !atom.binds().contains(variable)));
        // Such a demand keeps values that no triple has any more.
        let is_for_good = has_demand && outer.timing != Timing::BeforeStratum;
        if others
            .iter()
            .any(|it| may_exceed_limits(it) || (is_for_good && has_formula(it, Formula::may_exceed_digits)))
        {
            let mut both = outer.clone();
            plain.iter().copied().chain(&others).for_each(|element| self.element(element, reads, &mut both));
            self.define(shared, both);
            for element in &mut others {
                if let Element::Filter(expression) | Element::Set(_, expression) = element {
                    expression.formula = expression.formula.ignoring_limits();
                }
            }
        }
        let (mut body, mut demand) = (Body::default(), None);
        if has_demand {
            if outer.timing == Timing::BeforeStratum {
                body.read(demand.insert(self.define(shared, outer.clone())));
            } else {
                body.read(demand.insert(self.define_for_good(shared, outer.clone())));
                body.timing = Timing::OnDemand;
            }
            body.bound.extend(shared);
        }
        plain.into_iter().chain(&others).for_each(|element| self.element(element, reads, &mut body));
        (body, demand)
    }

    pub(super) fn group(&mut self, group: &Group, reads: Reads, body: &mut Body) {
        let keys = BTreeSet::from_iter(group.keys.iter().copied());
        let (mut inner, _) = self.inner(&group.body, reads, &Vec::from_iter(&keys & &body.bound), body);
        keys.iter().for_each(|&key| self.keep(key, &mut inner));
        let atoms = group.body.iter().filter(|element| matches!(element, Element::Atom(_)));
        let others = &BTreeSet::from_iter(atoms.flat_map(Element::binds)) - &keys;
        let (key, columns) = self.key(&Vec::from_iter(keys));

        let unused = group.aggregations.is_empty().then(|| Aggregation {
            result: self.scope.variable(),
            function: Aggregate::Count,
            argument: None,
        });
        for Aggregation { result: output, function, argument: mut value } in
            group.aggregations.iter().cloned().chain(unused)
        {
            let (mut members, mut others) = (inner.clone(), others.clone());
            others.retain(|&other| Some(other) != value);
            let may_be_resource = self.equality && matches!(function, Aggregate::Min | Aggregate::Max);
            if let Some(value) = value.as_mut().filter(|_| may_be_resource) {
                let spelled = self.spell(value, &mut members);
                members.tail.extend(spelled.map(|it| vec![it]));
            }
            if let (Aggregate::Count, Some(value)) = (&function, value) {
                let values = Relation { atom: self.new_atom(key, value), columns: columns.clone() };
                self.add(&values, mem::take(&mut members));
                members.atoms.push(vec![values.atom]);
                others = [value].into();
            } else {
                let tuple = Relation { atom: self.new_atom(key, key), columns: columns.clone() };
                members.tail.extend(self.scope.make_tuple(&tuple).map(|it| vec![it]));
            }
            let value = value.filter(|_| function != Aggregate::Count).unwrap_or(key);
            let terms = [key, value].into_iter().chain(others).collect();
            members.tail.push(vec![Operator::Reduce(Reduction { terms, may_repeat: false })]);
            let clauses = vec![self.clause(None, members)];
            let groups = self.groups(clauses, (key, &columns), function);

            let written = if may_be_resource { self.scope.variable() } else { output };
            self.literals.extend((!may_be_resource).then_some(output));
            body.read(&Relation {
                atom: self.internal_atom(key, groups.results, written),
                columns: columns.clone(),
            });
            body.bound.extend(&group.keys);
            self.components.push(Component::Groups(groups.into()));
            self.represent(written, output, body);
        }
    }

    pub(super) fn groups(
        &mut self,
        clauses: Vec<Clause>,
        (key, columns): (Register, &[Atom]),
        function: Aggregate,
    ) -> Groups {
        let [results, states] = [(); 2].map(|()| self.new_relation());
        let (atom, only_key) = (self.internal_atom(key, results, key), self.scope.constants[key]);
        // The clauses must know the register that was just added.
        let clauses =
            clauses.into_iter().map(|clause| Clause { scope: self.scope.clone(), ..clause }).collect();
        let key = Relation { atom, columns: columns.into() };
        Groups { clauses, key, function, results, states, only_key, are_cliques: false }
    }
}
