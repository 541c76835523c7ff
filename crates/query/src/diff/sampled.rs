//! Estimates the lines that the canonical form has lost, if the versions have the same ids but too many [moves](super::moves).
//!
//! Its cost does not grow with the change. It draws a sample of the earlier version's triples, and lets the moves stream past.
//! Ids settle the triples whose cliques have not changed. Only a few of the others are looked up by their text.

use std::num::NonZero;

use hashbrown::HashSet;
use parking_lot::Mutex;
use tessera_store::{Entry, Id, Order, Span};

use super::patch::MissingLines;
use super::removed::COUNTING_THREADS;
use crate::closure::export::in_parallel;
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Form, Reply, Request, VersionPair};

const SAMPLED_TRIPLES: u64 = 200_000;
/// So many of the sample's retired triples of changed cliques, and as many of the live ones. Each takes several disk reads.
const EXAMINED_BY_TEXT_MAX: usize = 1_000;

type Triple = [Id; 3];

impl VersionPair<'_> {
    /// As [`VersionPair::removed`].
    pub(super) fn removed_in_sample(self) -> Result<(u64, bool)> {
        let total = self.from.1.count(Form::Canonical)?;
        let stride = NonZero::<u64>::MIN.saturating_add(total / SAMPLED_TRIPLES);
        let (sample, mut is_estimate) = (self.sample(stride)?, stride.get() > 1);
        let changed = self.with_changed_cliques(sample.as_flattened())?;
        let entry = |&[subject, predicate, object]: &Triple| Entry::new(predicate, subject, object);
        let retired = HashSet::<Entry>::from_iter(self.to.1.lacking(sample.iter().map(entry))?);
        let those = |is_changed: bool, is_retired: bool| {
            let alike = sample.iter().filter(|it| it.iter().any(|term| changed.contains(term)) == is_changed);
            Vec::from_iter(alike.filter(|it| retired.contains(&entry(it)) == is_retired).copied())
        };

        let weight = if is_estimate { total as f64 / sample.len().max(1) as f64 } else { 1.0 };
        let (mut lost, missing) = (those(false, true).len() as f64, MissingLines::new(self, Form::Canonical));
        for open in [those(true, true), those(true, false)].into_iter().filter(|open| !open.is_empty()) {
            let stride = open.len().div_ceil(EXAMINED_BY_TEXT_MAX);
            let examined = Vec::from_iter(open.iter().copied().step_by(stride));
            lost += (missing.count(&examined)? * open.len()) as f64 / examined.len() as f64;
            is_estimate |= stride > 1;
        }
        Ok(((weight * lost).round() as u64, is_estimate))
    }

    /// About one in `stride` of the earlier version's triples.
    fn sample(self, stride: NonZero<u64>) -> Result<Vec<Triple>> {
        let replies =
            self.from.1.ask_each(self.from.1.all_partitions(), &Request::Sample(stride))?.into_iter();
        let entries = replies.flat_map(|reply| expect_reply!(reply, Reply::Sample(entries) => entries));
        Ok(entries.map(|entry| entry.triple(Order::BySubject)).collect())
    }

    /// Those of the earlier version's `terms` that have moved, or represent a term that has, in either version.
    fn with_changed_cliques(self, terms: &[Id]) -> Result<HashSet<Id>> {
        let (terms, changed) = (HashSet::<Id>::from_iter(terms.iter().copied()), Mutex::new(HashSet::new()));
        for ((_, here), (other, _)) in [(self.from, self.to), (self.to, self.from)] {
            in_parallel(&here.all_partitions(), COUNTING_THREADS, |partition| {
                here.beyond(other, partition, Span::predicate(Id::ALIAS_OF), &mut |aliases| {
                    let ends = aliases.iter().flat_map(|&[alias, _, representative]| [alias, representative]);
                    changed.lock().extend(ends.filter(|it| terms.contains(it)));
                    Ok(())
                })
            })?;
        }
        Ok(changed.into_inner())
    }
}
