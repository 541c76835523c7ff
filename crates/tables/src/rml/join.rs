//! Joins rows by their keys, through scratch files. Both sides are dealt into buckets, and only the parents of one bucket are held at a time.

use std::collections::HashMap;
use std::io;

use tessera_spill::{Extent, Scratch};
use xxhash_rust::xxh3::xxh3_64;

const BUCKETS: usize = 512;
const PAGE_BYTES: usize = 8 << 10;

/// Begins the further key that a child has for another spelling of its value. It may well find no parent.
pub const FURTHER: char = '~';

#[derive(Clone, Copy)]
pub enum Side {
    /// A record is a key, and the text before and after an object.
    Child,
    /// A record is a key, a subject, and nothing.
    Parent,
}

/// Adds a record to some others.
pub fn add_record(records: &mut Vec<u8>, parts: [&[&str]; 3]) {
    for pieces in parts {
        records.extend(pieces.iter().map(|it| it.len()).sum::<usize>().to_le_bytes());
        pieces.iter().for_each(|it| records.extend(it.as_bytes()));
    }
}

/// Each whole, and as its parts.
fn records_in(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], [&[u8]; 3])> {
    std::iter::from_fn(move || {
        let (all, mut parts) = (bytes, [&[][..]; 3]);
        for part in &mut parts {
            let (length, rest) = bytes.split_first_chunk()?;
            (*part, bytes) = rest.split_at(usize::from_le_bytes(*length));
        }
        Some((&all[..all.len() - bytes.len()], parts))
    })
}

#[derive(Clone, Default)]
struct Pages {
    full: Vec<Extent>,
    last: Vec<u8>,
}

/// The rows of all joins of a mapping. A key begins with its join's number.
pub struct Joined {
    file: Scratch,
    buckets: Vec<[Pages; 2]>,
}

impl Joined {
    pub fn new() -> Self {
        Self { file: Scratch::new(&std::env::temp_dir()), buckets: vec![Default::default(); BUCKETS] }
    }

    pub fn add(&mut self, side: Side, records: &[u8]) -> io::Result<()> {
        for (record, [key, ..]) in records_in(records) {
            let Pages { full, last } = &mut self.buckets[xxh3_64(key) as usize % BUCKETS][side as usize];
            if last.len() + record.len() > PAGE_BYTES && !last.is_empty() {
                full.push(self.file.append(last)?);
                last.clear();
            }
            last.reserve_exact(PAGE_BYTES.saturating_sub(last.len()));
            last.extend(record);
        }
        Ok(())
    }

    /// Hands `take` the pieces of each line. Gives how many children have no parent.
    pub fn for_each_line(&self, mut take: impl FnMut([&[u8]; 3]) -> io::Result<()>) -> io::Result<u64> {
        let (mut held, mut page, mut orphans) = (Vec::new(), Vec::new(), 0);
        for [children, parents] in self.buckets.iter().filter(|it| !it[0].last.is_empty()) {
            held.clear();
            parents.full.iter().try_for_each(|it| self.file.read_onto(*it, &mut held))?;
            held.extend(&parents.last);
            let mut subjects = HashMap::<_, Vec<_>>::new();
            records_in(&held)
                .for_each(|(_, [key, subject, _])| subjects.entry(key).or_default().push(subject));
            // Many rows may have one key and one subject.
            subjects.values_mut().for_each(|it| {
                it.sort_unstable();
                it.dedup();
            });
            for extent in children.full.iter().map(Some).chain([None]) {
                page.clear();
                match extent {
                    Some(extent) => self.file.read_onto(*extent, &mut page)?,
                    None => page.extend(&children.last),
                }
                for (_, [key, before, after]) in records_in(&page) {
                    orphans += u64::from(!subjects.contains_key(key) && key[0] != FURTHER as u8);
                    subjects
                        .get(key)
                        .into_iter()
                        .flatten()
                        .try_for_each(|subject| take([before, subject, after]))?;
                }
            }
        }
        Ok(orphans)
    }
}
