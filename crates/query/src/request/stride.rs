//! The partitions that one task of a query reads.

use serde::{Deserialize, Serialize};

/// Every `step`-th partition, from the `first`. The strides with one step have each partition once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stride {
    pub first: usize,
    pub step: usize,
}

impl Stride {
    pub fn only(partition: usize) -> Self {
        Self { first: partition, step: tessera_store::PARTITIONS_MAX }
    }

    pub fn has(self, partition: usize) -> bool {
        partition % self.step == self.first
    }

    pub fn among(self, partitions: usize) -> impl Iterator<Item = usize> {
        (self.first..partitions).step_by(self.step)
    }
}
