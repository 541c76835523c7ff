//! Finds the labels of a partition by their words, and its things by their ids.

mod index;
mod piece;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use tessera_rdf::Kind;
use tessera_store::{Id, Layout, Order, Partition, Reader, Span, TERMS_MAX};

use self::index::Index;
use self::piece::{Piece, rows_of_part, rows_of_start, rows_of_token};
use crate::request::literals::{Distance, FoundLabel, LabelsPage, LabelsRequest};
use crate::request::words::{WordMatcher, ends_in_id, fold_term, length, tokens};

struct LabelFinder<'a> {
    request: &'a LabelsRequest,
    layout: &'a Layout,
    partition: &'a Partition,
    words: WordMatcher<'a>,
    /// Those of every label that has the words.
    rows: Vec<usize>,
    pieces: Vec<Arc<Piece>>,
}

/// For each property that the partition has: its bit, its key, and a reader.
type PropertyReaders<'a> = Vec<(usize, Id, Reader<'a>)>;

impl LabelsRequest {
    /// `None` if it has only made more of an index.
    pub(crate) fn answer(&self, layout: &Layout, partition: &Partition) -> Option<LabelsPage> {
        let (properties, mut pieces) =
            (Vec::from_iter(self.properties.iter().flatten().copied()), Vec::new());
        for segment in &partition.segments {
            pieces.extend(Index::of(segment, self.order, &properties).pieces(partition, segment)?);
        }
        // Only the last part of an IRI is indexed.
        let last_part = Vec::from_iter(self.words[0].rsplit(['/', '#']).take(1).map(str::to_owned));
        let sought = if self.order == Order::BySubject { &last_part } else { &self.words };
        let (words, mut rows) = (WordMatcher::new(sought), Vec::new());
        pieces.extend(piece_of_hubs(layout, self.order, partition, &words).map(Arc::new));
        sought.iter().for_each(|word| rows_of_part(word, |row| rows.push(row)));
        // This mixes those of all words.
        rows.sort_unstable();
        rows.dedup();
        let reader = |(bit, &key): (usize, &Option<Id>)| {
            Some((bit, key?, partition.reader(Order::ByObject).in_small_portions()))
        };
        let readers = &mut self.properties.iter().enumerate().filter_map(reader).collect();
        let finder = LabelFinder { request: self, layout, partition, words, rows, pieces };
        Some(match self.closest {
            Some(count) => LabelsPage { found: finder.closest(count, readers), next: None },
            None => finder.page(readers),
        })
    }
}

/// A hub's triples may all lie elsewhere, so no segment here need list it.
fn piece_of_hubs(layout: &Layout, order: Order, partition: &Partition, words: &WordMatcher) -> Option<Piece> {
    let (hubs, kind) = match order {
        Order::ByObject => (&layout.hubs, Kind::Literal),
        Order::BySubject => (&layout.hub_subjects, Kind::Iri),
    };
    let hubs = hubs.range(Id::of_kinds(kind..=kind)).map(|(&hub, _)| hub);
    let hubs = Vec::from_iter(hubs.filter(|hub| hub.partition() == partition.index));
    let (mut text, mut labels) = (String::new(), Vec::new());
    partition.texts(&hubs, |position, term| {
        let start = text.len();
        match fold_term(term, &mut text).filter(|()| words.are_in(&text.as_bytes()[start..])) {
            Some(()) => labels.push((hubs[position].sequence(), start as u32..text.len() as u32)),
            None => text.truncate(start),
        }
    });
    (!labels.is_empty()).then(|| Piece::new(0..TERMS_MAX, &text, labels))
}

impl LabelFinder<'_> {
    /// Looks for the labels that have whole words first, and for others only if those are too few. Hubs may turn out to be no
    /// labels, so they come on top of the `count`.
    fn closest(&self, count: usize, readers: &mut PropertyReaders) -> Vec<FoundLabel> {
        let words = self.words.words;
        let whole = Vec::from_iter(words.iter().flat_map(|word| tokens(word)).flat_map(rows_of_token));
        let begun = Vec::from_iter(tokens(&words[0]).flat_map(rows_of_start));
        let (phrase_length, mut best) = (length(&words.join(" ")), BTreeSet::<FoundLabel>::new());
        let mut hubs = BTreeSet::new();
        for (ranks, own_rows) in [(0..=2, whole), (3..=3, begun), (4..=4, Vec::new())] {
            let rows = [&own_rows[..], &self.rows].concat();
            if best.len() == count {
                break;
            }
            for piece in &self.pieces {
                _ = piece.search(&self.words, &rows, |sequence, label, is_match| {
                    let mut distance = Distance::new(*ranks.start(), label);
                    distance.rank = distance.rank.max((distance.length > phrase_length).into());
                    let worst =
                        best.last().filter(|_| best.len() == count).map(|it| (it.distance, it.id.sequence()));
                    let is_too_far = |distance| worst.is_some_and(|worst| (distance, sequence) >= worst);
                    if is_too_far(distance) {
                        return ControlFlow::Break(());
                    }
                    if is_match {
                        distance.rank = self.words.rank(label);
                        if ranks.contains(&distance.rank)
                            && !is_too_far(distance)
                            && let Some(found) = self.confirmed(sequence, distance, readers)
                        {
                            if self.layout.is_hub(found.id) { &mut hubs } else { &mut best }.insert(found);
                        }
                        if best.len() > count {
                            best.pop_last();
                        }
                    }
                    ControlFlow::Continue(())
                });
            }
        }
        best.into_iter().chain(hubs).collect()
    }

    /// The next matches in the order of their ids, wherever the pieces end.
    fn page(&self, readers: &mut PropertyReaders) -> LabelsPage {
        let (mut found, mut start) = (Vec::new(), self.request.from);
        loop {
            let pieces = self.pieces.iter().filter(|piece| piece.sequences.contains(&start));
            let Some(end) = pieces.clone().map(|piece| piece.sequences.end).min() else {
                return LabelsPage { found, next: None };
            };
            let mut matches = Vec::new();
            for piece in pieces {
                _ = piece.search(&self.words, &self.rows, |sequence, label, is_match| {
                    if is_match && (start..end).contains(&sequence) && self.may_be_sought(label) {
                        matches.push((sequence, self.words.rank(label)));
                    }
                    ControlFlow::Continue(())
                });
            }
            matches.sort_unstable();
            matches.dedup();
            for (sequence, rank) in matches {
                let Some(label) = self.confirmed(sequence, Distance::new(rank, ""), readers) else {
                    continue;
                };
                if found.len() == self.request.found_max {
                    return LabelsPage { found, next: Some(sequence) };
                }
                found.push(label);
            }
            start = end;
        }
    }

    /// Spares reading most of the IRIs that only contain an id.
    fn may_be_sought(&self, folded: &str) -> bool {
        let is_before_id = |start: &str| start.is_empty() || start.ends_with(['_', '=']);
        self.request.order == Order::ByObject
            || folded.strip_suffix(&self.words.words[0]).is_some_and(is_before_id)
    }

    /// What to report of a term that an index lists, if anything.
    fn confirmed(
        &self,
        sequence: u32,
        distance: Distance,
        readers: &mut PropertyReaders,
    ) -> Option<FoundLabel> {
        let (view, owner) = (self.request.view, self.partition.index);
        if self.request.order == Order::BySubject {
            let (id, mut has_id) = (Id::new(Kind::Iri, owner, sequence), false);
            self.partition.texts(&[id], |_, term| has_id = ends_in_id(term, &self.request.words[0]));
            let id = view.likely_key((id, self.partition.representatives(&[id])[0]));
            return has_id.then_some(FoundLabel { distance, id, properties: 0, thing: None });
        }
        let (id, mut properties, mut entries) = (Id::new(Kind::Literal, owner, sequence), 0, Vec::new());
        for (bit, property, reader) in readers {
            let (mut span, mut is_value) = (Span::key(*property, id), self.layout.is_hub(id));
            while !is_value && reader.read(&mut span, &mut entries) {
                is_value = entries.iter().any(|&entry| view.shows(entry));
            }
            properties |= u16::from(is_value) << *bit;
        }
        (properties != 0).then_some(FoundLabel { distance, id, properties, thing: None })
    }
}
