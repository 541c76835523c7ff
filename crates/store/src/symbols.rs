//! The table that the terms in a dictionary's blocks are read with. Each term is compressed by itself, so that reading one
//! does not mean unpacking its neighbours.
//!
//! Text is in [FSST](https://www.vldb.org/pvldb/vol13/p2649-boncz.pdf): a byte for each *symbol*, which is a frequent string of up to
//! eight bytes. A table has the length and eight bytes of every symbol. There are three kinds of table:
//! - An empty one. Each term is its length and its text.
//! - `FRAM`, the numbers of symbols and of frames, the symbols, the end of each frame, and the frames. All these numbers take
//!   two bytes. Each term is a [record](tessera_rdf::packing::Record), whose body is in symbols if it is text.
//! - `FSST`, 255 symbols, and namespaces that each end in a line feed. Each term is its length, a byte for its namespace, and
//!   the rest in symbols. Releases up to 0.3 wrote this kind.

use fsst::{Compressor, ESCAPE_CODE};
use tessera_rdf::packing::{Alphabet, Frame, Record};

const FRAMES_MAGIC: &[u8] = b"FRAM";
const NAMESPACES_MAGIC: &[u8] = b"FSST";

type Symbol = [u8; 9];

/// The table for records with these `symbols` and `frames`.
pub(crate) fn table(symbols: Option<&Compressor>, frames: &[Frame]) -> Vec<u8> {
    let symbol_count = symbols.map_or(0, Compressor::n_symbols);
    let number = |number: usize| u16::try_from(number).expect("a small table").to_le_bytes();
    let mut table = [FRAMES_MAGIC, &number(symbol_count), &number(frames.len())].concat();
    let symbols = symbols.into_iter().flat_map(|it| it.symbol_table().iter().zip(it.symbol_lengths()));
    for (symbol, &length) in symbols.take(symbol_count) {
        table.push(length);
        table.extend(symbol.to_u64().to_le_bytes());
    }
    let mut text = Vec::new();
    for frame in frames {
        text.extend(frame.to_bytes());
        table.extend(number(text.len()));
    }
    table.extend(text);
    table
}

enum Frames<'a> {
    None,
    Listed { ends: &'a [[u8; 2]], text: &'a [u8] },
    Namespaces(Vec<&'a [u8]>),
}

/// A term as it lies in a block.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    record: Record,
    /// The block from its body on.
    rest: &'a [u8],
}

pub(crate) struct Unpacker<'a> {
    frames: Frames<'a>,
    symbols: &'a [Symbol],
}

impl<'a> Unpacker<'a> {
    /// `None` if it is no table.
    pub fn new(table: &'a [u8]) -> Option<Self> {
        if table.is_empty() {
            return Some(Self { frames: Frames::None, symbols: &[] });
        }
        let (frames, symbols) = if let Some(rest) = table.strip_prefix(FRAMES_MAGIC) {
            let (&[a, b, c, d], rest) = rest.split_first_chunk()?;
            let [symbols, frames] = [[a, b], [c, d]].map(|count| usize::from(u16::from_le_bytes(count)));
            let (symbols, rest) = rest.split_at_checked(size_of::<Symbol>() * symbols)?;
            let (ends, text) = rest.split_at_checked(2 * frames)?;
            (Frames::Listed { ends: ends.as_chunks().0, text }, symbols)
        } else {
            let symbols_bytes = size_of::<Symbol>() * usize::from(ESCAPE_CODE);
            let (symbols, lines) = table.strip_prefix(NAMESPACES_MAGIC)?.split_at_checked(symbols_bytes)?;
            let mut start = 0;
            let line = |end| &lines[std::mem::replace(&mut start, end + 1)..end];
            (Frames::Namespaces(memchr::memchr_iter(b'\n', lines).map(line).collect()), symbols)
        };
        Some(Self { frames, symbols: symbols.as_chunks().0 })
    }

    /// Passes over so many terms of a `block`, and takes the next.
    #[inline]
    pub fn take<'b>(&self, block: &mut &'b [u8], skipped: u32) -> Option<Stored<'b>> {
        if let Frames::Listed { .. } = self.frames {
            let mut rest = *block;
            (0..skipped).try_for_each(|_| Record::skip(&mut rest))?;
            let record = Record::read(&mut rest)?;
            *block = rest.get(record.body_bytes()..)?;
            return Some(Stored { record, rest });
        }
        let mut rest: &[u8] = &[];
        for _ in 0..=skipped {
            (rest, *block) = postcard::take_from_bytes(block).ok()?;
        }
        let frame = if let Frames::None = self.frames { 0 } else { *rest.split_off_first()? }.into();
        Some(Stored { record: Record { frame, letters: rest.len() as u32, alphabet: Alphabet::Text }, rest })
    }

    /// Whether the packed body of a term alone makes more than so many `bytes`. To tell takes no memory.
    #[inline]
    pub fn exceeds(&self, Stored { record, rest }: Stored, bytes: usize) -> bool {
        let letters = record.letters as usize;
        if letters <= bytes / 8 || matches!(self.frames, Frames::None) {
            return false;
        }
        if record.alphabet != Alphabet::Text {
            return letters > bytes;
        }
        let mut codes = rest[..letters].iter().map(|&code| usize::from(code));
        let lengths = std::iter::from_fn(|| match self.symbols.get(codes.next()?) {
            Some([length, ..]) => Some(usize::from(*length)),
            None => codes.next().map(|_| 1),
        });
        lengths.sum::<usize>() > bytes
    }

    /// The text of a term, which may be put together in the `buffer`. `None` if it makes no sense.
    #[inline]
    pub fn unpack<'b>(
        &self,
        Stored { record, rest }: Stored<'b>,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        let (number, letters) = (record.frame as usize, record.letters as usize);
        let frame = match &self.frames {
            Frames::None => return Some(rest),
            Frames::Listed { ends, text } => {
                let end = |number: usize| ends.get(number).map(|&end| usize::from(u16::from_le_bytes(end)));
                Frame::read(text.get(number.checked_sub(1).map_or(Some(0), end)?..end(number)?)?)
            }
            Frames::Namespaces(namespaces) => Frame { start: namespaces.get(number)?, end: &[] },
        };
        if record.alphabet != Alphabet::Text {
            return Some(frame.around(record.alphabet, letters, rest, buffer));
        }
        buffer.clear();
        buffer.extend_from_slice(frame.start);
        let mut codes = rest[..letters].iter().map(|&code| usize::from(code));
        while let Some(code) = codes.next() {
            match self.symbols.get(code) {
                // To copy all eight and drop some again is quicker than to copy just so many.
                Some([length, bytes @ ..]) => {
                    let end = buffer.len() + usize::from(*length);
                    buffer.extend_from_slice(bytes);
                    buffer.truncate(end);
                }
                None => buffer.push(codes.next()? as u8),
            }
        }
        buffer.extend_from_slice(frame.end);
        Some(buffer)
    }
}

#[test]
fn a_table_of_release_0_3_is_read() {
    let mut table = b"FSST\x03abc\0\0\0\0\0\x01>\0\0\0\0\0\0\0".to_vec();
    table.resize(4 + 255 * 9, 0);
    table.extend(b"\n<e:x/\n");
    let (unpacker, mut block) = (Unpacker::new(&table).unwrap(), &b"\x03\0\xff_\x05\x01\0\xffz\x01"[..]);
    let second = unpacker.take(&mut block, 1).unwrap();
    assert_eq!(unpacker.unpack(second, &mut Vec::new()), Some(&b"<e:x/abcz>"[..]));
}
