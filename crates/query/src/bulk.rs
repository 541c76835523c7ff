//! Plain look-ups of stored triples and terms, in forms compact enough to go through a whole closure with.

use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Order, Span};

use crate::{Closure, Reply, Request, View, error::Result, search::route, shards::expect_reply};

/// Up to this limit a look-up needs no pages.
const UNPAGED_MATCHES_MAX: usize = 4096;
const CLIQUES_AT_ONCE: usize = 1 << 15;

type Pattern = [Option<Id>; 3];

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

    /// Hands `take` the stored triples that match a `pattern`, a page at a time, for as long as it wants more.
    pub fn page_through(
        &self,
        pattern: Pattern,
        mut take: impl FnMut(Vec<[Id; 3]>) -> Result<bool>,
    ) -> Result<()> {
        let (owner, order) = route(self.layout(), pattern);
        let whole = match pattern {
            [_, None, _] => Span::FACTS,
            [_, Some(predicate), None] if pattern[0].is_none() => Span::predicate(predicate),
            _ => span(order, pattern),
        };
        let fits = |triple: &[Id; 3]| {
            pattern.iter().zip(triple).all(|(wanted, term)| wanted.is_none_or(|it| it == *term))
        };
        for partition in owner.map_or_else(|| self.all_partitions(), |owner| vec![owner]) {
            let mut span = whole;
            while !span.is_empty() {
                let reply = self.ask(vec![(partition, Request::Scan(order, span))])?.remove(0);
                let (entries, rest) = expect_reply!(reply, Reply::Scan(entries, rest) => (entries, rest));
                let live = entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.triple(order));
                if entries.is_empty() {
                    break;
                } else if !take(live.filter(fits).collect())? {
                    return Ok(());
                }
                span = rest;
            }
        }
        Ok(())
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
            let reply = self.ask(vec![(partition, Request::Terms(sequence))])?.remove(0);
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
        let mut heads = Vec::from_iter(self.layout().hubs.keys().copied());
        self.scan(partition, Order::ByObject, Span::predicate(Id::ALIAS_OF), |entries| {
            heads.extend(entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.key()));
            heads.dedup();
            Ok(())
        })?;
        heads.retain(|head| head.partition() == partition && head.is_resource());
        heads.sort_unstable();
        heads.dedup();
        for heads in heads.chunks(CLIQUES_AT_ONCE) {
            let cliques = self.cliques(View::Canonical, heads.to_vec(), usize::MAX)?;
            self.for_each_member(heads, |position, _, name| {
                let clique = &cliques[&heads[position]];
                take(heads[position], name, clique.texts.get(clique.canonical));
            })?;
        }
        Ok(())
    }
}

/// Where the matches of a `pattern` lie that has a predicate, and the key of `order`.
pub(crate) fn span(order: Order, [subject, predicate, object]: Pattern) -> Span {
    let (key, value) = if order == Order::BySubject { (subject, object) } else { (object, subject) };
    let (predicate, key) = predicate.zip(key).expect("a predicate and a key");
    value.map_or(Span::key(predicate, key), |value| Span::triple(Entry::new(predicate, key, value)))
}
