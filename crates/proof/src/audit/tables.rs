//! What an audit remembers of a partition: the hashes of its terms, and those of its quads.
//!
//! The hashes of terms are in an array, since they are asked for at random. Those of quads are in sorted runs, which are compact.
//! Both go to checksummed scratch files when memory is short.

use std::mem::take;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_query::Error;
use tessera_rdf::TermDigest;
use tessera_store::{Blocks, Entry, Id, Reader, SortedRun, guarded};

/// Bounds the memory that writing a table takes.
const RUN_ENTRIES_MAX: usize = 1 << 23;
const PART_TERMS: usize = 1 << 21;
const BLOCK_TERMS: usize = 128;
const HASHES_BYTES: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct Hashes {
    /// Of the term's own text.
    pub own: u64,
    /// Of the name that the canonical form gives it.
    pub canonical: TermDigest,
}

/// What may be asked of one partition's tables. The items rise.
#[derive(Serialize, Deserialize)]
pub enum TableQuestion {
    /// The hashes of the terms with these sequence numbers.
    Terms(Vec<u32>),
    /// A byte for each of these hashes of quads: 1 if it is stored.
    Lines(Vec<u64>),
}

/// The tables of all partitions, wherever they are.
pub trait AllTables {
    /// The answer to each question from the partition that it names, in order.
    fn ask(&self, questions: Vec<(usize, TableQuestion)>) -> Result<Vec<Vec<u8>>, Error>;
}

/// The tables on one machine.
pub struct AuditTables {
    /// How many terms a partition has, and their hashes in parts of [`PART_TERMS`].
    terms: Vec<OnceLock<(usize, Vec<Blocks>)>>,
    lines: Vec<OnceLock<Vec<SortedRun>>>,
    room_bytes: AtomicU64,
    scratch: PathBuf,
}

impl AuditTables {
    /// Empty tables. Beyond `memory_bytes` they go to nameless files in `scratch`.
    pub fn new(partitions: usize, memory_bytes: u64, scratch: PathBuf) -> Self {
        let (terms, lines) = (vec![OnceLock::new(); partitions], vec![OnceLock::new(); partitions]);
        Self { terms, lines, room_bytes: memory_bytes.into(), scratch }
    }

    pub(super) fn write_terms(&self, partition: usize) -> TermWriter<'_> {
        let (parts, open, block) = Default::default();
        TermWriter { tables: self, partition, parts, open, block, terms: 0 }
    }

    pub(super) fn write_lines(&self, partition: usize) -> LineWriter<'_> {
        LineWriter { tables: self, partition, runs: Vec::new(), hashes: Vec::new() }
    }

    fn take_room(&self, bytes: u64) -> bool {
        self.room_bytes.try_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok()
    }

    fn answer(&self, partition: usize, question: &TableQuestion) -> Option<Vec<u8>> {
        match question {
            TableQuestion::Terms(sequences) => {
                let (terms, parts) = self.terms[partition].get()?;
                let mut answer = Vec::with_capacity(sequences.len() * HASHES_BYTES);
                let block_of = |sequence: &u32| *sequence as usize / BLOCK_TERMS;
                for together in sequences.chunk_by(|one, other| block_of(one) == block_of(other)) {
                    if together.iter().any(|&sequence| sequence as usize >= *terms) {
                        return None;
                    }
                    let first = together[0] as usize;
                    let block = parts[first / PART_TERMS].get(first % PART_TERMS / BLOCK_TERMS);
                    let hashes = block.as_chunks::<HASHES_BYTES>().0;
                    together
                        .iter()
                        .for_each(|&it| answer.extend_from_slice(&hashes[it as usize % BLOCK_TERMS]));
                }
                Some(answer)
            }
            TableQuestion::Lines(hashes) => {
                let mut reader = Reader::new(self.lines[partition].get()?);
                Some(hashes.iter().map(|&hash| reader.get(line(hash)).is_some().into()).collect())
            }
        }
    }
}

impl AllTables for AuditTables {
    fn ask(&self, questions: Vec<(usize, TableQuestion)>) -> Result<Vec<Vec<u8>>, Error> {
        let answer = |(partition, question): &(usize, TableQuestion)| {
            let answer = guarded(|| self.answer(*partition, question))?;
            answer.ok_or_else(|| {
                Error::Unavailable(format!("partition {partition} lacks a term that a triple names"))
            })
        };
        questions.iter().map(answer).collect()
    }
}

fn line(hash: u64) -> Entry {
    Entry::new(Id::MIN, Id::from_bits(hash >> 32), Id::from_bits(hash << 32 >> 32))
}

/// Takes the terms in the order of their sequence numbers.
pub(super) struct TermWriter<'a> {
    tables: &'a AuditTables,
    partition: usize,
    parts: Vec<Blocks>,
    open: Blocks,
    block: Vec<u8>,
    terms: usize,
}

impl TermWriter<'_> {
    pub fn push(&mut self, hashes: Hashes) -> Result<(), Error> {
        self.block.extend(hashes.own.to_le_bytes());
        self.block.extend(hashes.canonical.0);
        self.terms += 1;
        if self.terms.is_multiple_of(PART_TERMS) {
            self.close_part()?;
        } else if self.terms.is_multiple_of(BLOCK_TERMS) {
            self.open.push(&take(&mut self.block));
        }
        Ok(())
    }

    fn close_part(&mut self) -> Result<(), Error> {
        let mut part = take(&mut self.open);
        part.push(&take(&mut self.block));
        part.shrink_to_fit();
        if !self.tables.take_room(part.memory_bytes()) {
            part.spill(&self.tables.scratch)?;
        }
        self.parts.push(part);
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), Error> {
        self.close_part()?;
        self.tables.terms[self.partition].set((self.terms, self.parts)).expect(ONCE);
        Ok(())
    }
}

const ONCE: &str = "each partition is audited once";

/// Takes hashes in any order.
pub(super) struct LineWriter<'a> {
    tables: &'a AuditTables,
    partition: usize,
    runs: Vec<SortedRun>,
    hashes: Vec<u64>,
}

impl LineWriter<'_> {
    pub fn push(&mut self, hash: u64) -> Result<(), Error> {
        self.hashes.push(hash);
        if self.hashes.len() == RUN_ENTRIES_MAX { self.close_run() } else { Ok(()) }
    }

    fn close_run(&mut self) -> Result<(), Error> {
        self.hashes.sort_unstable();
        self.hashes.dedup();
        let mut run = SortedRun::from_iter(self.hashes.drain(..).map(line));
        if !self.tables.take_room(run.memory_bytes()) {
            run.spill(&self.tables.scratch)?;
        }
        self.runs.push(run);
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), Error> {
        self.close_run()?;
        self.tables.lines[self.partition].set(self.runs).expect(ONCE);
        Ok(())
    }
}

/// The hashes of the terms of each of some `rows`, in one round trip.
pub(super) fn hashes<const N: usize, Rows: Iterator<Item = [Id; N]>>(
    peers: &dyn AllTables,
    rows: Rows,
) -> Result<impl Iterator<Item = [Hashes; N]> + use<N, Rows>, Error> {
    let (mut numbers, mut above) = (HashMap::<Id, u32>::new(), [(Id::MAX, 0); N]);
    let numbered = Vec::from_iter(rows.map(|row| {
        for (known, id) in above.iter_mut().zip(row).filter(|(known, id)| known.0 != *id) {
            let next = numbers.len() as u32;
            *known = (id, *numbers.entry(id).or_insert(next));
        }
        above.map(|(_, number)| number)
    }));
    let mut wanted = Vec::from_iter(
        numbers.into_iter().map(|(id, number)| (id.partition() as u32, id.sequence(), number)),
    );
    wanted.sort_unstable_by_key(|&(partition, sequence, _)| u64::from(partition) << 32 | u64::from(sequence));
    let questions = wanted.chunk_by(|one, other| one.0 == other.0).map(|group| {
        (group[0].0 as usize, TableQuestion::Terms(group.iter().map(|&(_, sequence, _)| sequence).collect()))
    });
    let answers = peers.ask(questions.collect())?;
    let mut hashes = vec![Hashes { own: 0, canonical: TermDigest([0; 16]) }; wanted.len()];
    for (packed, &(.., number)) in answers.iter().flat_map(|answer| answer.chunks(HASHES_BYTES)).zip(&wanted)
    {
        let own = u64::from_le_bytes(packed[..8].try_into().expect("8 bytes"));
        hashes[number as usize] =
            Hashes { own, canonical: TermDigest(packed[8..24].try_into().expect("16 bytes")) };
    }
    Ok(numbered.into_iter().map(move |row| row.map(|number| hashes[number as usize])))
}

/// The positions of those `lines`, each a partition and a hash, that are not stored there.
pub(super) fn unseen(
    peers: &dyn AllTables,
    lines: impl Iterator<Item = (usize, u64)>,
) -> Result<Vec<usize>, Error> {
    let mut lines = Vec::from_iter(lines.zip(0..));
    lines.sort_unstable();
    let groups = lines.chunk_by(|(one, _), (other, _)| one.0 == other.0);
    let questions = groups.map(|group| {
        (group[0].0.0, TableQuestion::Lines(group.iter().map(|((_, hash), _)| *hash).collect()))
    });
    let seen = peers.ask(questions.collect())?.concat();
    assert_eq!(seen.len(), lines.len(), "an answer for each line");
    Ok(lines
        .into_iter()
        .zip(seen)
        .filter(|&(_, seen)| seen == 0)
        .map(|((_, position), _)| position)
        .collect())
}

#[test]
fn every_term_is_found_across_blocks_and_parts_in_memory_or_not() {
    let terms = PART_TERMS as u32 + 200;
    for memory_bytes in [0, u64::MAX] {
        let tables = AuditTables::new(1, memory_bytes, std::env::temp_dir());
        let mut writer = tables.write_terms(0);
        for own in 0..terms.into() {
            writer.push(Hashes { own, canonical: TermDigest([0; 16]) }).unwrap();
        }
        writer.finish().unwrap();
        let wanted = [0, 127, 128, terms - 201, terms - 200, terms - 1];
        let answer = tables.ask(vec![(0, TableQuestion::Terms(wanted.into()))]).unwrap().remove(0);
        assert!(answer.chunks(HASHES_BYTES).map(|hashes| &hashes[..4]).eq(wanted.map(u32::to_le_bytes)));
        assert!(tables.ask(vec![(0, TableQuestion::Terms(vec![terms]))]).is_err());
    }
}
