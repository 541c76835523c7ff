//! Any bytes, in any format, are refused as bad input or give terms that read back as themselves.
#![no_main]

use tessera_rdf::{Budget, Chunk, Compression, Format, Pieces, Scope, from_text, to_text};

libfuzzer_sys::fuzz_target!(init: tessera_owl::install(), |bytes: &[u8]| {
    let plain = Format::ALL.map(|format| (format, Compression::None));
    let packed = [Compression::Gzip, Compression::Zstd].map(|packing| (Format::NTriples, packing));
    for (format, compression) in plain.into_iter().chain(packed) {
        for piece in Pieces::new(bytes, format, compression, Scope::of_file(0), &Budget::new(32 << 20))
            .with_piece_bytes(4096)
        {
            match piece.and_then(|piece| piece.parse()) {
                Ok(chunk) => check(&chunk, format),
                Err(error) => assert!(error.is_bad_input(), "{format:?}: {error}"),
            }
        }
    }
});

fn check(chunk: &Chunk, format: Format) {
    for term in chunk.terms.iter() {
        let again = from_text(term).map(|parsed| to_text(&parsed));
        assert!(again.is_ok_and(|again| again == term), "{format:?}: {}", String::from_utf8_lossy(term));
    }
}
