//! Packed terms, and the sections of a chunk.

use fastrand::Rng;
use proptest::{collection::vec, prelude::*};
use tessera_rdf::{Action, Chunk, ChunkBuilder, PackedChunk, packing::PackedTerms};

fn unpacked(list: &PackedTerms) -> Vec<Vec<u8>> {
    let mut terms = Vec::new();
    list.for_each_text(|_, text| terms.push(text.to_vec())).unwrap();
    terms
}

fn packed(terms: &[Vec<u8>], compress: bool) -> PackedTerms {
    PackedTerms::new(terms.iter().map(Vec::as_slice), compress)
}

fn term() -> impl Strategy<Value = Vec<u8>> {
    let start = "(<|<e:a/|<e:a/0|<e:b#GO_|\"|_:|<e:/{150,300})?";
    let body = prop_oneof![
        "[ACGT]{0,70}",
        "[-0-9.:+TZ]{0,40}",
        "[0-9a-f]{0,200}",
        "[A-Z]{0,40}",
        "[0-9A-Z]{0,40}",
        "0{0,12}[01]{0,3}",
        "[0-9a-f]{8}(-[0-9a-f]{4}){3}[-a][0-9a-fA]{11,12}",
        ".{0,80}"
    ];
    let end = "(>|\"|\"@en|\"\\^\\^<e:t{1,200}>)?";
    prop_oneof![9 => (start, body, end).prop_map(|(a, b, c)| (a + &b + &c).into_bytes()), 1 => vec(any::<u8>(), 0..9)]
}

proptest! {
    #[test]
    fn any_bytes_come_back(terms in vec(term(), 0..200), compress: bool) {
        let sent = PackedTerms::from_bytes(&packed(&terms, compress).to_bytes()).unwrap();
        prop_assert_eq!(unpacked(&sent), terms);
    }
}

#[test]
fn a_code_takes_the_bits_of_its_alphabet() {
    // (start, with * for each letter; the letters; bytes for a term, of which two are its head)
    let cases = [
        ("<urn:uuid:********-****-****-****-************>", "0123456789abcdef", 18),
        ("<http://purl.obolibrary.org/obo/NCBITaxon_000******>", "0123456789", 5),
        ("<https://www.ebi.ac.uk/biosamples/SAMEA********>", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", 8),
        ("\"****-**-**\"^^<http://www.w3.org/2001/XMLSchema#date>", "0123456789", 7),
        ("\"****************************\"", "ACGT", 9),
        ("_:b****************", "0123456789abcdef", 10),
    ];
    let mut rng = Rng::with_seed(1);
    for (pattern, letters, bytes) in cases {
        let mut fill = |byte| if byte == b'*' { rng.choice(letters.bytes()).unwrap() } else { byte };
        let terms = Vec::from_iter((0..10_000).map(|_| pattern.bytes().map(&mut fill).collect()));
        let list = packed(&terms, true);
        assert!(list.bytes() <= 10_000 * bytes + 1_000, "{pattern} takes {}", list.bytes());
        assert!(unpacked(&list) == terms, "{pattern}");
    }
}

#[test]
fn a_list_makes_do_with_as_many_frames_as_it_may_have() {
    let terms = Vec::from_iter((0..600_000).map(|n| format!("<e:{}/{}>", n / 30, n % 30).into_bytes()));
    let list = PackedTerms::from_bytes(&packed(&terms, true).to_bytes()).unwrap();
    assert_eq!(list.frames.len(), PackedTerms::FRAMES_MAX);
    assert!(unpacked(&list) == terms);
}

/// Terms that are new, recent, frequent and far away.
fn large_chunk() -> Chunk {
    let (mut rng, mut chunk) = (Rng::with_seed(2), ChunkBuilder::default());
    for row in 0..100_000_u32 {
        let mut term = || {
            let choices = [row, row.saturating_sub(rng.u32(..200)), rng.u32(..300), rng.u32(..=row)];
            format!("<e:{}>", rng.choice(choices).unwrap())
        };
        chunk.push(Action::Add, None, [term(), term(), term()].each_ref().map(String::as_bytes));
    }
    chunk.finish()
}

#[test]
fn a_chunk_is_the_same_whether_or_not_it_was_saved() {
    let chunk = large_chunk();
    let bytes = chunk.encode();
    assert!(Chunk::decode(&bytes).unwrap() == chunk);
    for packed in [PackedChunk::decode(&bytes).unwrap(), chunk.clone().pack(true), chunk.clone().pack(false)]
    {
        assert!(unpacked(&packed.terms).iter().eq(chunk.terms.iter()));
        assert!(packed.triples.read(chunk.terms.len()).unwrap() == chunk.triples);
        for (first, stride) in [(0, 1), (5, 7), (512, 2048), (100_000, 2048)] {
            let subjects = chunk.triples.iter().skip(first).step_by(stride).map(|triple| triple[0]);
            assert!(subjects.eq(packed.triples.subjects(first, stride).unwrap()), "{first}, {stride}");
        }
    }
}

#[test]
fn an_unknown_section_is_skipped_only_if_it_is_optional() {
    let with_section = |tag: u8, coding: u8| {
        let bytes = Chunk::default().encode();
        let body = [&bytes[16..], &[tag, coding, 3, 3], b"new"].concat();
        let sum = xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes();
        Chunk::decode(&[&bytes[..8], &sum, &body].concat()).map_err(|error| error.to_string())
    };
    assert_eq!(with_section(0x90, 9), Ok(Chunk::default()));
    assert!(with_section(0x10, 0).unwrap_err().contains("a section that this program does not read"));
    assert!(with_section(3, 9).unwrap_err().contains("a coding that this program does not read"));
}
