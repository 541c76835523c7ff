//! What the upper layer means where the W3C is silent: with equality, with a lower layer, and at the edges of numbers.

use tessera_conformance::{
    agreed_closure,
    engine::{Checkpoint, Setting},
    turtle, turtle_lines,
};
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet, UpperLayer};

/// A name, the rules, the data, and what the rules add to its closure under `owl-horst`.
const CASES: &[[&str; 4]] = &[
    [
        "a count counts things, and is spelled with every name",
        "RULE { ?d :n ?n } WHERE { GROUP BY ?d { ?s :of ?d } [ ?n := COUNT(*) ] }",
        ":s1 :of :a . :s2 :of :b . :s3 :of :b . :a = :b . :s1 = :s2",
        ":a :n 2 . :b :n 2",
    ],
    [
        "NOT sees what the lower layer derives",
        "RULE { ?x :ok true } WHERE { ?x a :Donor NOT { ?x a :Withdrawn } }",
        ":a a :Donor . :b a :Donor . :c :left 1 . :left rdfs:domain :Withdrawn . :c = :b",
        ":a :ok true",
    ],
    [
        "the lower layer does not read the upper",
        "RULE { ?x a :B } WHERE { ?x a :A }",
        ":x a :A . :B rdfs:subClassOf :C",
        ":x a :B",
    ],
    [
        "case makes no difference in a language tag",
        "RULE { ?x :direct 1 } WHERE { ?x :label ?l FILTER(LANG(?l) = 'en-GB') }
         RULE { ?x :set 1 } WHERE { ?x :label ?l SET(?t := LANG(?l)) FILTER(?t IN ('en-GB') && ?t = 'en-gb') }
         RULE { ?x :wanted 1 } WHERE { ?x :label ?l . :c :wants ?t FILTER(LANG(?l) = ?t) }",
        ":a :label 'tumour'@en-GB . :b :label 'tumor'@en-US . :c :wants 'en-GB'",
        ":a :direct 1 ; :set 1 ; :wanted 1",
    ],
    [
        "STR is the text of the canonical member",
        "RULE { :all :name ?t } WHERE { ?x :p 1 SET(?t := STR(?x)) }",
        ":z :p 1 . :z = :b",
        ":all :name 'x:b'",
    ],
    [
        "named and computed IRIs stand for their canonical members",
        "RULE { :r :named 1 } WHERE { ?x :p 1 FILTER(?x = :z) }
         RULE { :r :set ?v } WHERE { SET(?x := IRI('x:z')) ?x :p ?v }
         RULE { :r :inner ?t } WHERE { SET(?t := STR(IRI('x:z'))) }
         RULE { :r :spared 1 } WHERE { FILTER(true || isIRI(IRI('no iri'))) }
         RULE { :r :failed 1 } WHERE { FILTER(!isIRI(IRI('no iri'))) }",
        ":b :p 1 . :z = :b",
        ":r :named 1 ; :set 1 ; :inner 'x:b' ; :spared 1",
    ],
    [
        "a conclusion that would equate or be no triple is dropped before any rule sees it",
        "RULE { :a ?p :b . ?p :q 1 } WHERE GROUND { :list :has ?p }
         RULE { :a :alias :c } WHERE {}
         RULE { :r :saw ?p } WHERE { :a ?p :b }",
        ":list :has owl:sameAs, 'text', :p . :alias = owl:sameAs",
        ":a :p :b . :r :saw :p . :p :q 1 . owl:sameAs :q 1 . :alias :q 1",
    ],
    [
        "strata go by the rules as written",
        "RULE { ?x :p 1 } WHERE { ?x a :A } RULE { ?x :r 1 } WHERE { ?x a :A NOT { ?x :q 1 } }
         RULE { ?x :s 1 } WHERE { ?x :q 1 }",
        ":x a :A . :p = :q",
        ":x :p 1 ; :q 1 ; :r 1 ; :s 1",
    ],
    [
        "GROUND reads neither DATA nor conclusions",
        "DATA { :b :age 7 } RULE { ?x :age 0 } WHERE { ?x a :A NOT GROUND { ?x :age ?any } }",
        ":a a :A ; :age 5 . :b a :A",
        ":b :age 0, 7",
    ],
    [
        "a key may be used by a filter alone",
        "RULE { ?x :rank ?n } WHERE { ?x :v ?a GROUP BY ?a { ?y :v ?b FILTER(?b <= ?a) } [ ?n := COUNT(*) ] }",
        ":a :v 5 . :b :v 7 . :c :v 7",
        ":a :rank 1 . :b :rank 3 . :c :rank 3",
    ],
    [
        "blank nodes and the steps of a path are counted",
        "RULE { ?x :n ?n } WHERE { GROUP BY ?x { ?x :p/^:q [] } [ ?n := COUNT(*) ] }",
        ":a :p :m, :n . :b :q :m, :n . :c :q :m",
        ":a :n 3",
    ],
    [
        "a sum is rounded once, and does not overflow",
        "RULE { ?x :sum ?s } WHERE { GROUP BY ?x { ?x :v ?v } [ ?s := SUM(?v) ] }",
        ":a :v 1e30, 1e0, -1e30 . :b :v 9223372036854775807, 1 . :c :v 9223372036854775807, 1, -2",
        ":a :sum '1.0E0'^^xsd:double . :b :sum 9223372036854775808 . :c :sum 9223372036854775806",
    ],
    [
        "of equal extremes the first by text is taken, and a blank node is an error",
        "RULE { ?x :max ?m } WHERE { GROUP BY ?x { ?x :v ?v } [ ?m := MAX(?v) ] }",
        ":a :v 1, 2, 02, 2.0 . :b :v 1, []",
        ":a :max 02",
    ],
];

#[test]
fn the_rules_add_exactly_these_facts() {
    for [case, rules, data, added] in CASES {
        let mut files = RuleFile::resolve("owl-horst").unwrap();
        files.push(RuleFile { name: "case.srl".into(), text: format!("PREFIX : <x:> {rules}") });
        let (rules, data) = (RuleSet::parse(&files).unwrap(), turtle(data));
        let lower = RuleSet { upper: UpperLayer::default(), ..rules.clone() };
        let mut expected = ReferenceClosure::of(&lower, [&data]).sorted_lines(Form::Expanded);
        expected.extend(turtle_lines(added));
        expected.sort_unstable();
        assert_eq!(agreed_closure(&rules, &data), expected, "{case}");
    }
}

#[test]
fn a_value_of_over_16_mib_fails_the_run() {
    let run = |rest: &str| {
        let long = "?s :t ?t SET(?k := REPLACE(REPLACE(?t, '.', ?t), '.', ?t))";
        let text = format!("PREFIX : <x:> RULE {{ ?s :fits 1 }} WHERE {{ {long} {rest} }}");
        let rules = RuleSet::parse(&[RuleFile { name: "case.srl".into(), text }]).unwrap();
        let input = [vec![turtle(":a :t 'twenty letters long.'")]];
        Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &input).map(drop)
    };
    run("FILTER(STRLEN(?k) = 8000)").unwrap();
    for too_long in [
        "FILTER(REPLACE(?k, '.', ?k) != '')",
        "SET(?l := REPLACE(?k, '.{4}', ?k)) SET(?m := CONCAT(?l, ?l))",
        // A quote takes two bytes when it is written.
        "SET(?q := REPLACE(?k, '.', '\"')) SET(?m := REPLACE(?k, '.{4}', ?q))",
    ] {
        let error = run(too_long).unwrap_err().to_string();
        assert!(error.contains("over 16 MiB"), "{too_long}: {error}");
    }
}

#[test]
fn a_number_that_is_too_long_to_compute_with_fails_the_run() {
    for body in [
        "GROUP { ?s :n ?n } [ ?total := SUM(?n) ]",
        "?s :n ?n SET(?total := ?n + 1)",
        "?s :n ?total FILTER(?total * 2 > 0)",
        "?s :n ?total NOT { ?s :n ?n FILTER(?n * 2 > 10) }",
    ] {
        let text = format!("PREFIX : <x:> RULE {{ :all :total ?total }} WHERE {{ {body} }}");
        let rules = RuleSet::parse(&[RuleFile { name: "case.srl".into(), text }]).unwrap();
        let run = |digits| {
            let input = [vec![turtle(&format!(":a :n 5 . :b :n {} .", "8".repeat(digits)))]];
            Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &input).map(drop)
        };
        run(1000).unwrap();
        let error = run(1200).expect_err(body).to_string();
        assert!(error.contains("1100 digits"), "{body}: {error}");
    }
}

#[test]
fn a_long_number_that_the_body_does_not_match_fails_no_order_of_joins() {
    let long = "9".repeat(1200);
    let many = |triple: &str| String::from_iter((0..300).map(|at| format!(":other{at} {triple} . ")));
    for (rest, of_key) in [
        ("?s a :Sample FILTER(?v * ?w > 5)", ""),
        ("?s a :Sample FILTER(?v * ?w > 5) NOT { ?s a :Key }", "a :Sample, :Key"),
        ("?s a :Sample ; :year ?y FILTER(?v * ?w > 5) FILTER(?y + 1 > 2000)", "a :Sample ; :year 1"),
        ("SET(?x := ?v * ?w) ?box :holds ?x . ?s a :Sample", ""),
        ("SET(?x := ?v * ?w) NOT { ?box :holds ?x } ?s a :Sample", ""),
    ] {
        let text = format!("PREFIX : <x:> RULE {{ ?s :big true }} WHERE {{ ?s :v ?v ; :w ?w . {rest} }}");
        let rules = RuleSet::parse(&[RuleFile { name: "case.srl".into(), text }]).unwrap();
        for others in [many("a :Sample ; :year 2020"), many(":v 1 ; :w 2, 3, 4")] {
            let data = format!(":s a :Sample ; :v 7 ; :w 2 . :key :v {long} ; :w 2 ; {of_key} . {others}");
            let run = Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &[vec![turtle(&data)]]);
            run.map(drop).expect(rest);
        }
    }
}

/// Each triple of the head once got a join with all its blank nodes, and planning those took hours.
#[test]
fn a_head_may_have_many_blank_nodes() {
    let text = format!("RULE {{ ?s <x:list> ({}) }} WHERE {{ ?s <x:p> ?o }}", " ?o".repeat(150));
    for sets in [&[][..], &["equality"]] {
        let mut files = Vec::from_iter(sets.iter().flat_map(|set| RuleFile::resolve(set).unwrap()));
        files.push(RuleFile { name: "list.srl".into(), text: text.clone() });
        assert_eq!(agreed_closure(&RuleSet::parse(&files).unwrap(), &turtle(":s :p :o")).len(), 302);
    }
}
