//! The upper layer, evaluated as the W3C's draft describes it: stratum by stratum, and a body's elements one after
//! another, each over all the solutions so far.

use std::mem::take;

use hashbrown::{HashMap, HashSet};
use tessera_expression::{Accumulator, Aggregate, OverLimit, Value};
use tessera_rdf::Kind;
use tessera_rules::{Aggregation, Atom, Element, Expression, Group, Reads, Slot, UpperLayer, UpperRule};

use crate::database::Database;
use crate::triple_set::{Pattern, TripleSet};
use crate::{SAME_AS, Term, Triple};

/// A value for each variable of a rule that has one yet.
type Solution = Vec<Option<Term>>;

struct UpperEvaluation<'a> {
    known: &'a mut Database,
    /// By representative, the members of each clique of two or more, the canonical one first.
    members: &'a HashMap<Term, Vec<Term>>,
    /// The base graph, what `DATA` and the lower strata have added, and what this stratum has.
    layers: [TripleSet; 3],
    /// Concluded, and not yet in a layer.
    new: HashSet<Triple>,
}

/// What `upper` adds to the `closure`, in representatives.
pub(crate) fn infer(
    upper: &UpperLayer,
    closure: &[Triple],
    known: &mut Database,
    members: &HashMap<Term, Vec<Term>>,
) -> Vec<Triple> {
    let mut run = UpperEvaluation { known, members, layers: Default::default(), new: HashSet::new() };
    let base = closure.iter().copied().filter(|fact| Kind::of(run.text(fact[1])) == Kind::Iri);
    run.layers[0] = TripleSet::new(&Vec::from_iter(base));
    for triple in &upper.data {
        let fact = triple.each_ref().map(|term| run.term(term.as_bytes()));
        run.conclude(fact);
    }
    run.layers[1] = run.take_new();
    for stratum in &upper.strata {
        stratum.iter().for_each(|rule| run.apply(rule, vec![vec![None; rule.variables.len()]]));
        while !run.new.is_empty() {
            let delta = run.take_new();
            run.layers[2].extend(&delta);
            for rule in stratum.iter().filter(|rule| rule.reads == Reads::OwnStratum) {
                for element in &rule.body {
                    let Element::Atom(atom) = element else { continue };
                    let start = vec![None; rule.variables.len()];
                    let matches = delta.matching(run.pattern(atom, &start));
                    run.apply(rule, matches.filter_map(|fact| extend(&start, atom, fact)).collect());
                }
            }
        }
        let finished = take(&mut run.layers[2]);
        run.layers[1].extend(&finished);
    }
    take(&mut run.layers[1]).into_vec()
}

impl UpperEvaluation<'_> {
    /// The representative of the term with this text.
    fn term(&mut self, text: &[u8]) -> Term {
        let term = self.known.number(text);
        self.known.cliques.representative(term)
    }

    /// The text of a representative's canonical member.
    fn text(&self, term: Term) -> &[u8] {
        self.known.text(self.members.get(&term).map_or(term, |members| members[0]))
    }

    fn value(&mut self, slot: &Slot, solution: &Solution) -> Option<Term> {
        match slot {
            Slot::Constant(text) => Some(self.term(text.as_bytes())),
            variable => solution[variable.variables()[0]],
        }
    }

    fn pattern(&mut self, atom: &Atom, solution: &Solution) -> Pattern {
        atom.each_ref().map(|slot| self.value(slot, solution))
    }

    fn matching(
        &self,
        pattern: Pattern,
        reads: Reads,
    ) -> impl Iterator<Item = impl ExactSizeIterator<Item = Triple>> {
        let layers = match reads {
            Reads::Base => &self.layers[..1],
            Reads::LowerStrata => &self.layers[..2],
            Reads::OwnStratum => &self.layers[..],
        };
        layers.iter().map(move |facts| facts.matching(pattern))
    }

    fn conclude(&mut self, fact: Triple) {
        let [subject, predicate, _] = fact;
        let is_allowed = self.known.is_resource(subject)
            && predicate != SAME_AS
            && Kind::of(self.text(predicate)) == Kind::Iri;
        if is_allowed && self.matching(fact.map(Some), Reads::OwnStratum).flatten().next().is_none() {
            self.new.insert(fact);
        }
    }

    fn take_new(&mut self) -> TripleSet {
        TripleSet::new(&Vec::from_iter(self.new.drain()))
    }

    /// Concludes the head for each solution of the body that extends one of `starts`.
    fn apply(&mut self, rule: &UpperRule, starts: Vec<Solution>) {
        let variables = rule.solution_variables();
        for mut solution in self.solve(&rule.body, rule.reads, starts) {
            for &node in &rule.blank_nodes {
                let texts = variables.iter().map(|&variable| self.text(solution[variable].expect("bound")));
                solution[node] = Some(self.term(rule.blank_node(node, texts).as_bytes()));
            }
            for atom in &rule.head {
                let fact = self.pattern(atom, &solution).map(|term| term.expect("the body binds the head"));
                self.conclude(fact);
            }
        }
    }

    fn solve(&mut self, body: &[Element], reads: Reads, mut solutions: Vec<Solution>) -> Vec<Solution> {
        let (mut waiting, mut over_limit) = (Vec::from_iter(body), self.known.over_limit.take());
        while !waiting.is_empty() && !solutions.is_empty() {
            // Of atoms that stand side by side, the one with the fewest matches goes first.
            let atoms = waiting
                .iter()
                .map_while(|next| if let Element::Atom(atom) = next { Some(atom) } else { None });
            let cheapest = atoms.enumerate().min_by_key(|(_, atom)| {
                let pattern = self.pattern(atom, &solutions[0]);
                self.matching(pattern, reads).map(|matches| matches.len()).sum::<usize>()
            });
            let element = waiting.remove(cheapest.map_or(0, |(position, _)| position));
            let mut groups = HashMap::new();
            for mut solution in take(&mut solutions) {
                let before = (!matches!(element, Element::Atom(_))).then(|| solution.clone());
                match element {
                    Element::Atom(atom) => {
                        let pattern = self.pattern(atom, &solution);
                        let matches = self.matching(pattern, reads).flatten();
                        solutions.extend(matches.filter_map(|fact| extend(&solution, atom, fact)));
                    }
                    Element::Filter(condition) => {
                        let holds = condition.formula.holds(&self.arguments(condition, &solution));
                        solutions.extend(self.within_limits(holds).then_some(solution));
                    }
                    Element::Set(variable, value) => {
                        let arguments = self.arguments(value, &solution);
                        let value = value.formula.evaluate(&arguments).map(|it| Some(it?.to_text()));
                        let value = self.within_limits(value);
                        solution[*variable] = value.map(|text| self.term(&text));
                        solutions.extend(solution[*variable].is_some().then_some(solution));
                    }
                    Element::Not(reads, body) => {
                        let is_absent = self.solve(body, *reads, vec![solution.clone()]).is_empty();
                        solutions.extend(is_absent.then_some(solution));
                    }
                    Element::Group(group) => {
                        let results = groups.entry(only(&solution, &group.keys));
                        let results = results.or_insert_with_key(|keys| self.groups(group, reads, keys));
                        let merge =
                            |result: &Solution| result.iter().zip(&solution).map(|(a, b)| a.or(*b)).collect();
                        solutions.extend(results.iter().map(merge));
                    }
                }
                // That counts only if the atoms that are still to come have a match.
                if let Some(limit) = self.known.over_limit.take() {
                    let atoms =
                        waiting.iter().filter(|it| matches!(it, Element::Atom(_))).map(|&it| it.clone());
                    let is_needed =
                        !self.solve(&Vec::from_iter(atoms), reads, Vec::from_iter(before)).is_empty();
                    over_limit = over_limit.or(is_needed.then_some(limit));
                    groups.clear();
                }
            }
        }
        self.known.over_limit = over_limit;
        solutions
    }

    fn within_limits<T: Default>(&mut self, outcome: Result<T, OverLimit>) -> T {
        outcome.map_err(|limit| self.known.over_limit = Some(limit)).unwrap_or_default()
    }

    fn arguments(&mut self, expression: &Expression, solution: &Solution) -> Vec<Option<Value<'_>>> {
        let terms = Vec::from_iter(expression.inputs.iter().map(|slot| self.value(slot, solution)));
        terms.into_iter().map(|term| Some(Value::parse(self.text(term?)))).collect()
    }

    /// The keys and aggregates of each group that agrees with the `given` keys.
    fn groups(&mut self, group: &Group, reads: Reads, given: &Solution) -> Vec<Solution> {
        let mut groups = HashMap::<Solution, Vec<Solution>>::new();
        if group.keys.is_empty() {
            groups.insert(given.clone(), Vec::new());
        }
        for member in self.solve(&group.body, reads, vec![given.clone()]) {
            groups.entry(only(&member, &group.keys)).or_default().push(member);
        }
        let with_aggregates = |(mut result, members): (Solution, Vec<Solution>)| {
            for aggregation in &group.aggregations {
                let text = self.aggregate(aggregation, &members)?;
                result[aggregation.result] = Some(self.term(&text));
            }
            Some(result)
        };
        groups.into_iter().filter_map(with_aggregates).collect()
    }

    /// Its text, or `None` for an error.
    fn aggregate(
        &mut self,
        Aggregation { function, argument, .. }: &Aggregation,
        members: &[Solution],
    ) -> Option<Vec<u8>> {
        let count = |count: usize| Some(Value::Integer(count as i64).to_text());
        let Some(variable) = *argument else { return count(members.len()) };
        let values = members.iter().map(|member| member[variable].expect("bound"));
        if *function == Aggregate::Count {
            return count(HashSet::<Term>::from_iter(values).len());
        }
        let mut accumulator = Accumulator::new(function);
        for text in values.map(|term| self.text(term)) {
            accumulator.add((Kind::of(text) != Kind::Blank).then(|| Value::parse(text)).as_ref(), 1);
        }
        let result = accumulator.result().map(|value| value.to_text());
        result.or_else(|| self.within_limits(accumulator.check().map(|()| None)))
    }
}

/// `solution` with the values that make `atom` the `fact`, unless a variable would need two.
fn extend(solution: &Solution, atom: &Atom, fact: Triple) -> Option<Solution> {
    let mut extended = solution.clone();
    let mut fits = |(slot, term): (&Slot, Term)| match slot {
        Slot::Variable(variable) => *extended[*variable].get_or_insert(term) == term,
        _ => true,
    };
    atom.iter().zip(fact).all(&mut fits).then_some(extended)
}

fn only(solution: &Solution, variables: &[usize]) -> Solution {
    solution
        .iter()
        .enumerate()
        .map(|(variable, value)| value.filter(|_| variables.contains(&variable)))
        .collect()
}
