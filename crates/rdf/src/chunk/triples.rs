//! A chunk's triples as a byte for each position, which zstd compresses well.
//!
//! A byte names one of the last terms to have appeared or the next, or the term in the triple above, or one that a small
//! cache holds for its column. Any other position is *far*: it is stored in full, and enters that cache.
//! The bytes lie by column. The far positions follow as *planes*: all their first bytes, then all their second bytes, and so on.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::naming::{NumberedRow, has};
use super::{Corrupt, check, sections::Section};

/// A lower byte says how far the position lies before the first that has not appeared.
pub(super) const REPEATED: u8 = 126;
pub(super) const FAR: u8 = 127;
/// This byte and the higher ones are places in the cache.
pub(super) const CACHED: u8 = 128;
/// The subject of one in so many triples is also saved by itself.
const SAMPLE_STRIDE: usize = 256;

pub(super) fn place_in_cache(position: u32) -> u8 {
    CACHED | (position.wrapping_mul(0x9e37_79b1) >> 25) as u8
}

/// A chunk's triples in little memory, for while its terms are numbered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedTriples {
    count: usize,
    form: Form,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Form {
    /// As they were saved, in a byte or two for each.
    Saved { section: Section<ByteBuf>, sample: Vec<u32> },
    /// Each position is written and read as four bytes, of which the next overlaps those that are not needed.
    Narrow { width: usize, bytes: ByteBuf },
}

impl PackedTriples {
    pub(super) fn saved(
        count: usize,
        section: Section<&[u8]>,
        sample: Section<&[u8]>,
    ) -> Result<Self, Corrupt> {
        let sample = Vec::from_iter(read_planes(&sample.content()?));
        check(sample.len() == count.div_ceil(SAMPLE_STRIDE), "its sample does not match its triples")?;
        Ok(Self { count, form: Form::Saved { section: section.owned(), sample } })
    }

    /// As they are saved, but not compressed.
    pub fn coded(triples: &[[u32; 3]]) -> Self {
        let sample = triples.iter().step_by(SAMPLE_STRIDE).map(|triple| triple[0]).collect();
        Self {
            count: triples.len(),
            form: Form::Saved { section: Section::plain(write(triples).concat()), sample },
        }
    }

    pub(super) fn narrow(triples: &[[u32; 3]], term_count: usize) -> Self {
        let (positions, width) = (triples.as_flattened(), (term_count | 1).ilog2() as usize / 8 + 1);
        let mut bytes = vec![0; width * positions.len() + 4];
        for (index, position) in positions.iter().enumerate() {
            bytes[width * index..][..4].copy_from_slice(&position.to_le_bytes());
        }
        Self { count: triples.len(), form: Form::Narrow { width, bytes: bytes.into() } }
    }

    /// The number of triples.
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// How much memory they take.
    pub fn bytes(&self) -> usize {
        match &self.form {
            Form::Saved { section, sample } => section.stored.len() + size_of_val(&sample[..]),
            Form::Narrow { bytes, .. } => bytes.len(),
        }
    }

    /// The subjects of every so many triples from the `first` on. If the `stride` is long, a triple nearby may stand in.
    pub fn subjects(&self, first: usize, stride: usize) -> Result<Vec<u32>, Corrupt> {
        let rows = (first..self.count).step_by(stride);
        Ok(match &self.form {
            Form::Saved { sample, .. } if stride >= SAMPLE_STRIDE => {
                rows.map(|row| sample[row / SAMPLE_STRIDE]).collect()
            }
            Form::Saved { .. } => {
                let triples = self.read(usize::MAX)?;
                rows.map(|row| triples[row][0]).collect()
            }
            Form::Narrow { width, bytes } => rows.map(|row| read_narrow(bytes, *width, 3 * row)).collect(),
        })
    }

    /// Only the rows with one of some subjects or of some objects, whose positions are the `wanted` bits. If those are few, this is much quicker.
    pub fn naming(&self, term_count: usize, wanted: [&[u64]; 2]) -> Result<Vec<NumberedRow>, Corrupt> {
        if let Form::Saved { section, .. } = &self.form {
            return Columns::new(&section.unpacked()?, self.count)?.naming(term_count, wanted);
        }
        let rows = (0..).zip(self.read(term_count)?);
        Ok(rows.filter(|(_, row)| has(wanted[0], row[0]) || has(wanted[1], row[2])).collect())
    }

    /// As in [`Chunk::triples`](super::Chunk::triples), for a chunk with so many terms.
    pub fn read(&self, term_count: usize) -> Result<Vec<[u32; 3]>, Corrupt> {
        match &self.form {
            Form::Saved { section, sample } => {
                let triples = Columns::new(&section.unpacked()?, self.count)?.read(term_count)?;
                let sampled = triples.iter().step_by(SAMPLE_STRIDE).map(|triple| &triple[0]);
                check(sampled.eq(sample), "its sample does not match its triples").map(|()| triples)
            }
            Form::Narrow { width, bytes } => {
                let at = |index| read_narrow(bytes, *width, index);
                Ok((0..self.count).map(|row| [at(3 * row), at(3 * row + 1), at(3 * row + 2)]).collect())
            }
        }
    }
}

#[inline]
fn read_narrow(bytes: &[u8], width: usize, index: usize) -> u32 {
    u32::from_le_bytes(*bytes[width * index..].first_chunk().expect("four bytes"))
        & u32::MAX >> (32 - 8 * width)
}

/// The codes of some triples, and as many far positions as those ask for.
pub(super) struct Columns<'a> {
    pub codes: [&'a [u8]; 3],
    far: Vec<u32>,
}

pub(super) struct Reader<'a> {
    /// For each column, what each byte stands for, unless that is a distance.
    pub meanings: [[u32; 256]; 3],
    /// The first position that has not appeared.
    pub fresh: u64,
    /// Those that are yet to come.
    pub far: &'a [u32],
}

impl<'a> Columns<'a> {
    fn new(content: &'a [u8], count: usize) -> Result<Self, Corrupt> {
        let (columns, far) = content.split_at_checked(3 * count).ok_or(Corrupt("triples are missing"))?;
        let far = Vec::from_iter(read_planes(far));
        // Sums of bytes are taken many at once.
        let fars_among = |codes: &[u8]| {
            usize::from(codes.iter().map(|code| u8::from(*code == FAR)).fold(0, u8::wrapping_add))
        };
        let far_count: usize = columns.chunks(128).map(fars_among).sum();
        check(far_count == far.len(), "its triples do not match their far positions")?;
        Ok(Self { codes: [0, 1, 2].map(|column| &columns[column * count..][..count]), far })
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { meanings: [[0; 256]; 3], fresh: 0, far: &self.far }
    }

    fn read(&self, term_count: usize) -> Result<Vec<[u32; 3]>, Corrupt> {
        let (mut reader, [a, b, c]) = (self.reader(), self.codes);
        let mut triples = vec![[0; 3]; a.len()];
        for (((triple, &a), &b), &c) in triples.iter_mut().zip(a).zip(b).zip(c) {
            *triple = reader.next([a, b, c]);
        }
        reader.finish(term_count).map(|()| triples)
    }
}

impl Reader<'_> {
    #[inline(always)]
    pub fn next(&mut self, codes: [u8; 3]) -> [u32; 3] {
        let mut triple = [0; 3];
        for (column, code) in codes.into_iter().enumerate() {
            let meanings = &mut self.meanings[column];
            if code == FAR {
                let far = *self.far.split_off_first().expect("they were counted");
                (meanings[usize::from(FAR)], meanings[usize::from(place_in_cache(far))]) = (far, far);
            }
            let near = (self.fresh as u32).wrapping_sub(code.into());
            let position = select_unpredictable(code < REPEATED, near, meanings[usize::from(code)]);
            (triple[column], meanings[usize::from(REPEATED)]) = (position, position);
            self.fresh = self.fresh.max(u64::from(position) + 1);
        }
        triple
    }

    pub fn finish(&self, term_count: usize) -> Result<(), Corrupt> {
        check(self.fresh <= term_count as u64, "a triple names a term that it lacks")
    }
}

/// The planes of the subjects that [`PackedTriples::subjects`] gives.
pub(super) fn sample(triples: &[[u32; 3]]) -> [Vec<u8>; 4] {
    planes(&Vec::from_iter(triples.iter().step_by(SAMPLE_STRIDE).map(|triple| triple[0])))
}

/// The three columns, and the four planes.
pub(super) fn write(triples: &[[u32; 3]]) -> Vec<Vec<u8>> {
    let mut columns = [(); 3].map(|()| vec![0; triples.len()]);
    let (mut meanings, mut fresh) = ([[0; 256]; 3], 0_u32);
    let (mut far, mut far_count) = (Vec::new(), 0);
    for (row, triple) in triples.iter().enumerate() {
        if far.len() < far_count + 3 {
            far.resize(2 * far_count + 3, 0);
        }
        for column in 0..3 {
            let (position, meanings) = (triple[column], &mut meanings[column]);
            let (distance, place) = (fresh.wrapping_sub(position), place_in_cache(position));
            let mut code = select_unpredictable(distance < REPEATED.into(), distance as u8, FAR);
            code = select_unpredictable(meanings[usize::from(place)] == position, place, code);
            code = select_unpredictable(meanings[usize::from(REPEATED)] == position, REPEATED, code);
            meanings[usize::from(select_unpredictable(code == FAR, place, FAR))] = position;
            meanings[usize::from(REPEATED)] = position;
            (columns[column][row], far[far_count]) = (code, position);
            far_count += usize::from(code == FAR);
            fresh = fresh.max(position + 1);
        }
    }
    columns.into_iter().chain(planes(&far[..far_count])).collect()
}

pub(super) fn planes(numbers: &[u32]) -> [Vec<u8>; 4] {
    [0, 8, 16, 24].map(|shift| numbers.iter().map(|number| (number >> shift) as u8).collect())
}

pub(super) fn read_planes(planes: &[u8]) -> impl ExactSizeIterator<Item = u32> {
    let [a, b, c, d] = [0, 1, 2, 3].map(|plane| &planes[plane * (planes.len() / 4)..][..planes.len() / 4]);
    a.iter().zip(b).zip(c).zip(d).map(|(((&a, &b), &c), &d)| u32::from_le_bytes([a, b, c, d]))
}

/// The rows of three columns of planes that lie one after the other.
pub(super) fn read_rows(columns: &[u8]) -> impl ExactSizeIterator<Item = [u32; 3]> {
    let column = |place: usize| read_planes(&columns[place * (columns.len() / 3)..][..columns.len() / 3]);
    column(0).zip(column(1)).zip(column(2)).map(|((a, b), c)| [a, b, c])
}
