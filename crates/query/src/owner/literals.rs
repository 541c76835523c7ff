//! Finds the literals of a partition by their values.

use tessera_store::{Partition, Span};

use crate::request::literals::{IndexCursor, LiteralsPage, LiteralsRequest};

impl LiteralsRequest {
    pub(crate) fn answer(&self, partition: &Partition) -> LiteralsPage {
        let (mut index, mut found, mut entries) = (partition.value_index(), Vec::new(), Vec::new());
        let mut from = self.from.entry;
        for (range, &values) in self.ranges.iter().enumerate().skip(self.from.range) {
            let mut span = Span::values(values);
            span.start = span.start.max(std::mem::take(&mut from));
            while index.read(&mut span, &mut entries) {
                for &entry in &entries {
                    if found.len() == self.found_max {
                        return LiteralsPage { found, next: Some(IndexCursor { range, entry }) };
                    }
                    found.push((range, partition.literal(entry)));
                }
            }
        }
        LiteralsPage { found, next: None }
    }
}
