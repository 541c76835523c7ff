//! The same stand-in, for the library that checks blocks and files.

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

pub struct XxHash3_64(Xxh3);

impl XxHash3_64 {
    pub fn oneshot(bytes: &[u8]) -> u64 {
        xxh3_64(bytes)
    }

    pub fn with_seed(seed: u64) -> Self {
        Self(Xxh3::with_seed(seed))
    }
}

impl std::hash::Hasher for XxHash3_64 {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        self.0.digest()
    }
}
