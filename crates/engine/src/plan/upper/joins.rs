//! The joins that apply clauses, to everything or to a change.

use std::{collections::BTreeMap, rc::Rc};

use tessera_store::{Id, Span};

use super::{Clause, Groups, Relation};
use crate::{
    plan::{
        Computation, Evaluation, Joins, Operator,
        instance::{Instance, Strategy},
        template::{Atom, Constant, Predicate, RuleConstants, Template},
    },
    state::Cardinalities,
};

/// What a join is given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Start {
    /// Nothing: it is over all triples.
    Nothing,
    /// Triples that an atom of the body matches.
    Atoms,
    /// Triples that must be absent.
    Negations,
    /// Triples that put one term in the place of another. They matter both when they come and when they go.
    Replacements,
    /// Conclusions, in either layer.
    Heads,
}

/// Tests of a conclusion's subject and object, which can be made where it is decided on.
#[derive(Default)]
pub(crate) struct PairTests {
    /// The stored predicates under which the pair must be absent.
    pub absent_under: Vec<Id>,
    pub must_differ: bool,
}

impl Clause {
    /// Takes out the tests on the head's subject and object, if those come from different atoms. The rest of the clause can
    /// then derive whole sets of pairs, and each distinct pair is tested once afterwards.
    pub fn without_pair_tests(&self) -> Option<(Self, PairTests)> {
        let head = self.head.as_ref().filter(|head| head.atom.kind != Predicate::Helper)?.atom;
        let ends = [head.subject, head.object];
        let has_both = |atom: &Atom| ends.iter().all(|end| atom.registers().contains(end));
        (ends.iter().all(|&end| self.scope.is_variable(end))
            && !self.body.atoms.iter().flatten().any(has_both))
        .then_some(())?;

        let (mut clause, mut tests) = (self.clone(), PairTests::default());
        clause.body.tail.retain(|operators| {
            match &operators[..] {
                [Operator::Absent(atom)]
                    if atom.kind != Predicate::Helper && [atom.subject, atom.object] == ends =>
                {
                    let Some(predicate) = self.scope.constants[atom.predicate] else { return true };
                    tests.absent_under.extend(atom.kind.stored(predicate));
                }
                [
                    Operator::Evaluate(Evaluation {
                        function: Computation::Formula(formula),
                        inputs,
                        output: None,
                    }),
                ] if formula.as_inequality().is_some_and(|[a, b]| {
                    [[inputs[a], inputs[b]], [inputs[b], inputs[a]]].contains(&ends)
                }) =>
                {
                    tests.must_differ = true;
                }
                _ => return true,
            }
            false
        });
        (clause.body.tail.len() < self.body.tail.len()).then_some((clause, tests))
    }

    /// What a join can start from besides the body's own atoms.
    fn relations(&self, start: Start) -> Vec<Relation> {
        let mut relations = Vec::new();
        for operators in &self.body.tail {
            let columns =
                if let Operator::MakeTuple { columns, .. } = &operators[0] { &columns[..] } else { &[] };
            relations.extend(operators.iter().filter_map(|operator| match (operator, start) {
                (&Operator::Absent(atom), Start::Negations)
                | (&Operator::Replace(atom), Start::Replacements) => {
                    Some(Relation { atom, columns: columns.into() })
                }
                _ => None,
            }));
        }
        if let Some(head) = self.head.as_ref().filter(|_| start == Start::Heads) {
            let beneath = Relation { atom: Atom { kind: Predicate::Term, ..head.atom }, columns: Vec::new() };
            relations.extend(
                [head.clone()].into_iter().chain((head.atom.kind != Predicate::Helper).then_some(beneath)),
            );
        }
        relations
    }

    /// The entries whose changes can affect its conclusions, or the layer in which those are stored.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        let others = [Start::Negations, Start::Replacements, Start::Heads]
            .into_iter()
            .flat_map(|it| self.relations(it));
        let atoms = self.body.atoms.iter().flatten().copied().chain(others.map(|relation| relation.atom));
        atoms.filter_map(|atom| self.span(atom))
    }

    fn span(&self, atom: Atom) -> Option<Span> {
        let Some(predicate) = self.scope.constants[atom.predicate] else { return Some(atom.kind.span()) };
        let predicate = atom.kind.stored(predicate)?;
        Some(Span {
            end: Span::predicate(Id::from_bits(predicate.bits() + 1)).start,
            ..Span::predicate(predicate)
        })
    }

    /// An instance for each choice among the alternatives of its atoms. They are followed by the atom of the `given`
    /// relation, if there is one. Their matches `may_repeat` those of other joins.
    fn instances(
        &self,
        given: Option<&Relation>,
        may_repeat: bool,
        cardinalities: &Cardinalities,
    ) -> Vec<Rc<Instance>> {
        let is_empty =
            |atom: Atom| self.span(atom).is_none_or(|span| cardinalities.within(span).next().is_none());
        let mut choices = vec![Vec::new()];
        for alternatives in &self.body.atoms {
            let possible =
                alternatives.iter().filter(|&&atom| atom.kind != Predicate::Term || !is_empty(atom));
            choices =
                possible.flat_map(|atom| choices.iter().map(move |it| [it, &[*atom][..]].concat())).collect();
        }
        let mut tail = self.body.tail.clone();
        tail.retain(|it| !matches!(it[..], [Operator::Absent(atom)] if atom.kind != Predicate::Helper && is_empty(atom)));

        if let Some([Operator::Reduce(reduction)]) = tail.last_mut().map(Vec::as_mut_slice) {
            reduction.may_repeat = may_repeat;
        }

        // The tail computes some registers. The given triple must not bind those, so it gets others in their place.
        let (mut scope, mut others) = (self.scope.clone(), BTreeMap::new());
        let mut rename = |register| match self.body.computing(register) {
            Some(_) => *others.entry(register).or_insert_with(|| scope.variable()),
            None => register,
        };
        let given = given.iter().flat_map(|given| [&given.atom].into_iter().chain(&given.columns));
        let given = Vec::from_iter(given.map(|atom| {
            let [subject, predicate, object] = atom.registers().map(&mut rename);
            Atom { subject, predicate, object, kind: atom.kind }
        }));

        let row =
            scope.constants.iter().map(|it| it.unwrap_or(Id::MIN)).chain([Id::from_bits(scope.rule as u64)]);
        let instance = |atoms: Vec<Atom>| {
            let template = Template {
                rules: vec![RuleConstants {
                    position: scope.rule,
                    constants: scope.constants.iter().map(|it| it.map(Constant::Id)).collect(),
                }],
                labels: scope.labels.clone(),
                data: [&atoms[..], &given, &self.body.columns].concat(),
                conditions: self.body.conditions.clone(),
                comparisons: self.body.ranges.clone(),
                tail: tail.clone(),
                head: self.head.iter().map(|head| head.atom).collect(),
                ..Template::default()
            };
            Rc::new(Instance::new(Rc::new(template), vec![row.clone().collect()], Strategy::Plain))
        };
        choices.into_iter().map(instance).collect()
    }
}

impl Joins {
    /// The joins of `clauses` from each of the `starts`.
    pub fn of_clauses<'c>(
        clauses: impl IntoIterator<Item = &'c Clause>,
        starts: &[Start],
        cardinalities: &Cardinalities,
    ) -> Self {
        let mut joins = Self::default();
        for clause in clauses {
            let triggers = clause.body.atoms.len() + clause.relations(Start::Replacements).len();
            let may_repeat = triggers > 1 && starts != [Start::Nothing];
            if starts.contains(&Start::Atoms) || starts == [Start::Nothing] {
                joins.add(clause, None, may_repeat, cardinalities);
            }
            let relations = starts.iter().flat_map(|&start| clause.relations(start));
            relations.for_each(|relation| joins.add(clause, Some(&relation), may_repeat, cardinalities));
        }
        joins
    }

    /// The joins that find which of the given conclusions follow from older triples. Clauses that compute their head are
    /// left out, since what they compute might not be the given triple.
    pub fn of_reasons(clauses: &[Clause], cardinalities: &Cardinalities) -> Self {
        let is_given = |clause: &&Clause| {
            let mut head = clause.head.iter().flat_map(|head| head.atom.registers());
            clause.retracts
                && !clause.is_fresh
                && head.all(|register| clause.body.computing(register).is_none())
        };
        let mut joins = Self::of_clauses(clauses.iter().filter(is_given), &[Start::Heads], cardinalities);
        joins.limits_births = true;
        joins
    }

    /// The joins that find all members of some groups. They are given the triple `key results key` for each.
    pub fn of_keys(groups: &Groups, cardinalities: &Cardinalities) -> Self {
        let mut joins = Self::default();
        groups.clauses.iter().for_each(|clause| joins.add(clause, Some(&groups.key), false, cardinalities));
        joins
    }

    fn add(
        &mut self,
        clause: &Clause,
        given: Option<&Relation>,
        may_repeat: bool,
        cardinalities: &Cardinalities,
    ) {
        let atoms = clause.body.atoms.len();
        let triggers = if given.is_some() { atoms..atoms + 1 } else { 0..atoms };
        for instance in clause.instances(given, may_repeat, cardinalities) {
            self.insert(instance, triggers.clone());
        }
    }
}
