//! Turtle and TriG in pieces, against `oxttl` on the whole text. `PROPTEST_CASES` makes it longer.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tessera_rdf::{
    BadLines, Budget, Chunk, Compression, Error, Format, Pieces, Scope, Source, parse_document,
};

#[rustfmt::skip]
const NAMES: &[&str] = &[
    ":a", ":b.c", "p:", "p:1", "p:a:b", "p:%41", r"p:a\.", r"p:\#\/", ":é", "p.q:x", "base:prefix", "<http://e/x>", "<r>", "<#f>", "<>",
    "<http://e/../y>", r"<e:\u00e9>", "rdf:langString", "xsd:string", "<urn:x-arq:DefaultGraph>", "h:80",
];
#[rustfmt::skip]
const LABELS: &[&str] = &["_:a", "_:b.c", "_:1", "_:é", "_:ffffffffffffffff", "_:a", "_:1", "_:b-", "_:f0123456789abcdef0"];
#[rustfmt::skip]
const STRINGS: &[&str] = &[
    "\"\"", "''", "\"a . [ # <\"", "'a\"b'", r#""\"\\\t""#, r"'\'\u00e9'", "\"é\t\"", "\"\"\"a .\n\"b\"\" ( .\r\n\"\"\"", "'''\n@prefix : <x:> .\n'''",
];
#[rustfmt::skip]
const OTHERS: &[&str] = &["1", "-2", "+1.50", ".5", "1e3", "1.E-3", "true", "false", "[]", "()"];
#[rustfmt::skip]
const DIRECTIVES: &[&str] = &[
    "@prefix : <http://other/> .", "PREFIX p: <q/>", "prefix base: <e:b#>", "@base <sub/dir> .", "BASE <http://b/>", "# <a \"comment' [ .\n",
];
#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "", " ", "\n", "\r", ".", " .\n", ";", ",", "#", "<", ">", "<<", "\"", "'", "\"\"\"", "\\", "_:", "-", ":", "@", "@en", "@prefix", "^^", "%",
    "[", "]", "(", ")", "{", "}", "|", "~", "a", "e", "7", "é", "×", "\0", "\u{feff}", "\u{e0001}", "GRAPH", "version", "\\u00e9", "\\U",
];
const START: &str = "@prefix : <http://e/a#> . @prefix p: <e:> . @prefix p.q: <http://e/./b/> . PREFIX base: <e:c/>\n\
    @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> . @prefix xsd: <http://www.w3.org/2001/XMLSchema#> .\n\
    @prefix h: <http://h:> .\n";

fn one_of(texts: &'static [&'static str]) -> BoxedStrategy<String> {
    select(texts).prop_map(str::to_owned).boxed()
}

fn properties(object: BoxedStrategy<String>) -> impl Strategy<Value = String> {
    let verb = prop_oneof![one_of(&NAMES[..12]), one_of(&["a"])];
    let property =
        (verb, vec(object, 1..3)).prop_map(|(verb, objects)| format!("{verb} {}", objects.join(",")));
    (vec(property, 1..3), select(&[";", " ;\n", ";;"][..]), select(&["", " ", ";"][..]))
        .prop_map(|(properties, between, end)| properties.join(between) + end)
}

fn object() -> BoxedStrategy<String> {
    let tags = &["", "", "@en", "@EN-gb", " @base", "@de-1996"];
    let suffix = prop_oneof![3 => one_of(tags), 1 => one_of(NAMES).prop_map(|name| format!("^^{name}"))];
    let literal = (one_of(STRINGS), suffix).prop_map(|(string, suffix)| string + &suffix);
    let leaf = prop_oneof![3 => one_of(NAMES), 1 => one_of(LABELS), 3 => literal, 3 => one_of(OTHERS)];
    let nested = |inner: BoxedStrategy<String>| {
        let list = (vec(inner.clone(), 0..4), select(&[" ", " ", " ", "\n", ""][..]));
        prop_oneof![
            properties(inner).prop_map(|it| format!("[{it}]")),
            list.prop_map(|(items, between)| format!("({})", items.join(between)))
        ]
    };
    leaf.prop_recursive(3, 12, 3, nested).boxed()
}

fn statements() -> impl Strategy<Value = String> {
    let subject = prop_oneof![
        4 => one_of(NAMES),
        1 => one_of(LABELS),
        1 => properties(object()).prop_map(|it| format!("[{it}]")),
        1 => vec(object(), 0..3).prop_map(|it| format!("({})", it.join(" "))),
    ];
    let triples = prop_oneof![
        6 => (subject, properties(object())).prop_map(|(subject, rest)| format!("{subject} {rest}")),
        1 => properties(object()).prop_map(|it| format!("[{it}]")),
    ];
    let end = one_of(&[" .\n", ".\n", " .\r\n", " . ", " .\r", ". # a .\n"]);
    vec((triples, end).prop_map(|(triples, end)| triples + &end), 0..3).prop_map(|all| all.concat())
}

fn document() -> impl Strategy<Value = String> {
    let name = one_of(&["", ":g", "GRAPH p:", "<g>", "_:g", "graph []", "<urn:x-arq:DefaultGraph>"]);
    let graph = (name, statements(), select(&["}\n", ":a :b :c}", "} "][..]));
    let part = prop_oneof![
        5 => statements(),
        2 => (one_of(DIRECTIVES), select(&["\n", " "][..])).prop_map(|(directive, end)| directive + end),
        1 => graph.prop_map(|(name, statements, end)| format!("{name} {{\n{statements}{end}")),
    ];
    (select(&["", "@base <http://e/d/f> .", "\u{feff}BASE <http://e/>"][..]), vec(part, 1..5))
        .prop_map(|(base, parts)| format!("{base}{START}{}", parts.concat()))
}

fn quads(chunks: &[Chunk]) -> Vec<String> {
    let mut quads = Vec::new();
    for chunk in chunks {
        for (_, graph, triples) in chunk.changes() {
            let text = |at: u32| String::from_utf8_lossy(chunk.terms.get(at as usize));
            quads
                .extend(triples.iter().map(|triple| format!("{:?} {:?}", triple.map(text), graph.map(text))));
        }
    }
    quads
}

fn pieces(text: &[u8], format: Format, bytes: usize) -> Pieces<'_> {
    Pieces::new(text, format, Compression::None, Scope::of_file(0), &Budget::new(32 << 20))
        .with_piece_bytes(bytes)
}

/// The last piece is parsed first, so that none can lean on another.
fn in_pieces(text: &[u8], format: Format, bytes: usize) -> Result<Vec<Chunk>, Error> {
    let pieces = Vec::from_iter(pieces(text, format, bytes));
    let chunks = Vec::from_iter(pieces.into_iter().rev().map(|piece| piece?.parse()));
    chunks.into_iter().rev().collect()
}

fn whole(text: &[u8], format: Format) -> Result<Vec<String>, Error> {
    parse_document(text, format).map(|chunk| quads(&[chunk]))
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: std::env::var("PROPTEST_CASES").map_or(3_000, |cases| cases.parse().unwrap()),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn pieces_give_the_quads_or_the_error_of_the_whole(
        text in document(),
        damage in vec((any::<Index>(), 0..3_usize, select(FRAGMENTS)), 0..4),
    ) {
        let whole_text = text.into_bytes();
        let damaged = damage.iter().map(|(place, removed, inserted)| {
            let start = whole_text.len() - place.index(whole_text.len() + 1 - START.len());
            [&whole_text[..start], inserted.as_bytes(), whole_text.get(start + removed..).unwrap_or_default()].concat()
        });
        for text in damaged.chain([whole_text.clone()]) {
            for (format, bytes) in [(Format::Turtle, 1), (Format::TriG, 1), (Format::TriG, 1 << 16)] {
                let found = in_pieces(&text, format, bytes).map(|chunks| quads(&chunks));
                prop_assert_eq!(found, whole(&text, format), "{:?}:\n{}", format, String::from_utf8_lossy(&text));
            }
        }
    }
}

#[test]
fn an_escape_that_swallows_the_end_of_its_term_has_the_error_of_the_whole() {
    for term in [r"'\u00'", r#""""\U""""#, r"<e:\U>"] {
        let text = format!("<e:s> <e:p> {term}.\n<e:s> <e:p> 'a', \"b\" .\n");
        let found = in_pieces(text.as_bytes(), Format::Turtle, 1).map(|chunks| quads(&chunks));
        assert_eq!(found, whole(text.as_bytes(), Format::Turtle));
    }
}

fn long_document() -> String {
    let statement = |number| format!(":s{number} :p [ :q ( {number}.5 \"\"\"a .\n. b\"\"\" ) ], _:b .\n");
    format!("{START}{}", String::from_iter((0..4_000).map(statement)))
}

#[test]
fn a_long_document_is_cut_before_it_is_parsed() {
    // Only the parser can tell that the prefix is missing.
    let text = format!("missing:a <e:p> 1 .\n{}", long_document());
    let pieces =
        Vec::from_iter(pieces(text.as_bytes(), Format::Turtle, 64 << 10).map(|it| it.unwrap().parse()));
    assert!(pieces.len() > 10 && pieces[0].is_err() && pieces[1..].iter().all(Result::is_ok));
}

#[test]
fn what_cannot_be_cut_goes_on_from_the_pieces_before_it() {
    let deep = format!(":a :b {}1{} .", "[ :c ".repeat(300), "]".repeat(300));
    let long_namespace = format!("@prefix : <e:{}> .", "n".repeat(300));
    let long_statement = format!(":a :b {} 1 .", "1,\n".repeat(200_000));
    for middle in ["", "_:f0123456789abcdef0 :a [] .", &deep, &long_namespace, &long_statement] {
        for end in ["", "[] :a :b ; , ."] {
            let text = format!("{0}{middle}\n:x :y [] .\n{end}", long_document());
            let chunks = pieces(text.as_bytes(), Format::Turtle, 64 << 10).map(|piece| piece?.parse());
            let found = chunks.collect::<Result<Vec<_>, _>>().map(|chunks| quads(&chunks));
            assert!(found == whole(text.as_bytes(), Format::Turtle), "{middle:.40} {end}");
        }
    }
}

#[test]
fn of_the_errors_that_threads_find_the_first_is_told() {
    let folder = tempfile::tempdir().unwrap();
    let (path, text) =
        (folder.path().join("a.ttl"), format!("{}:a :b , .\n{}", long_document(), "1 .\n".repeat(90_000)));
    std::fs::write(&path, &text).unwrap();
    let source =
        Source::open(std::slice::from_ref(&path), BadLines::Refuse).unwrap().with_piece_bytes(4 << 20);
    let error = || std::iter::from_fn(|| source.next_chunk().transpose()).find_map(Result::err);
    let errors =
        std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(error)).map(|it| it.join().unwrap()));
    let is_first = |error: &Error| matches!(error, Error::Syntax { line: 8_004, column: 7, .. });
    assert!(errors.iter().any(Option::is_some) && errors.iter().flatten().all(is_first), "{errors:?}");
}

#[test]
fn each_graph_of_a_batch_numbers_its_blank_nodes_wherever_it_is_cut() {
    let graphs = "@prefix : <e:> .\n:g { [] :p (1) .\n[] :p 2 }\n[] :p 3 .\n<e:h> { [] :p 4 }\n<e:g> { [] :p 5 }\n_:g { [] :p 6 }\n";
    let read = |between: &str, bytes| {
        let (text, budget) = ([graphs, between, graphs].concat(), Budget::unlimited());
        let pieces =
            Pieces::new(text.as_bytes(), Format::TriG, Compression::None, Scope::of_batch("a"), &budget);
        let chunks = Vec::from_iter(pieces.with_piece_bytes(bytes).map(|it| it.unwrap().parse().unwrap()));
        let nodes = chunks.iter().flat_map(|it| it.terms.iter()).filter(|term| term.starts_with(b"_:"));
        std::collections::BTreeSet::from_iter(nodes.map(<[u8]>::to_vec))
    };
    let whole = read("", 1 << 20);
    assert_eq!(whole.len(), 14);
    // The library reads all that follows a graph without a name.
    for (between, bytes) in [("", 1), ("[] {}\n", 1), ("[] {}\n", 1 << 20)] {
        assert_eq!(read(between, bytes), whole);
    }
}
