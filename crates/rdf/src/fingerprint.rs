//! A digest of a set of triples that is the same in whatever order and pieces they are read.
//!
//! It is the sum, modulo 2^128, of one hash for each line, so partial sums merge, and a line that is missing,
//! extra or repeated changes it. All blank nodes hash alike, because their labels are arbitrary: two
//! graphs that differ only in *which* blank node has a fact get the same fingerprint.
//! It guards against accidents, not against an adversary. Users keep fingerprints, so it must never change.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::Kind;

/// All that a fingerprint needs to know of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermDigest(pub [u8; 16]);

impl TermDigest {
    /// The digest of a term in canonical text.
    pub fn of(term: &[u8]) -> Self {
        let text = if Kind::of(term) == Kind::Blank { b"_:" } else { term };
        Self(xxh3_128(text).to_le_bytes())
    }
}

/// The fingerprint of the lines added so far. It prints as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    sum: u128,
    lines: u64,
}

impl Fingerprint {
    /// Adds one line, given as the text of its subject, predicate and object.
    pub fn add(&mut self, triple: [&[u8]; 3]) {
        self.add_digests(triple.map(TermDigest::of));
    }

    /// Adds one line, given as the digests of its subject, predicate and object.
    #[inline]
    pub fn add_digests(&mut self, triple: [TermDigest; 3]) {
        let line = triple.map(|digest| digest.0);
        self.merge(Self { sum: xxh3_128(line.as_flattened()), lines: 1 });
    }

    /// Adds all the lines of `other`.
    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.sum = self.sum.wrapping_add(other.sum);
        self.lines += other.lines;
    }

    /// How many lines were added.
    pub fn lines(&self) -> u64 {
        self.lines
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One fingerprint for each line, merged.
    fn fingerprint(lines: &str) -> String {
        let mut whole = Fingerprint::default();
        for line in lines.split(", ") {
            let terms: Vec<&[u8]> = line.split(' ').map(str::as_bytes).collect();
            let mut part = Fingerprint::default();
            part.add([terms[0], terms[1], terms[2]]);
            whole.merge(part);
        }
        whole.to_string()
    }

    #[test]
    fn only_order_and_blank_labels_are_ignored() {
        let original = fingerprint("<a> <p> <b>, <c> <p> _:x");
        assert_eq!(original, "91fd2d4823c8c638c17822ba5a064744", "fingerprints must never change");
        let cases = [
            ("reordered", "<c> <p> _:x, <a> <p> <b>", true),
            ("relabelled", "<a> <p> <b>, <c> <p> _:y", true),
            ("reversed", "<b> <p> <a>, <c> <p> _:x", false),
            ("objects swapped", "<a> <p> _:x, <c> <p> <b>", false),
            ("missing", "<a> <p> <b>", false),
            ("repeated", "<a> <p> <b>, <a> <p> <b>, <a> <p> <b>, <c> <p> _:x", false),
        ];
        for (case, lines, same) in cases {
            assert_eq!(fingerprint(lines) == original, same, "{case}");
        }
    }
}
