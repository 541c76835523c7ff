//! Counts and estimates, which are read off the segments without going through their triples.

use std::cmp::Reverse;

use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Layout, Order, Partition, Span};

use super::cliques::for_each_clique;
use crate::request::counts::{Aliases, CountedPredicates, OBJECTS_COUNTED_MAX};
use crate::request::pattern::{route, span, visible};
use crate::{Estimate, Pattern};

const STRATA: u32 = 8;
const KEYS_SAMPLED: usize = 32;
/// To draw one of so many matches, they are read.
const READ_TO_DRAW_MAX: u64 = 1 << 10;

pub(super) fn stored_counts(partition: &Partition) -> (u64, Aliases) {
    let count = |order, span| partition.reader(order).count(span);
    let blank = Span::keys(Id::ALIAS_OF, Id::of_kinds(Kind::Blank..=Kind::Blank));
    let all = count(Order::BySubject, Span::predicate(Id::ALIAS_OF));
    let of_blank_nodes = count(Order::BySubject, blank) + count(Order::ByObject, blank);
    (count(Order::BySubject, visible()), Aliases { all, of_blank_nodes })
}

pub(super) fn by_predicate(partition: &Partition, wanted: &CountedPredicates) -> Vec<(Id, u64)> {
    let mut reader = partition.reader(Order::BySubject);
    let predicates = match *wanted {
        CountedPredicates::Among(ref predicates) => predicates.clone(),
        CountedPredicates::From(first, limit) => {
            let start = Span::predicate(first).start.max(visible().start);
            reader.predicates(Span { start, ..visible() }).take(limit).collect()
        }
    };
    predicates.into_iter().map(|predicate| (predicate, reader.count(Span::predicate(predicate)))).collect()
}

pub(super) fn largest_cliques(layout: &Layout, partition: &Partition, wanted: usize) -> Vec<(Id, u64)> {
    let keep_largest = |cliques: &mut Vec<(Id, u64)>| {
        cliques.sort_by_key(|&(id, aliases)| (Reverse(aliases), id));
        cliques.truncate(wanted);
    };
    // Only all partitions together know the size of a hub's clique, so none may leave its part out.
    let (mut hubs, mut others) = (Vec::new(), Vec::new());
    for_each_clique(partition, |clique| {
        if layout.is_hub(clique.0) { &mut hubs } else { &mut others }.push(clique);
        if others.len() / 2 >= wanted {
            keep_largest(&mut others);
        }
    });
    keep_largest(&mut others);
    [hubs, others].concat()
}

/// For a pattern with a predicate.
pub(super) fn estimate(partition: &Partition, pattern: Pattern) -> Estimate {
    let count = |order, span| partition.reader(order).count(span) as f64;
    let triples = match pattern {
        [_, None, _] => return Estimate::default(),
        [Some(subject), Some(predicate), _] => count(Order::BySubject, Span::key(predicate, subject)),
        [None, Some(predicate), Some(object)] => count(Order::ByObject, Span::key(predicate, object)),
        [None, Some(predicate), None] => {
            let [subjects, objects] =
                [Order::BySubject, Order::ByObject].map(|order| own_keys(partition, order, predicate));
            return Estimate {
                triples: count(Order::BySubject, Span::predicate(predicate)),
                subjects,
                objects,
            };
        }
    };
    Estimate::distinct(triples)
}

/// The answer to [`Request::Draw`](crate::Request::Draw).
pub(super) fn draw(
    layout: &Layout,
    partition: &Partition,
    patterns: &[(Pattern, u64)],
) -> Vec<Option<(u64, [Id; 3])>> {
    let mut readers = [Order::BySubject, Order::ByObject].map(|order| partition.reader(order));
    let draw = |&(pattern, choice): &(Pattern, u64)| {
        let order = route(layout, pattern).1;
        let (reader, mut span) = (&mut readers[order as usize], span(order, pattern));
        let all = reader.count(span);
        let (mut count, mut position) = (all, choice.checked_rem(all)?);
        while count > READ_TO_DRAW_MAX {
            span.start = reader.first_from(span.start)?;
            let middle = Entry::from_bits(span.start.bits().midpoint(span.end.bits())).bare();
            match reader.count(Span { end: middle, ..span }) {
                before if before > position => (span.end, count) = (middle, before),
                before => (span.start, count, position) = (middle, count - before, position - before),
            }
        }
        let mut live = Vec::new();
        reader.for_each(span, |entry| live.extend(entry.is_live().then_some(entry)));
        Some((all, live.get(position as usize)?.triple(order)))
    };
    patterns.iter().map(draw).collect()
}

/// About how many terms of `partition` are keys of `predicate`. Terms that came together are alike, so it samples those of
/// several ages, and of each kind.
fn own_keys(partition: &Partition, order: Order, predicate: Id) -> f64 {
    let (mut reader, terms) = (partition.reader(order), partition.term_count());
    let ages = |kind| (0..STRATA).map(move |part| Id::new(kind, 0, terms / STRATA * part));
    let starts = [Kind::Iri, Kind::Blank, Kind::Literal].into_iter().flat_map(ages).chain([Id::MAX]);
    let starts = Vec::from_iter(starts.map(|key| Span::key(predicate, key).start));
    let keys = starts.windows(2).map(|ends| {
        let (all, mut rest) = (reader.count(Span { start: ends[0], end: ends[1] }), ends[0]);
        let (mut own, mut sampled) = (0, 0);
        while all > 0 && sampled < KEYS_SAMPLED {
            let Some(next) = reader.first_from(rest).filter(|&next| next < ends[1]) else { break };
            let of_key = Span::key(predicate, next.key());
            // A key without live triples is gone after a merge.
            if reader.count(of_key) > 0 {
                // A hub is a key in every partition.
                own += u64::from(next.key().partition() == partition.index);
                sampled += 1;
            }
            rest = of_key.end;
        }
        own as f64 * all as f64 / reader.count(Span { start: ends[0], end: rest }).max(1) as f64
    });
    keys.sum()
}

/// The first few objects that `predicate` has in one partition, each with its number of triples there.
pub(super) fn count_by_object(partition: &Partition, predicate: Id) -> Vec<(Id, u64)> {
    let (mut reader, mut rest, mut counts) =
        (partition.reader(Order::ByObject), Span::predicate(predicate), Vec::new());
    while let Some(first) =
        reader.first_from(rest.start).filter(|&first| first < rest.end && counts.len() < OBJECTS_COUNTED_MAX)
    {
        let span = Span::key(predicate, first.key());
        counts.extend(Some((first.key(), reader.count(span))).filter(|&(_, count)| count > 0));
        rest.start = span.end;
    }
    counts
}
