//! Counts the triples of a predicate, or of all, without reading most of them.
//!
//! A stored triple stands for `(1 + a) × (1 + b)` triples of the closure, if its subject has `a` aliases and its object
//! `b`. That is `1 + b + a × (1 + b)`, and each of the three is summed by the partitions that know it:
//!
//! - The stored triples are counted off the headers of their blocks.
//! - The owner of a clique reads the triples that have it as object, and adds its aliases for each.
//! - It also reads those that have it as subject, and [asks](Closure::fold_ends) for the sizes of their objects' cliques.
//!
//! To count by object or by subject, that end stays a key that stands for its whole clique, and two sums are left.
//! If only the largest counts are wanted, a first pass finds out which keys can have them.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Order};

use crate::{Closure, Reply, Request, View, error::Result, shards::expect_reply};

const WAVE_TOTALS_MAX: usize = 1 << 19;
const PAGE_TOTALS_MIN: usize = 4;
/// To find the largest counts, a page sends so many totals, and four more for each that is wanted.
const LARGEST_SENT_MIN: usize = 256;
/// Beyond so many wanted, or keys in the running, it is given up.
const LARGEST_MAX: usize = 1000;
const CONTENDERS_MAX: usize = 1 << 19;

/// Which triples to count. They are always counted by predicate.
pub(crate) struct Counting {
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
    /// If only one partition's parts of the counts are wanted.
    pub partition: Option<usize>,
}

/// Counts the terms that another one represents.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Aliases {
    pub(crate) all: u64,
    /// Those that are blank nodes, plus those whose representatives are.
    pub(crate) of_blank_nodes: u64,
}

/// Which of a page's totals are sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wanted {
    All,
    Largest(usize),
    /// Those of these ends, which are in order.
    Only(Arc<[Id]>),
}

/// Part of the count of one predicate, and perhaps of one subject or object. There may be more parts for the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Total {
    pub predicate: Id,
    pub end: Option<Id>,
    pub count: u64,
}

/// What a partition adds up over the live entries of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sum {
    Entries,
    EntriesByKey,
    /// The aliases of each entry's key.
    Aliases,
    AliasesByValue,
    /// The same, to be multiplied by the size of the value's clique.
    AliasesTimesValue,
}

/// Asks one partition for a page of one sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TotalsRequest {
    pub(crate) sum: Sum,
    pub(crate) order: Order,
    pub(crate) predicate: Option<Id>,
    /// The predicate under which the records of cliques show, if they do.
    pub(crate) aliases_as: Option<Id>,
    /// The hubs that have aliases, and how many, in order. No partition knows that by itself.
    pub(crate) hubs: Arc<[(Id, u64)]>,
    /// For [`Sum::EntriesByKey`].
    pub(crate) keys: Range<Id>,
    pub(crate) wanted: Wanted,
    pub(crate) from: Entry,
    pub(crate) totals_max: usize,
}

/// What one partition has added up, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TotalsPage {
    pub(crate) totals: Vec<Total>,
    /// Whether the totals are yet to be multiplied by the sizes of their ends' cliques.
    pub(crate) awaits_sizes: bool,
    /// The largest count that [`Wanted::Largest`] has left out.
    pub(crate) left_out: u64,
    pub(crate) next: Option<Entry>,
    /// How many entries were read and look-ups made.
    pub(crate) work: usize,
}

impl TotalsRequest {
    pub(crate) fn reads_cliques(&self) -> bool {
        !matches!(self.sum, Sum::Entries | Sum::EntriesByKey)
    }

    /// Whether most of the totals are folded or left out before they reach the reader.
    pub(crate) fn is_reduced(&self) -> bool {
        self.sum == Sum::AliasesTimesValue || !matches!(self.wanted, Wanted::All)
    }
}

impl Closure {
    /// Hands `take` the parts of the counts, a wave at a time. The first wave has about `wave_totals`.
    pub(crate) fn totals(
        &self,
        counting: &Counting,
        wave_totals: usize,
        take: &mut dyn FnMut(Vec<Total>) -> Result<()>,
    ) -> Result<()> {
        let mut wanted = Wanted::All;
        if let Some(largest @ 1..=LARGEST_MAX) = counting.largest {
            let (mut seen, mut unseen_max) = (HashMap::<Id, u64>::new(), 0_u64);
            let first_pass = Wanted::Largest(LARGEST_SENT_MIN + 4 * largest);
            self.pass(counting, first_pass, wave_totals, &mut |totals, left_out| {
                unseen_max =
                    if seen.len() > CONTENDERS_MAX { u64::MAX } else { unseen_max.saturating_add(left_out) };
                for total in totals.into_iter().filter(|_| unseen_max < u64::MAX) {
                    *seen.entry(total.end.expect("a count by key")).or_default() += total.count;
                }
                take(Vec::new())
            })?;
            wanted = contenders(&seen, unseen_max, largest).map_or(Wanted::All, Wanted::Only);
        }
        self.pass(counting, wanted, wave_totals, &mut |totals, _| take(totals))
    }

    /// `take` also gets the most that the wave has left out of any one count.
    fn pass(
        &self,
        &Counting { view, predicate, by, ref keys, is_exact, partition, .. }: &Counting,
        wanted: Wanted,
        mut wave_totals: usize,
        take: &mut dyn FnMut(Vec<Total>, u64) -> Result<()>,
    ) -> Result<()> {
        let aliases_as = self.aliases_as(view)?;
        let mut add_up = |(sum, order): (Sum, Order), hubs: Arc<[(Id, u64)]>| {
            let (wanted, from) = (wanted.clone(), Entry::default());
            let request = TotalsRequest {
                sum,
                order,
                predicate,
                aliases_as,
                hubs,
                keys: keys.clone(),
                wanted,
                from,
                totals_max: 0,
            };
            self.add_up(&request, partition, &mut wave_totals, take)
        };
        add_up(
            by.map_or((Sum::Entries, Order::BySubject), |order| (Sum::EntriesByKey, order)),
            Arc::default(),
        )?;
        if view != View::Expanded || !is_exact || (partition.is_none() && self.aliases()?.all == 0) {
            return Ok(());
        }
        let of_cliques: &[_] = match by {
            None => &[(Sum::Aliases, Order::ByObject), (Sum::AliasesTimesValue, Order::BySubject)],
            Some(Order::ByObject) => &[(Sum::AliasesByValue, Order::BySubject)],
            Some(Order::BySubject) => &[(Sum::AliasesByValue, Order::ByObject)],
        };
        let hubs = self.hubs_with_aliases()?;
        of_cliques.iter().try_for_each(|&sum| add_up(sum, hubs.clone()))
    }

    /// Takes every partition, or `only` one, through all the pages of one sum.
    fn add_up(
        &self,
        first: &TotalsRequest,
        only: Option<usize>,
        wave_totals: &mut usize,
        take: &mut dyn FnMut(Vec<Total>, u64) -> Result<()>,
    ) -> Result<()> {
        let mut waiting = VecDeque::from_iter(self.partitions(only).into_iter().map(|it| (it, first.from)));
        while !waiting.is_empty() {
            *wave_totals = (*wave_totals).clamp(PAGE_TOTALS_MIN, WAVE_TOTALS_MAX);
            let wave = Vec::from_iter(waiting.drain(..waiting.len().min(*wave_totals / PAGE_TOTALS_MIN)));
            let totals_max = *wave_totals / wave.len();
            let request = |&(partition, from)| {
                (partition, Request::Totals(TotalsRequest { from, totals_max, ..first.clone() }))
            };
            let replies = self.ask(wave.iter().map(request).collect())?;
            let (mut totals, mut left_out) = (Vec::new(), 0);
            for ((partition, _), mut reply) in wave.into_iter().zip(replies) {
                self.fold_ends(&mut reply)?;
                let page = expect_reply!(reply, Reply::Totals(page) => page);
                waiting.extend(page.next.map(|from| (partition, from)));
                totals.extend(page.totals);
                left_out += page.left_out;
            }
            take(totals, left_out)?;
            *wave_totals = wave_totals.saturating_mul(4);
        }
        Ok(())
    }

    /// Shrinks a reply that [awaits](Reply::awaits_sizes) the sizes of other partitions' cliques to a number for each
    /// predicate. The reader can do that. If each owner does it first, the work is spread, and little is sent.
    pub fn fold_ends(&self, reply: &mut Reply) -> Result<()> {
        let Reply::Totals(page @ TotalsPage { awaits_sizes: true, .. }) = reply else { return Ok(()) };
        let sizes = self.sizes(View::Expanded, page.totals.iter().filter_map(|total| total.end))?;
        let mut counts = HashMap::<Id, u64>::new();
        for Total { predicate, end, count } in page.totals.drain(..) {
            let sum = counts.entry(predicate).or_default();
            *sum = sum.saturating_add(count.saturating_mul(end.map_or(1, |end| sizes.of(end))));
        }
        page.totals.extend(counts.into_iter().map(|(predicate, count)| Total {
            predicate,
            end: None,
            count,
        }));
        page.awaits_sizes = false;
        Ok(())
    }

    /// How many stored triples users see, and how many terms another one represents.
    pub(crate) fn stored_counts(&self) -> Result<(u64, Aliases)> {
        let requests = self.all_partitions().into_iter().map(|partition| (partition, Request::StoredCounts));
        let (mut triples, mut sum) = (0, Aliases::default());
        for reply in self.ask(requests.collect())? {
            let (visible, aliases) =
                expect_reply!(reply, Reply::StoredCounts { visible, aliases } => (visible, aliases));
            triples += visible;
            sum.all += aliases.all;
            sum.of_blank_nodes += aliases.of_blank_nodes;
        }
        Ok((triples, sum))
    }

    /// The second of those, remembered.
    pub(crate) fn aliases(&self) -> Result<Aliases> {
        if let Some(&known) = self.memory.aliases.get() {
            return Ok(known);
        }
        let aliases = self.stored_counts()?.1;
        Ok(*self.memory.aliases.get_or_init(|| aliases))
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
