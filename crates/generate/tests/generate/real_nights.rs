//! Nights that are about old things, delete, and come in no order.

use std::collections::HashSet;

use tessera_generate::{Graph, Hard, Part};

use crate::closure::{check_expectations, owl_horst};
use crate::{assert_between, deleted_lines, for_each_triple, text};

#[test]
fn expected_answers_are_those_of_the_closure() {
    for (triples, last_night) in [(0, 2), (30_000, 1), (20_000, 30)] {
        let graph = Graph::new(triples, 70).with_real_nights().with_hard_night(2, Hard::Ontology);
        check_expectations(&graph, last_night, &owl_horst());
    }
}

#[test]
fn a_real_night_is_half_about_old_things_and_in_no_order() {
    let graph = Graph::new(400_000, 71).with_real_nights();
    let (base, night) = (text(&graph, [0]), text(&graph, [2]));
    assert!(base == text(&Graph::new(400_000, 71), [0]));
    let subject = |line: &str| line.split(' ').next().unwrap().to_owned();
    let (old, subjects) =
        (base.lines().map(subject).collect::<HashSet<_>>(), Vec::from_iter(night.lines().map(subject)));
    assert_between("old subjects", subjects.iter().filter(|it| old.contains(*it)).count(), 5_000, 0.37, 0.45);
    assert_between("grouped", subjects.windows(2).filter(|it| it[0] == it[1]).count(), 5_000, 0.0, 0.01);
    assert_between("deleted", deleted_lines(&graph, 2, Part::WHOLE).len(), 5_000, 0.08, 0.12);

    let mut lines: HashSet<_> = night.lines().collect();
    assert_eq!((lines.len(), graph.triples(2)), (5_000, 5_000));
    for part in Part::all(7) {
        for_each_triple(&graph, 2, part, |triple| assert!(lines.remove(&*(triple.join(" ") + " ."))));
    }
    assert!(lines.is_empty());
}

#[test]
fn no_probe_asks_for_what_real_nights_delete() {
    let graph = Graph::new(20_000, 72).with_real_nights();
    let deleted = Vec::from_iter((1..=60).flat_map(|night| deleted_lines(&graph, night, Part::WHOLE)));
    for probe in (0..500).map(|number| graph.probe(number)).filter(|probe| probe.name == "look-up") {
        assert!(!deleted.iter().any(|line| line.contains(&probe.answer)), "{probe:?}");
    }
}
