//! Holds it against the full parser.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;

const HEAD: &str = r#"<?xml version="1.0"?>
<!DOCTYPE rdf:RDF [<!ENTITY e "http://e/">]>
<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#"
  xmlns="http://d/" xmlns:e='&e;ns#' xml:base="http://b/c/d">"#;

const PLAIN: &[&str] = &[
    "\n<rdf:Description rdf:about=\"http://e/a/../b\">\r\n <e:p rdf:resource=\"&e;x\"/><q> </q><q/>\n</rdf:Description>",
    "<e:C rdf:about='é'><e:p xml:lang=\"EN-gb\">a&lt;\r\n\"\\&#13;\t</e:p><e:p rdf:datatype=\"#int\">1</e:p></e:C>",
    "<!-- c --><C><p>\n<D rdf:nodeID=\"n\"><p rdf:nodeID=\"m.\"></p></D> <!-- c --> </p><p><rdf:Description/></p></C>",
    "<C><p rdf:parseType=\"Collection\"><D/><rdf:Description rdf:about=\"\"/><D><q/></D></p><p rdf:parseType=\"Collection\"/></C>",
    "<C><p rdf:parseType=\"Resource\"><q rdf:parseType='Resource'/><rdf:type rdf:resource=\"T\"/></p></C>",
    "<C><p rdf:datatype=\"http://www.w3.org/2001/XMLSchema#string\">s</p></C>",
    "<C rdf:ID=\"i\"><p rdf:ID=\"j\">t</p></C>",
    "<C><p rdf:ID=\"k\" rdf:parseType=\"Collection\"><D/></p><p rdf:ID=\"l\" rdf:parseType=\"Resource\"><q/></p></C>",
];

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "<", ">", "/", "\"", "'", " ", "\n", "\r", "\t", "&", ":", "-", "x", "é", "\0", "\x0c", "=", "<!---->", "<![CDATA[<]]>", "<?p?>", "<rdf:li/>",
    " xml:lang=''", " xml:lang='de'", " xml:base='x/'", " e:a='v'", " rdf:ID='i'", " rdf:about='a'", " xmlns='http://o/'", "<q/>", "</rdf:RDF>",
];

/// The triples with their blank nodes numbered, or else the first error.
fn outcome(quads: Quads) -> Result<Vec<String>, String> {
    let mut numbers = HashMap::new();
    let mut show = |term: Term| match &term {
        Term::BlankNode(node) if let Some(id) = crate::document::made_up_id(node.as_ref()) => {
            let next = numbers.len();
            numbers.entry(id).or_insert(next).to_string()
        }
        _ => term.to_string(),
    };
    let terms = quads.map(|quad| {
        quad.map(|it| [it.subject.into(), it.predicate.into(), it.object].map(&mut show).join(" "))
    });
    terms.collect::<Result<_, _>>().map_err(|it| it.to_string())
}

#[test]
fn plain_children_need_no_other_parser_in_a_text_of_any_length() {
    let mut root = Root::of(HEAD, None).unwrap();
    PLAIN
        .iter()
        .for_each(|child| assert_eq!(root.child(child, &mut Vec::new()), Some(child.len()), "{child}"));
    let (many, long) =
        (PLAIN[..6].concat().repeat(3000), format!("<C><p>{}</p></C>", "é".repeat(BUFFER_BYTES / 4)));
    for end in [
        "</rdf:RDF>\n",
        "",
        "<C rdf:ID='i'/></rdf:RDF>",
        &format!("<C><p>{}</p></C></rdf:RDF>", "a".repeat(BUFFER_BYTES)),
    ] {
        let text = [HEAD, PLAIN[6], &many, &long, end].concat();
        assert!(
            outcome(quads(text.as_bytes(), None)) == outcome(xml::quads(text.as_bytes(), None)),
            "{end:.30}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 30_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn triples_and_errors_are_those_of_the_full_parser(
        children in vec(select(PLAIN), 0..5),
        damage in vec((any::<Index>(), 0..3_usize, select(FRAGMENTS)), 0..3),
    ) {
        let mut text = [HEAD, &children.concat(), "</rdf:RDF>\n"].concat().into_bytes();
        for (place, removed, inserted) in damage {
            let start = place.index(text.len() + 1);
            text.splice(start..text.len().min(start + removed), inserted.bytes());
        }
        let base = || Iri::parse("file:///f".to_owned()).ok();
        prop_assert_eq!(outcome(quads(&text[..], base())), outcome(xml::quads(&text[..], base())), "{}", String::from_utf8_lossy(&text));
    }
}
