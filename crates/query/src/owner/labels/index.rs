//! The index of one segment's labels, or of the ids of its labelled things.
//!
//! It is made by the first search that needs it, a [piece](super::piece) at a time, and lies in nameless files until the segment is
//! closed. So runs and merges do nothing for it, and after a night only the new segments are indexed. It lists every term that has an
//! entry here, since it serves all the versions that share the segment.

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_rdf::Kind;
use tessera_store::{Id, Order, Partition, Reader, Segment, Span, TERMS_MAX};

use super::piece::Piece;
use crate::request::words::fold_term;

/// A piece ends after so much text, or so many labels. Making it takes four times that memory, and about a tenth of a second.
const PIECE_BYTES: usize = 6 << 20;
const PIECE_LABELS: usize = 1 << 18;
/// So many sequence numbers are read at a time.
const STRETCH_TERMS: u32 = 1 << 12;

/// Those of one segment, each after the properties that it was asked for with.
#[derive(Default)]
struct Indexes(Mutex<Vec<(Vec<Id>, Arc<Index>)>>);

pub(super) struct Index {
    /// It lists the keys of this order.
    order: Order,
    /// Those of the properties that the segment has entries for, as they are stored.
    predicates: Vec<Id>,
    /// In order. It is whole once they cover all sequence numbers.
    pieces: Mutex<Vec<Arc<Piece>>>,
}

impl Index {
    pub fn of(segment: &Segment, order: Order, properties: &[Id]) -> Arc<Self> {
        let all = segment.derived.get::<Indexes>();
        let mut all = all.0.lock();
        let mut of_order = all.iter().filter(|(_, index)| index.order == order);
        if let Some((_, index)) = of_order.clone().find(|(known, _)| known == properties) {
            return index.clone();
        }
        let mut reader = Reader::new([segment.run(order)]);
        let stored = properties.iter().flat_map(|&property| [property, property.upper()]);
        // An alias has its labels under its representative.
        let mut predicates =
            Vec::from_iter(stored.chain((order == Order::BySubject).then_some(Id::ALIAS_OF)));
        predicates.retain(|&predicate| reader.next_predicate(&mut Span::predicate(predicate)).is_some());
        predicates.sort_unstable();
        predicates.dedup();
        let index = match of_order.find(|(_, index)| index.predicates == predicates) {
            Some((_, same)) => same.clone(),
            None => Arc::new(Self { order, predicates, pieces: Mutex::default() }),
        };
        all.push((properties.to_vec(), index.clone()));
        index
    }

    /// All its pieces. If some are missing, it makes one, and gives none unless that was the last.
    pub fn pieces(&self, partition: &Partition, segment: &Segment) -> Option<Vec<Arc<Piece>>> {
        let mut pieces = self.pieces.lock();
        let end = |pieces: &[Arc<Piece>]| pieces.last().map_or(0, |last| last.sequences.end);
        if let start @ ..TERMS_MAX = end(&pieces) {
            pieces.push(self.piece_from(start, partition, segment).into());
        }
        (end(&pieces) == TERMS_MAX).then(|| pieces.clone())
    }

    fn piece_from(&self, start: u32, partition: &Partition, segment: &Segment) -> Piece {
        let kind = if self.order == Order::ByObject { Kind::Literal } else { Kind::Iri };
        let mut reader = Reader::new([segment.run(self.order)]);
        let (mut text, mut labels, mut end) = (String::new(), Vec::new(), start);
        let mut terms_read = 0;
        while end < TERMS_MAX && text.len() < PIECE_BYTES && terms_read < PIECE_LABELS {
            let later = Id::new(kind, 0, end)..Id::of_kinds(kind..=kind).end;
            let spans = self.predicates.iter().map(|&predicate| Span::keys(predicate, later.clone()));
            let firsts =
                spans.filter_map(|span| reader.first_from(span.start).filter(|&first| first < span.end));
            end = firsts.map(|first| first.key().sequence() + STRETCH_TERMS).fold(TERMS_MAX, u32::min);
            let (stretch, mut ids) =
                (later.start..if end < TERMS_MAX { Id::new(kind, 0, end) } else { later.end }, Vec::new());
            for &predicate in &self.predicates {
                reader.for_each(Span::keys(predicate, stretch.clone()), |entry| {
                    if entry.key().partition() == partition.index && ids.last() != Some(&entry.key()) {
                        ids.push(entry.key());
                    }
                });
            }
            ids.sort();
            ids.dedup();
            terms_read += ids.len();
            // Texts may be so long that only the first few fit.
            let (mut unread, mut count) = (&ids[..], 1);
            while !unread.is_empty() && text.len() < PIECE_BYTES {
                let ids = unread.split_off(..count.min(unread.len())).expect("so many are left");
                partition.texts(ids, |position, term| {
                    let (sequence, place) = (ids[position].sequence(), text.len() as u32);
                    if text.len() >= PIECE_BYTES {
                        end = end.min(sequence);
                    } else if fold_term(term, &mut text).is_some() {
                        labels.push((sequence, place..text.len() as u32));
                    }
                });
                count *= 4;
            }
            end = unread.first().map_or(end, |id| end.min(id.sequence()));
        }
        Piece::new(start..end, &text, labels)
    }
}
