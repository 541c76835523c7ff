//! What the parser of RDF/XML would drop or alter, if it were left alone.

use tessera_rdf::{Error, Format};

use crate::read;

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
