//! How the commands that run the engine in this process divide the machine.

use std::num::NonZeroUsize;

use anyhow::anyhow;
use tessera_engine::{Error, Tuning};
use tessera_rdf::Source;
use tessera_store::PARTITIONS_MAX;

use crate::host;
use crate::units::parse_size;

/// Small partitions are numbered and sorted within a core's cache, but each costs every round a segment. So the number
/// follows the size of the input, within this range.
const PARTITIONS: [u64; 2] = [16, 64];
const INPUT_BYTES_PER_PARTITION: u64 = 4 << 20;
/// Each worker has one partition's candidates in memory at a time, whatever the budget.
const PARTITIONS_WITHIN_BUDGET: usize = 512;
/// What a worker needs for parsing and for its buffers.
const WORKER_BYTES_MIN: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Machine {
    /// Threads [default: one for each core, as far as the memory goes]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    /// Keep within about this much memory, such as 4GiB, by using files in TMPDIR
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,
}

impl Machine {
    /// Readies the process for the engine, and says how many workers that is to have.
    pub fn prepare(&self) -> anyhow::Result<usize> {
        host::fit_allocator(self.memory)?;
        // Each part of a segment that does not fit the memory is an open file.
        rlimit::increase_nofile_limit(u64::MAX)?;
        let cores = host::cores();
        let affordable = self.memory.map_or(cores, |bytes| (bytes / WORKER_BYTES_MIN).max(1) as usize);
        Ok(host::workers(self.workers, cores.min(affordable)))
    }

    /// How many partitions suit an input of so many `bytes`, if those are known.
    pub fn partitions(&self, bytes: Option<u64>, workers: usize) -> usize {
        let for_input = bytes.unwrap_or(u64::MAX) / INPUT_BYTES_PER_PARTITION;
        let for_input = for_input.clamp(PARTITIONS[0], PARTITIONS[1]).next_power_of_two() as usize;
        let partitions = if self.memory.is_some() { PARTITIONS_WITHIN_BUDGET } else { for_input };
        partitions.next_multiple_of(workers).min(PARTITIONS_MAX)
    }

    /// `source`, read in pieces that suit the memory.
    pub fn fit(&self, source: Source, workers: usize) -> Source {
        let piece_bytes =
            self.memory.map(|bytes| (bytes / workers as u64 / 16).clamp(1 << 20, 32 << 20) as usize);
        piece_bytes.into_iter().fold(source, Source::with_piece_bytes)
    }

    pub fn tuning(&self) -> Tuning {
        Tuning { memory_bytes: self.memory, compress_terms: false, ..Tuning::default() }
    }
}

/// An error of the engine, in which bad input still shows as such.
pub fn engine_error(error: Error) -> anyhow::Error {
    match error {
        Error::Host(error) => {
            error.downcast::<tessera_rdf::Error>().map_or_else(|other| anyhow!(other), |bad| (*bad).into())
        }
        other => other.into(),
    }
}
