//! Finds the frames of terms as they pass, with no sample and no second pass.
//!
//! A term's end is its `>`, or its closing quote and what follows that. Its beginning is tried at three lengths: up to the
//! code that the term ends in, up to its last `/` or `#` or the end of its scope, and one byte.
//! A beginning becomes a frame when a few terms have had it.
//! The frame also takes in the *stem*, up to eight more bytes that all those terms have had in common, such as the
//! zeros before a number. A term with another stem makes a shorter frame, which takes the place of the longer.

use hashbrown::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    PackedTerms,
    alphabet::{Alphabet, code_at_end, is_uuid},
    frame::{Frame, PART_BYTES_MAX, namespace_bytes},
};
use crate::Terms;

const STEM_BYTES_MAX: usize = 8;
const SIGHTINGS: usize = 1024;
/// So many frames are made as soon as two terms have them, which suits short lists.
const EARLY_FRAMES: usize = 64;
/// A later one must have so many. Each partition that gets one of them is sent the frame as well.
const LATE_TERMS_MIN: u32 = 24;

/// The number of a frame, and a body.
type Cut<'a> = (u32, &'a [u8]);

/// A beginning that some terms have had.
#[derive(Clone, Copy, Default)]
struct Sighting {
    key: u64,
    stem: [u8; STEM_BYTES_MAX],
    stem_bytes: usize,
    terms: u32,
}

/// Cuts terms into frames and bodies.
pub(super) struct Cutter {
    /// The first is empty.
    pub frames: Terms,
    /// By the hash of a beginning and an end. A frame is compared before it is used.
    numbers: HashMap<u64, u32>,
    sightings: Vec<Sighting>,
    /// Files describe one thing after another in the same way. So for each frame, this has the last one with a code that came next.
    followers: Vec<u32>,
    last: u32,
}

impl Default for Cutter {
    fn default() -> Self {
        let mut frames = Terms::default();
        frames.push(&[]);
        Self {
            frames,
            numbers: HashMap::new(),
            sightings: vec![Sighting::default(); SIGHTINGS],
            followers: vec![0],
            last: 0,
        }
    }
}

impl Cutter {
    /// The number of a frame, and the body with its alphabet. Any bytes can be cut.
    #[inline]
    pub fn cut<'a>(&mut self, term: &'a [u8]) -> (u32, Alphabet, &'a [u8]) {
        let follower = self.followers[self.last as usize];
        let expected = Frame::read(self.frames.get(follower as usize));
        if follower != 0
            && let Some(body) =
                term.strip_prefix(expected.start).and_then(|rest| without_end(rest, expected.end))
            && let alphabet = Alphabet::of(body)
            && alphabet != Alphabet::Text
        {
            self.last = follower;
            return (follower, alphabet, body);
        }
        let (frame, body) = self.find(term);
        let alphabet = Alphabet::of(body);
        self.followers[std::mem::replace(&mut self.last, frame) as usize] =
            if alphabet == Alphabet::Text { 0 } else { frame };
        (frame, alphabet, body)
    }

    #[inline]
    fn find<'a>(&mut self, term: &'a [u8]) -> Cut<'a> {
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
        cut.or_else(|| self.cut_at(term, inner.min(1), inner)).unwrap_or((0, term))
    }

    #[inline]
    fn cut_at<'a>(&mut self, term: &'a [u8], start: usize, end: usize) -> Option<Cut<'a>> {
        let (inner, tail) = term.split_at(end);
        let seed = if tail.len() > 1 { xxh3_64(tail) } else { tail.len() as u64 };
        let key = xxh3_64(&inner[..start]) ^ seed;
        let Some(&number) = self.numbers.get(&key) else { return self.sight(key, term, start, end) };
        let frame = Frame::read(self.frames.get(number as usize));
        without_end(tail, frame.end).filter(|rest| rest.is_empty())?;
        if let Some(body) = inner.strip_prefix(frame.start) {
            return Some((number, body));
        }
        let shared = shared_bytes(frame.start, inner);
        (shared >= start).then(|| self.define(key, term, shared, end))?
    }

    fn sight<'a>(&mut self, key: u64, term: &'a [u8], start: usize, end: usize) -> Option<Cut<'a>> {
        let (body, sighting) = (&term[start..end], &mut self.sightings[key as usize % SIGHTINGS]);
        if sighting.key != key && sighting.terms > 1 {
            sighting.terms -= 1;
        } else if sighting.key != key {
            let (mut stem, stem_bytes) = ([0; STEM_BYTES_MAX], body.len().min(STEM_BYTES_MAX));
            stem.iter_mut().zip(body).for_each(|(to, from)| *to = *from);
            *sighting = Sighting { key, stem, stem_bytes, terms: 1 };
        } else {
            sighting.terms += 1;
            sighting.stem_bytes = shared_bytes(&sighting.stem[..sighting.stem_bytes], body);
            if self.frames.len() < EARLY_FRAMES || sighting.terms >= LATE_TERMS_MIN {
                // The chunks of one file should give its blank nodes one frame.
                let is_label = term.starts_with(b"_:") && Alphabet::of(body) == Alphabet::Text;
                let stem_bytes = if is_uuid(body) || is_label { 0 } else { sighting.stem_bytes };
                *sighting = Sighting::default();
                return self.define(key, term, start + stem_bytes, end);
            }
        }
        None
    }

    #[cold]
    fn define<'a>(&mut self, key: u64, term: &'a [u8], start: usize, end: usize) -> Option<Cut<'a>> {
        let frame = (self.frames.len() < PackedTerms::FRAMES_MAX).then_some(self.frames.len() as u32)?;
        self.frames.push(&Frame { start: &term[..start], end: &term[end..] }.to_bytes());
        self.numbers.insert(key, frame);
        self.followers.push(0);
        Some((frame, &term[start..end]))
    }
}

/// Most ends are one byte or none, for which a call to compare them would be dear.
#[inline(always)]
fn without_end<'a>(text: &'a [u8], end: &[u8]) -> Option<&'a [u8]> {
    match (text, end) {
        (_, []) => Some(text),
        ([rest @ .., last], [only]) => (last == only).then_some(rest),
        _ => text.strip_suffix(end),
    }
}

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}
