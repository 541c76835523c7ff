//! What files and streams are read as, and what is said about bad ones.

use std::io::{self, Read, Write};
use std::path::PathBuf;

use tessera_rdf::{
    BadLines, Budget, Chunk, Compression, Error, Format, Pieces, Scope, Source, parse_document,
};

const RDF: &str = r#"xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="e:""#;

fn lines(chunk: &Chunk) -> Vec<String> {
    chunk.iter().map(|triple| String::from_utf8(triple.join(&b' ')).unwrap()).collect()
}

fn pack(text: &[u8], compression: Compression) -> Vec<u8> {
    match compression {
        Compression::None => text.to_vec(),
        Compression::Zstd => zstd::encode_all(text, 1).unwrap(),
        Compression::Xz => liblzma::encode_all(text, 1).unwrap(),
        Compression::Bzip2 => {
            let mut packed = Vec::new();
            bzip2::read::BzEncoder::new(text, bzip2::Compression::fast()).read_to_end(&mut packed).unwrap();
            packed
        }
        Compression::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(text).unwrap();
            encoder.finish().unwrap()
        }
    }
}

/// The sorted triples and the notices of some files, read by four threads in tiny pieces.
fn read(files: &[(&str, &[u8])], bad_lines: BadLines) -> Result<(Vec<String>, Vec<String>), Error> {
    let folder = tempfile::tempdir().unwrap();
    let paths: Vec<PathBuf> = files.iter().map(|(name, _)| folder.path().join(name)).collect();
    for (path, (_, text)) in paths.iter().zip(files) {
        std::fs::write(path, pack(text, Format::of_path(path)?.1)).unwrap();
    }
    let source = Source::open(&paths, bad_lines)?.with_piece_bytes(100);
    let drain = || std::iter::from_fn(|| source.next_chunk().transpose()).collect::<Result<Vec<_>, _>>();
    let chunks: Result<Vec<_>, _> = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(drain)).into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let mut triples: Vec<String> = chunks?.iter().flatten().flat_map(lines).collect();
    triples.sort();
    assert!(source.fraction_read() == Some(1.0) || triples.is_empty());
    let folder = format!("{}/", folder.path().display());
    Ok((triples, source.notices().iter().map(|notice| notice.replace(&folder, "")).collect()))
}

fn numbered(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("<e:s{number:04}> <e:p> \"{number}\"")).collect()
}

fn document(triples: &[String]) -> String {
    triples.iter().map(|triple| format!("{triple} .\n")).collect()
}

#[test]
fn terms_become_canonical() {
    let cases = [
        (r#""a"^^<http://www.w3.org/2001/XMLSchema#string>"#, r#""a""#),
        (r#""a"@EN-gb"#, r#""a"@en-gb"#),
        (r#""\u0041\U000000e9\'""#, r#""Aé'""#),
        ("\"\t\\u000A\x01\"", r#""\t\n\u0001""#),
        (r#""01"^^<e:\u0069nt>"#, r#""01"^^<e:int>"#),
        (r"<http://e/\u00e9>", "<http://e/é>"),
        ("_:a.b", "_:f0_a.b"),
    ];
    for (written, canonical) in cases {
        for format in [Format::NTriples, Format::NQuads, Format::Turtle, Format::TriG] {
            let chunk = parse_document(format!("<e:s> <e:p> {written} ."), format).unwrap();
            assert_eq!(lines(&chunk), [format!("<e:s> <e:p> {canonical}")], "{format:?}");
        }
        let term = tessera_rdf::from_text(canonical.as_bytes()).unwrap();
        assert_eq!(tessera_rdf::to_text(&term), canonical.as_bytes());
    }
}

#[test]
fn every_triple_is_read_once_in_every_format_and_compression() {
    let triples = numbered(300);
    for format in ["nt", "nq", "ttl", "trig"] {
        for compression in ["", ".gz", ".zst", ".bz2", ".xz"] {
            let names = ["a", "b", "empty"].map(|name| format!("{name}.{format}{compression}"));
            let texts = [document(&triples[..200]), document(&triples[200..]).trim_end().into(), "".into()];
            let files: Vec<_> =
                names.iter().zip(&texts).map(|(name, text)| (&**name, text.as_bytes())).collect();
            assert_eq!(read(&files, BadLines::Refuse).unwrap().0, triples, "{format}{compression}");
        }
    }
}

#[test]
fn blank_nodes_stay_within_their_file() {
    let xml = format!(r#"<r:Description {RDF} r:nodeID="x."><e:p><r:Description/></e:p></r:Description>"#);
    let files = [
        ("a.nq", "_:x <e:p> _:x <e:g> .\n_:f0_x <e:p> <e:o> _:g .".as_bytes()),
        ("b.trig", b"<e:g> { _:x <e:p> [ <e:q> _:0 ] }"),
        ("c.owl", xml.as_bytes()),
    ];
    let (triples, _) = read(&files, BadLines::Refuse).unwrap();
    let expected = [
        "_:f0_f0_x <e:p> <e:o>",
        "_:f0_x <e:p> _:f0_x",
        "_:f1-0 <e:q> _:f1_0",
        "_:f1_x <e:p> _:f1-0",
        "_:f2.x._ <e:p> _:f2-0",
    ];
    assert_eq!(triples, expected);
}

#[test]
fn a_bad_line_is_refused_or_skipped_with_its_position() {
    let too_long = format!("<e:s> <e:p> \"{}\" .", "a".repeat(17 << 20));
    // (line, column)
    let cases: [(&[u8], u64); 9] = [
        (b"<e:s> <e:p> <relative> .", 13),
        (b"<e:s> <e:p> <http://e/a b> .", 13),
        (b"<e:s> <e:p> \"\\q\" .", 14),
        (b"<e:s> <e:p> \"a\"@toolongtobeatag .", 17),
        (b"<e:s> <e:p> \"a\xff\" .", 15),
        (b"<e:s> <e:p> <<( <e:s> <e:p> <e:o> )>> .", 13),
        (b"<e:s> <e:p> <e:o> <e:g> .", 19),
        (b"\"s\" <e:p> <e:o> .", 1),
        (too_long.as_bytes(), 1),
    ];
    let good = numbered(100);
    for (bad, column) in cases {
        let text = [document(&good[..70]).as_bytes(), bad, b"\n", document(&good[70..]).as_bytes()].concat();
        for name in ["a.nt", "a.nt.zst"] {
            let position = format!("{name}:71:{column}: ");
            let error = read(&[(name, &text)], BadLines::Refuse).unwrap_err();
            assert!(error.is_bad_input() && error.to_string().contains(&position), "{position}{error}");
            let (triples, notices) = read(&[(name, &text)], BadLines::Skip).unwrap();
            assert_eq!(triples, good);
            assert!(notices.len() == 2 && notices[0].contains(&position), "{notices:?}");
        }
    }
}

#[test]
fn a_bad_line_takes_no_others_with_it_however_lines_end() {
    let good = numbered(100);
    let text = [document(&good[..70]), "<e:bad one> <e:p> <e:o> .\n".into(), document(&good[70..])].concat();
    for (name, end) in ["a.nt", "a.nq.gz"].into_iter().flat_map(|name| [(name, "\r"), (name, "\r\n")]) {
        let (triples, notices) = read(&[(name, text.replace('\n', end).as_bytes())], BadLines::Skip).unwrap();
        assert_eq!(triples, good);
        assert!(notices.len() == 2 && notices[0].contains(":71:1: "), "{notices:?}");
    }
}

#[test]
fn hostile_and_broken_documents_are_refused() {
    let big_entity = format!("<!DOCTYPE r [<!ENTITY e \"{}\">]>", "a".repeat(100_000));
    let name = "a".repeat(8000);
    let cases = [
        ("a.ttl", format!("@prefix : <e:{name}> . : : {}:.", ":,".repeat(20_000)), "document expands"),
        (
            "a.rdf",
            format!("{big_entity}<e:C {RDF}>{}</e:C>", "<e:p>&e;</e:p>".repeat(6000)),
            "document expands",
        ),
        ("a.ttl", "<e:s> <e:p> <e:o> .\n<e:s> <e:p> <o> .".into(), ":2:13: "),
        ("a.ttl", "<e:s> <e:p> <e:o> ;".into(), ":1:"),
        ("a.ttl", format!("<e:s> <e:p> '''{}", "a".repeat(17 << 20)), "longer than 16 MiB"),
        ("a.rdf", format!("<r:RDF {RDF}>\n\n<e:C r:about=\"a b\"/></r:RDF>"), ":3:2: "),
        ("a.rdf", format!("<r:RDF {RDF}>\n<e:C r:about=\"e:a\"/>"), "cut short"),
        ("a.rdf", "</a>".into(), ":1:1: "),
        ("a.rdf", format!("{big_entity}<e:C {RDF} e:p=\"{}\"/>", "&e;".repeat(200)), "longer than 16 MiB"),
        ("a.rdf", format!("<!DOCTYPE r [<!ENTITY e SYSTEM \"file:/x\">]><e:C {RDF} e:p=\"&e;\"/>"), "ENTITY"),
        ("a.csv", String::new(), "unknown format"),
    ];
    for (name, text, expected) in cases {
        let error = read(&[(name, text.as_bytes())], BadLines::Skip).map(drop).expect_err(expected);
        assert!(error.is_bad_input() && error.to_string().contains(expected), "{expected}: {error}");
    }
}

#[test]
fn a_stream_is_cut_to_fit_its_budget_or_refused() {
    let numbered = |count, text: fn(usize) -> String| (0..count).map(text).collect::<String>();
    let (nt, turtle, xml) = (Format::NTriples, Format::Turtle, Format::RdfXml);
    let (long, root) = ("a".repeat(2 << 20), format!("<r:RDF {RDF} xml:base='e:/'>"));
    let lines = numbered(50_000, |n| format!("_:a{n} <e:p> \"{n}\" .\n"));
    let cases = [
        (nt, lines.clone(), Ok(50_000)),
        (turtle, lines, Ok(50_000)),
        (turtle, "@prefix same: <e:> . same:s same:p 1 .\n".repeat(50_000), Ok(50_000)),
        (
            xml,
            format!("{root}{}</r:RDF>", numbered(50_000, |n| format!("<e:C r:about='a{n}'/>"))),
            Ok(50_000),
        ),
        (nt, format!("<e:s> <e:p> \"{long}\" .\n"), Err("a line")),
        (nt, "<e:><e:><e:>.\r".repeat(50_000), Ok(50_000)),
        (nt, format!("<e:s> <e:p> \"{}\" .\n", "\x01".repeat(50_000)), Err("a line")),
        (turtle, format!("<e:s> <e:p> '{long}' ."), Err("a term")),
    ];
    let triples = |bytes: &[u8], format, compression| -> Result<usize, Error> {
        let pieces = Pieces::new(bytes, format, compression, Scope::of_file(0), &Budget::new(4 << 20));
        pieces.map(|piece| Ok(piece?.parse()?.triples.len())).sum()
    };
    for (case, (format, text, expected)) in cases.into_iter().enumerate() {
        match (triples(text.as_bytes(), format, Compression::None), expected) {
            (Err(error), Err(words)) if error.is_bad_input() && error.to_string().contains(words) => {}
            (Ok(found), Ok(count)) if found == count => {}
            (found, _) => panic!("case {case}: {found:?}"),
        }
    }

    let mut wide = zstd::Encoder::new(Vec::new(), 1).unwrap();
    wide.window_log(27).and_then(|()| wide.write_all(b"\n")).and_then(|()| wide.flush()).unwrap();
    assert!(
        triples(&wide.finish().unwrap(), nt, Compression::Zstd).unwrap_err().to_string().contains("window")
    );
}

#[test]
fn entities_are_expanded() {
    let text = format!(
        "\u{feff}<!DOCTYPE r [<!ENTITY e \"e:\">]><r:Description {RDF} r:about=\"&e;s\" e:p=\"&lt;\"/>"
    );
    assert_eq!(lines(&parse_document(text, Format::RdfXml).unwrap()), [r#"<e:s> <e:p> "<""#]);
}

#[test]
fn a_damaged_archive_is_bad_input_but_a_failed_read_is_not() {
    struct Broken;
    impl Read for Broken {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::UnexpectedEof.into())
        }
    }
    let outcome = |stream: &mut (dyn Read + Send), format, compression| {
        Pieces::new(stream, format, compression, Scope::of_file(0), &Budget::unlimited())
            .try_for_each(|piece| piece?.parse().map(drop))
    };
    let xml = format!("<r:RDF {RDF}>{}</r:RDF>", "<e:C/>".repeat(9));
    let text = document(&numbered(9));
    for (format, text) in [(Format::NTriples, &text), (Format::Turtle, &text), (Format::RdfXml, &xml)] {
        for compression in [Compression::Gzip, Compression::Zstd, Compression::Bzip2, Compression::Xz] {
            let packed = pack(text.as_bytes(), compression);
            for mut start in (0..packed.len()).map(|bytes| &packed[..bytes]) {
                assert!(!outcome(&mut start.chain(Broken), format, compression).unwrap_err().is_bad_input());
                assert!(outcome(&mut start, format, compression).unwrap_err().is_bad_input());
            }
        }
    }
}

#[test]
fn the_same_content_gives_the_same_chunks_however_it_arrives() {
    for (format, line) in [(Format::NTriples, "_:a <e:p> <e:o> .\n"), (Format::Turtle, "[] <e:p> (1) .\n")] {
        let chunks = |compression| -> Vec<Chunk> {
            let packed = pack(line.repeat(20).as_bytes(), compression);
            let pieces =
                Pieces::new(&packed[..], format, compression, Scope::of_batch("night"), &Budget::unlimited());
            pieces.with_piece_bytes(50).map(|piece| piece.unwrap().parse().unwrap()).collect()
        };
        assert!(chunks(Compression::None).len() > 3);
        assert_eq!(chunks(Compression::None), chunks(Compression::Gzip));
    }
}

#[test]
fn a_sound_archive_is_read_or_told_why_not() {
    let unpack = |packed: &[u8], compression: Compression| {
        io::read_to_string(compression.unpack(packed)).map_err(|error| error.to_string())
    };
    for compression in [Compression::Gzip, Compression::Bzip2, Compression::Xz] {
        let streams = ["one ", "", "two"].map(|text| pack(text.as_bytes(), compression)).concat();
        for padding in [0, 512, 1 << 20] {
            let padded = [streams.clone(), vec![0; padding]].concat();
            assert_eq!(unpack(&padded, compression).as_deref(), Ok("one two"), "{compression:?}");
            assert!(unpack(&[&padded[..], b"junk"].concat(), compression).is_err(), "{compression:?}");
        }
        assert!(unpack(&streams[..streams.len() - 1], compression).unwrap_err().contains("cut short"));
        assert!(unpack(b"<e:s> <e:p> <e:o> .\n", compression).unwrap_err().contains("its name"));
    }

    let mut wide = zstd::Encoder::new(Vec::new(), 1).unwrap();
    wide.window_log(28).and_then(|()| wide.write_all(b"\n")).and_then(|()| wide.flush()).unwrap();
    assert!(unpack(&wide.finish().unwrap(), Compression::Zstd).unwrap_err().contains("--long"));
    // The header of the first block has the size of the window, and then its checksum.
    let (mut wide, mut checksum) = (pack(b"\n", Compression::Xz), flate2::Crc::new());
    let end = 12 + 4 * usize::from(wide[12]);
    let filter = wide[12..end].windows(2).position(|it| it == [0x21, 1]).unwrap();
    wide[12 + filter + 2] = 36;
    checksum.update(&wide[12..end]);
    wide[end..end + 4].copy_from_slice(&checksum.sum().to_le_bytes());
    assert!(unpack(&wide, Compression::Xz).unwrap_err().contains("window"));
}

#[test]
fn rdf_12_is_told_that_it_is_not_supported() {
    let of_lines = ["<e:s> <e:p> <<( <e:s> <e:p> <e:o> )>> .", "<e:s> <e:p> \"a\"@en--rtl ."];
    let of_turtle = [
        "<< <e:s> <e:p> <e:o> >> <e:p> 1 .",
        "<e:s> <e:p> <e:o> ~ <e:r> .",
        "[ <e:p> <e:o> {| <e:p> 1 |} ] .",
        "<e:s> <e:p> ( <<( <e:s> <e:p> 1 )>> ) .",
        "@version '1.2' .",
    ];
    let of_xml = [
        "r:version='1.2'><e:C/>",
        "><e:C><e:p r:annotation='e:r' r:resource='e:o'/></e:C>",
        "><e:C><e:p r:annotationNodeID='r'>a</e:p></e:C>",
        "><e:C><e:p r:parseType='Triple'><e:C/></e:p></e:C>",
    ];
    let of_json = [
        r#"{"@id": {"@id": "e:s", "e:p": 1}, "e:q": 2}"#,
        r#"{"e:p": {"@value": 1, "@annotation": {"e:q": 2}}}"#,
    ];
    let mut cases = Vec::from_iter(of_lines.map(|line| ("a.rdfp", format!("A {line}"))));
    for name in ["a.nt", "a.nq", "a.ttl", "a.trig"] {
        cases.extend(of_lines.iter().chain(&["VERSION \"1.2\""]).map(|it| (name, it.to_string())));
    }
    // Wherever the parser's reads end.
    for spaces in (4090..4100).chain([0, 100_000]) {
        cases.extend(of_turtle.map(|text| ("a.ttl", " ".repeat(spaces) + text)));
    }
    cases.extend(of_xml.map(|rest| ("a.rdf", format!("<r:RDF {RDF} {rest}</r:RDF>"))));
    cases.extend(of_json.map(|text| ("a.jsonld", text.into())));
    for (name, text) in cases {
        let error = read(&[(name, text.as_bytes())], BadLines::Refuse).unwrap_err().to_string();
        assert!(
            error.ends_with("RDF 1.2, which is not supported. Write the data as RDF 1.1"),
            "{text}: {error}"
        );
    }
    let mistake = read(&[("a.nt", b"<<e:s> <e:p> <e:o> .")], BadLines::Refuse).unwrap_err();
    assert!(mistake.to_string().contains("--skip-bad-lines"), "{mistake}");
}

#[test]
fn a_file_has_one_address_however_it_is_named() {
    assert_eq!(tessera_rdf::file_iri("/a/checks/../lab 1.ttl".as_ref()).unwrap(), "file:///a/lab%201.ttl");
}
