//! The answer to a message of terms.
//!
//! Its ids are all of one partition. Most are new, and the new terms of one frame are numbered in a row. So each id is sent as the step
//! from the last one in its *lane*, which is the low byte of its frame's number in the message. Both sides know the lanes.

use std::{iter::Peekable, mem, vec};

use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::{Id, TERMS_MAX};

use crate::dataflow::Payload;

/// A term's own id, and its representative's.
pub(crate) type Numbered = (Id, Id);

/// The last id of each lane, as four times its sequence number plus its kind.
type Lanes = [i32; 1 << u8::BITS];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ids {
    steps: Vec<i32>,
    /// For each term that another represents: how many terms come after it, and the id of that other.
    representatives: Vec<(usize, Id)>,
}

impl Ids {
    /// Each term comes with its lane.
    pub(super) fn new(numbered: impl ExactSizeIterator<Item = (Numbered, u8)>) -> Self {
        let (mut lanes, mut representatives): (Lanes, _) = ([0; _], Vec::new());
        let step = |(later, ((id, representative), lane)): (usize, (Numbered, u8))| {
            if id != representative {
                representatives.push((later, representative));
            }
            let number = 4 * id.sequence() as i32 + id.kind() as i32;
            number - mem::replace(&mut lanes[usize::from(lane)], number)
        };
        Self { steps: (0..numbered.len()).rev().zip(numbered).map(step).collect(), representatives }
    }

    pub fn reader(self, partition: usize) -> IdReader {
        let representatives = self.representatives.into_iter().peekable();
        IdReader { partition, steps: self.steps.into_iter(), representatives, lanes: [0; _] }
    }
}

impl Payload for Ids {
    fn bytes(&self) -> usize {
        size_of_val(&self.steps[..]) + size_of_val(&self.representatives[..])
    }
}

/// What is left of one message.
pub(crate) struct IdReader {
    partition: usize,
    steps: vec::IntoIter<i32>,
    representatives: Peekable<vec::IntoIter<(usize, Id)>>,
    lanes: Lanes,
}

impl IdReader {
    /// The next term, which is in this `lane`.
    #[inline]
    pub fn next_in(&mut self, lane: u8) -> Option<Numbered> {
        let number = &mut self.lanes[usize::from(lane)];
        *number = number.wrapping_add(self.steps.next()?);
        let (sequence, kind) = (*number as u32 / 4, *number as usize % 4);
        assert!(sequence < TERMS_MAX && kind != 3, "ids as they were encoded");
        let id = Id::new([Kind::Iri, Kind::Blank, Kind::Literal][kind], self.partition, sequence);
        Some((id, self.representatives.next_if(|it| it.0 == self.steps.len()).map_or(id, |it| it.1)))
    }
}

#[test]
fn damaged_ids_are_not_taken_for_a_full_partition() {
    for step in [3, -4, i32::MAX - 3] {
        let ids = Ids { steps: vec![step], representatives: Vec::new() };
        let panic = std::panic::catch_unwind(|| ids.reader(0).next_in(0)).unwrap_err();
        assert_eq!(panic.downcast_ref(), Some(&"ids as they were encoded"));
    }
}
