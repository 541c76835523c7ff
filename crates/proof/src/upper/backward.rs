//! One step backwards from many triples of the upper layer at once.

use hashbrown::HashMap;
use tessera_query::Error;
use tessera_rules::{Element, Reads, Slot};

use super::{Justification, RuleInStratum, UpperGoal, UpperProver};
use crate::atom::{Binding, NumberedAtom, Triple, project};
use crate::join::Row;
use crate::lookups::hold;
use crate::rules::{Subgoal, atoms};
use crate::search::{Backward, Expansion};

impl Backward for &UpperProver<'_> {
    type Goal = UpperGoal;
    type Label = Option<Justification>;

    /// Whether the lower layer has each, or an earlier search has proved it.
    fn are_given(&mut self, goals: &[UpperGoal]) -> Result<Vec<bool>, Error> {
        let are_lower = hold(&self.lower, &Vec::from_iter(goals.iter().map(|goal| goal.triple)))?;
        let is_proved = |goal| matches!(self.settled.borrow().get(goal), Some(Some(_)));
        Ok(goals.iter().zip(are_lower).map(|(goal, is_lower)| is_lower || is_proved(goal)).collect())
    }

    fn expand(&mut self, goals: &[UpperGoal], limit: usize) -> Result<Vec<Expansion<Self>>, Error> {
        let derivation = |justification: Justification| {
            let premises = self.recursive_rule(&justification).map(|(rule, binding)| {
                let goal =
                    |atom: NumberedAtom| UpperGoal { triple: atom.terms(binding), strata: rule.stratum + 1 };
                atoms(&rule.numbered.body).map(goal).collect()
            });
            (Some(justification), premises.unwrap_or_default())
        };
        let mut expansions = Vec::new();
        for alike in goals.chunk_by(|one, other| one.strata == other.strata) {
            let triples = Vec::from_iter(alike.iter().map(|goal| goal.triple));
            expansions.extend(self.justifications(&triples, alike[0].strata, limit)?.into_iter().map(
                |found| Expansion {
                    is_cut_short: found.len() >= limit,
                    derivations: found.into_iter().map(derivation).collect(),
                },
            ));
        }
        Ok(expansions)
    }
}

impl UpperProver<'_> {
    /// The rule and its solution, if a premise may be of the rule's own stratum. Any other justification is a whole proof.
    fn recursive_rule<'j>(
        &self,
        justification: &'j Justification,
    ) -> Option<(&RuleInStratum<'_>, &'j Binding)> {
        let Justification::Rule(position, binding) = justification else { return None };
        let rule = &self.rules[*position];
        (rule.written.reads == Reads::OwnStratum).then_some((rule, binding))
    }

    /// For each of `triples`, which must not repeat, justifications whose premises are in the closure: up to `limit` from each
    /// rule of the first so many `strata`. With a `limit` of 1, only one in all.
    pub fn justifications(
        &self,
        triples: &[Triple],
        strata: usize,
        limit: usize,
    ) -> Result<Vec<Vec<Justification>>, Error> {
        let from_data = |&triple| {
            Vec::from_iter(
                (self.data.contains(&triple) && self.is_allowed(triple)).then_some(Justification::Data),
            )
        };
        let mut found = Vec::from_iter(triples.iter().map(from_data));
        let is_enough = |found: &[Justification]| {
            found.last().is_some_and(|last| limit == 1 || self.recursive_rule(last).is_none())
        };
        let rules = || self.rules.iter().enumerate().filter(|(_, rule)| rule.stratum < strata);
        // A blank node says nothing of its solution. The rest of the head does, unless some of that was dropped, so a rule with
        // one is tried again without the rest.
        let again = rules().filter(|(_, rule)| !rule.written.blank_nodes.is_empty());
        for ((position, rule), reads_head) in rules().map(|it| (it, true)).chain(again.map(|it| (it, false)))
        {
            let limit = if rule.written.reads == Reads::OwnStratum { limit } else { 1 };
            for &head in &rule.numbered.head {
                let wanted = triples
                    .iter()
                    .copied()
                    .enumerate()
                    .filter(|&(at, triple)| !is_enough(&found[at]) && self.is_allowed(triple));
                let (starts, mut askers): (Vec<_>, Vec<_>) =
                    self.starts(rule, head, wanted, reads_head)?.into_iter().unzip();
                // For each triple, its position and how many justifications this head has given it.
                let mut counts = HashMap::<Triple, (usize, usize)>::from_iter(
                    askers.iter().flatten().map(|&at| (triples[at], (at, 0))),
                );
                self.with_join(|join| {
                    join.solve(&rule.numbered.body, starts, &mut |mut solutions| {
                        self.add_blank_nodes(rule.written, &mut solutions)?;
                        for Row { start, binding } in solutions {
                            if let Some((at, count)) =
                                counts.get_mut(&head.terms(&binding)).filter(|(_, count)| *count < limit)
                            {
                                *count += 1;
                                found[*at].push(Justification::Rule(position, binding));
                            }
                            while askers[start].pop_if(|at| counts[&triples[*at]].1 == limit).is_some() {}
                            if askers[start].is_empty() {
                                join.finish(start);
                            }
                        }
                        Ok(())
                    })
                })?;
            }
        }
        Ok(found)
    }

    /// The different bindings with which the body must be solved for `head` to be one of the numbered `triples`, each with the
    /// numbers of its triples. Computed variables are left unbound, since no look-up could use them.
    fn starts(
        &self,
        RuleInStratum { written, numbered, .. }: &RuleInStratum,
        head: NumberedAtom,
        triples: impl Iterator<Item = (usize, Triple)>,
        reads_head: bool,
    ) -> Result<HashMap<Binding, Vec<usize>>, Error> {
        let rows = triples.filter_map(|(start, triple)| {
            Some(Row { start, binding: head.matching(&numbered.unbound, triple)? })
        });
        let has_blank_node =
            |atom: &NumberedAtom| atom.variables().any(|it| written.blank_nodes.contains(&it));
        let others =
            numbered.head.iter().filter(|atom| reads_head && has_blank_node(&head) && has_blank_node(atom));
        let others = Vec::from_iter(others.filter(|&&atom| atom != head).copied().map(Subgoal::Atom));
        let is_computed =
            |variable| written.body.iter().any(|it| matches!(it, Element::Set(set, _) if *set == variable));
        let in_atoms = written.atoms().into_iter().flat_map(|(atom, _)| atom).flat_map(Slot::variables);
        let looked_up = Vec::from_iter(in_atoms.copied().filter(|&variable| !is_computed(variable)));
        let mut starts = HashMap::<Binding, Vec<usize>>::new();
        self.with_join(|join| {
            join.solve_all([(others.iter().collect(), rows)], &mut |rows| {
                rows.iter().for_each(|row| {
                    starts.entry(project(&row.binding, &looked_up)).or_default().push(row.start)
                });
                Ok(())
            })
        })?;
        Ok(starts)
    }
}
