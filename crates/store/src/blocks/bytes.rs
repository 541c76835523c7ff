//! The bytes of one block, left where they were read to.

use std::{
    borrow::Cow,
    ops::{Deref, Range},
    sync::Arc,
};

/// A block that has passed its check, or has never left memory.
#[derive(Debug)]
pub(crate) enum BlockBytes<'a> {
    Borrowed(&'a [u8]),
    /// Part of a reader's buffer, or of the cache. A reader uses its buffer again if no block is left in it.
    Shared(Arc<Vec<u8>>, Range<usize>),
}

impl Default for BlockBytes<'_> {
    fn default() -> Self {
        Self::Borrowed(&[])
    }
}

impl<'a> From<BlockBytes<'a>> for Cow<'a, [u8]> {
    fn from(block: BlockBytes<'a>) -> Self {
        match block {
            BlockBytes::Borrowed(bytes) => Self::Borrowed(bytes),
            BlockBytes::Shared(all, part) if part.len() == all.len() => {
                Self::Owned(Arc::unwrap_or_clone(all))
            }
            shared => Self::Owned(shared.to_vec()),
        }
    }
}

impl Deref for BlockBytes<'_> {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Shared(all, part) => &all[part.clone()],
        }
    }
}
