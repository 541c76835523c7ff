//! Manchester syntax, and what real files have that their standards do not foresee.

use tessera_rdf::Format;

use crate::read;

#[test]
fn manchester_syntax_says_what_functional_syntax_says() {
    let (text, expected) =
        (include_str!("pets.omn"), read(include_str!("pets.ofn"), Format::Functional).unwrap());
    for format in [Format::Manchester, Format::RdfXml] {
        assert_eq!(read(text, format).unwrap(), expected);
    }
    for end in (0..text.len()).step_by(3) {
        assert!(read(&text[..end], Format::Manchester).err().is_none_or(|it| it.is_bad_input()), "{end}");
    }
    let refusals = [
        ("Ontology:\nClass: <e:A>\n  SubClassOf: <e:p> some", ":3:25: the document is cut short"),
        ("Class: <e:A> Range: <e:B>", "`Class:` cannot have `Range:"),
        ("Ontology: Class: <e:A> SubClassOf: 'a label'", "expected a name"),
        ("Ontology: Rule: <e:A>(?x) -> <e:B>(?x)", "rules are not read"),
    ];
    for (text, expected) in refusals {
        let error = read(text, Format::Manchester).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_line_may_end_in_a_carriage_return() {
    let table = "# curie_map:\n#  A: http://a/\nsubject_id\tpredicate_id\tobject_id\nA:1\towl:sameAs\tA:2\n";
    let documents = [
        (Format::Obo, include_str!("limbs.obo")),
        (Format::Sssom, table),
        (Format::RdfXml, "# a comment\n@prefix : <e:> .\n:s :p :o .\n"),
    ];
    for (format, text) in documents {
        for end in ["\r", "\r\n"] {
            assert_eq!(
                read(text.replace('\n', end), format).unwrap(),
                read(text, format).unwrap(),
                "{format:?}"
            );
        }
    }
}

#[test]
fn obo_is_read_as_leniently_as_by_the_owl_api() {
    let found = read(b"[Term]\nid: A:1\nname: pterygie\nproperty_value: \"near\" A:2\n", Format::Obo)
        .unwrap()
        .concat();
    assert!(
        found.contains("\"pterygie\"") && found.contains("#near> <http://purl.obolibrary.org/obo/A_2>"),
        "{found}"
    );
}

/// Biolink's has a thousand.
#[test]
fn a_term_of_a_context_may_be_defined_by_its_own_name() {
    let terms =
        String::from_iter((0..100).map(|n| format!(r#""t{n}": {{"@id": "t{n}", "@type": "@id"}}, "#)));
    let document = format!(r#"{{"@context": {{{terms} "@vocab": "http://e/"}}, "@id": "e:s", "t7": "e:o"}}"#);
    assert_eq!(read(document, Format::JsonLd).unwrap(), ["<e:s> <http://e/t7> <e:o>"]);
}

#[test]
fn some_self_is_self() {
    let read =
        |how| read(format!("Prefix: : <e:> Ontology: Class: A SubClassOf: p {how}"), Format::Manchester);
    assert_eq!(read("some Self").unwrap(), read("Self").unwrap());
}

#[test]
fn four_datatypes_are_keywords_in_manchester_syntax() {
    let text = "Prefix: : <e:> Ontology: <e:o> DataProperty: p Range: #integer[> 1] or #decimal \
        Class: C SubClassOf: p some #float, imported min 1 #string Individual: i Facts: p \"1\"^^#integer";
    let [bare, prefixed] = ["", "xsd:"].map(|it| read(text.replace('#', it), Format::Manchester).unwrap());
    assert_eq!(bare, prefixed);
    let own =
        read("Prefix: : <e:> Ontology: <e:o> Class: C SubClassOf: float Class: float", Format::Manchester);
    assert!(!own.unwrap().concat().contains("XMLSchema"));
}

#[test]
fn where_only_a_class_can_stand_the_name_of_a_datatype_is_a_class() {
    let text = "Prefix: : <e:> Ontology: <e:o> Class: Guitar SubClassOf: has exactly 6 #string, \
        has some (#string and (gauge some decimal)), not #float ObjectProperty: has Range: #string";
    let [bare, prefixed] = ["", ":"].map(|it| read(text.replace('#', it), Format::Manchester).unwrap());
    assert_eq!(bare, prefixed);
    assert!(bare.concat().contains("XMLSchema#decimal"));
}

#[test]
fn a_bare_word_is_the_literal_or_the_individual_that_its_place_asks_for_or_is_refused() {
    let read = |axiom: &str| {
        let frames = "DataProperty: data ObjectProperty: object Individual: 17 Individual: i";
        read(format!("Prefix: : <e:> Ontology: {frames} {axiom}"), Format::Manchester)
    };
    let places =
        ["Facts: PROPERTY #", "Facts: not PROPERTY #", "Types: PROPERTY value #", "Types: PROPERTY some {#}"];
    for place in places {
        let with = |property, word| read(&place.replace("PROPERTY", property).replace('#', word));
        for (property, word, meaning) in [
            ("data", "INFf", r#""INF"^^xsd:float"#),
            ("data", "-INFf", r#""-INF"^^xsd:float"#),
            ("imported", "NaNf", r#""NaN"^^xsd:float"#),
            ("data", "-1.5e3F", r#""-1.5e3"^^xsd:float"#),
            ("data", "17", r#""17"^^xsd:integer"#),
            ("object", "17", ":17"),
            ("object", "True", ":True"),
            ("imported", "bob", ":bob"),
        ] {
            assert_eq!(with(property, word).unwrap(), with(property, meaning).unwrap(), "{place}: {word}");
        }
        for (property, word) in [
            ("data", "True"),
            ("data", "unknown"),
            ("data", "<e:o>"),
            ("imported", "2020-01-01"),
            ("imported", "FALSE"),
            ("imported", "-INF"),
            ("object", "18"),
            ("object", "\"bob\""),
        ] {
            assert!(with(property, word).unwrap_err().to_string().contains("literal"), "{place}: {word}");
        }
    }
    for axiom in ["SameAs: 18", "Annotations: rdfs:comment 2020-01-01", "Types: data some integer[< many]"] {
        assert!(read(axiom).unwrap_err().to_string().contains("literal"), "{axiom}");
    }
}
