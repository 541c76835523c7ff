//! One partition's share of the [ends](crate::closure::ends) of some predicates. Pages end at the same keys however the
//! segments have been merged.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use tessera_rdf::Kind;
use tessera_store::{Id, Layout, Order, Partition, Reader, Span};

use super::cliques::CliqueCursor;
use super::totals::count_by_key;
use crate::AliasCounts;
use crate::request::ends::{Detail, End, EndsPage, EndsRequest, Predicates};

/// For a page that lists few of its keys: some milliseconds.
const TALLIED_MAX: usize = 1 << 18;
/// Under many predicates a page cannot end early, and all its keys may be cliques.
const MAYBE_LISTED_MAX: usize = 1 << 16;
/// A page has room for so much text for each key that it may list.
const TEXT_BYTES_PER_KEY: usize = 128;

pub(super) fn page(
    layout: &Layout,
    partition: &Partition,
    aliases: &AliasCounts,
    request @ &EndsRequest { order, detail, listed_max, .. }: &EndsRequest,
) -> EndsPage {
    let hub_subjects = layout.hub_subjects.keys().filter(|_| order == Order::BySubject);
    let mut hubs = Vec::from_iter(layout.hubs.keys().chain(hub_subjects).copied());
    hubs.sort_unstable();
    let (mut hubs, mut cliques) = (&hubs[..], CliqueCursor::new(layout, partition, aliases, &[]));
    let mut clique_from = cliques.start();
    let (mut page, mut unnamed, mut clique) = (EndsPage::default(), Vec::new(), clique_from(Id::MIN));
    let mut add = |key: Id, triples: u64| {
        if hubs.first().is_some_and(|&hub| hub < key) {
            hubs = &hubs[hubs.partition_point(|&hub| hub < key)..];
        }
        if clique.is_some_and(|(next, _)| next < key) {
            clique = clique_from(key);
        }
        let terms = 1 + clique.filter(|&(next, _)| next == key).map_or(0, |(_, aliases)| aliases);
        if hubs.first() == Some(&key) || terms > 1 && detail > Detail::KindOfKey {
            page.others.push((key, triples));
        } else if detail == Detail::Text {
            unnamed.push((key, triples));
        } else {
            let tally = &mut page.by_kind[key.kind() as usize];
            tally.terms += terms;
            tally.triples = tally.triples.saturating_add(triples.saturating_mul(terms));
        }
        page.work += 1;
        let is_full = page.others.len() + unnamed.len() >= listed_max || page.work >= TALLIED_MAX;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };

    let (mut reader, keys) = (partition.reader(order), request.keys.clone());
    let next = match &request.predicates {
        &Predicates::One(predicate) => {
            let mut span = Span::keys(predicate, keys);
            count_by_key(&mut reader, &mut span, add);
            (!span.is_empty()).then(|| Id::from_bits(span.start.key().bits() + 1))
        }
        Predicates::Many(predicates) => {
            let sequences = match detail {
                Detail::KindOfKey => TALLIED_MAX,
                Detail::Kind => MAYBE_LISTED_MAX,
                Detail::Text => listed_max,
            };
            let (ends, next) = of_many(&mut reader, partition, predicates, &keys, sequences);
            ends.into_iter().for_each(|(key, triples)| _ = add(key, triples));
            next
        }
    };

    let (ids, bytes_max) = (Vec::from_iter(unnamed.iter().map(|end| end.0)), listed_max * TEXT_BYTES_PER_KEY);
    let (named, texts) = &mut page.named;
    partition.texts_within(&ids, bytes_max, |position, text| {
        if texts.text_bytes() + text.len() <= bytes_max {
            texts.push(text);
            named.push((ids[position], std::mem::take(&mut unnamed[position].1)));
        }
    });
    page.others.extend(unnamed.into_iter().filter(|&(_, triples)| triples > 0));
    EndsPage { next, ..page }
}

/// The ends of several `predicates` among the next so many sequence numbers of one kind, and where to go on.
fn of_many(
    reader: &mut Reader,
    partition: &Partition,
    predicates: &[End],
    keys: &Range<Id>,
    sequences: usize,
) -> (Vec<End>, Option<Id>) {
    let (kind, first) = (keys.start.kind(), keys.start.sequence());
    let beyond = partition.term_count().clamp(first, first + sequences as u32);
    let end = match beyond < partition.term_count() {
        true => Id::new(kind, 0, beyond),
        false if kind == Kind::Literal => keys.end,
        false => Id::of_kinds(kind..=kind).end,
    };
    let (mut own, mut foreign) = (vec![0_u64; (beyond - first) as usize], BTreeMap::<Id, u64>::new());
    for &(predicate, weight) in predicates {
        count_by_key(reader, &mut Span::keys(predicate, keys.start..end.min(keys.end)), |key, triples| {
            let sum = match key.partition() == partition.index {
                true => &mut own[(key.sequence() - first) as usize],
                false => foreign.entry(key).or_default(),
            };
            *sum = sum.saturating_add(triples.saturating_mul(weight));
            ControlFlow::Continue(())
        });
    }
    let own = (first..).zip(own).filter(|&(_, triples)| triples > 0);
    let own = own.map(|(sequence, triples)| (Id::new(kind, partition.index, sequence), triples));
    let mut ends = Vec::from_iter(own.chain(foreign));
    ends.sort();
    (ends, (end < keys.end).then_some(end))
}
