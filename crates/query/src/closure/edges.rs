//! The triples of many terms at once, as sorted entries. This is for a reader that walks from sets of nodes and joins nothing.
//!
//! Each method hands over the entries that a view shows, a page at a time, with the records of cliques under `owl:sameAs` where the
//! view has them there.

use tessera_store::{Entry, Id, Order, Span};

use super::pages::Pages;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::visible;
use crate::{Closure, Reply, Request, View};

/// Bounds the replies that are held at once.
const PARTITIONS_AT_ONCE: usize = 64;

type TakeEntries<'a> = &'a mut dyn FnMut(Vec<Entry>) -> Result<()>;

impl Closure {
    /// The entries in `order` that have one of the sorted `keys`, under one predicate or any.
    pub fn entries_of(
        &self,
        view: View,
        order: Order,
        predicate: Option<Id>,
        keys: &[Id],
        take: TakeEntries,
    ) -> Result<()> {
        let mut by_owner = vec![Vec::new(); self.layout().partitions];
        for &key in keys {
            match self.layout().is_spread(order, key) {
                true => by_owner.iter_mut().for_each(|own| own.push(key)),
                false => by_owner[key.partition()].push(key),
            }
        }
        let owners = Vec::from_iter((0..by_owner.len()).filter(|&owner| !by_owner[owner].is_empty()));
        let request = |owner: usize, span| Request::ScanKeys(view, order, span, by_owner[owner].clone());
        self.shown_pages(view, predicate, &owners, &request, take)
    }

    /// The entries in `order` that one partition has under `predicate`.
    pub fn entries_in(
        &self,
        view: View,
        order: Order,
        predicate: Id,
        partition: usize,
        take: TakeEntries,
    ) -> Result<()> {
        self.shown_pages(
            view,
            Some(predicate),
            &[partition],
            &|_, span| Request::Scan(order, span),
            &mut |mut page| {
                page.retain(|&entry| view.shows(entry));
                take(page)
            },
        )
    }

    /// The by-subject entries of `partitions` that `view` shows either here or in version `other`, which has the same ids. The
    /// records of cliques stay under [`Id::ALIAS_OF`].
    pub fn entries_differing(
        &self,
        view: View,
        other: u64,
        partitions: &[usize],
        take: TakeEntries,
    ) -> Result<()> {
        let aliases = (view == View::Canonical).then_some(Span::predicate(Id::ALIAS_OF));
        let request = |_, span| Request::Differing(other, view, span);
        [visible()]
            .into_iter()
            .chain(aliases)
            .try_for_each(|span| self.pages(span, partitions, &request, take))
    }

    fn shown_pages(
        &self,
        view: View,
        predicate: Option<Id>,
        partitions: &[usize],
        request: &dyn Fn(usize, Span) -> Request,
        take: TakeEntries,
    ) -> Result<()> {
        self.pages(predicate.map_or_else(visible, Span::predicate), partitions, request, take)?;
        let Some(same_as) = self.aliases_as(view)?.filter(|&it| predicate.is_none_or(|named| named == it))
        else {
            return Ok(());
        };
        self.pages(Span::predicate(Id::ALIAS_OF), partitions, request, &mut |page| {
            take(page.into_iter().map(|entry| entry.under(same_as)).collect())
        })
    }

    fn pages(
        &self,
        span: Span,
        partitions: &[usize],
        request: &dyn Fn(usize, Span) -> Request,
        take: TakeEntries,
    ) -> Result<()> {
        for partitions in partitions.chunks(PARTITIONS_AT_ONCE) {
            let mut pages =
                Pages::growing(partitions.iter().map(|&it| (it, (it, span))), usize::MAX, usize::MAX);
            while pages.remain() {
                pages.fetch(
                    self,
                    |&(partition, span), _| request(partition, span),
                    |(partition, _), reply| {
                        let (entries, rest) =
                            expect_reply!(reply, Reply::Scan(entries, rest) => (entries, rest));
                        take(entries)?;
                        Ok((!rest.is_empty()).then_some((partition, rest)))
                    },
                )?;
            }
        }
        Ok(())
    }
}
