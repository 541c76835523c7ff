//! The checks behind `tessera verify`. Each concerns one chunk or one partition, so a cluster can share them out.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_query::{Closure, Error, View};
use tessera_rdf::{Chunk, Fingerprint};
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::{Id, Order, Span};

use crate::reapply::Reapplication;
use crate::rules::Rules;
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

/// Fingerprints a partition, applies every rule to its triples once more, and proves a random `sample` of its
/// triples and its members of cliques.
pub fn check_partition(
    closure: &Closure,
    rule_set: &RuleSet,
    partition: usize,
    sample: usize,
) -> Result<Findings, Error> {
    let mut findings = Findings { fingerprint: closure.fingerprint(&[partition], 1)?, ..Findings::default() };
    let rules = Rules::new(closure, rule_set)?;
    let mut reapplication = Reapplication::new(closure, &rules);
    if partition == 0 {
        reapplication.apply_unconditional()?;
    }
    let (mut chosen, mut seen) = (Vec::new(), 0);
    for_each_page(closure, partition, Order::BySubject, |triples| {
        findings.imbalance = findings.imbalance.wrapping_add(hash(triples));
        check_equality(closure, &rules, triples, &mut findings)?;
        for &triple in triples {
            seen += 1;
            if chosen.len() < sample {
                chosen.push(triple);
            } else if let Some(replaced) = chosen.get_mut(fastrand::usize(..seen)) {
                *replaced = triple;
            }
        }
        if triples[0][1] == Id::ALIAS_OF { Ok(()) } else { reapplication.apply_to(triples) }
    })?;
    for_each_page(closure, partition, Order::ByObject, |triples| {
        findings.imbalance = findings.imbalance.wrapping_sub(hash(triples));
        Ok(())
    })?;
    if seen > 0 && rules.list.len() < rule_set.rules.len() {
        findings.report("the closure lacks a term that its rules name".into());
    }
    for (rule, triple) in reapplication.missing {
        findings.report(format!(
            "{rule} gives a fact that is missing: {}",
            facts(closure, &[triple])?[0].join(" ")
        ));
    }
    prove_all(Prover::new(closure, rule_set)?, facts(closure, &chosen)?, &mut findings)?;
    Ok(findings)
}

/// The four rules of equality hold by construction, provided that equal terms have been merged, that triples
/// name only representatives, and that each clique is the same as itself.
fn check_equality(
    closure: &Closure,
    rules: &Rules,
    triples: &[Triple],
    findings: &mut Findings,
) -> Result<(), Error> {
    let Some(same_as) = rules.same_as.map(|id| rules.representatives[&id]) else { return Ok(()) };
    let of_cliques: Vec<Triple>;
    let mut triples = triples;
    let mut wrong = None;
    if triples[0][1] == Id::ALIAS_OF {
        of_cliques = triples.iter().map(|&[_, _, clique]| [clique, same_as, clique]).collect();
        triples = &of_cliques;
        let patterns: Vec<Pattern> = triples.iter().map(|triple| triple.map(Some)).collect();
        wrong = closure.triples(View::Stored, &patterns, None)?.iter().position(Vec::is_empty);
    }
    let representatives = closure.representatives(triples.as_flattened())?;
    let is_unmerged = |&[s, p, o]: &Triple| p == same_as && o.is_resource() && s != o;
    let mut pairs = triples.iter().zip(representatives.as_chunks().0);
    if let Some(position) =
        wrong.or(pairs.position(|(triple, stored)| triple != stored || is_unmerged(triple)))
    {
        let fact = facts(closure, &triples[position..=position])?[0].join(" ");
        findings.report(format!("equality has not been carried through at: {fact}"));
    }
    Ok(())
}

fn prove_all(mut prover: Prover, facts: Vec<Fact>, findings: &mut Findings) -> Result<(), Error> {
    for fact in facts {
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
    Ok(())
}

/// Stored triples in text, with the record of a clique's member as the `owl:sameAs` that it stands for.
fn facts(closure: &Closure, triples: &[Triple]) -> Result<Vec<Fact>, Error> {
    let names = closure
        .names(View::Stored, triples.concat().into_iter().filter(|&id| id != Id::ALIAS_OF).collect())?;
    let text = |id| {
        if id == Id::ALIAS_OF { SAME_AS.into() } else { String::from_utf8_lossy(names.one(id)).into_owned() }
    };
    Ok(triples.iter().map(|triple| triple.map(text)).collect())
}

/// Finds which of some facts a chunk has.
pub struct Wanted {
    terms: HashMap<Vec<u8>, usize>,
    facts: HashMap<[usize; 3], usize>,
}

impl Wanted {
    /// Prepares to look for `facts`, which must not repeat.
    pub fn new(facts: &[Fact]) -> Self {
        let terms: HashMap<_, _> =
            facts.as_flattened().iter().map(|term| term.clone().into_bytes()).zip(0..).collect();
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

/// Hands `take` the live triples of a partition, some with one predicate at a time.
fn for_each_page(
    closure: &Closure,
    partition: usize,
    order: Order,
    mut take: impl FnMut(&[Triple]) -> Result<(), Error>,
) -> Result<(), Error> {
    closure.scan(partition, order, Span::ALL, |entries| {
        let live = entries.iter().filter(|entry| entry.is_live());
        let triples: Vec<Triple> = live.map(|entry| entry.triple(order)).collect();
        triples.chunk_by(|one, other| one[1] == other[1]).try_for_each(&mut take)
    })
}

/// The same in any order, and the sum of that of the parts.
fn hash(triples: &[Triple]) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    triples.iter().fold(0, |sum, triple| sum.wrapping_add(hasher.hash_one(triple)))
}
