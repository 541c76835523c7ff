//! Counts the facts `x <urn:tessera:violates> rule` by rule, and finds those that an earlier version lacks.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use tessera_api::Contradictions;
use tessera_store::{Entry, Id, Order, Partition, Span};

use crate::{Closure, Reply, Request, View, changes::abridged, error::Result, shards::expect_reply};

const VIOLATES: &[u8] = b"<urn:tessera:violates>";
/// The built-in rules are 18, but any term may be the object of such a fact.
const RULES_MAX: usize = 64;
/// So many contradictions of each rule are looked for in the earlier version.
const COMPARED_MAX: usize = 50_000;
const NAMES_AT_ONCE: usize = 1000;

/// The first few objects that `predicate` has in one partition, each with its number of triples there.
pub(crate) fn count_by_object(partition: &Partition, predicate: Id) -> Vec<(Id, u64)> {
    let (mut reader, mut rest, mut counts) =
        (partition.reader(Order::ByObject), Span::predicate(predicate), Vec::new());
    while let Some(first) =
        reader.first_from(rest.start).filter(|&first| first < rest.end && counts.len() < RULES_MAX)
    {
        let span = Span::key(predicate, first.key());
        counts.extend(Some((first.key(), reader.count(span))).filter(|&(_, count)| count > 0));
        rest.start = span.end;
    }
    counts
}

impl Closure {
    /// For each rule that is violated, how often and by what. Without an `earlier` version, all are new.
    pub fn contradictions(&self, earlier: Option<&Self>, examples_max: usize) -> Result<Vec<Contradictions>> {
        let Some((violates, counts)) = self.violations()? else { return Ok(Vec::new()) };
        let before = earlier.map(Self::violations).transpose()?.flatten();
        let rules = self.names(View::Canonical, counts.keys().copied().collect())?;
        let mut found = Vec::new();
        for (&rule, &count) in &counts {
            let name = rules.one(rule);
            // The earlier version and a pattern for the rule's contradictions there, if it had any.
            let mut known = None;
            if let Some((earlier, (violates, counts))) = earlier.zip(before.as_ref())
                && let [Some(rule)] = earlier.keys(View::Stored, &[name])?[..]
            {
                known = counts.get(&rule).map(|&count| (earlier, [*violates, rule], count));
            }
            let limit = if known.is_some() { COMPARED_MAX } else { examples_max };
            let culprits =
                self.triples(View::Stored, &[[None, Some(violates), Some(rule)]], Some(limit))?.remove(0);
            let (mut new, mut examples) = (0, Vec::new());
            for culprits in culprits.chunks(NAMES_AT_ONCE) {
                let names =
                    self.names(View::Stored, culprits.iter().map(|&[culprit, ..]| culprit).collect())?;
                let mut names = Vec::from_iter(culprits.iter().map(|&[culprit, ..]| names.one(culprit)));
                if let Some((earlier, violation, _)) = known {
                    names = earlier.innocent(names, violation)?;
                }
                new += names.len() as u64;
                let room = examples_max - examples.len();
                examples.extend(names.iter().take(room).map(|name| abridged(&String::from_utf8_lossy(name))));
            }
            let gain = count.saturating_sub(known.map_or(0, |(.., count)| count));
            let name = String::from_utf8_lossy(name);
            let short = name.strip_prefix("<urn:tessera:").and_then(|name| name.strip_suffix('>'));
            examples.sort();
            let new = if culprits.len() as u64 == count { new } else { new.max(gain) };
            found.push(Contradictions {
                rule: abridged(short.unwrap_or(&name)),
                count,
                new,
                examples,
                roots: Vec::new(),
            });
        }
        found.sort_by(|one, other| {
            (other.new, other.count, &one.rule).cmp(&(one.new, one.count, &other.rule))
        });
        Ok(found)
    }

    /// The key of `violates`, and how many contradictions each rule has.
    fn violations(&self) -> Result<Option<(Id, BTreeMap<Id, u64>)>> {
        let [Some(violates)] = self.keys(View::Stored, &[VIOLATES])?[..] else { return Ok(None) };
        let requests =
            self.all_partitions().into_iter().map(|partition| (partition, Request::CountByObject(violates)));
        let mut counts = BTreeMap::new();
        for reply in self.ask(requests.collect())? {
            for (rule, count) in expect_reply!(reply, Reply::CountByObject(counts) => counts) {
                *counts.entry(rule).or_default() += count;
            }
        }
        Ok(Some((violates, counts.into_iter().take(RULES_MAX).collect())))
    }

    /// Those of `terms` that do not violate `rule` here.
    fn innocent<'a>(&self, terms: Vec<&'a [u8]>, [violates, rule]: [Id; 2]) -> Result<Vec<&'a [u8]>> {
        let keys = self.keys(View::Stored, &terms)?;
        let facts = keys.iter().flatten().map(|&term| Entry::new(violates, term, rule));
        let lacking: HashSet<Id> = self.lacking(facts)?.into_iter().map(|entry| entry.key()).collect();
        let is_innocent = |key: &Option<Id>| key.is_none_or(|key| lacking.contains(&key));
        Ok(terms.into_iter().zip(keys).filter(|(_, key)| is_innocent(key)).map(|(term, _)| term).collect())
    }
}
