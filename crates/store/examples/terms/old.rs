//! Compresses each term by itself, so that reading one does not mean unpacking its neighbours.
//!
//! A packed term is one byte for its namespace, and then the rest in [FSST](https://www.vldb.org/pvldb/vol13/p2649-boncz.pdf): a byte
//! for each *symbol*, which is a frequent string of up to eight bytes. Both are learned from a sample of the terms.
//!
//! The table is a magic word, the length and eight bytes of every symbol, and the namespaces, each ended by a line feed.

use std::cmp::Reverse;

use fsst::{Compressor, ESCAPE_CODE};
use hashbrown::HashMap;

const MAGIC: &[u8] = b"FSST";
const SYMBOLS_BYTES: usize = 9 * ESCAPE_CODE as usize;
const NAMESPACES_MAX: usize = 128;
const NAMESPACE_BYTES_MAX: usize = 128;
const SAMPLED_TERMS: usize = 2048;

pub(crate) struct Packer<'a> {
    /// In the order of their codes. The first is empty.
    namespaces: Vec<&'a [u8]>,
    codes: HashMap<&'a [u8], u8>,
    symbols: Compressor,
}

impl<'a> Packer<'a> {
    pub fn train(terms: &[&'a [u8]]) -> Self {
        let sample = terms.iter().step_by(terms.len().div_ceil(SAMPLED_TERMS).max(1));
        let mut sampled = Vec::from_iter(sample.clone().map(|term| namespace(term)));
        sampled.sort_unstable();
        let mut frequent = Vec::from_iter(sampled.chunk_by(|a, b| a == b).filter(|same| same.len() > 1));
        frequent.sort_by_key(|same| Reverse(same.len() * same[0].len()));
        let mut namespaces = vec![&b""[..]];
        namespaces.extend(frequent.iter().map(|same| same[0]).take(NAMESPACES_MAX));
        let codes = namespaces.iter().copied().zip(0..=u8::MAX).collect();
        let symbols = Compressor::train(&sample.map(|term| split(term, &codes).1).collect());
        Self { namespaces, codes, symbols }
    }

    /// What an [`Unpacker`] needs.
    pub fn table(&self) -> Vec<u8> {
        let mut table = MAGIC.to_vec();
        for (symbol, &length) in self.symbols.symbol_table().iter().zip(self.symbols.symbol_lengths()) {
            table.push(length);
            table.extend(symbol.to_u64().to_le_bytes());
        }
        table.resize(MAGIC.len() + SYMBOLS_BYTES, 0);
        table.extend(self.namespaces.iter().flat_map(|it| it.iter().chain(b"\n")));
        table
    }

    /// The two parts of a packed `term`.
    pub fn pack(&self, term: &[u8]) -> (u8, Vec<u8>) {
        let (namespace, rest) = split(term, &self.codes);
        (namespace, self.symbols.compress(rest))
    }
}

/// The code of the namespace of `term`, and what follows that.
fn split<'t>(term: &'t [u8], codes: &HashMap<&[u8], u8>) -> (u8, &'t [u8]) {
    let namespace = namespace(term);
    // To compare two empty slices is very slow on some processors, as their addresses are not mapped.
    let code = if namespace.is_empty() { None } else { codes.get(namespace) };
    code.map_or((0, term), |&code| (code, &term[namespace.len()..]))
}

fn namespace(term: &[u8]) -> &[u8] {
    let end = memchr::memrchr2(b'/', b'#', &term[..term.len().min(NAMESPACE_BYTES_MAX)]);
    &term[..end.map_or(0, |last| last + 1)]
}
