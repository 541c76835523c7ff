//! Random numbers addressed by a key, so that any record can be made without the ones before it.
//!
//! Only integer arithmetic is used, and no library whose streams may change between releases:
//! a seed names the same graph on every machine, for good.

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A SplitMix64 stream.
#[derive(Clone, Copy)]
pub struct Rng(u64);

impl Rng {
    /// The stream of item `index` among the things of one `purpose`.
    pub fn new(seed: u64, purpose: u64, index: u64) -> Self {
        Self(mix(mix(seed ^ purpose.wrapping_mul(GOLDEN_RATIO)).wrapping_add(index)))
    }

    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix(self.0)
    }

    /// Uniform in `0..n`.
    pub fn below(&mut self, n: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(n)) >> 64) as u64
    }

    pub fn one_in(&mut self, n: u64) -> bool {
        self.below(n) == 0
    }

    /// A rank in `0..n` with odds of `1 / (rank + head)`: Zipf's law, its top flattened by `head`.
    pub fn zipf(&mut self, n: u64, head: u64) -> u64 {
        // Every doubling carries the same weight, so pick one and then thin out its far end.
        let doublings = u64::from(((n - 1 + head) / head).ilog2() + 1);
        loop {
            let low = head << self.below(doublings);
            let value = low + self.below(low);
            if value < n + head && self.below(value) < low {
                return value - head;
            }
        }
    }

    /// One of `choices`, the earlier ones more often.
    pub fn choose(&mut self, choices: &[&'static str]) -> &'static str {
        choices[self.zipf(choices.len() as u64, 1) as usize]
    }
}

fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// A permutation of `0..n` that takes neighbours far apart.
pub fn scatter(index: u64, n: u64) -> u64 {
    // A prime above any `n`, and so coprime to it.
    const PRIME: u128 = (1 << 61) - 1;
    (u128::from(index + 1) * PRIME % u128::from(n)) as u64
}

/// A permutation of `0..n` that has nothing in common with that of another `key`.
pub fn permute(mut index: u64, n: u64, key: u64) -> u64 {
    let bits = n.next_power_of_two().ilog2().max(2);
    let mask = (1 << bits) - 1;
    // Each step permutes the numbers of so many bits, so the walk comes back below `n`.
    loop {
        for round in 0..3 {
            index = (index ^ (key >> (8 * round))).wrapping_mul(GOLDEN_RATIO) & mask;
            index ^= index >> (bits / 2);
        }
        if index < n {
            return index;
        }
    }
}
