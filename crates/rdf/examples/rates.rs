//! Measures parsing, encoding and decoding on one core: `rates FILE PIECE_MIB...`

use std::time::Instant;

use tessera_rdf::{BadLines, Chunk, Source};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let paths = [arguments.next().ok_or("name a file")?.into()];
    println!("piece MiB, then million triples/s: parse, encode, decode; then for a triple: terms, bytes");
    for mebibytes in arguments {
        let source =
            Source::open(&paths, BadLines::Refuse)?.with_piece_bytes(mebibytes.parse::<usize>()? << 20);
        let (mut seconds, mut triples, mut terms, mut bytes) = ([0.0; 3], 0.0, 0.0, 0.0);
        while let Some(chunk) = timed(&mut seconds[0], || source.next_chunk())? {
            let encoded = timed(&mut seconds[1], || chunk.encode());
            assert_eq!(timed(&mut seconds[2], || Chunk::decode(&encoded))?, chunk);
            triples += chunk.triples.len() as f64;
            terms += chunk.terms.len() as f64;
            bytes += encoded.len() as f64;
        }
        let [parse, encode, decode] = seconds.map(|seconds| triples / seconds / 1e6);
        let (terms, bytes) = (terms / triples, bytes / triples);
        println!("{mebibytes:>4} {parse:6.1} {encode:6.1} {decode:6.1} {terms:6.3} {bytes:6.2}");
    }
    Ok(())
}

fn timed<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *seconds += start.elapsed().as_secs_f64();
    result
}
