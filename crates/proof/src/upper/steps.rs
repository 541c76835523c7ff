//! Writes out the proof of a fact of the upper layer, down to asserted triples.
//!
//! Its rules are applied to canonical members. Where a rule or the question names another, the `owl:sameAs` is a premise.

use hashbrown::HashMap;
use tessera_query::Error;
use tessera_rules::{Aggregate, Element, Group, Reads, SAME_AS, Slot};

use super::derive::{Way, atoms};
use super::solve::only;
use super::words::Words;
use super::{Claim, Placed, Upper, Values, hold, terms};
use crate::steps::REPLACEMENTS;
use crate::{Fact, Proof, Prover, Reason, Step, Verdict};

/// So many members of a group have their facts among the premises.
const MEMBERS_SHOWN: usize = 10;

struct Writer<'w, 'a> {
    upper: &'w Upper<'a>,
    prover: &'w mut Prover,
    steps: Vec<Step>,
    numbers: HashMap<Fact, usize>,
}

/// Why writing stops.
enum Stop {
    Unfounded,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl<'a> Upper<'a> {
    /// Looks for a proof of a `fact` that the lower layer lacks. `prover` is that layer's.
    pub fn explain(&self, prover: &mut Prover, fact: &Fact) -> Result<Verdict, Error> {
        let claim = Claim::try_from(terms(self.closure, fact)?).ok().expect("three terms");
        if !self.is_allowed(&claim) || !hold(self.closure, std::slice::from_ref(&claim))?[0] {
            return Ok(Verdict::Absent);
        }
        let mut writer = Writer { upper: self, prover, steps: Vec::new(), numbers: HashMap::new() };
        match writer.show(&claim, usize::MAX).and_then(|step| writer.respell(step, fact)) {
            Ok(()) => Ok(Verdict::Proved(Proof { steps: writer.steps })),
            Err(Stop::Unfounded) => Ok(Verdict::Unfounded),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// The first few members of the group that `values` has the keys and aggregates of. Its extremes come first.
    fn members(&self, placed: Placed<'a>, group: &Group, values: &Values) -> Result<Vec<Values>, Error> {
        let (keys, mut members) = (only(values, &group.keys), Vec::new());
        let extremes = group.aggregates.iter().filter_map(|&(result, aggregate)| {
            let (Aggregate::Min(variable) | Aggregate::Max(variable)) = aggregate else { return None };
            let mut start = keys.clone();
            start[variable].clone_from(&values[result]);
            Some((start, 1))
        });
        for (start, wanted) in extremes.chain([(keys.clone(), MEMBERS_SHOWN)]) {
            let enough = MEMBERS_SHOWN.min(members.len() + wanted);
            self.solve(placed, (placed.rule.reads, &group.body), [start], &mut |rows, is_settled| {
                for row in rows {
                    if members.len() < enough && !members.contains(&row.values) {
                        members.push(row.values);
                    }
                }
                is_settled[0].set(members.len() == enough);
                Ok(())
            })?;
        }
        Ok(members)
    }
}

impl<'a> Writer<'_, 'a> {
    /// The number of the step for a `claim`, which is of the lower layer or of the first so many `strata`.
    fn show(&mut self, claim: &Claim, strata: usize) -> Result<usize, Stop> {
        let (upper, claims) = (self.upper, std::slice::from_ref(claim));
        let fact = upper.fact(claim)?;
        if self.numbers.contains_key(&fact) || hold(upper.lower, claims)?[0] {
            return self.show_lower(&fact);
        }
        Ok(match upper.derive(claims, strata)?.remove(0).ok_or(Stop::Unfounded)? {
            Way::Data => self.push(fact, "DATA", Vec::new(), Vec::new()),
            Way::Rule(placed, values) => {
                // A proof can be thousands of steps deep.
                let (premises, conditions) =
                    stacker::maybe_grow(256 << 10, 2 << 20, || self.show_body(placed, &values))?;
                self.push(fact, &placed.rule.name, premises, conditions)
            }
        })
    }

    /// The premises and the conditions of a solution.
    fn show_body(&mut self, placed: Placed<'a>, values: &Values) -> Result<(Vec<usize>, Vec<String>), Stop> {
        let (upper, rule) = (self.upper, placed.rule);
        let strata = placed.stratum + usize::from(rule.reads == Reads::OwnStratum);
        let constants = rule.constants();
        let constants = constants.iter().map(|&constant| (constant, &upper.constants[constant]));
        let names = upper.names(values.iter().flatten().chain(constants.clone().map(|(_, term)| term)))?;
        let words = Words { rule, values, names: &names };
        let (mut premises, mut conditions) = (Vec::new(), Vec::new());
        for element in &rule.body {
            match element {
                Element::Atom(atom) => premises.push(self.show(&upper.claim(atom, values), strata)?),
                Element::Filter(condition) => conditions.push(words.tested(condition)),
                Element::Set(variable, _) if rule.show(&Slot::Variable(*variable)).starts_with('_') => {}
                Element::Set(variable, value) => conditions.push(words.computed(*variable, value)),
                Element::Not(reads, body) => conditions.push(words.absent(*reads, body)),
                Element::Group(group) => {
                    let summary = upper.groups(placed, group, &[only(values, &group.keys)])?.remove(0).pop();
                    let members = upper.members(placed, group, values)?;
                    conditions.push(words.counted(
                        group,
                        summary.ok_or(Stop::Unfounded)?.members,
                        members.len(),
                    ));
                    for (member, atom) in
                        members.iter().flat_map(|it| atoms(&group.body).map(move |atom| (it, atom)))
                    {
                        let step = self.show(&upper.claim(atom, member), strata)?;
                        premises.extend((!premises.contains(&step)).then_some(step));
                    }
                }
            }
        }
        for (constant, term) in constants.filter(|(constant, term)| constant.as_bytes() != term.text(&names))
        {
            let canonical = String::from_utf8_lossy(term.text(&names)).into_owned();
            premises.push(self.show_lower(&[constant.to_owned(), SAME_AS.to_owned(), canonical])?);
        }
        Ok((premises, conditions))
    }

    fn show_lower(&mut self, fact: &Fact) -> Result<usize, Stop> {
        if !self.numbers.contains_key(fact) {
            let Verdict::Proved(proof) = self.prover.prove(fact)? else { return Err(Stop::Unfounded) };
            let mut numbers = Vec::new();
            for mut step in proof.steps {
                if let Reason::Rule { premises, .. } = &mut step.reason {
                    premises.iter_mut().for_each(|premise| *premise = numbers[*premise]);
                }
                numbers.push(self.add(step));
            }
        }
        Ok(self.numbers[fact])
    }

    /// Goes from the fact of `step` to `wanted`, which differs from it only by equal terms.
    fn respell(&mut self, mut step: usize, wanted: &Fact) -> Result<(), Stop> {
        for (position, (term, rule)) in wanted.iter().zip(REPLACEMENTS).enumerate() {
            let mut fact = self.steps[step].fact.clone();
            let canonical = std::mem::replace(&mut fact[position], term.clone());
            if canonical != *term {
                let link = self.show_lower(&[canonical, SAME_AS.to_owned(), term.clone()])?;
                step = self.push(fact, rule, vec![link, step], Vec::new());
            }
        }
        // With equal constants, the fact may have been shown as a premise of its own.
        self.steps.truncate(step + 1);
        Ok(())
    }

    fn push(&mut self, fact: Fact, rule: &str, premises: Vec<usize>, conditions: Vec<String>) -> usize {
        self.add(Step {
            fact,
            reason: Reason::Rule { name: rule.to_owned(), premises },
            axioms: Vec::new(),
            conditions,
        })
    }

    /// A fact keeps its first step.
    fn add(&mut self, step: Step) -> usize {
        *self.numbers.entry(step.fact.clone()).or_insert_with(|| {
            self.steps.push(step);
            self.steps.len() - 1
        })
    }
}
