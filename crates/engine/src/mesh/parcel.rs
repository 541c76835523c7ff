//! What workers send each other. A parcel is moved as it is within a process, and packed to leave it.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Run};

use crate::sort::consolidate;

/// Less than this is not worth compressing.
const COMPRESSED_BYTES_MIN: usize = 512;

thread_local! {
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(-1).expect("a valid level"));
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// What a parcel is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// Terms that need ids.
    Terms,
    /// Those ids.
    Ids,
    /// Triples that wait for them.
    Chunks,
    /// Additions to graphs and deletions from them, for the partition that keeps the triple's graphs.
    Changes,
    /// The representatives of the terms in those.
    Aliases,
    /// Graphs that are cleared, and when.
    Clearings,
    /// Triples that may be new, for the partition that decides.
    Candidates,
    /// The same, waiting with their sender.
    Withheld,
    /// Amendments to the by-subject order, from a hub subject's objects.
    Subjects,
    /// Sets of objects that every worker is to know.
    Sets,
    /// New entries for the by-object order.
    Objects,
    /// Objects that have become hubs.
    HubObjects,
    /// Subjects that have become hubs.
    HubSubjects,
    /// Entries that every worker mirrors.
    Mirror,
    /// Partial matches of a rule, for where its next atom lies.
    Rows,
    /// Pairs of terms, while cliques are worked out.
    Links,
    /// The ranks of their members, and who replaces whom.
    Ballots,
    /// Terms that are used as predicates.
    Predicates,
    /// Stored triples whose object has lost its place as representative.
    Retired,
    /// The same with the new object.
    Moved,
    /// Which plans derived a sample of the candidates; to everyone, how sparse that sample is.
    Notes,
}

/// Whom a parcel is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Address {
    Partition(usize),
    Everyone,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub channel: Channel,
    pub address: Address,
    /// Means what the channel says.
    pub tag: u64,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A set: packing reorders it and folds repeats.
    Entries(Vec<Entry>),
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    Packed(Packing, #[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Packing {
    Run,
    Plain,
    Compressed { unpacked_bytes: usize },
}

impl Body {
    pub fn from_words(words: impl IntoIterator<Item = u64>) -> Self {
        Self::Bytes(words.into_iter().map(u64::to_le_bytes).collect::<Vec<_>>().into_flattened())
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Entries(entries) => size_of_val(entries.as_slice()),
            Self::Bytes(bytes) | Self::Packed(_, bytes) => bytes.len(),
        }
    }

    /// Makes the body small, for a wire or a file.
    pub fn pack(&mut self) -> (Packing, &[u8]) {
        match self {
            Self::Entries(entries) => {
                consolidate(entries);
                *self = Self::Packed(Packing::Run, Run::of_sorted(entries).to_bytes());
            }
            Self::Bytes(bytes) if bytes.len() < COMPRESSED_BYTES_MIN => {
                *self = Self::Packed(Packing::Plain, std::mem::take(bytes));
            }
            Self::Bytes(bytes) => {
                let packed =
                    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("room to compress");
                *self = Self::Packed(Packing::Compressed { unpacked_bytes: bytes.len() }, packed);
            }
            Self::Packed(..) => {}
        }
        let Self::Packed(packing, bytes) = self else { unreachable!("just packed") };
        (*packing, bytes)
    }

    pub fn append_entries_to(self, all: &mut Vec<Entry>) {
        match self {
            Self::Entries(entries) if all.capacity() == 0 => *all = entries,
            Self::Entries(entries) => all.extend(entries),
            Self::Packed(Packing::Run, bytes) => {
                Run::from_bytes(&bytes).expect("a run as it was packed").unpack_into(all);
            }
            _ => unreachable!("a channel carries one sort of body"),
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        match self {
            Self::Bytes(bytes) | Self::Packed(Packing::Plain, bytes) => bytes,
            Self::Packed(Packing::Compressed { unpacked_bytes }, packed) => {
                let mut bytes = Vec::new();
                bytes.try_reserve_exact(unpacked_bytes).expect("a size as it was packed");
                let unpacked =
                    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(&packed, &mut bytes));
                assert_eq!(unpacked.ok(), Some(unpacked_bytes), "bytes as they were packed");
                bytes
            }
            _ => unreachable!("a channel carries one sort of body"),
        }
    }

    pub fn into_words(self) -> Vec<u64> {
        self.into_bytes().as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect()
    }
}
