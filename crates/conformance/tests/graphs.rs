//! The engine against a plain replay and the reference reasoner, on histories that change graphs.

#[path = "graphs/ahead.rs"]
mod ahead;
#[path = "graphs/budgets.rs"]
mod budgets;
#[path = "graphs/cleaning.rs"]
mod cleaning;
mod common;
#[path = "graphs/dense.rs"]
mod dense;
#[path = "graphs/hierarchies.rs"]
mod hierarchies;
#[path = "graphs/layers.rs"]
mod layers;
#[path = "graphs/limits.rs"]
mod limits;
#[path = "owl_el/ontology.rs"]
mod ontology;
#[path = "graphs/reports.rs"]
mod reports;
#[path = "graphs/rule_changes.rs"]
mod rule_changes;
#[path = "graphs/upper.rs"]
mod upper;
#[path = "graphs/waiting.rs"]
mod waiting;

use std::collections::BTreeSet;

use common::{check, cramped, for_many_matches, with_a_chain, workers};
use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::history::{Dataset, History, union};
use tessera_conformance::{Case, check_cases, turtle};
use tessera_engine::{Changeset, Header};
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use tessera_rules::RuleSet;
use tessera_store::{Flags, Id, Order, Segment, Span};

/// What the graphs hold. Checks that just those triples are marked as asserted, and that each lies in its place.
fn dataset(closure: &Checkpoint) -> Dataset {
    let text = |id: Id| {
        let mut text = String::new();
        closure.partitions[id.partition()]
            .texts(&[id], |_, term| text = String::from_utf8(term.into()).unwrap());
        text
    };
    let (mut dataset, mut held, mut marked) = (Dataset::new(), BTreeSet::new(), BTreeSet::new());
    for partition in &closure.partitions {
        for quad in partition.quads().within(Span::ALL) {
            assert_eq!(closure.header.layout.graphs_partition(quad.triple), partition.index);
            let graph = (quad.graph != Id::UNNAMED_GRAPH).then(|| text(quad.graph));
            dataset.insert((graph, quad.triple.triple(Order::BySubject).map(text)));
            held.insert(quad.triple);
        }
        partition.reader(Order::BySubject).for_each(Span::FACTS, |entry| {
            marked.extend(entry.flags().has(Flags::ASSERTED).then(|| entry.bare()));
        });
    }
    assert_eq!(held, marked);
    dataset
}

fn take_a_few_steps(history: &mut History, night: usize, rng: &mut Rng) {
    match night {
        0 if rng.bool() => _ = history.add_all(),
        // What was retired comes back, over whatever the merges have left of it.
        7.. if rng.u8(..6) == 0 => _ = history.add_all(),
        _ if rng.bool() => _ = history.delete_some(),
        _ => (0..rng.usize(1..4)).for_each(|_| history.harder_step()),
    }
}

/// Each night makes a `change`, and now and then is a rebuild, from the batches or from the stored quads. Otherwise it must not turn to a rebuild, and may
/// lose its workers after any round.
fn check_nights(case: &Case, nights: usize, change: fn(&mut History, usize, &mut Rng)) -> Result<(), String> {
    check_nights_under(|case, rng| cramped(case, workers(rng), rng), case, nights, change)
}

/// The same, with a setting from `draw` for each execution.
fn check_nights_under(
    draw: fn(&Case, &mut Rng) -> Setting,
    case: &Case,
    nights: usize,
    change: fn(&mut History, usize, &mut Rng),
) -> Result<(), String> {
    let (rules, mut rng) = (case.rule_set(), Rng::with_seed(!case.seed));
    let mut history = History::new(case.triples(), case.seed);
    let mut closure = Checkpoint::empty(rng.usize(1..6));
    let mut report = None;
    for night in 0..nights {
        change(&mut history, night, &mut rng);
        if night < 7 && rng.u8(..20) == 0 {
            history.start_over();
            closure = Checkpoint::empty(rng.usize(1..6));
        }
        if night % 7 == case.seed as usize % 14 {
            closure.header = Header::empty(closure.partitions.len());
        }
        let earlier = Some(closure.clone()).filter(|it| it.header.generation > 0);
        let asserted = Case { increments: vec![Vec::from_iter(union(&history.replay()))], ..case.clone() };
        let changesets = in_portions(history.changeset(), case.seed + night as u64);
        let setting = run_night(&rules, &mut closure, changesets, |rng| draw(case, rng), &mut rng)?;
        assert_eq!(dataset(&closure), history.replay(), "night {night}");
        check(&asserted, &setting, &closure).map_err(|error| format!("night {night}: {error}"))?;
        match earlier {
            Some(earlier) => reports::check(&earlier, &closure, &mut report)
                .map_err(|error| format!("night {night}: {error}"))?,
            None => report = None,
        }
    }
    Ok(())
}

/// Half of all changesets come whole, and the others in up to four portions, some of them empty.
fn in_portions((changeset, mut chunks): (Changeset, Vec<Chunk>), seed: u64) -> Vec<(Changeset, Vec<Chunk>)> {
    let (mut rng, mut portions) = (Rng::with_seed(seed), Vec::new());
    for _ in 2..rng.usize(..6) {
        let some = chunks.extract_if(.., |_| rng.bool()).collect();
        portions.push((Changeset { is_partial: true, ..changeset.clone() }, some));
    }
    portions.push((changeset, chunks));
    portions
}

/// Takes the `closure` through the `changesets`, in executions that may end after any round. Returns the last one's setting.
fn run_night(
    rules: &RuleSet,
    closure: &mut Checkpoint,
    mut changesets: Vec<(Changeset, Vec<Chunk>)>,
    draw: impl Fn(&mut Rng) -> Setting,
    rng: &mut Rng,
) -> Result<Setting, String> {
    loop {
        let setting = draw(rng);
        let mut checkpoints = setting.run_changesets(rules, closure, &changesets)?;
        let last = checkpoints.len() - 1;
        let kept = if rng.u8(..3) == 0 { rng.usize(..=last) } else { last };
        *closure = checkpoints.swap_remove(kept);
        changesets.drain(..closure.changesets);
        if kept == last {
            merge_some_segments(closure, rng);
            return Ok(setting);
        }
    }
}

fn check_history(case: &Case) -> Result<(), String> {
    check_nights(case, 7, take_a_few_steps)
}

fn check_long_history(case: &Case) -> Result<(), String> {
    check_nights(case, 50, take_a_few_steps)
}

/// As nodes do between runs.
fn merge_some_segments(closure: &mut Checkpoint, rng: &mut Rng) {
    for segments in closure.partitions.iter_mut().map(|it| &mut it.segments).filter(|it| !it.is_empty()) {
        let start = rng.usize(..segments.len());
        let range = start..=rng.usize(start..segments.len());
        let merged = Segment::merge(&segments[range.clone()], u64::MAX, &std::env::temp_dir());
        segments.splice(range, [merged.into()]);
    }
}

/// With lists, long chains, helper relations or tests on values.
fn varied(seed: u64) -> Case {
    let case = Case::random(seed);
    match seed % 6 {
        0 | 1 => Case::random_owl(seed),
        2 => with_a_chain(&case),
        3 if case.triples().len() <= 25 => case.with_helpers(),
        4 => case.with_value_tests(),
        _ => case,
    }
}

#[test]
fn wide_helper_relations_follow_deletions_and_equalities() {
    check_cases(Case::random_wide, 0..16, check_history);
}

#[test]
fn axioms_about_owl_thing_follow_deletions() {
    // A class that has everything gives a small closure very many matches.
    let roomy = |case: &Case, rng: &mut Rng| for_many_matches(cramped(case, workers(rng), rng));
    check_cases(Case::random_with_thing, 0..30, |case| check_nights_under(roomy, case, 7, take_a_few_steps));
}

#[test]
fn data_ranges_follow_deletions() {
    check_cases(Case::random_data_ranges, 0..30, check_history);
}

#[test]
fn different_values_follow_deletions() {
    check_cases(Case::random_different_values, 0..20, check_history);
}

#[test]
fn cliques_from_equivalences_and_keys_follow_deletions() {
    check_cases(Case::random_cliques, 0..30, check_history);
}

#[test]
fn a_history_comes_out_as_its_replay() {
    check_cases(varied, 0..90, check_history);
}

/// A small graph full of cycles, under rules that give most triples many reasons of many ages.
fn tangled(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let rules = [
        "{ ?x a <t:On> . ?x <t:to> ?y } => { ?y a <t:On> }",
        "{ ?x a ?c . ?x ?p ?y . ?p <t:passes> ?c } => { ?y a ?c }",
        "{ ?x a ?c . ?c <t:to> ?d } => { ?x a ?d }",
        "{ ?x <t:by> ?y } => { ?x <t:path> ?y }",
        "{ ?x <t:path> ?y . ?y <t:to> ?z } => { ?x <t:path> ?z }",
        "{ ?x <t:path> ?y } => { ?y <t:path> ?x }",
        "{ ?x <t:to> ?y . ?y <t:to> ?z } => { ?x <t:to> ?z }",
        "{ ?x <t:path> ?y . ?y a <t:On> } => { ?x <t:to> ?y }",
        "{ ?x <t:path> ?y . ?y <t:by> ?z . ?z <t:to> ?x } => { ?z <t:by> ?x . ?y a <t:On> }",
        "{ ?u <t:to> ?x . ?u <t:path> ?v . ?v <t:to> ?y } => { ?x <t:path> ?y }",
        "{ ?x a <t:On> . ?x <t:key> ?y } => { ?x = ?y }",
        "{ ?x a <t:On> . ?x <t:key> ?y } => { <t:by> <t:passes> <t:On> }",
        "{ ?x a <t:On> . ?x <t:by> ?y } => { ?y (helper:a ?x) ?x }",
        "{ ?y (helper:a ?z) ?z . ?y <t:to> ?w . ?z <t:by> ?u } => { ?w (helper:a ?z) ?z . ?w <t:path> ?z }",
    ];
    let chosen = rules.into_iter().filter(|_| rng.u8(..5) < 2);
    let mut rules =
        Vec::from_iter(chosen.map(|rule| format!("@prefix helper: <urn:tessera:helper:> . {rule} .")));
    rules.extend(rng.bool().then(|| "equality".to_owned()));
    let (nodes, mut triples) = (rng.usize(4..10), Vec::new());
    let mut node = || format!("<t:{}>", rng.usize(..nodes));
    for (predicate, count) in [("<t:to>", nodes + 2), ("<t:by>", nodes / 2), ("<t:path>", 1), ("<t:key>", 1)]
    {
        triples.extend((0..count).map(|_| [node(), predicate.to_owned(), node()]));
    }
    let is_a = || "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>".to_owned();
    triples.extend(["<t:On>".to_owned(), "<t:On>".to_owned(), node()].map(|class| [node(), is_a(), class]));
    triples.push(["<t:to>", "<t:passes>", "<t:On>"].map(String::from));
    Case { seed, rules, increments: vec![triples] }
}

#[test]
fn no_cycle_outlives_its_last_reason() {
    check_cases(tangled, 0..60, check_history);
}

/// Several tangles under the same rules, whose terms keep meeting in two nodes. Those become hubs in the course of a history.
fn with_hubs(seed: u64) -> Case {
    let (mut case, mut rng) = (tangled(seed), Rng::with_seed(seed));
    for part in 1..8 {
        let mut rename = |term: String| match term.strip_prefix("<t:").filter(|it| it.as_bytes()[0] <= b'9') {
            Some(_) if rng.u8(..12) == 0 => format!("<t:{}>", rng.u8(..2)),
            Some(node) => format!("<t:{part}-{node}"),
            None => term,
        };
        let triples = tangled(seed ^ part << 32).triples().into_iter().map(|it| it.map(&mut rename));
        case.increments[0].extend(triples);
    }
    // These would make every node reach every other, in as many ways as the reference has to list.
    case.rules.retain(|rule| !rule.contains("?u") && !rule.contains("=> { ?x <t:to> ?y }"));
    case
}

fn under_owl_el(seed: u64) -> Case {
    let ontology = turtle(&ontology::with_text(seed).1);
    let triples = ontology.iter().map(|it| it.map(|term| String::from_utf8_lossy(term).into_owned()));
    Case { seed, rules: vec!["owl-el".to_owned()], increments: vec![triples.collect()] }
}

/// Any two terms of the ontology may be made equal, IRIs and blank nodes alike.
fn under_owl_el_and_owl_rl(seed: u64) -> Case {
    let (mut case, mut rng) = (under_owl_el(seed), Rng::with_seed(seed));
    let subjects = Vec::from_iter(case.triples().into_iter().map(|[subject, ..]| subject));
    for _ in 0..3 {
        let [one, other] = [(); 2].map(|()| rng.choice(&subjects).unwrap().clone());
        case.increments[0].push([one, tessera_rules::SAME_AS.to_owned(), other]);
    }
    case.rules.push("owl-rl".to_owned());
    case
}

#[test]
fn classes_follow_merges_and_splits() {
    check_cases(under_owl_el_and_owl_rl, 0..6, check_history);
}

/// Each triple may be asserted, derived, or both, and a rule tells which.
#[test]
fn rules_see_a_derived_triple_become_asserted_and_cease_to_be() {
    let case = |seed| {
        let rules = [
            "{ ?x <t:p> ?y } => { ?y <t:p> ?x } .",
            "{ ?x (<urn:tessera:asserted> ?p) ?y } => { ?x <t:said> ?y } .",
        ];
        let triple = |at| [format!("<t:{}>", at / 3), "<t:p>".to_owned(), format!("<t:{}>", at % 3)];
        Case { seed, rules: rules.map(String::from).into(), increments: vec![(0..9).map(triple).collect()] }
    };
    check_cases(case, 0..10, check_history);
}

fn of_any_kind(seed: u64) -> Case {
    [varied, tangled, with_hubs, under_owl_el][seed as usize % 4](seed / 4)
}

/// Some faults need a triple to go and come back several times, with merges of segments in between.
#[test]
fn fifty_nights_leave_no_trace() {
    check_cases(of_any_kind, 400..416, check_long_history);
}

/// Long histories of few triples, so that many batches speak of each.
#[test]
fn withdrawing_a_batch_leaves_what_the_others_assert() {
    let (rules, mut setting) = (RuleSet::parse(&[]).unwrap(), Setting::usual(2));
    setting.tuning.deletion_work_max = f64::INFINITY;
    for seed in 0..40 {
        let triples = (0..6).map(|it| [format!("<e:{}>", it % 2), "<e:p>".to_owned(), format!("<e:{it}>")]);
        let (mut history, mut rng) = (History::new(triples.collect(), seed), Rng::with_seed(!seed));
        let mut closure = Checkpoint::empty(3);
        for night in 0..25 {
            (0..rng.usize(1..5)).for_each(|_| history.harder_step());
            closure =
                setting.run_changesets(&rules, &closure, &[history.changeset()]).unwrap().pop().unwrap();
            merge_some_segments(&mut closure, &mut rng);
            assert_eq!(dataset(&closure), history.replay(), "seed {seed}, night {night}");
        }
    }
}

#[test]
#[ignore = "takes minutes"]
fn thousands_more() {
    check_cases(Case::random_wide, 1000..1150, check_history);
    check_cases(Case::random_cliques, 1000..1200, check_history);
    check_cases(dense::partly_asserted_cliques, 1000..1400, dense::check_flips);
    check_cases(Case::random_literal_predicates, 1000..1020, check_history);
    check_cases(tangled, 10_000..11_500, check_history);
    check_cases(varied, 10_000..10_600, check_history);
    check_cases(under_owl_el_and_owl_rl, 10_000..10_040, check_history);
}

/// In the first of these nearly everything follows, so it takes far longer than the rest.
#[test]
#[ignore = "takes minutes"]
fn more_long_histories() {
    check_cases(of_any_kind, 10_000..10_060, check_long_history);
}

/// One subject has all triples, one triple is in thousands of graphs, and the changes are many times what fits.
#[test]
fn a_giant_subject_and_many_graphs_are_netted_evenly_in_little_memory() {
    let rules = RuleSet::parse(&[]).unwrap();
    let mut setting = Setting::usual(2);
    (setting.tuning.memory_bytes, setting.tuning.wave_bytes) = (Some(1 << 20), 1 << 16);
    let triple = |number: u32| ["<e:s>".to_owned(), "<e:p>".to_owned(), format!("<e:{number}>")];
    let graph = |number: u32| Some(format!("<g:{number}>"));
    let changeset = |rows: &mut dyn Iterator<Item = (Action, Option<String>, [String; 3])>| {
        let mut chunk = ChunkBuilder::default();
        for (action, graph, triple) in rows {
            let graph = graph.as_deref().map(str::as_bytes);
            match action {
                Action::Clear => chunk.clear(graph),
                _ => chunk.push(action, graph, triple.each_ref().map(String::as_bytes)),
            }
        }
        [vec![chunk.finish()]]
    };
    let giant = || (0..120_000).map(|number| (Action::Add, graph(number % 2), triple(number)));
    let copies = |action| (2..3_000).map(move |number| (action, graph(number), triple(0)));

    let first = setting
        .finish(&rules, &Checkpoint::empty(4), &changeset(&mut giant().chain(copies(Action::Add))))
        .unwrap();
    assert!(
        first.partitions.iter().all(|it| (27_000..36_000).contains(&it.quads().within(Span::ALL).count()))
    );
    let again = [0, 1]
        .map(|number| (Action::Clear, graph(number), triple(0)))
        .into_iter()
        .chain(giant())
        .chain(copies(Action::Clear));
    let second = setting.finish(&rules, &first, &changeset(&mut { again })).unwrap();
    let written = second
        .partitions
        .iter()
        .flat_map(|it| it.segments.last())
        .filter(|it| it.generation > first.header.generation);
    assert!(written.map(|segment| segment.bytes()).sum::<u64>() < 50_000, "only what changed is written");
    assert_eq!(dataset(&second), giant().map(|(_, graph, triple)| (graph, triple)).collect());
}
