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
use tessera_store::{Id, Layout, Partition};

use super::cliques::texts;
use super::merger::{CliqueWeights, Merger};
use super::runs::{AtomRuns, compared_with};
use super::scanner::Scanner;
use crate::request::binding::{Binding, Bindings};
use crate::request::quads::FIRST_QUAD;
use crate::request::search::{Atom, ClauseKind, Found, Page, PageRequest, Position, Search, TERM_BYTES_MAX};
use crate::{Pattern, Texts};

/// Entries read and look-ups made for one page: in step with its size, and some milliseconds at most.
const WORK_PER_ROW: usize = 64;
const WORK_RANGE: (usize, usize) = (1 << 10, 1 << 16);
/// A later pattern with more matches than this for one binding gets pages of its own.
const FAN_OUT_MAX: usize = 256;
/// A page may grow to so many times its size while it follows up a match of the first pattern, and by so many bytes more.
const SLACK: usize = 4;
const SLACK_BYTES: usize = 256 << 10;

pub(super) fn page(layout: &Layout, partition: &Partition, request: &PageRequest) -> Page {
    let search = &*request.search;
    let mut matchers = PatternMatcher::all(partition, search);
    matchers[0].scanner.keys = search.keys.clone();
    let (first, later) = matchers[request.depth..].split_first_mut().expect("a pattern to match");
    let PatternMatcher { scanner, merger, runs, .. } = first;
    let sizes = CliqueWeights::new(layout, partition, search);
    let (found, found_count, aggregated, hasher, whole, last) = Default::default();
    let row_bytes = size_of::<Binding>() + search.width * size_of::<u64>();
    let (in_hand, rows_max) = (0, request.found_max * SLACK + SLACK_BYTES / row_bytes);
    let mut matcher = Matcher {
        layout,
        partition,
        request,
        sizes,
        found,
        found_count,
        in_hand,
        rows_max,
        aggregated,
        hasher,
        whole,
        last,
    };

    let (mut work, mut from) = (0, request.from);
    let matches_max = search.matches_max_at(request.depth);
    let binding = &mut Binding::unbound(search.width);
    for packed in request.bindings.iter() {
        let done = packed.offset;
        binding.unpack(packed);
        if done > 0 && matcher.is_full(work, 1) {
            return matcher.into_page(done, from, work);
        }
        let (mut taken, mut matches) = (0, 0);
        let pattern = merger.atom.with(|variable| binding.get(variable));
        let order = search.order_at(layout, request.depth, pattern);
        scanner.runs = runs.as_ref().and_then(|runs| runs.of(pattern, binding));
        let stopped = scanner.scan(order, pattern, from, &mut work, |triple, work| {
            // A page always makes progress. A limited look-up is never split, so its limit needs no memory.
            if matches_max.map_or_else(|| taken > 0 && matcher.is_full(*work, 1), |max| matches >= max) {
                return ControlFlow::Break(());
            }
            taken += 1;
            if let Some(ready) = merger.add(&mut matcher.sizes, binding, triple) {
                matches += 1;
                ready.into_iter().for_each(|it| matcher.advance(request.depth + 1, it, later, work));
            }
            ControlFlow::Continue(())
        });
        merger.flush(|it| matcher.advance(request.depth + 1, it, later, &mut work));
        if let (ControlFlow::Break(from), None) = (stopped, matches_max) {
            return matcher.into_page(done, from, work);
        }
        from = FIRST_QUAD;
    }
    matcher.into_page(request.bindings.end(), from, work)
}

/// One pattern of a search or of its clauses.
struct PatternMatcher<'a> {
    scanner: Scanner<'a>,
    /// The last look-up, if `triples` are all its matches.
    looked_up: Option<(Pattern, Option<Option<Id>>)>,
    runs: Option<AtomRuns<'a>>,
    triples: Vec<Found>,
    merger: Merger,
}

impl<'a> PatternMatcher<'a> {
    fn all(partition: &'a Partition, search: &'a Search) -> Vec<Self> {
        let clauses = search.clauses.iter().flat_map(|clause| clause.branches.iter().flatten());
        let mut unseen = search.aggregated.clone();
        let pattern_matcher = |&atom: &Atom| {
            let mut counted = Vec::from_iter(unseen.extract_if(.., |&mut it| atom.has(it)));
            let runs = AtomRuns::new(search, &atom, &counted);
            counted.retain(|&variable| compared_with(search, variable).next().is_none());
            let scanner =
                Scanner::new(partition, search.view, search.aliases_as).within(atom.scope, &search.graphs);
            Self { scanner, looked_up: None, runs, triples: Vec::new(), merger: Merger::new(atom, counted) }
        };
        let mut matchers = Vec::from_iter(search.patterns.iter().chain(clauses).rev().map(pattern_matcher));
        matchers.reverse();
        matchers
    }
}

struct Matcher<'a> {
    layout: &'a Layout,
    partition: &'a Partition,
    request: &'a PageRequest,
    sizes: CliqueWeights<'a>,
    found: Bindings,
    found_count: usize,
    /// How many bindings wait for their turn, or lie in a [`Merger`].
    in_hand: usize,
    /// For those and `found` together.
    rows_max: usize,
    /// The offsets in `found` of the whole matches, each after the hash of its values, if variables are aggregated.
    aggregated: HashTable<(u64, usize)>,
    hasher: DefaultHashBuilder,
    /// Room for the match that is being finished.
    whole: Binding,
    /// The offset in `found` of the one before.
    last: Option<usize>,
}

impl<'a> Matcher<'a> {
    fn is_full(&self, work: usize, slack: usize) -> bool {
        let work_max = (self.request.found_max * WORK_PER_ROW).clamp(WORK_RANGE.0, WORK_RANGE.1);
        work >= work_max * slack || self.found_count >= self.request.found_max * slack
    }

    /// How many more bindings may be taken in hand.
    fn room(&self) -> usize {
        self.rows_max.saturating_sub(self.found_count + self.in_hand)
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
        if passed == search.patterns.len() + search.clauses.len() {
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
            self.keep(passed, binding);
        }
    }

    /// Hands on the extensions of `binding` by one pattern, or `enough` of them. Does nothing, and says so, unless all lie here
    /// and they are few.
    #[inline]
    fn extend(
        &mut self,
        PatternMatcher { scanner, looked_up, runs, triples, merger }: &mut PatternMatcher,
        binding: &Binding,
        enough: Option<usize>,
        work: &mut usize,
        mut onwards: impl FnMut(&mut Self, &Binding, &mut usize),
    ) -> bool {
        let pattern = merger.atom.with(|variable| binding.get(variable));
        scanner.runs = runs.as_ref().and_then(|runs| runs.of(pattern, binding));
        let look_up = (pattern, scanner.runs.map(|runs| runs.except));
        if *looked_up == Some(look_up) {
            *work += triples.len();
        } else {
            let (owner, order) = merger.atom.route(self.layout, pattern);
            if owner != Some(self.partition.index) {
                return false;
            }
            *looked_up = scanner.gather(order, pattern, FAN_OUT_MAX, work, triples).then_some(look_up);
        }
        // A merger keeps the memory of its two bindings until the page is done.
        let kept = if merger.is_used || triples.is_empty() { 0 } else { 2 };
        if looked_up.is_none() || triples.len() + kept > self.room() {
            return false;
        }
        merger.is_used |= kept > 0;
        self.in_hand += triples.len() + kept;
        let mut wanted = enough.unwrap_or(usize::MAX);
        for triple in triples.iter() {
            self.in_hand -= 1;
            if wanted > 0
                && let Some(ready) = merger.add(&mut self.sizes, binding, triple)
            {
                wanted -= 1;
                ready.into_iter().for_each(|it| onwards(self, it, work));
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
        if let ClauseKind::Unequal(pair) = clause.kind {
            let [Some(one), Some(other)] = pair.map(|at| binding.get(at)) else { return false };
            // Only literals can be equal without being the same, or the same without being equal.
            let has_resource = one.is_resource() || other.is_resource();
            if has_resource && one != other {
                self.advance(passed + 1, binding, matchers, work);
            }
            return has_resource && (one != other || self.sizes.of(one) == Some(1));
        }
        let binds = matches!(clause.kind, ClauseKind::Join | ClauseKind::Optional);
        let (mut later, mut extensions, mut count, mut is_matched) =
            (matchers, Bindings::default(), 0, false);
        let room = self.room();
        for branch in &clause.branches {
            let own = later.split_off_mut(..branch.len()).expect("a pattern_matcher for each pattern");
            let mut note = |extended: &Binding| {
                is_matched = true;
                if binds && count <= room {
                    extensions.pack(passed, extended, false);
                    count += 1;
                }
            };
            if !self.join_here(own, binding, work, &mut note) || count > self.room() {
                return false;
            }
        }
        self.in_hand += count;
        let mut extended = Binding::unbound(if count > 0 { search.width } else { 0 });
        for packed in extensions.iter() {
            self.in_hand -= 1;
            extended.unpack(packed);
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

    #[inline]
    fn keep(&mut self, depth: usize, binding: &Binding) {
        self.found.pack(depth, binding, false);
        self.found_count += 1;
    }

    fn finish(&mut self, depth: usize, binding: &Binding) {
        let Self { request, found, aggregated, whole, .. } = self;
        if request.search.aggregated.is_empty() {
            return self.keep(depth, binding);
        }
        // A variable is still bound if its last pattern was matched elsewhere, or is in a clause that added nothing.
        whole.copy_from(binding);
        self.sizes.aggregate(request.search.aggregated.iter().copied(), whole);
        let is_same = |offset: usize| whole.is_like_packed(found.at(offset));
        let offset = self.last.filter(|&last| is_same(last)).unwrap_or_else(|| {
            let hash = self.hasher.hash_one(whole.identity());
            let entry = aggregated.entry(hash, |&(its_hash, at)| its_hash == hash && is_same(at), |it| it.0);
            entry.or_insert((hash, found.end())).get().1
        });
        if *self.last.insert(offset) < found.end() {
            return found.add_to_count(offset, whole.count);
        }
        found.pack(depth, whole, true);
        self.found_count += 1;
    }

    fn into_page(mut self, done: usize, from: Position, work: usize) -> Page {
        let texts = self.own_texts();
        let found = if self.request.is_skipped { self.sizes.added_up(&self.found) } else { self.found };
        Page { found, done, from, work: work + texts.1.len(), texts }
    }

    /// The texts that the reader will want of this partition, if they are few.
    fn own_texts(&self) -> Texts {
        let (search, texts_max) = (&self.request.search, self.request.texts_max);
        if self.found_count > SLACK * texts_max {
            return Texts::default();
        }
        let named =
            self.found.iter().flat_map(|found| search.named.iter().filter_map(move |&at| found.get(at)));
        let mut own = Vec::from_iter(named.filter(|id| id.partition() == self.partition.index));
        own.sort_unstable();
        own.dedup();
        if own.is_empty() || own.len() > texts_max {
            return Texts::default();
        }
        texts(self.layout, self.partition, search.view, &own, own.len() * TERM_BYTES_MAX)
    }
}
