//! Chooses the frames that a dictionary keeps, and writes its terms with them.
//!
//! The frames that save most are kept. A term with another frame takes a shorter one, or none, and is packed again.

use std::cmp::Reverse;

use fsst::{Compressor, ESCAPE_CODE};
use hashbrown::HashMap;
use tessera_rdf::packing::{Alphabet, Frame, append};

use crate::{
    symbols,
    term_list::{DistinctTerms, Listed},
};

/// How much the kept frames may take, once those of each length have been chosen. Reading one term reads them all.
const FRAMES_BYTES_MAX: [usize; 4] = [4 << 10, 8 << 10, 11 << 10, 12 << 10];
/// What a term saves, roughly, if its frame is kept with its stem.
const STEM_SAVES_BYTES: usize = 2;
const SAMPLED_TERMS: usize = 2048;
/// Of each.
const SAMPLED_BYTES_MAX: usize = 2048;

/// What becomes of a frame of the list.
#[derive(Clone, Copy)]
struct Choice<'a> {
    /// In the dictionary.
    number: u32,
    /// What lies between the kept frame and the body.
    rest: Frame<'a>,
}

/// Writes the records of some terms of a list.
pub(crate) struct RecordWriter<'a> {
    list: &'a DistinctTerms,
    /// In the order of their numbers. The first is empty.
    kept: Vec<Frame<'a>>,
    choices: Vec<Choice<'a>>,
    symbols: Option<Compressor>,
    buffer: Vec<u8>,
}

impl<'a> RecordWriter<'a> {
    /// For these `terms` of the `list`.
    pub fn train(list: &'a DistinctTerms, terms: impl Iterator<Item = &'a Listed> + Clone) -> Self {
        let mut counts = vec![0; list.frames.len()];
        terms.clone().for_each(|term| counts[term.frame as usize] += 1);
        let (kept, choices) = choose(list, counts);
        let mut writer = Self { list, kept, choices, symbols: None, buffer: Vec::new() };

        let others = terms.filter(|term| !writer.stays_packed(term));
        let (step, mut buffer) = (others.clone().count().div_ceil(SAMPLED_TERMS).max(1), Vec::new());
        let start = |term| writer.text(term, &mut buffer).iter().take(SAMPLED_BYTES_MAX).copied().collect();
        let mut sample: Vec<Vec<u8>> = others.step_by(step).map(start).collect();
        sample.retain(|body| Alphabet::of(body) == Alphabet::Text);
        writer.symbols =
            (!sample.is_empty()).then(|| Compressor::train(&sample.iter().map(Vec::as_slice).collect()));
        writer
    }

    /// What a reader of the records needs.
    pub fn table(&self) -> Vec<u8> {
        symbols::table(self.symbols.as_ref(), &self.kept)
    }

    /// Appends the record of one of the terms to a `block`.
    #[inline]
    pub fn write(&mut self, term: &Listed, block: &mut Vec<u8>) {
        let frame = self.choices[term.frame as usize].number;
        if self.stays_packed(term) {
            term.alphabet.write_head(frame, term.letters as usize, block);
            return append::<32>(self.list.bodies_from(term), self.list.body(term).len(), block);
        }
        let mut buffer = std::mem::take(&mut self.buffer);
        let body = self.text(term, &mut buffer);
        match (Alphabet::of(body), &self.symbols) {
            (Alphabet::Text, symbols) => {
                let escaped = || body.iter().flat_map(|&byte| [ESCAPE_CODE, byte]).collect();
                let codes = symbols.as_ref().map_or_else(escaped, |symbols| symbols.compress(body));
                Alphabet::Text.write_head(frame, codes.len(), block);
                block.extend_from_slice(&codes);
            }
            (alphabet, _) => {
                alphabet.write_head(frame, alphabet.letters(body), block);
                alphabet.pack(body, block);
            }
        }
        self.buffer = buffer;
    }

    #[inline]
    fn stays_packed(&self, term: &Listed) -> bool {
        term.alphabet != Alphabet::Text && self.choices[term.frame as usize].rest.bytes() == 0
    }

    /// What the kept frame leaves of a term.
    #[inline]
    fn text<'b>(&self, term: &Listed, buffer: &'b mut Vec<u8>) -> &'b [u8]
    where
        'a: 'b,
    {
        let rest = self.choices[term.frame as usize].rest;
        rest.around(term.alphabet, term.letters as usize, self.list.bodies_from(term), buffer)
    }
}

/// The frames to keep, given how many terms have each of those of the `list`, and what becomes of each of those.
fn choose(list: &DistinctTerms, counts: Vec<usize>) -> (Vec<Frame<'_>>, Vec<Choice<'_>>) {
    let frames = Vec::from_iter((0..counts.len() as u32).map(|number| list.frame(number)));
    let mut choices = Vec::from_iter(frames.iter().map(|&rest| Choice { number: 0, rest }));
    let mut open = Vec::from_iter((0..frames.len()).filter(|&it| counts[it] > 0 && frames[it].bytes() > 0));
    let (mut kept, mut numbers, mut bytes) = (vec![Frame::default()], HashMap::new(), 0);
    for (length, bytes_max) in FRAMES_BYTES_MAX.into_iter().enumerate() {
        let mut wanted = HashMap::<Frame, usize>::new();
        open.iter()
            .for_each(|&it| *wanted.entry(frames[it].and_shorter()[length]).or_default() += counts[it]);
        let pays = |&(frame, count): &(Frame, usize)| {
            count > 1 && (length > 0 || count * STEM_SAVES_BYTES > frame.bytes())
        };
        let mut wanted = Vec::from_iter(wanted.into_iter().filter(pays));
        wanted.sort_unstable_by_key(|&(frame, count)| (Reverse(count), frame));
        for (frame, _) in wanted {
            if bytes + frame.bytes() + 3 <= bytes_max && !numbers.contains_key(&frame) {
                bytes += frame.bytes() + 3;
                numbers.insert(frame, kept.len() as u32);
                kept.push(frame);
            }
        }
        open.retain(|&it| {
            let shorter = frames[it].and_shorter()[length];
            let rest = Frame { start: &frames[it].start[shorter.start.len()..], end: &[] };
            numbers.get(&shorter).map(|&number| choices[it] = Choice { number, rest }).is_none()
        });
    }
    (kept, choices)
}
