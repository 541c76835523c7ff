//! What SPARQL-RL files are refused, with what words, and which strata their rules take.

use tessera_rules::{RuleFile, RuleSet};

fn parse(text: &str) -> Result<RuleSet, String> {
    let text = format!("PREFIX : <x:>\n{text}");
    RuleSet::parse(&[RuleFile { name: "a.srl".into(), text }]).map_err(|error| error.to_string())
}

#[test]
fn a_mistake_is_shown_with_a_caret() {
    let message = parse("RULE { ?x :p 1 }\nWHERE { ?x :é ?y FILTER(?y < 1 +) }").unwrap_err();
    let lines = [
        "a.srl:3:33: the expression is not valid here; check its operators, and the number of arguments",
        "  WHERE { ?x :é ?y FILTER(?y < 1 +) }",
        "                                  ^",
    ];
    assert_eq!(message, lines.join("\n"));
}

#[test]
fn each_mistake_is_found_where_it_is() {
    // The caret belongs under what follows the `§`.
    let cases = [
        ("RULE { ?x :p §?y } WHERE { ?x :q 1 }", "nothing gives ?y a value"),
        ("RULE { ?x :p §?y } WHERE { ?x :q 1 NOT { ?x :r ?y } }", "?y is used on both sides"),
        ("RULE {} WHERE { NOT { ?x :r 1 } §?x :q 1 }", "?x is used on both sides"),
        ("RULE {} WHERE { ?x :q ?y GROUP BY ?x { ?x :r §?y } [] }", "?y is used on both sides"),
        ("RULE {} WHERE { GROUP BY §?k { ?x :r ?y } [] }", "nothing gives ?k a value"),
        ("RULE {} WHERE { GROUP { ?x :r ?y } [ §?y := COUNT(*) ] }", "?y is used on both sides"),
        ("RULE {} WHERE { GROUP { ?x :r ?y } [ ?n := §AVG(?y) ] }", "expected COUNT, SUM, MIN or MAX"),
        ("RULE {} WHERE { ?x :q ?y SET(§?y := 1) }", "?y already has a value"),
        ("RULE {} WHERE { SET(?y := §?y + 1) }", "nothing gives ?y a value"),
        ("RULE {} WHERE { NOT { §NOT { } } }", "cannot stand inside"),
        ("RULE {} WHERE { ?x :q ?y §?x :r ?y }", "expected `.`, FILTER"),
        ("RULE {} WHERE { §OPTIONAL { } }", "expected a triple pattern"),
        ("RULE {} WHERE { ?x :q§+ ?y }", "write a recursive rule"),
        ("RULE {} WHERE { ?x §ex:q ?y }", "the prefix ex: is not declared"),
        (
            "RULE { :a :p §'a'^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString> } WHERE {}",
            "needs a language",
        ),
        ("RULE {} WHERE { ?x §<q> ?y }", "the IRI cannot be used"),
        ("RULE {} WHERE { ?x :q §'\\q' }", "no known escape"),
        ("RULE {} WHERE { ?x :q §<<( :a :b :c )>> }", "RDF 1.1"),
        ("RULE {} WHERE { SET(?t := §NOW()) }", "another result each time"),
        ("RULE {} WHERE { FILTER(isBlank(§BNODE())) }", "another result each time"),
        ("RULE {} WHERE { FILTER §:unknown(1) }", "x:unknown"),
        ("RULE {} WHERE { FILTER(NOT §EXISTS { }) }", "a function of SPARQL-RL"),
        (r"RULE {} WHERE { ?x :q ?y FILTER §REGEX(?y, '(\\w{1000}){1000}') }", "once compiled"),
        ("RULE {} WHERE { FILTER(1§", "the end of the file"),
        (
            "RULE { ?x §<http://www.w3.org/2002/07/owl#sameAs> ?y } WHERE { ?x :q ?y }",
            "cannot make terms equal",
        ),
        ("DATA { :a §<http://www.w3.org/2002/07/owl#sameAs> :b }", "cannot make terms equal"),
        ("RULE {} WHERE { _:b :p ?x FILTER(?x) §_:b :q ?x }", "write a variable instead"),
        ("RULE {} WHERE { ?x :p ?y . ?x §<urn:tessera:notSameTerm> ?y }", "write a FILTER"),
        ("RULE {} WHERE { ?x :p/§<https://www.w3.org/2000/10/swap/math#lessThan> 1 }", "write a FILTER"),
        ("RULE {} WHERE { ?x :p 1 NOT { ?x a §<urn:tessera:Iri> } }", "write a FILTER"),
        ("RULE {} WHERE { ?x §<urn:tessera:violate> ?y }", "mean <urn:tessera:violates>"),
        ("IMPORTS §<https://example.org/b.srl>", "nothing is fetched"),
        ("IMPORTS §<b.srl>", "not among the rules"),
    ];
    for (text, words) in cases {
        let message = parse(&text.replace('§', "")).expect_err(text);
        let place = format!("a.srl:2:{}: ", text.find('§').unwrap() + 1);
        assert!(message.starts_with(&place) && message.contains(words), "{text}\n{message}");
    }
}

#[test]
fn nothing_nests_or_grows_without_limit() {
    let many = |text: &str| text.repeat(5000);
    for body in [
        format!("?x :p {}", many("[ :p ")),
        format!("?x :p {}", many("(")),
        format!("?x {}", many("(")),
        format!("FILTER{}", many("(")),
        format!("FILTER({}", many("IRI(")),
        format!("FILTER(1{})", many(" + 1")),
        format!("FILTER(1{})", many(" -1")),
        many("?x :p ?y ."),
    ] {
        assert!(parse(&format!("RULE {{}} WHERE {{ {body} }}")).unwrap_err().contains("split the rule"));
    }
    parse(&format!("RULE {{}} WHERE {{ ?x :p ?y FILTER(?y IN (0{})) }}", many(", -1"))).unwrap();
}

#[test]
fn each_rule_takes_the_lowest_stratum() {
    let cases = [
        ("RULE { ?x :p ?z } WHERE { ?x :p ?y . ?y :p ?z } RULE { ?x :q 1 } WHERE { ?x :p ?y }", [0, 0]),
        ("RULE { ?x :q 1 } WHERE { ?x :r 1 NOT { ?x :p ?y } } RULE { ?x :p 1 } WHERE { ?x :r 1 }", [1, 0]),
        (
            "RULE { ?x :q 1 } WHERE { ?x :r 1 NOT GROUND { ?x :q 1 } } RULE { ?x :r 1 } WHERE { ?x :q 1 }",
            [0, 0],
        ),
        ("RULE { ?x a :A } WHERE { ?x :r 1 NOT { ?x a :B } } RULE { [] :p ?x } WHERE { ?x a :A }", [0, 1]),
        (
            "RULE { ?x :p ?y } WHERE GROUND { ?x :p ?v SET(?y := ?v + 1) } RULE { :a :q 1 } WHERE { ?x :p 1 }",
            [0, 0],
        ),
        // No triple is an instance of both.
        ("RULE { ?x :p ?x } WHERE { ?x :r 1 } RULE { :a :q 1 } WHERE { NOT { :a :p :b } }", [0, 0]),
        ("RULE { :a :p :b } WHERE { } RULE { :a :q 1 } WHERE { NOT { ?x :p ?x } }", [0, 0]),
        ("RULE { [] :p 1 } WHERE { } RULE { :a :q 1 } WHERE { NOT { :a :p 1 } }", [0, 0]),
        ("RULE { ?x ?x :b } WHERE GROUND { ?x :r 1 } RULE { 1 :q 1 } WHERE { NOT { :a ?y ?y } }", [0, 0]),
        ("RULE { ?x ?x :a } WHERE GROUND { ?x :r 1 } RULE { 1 :q 1 } WHERE { NOT { :a ?y ?y } }", [0, 1]),
    ];
    for (text, strata) in cases {
        let rules = parse(&text.replace(" RULE", "\nRULE")).unwrap().upper;
        let stratum = |name| rules.rules().find(|(_, rule)| rule.name == name).unwrap().0;
        assert_eq!(["a.srl:2", "a.srl:3"].map(stratum), strata, "{text}");
    }
}

#[test]
fn a_cycle_through_a_negation_is_named() {
    let text = "RULE { ?x :r 1 } WHERE { ?x :q 1 }
        RULE :absent { ?x :q 1 } WHERE { ?x :s 1 NOT { ?x :p ?any } }
        RULE { ?x :p ?y } WHERE { ?x :r ?y }";
    let steps = [
        "  x:absent negates `?x <x:p> ?any`, which a.srl:4 can conclude",
        "  a.srl:4 reads `?x <x:r> ?y`, which a.srl:2 can conclude",
        "  a.srl:2 reads `?x <x:q> \"1\"^^<http://www.w3.org/2001/XMLSchema#integer>`, which x:absent can conclude",
    ];
    assert_eq!(Vec::from_iter(parse(text).unwrap_err().lines().skip(1).take(3)), steps);
}

#[test]
fn imports_are_found_beside_the_importing_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).to_str().unwrap().to_owned();
    std::fs::create_dir(path("more rules")).unwrap();
    std::fs::write(path("a.srl"), "IMPORTS <more%20rules/b.srl> RULE { [] <x:p> 1 } WHERE {}").unwrap();
    std::fs::write(path("more rules/b.srl"), "IMPORTS <../a.srl> DATA { [] <x:p> 2 }").unwrap();
    let files = RuleFile::resolve_all(&[path("./a.srl"), path("more rules/b.srl")]).unwrap();
    // From here on, nothing is read.
    folder.close().unwrap();
    let upper = RuleSet::parse(&files).unwrap().upper;
    assert_eq!((upper.data.len(), upper.rules().count()), (1, 1));
}

/// A cluster that has stored such a rule still reads it.
#[test]
fn a_new_rule_may_not_mind_the_case_of_a_language_tag() {
    for body in [
        "SET(?t := LANG(?l)) ?x :speaks ?t",
        "SET(?t := LANG(?l)) NOT { ?x :speaks ?t }",
        "SET(?k := CONCAT(?l, '@', LANG(?l))) FILTER(?k != 'tumour@en-GB')",
        "SET(?k := CONCAT('in ', LANG(?l))) SET(?m := STR(?k)) ?x :key ?m",
        "FILTER(IRI(CONCAT('x:', LANG(?l))) = ?x)",
        "GROUP BY ?x { ?x :name ?n SET(?t := LANG(?n)) } [ ?m := MIN(?t) ] ?x :speaks ?m",
    ] {
        let check = |rule: &str| {
            RuleFile::check_none_idle(&[RuleFile {
                name: "a.srl".into(),
                text: format!("PREFIX : <x:> {rule}"),
            }])
        };
        let rule = format!("RULE {{ ?x :p 1 }} WHERE {{ ?x :label ?l {body} }}");
        assert!(check(&rule).expect_err(body).to_string().contains("write LCASE(LANG(...))"), "{body}");
        parse(&rule).unwrap();
        check(&rule.replace("LANG(?l)", "LCASE(LANG(?l))").replace("LANG(?n)", "LCASE(LANG(?n))")).unwrap();
    }
}
