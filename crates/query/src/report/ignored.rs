//! Counts the OWL constructs in a closure that its rules do not read, so that nothing is left out in silence.
//!
//! Segments count a range without reading it, and only so many axioms are read. So the cost does not grow with the closure.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tessera_api::IgnoredConstruct;
use tessera_rules::{Construct, Coverage, RuleSet};
use tessera_store::Id;

use super::{BUILT_IN_SETS, iri};
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::route;
use crate::request::stride::Stride;
use crate::{Closure, Reply, Request, VersionPair, View};

/// No more imports are examined.
const IMPORTS_MAX: usize = 10_000;

impl VersionPair<'_> {
    /// [Those of the later version](Closure::ignored_constructs). Those of the `earlier`, under the same rules, only save work.
    pub fn ignored_constructs(
        self,
        rules: &RuleSet,
        earlier: Option<&[IgnoredConstruct]>,
    ) -> Result<Vec<IgnoredConstruct>> {
        let is_valid = earlier.is_some() && self.have_same_expressions()?;
        self.to.1.ignored_since(rules, earlier.filter(|_| is_valid))
    }
}

impl Closure {
    /// The constructs that the closure has and `rules` ignore, the most frequent first.
    pub fn ignored_constructs(&self, rules: &RuleSet) -> Result<Vec<IgnoredConstruct>> {
        self.ignored_since(rules, None)
    }

    fn ignored_since(
        &self,
        rules: &RuleSet,
        earlier: Option<&[IgnoredConstruct]>,
    ) -> Result<Vec<IgnoredConstruct>> {
        let (constructs, mut ignored) = (Construct::all(), Vec::new());
        // Most are not even terms of the closure, and one round trip shows that.
        let terms = constructs.iter().map(|it| it.object.as_ref().unwrap_or(&it.predicate).as_bytes());
        let keys = self.keys(View::Stored, &Vec::from_iter(terms))?;
        for (construct, _) in constructs.into_iter().zip(keys).filter(|(_, key)| key.is_some()) {
            let Coverage::Only(read) = rules.coverage(&construct) else { continue };
            let all = self.count_with(&construct.predicate, construct.object.as_ref())?;
            if all == 0 {
                continue;
            }
            let count_of = |objects: &mut dyn Iterator<Item = &String>| -> Result<u64> {
                objects.map(|object| self.count_with(&construct.predicate, Some(object))).sum()
            };
            // Two objects may be equal terms, and so be counted twice.
            let triples = all.saturating_sub(count_of(&mut read.iter())?);
            if triples == 0 {
                continue;
            }
            let mut used_by = Vec::new();
            for (name, set) in BUILT_IN_SETS.iter() {
                let reads_more = match set.coverage(&construct) {
                    Coverage::All => true,
                    Coverage::Only(objects) => count_of(&mut objects.difference(&read))? > 0,
                };
                used_by.extend(reads_more.then(|| (*name).to_owned()));
            }
            ignored.push(IgnoredConstruct { construct: construct.name, triples, used_by });
        }
        ignored.extend(self.omitted(rules)?);
        ignored.extend(self.gaps(rules, earlier)?);
        ignored.extend(self.missing_imports()?);
        if !rules.checks_datatypes() {
            ignored.extend(self.unchecked_values()?);
        }
        ignored.sort_by_key(|construct| Reverse(construct.triples));
        Ok(ignored)
    }

    /// What the rules themselves have found that they leave out.
    fn omitted(&self, rules: &RuleSet) -> Result<Vec<IgnoredConstruct>> {
        let mut omitted = Vec::new();
        for (description, omission) in rules.omissions() {
            let Some(key) = self.stored_key(description)? else { continue };
            let count_in = |relations: &BTreeSet<u32>| -> Result<u64> {
                relations.iter().map(|&relation| self.count_of(Id::helper(relation), Some(key))).sum()
            };
            let triples = count_in(&omission.ignored)?.saturating_sub(count_in(&omission.not_ignored)?);
            let construct = description.trim_matches('"').to_owned();
            omitted.extend((triples > 0).then_some(IgnoredConstruct {
                construct,
                triples,
                used_by: Vec::new(),
            }));
        }
        Ok(omitted)
    }

    /// The imports of ontologies that the closure says nothing about, and that are not the version of one either.
    fn missing_imports(&self) -> Result<Option<IgnoredConstruct>> {
        let [imports, version] = ["owl:imports", "owl:versionIRI"].map(iri);
        let keys = self.keys(View::Stored, &[imports.as_bytes(), version.as_bytes()])?;
        let objects_of = |predicate: Option<Id>| -> Result<Vec<Id>> {
            let patterns = Vec::from_iter(predicate.map(|predicate| [None, Some(predicate), None]));
            let triples = self.triples(View::Stored, &patterns, Some(IMPORTS_MAX))?.concat();
            Ok(triples.into_iter().map(|[.., object]| object).collect())
        };
        let (mut imported, versions) = (objects_of(keys[0])?, BTreeSet::from_iter(objects_of(keys[1])?));
        imported.retain(|ontology| !versions.contains(ontology));
        let about = Vec::from_iter(imported.into_iter().map(|ontology| [Some(ontology), None, None]));
        let triples =
            self.triples(View::Stored, &about, Some(1))?.iter().filter(|found| found.is_empty()).count()
                as u64;
        let construct = "owl:imports of an ontology that is not loaded".to_owned();
        Ok((triples > 0).then_some(IgnoredConstruct { construct, triples, used_by: Vec::new() }))
    }

    /// How many stored triples have `predicate`, and `object` if that is given.
    pub(super) fn count_with(&self, predicate: &str, object: Option<&String>) -> Result<u64> {
        let terms = [predicate].into_iter().chain(object.map(String::as_str));
        let keys = self.keys(View::Stored, &Vec::from_iter(terms.map(str::as_bytes)))?;
        let Some(keys) = Option::<Vec<Id>>::from_iter(keys) else { return Ok(0) };
        self.count_of(keys[0], keys.get(1).copied())
    }

    fn count_of(&self, predicate: Id, object: Option<Id>) -> Result<u64> {
        let pattern = [None, Some(predicate), object];
        let owners = self.partitions(route(self.layout(), pattern).0.map(Stride::only));
        let replies = self.ask_each(owners, &Request::Estimate(pattern))?.into_iter();
        // For one partition, the number of triples is exact.
        Ok(replies.map(|reply| expect_reply!(reply, Reply::Estimate(part) => part.triples as u64)).sum())
    }
}
