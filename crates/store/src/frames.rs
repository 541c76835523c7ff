//! Chooses the frames that a dictionary keeps, and writes its terms with them.
//!
//! The frames that save most are kept. A term with another frame takes a shorter one, or none.

use std::cmp::Reverse;

use fsst::{Compressor, ESCAPE_CODE};
use hashbrown::HashMap;
use tessera_rdf::{
    Kind,
    packing::{Alphabet, Frame},
};

use crate::{
    HOLE,
    stems::Gathered,
    symbols,
    term_list::{DistinctTerms, Listed},
};

/// How much the kept frames may take, once those of each length have been chosen. Reading one term reads them all.
const FRAMES_BYTES_MAX: [usize; 4] = [4 << 10, 8 << 10, 11 << 10, 12 << 10];
/// What a term saves, roughly, if its frame is kept with its stem.
const STEM_SAVES_BYTES: usize = 2;
const SAMPLED_GROUPS: usize = 128;
/// So many neighbours show what their stem is.
const SAMPLED_TOGETHER: usize = 16;
/// Of each term.
const SAMPLED_BYTES_MAX: usize = 2048;

/// What becomes of a frame of the list.
#[derive(Clone, Copy)]
struct Choice<'a> {
    /// In the dictionary.
    number: u32,
    /// What lies between the kept frame and the body.
    rest: Frame<'a>,
}

/// Writes the blocks of some terms of a list.
pub(crate) struct BlockWriter<'a> {
    list: &'a DistinctTerms,
    /// In the order of their numbers. The first is empty.
    kept: Vec<Frame<'a>>,
    choices: Vec<Choice<'a>>,
    symbols: Option<Compressor>,
    gathered: Gathered,
    buffer: Vec<u8>,
}

impl<'a> BlockWriter<'a> {
    /// For these `terms` of the `list`.
    pub fn train(list: &'a DistinctTerms, terms: &[&Listed]) -> Self {
        let mut counts = vec![0; list.frames.len()];
        terms.iter().for_each(|term| counts[term.frame as usize] += 1);
        let (kept, choices) = choose(list, counts);
        let (symbols, gathered, buffer) = Default::default();
        let mut writer = Self { list, kept, choices, symbols, gathered, buffer };

        let stays_code = |term: &Listed| {
            term.alphabet != Alphabet::Text && writer.choices[term.frame as usize].rest.bytes() == 0
        };
        let groups = terms.chunks(SAMPLED_TOGETHER).filter(|group| !group.iter().all(|it| stays_code(it)));
        let (groups, mut sample) = (Vec::from_iter(groups), Vec::new());
        for group in groups.iter().step_by(groups.len().div_ceil(SAMPLED_GROUPS).max(1)) {
            let mut left = *group;
            while !left.is_empty() {
                writer.gather(&mut left);
                writer.gathered.for_each_body(|body| {
                    if Alphabet::of(body) == Alphabet::Text {
                        sample.push(body[..body.len().min(SAMPLED_BYTES_MAX)].to_vec());
                    }
                });
            }
        }
        writer.symbols =
            (!sample.is_empty()).then(|| Compressor::train(&sample.iter().map(Vec::as_slice).collect()));
        writer
    }

    /// What a reader of the blocks needs.
    pub fn table(&self) -> Vec<u8> {
        symbols::table(self.symbols.as_ref(), &self.kept)
    }

    /// Takes some off the start of `terms`, and replaces `block` with them.
    pub fn write(&mut self, terms: &mut &[&Listed], block: &mut Vec<u8>) {
        self.gather(terms);
        let pack_text = |body: &[u8], bodies: &mut Vec<u8>| match &self.symbols {
            Some(symbols) => bodies.extend_from_slice(&symbols.compress(body)),
            None => bodies.extend(body.iter().flat_map(|&byte| [ESCAPE_CODE, byte])),
        };
        self.gathered.write(pack_text, block);
    }

    fn gather(&mut self, terms: &mut &[&Listed]) {
        let Self { list, gathered, buffer, .. } = self;
        gathered.clear();
        while !gathered.is_full()
            && let Some(term) = terms.split_off_first()
        {
            let (Choice { number, rest }, letters) =
                (self.choices[term.frame as usize], term.letters as usize);
            if term.kind == Kind::Blank && letters <= HOLE.len() && list.text(term, buffer) == HOLE {
                gathered.push_hole();
            } else {
                let text = rest.around(term.alphabet, letters, list.bodies_from(term), buffer);
                gathered.push(number, text, term.alphabet == Alphabet::Uuid && rest.bytes() == 0);
            }
        }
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
            count > 1 && (length > 1 || count * STEM_SAVES_BYTES > frame.bytes())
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
