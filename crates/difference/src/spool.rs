//! Packs a chunk that is kept only until its changed rows are known. That is several times quicker than encoding it, and takes more room.
//!
//! Terms that have the same place beside the same predicate tend to begin and end alike. So each such *kind* has a frame, which is what
//! its recent terms have in common. Bodies stay text, and nothing is compressed.

use std::io;

use tessera_rdf::packing::{Alphabet, Frame, PackedTerms};
use tessera_rdf::{Chunk, PackedChunk};

/// After so many terms a kind begins anew, so that one odd term does not spoil its frame for long.
const TERMS_FOR_A_FRAME: u32 = 2048;
const START_BYTES_MAX: usize = u8::MAX as usize;

#[derive(Clone, Copy, Default)]
struct Kind<'a> {
    /// A term that has the frame.
    model: &'a [u8],
    /// The lengths of the frame's start and end.
    lengths: [usize; 2],
    number: u32,
    terms_left: u32,
}

impl<'a> Kind<'a> {
    #[inline]
    fn frame(&self) -> Frame<'a> {
        Frame {
            start: &self.model[..self.lengths[0]],
            end: &self.model[self.model.len() - self.lengths[1]..],
        }
    }

    #[inline]
    fn body_of<'t>(&self, term: &'t [u8]) -> Option<&'t [u8]> {
        let Frame { start, end } = self.frame();
        match (term.strip_prefix(start)?, end) {
            ([body @ .., last], [only]) => (last == only).then_some(body),
            (rest, _) => rest.strip_suffix(end),
        }
    }

    /// Takes a frame that `term` has too, and gives its body.
    #[cold]
    fn adapt(&mut self, term: &'a [u8], packed: &mut PackedTerms) -> &'a [u8] {
        let mut most = self.lengths;
        if self.terms_left == 0 {
            (most, self.terms_left) = ([START_BYTES_MAX, usize::MAX], TERMS_FOR_A_FRAME);
        }
        let start = self.model.iter().zip(term).take(most[0]).take_while(|(a, b)| a == b).count();
        let ends = self.model[start..].iter().rev().zip(term[start..].iter().rev());
        let end = ends.take(most[1]).take_while(|(a, b)| a == b).count();
        // The first term of a kind has nothing to be compared with, so the second begins anew.
        let terms_left = if self.model.is_empty() { 1 } else { self.terms_left };
        *self = Self { model: term, lengths: [start, end], number: packed.frames.len() as u32, terms_left };
        packed.frames.push(&self.frame().to_bytes());
        &term[start..term.len() - end]
    }
}

pub(crate) fn write(chunk: Chunk) -> io::Result<Vec<u8>> {
    let mut kind_of = vec![0_u8; chunk.terms.len()];
    for &[subject, predicate, object] in chunk.triples.iter().rev() {
        let kind = (predicate.wrapping_mul(0x9e37_79b1) >> 24) as u8;
        (kind_of[subject as usize], kind_of[object as usize]) = (kind, !kind);
    }
    let (mut terms, mut kinds) = (PackedTerms::default(), [Kind::default(); 256]);
    terms.text.reserve(chunk.terms.text_bytes());
    for (term, kind) in chunk.terms.iter().zip(kind_of) {
        let kind = &mut kinds[usize::from(kind)];
        let body = kind
            .body_of(term)
            .filter(|_| kind.terms_left > 0)
            .unwrap_or_else(|| kind.adapt(term, &mut terms));
        kind.terms_left -= 1;
        Alphabet::Text.write_head(kind.number, body.len(), &mut terms.heads);
        terms.text.extend_from_slice(body);
    }
    // The positions are narrowed by the number of terms, so those must still be there. Their text is not copied.
    let PackedChunk { triples, operations, .. } = chunk.pack(false);
    let room = Vec::with_capacity(terms.bytes() + triples.bytes() + 1024);
    postcard::to_extend(&(terms, triples, operations), room).map_err(io::Error::other)
}

pub(crate) fn read(bytes: &[u8]) -> io::Result<PackedChunk> {
    let (terms, triples, operations) = postcard::from_bytes(bytes).map_err(io::Error::other)?;
    Ok(PackedChunk { terms, triples, operations, position: 0 })
}

#[test]
fn any_terms_are_read_back() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut builder = tessera_rdf::ChunkBuilder::default();
    for _ in 0..20_000 {
        let mut term = |most| {
            let same = vec![b'a'; [0, 3, 300][random.usize(..3)]];
            let own = Vec::from_iter((0..random.usize(1..most)).map(|_| random.u8(b'a'..b'c')));
            [&same[..], &own, &same[..random.usize(..=same.len())]].concat()
        };
        builder.push(tessera_rdf::Action::Add, None, [&term(20), &term(2)[..1], &term(6)]);
    }
    let chunk = builder.finish();
    let packed = read(&write(chunk.clone()).unwrap()).unwrap();
    assert!(crate::select::Opened::new(packed).unwrap().whole().unwrap().iter().eq(chunk.iter()));
}
