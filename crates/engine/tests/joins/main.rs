//! What a user's rules cost: however they are written, whatever stands beside them, and on skewed data.
//! Costs are counted, never timed.

mod ahead;
mod cliques;
mod indexes;
mod schema;

use tessera_conformance::{
    engine::{Checkpoint, Setting},
    turtle,
};
use tessera_engine::Statistics;
use tessera_rdf::Chunk;
use tessera_rules::{RuleFile, RuleSet};

/// Workers and processes.
const ONE_PROCESS: (usize, usize) = (4, 1);
const FOUR_PROCESSES: (usize, usize) = (4, 4);

const MATH: &str = "@prefix math: <http://www.w3.org/2000/10/swap/math#> .";

fn setting((workers, processes): (usize, usize)) -> Setting {
    Setting { processes, ..Setting::usual(workers) }
}

fn lines(count: u64, line: impl Fn(u64) -> String) -> String {
    (0..count).map(|n| line(n) + " .\n").collect()
}

fn graph(parts: &[String]) -> Chunk {
    turtle(parts.concat().trim_end())
}

/// A closure, and what the rules did for its latest input.
struct Run {
    closure: Checkpoint,
    rounds: usize,
    /// Of all rounds but the one that loaded the input.
    joins: Statistics,
    /// Of all rounds.
    total: Statistics,
}

impl Run {
    fn new(rules: &str, input: &Chunk, setting: &Setting) -> Self {
        Self::after(&Checkpoint::empty(16), rules, input, setting)
    }

    fn after(start: &Checkpoint, rules: &str, input: &Chunk, setting: &Setting) -> Self {
        let file = RuleFile { name: String::new(), text: format!("@prefix : <x:> . {rules}") };
        let rules = RuleSet::parse(&[file]).unwrap();
        let mut rounds = setting.run(&rules, start, &[vec![input.clone()]]).unwrap().split_off(1);
        let sum = |rounds: &[Checkpoint]| {
            let mut sum = Statistics::default();
            rounds.iter().for_each(|round| sum.add(&round.statistics));
            Statistics { exchanges: rounds.iter().map(|round| round.statistics.exchanges).sum(), ..sum }
        };
        let (joins, total) = (sum(&rounds[1..]), sum(&rounds));
        Self { rounds: rounds.len(), joins, total, closure: rounds.pop().unwrap() }
    }
}

/// Each of the three large relations gives a node ten others, so starting at the wrong end would make 2 million matches.
#[test]
fn a_body_costs_the_same_in_any_order_and_with_any_names() {
    const NODES: u64 = 2000;
    let mut work = Vec::new();
    // Atoms are sorted by their predicates before they are planned, so the names matter more than the order.
    for [a, b, c, tiny] in
        [["a", "b", "c", "d"], ["d", "c", "b", "a"], ["b", "d", "a", "c"], ["c", "a", "d", "b"]]
    {
        let large =
            |name| lines(10 * NODES, |n| format!(":n{} :{name} :n{}", n / 10, (n * 7 + n / 10) % NODES));
        let input = graph(&[large(a), large(b), large(c), lines(3, |n| format!(":n{n} :{tiny} :end{n}"))]);
        let mut body =
            [format!("?v :{a} ?w"), format!("?w :{b} ?x"), format!("?x :{c} ?y"), format!("?y :{tiny} ?z")];
        for _ in 0..2 {
            let rule = format!("{{ {} }} => {{ ?v :found ?z }} .", body.join(" . "));
            let joins = Run::new(&rule, &input, &setting(ONE_PROCESS)).joins;
            assert!(joins.new > 500, "{rule}: {joins:?}");
            work.push(joins.work);
            body.reverse();
        }
    }
    work.sort_unstable();
    assert!(work[7] * 10 <= work[0] * 12 && work[7] < 30 * NODES, "{work:?}");
}

#[test]
fn idle_rules_add_hardly_any_work_or_exchanges() {
    let input = graph(&[
        lines(5000, |n| format!(":n{n} :to :n{} ; a :Node", (n + 500).min(5000))),
        lines(10, |n| format!(":n{n} a :Reached")),
    ]);
    let busy = "{ ?x a :Reached . ?x :to ?y } => { ?y a :Reached } . { ?x :to ?y . ?y :to ?z } => { ?x :skips ?z } .";
    let idle = lines(5000, |n| match n % 5 {
        0 => format!("{{ ?x a :C{n} }} => {{ ?x a :D{n} }}"),
        1 => format!("{{ ?x a :C{n} . ?x :to ?y }} => {{ ?y a :C{n} }}"),
        2 => format!("{{ ?x :to ?y . ?y :p{n} ?z }} => {{ ?x :q{n} ?z }}"),
        3 => format!("{{ ?x :to ?y . ?y :to ?z . ?z a :C{n} }} => {{ ?x :q{n} ?z }}"),
        _ => format!("{{ ?x :p{n} ?y . ?y :p{n} ?z }} => {{ ?x :p{n} ?z }}"),
    });
    let [alone, among_idle] =
        [busy, &(busy.to_owned() + &idle)].map(|rules| Run::new(rules, &input, &setting(ONE_PROCESS)).joins);
    assert_eq!(alone.new, among_idle.new);
    // A body of two atoms is planned without a look at its constants. So the second thousand scan one atom, once.
    assert!(among_idle.work <= alone.work + 5010, "{} against {}", among_idle.work, alone.work);
    assert!(
        among_idle.exchanges <= alone.exchanges + 2,
        "{} against {}",
        among_idle.exchanges,
        alone.exchanges
    );
}

#[test]
fn rules_that_differ_in_their_tests_on_values_share_a_plan() {
    const RULES: u64 = 300;
    let input = graph(&[lines(RULES, |n| format!(":n{n} a :C{} ; :value {n}", n % 3))]);
    let rules = lines(RULES, |n| {
        let test = if n % 2 == 0 { "greaterThan" } else { "lessThan" };
        format!("{{ ?x a :C{} . ?x :value ?v . ?v math:{test} {n} }} => {{ ?x :passes :rule{n} }}", n % 5)
    });
    let passes =
        |rule: u64, n: u64| n % 3 == rule % 5 && if rule.is_multiple_of(2) { n > rule } else { n < rule };
    let expected = (0..RULES * RULES).filter(|pair| passes(pair / RULES, pair % RULES)).count() as u64;
    let mut setting = setting(FOUR_PROCESSES);
    setting.tuning.describe_plans = true;
    let joins = Run::new(&format!("{MATH} {rules}"), &input, &setting).joins;
    assert_eq!((joins.new, joins.plans.len()), (expected, 1));
}

/// Each spoke lies on 2,000 cycles, and one is enough.
#[test]
fn the_first_match_ends_the_search_for_a_head_whose_terms_are_known() {
    const SPOKES: u64 = 2000;
    let input = graph(&[lines(SPOKES, |n| format!(":hub :to :n{n} . :n{n} :to :hub"))]);
    let rule = "{ ?a :to ?b . ?b :to ?c . ?c :to ?d . ?d :to ?a } => { ?a a :OnCycle } .";
    let joins = Run::new(rule, &input, &setting(ONE_PROCESS)).joins;
    assert!(joins.new == SPOKES + 1 && joins.derived < 10 * SPOKES, "{joins:?}");
}

/// Six layers of 200 nodes, each with edges to 8 of the next, have 6.5 million paths and 40,000 pairs of ends.
#[test]
fn a_path_costs_its_pairs_of_ends_though_those_have_types_or_the_head_has_more_atoms() {
    const WIDTH: u64 = 200;
    let edge = |layer: u64, n: u64| format!(":n{layer}_{} :hop{layer} :n{}_{}", n / 8, layer + 1, n % WIDTH);
    let edges = lines(5 * 8 * WIDTH, |n| edge(n % 5, n / 5));
    let input = graph(&[edges, lines(WIDTH, |n| format!(":n0_{n} a :End . :n5_{n} a :End"))]);
    let path = "?a :hop0 ?b . ?b :hop1 ?c . ?c :hop2 ?d . ?d :hop3 ?e . ?e :hop4 ?f";
    let work = |more: &str, head: &str, heads: u64| {
        let joins =
            Run::new(&format!("{{ {path} {more} }} => {{ {head} }} ."), &input, &setting(FOUR_PROCESSES))
                .joins;
        assert_eq!(joins.new, heads * WIDTH * WIDTH);
        joins.rules[&0].work + joins.rows_shipped
    };
    let plain = work("", "?a :to ?f", 1);
    let typed = work(". ?a a :End . ?f a :End", "?a :to ?f", 1);
    let two_heads = work("", "?a :to ?f . ?f :from ?a", 2);
    assert!(typed < 3 * plain && two_heads < 3 * plain, "{plain}, {typed} and {two_heads}");
}

/// Each hub lies on 1,000 triangles, so the edge between them has a million matches.
#[test]
fn two_cycles_with_an_edge_between_them_are_not_multiplied() {
    const SPOKES: u64 = 1000;
    let triangle = |hub: u64, n| {
        format!(":hub{hub} :to :a{hub}_{n} . :a{hub}_{n} :to :b{hub}_{n} . :b{hub}_{n} :to :hub{hub}")
    };
    let input = graph(&[lines(2 * SPOKES, |n| triangle(n % 2, n / 2)), ":hub0 :to :hub1".into()]);
    let rule = "{ ?a :to ?b . ?b :to ?c . ?c :to ?a . ?a :to ?d . ?d :to ?e . ?e :to ?f . ?f :to ?d } => { ?a :joins ?d } .";
    for shape in [(1, 1), FOUR_PROCESSES] {
        let joins = Run::new(rule, &input, &setting(shape)).joins;
        assert!(joins.new == 6 * SPOKES + 1 && joins.work < 50 * 6 * SPOKES, "{shape:?}: {joins:?}");
    }
}

/// Any two of the atoms have 9 million matches, which all go through the hub.
#[test]
fn triangles_over_a_hub_cost_their_edges() {
    const SPOKES: u64 = 3000;
    let rule = "{ ?x :to ?y . ?y :to ?z . ?z :to ?x } => { ?x :inTriangleWith ?y } .";
    let spokes = |from, count| lines(count, |n| format!(":hub :to :n{0} . :n{0} :to :hub", from + n));
    let rim = |from, count| lines(count, |n| format!(":n{} :to :n{}", from + 2 * n, from + 2 * n + 1));
    for (shape, hub_entries_min) in [(ONE_PROCESS, 1 << 20), (ONE_PROCESS, 500), (FOUR_PROCESSES, 500)] {
        let mut setting = setting(shape);
        (setting.tuning.hub_entries_min, setting.tuning.hub_subject_entries_min) =
            (hub_entries_min, hub_entries_min);
        let base = Run::new(rule, &graph(&[spokes(0, SPOKES), rim(0, 100)]), &setting);
        assert_eq!(base.joins.new, 300);
        assert!(base.joins.work < 100 * SPOKES, "{setting:?}: {:?}", base.joins);

        let night = Run::after(&base.closure, rule, &graph(&[spokes(SPOKES, 100), rim(SPOKES, 5)]), &setting);
        assert_eq!(night.joins.new, 15);
        // The night ships rows only for its own 205 edges, and does not read the hub's lists to count them.
        assert!(night.joins.rows_shipped < 10 * 205, "{setting:?}: {:?}", night.joins);
        assert!(night.joins.rules[&0].work < SPOKES, "{setting:?}: {:?}", night.joins);
        assert!(night.joins.work < 10 * SPOKES, "{setting:?}: {:?}", night.joins);
    }
}

/// To intersect, a row must know which list is the shorter. Here the rows ask about the hubs in turn.
#[test]
fn an_intersection_does_not_read_a_long_list_for_each_row() {
    const SPOKES: u64 = 2000;
    let rule = "{ ?x :to ?y . ?y :to ?z . ?z :to ?x } => { ?x :inTriangleWith ?y } .";
    let spokes = lines(3 * SPOKES, |n| format!(":hub{0} :to :n{1} . :n{1} :to :hub{0}", n % 3, n / 3));
    let input = graph(&[spokes, ":n5 :to :n6".into()]);
    let joins = Run::after(&Checkpoint::empty(1), rule, &input, &setting((1, 1))).joins;
    assert_eq!(joins.new, 3 + 3 + 1);
    assert!(joins.work < 20 * 6 * SPOKES, "{joins:?}");
}

/// The classes come from the data, as those of `owl:intersectionOf` do. One is a hub, and the other just too small to be one.
#[test]
fn a_round_does_not_read_an_old_list_to_intersect_it_with_what_is_new_of_a_hub() {
    const MEMBERS: u64 = 4000;
    let rules = "{ ?c :first ?a . ?c :second ?b . ?x a ?a . ?x a ?b } => { ?x a ?c } .
        { ?x a :Reached . ?x :to ?y } => { ?y a :Reached } .";
    let base = graph(&[
        ":Both :first :Giant ; :second :Large".into(),
        " .\n".to_owned() + &lines(10 * MEMBERS, |n| format!(":n{n} a :Giant, :C{}", n / 5)),
        lines(MEMBERS, |n| format!(":n{n} a :Large")),
    ]);
    let night = graph(&[
        lines(30_000, |n| format!(":m{n} :to :m{}", n + 6000)),
        lines(6000, |n| format!(":m{n} a :Reached")),
        ":new a :Giant, :Large".into(),
    ]);
    let mut setting = setting(FOUR_PROCESSES);
    setting.tuning.hub_entries_min = 2 * MEMBERS as usize;
    let base = Run::new(rules, &base, &setting);
    let night = Run::after(&base.closure, rules, &night, &setting);
    assert_eq!((base.joins.new, night.joins.new), (MEMBERS, 30_001));
    assert!(night.joins.rules[&0].work < MEMBERS, "{:?}", night.joins);
}

#[test]
fn a_part_of_the_body_that_only_needs_a_match_is_not_multiplied_with_the_rest() {
    const NODES: u64 = 2000;
    let input = graph(&[lines(NODES, |n| format!(":hub :to :n{n} . :n{n} :to :hub ; :value {n}"))]);
    for parts in [
        "?c :to ?d . ?d :to ?e . ?f :to ?g . ?g :value ?h",
        "?c :value ?d . ?d math:greaterThan 5 . ?e :value ?f . ?f math:lessThan 900",
    ] {
        let rule = format!("{MATH} {{ ?a :value ?b . {parts} }} => {{ ?a a :Found }} .");
        let joins = Run::new(&rule, &input, &setting(ONE_PROCESS)).joins;
        assert!(joins.new == NODES && joins.work < 50 * NODES, "{parts}: {joins:?}");
    }
}

/// A reader gives a few thousand entries at a time, which no random case has under one key.
#[test]
fn a_list_that_is_read_in_portions_is_matched_in_full() {
    const MEMBERS: u64 = 20_000;
    let input = graph(&[
        lines(MEMBERS, |n| format!(":set :has :m{n} . :m{n} :in :other")),
        ":a :owns :set . :b :owns :set . :set :in :other".into(),
    ]);
    let mut setting = setting(ONE_PROCESS);
    setting.tuning.matches_max = 1;
    for (body, head, new) in [
        ("", "?x :gets ?m", 2 * MEMBERS),
        ("", "?x :gets ?m . ?m :goesTo ?x", 4 * MEMBERS),
        ("?s :in ?o", "?o :gets ?m", MEMBERS),
        ("?m :in ?o . ?s :in ?o", "?x :gets ?m", 2 * MEMBERS),
    ] {
        let rule = format!("{{ ?x :owns ?s . ?s :has ?m . {body} }} => {{ {head} }} .");
        assert_eq!(Run::new(&rule, &input, &setting).joins.new, new, "{rule}");
    }
}

#[test]
fn an_equivalence_derives_each_pair_about_once_and_one_more_member_costs_its_pairs() {
    const MEMBERS: u64 = 400;
    let constant = "{ ?x :like ?y } => { ?y :like ?x } . { ?x :like ?y . ?y :like ?z } => { ?x :like ?z } .";
    let by_schema = "{ ?p a :Symmetric . ?x ?p ?y } => { ?y ?p ?x } .
        { ?p a :Transitive . ?x ?p ?y . ?y ?p ?z } => { ?x ?p ?z } .";
    let path = lines(MEMBERS - 1, |n| format!(":m{n} :like :m{}", n + 1));
    let input = graph(&[path, ":like a :Symmetric, :Transitive".into()]);
    for (rules, shape) in [(constant, ONE_PROCESS), (by_schema, ONE_PROCESS), (by_schema, FOUR_PROCESSES)] {
        let base = Run::new(rules, &input, &setting(shape));
        let night = Run::after(&base.closure, rules, &turtle(":new :like :m7"), &setting(shape));
        assert_eq!((base.total.new, night.total.new), (MEMBERS * MEMBERS + 2, 2 * MEMBERS + 1));
        for Run { total, rounds, .. } in [base, night] {
            assert!(total.derived * 10 <= total.new * 11 && rounds <= 3, "{rules}: {total:?}");
            assert!(total.work <= 12 * total.new, "{rules}: {total:?}");
        }
    }
}

/// With hardly any memory each pass takes a few candidates, and has to look for them in the segments of all earlier ones.
#[test]
fn a_round_of_many_passes_keeps_few_segments() {
    let input = graph(&[lines(150, |n| format!(":a{n} a :A . :b{n} a :B"))]);
    let mut setting = setting((1, 1));
    (setting.tuning.memory_bytes, setting.tuning.wave_bytes) = (Some(1), 1024);
    let rule = "{ ?a a :A . ?b a :B } => { ?a :meets ?b } .";
    let run = Run::after(&Checkpoint::empty(1), rule, &input, &setting);
    assert!(run.joins.new == 150 * 150 && run.joins.exchanges > 100, "{:?}", run.joins);
    assert!(run.closure.partitions[0].segments.len() < 40, "{}", run.closure.partitions[0].segments.len());
}

/// Rows wait only from one barrier to the next, so the barriers must be as many as the rows need.
#[test]
fn no_more_than_a_quota_of_rows_is_shipped_between_two_barriers() {
    const NODES: u64 = 60;
    const TRIPLES: u64 = 3 * NODES * NODES;
    let all_pairs = |name| lines(NODES * NODES, |n| format!(":n{} :{name} :n{}", n / NODES, n % NODES));
    let input = graph(&["a", "b", "c"].map(all_pairs));
    // The head keeps every variable, so no two matches can travel as one.
    let rule = "{ ?x :a ?y . ?y :b ?z . ?z :c ?x } => { ?x :p ?y . ?y :q ?z } .";
    for shape in [ONE_PROCESS, FOUR_PROCESSES] {
        let mut setting = setting(shape);
        // With so little memory nothing is broadcast.
        (setting.tuning.join_cells_min, setting.tuning.memory_bytes) = (1, Some(1 << 20));
        let joins = Run::new(rule, &input, &setting).joins;
        assert_eq!(joins.new, 2 * NODES * NODES);
        // All workers' quotas together are then one row for each triple.
        assert!(joins.rows_shipped > 10 * TRIPLES, "too few rows to tell: {joins:?}");
        assert!(joins.rows_shipped <= joins.exchanges * TRIPLES, "{joins:?}");
    }
}
