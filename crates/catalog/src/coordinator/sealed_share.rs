//! Adds the sealed batches of a changeset to one member's share.
//!
//! The coordinator would have to hold and send all their chunks. Instead each member goes through the same records in the same order,
//! and keeps only its own. Who gets a chunk depends on nothing but the members and the chunks' numbers of triples, which cannot change
//! while the attempt lasts. So each chunk goes to exactly one member, and all agree on its position.

use tessera_rdf::Band;

use super::Share;
use crate::runs::changesets::Reloading;
use crate::{Batch, Chunk, SealedChanges};

/// A chunk costs as much as this many triples, beside those that it has.
const TRIPLES_PER_CHUNK: u64 = 100;

/// A share that is being completed.
pub struct SealedShare<'a> {
    changes: &'a SealedChanges,
    reloading: Reloading,
    last_sequence: u64,
    /// The triples that each member has been given, and which of the members this is.
    loads: Vec<u64>,
    member: usize,
    /// The sealed batches, each with its sequence number, the position after its last chunk, and its band.
    batches: Vec<(u64, u32, Band)>,
    /// This member's chunks of those, with their positions among the sealed ones.
    chunks: Vec<(u32, Chunk)>,
    forgotten: Vec<u64>,
}

impl<'a> SealedShare<'a> {
    /// For the participant in this place, of so many `members`.
    pub fn new(changes: &'a SealedChanges, member: usize, members: usize) -> Self {
        let (reloading, batches, chunks, forgotten) = Default::default();
        let loads = vec![0; members];
        Self { changes, reloading, last_sequence: 0, loads, member, batches, chunks, forgotten }
    }

    /// To be called in order, for every batch that may matter in the ranges of the volumes that the changes [need](SealedChanges::needs).
    pub fn offer(&mut self, id: &str, batch: &Batch) {
        let (SealedChanges { missing, later, withdrawn, version }, sequence) = (self.changes, batch.sequence);
        if withdrawn.overlaps(&(std::mem::replace(&mut self.last_sequence, sequence) + 1..=sequence)) {
            self.reloading.pass_withdrawn();
        }
        if later.contains(sequence) && self.reloading.takes(id, batch) {
            self.forgotten.push(sequence);
        } else if !missing.contains(sequence) {
            return;
        }
        let first = self.batches.last().map_or(0, |(_, end, _)| *end);
        let chunks = batch.chunks_in(*version);
        self.batches.push((sequence, first + chunks.len() as u32, batch.band(id)));
        for (position, chunk) in (first..).zip(chunks) {
            let lightest = (0..self.loads.len()).min_by_key(|it| self.loads[*it]).expect("there are members");
            self.loads[lightest] += TRIPLES_PER_CHUNK + chunk.triples;
            self.chunks.extend((lightest == self.member).then_some((position, *chunk)));
        }
    }

    /// Merges them with the open batches of `share`, in the order in which all take effect.
    pub fn add_to(mut self, share: &mut Share) {
        let Share::Chunks { chunks, batches, chunk_count, forgotten, .. } = share else { return };
        let sealed_before = |sequence: u64| {
            let earlier = &self.batches[..self.batches.partition_point(|(it, ..)| *it < sequence)];
            earlier.last().map_or(0, |(_, end, _)| *end)
        };
        let open_before = |sequence: u64| {
            let later = &batches[batches.partition_point(|(_, it, _)| *it < sequence)..];
            later.first().map_or(*chunk_count, |(start, ..)| *start)
        };
        for (position, _) in chunks.iter_mut() {
            *position +=
                sealed_before(batches[batches.partition_point(|(start, ..)| start <= position) - 1].1);
        }
        for (position, _) in &mut self.chunks {
            *position +=
                open_before(self.batches[self.batches.partition_point(|(_, end, _)| end <= position)].0);
        }
        let all = batches.iter().map(|it| (it.1, it.2)).chain(self.batches.iter().map(|it| (it.0, it.2)));
        *batches = all.map(|(it, band)| (open_before(it) + sealed_before(it), it, band)).collect();
        batches.sort_unstable();
        self.chunks.append(chunks);
        *chunks = self.chunks;
        forgotten.extend(self.forgotten);
        forgotten.sort_unstable();
    }
}

#[test]
fn the_members_together_get_what_they_would_if_no_record_were_sealed() {
    use crate::{FileId, JobId};

    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let all = Vec::from_iter((1..10).map(|sequence| {
            let chunk =
                |number| Chunk { file: FileId { job: JobId(sequence), number }, triples: number, part: None };
            Batch { sequence, chunks: (0..random.u64(..4)).map(chunk).collect(), ..Batch::default() }
        }));
        let numbered = |batches: Vec<&Batch>| {
            let (mut chunks, mut starts) = (Vec::new(), Vec::new());
            for batch in batches {
                starts.push((chunks.len() as u32, batch.sequence, Band::Edit));
                chunks.extend((chunks.len() as u32..).zip(batch.chunks.iter().copied()));
            }
            (chunks, starts)
        };
        let mut sealed = SealedChanges::default();
        (1..10).filter(|_| random.bool()).for_each(|sequence| sealed.missing.insert(sequence));
        let (open, starts) =
            numbered(all.iter().filter(|it| !sealed.missing.contains(it.sequence)).collect());
        let (expected, mut dealt) = (numbered(all.iter().collect()), Vec::new());
        for member in 0..3 {
            let mut share = Share::Chunks {
                chunks: open.iter().copied().skip(member).step_by(3).collect(),
                batches: starts.clone(),
                chunk_count: open.len() as u32,
                forgotten: Vec::new(),
                sealed: sealed.clone(),
                sharing: 0,
                loaded: None,
            };
            let mut own = SealedShare::new(&sealed, member, 3);
            all.iter().for_each(|batch| own.offer("", batch));
            own.add_to(&mut share);
            let Share::Chunks { chunks, batches, .. } = share else { unreachable!() };
            assert_eq!(batches, expected.1);
            dealt.extend(chunks);
        }
        dealt.sort_by_key(|(position, _)| *position);
        assert_eq!(dealt, expected.0);
    }
}
