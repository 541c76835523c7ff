//! Finds literals by their values. Any partition may have some, since a term lies where its text hashes to.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};
use tessera_expression::ValueRange;
use tessera_store::{Entry, Id, Partition};

use crate::{Closure, Reply, Request, error::Result, shards::expect_reply};

const PAGE_LITERALS_MIN: usize = 16;
const WAVE_LITERALS_MAX: usize = 1 << 18;

/// Asks one partition for a page of its literals within some ranges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiteralsRequest {
    ranges: Arc<[ValueRange]>,
    from: Position,
    found_max: usize,
}

/// One of the ranges, and the place in the index from which it is read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Position {
    range: usize,
    entry: Entry,
}

/// Literals, each after the position of its range, and where to go on if there may be more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiteralsPage {
    pub(crate) found: Vec<(usize, Id)>,
    next: Option<Position>,
}

impl LiteralsRequest {
    pub(crate) fn answer(&self, partition: &Partition) -> LiteralsPage {
        let (mut index, mut found, mut entries) = (partition.term_index(), Vec::new(), Vec::new());
        let mut from = self.from.entry;
        for (range, &values) in self.ranges.iter().enumerate().skip(self.from.range) {
            let mut span = tessera_store::Span::values(values);
            span.start = span.start.max(std::mem::take(&mut from));
            while index.read(&mut span, &mut entries) {
                for &entry in &entries {
                    if found.len() == self.found_max {
                        return LiteralsPage { found, next: Some(Position { range, entry }) };
                    }
                    found.push((range, partition.literal(entry)));
                }
            }
        }
        LiteralsPage { found, next: None }
    }
}

impl Closure {
    /// Hands `take` the literals within `ranges`, of all partitions or `only` one, each after the position of its range.
    /// The first wave has about `wave_literals`.
    pub(crate) fn literals(
        &self,
        ranges: &[ValueRange],
        only: Option<usize>,
        mut wave_literals: usize,
        take: &mut dyn FnMut(Vec<(usize, Id)>) -> Result<()>,
    ) -> Result<()> {
        let partitions = if ranges.is_empty() { Vec::new() } else { self.partitions(only) };
        let mut waiting = VecDeque::from_iter(partitions.into_iter().map(|it| (it, Position::default())));
        let ranges: Arc<[ValueRange]> = ranges.into();
        while !waiting.is_empty() {
            let wave = std::mem::take(&mut waiting);
            let found_max = (wave_literals.min(WAVE_LITERALS_MAX) / wave.len()).max(PAGE_LITERALS_MIN);
            let request = |&(partition, from)| {
                (partition, Request::Literals(LiteralsRequest { ranges: ranges.clone(), from, found_max }))
            };
            let mut found = Vec::new();
            for (&(partition, _), reply) in wave.iter().zip(self.ask(wave.iter().map(request).collect())?) {
                let page = expect_reply!(reply, Reply::Literals(page) => page);
                waiting.extend(page.next.map(|from| (partition, from)));
                found.extend(page.found);
            }
            take(found)?;
            wave_literals = wave_literals.saturating_mul(4);
        }
        Ok(())
    }
}
