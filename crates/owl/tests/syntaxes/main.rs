//! JSON-LD and the syntaxes of OWL against the same in Turtle; telling them apart; and following imports.
//! Only this crate has all the readers, so those of RDF/XML and JSON-LD are compared here too.

mod curators;
mod imports;
mod mappings;
mod obo;
mod obo_names;
mod xml;

use std::path::{Path, PathBuf};

use oxrdf::dataset::CanonicalizationAlgorithm;
use oxrdf::{Graph, Triple};
use tessera_rdf::{Budget, Compression, Error, Format, Imports, Pieces, Scope, from_text};

const PAIRS: [(Format, &str, &str); 4] = [
    (Format::Functional, include_str!("family.ofn"), include_str!("family.ttl")),
    (Format::OwlXml, include_str!("family.owx"), include_str!("family.ttl")),
    (Format::Obo, include_str!("limbs.obo"), include_str!("limbs.ttl")),
    (Format::JsonLd, include_str!("people.jsonld"), include_str!("people.ttl")),
];

/// The sorted triples, with canonical blank nodes, as a node with little memory reads them.
fn read(text: impl AsRef<[u8]>, format: Format) -> Result<Vec<String>, Error> {
    read_in(Scope::of_file(0), text, format)
}

fn read_in(scope: Scope, text: impl AsRef<[u8]>, format: Format) -> Result<Vec<String>, Error> {
    tessera_owl::install();
    let (mut graph, budget) = (Graph::new(), Budget::new(64 << 20));
    for piece in Pieces::new(text.as_ref(), format, Compression::None, scope, &budget) {
        for triple in piece?.parse()?.iter() {
            let [subject, predicate, object] = triple.map(|term| from_text(term).unwrap());
            graph.insert(&Triple::from_terms(subject, predicate, object).unwrap());
        }
    }
    graph.canonicalize(CanonicalizationAlgorithm::Unstable);
    let mut triples: Vec<_> = graph.iter().map(|triple| triple.to_string()).collect();
    triples.sort();
    Ok(triples)
}

#[test]
fn each_syntax_says_what_its_turtle_says_whatever_the_file_is_called() {
    for (format, text, turtle) in PAIRS {
        let expected = read(turtle, Format::Turtle).unwrap();
        assert_eq!(read(text, format).unwrap(), expected, "{format:?}");
        for text in [text, turtle] {
            assert_eq!(read(format!("\u{feff}{text}"), Format::RdfXml).unwrap(), expected, "{format:?}");
        }
    }
}

#[test]
fn a_byte_order_mark_and_either_quotes_are_accepted() {
    let xml = r#"<!DOCTYPE r:RDF [ <!ENTITY e 'http://e/'> <!ENTITY o '"o"'> <!ENTITY unused "it's 'so'"> ]>
        <r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns="http://e/">
        <r:Description r:about="&e;s"><p>&o;</p></r:Description></r:RDF>"#;
    let triple = r#"<http://e/s> <http://e/p> "\"o\"""#;
    let line = &format!("{triple} .");
    for (format, text) in
        [(Format::RdfXml, xml), (Format::RdfXml, line), (Format::NTriples, line), (Format::Turtle, line)]
    {
        assert_eq!(read(format!("\u{feff}{text}"), format).unwrap(), [triple], "{format:?}");
    }
}

#[test]
fn relative_iris_are_resolved_as_rfc_3986_says() {
    let turtle = "@base <BASE> . <REFERENCE> a <e:C> .";
    let syntaxes = [
        (Format::Turtle, turtle),
        (Format::TriG, turtle),
        (Format::JsonLd, r#"{"@context": {"@base": "BASE"}, "@id": "REFERENCE", "@type": "e:C"}"#),
        (
            Format::RdfXml,
            "<C xmlns='e:' xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xml:base='BASE' r:about='REFERENCE'/>",
        ),
        (
            Format::OwlXml,
            "<Ontology xml:base='BASE'><Declaration><Class IRI='REFERENCE'/></Declaration></Ontology>",
        ),
    ];
    let cases = [
        ("http://e/a/./b/c", "d", "http://e/a/b/d"),
        ("http://e/a/../b/c", "d", "http://e/b/d"),
        ("http://e/a/./b/c", "../../d", "http://e/d"),
        ("http://e/a/b/..", "d", "http://e/a/b/d"),
        ("http://e/a", "//f/g/../d", "http://f/d"),
        // The base's own path, and an absolute IRI, stay as they are.
        ("http://e/a/./b", "#d", "http://e/a/./b#d"),
        ("http://e/a", "http://f/g/../d", "http://f/g/../d"),
    ];
    for (format, text) in syntaxes {
        for (base, reference, expected) in cases {
            let triples = read(text.replace("BASE", base).replace("REFERENCE", reference), format).unwrap();
            assert!(triples[0].starts_with(&format!("<{expected}> ")), "{format:?}: {triples:?}");
        }
    }
}

#[test]
fn a_text_that_is_in_no_format_is_refused_in_every_format() {
    let junk = [
        "Not Found",
        "404: Not Found",
        "Error: rate limit exceeded\nRetry-After: 60",
        "! nothing",
        r#"{"error": "not found", "code": 404}"#,
        r#"[{"message": "forbidden"}]"#,
        r#"{"@timestamp": "2026-01-01T00:00:00Z", "status": 502}"#,
        r#"{"@odata.context": "http://e/$metadata", "error": {"@type": "http://e/Error"}}"#,
        r#"{"@context": {}, "@id": "http://e/errors/1", "error": "gone"}"#,
        "error: no such release\n[]\n",
        "error: no such release\n[exit status 1]\n",
        "null",
        r#""gone""#,
        "<?xml version='1.0'?>",
        "<!-- down for maintenance -->",
        "<Error xmlns='http://e/'><Code>NoSuchKey</Code></Error>",
        "<html><body>Not found</body></html>",
        "\0\0\0\0",
    ];
    for format in Format::ALL {
        for text in junk {
            assert!(read(text, format).is_err_and(|it| it.is_bad_input()), "{format:?}: {text}");
        }
        let may_be_empty = format.is_line_based() || matches!(format, Format::Turtle | Format::TriG);
        assert_eq!(read("", format).is_ok(), may_be_empty, "{format:?}");
    }
    let without_content = [
        (Format::JsonLd, "[]"),
        (Format::JsonLd, r#"{"@graph": []}"#),
        (Format::RdfXml, "<RDF xmlns='http://www.w3.org/1999/02/22-rdf-syntax-ns#'/>"),
        (Format::Obo, "format-version: 1.4"),
    ];
    for (format, text) in without_content {
        assert!(read(text, format).is_ok(), "{text}");
    }
}

#[test]
fn a_document_that_is_cut_short_is_refused() {
    for (format, text, _) in PAIRS.into_iter().filter(|(format, ..)| *format != Format::Obo) {
        for end in (1..text.trim_end().len()).step_by(7) {
            assert!(read(&text[..end], format).is_err_and(|it| it.is_bad_input()), "{format:?} at {end}");
        }
    }
}

#[test]
fn refusals_say_what_is_wrong() {
    let cases: [(&[u8], &str); 15] = [
        (b"<!DOCTYPE html><html><body>Not found", "does not declare the namespace of RDF"),
        (b"[Term]\nid: X:1\nname: M\xfcller cell\n", ":3:8: the text is not UTF-8"),
        (b"<Ontology><Declaration><Class IRI='e:A' \xfc=''/></Declaration></Ontology>", "invalid utf-8"),
        (b"\xff\xfe<\0", "UTF-16"),
        (br#"{"graphs": [{"nodes": []}]}"#, "OBO Graphs"),
        (br#"{"@context": "http://127.0.0.1:1/context", "@id": "e:s"}"#, "nothing is ever fetched"),
        (br#"{"@id": "e:s", "e:p": {"@id": "near"}}"#, "`near` is relative"),
        (b"{\n\"@id\": }", ":2:8: expected value"),
        (b"Ontology(\nSubClassOf(x:A x:B))", ":2:15: the prefix x: is not declared"),
        (b"Ontology(\n\nSubClassOf(<e:A>))", ":3:18: `SubClassOf` is unknown here, or has the wrong"),
        (b"Ontology(DataPropertyAssertion(<e:p> <e:s> 5))", "a literal needs quotes"),
        (b"<!DOCTYPE r [<!ENTITY e SYSTEM 'e.xml'>]><Ontology><Import>&e;</Import>", "entity"),
        (b"Ontology(ClassAssertion(<e:A> \"a\"))", "a literal cannot be a subject"),
        (b"<Ontology>\n<Declaration><Class IRI='A'/></Declaration></Ontology>", "not an absolute IRI"),
        (b"ontology: o\n\n[Term]\nid: A:1\ndef: \"open", ":5:1: a quote is not closed"),
    ];
    for (text, expected) in cases {
        let error = read(text, Format::RdfXml).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains(expected), "{error}, not {expected}");
    }
}

#[test]
fn expressions_cannot_nest_without_end() {
    for (start, level) in [
        ("<Ontology>", "<ObjectComplementOf>"),
        ("Ontology(SubClassOf(<e:A> ", "ObjectComplementOf("),
        ("Class: <e:A> SubClassOf: ", "(not "),
        ("Class: <e:A> SubClassOf: ", "Annotations: "),
    ] {
        let error = read(start.to_owned() + &level.repeat(100_000), Format::RdfXml).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains("nest"), "{error}");
    }
}

#[test]
fn a_misspelt_keyword_in_a_context_is_named() {
    let text =
        r#"{"@context": {"@Language": "de", "@vocab": "e:", "p": {"@container": "@set"}}, "p": "Leber"}"#;
    let mut pieces = Pieces::new(
        text.as_bytes(),
        Format::JsonLd,
        Compression::None,
        Scope::of_file(0),
        &Budget::unlimited(),
    );
    pieces.by_ref().for_each(|piece| drop(piece.unwrap()));
    assert!(pieces.left_out.get().unwrap().ends_with(": `@Language`"));
}

#[test]
fn nothing_is_added_that_could_not_be_read_again() {
    let (rdf, half) = ("http://www.w3.org/1999/02/22-rdf-syntax-ns#", "a".repeat(9 << 20));
    let untagged = format!("<e:s> <e:p> \"a\"^^<{rdf}langString> .");
    let cases = [
        (
            Format::RdfXml,
            format!("<C xmlns='e:' xmlns:r='{rdf}'><p r:datatype='{rdf}langString'>a</p></C>"),
            "language",
        ),
        (Format::JsonLd, format!(r#"{{"e:p": {{"@value": "a", "@type": "{rdf}langString"}}}}"#), "language"),
        (Format::Patch, format!("A {untagged}"), "language"),
        (Format::Patch, format!("D {}", untagged.replace("e:s", "s")), "scheme"),
        (Format::Turtle, format!("PREFIX : <e:{half}> :{half} <e:p> 1 ."), "longer than 16 MiB"),
        (Format::NTriples, format!("<e:s> <e:p> \"{half}{half}\" ."), "longer than 16 MiB"),
        (Format::Patch, format!("A <e:s> <e:p> \"{half}{half}\" ."), "longer than 16 MiB"),
        (Format::NQuads, format!("<e:s> <e:p> <e:o> <e:{half}{half}> ."), "longer than 16 MiB"),
        (Format::NTriples, format!("_:{} <e:p> <e:o> .", "a".repeat((16 << 20) - 3)), "longer than 16 MiB"),
        (Format::NTriples, format!("<e:s> <e:p> \"{}\" .", "\u{1}".repeat(3 << 20)), "longer than 16 MiB"),
    ];
    for (format, text, why) in cases {
        let error = tessera_rdf::parse_document(&text, format).map(drop).expect_err(why);
        assert!(error.is_bad_input() && error.to_string().contains(why), "{format:?}: {error}");
    }
    // Release 0.2 may have stored it.
    assert_eq!(read(format!("D {untagged}"), Format::Patch).unwrap(), [untagged.trim_end_matches(" .")]);
}

#[test]
fn the_longest_terms_can_be_read_again_in_any_company_and_longer_ones_can_be_deleted() {
    let (longest, too_long) = (format!("\"{}\"", "a".repeat((16 << 20) - 2)), "a".repeat(70 << 20));
    // Rules and equality bring terms together that no input had in one line.
    let derived = format!("<e:{}> <e:p> {longest} .", "a".repeat(1 << 20));
    for (format, text) in [
        (Format::NTriples, format!("{derived}\n")),
        (Format::Patch, format!("A {derived}\n")),
        (Format::Patch, format!("D <e:s> <e:p> \"{too_long}\" <e:g> .\n")),
    ] {
        let budget = Budget::unlimited();
        let pieces = Pieces::new(text.as_bytes(), format, Compression::None, Scope::of_file(0), &budget);
        let triples = pieces.map(|piece| piece.unwrap().parse().unwrap().triples.len());
        assert_eq!(triples.sum::<usize>(), 1, "{format:?}");
    }
}

#[test]
fn json_ld_that_the_parser_would_misread_is_refused() {
    let list = r#""l": {"@id": "e:l", "@container": "@list"}"#;
    let index = r#""in": {"@id": "e:in", "@container": "@index"}, "p": "e:outer""#;
    let typed = format!(r#"{index}, "T": {{"@id": "e:T", "@context": {{"p": "e:inner"}}}}"#);
    let by_type = format!(r#"{typed}, "by": {{"@id": "e:by", "@container": ["@type"]}}"#);
    let map = r#""in": {"k": {"@id": "e:o", "p": 1}}"#;
    let read =
        |context: &str, body: &str| read(format!(r#"{{"@context": {{{context}}}, {body}}}"#), Format::JsonLd);
    let cases = [
        (&*typed, &*format!(r#""@type": "T", {map}"#), "own context (`in`)"),
        (&by_type, &format!(r#""by": {{"T": {{{map}}}}}"#), "own context (`in`)"),
        (&format!(r#"{index}, "@propagate": false"#), map, "own context (`in`)"),
        (
            &format!(r#"{typed}, "q": {{"@id": "e:q", "@context": {{}}}}"#),
            r#""@type": "T", "q": {"p": 1}"#,
            "own context (`q`)",
        ),
        (&typed, r#""@type": "T", "@nest": {"p": 1}"#, "own context (`@nest`)"),
        (&format!(r#"{typed}, "n": "@nest""#), r#""@type": "T", "n": [{"p": 1}]"#, "own context (`n`)"),
        (r#""g": {"@id": "e:g", "@container": "@graph"}"#, r#""g": 1"#, "a @graph container (`g`)"),
        (r#""q": {"@id": "e:q", "@context": {"q": "e:r"}}"#, r#""q": 1"#, "defines anew (`q`)"),
        ("", r#""undefined": {"e:p": 1}"#, "`undefined` has data below it"),
        ("", r#""e:p": 2e20"#, "2e20 is not read"),
        ("", r#""e:p": 89014103211118510721"#, ":1:25: 89014103211118510721 would be rounded"),
        ("", r#""e:p": [1, -9007199254740993.0]"#, "would be rounded"),
        (r#""l": {"@id": "e:l", "@container": "@list"}"#, r#""l": {"@set": [1]}"#, "a @set in a list (`l`)"),
        (
            r#""l": {"@id": "e:l", "@container": "@list"}, "s": "@set""#,
            r#""l": [{"s": [1]}]"#,
            "a @set in a list",
        ),
        (list, r#""l": {"@list": [[1, 2], [3]]}"#, "an array in a @list"),
        (list, r#""l": [{"@list": [[1, 2], [3]]}]"#, "an array in a @list"),
        (list, r#""l": {"@value": null}"#, "a null @value in a list (`l`)"),
        ("", r#""e:p": 1, "e:p": 2"#, ":1:32: the key `e:p` is repeated"),
        ("", r#""@graph": [{"e:p": {"e:q": 1, "e:\u0071": 2}}]"#, "`e:q` is repeated"),
        (r#""p": "e:p", "p": "e:q""#, r#""p": 1"#, "`p` is repeated"),
        (r#""@language": "en", "p": {"@id": "e:p", "@type": "@none"}"#, r#""p": "a""#, "@none (`p`)"),
        (
            r#""p": {"@id": "e:p", "@type": "@json", "@container": "@list"}"#,
            r#""p": true"#,
            "container (`p`)",
        ),
        (index, r#""in": {"k": {"@list": [[]]}}"#, "an array in a @list"),
        ("", r#""e:p": {"@list": [[], 1]}"#, "an array in a @list"),
        (index, r#""in": [{"@id": "e:o"}]"#, "in place of a map (`in`)"),
        (
            r#""p": {"@id": "e:p", "@type": "@id", "@container": "@id"}"#,
            r#""p": {"e:k": "e:o"}"#,
            "an @id map (`p`)",
        ),
        ("", r#""undefined": {"@included": {"e:p": 1}}"#, "`undefined` has data below it"),
        ("", r#""undefined": {"@reverse": {"e:p": {"@id": "e:s"}}}"#, "`undefined` has data below it"),
        (r#""@base": null"#, r#""@id": "c", "e:p": 1"#, "`c` is not a valid IRI"),
        ("", r#""@id": "http://e/a b", "e:p": 1"#, "not a valid IRI"),
        (r#""@vocab": "http://e/""#, r#""first name": 1"#, "not a valid IRI"),
        ("", r#""@id": "_:a/b", "e:p": 1"#, "the label `_:a/b`"),
        ("", r#""@id": "_:a/b", "@graph": {"e:p": 1}"#, "the label `_:a/b`"),
        ("", r#""e:p": {"@value": "a", "@language": "en_GB"}"#, "not a valid language tag"),
    ];
    for (context, body, expected) in cases {
        let error = read(context, body).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains(expected), "{error}, not {expected}");
    }

    // Each feature alone is read.
    let plain = format!(r#""@id": "e:s", {map}"#);
    let cases = [
        (&*typed, &*plain, "<e:o> <e:outer>"),
        (&typed, r#""@id": "e:s", "@type": "T", "p": 1"#, "<e:s> <e:inner>"),
        (
            "",
            r#""e:p": [18446744073709551615, 1.5e19, "\" 89014103211118510721"]"#,
            "\"18446744073709551615\"",
        ),
        ("", r#""@id": "e:s", "undefined": {"too": 1}, "e:p": 1"#, "<e:s> <e:p>"),
        (list, r#""l": [[1, 2], {"@list": [3]}], "e:p": {"@value": null}"#, "<e:l>"),
        (r#""none": null"#, r#""@id": "e:s", "none": {"e:p": "a b:"}, "e:p": 1"#, "<e:s> <e:p>"),
    ];
    for (context, body, expected) in cases {
        assert!(read(context, body).unwrap().concat().contains(expected), "{body}");
    }
}

#[test]
fn imports_are_followed_through_the_catalog() {
    tessera_owl::install();
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, text).unwrap();
        path
    };
    let main = write("main.owl", "Ontology(<e:main> Import(<e:a>) Import(<e:given>) Import(<e:absent>))");
    let given = write("other/given.owl", "Ontology(<e:g> <e:given>)");
    let a = write("imports/a b.obo", "import: e:main\nimport: e:more/c.ttl\nimport: e:absent\nimport: e:web");
    let c = write("more/c.ttl", "<e:c> <http://www.w3.org/2002/07/owl#imports> <e:a> .");
    let listed = |list: &[(&str, &Path)]| -> Vec<(String, PathBuf)> {
        list.iter().map(|&(iri, path)| (iri.into(), path.into())).collect()
    };
    let files = [main.clone(), given];
    assert_eq!(Imports::of(&files, &[]).unwrap().missing, listed(&[("e:a", &main), ("e:absent", &main)]));
    write(
        "catalog-v001.xml",
        r#"<catalog><group xml:base="imports/"><uri name="e:a" uri="a%20b.obo"/></group>
           <uri name="e:web" uri="http://127.0.0.1:1/web.owl"/>
           <rewriteURI uriStartString="e:more/" rewritePrefix="more/"/></catalog>"#,
    );
    let (found, missing) = ([("e:a", &*a), ("e:more/c.ttl", &c)], [("e:absent", &*main), ("e:web", &a)]);
    assert_eq!(
        Imports::of(&files, &[]).unwrap(),
        Imports { found: listed(&found), missing: listed(&missing) }
    );
}

#[test]
fn an_import_cannot_leave_the_folder_of_the_input() {
    tessera_owl::install();
    let outside = tempfile::tempdir().unwrap();
    let (secret, folder) = (outside.path().join("secret.ttl"), outside.path().join("ontology"));
    let main = folder.join("main.ofn");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(&secret, "<e:s> <e:p> <e:o> .").unwrap();
    std::fs::write(&main, "Ontology(<e:main> Import(<e:/../secret.ttl>))").unwrap();
    std::os::unix::fs::symlink(&secret, folder.join("link.ttl")).unwrap();
    std::os::unix::fs::symlink(outside.path(), folder.join("up")).unwrap();
    let uri = |place: &str| format!("<uri name='e:/../secret.ttl' uri='{place}'/>");
    let entries = [
        uri("../secret.ttl"),
        uri("%2E%2E/secret.ttl"),
        uri(&format!("file://{}", secret.display())),
        uri(&secret.to_string_lossy()),
        uri("link.ttl"),
        uri("up/secret.ttl"),
        format!("<group xml:base='..'>{}</group>", uri("secret.ttl")),
        "<rewriteURI uriStartString='e:' rewritePrefix='.'/>".to_owned(),
    ];
    for entry in entries {
        std::fs::write(folder.join("catalog-v001.xml"), format!("<catalog>{entry}</catalog>")).unwrap();
        let error = Imports::of(std::slice::from_ref(&main), &[]).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains("outside"), "{entry}: {error}");
        assert_eq!(Imports::of(std::slice::from_ref(&main), &[folder.join("..")]).unwrap().found.len(), 1);
        assert_eq!(Imports::of(&[main.clone(), secret.clone()], &[]).unwrap(), Imports::default(), "{entry}");
    }
}
