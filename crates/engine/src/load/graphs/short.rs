//! Writes a quad as one number, which takes half the memory and sorts more than twice as quickly.
//!
//! From its highest bits down, the number has the predicate's place in a list, the subject, the object, and the place of the
//! *label* in another list. A label is a graph and a stamp.

use std::hash::Hash;

use hashbrown::DefaultHashBuilder;
use indexmap::IndexSet;
use tessera_store::{Entry, Id, Quad, Stamp};

use crate::algorithms::sort_by_bits;

const PLACE_BITS: u32 = (u128::BITS - 2 * Id::BITS) / 2;
const SUBJECT_SHIFT: u32 = PLACE_BITS + Id::BITS;
const PREDICATE_SHIFT: u32 = SUBJECT_SHIFT + Id::BITS;
/// How long a list can get.
pub(super) const PLACES_MAX: usize = 1 << PLACE_BITS;

#[derive(Clone, Copy, PartialEq, Eq)]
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
        sort_by_bits(quads, |quad| quad.0);
    }
}

/// The two lists.
#[derive(Default)]
pub(super) struct Abbreviations {
    predicates: IndexSet<Id, DefaultHashBuilder>,
    labels: IndexSet<(Id, Stamp), DefaultHashBuilder>,
    last_label: usize,
}

impl Abbreviations {
    /// The length of the longer list.
    pub fn places(&self) -> usize {
        self.predicates.len().max(self.labels.len())
    }

    #[inline]
    pub fn shorten(&mut self, Quad { triple, graph, stamp }: Quad) -> ShortQuad {
        if self.labels.get_index(self.last_label) != Some(&(graph, stamp)) {
            self.last_label = place(&mut self.labels, (graph, stamp));
        }
        let predicate = place(&mut self.predicates, triple.predicate());
        ShortQuad::new(predicate, [triple.key(), triple.value()], self.last_label)
    }

    #[inline]
    pub fn expand(&self, quad: ShortQuad) -> Quad {
        let (predicate, [subject, object], label) = quad.parts();
        let (graph, stamp) = self.labels[label];
        Quad { triple: Entry::new(self.predicates[predicate], subject, object), graph, stamp }
    }

    /// The `quads` in order, each once.
    pub fn sort(mut self, mut quads: Vec<ShortQuad>) -> impl Iterator<Item = Quad> {
        let (predicates, labels) = (sort_list(&mut self.predicates), sort_list(&mut self.labels));
        for quad in &mut quads {
            let (predicate, ends, label) = quad.parts();
            *quad = ShortQuad::new(predicates[predicate], ends, labels[label]);
        }
        ShortQuad::group(&mut quads);
        quads.dedup();
        quads.into_iter().map(move |quad| self.expand(quad))
    }
}

#[inline]
fn place<T: Hash + Eq>(list: &mut IndexSet<T, DefaultHashBuilder>, item: T) -> usize {
    list.get_index_of(&item).unwrap_or_else(|| {
        assert!(list.len() < PLACES_MAX, "a list is begun anew before it is full");
        list.insert_full(item).0
    })
}

/// Sorts `list`, and returns the new place for each old one.
fn sort_list<T: Hash + Ord + Copy>(list: &mut IndexSet<T, DefaultHashBuilder>) -> Vec<usize> {
    let unsorted = Vec::from_iter(list.iter().copied());
    list.sort_unstable();
    unsorted.into_iter().map(|item| place(list, item)).collect()
}
