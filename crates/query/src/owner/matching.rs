//! Joins triple patterns inside one partition, for as long as the next look-up is its own.
//!
//! A binding that needs another partition, or more work than fits the page, goes back to the reader with
//! the number of patterns it has passed. So a star on one subject costs one round trip without anybody
//! having to recognise it, and only the first pattern's position is needed to resume.

use std::ops::ControlFlow;

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Layout, Order, Partition};

use super::{CliqueSizes, scanner::Scanner, texts};
use crate::{
    View,
    names::Texts,
    recent::{Prefetch, Prefetched, TERM_BYTES_MAX, UNASKED_MAX},
    search::{Binding, Found, Page, PageRequest, Search, route},
};

/// Entries read and look-ups made for one page: in step with its size, and some milliseconds at most.
const WORK_PER_ROW: usize = 64;
const WORK_RANGE: (usize, usize) = (1 << 10, 1 << 16);
/// A later pattern with more matches than this for one binding gets pages of its own.
const FAN_OUT_MAX: usize = 256;

/// The matches of those patterns of `prefetch` that have few, all of them here. `ids` are those of the request's terms.
pub(super) fn prefetched(
    layout: &Layout,
    partition: &Partition,
    prefetch: &Prefetch,
    ids: &[Option<(Id, Id)>],
) -> Vec<Prefetched> {
    let mut scanner = Scanner::new(partition, prefetch.view, prefetch.aliases_as);
    let matches = |&(term, order, predicate): &(usize, Order, Option<Id>)| {
        let key = Some(prefetch.view.likely_key(ids[term]?));
        let pattern = if order == Order::BySubject { [key, predicate, None] } else { [None, predicate, key] };
        route(layout, pattern).0.filter(|&owner| owner == partition.index)?;
        Some(Prefetched { pattern, triples: scanner.gather(order, pattern, UNASKED_MAX, &mut 0)? })
    };
    prefetch.patterns.iter().filter_map(matches).collect()
}

pub(super) fn page(layout: &Layout, partition: &Partition, request: &PageRequest) -> Page {
    let search = &*request.search;
    let patterns = &search.patterns[request.stage..];
    let scanner = |_| Scanner::new(partition, search.view, search.aliases_as);
    let mut scanners: Vec<_> = patterns.iter().map(scanner).collect();
    let (first, later) = scanners.split_first_mut().expect("a pattern to match");
    let sizes = (search.view == View::Expanded && search.counted && !search.folded.is_empty())
        .then(|| CliqueSizes::new(partition));
    let mut matcher =
        Matcher { layout, partition, request, sizes, found: Vec::new(), folded: HashMap::new() };

    let (mut work, mut from) = (0, request.from);
    let matches_max = search.matches_max_at(request.stage);
    for (done, binding) in request.bindings.iter().enumerate() {
        if done > 0 && matcher.is_full(work, 1) {
            return matcher.into_page(done, from, work);
        }
        let (mut extended, mut taken, mut matches) = (binding.clone(), 0, 0);
        let pattern = binding.apply(patterns[0]);
        let stopped = first.scan(route(layout, pattern).1, pattern, from, &mut work, |triple, work| {
            // A page always makes progress. A limited look-up is never split, so its limit needs no memory.
            if matches_max.map_or_else(|| taken > 0 && matcher.is_full(*work, 1), |max| matches >= max) {
                return ControlFlow::Break(());
            }
            taken += 1;
            extended.ids.copy_from_slice(&binding.ids);
            if extended.bind(patterns[0], triple) {
                matcher.advance(request.stage + 1, &mut extended, later, work);
                matches += 1;
            }
            ControlFlow::Continue(())
        });
        if let (ControlFlow::Break(from), None) = (stopped, matches_max) {
            return matcher.into_page(done, from, work);
        }
        from = Entry::default();
    }
    matcher.into_page(request.bindings.len(), from, work)
}

struct Matcher<'a> {
    layout: &'a Layout,
    partition: &'a Partition,
    request: &'a PageRequest,
    sizes: Option<CliqueSizes<'a>>,
    found: Vec<Found>,
    /// Whole matches less their folded variables, each with the number of solutions it stands for.
    folded: HashMap<Binding, u64>,
}

impl Matcher<'_> {
    fn is_full(&self, work: usize, slack: usize) -> bool {
        let work_max = (self.request.found_max * WORK_PER_ROW).clamp(WORK_RANGE.0, WORK_RANGE.1);
        work >= work_max * slack || self.found.len() + self.folded.len() >= self.request.found_max * slack
    }

    /// Takes `binding`, which has passed `stage` patterns, as far as this partition can.
    fn advance(&mut self, stage: usize, binding: &mut Binding, scanners: &mut [Scanner], work: &mut usize) {
        let search: &Search = &self.request.search;
        let Some((scanner, later)) = scanners.split_first_mut() else { return self.finish(binding) };
        let pattern = binding.apply(search.patterns[stage]);
        let (owner, order) = route(self.layout, pattern);
        let goes_on = owner == Some(self.partition.index) && !self.is_full(*work, 4);
        let Some(triples) = goes_on.then(|| scanner.gather(order, pattern, FAN_OUT_MAX, work)).flatten()
        else {
            return self.found.push(Found { stage, binding: binding.clone(), count: 1 });
        };
        let mut extended = binding.clone();
        let mut room = search.matches_max_at(stage).unwrap_or(usize::MAX);
        for triple in triples {
            extended.ids.copy_from_slice(&binding.ids);
            if room > 0 && extended.bind(search.patterns[stage], triple) {
                self.advance(stage + 1, &mut extended, later, work);
                room -= 1;
            }
        }
    }

    fn finish(&mut self, binding: &mut Binding) {
        let search: &Search = &self.request.search;
        if search.folded.is_empty() {
            let stage = search.patterns.len();
            return self.found.push(Found { stage, binding: binding.clone(), count: 1 });
        }
        let mut count = 1_u64;
        for &variable in &search.folded {
            let id = binding.ids[variable].expect("a whole match binds every variable");
            let size = match &mut self.sizes {
                Some(sizes) if id.is_resource() => {
                    let known_here = id.partition() == self.partition.index && !self.layout.is_hub(id);
                    known_here.then(|| sizes.of(id))
                }
                _ => Some(1),
            };
            if let Some(size) = size {
                count = count.saturating_mul(size);
                binding.ids[variable] = None;
            }
        }
        match self.folded.get_mut(binding) {
            Some(sum) => *sum = sum.saturating_add(count),
            None => drop(self.folded.insert(binding.clone(), count)),
        }
    }

    fn into_page(mut self, done: usize, from: Entry, work: usize) -> Page {
        let stage = self.request.search.patterns.len();
        self.found.extend(self.folded.drain().map(|(binding, count)| Found { stage, binding, count }));
        let texts = self.own_texts();
        Page { found: self.found, done, from, work: work + texts.1.len(), texts }
    }

    /// The texts that the reader will want of this partition, if they are few.
    fn own_texts(&self) -> Texts {
        let (search, texts_max) = (&self.request.search, self.request.texts_max);
        let named =
            self.found.iter().flat_map(|found| search.named.iter().filter_map(|&at| found.binding.ids[at]));
        let mut own = Vec::from_iter(named.filter(|id| id.partition() == self.partition.index));
        own.sort_unstable();
        own.dedup();
        if own.is_empty() || own.len() > texts_max {
            return Texts::default();
        }
        texts(self.layout, self.partition, search.view, &own, own.len() * TERM_BYTES_MAX)
    }
}
