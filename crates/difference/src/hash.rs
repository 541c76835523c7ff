//! Keyed hashes of 128 bits, made of AES, which is quickest on many blocks at once.
//!
//! A term's hash is a parallel MAC: its blocks are masked by their positions and encrypted, and so is the sum of those and its length.
//! A row's is the encrypted sum of its terms' hashes, weighted 1, 2, 4 and 8. A term that two rows do not have in the same places is
//! thus left in the difference of their sums with a factor under 16, so the sums are equal under one key in 2^125 at most.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use tessera_rdf::Terms;

/// So many fit the first cache.
const BLOCKS_AT_ONCE: usize = 1024;

/// What a secret number is for. Each keeps the inputs of one use of the cipher apart from all others.
#[derive(Clone, Copy)]
pub(crate) enum Secret {
    Position,
    Length,
    LeafIsSubject,
    LeafIsObject,
    Shape,
    SubjectRank,
    ObjectRank,
    Unmatched,
}

pub(crate) struct Hasher {
    cipher: Aes128Enc,
    secrets: [u128; 8],
}

impl Hasher {
    pub fn new(key: [u8; 16]) -> Self {
        let mut hasher = Self { cipher: Aes128Enc::new(&key.into()), secrets: [0; 8] };
        let mut secrets = std::array::from_fn(|number| number as u128);
        hasher.scramble(&mut secrets);
        hasher.secrets = secrets.map(|secret| secret | 1);
        hasher
    }

    #[inline]
    pub fn secret(&self, secret: Secret) -> u128 {
        self.secrets[secret as usize]
    }

    /// Encrypts each.
    pub fn scramble(&self, words: &mut [u128]) {
        self.cipher.encrypt_blocks(Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(words)));
    }

    pub fn terms(&self, terms: &Terms) -> Vec<u128> {
        let (step, per_byte) = (self.secret(Secret::Position), self.secret(Secret::Length));
        let (mut hashes, mut blocks, mut ends) = (Vec::with_capacity(terms.len()), Vec::new(), Vec::new());
        let mut terms = terms.iter();
        while terms.len() > 0 {
            while let Some(term) = (blocks.len() < BLOCKS_AT_ONCE).then(|| terms.next()).flatten() {
                let mut mask = step;
                blocks.push(last_block(term) ^ mask);
                blocks.extend(term[..term.len().saturating_sub(1)].as_chunks().0.iter().map(|block| {
                    mask = mask.wrapping_add(step);
                    u128::from_le_bytes(*block) ^ mask
                }));
                ends.push((blocks.len(), term.len()));
            }
            self.scramble(&mut blocks);
            // Running sums spare a loop of uneven length for each term.
            let (mut sum, mut before, first) = (0, 0, hashes.len());
            for block in &mut blocks {
                sum ^= *block;
                *block = sum;
            }
            hashes.extend(ends.drain(..).map(|(end, bytes)| {
                let own = blocks[end - 1] ^ std::mem::replace(&mut before, blocks[end - 1]);
                own ^ per_byte.wrapping_mul(bytes as u128)
            }));
            self.scramble(&mut hashes[first..]);
            blocks.clear();
        }
        hashes
    }

    /// Calls `take` with each of the `triples` and its hash. A term or a `graph` whose hash is 0 is left out of it.
    #[inline]
    pub fn rows(
        &self,
        terms: &[u128],
        graph: u128,
        triples: &[[u32; 3]],
        mut take: impl FnMut([u32; 3], u128),
    ) {
        let mut hashes = Vec::with_capacity(triples.len().min(BLOCKS_AT_ONCE));
        for triples in triples.chunks(BLOCKS_AT_ONCE) {
            hashes.extend(triples.iter().map(|triple| {
                let [subject, predicate, object] = triple.map(|position| terms[position as usize]);
                subject.wrapping_add(predicate << 1).wrapping_add(object << 2).wrapping_add(graph << 3)
            }));
            self.scramble(&mut hashes);
            triples.iter().zip(hashes.drain(..)).for_each(|(triple, hash)| take(*triple, hash));
        }
    }
}

/// It may overlap the block before it.
#[inline]
fn last_block(term: &[u8]) -> u128 {
    match term.last_chunk() {
        Some(block) => u128::from_le_bytes(*block),
        None => term.iter().fold(0, |block, &byte| block << 8 | u128::from(byte)),
    }
}

#[test]
fn a_terms_hash_depends_on_each_byte_its_length_and_the_key_and_on_nothing_else() {
    let mut terms = Terms::default();
    for length in 1..100 {
        terms.push(&vec![0; length]);
        (0..length).for_each(|at| terms.push(&Vec::from_iter((0..length).map(|it| u8::from(it == at)))));
    }
    let [hasher, other] = [1, 2].map(|byte| Hasher::new([byte; 16]));
    let hashes = hasher.terms(&terms);
    let distinct =
        std::collections::HashSet::<u128>::from_iter([hashes.clone(), other.terms(&terms)].concat());
    assert_eq!(distinct.len(), 2 * terms.len());
    for (term, hash) in terms.iter().zip(hashes) {
        let mut alone = Terms::default();
        alone.push(term);
        assert_eq!(hasher.terms(&alone), [hash]);
    }
}
