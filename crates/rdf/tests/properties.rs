//! The fast path against `oxttl`, and the decoders against damaged input. `PROPTEST_CASES` makes them longer.

use oxrdf::{Quad, TermRef, Triple};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tessera_rdf::{Chunk, Format, Interner, parse_document};

/// Bits of text that mean something to one parser or another.
#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "", " ", "\t", "\r", "\n", ".", " .", "#", "<", ">", "\"", "'", "\\", "\\\"", "\\\\", "\\n", "\\b", "\\'", "\\u0041",
    "\\uD800", "_:", "-", "_", ":", "@", "^^", "/", "?", "%", "%41", "[", "]", "(", ")", "{", "|", "`", "^", "~", "=",
    "&", ";", "a", "Z", "7", "é", "\0", "\x7f", "\u{80}", "\u{e000}", "\u{ffff}", "http://", "aaaaaaaaaaaaaaaa",
];

#[rustfmt::skip]
const RESOURCES: &[&str] = &[
    "<http://example.org/some/long/path?q=1#a>", "<https://e/b>", "<http://u@e:80/%41>", "<urn:é>", "_:a", "_:f0_a",
    "<urn:uuid:1-2>", "<http://e/a:b@c~d%2f>", "<http://a-host-whose-name-ends-just-about-where-the-first-block-ends/a>",
    "<http://example.org/a/path/that/goes/on/until/it/ends/just/about/where/a/window/of/the/vectors/does/which/is/at/128/bytes/or/so#a>",
];

#[rustfmt::skip]
const LITERALS: &[&str] = &[
    "\"\"", "\"some words that fill a block <e:g>\"", "\"é\\\"\\\\\\t\"", "\"a\"@en", "\"a\"@en-us", "\"1\"^^<http://e/int>",
    "\"\\u00E9\\\\u00e9\\U0001f600\\uFFFD\"@zh-Hant-TW", "\"a\"@SR-Latn", "\"\\ud7ff\"^^<e:\\u00e9>",
    "\"words that end just about where the first block of the vectors ends\"",
    "\"a\"^^<http://www.w3.org/2001/XMLSchema#string>",
    "\"a\"^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>",
];

type Damage = Vec<(Index, usize, Vec<u8>)>;

fn damage() -> impl Strategy<Value = Damage> {
    let fragment = select(FRAGMENTS).prop_map(|fragment| fragment.as_bytes().to_vec());
    vec((any::<Index>(), 0..3_usize, prop_oneof![4 => fragment, 1 => vec(any::<u8>(), 1)]), 0..3)
}

fn damaged(text: impl Into<Vec<u8>>, damage: &Damage) -> Vec<u8> {
    let mut text = text.into();
    for (place, removed, inserted) in damage {
        let start = place.index(text.len() + 1);
        text.splice(start..text.len().min(start + removed), inserted.iter().copied());
    }
    text
}

fn line() -> impl Strategy<Value = String> {
    let object = prop_oneof![select(RESOURCES), select(LITERALS)];
    let graph = prop_oneof![5 => Just(""), 1 => Just(" <e:g>"), 1 => Just(" _:g")];
    (select(RESOURCES), select(&RESOURCES[..4]), object, graph)
        .prop_map(|(s, p, o, g)| format!("{s} {p} {o}{g} .\n"))
}

fn by_oxttl(text: &[u8], format: Format) -> Option<Vec<[Vec<u8>; 3]>> {
    let text = str::from_utf8(text).ok()?;
    let triples: Result<Vec<Triple>, _> = match format {
        Format::NQuads => {
            oxttl::NQuadsParser::new().for_slice(text).map(|quad| quad.map(Quad::into)).collect()
        }
        _ => oxttl::NTriplesParser::new().for_slice(text).collect(),
    };
    let scoped = |term: TermRef| match term {
        TermRef::BlankNode(node) => format!("_:f0_{}", node.as_str()).into_bytes(),
        other => other.to_string().into_bytes(),
    };
    let texts =
        |t: &Triple| [t.subject.as_ref().into(), t.predicate.as_ref().into(), t.object.as_ref()].map(scoped);
    Some(triples.ok()?.iter().map(texts).collect())
}

fn chunk() -> impl Strategy<Value = Chunk> {
    (vec(".{1,300}", 1..20), vec(any::<[Index; 3]>(), 0..40)).prop_map(|(texts, picks)| {
        let mut terms = Interner::default();
        let positions: Vec<u32> = texts.iter().map(|text| terms.intern(text.as_bytes())).collect();
        let triples = picks.iter().map(|triple| triple.map(|pick| *pick.get(&positions))).collect();
        Chunk { terms: terms.into_terms(), triples, ..Chunk::default() }
    })
}

fn cases(count: u32) -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(count, |cases| cases.parse().unwrap());
    ProptestConfig { cases, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(cases(500))]

    /// A bad or oddly spelled line must leave nothing behind, wherever it is among others.
    #[test]
    fn many_lines_give_the_rows_that_each_gives_alone(
        lines in vec((line(), 0..40_usize, prop_oneof![9 => Just(Vec::new()), 1 => damage()]), 0..150),
    ) {
        let numbered = |(line, number, damage): &(String, _, _)| damaged(line.replacen('a', &format!("a{number}"), 1), damage);
        let text = Vec::from_iter(lines.iter().flat_map(numbered));
        for (format, ending) in [(Format::NTriples, ".nt"), (Format::NQuads, ".nq")] {
            let file = tempfile::NamedTempFile::with_suffix(ending).unwrap();
            std::fs::write(&file, [b"#\n", &text[..]].concat()).unwrap();
            let source = tessera_rdf::Source::open(&[file.path().into()], tessera_rdf::BadLines::Skip).unwrap();
            let chunk = source.next_chunk().unwrap().unwrap_or_default();
            let alone = text.split(|byte| b"\r\n".contains(byte)).filter_map(|line| parse_document(line, format).ok());
            let rows = |chunk: &Chunk| {
                let graphs = chunk.changes().flat_map(|it| it.2.iter().map(move |_| chunk.graph_iri(it.1).into_owned()));
                Vec::from_iter(chunk.iter().map(|it| it.map(<[u8]>::to_vec)).zip(graphs))
            };
            prop_assert_eq!(rows(&chunk), Vec::from_iter(alone.flat_map(|it| rows(&it))));
            prop_assert_eq!(std::collections::HashSet::<_>::from_iter(chunk.terms.iter()).len(), chunk.terms.len());
        }
    }
}

proptest! {
    #![proptest_config(cases(50_000))]

    /// The good lines come first, so that the damaged ones meet their terms in the table.
    #[test]
    fn lines_are_read_as_oxttl_reads_them(good in vec(line(), 0..3), last in line(), damage in damage()) {
        let text = [good.concat().as_bytes(), &damaged(last, &damage)].concat();
        for format in [Format::NTriples, Format::NQuads] {
            let chunk = parse_document(&text, format).ok();
            let triples = chunk.map(|chunk| chunk.iter().map(|triple| triple.map(<[u8]>::to_vec)).collect());
            prop_assert_eq!(triples, by_oxttl(&text, format), "{:?}: {}", format, String::from_utf8_lossy(&text));
        }
    }

    #[test]
    fn damaged_documents_give_valid_terms_or_an_error(damage in damage()) {
        let turtle = "@base <http://e/> . @prefix : <a#> . :s a [ :p (1 2.5 '''a'b'''@en <o>) ], \"x\"^^:t . # c";
        let xml = r#"<!DOCTYPE r [<!ENTITY e "e:">]><r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#"
            xmlns:e="e:" xml:lang="en-GB"><e:C r:about="&e;s" e:q="a"><e:p r:nodeID="n"/><e:p r:datatype="e:t">1</e:p>
            <e:p r:parseType="Literal"><b>x</b></e:p></e:C></r:RDF>"#;
        for (text, format) in [(turtle, Format::Turtle), (turtle, Format::TriG), (xml, Format::RdfXml)] {
            let Ok(chunk) = parse_document(damaged(text, &damage), format) else { continue };
            for term in chunk.terms.iter().filter(|term| !term.starts_with(b"_:")) {
                let again = parse_document([b"<e:s> <e:p> ", term, b" ."].concat(), Format::NTriples);
                prop_assert!(again.is_ok_and(|again| again.iter().all(|[.., object]| object == term)));
            }
        }
    }
}

proptest! {
    #![proptest_config(cases(3_000))]

    #[test]
    fn chunks_come_back_whole_or_not_at_all(chunk in chunk(), damage in damage()) {
        let bytes = chunk.encode();
        prop_assert_eq!(Chunk::decode(&bytes), Ok(chunk));
        let damaged = damaged(bytes.clone(), &damage);
        prop_assert_eq!(Chunk::decode(&damaged).is_ok(), damaged == bytes);
    }

    /// An attacker can make the checksum and the compression right.
    #[test]
    fn forged_chunks_are_safe_to_use(chunk in chunk(), changes in vec(any::<(Index, u8)>(), 1..4)) {
        let bytes = chunk.encode();
        // Each section again, with its content as it is.
        let (mut rest, mut body) = (&bytes[16..], Vec::new());
        while !rest.is_empty() {
            let ((tag, coding, length, stored), after): ((u8, u8, u32, &[u8]), _) = postcard::take_from_bytes(rest).unwrap();
            let content = if coding == 0 { stored.to_vec() } else { zstd::decode_all(stored).unwrap() };
            (body, rest) = (postcard::to_extend(&(tag, 0_u8, length, content), body).unwrap(), after);
        }
        for (place, byte) in changes {
            *place.get_mut(&mut body) = byte;
        }
        let forged = [&bytes[..8], &xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes(), &body].concat();
        if let Ok(forged) = Chunk::decode(&forged) {
            prop_assert_eq!(forged.iter().collect::<Vec<_>>().len(), chunk.triples.len());
        }
    }
}
