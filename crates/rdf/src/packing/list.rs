//! Lists of packed terms, which bring their frames with them.

use serde::{Deserialize, Serialize};

use super::{Alphabet, Cut, Cutter};
use crate::Terms;

/// Packed terms, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedTerms {
    /// Those that the records name, as [`Frame::read`](super::Frame::read) reads them.
    pub frames: Terms,
    /// The bodies that are text. They lie apart since only they gain by being compressed.
    #[serde(with = "serde_bytes")]
    pub text: Vec<u8>,
    /// A [record](super::Record) for each term, with the other bodies.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

impl PackedTerms {
    /// These `terms`, which are left as they are unless it is worth the time to `compress` them.
    pub fn new<'a>(terms: impl IntoIterator<Item = &'a [u8]>, compress: bool) -> Self {
        let (mut packer, mut cutter) = (Packer::default(), compress.then(Cutter::default));
        terms.into_iter().for_each(|term| packer.push(cutter.as_mut(), term));
        packer.finish()
    }

    /// How much memory they take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.frames.text_bytes() + self.frames.len() * size_of::<usize>() + self.text.len() + self.records.len()
    }
}

/// Makes a list of what one [`Cutter`] cuts. Many may share the cutter.
#[derive(Default)]
pub struct Packer {
    list: PackedTerms,
    /// For each of the cutter's frames, one more than its number here, or 0.
    numbers: Vec<u32>,
    cutter_age: u64,
}

impl Packer {
    /// Appends a term. With no `cutter` it stays as it is, which is quicker where no byte has to be sent or saved.
    #[inline]
    pub fn push(&mut self, cutter: Option<&mut Cutter>, term: &[u8]) {
        let Some(cutter) = cutter else {
            let frame = self.number(0, || &[]);
            return self.push_text(frame, term);
        };
        let Cut { frame, body } = cutter.cut(term);
        if self.cutter_age != cutter.age {
            self.cutter_age = cutter.age;
            self.numbers.clear();
        }
        let frame = self.number(frame, || cutter.frame(frame));
        match Alphabet::of(body) {
            Alphabet::Text => self.push_text(frame, body),
            alphabet => alphabet.pack(frame, body, &mut self.list.records),
        }
    }

    /// The terms so far.
    #[inline]
    pub fn list(&self) -> &PackedTerms {
        &self.list
    }

    /// The terms.
    pub fn finish(self) -> PackedTerms {
        self.list
    }

    #[inline]
    fn push_text(&mut self, frame: u32, body: &[u8]) {
        Alphabet::Text.write_head(frame, body.len(), &mut self.list.records);
        self.list.text.extend_from_slice(body);
    }

    #[inline]
    fn number<'a>(&mut self, frame: u32, bytes: impl FnOnce() -> &'a [u8]) -> u32 {
        let frame = frame as usize;
        if self.numbers.len() <= frame {
            self.numbers.resize(frame + 1, 0);
        }
        if self.numbers[frame] == 0 {
            self.list.frames.push(bytes());
            self.numbers[frame] = self.list.frames.len() as u32;
        }
        self.numbers[frame] - 1
    }
}
