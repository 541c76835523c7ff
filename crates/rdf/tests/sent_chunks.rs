//! Chunks that a client sends, and a node checks.

use tessera_rdf::{
    Action, Budget, Chunk, ChunkBuilder, Compression, Error, Format, LineEncoder, Pieces, Scope, Source,
};

fn scope() -> Scope {
    Scope::of_batch("one")
}

fn receive(bytes: &[u8]) -> Result<Vec<Chunk>, Error> {
    Pieces::of_chunks(bytes, scope(), &Budget::new(32 << 20)).map(|piece| piece?.parse()).collect()
}

fn rows(chunks: &[Chunk]) -> Vec<Vec<u8>> {
    let of = |chunk: &Chunk| {
        let graphs = chunk.changes().flat_map(|(_, graph, triples)| vec![chunk.graph(graph); triples.len()]);
        Vec::from_iter(
            chunk.iter().zip(graphs).map(|([s, p, o], g)| [s, p, o, g.unwrap_or_default()].concat()),
        )
    };
    chunks.iter().flat_map(of).collect()
}

#[test]
fn a_file_gives_the_same_quads_in_the_same_order_as_chunks_and_as_text() {
    let objects = [
        "_:a",
        "_:a.é",
        "<http://me@example.org:80/é>",
        r#""a\u0001\"\n\u007f\b""#,
        r#""a"@EN-us-x-private"#,
        r#""a"^^<http://www.w3.org/2001/XMLSchema#string>"#,
        r#""""#,
    ];
    let graphs = ["", "<e:g>", "_:g", "<urn:x-rdflib:default>"];
    let line = |it: usize| format!("_:s{it} <e:p> {} {} .\r\n", objects[it % 7], graphs[it / 9 % 4]);
    let text = String::from_iter((0..5000).map(line));
    let file = tempfile::Builder::new().suffix(".nq").tempfile().unwrap();
    let send = |text: &str| {
        std::fs::write(file.path(), text).unwrap();
        let (source, mut sent) =
            (Source::of_batch(file.path(), scope()).unwrap().with_piece_bytes(3000), Vec::new());
        let take = |bytes: Vec<u8>| std::io::Write::write_all(&mut sent, &bytes);
        source.for_each_to_send(4, take).map(|()| sent).map_err(Error::from)
    };
    let pieces =
        Pieces::new(text.as_bytes(), Format::NQuads, Compression::None, scope(), &Budget::unlimited());
    let parsed = Vec::from_iter(pieces.map(|piece| piece.unwrap().parse().unwrap()));
    assert_eq!(rows(&receive(&send(&text).unwrap()).unwrap()), rows(&parsed));
    assert!(matches!(
        send(&[&text, "wrong\n", &text, "wrong"].concat()),
        Err(Error::Syntax { line: 5001, message, .. }) if !message.contains("--skip-bad-lines")
    ));
}

#[test]
fn a_stream_gives_the_same_quads_and_errors_wherever_it_is_cut() {
    let encode = |parts: [&[u8]; 2]| {
        let (mut encoder, mut sent) = (LineEncoder::new(Format::NQuads, scope()), Vec::new());
        parts.into_iter().try_for_each(|part| encoder.feed(part, &mut sent))?;
        encoder.finish(&mut sent).and_then(|()| receive(&sent)).map(|chunks| rows(&chunks))
    };
    let parse = |text| {
        let pieces = Pieces::new(text, Format::NQuads, Compression::None, scope(), &Budget::unlimited());
        pieces.map(|piece| piece?.parse()).collect::<Result<Vec<_>, _>>().map(|chunks| rows(&chunks))
    };
    let good = "\u{feff}_:a <e:p> <e:a> .\r\n\r<e:s> <e:p> \"b\" <e:g> .\r# c\n<e:s> <e:p> _:a .";
    let bad = format!("{good}\r\nwrong\n");
    for text in [good.as_bytes(), bad.as_bytes()] {
        (0..=text.len()).for_each(|cut| assert_eq!(encode(text.split_at(cut).into()), parse(text), "{cut}"));
    }
    // More than the least memory of a node could take as one chunk.
    let line = |number: u32| {
        format!("<e:s> <e:p> \"{:x}{number:200}\" .\n", xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()))
    };
    let long = String::from_iter((0..60_000).map(line));
    assert!(encode([long.as_bytes(), b""]).unwrap() == parse(long.as_bytes()).unwrap());
}

#[test]
fn a_chunk_that_no_text_could_have_given_is_refused() {
    let chunk = |action, graph: Option<&str>, triple: [&str; 3]| {
        let mut builder = ChunkBuilder::default();
        builder.push(action, graph.map(str::as_bytes), triple.map(str::as_bytes));
        builder.finish()
    };
    let [own, foreign] =
        [scope(), Scope::of_batch("other")].map(|it| String::from_utf8(it.label(b"a")).unwrap());
    let good = chunk(Action::Add, Some("<e:g>"), [&own, "<e:p>", "<e:o>"]);
    let objects = [
        "",
        "word",
        "<relative>",
        "<e:a> <e:g>",
        "<e:a> .\n<e:s> <e:p> <e:o>",
        r#""\u0041""#,
        r#""a"@EN"#,
        r#""a"^^<http://www.w3.org/2001/XMLSchema#string>"#,
        r#""a"^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>"#,
        "_:a",
        &foreign,
        &format!("{own} b"),
    ];
    let mut bad = Vec::from(objects.map(|object| chunk(Action::Add, None, ["<e:s>", "<e:p>", object])));
    bad.push(chunk(Action::Add, None, [r#""a""#, "<e:p>", "<e:o>"]));
    bad.push(chunk(Action::Add, None, ["<e:s>", &own, "<e:o>"]));
    bad.push(chunk(Action::Delete, None, ["<e:s>", "<e:p>", "<e:o>"]));
    for graph in ["<e:p>", "<urn:tessera:unnamed>"] {
        let changed = bad.push_mut(good.clone());
        changed.operations[0].graph = Some(changed.terms.len() as u32);
        changed.terms.push(graph.as_bytes());
    }
    let mut bodies = Vec::from_iter(bad.iter().map(Chunk::encode_to_send));
    let sent = good.encode_to_send();
    bodies.extend((1..sent.len()).map(|end| sent[..end].to_vec()));
    // Less memory than it takes, and more than there is.
    bodies.extend([500, u32::MAX].map(|bytes| [&sent[..4], &bytes.to_le_bytes(), &sent[8..]].concat()));
    for (number, body) in bodies.iter().enumerate() {
        assert!(receive(body).is_err_and(|error| error.is_bad_input()), "{number}");
    }
    assert_eq!(receive(&sent), Ok(vec![good]));
}
