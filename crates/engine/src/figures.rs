//! What a round did and what it cost.

use serde::{Deserialize, Serialize};

/// One worker's account of one round, or several workers' [added](Figures::add) together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// Triples that rules produced or that were loaded, duplicates included.
    pub derived: u64,
    /// The part of `derived` that came from each of the job's rules.
    pub derived_by_rule: Vec<u64>,
    /// What went to owners for `derived`: the triples that passed the sender's filter, the records that stand
    /// for a set of triples each, and the members of those sets.
    pub shipped: u64,
    /// Triples that were not known before.
    pub new: u64,
    /// The part of `new` that each rule added: exact in a small round, and else estimated from a sample.
    pub new_by_rule: Vec<u64>,
    /// The part of `new` that was `rewritten`.
    pub new_by_merges: u64,
    /// Terms that stopped being the representative of their clique.
    pub merged: u64,
    /// Triples that were put in other terms because of that. They are not part of `derived`.
    pub rewritten: u64,
    /// A measure of load that does not depend on the machine: terms numbered, entries read, look-ups made,
    /// triples derived or rewritten, candidates sorted, entries filed or mirrored, and links followed.
    pub work: u64,
    /// Bytes of messages to other processes.
    pub bytes_shipped: u64,
    /// The number of times that all workers had to meet.
    pub exchanges: u64,
    /// The round's length.
    pub seconds: f64,
    /// The part of `seconds` not spent waiting for other workers. Adding sums it.
    pub busy_seconds: f64,
    /// `seconds` by phase.
    pub phases: Phases,
}

/// Seconds spent in each phase of a round, waiting included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phases {
    /// Reading chunks and numbering their terms.
    pub load: f64,
    /// Joining the delta and shipping what follows.
    pub join: f64,
    /// Dropping duplicates and filing the rest in both orders.
    pub absorb: f64,
    /// Merging cliques and rewriting their triples.
    pub equality: f64,
    /// Keeping the plans and the stacks of segments in shape.
    pub upkeep: f64,
}

impl Phases {
    /// Each phase with its name.
    pub fn named(self) -> [(&'static str, f64); 5] {
        let Self { load, join, absorb, equality, upkeep } = self;
        [("load", load), ("join", join), ("absorb", absorb), ("equality", equality), ("upkeep", upkeep)]
    }
}

impl Figures {
    /// What each rule derived and what it added, given their `names` in the job's order. Rewriting is `equality`.
    pub fn by_rule<'a>(&self, names: impl Iterator<Item = &'a String>) -> Vec<(String, u64, u64)> {
        let counts = names.map(String::as_str).zip(self.derived_by_rule.iter().zip(&self.new_by_rule));
        let counts = counts.chain([("equality", (&self.rewritten, &self.new_by_merges))]);
        let named = counts.map(|(name, (&derived, &new))| (name.to_owned(), derived, new));
        named.filter(|(_, derived, new)| derived + new > 0).collect()
    }

    /// Takes in another worker's account of the same round: counts add up, and the longer time stands.
    pub fn add(&mut self, other: &Self) {
        self.derived += other.derived;
        for (sums, more) in
            [(&mut self.derived_by_rule, &other.derived_by_rule), (&mut self.new_by_rule, &other.new_by_rule)]
        {
            sums.resize(sums.len().max(more.len()), 0);
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
        }
        self.new_by_merges += other.new_by_merges;
        self.shipped += other.shipped;
        self.new += other.new;
        self.merged += other.merged;
        self.rewritten += other.rewritten;
        self.work += other.work;
        self.bytes_shipped += other.bytes_shipped;
        self.exchanges = other.exchanges;
        self.busy_seconds += other.busy_seconds;
        if other.seconds > self.seconds {
            (self.seconds, self.phases) = (other.seconds, other.phases);
        }
    }
}
