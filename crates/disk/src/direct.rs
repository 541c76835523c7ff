//! Reads and writes around the page cache, so that bytes which are wanted only once displace nothing.
//!
//! Whatever goes wrong in such a call, as on a disk that wants larger blocks, the plain one has the last word.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{fcntl_getfl, fcntl_setfl};

use crate::{CALL_BYTES_MAX, forget_cached, read_into, watched, write};

/// The address, the offset and the length of a call around the page cache are multiples of this.
const DIRECT_BYTES: usize = 4096;

/// Makes a `call` around the page cache, and says whether that has worked. Nobody else may be using the `file`.
fn directly(file: &File, call: impl FnOnce() -> bool) -> io::Result<bool> {
    let cached = fcntl_getfl(file)?;
    #[cfg(target_os = "linux")]
    let is_direct = fcntl_setfl(file, cached | rustix::fs::OFlags::DIRECT).is_ok();
    #[cfg(not(target_os = "linux"))]
    let is_direct = false;
    let has_worked = is_direct && call();
    fcntl_setfl(file, cached)?;
    Ok(has_worked)
}

/// Hands `take` the first `bytes` of a file, a piece at a time, as they are on the disk. What the page cache holds stays there,
/// and nothing is added to it, unless the file system cannot read around the cache.
pub fn read_around_cache(file: File, bytes: u64, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut memory =
        vec![0; CALL_BYTES_MAX.min(bytes as usize).next_multiple_of(DIRECT_BYTES) + DIRECT_BYTES];
    let (start, mut is_direct) = (memory.as_ptr().align_offset(DIRECT_BYTES), true);
    for offset in (0..bytes).step_by(CALL_BYTES_MAX) {
        let wanted = CALL_BYTES_MAX.min((bytes - offset) as usize);
        let buffer = &mut memory[start..][..wanted.next_multiple_of(DIRECT_BYTES)];
        let read = || watched(|| file.read_at(buffer, offset)).is_ok_and(|read| read >= wanted);
        if is_direct && !directly(&file, read)? {
            is_direct = false;
            forget_cached(&file);
        }
        if !is_direct {
            read_into(&file, offset, &mut buffer[..wanted])?;
        }
        take(&buffer[..wanted]);
    }
    Ok(())
}

/// Writes all of `bytes` from `offset` on. Only the pages that they fill in part go through the page cache.
pub fn write_around_cache(file: &File, mut offset: u64, bytes: &[u8]) -> io::Result<()> {
    let head_bytes = (offset.next_multiple_of(DIRECT_BYTES as u64) - offset) as usize;
    let (head, rest) = bytes.split_at(head_bytes.min(bytes.len()));
    let (pages, tail) = rest.split_at(rest.len() - rest.len() % DIRECT_BYTES);
    write(file, offset, head)?;
    offset += head.len() as u64;

    let mut memory = Vec::<u8>::with_capacity(CALL_BYTES_MAX.min(pages.len()) + DIRECT_BYTES);
    let start = memory.as_ptr().align_offset(DIRECT_BYTES);
    for piece in pages.chunks(CALL_BYTES_MAX) {
        memory.resize(start, 0);
        memory.extend_from_slice(piece);
        if !directly(file, || write(file, offset, &memory[start..]).is_ok())? {
            write(file, offset, piece)?;
        }
        offset += piece.len() as u64;
    }
    write(file, offset, tail)
}

#[test]
fn writes_around_the_cache_may_begin_and_end_anywhere() {
    let content = Vec::from_iter((0..2 * CALL_BYTES_MAX + 5_000).map(|at| (at % 251) as u8));
    for bytes in [3_000, 16 * DIRECT_BYTES, 100_001, CALL_BYTES_MAX + DIRECT_BYTES + 1, content.len()] {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (part, offset) in content.chunks(bytes).zip((0..).step_by(bytes)) {
            write_around_cache(file.as_file(), offset, part).unwrap();
        }
        assert!(std::fs::read(&file).unwrap() == content, "parts of {bytes} bytes");
    }
}

#[test]
fn a_read_around_the_cache_gives_just_the_bytes_that_are_asked_for() {
    let content = Vec::from_iter((0..2 * CALL_BYTES_MAX + 5_000).map(|at| (at % 251) as u8));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &content).unwrap();
    let read = |bytes: usize| {
        let mut found = Vec::<u8>::new();
        read_around_cache(crate::open(file.path())?, bytes as u64, |piece| found.extend(piece))
            .map(|()| found)
    };
    for bytes in [0, 1, DIRECT_BYTES, CALL_BYTES_MAX, CALL_BYTES_MAX + 1, content.len() - 16, content.len()] {
        assert!(read(bytes).unwrap() == content[..bytes], "{bytes} bytes");
    }
    assert_eq!(read(content.len() + 1).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}
