//! The late rounds and their duplicates, counted by plain semi-naive evaluation of the two rules
//! that make them. `closure.rs` checks that these are all the facts that the reference finds there.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use tessera_generate::{Graph, Part};
use tessera_rdf::term_hash;

use crate::{TYPE, assert_between, described, for_each_triple};

pub const LATE: RangeInclusive<usize> = 25..=40;
const WORKERS: u64 = 200;

/// A term's hash, which stands for the term and gives its worker.
type Term = u64;

#[derive(Clone, Copy, Default)]
pub struct Round {
    pub new: usize,
    duplicates: usize,
    /// Duplicates whose premise and conclusion belong to different workers.
    remote_duplicates: usize,
}

/// Instances of the classes that restrict a property to themselves.
#[derive(Default)]
pub struct Markers {
    properties: HashMap<Term, Term>,
    /// For each such property, whether it is by `allValuesFrom`, which flows from subject to object.
    forward: HashMap<Term, bool>,
    /// Where a term hands its markers on to, by property.
    edges: HashMap<(Term, Term), Vec<Term>>,
    known: HashSet<(Term, Term)>,
}

impl Markers {
    /// Adds a night and gives its rounds, from round 0, which only loads. With `eager`, a worker
    /// follows edges between its own terms at once.
    pub fn extend(&mut self, graph: &Graph, night: u32, eager: bool) -> Vec<Round> {
        self.load(graph, night);
        // Old facts meet the new edges in round 1.
        let mut delta: Vec<_> = self.known.iter().copied().collect();
        let mut rounds = vec![Round::default()];
        while !delta.is_empty() {
            let (mut round, mut next) = (Round::default(), Vec::new());
            while let Some((from, marker)) = delta.pop() {
                for &to in self.edges.get(&(from, self.properties[&marker])).into_iter().flatten() {
                    let remote = from % WORKERS != to % WORKERS;
                    if self.known.insert((to, marker)) {
                        round.new += 1;
                        if eager && !remote { &mut delta } else { &mut next }.push((to, marker));
                    } else {
                        round.duplicates += 1;
                        round.remote_duplicates += usize::from(remote);
                    }
                }
            }
            rounds.extend((round.new > 0).then_some(round));
            delta = next;
        }
        rounds
    }

    /// The schema comes first, and a restriction's property before its class.
    fn load(&mut self, graph: &Graph, night: u32) {
        let mut restricted = 0;
        for_each_triple(graph, night, Part::WHOLE, |triple| {
            let [subject, predicate, object] = triple.map(|term| term_hash(term.as_bytes()));
            if triple[1].ends_with("#onProperty>") {
                restricted = object;
            } else if triple[1].ends_with("ValuesFrom>") && subject == object {
                self.properties.insert(subject, restricted);
                self.forward.insert(restricted, triple[1].ends_with("#allValuesFrom>"));
            } else if triple[1] == TYPE && self.properties.contains_key(&object) {
                self.known.insert((subject, object));
            } else if let Some(&forward) = self.forward.get(&predicate) {
                let (from, to) = if forward { (subject, object) } else { (object, subject) };
                self.edges.entry((from, predicate)).or_default().push(to);
            }
        });
    }
}

#[test]
fn every_base_and_every_night_takes_over_forty_rounds() {
    for triples in [0, 3_000, 20_000, 150_000] {
        let (graph, mut markers) = (Graph::new(triples, 9), Markers::default());
        for night in 0..=3 {
            let rounds = markers.extend(&graph, night, false);
            assert_eq!(rounds.len() as u64 - 1, described(&graph, night, "dependent rounds"));
            assert!(rounds.len() - 1 > 40, "night {night} of {triples}");
        }
    }
}

#[test]
fn late_rounds_derive_twenty_remote_duplicates_for_each_new_fact() {
    let (graph, mut markers) = (Graph::new(8_000_000, 10), Markers::default());
    for night in [0, 1] {
        let rounds = markers.extend(&graph, night, false);
        for round in &rounds[LATE] {
            assert_between("remote duplicates", round.remote_duplicates, round.new, 20.0, 22.0);
            assert_eq!((round.duplicates / round.new) as u64, described(&graph, night, "duplicates"));
        }
        let new: usize = rounds[LATE].iter().map(|round| round.new).sum();
        assert_eq!(new as u64, described(&graph, night, "new facts in rounds 25 to 40"));
        assert_between("late facts over triples", new, graph.triples(night) as usize, 0.075, 0.1);
    }
}

#[test]
fn a_flood_of_one_class_has_an_edge_for_each_duplicate() {
    let (graph, mut markers) = (Graph::new(4_000_000, 10).with_one_class_flood(), Markers::default());
    for night in [0, 1] {
        let rounds = markers.extend(&graph, night, false);
        for round in &rounds[LATE] {
            assert_between("remote duplicates", round.remote_duplicates, round.new, 19.0, 22.0);
        }
        // In round 1 of a night, this simple evaluation also goes over the old facts again.
        let derived: usize = rounds[2..].iter().map(|round| round.new + round.duplicates).sum();
        assert_between("derivations over triples", derived, graph.triples(night) as usize, 0.45, 0.5);
    }
}

#[test]
fn following_edges_within_a_worker_leaves_forty_rounds() {
    let (graph, mut markers) = (Graph::new(500_000, 11), Markers::default());
    for night in [0, 1] {
        assert!(markers.extend(&graph, night, true).len() > 40);
    }
}
