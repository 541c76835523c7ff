//! Any bytes are refused, or are a chunk that can be read and saved again.
#![no_main]

use tessera_rdf::Chunk;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let start = &Chunk::default().encode()[..16];
    check(&[start, bytes].concat());

    // The same behind the compression, with counts that add up.
    let [terms, triples, content @ ..] = bytes else { return };
    let [terms, triples] = [terms, triples].map(|count| u32::from(*count));
    let Some(text_bytes) = (content.len() as u32).checked_sub(4 * terms + 12 * triples) else { return };
    let counts = [terms, triples, text_bytes].map(u32::to_le_bytes);
    check(&[start, counts.as_flattened(), &zstd::bulk::compress(content, 1).unwrap()].concat());
});

fn check(bytes: &[u8]) {
    if let Ok(chunk) = Chunk::decode(bytes) {
        chunk.iter().for_each(drop);
        assert_eq!(Chunk::decode(&chunk.encode()), Ok(chunk));
    }
}
