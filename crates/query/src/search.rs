//! The reader's side of matching triple patterns: sends each binding to where its next look-up lies.
//!
//! Bindings travel in batches, so round trips grow with the number of patterns and pages, not of rows. Each
//! wave of pages is followed to the last pattern before the next is fetched, which bounds memory and gives
//! first answers early. Waves start small and grow, so a reader that wants few answers causes little work.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Layout, Order};

use crate::{
    Closure, Reply, Request, View,
    error::Result,
    names::{SAME_AS, Texts},
    recent::UNASKED_MAX,
    shards::expect_reply,
    totals::{Counting, Total},
};

/// The first wave of a reader that wants every answer: enough to ask every partition at once.
pub(crate) const WAVE_ROWS: usize = 1 << 14;
/// A wave's size in ids.
const WAVE_IDS_MAX: usize = 1 << 19;
const PAGE_ROWS_MIN: usize = 4;
const BINDINGS_PER_REQUEST_MAX: usize = 4096;

/// For [`Search::keys`].
pub(crate) const ALL_KEYS: [Range<Id>; 2] = [Id::MIN..Id::MAX, Id::MIN..Id::MAX];

/// One position of a triple pattern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Slot {
    Constant(Id),
    /// A position in [`Binding::ids`].
    Variable(usize),
}

/// Triple patterns to be joined in the order given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub view: View,
    /// The predicate under which the records of cliques show, if they do.
    pub aliases_as: Option<Id>,
    pub patterns: Vec<[Slot; 3]>,
    /// For each [`Order`], the keys that are worth reading for the first pattern. Matches with others may still be found.
    pub keys: [Range<Id>; 2],
    /// What comes after them. Owners do as many of these as they can by themselves, and leave the rest to the caller.
    pub clauses: Vec<Clause>,
    /// Variables of which only the number of values matters. An owner that knows how many terms a value
    /// stands for unbinds it, and adds up the matches that have become equal.
    pub folded: Vec<usize>,
    /// Whether that number matters. If not, owners unbind every folded variable.
    pub counted: bool,
    /// If not, each value is known to stand for one term.
    pub has_cliques: bool,
    /// If it is known that only so many values are of interest: those with the most matches.
    pub largest: Option<usize>,
    /// How many matches of the last pattern are enough for one binding, in each partition.
    pub matches_max: Option<usize>,
    /// Variables whose terms the reader will ask about, which their owners may [spare it](crate::recent).
    pub named: Vec<usize>,
    /// If only those matches of the first pattern are wanted that lie in one partition.
    pub partition: Option<usize>,
    /// How the first pattern is read if neither of its ends is bound.
    pub scan_order: Order,
}

/// Patterns that apply to a match, of which any one branch is enough.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Clause {
    pub kind: ClauseKind,
    pub branches: Vec<Vec<[Slot; 3]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClauseKind {
    Join,
    Optional,
    With,
    Without,
}

impl Search {
    pub fn matches_max_at(&self, stage: usize) -> Option<usize> {
        self.matches_max.filter(|_| stage + 1 == self.patterns.len())
    }

    /// In which order to look for `pattern`, which is that of `stage` with a binding applied.
    pub fn order_at(&self, layout: &Layout, stage: usize, pattern: [Option<Id>; 3]) -> Order {
        if matches!((stage, pattern), (0, [None, _, None])) {
            self.scan_order
        } else {
            route(layout, pattern).1
        }
    }

    /// If the ends of the first pattern are different variables, of which one or both are only counted, then its matches need
    /// not be read.
    fn as_counting(&self) -> Option<Counting> {
        let [start @ Slot::Variable(subject), middle, end @ Slot::Variable(object)] = self.patterns[0] else {
            return None;
        };
        let clauses = self.clauses.iter().flat_map(|clause| clause.branches.iter().flatten());
        let later = Vec::from_iter(self.patterns[1..].iter().chain(clauses).flatten());
        let is_only_counted =
            |variable| self.folded.contains(&variable) && !later.contains(&&Slot::Variable(variable));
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
        (differ && pays && self.view != View::Asserted && self.matches_max.is_none()).then_some(Counting {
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
    fn found(&self, counting: &Counting, total: Total, ids: Vec<Option<Id>>) -> Found {
        let mut binding = Binding { ids, seed: 0, count: total.count };
        let [subject, predicate, object] = self.patterns[0];
        let end = if counting.by == Some(Order::BySubject) { subject } else { object };
        for (slot, id) in [(predicate, Some(total.predicate)), (end, total.end)] {
            if let Slot::Variable(variable) = slot {
                binding.ids[variable] = id;
            }
        }
        Found { stage: 1, binding }
    }
}

/// Values for some of a search's variables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub ids: Vec<Option<Id>>,
    /// The position of the seed that this grew from.
    pub seed: usize,
    /// For how many choices of the folded variables it stands.
    pub count: u64,
}

impl Binding {
    pub fn apply(&self, pattern: [Slot; 3]) -> [Option<Id>; 3] {
        pattern.map(|slot| match slot {
            Slot::Constant(id) => Some(id),
            Slot::Variable(variable) => self.ids[variable],
        })
    }

    /// The values of a whole match of the one pattern that has the variables 0, 1 and 2.
    pub fn triple(&self) -> [Id; 3] {
        [0, 1, 2].map(|at| self.ids[at].expect("a match binds every variable"))
    }

    /// Gives the variables of `pattern` their values in `triple`, unless one would get two.
    pub fn bind(&mut self, pattern: [Slot; 3], triple: [Id; 3]) -> bool {
        pattern.into_iter().zip(triple).all(|(slot, id)| match slot {
            Slot::Constant(_) => true,
            Slot::Variable(variable) => *self.ids[variable].get_or_insert(id) == id,
        })
    }
}

/// A binding that has passed the first `stage` patterns and clauses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Found {
    pub stage: usize,
    pub binding: Binding,
}

/// Asks one partition to extend bindings by the patterns from `stage` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub(crate) search: Arc<Search>,
    pub(crate) stage: usize,
    pub(crate) bindings: Arc<[Binding]>,
    /// Where the first binding's look-up resumes.
    pub(crate) from: Entry,
    pub(crate) found_max: usize,
    pub(crate) texts_max: usize,
}

/// What one partition found, and how far it got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub(crate) found: Vec<Found>,
    /// How many of the bindings are finished.
    pub(crate) done: usize,
    /// Where the next one resumes.
    pub(crate) from: Entry,
    /// How many entries were read and look-ups made.
    pub(crate) work: usize,
    /// Of the named variables' values that the partition owns.
    pub(crate) texts: Texts,
}

/// The one partition that holds all matches of `pattern`, if there is one, and the order to read.
pub(crate) fn route(layout: &Layout, pattern: [Option<Id>; 3]) -> (Option<usize>, Order) {
    match pattern {
        [Some(subject), _, _] if !layout.is_hub_subject(subject) => {
            (Some(subject.partition()), Order::BySubject)
        }
        [_, _, Some(object)] => ((!layout.is_hub(object)).then(|| object.partition()), Order::ByObject),
        [_, _, None] => (None, Order::BySubject),
    }
}

impl Closure {
    /// A search for `patterns` that folds nothing and finds everything.
    pub(crate) fn search_for(&self, view: View, patterns: Vec<[Slot; 3]>) -> Result<Search> {
        let (aliases_as, folded, named) = (self.aliases_as(view)?, Vec::new(), Vec::new());
        Ok(Search {
            view,
            aliases_as,
            patterns,
            clauses: Vec::new(),
            folded,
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

    /// Hands `take` every extension of `seeds` that matches. The first wave is of about `wave_rows`.
    pub(crate) fn search(
        &self,
        search: Search,
        seeds: Vec<Vec<Option<Id>>>,
        wave_rows: usize,
        take: &mut dyn FnMut(Vec<Found>) -> Result<()>,
    ) -> Result<()> {
        let search = Arc::new(search);
        if let Some(counting) =
            search.as_counting().filter(|_| matches!(&seeds[..], [only] if only.iter().all(Option::is_none)))
        {
            return self.totals(&counting, wave_rows, &mut |totals| {
                let found = totals.into_iter().map(|total| search.found(&counting, total, seeds[0].clone()));
                self.follow(&search, found.collect(), wave_rows, take)
            });
        }
        let bindings =
            seeds.into_iter().enumerate().map(|(seed, ids)| Binding { ids, seed, count: 1 }).collect();
        self.extend(&search, 0, bindings, wave_rows, take)
    }

    fn extend(
        &self,
        search: &Arc<Search>,
        stage: usize,
        bindings: Vec<Binding>,
        mut wave_rows: usize,
        take: &mut dyn FnMut(Vec<Found>) -> Result<()>,
    ) -> Result<()> {
        let Some(width) = bindings.first().map(|binding| binding.ids.len()) else { return Ok(()) };
        // Every stage may hold a wave at once.
        let wave_rows_max = (WAVE_IDS_MAX / (width + 1) / search.patterns.len()).max(PAGE_ROWS_MIN);
        let pattern = search.patterns[stage];
        let constants = pattern.map(|slot| if let Slot::Constant(id) = slot { Some(id) } else { None });
        let only = search.partition.filter(|_| stage == 0);
        if let Some(triples) = self.memory.recent.matches(search.view, constants).filter(|_| only.is_none()) {
            let mut found = bindings
                .iter()
                .flat_map(|binding| {
                    triples.iter().filter_map(move |&triple| {
                        let mut binding = binding.clone();
                        binding.bind(pattern, triple).then_some(Found { stage: stage + 1, binding })
                    })
                })
                .peekable();
            while found.peek().is_some() {
                wave_rows = wave_rows.clamp(PAGE_ROWS_MIN, wave_rows_max);
                self.follow(search, found.by_ref().take(wave_rows).collect(), wave_rows, take)?;
                wave_rows *= 4;
            }
            return Ok(());
        }

        let mut waiting = self.distribute(pattern, bindings);
        waiting.retain(|&(partition, ..)| only.is_none_or(|only| only == partition));
        while !waiting.is_empty() {
            wave_rows = wave_rows.clamp(PAGE_ROWS_MIN, wave_rows_max);
            let wave: Vec<_> = waiting.drain(..waiting.len().min(wave_rows / PAGE_ROWS_MIN)).collect();
            let (found_max, texts_max) = (wave_rows / wave.len(), UNASKED_MAX / wave.len());
            let request = |(partition, bindings, from): &Waiting| {
                let (search, bindings) = (search.clone(), bindings.clone());
                (
                    *partition,
                    Request::Search(PageRequest {
                        search,
                        stage,
                        bindings,
                        from: *from,
                        found_max,
                        texts_max,
                    }),
                )
            };
            let replies = self.shards.ask(wave.iter().map(request).collect())?;

            let mut found = Vec::new();
            for ((partition, bindings, _), reply) in wave.into_iter().zip(replies) {
                let page = expect_reply!(reply, Reply::Search(page) => page);
                if page.done < bindings.len() {
                    waiting.push_back((partition, bindings[page.done..].into(), page.from));
                }
                self.note_texts(search.view, &page.texts);
                found.extend(page.found);
            }
            self.follow(search, found, wave_rows, take)?;
            wave_rows *= 4;
        }
        Ok(())
    }

    /// Takes what one wave has found to the last pattern.
    fn follow(
        &self,
        search: &Arc<Search>,
        mut found: Vec<Found>,
        wave_rows: usize,
        take: &mut dyn FnMut(Vec<Found>) -> Result<()>,
    ) -> Result<()> {
        let mut partial = BTreeMap::<usize, Vec<Binding>>::new();
        for found in found.extract_if(.., |found| found.stage < search.patterns.len()) {
            partial.entry(found.stage).or_default().push(found.binding);
        }
        // Even if there is nothing: it is the taker's chance to stop the search.
        take(found)?;
        partial
            .into_iter()
            .try_for_each(|(stage, bindings)| self.extend(search, stage, bindings, wave_rows, take))
    }

    /// Sorts `bindings` by the partitions that must see them.
    fn distribute(&self, pattern: [Slot; 3], mut bindings: Vec<Binding>) -> VecDeque<Waiting> {
        let place = |binding: &Binding| {
            let [subject, predicate, object] = binding.apply(pattern);
            (route(self.layout(), [subject, predicate, object]).0, predicate, subject, object)
        };
        bindings.sort_by_cached_key(place);
        let mut waiting = VecDeque::new();
        for group in bindings.chunk_by(|one, other| place(one).0 == place(other).0) {
            let owners = place(&group[0]).0.map_or(0..self.layout().partitions, |owner| owner..owner + 1);
            for batch in group.chunks(BINDINGS_PER_REQUEST_MAX) {
                let batch: Arc<[Binding]> = batch.into();
                waiting.extend(owners.clone().map(|owner| (owner, batch.clone(), Entry::default())));
            }
        }
        waiting
    }

    /// [`Closure::triples`] for any patterns, in any view.
    pub(crate) fn search_triples(
        &self,
        view: View,
        patterns: &[[Option<Id>; 3]],
        limit: Option<usize>,
    ) -> Result<Vec<Vec<[Id; 3]>>> {
        let anything = vec![[0, 1, 2].map(Slot::Variable)];
        let search = Search { matches_max: limit, ..self.search_for(view, anything)? };
        let mut triples = vec![Vec::new(); patterns.len()];
        self.search(search, patterns.iter().map(Vec::from).collect(), WAVE_ROWS, &mut |found| {
            for Found { binding, .. } in found {
                if limit.is_none_or(|limit| triples[binding.seed].len() < limit) {
                    triples[binding.seed].push(binding.triple());
                }
            }
            Ok(())
        })?;
        Ok(triples)
    }
}

/// A partition, the bindings that it has yet to finish, and where the first resumes.
type Waiting = (usize, Arc<[Binding]>, Entry);
