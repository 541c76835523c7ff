//! Finds the properties whose literals the set `datatypes` would check, for the list of what other rules ignore.
//!
//! It reads the axioms and a few triples of each property that they name, so the cost does not grow with the data.

use std::collections::BTreeSet;

use tessera_api::IgnoredConstruct;
use tessera_rules::Slot;
use tessera_store::Id;

use super::{BUILT_IN_SETS, iri};
use crate::error::Result;
use crate::{Closure, View};

const SET: &str = "datatypes";
/// For each kind of axiom and each of its objects.
const AXIOMS_MAX: usize = 1024;
/// A data property has only literals, so few of its triples need to be seen.
const SAMPLED_TRIPLES: usize = 4;

impl Closure {
    pub(crate) fn unchecked_values(&self) -> Result<Vec<IgnoredConstruct>> {
        let (ones, datatypes) = (listed("one", 2), listed("datatype", 0));
        let functional = self.subjects(&[&iri("rdf:type")], &[&iri("owl:FunctionalProperty")])?;
        let mut at_most_one =
            self.subjects(&[&iri("owl:maxCardinality"), &iri("owl:maxQualifiedCardinality")], &ones)?;
        at_most_one.extend(self.subjects(&[&iri("owl:maxQualifiedCardinality")], &listed("zero", 2))?);
        let with_range = self.subjects(&[&iri("rdfs:range")], &datatypes)?;
        let only = self.subjects(&[&iri("owl:allValuesFrom")], &datatypes)?;
        let mut unchecked = Vec::new();
        for (construct, properties, restrictions) in [
            ("a data property with at most one value", functional, at_most_one),
            ("a data property with a datatype as its range", with_range, only),
        ] {
            let properties =
                BTreeSet::from_iter(properties.into_iter().chain(self.restricted(restrictions)?));
            let patterns = Vec::from_iter(properties.into_iter().map(|it| [None, Some(it), None]));
            let samples = self.triples(View::Stored, &patterns, Some(SAMPLED_TRIPLES))?;
            let triples =
                samples.iter().filter(|it| it.iter().any(|[.., value]| !value.is_resource())).count();
            unchecked.extend((triples > 0).then(|| IgnoredConstruct {
                construct: construct.to_owned(),
                triples: triples as u64,
                used_by: vec![SET.to_owned()],
            }));
        }
        Ok(unchecked)
    }

    /// The subjects that have any of `predicates` with any of `objects`.
    fn subjects(&self, predicates: &[&str], objects: &[&str]) -> Result<Vec<Id>> {
        let terms = Vec::from_iter(predicates.iter().chain(objects).map(|term| term.as_bytes()));
        let keys = self.keys(View::Stored, &terms)?;
        let (predicates, objects) = keys.split_at(predicates.len());
        let with = |&predicate| objects.iter().flatten().map(move |&it| [None, Some(predicate), Some(it)]);
        let patterns = Vec::from_iter(predicates.iter().flatten().flat_map(with));
        let found = self.triples(View::Stored, &patterns, Some(AXIOMS_MAX))?;
        Ok(found.into_iter().flatten().map(|[subject, ..]| subject).collect())
    }

    /// The properties that `restrictions` are on.
    fn restricted(&self, restrictions: Vec<Id>) -> Result<Vec<Id>> {
        let Some(on) = self.stored_key(&iri("owl:onProperty"))? else {
            return Ok(Vec::new());
        };
        let patterns = Vec::from_iter(restrictions.into_iter().map(|it| [Some(it), Some(on), None]));
        let found = self.triples(View::Stored, &patterns, Some(1))?.into_iter().flatten();
        Ok(found.map(|[.., property]| property).filter(|it| it.is_resource()).collect())
    }
}

/// The terms at one `place` of the facts that the set lists under `label`.
pub(super) fn listed(label: &str, place: usize) -> Vec<&'static str> {
    let rules = BUILT_IN_SETS.iter().filter(|(name, _)| *name == SET).flat_map(|(_, set)| &set.rules);
    let slots = rules.filter(|rule| rule.name == label).flat_map(|rule| &rule.head).map(|atom| &atom[place]);
    slots
        .filter_map(|slot| if let Slot::Constant(text) = slot { Some(text.as_str()) } else { None })
        .collect()
}
