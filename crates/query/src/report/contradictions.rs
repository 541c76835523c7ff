//! Counts the facts `x <urn:tessera:violates> rule` by rule, and finds those that an earlier version lacks.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use tessera_api::Contradictions;
use tessera_store::{Entry, Id, Span};

use super::shortened;
use crate::error::Result;
use crate::request::counts::OBJECTS_COUNTED_MAX;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

const VIOLATES: &str = "<urn:tessera:violates>";
/// So many contradictions of each rule are looked for in the earlier version.
const COMPARED_MAX: usize = 50_000;

/// For each rule, some things that violate it.
type Violators = BTreeMap<Id, Vec<Id>>;

impl VersionPair<'_> {
    /// Those of the later version.
    pub fn contradictions(self, examples_max: usize) -> Result<Vec<Contradictions>> {
        self.to.1.contradictions_since(Some(self.from.1), self.unshared_violators()?, examples_max)
    }

    /// Those of the facts that only the later version has stored, if they are few. No other can be new.
    fn unshared_violators(self) -> Result<Option<Violators>> {
        let ((since, _), (_, later)) = (self.from, self.to);
        let Some(violates) = later.stored_key(VIOLATES)?.filter(|_| self.same_ids) else { return Ok(None) };
        let (mut violators, mut count) = (Violators::new(), 0);
        for partition in later.all_partitions() {
            later.beyond(since, partition, Span::predicate(violates), &mut |facts| {
                count += facts.len();
                for &[violator, _, rule] in facts.iter().filter(|_| count <= COMPARED_MAX) {
                    violators.entry(rule).or_default().push(violator);
                }
                Ok(())
            })?;
            if count > COMPARED_MAX {
                return Ok(None);
            }
        }
        Ok(Some(violators))
    }
}

impl Closure {
    /// For each rule that is violated, how often and by what. Without an `earlier` version, all are new.
    pub fn contradictions(&self, earlier: Option<&Self>, examples_max: usize) -> Result<Vec<Contradictions>> {
        self.contradictions_since(earlier, None, examples_max)
    }

    fn contradictions_since(
        &self,
        earlier: Option<&Self>,
        mut perhaps_new: Option<Violators>,
        examples_max: usize,
    ) -> Result<Vec<Contradictions>> {
        let Some((violates, counts)) = self.violations()? else { return Ok(Vec::new()) };
        let before = earlier.map(Self::violations).transpose()?.flatten();
        let mut found = Vec::new();
        for (&rule, &count) in &counts {
            let names = self.names(View::Canonical, vec![rule])?;
            let name = names.one(rule);
            // The earlier version and a pattern for the rule's contradictions there, if it had any.
            let mut known = None;
            if let Some((earlier, (violates, counts))) = earlier.zip(before.as_ref())
                && let [Some(rule)] = earlier.keys(View::Stored, &[name])?[..]
            {
                known = counts.get(&rule).map(|&count| (earlier, [*violates, rule], count));
            }
            let limit = if known.is_some() { COMPARED_MAX } else { examples_max };
            let violators = match perhaps_new.as_mut().filter(|_| known.is_some()) {
                Some(violators) => violators.remove(&rule).unwrap_or_default(),
                None => {
                    let facts =
                        self.triples(View::Stored, &[[None, Some(violates), Some(rule)]], Some(limit))?;
                    facts[0].iter().map(|&[violator, ..]| violator).collect()
                }
            };
            let (mut new, mut examples) = (0, Vec::new());
            self.for_each_texts(View::Stored, &violators, |_, names| {
                let mut names = names.to_vec();
                if let Some((earlier, violation, _)) = known {
                    names = earlier.not_violating(names, violation)?;
                }
                new += names.len() as u64;
                let room = examples_max - examples.len();
                examples.extend(names.into_iter().take(room).map(shortened));
                Ok(())
            })?;
            let gain = count.saturating_sub(known.map_or(0, |(.., count)| count));
            let name = String::from_utf8_lossy(name);
            let short = name.strip_prefix("<urn:tessera:").and_then(|name| name.strip_suffix('>'));
            examples.sort();
            let are_all_compared =
                violators.len() as u64 == count || perhaps_new.is_some() && known.is_some();
            let new = if are_all_compared { new } else { new.max(gain) };
            found.push(Contradictions {
                rule: shortened(short.unwrap_or(&name).as_bytes()),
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
        let Some(violates) = self.stored_key(VIOLATES)? else { return Ok(None) };
        let mut counts = BTreeMap::new();
        for reply in self.ask_each(self.all_partitions(), &Request::CountByObject(violates))? {
            for (rule, count) in expect_reply!(reply, Reply::CountByObject(counts) => counts) {
                *counts.entry(rule).or_default() += count;
            }
        }
        Ok(Some((violates, counts.into_iter().take(OBJECTS_COUNTED_MAX).collect())))
    }

    /// Those of `terms` that do not violate `rule` here.
    fn not_violating<'a>(&self, terms: Vec<&'a [u8]>, [violates, rule]: [Id; 2]) -> Result<Vec<&'a [u8]>> {
        let keys = self.keys(View::Stored, &terms)?;
        let facts = keys.iter().flatten().map(|&term| Entry::new(violates, term, rule));
        let lacking: HashSet<Id> = self.lacking(facts)?.into_iter().map(|entry| entry.key()).collect();
        let is_lacking = |key: &Option<Id>| key.is_none_or(|key| lacking.contains(&key));
        Ok(terms.into_iter().zip(keys).filter(|(_, key)| is_lacking(key)).map(|(term, _)| term).collect())
    }
}
