//! Closures worked out by hand. Each built-in rule has a row that comes out wrong without it.

use tessera_conformance::{agreed_closure, turtle, turtle_lines};
use tessera_rules::{RuleFile, RuleSet};

/// (rule, asserted, derived under `owl-horst`)
#[rustfmt::skip]
const RULES: [(&str, &str, &str); 28] = [
    ("rdfs2", ":p rdfs:domain :C . :x :p :y", ":x a :C"),
    ("rdfs3", ":p rdfs:range :C . :x :p :y, 'text'", ":y a :C"),
    ("rdfs5", ":p rdfs:subPropertyOf :q . :q rdfs:subPropertyOf :r", ":p rdfs:subPropertyOf :r"),
    ("rdfs7", ":p rdfs:subPropertyOf :q . :x :p :y", ":x :q :y"),
    ("rdfs9", ":C rdfs:subClassOf :D . :x a :C", ":x a :D"),
    ("rdfs11", ":C rdfs:subClassOf :D . :D rdfs:subClassOf :E", ":C rdfs:subClassOf :E"),
    ("rdfs12", ":p a rdfs:ContainerMembershipProperty", ":p rdfs:subPropertyOf rdfs:member"),
    ("rdfs13", ":C a rdfs:Datatype", ":C rdfs:subClassOf rdfs:Literal"),
    ("eq-sym", ":x = :y", ":x = :x . :y = :x, :y"),
    ("eq-rep-s", ":x = :y . :x :p :z", ":x = :x . :y = :x, :y . :y :p :z"),
    ("eq-rep-p", ":p = :q . :x :p :y", ":p = :p . :q = :p, :q . :x :q :y"),
    ("eq-rep-o", ":x = :y . :z :p :x", ":x = :x . :y = :x, :y . :z :p :y"),
    ("rdfp1", ":p a owl:FunctionalProperty . :u :p :x, :y, 'text' . :v :p :z", ":x = :x, :y . :y = :x, :y"),
    ("rdfp2", ":p a owl:InverseFunctionalProperty . :x :p 1 . :y :p 1 . :z :p 01", ":x = :x, :y . :y = :x, :y"),
    ("rdfp3", ":p a owl:SymmetricProperty . :x :p :y, 'text'", ":y :p :x"),
    ("rdfp4", ":p a owl:TransitiveProperty . :x :p :y . :y :p :z", ":x :p :z"),
    ("rdfp8a", ":p owl:inverseOf :q . :x :p :y", ":y :q :x"),
    ("rdfp8b", ":p owl:inverseOf :q . :x :q :y", ":y :p :x"),
    ("rdfp9", ":C a rdfs:Class ; = :C, 'text'", ":C rdfs:subClassOf :C ; owl:equivalentClass :C"),
    ("rdfp10", ":p a rdf:Property ; = :p, 'text'", ":p rdfs:subPropertyOf :p ; owl:equivalentProperty :p"),
    ("rdfp12ab", ":C owl:equivalentClass :D",
        ":C rdfs:subClassOf :C, :D ; owl:equivalentClass :C . :D rdfs:subClassOf :C, :D ; owl:equivalentClass :C, :D"),
    ("rdfp12c", ":C rdfs:subClassOf :D . :D rdfs:subClassOf :C",
        ":C rdfs:subClassOf :C ; owl:equivalentClass :C, :D . :D rdfs:subClassOf :D ; owl:equivalentClass :C, :D"),
    ("rdfp13ab", ":p owl:equivalentProperty :q",
        ":p rdfs:subPropertyOf :p, :q ; owl:equivalentProperty :p . \
         :q rdfs:subPropertyOf :p, :q ; owl:equivalentProperty :p, :q"),
    ("rdfp13c", ":p rdfs:subPropertyOf :q . :q rdfs:subPropertyOf :p",
        ":p rdfs:subPropertyOf :p ; owl:equivalentProperty :p, :q . \
         :q rdfs:subPropertyOf :q ; owl:equivalentProperty :p, :q"),
    ("rdfp14a", ":R owl:hasValue :v ; owl:onProperty :p . :x :p :v . :y :p :w", ":x a :R"),
    ("rdfp14b", ":R owl:hasValue :v ; owl:onProperty :p . :x a :R", ":x :p :v"),
    ("rdfp15", ":R owl:someValuesFrom :C ; owl:onProperty :p . :x :p :y . :y a :C . :z :p :x", ":x a :R"),
    ("rdfp16", ":R owl:allValuesFrom :C ; owl:onProperty :p . :x a :R ; :p :y . :y :p :z", ":y a :C"),
];

/// (case, asserted, derived under `owl-horst`)
#[rustfmt::skip]
const CORNERS: [(&str, &str, &str); 7] = [
    ("a literal equates nothing", ":x = 'text' ; :p :y . :z = 'text'", ""),
    ("each head atom stands alone", ":C owl:equivalentClass 'text'", ":C rdfs:subClassOf 'text'"),
    ("a blank predicate works unseen", ":p owl:inverseOf [ rdfs:domain :C ] . :x :p :y", ":y a :C"),
    ("derived schema", ":narrower rdfs:subPropertyOf rdfs:subClassOf . :C :narrower :D . :x a :C",
        ":C rdfs:subClassOf :D . :x a :D"),
    ("renamed rdf:type", ":isA = rdf:type . :x :isA :C . :C rdfs:subClassOf :D",
        ":isA = :isA . rdf:type = :isA, rdf:type . :x a :C, :D ; :isA :D"),
    ("derived equality", ":match rdfs:subPropertyOf owl:sameAs . :x :match :y",
        ":x = :x, :y ; :match :x . :y = :x, :y ; :match :x, :y"),
    ("one merge causes the next", ":p a owl:FunctionalProperty . :u = :v ; :p :x . :v :p :y",
        ":u = :u ; :p :y . :v = :u, :v ; :p :x . :x = :x, :y . :y = :x, :y"),
];

fn expected(asserted: &str, derived: &str) -> Vec<String> {
    turtle_lines(&format!("{asserted} . {derived}"))
}

#[test]
fn the_closure_adds_exactly_the_implied_triples() {
    let rules = RuleSet::parse(&RuleFile::resolve("owl-horst").unwrap()).unwrap();
    for (case, asserted, derived) in RULES.into_iter().chain(CORNERS) {
        assert_eq!(agreed_closure(&rules, &turtle(asserted)), expected(asserted, derived), "{case}");
    }
}

/// This also shows that no rule follows from the others.
#[test]
fn without_any_one_rule_its_row_fails() {
    let files = RuleFile::resolve("owl-horst").unwrap();
    let all: Vec<_> = files.iter().flat_map(|file| file.rules().unwrap()).collect();
    assert!(all.iter().map(|rule| &rule.name).eq(RULES.map(|(name, ..)| name)));
    for (name, asserted, derived) in RULES {
        let rules = all.iter().filter(|rule| rule.name != name).cloned().collect();
        let found = agreed_closure(&RuleSet { rules, ..RuleSet::default() }, &turtle(asserted));
        assert_ne!(found, expected(asserted, derived), "{name}");
    }
}
