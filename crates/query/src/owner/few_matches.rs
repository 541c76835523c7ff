//! Finds the matches of single patterns that have few, which a reader then joins by itself.

use tessera_store::{Id, Layout, Order, Partition};

use super::scanner::Scanner;
use crate::request::pattern::route;
use crate::request::search::{Prefetch, Prefetched, UNASKED_MAX};
use crate::{Pattern, View};

/// The [`few_matches`] of those patterns of `prefetch` that have all theirs here. `ids` are those of the request's terms.
pub(super) fn prefetched(
    layout: &Layout,
    partition: &Partition,
    prefetch: &Prefetch,
    ids: &[Option<(Id, Id)>],
) -> Vec<Prefetched> {
    let pattern = |&(term, order, predicate): &(usize, Order, Option<Id>)| {
        let key = Some(prefetch.view.likely_key(ids[term]?));
        let pattern = if order == Order::BySubject { [key, predicate, None] } else { [None, predicate, key] };
        (route(layout, pattern).0 == Some(partition.index)).then_some(pattern)
    };
    let patterns = Vec::from_iter(prefetch.patterns.iter().filter_map(pattern));
    few_matches(layout, partition, prefetch.view, prefetch.aliases_as, &patterns)
}

pub(super) fn few_matches(
    layout: &Layout,
    partition: &Partition,
    view: View,
    aliases_as: Option<Id>,
    patterns: &[Pattern],
) -> Vec<Prefetched> {
    let mut scanner = Scanner::new(partition, view, aliases_as);
    let matches = |&pattern: &Pattern| {
        let mut found = Vec::new();
        let is_all = scanner.gather(route(layout, pattern).1, pattern, UNASKED_MAX, &mut 0, &mut found);
        Prefetched { pattern, triples: is_all.then(|| found.into_iter().map(|found| found.triple).collect()) }
    };
    patterns.iter().map(matches).collect()
}
