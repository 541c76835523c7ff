//! Proofs of what the upper layer concludes.

use std::collections::HashMap;

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_cases, chunk, naive, turtle, turtle_lines};
use tessera_proof::audit::{Audit, AuditTables};
use tessera_proof::{Fact, Proof, Reason, Step, Verdict, explain};
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet, SAME_AS, UpperLayer};

fn fact(line: &str) -> Fact {
    naive::terms(line).map(String::from)
}

#[test]
fn every_fact_of_a_random_upper_layer_has_a_proof() {
    check_cases(Case::random_stratified, 0..400, |case| {
        let (rules, triples, mut rng) =
            (case.rule_set(), case.triples(), fastrand::Rng::with_seed(!case.seed));
        let closure =
            Setting::cramped(2, &mut rng).finish(&rules, &Checkpoint::empty(3), &[vec![chunk(&triples)]])?;
        let lower = RuleSet { upper: UpperLayer::default(), ..rules.clone() };
        let lower = ReferenceClosure::of(&lower, [&chunk(&triples)]).sorted_lines(Form::Expanded);
        let all = case.closure().sorted_lines(Form::Expanded);
        let links = Vec::from_iter(lower.iter().map(|line| fact(line)).filter(|fact| fact[1] == SAME_AS));
        let upper = all.iter().filter(|line| lower.binary_search(line).is_err());
        for goal in rng.choose_multiple(upper, 12).into_iter().map(|line| fact(line)) {
            let Ok(Verdict::Proved(proof)) = explain(&closure.closure(), &rules, &goal) else {
                return Err(format!("{goal:?} has no proof"));
            };
            assert_eq!(proof.steps.last().unwrap().fact, goal);
            assert!(proof.leaves().all(|leaf| triples.contains(leaf)));
            // Where constants are equal, a NOT may be blind to a premise of its own rule.
            let replayed = (0..proof.steps.len()).filter(|_| case.seed % 2 == 0);
            if let Some(step) = replayed.into_iter().find(|&step| !follows(&proof, step, &rules, &links)) {
                return Err(format!("step {step} does not follow:\n{}", proof.to_text(&HashMap::new())));
            }
        }
        Ok(())
    });
}

/// Whether the reference concludes a step of the upper layer by its rule alone, from its premises and the cliques alone.
fn follows(proof: &Proof, step: usize, rules: &RuleSet, links: &[Fact]) -> bool {
    let Step { fact, reason: Reason::Rule { name, premises }, conditions, .. } = &proof.steps[step] else {
        return true;
    };
    assert!(premises.iter().all(|&premise| premise < step));
    let Some((_, rule)) = rules.upper.rules().find(|(_, rule)| rule.name == *name) else { return true };
    // Then the premises are not all that was counted, or would be taken for part of the base graph.
    if conditions.iter().any(|words| words.contains("are shown") || words.contains("base graph")) {
        return true;
    }
    let upper = UpperLayer { data: Vec::new(), strata: vec![vec![rule.clone()]] };
    let given = premises.iter().map(|&premise| &proof.steps[premise].fact).chain(links);
    let alone = RuleSet { rules: Vec::new(), equality: rules.equality, upper };
    let closure = ReferenceClosure::of(&alone, [&chunk(&Vec::from_iter(given.cloned()))]);
    closure.sorted_lines(Form::Expanded).contains(&(fact.join(" ") + " ."))
}

fn proof(rules: &str, data: &str, goal: &str) -> Proof {
    let mut files = RuleFile::resolve("owl-horst").unwrap();
    files.push(RuleFile { name: "a.srl".into(), text: format!("PREFIX : <x:> {rules}") });
    let rules = RuleSet::parse(&files).unwrap();
    let closure =
        Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &[vec![turtle(data)]]).unwrap().closure();
    let verdict = explain(&closure, &rules, &fact(&turtle_lines(goal)[0])).unwrap();
    let Verdict::Proved(proof) = verdict else { panic!("{verdict:?}") };
    proof
}

#[test]
fn a_proof_says_what_is_absent_counted_and_computed() {
    let rules = "RULE { ?s :usable ?d } WHERE { ?s :of ?d NOT { ?d :left ?year FILTER(?year > 2000) } }
        RULE :twice { ?d :has ?m } WHERE { GROUP BY ?d { ?s :usable ?d } [ ?n := COUNT(*) ] SET(?m := 2 * ?n) FILTER(?m < 9) }";
    let text = proof(rules, ":s :of :a . :a = :b . :a :left 1999", ":b :has 2").to_text(&HashMap::new());
    let lines = [
        "<x:b> <x:has> \"2\"^^<http://www.w3.org/2001/XMLSchema#integer> .  # by eq-rep-s",
        "  <x:a> <http://www.w3.org/2002/07/owl#sameAs> <x:b> .  # in batch ?",
        "  <x:a> <x:has> \"2\"^^<http://www.w3.org/2001/XMLSchema#integer> .  # by x:twice",
        "    # counted: ?n = COUNT(*) = 1, over 1 match of ?s <x:usable> <x:a>",
        "    # computed: ?m = 2 * ?n = 2, with ?n = 1",
        "    # tested: ?m < 9, with ?m = 2",
        "    <x:s> <x:usable> <x:a> .  # by a.srl:1",
        "      # absent: <x:a> <x:left> ?year . FILTER(?year > 2000)",
        "      <x:s> <x:of> <x:a> .  # in batch ?",
    ];
    assert_eq!(Vec::from_iter(text.lines()), lines);
}

#[test]
fn of_a_large_group_the_extreme_and_a_few_others_are_shown() {
    let rules = "RULE { :all :max ?m } WHERE { GROUP { ?s :v ?v } [ ?m := MAX(?v) ] }";
    let data = String::from_iter((0..2000).map(|value| format!(":s{value} :v {value} . ")));
    let proof = proof(rules, &data, ":all :max 1999");
    assert_eq!((proof.steps[0].fact[0].as_str(), proof.leaves().count()), ("<x:s1999>", 10));
    assert_eq!(
        proof.steps[10].conditions,
        ["counted: ?m = MAX(?v) = 1999, over 2000 matches (10 are shown) of ?s <x:v> ?v"]
    );
}

#[test]
fn a_long_recursion_through_cycles_has_a_proof() {
    let data =
        String::from_iter((0..150).map(|at| format!(":n{at} :to :n{0} . :n{0} :to :n{at} . ", at + 1)));
    for recursion in ["?x :to ?y . ?y :reaches ?z", "?x :reaches ?y . ?y :reaches ?z"] {
        let rules = format!(
            "RULE {{ ?x :reaches ?z }} WHERE {{ {recursion} }} RULE {{ ?x :reaches ?y }} WHERE {{ ?x :to ?y }}"
        );
        assert!(proof(&rules, &data, ":n0 :reaches :n150").leaves().count() >= 150);
    }
}

/// Where constants are equal, a rule that reads a lower stratum has its premises proved in the middle of another search.
#[test]
fn an_audit_proves_facts_that_a_search_within_a_search_has_settled() {
    let text = "PREFIX : <x:> RULE { ?a :mine :one } WHERE { ?a :of :one NOT { ?a :of :uno } }
        RULE { ?a :reach ?b } WHERE { ?a :to ?b } RULE { ?a :reach ?c } WHERE { ?a :reach ?b . ?b :to ?c }
        RULE { ?a :far ?b } WHERE { ?a :to ?b NOT { ?a :reach ?x FILTER(isBlank(?x)) } }
        RULE { ?a :far ?c } WHERE { ?a :far ?b . ?b :to ?c }";
    let mut files = RuleFile::resolve("equality").unwrap();
    files.push(RuleFile { name: "a.srl".into(), text: text.into() });
    let rules = &RuleSet::parse(&files).unwrap();
    let ring = String::from_iter((0..12).map(|at| format!(":n{at} :to :n{} . ", (at + 1) % 12)));
    let input = [vec![turtle(&format!(":one = :uno . {ring}"))]];
    let closure = &Setting::usual(1).finish(rules, &Checkpoint::empty(3), &input).unwrap().closure();
    for sample in 1..30 {
        fastrand::seed(sample as u64);
        let tables = &AuditTables::new(3, u64::MAX, std::env::temp_dir());
        let audit = Audit { closure, rules, sample: Some(sample), tables, peers: tables };
        (0..3).for_each(|partition| drop(audit.hash_terms(partition).unwrap()));
        let findings = audit.check_partitions(&[0, 1, 2]).unwrap();
        assert_eq!((findings.problems, findings.undecided), (Vec::new(), 0), "a sample of {sample}");
    }
}

#[test]
fn a_node_that_is_made_for_equal_blank_nodes_has_a_proof() {
    let text = "RULE { [] <x:for> ?sample } WHERE { ?sample <x:of> ?donor }";
    let mut files = RuleFile::resolve("equality").unwrap();
    files.push(RuleFile { name: "a.srl".into(), text: text.into() });
    let rules = &RuleSet::parse(&files).unwrap();
    let donor = |n| format!(":s{n} :of _:b{n} . _:b{n} = _:a{n}, _:c{n} . ");
    let input = [vec![turtle(&String::from_iter((0..20).map(donor)))]];
    let closure = &Setting::usual(1).finish(rules, &Checkpoint::empty(3), &input).unwrap().closure();
    let tables = &AuditTables::new(3, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(usize::MAX), tables, peers: tables };
    (0..3).for_each(|partition| drop(audit.hash_terms(partition).unwrap()));
    let findings = audit.check_partitions(&[0, 1, 2]).unwrap();
    assert_eq!((findings.problems, findings.undecided), (Vec::new(), 0));
}

#[test]
fn a_report_says_what_the_order_of_the_rules_has_kept_from_them() {
    let notes_under = |set: &str, rule: &str, data: &str| {
        let text = format!("PREFIX : <x:> {rule}");
        let mut files = RuleFile::resolve(set).unwrap();
        files.push(RuleFile { name: "upper.srl".into(), text });
        let rules = RuleSet::parse(&files).unwrap();
        let input = vec![turtle(&format!("@prefix : <x:> . :a :p :b . {data}"))];
        let closure = Setting::usual(2).finish(&rules, &Checkpoint::empty(3), &[input]).unwrap();
        let notes = tessera_proof::layer_notes(&closure.closure(), &rules).unwrap();
        let unconcluded = notes.unconcluded.iter().map(|it| format!("{} {}", it.rule, it.example[2]));
        Vec::from_iter(unconcluded.chain(notes.equated_constants.iter().map(|pair| pair.join(" "))))
    };
    let notes = |rule, data| notes_under("owl-horst", rule, data);
    let (typing, nothing) = ("RULE { ?x a :A } WHERE { ?x :p ?y NOT { ?x a :C } }", [""; 0]);
    for set in RuleFile::BUILT_IN_SETS {
        assert_eq!(notes_under(set, typing, ""), nothing, "{set}");
    }
    assert_eq!(notes(typing, ":A rdfs:subClassOf :B ."), ["rdfs9 <x:B>"]);
    assert_eq!(notes(typing, ":A rdfs:subClassOf :B . :a a :B ."), nothing);
    assert_eq!(notes(typing, ":A owl:sameAs :C ."), ["<x:C> <x:A>"]);
    // A repeated variable ties two constants of the head, and then two of the pattern.
    let tied = "RULE { ?x a :A } WHERE { ?x :p ?y NOT { ?x :q ?x } } RULE { :c :q :d } WHERE { ?x :p ?y }";
    assert_eq!(notes(tied, ":c owl:sameAs :d ."), ["<x:c> <x:d>"]);
    let tied = "RULE { ?x a :A } WHERE { ?x :p ?y NOT { :c :q :d } } RULE { ?x :q ?x } WHERE { ?x :p ?y }";
    assert_eq!(notes(tied, ":c owl:sameAs :d ."), ["<x:c> <x:d>"]);
    assert_eq!(notes("DATA { :p <http://www.w3.org/2000/01/rdf-schema#range> :R }", ""), ["rdfs3 <x:R>"]);
    assert_eq!(notes("RULE { ?x ?y ?x } WHERE { ?x :p ?y }", ":b rdfs:domain :D ."), ["rdfs2 <x:D>"]);
}

#[test]
fn a_recursion_thousands_of_steps_deep_has_a_proof() {
    let data =
        String::from_iter((0..3000).map(|at| format!(":n{at} :to :n{0} . :n{0} :to :n{at} . ", at + 1)));
    let rules = "RULE { ?y a :Reached } WHERE { ?x a :Reached ; :to ?y }";
    assert_eq!(proof(rules, &format!("{data} :n0 a :Reached"), ":n3000 a :Reached").leaves().count(), 3001);
}

/// The group has more members than one look-up may return.
#[test]
fn a_giant_group_is_counted_in_pages() {
    let rules = "RULE { :all :has ?n } WHERE { GROUP { ?s :v ?v } [ ?n := COUNT(*) ] }";
    let values = Vec::from_iter((0..900).map(|value| value.to_string())).join(", ");
    let data = String::from_iter((0..300).map(|subject| format!(":s{subject} :v {values} . ")));
    let proof = proof(rules, &data, ":all :has 270000");
    assert!(proof.steps[10].conditions[0].contains("over 270000 matches"));
}

#[test]
fn a_head_with_many_blank_nodes_is_audited() {
    let text = format!("RULE {{ ?s <x:list> ({}) }} WHERE {{ ?s <x:p> ?o }}", " ?o".repeat(200));
    let rules = &RuleSet::parse(&[RuleFile { name: "a.srl".into(), text }]).unwrap();
    let input = [vec![turtle(":s :p :o . :t :p :o")]];
    let closure = &Setting::usual(1).finish(rules, &Checkpoint::empty(1), &input).unwrap().closure();
    let tables = &AuditTables::new(1, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(10), tables, peers: tables };
    let findings = audit.hash_terms(0).and_then(|_| audit.check_partitions(&[0])).unwrap();
    assert_eq!((findings.problems, findings.undecided), (Vec::new(), 0));
}
