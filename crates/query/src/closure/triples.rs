//! Plain look-ups of stored triples and terms, in forms compact enough to go through a whole closure with.

use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Order, Span};

use super::search::SearchBounds;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::{is_match, route, span};
use crate::request::stride::Stride;
use crate::{Closure, Pattern, Reply, Request, View};

/// Up to this limit a look-up needs no pages.
const UNPAGED_MATCHES_MAX: usize = 4096;
const CLIQUES_AT_ONCE: usize = 1 << 15;

impl Closure {
    /// The triples that match each of `patterns`, whose `None`s match anything; at most `limit` for each.
    pub fn triples(
        &self,
        view: View,
        patterns: &[Pattern],
        limit: Option<usize>,
    ) -> Result<Vec<Vec<[Id; 3]>>> {
        let unpaged = limit.filter(|&limit| view == View::Stored && limit <= UNPAGED_MATCHES_MAX);
        let Some(unpaged) = unpaged else { return self.search_triples(view, patterns, limit) };
        let (mut keyed, mut others) = (Vec::new(), Vec::new());
        for (position, &pattern) in patterns.iter().enumerate() {
            match (route(self.layout(), pattern), pattern[1]) {
                ((Some(owner), order), Some(_)) => {
                    keyed.push((owner, span(order, pattern).start, order, position))
                }
                _ => others.push(position),
            }
        }
        keyed.sort_unstable_by_key(|&(owner, start, ..)| (owner, start));
        let requests = keyed.chunk_by(|one, other| one.0 == other.0).map(|group| {
            (group[0].0, Request::Values(group.iter().map(|&(.., at)| patterns[at]).collect(), unpaged))
        });
        let (mut triples, mut asked) = (vec![Vec::new(); patterns.len()], keyed.iter());
        for reply in self.ask(requests.collect())? {
            let (counts, values) = expect_reply!(reply, Reply::Values(counts, values) => (counts, values));
            let mut values = values.into_iter();
            for (count, &(_, start, order, position)) in counts.into_iter().zip(&mut asked) {
                let triple = |value| Entry::new(start.predicate(), start.key(), value).triple(order);
                triples[position] = values.by_ref().take(count).map(triple).collect();
            }
        }
        let searched =
            self.search_triples(view, &Vec::from_iter(others.iter().map(|&at| patterns[at])), limit)?;
        others.into_iter().zip(searched).for_each(|(position, found)| triples[position] = found);
        Ok(triples)
    }

    fn search_triples(
        &self,
        view: View,
        patterns: &[Pattern],
        limit: Option<usize>,
    ) -> Result<Vec<Vec<[Id; 3]>>> {
        let mut triples = vec![Vec::new(); patterns.len()];
        let bounds = SearchBounds { matches_max: limit, ..SearchBounds::NONE };
        self.for_each_match(view, patterns.iter().copied(), bounds, |found| {
            for (position, triple) in found {
                if limit.is_none_or(|limit| triples[position].len() < limit) {
                    triples[position].push(triple);
                }
            }
            Ok(())
        })?;
        Ok(triples)
    }

    /// Hands `take` the stored triples that match a `pattern`, a page at a time, for as long as it wants more.
    pub fn page_through(
        &self,
        pattern: Pattern,
        mut take: impl FnMut(Vec<[Id; 3]>) -> Result<bool>,
    ) -> Result<()> {
        let (owner, order) = route(self.layout(), pattern);
        for partition in self.partitions(owner.map(Stride::only)) {
            let mut rest = span(order, pattern);
            while let Some(entries) = self.next_page(partition, order, &mut rest)? {
                let triples = live_triples(order, entries);
                if !take(triples.filter(|&triple| is_match(pattern, triple)).collect())? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Hands `take` the entries of `span` in one partition, live or not, in order and a page at a time.
    pub fn scan(
        &self,
        partition: usize,
        order: Order,
        mut span: Span,
        mut take: impl FnMut(Vec<Entry>) -> Result<()>,
    ) -> Result<()> {
        while let Some(entries) = self.next_page(partition, order, &mut span)? {
            take(entries)?;
        }
        Ok(())
    }

    /// The same for the live triples, by subject.
    pub(crate) fn for_each_page(
        &self,
        partition: usize,
        span: Span,
        mut take: impl FnMut(&[[Id; 3]]) -> Result<()>,
    ) -> Result<()> {
        let order = Order::BySubject;
        self.scan(partition, order, span, |entries| take(&Vec::from_iter(live_triples(order, entries))))
    }

    /// Takes some entries off the start of `span`.
    fn next_page(&self, partition: usize, order: Order, span: &mut Span) -> Result<Option<Vec<Entry>>> {
        if span.is_empty() {
            return Ok(None);
        }
        let reply = self.ask_one(partition, Request::Scan(order, *span))?;
        let (entries, rest) = expect_reply!(reply, Reply::Scan(entries, rest) => (entries, rest));
        *span = rest;
        Ok((!entries.is_empty()).then_some(entries))
    }

    /// Those of some by-subject `entries` whose triples are not stored and live, each once.
    pub fn lacking(&self, entries: impl IntoIterator<Item = Entry>) -> Result<Vec<Entry>> {
        let mut by_owner = vec![Vec::new(); self.layout().partitions];
        entries.into_iter().for_each(|entry| by_owner[self.layout().decider(entry)].push(entry.bare()));
        let request = |(owner, mut entries): (usize, Vec<Entry>)| {
            entries.sort_unstable();
            entries.dedup();
            (owner, Request::Lacking(Entry::pack(&entries)))
        };
        let requests =
            by_owner.into_iter().enumerate().filter(|(_, entries)| !entries.is_empty()).map(request);
        let replies = self.ask(requests.collect())?.into_iter();
        Ok(replies.flat_map(|reply| expect_reply!(reply, Reply::Lacking(entries) => entries)).collect())
    }

    /// Hands `take` the terms of one partition in order, a page at a time, with the first one's sequence number.
    pub fn for_each_term(
        &self,
        partition: usize,
        mut take: impl FnMut(u32, Terms) -> Result<()>,
    ) -> Result<()> {
        let mut sequence = 0;
        loop {
            let reply = self.ask_one(partition, Request::Terms(sequence))?;
            let terms = expect_reply!(reply, Reply::Terms(terms) => terms);
            if terms.is_empty() {
                return Ok(());
            }
            let first = sequence;
            sequence += terms.len() as u32;
            take(first, terms)?;
        }
    }

    /// Hands `take` each member of each clique whose representative belongs to `partition`: that representative, the
    /// name of the member, and that of the canonical member.
    pub fn for_each_member_in(&self, partition: usize, mut take: impl FnMut(Id, &[u8], &[u8])) -> Result<()> {
        let mut visit = |mut heads: Vec<Id>| {
            heads.retain(|head| head.partition() == partition && head.is_resource());
            heads.sort_unstable();
            heads.dedup();
            heads.chunks(CLIQUES_AT_ONCE).try_for_each(|heads| {
                let cliques = self.cliques(View::Canonical, heads.to_vec(), usize::MAX)?;
                self.for_each_members(heads, |members, names| {
                    for (&(position, _), name) in members.iter().zip(names) {
                        let clique = &cliques[&heads[position]];
                        take(heads[position], name, clique.texts.get(clique.canonical));
                    }
                    Ok(())
                })
            })
        };
        let mut heads = Vec::from_iter(self.layout().hubs.keys().copied());
        self.scan(partition, Order::ByObject, Span::predicate(Id::ALIAS_OF), |entries| {
            heads.extend(entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.key()));
            heads.dedup();
            // The last clique may go on in the next entries.
            let Some(last) = entries.last() else { return Ok(()) };
            visit(heads.extract_if(.., |head| *head < last.key()).collect())
        })?;
        visit(heads)
    }
}

fn live_triples(order: Order, entries: Vec<Entry>) -> impl Iterator<Item = [Id; 3]> {
    entries.into_iter().filter(|entry| entry.is_live()).map(move |entry| entry.triple(order))
}
