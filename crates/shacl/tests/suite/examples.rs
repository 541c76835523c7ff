//! What neither the W3C's tests nor pySHACL decide.

use tessera_query::View;
use tessera_shacl::Threads;

use crate::fixture::{Versions, results, shapes, threads, version};

#[test]
fn what_is_ill_formed_or_would_not_be_checked_is_refused() {
    // (the rest of a shape, a part of the error)
    for (turtle, expected) in [
        (
            "sh:property [ sh:path :p ; sh:mincount 1 ]",
            "a blank node for <http://e/p> in <http://e/S> has sh:mincount",
        ),
        ("sh:target [ a sh:SPARQLTarget ]", "sh:target,"),
        ("sh:rule []", "sh:rule"),
        ("sh:property [ sh:path :p ; sh:node :S ]", "refers to itself"),
        ("sh:property [ sh:minCount 1 ]", "sh:path"),
        ("sh:minCount 1", "needs a sh:path"),
        ("sh:path :p ; sh:minCount '1'", "not an integer"),
        ("sh:path :p, :q", "more than one sh:path"),
        ("sh:path _:p . _:p sh:inversePath _:p", "at most 256 parts"),
        ("sh:path ( :p )", "at least two"),
        ("sh:in :list", "not a list"),
        ("sh:in _:l . _:l rdf:first 1 ; rdf:rest _:l", "not a list"),
        ("sh:class 'C'", "not an IRI"),
        ("sh:closed 'true'", "not true or false"),
        ("sh:nodeKind :Other", "kind of node"),
        ("sh:pattern '('", "sh:pattern"),
        ("sh:minInclusive '3'^^:metres", "not a number"),
        ("sh:entailment :rdfs", "--infer"),
        ("owl:imports :more", "nothing is fetched"),
        ("sh:sparql [ sh:select 'SELECT $this {' ]", "sh:select"),
        ("sh:sparql [ sh:select 'ASK {}' ]", "another form"),
        ("sh:sparql [ sh:select 'SELECT $this { GRAPH ?g { $this ?p ?o } }' ]", "GRAPH"),
        ("sh:sparql [ sh:select 'SELECT $this { $this ?p ?o FILTER <e:unknown>(?o) }' ]", "e:unknown"),
        (
            ":size 1 . :Own a sh:ConstraintComponent ; sh:parameter [ sh:path :size ] ; sh:validater []",
            "no sh:nodeValidator",
        ),
        ("owl:imports :more . :more a owl:Ontology", "nothing is fetched"),
        ("owl:imports :more . :more sh:declare [ sh:prefix 'e' ; sh:namespace 'e:' ]", "nothing is fetched"),
        ("sh:sparql [ sh:deactivate true ; sh:select 'SELECT $this {}' ]", "sh:deactivate,"),
    ] {
        let error = shapes(&format!(":S sh:targetClass :C ; {turtle} .")).expect_err(turtle).to_string();
        assert!(error.contains(expected), "{turtle}: {error}");
    }
}

#[test]
fn rules_and_equality_apply_only_if_they_are_asked_for() {
    let shapes =
        shapes(":S sh:targetClass :C ; sh:property [ sh:path :p ; sh:minCount 1 ; sh:maxCount 1 ] .")
            .unwrap();
    let data = version(":twice a :C ; :p :x, :y . :x owl:sameAs :y . :q rdfs:domain :C . :implied :q 1 .");
    for (view, expected) in [(View::Asserted, "<http://e/twice>"), (View::Canonical, "<http://e/implied>")] {
        let found = results(&threads(&shapes, &data, view), None);
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.focus_node)), [expected]);
    }
}

#[test]
fn in_the_canonical_form_a_shape_may_use_any_name_of_a_thing() {
    let data = version(
        ":ann a :Donor ; :consent :refused ; :age 7 ; :born 1 . :bo a :Donor ; :consent :given . :given a :Answer .
         :ann owl:sameAs :ann2 . :Donor owl:sameAs :Donor2 . :consent owl:sameAs :consent2 . :age owl:sameAs :age2 .
         :refused owl:sameAs :refused2, :refused3 . :given owl:sameAs :given2 . :Answer owl:sameAs :Answer2 . xsd:integer owl:sameAs :int .",
    );
    let select = |pattern: &str| {
        format!(
            "sh:targetClass :Donor ; sh:sparql [ sh:select 'PREFIX : <http://e/> SELECT $this {{ {pattern} }}' ]"
        )
    };
    let own = |value: &str, pattern: &str| {
        format!(
            "sh:targetClass :Donor ; :never {value} . :Own a sh:ConstraintComponent ; \
             sh:parameter [ sh:path :never ] ; sh:validator [ sh:ask 'ASK {{ {pattern} }}' ]"
        )
    };
    // Only Ann fails each of these.
    for turtle in [
        "sh:targetNode :ann2, :ann, :bo ; sh:path :age ; sh:maxCount 0".into(),
        "sh:targetClass :Donor2 ; sh:path :age ; sh:maxCount 0".into(),
        "sh:targetClass :Donor2 ; sh:path :age ; sh:maxCount 0 . :T sh:targetClass :Donor ; sh:nodeKind sh:IRI".into(),
        "sh:targetClass :Donor ; sh:path :age2 ; sh:maxCount 0 . :T sh:targetClass :Donor2 ; sh:nodeKind sh:IRI".into(),
        "sh:targetSubjectsOf :age2 ; sh:nodeKind sh:Literal".into(),
        "sh:targetClass :Donor ; sh:path :consent2 ; sh:hasValue :given2".into(),
        "sh:targetClass :Donor ; sh:path :consent ; sh:not [ sh:in ( :refused2 ) ]".into(),
        "sh:targetClass :Donor ; sh:path :consent ; sh:class :Answer2".into(),
        "sh:targetClass :Donor ; sh:closed true ; sh:ignoredProperties ( rdf:type owl:sameAs :consent2 :age2 )".into(),
        own(":refused2", "FILTER NOT EXISTS { $value ?p $never }"),
        own(":refused2", r#"FILTER NOT EXISTS { $value ?p $never FILTER STRENDS(STR($never), "2") }"#),
        own("xsd:integer", "FILTER NOT EXISTS { $value <http://e/age> ?age FILTER(DATATYPE(?age) = $never) }"),
        select("$this :consent2 :refused2"),
        select("$this :consent2+ ?it FILTER(?it IN (:refused2))"),
        select("FILTER NOT EXISTS { $this :consent2 :given2 }"),
        select("$this :age2 ?it FILTER(DATATYPE(?it) = <http://www.w3.org/2001/XMLSchema#integer>)"),
        select("BIND(<http://www.w3.org/2001/XMLSchema#integer> AS ?t) $this :age ?it BIND(DATATYPE(?it) AS ?d) FILTER(?d = ?t && ?d != :int)"),
        select(r#"BIND(:refused2 AS ?a) BIND(?a AS ?b) $this :consent ?b FILTER STRENDS(STR(?b), "2")"#),
        select(r#"$this :consent ?it BIND(IF(true, :refused2, 1) AS ?a) FILTER(?a = ?it && STRENDS(STR(COALESCE(?a)), "2"))"#),
        select(r#"{ SELECT $this ?a { BIND(:refused2 AS ?a) } } FILTER EXISTS { $this :consent ?a FILTER STRENDS(STR(?a), "2") }"#),
        select(r#"{ SELECT $this (MIN(:refused2) AS ?a) {} GROUP BY $this } $this :consent ?a FILTER STRENDS(STR(?a), "2")"#),
        select(r#"{ SELECT $this (GROUP_CONCAT(STR(?a)) AS ?all) { BIND(:refused2 AS ?a) $this ?p ?a } GROUP BY $this ?a } FILTER STRENDS(?all, "2")"#),
        select(r#"{ SELECT $this (STR(?a) AS ?text) { $this :consent :refused { BIND(:refused2 AS ?a) } UNION { BIND(:refused AS ?a) } } GROUP BY $this ?a HAVING(COUNT(*) = 2) }"#),
        select(r#"{ SELECT $this { { SELECT DISTINCT $this ?a { $this :consent :refused { BIND(:refused2 AS ?a) } UNION { BIND(:refused AS ?a) } } } FILTER(STR(?a) != "") } GROUP BY $this HAVING(COUNT(*) = 1) }"#),
        select(r#"{ SELECT $this { { SELECT DISTINCT $this ?a { $this :consent :refused { BIND(:refused2 AS ?a) } UNION { BIND(:refused3 AS ?a) } } ORDER BY ?a } FILTER(!STRENDS(STR(?a), "d")) } GROUP BY $this HAVING(COUNT(*) = 1) }"#),
        select(r#"{ BIND(:refused2 AS ?a) } { BIND(:refused3 AS ?a) } $this :consent ?a FILTER(STR(?a) != "")"#),
        select(r#"BIND(IRI(CONCAT(STR(:refused), "2")) AS ?a) $this :consent ?a"#),
        select(r#"$this :consent ?it FILTER(?it = IRI("http://e/refused2"))"#),
        own(":refused2", r#"BIND($never AS ?a) FILTER NOT EXISTS { $value ?p ?a FILTER STRENDS(STR(?a), "2") }"#),
    ] {
        let shapes = shapes(&format!(":S {turtle} .")).unwrap();
        let found = results(&threads(&shapes, &data, View::Canonical), None);
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.focus_node)), ["<http://e/ann>"], "{turtle}");
    }
}

#[test]
fn little_memory_and_large_results_change_no_report() {
    let message = "x".repeat(1000);
    let shapes = shapes(&format!(
        ":S sh:targetSubjectsOf :p ; sh:path [ sh:oneOrMorePath :p ] ; sh:class :C ; sh:message '{message}' ."
    ))
    .unwrap();
    let data = version(&String::from_iter((0..100).map(|it| format!(":n{it} :p :n{} .", it + 1))));
    let ample = threads(&shapes, &data, View::Asserted);
    let found = results(&Threads { memory_bytes: 128 << 10, ..ample }, None);
    assert_eq!(found.len(), 5050);
    assert!(found == results(&ample, None));
}

#[test]
fn an_inverted_sequence_is_followed_from_its_end() {
    let shapes = shapes(":S sh:targetNode :c ; sh:path [ sh:inversePath ( :p :q ) ] ; sh:in () .").unwrap();
    let data = version(":a :p :b . :b :q :c . :x :q :y . :y :p :c .");
    let found = results(&threads(&shapes, &data, View::Asserted), None);
    assert_eq!(Vec::from_iter(found.iter().flat_map(|it| &it.value)), ["<http://e/a>"]);
}

#[test]
fn a_node_may_have_more_values_than_fit_the_memory() {
    let shapes = shapes(
        ":S sh:targetNode :site ; sh:path [ sh:inversePath :at ] ; sh:minCount 3000 ; sh:maxCount 2999 ; sh:hasValue :p7, :other ; \
         sh:nodeKind sh:IRI ; sh:qualifiedValueShape [ sh:pattern '0$' ] ; sh:qualifiedMinCount 301 ; sh:qualifiedMaxCount 300 ; \
         sh:sparql [ sh:select 'SELECT $this {}' ] .",
    )
    .unwrap();
    let data =
        version(&(String::from_iter((0..2999).map(|it| format!(":p{it} :at :site . "))) + "[] :at :site ."));
    let ample = threads(&shapes, &data, View::Asserted);
    let found = results(&Threads { memory_bytes: 128 << 10, ..ample }, None);
    assert_eq!((found.len(), &found), (5, &results(&ample, None)));
}

#[test]
fn each_constraint_counts_as_its_author_meant_it() {
    let data = version(":a :padded ' 5 '^^<http://www.w3.org/2001/XMLSchema#integer> ; :text ' 5 ' .");
    // (the rest of a shape, the severities of its results)
    for (turtle, expected) in [
        ("sh:sparql [ sh:severity sh:Warning ; sh:select 'SELECT $this {}' ]", "Warning"),
        (
            "sh:class :C ; :shown true . :Form a sh:ConstraintComponent ; sh:parameter [ sh:path :shown ]",
            "Violation",
        ),
        ("sh:path :padded ; sh:datatype <http://www.w3.org/2001/XMLSchema#integer>", "Violation"),
        ("sh:path :text ; sh:datatype <http://www.w3.org/2001/XMLSchema#string>", ""),
        ("owl:imports :more . :more a <urn:tessera:Included>", ""),
    ] {
        let shapes = shapes(&format!(":S sh:targetNode :a ; {turtle} .")).unwrap();
        let found = results(&threads(&shapes, &data, View::Asserted), None);
        let severities = found.iter().flat_map(|it| it.severity.trim_end_matches('>').rsplit('#').next());
        assert_eq!(String::from_iter(severities), expected, "{turtle}");
    }
}

#[test]
fn a_query_with_the_time_follows_changes() {
    let query = "SELECT $this { $this <http://e/born> ?year FILTER(?year > YEAR(NOW())) }";
    let shapes =
        shapes(&format!(":S sh:targetSubjectsOf :born ; sh:sparql [ sh:select '{query}' ] .")).unwrap();
    let mut versions = Versions::new("owl-horst", 8);
    versions.change("", ":a :born 9000 .");
    let later = versions.change("", ":b :born 9000 . :c :born 1900 .");
    let failing = threads(&shapes, &later, View::Asserted).validation().failing_since(1).unwrap();
    assert_eq!((failing.map(|it| it.len()), shapes.are_steady()), (Some(1), false));
}
