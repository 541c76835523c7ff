//! What the filter learns from a release: the IRIs that have turned out to be an erased person's. The rows that show it are dropped,
//! so no other release, and no later patch, could tell.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_rdf::erasure::waypoint_iri;

use super::Sieve;
use super::paths::Link;
use crate::filter::Marks;

/// The IRIs of the nodes that have been found, and why each was.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Trail {
    names: HashMap<u128, String>,
    /// For each node, the entry of the filter from which the way to it began.
    causes: HashMap<u128, u128>,
}

impl Trail {
    pub fn name(&mut self, node: u128, term: &[u8]) {
        if Kind::of(term) == Kind::Iri {
            self.names.entry(node).or_insert_with(|| String::from_utf8_lossy(term).into_owned());
        }
    }

    /// Notes that one node has led to another.
    pub fn add(&mut self, from: u128, to: u128) {
        let cause = self.causes.get(&from).copied().unwrap_or(from);
        self.causes.entry(to).or_insert(cause);
    }

    pub fn merge(&mut self, other: Self) {
        self.names.extend(other.names);
        other.causes.into_iter().for_each(|(node, cause)| _ = self.causes.entry(node).or_insert(cause));
    }

    /// As many nodes as take its memory.
    pub fn nodes(&self) -> usize {
        2 * self.names.len() + self.causes.len() / 2
    }
}

impl Sieve {
    /// For a `term` that has marks.
    pub(super) fn note_cause(&self, trail: &mut Trail, term: &[u8]) {
        let (entry, node) = (self.filter.cause_of(term), self.node(term));
        if !entry.is_empty() {
            trail.causes.insert(node, self.node(&entry));
            trail
                .names
                .entry(self.node(&entry))
                .or_insert_with(|| String::from_utf8_lossy(&entry).into_owned());
        }
    }

    /// For the ends of a `link` whose row goes, each with its marks. Most are records that the filter has already.
    pub(super) fn note_names(&self, trail: &mut Trail, link: &Link, [from, to]: [(&[u8], Marks); 2]) {
        if from.1.contains(Marks::BLOCKED) && !trail.causes.contains_key(&link.from) {
            self.note_cause(trail, from.0);
        }
        let is_new_waypoint = |steps| !self.filter.is_record(&waypoint_iri(steps, to.0));
        if to.1.is_empty() || self.steps.open_after(link.step).is_some_and(is_new_waypoint) {
            trail.name(link.to, to.0);
        }
    }

    /// Once all passes have been made: what the filter lacks, after the entry that has led to it, and how many records and aliases those are.
    /// Unless it `may_block` them, they get no marks.
    pub fn lessons(&self, may_block: bool) -> (BTreeMap<String, Vec<(String, Marks)>>, u64) {
        let (found, mut lessons, mut records) = (self.found.lock(), BTreeMap::<_, Vec<_>>::new(), 0);
        let Trail { names, causes } = &found.trail;
        let (cause_of, mut signs) =
            (|node: &u128| causes.get(node).and_then(|it| names.get(it)).unwrap_or(&names[node]), Vec::new());
        let mut learn = |node: &u128, term: String, marks: Marks| {
            let (marks, known) =
                (if may_block { marks } else { Marks::LATER }, self.filter.marks(term.as_bytes()));
            let is_new = match may_block {
                true => !known.intersects(Marks::BLOCKED | (marks & Marks::RECORD)),
                false => known.is_empty(),
            };
            if is_new {
                lessons.entry(cause_of(node).clone()).or_default().push((term, marks));
            }
            is_new
        };
        for (node, name) in names {
            let mut marks = found.aliases.get(node).copied().unwrap_or_default();
            marks |= if found.records.contains(node) { Marks::RECORD } else { Marks::empty() };
            marks |= if found.going.contains(node) {
                Marks::RECORD | Marks::ERASE_UNCLEAR
            } else {
                Marks::empty()
            };
            records += u64::from(!marks.is_empty() && learn(node, name.clone(), marks));
        }
        for (step, node) in found.reached.iter().filter(|it| may_block && names.contains_key(&it.1)) {
            let steps = self.steps.open_after(step).expect("a path goes on from what it has reached");
            // The sign goes with each waypoint's list, since another person's may be lifted.
            if learn(&node, waypoint_iri(steps, names[&node].as_bytes()), Marks::RECORD) {
                signs.push((node, waypoint_iri(steps, b"")));
            }
        }
        for (node, sign) in signs {
            lessons.entry(cause_of(&node).clone()).or_default().push((sign, Marks::RECORD));
        }
        (lessons, records)
    }
}
