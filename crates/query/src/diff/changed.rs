//! Lists, once each, the stored triples of one version whose exported lines another version may lack.
//!
//! Suppose that both versions use the same ids. A triple that is live in both then gives the same lines in both, unless
//! one of its terms is *renamed*: its clique has other members, or another canonical member. So this lists the triples
//! that mention a renamed term, and the triples that are not live in the other version. Owners find the latter in the
//! segments that the two versions do not share.

use std::ops::Range;

use hashbrown::HashSet;
use parking_lot::Mutex;
use tessera_store::{Id, Order, Span};

use crate::closure::export::in_parallel;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::visible;
use crate::{Closure, Form, Reply, Request, VersionPair, View};

/// What an id costs in a set.
const RENAMED_BYTES: usize = 16;
/// A change that leaves some partitions alone, and reaches fewer than this, has very few triples.
const EDITED_PARTITIONS_MAX: usize = 16;
const TERMS_AT_ONCE: usize = 1 << 13;

type TakeTriples<'a> = &'a mut dyn FnMut(&[[Id; 3]]) -> Result<()>;

pub(super) struct ChangedTriples<'a> {
    here: &'a Closure,
    /// The number of the other version.
    other: u64,
    form: Form,
    /// `None` if the ids differ, or too many terms are renamed to hold them. Then every triple is a candidate.
    renamed: Option<HashSet<Id>>,
}

impl<'a> ChangedTriples<'a> {
    pub fn find(
        VersionPair { from, to, same_ids }: VersionPair<'a>,
        form: Form,
        threads: usize,
    ) -> Result<Self> {
        let renamed = match form {
            _ if !same_ids => None,
            Form::Expanded => from.1.cliques_with_members_beyond(to.0, threads)?,
            Form::Canonical => {
                let [ours, theirs] = [(from, to), (to, from)].map(|((_, here), (other, there))| {
                    let changed = here.cliques_with_members_beyond(other, threads)?;
                    changed.map(|changed| here.with_another_canonical_member(there, changed)).transpose()
                });
                ours?.zip(theirs?).map(|(ours, theirs)| HashSet::from_iter(ours.into_iter().chain(theirs)))
            }
        };
        Ok(Self { here: from.1, other: to.0, form, renamed })
    }

    /// The triples that are not live in the other version or mention a `renamed` term, without the records of cliques.
    pub fn retired_or_mentioning(
        VersionPair { from, to, .. }: VersionPair<'a>,
        renamed: HashSet<Id>,
    ) -> Self {
        Self { here: from.1, other: to.0, form: Form::Expanded, renamed: Some(renamed) }
    }

    /// Every triple.
    pub fn all(VersionPair { from, to, .. }: VersionPair<'a>, form: Form) -> Self {
        Self { here: from.1, other: to.0, form, renamed: None }
    }

    pub fn are_all(&self) -> bool {
        self.renamed.is_none()
    }

    /// Those that may have a share, and how many of the `threads` are worth starting for them.
    pub fn partitions(&self, threads: usize) -> (Vec<usize>, usize) {
        match &self.renamed {
            Some(renamed) if renamed.is_empty() => self.here.compared_with(self.other, threads),
            _ => (self.here.all_partitions(), threads),
        }
    }

    /// Hands `take` the share of one partition. In the canonical form that includes records of cliques.
    pub fn for_each(&self, partition: usize, take: TakeTriples) -> Result<()> {
        let aliases = (self.form == Form::Canonical).then_some(Span::predicate(Id::ALIAS_OF));
        let mut spans = [visible()].into_iter().chain(aliases);
        let Some(renamed) = &self.renamed else {
            return spans.try_for_each(|span| self.here.for_each_page(partition, span, &mut *take));
        };
        // A triple is listed for the first of its subject, object and predicate that is renamed.
        let reason = |[subject, predicate, object]: [Id; 3]| {
            let subject = (predicate != Id::ALIAS_OF).then_some((0, subject));
            let mut terms = subject.into_iter().chain([(2, object), (1, predicate)]);
            terms.find(|(_, term)| renamed.contains(term)).map(|(position, _)| position)
        };
        let mut take_for = |wanted: Option<usize>, triples: &[[Id; 3]]| {
            take(&Vec::from_iter(triples.iter().copied().filter(|&it| reason(it) == wanted)))
        };
        spans.try_for_each(|span| {
            self.here.beyond(self.other, partition, span, &mut |it| take_for(None, it))
        })?;
        if renamed.is_empty() {
            return Ok(());
        }

        let places = [(0, Order::BySubject, visible()), (2, Order::ByObject, visible())].into_iter();
        for (position, order, span) in places.chain(aliases.map(|span| (2, Order::ByObject, span))) {
            let is_here =
                |term: &Id| term.partition() == partition || self.here.layout().is_spread(order, *term);
            let mut own = Vec::from_iter(renamed.iter().copied().filter(is_here));
            own.sort_unstable();
            for keys in own.chunks(TERMS_AT_ONCE) {
                let request = |span| Request::ScanKeys(View::Stored, order, span, keys.to_vec());
                self.here.for_each_reply(partition, order, span, request, &mut |it| {
                    take_for(Some(position), it)
                })?;
            }
        }
        let mut unread = visible();
        loop {
            let reply = self.here.ask_one(partition, Request::Predicates(unread))?;
            let predicates = expect_reply!(reply, Reply::Predicates(predicates) => predicates);
            let Some(&last) = predicates.last() else { return Ok(()) };
            unread.start = Span::predicate(last).end;
            for predicate in predicates.into_iter().filter(|predicate| renamed.contains(predicate)) {
                self.here.for_each_page(partition, Span::predicate(predicate), |it| take_for(Some(1), it))?;
            }
        }
    }
}

impl Closure {
    /// The partitions to compare with those of version `other`, and how many of the `threads` are worth starting for them.
    pub(crate) fn compared_with(&self, other: u64, threads: usize) -> (Vec<usize>, usize) {
        let changed = self.partitions_changed_since(other);
        let is_edit = changed.len() < EDITED_PARTITIONS_MAX.min(self.layout().partitions);
        (changed, if is_edit { 1 } else { threads })
    }

    /// Hands `take` the triples of `span` that are live in one partition here, and not in version `other`.
    pub(crate) fn beyond(&self, other: u64, partition: usize, span: Span, take: TakeTriples) -> Result<()> {
        self.for_each_reply(partition, Order::BySubject, span, |span| Request::Compare(other, span), take)
    }

    /// Makes a `request` for what is left of `span` until nothing is, and hands `take` the triples of each reply.
    fn for_each_reply(
        &self,
        partition: usize,
        order: Order,
        mut span: Span,
        request: impl Fn(Span) -> Request,
        take: TakeTriples,
    ) -> Result<()> {
        while !span.is_empty() {
            let reply = self.ask_one(partition, request(span))?;
            let entries;
            (entries, span) = expect_reply!(reply, Reply::Scan(entries, rest) => (entries, rest));
            take(&Vec::from_iter(entries.iter().map(|entry| entry.triple(order))))?;
        }
        Ok(())
    }

    /// The representatives of some term that they do not represent in version `other`, unless they are too many.
    fn cliques_with_members_beyond(&self, other: u64, threads: usize) -> Result<Option<HashSet<Id>>> {
        let found = Mutex::new(Some(HashSet::new()));
        let (partitions, threads) = self.compared_with(other, threads);
        in_parallel(&partitions, threads, |partition| {
            self.beyond(other, partition, Span::predicate(Id::ALIAS_OF), &mut |aliases| {
                found.lock().take_if(|found| {
                    found.extend(aliases.iter().map(|&[.., representative]| representative));
                    found.len() > self.names_bytes_max / RENAMED_BYTES
                });
                Ok(())
            })
        })?;
        Ok(found.into_inner())
    }

    /// Those of `representatives` that do not stand for the same term in the canonical form of `there`.
    fn with_another_canonical_member(&self, there: &Self, representatives: HashSet<Id>) -> Result<Vec<Id>> {
        let mut renamed = Vec::new();
        for keys in Vec::from_iter(representatives).chunks(TERMS_AT_ONCE) {
            let keys_of = |range: Range<usize>| keys[range].to_vec();
            self.for_each_names(
                View::Canonical,
                keys.len(),
                self.names_bytes_max,
                keys_of,
                |range, names| {
                    let texts = Vec::from_iter(keys[range.clone()].iter().map(|&key| names.one(key)));
                    let both = keys[range].iter().zip(there.keys(View::Canonical, &texts)?);
                    renamed.extend(both.filter(|&(&here, there)| there != Some(here)).map(|(key, _)| key));
                    Ok(())
                },
            )?;
        }
        Ok(renamed)
    }
}
