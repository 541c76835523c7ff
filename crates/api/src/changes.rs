//! What a run changed, in the terms in which a curator would notice a mistake.

use serde::{Deserialize, Serialize};

/// Which rows the patch between two versions has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PatchForm {
    /// Every fact that comes or goes, under every name.
    #[default]
    Expanded,
    /// The difference between the canonical forms.
    Canonical,
    /// The quads that are asserted or deleted, as they were written.
    Asserted,
    /// The rest of the expanded form.
    Inferred,
}

/// How a version differs from an earlier one. Triples are counted in the canonical form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Changes {
    /// The earlier version: the one before, unless its files were lost.
    pub since: u64,
    /// How many of its triples are gone. Merging cliques removes some too, by changing their canonical member.
    pub removed: u64,
    /// Whether that was worked out from a sample, because there was much to compare.
    pub removed_is_estimate: bool,
    /// How many predicates have another number of triples than before.
    pub predicates_changed: u64,
    /// Those that changed most, in that order.
    pub predicates: Vec<PredicateChange>,
    /// The largest cliques, in that order.
    pub largest_cliques: Vec<Clique>,
    /// The cliques that grew suddenly, those that gained most first. None are named against an empty version.
    pub grown_cliques: Vec<Clique>,
    /// The earlier cliques that split, those that lost most first. The `members` of each are its largest part's.
    pub split_cliques: Vec<Clique>,
    /// The OWL constructs that the later version has and its rules ignore, the most frequent first.
    pub ignored_constructs: Vec<IgnoredConstruct>,
    /// The rules that the later version violates, those with most new contradictions first.
    pub contradictions: Vec<Contradictions>,
    /// The corrections that it has brought into conflict.
    pub conflicts: crate::NewConflicts,
    /// What the order of the rules has kept from them, if some are in SPARQL-RL.
    pub layers: LayerNotes,
}

/// The upper layer of rules runs after all others, and its strata run once each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerNotes {
    /// The lower rules that would conclude more if they read the upper layer's facts, as far as a sample of those shows.
    pub unconcluded: Vec<Unconcluded>,
    /// Pairs of constants that the data equates. An atom with the first may miss what a head with the second concludes.
    pub equated_constants: Vec<[String; 2]>,
}

/// A fact that a version lacks, though a rule would conclude it from the facts that it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unconcluded {
    /// Such as `rdfs9`.
    pub rule: String,
    /// Subject, predicate and object, as N-Triples writes them.
    pub example: [String; 3],
}

/// The facts `x <urn:tessera:violates> <urn:tessera:RULE>` of one rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contradictions {
    /// Such as `cax-dw`.
    pub rule: String,
    /// How many things violate it. A clique counts once.
    pub count: u64,
    /// How many of them did not in the earlier version. If `count` is over 50,000, there may be more.
    pub new: u64,
    /// A few of the new ones, as N-Triples writes them.
    pub examples: Vec<String>,
    /// Of unsatisfiable classes, a few that are not so because another is. They are the ones to mend.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roots: Vec<String>,
}

impl Contradictions {
    /// How many examples of each rule a cluster gives.
    pub const EXAMPLES_MAX: usize = 5;
}

/// A kind of axiom or expression from which the rules conclude nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IgnoredConstruct {
    /// Such as `owl:intersectionOf`.
    pub construct: String,
    /// How many of its triples no rule reads.
    pub triples: u64,
    /// The built-in rule sets that would read some of those.
    pub used_by: Vec<String>,
}

/// The triples of one predicate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PredicateChange {
    /// The predicate, as N-Triples writes it.
    pub predicate: String,
    /// How many it has now.
    pub triples: u64,
    /// How many more that is than before. Withdrawals and merged cliques can make it negative.
    pub added: i64,
}

/// Terms that are all the same thing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clique {
    /// One of them, as N-Triples writes it.
    pub member: String,
    /// How many they are.
    pub members: u64,
    /// The size of the largest clique that one of them was in before. A term alone is a clique of 1.
    pub members_before: u64,
}
