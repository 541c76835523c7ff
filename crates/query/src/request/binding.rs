//! The values of a search's variables.
//!
//! Millions of bindings pass from owners through a node to its sandbox, and back. So they lie in one list of words, and only
//! an owner unpacks them, one at a time.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tessera_store::Id;

use super::search::{Atom, Found, Scope, Slot};

/// A header has the number of bound variables, this flag, the depth and the seed.
const HAS_COUNT: u64 = 1 << 15;
const DEPTH_SHIFT: u32 = 16;
const SEED_SHIFT: u32 = 32;
/// They end a message, so that its last word can be read like the others.
const PADDING_BYTES: usize = 7;

/// A variable and its value. It is never zero.
#[inline]
fn word_of(variable: usize, id: Id) -> u64 {
    (variable as u64 + 1) << Id::BITS | id.bits()
}

/// Bindings that have each passed some patterns and clauses. Each is a header, a word for each bound variable, and its count unless
/// that is one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bindings(Vec<u64>);

/// One of some [`Bindings`].
#[derive(Clone, Copy)]
pub(crate) struct PartialMatch<'a> {
    /// Where it lies among them.
    pub offset: usize,
    words: &'a [u64],
}

impl Bindings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The offset that the next one will have.
    pub fn end(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn get(&self, offset: usize) -> Option<PartialMatch<'_>> {
        let header = *self.0.get(offset)?;
        let length = 1 + (header % HAS_COUNT) as usize + usize::from(header & HAS_COUNT != 0);
        Some(PartialMatch { offset, words: self.0.get(offset..offset + length)? })
    }

    #[inline]
    pub fn at(&self, offset: usize) -> PartialMatch<'_> {
        self.get(offset).expect("the offset of a binding")
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PartialMatch<'_>> + Clone {
        let mut offset = 0;
        std::iter::from_fn(move || self.get(offset).inspect(|next| offset += next.words.len()))
    }

    pub fn without_first(&self, offset: usize) -> Self {
        Self(self.0[offset..].to_vec())
    }

    pub fn truncate(&mut self, offset: usize) {
        self.0.truncate(offset);
    }

    #[inline]
    pub fn push(&mut self, other: PartialMatch) {
        self.0.extend(other.words.iter().copied());
    }

    /// Adds one that a search can start from. A `count` that is given may grow.
    #[inline]
    pub fn push_seed(&mut self, seed: usize, ids: impl IntoIterator<Item = Option<Id>>, count: Option<u64>) {
        let words = ids.into_iter().enumerate().filter_map(|(variable, id)| Some(word_of(variable, id?)));
        self.push_words((seed as u64) << SEED_SHIFT, words, count);
    }

    /// If its count `may_grow`, it is given room for that.
    #[inline]
    pub fn pack(&mut self, depth: usize, binding: &Binding, may_grow: bool) {
        let header = (binding.seed as u64) << SEED_SHIFT | (depth as u64) << DEPTH_SHIFT;
        let count = Some(binding.count).filter(|&count| may_grow || count != 1);
        self.push_words(header, binding.words.iter().copied().filter(|&word| word != 0), count);
    }

    #[inline(always)]
    fn push_words(&mut self, header: u64, words: impl Iterator<Item = u64>, count: Option<u64>) {
        let offset = self.end();
        self.0.push(header);
        words.for_each(|word| self.0.push(word));
        self.0[offset] |= (self.end() - offset - 1) as u64;
        if let Some(count) = count {
            self.0[offset] |= HAS_COUNT;
            self.0.push(count);
        }
    }

    #[inline]
    pub fn add_to_count(&mut self, offset: usize, count: u64) {
        let place = offset + 1 + (self.0[offset] % HAS_COUNT) as usize;
        self.0[place] = self.0[place].saturating_add(count);
    }
}

/// The first byte says how many bytes each word has.
impl Serialize for Bindings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let width = self.0.iter().fold(1, |all, word| all | word).ilog2() as usize / 8 + 1;
        let mut bytes = vec![width as u8; 1 + width * self.0.len() + PADDING_BYTES];
        for (position, word) in self.0.iter().enumerate() {
            bytes[1 + width * position..][..8].copy_from_slice(&word.to_le_bytes());
        }
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Bindings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let [width @ 1..=8, bytes @ ..] = <&[u8]>::deserialize(deserializer)? else {
            return Err(de::Error::custom("the words of some bindings have no width"));
        };
        let word = |bytes: &[u8]| {
            u64::from_le_bytes(bytes.try_into().expect("a word")) & u64::MAX >> (64 - 8 * width)
        };
        Ok(Self(bytes.windows(8).step_by((*width).into()).map(word).collect()))
    }
}

impl<'a> PartialMatch<'a> {
    /// How many patterns and clauses it has passed.
    #[inline]
    pub fn depth(self) -> usize {
        (self.words[0] >> DEPTH_SHIFT) as u16 as usize
    }

    #[inline]
    pub fn seed(self) -> usize {
        (self.words[0] >> SEED_SHIFT) as usize
    }

    #[inline]
    pub fn count(self) -> u64 {
        if self.words[0] & HAS_COUNT == 0 { 1 } else { self.words[self.words.len() - 1] }
    }

    /// They are equal for those that bind the same variables to the same values.
    #[inline]
    pub fn value_words(self) -> &'a [u64] {
        &self.words[1..][..(self.words[0] % HAS_COUNT) as usize]
    }

    /// Its variables and their values.
    #[inline]
    pub fn bound(self) -> impl Iterator<Item = (usize, Id)> {
        self.value_words().iter().map(|&word| ((word >> Id::BITS) as usize - 1, Id::from_bits(word)))
    }

    pub fn ids(self) -> impl Iterator<Item = Id> {
        self.bound().map(|(_, id)| id)
    }

    #[inline]
    pub fn get(self, variable: usize) -> Option<Id> {
        self.bound().find(|&(bound, _)| bound == variable).map(|(_, id)| id)
    }
}

/// Values for some of a search's variables, unpacked.
#[derive(Default)]
pub(crate) struct Binding {
    /// One for each variable, which is zero if that is not bound.
    words: Vec<u64>,
    /// The position of the seed that this grew from.
    pub seed: usize,
    /// For how many choices of the aggregated variables it stands.
    pub count: u64,
}

impl Binding {
    pub fn unbound(width: usize) -> Self {
        Self { words: vec![0; width], seed: 0, count: 1 }
    }

    #[inline]
    pub fn unpack(&mut self, packed: PartialMatch) {
        self.words.fill(0);
        packed.bound().for_each(|(variable, id)| self.set(variable, Some(id)));
        (self.seed, self.count) = (packed.seed(), packed.count());
    }

    #[inline]
    pub fn copy_from(&mut self, other: &Self) {
        self.words.clone_from(&other.words);
        (self.seed, self.count) = (other.seed, other.count);
    }

    /// All but its count.
    #[inline]
    pub fn identity(&self) -> (usize, &[u64]) {
        (self.seed, &self.words)
    }

    /// Whether they differ at most in their counts.
    #[inline]
    pub fn is_like(&self, other: &Self) -> bool {
        self.seed == other.seed && self.words.iter().zip(&other.words).all(|(one, other)| one == other)
    }

    #[inline]
    pub fn is_like_packed(&self, other: PartialMatch) -> bool {
        self.seed == other.seed() && self.words.iter().filter(|&&word| word != 0).eq(other.value_words())
    }

    #[inline]
    pub fn get(&self, variable: usize) -> Option<Id> {
        let word = self.words[variable];
        (word != 0).then(|| Id::from_bits(word))
    }

    #[inline]
    pub fn set(&mut self, variable: usize, id: Option<Id>) {
        self.words[variable] = id.map_or(0, |id| word_of(variable, id));
    }

    /// Becomes `base` with the values that the variables of `atom` have in what was `found`, and says whether the two agree. It must
    /// be like `base` in all other variables.
    #[inline(always)]
    pub fn bind(&mut self, base: &Self, atom: &Atom, Found { triple, graph, times }: &Found) -> bool {
        let (words, graph_slot) = (&mut self.words[..], atom.scope.variable().map(Slot::Variable));
        let mut reset = |slot| {
            if let Slot::Variable(variable) = slot {
                words[variable] = base.words[variable];
            }
        };
        atom.slots.iter().copied().for_each(&mut reset);
        graph_slot.into_iter().for_each(reset);
        let mut agrees = |slot, id| match slot {
            Slot::Constant(constant) => constant == id,
            Slot::Variable(variable) => {
                let word = word_of(variable, id);
                let known = std::mem::replace(&mut words[variable], word);
                known == 0 || known == word
            }
        };
        self.count = base.count.saturating_mul(*times);
        agrees(atom.slots[0], triple[0])
            && agrees(atom.slots[1], triple[1])
            && agrees(atom.slots[2], triple[2])
            && graph_slot.is_none_or(|slot| *graph != Id::UNNAMED_GRAPH && agrees(slot, *graph))
    }
}

impl Scope {
    /// The variable for the graph, if there is one.
    #[inline]
    pub fn variable(self) -> Option<usize> {
        if let Self::EachGraph(variable) = self { Some(variable) } else { None }
    }
}

#[test]
fn bindings_survive_a_message_and_a_wrong_one_is_refused() {
    let (mut all, mut binding) = (Bindings::default(), Binding::unbound(2000));
    all.push_seed(7, [None, Some(Id::MIN)], None);
    binding.set(1999, Some(Id::MAX));
    all.pack(3000, &Binding { seed: u32::MAX as usize, count: u64::MAX, ..binding }, false);
    let all: Bindings = postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()).unwrap();
    assert_eq!(
        Vec::from_iter(all.iter().map(|it| (it.depth(), it.seed(), it.count(), Vec::from_iter(it.bound())))),
        [(0, 7, 1, vec![(1, Id::MIN)]), (3000, u32::MAX as usize, u64::MAX, vec![(1999, Id::MAX)])]
    );
    assert!(postcard::from_bytes::<Bindings>(&[3, 9, 2, 3]).is_err());
}
