//! Finds the frames of terms as they pass, with no sample and no second pass.
//!
//! A term's end is its `>`, or its closing quote and what follows that. Its beginning is tried at three lengths: up to the
//! code that the term ends in, up to its last `/` or `#`, and one byte. A beginning becomes a frame when a second term has
//! it. The frame also takes in the *stem*, up to eight more bytes that all those terms have had in common, such as the
//! zeros before a number. A term with another stem makes a shorter frame, which takes the place of the longer.

use hashbrown::HashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::alphabet::{Alphabet, code_at_end, is_uuid};
use crate::Terms;

/// Of a beginning without its stem, and of an end.
const PART_BYTES_MAX: usize = 160;
const STEM_BYTES_MAX: usize = 8;
/// With more, all are forgotten, so that the cutter stays in the cache.
const FRAMES_MAX: usize = 4096;
const SIGHTINGS: usize = 1024;

/// What lies around a body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frame<'a> {
    /// At most 255 bytes.
    pub start: &'a [u8],
    /// What follows the body.
    pub end: &'a [u8],
}

impl<'a> Frame<'a> {
    /// From the length of its start, the start and the end. Bytes that make no sense are the empty frame.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Self {
        let parts = bytes.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
        parts.map_or_else(Self::default, |(start, end)| Self { start, end })
    }

    /// What [`Frame::read`] reads.
    pub fn to_bytes(self) -> Vec<u8> {
        [&[self.start.len() as u8], self.start, self.end].concat()
    }

    /// How much of a term it is.
    #[inline]
    pub fn bytes(self) -> usize {
        self.start.len() + self.end.len()
    }

    /// The term that has this frame and a body of so many `letters`, which `packed` begins with. It may be put together
    /// in the `buffer`.
    #[inline]
    pub fn around<'b>(self, alphabet: Alphabet, letters: usize, packed: &'b [u8], buffer: &'b mut Vec<u8>) -> &'b [u8] {
        if alphabet == Alphabet::Text && self.bytes() == 0 {
            return &packed[..letters];
        }
        buffer.clear();
        buffer.extend_from_slice(self.start);
        alphabet.unpack(letters, packed, buffer);
        match self.end {
            &[byte] => buffer.push(byte),
            end => buffer.extend_from_slice(end),
        }
        buffer
    }

    /// The frames that a term with this one also fits, from this one to the shortest.
    pub fn and_shorter(self) -> [Self; 3] {
        [self.start.len(), namespace_bytes(self.start), self.start.len().min(1)]
            .map(|length| Self { start: &self.start[..length], ..self })
    }
}

fn namespace_bytes(text: &[u8]) -> usize {
    let last = memchr::memrchr2(b'/', b'#', &text[..text.len().min(PART_BYTES_MAX)]);
    last.map_or(text.len().min(1), |last| last + 1)
}

/// A term in two parts.
#[derive(Clone, Copy, Debug)]
pub struct Cut<'a> {
    /// Its number in the cutter, until that cuts the next term. 0 is the empty frame.
    pub frame: u32,
    /// The rest of the term.
    pub body: &'a [u8],
}

/// A beginning that one term has had.
#[derive(Clone, Copy, Default)]
struct Sighting {
    key: u64,
    body_hash: u64,
    stem: [u8; STEM_BYTES_MAX],
}

/// Cuts terms into frames and bodies.
pub struct Cutter {
    frames: Terms,
    /// By the hash of a beginning and an end. A frame is compared before it is used.
    numbers: HashMap<u64, u32>,
    sightings: Vec<Sighting>,
    /// How often the frames have been forgotten.
    pub(super) age: u64,
}

impl Default for Cutter {
    fn default() -> Self {
        let mut frames = Terms::default();
        frames.push(&[]);
        Self { frames, numbers: HashMap::new(), sightings: vec![Sighting::default(); SIGHTINGS], age: 0 }
    }
}

impl Cutter {
    /// Any bytes can be cut.
    #[inline]
    pub fn cut<'a>(&mut self, term: &'a [u8]) -> Cut<'a> {
        if self.frames.len() >= FRAMES_MAX {
            *self = Self { age: self.age + 1, ..Self::default() };
        }
        let end_bytes = match term {
            [b'<', .., b'>'] | [b'"', .., b'"'] => 1,
            [b'"', rest @ ..] => {
                let last = &rest[rest.len().saturating_sub(PART_BYTES_MAX)..];
                memchr::memrchr(b'"', last).map_or(0, |quote| last.len() - quote)
            }
            _ => 0,
        };
        let inner = term.len() - end_bytes;
        let code = inner - code_at_end(&term[..inner]);
        if (1..inner.min(PART_BYTES_MAX)).contains(&code)
            && let Some(cut) = self.cut_at(term, code, inner)
        {
            return cut;
        }
        let namespace = namespace_bytes(&term[..inner]);
        let cut = if namespace > 1 { self.cut_at(term, namespace, inner) } else { None };
        cut.or_else(|| self.cut_at(term, inner.min(1), inner)).unwrap_or(Cut { frame: 0, body: term })
    }

    /// The bytes of a frame.
    #[inline]
    pub(crate) fn frame(&self, number: u32) -> &[u8] {
        self.frames.get(number as usize)
    }

    #[inline]
    fn cut_at<'a>(&mut self, term: &'a [u8], start: usize, end: usize) -> Option<Cut<'a>> {
        let (inner, tail) = term.split_at(end);
        let seed = if tail.len() > 1 { xxh3_64(tail) } else { tail.len() as u64 };
        let key = xxh3_64(&inner[..start]) ^ seed;
        let Some(&number) = self.numbers.get(&key) else { return self.sight(key, term, start, end) };
        let frame = Frame::read(self.frame(number));
        // Most ends are one byte or none, for which a call to compare them would be dear.
        if frame.end.len() != tail.len() || frame.end.first() != tail.first() || tail.len() > 1 && frame.end != tail {
            return None;
        }
        if let Some(body) = inner.strip_prefix(frame.start) {
            return Some(Cut { frame: number, body });
        }
        let shared = shared_bytes(frame.start, inner);
        (shared >= start).then(|| self.define(key, term, shared, end))
    }

    fn sight<'a>(&mut self, key: u64, term: &'a [u8], start: usize, end: usize) -> Option<Cut<'a>> {
        let (body, mut stem) = (&term[start..end], [0; STEM_BYTES_MAX]);
        stem.iter_mut().zip(body).for_each(|(to, from)| *to = *from);
        let sighting = Sighting { key, body_hash: xxh3_64_with_seed(body, key), stem };
        let earlier = std::mem::replace(&mut self.sightings[key as usize % SIGHTINGS], sighting);
        // A term that comes twice says nothing about others.
        (earlier.key == key && earlier.body_hash != sighting.body_hash).then(|| {
            let stem_bytes = if is_uuid(body) { 0 } else { shared_bytes(&earlier.stem, body) };
            self.define(key, term, start + stem_bytes, end)
        })
    }

    #[cold]
    fn define<'a>(&mut self, key: u64, term: &'a [u8], start: usize, end: usize) -> Cut<'a> {
        let frame = self.frames.len() as u32;
        self.frames.push(&Frame { start: &term[..start], end: &term[end..] }.to_bytes());
        self.numbers.insert(key, frame);
        Cut { frame, body: &term[start..end] }
    }
}

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}
