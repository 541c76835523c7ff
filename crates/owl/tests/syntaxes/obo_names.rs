//! The ids and tags of OBO mean what they mean to the OWL API 4.5.29, from which the expected values are.

use tessera_rdf::{Error, Format, OboIris, Scope};

use crate::read_in;

/// The triples, with OBO's namespace left out.
fn obo(text: &str, iris: OboIris) -> Result<String, Error> {
    let mut scope = Scope::of_file(0);
    scope.obo_iris = iris;
    let triples = read_in(scope, format!("ontology: x\nidspace: E http://e/\n{text}\n"), Format::Obo)?;
    Ok(triples.join("\n").replace("http://purl.obolibrary.org/obo/", ""))
}

#[test]
fn an_id_has_the_iri_of_the_owl_api_unless_the_former_is_asked_for() {
    // (id, its IRI, that of release 0.5)
    let cases = [
        ("MGI:MGI:97", "MGI_MGI%3A97", "MGI_MGI:97"),
        ("HLA:A*01:01", "HLA_A*01%3A01", "HLA_A*01:01"),
        ("X:a_b/c", "X_#a_b%2Fc", "X_#a_b/c"),
        ("X:$&'()+,;=?~", "X_%24%26%27%28%29%2B%2C%3B%3D%3F%7E", "X_$&'()+,;=?~"),
        ("E:a/b%20", "http://e/a%2Fb%2520", "http://e/a/b%20"),
        ("a+b", "x#a%2Bb", "x#a+b"),
        ("X@Y:1", "X@Y_1", "X%40Y_1"),
        ("swrl:a", "swrl_a", "http://www.w3.org/2003/11/swrl#a"),
        ("part_of", "BFO_0000050", "x#part_of"),
        ("EC:1.1.1.-", "EC_1.1.1.-", "EC_1.1.1.-"),
        ("http://e/a+b", "http://e/a+b", "http://e/a+b"),
        // The OWL API has `%3F` for this and every other such letter.
        ("X:é", "X_%C3%A9", "X_%C3%A9"),
    ];
    for (id, current, former) in cases {
        let stanza = if id == "part_of" { "[Typedef]\nid: part_of\nxref_analog: BFO:0000050" } else { "" };
        let read = |iris| obo(&format!("[Term]\nid: X:1\nis_a: {id}\n{stanza}"), iris);
        let [now, then] = [OboIris::Current, OboIris::Former].map(|it| read(it).unwrap());
        assert!(now.contains(&format!("#subClassOf> <{current}>")) && !now.contains("sameAs"), "{now}");
        assert!(then.contains(&format!("#subClassOf> <{former}>")), "{then}");
        let link = format!("<{former}> <http://www.w3.org/2002/07/owl#sameAs> <{current}>");
        assert_eq!([then.contains(&link), read(OboIris::Undecided).is_err()], [current != former; 2], "{id}");
    }
}

#[test]
fn two_cross_references_of_a_relation_are_not_made_the_same() {
    let then = obo("[Typedef]\nid: r\nxref: BFO:1\nxref: RO:2", OboIris::Former).unwrap();
    assert!(then.starts_with("<BFO_1> ") && !then.contains("<RO_2>"), "{then}");
}

#[test]
fn a_tag_says_what_its_other_spelling_says() {
    let (term, relation) = ("[Term]\nid: X:1\n", "[Typedef]\nid: r\n");
    for (start, one, other) in [
        (term, r#"xref_analog: A:1 "d""#, r#"xref: A:1 "d""#),
        (relation, "xref_unknown: BFO:1", "xref: BFO:1"),
        (relation, "inverse_of_on_instance_level: s", "inverse_of: s"),
        (relation, "instance_level_is_transitive: true", "is_transitive: True"),
        (term, r#"relationship: r X:2 {all_only="TRUE"}"#, r#"relationship: r X:2 {all_only="true"}"#),
        (term, r#"def: "d" [A:1 {a="b"}]"#, r#"def: "d" [A:1] {a="b"}"#),
        (term, r#"def: "d" [http://e/a,b,A:1]"#, r#"def: "d" [http://e/a\,b, A:1]"#),
    ] {
        let [one, other] = [one, other].map(|line| obo(&[start, line].concat(), OboIris::Current).unwrap());
        assert_eq!(one, other);
    }
    assert!(obo(&[relation, "is_transitive: yes"].concat(), OboIris::Current).is_err());
}

#[test]
fn a_tag_gives_the_triple_of_the_owl_api() {
    for (text, expected) in [
        ("[Typedef]\nid: r\nxref: BFO:1\nxref: RO:2\nxref: RO:3", "<RO_2> "),
        ("[Typedef]\nid: r\nxref: A:1\nxref: BFO:2\nxref: BFO:3", "<BFO_3> "),
        ("[Typedef]\nid: r\nxref: s\nxref: A:1", "<x#s> "),
        ("[Typedef]\nid: r\nequivalent_to_chain: s t", "<IAO_isReversiblePropertyChain> \"true\""),
        ("[Term]\nid: X:1\nbuiltin: true", "#builtin> \"true\"^^"),
        ("[Term]\nid: X:1\nis_odd: true", "#is_odd> \"true\"\n"),
        ("[Term]\nid: X:1\nremark: r", "oboInOwl#remark> "),
        ("[Term]\nid: X:1\ncreated_by: me\n[Typedef]\nid: created_by", "oboInOwl#created_by> \"me\""),
        ("default-namespace: a b\n[Term]\nid: X:1", "#hasOBONamespace> \"a b\""),
        ("namespace-id-rule: * X:1", "#NamespaceIdRule> "),
    ] {
        let triples = obo(text, OboIris::Current).unwrap();
        assert!(triples.contains(expected), "{text}: {triples}");
    }
}

#[test]
fn the_view_relation_comes_before_each_definition() {
    let (header, prefix) =
        ("logical-definition-view-relation: R:1", "Prefix(:=<http://purl.obolibrary.org/obo/>)");
    let embedded = |classes| format!("owl-axioms: {prefix} Ontology(EquivalentClasses(:X_1 {classes}))");
    let term = "[Term]\nid: X:1\nequivalent_to: X:4";
    let read = |text: String| {
        let triples = obo(&text, OboIris::Current).unwrap();
        let logical = triples.lines().filter(|it| !it.contains("view-relation"));
        Vec::from_iter(logical.map(str::to_owned))
    };
    let expected =
        read(format!("{}\n{term}", embedded("ObjectSomeValuesFrom(:R_1 ObjectUnionOf(:X_2 :X_3))")));
    assert_eq!(read(format!("{header}\n{term}\nunion_of: X:2\nunion_of: X:3")), expected);
    assert_eq!(read(format!("{header}\n{}\n{term}", embedded("ObjectUnionOf(:X_2 :X_3)"))), expected);
}
