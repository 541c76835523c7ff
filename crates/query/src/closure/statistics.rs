//! Estimates for ordering joins. They are read off the segments on demand, so a run gathers no statistics.
//!
//! An estimate depends on nothing but the version and its pattern, so a query has one plan, whatever was asked before it.

use tessera_expression::ValueRange;

use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::route;
use crate::{Closure, Estimate, Pattern, Reply, Request, View};

/// Subjects are spread by hash, so a few partitions speak for all.
const PARTITIONS_SAMPLED: usize = 4;

impl Closure {
    /// An estimate for each of `patterns`, which is exact where they have few matches.
    pub(crate) fn estimates(&self, view: View, patterns: &[Pattern]) -> Result<Vec<Estimate>> {
        let exact = self.few_matches(view, patterns)?;
        let others = patterns.iter().zip(&exact).filter(|(_, exact)| exact.is_none()).map(|(&it, _)| it);
        let mut others = self.fetch_estimates(view, &Vec::from_iter(others))?.into_iter();
        let counted = |triples: Vec<_>| Estimate::distinct(triples.len() as f64);
        Ok(exact.into_iter().filter_map(|exact| exact.map(counted).or_else(|| others.next())).collect())
    }

    /// An estimate for each of `patterns`, from the partitions unless it is known.
    pub fn fetch_estimates(&self, view: View, patterns: &[Pattern]) -> Result<Vec<Estimate>> {
        let known = |&pattern: &Pattern| self.guess(pattern).or_else(|| self.cache.estimate(pattern));
        let mut estimates: Vec<_> = patterns.iter().map(known).collect();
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
