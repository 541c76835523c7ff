use std::io::Write;
use tessera_rdf::*;
use xxhash_rust::xxh3::xxh3_64;
const FRESH: u32 = 0;
const REPEATED: u32 = 1;
const POSITION_BIAS: u32 = 2;
pub fn encode(c: &Chunk) -> Vec<u8> {
    let counts = [c.terms.len(), c.triples.len(), c.terms.text_bytes(), c.operations.len()];

    let mut bytes = [Chunk::MAGIC.as_slice(), &2_u32.to_le_bytes(), &[0; 8]].concat();
    bytes.extend(counts.iter().flat_map(|&count| (count as u32).to_le_bytes()));
    let mut bytes = compress(c, bytes).expect("compressing into memory cannot fail");
    let checksum = xxh3_64(&bytes[16..]);
    bytes[8..16].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

fn compress(c: &Chunk, header: Vec<u8>) -> std::io::Result<Vec<u8>> {
    let mut frame = zstd::Encoder::new(header, 1)?;
    frame.write_all(
        &c.terms
            .iter()
            .next()
            .map_or(&[][..], |t| unsafe { std::slice::from_raw_parts(t.as_ptr(), c.terms.text_bytes()) }),
    )?;
    let lengths = c.terms.iter().map(|term| term.len() as u32).collect();
    let field = |of: fn(&Operation) -> u32| c.operations.iter().map(of).collect();
    let operations =
        [field(|it| it.action as u32), field(|it| it.graph.map_or(0, |at| at + 1)), field(|it| it.triples)];
    for numbers in std::iter::once(lengths).chain(columns(c)).chain(operations) {
        for shift in [0, 8, 16, 24] {
            // Each plane starts a block, to get a code that suits it.
            frame.flush()?;
            frame.write_all(&Vec::from_iter(numbers.iter().map(|number| (number >> shift) as u8)))?;
        }
    }
    frame.finish()
}

fn columns(c: &Chunk) -> [Vec<u32>; 3] {
    let mut columns = [(); 3].map(|()| Vec::with_capacity(c.triples.len()));
    let (mut fresh, mut above) = (0, [0; 3]);
    for &triple in &c.triples {
        for (place, position) in triple.into_iter().enumerate() {
            let known = if position == above[place] { REPEATED } else { position + POSITION_BIAS };
            columns[place].push(if position == fresh { FRESH } else { known });
            fresh = fresh.max(position + 1);
        }
        above = triple;
    }
    columns
}
