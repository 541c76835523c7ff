//! The backward search of both layers. It decides which goals to expand next.
//!
//! It is a best-first search in an AND/OR graph of the goals met so far and their derivations. Each iteration finds the cheapest
//! proof in the graph, which is the one with the fewest unexpanded leaves, and expands those leaves. So it goes straight down a long
//! derivation, and a cycle is never the cheapest. Each iteration also expands some of the oldest goals, so that every goal has
//! its turn even if the cheapest proof leads nowhere. Along a list or a path there is an obvious next goal, and the iteration goes
//! on to that without searching the graph again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::Hash;

use hashbrown::{HashMap, HashSet};
use tessera_query::Error;

use crate::lookups::FIRST_LIMIT;

/// Bounds the memory of one search.
const DERIVATIONS_MAX: usize = 2_000_000;
/// Bounds its time: each iteration goes through the whole graph.
const VISITS_MAX: usize = 1 << 30;
/// An iteration takes one more of the oldest goals for every so many derivations in the graph.
const DERIVATIONS_PER_OLD_GOAL: usize = 1 << 10;

/// One layer's rules, read backwards.
pub(crate) trait Backward: Sized {
    type Goal: Copy + Eq + Hash;
    /// What the caller wants to know of a derivation besides its premises. The default is that of a goal which is given.
    type Label: Default;

    /// Whether each of `goals` is given, and so needs no derivation. This is the quick test that each new goal gets.
    fn are_given(&mut self, goals: &[Self::Goal]) -> Result<Vec<bool>, Error>;

    /// The derivations of each of `goals`. Of very many, it finds more the higher the `limit` is.
    fn expand(&mut self, goals: &[Self::Goal], limit: usize) -> Result<Vec<Expansion<Self>>, Error>;
}

/// Some derivations of one goal.
pub(crate) struct Expansion<B: Backward> {
    /// Each with its premises.
    pub derivations: Vec<(B::Label, Vec<B::Goal>)>,
    /// Whether a higher limit might find more.
    pub is_cut_short: bool,
}

pub(crate) struct GoalNode<G> {
    pub goal: G,
    /// The limit for its next expansion, or `None` once all its derivations are known.
    pub limit: Option<usize>,
    pub derivations: Vec<usize>,
    premise_of: Vec<usize>,
}

/// One application of a rule. It names nodes by their positions.
pub(crate) struct Derivation<L> {
    pub label: L,
    pub premises: Vec<usize>,
    conclusion: usize,
}

/// The cheapest proof of one node.
#[derive(Clone, Copy)]
pub(crate) struct Cheapest {
    /// Its unexpanded leaves, each weighted by its limit. Without any, the proof is complete.
    pub cost: u64,
    /// Its last step, unless the node is itself such a leaf.
    pub derivation: Option<usize>,
}

pub(crate) struct ProofSearch<B: Backward> {
    pub backward: B,
    pub nodes: Vec<GoalNode<B::Goal>>,
    pub derivations: Vec<Derivation<B::Label>>,
    /// The nodes for which a proof is wanted.
    pub roots: BTreeSet<usize>,
    /// By node, as of the last [`ProofSearch::cheapest_proofs`]. `None` if the node can have no proof.
    pub cheapest: Vec<Option<Cheapest>>,
    pub iterations: usize,
    numbers: HashMap<B::Goal, usize>,
    /// How many iterations have had no leaf to expand.
    dead_ends: usize,
    visits: usize,
}

impl<B: Backward> ProofSearch<B> {
    pub fn new(backward: B) -> Self {
        let (nodes, derivations, roots, cheapest, numbers) = Default::default();
        Self {
            backward,
            nodes,
            derivations,
            roots,
            cheapest,
            numbers,
            iterations: 0,
            dead_ends: 0,
            visits: 0,
        }
    }

    /// The position of the node for `goal`, which is added if it is new.
    pub fn node(&mut self, goal: B::Goal) -> usize {
        *self.numbers.entry(goal).or_insert_with(|| {
            let (derivations, premise_of) = Default::default();
            self.nodes.push(GoalNode { goal, limit: Some(FIRST_LIMIT), derivations, premise_of });
            self.nodes.len() - 1
        })
    }

    /// Notes that `node` needs no derivation.
    pub fn give(&mut self, node: usize) {
        self.add_derivations(node, vec![Default::default()]);
    }

    /// Whether nothing is known of `node` yet.
    pub fn is_new(&self, node: usize) -> bool {
        self.nodes[node].limit == Some(FIRST_LIMIT) && self.nodes[node].derivations.is_empty()
    }

    /// Finds the cheapest proof of each node. Returns the nodes in those of the roots, and the unexpanded leaves among them.
    pub fn cheapest_proofs(&mut self) -> (BTreeSet<usize>, BTreeSet<usize>) {
        self.find_cheapest();
        let (mut nodes, mut leaves) = (BTreeSet::new(), BTreeSet::new());
        let mut waiting = Vec::from_iter(self.roots.iter().copied());
        while let Some(node) = waiting.pop() {
            match self.cheapest[node].filter(|_| nodes.insert(node)).map(|it| it.derivation) {
                Some(Some(derivation)) => waiting.extend(&self.derivations[derivation].premises),
                Some(None) => _ = leaves.insert(node),
                None => {}
            }
        }
        (nodes, leaves)
    }

    /// Dijkstra's algorithm, on a graph whose edges have several sources (Knuth, 1977). Among equals the newest leaf wins.
    fn find_cheapest(&mut self) {
        let mut queue = BinaryHeap::new();
        for (number, node) in self.nodes.iter().enumerate() {
            queue.extend(
                node.limit.map(|limit| (Reverse((limit / FIRST_LIMIT) as u64), number, number, None)),
            );
        }
        for (number, derivation) in
            self.derivations.iter().enumerate().filter(|(_, it)| it.premises.is_empty())
        {
            queue.push((Reverse(0), 0, derivation.conclusion, Some(number)));
        }
        self.visits += self.nodes.len() + self.derivations.len();
        self.cheapest = vec![None; self.nodes.len()];
        let mut best_offers = vec![None; self.nodes.len()];
        let mut sums = Vec::from_iter(self.derivations.iter().map(|it| (it.premises.len(), 0_u64)));
        while let Some((Reverse(cost), newest_leaf, node, derivation)) = queue.pop() {
            if self.cheapest[node].is_some() {
                continue;
            }
            self.cheapest[node] = Some(Cheapest { cost, derivation });
            for &derivation in &self.nodes[node].premise_of {
                let (premises_left, sum) = &mut sums[derivation];
                (*premises_left, *sum) = (*premises_left - 1, sum.saturating_add(cost));
                // A node may have thousands of derivations, and only one that beats the others needs to queue.
                let conclusion = self.derivations[derivation].conclusion;
                let offer = (Reverse(*sum), newest_leaf, conclusion, Some(derivation));
                if *premises_left == 0
                    && self.cheapest[conclusion].is_none()
                    && best_offers[conclusion] < Some(offer)
                {
                    best_offers[conclusion] = Some(offer);
                    queue.push(offer);
                }
            }
        }
    }

    /// Expands the `wanted` nodes, and some others. Returns `false` if there is nothing left to expand.
    pub fn iterate(&mut self, mut wanted: BTreeSet<usize>) -> Result<bool, Error> {
        let mut open = Vec::from_iter((0..self.nodes.len()).filter(|&node| self.nodes[node].limit.is_some()));
        open.sort_by_key(|&node| self.nodes[node].limit);
        if !wanted.is_empty() {
            let is_unproved =
                |node: &usize| self.cheapest.get(*node).is_some_and(|it| it.is_none_or(|it| it.cost > 0));
            // Finding the cheapest proofs in a large graph takes long. Expanding more goals at once makes that rarer.
            let oldest = self.iterations / 4 + self.derivations.len() / DERIVATIONS_PER_OLD_GOAL;
            wanted.extend(open.into_iter().filter(is_unproved).take(oldest));
        } else if open.is_empty() {
            return Ok(false);
        } else {
            // No proof looks promising, so try everything, ever more widely.
            wanted.extend(open.into_iter().take(1 << self.dead_ends.min(12)));
            self.dead_ends += 1;
        }
        self.iterations += 1;
        for _ in 0..self.iterations {
            if self.derivations.len() > DERIVATIONS_MAX || self.visits > VISITS_MAX {
                return Err(self.over_limit());
            }
            self.expand(&wanted)?;
            wanted = wanted.iter().flat_map(|&node| self.obvious_next_goals(node)).collect();
            if wanted.is_empty() {
                break;
            }
        }
        Ok(true)
    }

    pub fn over_limit(&self) -> Error {
        Error::OverLimit(format!(
            "the fact holds, but no proof was found among {} related facts",
            self.nodes.len()
        ))
    }

    /// The new premises to expand after `node`, if the choice is obvious. That is so if it has only one derivation, or has
    /// one that needs a single new premise and so costs no more than the node itself did.
    fn obvious_next_goals(&self, node: usize) -> Vec<usize> {
        let GoalNode { derivations, limit, .. } = &self.nodes[node];
        let is_given = |&node: &usize| {
            self.nodes[node].derivations.iter().any(|&it| self.derivations[it].premises.is_empty())
        };
        let needed = |&derivation: &usize| {
            Vec::from_iter(self.derivations[derivation].premises.iter().copied().filter(|it| !is_given(it)))
        };
        let mut premises = if derivations.len() == 1 && limit.is_none() {
            needed(&derivations[0])
        } else {
            let cheap = derivations
                .iter()
                .rev()
                .map(needed)
                .filter(|it| it.len() <= 1 && it.iter().all(|&it| self.is_new(it)));
            cheap.min_by_key(Vec::len).unwrap_or_default()
        };
        premises.retain(|&premise| self.is_new(premise));
        premises
    }

    fn expand(&mut self, wanted: &BTreeSet<usize>) -> Result<(), Error> {
        let (first_new, mut by_limit) = (self.nodes.len(), BTreeMap::<usize, Vec<usize>>::new());
        for &node in wanted {
            by_limit.entry(self.nodes[node].limit.expect("it can be expanded")).or_default().push(node);
        }
        for (limit, nodes) in by_limit {
            let goals = Vec::from_iter(nodes.iter().map(|&node| self.nodes[node].goal));
            for (node, expansion) in nodes.into_iter().zip(self.backward.expand(&goals, limit)?) {
                self.nodes[node].limit = expansion.is_cut_short.then_some(limit * 8);
                self.add_derivations(node, expansion.derivations);
            }
        }
        let new = Vec::from_iter(self.nodes[first_new..].iter().map(|node| node.goal));
        let given = (first_new..).zip(self.backward.are_given(&new)?).filter(|&(_, is_given)| is_given);
        given.for_each(|(node, _)| self.give(node));
        Ok(())
    }

    fn add_derivations(&mut self, conclusion: usize, mut derivations: Vec<(B::Label, Vec<B::Goal>)>) {
        let known =
            self.nodes[conclusion].derivations.iter().map(|&it| self.derivations[it].premises.clone());
        let mut known = HashSet::<Vec<usize>>::from_iter(known);
        // The newest leaf is followed first, and the order of ids may well lead away from the asserted triples.
        fastrand::Rng::with_seed(conclusion as u64).shuffle(&mut derivations);
        for (label, premises) in derivations {
            let premises =
                Vec::from_iter(BTreeSet::from_iter(premises.into_iter().map(|goal| self.node(goal))));
            if known.insert(premises.clone()) {
                premises
                    .iter()
                    .for_each(|&premise| self.nodes[premise].premise_of.push(self.derivations.len()));
                self.nodes[conclusion].derivations.push(self.derivations.len());
                self.derivations.push(Derivation { label, premises, conclusion });
            }
        }
    }
}
