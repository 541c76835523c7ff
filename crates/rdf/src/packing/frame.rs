//! What many terms have in common.

use super::{
    SLACK_BYTES,
    alphabet::{Alphabet, code_at_end},
};

/// Of a beginning without its stem, and of an end.
pub(super) const PART_BYTES_MAX: usize = 160;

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
    pub fn around<'b>(
        self,
        alphabet: Alphabet,
        letters: usize,
        packed: &'b [u8],
        buffer: &'b mut Vec<u8>,
    ) -> &'b [u8] {
        if alphabet == Alphabet::Text && self.bytes() == 0 {
            return &packed[..letters];
        }
        self.around_stem(&[], alphabet, letters, packed, buffer)
    }

    /// The same with a `stem` before the body.
    #[inline]
    pub fn around_stem<'b>(
        self,
        stem: &[u8],
        alphabet: Alphabet,
        letters: usize,
        packed: &[u8],
        buffer: &'b mut Vec<u8>,
    ) -> &'b [u8] {
        let start = self.start.len() + stem.len();
        let end = start + alphabet.text_bytes(letters);
        if buffer.len() < end + self.end.len() + SLACK_BYTES {
            buffer.resize(end + self.end.len() + SLACK_BYTES, 0);
        }
        buffer[..self.start.len()].copy_from_slice(self.start);
        if !stem.is_empty() {
            buffer[self.start.len()..start].copy_from_slice(stem);
        }
        alphabet.unpack(letters, packed, &mut buffer[start..]);
        match self.end {
            &[byte] => buffer[end] = byte,
            bytes => buffer[end..][..bytes.len()].copy_from_slice(bytes),
        }
        &buffer[..end + self.end.len()]
    }

    /// The frames that a term with this one also fits: this one, and those that end before its code, with its namespace
    /// and after one byte.
    pub fn and_shorter(self) -> [Self; 4] {
        let (start, all) = (self.start, self.start.len());
        [all, all - code_at_end(start), namespace_bytes(start), all.min(1)]
            .map(|length| Self { start: &self.start[..length], ..self })
    }
}

/// That of a blank node is its [scope](crate::Scope).
pub(super) fn namespace_bytes(text: &[u8]) -> usize {
    let last = match &text[..text.len().min(PART_BYTES_MAX)] {
        [b'_', b':', label @ ..] => memchr::memchr2(b'_', b'-', label).map(|mark| mark + 2),
        start => memchr::memrchr2(b'/', b'#', start),
    };
    last.map_or(text.len().min(1), |last| last + 1)
}
