//! Joins triple patterns inside one partition, for as long as the next look-up is its own.
//!
//! A binding that needs another partition, or more work than fits the page, goes back to the reader with
//! the number of patterns it has passed. So a star on one subject costs one round trip without anybody
//! having to recognise it, and only the first pattern's position is needed to resume.
//!
//! A variable that is only counted (*aggregated*) is unbound as soon as no later pattern has it. Matches that have thereby become equal go on as one, with
//! a count, so a star's combinations are counted without being listed.
//!
//! Every binding that is in hand may end up in the page. So a step is taken only if all its bindings fit, and a page is at most a few
//! times the size that was asked for, however wide and deep the search is.

use std::hash::BuildHasher;
use std::ops::ControlFlow;

use hashbrown::{DefaultHashBuilder, HashTable};
use tessera_store::{Entry, Id, Layout, Order, Partition};

use super::cliques::{CliqueCounter, texts};
use super::scanner::Scanner;
use crate::request::pattern::route;
use crate::request::search::{
    Binding, ClauseKind, Page, PageRequest, PartialMatch, Prefetch, Prefetched, Search, Slot, TERM_BYTES_MAX,
    UNASKED_MAX,
};
use crate::{Pattern, Texts, View};

/// Entries read and look-ups made for one page: in step with its size, and some milliseconds at most.
const WORK_PER_ROW: usize = 64;
const WORK_RANGE: (usize, usize) = (1 << 10, 1 << 16);
/// A later pattern with more matches than this for one binding gets pages of its own.
const FAN_OUT_MAX: usize = 256;
/// A page may grow to so many times its size while it follows up a match of the first pattern, and by so many bytes more.
const SLACK: usize = 4;
const SLACK_BYTES: usize = 256 << 10;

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
        let mut triples = Vec::new();
        let is_all = scanner.gather(route(layout, pattern).1, pattern, UNASKED_MAX, &mut 0, &mut triples);
        Prefetched { pattern, triples: is_all.then_some(triples) }
    };
    patterns.iter().map(matches).collect()
}

pub(super) fn page(layout: &Layout, partition: &Partition, request: &PageRequest) -> Page {
    let search = &*request.search;
    let mut matchers = PatternMatcher::all(partition, search);
    matchers[0].scanner.keys = search.keys.clone();
    let (first, later) = matchers[request.depth..].split_first_mut().expect("a pattern to match");
    let PatternMatcher { scanner, merger, .. } = first;
    let has_sizes = search.view == View::Expanded && search.counted && search.has_cliques;
    let cliques = (has_sizes && !search.aggregated.is_empty()).then(|| CliqueCounter::new(partition));
    let sizes = CliqueWeights { layout, partition: partition.index, cliques };
    let (found, aggregated, hasher, whole) = Default::default();
    let width = request.bindings.first().map_or(0, |binding| binding.ids.len());
    let row_bytes = size_of::<PartialMatch>() + width * size_of::<Option<Id>>();
    let (in_hand, rows_max) = (0, request.found_max * SLACK + SLACK_BYTES / row_bytes);
    let mut matcher =
        Matcher { layout, partition, request, sizes, found, in_hand, rows_max, aggregated, hasher, whole };

    let (mut work, mut from) = (0, request.from);
    let matches_max = search.matches_max_at(request.depth);
    for (done, binding) in request.bindings.iter().enumerate() {
        if done > 0 && matcher.is_full(work, 1) {
            return matcher.into_page(done, from, work);
        }
        let (mut taken, mut matches) = (0, 0);
        let pattern = binding.apply(merger.pattern);
        let order = search.order_at(layout, request.depth, pattern);
        let stopped = scanner.scan(order, pattern, from, &mut work, |triple, work| {
            // A page always makes progress. A limited look-up is never split, so its limit needs no memory.
            if matches_max.map_or_else(|| taken > 0 && matcher.is_full(*work, 1), |max| matches >= max) {
                return ControlFlow::Break(());
            }
            taken += 1;
            let onwards =
                |matcher: &mut Matcher, it: &Binding| matcher.advance(request.depth + 1, it, later, work);
            matches += usize::from(merger.add(&mut matcher, binding, triple, onwards));
            ControlFlow::Continue(())
        });
        merger.flush(|it| matcher.advance(request.depth + 1, it, later, &mut work));
        if let (ControlFlow::Break(from), None) = (stopped, matches_max) {
            return matcher.into_page(done, from, work);
        }
        from = Entry::default();
    }
    matcher.into_page(request.bindings.len(), from, work)
}

/// One pattern of a search or of its clauses.
struct PatternMatcher<'a> {
    scanner: Scanner<'a>,
    /// The last look-up, if `triples` are all its matches.
    looked_up: Option<Pattern>,
    triples: Vec<[Id; 3]>,
    merger: Merger,
}

impl<'a> PatternMatcher<'a> {
    fn all(partition: &'a Partition, search: &Search) -> Vec<Self> {
        let clauses = search.clauses.iter().flat_map(|clause| clause.branches.iter().flatten());
        let mut unseen = search.aggregated.clone();
        let pattern_matcher = |&pattern: &[Slot; 3]| {
            let aggregated = unseen.extract_if(.., |&mut it| pattern.contains(&Slot::Variable(it))).collect();
            let (held, next) = Default::default();
            Self {
                scanner: Scanner::new(partition, search.view, search.aliases_as),
                looked_up: None,
                triples: Vec::new(),
                merger: Merger { pattern, aggregated, held, next, is_used: false },
            }
        };
        let mut matchers = Vec::from_iter(search.patterns.iter().chain(clauses).rev().map(pattern_matcher));
        matchers.reverse();
        matchers
    }
}

/// Extends a binding by the matches of one pattern. It holds each back until it has seen that the next one differs.
struct Merger {
    pattern: [Slot; 3],
    /// The aggregated variables that no later pattern has.
    aggregated: Vec<usize>,
    /// Its count is zero if nothing is held.
    held: Binding,
    next: Binding,
    is_used: bool,
}

impl Merger {
    /// Says whether `triple` agrees with `binding`.
    #[inline]
    fn add<'a>(
        &mut self,
        matcher: &mut Matcher<'a>,
        binding: &Binding,
        triple: [Id; 3],
        onwards: impl FnOnce(&mut Matcher<'a>, &Binding),
    ) -> bool {
        self.next.ids.clone_from(&binding.ids);
        (self.next.seed, self.next.count) = (binding.seed, binding.count);
        if !self.next.bind(self.pattern, triple) {
            return false;
        }
        matcher.sizes.aggregate(&self.aggregated, &mut self.next);
        if self.held.count > 0 && self.held.ids == self.next.ids {
            self.held.count = self.held.count.saturating_add(self.next.count);
        } else {
            self.flush(|held| onwards(matcher, held));
            std::mem::swap(&mut self.held, &mut self.next);
        }
        true
    }

    #[inline]
    fn flush(&mut self, onwards: impl FnOnce(&Binding)) {
        if self.held.count > 0 {
            onwards(&self.held);
            self.held.count = 0;
        }
    }
}

/// Knows how many terms some values stand for.
struct CliqueWeights<'a> {
    layout: &'a Layout,
    partition: usize,
    /// `None` if each counts as one.
    cliques: Option<CliqueCounter<'a>>,
}

impl CliqueWeights<'_> {
    /// Unbinds those of `variables` for which it is known here how many terms their values stand for.
    #[inline]
    fn aggregate(&mut self, variables: &[usize], binding: &mut Binding) {
        for &variable in variables {
            let Some(id) = binding.ids[variable] else { continue };
            if let Some(sizes) = self.cliques.as_mut().filter(|_| id.is_resource()) {
                if id.partition() != self.partition || self.layout.is_hub(id) {
                    continue;
                }
                binding.count = binding.count.saturating_mul(sizes.of(id));
            }
            binding.ids[variable] = None;
        }
    }
}

struct Matcher<'a> {
    layout: &'a Layout,
    partition: &'a Partition,
    request: &'a PageRequest,
    sizes: CliqueWeights<'a>,
    found: Vec<PartialMatch>,
    /// How many bindings wait for their turn, or lie in a [`Merger`].
    in_hand: usize,
    /// For those and `found` together.
    rows_max: usize,
    /// The positions in `found` of the whole matches, each after the hash of its values, if variables are aggregated.
    aggregated: HashTable<(u64, usize)>,
    hasher: DefaultHashBuilder,
    /// Room for the match that is being finished.
    whole: Binding,
}

impl<'a> Matcher<'a> {
    fn is_full(&self, work: usize, slack: usize) -> bool {
        let work_max = (self.request.found_max * WORK_PER_ROW).clamp(WORK_RANGE.0, WORK_RANGE.1);
        work >= work_max * slack || self.found.len() >= self.request.found_max * slack
    }

    /// How many more bindings may be taken in hand.
    fn room(&self) -> usize {
        self.rows_max.saturating_sub(self.found.len() + self.in_hand)
    }

    /// Takes `binding`, which has passed so many patterns and clauses, as far as this partition can.
    fn advance(
        &mut self,
        passed: usize,
        binding: &Binding,
        matchers: &mut [PatternMatcher],
        work: &mut usize,
    ) {
        let search: &Search = &self.request.search;
        if matchers.is_empty() {
            return self.finish(passed, binding);
        }
        let is_done = if self.is_full(*work, SLACK) {
            false
        } else if passed < search.patterns.len() {
            let (pattern_matcher, later) =
                matchers.split_first_mut().expect("a pattern_matcher for each pattern");
            let onwards =
                |this: &mut Self, it: &Binding, work: &mut usize| this.advance(passed + 1, it, later, work);
            self.extend(pattern_matcher, binding, search.matches_max_at(passed), work, onwards)
        } else {
            self.apply_clause(passed, binding, matchers, work)
        };
        if !is_done {
            self.found.push(PartialMatch { depth: passed, binding: binding.clone() });
        }
    }

    /// Hands on the extensions of `binding` by one pattern, or `enough` of them. Does nothing, and says so, unless all lie here
    /// and they are few.
    #[inline]
    fn extend(
        &mut self,
        PatternMatcher { scanner, looked_up, triples, merger }: &mut PatternMatcher,
        binding: &Binding,
        enough: Option<usize>,
        work: &mut usize,
        mut onwards: impl FnMut(&mut Self, &Binding, &mut usize),
    ) -> bool {
        let pattern = binding.apply(merger.pattern);
        if *looked_up == Some(pattern) {
            *work += triples.len();
        } else {
            let (owner, order) = route(self.layout, pattern);
            if owner != Some(self.partition.index) {
                return false;
            }
            *looked_up = scanner.gather(order, pattern, FAN_OUT_MAX, work, triples).then_some(pattern);
        }
        // A merger keeps the memory of its two bindings until the page is done.
        let kept = if merger.is_used || triples.is_empty() { 0 } else { 2 };
        if looked_up.is_none() || triples.len() + kept > self.room() {
            return false;
        }
        merger.is_used |= kept > 0;
        self.in_hand += triples.len() + kept;
        let mut wanted = enough.unwrap_or(usize::MAX);
        for &triple in triples.iter() {
            self.in_hand -= 1;
            if wanted > 0 {
                wanted -= usize::from(merger.add(self, binding, triple, |this, it| onwards(this, it, work)));
            }
        }
        merger.flush(|it| onwards(self, it, work));
        true
    }

    /// Says whether the next clause could be decided here.
    fn apply_clause(
        &mut self,
        passed: usize,
        binding: &Binding,
        matchers: &mut [PatternMatcher],
        work: &mut usize,
    ) -> bool {
        let search: &Search = &self.request.search;
        let clause = &search.clauses[passed - search.patterns.len()];
        let binds = matches!(clause.kind, ClauseKind::Join | ClauseKind::Optional);
        let (mut later, mut extensions, mut is_matched) = (matchers, Vec::new(), false);
        let room = self.room();
        for branch in &clause.branches {
            let own = later.split_off_mut(..branch.len()).expect("a pattern_matcher for each pattern");
            let mut note = |extended: &Binding| {
                is_matched = true;
                extensions.extend((binds && extensions.len() <= room).then(|| extended.clone()));
            };
            if !self.join_here(own, binding, work, &mut note) || extensions.len() > self.room() {
                return false;
            }
        }
        self.in_hand += extensions.len();
        for extended in extensions {
            self.in_hand -= 1;
            self.advance(passed + 1, &extended, later, work);
        }
        if clause.kind != ClauseKind::Join && is_matched == (clause.kind == ClauseKind::With) {
            self.advance(passed + 1, binding, later, work);
        }
        true
    }

    /// Hands `take` the extensions of `binding` by all of `matchers`, and says whether that is all of them.
    fn join_here(
        &mut self,
        matchers: &mut [PatternMatcher],
        binding: &Binding,
        work: &mut usize,
        take: &mut impl FnMut(&Binding),
    ) -> bool {
        let Some((pattern_matcher, later)) = matchers.split_first_mut() else {
            take(binding);
            return true;
        };
        let mut is_whole = true;
        let onwards = |this: &mut Self, it: &Binding, work: &mut usize| {
            is_whole = is_whole && !this.is_full(*work, SLACK) && this.join_here(later, it, work, take);
        };
        self.extend(pattern_matcher, binding, None, work, onwards) && is_whole
    }

    fn finish(&mut self, depth: usize, binding: &Binding) {
        let Self { request, found, aggregated, whole, .. } = self;
        if request.search.aggregated.is_empty() {
            return found.push(PartialMatch { depth, binding: binding.clone() });
        }
        // A variable is still bound if its last pattern was matched elsewhere, or is in a clause that added nothing.
        whole.ids.clone_from(&binding.ids);
        (whole.seed, whole.count) = (binding.seed, binding.count);
        self.sizes.aggregate(&request.search.aggregated, whole);
        let hash = self.hasher.hash_one((whole.seed, &whole.ids));
        let is_same = |&(its_hash, at): &(u64, usize)| {
            its_hash == hash && found[at].binding.seed == whole.seed && found[at].binding.ids == whole.ids
        };
        match aggregated.find(hash, is_same) {
            Some(&(_, at)) => found[at].binding.count = found[at].binding.count.saturating_add(whole.count),
            None => {
                aggregated.insert_unique(hash, (hash, found.len()), |&(hash, _)| hash);
                found.push(PartialMatch { depth, binding: whole.clone() });
            }
        }
    }

    fn into_page(self, done: usize, from: Entry, work: usize) -> Page {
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
