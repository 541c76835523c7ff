//! The format of a dictionary's block, in which neighbours say only once what they have in common.
//!
//! A term is the start of its [frame](crate::frames), a *stem*, a body, and the end of that frame. The terms of a *stretch* have one
//! frame and one stem. So any term is still unpacked by itself. In order, a block has:
//!
//! | | |
//! |---|---|
//! | a byte each | The numbers of terms and of stretches. |
//! | each stretch | A byte for its terms, a byte for the length of its stem, the stem, and the number of its frame. |
//! | a number | The fewest letters that a body has. |
//! | a byte each | The first alphabet that a body has, and the widths of the two fields of a head. |
//! | the heads | For each term, how far its alphabet and its count of letters are above those, from the lowest bit on. |
//! | the bodies | Each begins with a new byte. |
//!
//! A UUID without letters is a [`HOLE`], whatever its stretch. See journal/smaller-stores.md.

use std::ops::Range;

use tessera_rdf::{
    Terms,
    packing::{Alphabet, Record, read_number, write_number},
};

use crate::{
    HOLE,
    columns::{append_bits, read_one},
    symbols::Stored,
};

/// Reading a term passes over the heads before it.
const BLOCK_TERMS_MAX: usize = 128;
/// Before it is packed, and without the frames.
const BLOCK_TEXT_BYTES: usize = 4 << 10;
/// What a stretch takes beside its stem.
const STRETCH_BYTES: isize = 3;

/// The terms of the next block, without their frames.
#[derive(Default)]
pub(crate) struct Gathered {
    /// A hole has no text.
    texts: Terms,
    frames: Vec<u32>,
    /// How long a stem each term can share with the one before it.
    shared: Vec<u8>,
    are_holes: Vec<bool>,
    /// The last term that is no hole.
    last: usize,
}

/// Some terms of a block, and the length of their stem.
type Stretch = (Range<usize>, usize);

impl Gathered {
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() == BLOCK_TERMS_MAX || self.texts.text_bytes() >= BLOCK_TEXT_BYTES
    }

    /// Adds a term that has the `frame` with this number around the `text`. One that `stays_whole` gets no stem.
    #[inline]
    pub fn push(&mut self, frame: u32, text: &[u8], stays_whole: bool) {
        let before = if self.len() == 0 || stays_whole { &[] } else { self.texts.get(self.last) };
        let shared = before.iter().zip(text).take(u8::MAX.into()).take_while(|(a, b)| a == b).count();
        self.last = self.len();
        self.add(frame, text, shared as u8, false);
    }

    /// Adds a hole, which goes with any stem.
    pub fn push_hole(&mut self) {
        self.add(self.frames.last().copied().unwrap_or(0), &[], u8::MAX, true);
    }

    #[inline]
    fn add(&mut self, frame: u32, text: &[u8], shared: u8, is_hole: bool) {
        self.texts.push(text);
        self.frames.push(frame);
        self.shared.push(shared);
        self.are_holes.push(is_hole);
    }

    pub fn clear(&mut self) {
        self.texts.clear();
        self.frames.clear();
        self.shared.clear();
        self.are_holes.clear();
        self.last = 0;
    }

    fn stretches(&self) -> Vec<Stretch> {
        let (mut stretches, mut start) = (Vec::new(), 0);
        for alike in self.frames.chunk_by(|a, b| a == b) {
            self.divide(start..start + alike.len(), &mut stretches);
            start += alike.len();
        }
        stretches
    }

    /// Appends the stretches for some `terms` of one frame: one, or those of the parts between the neighbours that share least.
    /// Returns what they save, in half bytes, which is about what a packed letter takes.
    fn divide(&self, terms: Range<usize>, stretches: &mut Vec<Stretch>) -> isize {
        let cuts = terms.start + 1..terms.end;
        let between = cuts.clone().filter(|&term| !self.are_holes[term]).map(|term| self.shared[term]);
        let least = between.clone().min().unwrap_or(0);
        let whole = (isize::from(least) * (between.clone().count() as isize - 1)).max(0) - 2 * STRETCH_BYTES;
        let at_most: isize = between
            .map(|shared| if shared == least { -2 * STRETCH_BYTES } else { (shared - least).into() })
            .sum();
        if at_most > 0 {
            let (first, mut start, mut apart) = (stretches.len(), terms.start, 0);
            for end in cuts.filter(|&term| self.shared[term] == least).chain([terms.end]) {
                apart += self.divide(std::mem::replace(&mut start, end)..end, stretches);
            }
            if apart > whole {
                return apart;
            }
            stretches.truncate(first);
        }
        stretches.push((terms, if whole > -2 * STRETCH_BYTES { least.into() } else { 0 }));
        whole
    }

    fn bodies_in<'a>(&'a self, stretches: &[Stretch]) -> impl Iterator<Item = Option<&'a [u8]>> {
        stretches.iter().flat_map(move |(terms, stem)| {
            terms.clone().map(move |term| (!self.are_holes[term]).then(|| &self.texts.get(term)[*stem..]))
        })
    }

    /// Hands over what the stems leave of the terms.
    pub fn for_each_body(&self, take: impl FnMut(&[u8])) {
        self.bodies_in(&self.stretches()).flatten().for_each(take);
    }

    /// Replaces `block` with these terms. `pack_text` appends a body that is no code.
    pub fn write(&self, mut pack_text: impl FnMut(&[u8], &mut Vec<u8>), block: &mut Vec<u8>) {
        let (stretches, mut bodies) = (self.stretches(), Vec::with_capacity(self.texts.text_bytes()));
        block.clear();
        block.extend([self.len() as u8, stretches.len() as u8]);
        for (terms, stem) in &stretches {
            block.extend([terms.len() as u8, *stem as u8]);
            block.extend_from_slice(&self.texts.get(terms.start)[..*stem]);
            write_number(self.frames[terms.start] as usize, block);
        }
        let mut heads = Vec::with_capacity(self.len());
        self.bodies_in(&stretches).for_each(|body| {
            let (start, alphabet) = (bodies.len(), body.map_or(Alphabet::Uuid, Alphabet::of));
            let letters = body.map_or(0, |body| match alphabet {
                Alphabet::Text => {
                    pack_text(body, &mut bodies);
                    bodies.len() - start
                }
                _ => {
                    alphabet.pack(body, &mut bodies);
                    alphabet.letters(body)
                }
            });
            heads.push([alphabet as u64, letters as u64]);
        });
        let [(first, alphabet_bits), (fewest, letter_bits)] = [0, 1].map(|field| {
            let (least, most) = heads
                .iter()
                .fold((u64::MAX, 0), |(least, most), it| (it[field].min(least), it[field].max(most)));
            (least, u64::BITS - (most - least).leading_zeros())
        });
        write_number(fewest as usize, block);
        block.extend([first as u8, alphabet_bits as u8, letter_bits as u8]);
        let heads =
            Vec::from_iter(heads.iter().map(|it| (it[1] - fewest) << alphabet_bits | (it[0] - first)));
        append_bits(&heads, (alphabet_bits + letter_bits) as usize, block);
        block.extend_from_slice(&bodies);
    }
}

/// Reads the terms of a block, in rising order.
pub(crate) struct StemReader<'a> {
    /// The stretches that have not been reached, and where the present one ends.
    stretches: &'a [u8],
    stretch_end: usize,
    frame: u32,
    stem: &'a [u8],
    heads: &'a [u8],
    least: [u64; 2],
    widths: [usize; 2],
    /// The next term, and the block from its body on.
    next: usize,
    bodies: &'a [u8],
}

/// Takes the count of terms, the stem and the frame of a stretch off the start of `bytes`.
#[inline]
fn take_stretch<'a>(bytes: &mut &'a [u8]) -> Option<(usize, &'a [u8], u32)> {
    let &[terms, stem] = bytes.split_off(..2)?.first_chunk()?;
    Some((terms.into(), bytes.split_off(..stem.into())?, read_number(bytes)?))
}

impl<'a> StemReader<'a> {
    /// `None` if the block makes no sense.
    #[inline]
    pub fn new(block: &'a [u8]) -> Option<Self> {
        let (&[terms, stretch_count], all) = block.split_first_chunk()?;
        let mut rest = all;
        (0..stretch_count).try_for_each(|_| take_stretch(&mut rest).map(drop))?;
        let (stretches, fewest) = (&all[..all.len() - rest.len()], read_number(&mut rest)?);
        let (&[first, alphabet_bits @ ..=3, letter_bits @ ..=32], heads) = rest.split_first_chunk()? else {
            return None;
        };
        let (least, widths) = ([first.into(), fewest.into()], [alphabet_bits, letter_bits].map(usize::from));
        let bodies = heads.get((usize::from(terms) * (widths[0] + widths[1])).div_ceil(8)..)?;
        Some(Self { stretches, stretch_end: 0, frame: 0, stem: &[], heads, least, widths, next: 0, bodies })
    }

    #[inline(always)]
    fn head(&self, term: usize) -> (Alphabet, usize) {
        let width = self.widths[0] + self.widths[1];
        let head = read_one(self.heads, term * width, width);
        let alphabet = Alphabet::numbered((self.least[0] + (head & ((1 << self.widths[0]) - 1))) as usize);
        (alphabet, (self.least[1] + (head >> self.widths[0])) as usize)
    }

    /// Passes over so many terms, and takes the next.
    #[inline]
    pub fn take(&mut self, skipped: usize) -> Option<Stored<'a>> {
        let term = self.next + skipped;
        while self.stretch_end <= term {
            let terms;
            (terms, self.stem, self.frame) = take_stretch(&mut self.stretches)?;
            self.stretch_end += terms;
        }
        let bytes = |(alphabet, letters): (Alphabet, usize)| alphabet.bytes(letters);
        let (alphabet, letters) = self.head(term);
        let passed = match self.widths {
            [0, 0] => skipped * alphabet.bytes(letters),
            _ => (self.next..term).map(|it| bytes(self.head(it))).sum(),
        };
        let rest = self.bodies.get(passed..)?;
        (self.next, self.bodies) = (term + 1, rest.get(alphabet.bytes(letters)..)?);
        let record = Record { frame: self.frame, letters: letters.try_into().ok()?, alphabet };
        match (alphabet, letters) {
            (Alphabet::Uuid, 0) => Some(Stored::plain(HOLE)),
            (Alphabet::Uuid, _) if letters != 16 => None,
            _ => Some(Stored { record: Some(record), stem: self.stem, rest }),
        }
    }
}
