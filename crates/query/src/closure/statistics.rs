//! Estimates for ordering joins. They are read off the segments on demand, so a run gathers no statistics.
//!
//! An estimate depends on nothing but the version and its pattern, so a query has one plan, whatever was asked before it.

use std::collections::BTreeMap;

use tessera_expression::ValueRange;
use tessera_store::Id;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::route;
use crate::{Closure, Estimate, Pattern, Reply, Request, View};

/// Subjects are spread by hash, so a few partitions speak for all.
const PARTITIONS_SAMPLED: usize = 4;
/// They do not if they have fewer subjects of a predicate than this, since the few others may have any number of triples.
const SUBJECTS_SAMPLED_MIN: f64 = 8.0;
/// Among so many partitions a hub is counted exactly. To ask more would cost a look-up its priority at the owners.
const HUB_COUNTED_IN_MAX: usize = 16;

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
        let unknown = Vec::from_iter((0..patterns.len()).filter(|&at| estimates[at].is_none()));
        let asked = Vec::from_iter(unknown.iter().map(|&at| patterns[at]));
        let measured = match self.shards.upstream().filter(|_| !asked.is_empty()) {
            Some(upstream) => upstream.fetch_estimates(view, asked),
            None => self.measure(&asked, PARTITIONS_SAMPLED)?,
        };
        for (position, estimate) in unknown.into_iter().zip(measured) {
            self.cache.note_estimate(patterns[position], *estimates[position].insert(estimate));
        }
        Ok(estimates.into_iter().flatten().collect())
    }

    /// Asks the partitions. Of those over which a pattern's matches are spread, so many are `sampled`.
    fn measure(&self, patterns: &[Pattern], sampled: usize) -> Result<Vec<Estimate>> {
        let partitions = self.layout().partitions;
        let (mut requests, mut askers, mut scales) = (Vec::new(), Vec::new(), Vec::new());
        for (position, &pattern) in patterns.iter().enumerate() {
            // The entries that a term had before it became a hub have stayed in its own partition, which speaks for no other.
            let own = route(self.layout(), pattern).0.or(pattern[2].or(pattern[0]).map(Id::partition));
            let mut asked = Vec::from_iter(own.map(|own| (own, 1.0)));
            if route(self.layout(), pattern).0.is_none() {
                // Every node asks at once when a version appears, so each pattern has a sample of its own.
                let first = own.map(|own| own + 1).or(pattern[1].map(Id::partition)).unwrap_or(0);
                let others = partitions - asked.len();
                let sampled =
                    if own.is_some() && partitions <= HUB_COUNTED_IN_MAX { others } else { sampled };
                let scale = others as f64 / sampled.min(others) as f64;
                asked.extend((first..first + sampled.min(others)).map(|other| (other % partitions, scale)));
                scales.extend((sampled < others).then_some((position, scale)));
            }
            askers.extend(asked.iter().map(|&(_, scale)| (position, scale)));
            requests.extend(asked.into_iter().map(|(owner, _)| (owner, Request::Estimate(pattern))));
        }
        let mut estimates = vec![Estimate::default(); patterns.len()];
        for ((position, scale), reply) in askers.into_iter().zip(self.ask(requests)?) {
            let (part, whole) =
                (expect_reply!(reply, Reply::Estimate(part) => part), &mut estimates[position]);
            // A sample that saw nothing does not show that there is nothing.
            whole.triples += part.triples.max(0.1) * scale;
            whole.subjects += part.subjects.max(0.1) * scale;
            whole.objects += part.objects.max(0.1) * scale;
        }
        scales.retain(|&(at, scale)| estimates[at].subjects < SUBJECTS_SAMPLED_MIN * scale);
        if !scales.is_empty() {
            let unsure = Vec::from_iter(scales.into_iter().map(|(at, _)| at));
            let exact = self.measure(&Vec::from_iter(unsure.iter().map(|&at| patterns[at])), partitions)?;
            unsure.into_iter().zip(exact).for_each(|(position, estimate)| estimates[position] = estimate);
        }
        Ok(estimates)
    }

    /// For each of `patterns` that is found to have matches: its position, a guess at their number that is right on average, and one
    /// of them. The same `seed` draws the same.
    pub(crate) fn draw(&self, patterns: &[Pattern], seed: u64) -> Result<Vec<(usize, f64, [Id; 3])>> {
        let (partitions, mut asked) = (self.layout().partitions, BTreeMap::<usize, Vec<_>>::new());
        for (position, &pattern) in patterns.iter().enumerate() {
            let any = (position * partitions / patterns.len(), partitions as f64);
            let (owner, scale) = route(self.layout(), pattern).0.map_or(any, |owner| (owner, 1.0));
            asked.entry(owner).or_default().push((position, scale));
        }
        let choice =
            |&(at, _): &(usize, f64)| (patterns[at], xxh3_64_with_seed(&(at as u64).to_le_bytes(), seed));
        let requests =
            asked.iter().map(|(&owner, own)| (owner, Request::Draw(own.iter().map(choice).collect())));
        let replies = self.ask(requests.collect())?.into_iter();
        let drawn = replies.flat_map(|reply| expect_reply!(reply, Reply::Draw(drawn) => drawn));
        let found = asked.into_values().flatten().zip(drawn);
        Ok(found
            .filter_map(|((at, scale), drawn)| {
                drawn.map(|(count, triple)| (at, count as f64 * scale, triple))
            })
            .collect())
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
