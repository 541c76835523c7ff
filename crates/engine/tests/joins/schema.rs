//! Atoms that say which predicates a rule is about, and yet are as large as the data.

use tessera_rdf::{Action, ChunkBuilder};

use super::*;

#[test]
fn a_night_of_one_triple_does_not_read_all_that_gives_a_rule_its_predicates() {
    const COUNT: u64 = 20_000;
    let rules = "{ ?a :about ?s ; :property ?p . ?s ?p ?o } => { ?a :value ?o } .
        { ?a :about ?s ; :field ?f ; :stores ?o } => { ?s ?f ?o } .";
    let record =
        |n| format!(":a{n} :about :s{n} ; :property :p{0} ; :field :f{1} . :s{n} :p{0} {n}", n % 3, n % 500);
    let rebuild = Run::new(rules, &graph(&[lines(COUNT, record)]), &setting(ONE_PROCESS));
    assert_eq!(rebuild.joins.new, COUNT);
    for triple in [":s0 :p0 :new", ":a0 :about :s3", ":a1 :property :about . :s1 :about :it", ":a0 :stores 1"]
    {
        let night = Run::after(&rebuild.closure, rules, &turtle(triple), &setting(ONE_PROCESS));
        assert_eq!(night.joins.new, 1, "{triple}");
        assert!(100 * night.total.work < rebuild.total.work, "{triple}: {:?}", night.total);
    }
    for triple in [":s0 :p0 0", ":a0 :property :p0"] {
        let mut patch = ChunkBuilder::default();
        turtle(triple).iter().for_each(|triple| patch.push(Action::Delete, None, triple));
        let night = Run::after(&rebuild.closure, rules, &patch.finish(), &setting(ONE_PROCESS)).total;
        assert!(night.retired > 0 && 100 * night.work < rebuild.total.work, "without {triple}: {night:?}");
    }
}

#[test]
fn restrictions_that_fit_no_table_cost_only_the_triples_of_their_properties() {
    const COUNT: u64 = 20_000;
    let rule = "{ ?v :some ?w ; :on ?p . ?u ?p ?x . ?x a ?w } => { ?u a ?v } .";
    let mut setting = setting(ONE_PROCESS);
    setting.tuning.schema_triples_min = 0;
    let restrictions = lines(2000, |n| format!(":r{n} :some :C{n} ; :on :p{}", n % 2));
    let links = |property: &str, count| lines(count, |n| format!(":u{n} {property} :x{n}"));
    let types = lines(COUNT, |n| format!(":x{n} a :C{}, :Thing", n % 2000));
    let first =
        Run::new(rule, &graph(&[restrictions, types, links(":other", COUNT), links(":p0", 100)]), &setting);
    assert_eq!(first.joins.new, 50);
    assert!(first.joins.work < COUNT / 2, "{:?}", first.joins);

    let night = Run::after(&first.closure, rule, &turtle(":u :p1 :x1"), &setting);
    assert!(night.joins.new == 1 && night.total.work < COUNT / 10, "{:?}", night.total);
    let night = Run::after(&first.closure, rule, &turtle(":r :some :Thing ; :on :other"), &setting);
    assert_eq!(night.joins.new, COUNT);
}

#[test]
fn a_schema_that_came_before_its_data_is_a_table_once_the_data_has_come() {
    let (rule, mut setting) = ("{ ?p :domain ?c . ?x ?p ?y } => { ?x a ?c } .", setting(ONE_PROCESS));
    (setting.tuning.schema_triples_min, setting.tuning.describe_plans) = (4, true);
    let uses_table = |run: &Run| run.joins.plans.iter().any(|plan| plan.contains("table"));
    let schema =
        Run::new(rule, &graph(&[lines(10, |n| format!(":p{n} :domain :C{n} . :old :p{n} 0"))]), &setting);
    let data = graph(&[lines(2000, |n| format!(":s{n} :p{} 0", n % 10))]);
    let data = Run::after(&schema.closure, rule, &data, &setting);
    assert_eq!([&schema, &data].map(|run| (run.joins.new, uses_table(run))), [(10, false), (2000, true)]);
}
