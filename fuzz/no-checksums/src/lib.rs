//! Stands in for the hash library while fuzzing. Every checksum is zero, so damaged bytes get past it,
//! and tessera itself needs no switch that turns its checks off.

/// This one is no checksum. It numbers the kinds of message by their names, so different names need different hashes.
pub mod const_xxh32 {
    pub const fn xxh32(mut bytes: &[u8], mut hash: u32) -> u32 {
        while let [byte, rest @ ..] = bytes {
            (bytes, hash) = (rest, hash.wrapping_mul(31).wrapping_add(*byte as u32));
        }
        hash
    }
}

pub mod xxh3 {
    pub fn xxh3_64(_: &[u8]) -> u64 {
        0
    }

    pub fn xxh3_64_with_seed(_: &[u8], _: u64) -> u64 {
        0
    }

    pub fn xxh3_128(_: &[u8]) -> u128 {
        0
    }

    pub fn xxh3_128_with_seed(_: &[u8], _: u64) -> u128 {
        0
    }

    #[derive(Default)]
    pub struct Xxh3;

    pub type Xxh3Default = Xxh3;

    impl Xxh3 {
        pub fn new() -> Self {
            Self
        }

        pub fn with_seed(_: u64) -> Self {
            Self
        }

        pub fn update(&mut self, _: &[u8]) {}

        pub fn digest128(&self) -> u128 {
            0
        }

        pub fn digest(&self) -> u64 {
            0
        }
    }
}
