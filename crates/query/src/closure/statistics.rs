//! Estimates for ordering joins. They are read off the segments on demand, so a run gathers no statistics.

use tessera_expression::ValueRange;

use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::route;
use crate::{Closure, Estimate, Pattern, Reply, Request, View};

/// Subjects are spread by hash, so a few partitions speak for all.
const PARTITIONS_SAMPLED: usize = 4;
const TYPICAL_MATCHES_MAX: f64 = 4.0;

impl Closure {
    /// An estimate for each of `patterns`, in one round trip at most. That also learns about their predicates, so
    /// that the same query with other keys usually needs none.
    pub(crate) fn estimates(&self, view: View, patterns: &[Pattern]) -> Result<Vec<Estimate>> {
        let unknown = patterns.iter().filter(|&&pattern| self.known(view, pattern).is_none());
        let predicates =
            unknown.map(|&[_, predicate, _]| [None, predicate, None]).filter(|it| !patterns.contains(it));
        let mut estimates =
            self.fetch_estimates(view, &Vec::from_iter(patterns.iter().copied().chain(predicates)))?;
        estimates.truncate(patterns.len());
        Ok(estimates)
    }

    fn known(&self, view: View, pattern: Pattern) -> Option<Estimate> {
        let exact = self.cache.matches(view, pattern).map(|triples| Estimate::distinct(triples.len() as f64));
        exact
            .or_else(|| self.guess(pattern))
            .or_else(|| self.cache.estimate(pattern))
            .or_else(|| self.typical(pattern))
    }

    /// A key that is no hub is taken to be like the others of its predicate, if those have few matches.
    fn typical(&self, pattern @ [subject, predicate, _]: Pattern) -> Option<Estimate> {
        route(self.layout(), pattern).0?;
        let general = self.cache.estimate([None, predicate, None])?;
        let triples = if subject.is_some() { general.per_subject() } else { general.per_object() };
        (triples <= TYPICAL_MATCHES_MAX).then_some(Estimate::distinct(triples))
    }

    /// An estimate for each of `patterns`, from the partitions unless it is known.
    pub fn fetch_estimates(&self, view: View, patterns: &[Pattern]) -> Result<Vec<Estimate>> {
        let mut estimates: Vec<_> = patterns.iter().map(|&pattern| self.known(view, pattern)).collect();
        if let Some(upstream) = self.shards.upstream().filter(|_| estimates.iter().any(Option::is_none)) {
            let unknown = Vec::from_iter((0..patterns.len()).filter(|&at| estimates[at].is_none()));
            let measured = upstream.fetch_estimates(view, unknown.iter().map(|&at| patterns[at]).collect());
            for (position, estimate) in unknown.into_iter().zip(measured) {
                self.cache.note_estimate(patterns[position], *estimates[position].insert(estimate));
            }
        }
        let partitions = self.layout().partitions;
        let (mut requests, mut askers) = (Vec::new(), Vec::new());
        for (position, &pattern) in patterns.iter().enumerate().filter(|&(at, _)| estimates[at].is_none()) {
            let sampled = PARTITIONS_SAMPLED.min(partitions);
            let (owners, scale) = match route(self.layout(), pattern).0 {
                Some(owner) => (owner..owner + 1, 1.0),
                None => (0..sampled, partitions as f64 / sampled as f64),
            };
            askers.extend(owners.clone().map(|_| (position, scale)));
            requests.extend(owners.map(|owner| (owner, Request::Estimate(pattern))));
        }
        for (&(position, scale), reply) in askers.iter().zip(self.ask(requests)?) {
            let part = expect_reply!(reply, Reply::Estimate(estimate) => estimate);
            let whole = estimates[position].get_or_insert_default();
            // A sample that saw nothing does not show that there is nothing.
            whole.triples += part.triples.max(0.1) * scale;
            whole.subjects += part.subjects.max(0.1) * scale;
            whole.objects += part.objects.max(0.1) * scale;
        }
        let estimates: Vec<Estimate> = estimates.into_iter().flatten().collect();
        for (position, _) in askers {
            self.cache.note_estimate(patterns[position], estimates[position]);
        }
        Ok(estimates)
    }

    /// About how many literals are within `range`, whichever predicates they are used with.
    pub(crate) fn literals_within(&self, range: ValueRange) -> Result<f64> {
        let partitions = self.layout().partitions;
        let sampled = PARTITIONS_SAMPLED.min(partitions);
        let replies = self.ask_each((0..sampled).collect(), &Request::CountLiterals(range))?.into_iter();
        let found: u64 =
            replies.map(|reply| expect_reply!(reply, Reply::CountLiterals(count) => count)).sum();
        Ok((found as f64 * partitions as f64 / sampled as f64).max(1.0))
    }

    /// Figures for the patterns that are not worth asking about.
    fn guess(&self, pattern: Pattern) -> Option<Estimate> {
        let triples = match pattern {
            [Some(_), _, Some(_)] => 1.0,
            [Some(subject), None, None] if self.layout().is_hub_subject(subject) => 1e9,
            [Some(_), None, None] => 30.0,
            [None, None, Some(object)] if self.layout().is_hub(object) => 1e9,
            [None, None, Some(_)] => 100.0,
            [None, None, None] => 1e12,
            [_, Some(_), _] => return None,
        };
        let is_open = pattern == [None; 3];
        Some(if is_open {
            Estimate { triples, subjects: triples / 30.0, objects: triples / 100.0 }
        } else {
            Estimate::distinct(triples)
        })
    }
}
