//! Names that the catalog hands out. None is ever used twice.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

id! {
    /// A node. It keeps its id through restarts and changes of disk.
    NodeId(u32)
}
id! {
    /// Something that makes or needs files while it is open: an attempt, or a [`Job`](crate::Job).
    JobId(u64)
}
id! {
    /// One split into partitions, shared by a closure built from nothing and all that extend it.
    LayoutId(u64)
}

/// An immutable file. It names its maker, so an orphan can be recognised without a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The upload, merge or attempt that wrote it.
    pub job: JobId,
    /// Any number that the job uses once.
    pub number: u64,
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.job, self.number)
    }
}

impl FromStr for FileId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (job, number) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { job: JobId(job.parse()?), number: number.parse()? })
    }
}

/// A node during one life of its process. Any restart may have rolled the disk back, so what a node
/// said about its files counts only while the life that said it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: NodeId,
    /// Drawn at random when the process starts.
    pub incarnation: u64,
}
