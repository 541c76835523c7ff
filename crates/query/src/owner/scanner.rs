//! Finds the triples of one partition that match one pattern, as a [`View`] shows them or in some graphs.

use std::ops::{ControlFlow, Range};

use hashbrown::HashMap;
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order, Partition, PredicatesByKey, Quad, QuadReader, Reader, Span};

use super::runs::Runs;
use crate::request::pattern::span;
use crate::request::quads::{FIRST_QUAD, GraphFilter};
use crate::request::search::{ALL_KEYS, Found, Position, Scope};
use crate::{Pattern, View};

/// What it costs to find the predicates of a key, and how much more for the first key in its range.
const KEY_WORK: usize = 4;
const KEY_RANGE_WORK: usize = 32;
/// A scanner that is asked about many keys keeps its place under so many predicates, and gains one for each few keys.
const OWN_READERS_MAX: usize = 64;
const KEYS_PER_OWN_READER: usize = 4;

/// Takes a match, its position and the work so far, and may give a position to stop at.
trait Visit: FnMut(Found, Position, &mut usize) -> ControlFlow<Position> {}

impl<T: FnMut(Found, Position, &mut usize) -> ControlFlow<Position>> Visit for T {}

/// Keeps its place between look-ups, so rising ones are cheap.
pub(super) struct Scanner<'a> {
    partition: &'a Partition,
    view: View,
    /// The predicate under which the records of cliques show, if they do.
    aliases_as: Option<Id>,
    /// If it reads quads: of which graphs, and whether a triple comes once for each of those.
    graphs: Option<(&'a GraphFilter, bool)>,
    quads: Option<QuadReader<'a>>,
    readers: [Option<Reader<'a>>; 2],
    by_key: [Option<PredicatesByKey<'a>>; 2],
    own_readers: HashMap<(Order, Id), Reader<'a>>,
    /// How many keys it has listed the predicates of, and the range and the predicates of the last.
    keys_listed: usize,
    last_range: Option<usize>,
    predicates: Vec<Id>,
    entries: Vec<Entry>,
    /// For each order, the keys that a pattern without one is matched for.
    pub keys: [Range<Id>; 2],
    /// Those of the next look-up.
    pub runs: Option<Runs<'a>>,
}

impl<'a> Scanner<'a> {
    pub fn new(partition: &'a Partition, view: View, aliases_as: Option<Id>) -> Self {
        let (graphs, quads, readers, by_key, own_readers, keys_listed, last_range, predicates, entries) =
            Default::default();
        Self {
            partition,
            view,
            aliases_as,
            graphs,
            quads,
            readers,
            by_key,
            own_readers,
            keys_listed,
            last_range,
            predicates,
            entries,
            keys: ALL_KEYS,
            runs: None,
        }
    }

    /// A scanner of quads also yields triples that do not match, so that its caller can stop it among those.
    pub fn within(self, scope: Scope, graphs: &'a GraphFilter) -> Self {
        Self { graphs: (scope != Scope::View).then_some((graphs, scope != Scope::Graphs)), ..self }
    }

    /// Replaces `found` with the matches of `pattern`, and says whether those are all. It stops after `matches_max`.
    pub fn gather(
        &mut self,
        order: Order,
        pattern: Pattern,
        matches_max: usize,
        work: &mut usize,
        found: &mut Vec<Found>,
    ) -> bool {
        found.clear();
        let collect = |&next: &Found, _: &mut usize| {
            if found.len() == matches_max {
                return ControlFlow::Break(());
            }
            found.push(next);
            ControlFlow::Continue(())
        };
        self.scan(order, pattern, FIRST_QUAD, work, collect).is_continue()
    }

    /// Hands `take` each match from the position `from` on, and adds the effort to `work`. That leaves out the entries which a merge
    /// may drop, so that pages end at the same places before and after it.
    /// If `take` breaks, it has declined that match, and scanning from the returned position offers it again.
    #[inline]
    pub fn scan(
        &mut self,
        order: Order,
        pattern: Pattern,
        from: Position,
        work: &mut usize,
        mut take: impl FnMut(&Found, &mut usize) -> ControlFlow<()>,
    ) -> ControlFlow<Position> {
        let mut give = |found: Found, position, work: &mut usize| take(&found, work).map_break(|()| position);
        let Some(runs) = self.runs else { return self.visit(order, pattern, from, work, give) };
        let mut run = None::<(Found, Position)>;
        self.visit(
            order,
            pattern,
            from,
            work,
            #[inline(always)]
            |found, position, work: &mut usize| {
                let is_admitted = runs.admits(&found);
                if let Some((first, start)) = &mut run {
                    if is_admitted && runs.goes_on(first, &found) {
                        first.times += 1;
                        return ControlFlow::Continue(());
                    }
                    give(*first, *start, work)?;
                }
                run = is_admitted.then_some((found, position));
                if is_admitted { ControlFlow::Continue(()) } else { give(found, position, work) }
            },
        )?;
        run.into_iter().try_for_each(|(first, start)| give(first, start, work))
    }

    #[inline]
    fn visit(
        &mut self,
        order: Order,
        pattern: Pattern,
        from: Position,
        work: &mut usize,
        mut take: impl Visit,
    ) -> ControlFlow<Position> {
        *work += 1;
        if let Some(graphs) = self.graphs {
            return self.scan_quads(graphs, pattern, from, work, take);
        }
        let [subject, predicate, object] = pattern;
        let ends = if order == Order::BySubject { [subject, object] } else { [object, subject] };
        let mut under = |this: &mut Self, stored, work: &mut usize| {
            this.scan_predicate(order, stored, ends, from.0, work, &mut take)
        };
        match (predicate, ends[0]) {
            (Some(predicate), _) => under(self, predicate, work)?,
            (None, Some(key)) => {
                *work += self.list_predicates(order, key);
                (0..self.predicates.len()).try_for_each(|at| under(self, self.predicates[at], work))?;
            }
            (None, None) => {
                let mut rest = Span { start: from.0, ..Span::FACTS };
                while let Some(next) = self.next_predicate(order, &mut rest) {
                    under(self, next, work)?;
                }
            }
        }
        match self.aliases_as.filter(|&it| predicate.is_none_or(|named| named == it)) {
            Some(_) => under(self, Id::ALIAS_OF, work),
            None => ControlFlow::Continue(()),
        }
    }

    fn next_predicate(&mut self, order: Order, span: &mut Span) -> Option<Id> {
        self.readers[order as usize]
            .get_or_insert_with(|| reader_of(self.partition, order))
            .next_predicate(span)
    }

    /// Returns the effort.
    fn list_predicates(&mut self, order: Order, key: Id) -> usize {
        let new = || PredicatesByKey::new(&self.partition.segments, order);
        self.by_key[order as usize].get_or_insert_with(new).list(key, &mut self.predicates);
        self.keys_listed += 1;
        let range = PredicatesByKey::range_of(key);
        KEY_WORK + if self.last_range.replace(range) == Some(range) { 0 } else { KEY_RANGE_WORK }
    }

    #[inline]
    fn scan_predicate(
        &mut self,
        order: Order,
        stored: Id,
        ends: [Option<Id>; 2],
        from: Entry,
        work: &mut usize,
        take: &mut impl Visit,
    ) -> ControlFlow<Position> {
        let shown = self.aliases_as.filter(|_| stored == Id::ALIAS_OF).unwrap_or(stored);
        // From there on no id is a term's, so only a proof or a search for aliases can have asked for it.
        if self.view != View::Stored && shown.kind() != Kind::Iri && stored < Id::helper(0) {
            return ControlFlow::Continue(());
        }
        let mut span = match ends {
            [Some(key), Some(value)] => Span::triple(Entry::new(stored, key, value)),
            [Some(key), None] => Span::key(stored, key),
            [None, _] => Span::keys(stored, self.keys[order as usize].clone()),
        };
        span.start = span.start.max(from);
        let new = || reader_of(self.partition, order);
        let own = match self.own_readers.len() < OWN_READERS_MAX.min(self.keys_listed / KEYS_PER_OWN_READER) {
            _ if self.keys_listed == 0 => None,
            true => Some(self.own_readers.entry((order, stored)).or_insert_with(new)),
            false => self.own_readers.get_mut(&(order, stored)),
        };
        let reader = own.unwrap_or_else(|| self.readers[order as usize].get_or_insert_with(new));
        while reader.read(&mut span, &mut self.entries) {
            for entry in &self.entries {
                let (is_shown, [subject, _, object]) = (self.view.shows(*entry), entry.triple(order));
                *work += usize::from(is_shown || entry.is_live());
                if is_shown {
                    take([subject, shown, object].into(), (entry.bare(), Id::MIN), work)?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn scan_quads(
        &mut self,
        (graphs, wants_each): (&'a GraphFilter, bool),
        pattern: Pattern,
        from: Position,
        work: &mut usize,
        mut take: impl Visit,
    ) -> ControlFlow<Position> {
        let reader = self.quads.get_or_insert_with(|| graphs.reader(self.partition));
        let mut span = if pattern[1].is_some() { span(Order::BySubject, pattern) } else { Span::ALL };
        span.start = span.start.max(from.0);
        let mut last = None;
        for Quad { triple, graph, .. } in reader.within(span).skip_while(|it| (it.triple, it.graph) < from) {
            *work += 1;
            let found = Found::from(triple.triple(Order::BySubject));
            if wants_each || last.replace(triple) != Some(triple) {
                take(if wants_each { Found { graph, ..found } } else { found }, (triple, graph), work)?;
            }
        }
        ControlFlow::Continue(())
    }
}

fn reader_of(partition: &Partition, order: Order) -> Reader<'_> {
    partition.reader(order).in_small_portions()
}
