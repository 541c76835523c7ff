//! No part of an OBO file is dropped.

use tessera_rdf::{Error, Format};

use crate::read;

/// `text` begins on line 2.
fn obo(text: &str) -> Result<Vec<String>, Error> {
    read(format!("ontology: x\n{text}\n"), Format::Obo)
}

#[test]
fn a_condition_is_kept_or_refused() {
    let condition = r#"{gci_relation="R:1", gci_filler="X:9"}"#;
    for (tag, keyword) in [("disjoint_from", "DisjointClasses"), ("equivalent_to", "EquivalentClasses")] {
        let axiom = format!("{keyword}(ObjectIntersectionOf(:X_1 ObjectSomeValuesFrom(:R_1 :X_9)) :X_2)");
        let same = format!(
            "owl-axioms: Prefix(:=<http://purl.obolibrary.org/obo/>) Ontology(Declaration(Class(:X_9)) {axiom})\n[Term]\nid: X:1"
        );
        assert_eq!(
            obo(&format!("[Term]\nid: X:1\n{tag}: X:2 {condition}")).unwrap(),
            obo(&same).unwrap(),
            "{tag}"
        );
    }
    for (kind, line) in [
        ("Term", format!("intersection_of: X:2 {condition}")),
        ("Typedef", format!("is_a: X:2 {condition}")),
        ("Term", r#"is_a: X:2 {gci_filler="X:9"}"#.into()),
    ] {
        let error = obo(&format!("[{kind}]\nid: X:1\n{line}")).expect_err(&line).to_string();
        assert!(error.contains(":4:") && error.contains("gci_"), "{error}");
    }
}

#[test]
fn stanzas_with_the_same_id_are_one_and_all_embedded_axioms_count() {
    let between = "\n[Term]\nid: X:7\nrelationship: part_of X:2\n[Instance]\nid: X:1\n";
    for (start, first, second) in [
        ("[Typedef]\nid: part_of\n", "xref: BFO:0000050\n", "is_transitive: true\n"),
        ("[Typedef]\nid: part_of\n", "is_a: other\n", "is_metadata_tag: true\n"),
        ("[Term]\nid: X:1\n", "intersection_of: X:2\n", "intersection_of: X:3\n"),
    ] {
        let apart = obo(&[start, first, between, start, second].concat()).unwrap();
        assert_eq!(apart, obo(&[start, first, second, between].concat()).unwrap(), "{second}");
        let error = obo(&[start, first, between, start, "oops"].concat()).unwrap_err().to_string();
        assert!(error.contains(":13:"), "{error}");
    }
    let (a, b) = ("SubClassOf(<x:a> <x:b>)", "SubClassOf(<x:c> <x:d>)");
    assert_eq!(
        obo(&format!("owl-axioms: Ontology({a})\nowl-axioms: Ontology({b})")).unwrap(),
        obo(&format!("owl-axioms: Ontology({a} {b})")).unwrap()
    );
}

#[test]
fn a_line_is_read_to_its_end_or_refused() {
    for (kind, line) in [
        ("Typedef", "holds_over_chain: R:1 R:2 R:3"),
        ("Typedef", "is_transitive: true or false"),
        ("Term", r#"def: "The so-called "zinc finger" domain." [PMID:1]"#),
        ("Term", r#"synonym: "a "b" c" EXACT []"#),
        ("Term", "relationship: R:1 X:2 X:3"),
        ("Term", "disjoint_from: X:2 X:3"),
        ("Term", "is_a: X:2, X:3"),
        ("Term", "is_a: X:2 X:3"),
        ("Term", "union_of: X:2, X:3"),
        ("Term", r#"is_a: X:2 {a="b"} X:3"#),
        ("Term", "subset: a b"),
        ("Term", "id: X:2"),
    ] {
        let error = obo(&format!("[{kind}]\nid: X:1\n{line}")).expect_err(line).to_string();
        assert!(error.contains(":4:"), "{line}: {error}");
    }
    assert!(obo(r#"subsetdef: a "the "best" ones""#).is_err());
    assert!(obo("[Term]\nid: X:1 ! one\nis_a: X:2 {a=\"b\"} ! two, or \"three\"").is_ok());
}

#[test]
fn a_stanza_that_is_there_twice_defines_its_term_as_it_would_alone() {
    let stanza = "[Term]\nid: X:1\nintersection_of: X:2\nintersection_of: R:1 X:3\n";
    assert_eq!(obo(&stanza.repeat(2)).unwrap(), obo(stanza).unwrap());
}

#[test]
fn the_scope_of_a_synonym_may_be_in_lower_case_or_missing() {
    let synonym = |words| obo(&format!("[Term]\nid: X:1\nsynonym: \"CSF\" {words} []")).unwrap();
    assert_eq!(synonym("exact"), synonym("EXACT"));
    assert_eq!(synonym("ABBREVIATION"), synonym("RELATED ABBREVIATION"));
}

#[test]
fn the_target_of_a_relation_without_a_stanza_is_a_class() {
    let gci = r#"is_a: X:3 {gci_relation="R:1", gci_filler="X:2"}"#;
    for line in ["relationship: R:1 X:2", "intersection_of: X:3\nintersection_of: R:1 X:2", gci] {
        let triples = obo(&format!("[Term]\nid: X:1\n{line}")).unwrap();
        assert!(triples.iter().any(|it| it.contains("X_2> ") && it.contains("owl#Class")), "{line}");
    }
}
