//! Carries records from the tasks of one stage to those of the next, through memory or the disk.
//!
//! A task puts its records in numbered *buckets*. Whenever it has enough, it writes them out in the order of their
//! buckets, as a *sorted run*. The node that took the query sees only the indexes of these runs. It gives each later task
//! a range of buckets, which that task fetches from where they lie.
//!
//! Each run has an index entry for each bucket. So many runs are *regrouped* into runs of a few buckets each, which have far fewer entries.

use std::collections::VecDeque;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

use super::row::Value;
use crate::error::Result;
use crate::request::stride::Stride;
use crate::{Cluster, Error, SpillExtent};

/// A task must be able to hold the state of one bucket.
pub(super) const BUCKETS: u32 = 1024;
const TABLE_BYTES_PER_RECORD: usize = 256;
const FETCH_BYTES: usize = 2 << 20;
const BATCH_RECORDS: usize = 1 << 13;

/// The bucket of the records that have these values, on every node.
pub(super) fn bucket_of<'v>(values: impl IntoIterator<Item = &'v Value>) -> u32 {
    let add = |hash: u64, value: &Value| {
        let bits = match value {
            Value::Unbound => 0,
            Value::Key(key) => key.bits(),
            Value::Term(term) => xxh3_64(&term.text),
        };
        xxh3_64(&(hash.rotate_left(21) ^ bits).to_le_bytes())
    };
    values.into_iter().fold(0, add) as u32 % BUCKETS
}

/// Some records, in order of their buckets.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ShuffleRun {
    contents: RunData,
    /// One for each bucket that is not empty.
    blocks: VecDeque<BucketBlock>,
}

#[derive(Clone, Serialize, Deserialize)]
enum RunData {
    Here(ByteBuf),
    Spilled(SpillExtent),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct BucketBlock {
    pub bucket: u32,
    pub records: u32,
    bytes: u32,
    checksum: u32,
}

impl BucketBlock {
    fn table_bytes(&self) -> usize {
        self.records as usize * TABLE_BYTES_PER_RECORD + 4 * self.bytes as usize
    }
}

impl ShuffleRun {
    pub fn blocks(&self) -> &VecDeque<BucketBlock> {
        &self.blocks
    }

    pub fn bytes(&self) -> usize {
        bytes_of(&self.blocks)
    }

    /// About what its records would take of the memory in a hash table.
    pub fn table_bytes(&self) -> usize {
        self.blocks.iter().map(BucketBlock::table_bytes).sum()
    }

    /// What it takes of the memory.
    pub fn own_bytes(&self) -> usize {
        let contents = if let RunData::Here(bytes) = &self.contents { bytes.len() } else { 0 };
        size_of::<Self>() + self.blocks.len() * size_of::<BucketBlock>() + contents
    }

    /// Takes off the records whose buckets come before `end`, if there are any.
    pub fn take_before(&mut self, end: u32) -> Option<Self> {
        let count = self.blocks.partition_point(|block| block.bucket < end);
        let blocks = VecDeque::from_iter(self.blocks.drain(..count));
        let length = bytes_of(&blocks);
        let contents = match &mut self.contents {
            RunData::Here(bytes) => RunData::Here(Vec::from_iter(bytes.drain(..length)).into()),
            RunData::Spilled(rest) => {
                let start = rest.bytes.start;
                rest.bytes.start += length as u64;
                RunData::Spilled(SpillExtent { bytes: start..rest.bytes.start, ..*rest })
            }
        };
        (count > 0).then_some(Self { contents, blocks })
    }
}

fn bytes_of(blocks: &VecDeque<BucketBlock>) -> usize {
    blocks.iter().map(|block| block.bytes as usize).sum()
}

/// Makes the runs of one task.
pub(super) struct ShuffleWriter<'a> {
    cluster: &'a dyn Cluster,
    /// How much more may be kept in memory.
    room_bytes: usize,
    /// The records of each, and their number.
    buckets: Vec<(Vec<u8>, u32)>,
    /// The size of all those records.
    pub bytes: usize,
    runs: Vec<ShuffleRun>,
    /// So many of them have been regrouped.
    regrouped: usize,
}

impl<'a> ShuffleWriter<'a> {
    pub fn new(cluster: &'a dyn Cluster, room_bytes: usize) -> Self {
        Self { cluster, room_bytes, buckets: Vec::new(), bytes: 0, runs: Vec::new(), regrouped: 0 }
    }

    pub fn push(&mut self, bucket: u32, record: &impl Serialize) {
        if self.buckets.len() <= bucket as usize {
            self.buckets.resize_with(bucket as usize + 1, Default::default);
        }
        let (bytes, records) = &mut self.buckets[bucket as usize];
        let length_before = bytes.len();
        *bytes = postcard::to_extend(record, std::mem::take(bytes)).expect("a record is plain data");
        *records += 1;
        self.bytes += bytes.len() - length_before;
    }

    pub fn end_run(&mut self) -> Result<()> {
        let (mut all, mut blocks) =
            (ByteBuf::with_capacity(std::mem::take(&mut self.bytes)), VecDeque::new());
        for (bucket, (bytes, records)) in
            (0..).zip(std::mem::take(&mut self.buckets)).filter(|(_, it)| it.1 > 0)
        {
            blocks.push_back(BucketBlock {
                bucket,
                records,
                bytes: bytes.len() as u32,
                checksum: xxh3_64(&bytes) as u32,
            });
            all.extend_from_slice(&bytes);
        }
        let contents = match self.room_bytes.checked_sub(all.len()) {
            _ if blocks.is_empty() => return Ok(()),
            Some(room_bytes) => {
                self.room_bytes = room_bytes;
                RunData::Here(all)
            }
            None => RunData::Spilled(self.cluster.spill(all)?),
        };
        self.runs.push(ShuffleRun { contents, blocks });
        Ok(())
    }

    /// Regroups the runs that have not been, if their indexes take more than `index_bytes_max` and would shrink.
    pub fn limit_index(&mut self, index_bytes_max: usize) -> Result<()> {
        let new = &self.runs[self.regrouped..];
        if new.iter().map(|run| run.blocks.len() - 1).sum::<usize>() * size_of::<BucketBlock>()
            > index_bytes_max
        {
            self.end_run()?;
            let new = self.runs.split_off(self.regrouped);
            self.regroup(new)?;
        }
        Ok(())
    }

    /// Writes the records of `runs` again, bucket by bucket. Those of one bucket keep their order.
    pub fn regroup(&mut self, mut runs: Vec<ShuffleRun>) -> Result<()> {
        let run_bytes = (self.cluster.thresholds().state_bytes / 4).max(1);
        for end in ends_by(runs.iter(), |block| block.bytes as usize, run_bytes / 2) {
            let parts = Vec::from_iter(runs.iter_mut().filter_map(|run| run.take_before(end)));
            for parts in portions(&parts, run_bytes) {
                self.buckets.resize_with(end as usize, Default::default);
                for (part, contents) in parts.iter().zip(fetch(self.cluster, parts)?) {
                    let mut rest = &contents[..];
                    for block in &part.blocks {
                        let (bytes, records) = &mut self.buckets[block.bucket as usize];
                        bytes
                            .extend(rest.split_off(..block.bytes as usize).expect("it has passed its check"));
                        *records += block.records;
                    }
                    self.bytes += contents.len();
                }
                self.end_run()?;
            }
        }
        self.regrouped = self.runs.len();
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<ShuffleRun>> {
        self.end_run()?;
        Ok(self.runs)
    }
}

/// The bytes of each of `runs`, checked.
pub(super) fn fetch(cluster: &dyn Cluster, runs: &[ShuffleRun]) -> Result<Vec<ByteBuf>> {
    let spilled = |run: &ShuffleRun| {
        if let RunData::Spilled(extent) = &run.contents { Some(extent.clone()) } else { None }
    };
    let extents = Vec::from_iter(runs.iter().filter_map(spilled));
    let mut fetched = if extents.is_empty() { Vec::new() } else { cluster.fetch(extents)? }.into_iter();
    let contents = |run: &ShuffleRun| {
        let bytes = match &run.contents {
            RunData::Here(bytes) => bytes.clone(),
            RunData::Spilled(_) => fetched.next().unwrap_or_default(),
        };
        let mut rest = &bytes[..];
        let mut is_intact = |block: &BucketBlock| {
            rest.split_off(..block.bytes as usize).is_some_and(|own| xxh3_64(own) as u32 == block.checksum)
        };
        match run.blocks.iter().all(&mut is_intact) && rest.is_empty() {
            true => Ok(bytes),
            false => {
                Err(Error::Unavailable("rows that the query had spilled were damaged on a disk".to_owned()))
            }
        }
    };
    runs.iter().map(contents).collect()
}

/// Takes the first record off `bytes`.
pub(super) fn decode<T: DeserializeOwned>(bytes: &mut &[u8]) -> T {
    let record;
    (record, *bytes) = postcard::take_from_bytes(bytes).expect("a record that has passed its check");
    record
}

/// Cuts `runs` into lists that each have just `bytes_min`, or all that is left.
fn portions(mut runs: &[ShuffleRun], bytes_min: usize) -> impl Iterator<Item = &[ShuffleRun]> {
    std::iter::from_fn(move || {
        let before = runs.iter().scan(0, |bytes, run| Some(std::mem::replace(bytes, *bytes + run.bytes())));
        runs.split_off(..before.take_while(|&bytes| bytes < bytes_min).count()).filter(|it| !it.is_empty())
    })
}

/// Hands `take` the records of `runs` in order, in batches.
pub(super) fn read<T: DeserializeOwned>(
    cluster: &dyn Cluster,
    runs: &[ShuffleRun],
    mut take: impl FnMut(Vec<T>) -> Result<()>,
) -> Result<()> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for some in portions(runs, FETCH_BYTES) {
        for contents in fetch(cluster, some)? {
            let mut rest = &contents[..];
            while !rest.is_empty() {
                let length_before = rest.len();
                batch.push(decode(&mut rest));
                batch_bytes += length_before - rest.len();
                if batch.len() == BATCH_RECORDS || batch_bytes > FETCH_BYTES / 16 {
                    batch_bytes = 0;
                    take(std::mem::take(&mut batch))?;
                }
            }
        }
    }
    take(batch)
}

/// The ends of consecutive ranges of buckets, each with `runs` for a table of `bytes_min`, or all that is left. There is at least one.
pub(super) fn range_ends<'r>(runs: impl Iterator<Item = &'r ShuffleRun>, bytes_min: usize) -> Vec<u32> {
    ends_by(runs, BucketBlock::table_bytes, bytes_min)
}

fn ends_by<'r>(
    runs: impl Iterator<Item = &'r ShuffleRun>,
    size: fn(&BucketBlock) -> usize,
    bytes_min: usize,
) -> Vec<u32> {
    let mut sizes = vec![0; BUCKETS as usize];
    runs.flat_map(ShuffleRun::blocks).for_each(|block| sizes[block.bucket as usize] += size(block));
    let (mut ends, mut bytes) = (Vec::new(), 0);
    for (bucket, size) in (0..).zip(sizes) {
        if size > 0 && bytes >= bytes_min.max(1) {
            ends.push(bucket);
            bytes = 0;
        }
        bytes += size;
    }
    ends.push(BUCKETS);
    ends
}

/// The rows that one task is for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TaskShare {
    /// Those that its [`Step::Scan`](super::plan::Step::Scan) reads.
    pub partition: Option<Stride>,
    /// Its part of each [`Shuffled`](super::plan::Shuffled) in the plan.
    pub inputs: Vec<Vec<ShuffleRun>>,
}
