//! The checks behind `tessera verify`. Each concerns one chunk or one partition, so a cluster can share them out.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_query::{Closure, Error, View};
use tessera_rdf::{Chunk, Fingerprint};
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::{Id, Order, Span};

use crate::{Fact, Pattern, Prover, Triple, Verdict};

/// Look-ups go in batches of this many, to bound their memory.
const BATCH: usize = 1 << 16;
/// One fault tends to show many times.
const PROBLEMS_MAX: usize = 20;

/// What some checks found. Those of all chunks and partitions [merge](Findings::merge) into the closure's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The first few things that are wrong, in words.
    pub problems: Vec<String>,
    /// How many triples of batches were looked for.
    pub asserted: u64,
    /// How many sampled facts were proved.
    pub proved: u64,
    /// How many sampled facts were neither proved nor refuted within a search's limits.
    pub undecided: u64,
    /// The triples that the proofs rest on. That a batch has each is for the caller to check.
    pub leaves: BTreeSet<Fact>,
    /// Of the canonical form.
    pub fingerprint: Fingerprint,
    /// The hashes of the triples filed by subject, less those of the triples filed by object.
    imbalance: u64,
}

impl Findings {
    /// Takes in the findings of other checks.
    pub fn merge(&mut self, other: Self) {
        other.problems.into_iter().for_each(|problem| self.report(problem));
        self.asserted += other.asserted;
        self.proved += other.proved;
        self.undecided += other.undecided;
        self.leaves.extend(other.leaves);
        self.fingerprint.merge(other.fingerprint);
        self.imbalance = self.imbalance.wrapping_add(other.imbalance);
    }

    /// Notes something that is wrong.
    pub fn report(&mut self, problem: String) {
        if self.problems.len() < PROBLEMS_MAX {
            self.problems.push(problem);
        }
    }

    /// Makes the check that needs the findings of every partition.
    pub fn check_orders_agree(&mut self) {
        if self.imbalance != 0 {
            self.report("the triples filed by object are not those filed by subject".into());
        }
    }
}

/// Checks that each triple of `chunk` is in the closure, and is marked as asserted.
pub fn check_chunk(closure: &Closure, chunk: &Chunk) -> Result<Findings, Error> {
    let mut findings = Findings { asserted: chunk.triples.len() as u64, ..Findings::default() };
    let terms: Vec<&[u8]> = chunk.terms.iter().collect();
    let own = closure.keys(View::Asserted, &terms)?;
    let mut representatives =
        closure.representatives(&own.iter().flatten().copied().collect::<Vec<_>>())?.into_iter();
    let stored: Vec<Option<Id>> = own.iter().map(|id| id.and_then(|_| representatives.next())).collect();
    for (view, ids, complaint) in
        [(View::Stored, stored, "is missing"), (View::Asserted, own, "is not marked so")]
    {
        for triples in chunk.triples.chunks(BATCH) {
            let pattern = |triple: &[u32; 3]| -> Pattern { triple.map(|term| ids[term as usize]) };
            let whole: Vec<Pattern> =
                triples.iter().map(pattern).filter(|ids| !ids.contains(&None)).collect();
            let mut matches = closure.triples(view, &whole, None)?.into_iter();
            for triple in triples {
                if pattern(triple).contains(&None) || matches.next().is_none_or(|found| found.is_empty()) {
                    let line = triple.map(|term| String::from_utf8_lossy(terms[term as usize])).join(" ");
                    findings.report(format!("an asserted triple {complaint}: {line}"));
                }
            }
        }
    }
    Ok(findings)
}

/// Fingerprints a partition, checks that it has no equality left to act on, and proves a random `sample` of its
/// triples and its members of cliques.
pub fn check_partition(
    closure: &Closure,
    rules: &RuleSet,
    partition: usize,
    sample: usize,
) -> Result<Findings, Error> {
    let mut findings = Findings { fingerprint: closure.fingerprint(&[partition], 1)?, ..Findings::default() };
    let same_as = closure.keys(View::Stored, &[SAME_AS.as_bytes()])?[0].filter(|_| rules.equality);
    let (mut chosen, mut seen) = (Vec::new(), 0);
    for_each_triple(closure, partition, Order::BySubject, |triple @ [subject, predicate, object]| {
        findings.imbalance = findings.imbalance.wrapping_add(hash(triple));
        if Some(predicate) == same_as && object.is_resource() && subject != object {
            findings.report(format!("partition {partition} has equal terms that were not merged"));
        }
        seen += 1;
        if chosen.len() < sample {
            chosen.push(triple);
        } else if let Some(replaced) = chosen.get_mut(fastrand::usize(..seen)) {
            *replaced = triple;
        }
    })?;
    for_each_triple(closure, partition, Order::ByObject, |triple| {
        findings.imbalance = findings.imbalance.wrapping_sub(hash(triple));
    })?;

    let names = closure
        .names(View::Stored, chosen.concat().into_iter().filter(|&id| id != Id::ALIAS_OF).collect())?;
    let text = |id| {
        if id == Id::ALIAS_OF { SAME_AS.into() } else { String::from_utf8_lossy(names.one(id)).into_owned() }
    };
    let mut prover = Prover::new(closure, rules)?;
    for fact in chosen.into_iter().map(|triple| triple.map(text)) {
        match prover.prove(&fact) {
            Ok(Verdict::Proved(proof)) => {
                findings.proved += 1;
                findings.leaves.extend(proof.leaves().cloned());
            }
            Ok(Verdict::Unfounded) => findings.report(format!("a fact has no proof: {}", fact.join(" "))),
            Ok(Verdict::Absent) => {
                findings.report(format!("a stored fact cannot be looked up: {}", fact.join(" ")))
            }
            Err(Error::OverLimit(_)) => findings.undecided += 1,
            Err(error) => return Err(error),
        }
    }
    Ok(findings)
}

/// Finds which of some facts a chunk has.
pub struct Wanted<'a> {
    terms: HashMap<&'a [u8], usize>,
    facts: HashMap<[usize; 3], usize>,
}

impl<'a> Wanted<'a> {
    /// Prepares to look for `facts`, which must not repeat.
    pub fn new(facts: &'a [Fact]) -> Self {
        let terms: HashMap<_, _> = facts.as_flattened().iter().map(String::as_bytes).zip(0..).collect();
        let facts =
            facts.iter().map(|fact| fact.each_ref().map(|term| terms[term.as_bytes()])).zip(0..).collect();
        Self { terms, facts }
    }

    /// The positions among the wanted facts of those that `chunk` has.
    pub fn within(&self, chunk: &Chunk) -> Vec<usize> {
        let numbers: Vec<Option<usize>> =
            chunk.terms.iter().map(|term| self.terms.get(term).copied()).collect();
        let position = |triple: &[u32; 3]| {
            let [subject, predicate, object] = triple.map(|term| numbers[term as usize]);
            self.facts.get(&[subject?, predicate?, object?]).copied()
        };
        chunk.triples.iter().filter_map(position).collect()
    }
}

fn for_each_triple(
    closure: &Closure,
    partition: usize,
    order: Order,
    mut take: impl FnMut(Triple),
) -> Result<(), Error> {
    closure.scan(partition, order, Span::ALL, |entries| {
        entries.iter().filter(|entry| entry.is_live()).for_each(|entry| take(entry.triple(order)));
        Ok(())
    })
}

fn hash(triple: Triple) -> u64 {
    let mut hasher = DefaultHasher::new();
    triple.hash(&mut hasher);
    hasher.finish()
}
