//! Every node, voter or not, appends to a file of its own what the catalog has committed and could not recompute:
//! the records of batches and versions, the rules, their changes, the standing settings and the purges. That is all that a backup knows, apart from the triples.
//! Once records have been sealed, the file only names their [volumes](volume).
//!
//! - A client is told of a change only once several machines have it in that file, so `tessera salvage` needs no catalog.
//! - Recovery does not go on from a log that ends before what some node's file has seen committed.
//! - After each restart and each recovery a node compares its file with the catalog, and reports what that lacks.
//!   Until then it answers no read and collects no file. It also reports to any group of its cluster that it meets and cannot join.
//! - The node may be the only one that knows, so it keeps the file twice. If neither is known to be whole, it also
//!   reports the chunks on its disk of which neither they nor the catalog know.

mod confirm;
mod end;
mod file;
mod keep;
mod progress;
mod report;
mod sealed;
pub mod volume;

pub(crate) use self::confirm::Confirm;
pub(crate) use self::file::HistoryFile;
pub use self::file::{Item, Record, lacks_records, last_draft_ids, read, volumes_of};
pub(crate) use self::progress::{Confirmed, Progress};
pub(crate) use self::report::{Forked, SendCatalog};
pub use self::sealed::{open_batches, records_in};

/// The name of the history file's copy, in the catalog's directory.
pub const COPY: &str = "history.copy";
