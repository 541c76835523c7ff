//! Decides which stored triples to look behind next.
//!
//! It keeps a graph of the triples met so far and the ways in which they follow from each other. Each wave picks
//! the cheapest proof in it, the one with the fewest leaves not yet looked behind, and looks behind those.
//! That dives straight down a long derivation, and a cycle is never the cheapest. Each wave also takes some of the
//! oldest open triples, so a dive that leads nowhere hides nothing for ever. Where a triple has only one way, as along a list,
//! there is nothing to choose, and the wave goes on behind its premises.
//!
//! The graph is between representatives, so a proof in it may take for granted that two terms are equal. Going
//! forward shows which cliques it does that for, and then all the ways to their `owl:sameAs` become goals too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use hashbrown::{HashMap, HashSet};
use tessera_query::Error;
use tessera_store::Id;

use crate::Triple;
use crate::backward::Backward;
use crate::forward::Forward;
use crate::rules::Rules;
use crate::steps::Steps;

/// How many matches of a pattern are read at first. Each further look behind a triple reads eight times as many.
const FIRST_LIMIT: usize = 64;
/// These bound the memory and the time of one search.
const WAYS_MAX: usize = 2_000_000;
const WAVES_MAX: usize = 2_000;
/// For going forward, which makes no look-up and so would not notice that its client has left.
const TRIES_MAX: u64 = 100_000_000;

struct Node {
    triple: Triple,
    /// The asserted triples that it is known to stand for.
    spellings: Vec<Triple>,
    /// The limit for the next look behind it, or `None` once all is known.
    limit: Option<usize>,
    ways: Vec<usize>,
    premise_of: Vec<usize>,
}

struct Way {
    conclusion: usize,
    premises: Vec<usize>,
}

/// The last step of a node's cheapest proof.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LastStep {
    Asserted,
    Way(usize),
    Open,
}

pub(crate) struct Search<'a, 'b> {
    rules: &'a Rules,
    backward: &'b mut Backward,
    goal: Triple,
    nodes: Vec<Node>,
    ways: Vec<Way>,
    numbers: HashMap<Triple, usize>,
    /// The nodes for which a proof is wanted.
    roots: BTreeSet<usize>,
    /// The nodes for which all proofs are wanted, since each may link other members of a clique.
    links: BTreeSet<usize>,
}

impl<'a, 'b> Search<'a, 'b> {
    /// A search for `goal`, which the closure has as `stored`.
    pub fn new(rules: &'a Rules, backward: &'b mut Backward, goal: Triple, stored: Triple) -> Self {
        let (nodes, ways, numbers, roots, links) = Default::default();
        let mut search = Self { rules, backward, goal, nodes, ways, numbers, roots, links };
        search.roots = [search.node(stored)].into();
        search
    }

    /// The steps of a proof, or `None` if there is none.
    pub fn run(mut self) -> Result<Option<Steps<'a>>, Error> {
        self.nodes[0].spellings = self.backward.asserted(&[self.goal])?.remove(0);
        let (mut failures, mut tries_left) = (0, TRIES_MAX);
        for wave in 0..WAVES_MAX {
            let estimates = self.estimates();
            if estimates[0].is_none() {
                return Ok(None);
            }
            let cheapest = self.cheapest_proofs(&estimates);
            let mut wanted = cheapest.clone();
            wanted.retain(|&node| matches!(estimates[node], Some((_, LastStep::Open))));
            let is_complete = wanted.is_empty();
            // A root that is hard to prove may turn out not to be needed, so do not always wait for all.
            if is_complete || self.roots.len() > 1 && wave.is_power_of_two() {
                let forward = self.go_forward(tries_left)?;
                if forward.holds(self.goal) {
                    return Ok(Some(Steps::of(forward, self.goal)));
                }
                tries_left = forward.tries_left;
                if tries_left == 0 {
                    break;
                }
                wanted.extend(self.want_links(&cheapest, &forward.unproved_cliques()));
            }
            let open = (0..self.nodes.len()).filter(|&node| self.nodes[node].limit.is_some());
            let mut open: Vec<usize> = open.collect();
            open.sort_by_key(|&node| self.nodes[node].limit);
            if !wanted.is_empty() {
                let is_unproved =
                    |node: &usize| estimates.get(*node).is_some_and(|cost| !matches!(cost, Some((0, _))));
                wanted.extend(open.into_iter().filter(is_unproved).take(wave / 4));
            } else if open.is_empty() {
                return Ok(None);
            } else {
                // There is no lead left, so try everything, ever more widely.
                wanted.extend(open.into_iter().take(1 << failures.min(12)));
                failures += 1;
            }
            for _ in 0..=wave {
                self.look_behind(&wanted)?;
                wanted = self.unavoidable_premises(&wanted);
                if wanted.is_empty() || self.ways.len() > WAYS_MAX {
                    break;
                }
            }
            if self.ways.len() > WAYS_MAX {
                break;
            }
        }
        Err(Error::OverLimit(format!(
            "the fact holds, but no proof was found among {} related facts",
            self.nodes.len()
        )))
    }

    /// For each node that has any, the number of open leaves in its cheapest proof and the last step of that, by Dijkstra's algorithm on a
    /// graph whose edges have several sources (Knuth, 1977). Among equals the newest leaf wins.
    fn estimates(&self) -> Vec<Option<(u64, LastStep)>> {
        let mut queue = BinaryHeap::new();
        for (number, node) in self.nodes.iter().enumerate() {
            if !node.spellings.is_empty() {
                queue.push((Reverse(0), 0, number, LastStep::Asserted));
            } else if let Some(limit) = node.limit {
                queue.push((Reverse((limit / FIRST_LIMIT) as u64), number, number, LastStep::Open));
            }
        }
        let unconditional = self.ways.iter().enumerate().filter(|(_, way)| way.premises.is_empty());
        queue.extend(
            unconditional.map(|(number, way)| (Reverse(0), 0, way.conclusion, LastStep::Way(number))),
        );

        let (mut estimates, mut best_offers) = (vec![None; self.nodes.len()], vec![None; self.nodes.len()]);
        let mut sums: Vec<(usize, u64)> = self.ways.iter().map(|way| (way.premises.len(), 0)).collect();
        while let Some((Reverse(leaves), newest, node, last_step)) = queue.pop() {
            if estimates[node].is_some() {
                continue;
            }
            estimates[node] = Some((leaves, last_step));
            for &way in &self.nodes[node].premise_of {
                let (waiting, sum) = &mut sums[way];
                (*waiting, *sum) = (*waiting - 1, sum.saturating_add(leaves));
                if *waiting > 0 {
                    continue;
                }
                // A node may have thousands of ways, and only one that beats the others needs to queue.
                let conclusion = self.ways[way].conclusion;
                let offer = (Reverse(*sum), newest, conclusion, LastStep::Way(way));
                if estimates[conclusion].is_none() && best_offers[conclusion] < Some(offer) {
                    best_offers[conclusion] = Some(offer);
                    queue.push(offer);
                }
            }
        }
        estimates
    }

    /// The nodes in the cheapest proof of each root.
    fn cheapest_proofs(&self, estimates: &[Option<(u64, LastStep)>]) -> BTreeSet<usize> {
        let (mut nodes, mut waiting) = (BTreeSet::new(), Vec::from_iter(self.roots.iter().copied()));
        while let Some(node) = waiting.pop() {
            if let (true, Some((_, LastStep::Way(way)))) = (nodes.insert(node), estimates[node]) {
                waiting.extend(&self.ways[way].premises);
            }
        }
        nodes
    }

    fn go_forward(&self, tries_left: u64) -> Result<Forward<'a>, Error> {
        let mut representatives = self.rules.representatives.clone();
        representatives.extend(self.goal.into_iter().zip(self.nodes[0].triple));
        for node in &self.nodes {
            representatives
                .extend(node.spellings.iter().flat_map(|spelling| spelling.iter().copied().zip(node.triple)));
        }
        let asserted = self.nodes.iter().flat_map(|node| &node.spellings).copied();
        let relevant = self.numbers.keys().copied().collect();
        let tests_values = self.rules.list.iter().any(|rule| rule.value_tests().next().is_some());
        let objects = self.nodes.iter().map(|node| node.triple[2]);
        let literals = self.backward.texts(objects.filter(|object| tests_values && !object.is_resource()))?;
        Ok(Forward::run(self.rules, representatives, relevant, literals, asserted, self.goal, tries_left))
    }

    /// Goes one level further in search of what links the members of the `unproved` cliques that the `cheapest`
    /// proofs rely on. Returns the nodes to look behind.
    fn want_links(&mut self, cheapest: &BTreeSet<usize>, unproved: &HashSet<Id>) -> Vec<usize> {
        let Some(same_as) = self.rules.same_as.map(|id| self.rules.representatives[&id]) else {
            return Vec::new();
        };
        let is_affected = |node: &usize| self.nodes[*node].triple.iter().any(|term| unproved.contains(term));
        let ways = self.links.iter().copied().filter(is_affected).flat_map(|link| &self.nodes[link].ways);
        let premises: Vec<usize> = ways.flat_map(|&way| &self.ways[way].premises).copied().collect();
        self.links.extend(premises.iter().copied().filter(is_affected));
        let new_roots: Vec<usize> =
            premises.into_iter().filter(|&premise| self.roots.insert(premise)).collect();

        let relied_on: HashSet<Id> = cheapest.iter().flat_map(|&node| self.nodes[node].triple).collect();
        for &clique in BTreeSet::from_iter(unproved) {
            let link = self.node([clique, same_as, clique]);
            self.links.extend(relied_on.contains(&clique).then_some(link));
        }
        let unasserted = new_roots.into_iter().filter(|&root| self.nodes[root].spellings.is_empty());
        let wanted = self.links.iter().copied().chain(unasserted);
        wanted.filter(|&node| self.nodes[node].limit == Some(FIRST_LIMIT)).collect()
    }

    /// The premises, not yet looked behind, of those `nodes` that can be proved in only one way.
    fn unavoidable_premises(&self, nodes: &BTreeSet<usize>) -> BTreeSet<usize> {
        let is_derived =
            |node: usize, limit| self.nodes[node].spellings.is_empty() && self.nodes[node].limit == limit;
        let only_way = |&node: &usize| match self.nodes[node].ways[..] {
            [way] if is_derived(node, None) => Some(&self.ways[way].premises),
            _ => None,
        };
        let premises = nodes.iter().filter_map(only_way).flatten().copied();
        premises.filter(|&premise| is_derived(premise, Some(FIRST_LIMIT))).collect()
    }

    fn look_behind(&mut self, wanted: &BTreeSet<usize>) -> Result<(), Error> {
        let known = self.nodes.len();
        let mut by_limit = BTreeMap::<usize, (Vec<usize>, Vec<Triple>)>::new();
        for &node in wanted {
            let (nodes, triples) = by_limit.entry(self.nodes[node].limit.expect("an open node")).or_default();
            nodes.push(node);
            triples.push(self.nodes[node].triple);
        }
        for (limit, (nodes, triples)) in by_limit {
            if limit == FIRST_LIMIT {
                for (&node, spellings) in nodes.iter().zip(self.backward.spellings(&triples)?) {
                    self.nodes[node].spellings = spellings;
                }
            }
            for (node, ways) in nodes.into_iter().zip(self.backward.ways(self.rules, &triples, limit)?) {
                self.nodes[node].limit = ways.cut_short.then_some(limit * 8);
                self.add_ways(node, ways.premises);
            }
        }
        let new: Vec<Triple> = self.nodes[known..].iter().map(|node| node.triple).collect();
        for (node, spellings) in self.nodes[known..].iter_mut().zip(self.backward.asserted(&new)?) {
            node.spellings = spellings;
        }
        Ok(())
    }

    fn add_ways(&mut self, conclusion: usize, mut ways: Vec<Vec<Triple>>) {
        let known = self.nodes[conclusion].ways.iter().map(|&way| self.ways[way].premises.clone());
        let mut known: HashSet<Vec<usize>> = known.collect();
        // The newest leaf is followed first, and the order of ids may well lead away from the asserted triples.
        fastrand::Rng::with_seed(conclusion as u64).shuffle(&mut ways);
        for premises in ways {
            let premises: BTreeSet<usize> = premises.into_iter().map(|premise| self.node(premise)).collect();
            let premises = Vec::from_iter(premises);
            if known.insert(premises.clone()) {
                premises.iter().for_each(|&premise| self.nodes[premise].premise_of.push(self.ways.len()));
                self.nodes[conclusion].ways.push(self.ways.len());
                self.ways.push(Way { conclusion, premises });
            }
        }
    }

    fn node(&mut self, triple: Triple) -> usize {
        *self.numbers.entry(triple).or_insert_with(|| {
            let (spellings, ways, premise_of) = Default::default();
            self.nodes.push(Node { triple, spellings, limit: Some(FIRST_LIMIT), ways, premise_of });
            self.nodes.len() - 1
        })
    }
}
