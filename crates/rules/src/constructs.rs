//! The constructs of RDFS and OWL that carry meaning, and how much of each a rule set covers.
//!
//! That is worked out from the rules' bodies, so it also holds for a user's rules, and cannot go out of date.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Atom, Rule, RuleSet, SAME_AS, Slot};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// For each namespace: its prefix, its IRI, and its names. One with a capital is a class, and any other a predicate.
/// Parts of a construct, such as `owl:onProperty`, are left out, and so are declarations and annotations.
const VOCABULARIES: [(&str, &str, &str); 3] = [
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#", "subClassOf subPropertyOf domain range"),
    (
        "owl",
        "http://www.w3.org/2002/07/owl#",
        "equivalentClass disjointWith disjointUnionOf AllDisjointClasses Nothing hasKey \
         intersectionOf unionOf complementOf oneOf someValuesFrom allValuesFrom hasValue hasSelf \
         cardinality minCardinality maxCardinality qualifiedCardinality minQualifiedCardinality maxQualifiedCardinality \
         equivalentProperty inverseOf propertyChainAxiom propertyDisjointWith AllDisjointProperties \
         FunctionalProperty InverseFunctionalProperty TransitiveProperty SymmetricProperty AsymmetricProperty \
         ReflexiveProperty IrreflexiveProperty sameAs differentFrom AllDifferent sourceIndividual \
         withRestrictions datatypeComplementOf onProperties",
    ),
    ("swrl", "http://www.w3.org/2003/11/swrl#", "Imp"),
];

/// A kind of axiom or expression, each use of which is one triple.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Construct {
    /// Such as `owl:intersectionOf`.
    pub name: String,
    /// The predicate of those triples, in canonical text.
    pub predicate: String,
    /// Their object, if it is always the same.
    pub object: Option<String>,
}

/// Which of a construct's triples some rules read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Every one.
    All,
    /// Those with these objects, as when a cardinality must be 0 or 1. There may be none.
    Only(BTreeSet<String>),
}

/// A use of a construct that rules leave out, though they read the construct elsewhere.
///
/// A rule with the label `ignored` says so, by concluding `?x helper:any "a description"`. Since rules cannot negate,
/// one with the label `not-ignored` may take that back for some `?x`, with the same text in another helper relation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Omission {
    /// The binary helper relations of the rules with the label `ignored`.
    pub ignored: BTreeSet<u32>,
    /// Those of the rules with the label `not-ignored`.
    pub not_ignored: BTreeSet<u32>,
}

impl Construct {
    /// Every construct.
    pub fn all() -> Vec<Self> {
        let of = |(prefix, namespace, names): (&'static str, &'static str, &'static str)| {
            names.split(' ').map(move |name| {
                let (iri, is_class) = (format!("<{namespace}{name}>"), name.starts_with(char::is_uppercase));
                let (predicate, object) = if is_class { (TYPE.to_owned(), Some(iri)) } else { (iri, None) };
                Self { name: format!("{prefix}:{name}"), predicate, object }
            })
        };
        VOCABULARIES.into_iter().flat_map(of).collect()
    }
}

impl RuleSet {
    /// What these rules say that they leave out, by its description, which is a literal in canonical text.
    pub fn omissions(&self) -> BTreeMap<&String, Omission> {
        let mut omissions = BTreeMap::<_, Omission>::new();
        for (label, atom) in
            self.rules.iter().flat_map(|rule| rule.head.iter().map(|atom| (&rule.name, atom)))
        {
            let [_, Slot::Helper { relation, arguments }, Slot::Constant(text)] = atom else { continue };
            match label.as_str() {
                _ if !arguments.is_empty() => continue,
                "ignored" => omissions.entry(text).or_default().ignored.insert(*relation),
                "not-ignored" => omissions.entry(text).or_default().not_ignored.insert(*relation),
                _ => continue,
            };
        }
        omissions
    }

    /// Whether these rules check the values of literals, as the set `datatypes` does.
    pub fn checks_datatypes(&self) -> bool {
        self.rules.iter().any(Rule::checks_datatypes)
    }

    /// How much of `construct` these rules read by its name. A variable that merely could match it does not count.
    pub fn coverage(&self, construct: &Construct) -> Coverage {
        if self.equality && construct.predicate == SAME_AS {
            return Coverage::All;
        }
        let mut objects = BTreeSet::new();
        // Checking its literals is only a small part of what a construct means.
        for rule in self.rules.iter().filter(|rule| !rule.is_about_datatypes()) {
            for [_, _, object] in
                rule.body.iter().filter(|atom| atom[1].constant() == Some(&construct.predicate))
            {
                match (&construct.object, object.constant()) {
                    (Some(class), Some(named)) if class == named => return Coverage::All,
                    (Some(_), _) => {}
                    (None, Some(named)) => objects.extend([named.to_owned()]),
                    (None, None) => {
                        let mut limits = rule.body.iter().filter(|atom| atom[2] == *object);
                        let Some(listed) = limits.find_map(|atom| self.listed_objects(atom)) else {
                            return Coverage::All;
                        };
                        objects.extend(listed);
                    }
                }
            }
        }
        Coverage::Only(objects)
    }

    /// The objects that `atom` can have, if it is of a helper relation for which the rules list them all.
    fn listed_objects(&self, atom: &Atom) -> Option<Vec<String>> {
        let heads = self.rules.iter().flat_map(|rule| &rule.head).filter(|head| head[1] == atom[1]);
        let is_helper = matches!(atom[1], Slot::Helper { .. }) && atom[1].arguments().is_empty();
        is_helper.then(|| heads.map(|head| head[2].constant().map(str::to_owned)).collect())?
    }
}
