//! Notices that a file has been changed, or another put in its place, while the command works on it.
//!
//! A file is read for its imports, for its id and for each try at sending it. Those must all be readings of the same bytes.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Which file a path led to, and when that was last written. A pipe has none: it is read only once.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Stamp(Option<([u64; 3], [i64; 4])>);

impl Stamp {
    pub fn of(path: &Path) -> Self {
        path.metadata().ok().filter(|_| path != Path::new("-")).map(Self::from).unwrap_or_default()
    }

    /// To be called once all of `file` has been read.
    pub fn check(self, file: &File) -> io::Result<()> {
        self.compare(file.metadata()?.into())
    }

    /// The same, for a reader that opens the file by itself.
    pub fn check_path(self, path: &Path) -> io::Result<()> {
        self.compare(Self::of(path))
    }

    fn compare(self, now: Self) -> io::Result<()> {
        let changed = || io::Error::other("it has changed while it was being read. Run the command again");
        if self == now { Ok(()) } else { Err(changed()) }
    }
}

impl From<Metadata> for Stamp {
    fn from(it: Metadata) -> Self {
        let times = [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
        Self(it.is_file().then_some(([it.dev(), it.ino(), it.len()], times)))
    }
}
