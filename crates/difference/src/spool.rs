//! Packs a chunk that is kept only until its changed rows are known. That is several times quicker than encoding it, and takes more room.

use std::io;

use tessera_rdf::packing::FrontCoded;
use tessera_rdf::{Chunk, Operation, PackedTriples};

use crate::select::Opened;

pub(crate) fn write(chunk: Chunk) -> io::Result<Vec<u8>> {
    let (terms, triples) = (FrontCoded::new(&chunk.terms), PackedTriples::coded(&chunk.triples));
    let room = Vec::with_capacity(terms.bytes() + triples.bytes() + 1024);
    postcard::to_extend(&(terms, triples, chunk.operations), room).map_err(io::Error::other)
}

pub(crate) fn read_packed(bytes: &[u8]) -> io::Result<(FrontCoded, PackedTriples, Vec<Operation>)> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

pub(crate) fn read(bytes: &[u8]) -> io::Result<Opened> {
    let (terms, triples, operations) = read_packed(bytes)?;
    let terms = terms.terms();
    let triples = triples.read(terms.len()).map_err(io::Error::other)?;
    Ok(Opened::of(Chunk { terms, triples, operations, position: 0 }))
}

#[test]
fn any_terms_are_read_back() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut builder = tessera_rdf::ChunkBuilder::default();
    for _ in 0..20_000 {
        let mut term = |most| {
            let same = vec![b'a'; [0, 3, 63, 100, 300][random.usize(..5)]];
            let own = Vec::from_iter((0..random.usize(1..most)).map(|_| b"ab</\">"[random.usize(..6)]));
            [&same[..], &own, &same[..random.usize(..=same.len())]].concat()
        };
        builder.push(tessera_rdf::Action::Add, None, [&term(20), &term(2)[..1], &term(6)]);
    }
    let chunk = builder.finish();
    assert!(read(&write(chunk.clone()).unwrap()).unwrap().whole().unwrap().iter().eq(chunk.iter()));
    for rarity in [1, 3, 50, 2000] {
        let wanted = crate::bits::Bits::of_flags(&Vec::from_iter(
            chunk.terms.iter().map(|_| random.u32(..rarity) == 0),
        ));
        let stored = crate::select::unpack_some(&chunk.clone().pack(true).terms, &wanted).unwrap();
        for some in [FrontCoded::new(&chunk.terms).some(&wanted.0), stored] {
            assert!(some.iter().eq(wanted.iter().map(|at| chunk.terms.get(at))));
        }
    }
}
