//! `owl-rl`, `owl-rl-restrictions` and `consistency`: closures worked out by hand, and random ones against the oracle.

#[path = "owl_rl/ignored.rs"]
mod ignored;
#[path = "owl_rl/thing.rs"]
mod thing;

use std::io::Write;
use std::ops::Range;
use std::process::{Command, Stdio};

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, agreed_closure, check_cases, chunk, compare, naive, turtle, turtle_lines};
use tessera_reference::{Form, Reasoner, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet};
use tessera_store::{Order, Span};
use tessera_testkit::{python, shared};

/// (asserted, derived by the files that `owl-rl` has beyond `owl-horst`)
#[rustfmt::skip]
const OWL_RL: [(&str, &str); 42] = [
    (":R owl:someValuesFrom owl:Thing ; owl:onProperty :p . :x :p 1", ":x a :R"),
    (":R owl:someValuesFrom rdfs:Literal ; owl:onProperty :p . :S owl:someValuesFrom :Any ; owl:onProperty :p . \
      rdfs:Literal rdfs:subClassOf :Any . :x :p 'a'^^:unknown . :y :p :z", ":x a :R, :S"),
    (":R owl:someValuesFrom xsd:integer ; owl:onProperty :p . :S owl:someValuesFrom [ owl:unionOf (xsd:boolean xsd:string) ] ; owl:onProperty :p . \
      :x :p 1.0 . :y :p '1' . :z :p 1.5, 'one'^^xsd:integer", ":x a :R . :y a :S"),
    (":R owl:maxCardinality 1 ; owl:onProperty :p . :u a :R ; :p :x, :y, 'text' . :v :p :x, :z", ":x = :y . :y = :x"),
    (":R owl:maxCardinality 01 ; owl:onProperty :p . :u a :R ; :p :x, :y", ""),
    (":R owl:maxQualifiedCardinality '1'^^xsd:int ; owl:onProperty :p ; owl:onClass :C . :u a :R ; :p :x, :y, :z . \
      :x a :C . :y a :C", ":x = :y . :y = :x"),
    (":R owl:maxQualifiedCardinality '1'^^xsd:nonNegativeInteger ; owl:onProperty :p ; owl:onClass owl:Thing . \
      :u a :R ; :p :x, :y, 'text'", ":x = :y . :y = :x"),
    (":p rdfs:domain :C . :C rdfs:subClassOf :D . :q rdfs:subPropertyOf :p", ":p rdfs:domain :D . :q rdfs:domain :C, :D"),
    (":p rdfs:range :C . :C rdfs:subClassOf :D . :q rdfs:subPropertyOf :p", ":p rdfs:range :D . :q rdfs:range :C, :D"),

    (":C owl:unionOf (:A :B)", ":A rdfs:subClassOf :C . :B rdfs:subClassOf :C"),
    (":C owl:oneOf (:x 'text' :y)", ":x a :C . :y a :C"),
    (":C owl:oneOf () . :D owl:oneOf :l . :l rdf:first :x ; rdf:rest :l", ""),
    (":C owl:intersectionOf (:A) . :x a :A", ":C rdfs:subClassOf :A . :x a :C"),
    (":C owl:intersectionOf (:A :B) . :x a :A, :B . :y a :A . :z a :B", ":C rdfs:subClassOf :A, :B . :x a :C"),
    (":C owl:intersectionOf (:A :B :D :E) . :x a :A, :B, :D, :E . :y a :A, :D, :E . :z a :B, :D, :E",
        ":C rdfs:subClassOf :A, :B, :D, :E . :x a :C"),
    (":C owl:intersectionOf :l . :l rdf:first :A, :B ; rdf:rest (:D), [ rdf:first :E ] . :x a :B, :D . :y a :A, :E",
        ":C rdfs:subClassOf :A, :B, :D . :x a :C"),
    (":p owl:propertyChainAxiom (:q) . :x :q 1", ":x :p 1"),
    (":p owl:propertyChainAxiom (:q :r) . :x :q :y . :y :r :z . :z :q :x", ":x :p :z"),
    (":p owl:propertyChainAxiom (:q :r :s :t) . :a :q :b . :b :r :c . :c :s :d . :d :t 1 . :e :q :c", ":a :p 1"),
    (":p owl:propertyChainAxiom :l . :l rdf:first :q ; rdf:rest :l, (:r) . :a :q :b . :b :q :c . :c :q :d . :d :r :e",
        ":a :p :e . :b :p :e . :c :p :e"),
    (":C owl:hasKey (:p) . :x a :C ; :p 1 . :y a :C ; :p 1 . :z :p 1", ":x = :y . :y = :x"),
    (":C owl:hasKey (:p :q) . :x a :C ; :p 1 ; :q 2 . :y a :C ; :p 1 ; :q 2, 3 . :z a :C ; :p 1 ; :q 4", ":x = :y . :y = :x"),
    (":C owl:hasKey (:p :q :r) . :x a :C ; :p 1 ; :q 2 ; :r 3 . :y a :C ; :p 1 ; :q 2 ; :r 3 . :z a :C ; :p 1 ; :q 0 ; :r 3",
        ":x = :y . :y = :x"),
    (":C owl:hasKey (:o :p :q :r :s) . :x a :C ; :o 0 ; :p 1 ; :q 2 ; :r 3 ; :s 4 . :y a :C ; :o 0 ; :p 1 ; :q 2 ; :r 3 ; :s 4 . \
      :z a :C ; :o 0 ; :p 0 ; :q 2 ; :r 3 ; :s 4", ":x = :y . :y = :x"),
    (":C owl:hasKey (:p :q :r :s) . :x a :C ; :p 1 ; :q 2 ; :r 3 ; :s 4 . :y a :C ; :p 1 ; :q 2 ; :r 3 ; :s 4 . \
      :z a :C ; :p 1 ; :q 0 ; :r 3 ; :s 4", ":x = :y . :y = :x"),
    (":C owl:hasKey (:a :b :c :d :e :f) . :x a :C ; :a 1 ; :b 2 ; :c 3 ; :d 4 ; :e 5 ; :f 6 . :y a :C ; :a 1 ; :b 2 ; :c 3 ; :d 4 ; :e 5 ; :f 6 . \
      :z a :C ; :a 1 ; :b 2 ; :c 3 ; :d 4 ; :e 5 ; :f 0", ":x = :y . :y = :x"),
    (":C owl:hasKey (:a :b :c :d :e :f :g :h) . :x a :C ; :a 1 ; :b 2 ; :c 3 ; :d 4 ; :e 5 ; :f 6 ; :g 7 ; :h 8 . \
      :y a :C ; :a 1 ; :b 2 ; :c 3 ; :d 4 ; :e 5 ; :f 6 ; :g 7 ; :h 8 . :z a :C ; :a 1 ; :b 0 ; :c 3 ; :d 4 ; :e 5 ; :f 6 ; :g 7 ; :h 8",
        ":x = :y . :y = :x"),

    (":x owl:differentFrom :x, :y", ":x t:violates t:eq-diff1"),
    ("[] a owl:AllDifferent ; owl:members (:x :y :x)", ":x t:violates t:eq-diff2"),
    ("[] a owl:AllDifferent ; owl:distinctMembers (:x :y :y)", ":y t:violates t:eq-diff2"),
    ("[] a owl:AllDifferent ; owl:members [ rdf:first :x ; rdf:rest (:y), (:y) ]", ""),
    ("[] a owl:AllDifferent ; owl:members :l . :l rdf:first :x ; rdf:rest :l, (:y)", ":x t:violates t:eq-diff2"),
    (":p a owl:IrreflexiveProperty . :x :p :x . :y :p :x", ":x t:violates t:prp-irp"),
    (":p a owl:AsymmetricProperty . :x :p :y, :z . :y :p :x", ":x t:violates t:prp-asyp . :y t:violates t:prp-asyp"),
    (":p owl:propertyDisjointWith :q . :x :p 1 ; :q 1 . :y :p 1 ; :q 2", ":x t:violates t:prp-pdw"),
    ("[] a owl:AllDisjointProperties ; owl:members (:p :q :r) . :x :p 1 ; :r 1 . :y :p 1 ; :q 2", ":x t:violates t:prp-adp"),
    ("[] owl:sourceIndividual :x ; owl:assertionProperty :p ; owl:targetIndividual :y . :x :p :y . \
      [] owl:sourceIndividual :z ; owl:assertionProperty :p ; owl:targetValue 1 . :z :p 1",
        ":x t:violates t:prp-npa . :z t:violates t:prp-npa"),
    (":x a owl:Nothing", ":x t:violates t:cls-nothing2"),
    (":C owl:complementOf :D ; owl:disjointWith :E . :x a :C, :D . :y a :C, :E",
        ":x t:violates t:cls-com . :y t:violates t:cax-dw"),
    (":R owl:maxCardinality 0 ; owl:onProperty :p . :x a :R ; :p 1 . :y a :R", ":x t:violates t:cls-maxc1"),
    (":R owl:maxQualifiedCardinality '0'^^xsd:int ; owl:onProperty :p ; owl:onClass :C . :x a :R ; :p :y . :y a :C, :R ; :p :x",
        ":x t:violates t:cls-maxqc1"),
    (":R owl:maxQualifiedCardinality '0'^^xsd:nonNegativeInteger ; owl:onProperty :p ; owl:onClass owl:Thing . :x a :R ; :p 1",
        ":x t:violates t:cls-maxqc2"),
];

/// (asserted, derived by `owl-rl-restrictions`, but that `:V` and `:U` are subclasses of themselves)
#[rustfmt::skip]
const RESTRICTIONS: [(&str, &str); 7] = [
    (":V owl:hasValue 1 ; owl:onProperty :p . :U owl:hasValue 1 ; owl:onProperty :q", ":V rdfs:subClassOf :U"),
    (":V owl:someValuesFrom :C ; owl:onProperty :p . :U owl:someValuesFrom :C ; owl:onProperty :q", ":V rdfs:subClassOf :U"),
    (":V owl:allValuesFrom :C ; owl:onProperty :p . :U owl:allValuesFrom :C ; owl:onProperty :q", ":U rdfs:subClassOf :V"),
    (":V owl:someValuesFrom :C ; owl:onProperty :p . :U owl:someValuesFrom :D ; owl:onProperty :p", ":V rdfs:subClassOf :U"),
    (":V owl:allValuesFrom :C ; owl:onProperty :p . :U owl:allValuesFrom :D ; owl:onProperty :p", ":V rdfs:subClassOf :U"),
    (":V owl:someValuesFrom :C ; owl:onProperty :p . :U owl:someValuesFrom owl:Thing ; owl:onProperty :p", ":V rdfs:subClassOf :U"),
    (":V owl:allValuesFrom :C ; owl:onProperty :p . :U owl:allValuesFrom owl:Thing ; owl:onProperty :p", ":V rdfs:subClassOf :U"),
];

/// What is asserted, and what is derived.
type Row = (String, String);

/// The files to test, each group with its rows.
fn suites() -> [(Vec<RuleFile>, Vec<Row>); 2] {
    let [horst, mut files, restrictions] =
        ["owl-horst", "owl-rl", "owl-rl-restrictions"].map(|set| RuleFile::resolve(set).unwrap());
    files.retain(|file| !horst.contains(file));
    let rows = OWL_RL
        .into_iter()
        .chain(thing::ROWS)
        .map(|(asserted, derived)| (asserted.to_owned(), derived.to_owned()));
    let compared = RESTRICTIONS.map(|(asserted, derived)| {
        let asserted = format!("{asserted} . :p rdfs:subPropertyOf :q . :C rdfs:subClassOf :D");
        (asserted, format!("{derived} . :V rdfs:subClassOf :V . :U rdfs:subClassOf :U"))
    });
    [(files, rows.chain([7, 18].map(disjoint_classes)).collect()), (restrictions, compared.into())]
}

/// A list of disjoint classes, with an individual in each one of them and in each two.
fn disjoint_classes(count: usize) -> Row {
    let members = String::from_iter((0..count).map(|class| format!(":C{class} ")));
    let (mut asserted, mut derived) =
        (format!("[] a owl:AllDisjointClasses ; owl:members ({members})"), String::new());
    for (one, other) in (0..count).flat_map(|one| (one..count).map(move |other| (one, other))) {
        asserted += &format!(" . :x{one}-{other} a :C{one}, :C{other}");
        if one != other {
            derived += &format!(":x{one}-{other} t:violates t:cax-adc . ");
        }
    }
    (asserted, derived)
}

/// What a `closure` has beyond what was asserted. The rows derive nothing about blank nodes, whose labels vary.
fn added(mut closure: Vec<String>, asserted: &str) -> Vec<String> {
    let asserted = turtle_lines(asserted);
    closure.retain(|line| !line.contains("_:") && !asserted.contains(line));
    closure
}

#[test]
fn the_closure_adds_exactly_the_implied_triples() {
    for (files, rows) in suites() {
        for (asserted, derived) in rows {
            let (triples, mut reasoner) = (turtle(&asserted), Reasoner::for_files(&files).unwrap());
            let closure = agreed_closure(&RuleSet::parse(&files).unwrap(), &triples);
            reasoner.load(&triples);
            assert_eq!(reasoner.close(|_| ()).unwrap().sorted_lines(Form::Expanded), closure, "{asserted}");
            assert_eq!(added(closure, &asserted), turtle_lines(&derived), "{asserted}");
        }
    }
}

#[test]
fn without_any_one_rule_some_row_fails() {
    for (files, rows) in suites() {
        let all = RuleSet::parse(&files).unwrap();
        // What is listed as ignored is tested with the reports.
        for position in (0..all.rules.len()).filter(|&it| !all.rules[it].name.ends_with("ignored")) {
            let mut rules = all.clone();
            let removed = rules.rules.remove(position);
            let fails = |(asserted, derived): &Row| {
                let closure = ReferenceClosure::of(&rules, [&turtle(asserted)]).sorted_lines(Form::Expanded);
                added(closure, asserted) != turtle_lines(derived)
            };
            assert!(rows.iter().any(fails), "{removed:?}");
        }
    }
}

#[test]
fn a_long_list_of_different_things_costs_far_fewer_helper_facts_than_it_has_pairs() {
    let members = String::from_iter((0..1100).map(|member| format!(":x{member} ")));
    let triples = turtle(&format!("[] a owl:AllDifferent ; owl:members ({members}) . :x7 = :x1090"));
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(1), &[vec![triples]]).unwrap();
    let mut violations = closure.sorted_lines(tessera_query::Form::Expanded);
    violations.retain(|line| line.contains("violates"));
    assert_eq!(violations, turtle_lines(":x7 t:violates t:eq-diff2 . :x1090 t:violates t:eq-diff2"));
    let entries = closure.partitions[0].reader(Order::BySubject).count(Span::ALL);
    assert!(entries < 1100 * 35, "{entries}");
}

#[test]
fn a_key_of_three_properties_does_not_cost_a_step_for_each_pair_that_agrees_on_two() {
    const DONORS: u64 = 1000;
    let donor = |n| format!(" . :d{n} a :Donor ; :number {n} ; :country {} ; :sex {}", n % 3, n % 2);
    let donors = String::from_iter((0..DONORS).map(donor));
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    for key in [":number :country :sex", ":sex :country :number"] {
        let triples = turtle(&format!(":Donor owl:hasKey ({key}) {donors}"));
        let rounds = Setting::usual(1).run(&rules, &Checkpoint::empty(1), &[vec![triples]]).unwrap();
        let work = rounds.iter().flat_map(|round| round.statistics.rules.values()).map(|rule| rule.work);
        assert!(work.sum::<u64>() < 100 * DONORS, "{key}");
    }
}

/// Where cells are at both even and odd places, the links between them may be many. Their levels must not mix.
#[test]
fn a_list_that_loops_costs_no_more_than_the_cube_of_its_length() {
    let cells = String::from_iter(
        (0..41).map(|cell| format!(":c{cell} rdf:first :x{cell} ; rdf:rest :c{} . ", (cell + 1) % 41)),
    );
    let triples = turtle(&format!("{cells} :c40 rdf:rest () . [] a owl:AllDifferent ; owl:members :c0"));
    let rules = RuleSet::parse(&RuleFile::resolve("consistency").unwrap()).unwrap();
    let rounds = Setting::usual(1).run(&rules, &Checkpoint::empty(1), &[vec![triples]]).unwrap();
    let derived: u64 = rounds.iter().map(|round| round.statistics.derived).sum();
    assert!(derived < 10 * 41_u64.pow(3), "{derived}");
}

/// The files on lists against the reference reasoner's own code. `engine.rs` holds the engine against that too.
#[test]
fn the_helper_relations_give_what_walking_the_lists_does() {
    check_cases(Case::random_owl, 0..1000, |case| {
        let as_written = ReferenceClosure::of(&case.rule_set(), [&chunk(&case.triples())]);
        compare(
            "as written",
            &case.closure().sorted_lines(Form::Canonical),
            &as_written.sorted_lines(Form::Canonical),
        )
    });
}

#[test]
fn the_reference_equals_the_oracle() {
    check_against_the_oracle(0..200);
}

#[test]
#[ignore = "takes a minute"]
fn thousands_more() {
    check_against_the_oracle(50_000..53_000);
}

/// Reads cases that are each a line of rule sets, triples and an empty line, and writes their closures likewise.
const ORACLE: &str = "
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, sys.argv[1])
import oracle
for case in sys.stdin.read().split('\\n\\n'):
    sets, *lines = case.split('\\n')
    facts = oracle.close([tuple(line[:-2].split(' ', 2)) for line in lines], sets.split())
    print(*sorted(' '.join(fact) + ' .' for fact in facts), 'end', sep='\\n')
";

fn check_against_the_oracle(seeds: Range<u64>) {
    let Some((python, tools)) = python().zip(shared("tools")) else { return };
    // The oracle is cubic in cliques.
    let cases = seeds
        .step_by(tessera_conformance::seed_step() as usize)
        .map(Case::random_owl)
        .map(|case| (case.closure(), case));
    let cases = Vec::from_iter(cases.filter(|(closure, _)| closure.count(Form::Expanded) < 5000));
    let text = |(_, case): &(_, Case)| {
        let triples = case.triples();
        let lines = naive::lines(triples.iter().map(|triple| triple.each_ref().map(String::as_str)));
        [vec![case.rules.join(" ")], lines].concat().join("\n")
    };
    let mut oracle = Command::new(python);
    let mut oracle =
        oracle.args(["-c", ORACLE]).arg(tools).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    oracle
        .stdin
        .take()
        .unwrap()
        .write_all(Vec::from_iter(cases.iter().map(text)).join("\n\n").as_bytes())
        .unwrap();
    let output = String::from_utf8(oracle.wait_with_output().unwrap().stdout).unwrap();
    let answers = Vec::from_iter(output.split_terminator("end\n"));
    assert_eq!(answers.len(), cases.len());
    for ((closure, case), answer) in cases.iter().zip(answers) {
        let expected = Vec::from_iter(answer.lines().map(String::from));
        let outcome = compare("the reference", &expected, &closure.sorted_lines(Form::Expanded));
        outcome.unwrap_or_else(|difference| panic!("seed {}\n{case}\n{difference}", case.seed));
    }
}
