//! The catalog of release 0.3, cut down to what its commands do. The live catalog at that release (be36735e) has the comments.
//!
//! Types are read by position, as format 13 stored them, and written by name. Fields marked `skip_serializing` are format 13's
//! alone, and those marked `skip_deserializing` are format 14's, which [`convert`](Catalog::convert) fills in.

mod batches;
mod change_log;
mod changes;
mod changesets;
mod checkpoints;
mod command;
mod convert;
mod embedded;
mod files;
mod fork;
mod ids;
mod jobs;
mod lost;
mod nodes;
mod purge;
mod refusal;
mod report;
mod restore;
mod rule_sets;
mod runs;
mod sequences;
mod state;
mod unclaimed;
mod versions;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

pub use self::{
    batches::*, change_log::*, changes::*, changesets::*, checkpoints::*, command::*, convert::*,
    embedded::*, files::*, fork::*, ids::*, jobs::*, lost::*, nodes::*, purge::*, refusal::*, report::*,
    restore::*, rule_sets::*, runs::*, sequences::*, state::*, versions::*,
};
