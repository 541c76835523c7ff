//! Any bytes are refused, or are a chunk that can be read and saved again.
#![no_main]

use tessera_rdf::{Budget, Chunk, PackedChunk, Pieces, Scope};
use tessera_store::{Dictionary, TermList};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // A section may be stored as it is, so that these bytes are behind the compression too.
    check(&[&Chunk::default().encode()[..16], bytes].concat());

    // Version 2, behind its compression and with counts that add up.
    let start = &[&Chunk::MAGIC[..], &2_u32.to_le_bytes(), &Chunk::default().encode()[8..16]].concat()[..];
    let [terms, triples, operations, content @ ..] = bytes else { return };
    let [terms, triples, operations] = [terms, triples, operations].map(|count| u32::from(*count));
    let Some(text_bytes) = (content.len() as u32).checked_sub(4 * terms + 12 * (triples + operations)) else {
        return;
    };
    let counts = [terms, triples, text_bytes, operations].map(u32::to_le_bytes);
    check(&[start, counts.as_flattened(), &zstd::bulk::compress(content, 1).unwrap()].concat());
});

fn check(bytes: &[u8]) {
    // A node saves the very bytes that a client has sent, so a run must be able to load whatever it accepts.
    let sent = [&(bytes.len() as u32).to_le_bytes(), &(1_u32 << 20).to_le_bytes(), bytes].concat();
    let mut pieces = Pieces::of_chunks(&sent[..], Scope::of_file(0), &Budget::unlimited());
    if let Some(Ok(chunk)) = pieces.next().map(|piece| piece?.parse()) {
        let packed = PackedChunk::decode(bytes).unwrap();
        assert_eq!(packed.triples.read(chunk.terms.len()), Ok(chunk.triples));
        let (terms, _) = TermList::from(&packed.terms).into_distinct();
        assert_eq!(Dictionary::of_listed(0, &terms, |_| true, true).sequences().len(), chunk.terms.len());
    }
    if let Ok(chunk) = Chunk::decode(bytes) {
        chunk.iter().for_each(drop);
        chunk.changes().for_each(|(_, graph, _)| _ = chunk.graph(graph));
        assert_eq!(Chunk::decode(&chunk.encode()), Ok(chunk));
    }
}
