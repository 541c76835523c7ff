//! Tables of mappings in SSSOM.

use tessera_rdf::Format;

use crate::read;

#[test]
fn each_row_of_mappings_gives_or_denies_its_triple() {
    let table = "# curie_map:\n#   A: http://a/\n#   'B': \"http://b/#\"\n# license: http://c/\n\
        subject_id\tsubject_label\tpredicate_id\tpredicate_modifier\tobject_id\n\
        A:1\t\"one\t\"\"1\"\"\nuno\"\tskos:exactMatch\t\tB:1\r\n\
        A:2\t\towl:sameAs\tNot\tB:1\n\
        A:3\t\tskos:exactMatch\t\tsssom:NoTermFound\n";
    let turtle = "PREFIX : <http://www.w3.org/2002/07/owl#> <http://a/1> <http://www.w3.org/2004/02/skos/core#exactMatch> <http://b/#1> . \
        [] a :Axiom ; :annotatedSource <http://a/1> ; :annotatedProperty <http://www.w3.org/2004/02/skos/core#exactMatch> ; \
        :annotatedTarget <http://b/#1> ; <https://w3id.org/sssom/subject_label> 'one\\t\"1\"\\nuno' . \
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
    for (written, saved) in [("one", "\"on\"e"), ("modifier", "modifier ")] {
        assert_eq!(read(table.replace(written, saved), Format::Sssom), read(table, Format::Sssom));
    }
    let with_inches = read(table.replace("one", "\"one\" of 5\""), Format::Sssom).unwrap().concat();
    assert!(with_inches.contains(r#""one of 5\"""#) && with_inches.contains("second"), "{with_inches}");
}

#[test]
fn a_table_of_mappings_to_literals_is_told_so() {
    let text =
        "#object_type: rdfs literal\nsubject_id\tpredicate_id\tobject_label\nA:1\tskos:exactMatch\tticker\n";
    assert!(read(text, Format::Sssom).unwrap_err().to_string().contains("literal"));
}

#[test]
fn a_mapping_of_a_literal_has_no_triple() {
    let row = "skos:a\tskos:b\tskos:c";
    let header = "subject_id\tpredicate_id\tobject_id";
    for (table, is_valid) in [
        (format!("{header}\tsubject_type\n{row}\t\n\tskos:b\tskos:c\trdfs literal\n"), true),
        (format!("# object_type: 'rdfs literal'\n{header}\n{row}\nskos:a\tskos:b\t\n"), true),
        (format!("{header}\tobject_type\n{row}\t\n\tskos:b\tskos:c\trdfs literal\n"), false),
    ] {
        let triples =
            read(&table, Format::Sssom).map(|all| all.iter().filter(|it| it.starts_with('<')).count());
        assert_eq!(triples.ok(), is_valid.then_some(1), "{table}");
    }
}

#[test]
fn a_table_of_mappings_is_read_as_a_spreadsheet_saves_it() {
    let read = |table: &str| read(table, Format::Sssom).unwrap();
    let plain = "#curie_map:\n#  A: http://a/\nsubject_id\tpredicate_id\tobject_id\tpredicate_modifier\n\
        A:1\tA:p\tA:2\t\nA:1\tA:p\tA:3\tNot\n";
    for (written, saved) in [
        ("predicate_modifier", "Predicate Modifier"),
        ("subject_id", "SUBJECT_ID"),
        ("\t\n", "\t\n\t\t\t\n  \n"),
        ("#curie_map:\n", "\"#comment: this, and that\"\t\t\t\n#curie_map:\t\t\t\n"),
        ("#  A: http://a/\n", "\"#  A: \"\"http://a/\"\"\"\t\t\t\n\t\t\t\n"),
    ] {
        assert_eq!(read(&plain.replace(written, saved)), read(plain), "{saved}");
    }
}

#[test]
fn the_other_columns_and_what_the_metadata_says_of_all_rows_annotate_the_mapping() {
    let table = "#curie_map:\n#  A: http://a/\n#mapping_tool: 'match, 2'\n#mapping_date: 1999-01-01\n\
        #subject_match_field:\n#- rdfs:label\n#- skos:altLabel\n#license: http://of/the/set\n\
        #extension_definitions:\n#  - slot_name: weight\n#    property: A:weight\n#    type_hint: xsd:double\n\
        subject_id\tpredicate_id\tobject_id\tpredicate_modifier\tmapping_justification\tconfidence\tauthor_id\tmapping_date\t\
        subject_type\tcomment\tweight\tLab Note\n\
        A:1\tA:p\tA:2\t\tsemapv:LexicalMatching\t0.25\tA:ann|http://b/bo\t2020-02-29\towl class\ta|b\t2\tseen\n\
        A:1\tA:p\tA:3\tNot\tsemapv:ManualMappingCuration\t0,9\torcid:1\t29/02/2020\t\t\t1,000\t\n";
    let turtle = "PREFIX : <https://w3id.org/sssom/> PREFIX A: <http://a/> PREFIX owl: <http://www.w3.org/2002/07/owl#>
        PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
        PREFIX semapv: <https://w3id.org/semapv/vocab/> PREFIX pav: <http://purl.org/pav/>
        A:1 A:p A:2 .
        [] a owl:Axiom ; owl:annotatedSource A:1 ; owl:annotatedProperty A:p ; owl:annotatedTarget A:2 ; COMMON ;
            :mapping_justification semapv:LexicalMatching ; :confidence '0.25'^^xsd:double ; pav:authoredBy A:ann, <http://b/bo> ;
            pav:authoredOn '2020-02-29'^^xsd:date ; :subject_type owl:Class ; rdfs:comment 'a|b' ; A:weight '2'^^xsd:double ;
            <http://sssom.invalid/lab_note> 'seen' .
        [] a owl:NegativePropertyAssertion ; owl:sourceIndividual A:1 ; owl:assertionProperty A:p ; owl:targetIndividual A:3 ; COMMON ;
            :mapping_justification semapv:ManualMappingCuration ; :confidence '0.9'^^xsd:double ; A:weight '1,000' ;
            pav:authoredBy 'orcid:1' ; pav:authoredOn '29/02/2020' .";
    let common = ":mapping_tool 'match, 2' ; :subject_match_field rdfs:label, <http://www.w3.org/2004/02/skos/core#altLabel>";
    assert_eq!(
        read(table, Format::Sssom).unwrap(),
        read(turtle.replace("COMMON", common), Format::Turtle).unwrap()
    );
}
