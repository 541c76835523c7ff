//! The container of a segment: a directory of named sections, and a footer.
//!
//! A file is the blocks and the pages of its sections, then the directory, then the footer: the directory's length and
//! checksum, the format, and a magic word. A section's entry in the directory is a list of fields. A field is a small value, or
//! the top of a [table](crate::table::stored), which leads to the rest. So opening reads the footer and the directory, and
//! nothing else, and every other byte is checked against a checksum that leads back to the footer.
//!
//! The format can grow in two ways. A part gets a new [coding](Contents::coding), or a segment gets a new section. A reader skips
//! an optional section that it does not know, and refuses a required one by its name.

use std::{
    io::{self, Write},
    sync::Arc,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Blocks, Error, Table, TableItem,
    blocks::OpenFile,
    table::stored::{PageCheck, PageWriter},
};

pub(crate) const FORMAT: u32 = 10;
const MAGIC: [u8; 4] = *b"TSEG";
const FOOTER_BYTES: usize = 24;
/// A directory has a few kilobytes. A damaged footer must not make a reader take all the memory.
const DIRECTORY_BYTES_MAX: u64 = 1 << 20;

/// Hands over the fields of a part of a segment, in the order in which a [`SectionWriter`] was given them. `None` means that the
/// bytes are something else. A failed read unwinds to [`guarded`](crate::guarded).
pub(crate) trait Contents {
    /// How the part is coded, if that is no later than `newest`.
    fn coding(&mut self, newest: u8) -> Option<u8>;

    fn value<T: DeserializeOwned>(&mut self) -> Option<T>;

    /// No item is handed out before it has passed `check`, together with its neighbours.
    fn table<T: TableItem>(&mut self, check: PageCheck<T>) -> Option<Table<T>>;

    fn blocks(&mut self) -> Option<Blocks>;
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Section {
    name: String,
    /// Whether a reader that skipped it might give wrong answers.
    is_required: bool,
    fields: Vec<u8>,
}

/// Writes a file, one section after another.
pub(crate) struct SectionWriter<'a> {
    out: PageWriter<'a>,
    sections: Vec<Section>,
    /// The blocks that the file begins with, each with its offset.
    leading: Vec<(&'a Blocks, u64)>,
}

impl<'a> SectionWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        Self { out: PageWriter { out, offset: 0 }, sections: Vec::new(), leading: Vec::new() }
    }

    /// Writes `blocks` now, for a section that comes later.
    pub fn lead_with(&mut self, blocks: &'a Blocks) -> io::Result<()> {
        let offset = self.write(blocks)?;
        self.leading.push((blocks, offset));
        Ok(())
    }

    fn write(&mut self, blocks: &Blocks) -> io::Result<u64> {
        blocks.write_to(&mut self.out.out)?;
        self.out.offset += blocks.bytes();
        Ok(self.out.offset - blocks.bytes())
    }

    /// Begins a section that every reader must understand.
    pub fn required(&mut self, name: &str) -> &mut Self {
        self.sections.push(Section { name: name.into(), is_required: true, fields: Vec::new() });
        self
    }

    /// Begins a section that a reader may skip, and that its merges will then drop.
    pub fn optional(&mut self, name: &str) -> &mut Self {
        self.sections.push(Section { name: name.into(), is_required: false, fields: Vec::new() });
        self
    }

    pub fn coding(&mut self, coding: u8) {
        self.value(&coding);
    }

    pub fn value(&mut self, value: &impl Serialize) {
        let fields = &mut self.sections.last_mut().expect("a section has begun").fields;
        *fields = postcard::to_extend(value, std::mem::take(fields)).expect("a vector takes any value");
    }

    pub fn table<T: TableItem>(&mut self, table: &Table<T>) -> io::Result<()> {
        let top = table.write_pages(&mut self.out)?;
        self.value(&top);
        Ok(())
    }

    pub fn blocks(&mut self, blocks: &Blocks) -> io::Result<()> {
        let written = self.leading.iter().find(|it| std::ptr::eq(it.0, blocks)).map(|it| Ok(it.1));
        let offset = written.unwrap_or_else(|| self.write(blocks))?;
        self.value(&offset);
        self.table(blocks.ends())
    }

    /// Writes the directory and the footer.
    pub fn finish(self) -> io::Result<()> {
        let directory = postcard::to_stdvec(&self.sections).map_err(io::Error::other)?;
        let (bytes, checksum) = (directory.len() as u64, xxh3_64_with_seed(&directory, FORMAT.into()));
        let end =
            [&directory, &bytes.to_le_bytes()[..], &checksum.to_le_bytes(), &FORMAT.to_le_bytes(), &MAGIC];
        self.out.out.write_all(&end.concat())
    }
}

/// The end of a file, which is alike in all formats.
pub(crate) struct Footer {
    pub format: u32,
    /// Where the directory is. Its checksum has the format as its seed.
    pub directory: std::ops::Range<u64>,
    pub checksum: u64,
}

impl Footer {
    pub fn read(source: &OpenFile, file_bytes: u64) -> Result<Self, Error> {
        let before =
            |end: u64, bytes| end.checked_sub(bytes).ok_or_else(|| source.corrupt("it is cut short"));
        let start = before(file_bytes, FOOTER_BYTES as u64)?;
        let footer = source.read(start, FOOTER_BYTES)?;
        let word = |at: usize| u64::from_le_bytes(footer[at..at + 8].try_into().expect("eight bytes"));
        if !footer.ends_with(&MAGIC) {
            return Err(source.corrupt("it does not end like a segment"));
        }
        Ok(Self { format: word(16) as u32, directory: before(start, word(0))?..start, checksum: word(8) })
    }
}

/// The sections of a file that have not been taken yet.
pub(crate) struct Directory<'a> {
    source: &'a Arc<OpenFile>,
    /// Where the blocks and pages end.
    end: u64,
    sections: Vec<Section>,
}

impl<'a> Directory<'a> {
    pub fn read(source: &'a Arc<OpenFile>, footer: &Footer) -> Result<Self, Error> {
        let (end, bytes) = (footer.directory.start, footer.directory.end - footer.directory.start);
        let directory = source.read(end, bytes.min(DIRECTORY_BYTES_MAX) as usize)?;
        if xxh3_64_with_seed(&directory, FORMAT.into()) != footer.checksum {
            return Err(source.corrupt("its table of contents fails its checksum"));
        }
        let sections = postcard::from_bytes(&directory).map_err(|_| source.misfit())?;
        Ok(Self { source, end, sections })
    }

    /// What `read` makes of the section with this `name`, unless there is none, or it is optional and of a later coding.
    pub fn take<T>(
        &mut self,
        name: &str,
        read: impl FnOnce(&mut SectionReader) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let Some(place) = self.sections.iter().position(|it| it.name == name) else { return Ok(None) };
        let section = self.sections.remove(place);
        let mut reader =
            SectionReader { source: self.source, end: self.end, unread: &section.fields, is_later: false };
        match read(&mut reader) {
            Some(part) if reader.unread.is_empty() => Ok(Some(part)),
            None if reader.is_later => self.skip(section).map(|()| None),
            _ => Err(self.source.misfit()),
        }
    }

    /// Checks that all the sections that were not taken may be skipped.
    pub fn finish(mut self) -> Result<(), Error> {
        std::mem::take(&mut self.sections).into_iter().try_for_each(|section| self.skip(section))
    }

    fn skip(&self, section: Section) -> Result<(), Error> {
        let refusal = || Error::Section { path: self.source.path.clone(), name: section.name };
        if section.is_required { Err(refusal()) } else { Ok(()) }
    }
}

/// The fields of one section.
pub(crate) struct SectionReader<'a> {
    source: &'a Arc<OpenFile>,
    end: u64,
    unread: &'a [u8],
    /// Whether it has met a coding that this release lacks.
    is_later: bool,
}

impl Contents for SectionReader<'_> {
    fn coding(&mut self, newest: u8) -> Option<u8> {
        let coding = self.value()?;
        self.is_later = coding > newest;
        (!self.is_later).then_some(coding)
    }

    fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.unread) = postcard::take_from_bytes(self.unread).ok()?;
        Some(value)
    }

    fn table<T: TableItem>(&mut self, check: PageCheck<T>) -> Option<Table<T>> {
        Table::stored(self.value()?, self.source, check)
    }

    fn blocks(&mut self) -> Option<Blocks> {
        let offset: u64 = self.value()?;
        let mut blocks = Blocks::listed_in(self)?;
        blocks.attach(self.source.clone(), offset);
        (offset.checked_add(blocks.bytes())? <= self.end).then_some(blocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Segment;

    fn opened(write: impl FnOnce(&mut SectionWriter)) -> Result<Segment, Error> {
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        out.required("round").value(&(0_u8, 7_u64, true));
        write(&mut out);
        out.finish().unwrap();
        Segment::from_bytes(&bytes, &std::env::temp_dir())
    }

    #[test]
    fn what_a_later_release_adds_is_skipped_if_optional_and_else_refused_by_name() {
        // A new section, and a new coding of an old one.
        for name in ["filter of triples", "by subject"] {
            let skipped = opened(|out| {
                out.optional(name).coding(200);
                out.table(&Table::from_iter(0..1000)).unwrap();
            });
            assert_eq!(skipped.map(|it| (it.generation, it.retracts)).unwrap(), (7, true));
            let refused = opened(|out| out.required(name).coding(200)).unwrap_err();
            assert!(matches!(&refused, Error::Section { name: named, .. } if named == name), "{refused}");
        }
    }
}
