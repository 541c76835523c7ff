//! Manchester syntax, tables of mappings, and what real files have that their standards do not foresee.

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
fn each_row_of_mappings_gives_or_denies_its_triple() {
    let table = "# curie_map:\n#   A: http://a/\n#   'B': \"http://b/#\"\n# license: http://c/\n\
        subject_id\tsubject_label\tpredicate_id\tpredicate_modifier\tobject_id\n\
        A:1\t\"one\t\"\"1\"\"\nuno\"\tskos:exactMatch\t\tB:1\r\n\
        A:2\t\towl:sameAs\tNot\tB:1\n\
        A:3\t\tskos:exactMatch\t\tsssom:NoTermFound\n";
    let turtle = "PREFIX : <http://www.w3.org/2002/07/owl#> <http://a/1> <http://www.w3.org/2004/02/skos/core#exactMatch> <http://b/#1> . \
        [] a :NegativePropertyAssertion ; :sourceIndividual <http://a/2> ; :assertionProperty :sameAs ; :targetIndividual <http://b/#1> .";
    assert_eq!(read(table, Format::Sssom).unwrap(), read(turtle, Format::Turtle).unwrap());
    let error =
        read(format!("{table}license:1\t\towl:sameAs\t\tB:1\n"), Format::Sssom).unwrap_err().to_string();
    assert!(error.contains(":10:1: the prefix license: is not declared"), "{error}");
}

#[test]
fn no_row_of_mappings_is_swallowed_or_taken_in_part() {
    let table = "subject_id\tpredicate_id\tobject_id\tobject_label\tpredicate_modifier\tcomment\n\
        owl:a\towl:sameAs\towl:b\tone\t\tfirst\n\
        owl:c\towl:sameAs\towl:d\ttwo\tNot\tsecond\n";
    let cases = [
        (table.replace("one", "\"one"), ":2:1: a quote is not closed"),
        (table.replace("first", "\"first"), ":2:1: a quote is not closed"),
        (table.replace("one", "\"one").replace("two", "\"two"), ":2:1: a quote is not closed"),
        (table.replace("one", "\"one").replace("two", "2\""), ":2:1: a quote is not closed"),
        (table.replace("comment", "predicate_modifier"), ":1:1: the column predicate_modifier is repeated"),
        (format!("#curie_map:\n#  A: e:one\n#  A: e:other\n{table}"), "the prefix `A` two meanings"),
        (table.replace("comment", "\"comment"), ":1:1: a quote is not closed"),
        (table.replace("\tNot\tsecond\n", ""), ":3:1: the row has 4 fields"),
        (table.replace("two", "t\t\two").replace('\n', "\r\n"), ":3:1: the row has 8 fields"),
    ];
    for (text, expected) in cases {
        let error = read(&text, Format::Sssom).expect_err(&text).to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
    for text in [table.replace("one", "\"one\" of 5\""), table.replace("modifier", "modifier ")] {
        assert_eq!(read(text, Format::Sssom), read(table, Format::Sssom));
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
fn a_table_of_mappings_to_literals_is_told_so() {
    let text =
        "#object_type: rdfs literal\nsubject_id\tpredicate_id\tobject_label\nA:1\tskos:exactMatch\tticker\n";
    assert!(read(text, Format::Sssom).unwrap_err().to_string().contains("literal"));
}

#[test]
fn where_only_a_class_can_stand_the_name_of_a_datatype_is_a_class() {
    let text = "Prefix: : <e:> Ontology: <e:o> Class: Guitar SubClassOf: has exactly 6 #string, \
        has some (#string and (gauge some decimal)), not #float ObjectProperty: has Range: #string";
    let [bare, prefixed] = ["", ":"].map(|it| read(text.replace('#', it), Format::Manchester).unwrap());
    assert_eq!(bare, prefixed);
    assert!(bare.concat().contains("XMLSchema#decimal"));
}
