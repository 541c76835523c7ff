//! Bodies in a few bits for each letter, and the record that holds one. Stored data depends on all of this.
//!
//! A record is the number of a frame, a byte for the alphabet (three bits) and the count of letters (five), and the body.
//! If those five bits are all set, the rest of the count follows. Numbers take seven bits of each byte, low bits first.

/// How a body is written. Of those that have all its letters, the first is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alphabet {
    /// DNA.
    Bases,
    /// Numbers, dates and times.
    Numeric,
    /// In lower case.
    Hex,
    /// Accessions and proteins.
    Capitals,
    /// Crockford's, which ULIDs have.
    Base32,
    /// Digits and capitals.
    Base36,
    /// In lower case, with its dashes. It counts as 16 letters of a byte.
    Uuid,
    /// Bytes.
    Text,
}

use super::put;
use Alphabet::{Base32, Base36, Bases, Capitals, Hex, Numeric, Text, Uuid};

const ALPHABETS: [Alphabet; 8] = [Bases, Numeric, Hex, Capitals, Base32, Base36, Uuid, Text];
const BITS: [usize; 8] = [2, 4, 4, 5, 5, 6, 8, 8];
const LETTERS: [&[u8]; 6] = [
    b"ACGT",
    b"0123456789-.:+TZ",
    b"0123456789abcdef",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZ",
    b"0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ",
];
const UUID_BYTES: usize = 36;
/// Where its digits are.
const UUID_GROUPS: [(usize, usize); 5] = [(0, 8), (9, 13), (14, 18), (19, 23), (24, 36)];
const LONG: usize = 31;

struct Tables {
    /// For each byte, a bit for each alphabet that has it.
    members: [u8; 256],
    codes: [[u8; 256]; 6],
    /// The two letters that the bits of two codes stand for.
    pairs: [[[u8; 2]; 1 << 12]; 6],
}

static TABLES: Tables = {
    let mut tables = Tables { members: [0; 256], codes: [[0; 256]; 6], pairs: [[*b"??"; 1 << 12]; 6] };
    let mut place = 0;
    while place < 6 * 64 {
        let (alphabet, code) = (place / 64, place % 64);
        if code < LETTERS[alphabet].len() {
            let letter = LETTERS[alphabet][code];
            tables.members[letter as usize] |= 1 << alphabet;
            tables.codes[alphabet][letter as usize] = code as u8;
            let mut other = 0;
            while other < 1 << BITS[alphabet] {
                tables.pairs[alphabet][other << BITS[alphabet] | code][0] = letter;
                tables.pairs[alphabet][code << BITS[alphabet] | other][1] = letter;
                other += 1;
            }
        }
        place += 1;
    }
    tables
};

/// The alphabets that have all of `text`, as bits.
#[inline]
fn members(text: &[u8]) -> u8 {
    text.iter().fold(u8::MAX, |all, &byte| all & TABLES.members[usize::from(byte)])
}

#[inline]
pub(super) fn is_uuid(text: &[u8]) -> bool {
    text.len() == UUID_BYTES
        && UUID_GROUPS[1..].iter().all(|&(start, _)| text[start - 1] == b'-')
        && UUID_GROUPS.iter().all(|&(start, end)| members(&text[start..end]) & 1 << Hex as u8 != 0)
}

/// How long the longest end of `text` is that one alphabet can write.
#[inline]
pub(super) fn code_at_end(text: &[u8]) -> usize {
    if text.last_chunk::<UUID_BYTES>().is_some_and(|end| is_uuid(end)) {
        return UUID_BYTES;
    }
    let mut all = u8::MAX;
    let is_beyond = |&byte: &u8| {
        all &= TABLES.members[usize::from(byte)];
        all == 0
    };
    text.iter().rev().position(is_beyond).unwrap_or(text.len())
}

impl Alphabet {
    /// The best for `body`.
    #[inline]
    pub fn of(body: &[u8]) -> Self {
        let (start, rest) = body.split_at(body.len().min(4));
        let all = members(start);
        match if all == 0 { 0 } else { all & members(rest) } {
            0 if is_uuid(body) => Uuid,
            0 => Text,
            all => ALPHABETS[all.trailing_zeros() as usize],
        }
    }

    /// The one whose number is in the low three bits.
    #[inline]
    pub fn numbered(number: usize) -> Self {
        ALPHABETS[number % ALPHABETS.len()]
    }

    /// How many bytes so many letters take.
    #[inline]
    pub fn bytes(self, letters: usize) -> usize {
        (letters * BITS[self as usize]).div_ceil(8)
    }

    /// How many letters a `body` counts as.
    #[inline]
    pub fn letters(self, body: &[u8]) -> usize {
        if self == Uuid { 16 } else { body.len() }
    }

    /// How long a body of so many `letters` is once it is unpacked.
    #[inline]
    pub(super) fn text_bytes(self, letters: usize) -> usize {
        if self == Uuid { UUID_BYTES } else { letters }
    }

    /// Appends a `body` that this alphabet can write.
    #[inline]
    pub fn pack(self, body: &[u8], packed: &mut Vec<u8>) {
        match self {
            Text => packed.extend_from_slice(body),
            Uuid => UUID_GROUPS.iter().for_each(|&(start, end)| Hex.pack_letters(&body[start..end], packed)),
            _ => self.pack_letters(body, packed),
        }
    }

    #[inline(always)]
    fn pack_letters(self, body: &[u8], packed: &mut Vec<u8>) {
        let (codes, bits) = (&TABLES.codes[self as usize], BITS[self as usize]);
        let mut push = |letters: &[u8]| {
            let word = letters.iter().rfold(0, |word, &it| word << bits | u64::from(codes[usize::from(it)]));
            // To copy all eight and drop some again is quicker than to copy just so many.
            let end = packed.len() + (letters.len() * bits).div_ceil(8);
            packed.extend_from_slice(&word.to_le_bytes());
            packed.truncate(end);
        };
        let (groups, rest) = body.as_chunks::<8>();
        groups.iter().for_each(|group| push(group));
        push(rest);
    }

    /// Writes the text of a body of so many `letters` at the start of `text`, which must have [`SLACK_BYTES`](super::SLACK_BYTES) more. `packed` begins with
    /// the body, and is read sooner if it goes on.
    #[inline(always)]
    pub(super) fn unpack(self, letters: usize, packed: &[u8], text: &mut [u8]) {
        match self {
            Text => put(packed, letters, text),
            Uuid => unpack_uuid(packed, text),
            _ => self.unpack_letters(letters, packed, text),
        }
    }

    #[inline(always)]
    fn unpack_letters(self, count: usize, mut packed: &[u8], text: &mut [u8]) {
        let (pairs, bits) = (&TABLES.pairs[self as usize], BITS[self as usize]);
        let (mask, mut done, mut last) = (((1 << (2 * bits)) - 1) & (pairs.len() - 1), 0, None);
        // Most bodies take one turn, so that the processor can foresee the end of the loop.
        loop {
            let bytes = packed.first_chunk::<16>().unwrap_or_else(|| last.insert(padded(packed)));
            let letters: &mut [u8; 16] = text[done..].first_chunk_mut().expect("there is slack");
            for (half, at) in letters.as_chunks_mut::<8>().0.iter_mut().zip([0, bits % 8]) {
                let mut word = u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes"));
                for pair in half.as_chunks_mut().0 {
                    (*pair, word) = (pairs[word as usize & mask], word >> (2 * bits));
                }
            }
            done += letters.len();
            if done >= count {
                return;
            }
            packed = packed.get(2 * bits..).unwrap_or_default();
        }
    }

    /// Appends all of a record but its body.
    #[inline(always)]
    pub(super) fn write_head(self, frame: u32, letters: usize, packed: &mut Vec<u8>) {
        if (frame < 0x80) & (letters < LONG) {
            packed.extend_from_slice(&[frame as u8, (self as u8) << 5 | letters as u8]);
        } else {
            self.write_long_head(frame, letters, packed);
        }
    }

    fn write_long_head(self, frame: u32, letters: usize, packed: &mut Vec<u8>) {
        write_number(frame as usize, packed);
        packed.push((self as u8) << 5 | letters.min(LONG) as u8);
        if letters >= LONG {
            write_number(letters - LONG, packed);
        }
    }
}

#[inline]
fn unpack_uuid(packed: &[u8], text: &mut [u8]) {
    let (mut bytes, text) = (packed.iter(), &mut text[..UUID_BYTES]);
    text.fill(b'-');
    for (start, end) in UUID_GROUPS {
        for (pair, &byte) in text[start..end].as_chunks_mut().0.iter_mut().zip(&mut bytes) {
            *pair = TABLES.pairs[Hex as usize][usize::from(byte)];
        }
    }
}

#[cold]
fn padded(bytes: &[u8]) -> [u8; 16] {
    std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))
}

/// For each second byte of a record whose head has only two, the length of head and body. Else 0.
static SHORT_RECORD_BYTES: [u8; 256] = {
    let (mut lengths, mut head) = ([0; 256], 0);
    while head < lengths.len() {
        if head & LONG < LONG {
            lengths[head] = 2 + ((head & LONG) * BITS[head >> 5]).div_ceil(8) as u8;
        }
        head += 1;
    }
    lengths
};

/// What a record says before its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The number of its frame, in the list that it is in.
    pub frame: u32,
    /// How many the body has.
    pub letters: u32,
    /// How they are written.
    pub alphabet: Alphabet,
}

impl Record {
    /// Takes it off the start of `packed`.
    #[inline(always)]
    pub fn read(packed: &mut &[u8]) -> Option<Self> {
        let frame = read_number(packed)?;
        let head = *packed.split_off_first()?;
        let mut letters = u32::from(head) & LONG as u32;
        if letters == LONG as u32 {
            letters = letters.checked_add(read_number(packed)?)?;
        }
        let alphabet = ALPHABETS[usize::from(head >> 5)];
        (alphabet != Uuid || letters == 16).then_some(Self { frame, letters, alphabet })
    }

    /// Passes over one that is followed by its body.
    #[inline(always)]
    pub fn skip(packed: &mut &[u8]) -> Option<()> {
        // Each record's place depends on the one before, so the usual one takes a single look-up.
        let bytes = match **packed {
            [..0x80, head, ..] if SHORT_RECORD_BYTES[usize::from(head)] > 0 => {
                SHORT_RECORD_BYTES[usize::from(head)].into()
            }
            _ => Self::read(packed)?.body_bytes(),
        };
        packed.split_off(..bytes).map(drop)
    }

    /// Passes over so many that lie apart from their bodies. Gives the length of those that are codes, and of those that are text.
    #[inline]
    pub fn skip_heads(heads: &mut &[u8], count: usize) -> Option<[usize; 2]> {
        let (mut all, mut text) = (0, 0);
        for _ in 0..count {
            // Whether a count is long cannot be guessed, so nothing branches on that.
            let (alphabet, bytes) = match **heads {
                [..0x80, head, more, ..] if (usize::from(head) & LONG < LONG) | (more < 0x80) => {
                    let (alphabet, is_long) = (usize::from(head >> 5), usize::from(head) & LONG == LONG);
                    let letters = (usize::from(head) & LONG) + usize::from(is_long) * usize::from(more);
                    *heads = &heads[2 + usize::from(is_long)..];
                    (alphabet, (letters * BITS[alphabet]).div_ceil(8))
                }
                _ => Self::read(heads).map(|it| (it.alphabet as usize, it.body_bytes()))?,
            };
            all += bytes;
            text += usize::from(alphabet == Text as usize) * bytes;
        }
        Some([all - text, text])
    }

    /// How long the packed body is.
    #[inline]
    pub fn body_bytes(self) -> usize {
        self.alphabet.bytes(self.letters as usize)
    }
}

/// Appends a `number`, seven bits in each byte.
#[inline]
pub fn write_number(mut number: usize, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Takes one of those off the start of `bytes`.
#[inline(always)]
pub fn read_number(bytes: &mut &[u8]) -> Option<u32> {
    let mut number = u32::from(*bytes.split_off_first()?);
    if number < 0x80 {
        return Some(number);
    }
    number -= 0x80;
    for shift in (7..32).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
