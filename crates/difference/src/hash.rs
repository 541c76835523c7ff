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
/// Most terms have no more, beside their last.
const USUAL_BLOCKS: usize = 4;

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
    SubjectLabel,
    ObjectLabel,
    Inexact,
}

/// Has the key of one comparison.
pub struct Hasher {
    cipher: Aes128Enc,
    secrets: [u128; 10],
}

impl Hasher {
    /// The `key` is random, and unknown to the publisher.
    pub fn new(key: [u8; 16]) -> Self {
        let mut hasher = Self { cipher: Aes128Enc::new(&key.into()), secrets: [0; 10] };
        let mut secrets = std::array::from_fn(|number| number as u128);
        hasher.scramble(&mut secrets);
        hasher.secrets = secrets.map(|secret| secret | 1);
        hasher
    }

    #[inline]
    pub(crate) fn secret(&self, secret: Secret) -> u128 {
        self.secrets[secret as usize]
    }

    /// Encrypts each.
    pub(crate) fn scramble(&self, words: &mut [u128]) {
        self.cipher.encrypt_blocks(Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(words)));
    }

    pub(crate) fn terms(&self, terms: &Terms) -> Vec<u128> {
        let mut hashes = TermHashes::new(self, terms.len());
        (0..terms.len()).map(|it| terms.onwards(it)).for_each(|(text, bytes)| hashes.push(text, bytes));
        hashes.finish()
    }

    /// Calls `take` with each of the `triples` and its hash. A term or a `graph` whose hash is 0 is left out of it.
    #[inline]
    pub(crate) fn rows(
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

/// The hashes of terms that come one by one.
pub(crate) struct TermHashes<'a> {
    hasher: &'a Hasher,
    hashes: Vec<u128>,
    /// Of the terms that are not in `hashes` yet.
    blocks: Vec<u128>,
    /// For each of those, the end of its blocks and its length.
    ends: Vec<(usize, usize)>,
    /// Of a term's first blocks.
    masks: [u128; 1 + USUAL_BLOCKS],
}

impl<'a> TermHashes<'a> {
    /// For about so many.
    pub fn new(hasher: &'a Hasher, count: usize) -> Self {
        let masks = std::array::from_fn(|at| hasher.secret(Secret::Position).wrapping_mul(at as u128 + 1));
        Self { hasher, hashes: Vec::with_capacity(count), blocks: Vec::new(), ends: Vec::new(), masks }
    }

    /// Takes the term that has the first so many `bytes` of some `text`.
    #[inline(always)]
    pub fn push(&mut self, text: &[u8], bytes: usize) {
        let (whole, before) = (bytes.saturating_sub(1) / 16, self.blocks.len());
        match text.first_chunk::<{ 16 * (USUAL_BLOCKS + 1) }>() {
            // To mask too many blocks is quicker than a loop of uneven length.
            Some(window) if whole <= USUAL_BLOCKS && bytes > 0 => {
                let blocks = window.as_chunks().0;
                let last = *window[bytes.saturating_sub(16)..].first_chunk().expect("it is in the window");
                let short = u128::from_be_bytes(last) >> (8 * 16_usize.saturating_sub(bytes));
                let mut masked = self.masks;
                masked[0] ^= std::hint::select_unpredictable(bytes < 16, short, u128::from_le_bytes(last));
                masked[1..].iter_mut().zip(blocks).for_each(|(it, block)| *it ^= u128::from_le_bytes(*block));
                self.blocks.extend_from_slice(&masked);
                self.blocks.truncate(before + 1 + whole);
            }
            _ => self.push_blocks(&text[..bytes]),
        }
        self.ends.push((self.blocks.len(), bytes));
        if self.blocks.len() >= BLOCKS_AT_ONCE {
            self.flush();
        }
    }

    #[inline(never)]
    fn push_blocks(&mut self, term: &[u8]) {
        let step = self.hasher.secret(Secret::Position);
        let mut mask = step;
        self.blocks.push(last_block(term) ^ mask);
        self.blocks.extend(term[..term.len().saturating_sub(1)].as_chunks().0.iter().map(|block| {
            mask = mask.wrapping_add(step);
            u128::from_le_bytes(*block) ^ mask
        }));
    }

    #[inline(never)]
    fn flush(&mut self) {
        let Self { hasher, hashes, blocks, ends, .. } = self;
        hasher.scramble(blocks);
        // Running sums spare a loop of uneven length for each term.
        let (mut sum, mut before, first, per_byte) = (0, 0, hashes.len(), hasher.secret(Secret::Length));
        for block in &mut *blocks {
            sum ^= *block;
            *block = sum;
        }
        hashes.extend(ends.drain(..).map(|(end, bytes)| {
            let own = blocks[end - 1] ^ std::mem::replace(&mut before, blocks[end - 1]);
            own ^ per_byte.wrapping_mul(bytes as u128)
        }));
        hasher.scramble(&mut hashes[first..]);
        blocks.clear();
    }

    pub fn finish(mut self) -> Vec<u128> {
        self.flush();
        self.hashes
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
