//! Finds the triples of one partition that match one pattern, as a [`View`] shows them.

use std::ops::{ControlFlow, Range};

use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order, Partition, Reader, Span, Table};

use crate::request::search::ALL_KEYS;
use crate::{Pattern, View};

/// Keeps its place between look-ups, so rising ones are cheap.
pub(super) struct Scanner<'a> {
    partition: &'a Partition,
    view: View,
    /// The predicate under which the records of cliques show, if they do.
    aliases_as: Option<Id>,
    readers: [Option<Reader<'a>>; 2],
    predicates: [Option<Table<Id>>; 2],
    /// For each order, what a look-up of any predicate costs.
    any_work: [Option<usize>; 2],
    entries: Vec<Entry>,
    /// For each order, the keys that a pattern without one is matched for.
    pub keys: [Range<Id>; 2],
}

impl<'a> Scanner<'a> {
    pub fn new(partition: &'a Partition, view: View, aliases_as: Option<Id>) -> Self {
        let (readers, predicates, any_work) = Default::default();
        Self {
            partition,
            view,
            aliases_as,
            readers,
            predicates,
            any_work,
            entries: Vec::new(),
            keys: ALL_KEYS,
        }
    }

    /// Replaces `triples` with the matches of `pattern`, and says whether those are all. It stops after `matches_max`.
    pub fn gather(
        &mut self,
        order: Order,
        pattern: Pattern,
        matches_max: usize,
        work: &mut usize,
        triples: &mut Vec<[Id; 3]>,
    ) -> bool {
        triples.clear();
        let collect = |triple, _: &mut usize| {
            if triples.len() == matches_max {
                return ControlFlow::Break(());
            }
            triples.push(triple);
            ControlFlow::Continue(())
        };
        self.scan(order, pattern, Entry::default(), work, collect).is_continue()
    }

    /// Hands `take` each match from the entry `from` on, and adds the effort to `work`. That leaves out the entries which a merge
    /// may drop, so that pages end at the same places before and after it.
    /// If `take` breaks, it has declined that match, and scanning from the returned entry offers it again.
    pub fn scan(
        &mut self,
        order: Order,
        [subject, predicate, object]: Pattern,
        from: Entry,
        work: &mut usize,
        mut take: impl FnMut([Id; 3], &mut usize) -> ControlFlow<()>,
    ) -> ControlFlow<Entry> {
        let reader = self.readers[order as usize].get_or_insert_with(|| self.partition.reader(order));
        *work += match (predicate, &self.predicates[order as usize]) {
            (None, Some(all)) => *self.any_work[order as usize].get_or_insert_with(|| {
                1 + all.iter().filter(|&it| reader.count(Span::predicate(it)) > 0).count()
            }),
            // A single look-up is spared that count.
            _ => 1,
        };
        let any = predicate.is_none().then(|| {
            self.predicates[order as usize].get_or_insert_with(|| reader.predicates(Span::FACTS).collect())
        });
        let aliases =
            self.aliases_as.filter(|&it| predicate.is_none_or(|named| named == it)).map(|_| Id::ALIAS_OF);
        let any = (0..).map_while(|index| any.as_ref()?.get(index));
        let (key, value) = if order == Order::BySubject { (subject, object) } else { (object, subject) };
        for stored in predicate.into_iter().chain(any).chain(aliases) {
            let shown = self.aliases_as.filter(|_| stored == Id::ALIAS_OF).unwrap_or(stored);
            // From there on no id is a term's, so only a proof or a search for aliases can have asked for it.
            if self.view != View::Stored && shown.kind() != Kind::Iri && stored < Id::helper(0) {
                continue;
            }
            let mut span = match (key, value) {
                (Some(key), Some(value)) => Span::triple(Entry::new(stored, key, value)),
                (Some(key), None) => Span::key(stored, key),
                (None, _) => Span::keys(stored, self.keys[order as usize].clone()),
            };
            span.start = span.start.max(from);
            while reader.read(&mut span, &mut self.entries) {
                for entry in &self.entries {
                    let (is_shown, [subject, _, object]) = (self.view.shows(*entry), entry.triple(order));
                    *work += usize::from(is_shown || entry.is_live());
                    if is_shown && take([subject, shown, object], work).is_break() {
                        return ControlFlow::Break(entry.bare());
                    }
                }
            }
        }
        ControlFlow::Continue(())
    }
}
