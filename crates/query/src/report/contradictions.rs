//! Counts the facts `x <urn:tessera:violates> rule` by rule, and finds those that an earlier version lacks.
//!
//! Invariant: if any is new, some rule is listed with new ones. A fact about a clique is old only if the earlier version had it of each member
//! that it knew. So a further name for a contradictory thing is nothing new, and to merge a sound thing with it is.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use tessera_api::Contradictions;
use tessera_store::{Entry, Id, Span};

use super::shortened;
use crate::closure::search::SearchBounds;
use crate::error::Result;
use crate::request::counts::OBJECTS_COUNTED_MAX;
use crate::request::expect_reply;
use crate::{Closure, Forerunners, Reply, Request, VersionPair, View};

const VIOLATES: &str = "<urn:tessera:violates>";

impl VersionPair<'_> {
    /// Those of the later version.
    pub fn contradictions(self, examples_max: usize) -> Result<Vec<Contradictions>> {
        self.to.1.contradictions_since(Some(self.from.1), self.same_ids.then_some(self.from.0), examples_max)
    }
}

impl Closure {
    /// For each rule that is violated, how often and by what. Without an `earlier` version, all are new.
    pub fn contradictions(&self, earlier: Option<&Self>, examples_max: usize) -> Result<Vec<Contradictions>> {
        self.contradictions_since(earlier, None, examples_max)
    }

    /// If the earlier version has the same ids, it has this `number`.
    fn contradictions_since(
        &self,
        earlier: Option<&Self>,
        number: Option<u64>,
        examples_max: usize,
    ) -> Result<Vec<Contradictions>> {
        let Some((violates, counts)) = self.violations()? else { return Ok(Vec::new()) };
        let violated = earlier.map(Self::violations).transpose()?.flatten().map(|it| it.0);
        let mut earlier = earlier.map(|earlier| Forerunners::new(earlier, self)).zip(violated);
        // For each rule, how many are new, and the first of their violators.
        let mut news = BTreeMap::<Id, (u64, Vec<Id>)>::new();
        let mut note = |facts: &[[Id; 3]]| {
            let lacking = earlier.as_mut().map(|(it, violates)| it.lacking(*violates, facts)).transpose()?;
            for &[violator, _, rule] in lacking.as_deref().unwrap_or(facts) {
                if news.len() < OBJECTS_COUNTED_MAX || news.contains_key(&rule) || counts.contains_key(&rule)
                {
                    let (new, examples) = news.entry(rule).or_default();
                    *new += 1;
                    examples.extend((examples.len() < examples_max).then_some(violator));
                }
            }
            Ok(())
        };
        let span = Span::predicate(violates);
        match violated.and(number) {
            Some(since) if !self.has_merged_into_contradiction(since, violates)? => {
                self.partitions_changed_since(since)
                    .into_iter()
                    .try_for_each(|it| self.beyond(since, it, span, &mut note))?;
            }
            _ => self
                .all_partitions()
                .into_iter()
                .try_for_each(|it| self.for_each_page(it, span, &mut note))?,
        }
        let mut found = Vec::new();
        for rule in BTreeSet::from_iter(counts.keys().chain(news.keys()).copied()) {
            let ((new, violators), mut examples) = (news.remove(&rule).unwrap_or_default(), Vec::new());
            self.for_each_texts(View::Stored, &violators, |_, names| {
                examples.extend(names.iter().copied().map(shortened));
                Ok(())
            })?;
            examples.sort();
            let count =
                counts.get(&rule).map_or_else(|| self.count_violators(violates, rule), |it| Ok(*it))?;
            let name = self.names(View::Canonical, vec![rule])?.text(rule);
            let short = name.strip_prefix("<urn:tessera:").and_then(|name| name.strip_suffix('>'));
            let rule = shortened(short.unwrap_or(&name).as_bytes());
            found.push(Contradictions { rule, count, new, examples, roots: Vec::new() });
        }
        found.sort_by(|one, other| {
            (other.new, other.count, &one.rule).cmp(&(one.new, one.count, &other.rule))
        });
        Ok(found)
    }

    /// The key of `violates`, and how many contradictions each of the first few rules has, unless there are none.
    fn violations(&self) -> Result<Option<(Id, BTreeMap<Id, u64>)>> {
        let Some(violates) = self.stored_key(VIOLATES)? else { return Ok(None) };
        let mut counts = BTreeMap::new();
        for reply in self.ask_each(self.all_partitions(), &Request::CountByObject(violates))? {
            for (rule, count) in expect_reply!(reply, Reply::CountByObject(counts) => counts) {
                *counts.entry(rule).or_default() += count;
            }
        }
        Ok((!counts.is_empty()).then(|| (violates, counts.into_iter().take(OBJECTS_COUNTED_MAX).collect())))
    }

    fn count_violators(&self, violates: Id, rule: Id) -> Result<u64> {
        let (mut count, pattern) = (0, [None, Some(violates), Some(rule)]);
        self.for_each_match(View::Stored, [pattern], SearchBounds::NONE, |found| {
            count += found.len() as u64;
            Ok(())
        })?;
        Ok(count)
    }

    /// Whether a clique of some contradiction has gained a member since a version. A fact that both have stored may then be new.
    fn has_merged_into_contradiction(&self, since: u64, violates: Id) -> Result<bool> {
        let mut has_any = false;
        for partition in self.partitions_changed_since(since) {
            self.beyond(since, partition, Span::predicate(Id::ALIAS_OF), &mut |aliases| {
                let cliques = BTreeSet::from_iter(aliases.iter().map(|&[.., clique]| Some(clique)));
                let facts_of = |clique| [[clique, Some(violates), None], [None, Some(violates), clique]];
                let patterns = Vec::from_iter(cliques.into_iter().flat_map(facts_of));
                has_any = has_any
                    || self.triples(View::Stored, &patterns, Some(1))?.iter().any(|it| !it.is_empty());
                Ok(())
            })?;
        }
        Ok(has_any)
    }
}

impl Forerunners<'_> {
    /// Those of the later version's `facts` that the earlier one lacks, which has its own key for `violates`.
    fn lacking(&mut self, violates: Id, facts: &[[Id; 3]]) -> Result<Vec<[Id; 3]>> {
        let ends = BTreeSet::from_iter(facts.iter().flat_map(|&[violator, _, rule]| [violator, rule]));
        let ends = Vec::from_iter(ends);
        let before = HashMap::<_, _>::from_iter(ends.iter().copied().zip(self.of(&ends)?));
        let needed = |&[violator, _, rule]: &[Id; 3]| {
            let rules = &before[&rule];
            before[&violator]
                .iter()
                .flat_map(move |&it| rules.iter().map(move |&rule| Entry::new(violates, it, rule)))
        };
        let lacking = HashSet::<Entry>::from_iter(self.earlier.lacking(facts.iter().flat_map(needed))?);
        let is_new = |fact: &&[Id; 3]| {
            needed(fact).next().is_none() || needed(fact).any(|it| lacking.contains(&it.bare()))
        };
        Ok(facts.iter().filter(is_new).copied().collect())
    }
}
