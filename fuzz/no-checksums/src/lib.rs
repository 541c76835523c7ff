//! Stands in for the hash library while fuzzing. Every checksum is zero, so damaged bytes get past it,
//! and tessera itself needs no switch that turns its checks off.

use std::hash::{DefaultHasher, Hasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// This one is no checksum. It numbers the kinds of message by their names, so different names need different hashes.
pub mod const_xxh32 {
    pub const fn xxh32(mut bytes: &[u8], mut hash: u32) -> u32 {
        while let [byte, rest @ ..] = bytes {
            (bytes, hash) = (rest, hash.wrapping_mul(31).wrapping_add(*byte as u32));
        }
        hash
    }
}

static HASHES: AtomicBool = AtomicBool::new(false);

/// For a target that damages nothing, and needs different terms and rows to have different hashes.
pub fn use_real_hashes() {
    HASHES.store(true, Relaxed);
}

pub mod xxh3 {
    use super::*;

    pub fn xxh3_64(bytes: &[u8]) -> u64 {
        xxh3_128(bytes) as u64
    }

    pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
        xxh3_128_with_seed(bytes, seed) as u64
    }

    pub fn xxh3_128(bytes: &[u8]) -> u128 {
        xxh3_128_with_seed(bytes, 0)
    }

    pub fn xxh3_128_with_seed(bytes: &[u8], seed: u64) -> u128 {
        let mut hasher = Xxh3::with_seed(seed);
        hasher.update(bytes);
        hasher.digest128()
    }

    #[derive(Default)]
    pub struct Xxh3(DefaultHasher);

    pub type Xxh3Default = Xxh3;

    impl Xxh3 {
        pub fn new() -> Self {
            Self::default()
        }

        pub fn with_seed(seed: u64) -> Self {
            let mut hasher = Self::new();
            hasher.update(&seed.to_le_bytes());
            hasher
        }

        pub fn update(&mut self, bytes: &[u8]) {
            if HASHES.load(Relaxed) {
                self.0.write(bytes);
            }
        }

        pub fn digest128(&self) -> u128 {
            self.digest().into()
        }

        pub fn digest(&self) -> u64 {
            if HASHES.load(Relaxed) { self.0.finish() } else { 0 }
        }
    }
}
