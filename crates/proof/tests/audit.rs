//! The audit passes right closures, and fails closures that were tampered with.

#[path = "audit/graphs.rs"]
mod graphs;

use std::sync::Arc;

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_cases, check_random_cases, chunk, naive, turtle_lines};
use tessera_proof::audit::{Audit, AuditTables, Findings};
use tessera_query::{Closure, Error, LocalShards, Reply, Request, Shards, View};
use tessera_reference::Form;
use tessera_rules::{Element, Rule, RuleSet, Slot};
use tessera_store::Order;

/// Where nearly every triple follows from every other, proving all of them takes minutes.
fn is_large(case: &Case, rules: &RuleSet) -> bool {
    tessera_reference::ReferenceClosure::of(rules, [&chunk(&case.triples())]).count(Form::Expanded) > 300
}

fn close(case: &Case, rules: &RuleSet) -> Checkpoint {
    let setting = Setting::cramped(1, &mut fastrand::Rng::with_seed(case.seed));
    setting.finish(rules, &Checkpoint::empty(3), &[vec![chunk(&case.triples())]]).unwrap()
}

/// Audits `closure` as that of `case`, with every fact in the sample.
fn audit(case: &Case, rules: &RuleSet, closure: &Closure) -> Findings {
    let memory_bytes = if case.seed.is_multiple_of(8) { 0 } else { u64::MAX };
    let tables = &AuditTables::new(closure.layout().partitions, memory_bytes, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(usize::MAX), tables, peers: tables };
    let (partitions, mut findings) = (closure.all_partitions(), Findings::default());
    partitions.iter().for_each(|&partition| findings.merge(audit.hash_terms(partition).unwrap()));
    partitions.chunks(2).for_each(|partitions| findings.merge(audit.check_partitions(partitions).unwrap()));
    findings.merge(
        audit
            .check_chunk(&chunk(&case.triples()), std::iter::empty(), std::iter::empty(), graphs::no_replay)
            .unwrap(),
    );
    findings.check_sums();
    findings
}

#[test]
fn a_right_closure_passes() {
    check_random_cases(0..300, check_passes);
    check_cases(Case::random_owl, 0..100, check_passes);
    check_cases(Case::random_wide, 0..60, check_passes);
    check_cases(Case::random_with_thing, 0..30, check_passes);
    check_cases(Case::random_data_ranges, 0..20, check_passes);
}

#[test]
fn the_cliques_of_a_partition_may_be_hashed_in_portions() {
    let clique =
        |n: u32| format!(":z{n} = :a{}, _:b{n} ; :p :z{} . _:c{n} = _:d{n} . ", 99 - n, (n + 1) % 40);
    let lines = turtle_lines(&(String::from_iter((0..40).map(clique)) + ":s :p :o"));
    let triples = lines.iter().map(|line| naive::terms(line).map(String::from)).collect();
    let case = Case { seed: 1, rules: vec!["equality".into()], increments: vec![triples] };
    let (rules, closure) = (&case.rule_set(), &close(&case, &case.rule_set()).closure());
    for cliques_max in [1, 2, 7, 1000] {
        let (partitions, mut findings) = (closure.all_partitions(), Findings::default());
        let tables = &AuditTables::new(partitions.len(), u64::MAX, std::env::temp_dir());
        let audit = Audit { closure, rules, sample: None, tables, peers: tables };
        partitions
            .iter()
            .for_each(|&it| findings.merge(audit.hash_terms_in_portions(it, cliques_max).unwrap()));
        findings.merge(audit.check_partitions(&partitions).unwrap());
        assert_eq!(findings.fingerprint, case.closure().fingerprint(), "{cliques_max}");
    }
}

fn check_passes(case: &Case) -> Result<(), String> {
    if is_large(case, &case.rule_set()) {
        return Ok(());
    }
    let findings = audit(case, &case.rule_set(), &close(case, &case.rule_set()).closure());
    assert_eq!((findings.fingerprint, findings.undecided), (case.closure().fingerprint(), 0));
    assert!(findings.leaves.iter().all(|leaf| case.triples().contains(leaf)));
    findings.problems.first().cloned().map_or(Ok(()), Err)
}

#[test]
fn a_closure_fails_exactly_if_a_fact_is_missing_or_extra() {
    check_random_cases(300..900, |case| {
        check_without_one_rule(case, |rules| fastrand::Rng::with_seed(!case.seed).choice(rules))
    });
}

#[test]
fn a_closure_fails_exactly_if_a_rule_that_tests_values_is_missing_or_extra() {
    check_random_cases(0..150, |case| check_without_one_rule(&case.with_value_tests(), <[_]>::last_mut));
}

/// Each rule has hundreds of millions of pairs to refuse.
#[test]
fn rules_that_compare_ranges_are_applied_without_trying_every_pair() {
    const COUNT: usize = 20_000;
    let record = |n| {
        format!(
            ":v{n} :on :c ; :at {n}.5 ; :code '{n}.1' . :g{n} :of :c ; :from {n} ; :to {} ; :prefix '{n}.' .",
            n + 1
        )
    };
    let graph = tessera_conformance::turtle(String::from_iter((0..COUNT).map(record)).trim_end_matches('.'));
    let parse = |bodies: [&str; 2]| {
        let prefixes = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .
            @prefix string: <http://www.w3.org/2000/10/swap/string#> .";
        let text = format!(
            "{prefixes} {{ {} }} => {{ ?v :within ?g }} . {{ {} }} => {{ ?v :in ?g }} .",
            bodies[0], bodies[1]
        );
        RuleSet::parse(&[tessera_rules::RuleFile { name: "ranges".into(), text }]).unwrap()
    };
    let bodies = [
        "?v :on ?c ; :at ?p . ?g :of ?c ; :from ?s ; :to ?e . ?p math:notLessThan ?s ; math:lessThan ?e",
        "?v :code ?c . ?g :prefix ?p . ?c string:startsWith ?p",
    ];
    // The closure lacks one fact of each rule.
    let fewer =
        [format!("{} ; math:notEqualTo 7.5", bodies[0]), format!("{} ; math:notEqualTo '9.1'", bodies[1])];
    let closure =
        Setting::usual(2).finish(&parse([&fewer[0], &fewer[1]]), &Checkpoint::empty(2), &[vec![graph]]);
    let (closure, rules) = (&closure.unwrap().closure(), &parse(bodies));
    let tables = &AuditTables::new(2, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(0), tables, peers: tables };
    (0..2).for_each(|partition| drop(audit.hash_terms(partition).unwrap()));
    let problems = (0..2).flat_map(|partition| audit.check_partitions(&[partition]).unwrap().problems);
    let mut missing = Vec::from_iter(problems.map(|it| it.split_once("missing: ").expect(&it).1.to_owned()));
    missing.sort();
    assert_eq!(missing, ["<x:v7> <x:within> <x:g7>", "<x:v9> <x:in> <x:g9>"]);
}

#[test]
fn a_missing_helper_fact_is_noticed() {
    let text = ":p owl:propertyChainAxiom (:q :r :s) . :b :r :c . :c :s :d";
    let triples = turtle_lines(text).iter().map(|line| naive::terms(line).map(String::from)).collect();
    let case = Case { seed: 1, rules: vec!["owl-rl".into()], increments: vec![triples] };
    let mut less = case.rule_set();
    less.rules.retain(|rule| rule.head[0][1].arguments().is_empty());
    let problems = audit(&case, &case.rule_set(), &close(&case, &less).closure()).problems;
    assert!(
        matches!(&problems[..], [only] if only.starts_with("prp-spo2 gives a fact that is missing")),
        "{problems:?}"
    );
}

#[test]
fn a_missing_tuple_is_noticed_with_equality_or_without() {
    let rules = "@prefix : <x:> . @prefix helper: <urn:tessera:helper:> .
        { ?a :gave ?s ; :in ?study ; :signed ?form } => { ?a (helper:covers ?study ?form) ?s } .
        { ?a (helper:covers ?study ?form) ?s . ?s :part ?p } => { ?a (helper:covers ?study ?form) ?p } .";
    let text = ":a :gave :s ; :in :t ; :signed :f . :s :part :p . :b :gave :r ; :in :t ; :signed :f ; = :a";
    let triples = Vec::from_iter(turtle_lines(text).iter().map(|line| naive::terms(line).map(String::from)));
    for sets in [&[rules][..], &[rules, "equality"]] {
        let rules = sets.iter().map(ToString::to_string).collect();
        let case = Case { seed: 1, rules, increments: vec![triples.clone()] };
        check_passes(&case).unwrap();
        // Without the first there is no tuple, and without the second it lacks an object.
        for position in [0, 1] {
            let mut less = case.rule_set();
            let rule = &mut less.rules[position];
            rule.body.extend(rule.head.clone());
            let problems = audit(&case, &case.rule_set(), &close(&case, &less).closure()).problems;
            assert!(problems.iter().any(|it| it.contains("is missing")), "{sets:?} {position}: {problems:?}");
        }
    }
}

#[test]
fn a_closure_fails_exactly_if_a_rule_on_lists_is_missing_or_extra() {
    check_cases(Case::random_owl, 100..300, |case| {
        // To refute a fact takes trying every way to it, and where lists loop and merge there are very many.
        if case.closure().count(Form::Expanded) > 100 {
            return Ok(());
        }
        check_without_one_rule(case, |rules| {
            let is_last_step = |rule: &&mut Rule| {
                !matches!(rule.head[0][1], Slot::Helper { .. })
                    && rule.body.iter().any(|atom| matches!(atom[1], Slot::Helper { .. }))
            };
            fastrand::Rng::with_seed(!case.seed).choice(Vec::from_iter(rules.iter_mut().filter(is_last_step)))
        })
    });
}

#[test]
fn a_classification_fails_exactly_if_a_rule_is_missing_or_extra() {
    let text = ":A rdfs:subClassOf :B, [ owl:onProperty :p ; owl:someValuesFrom :C ] . \
        :C rdfs:subClassOf [ owl:onProperty :q ; owl:someValuesFrom :D ] . :r owl:propertyChainAxiom (:p :q) . \
        :E owl:equivalentClass [ owl:intersectionOf (:B [ owl:onProperty :r ; owl:someValuesFrom :D ]) ]";
    let triples = turtle_lines(text).iter().map(|line| naive::terms(line).map(String::from)).collect();
    let case = Case { seed: 1, rules: vec!["owl-el".into()], increments: vec![triples] };
    check_passes(&case).unwrap();
    for name in ["el-subclass", "el-edge", "el-intersection"] {
        check_without_one_rule(&case, |rules| rules.iter_mut().find(|rule| rule.name == name)).unwrap();
    }
}

#[test]
fn a_classification_with_equal_classes_and_shared_names_passes() {
    let text = ":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :B ] ; = :F, [ rdfs:subClassOf :G ] . :B a owl:Thing ; :p :C . \
        :C a :D ; = [ a :G ] . :D a owl:Class . :p a owl:TransitiveProperty . \
        :E owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:D :G) ; = :H ] ]";
    let triples = Vec::from_iter(turtle_lines(text).iter().map(|line| naive::terms(line).map(String::from)));
    for sets in [&["owl-el"][..], &["owl-el", "owl-rl"]] {
        let rules = sets.iter().map(ToString::to_string).collect();
        let case = Case { seed: 1, rules, increments: vec![triples.clone()] };
        assert!(!is_large(&case, &case.rule_set()));
        check_passes(&case).unwrap();
    }
}

/// The engine is given one rule more or fewer than the audit is.
fn check_without_one_rule(
    case: &Case,
    choose: impl Fn(&mut [Rule]) -> Option<&mut Rule>,
) -> Result<(), String> {
    let (full, mut less) = (case.rule_set(), case.rule_set());
    let Some(rule) = choose(&mut less.rules) else { return Ok(()) };
    // Now it derives nothing, but still puts its terms into the closure's dictionary.
    rule.body.extend(rule.head.clone());
    if is_large(case, &less) || is_large(case, &full) {
        return Ok(());
    }
    let closures = [&less, &full].map(|rules| close(case, rules).closure());
    let contents = |closure: &Closure| {
        let with_blank_predicates = closure.triples(View::Stored, &[[None; 3]], None).unwrap()[0].len();
        (closure.fingerprint(&closure.all_partitions(), 1).unwrap(), with_blank_predicates)
    };
    let differ = contents(&closures[0]) != contents(&closures[1]);
    for (closure, rules, complaint) in
        [(&closures[0], &full, "is missing"), (&closures[1], &less, "no proof")]
    {
        let problems = audit(case, rules, closure).problems;
        if differ == problems.is_empty() || !problems.iter().all(|problem| problem.contains(complaint)) {
            return Err(format!("the closures differ: {differ}; the audit says {problems:?}"));
        }
    }
    Ok(())
}

#[test]
fn a_right_upper_layer_passes() {
    check_cases(Case::random_stratified, 0..300, check_passes);
    check_cases(Case::random_garbled, 0..300, check_passes);
}

/// The engine's rules lack one rule, or one `NOT` or `FILTER`, or the other way round.
#[test]
fn an_upper_layer_fails_exactly_if_a_fact_is_missing_or_extra() {
    check_cases(Case::random_stratified, 600..1400, |case| {
        let (full, mut less, mut rng) =
            (case.rule_set(), case.rule_set(), fastrand::Rng::with_seed(case.seed));
        let Some(rule) = rng.choice(Vec::from_iter(less.upper.strata.iter_mut().flatten())) else {
            return Ok(());
        };
        match rule.body.iter().position(|element| matches!(element, Element::Not(..) | Element::Filter(_))) {
            Some(condition) => drop(rule.body.remove(condition)),
            None => rule.head.clear(),
        }
        let closures =
            [&less, &full].map(|rules| close(case, rules).sorted_lines(tessera_query::Form::Expanded));
        for (given, audited) in
            [(&less, &full), (&full, &less)].into_iter().filter(|_| !is_large(case, &less))
        {
            let problems = audit(case, audited, &close(case, given).closure()).problems;
            if (closures[0] == closures[1]) != problems.is_empty() {
                return Err(format!("the audit says {problems:?}"));
            }
        }
        Ok(())
    });
}

#[test]
fn a_fact_that_outlives_what_negates_it_is_found_without_a_sample() {
    let rules = |condition| format!("RULE {{ ?x <x:ok> 1 }} WHERE {{ ?x <x:donor> ?d {condition} }}");
    let text =
        String::from_iter((0..3000).map(|sample| format!(":s{sample} :donor :d{sample} . "))) + ":d7 :left 1";
    let triples = turtle_lines(&text).iter().map(|line| naive::terms(line).map(String::from)).collect();
    let right = Case { seed: 1, rules: vec![rules("NOT { ?d <x:left> ?when }")], increments: vec![triples] };
    let wrong = Case { rules: vec![rules("")], ..right.clone() };
    let (closure, tables) =
        (&close(&wrong, &wrong.rule_set()).closure(), &AuditTables::new(3, u64::MAX, std::env::temp_dir()));
    let audit = Audit { closure, rules: &right.rule_set(), sample: Some(0), tables, peers: tables };
    (0..3).for_each(|partition| drop(audit.hash_terms(partition).unwrap()));
    let problems = audit.check_partitions(&[0, 1, 2]).unwrap().problems;
    assert!(
        matches!(&problems[..], [only] if only.starts_with("no rule gives a fact: <x:s7> <x:ok>")),
        "{problems:?}"
    );
}

#[test]
fn other_faults_are_named() {
    let triple = |text: &str| [0, 1, 2].map(|term| text.split(' ').nth(term).unwrap().to_owned());
    let same = triple("<x:a> <http://www.w3.org/2002/07/owl#sameAs> <x:b>");
    let rules = tessera_rules::RuleFile::resolve("equality").unwrap().remove(0).text;
    let case = |triples: &[&[String; 3]]| Case {
        seed: 0,
        rules: vec![rules.clone()],
        increments: vec![triples.iter().copied().cloned().collect()],
    };
    let (said, implied) = (triple("<x:a> <x:p> <x:c>"), triple("<x:b> <x:p> <x:c>"));
    let whole = case(&[&same, &said]);
    let right = close(&whole, &whole.rule_set());
    let shards = LocalShards { layout: right.header.layout.clone(), partitions: right.partitions.clone() };
    let cases = [
        (&whole, close(&case(&[&same]), &whole.rule_set()).closure(), "an asserted triple is missing"),
        (&case(&[&same, &said, &implied]), right.closure(), "an asserted triple is not marked so"),
        (&whole, close(&whole, &RuleSet::default()).closure(), "equality has not been carried through"),
        (&whole, right.closure().through(Arc::new(LosingOneOrder(shards))), "the triples filed by object"),
    ];
    for (audited, closure, complaint) in cases {
        let problems = audit(audited, &whole.rule_set(), &closure).problems;
        assert!(
            problems.first().is_some_and(|first| first.starts_with(complaint)),
            "{complaint}: {problems:?}"
        );
    }
}

struct LosingOneOrder(LocalShards);

impl Shards for LosingOneOrder {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        match requests[..] {
            [(_, Request::Scan(Order::ByObject, span))] => Ok(vec![Reply::Scan(Vec::new(), span)]),
            _ => self.0.ask(requests),
        }
    }
}
