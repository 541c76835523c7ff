//! The numbers that say what a release stores and sends. They are raised here and nowhere else, each at most once between two releases:
//! with the first change to what it stands for.
//!
//! | release | [`DATA_FORMAT`] | [`BACKUP_FORMAT`] | [`PAGED_BACKUP_FORMATS`] | [`EDITION`] |
//! |---|---|---|---|---|
//! | 0.1 | 7 | 1 | | |
//! | 0.2, 0.3 | 13 | 2 | | |
//! | 0.4 | 14 | 2 | 3 | |
//! | 0.5 | 15 | 4 | 5 | 3 |
//! | 0.6 | 16 | 6 | 7 | 4 |
//! | 0.7 | 17 | 8 | 9 | 4 |
//!
//! A chunk and a segment each begin with the number of their own encoding. Whoever raises one of those raises the data format too.

use std::ops::RangeInclusive;

/// Names the catalog's state machine in its log. It changes with what any command does, since no release replays another's commands.
pub const STATE_MACHINE: &str = "0.7";

/// That of a data directory. It changes with the encoding of anything in there, so that earlier releases refuse the directory.
pub const DATA_FORMAT: u32 = 17;
/// The data formats that open in place. The others come over by their backups.
pub const DATA_FORMATS_OPENED: RangeInclusive<u32> = 13..=DATA_FORMAT;
/// That of release 0.1.
pub const FIRST_DATA_FORMAT: u32 = 7;

/// That of a backup whose manifest has all its records. A release ignores fields that it does not know, so a new field needs new numbers.
pub const BACKUP_FORMAT: u32 = 8;
/// That of a backup whose records lie in pages. It is the highest that this release reads.
pub const PAGED_BACKUP_FORMAT: u32 = 9;
/// Those of such backups in all releases.
pub const PAGED_BACKUP_FORMATS: [u32; 4] = [3, 5, 7, PAGED_BACKUP_FORMAT];

/// That of the messages between nodes. Nodes that differ in it do not talk to each other.
pub const WIRE_FORMAT: u8 = 15;

/// Goes up with each release under which the same batches and rules may give another closure, or that mends a built-in set.
pub const EDITION: u8 = 4;
