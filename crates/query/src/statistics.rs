//! Estimates for ordering joins. They are read off the segments on demand, so a run gathers no statistics.

use serde::{Deserialize, Serialize};
use tessera_expression::ValueRange;
use tessera_rdf::Kind;
use tessera_store::{Id, Order, Partition, Span};

use crate::{Closure, Reply, Request, View, error::Result, search::route, shards::expect_reply};

/// Subjects are spread by hash, so a few partitions speak for all.
const PARTITIONS_SAMPLED: usize = 4;
const STRATA: u32 = 8;
const KEYS_SAMPLED: usize = 32;
const TYPICAL_MATCHES_MAX: f64 = 4.0;

/// About how many stored triples match a pattern, and how many subjects and objects they have between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Estimate {
    pub(crate) triples: f64,
    pub(crate) subjects: f64,
    pub(crate) objects: f64,
}

impl Estimate {
    /// The figures of one partition for a pattern with a predicate.
    pub(crate) fn within(partition: &Partition, pattern: [Option<Id>; 3]) -> Self {
        let count = |order, span| partition.reader(order).count(span) as f64;
        let triples = match pattern {
            [_, None, _] => return Self::default(),
            [Some(subject), Some(predicate), _] => count(Order::BySubject, Span::key(predicate, subject)),
            [None, Some(predicate), Some(object)] => count(Order::ByObject, Span::key(predicate, object)),
            [None, Some(predicate), None] => {
                let [subjects, objects] =
                    [Order::BySubject, Order::ByObject].map(|order| own_keys(partition, order, predicate));
                return Self {
                    triples: count(Order::BySubject, Span::predicate(predicate)),
                    subjects,
                    objects,
                };
            }
        };
        Self::distinct(triples)
    }

    /// Triples that differ in each end that is not given.
    pub(crate) fn distinct(triples: f64) -> Self {
        Self { triples, subjects: triples, objects: triples }
    }

    pub(crate) fn per_subject(self) -> f64 {
        self.triples / self.subjects.max(1.0)
    }

    pub(crate) fn per_object(self) -> f64 {
        self.triples / self.objects.max(1.0)
    }
}

/// About how many terms of `partition` are keys of `predicate`. Terms that came together are alike, so it samples those of
/// several ages, and of each kind.
fn own_keys(partition: &Partition, order: Order, predicate: Id) -> f64 {
    let (mut reader, terms) = (partition.reader(order), partition.term_count());
    let ages = |kind| (0..STRATA).map(move |part| Id::new(kind, 0, terms / STRATA * part));
    let starts = [Kind::Iri, Kind::Blank, Kind::Literal].into_iter().flat_map(ages).chain([Id::MAX]);
    let starts = Vec::from_iter(starts.map(|key| Span::key(predicate, key).start));
    let keys = starts.windows(2).map(|ends| {
        let (all, mut rest) = (reader.count(Span { start: ends[0], end: ends[1] }), ends[0]);
        let mut own = 0;
        for _ in 0..KEYS_SAMPLED {
            let Some(next) = reader.first_from(rest).filter(|&next| next < ends[1]) else { break };
            // A hub is a key in every partition.
            own += u64::from(next.key().partition() == partition.index);
            rest = Span::key(predicate, next.key()).end;
        }
        own as f64 * all as f64 / reader.count(Span { start: ends[0], end: rest }).max(1) as f64
    });
    keys.sum()
}

impl Closure {
    /// An estimate for each of `patterns`, in one round trip at most. That also learns about their predicates, so
    /// that the same query with other keys usually needs none.
    pub(crate) fn estimates(&self, view: View, patterns: &[[Option<Id>; 3]]) -> Result<Vec<Estimate>> {
        let unknown = patterns.iter().filter(|&&pattern| self.known(view, pattern).is_none());
        let predicates =
            unknown.map(|&[_, predicate, _]| [None, predicate, None]).filter(|it| !patterns.contains(it));
        let mut estimates =
            self.measure(view, &Vec::from_iter(patterns.iter().copied().chain(predicates)))?;
        estimates.truncate(patterns.len());
        Ok(estimates)
    }

    fn known(&self, view: View, pattern: [Option<Id>; 3]) -> Option<Estimate> {
        let exact =
            self.memory.recent.matches(view, pattern).map(|triples| Estimate::distinct(triples.len() as f64));
        exact
            .or_else(|| self.guess(pattern))
            .or_else(|| self.memory.estimates.get(&pattern))
            .or_else(|| self.typical(pattern))
    }

    /// A key that is no hub is taken to be like the others of its predicate, if those have few matches.
    fn typical(&self, pattern @ [subject, predicate, _]: [Option<Id>; 3]) -> Option<Estimate> {
        route(self.layout(), pattern).0?;
        let general = self.memory.estimates.get(&[None, predicate, None])?;
        let triples = if subject.is_some() { general.per_subject() } else { general.per_object() };
        (triples <= TYPICAL_MATCHES_MAX).then_some(Estimate::distinct(triples))
    }

    /// An estimate for each of `patterns`, from the partitions unless it is known.
    pub fn measure(&self, view: View, patterns: &[[Option<Id>; 3]]) -> Result<Vec<Estimate>> {
        let mut estimates: Vec<_> = patterns.iter().map(|&pattern| self.known(view, pattern)).collect();
        if let Some(upstream) = self.shards.upstream().filter(|_| estimates.iter().any(Option::is_none)) {
            let unknown = Vec::from_iter((0..patterns.len()).filter(|&at| estimates[at].is_none()));
            let measured = upstream.measure(view, unknown.iter().map(|&at| patterns[at]).collect());
            for (position, estimate) in unknown.into_iter().zip(measured) {
                self.memory.estimates.insert(patterns[position], *estimates[position].insert(estimate));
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
            self.memory.estimates.insert(patterns[position], estimates[position]);
        }
        Ok(estimates)
    }

    /// About how many literals are within `range`, whichever predicates they are used with.
    pub(crate) fn literals_within(&self, range: ValueRange) -> Result<f64> {
        let partitions = self.layout().partitions;
        let sampled = PARTITIONS_SAMPLED.min(partitions);
        let replies =
            self.ask((0..sampled).map(|it| (it, Request::CountLiterals(range))).collect())?.into_iter();
        let found: u64 =
            replies.map(|reply| expect_reply!(reply, Reply::CountLiterals(count) => count)).sum();
        Ok((found as f64 * partitions as f64 / sampled as f64).max(1.0))
    }

    /// Figures for the patterns that are not worth asking about.
    fn guess(&self, pattern: [Option<Id>; 3]) -> Option<Estimate> {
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
