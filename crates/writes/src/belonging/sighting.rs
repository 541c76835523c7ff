//! The one look that each row of a write gets. It tells the rows that cannot stay, and picks the *leads*: those that may show something
//! that is not known yet. A row between nodes that are known as the same people's is no lead, so any number of erased records costs no
//! memory. A stopped row with a blank node always is one, since nothing else could make its structure whole again.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use tessera_rdf::erasure::{Key, leads_to_class};
use tessera_rdf::{Action, Chunk, ChunkBuilder, Kind};

use super::keys::{begun_keys, is_new_key};
use super::steps::Steps;
use super::{Answer, Entry, FIRST, Known, Owner, SAME_AS, is_blank, is_literal, stopping_term};

/// So many other rows of a chunk are picked to show that not only an erased person links to an IRI. That mostly spares a look at all chunks.
const WITNESSES: u8 = 2;

/// What [`sight`] has found.
#[derive(Debug, Default)]
pub struct Sighted {
    /// The numbers of the rows that cannot stay, in order, each with the position of the term that stops it.
    pub stopped: Vec<(usize, u32)>,
    /// For [`Belonging::add`](super::Belonging::add).
    pub leads: Chunk,
}

struct Sight<'a, K> {
    chunk: &'a Chunk,
    known: &'a K,
    entries: HashMap<u32, Vec<Entry>>,
    /// For each term, whether it has entries, and then whether it is a person.
    is_person: Vec<Option<bool>>,
    steps: Steps,
    /// For each step and term that has been asked for: its entries as a waypoint.
    waypoints: HashMap<(usize, u32), Vec<Entry>>,
    /// The steps and the nodes from which they have led to a known one, although those are not known themselves.
    strangers: HashSet<(usize, u32)>,
}

/// Looks at those rows of a `chunk` whose graphs are `wanted`.
pub fn sight(chunk: &Chunk, known: &impl Known, wanted: impl Fn(Option<u32>) -> bool) -> Sighted {
    let (entries, mut is_person) = (known.entries_in(&chunk.terms), vec![None; chunk.terms.len()]);
    entries.iter().for_each(|(&at, its)| is_person[at as usize] = Some(its.iter().any(|it| it.is_person)));
    let (steps, (waypoints, strangers)) = (Steps::of(known), Default::default());
    let mut sight = Sight { chunk, known, entries, is_person, steps, waypoints, strangers };
    let rows = || {
        let rows =
            chunk.changes().flat_map(|(action, graph, rows)| rows.iter().map(move |it| (action, graph, *it)));
        rows.enumerate().filter(|it| wanted(it.1.1))
    };
    let added = rows().filter(|it| it.1.0 == Action::Add).map(|it| it.1.2);
    let mut begun = begun_keys(&chunk.terms, added, known, |_| true);
    begun.retain(|node, _| !sight.entries.contains_key(node));

    let (mut stopped, mut is_lead, mut claims) =
        (Vec::new(), vec![false; chunk.triples.len()], HashMap::new());
    let (mut kinds, mut predicates) = (vec![u32::MAX; chunk.terms.len()], Vec::new());
    for (number, (action, graph, row @ [subject, predicate, object])) in rows() {
        let stop = stopping_term(graph, row, |at| sight.is_person(at), |at| sight.is_known(at));
        stopped.extend(stop.map(|at| (number, at)));
        if action != Action::Add {
            continue;
        }
        if kinds[predicate as usize] == u32::MAX {
            kinds[predicate as usize] = predicates.len() as u32;
            let text = sight.text(predicate);
            let is_in_keys = !known.entries(Key::sign_of(text).iri().as_bytes()).is_empty();
            predicates.push((sight.steps.by(text), text == SAME_AS, is_in_keys, known.is_identifying(text)));
        }
        let (steps, is_same_as, is_in_keys, is_identifying) = &predicates[kinds[predicate as usize] as usize];
        is_lead[number] = steps.iter().any(|step| sight.may_lead(*step, row, stop.is_some()))
            || (*is_same_as && !is_literal(sight.text(object)) && sight.differ(subject, object))
            || begun.contains_key(&subject)
            || begun.contains_key(&object)
            || (*is_in_keys && sight.is_known(object) && !sight.is_known(subject))
            || (*is_identifying && sight.gives_new_key(row))
            || (stop.is_some() && sight.may_be_unclear(row));
        if stop.is_some() && sight.is_claim(row) {
            is_lead[number] = true;
            claims.insert([predicate, object], WITNESSES);
        }
    }
    if !is_lead.contains(&true) {
        return Sighted { stopped, leads: Chunk::default() };
    }
    let (mut leads, mut picked) = (ChunkBuilder::default(), HashSet::new());
    for (number, (action, graph, row)) in rows() {
        let left = claims.get_mut(&[row[1], row[2]]).filter(|it| **it > 0 && !sight.is_known(row[0]));
        let is_witness = action == Action::Add && left.map(|it| *it -= 1).is_some();
        // A patch may take its own row back.
        if is_lead[number] || is_witness || (action != Action::Add && picked.contains(&row)) {
            picked.insert(row);
            leads.push(action, chunk.graph(graph), row.map(|at| sight.text(at)));
        }
    }
    Sighted { stopped, leads: leads.finish() }
}

impl<'a, K: Known> Sight<'a, K> {
    fn text(&self, at: u32) -> &'a [u8] {
        self.chunk.terms.get(at as usize)
    }

    fn is_known(&self, at: u32) -> bool {
        self.is_person[at as usize].is_some()
    }

    fn is_person(&self, at: u32) -> bool {
        self.is_person[at as usize] == Some(true)
    }

    /// Whether it is a person whose unclear nodes may go, or stop the write.
    fn is_asking(&self, at: u32) -> bool {
        self.is_person(at)
            && self.entries[&at].iter().any(|it| it.is_person && it.answer != Some(Answer::Keep))
    }

    fn waypoint(&mut self, step: usize, at: u32) -> Option<bool> {
        let (own, text) = (&self.steps.0[step], self.text(at));
        own.is_open.then_some(())?;
        let entries = self.waypoints.entry((step, at)).or_insert_with(|| own.waypoints(self.known, text));
        entries.iter().map(|it| it.is_settled).reduce(|one, other| one | other)
    }

    /// Those whose waypoint a node is after a `step`, or else those whose person or record it is.
    fn owners(&mut self, step: Option<usize>, at: u32) -> BTreeSet<Owner> {
        let entries = match step {
            Some(step) => self.waypoint(step, at).and(self.waypoints.get(&(step, at))),
            None => self.entries.get(&at),
        };
        entries.into_iter().flatten().map(|it| it.owner).collect()
    }

    /// Those of whom a node is a name.
    fn named(&self, at: u32) -> impl Iterator<Item = Owner> {
        let entries = self.is_person(at).then(|| &self.entries[&at]);
        entries.into_iter().flatten().filter(|it| it.is_person).map(|it| it.owner)
    }

    fn gives_new_key(&self, [subject, predicate, value]: [u32; 3]) -> bool {
        self.named(subject).any(|it| is_new_key(self.known, it, self.text(predicate), self.text(value)))
    }

    /// Whether the end of a `step` is known as everybody's whose path has come to its start.
    fn has_all_owners(&mut self, step: usize, [from, to]: [u32; 2]) -> bool {
        let (own, mut come) = (&self.steps.0[step], BTreeSet::new());
        let (is_open, is_record) = (own.is_open, own.is_last && !is_literal(self.text(to)));
        for before in Vec::from_iter(self.steps.before(step)) {
            match before {
                None => come.extend(self.named(from)),
                step => come.append(&mut self.owners(step, from)),
            }
        }
        (!is_open || come.is_subset(&self.owners(Some(step), to)))
            && (!is_record || come.is_subset(&self.owners(None, to)))
    }

    /// Whether the `row` of a `step` leads from a known node to a new one, from a stranger to a known one, or begins a path at a presumed record. If the row `is_stopped`, it
    /// cannot be looked at again, so it is also a lead if it could do the former once more is known.
    fn may_lead(&mut self, step: usize, row: [u32; 3], is_stopped: bool) -> bool {
        let own = &self.steps.0[step];
        let ([from, to], is_last, is_open) = (own.ends(row), own.is_last, own.is_open);
        if self.is_person(to) {
            return false;
        }
        let (waypoint, before) = (self.waypoint(step, to), Vec::from_iter(self.steps.before(step)));
        if before.contains(&None)
            && self.is_known(from)
            && self.entries[&from].iter().all(|it| it.is_presumed)
        {
            return true;
        }
        let is_done =
            (!is_open || waypoint.is_some()) && (!is_last || self.is_known(to) || is_literal(self.text(to)));
        if before.iter().any(|it| it.map_or(self.is_person(from), |it| self.waypoint(it, from).is_some())) {
            return !is_done || !self.has_all_owners(step, [from, to]);
        }
        let is_open_to_doubt = waypoint == Some(false)
            || (self.is_known(to) && !self.entries[&to].iter().any(|it| it.is_settled));
        if is_open_to_doubt
            && !self.is_known(from)
            && !(0..self.steps.0.len()).any(|it| self.waypoint(it, from).is_some())
        {
            return self.strangers.insert((step, from)) || !is_done;
        }
        is_stopped && !is_done && before.iter().any(Option::is_some)
    }

    /// Whether more is known of one of two nodes than of the other.
    fn differ(&mut self, one: u32, other: u32) -> bool {
        if self.is_person(one) || self.is_person(other) {
            return self.is_person(one) != self.is_person(other);
        }
        (0..self.steps.0.len())
            .map(Some)
            .chain([None])
            .any(|it| self.owners(it, one) != self.owners(it, other))
    }

    /// For a `row` that is stopped: whether it has a blank node, or links something else to a person.
    fn may_be_unclear(&self, [subject, predicate, object]: [u32; 3]) -> bool {
        [subject, object].into_iter().any(|it| is_blank(self.text(it)) && !self.is_known(it))
            || (self.is_asking(object) && !self.is_known(subject) && self.text(predicate) != FIRST)
    }

    /// Whether a person links by a `row` to an IRI that may be theirs alone.
    fn is_claim(&self, [subject, predicate, object]: [u32; 3]) -> bool {
        self.is_asking(subject)
            && Kind::of(self.text(object)) == Kind::Iri
            && !self.is_known(object)
            && !leads_to_class(self.text(predicate))
    }
}
