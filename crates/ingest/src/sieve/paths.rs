//! Follows the [paths to a person's records](OwningPath) through the rows of a release, which may come in any order.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tessera_api::OwningPath;
use tessera_rdf::erasure::waypoint_iri;
use tessera_rdf::{Chunk, Kind};

use super::Nodes;
use crate::filter::Filter;

#[derive(Clone)]
struct Step {
    is_inverse: bool,
    repeats: bool,
    is_first: bool,
    is_last: bool,
    /// The text of its path up to it, if that may go on from there.
    open: Option<String>,
}

/// The steps of all paths, in a row.
#[derive(Clone)]
pub(super) struct Steps {
    all: Vec<Step>,
    by_predicate: HashMap<Vec<u8>, Vec<usize>>,
}

/// A row by which a step may be taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Link {
    pub step: usize,
    pub from: u128,
    /// Whether that is a blocked term, at which paths begin.
    pub is_from_person: bool,
    pub to: u128,
    /// Whether that is an IRI whose rows the filter passes.
    pub is_to_iri: bool,
}

/// For each step, the nodes that it has led to, if a path may go on from there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reached(HashMap<usize, Nodes>);

impl Steps {
    pub fn of(paths: &[OwningPath]) -> Self {
        let (mut all, mut by_predicate) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for path @ OwningPath(steps) in paths {
            for (at, step) in steps.iter().enumerate() {
                by_predicate.entry(step.predicate.clone().into_bytes()).or_default().push(all.len());
                let (is_first, is_last) = (at == 0, at + 1 == steps.len());
                let (is_inverse, repeats, open) = (step.is_inverse, step.repeats, path.open_after(at));
                all.push(Step { is_inverse, repeats, is_first, is_last, open });
            }
        }
        Self { all, by_predicate }
    }

    /// Those of a `triple` of a `chunk`, each with the positions that it leads from and to. `node` hashes the term at a position.
    pub fn links<'a>(
        &'a self,
        chunk: &'a Chunk,
        [subject, predicate, object]: [u32; 3],
        node: impl Fn(u32) -> u128 + 'a,
    ) -> impl Iterator<Item = (Link, [u32; 2])> + 'a {
        let steps = self.by_predicate.get(chunk.terms.get(predicate as usize)).into_iter().flatten();
        steps.map(move |&step| {
            let [from, to] = if self.all[step].is_inverse { [object, subject] } else { [subject, object] };
            let is_to_iri = Kind::of(chunk.terms.get(to as usize)) == Kind::Iri;
            (Link { step, from: node(from), is_from_person: false, to: node(to), is_to_iri }, [from, to])
        })
    }

    /// The text of a path up to a `step`, if it may go on from there.
    pub fn open_after(&self, step: usize) -> Option<&str> {
        self.all[step].open.as_deref()
    }

    /// The waypoints of the `filter` from which rows of a `chunk` lead on: each step that has led to one, its position, and its entry.
    pub fn waypoints(&self, filter: &Filter, chunk: &Chunk) -> Vec<(usize, u32, String)> {
        let entry = |step: usize, node: &[u8]| {
            Some(waypoint_iri(self.open_after(step)?, node)).filter(|it| filter.is_record(it))
        };
        let has_any = Vec::from_iter((0..self.all.len()).map(|step| entry(step, b"").is_some()));
        let mut starts = BTreeSet::new();
        for &triple in chunk.triples.iter().take_while(|_| has_any.contains(&true)) {
            for (Link { step, .. }, [from, _]) in self.links(chunk, triple, |_| 0) {
                let Step { repeats, is_first, .. } = self.all[step];
                let before = [(!is_first).then(|| step - 1), repeats.then_some(step)];
                starts.extend(before.into_iter().flatten().filter(|it| has_any[*it]).map(|it| (it, from)));
            }
        }
        let known = |(step, at)| Some((step, at, entry(step, chunk.terms.get(at as usize))?));
        starts.into_iter().filter_map(known).collect()
    }

    /// Takes the step of a `link`, if a path has come to its start. Says then whether it has led to a record.
    pub fn take(&self, reached: &mut Reached, link: &Link) -> Option<bool> {
        let Step { repeats, is_first, is_last, .. } = self.all[link.step];
        let is_after = |step| reached.0.get(&step).is_some_and(|nodes| nodes.contains(&link.from));
        let is_next = if is_first { link.is_from_person } else { is_after(link.step - 1) };
        let is_taken = is_next || (repeats && is_after(link.step));
        if is_taken && (repeats || !is_last) {
            reached.insert(link.step, link.to);
        }
        is_taken.then_some(is_last)
    }

    /// Whether a path begins with the step of a `link`.
    pub fn is_first(&self, link: &Link) -> bool {
        self.all[link.step].is_first
    }

    /// Whether the step of a `link` may be taken only once others have been.
    pub fn may_follow(&self, link: &Link) -> bool {
        self.all[link.step].repeats || !self.all[link.step].is_first
    }
}

impl Reached {
    pub fn insert(&mut self, step: usize, node: u128) {
        self.0.entry(step).or_default().insert(node);
    }

    /// Each node, after its step.
    pub fn iter(&self) -> impl Iterator<Item = (usize, u128)> {
        self.0.iter().flat_map(|(step, nodes)| nodes.iter().map(|node| (*step, *node)))
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(step, nodes)| self.0.entry(step).or_default().extend(nodes));
    }

    pub fn nodes(&self) -> usize {
        self.0.values().map(Nodes::len).sum()
    }
}
