//! The uses of a construct that the built-in rules leave out, though they read that construct elsewhere.
//!
//! They are looked for here and not by rules, which would cost every run some work, and cannot tell what is asserted.

use std::collections::BTreeSet;

use tessera_api::IgnoredConstruct;
use tessera_rules::RuleSet;
use tessera_store::{Id, Span};

use super::sides::{self, Side, Side::Subclass, Side::Superclass};
use super::unchecked::listed;
use super::{BUILT_IN_SETS, iri};
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

/// Of one kind. Any further expressions are counted without being examined.
const AXIOMS_MAX: usize = 1000;

struct Gap {
    name: &'static str,
    /// The labels of the rules that read the construct. Without any of them, all of it is listed anyway.
    read_by: &'static str,
    /// The labels of the rules that read these uses too.
    closed_by: &'static str,
    uses: Uses,
}

enum Uses {
    /// The expressions with the predicate that the name begins with, where they stand on this side.
    On(Side),
    /// The triples that match these patterns, in which `*` is any term and `@` the one that the name begins with.
    Triples(&'static str),
    /// `owl:someValuesFrom` with a datatype that tessera knows.
    SomeInDatatype,
    /// The axioms and restrictions with any other data range.
    UnknownDataRange,
}

const TOP: &str = "* owl:onProperty @, * rdf:first @, @ rdfs:domain *, @ rdfs:range *, @ rdfs:subPropertyOf *, \
    @ owl:equivalentProperty *, * owl:equivalentProperty @";
const BOTTOM: &str = "* @ *, * owl:onProperty @, * rdfs:subPropertyOf @, @ owl:equivalentProperty *, * owl:equivalentProperty @";
const EVERYTHING: &str = "@ rdfs:subClassOf *, @ owl:equivalentClass *, * owl:equivalentClass @";

const fn gap(name: &'static str, read_by: &'static str, closed_by: &'static str, uses: Uses) -> Gap {
    Gap { name, read_by, closed_by, uses }
}

#[rustfmt::skip]
const GAPS: [Gap; 16] = [
    gap("owl:someValuesFrom as a superclass", "rdfp15 scm-svf1", "el-link", Uses::On(Superclass)),
    gap("owl:allValuesFrom as a subclass", "rdfp16 scm-avf1", "", Uses::On(Subclass)),
    gap("owl:unionOf as a superclass", "scm-uni", "", Uses::On(Superclass)),
    gap("owl:oneOf as a superclass", "cls-oo", "", Uses::On(Superclass)),
    gap("owl:complementOf as a subclass", "cls-com", "", Uses::On(Subclass)),
    gap("owl:maxCardinality as a subclass", "cls-maxc1", "", Uses::On(Subclass)),
    gap("owl:maxQualifiedCardinality as a subclass", "cls-maxqc1", "", Uses::On(Subclass)),
    gap("owl:Thing as a subclass", "rdfs9", "cls-thing el-thing", Uses::Triples(EVERYTHING)),
    gap("owl:Thing in owl:someValuesFrom", "rdfp15", "cls-svf2 el-thing", Uses::Triples("* owl:someValuesFrom @")),
    gap("rdfs:Resource as a subclass", "rdfs9 el-told", "", Uses::Triples("@ rdfs:subClassOf *, @ owl:hasKey *, * owl:someValuesFrom @")),
    gap("owl:topObjectProperty", "rdfs7 el-link", "", Uses::Triples(TOP)),
    gap("owl:topDataProperty", "rdfs7 el-link", "", Uses::Triples(TOP)),
    gap("owl:bottomObjectProperty", "rdfs7", "el-bottom", Uses::Triples(BOTTOM)),
    gap("owl:bottomDataProperty", "rdfs7", "el-bottom", Uses::Triples(BOTTOM)),
    gap("a datatype in owl:someValuesFrom", "rdfp15", "cls-svf-data el-datatype", Uses::SomeInDatatype),
    gap("a data range that is no known datatype", "rdfs3 dt-not-type el-datatype", "", Uses::UnknownDataRange),
];

fn has_any(rules: &RuleSet, labels: &str) -> bool {
    labels.split_whitespace().any(|label| rules.rules.iter().any(|rule| rule.name == label))
}

impl Gap {
    fn term(&self) -> &str {
        self.name.split(' ').next().expect("a first word")
    }
}

impl VersionPair<'_> {
    /// Whether each class expression is sure to stand where it stood. That is found in the segments that the two do not share.
    pub(super) fn have_same_expressions(self) -> Result<bool> {
        let ((since, earlier), (_, later)) = (self.from, self.to);
        if !self.same_ids {
            return Ok(false);
        }
        let placed = GAPS.iter().filter(|it| matches!(it.uses, Uses::On(_))).map(Gap::term);
        let terms = Vec::from_iter(placed.chain(sides::predicates()).map(iri));
        let terms = Vec::from_iter(terms.iter().map(String::as_bytes));
        let keys = [earlier.keys(View::Asserted, &terms)?, later.keys(View::Asserted, &terms)?].concat();
        let (changed, mut requests) = (later.partitions_changed_since(since), Vec::new());
        for predicate in BTreeSet::from_iter(keys.into_iter().flatten()) {
            let request = || Request::Differing(since, View::Asserted, Span::predicate(predicate));
            requests.extend(changed.iter().map(|&partition| (partition, request())));
        }
        let is_same =
            |reply| expect_reply!(reply, Reply::Scan(page, rest) => page.is_empty() && rest.is_empty());
        Ok(later.ask(requests)?.into_iter().all(is_same))
    }
}

impl Closure {
    /// The rows about sides take most work. They are taken from `earlier`, which must be for the same rules and expressions.
    pub(super) fn gaps(
        &self,
        rules: &RuleSet,
        earlier: Option<&[IgnoredConstruct]>,
    ) -> Result<Vec<IgnoredConstruct>> {
        let (omissions, mut found) = (rules.omissions(), Vec::new());
        for gap @ Gap { name, read_by, closed_by, uses } in &GAPS {
            let is_counted_by_rules = omissions.contains_key(&format!("\"{name}\""));
            if !has_any(rules, read_by) || has_any(rules, closed_by) || is_counted_by_rules {
                continue;
            }
            if let (Uses::On(_), Some(earlier)) = (uses, earlier) {
                found.extend(earlier.iter().find(|it| it.construct.starts_with(name)).cloned());
                continue;
            }
            let term = gap.term();
            let (mut construct, mut unexamined) = ((*name).to_owned(), 0);
            let triples = match uses {
                Uses::On(side) => {
                    let all = self.asserted(&format!("* {term} *"))?;
                    if all.len() == AXIOMS_MAX {
                        unexamined = self.count_with(&iri(term), None)?.saturating_sub(AXIOMS_MAX as u64);
                    }
                    let stand =
                        self.stand_on(&Vec::from_iter(all.into_iter().map(|[it, ..]| (it, *side))))?;
                    stand.into_iter().filter(|it| *it).count()
                }
                Uses::Triples(patterns) => self.asserted(&patterns.replace('@', term))?.len(),
                Uses::SomeInDatatype => {
                    self.with_objects("owl:someValuesFrom", &self.known_datatypes()?)?.len()
                }
                Uses::UnknownDataRange => self.uses_of_unknown_data_ranges()?,
            } as u64
                + unexamined;
            if unexamined > 0 {
                construct += ", at most";
            }
            let closing = BUILT_IN_SETS.iter().filter(|(_, set)| has_any(set, closed_by));
            let used_by = closing.map(|(name, _)| (*name).to_owned()).collect();
            found.extend((triples > 0).then_some(IgnoredConstruct { construct, triples, used_by }));
        }
        Ok(found)
    }

    /// Those that tests can be made for, and those that are defined as one of them.
    fn known_datatypes(&self) -> Result<BTreeSet<Id>> {
        let literal = iri("rdfs:Literal");
        let names = listed("datatype", 0).into_iter().chain([&*literal]).map(str::as_bytes);
        let keys = self.keys(View::Asserted, &Vec::from_iter(names))?;
        let mut known = BTreeSet::from_iter(keys.into_iter().flatten());
        let defined = self.with_objects("owl:equivalentClass", &known)?;
        known.extend(defined.into_iter().map(|[it, ..]| it));
        Ok(known)
    }

    fn uses_of_unknown_data_ranges(&self) -> Result<usize> {
        let subjects = |triples: Vec<[Id; 3]>| BTreeSet::from_iter(triples.into_iter().map(|[it, ..]| it));
        let mut ranges = subjects(self.asserted("* rdf:type rdfs:Datatype, * rdf:type owl:DataRange")?);
        // A misspelt datatype is not declared, but its property may be.
        let properties = subjects(self.asserted("* rdf:type owl:DatatypeProperty")?);
        let restrictions = subjects(self.with_objects("owl:onProperty", &properties)?);
        let predicates = "rdfs:range owl:someValuesFrom owl:allValuesFrom owl:onDataRange";
        let around =
            self.with_each(predicates, &(&properties | &restrictions), |it, p| [Some(it), Some(p), None])?;
        ranges.extend(around.into_iter().map(|[.., it]| it));
        let markup = ["rdf:XMLLiteral", "rdf:HTML", "rdf:JSON"].map(iri);
        ranges.extend(
            self.keys(View::Asserted, &markup.each_ref().map(String::as_bytes))?.into_iter().flatten(),
        );
        if ranges.is_empty() {
            return Ok(0);
        }
        Ok(self.with_objects(predicates, &(&ranges - &self.known_datatypes()?))?.len())
    }

    /// The asserted triples that match any of `patterns`, which are written as in [`Uses::Triples`].
    fn asserted(&self, patterns: &str) -> Result<Vec<[Id; 3]>> {
        let words = Vec::from_iter(patterns.split([' ', ',']).filter(|it| !it.is_empty()));
        let terms = Vec::from_iter(words.iter().filter(|it| **it != "*").map(|it| iri(it)));
        let mut keys =
            self.keys(View::Asserted, &Vec::from_iter(terms.iter().map(String::as_bytes)))?.into_iter();
        let places = Vec::from_iter(words.iter().map(|word| match *word {
            "*" => Some(None),
            _ => keys.next().expect("one for each term").map(Some),
        }));
        let patterns = Vec::from_iter(places.chunks(3).filter_map(|it| Some([it[0]?, it[1]?, it[2]?])));
        Ok(self.triples(View::Asserted, &patterns, Some(AXIOMS_MAX))?.concat())
    }

    fn with_objects(&self, predicates: &str, objects: &BTreeSet<Id>) -> Result<Vec<[Id; 3]>> {
        self.with_each(predicates, objects, |object, predicate| [None, Some(predicate), Some(object)])
    }

    /// The asserted triples that match the `pattern` for any of `terms` and any of `predicates`.
    fn with_each(
        &self,
        predicates: &str,
        terms: &BTreeSet<Id>,
        pattern: fn(Id, Id) -> [Option<Id>; 3],
    ) -> Result<Vec<[Id; 3]>> {
        if terms.is_empty() {
            return Ok(Vec::new());
        }
        let predicates = Vec::from_iter(predicates.split(' ').map(iri));
        let keys = self.keys(View::Asserted, &Vec::from_iter(predicates.iter().map(String::as_bytes)))?;
        let patterns =
            keys.into_iter().flatten().flat_map(|key| terms.iter().map(move |&it| pattern(it, key)));
        Ok(self.triples(View::Asserted, &Vec::from_iter(patterns), Some(AXIOMS_MAX))?.concat())
    }
}
