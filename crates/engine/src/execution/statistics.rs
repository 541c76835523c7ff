//! What a round did and what it cost. Nothing here bears on the closure.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One worker's account of one round, or several workers' [added](Statistics::add) together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    /// Triples that rules produced or that were loaded, duplicates included.
    pub derived: u64,
    /// What went to owners for `derived`: the triples that passed the sender's filter, the rows that stand
    /// for a set of triples each, and the members of those sets.
    pub shipped: u64,
    /// Partial matches that were shipped to where their next atom lies.
    pub rows_shipped: u64,
    /// Triples that were not known before.
    pub new: u64,
    /// Triples that were retired because a reason for them was deleted. Those that have another come back as `new`.
    pub retired: u64,
    /// The rules that did anything, by their position in the execution's rule set.
    pub rules: BTreeMap<usize, RuleStatistics>,
    /// Terms that stopped being the representative of their clique.
    pub merged: u64,
    /// Triples that were put in other terms because of that. They are not part of `derived`.
    pub rewritten: u64,
    /// A measure of load that does not depend on the machine: terms numbered, entries read, look-ups made,
    /// triples derived or rewritten, candidates sorted, entries filed or broadcast, and links followed.
    pub work: u64,
    /// Bytes of messages to other processes.
    pub bytes_shipped: u64,
    /// The number of barriers.
    pub exchanges: u64,
    /// The round's length.
    pub seconds: f64,
    /// The part of `seconds` not spent waiting for other workers. Adding sums it.
    pub busy_seconds: f64,
    /// `seconds` by phase.
    pub phases: Phases,
    /// The plans that were made for this round, as text, if the execution asks for them.
    pub plans: Vec<String>,
}

/// What one rule did. Rules that share a plan share its cost in proportion to what they derived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RuleStatistics {
    /// Triples that it produced, duplicates included.
    pub derived: u64,
    /// Entries read, look-ups made and partial matches taken up.
    pub work: u64,
    /// Time spent joining, summed over the workers.
    pub seconds: f64,
}

impl RuleStatistics {
    /// Takes in another worker's account, or another round's.
    pub fn add(&mut self, other: &Self) {
        self.derived += other.derived;
        self.work += other.work;
        self.seconds += other.seconds;
    }
}

/// Seconds spent in each phase of a round, waiting included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phases {
    /// Before an execution's first round, and not part of its `seconds`: waiting for the last process, and fetching counts and schema.
    pub prepare: f64,
    /// Reading chunks and numbering their terms.
    pub load: f64,
    /// Joining the delta and shipping what follows.
    pub join: f64,
    /// Dropping duplicates and filing the rest in both orders.
    pub insert: f64,
    /// Merging cliques and rewriting their triples, and closing symmetric and transitive predicates.
    pub equality: f64,
    /// Planning, and keeping the stacks of segments short.
    pub upkeep: f64,
}

impl Phases {
    /// Takes in those of another round.
    pub fn add(&mut self, Self { prepare, load, join, insert, equality, upkeep }: Self) {
        self.prepare += prepare;
        self.load += load;
        self.join += join;
        self.insert += insert;
        self.equality += equality;
        self.upkeep += upkeep;
    }

    /// Each phase with its name.
    pub fn named(self) -> [(&'static str, f64); 6] {
        let Self { prepare, load, join, insert, equality, upkeep } = self;
        [
            ("prepare", prepare),
            ("load", load),
            ("join", join),
            ("insert", insert),
            ("equality", equality),
            ("upkeep", upkeep),
        ]
    }
}

impl Statistics {
    /// What each rule did, given the `name` of each position in the execution's rule set. Rewriting counts as `equality`.
    pub fn by_rule<'a>(
        &self,
        name: impl Fn(usize) -> &'a str,
    ) -> impl Iterator<Item = (&'a str, RuleStatistics)> {
        let equality = RuleStatistics { derived: self.rewritten, ..Default::default() };
        let named = self.rules.iter().map(move |(&rule, &statistics)| (name(rule), statistics));
        named.chain((equality.derived > 0).then_some(("equality", equality)))
    }

    /// Takes in another worker's account of the same round: counts add up, and the longer time stands.
    pub fn add(&mut self, other: &Self) {
        self.derived += other.derived;
        other.rules.iter().for_each(|(&rule, more)| self.rules.entry(rule).or_default().add(more));
        self.shipped += other.shipped;
        self.rows_shipped += other.rows_shipped;
        self.new += other.new;
        self.retired += other.retired;
        self.merged += other.merged;
        self.rewritten += other.rewritten;
        self.work += other.work;
        self.bytes_shipped += other.bytes_shipped;
        self.exchanges = other.exchanges;
        self.busy_seconds += other.busy_seconds;
        self.plans.extend_from_slice(&other.plans);
        if other.seconds > self.seconds {
            (self.seconds, self.phases) = (other.seconds, other.phases);
        }
    }
}
