//! Between the segments of the engine and the files of the node.

use tessera_catalog::{FileId, Label};
use tessera_node::files::{FileError, FileStore};
use tessera_store::Segment;

/// Writes a segment where [`FileStore::adopt`] will find it.
pub(crate) fn stage(store: &FileStore, id: FileId, segment: &Segment) -> Result<Label, FileError> {
    store.stage_segment(id, segment)
}

/// A segment that turned out to be corrupt or unreadable is set aside, so that a good copy is fetched.
pub(crate) fn file_error(store: &FileStore, error: &tessera_store::Error) -> FileError {
    if let tessera_store::Error::Corrupt { path, .. } = error
        && let Some(id) = path.file_name().and_then(|name| name.to_str()?.parse().ok())
    {
        return store.discard_corrupt(id);
    }
    store.judge_segment(error)
}
