//! One partition's share of the sums that make up a [count](crate::closure::totals).

use std::cmp::Reverse;
use std::ops::ControlFlow;

use hashbrown::DefaultHashBuilder;
use indexmap::IndexMap;
use tessera_store::{Entry, Id, Layout, Partition, Reader, Span, Table};

use super::cliques::CliqueCursor;
use crate::AliasCounts;
use crate::request::pattern::visible;
use crate::request::totals::{Summand, Total, TotalsFilter, TotalsPage, TotalsRequest};

/// Entries read for one page: a few tenths of a second at most.
const WORK_MAX: usize = 1 << 22;
/// The most that one key costs, whose further entries are only counted.
const KEY_WORK_MAX: u64 = 1024;
/// What a look-up costs, in entries.
const LOOK_UP_WORK: usize = 8;
/// The totals of a page that is reduced need not fit the size that was asked for.
const REDUCED_TOTALS_MAX: usize = 1 << 18;

pub(super) fn page(
    layout: &Layout,
    partition: &Partition,
    aliases: &AliasCounts,
    request: &TotalsRequest,
) -> TotalsPage {
    let mut reader = partition.reader(request.order);
    let awaits_sizes = request.sum == Summand::AliasesTimesValue;
    let totals_max = if request.is_reduced() { REDUCED_TOTALS_MAX } else { request.totals_max };
    let mut sums = PageTotals { counts: IndexMap::default(), totals_max, work: 0 };

    let mut cliques = None;
    let span = request.predicate.map_or(visible(), Span::predicate);
    let shows_aliases = request.aliases_as.is_some_and(|it| request.predicate.is_none_or(|only| only == it));
    let mut predicates =
        Table::from_iter(reader.predicates(Span { end: span.end.min(visible().end), ..span }));
    predicates.extend(shows_aliases.then_some(Id::ALIAS_OF));

    let next = predicates.iter().filter(|&it| it >= request.from.predicate()).find_map(|predicate| {
        let keys = if request.sum == Summand::EntriesByKey { request.keys.clone() } else { Id::MIN..Id::MAX };
        let mut span = Span::keys(predicate, keys);
        span.start = span.start.max(request.from);
        while !span.is_empty() && !sums.is_full() {
            match request.sum {
                Summand::Entries => sums.count_all(&mut reader, &mut span),
                Summand::EntriesByKey => sums.count_by_key(&mut reader, &mut span),
                sum => {
                    let new = || CliqueCursor::new(layout, partition, aliases, &request.hubs);
                    sums.add_aliases(&mut reader, &mut span, cliques.get_or_insert_with(new), sum)
                }
            }
        }
        sums.is_full().then_some(span.start)
    });
    let total = |((stored, end), count)| {
        let predicate = request.aliases_as.filter(|_| stored == Id::ALIAS_OF).unwrap_or(stored);
        Total { predicate, end, count }
    };
    let (mut totals, mut left_out) = (Vec::from_iter(sums.counts.into_iter().map(total)), 0);
    match &request.wanted {
        &TotalsFilter::Largest(sent) if totals.len() > sent => {
            left_out = totals.select_nth_unstable_by_key(sent, |total| Reverse(total.count)).1.count;
            totals.truncate(sent);
        }
        TotalsFilter::Only(ends) => {
            totals.retain(|total| total.end.is_some_and(|end| ends.binary_search(&end).is_ok()))
        }
        TotalsFilter::All | TotalsFilter::Largest(_) => {}
    }
    TotalsPage { totals, awaits_sizes, left_out, next, work: sums.work }
}

/// Each way of counting takes something off the start of a span, which is of one predicate. A page ends right after
/// the live entry or key that fills it, wherever blocks end and whatever retired entries there are.
struct PageTotals {
    counts: IndexMap<(Id, Option<Id>), u64, DefaultHashBuilder>,
    totals_max: usize,
    work: usize,
}

impl PageTotals {
    fn is_full(&self) -> bool {
        self.work >= WORK_MAX || self.counts.len() >= self.totals_max
    }

    fn add(&mut self, predicate: Id, end: Option<Id>, count: u64) {
        if count > 0 {
            *self.counts.entry((predicate, end)).or_default() += count;
        }
    }

    fn count_all(&mut self, reader: &mut Reader, span: &mut Span) {
        let count = reader.count(*span);
        self.add(span.start.predicate(), None, count);
        self.work += if count > 0 { LOOK_UP_WORK } else { 0 };
        span.start = span.end;
    }

    fn count_by_key(&mut self, reader: &mut Reader, span: &mut Span) {
        let predicate = span.start.predicate();
        count_by_key(reader, span, |key, count| {
            self.add(predicate, Some(key), count);
            self.work += count.min(KEY_WORK_MAX) as usize;
            if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
    }

    /// Skips back and forth between the keys and the `cliques`, so that what is in only one of them costs little.
    fn add_aliases(
        &mut self,
        reader: &mut Reader,
        span: &mut Span,
        cliques: &mut CliqueCursor,
        sum: Summand,
    ) {
        let (mut clique_from, mut last_key) = (cliques.start(), None);
        let (predicate, mut entries, mut without_end) = (span.start.predicate(), Vec::new(), 0);
        while !span.is_empty() && !self.is_full() {
            let key = reader.first_from(span.start).filter(|&first| first < span.end).map(Entry::key);
            let Some((clique, aliases)) = key.and_then(&mut clique_from) else {
                span.start = span.end;
                break;
            };
            let mut own = Span::key(predicate, clique);
            own.start = own.start.max(span.start);
            reader.read(&mut own, &mut entries);
            span.start = own.start;
            for entry in entries.iter().filter(|entry| entry.is_live() && aliases > 0) {
                let value = entry.value();
                match sum {
                    Summand::AliasesByValue => self.add(predicate, Some(value), aliases),
                    Summand::AliasesTimesValue if value.is_resource() => {
                        self.add(predicate, Some(value), aliases)
                    }
                    _ => without_end += aliases,
                }
                self.work += if last_key.replace(clique) == Some(clique) { 1 } else { LOOK_UP_WORK };
                if self.is_full() {
                    span.start = Span::triple(*entry).end;
                    break;
                }
            }
        }
        self.add(predicate, None, without_end);
    }
}

/// Takes keys off a `span` of one predicate until `take` breaks, and hands it those with live entries, and how many they have.
/// The last key of the entries that are read together may be a giant class, so its others are only counted.
pub(super) fn count_by_key(
    reader: &mut Reader,
    span: &mut Span,
    mut take: impl FnMut(Id, u64) -> ControlFlow<()>,
) {
    let (predicate, mut entries) = (span.start.predicate(), Vec::new());
    while reader.read(span, &mut entries) {
        for same in entries.chunk_by(|one, other| one.key() == other.key()) {
            let (key, mut count) = (same[0].key(), same.iter().filter(|it| it.is_live()).count() as u64);
            let rest = Span { start: span.start, end: Span::key(predicate, key).end };
            if !rest.is_empty() {
                count += reader.count(rest);
                span.start = rest.end;
            }
            if count > 0 && take(key, count).is_break() {
                return span.start = rest.end;
            }
        }
    }
    span.start = span.end;
}
