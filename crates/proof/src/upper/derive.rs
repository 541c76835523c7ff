//! Finds for a claim a rule and a solution that conclude it, and whose premises do not rest on the claim itself.
//!
//! A way counts only once each of its premises has one. Until then it waits for the first that has none, and only that one is
//! looked into (Liu and Smolka, 1998). The newest goes first, which dives down a long derivation, and some of the oldest go with it.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use tessera_query::Error;
use tessera_rules::{Atom, Element, Reads, Slot};

use super::solve::{Row, only};
use super::{Claim, Placed, Upper, Values, hold};

/// How many ways to a claim are taken from one rule at first. If that leaves a claim open, 16 times as many are.
const FIRST_LIMIT: usize = 16;
/// This bounds the memory of one search.
const WAYS_MAX: usize = 2_000_000;

/// How a claim follows.
#[derive(Clone)]
pub(super) enum Way<'a> {
    Data,
    Rule(Placed<'a>, Values),
}

/// A claim, and the number of the strata that may conclude it.
type Goal = (Claim, usize);

/// What searches have settled.
pub(super) type Derived<'a> = HashMap<Goal, Option<Way<'a>>>;

/// A way, and those of its premises that may have none yet.
struct Pending<'a> {
    goal: Goal,
    way: Way<'a>,
    premises: Vec<Goal>,
}

impl Way<'_> {
    /// Whether it may have a premise from its own stratum. If not, no other way is better.
    fn may_recurse(&self) -> bool {
        matches!(self, Self::Rule(placed, _) if placed.rule.reads == Reads::OwnStratum)
    }
}

impl<'a> Upper<'a> {
    /// For each of `claims`, the last step of a derivation by `DATA` and the first so many `strata`, if there is one.
    pub(super) fn derive(&self, claims: &[Claim], strata: usize) -> Result<Vec<Option<Way<'a>>>, Error> {
        let goals = Vec::from_iter(claims.iter().map(|claim| (claim.clone(), strata)));
        let mut limit = FIRST_LIMIT;
        while !self.search(&goals, limit)? {
            limit *= 16;
        }
        Ok(goals.iter().map(|goal| self.derived.borrow()[goal].clone()).collect())
    }

    /// Says whether it has settled all of `roots`.
    fn search(&self, roots: &[Goal], limit: usize) -> Result<bool, Error> {
        let is_open = |goal: &Goal| !self.derived.borrow().contains_key(goal);
        let mut roots = Vec::from_iter(roots.iter().filter(|root| is_open(root)).cloned());
        // Every goal that has come up, and the ways that wait for it.
        let mut waiting: HashMap<Goal, Vec<Pending>> =
            roots.iter().map(|root| (root.clone(), Vec::new())).collect();
        let (mut wave, mut unseen) = (Vec::from_iter(waiting.keys().cloned()), VecDeque::new());
        let (mut waves, mut ways, mut is_cut_short) = (0, 0, false);
        while !wave.is_empty() && !roots.is_empty() {
            let mut ready = self.look_into(wave, limit, &mut is_cut_short)?;
            ways += ready.len();
            if ways > WAYS_MAX {
                let related = waiting.len();
                return Err(Error::OverLimit(format!(
                    "the fact holds, but no proof was found among {related} related facts"
                )));
            }
            let mut derived = self.derived.borrow_mut();
            while let Some(mut pending) = ready.pop_front() {
                pending.premises.retain(|premise| !matches!(derived.get(premise), Some(Some(_))));
                match pending.premises.first().cloned() {
                    // Looking into a goal may start another search, which can settle those that ways wait for here.
                    _ if let Some(known) = derived.get(&pending.goal) => {
                        if known.is_some() {
                            ready.extend(waiting.remove(&pending.goal).into_iter().flatten());
                        }
                    }
                    Some(premise) => {
                        unseen.extend((!waiting.contains_key(&premise)).then(|| premise.clone()));
                        waiting.entry(premise).or_default().push(pending);
                    }
                    None => {
                        ready.extend(waiting.remove(&pending.goal).into_iter().flatten());
                        derived.insert(pending.goal, Some(pending.way));
                    }
                }
            }
            roots.retain(|root| !derived.contains_key(root));
            waves += 1;
            wave = unseen.split_off(unseen.len().saturating_sub(roots.len())).into();
            wave.extend(unseen.drain(..waves.min(unseen.len())));
        }
        if !roots.is_empty() && !is_cut_short {
            let mut derived = self.derived.borrow_mut();
            waiting.into_keys().for_each(|goal| _ = derived.entry(goal).or_insert(None));
        }
        Ok(roots.is_empty() || !is_cut_short)
    }

    /// The ways to `goals`, with those of their premises that the lower layer lacks.
    fn look_into(
        &self,
        goals: Vec<Goal>,
        limit: usize,
        is_cut_short: &mut bool,
    ) -> Result<VecDeque<Pending<'a>>, Error> {
        let (mut by_strata, mut all) = (BTreeMap::<usize, Vec<Claim>>::new(), VecDeque::new());
        goals.into_iter().for_each(|(claim, strata)| by_strata.entry(strata).or_default().push(claim));
        for (strata, claims) in by_strata {
            for (ways, claim) in self.ways(&claims, strata, limit)?.into_iter().zip(claims) {
                *is_cut_short |= ways.len() >= limit;
                for way in ways {
                    let premises = match &way {
                        Way::Rule(placed, values) if way.may_recurse() => atoms(&placed.rule.body)
                            .map(|atom| (self.claim(atom, values), placed.stratum + 1))
                            .collect(),
                        _ => Vec::new(),
                    };
                    all.push_back(Pending { goal: (claim.clone(), strata), way, premises });
                }
            }
        }
        let premises = Vec::from_iter(all.iter().flat_map(|it| &it.premises).map(|(claim, _)| claim.clone()));
        let mut are_lower = hold(self.lower, &premises)?.into_iter();
        all.iter_mut().for_each(|pending| pending.premises.retain(|_| are_lower.next() == Some(false)));
        Ok(all)
    }

    /// For each of `claims`, which must not repeat, ways whose premises are in the closure: up to `limit` from each
    /// rule of the first so many `strata`. With a `limit` of 1, only one in all.
    pub(super) fn ways(
        &self,
        claims: &[Claim],
        strata: usize,
        limit: usize,
    ) -> Result<Vec<Vec<Way<'a>>>, Error> {
        let from_data = |claim| {
            Vec::from_iter((self.data.contains(claim) && self.is_allowed(claim)).then_some(Way::Data))
        };
        let mut ways = Vec::from_iter(claims.iter().map(from_data));
        let is_enough = |ways: &[Way]| ways.last().is_some_and(|way| limit == 1 || !way.may_recurse());
        let rules = || self.rules.iter().filter(|placed| placed.stratum < strata);
        // A blank node says nothing of its solution, but the rest of the head does, unless some of that was dropped.
        let tries = rules().map(|placed| (placed, true));
        for (&placed, reads_head) in
            tries.chain(rules().filter(|it| !it.rule.blank_nodes.is_empty()).map(|it| (it, false)))
        {
            for head in &placed.rule.head {
                let wanted =
                    (0..claims.len()).filter(|&at| !is_enough(&ways[at]) && self.is_allowed(&claims[at]));
                let (starts, mut askers) =
                    self.starts(placed, head, wanted.map(|at| (at, &claims[at])), reads_head)?;
                let mut counts: HashMap<&Claim, (usize, usize)> =
                    askers.iter().flatten().map(|&at| (&claims[at], (at, 0))).collect();
                let limit = if placed.rule.reads == Reads::OwnStratum { limit } else { 1 };
                self.solve(
                    placed,
                    (placed.rule.reads, &placed.rule.body),
                    starts,
                    &mut |mut rows, is_settled| {
                        self.add_blank_nodes(placed, &mut rows)?;
                        for Row { start, values } in rows {
                            if let Some((at, count)) =
                                counts.get_mut(&self.claim(head, &values)).filter(|it| it.1 < limit)
                            {
                                *count += 1;
                                ways[*at].push(Way::Rule(placed, values));
                            }
                            while askers[start].pop_if(|at| counts[&claims[*at]].1 == limit).is_some() {}
                            is_settled[start].set(askers[start].is_empty());
                        }
                        Ok(())
                    },
                )?;
            }
        }
        Ok(ways)
    }

    /// The different values with which a body must be solved for `head` to be one of `claims`, and for each the numbers
    /// of those claims. Computed variables are left open, since no look-up could use them.
    fn starts<'c>(
        &self,
        placed: Placed<'a>,
        head: &Atom,
        claims: impl Iterator<Item = (usize, &'c Claim)>,
        reads_head: bool,
    ) -> Result<(Vec<Values>, Vec<Vec<usize>>), Error> {
        let (rule, nothing) = (placed.rule, vec![None; placed.rule.variables.len()]);
        let (numbers, matches): (Vec<_>, Vec<_>) =
            claims.filter_map(|(at, claim)| Some((at, self.matching(head, claim, &nothing)?))).unzip();
        let has_blank_node =
            |atom: &&Atom| atom.iter().flat_map(Slot::variables).any(|it| rule.blank_nodes.contains(it));
        let around =
            rule.head.iter().filter(|atom| reads_head && has_blank_node(&head) && has_blank_node(atom));
        let around = Vec::from_iter(around.filter(|atom| *atom != head).cloned().map(Element::Atom));
        let mut looked_up = Vec::from_iter(
            rule.atoms().iter().flat_map(|(atom, _)| *atom).flat_map(Slot::variables).copied(),
        );
        looked_up.retain(|&variable| {
            !rule.body.iter().any(|it| matches!(it, Element::Set(set, _) if *set == variable))
        });
        let mut starts = HashMap::<Values, Vec<usize>>::new();
        self.solve(placed, (Reads::OwnStratum, &around), matches, &mut |rows, _| {
            rows.iter().for_each(|row| {
                starts.entry(only(&row.values, &looked_up)).or_default().push(numbers[row.start])
            });
            Ok(())
        })?;
        Ok(starts.into_iter().unzip())
    }
}

/// The atoms among `elements` themselves.
pub(super) fn atoms(elements: &[Element]) -> impl Iterator<Item = &Atom> {
    elements.iter().filter_map(|element| if let Element::Atom(atom) = element { Some(atom) } else { None })
}
