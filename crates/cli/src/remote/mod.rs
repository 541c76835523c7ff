//! Files that lie elsewhere. Only the command reaches for them, and never a node.

mod upload;

use std::path::Path;

pub use self::upload::Upload;

/// What follows `s3://`, if `path` begins so.
pub fn in_bucket(path: &Path) -> Option<&str> {
    path.to_str()?.strip_prefix("s3://")
}
