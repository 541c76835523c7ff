//! Counts the triples of a predicate, or of all, without reading most of them.
//!
//! A stored triple stands for `(1 + a) × (1 + b)` triples of the closure, if its subject has `a` aliases and its object
//! `b`. That is `1 + b + a × (1 + b)`, and each of the three is summed by the partitions that know it:
//!
//! - The stored triples are counted off the headers of their blocks.
//! - The owner of a clique reads the triples that have it as object, and adds its aliases for each.
//! - It also reads those that have it as subject, and [asks](Closure::apply_clique_sizes) for the sizes of their objects' cliques.
//!
//! To count by object or by subject, that end stays a key that stands for its whole clique, and two sums are left.
//! If only the largest counts are wanted, a first pass finds out which keys can have them.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Order};

use super::pages::{FETCH_ROWS, Pages};
use crate::error::Result;
use crate::request::counts::{Aliases, CliqueRanges};
use crate::request::expect_reply;
use crate::request::stride::Stride;
use crate::request::totals::{Summand, Total, TotalsFilter, TotalsPage, TotalsRequest};
use crate::{Closure, Reply, Request, View};

const FETCH_TOTALS_MAX: usize = 1 << 19;
/// To find the largest counts, a page sends so many totals, and four more for each that is wanted.
const LARGEST_SENT_MIN: usize = 256;
/// With more counts wanted, or more candidate keys, the first pass is given up.
const LARGEST_MAX: usize = 1000;
const CONTENDERS_MAX: usize = 1 << 19;

/// Which triples to count. They are always counted by predicate.
pub(crate) struct CountSpec {
    /// Not [`View::Asserted`], whose triples the blocks' headers do not count.
    pub view: View,
    pub predicate: Option<Id>,
    /// To count by the keys of this order as well.
    pub by: Option<Order>,
    /// The counts of other keys need not be whole.
    pub keys: Range<Id>,
    /// If not, it is enough to learn which counts are not zero.
    pub is_exact: bool,
    /// Keys may be left out if so many others have a larger count. Only for one predicate.
    pub largest: Option<usize>,
    /// If only some partitions' parts of the counts are wanted.
    pub partition: Option<Stride>,
}

impl Closure {
    /// Hands `take` the parts of the counts. The first fetch is for about `fetch_rows`.
    pub(crate) fn totals(
        &self,
        counting: &CountSpec,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<Total>) -> Result<()>,
    ) -> Result<()> {
        let mut wanted = TotalsFilter::All;
        if let Some(largest @ 1..=LARGEST_MAX) = counting.largest {
            let (mut seen, mut unseen_max) = (HashMap::<Id, u64>::new(), 0_u64);
            let first_pass = TotalsFilter::Largest(LARGEST_SENT_MIN + 4 * largest);
            self.pass(counting, true, first_pass, fetch_rows, &mut |totals, left_out| {
                unseen_max =
                    if seen.len() > CONTENDERS_MAX { u64::MAX } else { unseen_max.saturating_add(left_out) };
                for total in totals.into_iter().filter(|_| unseen_max < u64::MAX) {
                    *seen.entry(total.end.expect("a count by key")).or_default() += total.count;
                }
                take(Vec::new())
            })?;
            wanted = contenders(&seen, unseen_max, largest).map_or(TotalsFilter::All, TotalsFilter::Only);
        }
        self.pass(counting, true, wanted, fetch_rows, &mut |totals, _| take(totals))
    }

    /// The same without the stored triples.
    pub(crate) fn totals_of_aliases(
        &self,
        counting: &CountSpec,
        take: &mut dyn FnMut(Vec<Total>) -> Result<()>,
    ) -> Result<()> {
        self.pass(counting, false, TotalsFilter::All, FETCH_ROWS, &mut |totals, _| take(totals))
    }

    /// `take` also gets the most that the fetch has left out of any one count.
    fn pass(
        &self,
        &CountSpec { view, predicate, by, ref keys, is_exact, partition, .. }: &CountSpec,
        wants_stored: bool,
        wanted: TotalsFilter,
        mut fetch_rows: usize,
        take: &mut dyn FnMut(Vec<Total>, u64) -> Result<()>,
    ) -> Result<()> {
        let mut summands =
            vec![by.map_or((Summand::Entries, Order::BySubject), |by| (Summand::EntriesByKey, by))];
        if view == View::Expanded && is_exact && (partition.is_some() || self.aliases()?.all > 0) {
            summands.extend_from_slice(match by {
                None => {
                    &[(Summand::Aliases, Order::ByObject), (Summand::AliasesTimesValue, Order::BySubject)]
                }
                Some(Order::ByObject) => &[(Summand::AliasesByValue, Order::BySubject)],
                Some(Order::BySubject) => &[(Summand::AliasesByValue, Order::ByObject)],
            });
        }
        let (aliases_as, mut hubs) = (self.aliases_as(view)?, Arc::default());
        for (position, (sum, order)) in summands.into_iter().enumerate().skip(usize::from(!wants_stored)) {
            // The first sum needs no cliques.
            if position == 1 {
                hubs = self.hubs_with_aliases()?;
            }
            let request = |&from: &Entry, totals_max| {
                let (hubs, keys, wanted) = (Arc::clone(&hubs), keys.clone(), wanted.clone());
                let request =
                    TotalsRequest { sum, order, predicate, aliases_as, hubs, keys, wanted, from, totals_max };
                Request::Totals(request)
            };
            let cursors = self.partitions(partition).into_iter().map(|it| (it, Entry::default()));
            let mut pages = Pages::growing(cursors, fetch_rows, FETCH_TOTALS_MAX);
            while pages.remain() {
                let (mut totals, mut left_out) = (Vec::new(), 0);
                pages.fetch(self, request, |_, mut reply| {
                    self.apply_clique_sizes(&mut reply)?;
                    let page = expect_reply!(reply, Reply::Totals(page) => page);
                    totals.extend(page.totals);
                    left_out += page.left_out;
                    Ok(page.next)
                })?;
                // Most partitions have the same predicates.
                if by.is_none() {
                    totals = by_predicate(totals.into_iter().map(|total| (total.predicate, total.count)));
                }
                take(totals, left_out)?;
            }
            fetch_rows = pages.rows;
        }
        Ok(())
    }

    /// Shrinks a reply that [awaits](Reply::awaits_sizes) the sizes of other partitions' cliques to a number for each
    /// predicate. The reader can do that. If each owner does it first, the work is spread, and little is sent.
    pub fn apply_clique_sizes(&self, reply: &mut Reply) -> Result<()> {
        let Reply::Totals(page @ TotalsPage { awaits_sizes: true, .. }) = reply else { return Ok(()) };
        let sizes = self.sizes(View::Expanded, page.totals.iter().filter_map(|total| total.end))?;
        let weighed =
            |it: &Total| (it.predicate, it.count.saturating_mul(it.end.map_or(1, |end| sizes.of(end))));
        page.totals = by_predicate(page.totals.iter().map(weighed));
        page.awaits_sizes = false;
        Ok(())
    }

    /// How many stored triples users see, and how many terms another one represents.
    pub(crate) fn stored_counts(&self) -> Result<(u64, Aliases)> {
        self.ask_each(self.all_partitions(), &Request::StoredCounts).map(added_up)
    }

    /// How many terms another one represents.
    pub(crate) fn aliases(&self) -> Result<Aliases> {
        Ok(self.aliases_and_ranges()?.0)
    }

    /// The same, and where their representatives are. It is cached.
    pub fn aliases_and_ranges(&self) -> Result<&(Aliases, CliqueRanges)> {
        if let Some(known) = self.cache.aliases.get() {
            return Ok(known);
        }
        if let Some(upstream) = self.shards.upstream() {
            return Ok(self.cache.aliases.get_or_init(|| upstream.aliases()));
        }
        let of_all =
            |request: Request| self.all_partitions().into_iter().map(move |it| (it, request.clone()));
        let mut counts =
            self.ask(of_all(Request::StoredCounts).chain(of_all(Request::CliqueRanges)).collect())?;
        let ranges = counts.split_off(self.layout().partitions).into_iter();
        let ranges = ranges.flat_map(|reply| expect_reply!(reply, Reply::CliqueRanges(ranges) => ranges));
        Ok(self.cache.aliases.get_or_init(|| (added_up(counts).1, CliqueRanges::new(ranges.collect()))))
    }

    fn hubs_with_aliases(&self) -> Result<Arc<[(Id, u64)]>> {
        let mut hubs =
            Vec::from_iter(self.layout().hubs.keys().chain(self.layout().hub_subjects.keys()).copied());
        hubs.sort_unstable();
        hubs.dedup();
        let sizes = self.sizes(View::Expanded, hubs.iter().copied())?;
        Ok(hubs.into_iter().map(|hub| (hub, sizes.of(hub) - 1)).filter(|&(_, aliases)| aliases > 0).collect())
    }
}

fn by_predicate(parts: impl Iterator<Item = (Id, u64)>) -> Vec<Total> {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|part| part.0);
    let total = |same: &[(Id, u64)]| {
        let count = same.iter().fold(0, |sum: u64, part| sum.saturating_add(part.1));
        Total { predicate: same[0].0, end: None, count }
    };
    parts.chunk_by(|one, other| one.0 == other.0).map(total).collect()
}

fn added_up(stored_counts: Vec<Reply>) -> (u64, Aliases) {
    let (mut triples, mut sum) = (0, Aliases::default());
    for reply in stored_counts {
        let (visible, aliases) =
            expect_reply!(reply, Reply::StoredCounts { visible, aliases } => (visible, aliases));
        triples += visible;
        sum.all += aliases.all;
        sum.of_blank_nodes += aliases.of_blank_nodes;
    }
    (triples, sum)
}

/// The keys that may have one of the `largest` counts, if each count is what was `seen` of it and at most `unseen_max`
/// more. `None` if a key that was never seen may be one of them.
fn contenders(seen: &HashMap<Id, u64>, unseen_max: u64, largest: usize) -> Option<Arc<[Id]>> {
    let mut counts = Vec::from_iter(seen.values().copied());
    counts.sort_unstable();
    let least = counts[counts.len().checked_sub(largest)?].checked_sub(unseen_max).filter(|&it| it > 0)?;
    let mut keys = Vec::from_iter(seen.iter().filter(|(_, count)| **count >= least).map(|(key, _)| *key));
    keys.sort_unstable();
    (keys.len() <= 16 * LARGEST_MAX).then(|| keys.into())
}
