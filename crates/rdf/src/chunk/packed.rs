//! Version 3 of a chunk's bytes, and the form in which the engine takes a chunk.
//!
//! The [sections](super::sections) are, by tag: the frames, each after its length, and the heads, the codes and the text of the
//! [packed terms](PackedTerms); the count of triples; the [triples](super::triples); a sample of their subjects; and the
//! operations. The last two are planes.

use super::{
    Chunk, Corrupt, UNPACKED_BYTES_MAX, check, check_operations, earlier, open, read_operations,
    sections::{self, Section},
    triples::{self, PackedTriples},
};
use crate::{
    Operation, Terms,
    packing::{PackedTerms, read_number, write_number},
};

/// A chunk whose terms and triples are packed.
#[derive(Clone, Debug)]
pub struct PackedChunk {
    /// As in a [`Chunk`].
    pub terms: PackedTerms,
    /// As in a [`Chunk`].
    pub triples: PackedTriples,
    /// As in a [`Chunk`].
    pub operations: Vec<Operation>,
    /// As in a [`Chunk`].
    pub position: u32,
}

impl Chunk {
    /// The terms are left as they are unless it is worth the time to `compress` them.
    pub fn pack(self, compress: bool) -> PackedChunk {
        let Self { terms, triples, operations, position } = self;
        let triples = PackedTriples::narrow(&triples, terms.len());
        let terms = if compress { PackedTerms::new(terms.iter(), true) } else { PackedTerms::plain(terms) };
        PackedChunk { terms, triples, operations, position }
    }
}

impl PackedChunk {
    /// Reads what [`Chunk::encode`] wrote. Damage is found, but not a forgery whose parts do not fit one another. So bytes from
    /// outside the cluster are for [`Chunk::decode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, Corrupt> {
        match open(bytes)? {
            (version @ (1 | 2), content) => Ok(earlier::read(version, content)?.pack(true)),
            (_, content) => read(content, UNPACKED_BYTES_MAX),
        }
    }
}

impl PackedTerms {
    /// For a message. Its codes are not compressed, since terms that share one have gone to different partitions.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(false, &mut bytes);
        bytes
    }

    /// Reads that.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Corrupt> {
        Self::read(sections::read(bytes, UNPACKED_BYTES_MAX)?)
    }

    fn write(&self, compress_codes: bool, bytes: &mut Vec<u8>) {
        let mut frames = Vec::new();
        for frame in self.frames.iter() {
            write_number(frame.len(), &mut frames);
            frames.extend_from_slice(frame);
        }
        for (tag, content) in (0..).zip([&frames, &self.heads, &self.codes, &self.text]) {
            sections::write(tag, &[content], tag != 2 || compress_codes, bytes);
        }
    }

    fn read([listed, heads, codes, text]: [Section<&[u8]>; 4]) -> Result<Self, Corrupt> {
        let (mut frames, mut rest) = (Terms::default(), &listed.content()?[..]);
        while !rest.is_empty() {
            let frame = read_number(&mut rest).and_then(|length| rest.split_off(..length as usize));
            frames.push(
                frame
                    .filter(|_| frames.len() < Self::FRAMES_MAX)
                    .ok_or(Corrupt("its frames make no sense"))?,
            );
        }
        Ok(Self { frames, heads: heads.content()?, codes: codes.content()?, text: text.content()? })
    }
}

/// Appends what follows the checksum.
pub(super) fn write(chunk: &Chunk, room: &mut PackedTerms, bytes: &mut Vec<u8>) {
    room.replace(chunk.terms.iter());
    room.write(true, bytes);
    sections::write(4, &[(chunk.triples.len() as u32).to_le_bytes()], false, bytes);
    sections::write(5, &triples::write(&chunk.triples), true, bytes);
    sections::write(6, &triples::sample(&chunk.triples), true, bytes);
    let fields: [fn(&Operation) -> u32; 3] =
        [|it| it.action as u32, |it| it.graph.map_or(0, |at| at + 1), |it| it.triples];
    let planes = fields.map(|field| triples::planes(&Vec::from_iter(chunk.operations.iter().map(field))));
    sections::write(7, planes.as_flattened(), true, bytes);
}

/// From what follows the checksum.
fn read(bytes: &[u8], bytes_max: usize) -> Result<PackedChunk, Corrupt> {
    let [frames, heads, codes, text, count, triples, sample, operations] = sections::read(bytes, bytes_max)?;
    let count = count.content()?.try_into().map_err(|_| Corrupt("its count is missing"))?;
    Ok(PackedChunk {
        terms: PackedTerms::read([frames, heads, codes, text])?,
        triples: PackedTriples::saved(u32::from_le_bytes(count) as usize, triples, sample)?,
        operations: read_operations(&operations.content()?)?,
        position: 0,
    })
}

/// The same, but all is unpacked and checked. The chunk may have no more than `bytes_max`, by that `measure` of its counts.
pub(super) fn read_whole(
    bytes: &[u8],
    bytes_max: usize,
    measure: fn([usize; 4]) -> usize,
) -> Result<Chunk, Corrupt> {
    let bytes_max = bytes_max.min(UNPACKED_BYTES_MAX);
    let PackedChunk { terms: packed, triples, operations, position } = read(bytes, bytes_max)?;
    let (mut term_count, mut text_bytes) = (0, 0_usize);
    let is_sound = packed.for_each(|_, bytes| {
        term_count += 1;
        text_bytes = text_bytes.saturating_add(bytes).min(UNPACKED_BYTES_MAX + 1);
    });
    check(is_sound.is_some(), "its terms do not match their heads")?;
    let counts = [term_count, triples.len(), text_bytes, operations.len()];
    check(measure(counts) <= bytes_max, "it is too large")?;
    let terms = packed.unpack(term_count, text_bytes);
    check_operations(&operations, triples.len(), &terms)?;
    Ok(Chunk { triples: triples.read(term_count)?, terms, operations, position })
}
