//! Proves facts of the upper layer, whose rules negate, count and compute.
//!
//! What a `NOT` or a `GROUP` reads is complete in a finished closure, so a derivation is simply a solution of a rule's body
//! there. Only recursion can go round in circles, and the [search](crate::search) rules that out.

mod backward;
mod conditions;
mod steps;

use std::cell::RefCell;
use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error};
use tessera_rdf::Kind;
use tessera_rules::{SAME_AS, UpperLayer, UpperRule};

use crate::atom::{Binding, ConstantIds, NumberedAtom, Triple};
use crate::join::{BodyJoin, Row};
use crate::lookups::{Lookups, hold};
use crate::proof::Fact;
use crate::rules::NumberedRule;
use crate::search::{Cheapest, ProofSearch};

/// As a number of strata, it leaves out none.
pub(crate) const ALL_STRATA: usize = usize::MAX;

/// A rule in both its forms, and the number of its stratum.
pub(crate) struct RuleInStratum<'a> {
    pub stratum: usize,
    pub written: &'a UpperRule,
    pub numbered: NumberedRule,
}

/// What concludes a triple.
#[derive(Clone)]
pub(crate) enum Justification {
    Data,
    /// The rule at this position, with this solution of its body.
    Rule(usize, Binding),
}

/// A triple that is to follow from `DATA` and the first so many strata.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct UpperGoal {
    triple: Triple,
    strata: usize,
}

/// The upper layer of one closure. Its triples have their own predicates, and representatives as their terms.
pub(crate) struct UpperProver<'a> {
    pub lookups: Lookups,
    /// The closure without this layer.
    pub lower: Closure,
    pub rules: Vec<RuleInStratum<'a>>,
    pub data: HashSet<Triple>,
    /// Whether the data equates two constants, or names a node that a rule made. Only then can an atom match a fact of a stratum
    /// that it must not read.
    pub may_read_ahead: bool,
    constants: ConstantIds<'a>,
    /// What searches have found: the last step of a goal's proof, or that it has none.
    settled: RefCell<HashMap<UpperGoal, Option<Justification>>>,
}

impl<'a> UpperProver<'a> {
    /// For a `closure` that was computed with `layer`, and its `lower` layer.
    pub fn new(closure: &Closure, lower: &Closure, layer: &'a UpperLayer) -> Result<Self, Error> {
        let (lookups, texts) = (Lookups::new(closure), Vec::from_iter(layer.constants().chain([SAME_AS])));
        let constants = ConstantIds::from_iter(texts.iter().copied().zip(lookups.terms.ids(&texts)?));
        let has_equal_constants = HashSet::<_>::from_iter(constants.values()).len() < constants.len();
        let may_read_ahead = has_equal_constants || closure.reads_named_nodes();
        let rule = |(stratum, written)| {
            let numbered = NumberedRule::of_upper(written, may_read_ahead.then_some(stratum), &constants);
            RuleInStratum { stratum, written, numbered }
        };
        Ok(Self {
            lookups,
            lower: lower.clone(),
            rules: layer.rules().map(rule).collect(),
            data: layer.data.iter().map(|triple| triple.each_ref().map(|text| constants[&**text])).collect(),
            may_read_ahead,
            constants,
            settled: RefCell::default(),
        })
    }

    /// Calls `solve` with a join for this layer's rules.
    pub fn with_join<T>(&self, solve: impl FnOnce(&BodyJoin) -> T) -> T {
        let check = |triples: &[Triple], strata| {
            let are_lower = hold(&self.lower, triples)?;
            let Some(strata) = strata else { return Ok(are_lower) };
            let upper = triples.iter().zip(&are_lower).filter(|(_, is_lower)| !**is_lower);
            let mut proved =
                self.prove(&Vec::from_iter(upper.map(|(triple, _)| *triple)), strata)?.into_iter();
            Ok(are_lower.iter().map(|&is_lower| is_lower || proved.next().flatten().is_some()).collect())
        };
        solve(&BodyJoin::new(&self.lookups, Some(&check)))
    }

    /// For each of `triples`, the last step of a proof by `DATA` and the first so many `strata`, if there is one.
    pub fn prove(&self, triples: &[Triple], strata: usize) -> Result<Vec<Option<Justification>>, Error> {
        let goals = triples.iter().map(|&triple| UpperGoal { triple, strata });
        let mut search = ProofSearch::new(self);
        let unsettled = goals.clone().filter(|goal| !self.settled.borrow().contains_key(goal));
        search.roots = unsettled.map(|goal| search.node(goal)).collect();
        while let (_, leaves) = search.cheapest_proofs()
            && !leaves.is_empty()
        {
            search.iterate(leaves)?;
        }
        // A goal keeps its first proof. A search within this one may have found that, and later proofs rest on it.
        let mut settled = self.settled.borrow_mut();
        for (node, cheapest) in search.nodes.iter().zip(search.cheapest) {
            let last_step = match cheapest {
                None => None,
                Some(Cheapest { cost: 0, derivation: Some(it) })
                    if search.derivations[it].label.is_some() =>
                {
                    search.derivations[it].label.take()
                }
                Some(_) => continue,
            };
            settled.entry(node.goal).or_insert(last_step);
        }
        Ok(goals.map(|goal| settled[&goal].clone()).collect())
    }

    /// Frees the memory that earlier searches have taken, and lets the next joins make so many rows.
    pub fn reset(&self, rows_max: u64) {
        self.settled.borrow_mut().clear();
        self.lookups.rows_left.set(rows_max);
    }

    /// Gives `solutions` the blank nodes that these atoms of their rule's `head` have.
    pub fn add_blank_nodes(
        &self,
        rule: &UpperRule,
        head: &[NumberedAtom],
        solutions: &mut [Row],
    ) -> Result<(), Error> {
        let nodes = head.iter().flat_map(|atom| atom.variables()).filter(|it| rule.blank_nodes.contains(it));
        let nodes = BTreeSet::from_iter(nodes);
        if nodes.is_empty() {
            return Ok(());
        }
        let (variables, terms) = (rule.solution_variables(), &self.lookups.terms);
        let values = solutions.iter().flat_map(|row| variables.iter().filter_map(|&it| row.binding[it]));
        let texts = terms.texts(values)?;
        for node in nodes {
            let solution = |row: &Row| {
                Vec::from_iter(variables.iter().filter_map(|&it| Some(texts.get(row.binding[it]?))))
            };
            let labels = solutions.iter().map(|row| rule.blank_node(node, solution(row)));
            let mut ids = terms.ids(&Vec::from_iter(labels))?;
            // The version may be one that release 0.2 has left.
            let absent = Vec::from_iter((0..ids.len()).filter(|&row| terms.is_absent(ids[row])));
            let labels = absent.iter().map(|&row| rule.blank_node_of_0_2(node, solution(&solutions[row])));
            for (row, old) in absent.iter().zip(terms.stored_ids(&Vec::from_iter(labels))?) {
                ids[*row] = old.unwrap_or(ids[*row]);
            }
            solutions.iter_mut().zip(ids).for_each(|(row, id)| row.binding[node] = Some(id));
        }
        Ok(())
    }

    /// Whether a conclusion is kept.
    pub fn is_allowed(&self, [subject, predicate, _]: Triple) -> bool {
        let terms = &self.lookups.terms;
        terms.kind(subject) != Kind::Literal
            && terms.kind(predicate) == Kind::Iri
            && predicate != self.constants[SAME_AS]
    }

    /// In canonical members.
    pub fn fact(&self, triple: Triple) -> Result<Fact, Error> {
        let texts = self.lookups.terms.texts(triple)?;
        Ok(triple.map(|id| texts.string(id)))
    }
}
