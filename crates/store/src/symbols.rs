//! The table that the terms in a dictionary's blocks are read with. Each term is compressed by itself, so that reading one
//! does not mean unpacking its neighbours.
//!
//! Text is in [FSST](https://www.vldb.org/pvldb/vol13/p2649-boncz.pdf): a byte for each *symbol*, which is a frequent string of up to
//! eight bytes. A table has the length and eight bytes of every symbol. There are four kinds of table:
//! - An empty one. Each term is its length and its text.
//! - `STEM`, the numbers of symbols and of frames, the symbols, the end of each frame, and the frames. All these numbers take
//!   two bytes. The terms have [stems](crate::stems), and a body is in symbols if it is text.
//! - `FRAM`, and the same. Each term is a [record](tessera_rdf::packing::Record). Releases up to 0.6 wrote this kind.
//! - `FSST`, 255 symbols, and namespaces that each end in a line feed. Each term is its length, a byte for its namespace, and
//!   the rest in symbols. Releases up to 0.3 wrote this kind.

use fsst::{Compressor, ESCAPE_CODE};
use tessera_rdf::packing::{Alphabet, Frame, Record};

use crate::stems::StemReader;

const STEMS_MAGIC: &[u8] = b"STEM";
const FRAMES_MAGIC: &[u8] = b"FRAM";
const NAMESPACES_MAGIC: &[u8] = b"FSST";

type Symbol = [u8; 9];

/// The table for records with these `symbols` and `frames`.
pub(crate) fn table(symbols: Option<&Compressor>, frames: &[Frame]) -> Vec<u8> {
    let symbol_count = symbols.map_or(0, Compressor::n_symbols);
    let number = |number: usize| u16::try_from(number).expect("a small table").to_le_bytes();
    let mut table = [STEMS_MAGIC, &number(symbol_count), &number(frames.len())].concat();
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
    /// Unless it is plain text.
    pub record: Option<Record>,
    pub stem: &'a [u8],
    /// The block from its body on, or that text.
    pub rest: &'a [u8],
}

impl<'a> Stored<'a> {
    pub fn plain(text: &'a [u8]) -> Self {
        Self { record: None, stem: &[], rest: text }
    }
}

/// What has not been read of a block.
pub(crate) enum Unread<'a> {
    Stems(StemReader<'a>),
    Records(&'a [u8]),
}

pub(crate) struct Unpacker<'a> {
    frames: Frames<'a>,
    symbols: &'a [Symbol],
    has_stems: bool,
}

impl<'a> Unpacker<'a> {
    /// `None` if it is no table.
    pub fn new(table: &'a [u8]) -> Option<Self> {
        if table.is_empty() {
            return Some(Self { frames: Frames::None, symbols: &[], has_stems: false });
        }
        let has_stems = table.starts_with(STEMS_MAGIC);
        let magic = if has_stems { STEMS_MAGIC } else { FRAMES_MAGIC };
        let (frames, symbols) = if let Some(rest) = table.strip_prefix(magic) {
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
        Some(Self { frames, symbols: symbols.as_chunks().0, has_stems })
    }

    /// `None` if the `block` makes no sense.
    #[inline]
    pub fn open<'b>(&self, block: &'b [u8]) -> Option<Unread<'b>> {
        Some(if self.has_stems { Unread::Stems(StemReader::new(block)?) } else { Unread::Records(block) })
    }

    /// Passes over so many terms of a `block`, and takes the next.
    #[inline]
    pub fn take<'b>(&self, block: &mut Unread<'b>, skipped: u32) -> Option<Stored<'b>> {
        let block = match block {
            Unread::Stems(reader) => return reader.take(skipped as usize),
            Unread::Records(block) => block,
        };
        if let Frames::Listed { .. } = self.frames {
            let mut rest = *block;
            (0..skipped).try_for_each(|_| Record::skip(&mut rest))?;
            let record = Record::read(&mut rest)?;
            *block = rest.get(record.body_bytes()..)?;
            return Some(Stored { record: Some(record), stem: &[], rest });
        }
        let mut rest: &[u8] = &[];
        for _ in 0..=skipped {
            (rest, *block) = postcard::take_from_bytes(block).ok()?;
        }
        if let Frames::None = self.frames {
            return Some(Stored::plain(rest));
        }
        let frame = (*rest.split_off_first()?).into();
        let record = Some(Record { frame, letters: rest.len() as u32, alphabet: Alphabet::Text });
        Some(Stored { record, stem: &[], rest })
    }

    /// Whether the packed body of a term alone makes more than so many `bytes`. To tell takes no memory.
    #[inline]
    pub fn exceeds(&self, Stored { record, rest, .. }: Stored, bytes: usize) -> bool {
        let Some(record) = record else { return false };
        let letters = record.letters as usize;
        if letters <= bytes / 8 {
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
        Stored { record, stem, rest }: Stored<'b>,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        let Some(record) = record else { return Some(rest) };
        let (number, letters) = (record.frame as usize, record.letters as usize);
        let frame = match &self.frames {
            Frames::None => return None,
            Frames::Listed { ends, text } => {
                let end = |number: usize| ends.get(number).map(|&end| usize::from(u16::from_le_bytes(end)));
                Frame::read(text.get(number.checked_sub(1).map_or(Some(0), end)?..end(number)?)?)
            }
            Frames::Namespaces(namespaces) => Frame { start: namespaces.get(number)?, end: &[] },
        };
        if record.alphabet != Alphabet::Text {
            return Some(frame.around_stem(stem, record.alphabet, letters, rest, buffer));
        }
        buffer.clear();
        buffer.extend_from_slice(frame.start);
        buffer.extend_from_slice(stem);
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
    let (unpacker, block) = (Unpacker::new(&table).unwrap(), &b"\x03\0\xff_\x05\x01\0\xffz\x01"[..]);
    let second = unpacker.take(&mut unpacker.open(block).unwrap(), 1).unwrap();
    assert_eq!(unpacker.unpack(second, &mut Vec::new()), Some(&b"<e:x/abcz>"[..]));
}

#[test]
fn a_table_of_release_0_6_is_read() {
    let table = b"FRAM\x01\0\x02\0\x03abc\0\0\0\0\0\x01\0\x07\0\0\x04<e:x>";
    let (unpacker, block) = (Unpacker::new(table).unwrap(), &b"\x01\x22\x21\x01\xe3\0\xffz"[..]);
    let mut block = unpacker.open(block).unwrap();
    for expected in [&b"<e:x12>"[..], b"<e:xabcz>"] {
        let term = unpacker.take(&mut block, 0).unwrap();
        assert_eq!(unpacker.unpack(term, &mut Vec::new()), Some(expected));
    }
}
