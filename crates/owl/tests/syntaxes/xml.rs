//! What the parser of RDF/XML would drop or alter, if it were left alone.

use tessera_rdf::{Error, Format};

use crate::read;

const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";

/// The triples of `<e:s>` with these `properties`, which begin on line 3.
fn described(properties: &str) -> Result<Vec<String>, Error> {
    let start = "<!DOCTYPE r:RDF [<!ENTITY r 'http://www.w3.org/1999/02/22-rdf-syntax-ns#'> <!ENTITY e 'e:'>]>\n\
        <r:RDF xmlns:r='&r;' xmlns:e='&e;'><r:Description r:about='e:s'>\n";
    read(format!("{start}{properties}</r:Description></r:RDF>"), Format::RdfXml)
}

#[test]
fn what_the_parser_would_leave_out_is_refused() {
    let cases = [
        ("<e:p r:parseType='daml:collection'><e:C r:about='e:o'/></e:p>", "daml:collection"),
        ("<e:p r:parseType='resource'><e:q>a</e:q></e:p>", "`resource`"),
        ("<e:p r:parseType='Resource'><e:q r:type='e:C'/></e:p>", "rdf:type"),
        ("<e:p r:type='e:C'></e:p>", "rdf:type"),
        ("<e:p r:about='e:o'/>", "rdf:about"),
        ("<e:p><e:C r:resource='e:o'/></e:p>", "rdf:resource"),
        ("<e:p r:parseType='Collection'><e:C r:parseType='Resource'/></e:p>", "rdf:parseType"),
        ("<e:p r:parseType='Resource' r:resource='e:o'/>", "rdf:parseType"),
        ("<e:p r:parseType='Resource' e:q='a'/>", "rdf:parseType"),
        ("<e:p r:datatype='e:t' r:resource='e:o'/>", "rdf:datatype"),
        ("<e:p r:datatype='e:t'><e:C/></e:p>", "rdf:datatype"),
    ];
    for (properties, expected) in cases {
        let error = described(properties).expect_err(properties).to_string();
        assert!(error.contains(":3:") && error.contains(expected), "{properties}: {error}");
    }
    let valid = [
        ("<e:p r:type='e:C' r:resource='e:o'/>", 2),
        ("<e:p r:type='e:C' e:q='a'/>", 3),
        ("<e:p e:type='a' e:parseType='b' e:about='c'/>", 4),
        ("<e:p r:parseType='Resource' xml:lang='en' xmlns:f='f:'><f:q r:resource='e:o'/></e:p>", 2),
        (
            "<e:p r:parseType='Literal'><e:a r:parseType='any'><e:b r:about='e:o'/></e:a></e:p><e:q r:nodeID='b'/>",
            2,
        ),
    ];
    for (properties, triples) in valid {
        assert_eq!(described(properties).unwrap().len(), triples, "{properties}");
    }
}

#[test]
fn text_is_what_xml_says_it_is() {
    let cases = [
        ("<e:p>a\r\nb\rc\n\r\nd&#13;&#10;</e:p>", r"a\nb\nc\n\nd\r\n"),
        ("<e:p><![CDATA[a\r\n<&>]]></e:p>", r"a\n<&>"),
        ("<e:p> <![CDATA[a]]> </e:p>", " a "),
        ("<e:p> <!-- b -->a<?c d?>e</e:p>", " ae"),
        ("<e:p><r:Description\r\ne:q='a\r\nb\tc\nd\re&#10;&#9;'/></e:p>", r"a b c d e\n\t"),
    ];
    for (properties, expected) in cases {
        let triples = described(properties).unwrap();
        assert!(triples.iter().any(|it| it.ends_with(&format!(" \"{expected}\""))), "{triples:?}");
    }
}

#[test]
fn only_the_first_real_declaration_of_an_entity_counts() {
    let bodies = [
        "<C xmlns='e:' xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:about='&n;s'/>",
        "<Ontology><Declaration><Class IRI='&n;s'/></Declaration></Ontology>",
    ];
    let (new, old) = ("<!ENTITY n 'e:new&#38;#38;'>", "<!ENTITY n 'e:old'>");
    for body in bodies {
        let read =
            |subset: &str| read(format!("\n<!DOCTYPE d SYSTEM 'a[b' [{subset}]>{body}"), Format::RdfXml);
        for subset in [
            format!("{new} <!-- {old} -->"),
            format!("<!-- it's {old} --><?pi {old} ?> {new}"),
            format!("{new}\r\n{old}"),
            format!("{new} <!ENTITY % n 'e:old'> <!ENTITY m \"{old}\">"),
            format!("<!ELEMENT C (a|b)> <!ATTLIST C a CDATA #IMPLIED> {new}"),
        ] {
            assert!(read(&subset).unwrap().concat().contains("<e:new&s> "), "{body}: {subset}");
        }
        for (more, why) in
            [("<!ATTLIST C xml:lang CDATA 'de'>", "ATTLIST"), ("<!ENTITY % p ''> %p;", "parameter")]
        {
            let error = read(&format!("{new}{more}")).expect_err(more).to_string();
            assert!(error.contains(":2:") && error.contains(why), "{error}");
        }
    }
}

#[test]
fn an_xml_literal_is_canonical_and_keeps_its_comments() {
    let cases = [
        ("", ""),
        (" ", " "),
        ("a<!-- b\r\n -->c<?d  e?><![CDATA[<&>]]>&e;&#13;'", r"a<!-- b\n -->c<?d e?>&lt;&amp;&gt;e:&#xD;'"),
        (
            "<e:a r:z='1' y = '\"&e;\n' xmlns:f='f:'><e:b xml:lang=''/></e:a >",
            r#"<e:a xmlns:e=\"e:\" xmlns:r=\"http://www.w3.org/1999/02/22-rdf-syntax-ns#\" y=\"&quot;e: \" r:z=\"1\"><e:b xml:lang=\"\"></e:b></e:a>"#,
        ),
        ("<a xmlns='f:'><b xmlns=''/></a><c/>", r#"<a xmlns=\"f:\"><b xmlns=\"\"></b></a><c></c>"#),
    ];
    for (content, expected) in cases {
        let triples =
            described(&format!("<e:p r:parseType='Literal' xml:lang='en'>{content}</e:p><e:q>a</e:q>"));
        let literal =
            format!("<e:s> <e:p> \"{expected}\"^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#XMLLiteral>");
        assert_eq!(triples.unwrap(), [&literal, "<e:s> <e:q> \"a\""]);
    }
    assert_eq!(described("<e:p r:parseType='Literal'/><e:q>a</e:q>").unwrap().len(), 2);
}

#[test]
fn a_language_can_be_taken_back_and_a_base_be_relative() {
    let triples = described(
        "<e:p xml:base='http://e/a/' xml:lang='en'><r:Description r:about='n' xml:base='b/' e:a='1'>\
        <e:b xml:lang=''>2</e:b><e:c xml:base='../c/' xml:lang='' r:resource='o' e:d='3'/><e:e r:resource='o'/><e:f>4</e:f>\
        </r:Description></e:p>",
    );
    let turtle = "BASE <http://e/a/b/> PREFIX e: <e:> e:s e:p <n> . <../c/o> e:d '3' . \
        <n> e:a '1'@en ; e:b '2' ; e:c <../c/o> ; e:e <o> ; e:f '4'@en .";
    assert_eq!(triples.unwrap(), read(turtle, Format::Turtle).unwrap());
    assert!(described("<e:p xml:base='http://e/'>a</e:p><e:q xml:base='b/' r:resource='o'/>").is_err());
}

#[test]
fn an_inner_base_of_owl_xml_holds_within_its_element() {
    let text = "<Ontology xml:base='http://e/a/'><SubClassOf xml:base='b/'><Class xml:base='http://f/' IRI='A'/>\
        <Class IRI='B'/></SubClassOf><Declaration><Class IRI='C'/></Declaration></Ontology>";
    let same = "Ontology(SubClassOf(<http://f/A> <http://e/a/b/B>) Declaration(Class(<http://e/a/C>)))";
    assert_eq!(read(text, Format::OwlXml).unwrap(), read(same, Format::Functional).unwrap());
}

#[test]
fn the_line_ends_of_an_entity_are_spaces_in_an_attribute() {
    let text = "<!DOCTYPE d [<!ENTITY a '1\n2&#38;#10;'> <!ENTITY b '&a;\t'>]>\
        <r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:e='e:' r:about='e:s' e:p='&b;'>\
        <e:q>&b;</e:q></r:Description>";
    assert_eq!(read(text, Format::RdfXml).unwrap(), [r#"<e:s> <e:p> "1 2\n ""#, r#"<e:s> <e:q> "1\n2\n\t""#]);
}

#[test]
fn a_carriage_return_of_an_entity_is_a_space_in_an_attribute_unless_it_is_escaped_twice() {
    let text = "<!DOCTYPE d [<!ENTITY a '1&#13;2&#38;#13;'>]>\
        <r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:e='e:' r:about='e:s' e:p='&a;'>\
        <e:q>&a;</e:q></r:Description>";
    assert_eq!(read(text, Format::RdfXml).unwrap(), [r#"<e:s> <e:p> "1 2\r""#, r#"<e:s> <e:q> "1\r2\r""#]);
}

#[test]
fn what_the_owl_api_wrote_is_appended_to_the_base() {
    let xml = "<Prefix name='xml' IRI='http://www.w3.org/XML/1998/namespace'/>";
    let signature =
        "\n<!-- Generated by the OWL API (version 4.5.29) https://github.com/owlcs/owlapi -->\n\n";
    let malformed = format!(
        "<Ontology xml:base='http://e/o'>{xml}<Declaration><Class IRI='http://e:a/C'/></Declaration></Ontology>"
    );
    assert!(read(malformed, Format::OwlXml).is_err());
    let padding = " ".repeat(300_000);
    for (first, last, end) in [(xml, "", ""), ("", "", signature), ("", &padding, signature)] {
        for reference in ["/Plasma", "_0001", "#Plasma", "/a/b", "?id=1"] {
            let text = format!(
                "<Ontology xml:base='http://e/onto/lab'>{first}<SubClassOf><Class IRI='{reference}'/>\
                 <Class IRI='e:C'/></SubClassOf>{last}<Declaration><Class IRI='/D'/></Declaration></Ontology>{end}"
            );
            let same = format!(
                "Ontology(SubClassOf(<http://e/onto/lab{reference}> <e:C>) Declaration(Class(<http://e/onto/lab/D>)))"
            );
            assert_eq!(read(text, Format::OwlXml).unwrap(), read(same, Format::Functional).unwrap());
        }
    }
}

#[test]
fn a_byte_order_mark_overrules_the_declared_encoding() {
    let rdf = "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:e='e:' r:about='e:s' e:p='é'/>";
    let owl = "<Ontology><Declaration><Class IRI='e:é'/></Declaration></Ontology>";
    for (text, encoding) in [(rdf, "ISO-8859-1"), (rdf, "Shift_JIS"), (owl, "windows-1252")] {
        let marked = format!("\u{feff}<?xml version='1.0' encoding='{encoding}'?>{text}");
        assert_eq!(read(marked, Format::RdfXml).unwrap(), read(text, Format::RdfXml).unwrap());
    }
}

#[test]
fn markup_in_a_literal_of_owl_xml_is_refused() {
    let text = "<Ontology><AnnotationAssertion><AnnotationProperty IRI='e:p'/><IRI>e:s</IRI>\
        <Literal>is <b>not</b> infectious</Literal></AnnotationAssertion></Ontology>";
    assert!(read(text, Format::OwlXml).unwrap_err().to_string().contains("only text"));
}

#[test]
fn xml_is_read_in_the_encoding_that_it_declares() {
    let rdf =
        format!("<r:Description xmlns:r='{RDF}' xmlns:e='e:' r:about='e:s'><e:p>*</e:p></r:Description>");
    let owl = "<Ontology><AnnotationAssertion><AnnotationProperty IRI='e:p'/><IRI>e:s</IRI><Literal>*</Literal>\
        </AnnotationAssertion></Ontology>";
    let cases: [(_, &[u8], _); 8] = [
        ("US-ASCII", b"caf&#233;", Some("caf\u{e9}")),
        ("ISO-8859-1", b"caf\xe9 \xc3\xa9 \x80", Some("caf\u{e9} \u{c3}\u{a9} \u{80}")),
        ("windows-1252", b"\x80", Some("\u{20ac}")),
        ("Shift_JIS", b"\x82\xa0", Some("\u{3042}")),
        ("Shift_JIS", b"\xff", None),
        ("US-ASCII", b"caf\xe9", None),
        ("UTF-8", b"caf\xe9", None),
        ("made-up", b"a", None),
    ];
    for (before, after) in [&rdf, owl].map(|xml| xml.split_once('*').unwrap()) {
        for (encoding, bytes, expected) in cases {
            let start = format!("<?xml version='1.0' encoding='{encoding}'?>{before}");
            let text = [start.as_bytes(), &bytes.repeat(9_000), after.as_bytes()].concat();
            let triples = read(text, Format::RdfXml).ok();
            let expected = expected.map(|it| format!("<e:s> <e:p> \"{}\"", it.repeat(9_000)));
            let found = triples.and_then(|all| all.into_iter().find(|it| it.starts_with("<e:s>")));
            assert!(found == expected, "{encoding} in {before}");
        }
    }
}

#[test]
fn five_attributes_need_no_prefix() {
    for properties in [
        "<e:p><e:C @about='e:o' @type='e:D' e:q='a'/></e:p>",
        "<e:p xml:base='http://e/' @ID='t'><e:C @ID='o'/></e:p>",
        "<e:p @resource='e:o' @type='e:C'/>",
        "<e:p xmlns='e:' @parseType='Resource'><q @resource='e:o'/></e:p>",
        "<e:p @parseType='Collection'><e:C @about='&e;o'/></e:p>",
        "<e:p @parseType='Literal'><a about='kept' lang='en'/></e:p>",
    ] {
        let [bare, prefixed] = ["", "r:"].map(|it| described(&properties.replace('@', it)).unwrap());
        assert_eq!(bare, prefixed, "{properties}");
    }
    let root = format!("<Ontology xmlns='http://www.w3.org/2002/07/owl#' xmlns:r='{RDF}' about='e:o'/>");
    assert!(read(root, Format::RdfXml).unwrap()[0].starts_with("<e:o> "));
    for (properties, expected) in [
        ("<e:p datatype='e:t'>a</e:p>", "`datatype` needs a prefix"),
        ("<e:p resource='e:a' r:resource='e:b'/>", "rdf:resource is repeated"),
        ("<e:p about='e:o'/>", "cannot have rdf:about"),
    ] {
        let error = described(properties).unwrap_err().to_string();
        assert!(error.contains(":3:") && error.contains(expected), "{error}");
    }
}

#[test]
fn entities_may_be_declared_in_any_order_and_a_faulty_one_matters_only_if_it_is_used() {
    let entities = "<!ENTITY a '&b;&c;a'> <!ENTITY loop '&loop;'> <!ENTITY b '&c;b&amp;'> <!ENTITY open '&none;'> \
        <!ENTITY text '&tag;'> <!ENTITY tag '<b/>'> <!ENTITY sign '&#38;'> <!ENTITY c 'e:'>";
    for body in [
        format!("<r:Description xmlns:r='{RDF}' r:about='&USED;' r:type='e:C'/>"),
        "<Ontology><Declaration><Class IRI='&USED;'/></Declaration></Ontology>".into(),
    ] {
        let using =
            |name| read(format!("<!DOCTYPE d [{entities}]>{}", body.replace("USED", name)), Format::RdfXml);
        assert!(using("a").unwrap()[0].starts_with("<e:b&e:a> "), "{body}");
        for name in ["loop", "open", "text", "sign"] {
            assert!(using(name).unwrap_err().to_string().contains(name), "{name} in {body}");
        }
    }
}
