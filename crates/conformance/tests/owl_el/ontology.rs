//! Random OWL 2 EL ontologies, and how they are written in Turtle.

use std::fmt;

use fastrand::Rng;

pub const CLASSES: [&str; 6] = ["A", "B", "C", "D", "E", "F"];
pub const PROPERTIES: [&str; 3] = ["p", "q", "r"];
/// Two have the name of a class, which must make no difference to either.
pub const INDIVIDUALS: [&str; 3] = ["x", "B", "A"];

pub type Individual = &'static str;
pub type Property = &'static str;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Named(&'static str),
    Thing,
    Nothing,
    And(Vec<Class>),
    Some(Property, Box<Class>),
    HasSelf(Property),
    HasValue(Property, Individual),
    /// Only on the left of an axiom.
    Or(Vec<Class>),
    /// Only on the right.
    Not(Box<Class>),
}

#[derive(Debug)]
pub enum Axiom {
    SubClass(Class, Class),
    Equivalent(Class, Class),
    Disjoint(Vec<Class>),
    Domain(Property, Class),
    Range(Property, Class),
    SubProperty(Property, Property),
    EquivalentProperty(Property, Property),
    Transitive(Property),
    Reflexive(Property),
    Chain(Vec<Property>, Property),
    Member(Individual, Class),
    Fact(Individual, Property, Individual),
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
    Both,
}

/// The axioms for `seed`, and their Turtle with the declarations.
pub fn with_text(seed: u64) -> (Vec<Axiom>, String) {
    let axioms = random(&mut Rng::with_seed(seed));
    let classes = CLASSES.iter().map(|class| format!(":{class} a owl:Class"));
    let declarations = classes.chain(PROPERTIES.map(|p| format!(":{p} a owl:ObjectProperty")));
    let declarations = declarations.chain(INDIVIDUALS.map(|x| format!(":{x} a owl:NamedIndividual")));
    let text = Vec::from_iter(declarations.chain(axioms.iter().map(ToString::to_string))).join(" .\n");
    (axioms, text)
}

fn random(rng: &mut Rng) -> Vec<Axiom> {
    // OWL 2 EL restricts how ranges and chains go together.
    let has_ranges = rng.bool();
    let axiom = |rng: &mut Rng| match rng.u8(..40) {
        0..12 => Axiom::SubClass(class(rng, 0, Side::Left), class(rng, 2, Side::Right)),
        12..18 => Axiom::SubClass(class(rng, 2, Side::Left), class(rng, 1, Side::Right)),
        18..25 => Axiom::Equivalent(class(rng, 0, Side::Both), class(rng, 2, Side::Both)),
        25 => Axiom::Disjoint(classes(rng, 1, Side::Left)),
        26..28 => Axiom::Domain(property(rng), class(rng, 1, Side::Right)),
        28..31 => Axiom::SubProperty(property(rng), property(rng)),
        31 => Axiom::EquivalentProperty(property(rng), property(rng)),
        32..34 => Axiom::Transitive(property(rng)),
        34 => Axiom::Reflexive(property(rng)),
        _ if has_ranges => Axiom::Range(property(rng), class(rng, 1, Side::Right)),
        _ => Axiom::Chain((0..rng.u8(1..=4)).map(|_| property(rng)).collect(), property(rng)),
    };
    let mut axioms = Vec::from_iter((0..rng.u8(3..14)).map(|_| axiom(rng)));
    // Like ELK, the rules do not follow up all that a range says of a value if the class has a member.
    axioms.retain(|axiom| !(has_ranges && axiom.to_string().contains("hasValue")));
    for _ in 0..rng.u8(..6) {
        axioms.push(Axiom::Fact(individual(rng), property(rng), individual(rng)));
        let member = Axiom::Member(individual(rng), class(rng, 1, Side::Right));
        axioms.extend(rng.bool().then_some(member));
    }
    axioms
}

fn individual(rng: &mut Rng) -> Individual {
    INDIVIDUALS[rng.usize(..INDIVIDUALS.len())]
}

fn property(rng: &mut Rng) -> Property {
    PROPERTIES[rng.usize(..PROPERTIES.len())]
}

fn class(rng: &mut Rng, depth: u8, side: Side) -> Class {
    match (rng.u8(..60), depth, side) {
        (0 | 1, ..) => Class::Thing,
        (2, _, Side::Right) => Class::Nothing,
        (3..15, 1.., _) => Class::And(classes(rng, depth - 1, side)),
        (15..36, 1.., _) => Class::Some(property(rng), class(rng, depth - 1, side).into()),
        (36..39, 1.., _) => Class::HasSelf(property(rng)),
        (39..44, 1.., Side::Left) => Class::Or(classes(rng, depth - 1, side)),
        (39, 1.., Side::Right) => Class::Not(class(rng, depth - 1, Side::Left).into()),
        (44..50, 1.., _) => Class::HasValue(property(rng), individual(rng)),
        _ => Class::Named(CLASSES[rng.usize(..CLASSES.len())]),
    }
}

fn classes(rng: &mut Rng, depth: u8, side: Side) -> Vec<Class> {
    (0..[2, 2, 2, 3, 4][rng.usize(..5)]).map(|_| class(rng, depth, side)).collect()
}

impl fmt::Display for Class {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(name) => write!(out, ":{name}"),
            Self::Thing => write!(out, "owl:Thing"),
            Self::Nothing => write!(out, "owl:Nothing"),
            Self::And(members) => write!(out, "[ owl:intersectionOf {} ]", list(members)),
            Self::Or(members) => write!(out, "[ owl:unionOf {} ]", list(members)),
            Self::Not(class) => write!(out, "[ owl:complementOf {class} ]"),
            Self::Some(p, filler) => write!(out, "[ owl:onProperty :{p} ; owl:someValuesFrom {filler} ]"),
            Self::HasValue(p, x) => write!(out, "[ owl:onProperty :{p} ; owl:hasValue :{x} ]"),
            Self::HasSelf(p) => write!(out, "[ owl:onProperty :{p} ; owl:hasSelf true ]"),
        }
    }
}

impl fmt::Display for Axiom {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SubClass(c, d) => write!(out, "{c} rdfs:subClassOf {d}"),
            Self::Equivalent(c, d) => write!(out, "{c} owl:equivalentClass {d}"),
            Self::Disjoint(two) if two.len() == 2 => write!(out, "{} owl:disjointWith {}", two[0], two[1]),
            Self::Disjoint(all) => write!(out, "[] a owl:AllDisjointClasses ; owl:members {}", list(all)),
            Self::Domain(p, c) => write!(out, ":{p} rdfs:domain {c}"),
            Self::Range(p, c) => write!(out, ":{p} rdfs:range {c}"),
            Self::SubProperty(p, q) => write!(out, ":{p} rdfs:subPropertyOf :{q}"),
            Self::EquivalentProperty(p, q) => write!(out, ":{p} owl:equivalentProperty :{q}"),
            Self::Transitive(p) => write!(out, ":{p} a owl:TransitiveProperty"),
            Self::Reflexive(p) => write!(out, ":{p} a owl:ReflexiveProperty"),
            Self::Member(x, c) => write!(out, ":{x} a {c}"),
            Self::Fact(x, p, y) => write!(out, ":{x} :{p} :{y}"),
            Self::Chain(chain, p) => write!(out, ":{p} owl:propertyChainAxiom ( :{} )", chain.join(" :")),
        }
    }
}

fn list(members: &[Class]) -> String {
    format!("( {} )", Vec::from_iter(members.iter().map(Class::to_string)).join(" "))
}
