//! Lists of packed terms, which bring their frames with them.

use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};

use super::{Alphabet, Frame, Record, SLACK_BYTES, append, cutter::Cutter, put};
use crate::{Terms, padded::WINDOW_BYTES};

/// Text that has just been written in pieces is slow to read, so some more is written first.
const TERMS_AT_ONCE: usize = 64;
const TEXT_AT_ONCE_BYTES: usize = 8 << 10;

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
}

/// A frame whose parts go on beyond their lengths, so that they can be copied in fixed amounts.
#[derive(Debug)]
struct PaddedFrame<'a> {
    parts: [(&'a [u8], usize); 2],
    bytes: usize,
}

/// A few terms, each with the end of its text, and all that text.
#[derive(Default)]
struct Unpacked<'a> {
    terms: Vec<(PackedTerm<'a>, usize)>,
    text: Vec<u8>,
}

impl PackedTerms {
    /// The most that a list may have.
    pub const FRAMES_MAX: usize = 1 << 14;

    /// These `terms`, which are left as they are unless it is worth the time to `compress` them.
    pub fn new<'a>(terms: impl IntoIterator<Item = &'a [u8]>, compress: bool) -> Self {
        let mut list = Self::default();
        if compress {
            list.replace(terms);
        } else {
            list.frames.push(&[]);
            terms.into_iter().for_each(|term| list.pack(0, Alphabet::Text, term));
        }
        list
    }

    /// Becomes these `terms`, compressed.
    pub(crate) fn replace<'a>(&mut self, terms: impl IntoIterator<Item = &'a [u8]>) {
        [&mut self.heads, &mut self.text, &mut self.codes].into_iter().for_each(Vec::clear);
        let mut cutter = Cutter::default();
        for term in terms {
            let (frame, alphabet, body) = cutter.cut(term);
            self.pack(frame, alphabet, body);
        }
        self.frames = cutter.frames;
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
    #[inline(always)]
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
            return self.for_each(|term, bytes| take(&term, &term.rest[..bytes]));
        }
        self.for_each_few(|Unpacked { terms, text }| {
            let mut start = 0;
            for (term, end) in terms {
                take(term, &text[std::mem::replace(&mut start, *end)..*end]);
            }
        })
    }

    /// The same with the text from each term on, for those who read it in blocks, and that term's length.
    #[inline]
    pub fn for_each_onwards(&self, mut take: impl FnMut(&[u8], usize)) -> Option<()> {
        self.for_each_few(|Unpacked { terms, text }| {
            let mut start = 0;
            for (_, end) in terms {
                take(&text[start..], end - start);
                start = *end;
            }
        })
    }

    /// The same with only the length of the text.
    #[inline]
    pub(crate) fn for_each(&self, mut take: impl FnMut(PackedTerm, usize)) -> Option<()> {
        let padded = self.padded_frames();
        let frames = self.frames_in(&padded);
        let mut reader = self.reader(&frames);
        while !reader.heads.is_empty() {
            let (term, _, bytes) = reader.next()?;
            take(term, bytes);
        }
        reader.finish()
    }

    #[inline(always)]
    fn for_each_few(&self, mut take: impl FnMut(&Unpacked)) -> Option<()> {
        let padded = self.padded_frames();
        let frames = self.frames_in(&padded);
        let (mut reader, mut unpacked) = (self.reader(&frames), Unpacked::default());
        while !reader.heads.is_empty() {
            reader = reader.unpack_few(&mut unpacked)?;
            take(&unpacked);
        }
        reader.finish()
    }

    /// The terms of a list that makes sense, and has so many with so much text.
    pub(crate) fn unpack(&self, count: usize, text_bytes: usize) -> Terms {
        let mut all =
            Terms { text: Vec::with_capacity(text_bytes + WINDOW_BYTES), ends: Vec::with_capacity(count) };
        self.for_each_few(|Unpacked { terms, text }| {
            let start = all.text.len();
            all.ends.extend(terms.iter().map(|(_, end)| start + end));
            all.text.extend_from_slice(&text[..terms[terms.len() - 1].1]);
        });
        all
    }

    fn padded_frames(&self) -> Vec<u8> {
        [&self.frames.text[..], &[0; SLACK_BYTES]].concat()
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
        Reader { frames, heads: &self.heads, codes: &self.codes, text: &self.text }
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
    codes: &'a [u8],
    text: &'a [u8],
}

impl<'a> Reader<'a> {
    /// A term, its frame and its length.
    #[inline(always)]
    fn next(&mut self) -> Option<(PackedTerm<'a>, &'a PaddedFrame<'a>, usize)> {
        let record = Record::read(&mut self.heads)?;
        let (is_text, bytes) = (record.alphabet == Alphabet::Text, record.body_bytes());
        let (rest, of_text) = if is_text { (self.text, bytes) } else { (self.codes, 0) };
        (self.text, self.codes) = (self.text.get(of_text..)?, self.codes.get(bytes - of_text..)?);
        let frame = self.frames.get(record.frame as usize)?;
        Some((
            PackedTerm { record, rest },
            frame,
            frame.bytes + record.alphabet.text_bytes(record.letters as usize),
        ))
    }

    /// Replaces what is `unpacked` with the next terms, and returns what is left.
    fn unpack_few(self, Unpacked { terms, text }: &mut Unpacked<'a>) -> Option<Self> {
        terms.clear();
        dispatch!(Level::new(), _ => {
            let (mut reader, mut end) = (self, 0);
            while !reader.heads.is_empty() && terms.len() < TERMS_AT_ONCE && end < TEXT_AT_ONCE_BYTES {
                let (term @ PackedTerm { record, rest }, frame, bytes) = reader.next()?;
                let [(before, before_bytes), (after, after_bytes)] = frame.parts;
                if text.len() < end + bytes + SLACK_BYTES {
                    text.resize(end + bytes + SLACK_BYTES, 0);
                }
                let room = &mut text[end..];
                put(before, before_bytes, room);
                record.alphabet.unpack(record.letters as usize, rest, &mut room[before_bytes..]);
                put(after, after_bytes, &mut room[bytes - after_bytes..]);
                end += bytes;
                terms.push((term, end));
            }
            Some(reader)
        })
    }

    fn finish(self) -> Option<()> {
        (self.codes.is_empty() && self.text.is_empty()).then_some(())
    }
}
