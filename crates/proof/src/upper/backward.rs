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

/// Each atom of a head is looked for, so joining it with all the others would take the cube of a long head.
const HEAD_ATOMS_READ_MAX: usize = 12;

/// The different bindings from which a body is to be solved, each with the numbered triples that it may conclude.
type Starts = HashMap<Binding, Vec<(usize, Triple)>>;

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
            for &head in &rule.numbered.head {
                let is_wanted =
                    |&(at, triple): &(usize, Triple)| !is_enough(&found[at]) && self.is_allowed(triple);
                let starts = self.starts(
                    rule,
                    head,
                    triples.iter().copied().enumerate().filter(is_wanted),
                    reads_head,
                )?;
                let limit = if rule.written.reads == Reads::OwnStratum { limit } else { 1 };
                self.solve_for(rule, head, starts, limit, |at, binding| {
                    found[at].push(Justification::Rule(position, binding))
                })?;
            }
        }
        Ok(found)
    }

    /// Solves the body of `rule` from each of `starts`, until `head` has been each of its triples `limit` times. Hands `take`
    /// those solutions, each after the number of its triple.
    fn solve_for(
        &self,
        rule: &RuleInStratum,
        head: NumberedAtom,
        starts: Starts,
        limit: usize,
        mut take: impl FnMut(usize, Binding),
    ) -> Result<(), Error> {
        let (starts, mut wanted): (Vec<_>, Vec<_>) = starts.into_iter().unzip();
        let mut counts =
            HashMap::<Triple, _>::from_iter(wanted.iter().flatten().map(|&(at, triple)| (triple, (at, 0))));
        self.with_join(|join| {
            join.solve(&rule.numbered.body, starts, &mut |mut solutions| {
                self.add_blank_nodes(rule.written, &[head], &mut solutions)?;
                for Row { start, binding } in solutions {
                    if let Some((at, count)) = counts.get_mut(&head.terms(&binding))
                        && *count < limit
                    {
                        *count += 1;
                        take(*at, binding);
                    }
                    while wanted[start].pop_if(|(_, triple)| counts[triple].1 == limit).is_some() {}
                    if wanted[start].is_empty() {
                        join.finish(start);
                    }
                }
                Ok(())
            })
        })
    }

    /// Where to start for `head` to be one of the numbered `triples`. Computed variables are left unbound, since no look-up
    /// could use them. If it `reads_head`, it also looks up the nearest atoms of the head that blank nodes tie to it.
    fn starts(
        &self,
        RuleInStratum { written, numbered, .. }: &RuleInStratum,
        head: NumberedAtom,
        triples: impl Iterator<Item = (usize, Triple)>,
        reads_head: bool,
    ) -> Result<Starts, Error> {
        let rows = triples.filter_map(|(start, triple)| {
            Some(Row { start, binding: head.matching(&numbered.unbound, triple)? })
        });
        let mut near = vec![head];
        while reads_head && near.len() < HEAD_ATOMS_READ_MAX {
            let follows = |known: &NumberedAtom, atom: &NumberedAtom| {
                let mut shared = known.variables().filter(|&it| atom.variables().any(|own| own == it));
                shared.any(|it| written.blank_nodes.contains(&it)) && !near.contains(atom)
            };
            let next = near.iter().find_map(|known| numbered.head.iter().find(|atom| follows(known, atom)));
            let Some(&next) = next else { break };
            near.push(next);
        }
        let others = Vec::from_iter(near[1..].iter().copied().map(Subgoal::Atom));
        let is_computed =
            |variable| written.body.iter().any(|it| matches!(it, Element::Set(set, _) if *set == variable));
        let in_atoms = written.atoms().into_iter().flat_map(|(atom, _)| atom).flat_map(Slot::variables);
        let looked_up = Vec::from_iter(in_atoms.copied().filter(|&variable| !is_computed(variable)));
        let mut starts = Starts::new();
        self.with_join(|join| {
            join.solve_all([(others.iter().collect(), rows)], &mut |rows| {
                for Row { start, binding } in rows {
                    starts
                        .entry(project(&binding, &looked_up))
                        .or_default()
                        .push((start, head.terms(&binding)));
                }
                Ok(())
            })
        })?;
        Ok(starts)
    }
}
