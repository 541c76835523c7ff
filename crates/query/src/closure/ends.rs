//! Reads the *ends* of one predicate or of all: its distinct subjects or objects, each with the number of its triples.
//!
//! An end's text lies in the partition that has its entries, unless it is a hub. So the owner sends the text along, or, if only
//! kinds matter, nothing but sums. The numbers leave out the aliases of the other end, which
//! [`Closure::totals_of_aliases`] has. It serves only [`View::Expanded`].

use std::ops::Range;

use hashbrown::HashMap;
use tessera_rdf::Kind;
use tessera_store::{Id, Order, Span};

use super::pages::{FETCH_ROWS, Pages};
use crate::error::Result;
use crate::request::counts::PREDICATES_MAX;
use crate::request::ends::{Detail, EndsPage, EndsRequest, Predicates};
use crate::request::expect_reply;
use crate::request::pattern::visible;
use crate::request::stride::Stride;
use crate::{Closure, Reply, Request, View};

/// The lists of so many partitions' predicates are held at once.
const PARTITIONS_AT_ONCE: usize = 16;

/// Which ends to read.
pub(crate) struct EndSpec {
    pub order: Order,
    pub predicate: Option<Id>,
    /// Others may be left out.
    pub keys: Range<Id>,
    pub detail: Detail,
    pub partition: Option<Stride>,
}

impl Closure {
    /// Hands `take` the pages of each fetch. The first is for about `fetch_rows` keys.
    pub(crate) fn ends(
        &self,
        spec: &EndSpec,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<EndsPage>) -> Result<()>,
    ) -> Result<()> {
        let (&EndSpec { order, detail, .. }, all) = (spec, self.partitions(spec.partition));
        for partitions in all.chunks(if spec.predicate.is_some() { usize::MAX } else { PARTITIONS_AT_ONCE }) {
            let predicates = match spec.predicate {
                Some(predicate) => vec![Predicates::One(predicate); partitions.len()],
                None => self.weighed_predicates(partitions, order)?,
            };
            let cursors =
                partitions.iter().copied().zip(predicates.into_iter().map(|it| (it, spec.keys.start)));
            let mut pages = Pages::growing(cursors, fetch_rows, 4 * FETCH_ROWS);
            let request = |(predicates, from): &(Predicates, Id), listed_max| {
                let (predicates, keys) = (predicates.clone(), *from..spec.keys.end);
                Request::Ends(EndsRequest { order, predicates, keys, detail, listed_max })
            };
            while pages.remain() {
                let mut fetched = Vec::new();
                pages.fetch(self, request, |(predicates, _), reply| {
                    let page = fetched.push_mut(expect_reply!(reply, Reply::Ends(page) => page));
                    Ok(page.next.map(|next| (predicates, next)))
                })?;
                take(fetched)?;
            }
        }
        Ok(())
    }

    /// Up to so many ends of one predicate, from the first partition.
    pub(crate) fn first_ends(&self, spec: &EndSpec, listed_max: usize) -> Result<EndsPage> {
        let &EndSpec { order, predicate, ref keys, detail, .. } = spec;
        let (predicates, keys) = (Predicates::One(predicate.expect("one predicate")), keys.clone());
        let reply =
            self.ask_one(0, Request::Ends(EndsRequest { order, predicates, keys, detail, listed_max }))?;
        Ok(expect_reply!(reply, Reply::Ends(page) => page))
    }

    /// Those that users see, for each of the `partitions`.
    fn weighed_predicates(&self, partitions: &[usize], order: Order) -> Result<Vec<Predicates>> {
        let mut lists = vec![Vec::new(); partitions.len()];
        let cursors = partitions.iter().copied().zip((0..).map(|place| (place, visible())));
        let mut pages = Pages::growing(cursors, usize::MAX, usize::MAX);
        let request = |&(_, span): &(usize, Span), _| match order {
            Order::BySubject => Request::Predicates(span),
            Order::ByObject => Request::PredicatesByObject(span),
        };
        while pages.remain() {
            pages.fetch(self, request, |(place, span), reply| {
                let found = expect_reply!(reply, Reply::Predicates(found) => found);
                let last = found.last().copied().filter(|_| found.len() == PREDICATES_MAX);
                lists[place].extend(found);
                Ok(last.map(|last| (place, Span { start: Span::predicate(last).end, ..span })))
            })?;
        }
        let weights = self.predicate_weights(lists.iter().flatten().copied())?;
        let weighed = |predicate| (predicate, weights.get(&predicate).copied().unwrap_or(1));
        Ok(lists.into_iter().map(|list| Predicates::Many(list.into_iter().map(weighed).collect())).collect())
    }

    /// For those of the `predicates` that have aliases, how many members of the clique are IRIs, and so can be predicates.
    pub(crate) fn predicate_weights(&self, predicates: impl Iterator<Item = Id>) -> Result<HashMap<Id, u64>> {
        let mut keys = Vec::from_iter(predicates);
        keys.sort_unstable();
        keys.dedup();
        let sizes = self.sizes(View::Expanded, keys.iter().copied())?;
        keys.retain(|&key| sizes.of(key) > 1);
        let names = self.names(View::Expanded, keys.clone())?;
        let iris = |key| names.of(key).filter(|text| Kind::of(text) == Kind::Iri).count() as u64;
        Ok(keys.into_iter().map(|key| (key, iris(key))).collect())
    }
}
