//! Files that lie elsewhere. Only the command reaches for them, and never a node.

mod bucket;
mod mirror;
mod upload;
mod web;

use std::path::Path;

pub use self::bucket::Objects;
pub use self::mirror::Mirror;
pub use self::upload::Upload;
pub use self::web::{Fetched, fetch};

/// What follows `s3://`, if `path` begins so.
pub fn in_bucket(path: &Path) -> Option<&str> {
    path.to_str()?.strip_prefix("s3://")
}

/// All of `path`, if it begins with `http://` or `https://`.
pub fn on_the_web(path: &Path) -> Option<&str> {
    let is_web = |scheme: &str| ["http", "https"].iter().any(|it| it.eq_ignore_ascii_case(scheme));
    path.to_str().filter(|it| it.split_once("://").is_some_and(|it| is_web(it.0)))
}
