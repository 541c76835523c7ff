//! What an audit remembers of a partition: the hashes of its terms, and those of its asserted triples.
//!
//! Both are kept as the store's runs, which are compact, and go to checksummed scratch files when memory is short.

use std::mem::take;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_query::Error;
use tessera_rdf::TermDigest;
use tessera_store::{Entry, Id, Order, Reader, Run, RunWriter, Span, guarded};

/// Bounds the memory that writing a table takes.
const RUN_ENTRIES_MAX: usize = 1 << 23;
/// An entry's value has room for five bytes, so a term's [`Hashes`] take five entries.
const PIECE_BYTES: usize = 5;
const PIECES: usize = 5;

type Packed = [[u8; PIECE_BYTES]; PIECES];

#[derive(Clone, Copy)]
pub(super) struct Hashes {
    /// Of the term's own text.
    pub own: u64,
    /// Of the name that the canonical form gives it.
    pub canonical: TermDigest,
}

/// What may be asked of one partition's tables. The items rise.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// The hashes of the terms with these sequence numbers.
    Terms(Vec<u32>),
    /// A byte for each of these hashes of triples: 1 if it is asserted.
    Lines(Vec<u64>),
}

/// The tables of all partitions, wherever they are.
pub trait Peers {
    /// The answer to each question from the partition that it names, in order.
    fn ask(&self, questions: Vec<(usize, Question)>) -> Result<Vec<Vec<u8>>, Error>;
}

/// The tables on one machine.
pub struct Tables {
    terms: Vec<OnceLock<Vec<Run>>>,
    lines: Vec<OnceLock<Vec<Run>>>,
    room_bytes: AtomicU64,
    scratch: PathBuf,
}

impl Tables {
    /// Empty tables. Beyond `memory_bytes` they go to nameless files in `scratch`.
    pub fn new(partitions: usize, memory_bytes: u64, scratch: PathBuf) -> Self {
        let none = vec![OnceLock::new(); partitions];
        Self { terms: none.clone(), lines: none, room_bytes: memory_bytes.into(), scratch }
    }

    pub(super) fn write_terms(&self, partition: usize) -> Writer<'_> {
        Writer {
            tables: self,
            table: &self.terms[partition],
            runs: Vec::new(),
            open: RunWriter::default(),
            entries: 0,
        }
    }

    pub(super) fn write_lines(&self, partition: usize) -> LineWriter<'_> {
        LineWriter(Writer { table: &self.lines[partition], ..self.write_terms(partition) }, Vec::new())
    }

    fn answer(&self, partition: usize, question: &Question) -> Option<Vec<u8>> {
        match question {
            Question::Terms(sequences) => {
                let (mut reader, mut entries) = (Reader::new(self.terms[partition].get()?), Vec::new());
                let mut answer = Vec::with_capacity(sequences.len() * size_of::<Packed>());
                for &sequence in sequences {
                    let mut span = Span { start: piece(sequence, 0, 0), end: piece(sequence + 1, 0, 0) };
                    while reader.read(&mut span, &mut entries) {
                        entries
                            .iter()
                            .for_each(|it| answer.extend(&it.value().bits().to_le_bytes()[..PIECE_BYTES]));
                    }
                }
                (answer.len() == sequences.len() * size_of::<Packed>()).then_some(answer)
            }
            Question::Lines(hashes) => {
                let mut reader = Reader::new(self.lines[partition].get()?);
                Some(hashes.iter().map(|&hash| reader.get(line(hash)).is_some().into()).collect())
            }
        }
    }
}

impl Peers for Tables {
    fn ask(&self, questions: Vec<(usize, Question)>) -> Result<Vec<Vec<u8>>, Error> {
        let answer = |(partition, question): &(usize, Question)| {
            let answer = guarded(|| self.answer(*partition, question))?;
            answer.ok_or_else(|| {
                Error::Unavailable(format!("partition {partition} lacks a term that a triple names"))
            })
        };
        questions.iter().map(answer).collect()
    }
}

fn piece(sequence: u32, number: usize, value: u64) -> Entry {
    Entry::new(
        Id::MIN,
        Id::from_bits(u64::from(sequence) * PIECES as u64 + number as u64),
        Id::from_bits(value),
    )
}

fn line(hash: u64) -> Entry {
    Entry::new(Id::MIN, Id::from_bits(hash >> 32), Id::from_bits(hash << 32 >> 32))
}

pub(super) struct Writer<'a> {
    tables: &'a Tables,
    table: &'a OnceLock<Vec<Run>>,
    runs: Vec<Run>,
    open: RunWriter,
    entries: usize,
}

impl Writer<'_> {
    pub fn push_term(&mut self, sequence: u32, hashes: Hashes) -> Result<(), Error> {
        let mut packed = Packed::default();
        packed.as_flattened_mut()[..8].copy_from_slice(&hashes.own.to_le_bytes());
        packed.as_flattened_mut()[8..24].copy_from_slice(&hashes.canonical.0);
        for (number, [a, b, c, d, e]) in packed.into_iter().enumerate() {
            self.open.push(piece(sequence, number, u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])));
        }
        self.entries += PIECES;
        if self.entries >= RUN_ENTRIES_MAX { self.close_run() } else { Ok(()) }
    }

    fn close_run(&mut self) -> Result<(), Error> {
        let mut run = take(&mut self.open).finish();
        let take_room = |room: u64| room.checked_sub(run.memory_bytes());
        if self.tables.room_bytes.try_update(Relaxed, Relaxed, take_room).is_err() {
            run.spill(&self.tables.scratch)?;
        }
        self.runs.push(run);
        self.entries = 0;
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), Error> {
        self.close_run()?;
        self.table.set(self.runs).expect("each partition is audited once");
        Ok(())
    }
}

/// Takes hashes in any order.
pub(super) struct LineWriter<'a>(Writer<'a>, Vec<u64>);

impl LineWriter<'_> {
    pub fn push(&mut self, hash: u64) -> Result<(), Error> {
        self.1.push(hash);
        if self.1.len() == RUN_ENTRIES_MAX {
            self.sort_out();
            self.0.close_run()?;
        }
        Ok(())
    }

    fn sort_out(&mut self) {
        self.1.sort_unstable();
        self.1.dedup();
        self.1.drain(..).for_each(|hash| self.0.open.push(line(hash)));
    }

    pub fn finish(mut self) -> Result<(), Error> {
        self.sort_out();
        self.0.finish()
    }
}

/// The hashes of the terms of each of some by-subject `entries`, in one round trip.
pub(super) fn hashes(
    peers: &dyn Peers,
    entries: &[Entry],
) -> Result<impl Iterator<Item = [Hashes; 3]> + use<>, Error> {
    let (mut numbers, mut above) = (HashMap::<Id, u32>::new(), [(Id::MAX, 0); 3]);
    let numbered = Vec::from_iter(entries.iter().map(|entry| {
        for (known, id) in
            above.iter_mut().zip(entry.triple(Order::BySubject)).filter(|(known, id)| known.0 != *id)
        {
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
        (group[0].0 as usize, Question::Terms(group.iter().map(|&(_, sequence, _)| sequence).collect()))
    });
    let answers = peers.ask(questions.collect())?;
    let mut hashes = vec![Hashes { own: 0, canonical: TermDigest([0; 16]) }; wanted.len()];
    for (packed, &(.., number)) in
        answers.iter().flat_map(|answer| answer.chunks(size_of::<Packed>())).zip(&wanted)
    {
        let own = u64::from_le_bytes(packed[..8].try_into().expect("8 bytes"));
        hashes[number as usize] =
            Hashes { own, canonical: TermDigest(packed[8..24].try_into().expect("16 bytes")) };
    }
    Ok(numbered.into_iter().map(move |triple| triple.map(|number| hashes[number as usize])))
}

/// The positions of those `lines`, each a partition and a hash, that are not asserted there.
pub(super) fn unseen(
    peers: &dyn Peers,
    lines: impl Iterator<Item = (usize, u64)>,
) -> Result<Vec<usize>, Error> {
    let mut lines = Vec::from_iter(lines.zip(0..));
    lines.sort_unstable();
    let groups = lines.chunk_by(|(one, _), (other, _)| one.0 == other.0);
    let questions = groups
        .map(|group| (group[0].0.0, Question::Lines(group.iter().map(|((_, hash), _)| *hash).collect())));
    let seen = peers.ask(questions.collect())?.concat();
    assert_eq!(seen.len(), lines.len(), "an answer for each line");
    Ok(lines
        .into_iter()
        .zip(seen)
        .filter(|&(_, seen)| seen == 0)
        .map(|((_, position), _)| position)
        .collect())
}
