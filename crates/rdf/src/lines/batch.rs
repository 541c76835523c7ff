//! Takes a few lines at a time, and does each step for all their words before the next.
//!
//! Whether a term is new, and of which kind it is, cannot be guessed. A wrong guess costs most where it comes at the end of a look-up. So
//! the steps do not branch on those, but sort the words into lists. They take a word for the term that has its tag, and check afterwards.

use fearless_simd::Simd;

use super::plain;
use crate::interner::{Claims, WORDS_MAX};
use crate::padded::{BLOCK_BYTES, Padded};
use crate::term_table::TermTable;

pub const LINES_MAX: usize = WORDS_MAX / 3;

/// How the blank nodes of a text are spelled in its chunk.
pub struct Labels {
    /// What takes the place of `_:`, and padding.
    start: [u8; BLOCK_BYTES],
    start_bytes: usize,
}

impl Labels {
    pub fn beginning(start: &[u8]) -> Self {
        let mut labels = Self { start: [0; BLOCK_BYTES], start_bytes: start.len() };
        labels.start[..start.len()].copy_from_slice(start);
        labels
    }

    /// How much of that comes before the rest of a `word`, and that rest.
    #[inline(always)]
    fn parts<'t>(&self, word: Padded<'t>) -> (usize, Padded<'t>) {
        let is_blank = usize::from(word.window()[..2] == *b"_:");
        (is_blank * self.start_bytes, word.after(2 * is_blank))
    }
}

/// Some places among the words of a batch.
struct List {
    places: [u8; WORDS_MAX],
    count: usize,
}

impl List {
    const EMPTY: Self = Self { places: [0; WORDS_MAX], count: 0 };

    #[inline(always)]
    fn push_if(&mut self, is_wanted: bool, place: usize) {
        self.places[self.count % WORDS_MAX] = place as u8;
        self.count += usize::from(is_wanted);
    }

    #[inline(always)]
    fn iter(&self) -> impl Iterator<Item = usize> {
        self.places[..self.count].iter().map(|it| usize::from(*it) % WORDS_MAX)
    }

    /// The first that is not `good`, or else one beyond all.
    #[inline(always)]
    fn first_failing(&self, good: impl Fn(usize) -> bool) -> usize {
        for place in self.iter() {
            if !good(place) {
                return place;
            }
        }
        WORDS_MAX
    }
}

/// The subjects, predicates and objects of some lines. None has been checked.
pub struct Batch<'t> {
    words: [Padded<'t>; WORDS_MAX],
    tags: [u32; WORDS_MAX],
    claims: Claims,
    count: usize,
    /// How many do not fit a block.
    long_words: usize,
}

impl<'t> Batch<'t> {
    pub fn new(text: Padded<'t>) -> Self {
        Self {
            words: [text; WORDS_MAX],
            tags: [0; WORDS_MAX],
            claims: Claims::default(),
            count: 0,
            long_words: 0,
        }
    }

    /// Has the line with this `number` be its last.
    #[inline(always)]
    pub fn set(&mut self, number: usize, words: [Padded<'t>; 3]) {
        self.words[3 * number..][..3].copy_from_slice(&words);
        self.count = 3 * number + 3;
        self.long_words += words.iter().filter(|it| it.len() > BLOCK_BYTES).count();
    }

    /// Numbers the terms of its lines, up to the first line with a word that is no canonical term.
    #[inline(always)]
    pub fn take<S: Simd>(&mut self, simd: S, table: &mut TermTable, labels: &Labels) -> &[[u32; 3]] {
        let Self { words, tags, claims, count, long_words } = self;
        let count = std::mem::take(count);
        // It pays to branch on the length only if nearly all words are short.
        let short_bytes = if 8 * std::mem::take(long_words) < count { BLOCK_BYTES + 1 } else { 0 };
        table.interner.begin_claims(count);
        for (word, tag) in words[..count].iter().zip(&mut *tags) {
            *tag = table.word_unless_short(simd, *word, short_bytes).tag;
            table.interner.prefetch_slot(*tag);
        }
        table.interner.claim(&tags[..count], claims);

        let [mut new, mut known, mut iris, mut literals, mut blank] = [List::EMPTY; 5];
        for (place, is_new) in claims.is_new[..count].iter().enumerate() {
            new.push_if(*is_new, place);
            known.push_if(!*is_new, place);
        }
        let mut bytes = 0;
        for place in new.iter() {
            let first = words[place].window()[0];
            literals.push_if(first == b'"', place);
            blank.push_if(first == b'_', place);
            iris.push_if((first != b'"') & (first != b'_'), place);
            bytes += words[place].len() + labels.start_bytes;
        }
        let terms = table.interner.terms_mut();
        let mut end = terms.text.len();
        terms.text.resize(end + bytes + 3 * BLOCK_BYTES, 0);
        let text = &mut terms.text[..];
        terms.ends.extend(new.places[..new.count].iter().map(|&place| {
            let (start_bytes, rest) = labels.parts(words[usize::from(place) % WORDS_MAX]);
            *text[end..].first_chunk_mut().expect("there is room") = labels.start;
            rest.copy_to(&mut text[end + start_bytes..]);
            end += start_bytes + rest.len();
            end
        }));

        let faults = [
            iris.first_failing(
                #[inline(always)]
                |place| plain::is_iri(simd, words[place]),
            ),
            literals.first_failing(
                #[inline(always)]
                |place| plain::is_literal(simd, words[place]),
            ),
            blank.first_failing(
                #[inline(always)]
                |place| plain::is_blank_node(simd, words[place]),
            ),
            known.first_failing(
                #[inline(always)]
                |place| {
                    let (start_bytes, rest) = labels.parts(words[place]);
                    let (stored, bytes) = terms.onwards(claims.positions[place] as usize);
                    (bytes == start_bytes + rest.len())
                        & (stored[0] == words[place].window()[0])
                        & rest.begins_unless_short(simd, &stored[start_bytes..], short_bytes)
                },
            ),
        ];
        let taken = faults.into_iter().fold(count, usize::min) / 3 * 3;
        table.interner.end_claims(claims, taken..count);
        claims.positions[..taken].as_chunks().0
    }
}
