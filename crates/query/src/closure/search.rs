//! The reader's side of matching triple patterns: sends each binding to where its next look-up lies.
//!
//! Bindings travel in batches, so round trips grow with the number of patterns and pages, not of rows. What one
//! [fetch](super::pages) finds is followed to the last pattern before the next, which bounds memory and gives first answers early.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_store::{Id, Order, PARTITIONS_MAX};

use super::names::SAME_AS;
use super::pages::{FETCH_ROWS, FIRST_FETCH_ROWS, PAGE_ROWS_MIN, Pages};
use super::totals::CountSpec;
use crate::error::Result;
use crate::request::binding::{Binding, Bindings, PartialMatch};
use crate::request::counts::CliqueRanges;
use crate::request::expect_reply;
use crate::request::pattern::{is_match, route};
use crate::request::quads::{FIRST_QUAD, GraphFilter};
use crate::request::search::{
    ALL_KEYS, Atom, ClauseKind, PageRequest, Position, Scope, Search, Slot, UNASKED_MAX,
};
use crate::request::stride::Stride;
use crate::request::totals::Total;
use crate::{Closure, Pattern, Reply, Request, View};

/// The largest fetch, in ids.
const FETCH_IDS_MAX: usize = 1 << 20;
const BINDINGS_PER_REQUEST_MAX: usize = 4096;

impl Search {
    /// If the ends of the first pattern are different variables, of which one or both are only counted, then its matches need
    /// not be read.
    fn as_counting(&self) -> Option<CountSpec> {
        let [start @ Slot::Variable(subject), middle, end @ Slot::Variable(object)] = self.patterns[0].slots
        else {
            return None;
        };
        let clauses = self.clauses.iter().flat_map(|clause| clause.branches.iter().flatten());
        let mut later = Vec::from_iter(self.patterns[1..].iter().chain(clauses).flat_map(|atom| atom.slots));
        for clause in &self.clauses {
            if let ClauseKind::Unequal(pair) = clause.kind {
                later.extend(pair.map(Slot::Variable));
            }
        }
        let is_only_counted =
            |variable| self.aggregated.contains(&variable) && !later.contains(&Slot::Variable(variable));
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
        let pays =
            later.is_empty() || (by == Some(Order::ByObject) && self.counted && !self.cliques.is_empty());
        (differ && pays && self.view != View::Asserted && self.matches_max.is_none()).then_some(CountSpec {
            view: self.view,
            predicate,
            by,
            keys: by.map_or(Id::MIN..Id::MAX, |by| self.keys[by as usize].clone()),
            is_exact: self.counted && !self.cliques.is_empty(),
            largest,
            partition: self.partition,
        })
    }

    /// The matches that `totals` stand for.
    fn found(&self, counting: &CountSpec, totals: Vec<Total>) -> Bindings {
        let (mut found, mut binding) = (Bindings::default(), Binding::unbound(self.width));
        let [subject, predicate, object] = self.patterns[0].slots;
        let end = if counting.by == Some(Order::BySubject) { subject } else { object };
        for total in totals {
            for (slot, id) in [(predicate, Some(total.predicate)), (end, total.end)] {
                if let Slot::Variable(variable) = slot {
                    binding.set(variable, id);
                }
            }
            binding.count = total.count;
            found.pack(1, &binding, false);
        }
        found
    }
}

/// How much of a search is wanted.
#[derive(Clone, Copy)]
pub(crate) struct SearchBounds {
    /// The matches in some partitions.
    pub only: Option<Stride>,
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
    bindings: Arc<Bindings>,
    from: Position,
}

impl Closure {
    /// A search for `patterns` that aggregates nothing and finds everything.
    pub(crate) fn search_for(&self, view: View, width: usize, patterns: Vec<Atom>) -> Result<Search> {
        let (aliases_as, aggregated, named) = (self.aliases_as(view)?, Vec::new(), Vec::new());
        Ok(Search {
            view,
            aliases_as,
            patterns,
            clauses: Vec::new(),
            aggregated,
            counted: true,
            keys: ALL_KEYS,
            cliques: CliqueRanges::all(),
            graphs: GraphFilter::All,
            width,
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

    /// Hands `take` every extension of `seeds` that matches. The first fetch is for about `fetch_rows`. As many solutions as are
    /// `hidden` at the time may be left out, and are then taken off that number.
    pub(crate) fn search(
        &self,
        search: Search,
        seeds: Bindings,
        hidden: Option<&Cell<u64>>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Bindings) -> Result<()>,
    ) -> Result<()> {
        let search = Arc::new(search);
        let is_open = seeds.iter().map(|seed| (seed.bound().count(), seed.count())).eq([(0, 1)]);
        if let Some(counting) = search.as_counting().filter(|_| is_open) {
            return self.totals(&counting, fetch_rows, &mut |totals| {
                self.follow(&search, vec![search.found(&counting, totals)], fetch_rows, take)
            });
        }
        self.extend(&search, [seeds, Bindings::default()], hidden, fetch_rows, take)
    }

    /// Matches `bindings`, which have one depth, with their next pattern. Those that are `ahead` join the first that are found.
    fn extend(
        &self,
        search: &Arc<Search>,
        [bindings, mut ahead]: [Bindings; 2],
        hidden: Option<&Cell<u64>>,
        mut fetch_rows: usize,
        take: &mut dyn FnMut(Bindings) -> Result<()>,
    ) -> Result<()> {
        let Some(depth) = bindings.get(0).map(PartialMatch::depth) else { return Ok(()) };
        // Every pattern may hold a fetch at once.
        let rows_max =
            (FETCH_IDS_MAX / (search.width + 1) / search.patterns.len()).clamp(PAGE_ROWS_MIN, 4 * FETCH_ROWS);
        let pattern = &search.patterns[depth];
        let only = search.partition.filter(|_| depth == 0);
        if only.is_none()
            && pattern.scope == Scope::View
            && let Some(triples) = self.few_matches(search.view, &[pattern.with(|_| None)])?.remove(0)
        {
            let [mut base, mut next] = [(); 2].map(|()| Binding::unbound(search.width));
            let (mut found, mut count) = (ahead, 0);
            for packed in bindings.iter() {
                base.unpack(packed);
                next.copy_from(&base);
                for &triple in &triples {
                    if next.bind(&base, pattern, &triple.into()) {
                        found.pack(depth + 1, &next, false);
                        count += 1;
                    }
                    if count == fetch_rows.clamp(PAGE_ROWS_MIN, rows_max) {
                        self.follow(search, vec![std::mem::take(&mut found)], count, take)?;
                        (fetch_rows, count) = (4 * count, 0);
                    }
                }
            }
            return self.follow(search, vec![found], fetch_rows, take);
        }

        let mut cursors = self.distribute(pattern, bindings);
        cursors.retain(|&(partition, _)| only.is_none_or(|only| only.has(partition)));
        let is_scan =
            depth == 0 && cursors.len() > 1 && Arc::ptr_eq(&cursors[0].1.bindings, &cursors[1].1.bindings);
        let mut pages = Pages::growing(cursors, fetch_rows, rows_max);
        pages.begins_with_a_glance = is_scan && fetch_rows <= FIRST_FETCH_ROWS;
        let hidden = hidden.filter(|_| search.patterns.len() + search.clauses.len() == 1);
        while pages.remain() {
            if let Some(hidden) = hidden.filter(|hidden| hidden.get() >= pages.rows as u64) {
                let mut later = pages.clone();
                let found = self.fetch(search, depth, &mut later, true)?;
                let found = found.iter().flat_map(Bindings::iter);
                let sizes = self.sizes(search.view, found.clone().flat_map(PartialMatch::ids))?;
                let mut solutions = found.map(|it| sizes.solutions(it.count(), it.ids()));
                if let Some(left) = solutions.try_fold(hidden.get(), u64::checked_sub) {
                    hidden.set(left);
                    pages = later;
                    take(Bindings::default())?;
                    continue;
                }
            }
            let (fetch_rows, mut found) = (pages.rows, self.fetch(search, depth, &mut pages, false)?);
            found.push(std::mem::take(&mut ahead));
            self.follow(search, found, fetch_rows, take)?;
        }
        Ok(())
    }

    fn fetch(
        &self,
        search: &Arc<Search>,
        depth: usize,
        pages: &mut Pages<Cursor>,
        is_skipped: bool,
    ) -> Result<Vec<Bindings>> {
        let (mut found, fetch_rows, is_glance) = (Vec::new(), pages.rows, pages.begins_with_a_glance);
        let request = |&Cursor { ref bindings, from }: &Cursor, found_max| {
            let (search, bindings) = (search.clone(), bindings.clone());
            let texts_max = if is_glance { UNASKED_MAX } else { UNASKED_MAX / (fetch_rows / found_max) };
            Request::Search(PageRequest { search, depth, bindings, from, found_max, texts_max, is_skipped })
        };
        pages.fetch(self, request, |Cursor { bindings, .. }, reply| {
            let page = expect_reply!(reply, Reply::Search(page) => page);
            self.note_texts(search.view, &page.texts);
            found.push(page.found);
            let left = bindings.without_first(page.done);
            Ok((!left.is_empty()).then(|| Cursor { bindings: left.into(), from: page.from }))
        })?;
        Ok(found)
    }

    /// Takes what one fetch has found to the last pattern.
    fn follow(
        &self,
        search: &Arc<Search>,
        pages: Vec<Bindings>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Bindings) -> Result<()>,
    ) -> Result<()> {
        let least = pages.iter().flat_map(Bindings::iter).map(PartialMatch::depth).min();
        let [mut whole, mut behind, mut ahead] = <[Bindings; 3]>::default();
        for page in pages {
            for found in page.iter() {
                match found.depth() {
                    depth if depth >= search.patterns.len() => whole.push(found),
                    depth if Some(depth) == least => behind.push(found),
                    _ => ahead.push(found),
                }
            }
        }
        // Also with no matches, so that `take` can stop the search.
        take(whole)?;
        self.extend(search, [behind, ahead], None, fetch_rows, take)
    }

    /// Sorts `bindings` by the partitions that must see them, and for each by predicate and key.
    fn distribute(&self, atom: &Atom, bindings: Bindings) -> Vec<(usize, Cursor)> {
        let pattern = |it: PartialMatch| atom.with(|variable| it.get(variable));
        // Each is the key's place in its partition, and then the offset. Those for all partitions come first.
        let mut places = vec![Vec::new(); self.layout().partitions + 1];
        for binding in bindings.iter() {
            let pattern @ [subject, _, object] = pattern(binding);
            let (owner, order) = atom.route(self.layout(), pattern);
            let key = if order == Order::BySubject { subject } else { object }.unwrap_or_default();
            let place = ((key.bits() / PARTITIONS_MAX as u64) << u32::BITS) | binding.offset as u64;
            places[owner.map_or(0, |owner| owner + 1)].push(place);
        }
        let (mut cursors, binding) = (Vec::new(), |&place: &u64| bindings.at(place as u32 as usize));
        for (owner, mut places) in places.into_iter().enumerate().filter(|(_, places)| !places.is_empty()) {
            places.sort_unstable();
            if let Slot::Variable(predicate) = atom.slots[1] {
                places.sort_by_key(|place| binding(place).get(predicate));
            }
            for places in places.chunks(BINDINGS_PER_REQUEST_MAX) {
                let mut batch = Bindings::default();
                places.iter().for_each(|place| batch.push(binding(place)));
                let cursor = Cursor { bindings: batch.into(), from: FIRST_QUAD };
                cursors.extend(
                    self.partitions(owner.checked_sub(1).map(Stride::only))
                        .into_iter()
                        .map(|it| (it, cursor.clone())),
                );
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
        let anything = self.search_for(
            view,
            3,
            vec![Atom { slots: [0, 1, 2].map(Slot::Variable), scope: Scope::View }],
        )?;
        let mut seeds = Bindings::default();
        patterns.into_iter().enumerate().for_each(|(seed, pattern)| seeds.push_seed(seed, pattern, None));
        let triple = |it: PartialMatch| {
            (it.seed(), [0, 1, 2].map(|at| it.get(at).expect("a match binds every variable")))
        };
        let search = Search { partition: only, matches_max, ..anything };
        self.search(search, seeds, None, fetch_rows, &mut |found| take(found.iter().map(triple).collect()))
    }
}
