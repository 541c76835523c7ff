//! Long chains of thin rounds, which the workers shorten by running ahead.

use super::*;

const REACH: &str = "{ ?x a :Reached . ?x :to ?y } => { ?y a :Reached } .";
/// Each step goes through a superclass, and so through a linear chain.
const REACH_BY_SUPERCLASS: &str = "{ ?x a :Passing . ?x :to ?y } => { ?y a :Reached } .
    { ?x a ?c . ?c :under ?d } => { ?x a ?d } . { ?c :under ?d . ?d :under ?e } => { ?c :under ?e } .";

/// So many paths side by side, whose first nodes are reached.
fn paths(width: u64, edges: u64) -> [String; 2] {
    [
        lines(width * edges, |n| format!(":n{n} :to :n{}", n + width)),
        lines(width, |n| format!(":n{n} a :Reached")),
    ]
}

#[test]
fn reaching_the_end_of_a_long_path_takes_few_rounds() {
    const EDGES: u64 = 20_000;
    let input = graph(&paths(1, EDGES));
    for shape in [(1, 1), ONE_PROCESS, FOUR_PROCESSES] {
        let run = Run::new(REACH, &input, &setting(shape));
        assert_eq!(run.joins.new, EDGES);
        assert!(run.rounds < 100 && run.joins.derived <= 3 * EDGES, "{shape:?}: {} rounds", run.rounds);
    }
}

#[test]
fn so_does_a_path_whose_steps_go_through_superclasses_and_each_is_derived_a_few_times() {
    const EDGES: u64 = 2000;
    const CLASSES: u64 = 20;
    let classes = lines(CLASSES, |n| format!(":C{n} :under :C{}", n + 1));
    let ends = format!(":Reached :under :C0 . :C{CLASSES} :under :Passing");
    let input = graph(&[paths(1, EDGES).concat(), classes, ends]);
    for shape in [(1, 1), ONE_PROCESS, FOUR_PROCESSES] {
        let Run { joins, rounds, .. } = Run::new(REACH_BY_SUPERCLASS, &input, &setting(shape));
        let superclasses = (CLASSES + 2) * (CLASSES + 1) / 2;
        assert_eq!(joins.new, (EDGES + 1) * (CLASSES + 3) - 1 + superclasses);
        assert!(rounds < 100 && joins.derived <= 3 * joins.new, "{shape:?}: {rounds} rounds, {joins:?}");
    }
}

#[test]
fn so_does_one_whose_steps_need_a_class_or_two_new_facts_or_a_predicate_that_the_schema_names() {
    const EDGES: u64 = 2000;
    let schema = ":to :passes :Reached . :from :passes :Other . :n0 :from :n1".to_owned();
    let input = graph(&[paths(1, EDGES).concat(), lines(EDGES, |n| format!(":n{n} a :Open")), schema]);
    for (rules, new) in [
        ("{ ?x a :Reached, :Open . ?x :to ?y } => { ?y a :Reached } .", EDGES),
        (
            "{ ?x a :Reached } => { ?x a :A, :B } . { ?x a :A, :B . ?x :to ?y } => { ?y a :Reached } .",
            3 * EDGES + 2,
        ),
        ("{ ?p :passes ?c . ?x a ?c . ?x ?p ?y } => { ?y a ?c } .", EDGES),
    ] {
        for shape in [ONE_PROCESS, FOUR_PROCESSES] {
            let run = Run::new(rules, &input, &setting(shape));
            assert!(run.joins.new == new && run.rounds < 100, "{rules} {shape:?}: {} rounds", run.rounds);
        }
    }
}

#[test]
fn several_processes_run_ahead_along_many_paths_at_once() {
    let (width, edges) = (400, 300);
    let run = Run::new(REACH, &graph(&paths(width, edges)), &setting(FOUR_PROCESSES));
    assert_eq!(run.joins.new, width * edges);
    assert!(run.rounds < 80 && run.joins.derived <= 3 * run.joins.new, "{} rounds", run.rounds);
}

#[test]
fn where_running_ahead_gains_nothing_it_costs_few_exchanges() {
    let input = graph(&paths(20, 600));
    let [with, without] = [None, Some(u64::MAX)].map(|rounds| {
        let mut setting = setting(FOUR_PROCESSES);
        // With so little memory the paths are not broadcast.
        setting.tuning.memory_bytes = Some(1 << 20);
        rounds.inspect(|&it| setting.tuning.rounds_before_running_ahead = it);
        Run::new(REACH, &input, &setting)
    });
    assert!(with.rounds > 500, "it has gained: {} rounds", with.rounds);
    let [with, without] = [with, without].map(|it| it.joins.exchanges);
    assert!(with * 100 <= without * 115, "{with} against {without}");
}

#[test]
fn a_test_on_values_does_not_keep_a_process_from_running_ahead() {
    const EDGES: u64 = 3000;
    let input =
        graph(&[lines(EDGES, |n| format!(":n{n} :to :n{} ; :value {n}", n + 1)), ":n0 a :Reached".into()]);
    let rule = "{ ?x a :Reached . ?x :to ?y . ?x :value ?u . ?y :value ?v . ?u math:lessThan ?v . ?v math:lessThan 2501 }";
    let run = Run::new(&format!("{MATH} {rule} => {{ ?y a :Reached }} ."), &input, &setting(ONE_PROCESS));
    assert!(run.joins.new == 2500 && run.rounds < 100, "{} rounds: {:?}", run.rounds, run.joins);
}
