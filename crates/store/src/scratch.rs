//! Puts the parts of one segment in one scratch file, so that this file can become the segment's own, and they are written once.
//!
//! A scratch file has no name, and so goes when the process ends. Lists of blocks lie in it one after another. Only one at a time
//! may [hold its end](OpenFile::take_end), and whoever takes the end last keeps it and [completes the file](crate::Segment::beginning).

use std::{cell::RefCell, path::Path, sync::Arc};

use crate::{Blocks, Error, SortedRun, blocks::OpenFile};

thread_local! {
    static SHARED: RefCell<Option<SharedScratch>> = const { RefCell::new(None) };
}

/// A scratch file for the parts of one segment. The default is a new one, which is made when it is first needed.
#[derive(Clone, Debug, Default)]
pub struct SharedScratch(Option<Arc<OpenFile>>);

impl SharedScratch {
    /// The file that these `entries` of a segment are in already, if any.
    pub fn of(entries: &SortedRun) -> Self {
        Self(entries.blocks.file().map(|it| it.0.clone()))
    }

    /// Whatever blocks `work` writes or spills on this thread go to this file. A list that begins before the last one is
    /// [complete](Blocks::shrink_to_fit) gets a file of its own, from which it will have to be copied.
    pub fn fill<T>(self, work: impl FnOnce() -> T) -> T {
        struct End;
        impl Drop for End {
            fn drop(&mut self) {
                SHARED.set(None);
            }
        }
        // The outermost caller knows best which segment the parts are for.
        if SHARED.with_borrow(Option::is_some) {
            return work();
        }
        SHARED.set(Some(self));
        let _end = End;
        work()
    }
}

/// A file in `directory` for a new list of blocks, and the offset of its end, which the caller now holds.
pub(crate) fn place_in(directory: &Path) -> Result<(Arc<OpenFile>, u64), Error> {
    SHARED.with_borrow_mut(|shared| {
        if let Some(SharedScratch(Some(file))) = shared
            && let Some(end) = file.take_end()
        {
            return Ok((file.clone(), end));
        }
        let file = OpenFile::nameless(directory)?;
        if let Some(SharedScratch(first @ None)) = shared {
            *first = Some(file.clone());
        }
        Ok((file, 0))
    })
}

/// Those of the `parts` that lie one after another at the start of a file, in that order. Of several such files it is the one with most.
pub(crate) fn leading<'b>(parts: &[&'b Blocks]) -> Vec<&'b Blocks> {
    let next = |part: &&Blocks| {
        let (file, offset) = part.file()?;
        let follows = |it: (&Arc<OpenFile>, u64)| Arc::ptr_eq(it.0, file) && it.1 == offset + part.bytes();
        parts.iter().copied().find(|other| other.file().is_some_and(follows))
    };
    let firsts = parts.iter().filter(|part| part.file().is_some_and(|(_, offset)| offset == 0));
    let rows = firsts.map(|&first| Vec::from_iter(std::iter::successors(Some(first), next)));
    rows.max_by_key(|row| row.iter().map(|part| part.bytes()).sum::<u64>()).unwrap_or_default()
}
