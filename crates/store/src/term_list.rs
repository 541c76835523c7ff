//! Terms on their way into a dictionary, or to be looked up in one. They stay packed as they came.
//!
//! Each is hashed once, and the hashes are sorted once. That brings equal terms together, and is also the order in which
//! an index is read and written. Terms with one hash are compared, and sorted if they differ, so no input makes this slow.

use std::{cmp::Ordering, hint::select_unpredictable, mem};

use hashbrown::HashSet;
use tessera_rdf::{
    Interner, Kind, Terms,
    packing::{Alphabet, Frame, PackedTerms, Record},
    term_hash,
};

/// Fewer keys are not worth counting.
const COUNTED_KEYS_MIN: usize = 512;
/// So that 32 bits can say where a body is.
const BYTES_MAX: usize = 1 << 30;
const DIGIT_BITS: usize = 11;
/// What a term takes beside its body, here and while it is looked up and numbered.
const TERM_BYTES: usize = 76;

/// Where a term is, and how it is written.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Listed {
    start: u32,
    pub letters: u32,
    pub frame: u32,
    pub alphabet: Alphabet,
    pub kind: Kind,
    /// Whether it is a literal with a datatype.
    pub is_typed: bool,
}

impl Listed {
    #[inline]
    fn body<'a>(&self, bodies: &'a [u8]) -> &'a [u8] {
        &bodies[self.start as usize..][..self.alphabet.bytes(self.letters as usize)]
    }

    #[inline]
    fn text<'a>(&self, frames: &Terms, bodies: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let frame = Frame::read(frames.get(self.frame as usize));
        frame.around(self.alphabet, self.letters as usize, &bodies[self.start as usize..], buffer)
    }
}

/// A term's hash in an index, and its position in a list. Keys are ordered by their hashes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    #[inline]
    fn new(term: &[u8], position: usize) -> Self {
        Self(term_hash(term) << 32 | position as u64)
    }

    fn at(self, position: u32) -> Self {
        Self(self.0 >> 32 << 32 | u64::from(position))
    }

    pub fn hash(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn position(self) -> usize {
        self.0 as u32 as usize
    }
}

/// A list in which terms may repeat.
#[derive(Debug, Default)]
pub struct TermList {
    frames: Interner,
    bodies: Vec<u8>,
    terms: Vec<Listed>,
    keys: Vec<Key>,
    /// So many of the first terms are known to differ.
    distinct: usize,
    /// For each term that came before repeats were last dropped, the position of its like among those.
    positions: Vec<u32>,
}

impl From<&PackedTerms> for TermList {
    fn from(packed: &PackedTerms) -> Self {
        let mut list = Self::default();
        list.append(packed);
        list
    }
}

impl TermList {
    /// Appends the `packed` terms.
    pub fn append(&mut self, packed: &PackedTerms) {
        self.append_noting(packed, |_| {});
    }

    /// The same, and tells `note` the number that each term's frame has in `packed`.
    pub fn append_noting(&mut self, packed: &PackedTerms, mut note: impl FnMut(u32)) {
        let frames = Vec::from_iter(packed.frames.iter().map(|frame| self.frames.intern(frame)));
        let ends = [&packed.codes, &packed.text].map(|bodies| {
            self.bodies.extend_from_slice(bodies);
            u32::try_from(self.bodies.len()).expect("a list within its bounds")
        });
        let is_sound = packed.for_each_text(|term, text| {
            let Record { frame, letters, alphabet } = term.record;
            note(frame);
            let start = ends[usize::from(alphabet == Alphabet::Text)] - term.rest.len() as u32;
            let (frame, kind) = (frames[frame as usize], Kind::of(text));
            let is_typed = (kind == Kind::Literal) & (text.last() == Some(&b'>'));
            self.keys.push(Key::new(text, self.terms.len()));
            self.terms.push(Listed { start, letters, frame, alphabet, kind, is_typed });
        });
        is_sound.expect("terms as they were encoded");
    }

    /// How many terms have been appended.
    pub fn len(&self) -> usize {
        self.positions.len() + self.terms.len() - self.distinct
    }

    /// Whether there is no term.
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// How much memory the list takes at most.
    fn bytes(&self) -> usize {
        let text_bytes = self.frames.terms().text_bytes() + self.bodies.len();
        text_bytes + self.terms.len() * TERM_BYTES + size_of_val(&self.positions[..])
    }

    /// Whether the list may take more terms. If it has `bytes_max`, the terms that repeat are dropped, and it may if that frees
    /// a good part.
    pub fn make_room(&mut self, bytes_max: usize) -> bool {
        let bytes_max = bytes_max.min(BYTES_MAX);
        self.bytes() < bytes_max || {
            self.drop_repeats();
            self.bytes() < bytes_max / 4 * 3
        }
    }

    fn drop_repeats(&mut self) {
        let count = self.terms.len();
        self.find_repeats();
        if self.terms.len() < count {
            let all = mem::take(&mut self.bodies);
            for term in &mut self.terms {
                let body = term.body(&all);
                term.start = self.bodies.len() as u32;
                self.bodies.extend_from_slice(body);
            }
        }
    }

    /// Also returns, for each term that was appended, the position of its like among the distinct.
    pub fn into_distinct(mut self) -> (DistinctTerms, Vec<u32>) {
        self.find_repeats();
        let Self { frames, bodies, terms, keys, positions, .. } = self;
        (DistinctTerms { frames: frames.into_terms(), bodies, terms, keys }, positions)
    }

    /// The same, but terms that are alike lie together: those of one kind, and among them those with one frame. Numbered in this
    /// order, the subjects and the objects of a predicate have ids that are close, and so take few bits. See journal/ids-by-frame.md.
    pub fn into_grouped(self) -> (DistinctTerms, Vec<u32>) {
        let (list, positions) = self.into_distinct();
        // Blank nodes stay in the order of the terms that they are linked with, whatever their files.
        let frame = |term: &Listed| if term.kind == Kind::Blank { 0 } else { term.frame as usize };
        let group = |term: &Listed| term.kind as usize * list.frames.len() + frame(term);
        let mut places = vec![0; 3 * list.frames.len()];
        list.terms.iter().for_each(|term| places[group(term)] += 1);
        let mut groups = Vec::from_iter((0..places.len()).filter(|&group| places[group] > 0));
        groups.sort_unstable_by_key(|group| {
            (group / list.frames.len(), list.frame((group % list.frames.len()) as u32))
        });
        groups.into_iter().fold(0, |start, group| start + mem::replace(&mut places[group], start));

        let moved = Vec::from_iter(list.terms.iter().map(|term| {
            let place = &mut places[group(term)];
            mem::replace(place, *place + 1)
        }));
        Self::reordered(list, positions, &moved)
    }

    /// The same, but in an order that does not depend on the one in which they came.
    pub fn into_hash_order(self) -> (DistinctTerms, Vec<u32>) {
        let (list, positions) = self.into_distinct();
        let mut moved = vec![0; list.terms.len()];
        list.keys.iter().zip(0..).for_each(|(key, place)| moved[key.position()] = place);
        Self::reordered(list, positions, &moved)
    }

    fn reordered(
        mut list: DistinctTerms,
        mut positions: Vec<u32>,
        moved: &[u32],
    ) -> (DistinctTerms, Vec<u32>) {
        let mut terms = list.terms.clone();
        list.terms.iter().zip(moved).for_each(|(term, place)| terms[*place as usize] = *term);
        list.terms = terms;
        list.keys.iter_mut().for_each(|key| *key = key.at(moved[key.position()]));
        positions.iter_mut().for_each(|position| *position = moved[*position as usize]);
        (list, positions)
    }

    /// For terms that are known to differ.
    pub(crate) fn sorted(mut self) -> DistinctTerms {
        sort_by_hash(&mut self.keys);
        self.distinct = self.terms.len();
        self.into_distinct().0
    }

    fn find_repeats(&mut self) {
        if self.distinct == self.terms.len() {
            return;
        }
        let mut keys = mem::take(&mut self.keys);
        sort_by_hash(&mut keys);
        let (mut firsts, mut buffers) = (Vec::from_iter(0..self.terms.len() as u32), Default::default());
        let mut first = keys[0];
        for &key in &keys {
            first = select_unpredictable(first.hash() == key.hash(), first, key);
            firsts[key.position()] = first.position() as u32;
        }
        // In the order of the list, one term of each pair is at hand, and the other is often a frequent one.
        let differs = |&(position, &first): &(usize, &u32)| {
            first as usize != position && self.compare(first as usize, position, &mut buffers).is_ne()
        };
        let unlike = HashSet::<u32>::from_iter(firsts.iter().enumerate().filter(differs).map(|it| *it.1));
        let has_unlike = |same: &&mut [Key]| same.len() > 1 && unlike.contains(&(same[0].position() as u32));
        for same in keys.chunk_by_mut(|a, b| a.hash() == b.hash()).filter(has_unlike) {
            let mut compare = |a: &Key, b: &Key| self.compare(a.position(), b.position(), &mut buffers);
            same.sort_by(&mut compare);
            for equal in same.chunk_by(|a, b| compare(a, b).is_eq()) {
                equal.iter().for_each(|key| firsts[key.position()] = equal[0].position() as u32);
            }
        }
        keys.retain(|key| firsts[key.position()] as usize == key.position());

        // Each first comes before its repeats, so it has its new position by the time that they ask for it.
        let mut count = 0;
        for position in 0..firsts.len() {
            let first = firsts[position] as usize;
            self.terms[count] = self.terms[position];
            firsts[position] = count as u32;
            firsts[position] = firsts[first];
            count += usize::from(first == position);
        }
        self.terms.truncate(count);
        keys.iter_mut().for_each(|key| *key = key.at(firsts[key.position()]));
        self.positions.extend_from_slice(&firsts[self.distinct..]);
        (self.keys, self.distinct) = (keys, count);
    }

    #[inline]
    fn compare(&self, one: usize, other: usize, [first, second]: &mut [Vec<u8>; 2]) -> Ordering {
        let (a, b, bodies) = (&self.terms[one], &self.terms[other], &self.bodies[..]);
        if (a.frame, a.alphabet, a.letters) == (b.frame, b.alphabet, b.letters)
            && (a.letters == 0 || a.body(bodies) == b.body(bodies))
        {
            return Ordering::Equal;
        }
        a.text(self.frames.terms(), bodies, first).cmp(b.text(self.frames.terms(), bodies, second))
    }
}

/// Of the keys of equal terms, that with the lowest position is the first before, and stays so.
fn sort_by_hash(keys: &mut Vec<Key>) {
    if keys.len() < COUNTED_KEYS_MIN {
        return keys.sort_unstable();
    }
    let digit = |key: Key, pass: usize| (key.0 >> (32 + pass * DIGIT_BITS)) as usize % (1 << DIGIT_BITS);
    let mut counts = [[0_u32; 1 << DIGIT_BITS]; 3];
    for &key in keys.iter() {
        (0..3).for_each(|pass| counts[pass][digit(key, pass)] += 1);
    }
    let mut sorted = vec![Key::default(); keys.len()];
    for (pass, places) in counts.iter_mut().enumerate() {
        places.iter_mut().fold(0, |start, place| start + mem::replace(place, start));
        for &key in keys.iter() {
            let place = &mut places[digit(key, pass)];
            sorted[*place as usize] = key;
            *place += 1;
        }
        mem::swap(keys, &mut sorted);
    }
}

/// Terms that all differ, in the order in which they first came unless they are [grouped](TermList::into_grouped).
#[derive(Debug)]
pub struct DistinctTerms {
    pub(crate) frames: Terms,
    bodies: Vec<u8>,
    pub(crate) terms: Vec<Listed>,
    /// By hash. Those that [`TermList::into_distinct`] gives are then in the order of their texts.
    pub(crate) keys: Vec<Key>,
}

impl DistinctTerms {
    /// The kind of each term.
    pub fn kinds(&self) -> impl ExactSizeIterator<Item = Kind> {
        self.terms.iter().map(|term| term.kind)
    }

    /// The text of a term. It may be put together in the `buffer`.
    #[inline]
    pub(crate) fn text<'a>(&'a self, term: &Listed, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        term.text(&self.frames, &self.bodies, buffer)
    }

    #[inline]
    pub(crate) fn frame(&self, number: u32) -> Frame<'_> {
        Frame::read(self.frames.get(number as usize))
    }

    /// The bodies, from that of this term on.
    #[inline]
    pub(crate) fn bodies_from(&self, term: &Listed) -> &[u8] {
        &self.bodies[term.start as usize..]
    }

    #[inline]
    pub(crate) fn body(&self, term: &Listed) -> &[u8] {
        term.body(&self.bodies)
    }

    /// Whether the term at `position` is less than `text`, equal or greater.
    #[inline]
    pub(crate) fn compare_with(&self, position: usize, text: &[u8], buffer: &mut Vec<u8>) -> Ordering {
        self.text(&self.terms[position], buffer).cmp(text)
    }
}
