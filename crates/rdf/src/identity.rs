//! The hash for where it stands in place of a text, which is then never compared.
//!
//! Texts with one XXH3 hash are easy to write, so that serves only to place things and to notice damage.

use sha2::{Digest, Sha256};

/// The first 128 bits of the SHA-256 of some bytes.
#[derive(Clone, Debug, Default)]
pub struct IdentityHash(Sha256);

impl IdentityHash {
    /// Of `parts`, one after the other.
    pub fn of(parts: &[&[u8]]) -> u128 {
        let mut hash = Self::default();
        parts.iter().for_each(|part| hash.update(part));
        hash.finish()
    }

    /// Takes in more bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Of all bytes that it has taken in.
    pub fn finish(self) -> u128 {
        u128::from_be_bytes(*self.0.finalize().first_chunk().expect("SHA-256 gives 32 bytes"))
    }
}
