//! Graphs and patches.

use tessera_rdf::{Budget, Chunk, Compression, Error, Format, Pieces, Scope};

/// The rows of a document that is sent to `<e:default>`, after they have been saved and read again.
fn rows(text: &str, format: Format) -> Result<Vec<String>, Error> {
    let scope = Scope::of_file(0).in_graph(Some("e:default"))?;
    let mut rows = Vec::new();
    for piece in Pieces::new(text.as_bytes(), format, Compression::None, scope, &Budget::unlimited()) {
        let chunk = Chunk::decode(&piece?.parse()?.encode()).unwrap();
        for (action, graph, triples) in chunk.changes() {
            let text = |term: u32| String::from_utf8_lossy(chunk.terms.get(term as usize));
            let graph = graph.map_or("-".into(), text);
            rows.extend(
                triples.iter().map(|triple| format!("{action:?} {} {graph}", triple.map(text).join(" "))),
            );
        }
    }
    Ok(rows)
}

#[test]
fn quads_keep_their_graphs() {
    let expected = ["<e:g>", "<e:default>", "<e:default>", "<e:g>"]
        .map(|graph| format!("Add _:f0_tsr <e:p> \"a <e:x>\" {graph}"));
    let triple = "_:tsr <e:p> \"a <e:x>\"";
    let quads = format!("{triple} <e:g> .\n{triple} .\n{triple} _:g .\n{triple}\t<e:\\u0067>.");
    assert_eq!(rows(&quads, Format::NQuads).unwrap(), expected);
    let trig = format!("<e:g> {{ {triple} }} {triple} . _:g {{ {triple} }} GRAPH <e:g> {{ {triple} }}");
    assert_eq!(rows(&trig, Format::TriG).unwrap(), expected);
    assert!(Scope::of_file(0).in_graph(Some("relative")).is_err());
}

#[test]
fn a_patch_is_read_row_by_row() {
    let patch = "H id <uuid:1> .\nTX .\nPA \"e\" \"e:\" .\n\n# D <e:s> <e:p> <e:o> .\n\
        A <e:s> <e:p> \"a . # \\\" b\"@EN <e:g> . # why\r\n\
        D _:tsrb1_x <e:p> _:x .\rD\t<_:tsrb1_x> <e:p> <_:x>.\n\
        A <e:s> <e:p> 1.5 .\nA <e:s><e:p>\"1\"^^<e:t#i>_:g.\nPD \"e\" .\nTC.";
    let expected = [
        "Add <e:s> <e:p> \"a . # \\\" b\"@en <e:g>",
        "Delete _:tsrb1_x <e:p> _:f0_x <e:default>",
        "Delete _:tsrb1_x <e:p> _:f0_x <e:default>",
        "Add <e:s> <e:p> \"1.5\"^^<http://www.w3.org/2001/XMLSchema#decimal> <e:default>",
        "Add <e:s> <e:p> \"1\"^^<e:t#i> <e:default>",
    ];
    assert_eq!(rows(patch, Format::Patch).unwrap(), expected);

    for (bad, column) in [
        ("TA .", 1),
        ("<e:s> <e:p> <e:o> .", 1),
        ("TX . D <e:s> <e:p> <e:o> .", 1),
        ("A <e:s> <e:p> <e:o>", 1),
        (" D <e:s> <e:p> .", 2),
        ("D <e:s> <e:p> <relative> .", 15),
        ("A <e:s> <e:p> \"\\", 1),
    ] {
        let error = rows(&format!("TX .\n{bad}\n"), Format::Patch).unwrap_err().to_string();
        assert!(error.starts_with(&format!("input:2:{column}: ")), "{bad}: {error}");
    }
}

#[test]
fn a_patch_with_a_transaction_that_is_not_closed_is_refused() {
    let read = |patch: &str, bytes| {
        let patch = patch.replace('*', "D <e:s> <e:p> \"\\nTC .\" .");
        let pieces = Pieces::new(
            patch.as_bytes(),
            Format::Patch,
            Compression::None,
            Scope::of_file(0),
            &Budget::unlimited(),
        );
        pieces.with_piece_bytes(bytes).try_for_each(|piece| piece?.parse().map(drop))
    };
    for bytes in [1, 1 << 20] {
        for (patch, line) in [
            ("TX .\n*\n", 1),
            ("\u{feff}TX.", 1),
            ("TX .\r*\rTC .\r \tTX .\r*\r# TC .", 4),
            ("*\r\nTX .\r\n*\r\nTX .\r\n*\r\nTC .\r\n", 2),
        ] {
            let error = read(patch, bytes).unwrap_err();
            assert!(
                error.is_bad_input() && error.to_string().contains(&format!("TX of line {line},")),
                "{error}"
            );
        }
        assert_eq!(read("*\nTX .\n*\nTC .\n# TX .\nTX .\nTC .\n*", bytes), Ok(()));
    }
}
