//! What nights delete, and what a source's releases change.

use std::collections::HashSet;

use tessera_generate::{Answer, Deletion, Graph, Hard, Part, Release};
use tessera_rules::{RuleFile, RuleSet};

use crate::closure::{check_expectations, owl_horst};
use crate::{assert_between, deleted_lines, release_text, text};

#[test]
fn expected_answers_are_those_of_the_closure_of_what_is_left() {
    use Deletion::{Flood, Link, Random, Schema, Sources, Triple};
    // (triples, last night, what every night deletes)
    let cases: [(_, _, &[_]); 9] = [
        (0, 3, &[Triple, Link, Schema, Sources, Random]),
        (20_000, 3, &[Triple, Link]),
        (20_000, 5, &[Schema]),
        (20_000, 1, &[Flood]),
        (20_000, 2, &[Random]),
        (10_000, 20, &[Random, Link]),
        (10_000, 70, &[Random]),
        (10_000, 200, &[Random]),
        (60_000, 4, &[Random, Schema, Triple]),
    ];
    for (seed, (triples, last_night, deletions)) in (50..).zip(cases) {
        let graph =
            Graph::new(triples, seed).with_hard_night(2, Hard::Merge).with_hard_night(2, Hard::Ontology);
        let graph = deleting(graph, last_night, deletions)
            .with_release(Release { triples: 3_000, number: last_night });
        check_expectations(&graph, last_night, &owl_horst());
        if last_night == 2 {
            let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
            check_expectations(&graph.with_owl_rl().with_dependent_equalities(), last_night, &rules);
        }
    }
}

/// Only a large graph has several cascades of one family.
#[test]
fn cascades_that_lose_their_sources_are_fed_by_their_neighbours() {
    let graph = Graph::new(720_000, 60).with_one_class_flood();
    let steps = |graph: &Graph| {
        let expected =
            graph.expectations(1).into_iter().find(|it| it.name.starts_with("night 0, cascade 1: all steps"));
        let Some(Answer::Count(steps)) = expected.map(|it| it.answer) else { panic!("no count of steps") };
        steps as usize
    };
    let changed = deleting(graph.clone(), 1, &[Deletion::Sources]);
    assert_between("steps that keep their class", steps(&changed), steps(&graph), 0.8, 0.999);
    check_expectations(&changed, 1, &owl_horst());
}

#[test]
fn random_deletions_take_a_new_200th_of_the_base_each_night_in_any_number_of_parts() {
    let graph = deleting(Graph::new(400_000, 61), 3, &[Deletion::Random]);
    let base = text(&graph, [0]);
    let mut left: HashSet<_> = base.lines().collect();
    for night in 1..=3 {
        let whole = deleted_lines(&graph, night, Part::WHOLE);
        let parts: Vec<_> = Part::all(7).flat_map(|part| deleted_lines(&graph, night, part)).collect();
        assert!(
            parts.len() == whole.len()
                && parts.iter().all(|line| whole.contains(line) && left.remove(&**line))
        );
        assert_between("deleted", whole.len(), 400_000, 0.0045, 0.0055);
        for sort in ["#type>", "#subClassOf>", "#sameAs>", "#activates>", "#cites>", "#label>"] {
            assert!(whole.iter().any(|line| line.contains(sort)), "{sort}");
        }
    }
}

#[test]
fn one_link_splits_a_clique_of_50_000() {
    let graph = Graph::new(3_000_000_000, 62);
    for deletion in [Deletion::Triple, Deletion::Link, Deletion::Schema] {
        let graph = graph.clone().with_deletion(1, deletion);
        assert_eq!(Part::all(50).flat_map(|part| deleted_lines(&graph, 1, part)).count(), 1);
    }
    let expected = Graph::new(20_000_000, 62).with_deletion(1, Deletion::Link).expectations(1);
    let answer = |name| expected.iter().find(|it| it.name == name).unwrap().answer;
    assert_eq!(answer("members of giant clique 0"), Answer::Count(25_000));
    assert_eq!(answer("members that stay with the newest of giant clique 0"), Answer::Count(25_625));
}

#[test]
fn each_part_of_a_release_differs_from_the_last_in_a_hundredth_and_in_its_blank_nodes() {
    let lines = |number, part| {
        let graph = Graph::new(50_000, 63).with_release(Release { triples: 30_000, number });
        let unlabelled = |line: &str| line.replace(&format!("_:release{number}"), "_:");
        release_text(&graph, part).lines().map(unlabelled).collect::<HashSet<_>>()
    };
    assert_eq!(lines(0, Part::WHOLE).len(), 30_004);
    for (number, part) in [1, 2, 101].into_iter().zip(Part::all(3)) {
        let (old, new) = (lines(number - 1, part), lines(number, part));
        assert_between("changed", old.difference(&new).count(), old.len(), 0.008, 0.01);
        assert_eq!(old.len(), new.len());
    }
}

fn deleting(graph: Graph, last_night: u32, deletions: &[Deletion]) -> Graph {
    let all = (1..=last_night).flat_map(|night| deletions.iter().map(move |&deletion| (night, deletion)));
    all.fold(graph, |graph, (night, deletion)| graph.with_deletion(night, deletion))
}
