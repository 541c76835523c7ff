//! Lists of packed terms, which bring their frames with them.

use serde::{Deserialize, Serialize};

use super::{Alphabet, Frame, Record, append, cutter::Cutter};
use crate::{Terms, padded::WINDOW_BYTES};

const PADDING: usize = 64;
/// Text that has just been written in pieces is slow to read, so some more is written first.
const TERMS_AT_ONCE: usize = 32;

/// Packed terms, in order. The parts of their [records](Record) lie apart, as each is best compressed by itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedTerms {
    /// Those that the records name, as [`Frame::read`] reads them.
    pub frames: Terms,
    /// What each record says before its body.
    #[serde(with = "serde_bytes")]
    pub heads: Vec<u8>,
    /// The bodies that are text.
    #[serde(with = "serde_bytes")]
    pub text: Vec<u8>,
    /// The other bodies.
    #[serde(with = "serde_bytes")]
    pub codes: Vec<u8>,
}

/// One term of a list.
#[derive(Clone, Copy, Debug)]
pub struct PackedTerm<'a> {
    /// How it is written.
    pub record: Record,
    /// The list's text or codes, from this body on.
    pub rest: &'a [u8],
    frame: &'a PaddedFrame<'a>,
}

/// A frame whose parts go on beyond their lengths, so that they can be copied in fixed amounts.
#[derive(Debug)]
struct PaddedFrame<'a> {
    parts: [(&'a [u8], usize); 2],
    bytes: usize,
}

impl PackedTerm<'_> {
    /// How long the term is.
    #[inline]
    pub(crate) fn text_bytes(&self) -> usize {
        self.frame.bytes + self.record.alphabet.text_bytes(self.record.letters as usize)
    }

    #[inline(always)]
    fn append_to(&self, text: &mut Vec<u8>) {
        let [(start, start_bytes), (end, end_bytes)] = self.frame.parts;
        append::<PADDING>(start, start_bytes, text);
        self.record.alphabet.unpack(self.record.letters as usize, self.rest, text);
        append::<PADDING>(end, end_bytes, text);
    }
}

impl PackedTerms {
    /// The most that a list may have.
    pub const FRAMES_MAX: usize = 1 << 14;

    /// These `terms`, which are left as they are unless it is worth the time to `compress` them.
    pub fn new<'a>(terms: impl IntoIterator<Item = &'a [u8]>, compress: bool) -> Self {
        let mut list = Self::default();
        if !compress {
            list.frames.push(&[]);
            terms.into_iter().for_each(|term| list.pack(0, Alphabet::Text, term));
            return list;
        }
        let mut cutter = Cutter::default();
        for term in terms {
            let (frame, alphabet, body) = cutter.cut(term);
            list.pack(frame, alphabet, body);
        }
        Self { frames: cutter.frames, ..list }
    }

    /// The same for terms that stay as they are, without a copy of their text.
    pub(crate) fn plain(terms: Terms) -> Self {
        let mut list = Self::new([], false);
        terms.iter().for_each(|term| Alphabet::Text.write_head(0, term.len(), &mut list.heads));
        Self { text: terms.text, ..list }
    }

    #[inline]
    fn pack(&mut self, frame: u32, alphabet: Alphabet, body: &[u8]) {
        alphabet.write_head(frame, alphabet.letters(body), &mut self.heads);
        alphabet.pack(body, if alphabet == Alphabet::Text { &mut self.text } else { &mut self.codes });
    }

    /// Appends a `term` of another list, whose `frame` has that number here.
    #[inline]
    pub fn push(&mut self, frame: u32, term: &PackedTerm) {
        let Record { alphabet, letters, .. } = term.record;
        alphabet.write_head(frame, letters as usize, &mut self.heads);
        let bodies = if alphabet == Alphabet::Text { &mut self.text } else { &mut self.codes };
        append::<32>(term.rest, term.record.body_bytes(), bodies);
    }

    /// Calls `take` with each term and its text. `None` if the list makes no sense from some term on.
    #[inline]
    pub fn for_each_text(&self, mut take: impl FnMut(&PackedTerm, &[u8])) -> Option<()> {
        if self.frames.text_bytes() == 0 && self.codes.is_empty() {
            return self.for_each(|term| take(&term, &term.rest[..term.record.body_bytes()]));
        }
        let (mut terms, mut text) = (Vec::with_capacity(TERMS_AT_ONCE), Vec::new());
        let padded = self.padded_frames();
        let frames = self.frames_in(&padded);
        let mut reader = self.reader(&frames);
        while !reader.heads.is_empty() {
            while !reader.heads.is_empty() && terms.len() < TERMS_AT_ONCE {
                let (term, start) = (reader.next()?, text.len());
                term.append_to(&mut text);
                terms.push((term, start..text.len()));
            }
            terms.drain(..).for_each(|(term, range)| take(&term, &text[range]));
            text.clear();
        }
        reader.finish()
    }

    /// The same without the text.
    #[inline]
    pub(crate) fn for_each(&self, mut take: impl FnMut(PackedTerm)) -> Option<()> {
        let padded = self.padded_frames();
        let frames = self.frames_in(&padded);
        let mut reader = self.reader(&frames);
        while !reader.heads.is_empty() {
            take(reader.next()?);
        }
        reader.finish()
    }

    /// The terms of a list that makes sense, and has so many with so much text.
    pub(crate) fn unpack(&self, count: usize, text_bytes: usize) -> Terms {
        let mut terms =
            Terms { text: Vec::with_capacity(text_bytes + WINDOW_BYTES), ends: Vec::with_capacity(count) };
        self.for_each(|term| {
            term.append_to(&mut terms.text);
            terms.ends.push(terms.text.len());
        });
        terms
    }

    fn padded_frames(&self) -> Vec<u8> {
        [&self.frames.text[..], &[0; PADDING]].concat()
    }

    fn frames_in<'a>(&self, padded: &'a [u8]) -> Vec<PaddedFrame<'a>> {
        let pad = |(bytes, &end): (&[u8], &usize)| {
            let frame = Frame::read(bytes);
            let start = (&padded[end - frame.bytes()..], frame.start.len());
            PaddedFrame {
                parts: [start, (&padded[end - frame.end.len()..], frame.end.len())],
                bytes: frame.bytes(),
            }
        };
        self.frames.iter().zip(&self.frames.ends).map(pad).collect()
    }

    fn reader<'a>(&'a self, frames: &'a [PaddedFrame<'a>]) -> Reader<'a> {
        Reader { frames, heads: &self.heads, bodies: [&self.codes, &self.text] }
    }

    /// How much memory they take.
    #[inline]
    pub fn bytes(&self) -> usize {
        let frames_bytes = self.frames.text_bytes() + self.frames.len() * size_of::<usize>();
        frames_bytes + self.heads.len() + self.text.len() + self.codes.len()
    }
}

/// What is left of a list.
struct Reader<'a> {
    frames: &'a [PaddedFrame<'a>],
    heads: &'a [u8],
    /// The codes and the text.
    bodies: [&'a [u8]; 2],
}

impl<'a> Reader<'a> {
    #[inline(always)]
    fn next(&mut self) -> Option<PackedTerm<'a>> {
        let record = Record::read(&mut self.heads)?;
        let bodies = &mut self.bodies[usize::from(record.alphabet == Alphabet::Text)];
        let rest = std::mem::replace(bodies, bodies.get(record.body_bytes()..)?);
        Some(PackedTerm { record, rest, frame: self.frames.get(record.frame as usize)? })
    }

    fn finish(self) -> Option<()> {
        self.bodies.iter().all(|rest| rest.is_empty()).then_some(())
    }
}
