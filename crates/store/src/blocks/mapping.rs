//! Chooses, for one file, between a copy from its [mapping](Mapped) and a plain read.
//!
//! A copy is several times quicker if the page cache has the block. If not, it waits for one page after another, and so a file is read
//! in the plain way until many reads in a row have not had to wait. A file that is seldom read is never mapped.

use std::{
    fs::File,
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use tessera_disk::Mapped;

/// So many plain reads come before the first copy, and after one that has had to wait.
const FIRST_PLAIN_READS: u32 = 32;
const PLAIN_READS_AFTER_WAIT: u32 = 256;

#[derive(Debug)]
pub(super) struct Mapping {
    mapped: OnceLock<Option<Mapped>>,
    plain_reads_left: AtomicU32,
}

impl Default for Mapping {
    fn default() -> Self {
        Self { mapped: OnceLock::new(), plain_reads_left: FIRST_PLAIN_READS.into() }
    }
}

impl Mapping {
    /// What the next block of the `file` is to be copied from, if anything.
    #[inline]
    pub fn in_use(&self, file: &File) -> Option<&Mapped> {
        (self.plain_reads_left.load(Relaxed) == 0).then_some(())?;
        self.mapped.get_or_init(|| Mapped::new(file, file.metadata().ok()?.len())).as_ref()
    }

    pub fn made(&self) -> Option<&Mapped> {
        self.mapped.get()?.as_ref()
    }

    pub fn note_plain_read(&self) {
        _ = self.plain_reads_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
    }

    pub fn note_wait(&self) {
        self.plain_reads_left.fetch_max(PLAIN_READS_AFTER_WAIT, Relaxed);
    }

    /// A copy has failed its check. The file's pages are let go, since whoever checks the file has them read anew.
    #[cold]
    pub fn give_up(&self) {
        self.plain_reads_left.store(u32::MAX, Relaxed);
        self.made().map(Mapped::turn_to_zeros);
    }
}
