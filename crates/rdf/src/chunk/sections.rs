//! The sections of a chunk, which follow one another to its end.
//!
//! Each has a byte for its tag, a byte for its coding, the length of its content, the length of what is stored, and that.
//! A reader skips a section that it does not know if the tag's highest bit is set, and refuses the chunk if not. A section
//! that is missing is empty.

use std::{borrow::Cow, cell::RefCell};

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::{Corrupt, check};
use crate::packing::{read_number, write_number};

const OPTIONAL: u8 = 0x80;
const PLAIN: u8 = 0;
/// One frame or several.
const ZSTD: u8 = 1;
/// Less than this is not worth compressing.
const COMPRESSED_BYTES_MIN: usize = 128;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Section<B> {
    coding: u8,
    content_bytes: usize,
    pub stored: B,
}

impl Section<serde_bytes::ByteBuf> {
    pub fn plain(content: Vec<u8>) -> Self {
        Self { coding: PLAIN, content_bytes: content.len(), stored: content.into() }
    }
}

impl<B: AsRef<[u8]>> Section<B> {
    pub fn content(&self) -> Result<Vec<u8>, Corrupt> {
        let mut content = Vec::with_capacity(self.content_bytes);
        match self.coding {
            PLAIN => content.extend_from_slice(self.stored.as_ref()),
            ZSTD => {
                let done = DECOMPRESSOR
                    .with_borrow_mut(|it| it.decompress_to_buffer(self.stored.as_ref(), &mut content));
                check(done.is_ok(), "a section does not unpack")?;
            }
            _ => return Err(Corrupt("a section has a coding that this program does not read")),
        }
        check(content.len() == self.content_bytes, "a section does not match its length")?;
        Ok(content)
    }

    /// The same, without a copy of what is plain.
    pub fn unpacked(&self) -> Result<Cow<'_, [u8]>, Corrupt> {
        match self.stored.as_ref() {
            plain if self.coding == PLAIN && plain.len() == self.content_bytes => Ok(plain.into()),
            _ => self.content().map(Cow::from),
        }
    }

    pub fn owned(&self) -> Section<serde_bytes::ByteBuf> {
        Section {
            coding: self.coding,
            content_bytes: self.content_bytes,
            stored: self.stored.as_ref().to_vec().into(),
        }
    }
}

/// Appends a section. If it is worth a try to `compress` it, each of its `parts` is compressed by itself,
/// to get a code that suits it.
pub(super) fn write(tag: u8, parts: &[impl AsRef<[u8]>], compress: bool, chunk: &mut Vec<u8>) {
    let parts = parts.iter().map(AsRef::as_ref).filter(|part| !part.is_empty());
    let content_bytes: usize = parts.clone().map(<[u8]>::len).sum();
    let coding = if compress && content_bytes >= COMPRESSED_BYTES_MIN { ZSTD } else { PLAIN };
    let stored = Vec::from_iter(parts.map(|part| {
        match coding {
            PLAIN => Cow::from(part),
            _ => COMPRESSOR
                .with_borrow_mut(|it| it.compress(part))
                .expect("compressing into memory cannot fail")
                .into(),
        }
    }));
    if content_bytes > 0 {
        chunk.extend([tag, coding]);
        write_number(content_bytes, chunk);
        write_number(stored.iter().map(|part| part.len()).sum(), chunk);
        stored.iter().for_each(|part| chunk.extend_from_slice(part));
    }
}

/// The sections whose tags are less than `N`, unless their content is more than `bytes_max`.
pub(super) fn read<const N: usize>(
    mut bytes: &[u8],
    bytes_max: usize,
) -> Result<[Section<&[u8]>; N], Corrupt> {
    let mut sections = [Section::default(); N];
    while let Some(&tag) = bytes.split_off_first() {
        let section = take(&mut bytes).ok_or(Corrupt("it is cut short"))?;
        match sections.get_mut(usize::from(tag)) {
            Some(known) => *known = section,
            None => check(tag & OPTIONAL != 0, "it has a section that this program does not read")?,
        }
    }
    let content_bytes: u64 = sections.iter().map(|section| section.content_bytes as u64).sum();
    check(content_bytes <= bytes_max as u64, "it is too large")?;
    Ok(sections)
}

fn take<'a>(bytes: &mut &'a [u8]) -> Option<Section<&'a [u8]>> {
    let (coding, content_bytes) = (*bytes.split_off_first()?, read_number(bytes)? as usize);
    let stored_bytes = read_number(bytes)? as usize;
    Some(Section { coding, content_bytes, stored: bytes.split_off(..stored_bytes)? })
}
