//! Writes a quad as one number, which takes half the memory, and sorts more quickly.
//!
//! From its highest bits down, the number has the predicate's place in a list, the subject, the object, and the place of the
//! *label* in another list. A label is a graph and a stamp.

use std::hash::Hash;

use bytemuck::{Pod, Zeroable};
use hashbrown::HashMap;
use tessera_store::{Entry, Id, Quad, Stamp};

use super::sorted::STRETCH_QUADS;
use crate::algorithms::sort_numbers;

const PLACE_BITS: u32 = (u128::BITS - 2 * Id::BITS) / 2;
const SUBJECT_SHIFT: u32 = PLACE_BITS + Id::BITS;
const PREDICATE_SHIFT: u32 = SUBJECT_SHIFT + Id::BITS;
const GUESS_BITS: u32 = 10;
/// How long a list can get.
const PLACES_MAX: usize = 1 << PLACE_BITS;
/// With the room that a list and its hash table keep for growing.
const PLACE_BYTES: usize = 96;

#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct ShortQuad(u128);

impl ShortQuad {
    #[inline]
    fn new(predicate: usize, [subject, object]: [Id; 2], label: usize) -> Self {
        let ends = u128::from(subject.bits()) << SUBJECT_SHIFT | u128::from(object.bits()) << PLACE_BITS;
        Self((predicate as u128) << PREDICATE_SHIFT | ends | label as u128)
    }

    #[inline]
    fn parts(self) -> (usize, [Id; 2], usize) {
        let ends = [SUBJECT_SHIFT, PLACE_BITS].map(|shift| Id::from_bits((self.0 >> shift) as u64));
        ((self.0 >> PREDICATE_SHIFT) as usize, ends, self.0 as usize % PLACES_MAX)
    }

    /// Puts the quads of each predicate together, in the order of their triples.
    pub fn group(quads: &mut [Self]) {
        sort_numbers(quads);
    }
}

/// The two lists.
#[derive(Default)]
pub(super) struct Abbreviations {
    predicates: List<Id>,
    labels: List<(Id, Stamp)>,
}

impl Abbreviations {
    /// Whether the lists take no more than `bytes_max`, and so many `more` quads cannot overfill them.
    #[inline]
    pub fn have_room(&self, more: usize, bytes_max: usize) -> bool {
        let places = self.predicates.items.len() + self.labels.items.len();
        places * PLACE_BYTES <= bytes_max && places + more <= PLACES_MAX
    }

    #[inline]
    pub fn shorten(&mut self, Quad { triple, graph, stamp }: Quad) -> ShortQuad {
        let predicate = self.predicates.place(triple.predicate(), triple.predicate().bits());
        let label = self.labels.place((graph, stamp), graph.bits() ^ stamp.time());
        ShortQuad::new(predicate, [triple.key(), triple.value()], label)
    }

    /// Appends many `quads` to a `list`. Most lists of them have one predicate and one label.
    pub fn shorten_all(&mut self, quads: &[Quad], list: &mut Vec<ShortQuad>) {
        let are_alike = |a: &Quad, b: &Quad| {
            (a.triple.predicate(), a.graph, a.stamp) == (b.triple.predicate(), b.graph, b.stamp)
        };
        for alike in quads.chunk_by(are_alike) {
            let (predicate, _, label) = self.shorten(alike[0]).parts();
            list.extend(
                alike.iter().map(|it| ShortQuad::new(predicate, [it.triple.key(), it.triple.value()], label)),
            );
        }
    }

    #[inline]
    pub fn expand(&self, quad: ShortQuad) -> Quad {
        let (predicate, [subject, object], label) = quad.parts();
        let (graph, stamp) = self.labels.items[label];
        Quad { triple: Entry::new(self.predicates.items[predicate], subject, object), graph, stamp }
    }

    /// Sorts the `quads`, and drops repeats. Each call of the result appends the next few to a list.
    pub fn sort(mut self, quads: &mut Vec<ShortQuad>) -> impl FnMut(&mut Vec<Quad>) {
        let (predicates, labels) = (self.predicates.sort(), self.labels.sort());
        for quad in &mut *quads {
            let (predicate, ends, label) = quad.parts();
            *quad = ShortQuad::new(predicates[predicate], ends, labels[label]);
        }
        ShortQuad::group(quads);
        quads.dedup();
        let mut stretches = quads.chunks(STRETCH_QUADS);
        move |all| all.extend(stretches.next().unwrap_or_default().iter().map(|&quad| self.expand(quad)))
    }
}

struct List<T> {
    items: Vec<T>,
    places: HashMap<T, u32>,
    /// The place of the last item that had each short hash. It is tried first.
    guesses: [u32; 1 << GUESS_BITS],
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { items: Vec::new(), places: HashMap::new(), guesses: [0; _] }
    }
}

impl<T: Copy + Hash + Ord> List<T> {
    /// The place of `item`, which is added if it is new. Equal items have equal `bits`.
    #[inline]
    fn place(&mut self, item: T, bits: u64) -> usize {
        let slot = (bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - GUESS_BITS)) as usize;
        if self.items.get(self.guesses[slot] as usize) != Some(&item) {
            self.guesses[slot] = self.look_up(item);
        }
        self.guesses[slot] as usize
    }

    #[inline(never)]
    fn look_up(&mut self, item: T) -> u32 {
        *self.places.entry(item).or_insert_with(|| {
            assert!(self.items.len() < PLACES_MAX, "a list is begun anew before it is full");
            self.items.push(item);
            self.items.len() as u32 - 1
        })
    }

    /// Sorts the items, and returns the new place for each old one. No item may be looked up after that.
    fn sort(&mut self) -> Vec<usize> {
        self.items.sort_unstable();
        let mut new_places = vec![0; self.items.len()];
        (0..).zip(&self.items).for_each(|(place, item)| new_places[self.places[item] as usize] = place);
        new_places
    }
}
