//! The checks behind `tessera verify`. Each concerns one chunk or one partition, so a cluster can share them out.
//!
//! Fetching a term's text from another partition unpacks a whole block, which is too slow to do for every triple.
//! So an audit goes in three steps, each finished everywhere before the next, and leaves [`AuditTables`] of hashes:
//! 1. [`Audit::hash_terms`] reads each dictionary once.
//! 2. [`Audit::check_partitions`] reads the triples and the quads, and asks for the hashes of their terms.
//! 3. [`Audit::check_chunk`] hashes the quads of the batches, and asks whether step 2 saw them.
//!    For those that it did not, a deletion must come later.

mod graphs;
mod index;
mod lower;
mod partition;
mod tables;
mod upper;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_query::{Closure, Error, View};
use tessera_rdf::{Fingerprint, Kind, TermDigest, term_hash};
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::Id;

pub(crate) use self::lower::Reapplication;
use self::tables::Hashes;
pub use self::tables::{AllTables, AuditTables, TableQuestion};
use crate::proof::Fact;

/// One fault tends to show many times.
const PROBLEMS_MAX: usize = 20;
/// Their names take about 80 MiB.
const CLIQUES_AT_ONCE: usize = 1 << 21;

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
    /// A sample of what the graphs hold: triples, each with its graph's name. It has each of the `leaves` that a graph holds.
    /// That the batches leave each there is for the caller to check.
    pub quads: BTreeSet<(Fact, Option<String>)>,
    /// Of the canonical form.
    pub fingerprint: Fingerprint,
    /// The hashes of the triples filed by subject, less those of the triples filed by object.
    imbalance: u64,
    /// The hashes of the triples that are marked as asserted, less those of the triples that some graph holds.
    unheld: u64,
}

impl Findings {
    /// Takes in the findings of other checks.
    pub fn merge(&mut self, other: Self) {
        other.problems.into_iter().for_each(|problem| self.report(problem));
        self.asserted += other.asserted;
        self.proved += other.proved;
        self.undecided += other.undecided;
        self.leaves.extend(other.leaves);
        self.quads.extend(other.quads);
        self.unheld = self.unheld.wrapping_add(other.unheld);
        self.fingerprint.merge(other.fingerprint);
        self.imbalance = self.imbalance.wrapping_add(other.imbalance);
    }

    /// Notes something that is wrong.
    pub fn report(&mut self, problem: String) {
        if !self.is_full() {
            self.problems.push(problem);
        }
    }

    /// Whether a further problem would not be noted.
    pub(crate) fn is_full(&self) -> bool {
        self.problems.len() >= PROBLEMS_MAX
    }

    /// Makes the checks that need the findings of every partition.
    pub fn check_sums(&mut self) {
        if self.imbalance != 0 {
            self.report("the triples filed by object are not those filed by subject".into());
        }
        if self.unheld != 0 {
            self.report("the triples that are marked as asserted are not those that the graphs hold".into());
        }
    }
}

/// One machine's part in an audit.
pub struct Audit<'a> {
    /// What is audited.
    pub closure: &'a Closure,
    /// The rules that it should be closed under.
    pub rules: &'a RuleSet,
    /// How many facts of each partition to prove. With `None`, it is only fingerprinted.
    pub sample: Option<usize>,
    /// Those of the partitions that this machine is given, which must be the same in steps 1 and 2.
    pub tables: &'a AuditTables,
    /// The way to everybody's tables.
    pub peers: &'a dyn AllTables,
}

impl Audit<'_> {
    /// Hashes the terms of a partition, and checks that each can be looked up. Fingerprints the lines of its cliques.
    pub fn hash_terms(&self, partition: usize) -> Result<Findings, Error> {
        self.hash_terms_in_portions(partition, CLIQUES_AT_ONCE)
    }

    /// The same, holding the names of at most `cliques_max` cliques. If there are more, the cliques are read again for each portion.
    pub fn hash_terms_in_portions(&self, partition: usize, cliques_max: usize) -> Result<Findings, Error> {
        let mut findings = Findings::default();
        let portion = |from: u32, mut fingerprint: Option<&mut Fingerprint>| {
            let (mut names, mut next) = (BTreeMap::new(), u32::MAX);
            self.closure.for_each_member_in(partition, |representative, member, canonical| {
                if member != canonical {
                    fingerprint.iter_mut().for_each(|it| it.add([member, SAME_AS.as_bytes(), canonical]));
                } else if (from..next).contains(&representative.sequence()) {
                    names.insert(representative.sequence(), TermDigest::of(canonical));
                    if names.len() > cliques_max {
                        next = names.pop_last().expect("there are too many").0;
                    }
                }
            })?;
            Ok::<_, Error>((names, next))
        };
        let (mut canonical_names, mut next) = portion(0, Some(&mut findings.fingerprint))?;
        let mut table = self.tables.write_terms(partition);
        self.closure.for_each_term(partition, |first, terms| {
            let terms = Vec::from_iter(terms.iter());
            for (sequence, term) in (first..).zip(&terms) {
                if sequence >= next {
                    (canonical_names, next) = portion(sequence, None)?;
                }
                let canonical = canonical_names.remove(&sequence).unwrap_or_else(|| TermDigest::of(term));
                table.push(Hashes { own: term_hash(term), canonical })?;
            }
            if self.sample.is_some() {
                for ((sequence, term), id) in
                    (first..).zip(&terms).zip(self.closure.keys(View::Asserted, &terms)?)
                {
                    if *term != tessera_store::HOLE
                        && id != Some(Id::new(Kind::of(term), partition, sequence))
                    {
                        findings
                            .report(format!("a term cannot be looked up: {}", String::from_utf8_lossy(term)));
                    }
                }
            }
            Ok(())
        })?;
        table.finish()?;
        Ok(findings)
    }
}
