//! The reader's side of matching triple patterns: sends each binding to where its next look-up lies.
//!
//! Bindings travel in batches, so round trips grow with the number of patterns and pages, not of rows. What one
//! [fetch](super::pages) finds is followed to the last pattern before the next, which bounds memory and gives first answers early.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_store::{Entry, Id, Order};

use super::names::SAME_AS;
use super::pages::{FETCH_ROWS, PAGE_ROWS_MIN, Pages};
use super::totals::CountSpec;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::{is_match, route};
use crate::request::search::{ALL_KEYS, Binding, PageRequest, PartialMatch, Search, Slot, UNASKED_MAX};
use crate::request::totals::Total;
use crate::{Closure, Pattern, Reply, Request, View};

/// The largest fetch, in ids.
const FETCH_IDS_MAX: usize = 1 << 19;
const BINDINGS_PER_REQUEST_MAX: usize = 4096;

impl Search {
    /// If the ends of the first pattern are different variables, of which one or both are only counted, then its matches need
    /// not be read.
    fn as_counting(&self) -> Option<CountSpec> {
        let [start @ Slot::Variable(subject), middle, end @ Slot::Variable(object)] = self.patterns[0] else {
            return None;
        };
        let clauses = self.clauses.iter().flat_map(|clause| clause.branches.iter().flatten());
        let later = Vec::from_iter(self.patterns[1..].iter().chain(clauses).flatten());
        let is_only_counted =
            |variable| self.aggregated.contains(&variable) && !later.contains(&&Slot::Variable(variable));
        let by = match [subject, object].map(is_only_counted) {
            [true, true] => None,
            [true, false] => Some(Order::ByObject),
            [false, true] => Some(Order::BySubject),
            [false, false] => return None,
        };
        let predicate = if let Slot::Constant(id) = middle { Some(id) } else { None };
        let largest = self.largest.filter(|_| predicate.is_some() && by.is_some() && later.is_empty());
        let differ = start != end && middle != start && middle != end;
        // Owners that go on to later patterns count as they go, but the objects' owners do not know the subjects' cliques.
        let pays = later.is_empty() || (by == Some(Order::ByObject) && self.counted && self.has_cliques);
        (differ && pays && self.view != View::Asserted && self.matches_max.is_none()).then_some(CountSpec {
            view: self.view,
            predicate,
            by,
            keys: by.map_or(Id::MIN..Id::MAX, |by| self.keys[by as usize].clone()),
            is_exact: self.counted && self.has_cliques,
            largest,
            partition: self.partition,
        })
    }

    /// The matches that `total` stands for.
    fn found(&self, counting: &CountSpec, total: Total, ids: Vec<Option<Id>>) -> PartialMatch {
        let mut binding = Binding { ids, seed: 0, count: total.count };
        let [subject, predicate, object] = self.patterns[0];
        let end = if counting.by == Some(Order::BySubject) { subject } else { object };
        for (slot, id) in [(predicate, Some(total.predicate)), (end, total.end)] {
            if let Slot::Variable(variable) = slot {
                binding.ids[variable] = id;
            }
        }
        PartialMatch { depth: 1, binding }
    }
}

/// How much of a search is wanted.
#[derive(Clone, Copy)]
pub(crate) struct SearchBounds {
    /// The matches in one partition.
    pub only: Option<usize>,
    /// So many for each pattern, in each partition.
    pub matches_max: Option<usize>,
    /// The size of the first fetch.
    pub fetch_rows: usize,
}

impl SearchBounds {
    pub const NONE: Self = Self { only: None, matches_max: None, fetch_rows: FETCH_ROWS };
}

/// The bindings that a partition has yet to finish, and where the first resumes.
#[derive(Clone)]
struct Cursor {
    bindings: Arc<[Binding]>,
    from: Entry,
}

impl Closure {
    /// A search for `patterns` that aggregates nothing and finds everything.
    pub(crate) fn search_for(&self, view: View, patterns: Vec<[Slot; 3]>) -> Result<Search> {
        let (aliases_as, aggregated, named) = (self.aliases_as(view)?, Vec::new(), Vec::new());
        Ok(Search {
            view,
            aliases_as,
            patterns,
            clauses: Vec::new(),
            aggregated,
            counted: true,
            keys: ALL_KEYS,
            has_cliques: true,
            largest: None,
            matches_max: None,
            named,
            partition: None,
            scan_order: Order::BySubject,
        })
    }

    /// The predicate under which the records of cliques show in `view`, if they do.
    pub(crate) fn aliases_as(&self, view: View) -> Result<Option<Id>> {
        Ok(if view == View::Canonical { self.keys(view, &[SAME_AS])?[0] } else { None })
    }

    /// The matches of each of `patterns` whose subject, or else whose object, has few with its predicate. Most have been
    /// [sent ahead](super::cache). The others are asked for, so that a search takes the same way whatever is cached.
    pub(super) fn few_matches(&self, view: View, patterns: &[Pattern]) -> Result<Vec<Option<Vec<[Id; 3]>>>> {
        let (mut found, mut unknown) = (vec![None; patterns.len()], BTreeMap::<usize, Vec<_>>::new());
        let matching = |position: usize, triples: &[[Id; 3]]| {
            Vec::from_iter(triples.iter().copied().filter(|&triple| is_match(patterns[position], triple)))
        };
        for (position, &[subject, predicate, object]) in patterns.iter().enumerate() {
            let one_ended = [subject, predicate, object.filter(|_| subject.is_none())];
            let Some(owner) = route(self.layout(), one_ended).0 else { continue };
            match self.cache.matches(view, one_ended) {
                Some(known) => found[position] = known.map(|triples| matching(position, &triples)),
                None => unknown.entry(owner).or_default().push((position, one_ended)),
            }
        }
        let aliases_as = if unknown.is_empty() { None } else { self.aliases_as(view)? };
        let requests = unknown.iter().map(|(&owner, asked)| {
            (
                owner,
                Request::FewMatches(view, aliases_as, asked.iter().map(|&(_, pattern)| pattern).collect()),
            )
        });
        let replies = self.ask(requests.collect())?.into_iter();
        let replies = replies.flat_map(|reply| expect_reply!(reply, Reply::FewMatches(matches) => matches));
        for (&(position, _), matches) in unknown.values().flatten().zip(replies) {
            found[position] = matches.triples.as_ref().map(|triples| matching(position, triples));
            self.cache.note_matches(view, matches);
        }
        Ok(found)
    }

    /// Hands `take` every extension of `seeds` that matches. The first fetch is for about `fetch_rows`.
    pub(crate) fn search(
        &self,
        search: Search,
        seeds: Vec<Vec<Option<Id>>>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<PartialMatch>) -> Result<()>,
    ) -> Result<()> {
        let search = Arc::new(search);
        if let Some(counting) =
            search.as_counting().filter(|_| matches!(&seeds[..], [only] if only.iter().all(Option::is_none)))
        {
            return self.totals(&counting, fetch_rows, &mut |totals| {
                let found = totals.into_iter().map(|total| search.found(&counting, total, seeds[0].clone()));
                self.follow(&search, found.collect(), fetch_rows, take)
            });
        }
        let bindings =
            seeds.into_iter().enumerate().map(|(seed, ids)| Binding { ids, seed, count: 1 }).collect();
        self.extend(&search, 0, bindings, fetch_rows, take)
    }

    fn extend(
        &self,
        search: &Arc<Search>,
        depth: usize,
        bindings: Vec<Binding>,
        mut fetch_rows: usize,
        take: &mut dyn FnMut(Vec<PartialMatch>) -> Result<()>,
    ) -> Result<()> {
        let Some(width) = bindings.first().map(|binding| binding.ids.len()) else { return Ok(()) };
        // Every pattern may hold a fetch at once.
        let rows_max = (FETCH_IDS_MAX / (width + 1) / search.patterns.len()).max(PAGE_ROWS_MIN);
        let pattern = search.patterns[depth];
        let constants = pattern.map(|slot| if let Slot::Constant(id) = slot { Some(id) } else { None });
        let only = search.partition.filter(|_| depth == 0);
        if only.is_none()
            && let Some(triples) = self.few_matches(search.view, &[constants])?.remove(0)
        {
            let mut found = bindings
                .iter()
                .flat_map(|binding| {
                    triples.iter().filter_map(move |&triple| {
                        let mut binding = binding.clone();
                        binding.bind(pattern, triple).then_some(PartialMatch { depth: depth + 1, binding })
                    })
                })
                .peekable();
            while found.peek().is_some() {
                fetch_rows = fetch_rows.clamp(PAGE_ROWS_MIN, rows_max);
                self.follow(search, found.by_ref().take(fetch_rows).collect(), fetch_rows, take)?;
                fetch_rows *= 4;
            }
            return Ok(());
        }

        let mut cursors = self.distribute(pattern, bindings);
        cursors.retain(|&(partition, _)| only.is_none_or(|only| only == partition));
        let mut pages = Pages::growing(cursors, fetch_rows, rows_max);
        while pages.remain() {
            let (mut found, fetch_rows) = (Vec::new(), pages.rows);
            let request = |&Cursor { ref bindings, from }: &Cursor, found_max| {
                let (search, bindings) = (search.clone(), bindings.clone());
                let texts_max = UNASKED_MAX / (fetch_rows / found_max);
                Request::Search(PageRequest { search, depth, bindings, from, found_max, texts_max })
            };
            pages.fetch(self, request, |Cursor { bindings, .. }, reply| {
                let page = expect_reply!(reply, Reply::Search(page) => page);
                self.note_texts(search.view, &page.texts);
                found.extend(page.found);
                let left = &bindings[page.done..];
                Ok((!left.is_empty()).then(|| Cursor { bindings: left.into(), from: page.from }))
            })?;
            self.follow(search, found, fetch_rows, take)?;
        }
        Ok(())
    }

    /// Takes what one fetch has found to the last pattern.
    fn follow(
        &self,
        search: &Arc<Search>,
        mut found: Vec<PartialMatch>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<PartialMatch>) -> Result<()>,
    ) -> Result<()> {
        let mut partial = BTreeMap::<usize, Vec<Binding>>::new();
        for found in found.extract_if(.., |found| found.depth < search.patterns.len()) {
            partial.entry(found.depth).or_default().push(found.binding);
        }
        // Also with no matches, so that `take` can stop the search.
        take(found)?;
        partial
            .into_iter()
            .try_for_each(|(depth, bindings)| self.extend(search, depth, bindings, fetch_rows, take))
    }

    /// Sorts `bindings` by the partitions that must see them.
    fn distribute(&self, pattern: [Slot; 3], mut bindings: Vec<Binding>) -> Vec<(usize, Cursor)> {
        let place = |binding: &Binding| {
            let [subject, predicate, object] = binding.apply(pattern);
            (route(self.layout(), [subject, predicate, object]).0, predicate, subject, object)
        };
        bindings.sort_by_cached_key(place);
        let mut cursors = Vec::new();
        for group in bindings.chunk_by(|one, other| place(one).0 == place(other).0) {
            let owners = place(&group[0]).0.map_or(0..self.layout().partitions, |owner| owner..owner + 1);
            for batch in group.chunks(BINDINGS_PER_REQUEST_MAX) {
                let cursor = Cursor { bindings: batch.into(), from: Entry::default() };
                cursors.extend(owners.clone().map(|owner| (owner, cursor.clone())));
            }
        }
        cursors
    }

    /// Hands `take` the matches of each of `patterns`, with its position.
    pub(crate) fn for_each_match(
        &self,
        view: View,
        patterns: impl IntoIterator<Item = Pattern>,
        SearchBounds { only, matches_max, fetch_rows }: SearchBounds,
        mut take: impl FnMut(Vec<(usize, [Id; 3])>) -> Result<()>,
    ) -> Result<()> {
        let anything = self.search_for(view, vec![[0, 1, 2].map(Slot::Variable)])?;
        let seeds = patterns.into_iter().map(Vec::from).collect();
        let triple = |PartialMatch { binding, .. }| {
            (binding.seed, [0, 1, 2].map(|at| binding.ids[at].expect("a match binds every variable")))
        };
        let search = Search { partition: only, matches_max, ..anything };
        self.search(search, seeds, fetch_rows, &mut |found| take(found.into_iter().map(triple).collect()))
    }
}
