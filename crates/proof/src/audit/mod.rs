//! The checks behind `tessera verify`. Each concerns one chunk or one partition, so a cluster can share them out.
//!
//! Fetching a term's text from another partition unpacks a whole block, which is too slow to do for every triple.
//! So an audit goes in three steps, each finished everywhere before the next, and leaves [`AuditTables`] of hashes:
//! 1. [`Audit::hash_terms`] reads each dictionary once.
//! 2. [`Audit::check_partitions`] reads the triples, and asks for the hashes of their terms.
//! 3. [`Audit::check_chunk`] hashes the triples of the batches, and asks whether step 2 saw them as asserted.
//!    For those that it did not, a later batch must have a deletion.

mod index;
mod lower;
mod partition;
mod tables;
mod upper;

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tessera_query::{Closure, Error, View};
use tessera_rdf::{Action, Chunk, Fingerprint, Kind, TermDigest, term_hash};
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::Id;

pub(crate) use self::lower::Reapplication;
use self::tables::Hashes;
pub use self::tables::{AllTables, AuditTables, TableQuestion};
use crate::{proof::Fact, sources::line_hash};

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
        if !self.is_full() {
            self.problems.push(problem);
        }
    }

    /// Whether a further problem would not be noted.
    pub(crate) fn is_full(&self) -> bool {
        self.problems.len() >= PROBLEMS_MAX
    }

    /// Makes the check that needs the findings of every partition.
    pub fn check_orders_agree(&mut self) {
        if self.imbalance != 0 {
            self.report("the triples filed by object are not those filed by subject".into());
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
        let (mut findings, mut canonical_names) = (Findings::default(), HashMap::new());
        self.closure.for_each_member_in(partition, |representative, member, canonical| {
            if member == canonical {
                canonical_names.insert(representative.sequence(), TermDigest::of(canonical));
            } else {
                findings.fingerprint.add([member, SAME_AS.as_bytes(), canonical]);
            }
        })?;
        let mut table = self.tables.write_terms(partition);
        self.closure.for_each_term(partition, |first, terms| {
            let terms = Vec::from_iter(terms.iter());
            for (sequence, term) in (first..).zip(&terms) {
                let canonical = canonical_names.remove(&sequence).unwrap_or_else(|| TermDigest::of(term));
                table.push(Hashes { own: term_hash(term), canonical })?;
            }
            if self.sample.is_some() {
                for ((sequence, term), id) in
                    (first..).zip(&terms).zip(self.closure.keys(View::Asserted, &terms)?)
                {
                    if id != Some(Id::new(Kind::of(term), partition, sequence)) {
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

    /// Checks that each triple that `chunk` adds is in the closure and is marked as asserted, unless the chunk itself
    /// or one of the `later` ones takes it from its graph. Those are read only as far as is needed.
    pub fn check_chunk(
        &self,
        chunk: &Chunk,
        mut later: impl Iterator<Item = Result<Chunk, Error>>,
    ) -> Result<Findings, Error> {
        let added = chunk.changes().filter(|(action, ..)| *action == Action::Add);
        let mut unseen =
            Vec::from_iter(added.flat_map(|(_, graph, triples)| triples.iter().map(move |it| (graph, *it))));
        let mut findings = Findings { asserted: unseen.len() as u64, ..Findings::default() };
        let hashes = Vec::from_iter(chunk.terms.iter().map(term_hash));
        let hash = |triple: [u32; 3]| line_hash(triple.map(|term| hashes[term as usize]));
        let owners = Vec::from_iter(chunk.terms.iter().map(|term| self.closure.layout().partition_of(term)));
        // A triple lies with its subject or, if that is a hub, perhaps with its object.
        for end in [0, 2] {
            let lines = unseen.iter().map(|&(_, triple)| (owners[triple[end] as usize], hash(triple)));
            unseen =
                tables::unseen(self.peers, lines)?.into_iter().map(|position| unseen[position]).collect();
        }
        let excuse = |unseen: &mut Vec<(Option<u32>, [u32; 3])>, other: &Chunk| {
            let removals = removals(other);
            unseen.retain(|&(graph, triple)| {
                let graph = graph.map(|position| hashes[position as usize]);
                let line = hash(triple);
                [Removal::Graph(graph), Removal::Quad(graph, line), Removal::Triple(line)]
                    .iter()
                    .all(|removal| !removals.contains(removal))
            });
        };
        excuse(&mut unseen, chunk);
        while !unseen.is_empty()
            && let Some(other) = later.next()
        {
            excuse(&mut unseen, &other?);
        }
        for (_, triple) in unseen.into_iter().take(PROBLEMS_MAX) {
            let terms = triple.map(|term| chunk.terms.get(term as usize));
            let is_stored = match self.closure.keys(View::Stored, &terms)?[..] {
                [s @ Some(_), p @ Some(_), o @ Some(_)] => {
                    !self.closure.triples(View::Stored, &[[s, p, o]], None)?[0].is_empty()
                }
                _ => false,
            };
            let complaint = if is_stored { "is not marked so" } else { "is missing" };
            findings.report(format!(
                "an asserted triple {complaint}: {}",
                terms.map(String::from_utf8_lossy).join(" ")
            ));
        }
        Ok(findings)
    }
}

/// What a chunk takes away, by the hashes of graphs and triples.
#[derive(PartialEq, Eq, Hash)]
enum Removal {
    Graph(Option<u64>),
    Quad(Option<u64>, u64),
    /// From every graph.
    Triple(u64),
}

fn removals(chunk: &Chunk) -> HashSet<Removal> {
    let hash = |term: u32| term_hash(chunk.terms.get(term as usize));
    let mut removals = HashSet::new();
    for (action, graph, triples) in chunk.changes() {
        let (graph, lines) = (graph.map(hash), triples.iter().map(|it| line_hash(it.map(hash))));
        match action {
            Action::Add => {}
            Action::Delete => removals.extend(lines.map(|line| Removal::Quad(graph, line))),
            Action::DeleteEverywhere => removals.extend(lines.map(Removal::Triple)),
            Action::Clear => removals.extend([Removal::Graph(graph)]),
        }
    }
    removals
}
