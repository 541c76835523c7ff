//! A set of small numbers.

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Bits(pub Vec<u64>);

impl Bits {
    /// The positions of those that are set.
    pub fn of_flags(flags: &[bool]) -> Self {
        let word = |flags: &[bool]| flags.iter().rev().fold(0, |word, flag| word << 1 | u64::from(*flag));
        let mut words = Vec::from_iter(flags.chunks(64).map(word));
        while words.pop_if(|it| *it == 0).is_some() {}
        Self(words)
    }

    #[inline]
    pub fn has(&self, at: usize) -> bool {
        self.0.get(at / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    /// Says whether that is news.
    #[inline]
    pub fn insert(&mut self, at: usize) -> bool {
        let is_new = !self.has(at);
        if at / 64 >= self.0.len() {
            self.0.resize(at / 64 + 1, 0);
        }
        self.0[at / 64] |= 1 << (at % 64);
        is_new
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn ranks(&self) -> Ranks<'_> {
        let counts =
            self.0.iter().scan(0, |sum, word| Some(std::mem::replace(sum, *sum + word.count_ones())));
        Ranks(self, counts.collect())
    }

    /// In rising order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        Self::of_words(&self.0)
    }

    /// Those among so many from the `first` on, less that.
    pub fn within(&self, first: usize, count: usize) -> impl Iterator<Item = usize> {
        let words =
            self.0.get(first / 64..(first + count).div_ceil(64).min(self.0.len())).unwrap_or_default();
        Self::of_words(words).filter_map(move |at| at.checked_sub(first % 64).filter(|it| *it < count))
    }

    fn of_words(words: &[u64]) -> impl Iterator<Item = usize> {
        let (mut rest, mut end) = (0_u64, 0);
        std::iter::from_fn(move || {
            while rest == 0 {
                (rest, end) = (*words.get(end)?, end + 1);
            }
            let at = 64 * (end - 1) + rest.trailing_zeros() as usize;
            rest &= rest - 1;
            Some(at)
        })
    }
}

/// With how many numbers the set has before each of its words.
pub(crate) struct Ranks<'a>(&'a Bits, Vec<u32>);

impl Ranks<'_> {
    /// How many numbers of the set are less than this one of them.
    #[inline]
    pub fn of(&self, at: u32) -> u32 {
        self.1[at as usize / 64] + (self.0.0[at as usize / 64] & ((1 << (at % 64)) - 1)).count_ones()
    }
}
