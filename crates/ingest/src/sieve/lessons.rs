//! What the filter learns from a release: the IRIs that have turned out to be an erased person's. The rows that show it are dropped,
//! so no other release, and no later patch, could tell.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::Setting;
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
    /// The terms of which the head had learnt something, and which the release has.
    pub doubt: BTreeSet<String>,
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
        self.doubt.extend(other.doubt);
        other.causes.into_iter().for_each(|(node, cause)| _ = self.causes.entry(node).or_insert(cause));
    }

    /// As many nodes as take its memory.
    pub fn nodes(&self) -> usize {
        2 * (self.names.len() + self.doubt.len()) + self.causes.len() / 2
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

    /// Once all passes have been made: the lists for the release's record, and how many records and aliases are new in them.
    /// Unless it `may_block` those, they get no marks.
    pub fn lessons(&self, may_block: bool) -> (Vec<Arc<Setting>>, u64) {
        let (found, mut lessons, mut new) = (self.found.lock(), BTreeMap::<_, Vec<_>>::new(), 0);
        let Trail { names, causes, doubt } = &found.trail;
        let cause_of = |node: &u128| causes.get(node).and_then(|it| names.get(it)).unwrap_or(&names[node]);
        for (node, name) in names {
            let mut marks = found.aliases.get(node).copied().unwrap_or_default();
            marks |= if found.going.contains(node) {
                Marks::RECORD | Marks::ERASE_UNCLEAR
            } else {
                Marks::empty()
            };
            // Otherwise two sources could keep each other's mistake alive. A path leads only one way.
            if self.filter.base().marks(cause_of(node).as_bytes()).is_empty() {
                marks = Marks::empty();
            }
            marks |= if found.records.contains(node) { Marks::RECORD } else { Marks::empty() };
            let is_known =
                self.filter.marks(name.as_bytes()).intersects(Marks::BLOCKED | (marks & Marks::RECORD));
            if !marks.is_empty() && !is_known {
                let marks = if may_block { marks } else { Marks::empty() };
                lessons.entry(cause_of(node).clone()).or_default().push((name.clone(), marks));
                new += u64::from(!self.filter.has_learnt(name.as_bytes()));
            }
        }
        for (step, node) in found.reached.iter().filter(|it| may_block && names.contains_key(&it.1)) {
            let steps = self.steps.open_after(step).expect("a path goes on from what it has reached");
            let [waypoint, sign] = [names[&node].as_bytes(), b""].map(|it| waypoint_iri(steps, it));
            if !self.filter.is_record(&waypoint) {
                let entries = [
                    (waypoint, Marks::RECORD),
                    (sign, Marks::RECORD),
                    (names[&node].clone(), Marks::WAYPOINT),
                ];
                lessons.entry(cause_of(&node).clone()).or_default().extend(entries);
            }
        }
        (self.filter.learning(&lessons, doubt), new)
    }
}
