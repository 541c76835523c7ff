//! Writes out the proof of a fact of the upper layer, down to asserted triples.
//!
//! Its rules are applied to canonical members. Where a rule or the question names another, the `owl:sameAs` is a premise.

use hashbrown::HashMap;
use tessera_expression::Aggregate;
use tessera_query::Error;
use tessera_rules::{Element, Reads, SAME_AS, Slot};

use super::conditions::ConditionWriter;
use super::{ALL_STRATA, Justification, RuleInStratum, UpperProver};
use crate::atom::{Binding, Triple, project};
use crate::lookups::hold;
use crate::lower::Prover;
use crate::proof::{Fact, Proof, REPLACEMENTS, Reason, Step, Verdict};
use crate::rules::{NumberedGroup, Subgoal, atoms};

/// So many members of a group have their facts among the premises.
const MEMBERS_SHOWN: usize = 10;

struct ProofWriter<'w, 'a> {
    upper: &'w UpperProver<'a>,
    prover: &'w mut Prover,
    steps: Vec<Step>,
    numbers: HashMap<Fact, usize>,
}

/// Why writing stops.
enum WriteFailure {
    Unfounded,
    Failed(Error),
}

impl From<Error> for WriteFailure {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl UpperProver<'_> {
    /// Looks for a proof of a `fact` that the lower layer lacks. `prover` is that layer's.
    pub fn explain(&self, prover: &mut Prover, fact: &Fact) -> Result<Verdict, Error> {
        let triple = Triple::try_from(self.lookups.terms.ids(fact)?).expect("three terms");
        if !self.is_allowed(triple) || !hold(&self.lookups.closure, &[triple])?[0] {
            return Ok(Verdict::Absent);
        }
        let mut writer = ProofWriter { upper: self, prover, steps: Vec::new(), numbers: HashMap::new() };
        match writer.show(triple, ALL_STRATA).and_then(|step| writer.respell(step, fact)) {
            Ok(()) => Ok(Verdict::Proved(Proof { steps: writer.steps })),
            Err(WriteFailure::Unfounded) => Ok(Verdict::Unfounded),
            Err(WriteFailure::Failed(error)) => Err(error),
        }
    }

    /// The first few members of the group that `binding` has the keys and aggregates of. Its extremes come first.
    fn members(&self, group: &NumberedGroup, binding: &Binding) -> Result<Vec<Binding>, Error> {
        let (keys, mut members) = (project(binding, &group.keys), Vec::new());
        let extremes =
            group.aggregations.iter().filter(|it| matches!(it.function, Aggregate::Min | Aggregate::Max));
        let extremes = extremes.filter_map(|extreme| {
            let mut start = keys.clone();
            start[extreme.argument?] = binding[extreme.result];
            Some((start, 1))
        });
        for (start, wanted) in extremes.chain([(keys.clone(), MEMBERS_SHOWN)]) {
            let enough = MEMBERS_SHOWN.min(members.len() + wanted);
            self.with_join(|join| {
                join.solve(&group.body, [start], &mut |rows| {
                    for row in rows {
                        if members.len() == enough {
                            join.finish(0);
                        } else if !members.contains(&row.binding) {
                            members.push(row.binding);
                        }
                    }
                    Ok(())
                })
            })?;
        }
        Ok(members)
    }
}

impl ProofWriter<'_, '_> {
    /// The number of the step for a `triple`, which is of the lower layer or of the first so many `strata`.
    fn show(&mut self, triple: Triple, strata: usize) -> Result<usize, WriteFailure> {
        let (upper, fact) = (self.upper, self.upper.fact(triple)?);
        if self.numbers.contains_key(&fact) || hold(&upper.lower, &[triple])?[0] {
            return self.show_lower(&fact);
        }
        Ok(match upper.prove(&[triple], strata)?.remove(0).ok_or(WriteFailure::Unfounded)? {
            Justification::Data => self.push(fact, "DATA", Vec::new(), Vec::new()),
            Justification::Rule(position, binding) => {
                let rule = &upper.rules[position];
                // A proof can be thousands of steps deep.
                let (premises, conditions) =
                    stacker::maybe_grow(256 << 10, 2 << 20, || self.show_body(rule, &binding))?;
                self.push(fact, &rule.written.name, premises, conditions)
            }
        })
    }

    /// The premises and the conditions of a solution.
    fn show_body(
        &mut self,
        rule: &RuleInStratum,
        binding: &Binding,
    ) -> Result<(Vec<usize>, Vec<String>), WriteFailure> {
        let (upper, RuleInStratum { stratum, written: rule, numbered }) = (self.upper, rule);
        let strata = stratum + usize::from(rule.reads == Reads::OwnStratum);
        let constants =
            Vec::from_iter(rule.constants().into_iter().map(|text| (text, upper.constants[text])));
        let texts = upper
            .lookups
            .terms
            .texts(binding.iter().flatten().copied().chain(constants.iter().map(|&(_, id)| id)))?;
        let writer = ConditionWriter { rule, binding, texts: &texts };
        let (mut premises, mut conditions) = (Vec::new(), Vec::new());
        for pair in rule.body.iter().zip(&numbered.body) {
            match pair {
                (_, Subgoal::Atom(atom)) => premises.push(self.show(atom.terms(binding), strata)?),
                (Element::Filter(condition), _) => conditions.push(writer.tested(condition)),
                (Element::Set(variable, _), _) if rule.show(&Slot::Variable(*variable)).starts_with('_') => {}
                (Element::Set(variable, value), _) => conditions.push(writer.computed(*variable, value)),
                (Element::Not(reads, body), _) => conditions.push(writer.absent(*reads, body)),
                (Element::Group(written), Subgoal::Group(group)) => {
                    let result = upper
                        .with_join(|join| join.groups(group, &[project(binding, &group.keys)]))?
                        .remove(0)
                        .pop();
                    let members = upper.members(group, binding)?;
                    conditions.push(writer.counted(
                        written,
                        result.ok_or(WriteFailure::Unfounded)?.members,
                        members.len(),
                    ));
                    for triple in
                        members.iter().flat_map(|member| atoms(&group.body).map(|atom| atom.terms(member)))
                    {
                        let step = self.show(triple, strata)?;
                        premises.extend((!premises.contains(&step)).then_some(step));
                    }
                }
                _ => unreachable!("each element has its subgoal"),
            }
        }
        for (constant, id) in
            constants.into_iter().filter(|&(constant, id)| constant.as_bytes() != texts.get(id))
        {
            premises.push(self.show_lower(&[constant.to_owned(), SAME_AS.to_owned(), texts.string(id)])?);
        }
        Ok((premises, conditions))
    }

    fn show_lower(&mut self, fact: &Fact) -> Result<usize, WriteFailure> {
        if !self.numbers.contains_key(fact) {
            let Verdict::Proved(proof) = self.prover.prove(fact)? else {
                return Err(WriteFailure::Unfounded);
            };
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
    fn respell(&mut self, mut step: usize, wanted: &Fact) -> Result<(), WriteFailure> {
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
