//! The checks of one partition's triples, a page at a time.

use std::mem::take;

use tessera_query::{Closure, Error};
use tessera_rdf::Kind;
use tessera_store::{Entry, Flags, Id, Order, Span};
use xxhash_rust::xxh3::xxh3_64;

use super::tables;
use super::{Audit, Findings, PROBLEMS_MAX, Reapplication};
use crate::atom::{Triple, term_in};
use crate::lookups::lacking;
use crate::lower::{Prover, lower_layer};
use crate::proof::{Fact, Verdict};
use crate::rules::LowerRules;
use crate::terms::facts;
use crate::upper::UpperProver;

/// The terms of so many triples are asked for together, as each time costs a call to every machine.
pub(super) const HASHED_AT_ONCE: usize = 1 << 19;
const REAPPLIED_AT_ONCE: usize = 1 << 16;
/// The leaves of all proofs are held until the audit's end, so longer ones are not traced to their batches.
pub(super) const LEAF_BYTES_MAX: usize = 16 << 10;

impl Audit<'_> {
    /// Fingerprints some partitions, applies every rule to their triples once more, and proves a random sample of their
    /// triples and their members of cliques. Several small ones take hardly more round trips than one.
    pub fn check_partitions(&self, partitions: &[usize]) -> Result<Findings, Error> {
        let mut findings = Findings::default();
        partitions.iter().try_for_each(|&partition| self.hash_triples(partition, &mut findings))?;
        let Some(sample) = self.sample else { return Ok(findings) };
        partitions.iter().try_for_each(|&partition| self.hash_quads(partition, sample, &mut findings))?;
        let closure = &lower_layer(self.closure, self.rules);
        let rules = LowerRules::new(closure, self.rules)?;
        let mut reapplication = Reapplication::new(closure, &rules);
        if partitions.contains(&0) {
            reapplication.apply_unconditional()?;
        }
        let mut reapply = |mut triples: Vec<Triple>, findings: &mut Findings| {
            triples.sort_by_key(|triple| triple[1]);
            triples.chunk_by(|one, other| one[1] == other[1]).try_for_each(|triples| {
                check_merged(closure, &rules, triples, findings)?;
                if triples[0][1] == Id::ALIAS_OF { Ok(()) } else { reapplication.apply_to(triples) }
            })
        };
        let (mut chosen, mut waiting) =
            (Reservoir::of_size(sample.saturating_mul(partitions.len())), Vec::new());
        for &partition in partitions {
            closure.scan(partition, Order::BySubject, Span::LOWER_LAYER, |entries| {
                check_rewritten(closure, &entries, &mut findings)?;
                let triples = check_filed(closure, partition, Order::BySubject, entries, &mut findings)?;
                triples
                    .iter()
                    .filter(|triple| !triple[1].is_helper())
                    .for_each(|&triple| chosen.offer(triple));
                waiting.extend(triples);
                if waiting.len() >= REAPPLIED_AT_ONCE {
                    reapply(take(&mut waiting), &mut findings)
                } else {
                    Ok(())
                }
            })?;
            closure.scan(partition, Order::ByObject, Span::LOWER_LAYER, |entries| {
                check_filed(closure, partition, Order::ByObject, entries, &mut findings).map(drop)
            })?;
        }
        reapply(waiting, &mut findings)?;
        if chosen.offered > 0 && rules.as_stored.is_empty() && !self.rules.rules.is_empty() {
            findings.report("the closure lacks a term that its rules name".into());
        }
        for (rule, triple) in reapplication.missing {
            report(closure, &format!("{rule} gives a fact that is missing"), [triple], &mut findings)?;
        }
        prove_all(closure, Prover::new(closure, self.rules)?.keeping_lemmas(), &chosen.items, &mut findings)?;
        for &partition in partitions.iter().filter(|_| !self.rules.upper.is_empty()) {
            self.check_upper_layer(closure, partition, sample, &mut findings)?;
        }
        self.note_graphs_of_leaves(&mut findings)?;
        Ok(findings)
    }

    /// The same for the upper layer, in which each fact is also checked to be some rule's conclusion.
    fn check_upper_layer(
        &self,
        lower: &Closure,
        partition: usize,
        sample: usize,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        let (upper, mut chosen) =
            (UpperProver::new(self.closure, lower, &self.rules.upper)?, Reservoir::of_size(sample));
        upper.find_missing(partition, findings)?;
        for order in [Order::BySubject, Order::ByObject] {
            self.closure.scan(partition, order, Span::UPPER_FACTS, |entries| {
                let shown =
                    entries.iter().filter_map(|entry| Some(entry.under(entry.predicate().beneath()?)));
                let mut triples = check_filed(self.closure, partition, order, shown.collect(), findings)?;
                triples.retain(|_| order == Order::BySubject);
                triples.iter().for_each(|&triple| chosen.offer(triple));
                triples
                    .chunk_by(|one, other| one[1] == other[1])
                    .try_for_each(|alike| upper.find_extra(alike, findings))
            })?;
        }
        upper.prove_sample(&chosen.items, findings)
    }

    /// Fingerprints the triples that users see, and sums up the asserted ones.
    fn hash_triples(&self, partition: usize, findings: &mut Findings) -> Result<(), Error> {
        let mut waiting = Vec::new();
        let mut hash = |triples: &mut Vec<Triple>| {
            for terms in tables::hashes(self.peers, triples.drain(..))? {
                findings.fingerprint.add_digests(terms.map(|term| term.canonical));
            }
            Ok::<_, Error>(())
        };
        self.closure.scan(partition, Order::BySubject, Span::FACTS, |entries| {
            for entry in entries {
                let triple = entry.triple(Order::BySubject);
                if entry.flags().has(Flags::ASSERTED) && self.sample.is_some() {
                    findings.unheld = findings.unheld.wrapping_add(triple_hash(triple));
                }
                waiting.extend((entry.is_live() && triple[1].kind() == Kind::Iri).then_some(triple));
            }
            if waiting.len() >= HASHED_AT_ONCE { hash(&mut waiting) } else { Ok(()) }
        })?;
        hash(&mut waiting)
    }
}

/// Of its ids.
pub(super) fn triple_hash([s, p, o]: Triple) -> u64 {
    xxh3_64(&Entry::new(p, s, o).bits().to_le_bytes())
}

/// So many of the items that are offered, each as likely as any other.
pub(super) struct Reservoir<T> {
    size: usize,
    pub items: Vec<T>,
    offered: usize,
}

impl<T> Reservoir<T> {
    pub fn of_size(size: usize) -> Self {
        Self { size, items: Vec::new(), offered: 0 }
    }

    pub fn offer(&mut self, item: T) {
        self.offered += 1;
        if self.items.len() < self.size {
            self.items.push(item);
        } else if let Some(replaced) = self.items.get_mut(fastrand::usize(..self.offered)) {
            *replaced = item;
        }
    }
}

/// An asserted triple that has been retired must be there between representatives.
fn check_rewritten(closure: &Closure, entries: &[Entry], findings: &mut Findings) -> Result<(), Error> {
    let retired = entries.iter().filter(|entry| !entry.is_live() && entry.flags().has(Flags::ASSERTED));
    // The columns of a tuple come back only if a rule makes it again.
    let retired = retired.filter(|entry| !entry.predicate().is_helper());
    let stored =
        closure.representatives(&Vec::from_iter(retired.flat_map(|entry| entry.triple(Order::BySubject))))?;
    report(
        closure,
        "an asserted triple is missing",
        lacking(closure, stored.as_chunks().0.iter().copied())?,
        findings,
    )
}

/// Returns the live triples among `entries`. Each must lie where look-ups go, and have representatives as its
/// predicate and its key. The other term is the key in the other order, and the orders must agree.
fn check_filed(
    closure: &Closure,
    partition: usize,
    order: Order,
    mut entries: Vec<Entry>,
    findings: &mut Findings,
) -> Result<Vec<Triple>, Error> {
    let is_astray = |key: Id| key.partition() != partition && !closure.layout().is_spread(order, key);
    let astray = entries.iter().filter(|entry| is_astray(entry.key())).map(|entry| entry.triple(order));
    report(closure, "a triple lies in the wrong partition", astray, findings)?;

    entries.retain(|entry| entry.is_live());
    let mut terms = Vec::new();
    for alike in entries.chunk_by(|one, other| one.predicate() == other.predicate()) {
        let predicate = alike[0].predicate();
        if predicate != Id::ALIAS_OF || order == Order::ByObject {
            terms.extend(
                term_in(predicate)
                    .into_iter()
                    .chain(alike.iter().map(|entry| entry.key()).filter(|key| key.is_resource())),
            );
        }
    }
    terms.dedup();
    let triples = Vec::from_iter(entries.iter().map(|entry| entry.triple(order)));
    if let Some((alias, _)) =
        terms.iter().zip(closure.representatives(&terms)?).find(|(term, stored)| *term != stored)
    {
        report(
            closure,
            UNMERGED,
            triples.iter().copied().find(|&[s, p, o]| [Some(s), term_in(p), Some(o)].contains(&Some(*alias))),
            findings,
        )?;
    }

    let sum = triples.iter().copied().map(triple_hash).fold(0, u64::wrapping_add);
    findings.imbalance =
        findings.imbalance.wrapping_add(if order == Order::BySubject { sum } else { sum.wrapping_neg() });
    Ok(triples)
}

const UNMERGED: &str = "equality has not been carried through at";

/// The four rules of equality hold by construction, provided that triples name only representatives, that equal
/// terms have been merged, and that each clique is the same as itself. `triples` have one predicate.
fn check_merged(
    closure: &Closure,
    rules: &LowerRules,
    triples: &[Triple],
    findings: &mut Findings,
) -> Result<(), Error> {
    let Some(same_as) = rules.stored_same_as() else { return Ok(()) };
    if triples[0][1] == Id::ALIAS_OF {
        let reflexive = triples.iter().map(|&[_, _, clique]| [clique, same_as, clique]);
        return report(closure, UNMERGED, lacking(closure, reflexive)?, findings);
    }
    let is_unmerged = |&[s, p, o]: &Triple| p == same_as && o.is_resource() && s != o;
    report(closure, UNMERGED, triples.iter().copied().filter(is_unmerged), findings)
}

pub(super) fn report(
    closure: &Closure,
    complaint: &str,
    triples: impl IntoIterator<Item = Triple>,
    findings: &mut Findings,
) -> Result<(), Error> {
    for fact in facts(closure, &Vec::from_iter(triples.into_iter().take(PROBLEMS_MAX)))? {
        findings.report(format!("{complaint}: {}", fact.join(" ")));
    }
    Ok(())
}

fn prove_all(
    closure: &Closure,
    mut prover: Prover,
    triples: &[Triple],
    findings: &mut Findings,
) -> Result<(), Error> {
    let is_short = |fact: &&Fact| fact.iter().map(String::len).sum::<usize>() <= LEAF_BYTES_MAX;
    for &triple in triples {
        let fact = facts(closure, &[triple])?.remove(0);
        match prover.prove(&fact) {
            Ok(Verdict::Proved(proof)) => {
                findings.proved += 1;
                findings.leaves.extend(proof.leaves().filter(is_short).cloned());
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
