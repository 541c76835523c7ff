//! Draws graphs for `owl-rl` and `consistency`, with lists that are shared, branch, loop, break off, merge or come late.
//!
//! Each axiom is planted together with individuals that make it fire, or nearly. There are few terms, so axioms meet.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_rules::SAME_AS;

use crate::{Case, Triple};

const SETS: [&[&str]; 6] = [
    &["owl-rl"],
    &["owl-rl"],
    &["owl-rl"],
    &["owl-rl", "owl-rl-restrictions"],
    &["consistency"],
    &["consistency", "equality"],
];

/// The axioms without lists. Within one, `?x` to `?z` stand for individuals, `?p` and `?q` for properties, `?c` to `?e` for
/// classes, `?v` for a value, and `?0` and `?1` for those numbers, which are now and then spelled wrongly.
const AXIOMS: [&str; 26] = [
    "?c owl:someValuesFrom owl:Thing . ?c owl:onProperty ?p . ?x ?p ?v",
    "?c owl:someValuesFrom ?d . ?c owl:onProperty ?p . ?x ?p ?y . ?y rdf:type ?d",
    "?c owl:allValuesFrom ?d . ?c owl:onProperty ?p . ?e owl:allValuesFrom owl:Thing . ?e owl:onProperty ?p",
    "?c owl:hasValue ?v . ?c owl:onProperty ?p . ?d owl:hasValue ?v . ?d owl:onProperty ?q . ?p rdfs:subPropertyOf ?q",
    "?c owl:someValuesFrom ?e . ?c owl:onProperty ?p . ?d owl:someValuesFrom ?e . ?d owl:onProperty ?q . ?p rdfs:subPropertyOf ?q",
    "?c owl:allValuesFrom ?e . ?c owl:onProperty ?p . ?d owl:allValuesFrom ?e . ?d owl:onProperty ?q . ?p rdfs:subPropertyOf ?q",
    "?c owl:maxCardinality ?1 . ?c owl:onProperty ?p . ?x rdf:type ?c . ?x ?p ?y . ?x ?p ?v",
    "?c owl:maxQualifiedCardinality ?1 . ?c owl:onProperty ?p . ?c owl:onClass ?d . ?x rdf:type ?c . ?x ?p ?y . ?x ?p ?z . \
     ?y rdf:type ?d . ?z rdf:type ?d",
    "?c owl:maxQualifiedCardinality ?1 . ?c owl:onProperty ?p . ?c owl:onClass owl:Thing . ?x rdf:type ?c . ?x ?p ?y . ?x ?p ?v",
    "?p rdfs:domain ?c . ?c rdfs:subClassOf ?d . ?q rdfs:subPropertyOf ?p",
    "?p rdfs:range ?c . ?c rdfs:subClassOf ?d . ?q rdfs:subPropertyOf ?p",
    "?p owl:inverseOf ?q",
    "?p rdf:type owl:TransitiveProperty",
    "?x owl:sameAs ?y . ?x owl:differentFrom ?y",
    "?c owl:sameAs ?d",
    "?p owl:sameAs ?q",
    "?p rdf:type owl:IrreflexiveProperty . ?x ?p ?x",
    "?p rdf:type owl:AsymmetricProperty . ?x ?p ?y . ?y ?p ?x",
    "?p owl:propertyDisjointWith ?q . ?x ?p ?v . ?x ?q ?v",
    "?z owl:sourceIndividual ?x . ?z owl:assertionProperty ?p . ?z owl:targetIndividual ?y . ?x ?p ?y",
    "?z owl:sourceIndividual ?x . ?z owl:assertionProperty ?p . ?z owl:targetValue ?v . ?x ?p ?v",
    "?c rdfs:subClassOf owl:Nothing . ?x rdf:type ?c",
    "?c owl:complementOf ?d . ?d owl:disjointWith ?e . ?x rdf:type ?c . ?x rdf:type ?d . ?x rdf:type ?e",
    "?c owl:maxCardinality ?0 . ?c owl:onProperty ?p . ?x rdf:type ?c . ?x ?p ?v",
    "?c owl:maxQualifiedCardinality ?0 . ?c owl:onProperty ?p . ?c owl:onClass ?d . ?x rdf:type ?c . ?x ?p ?y . ?y rdf:type ?d",
    "?c owl:maxQualifiedCardinality ?0 . ?c owl:onProperty ?p . ?c owl:onClass owl:Thing . ?x rdf:type ?c . ?x ?p ?v",
];

/// What may be done to a list's cells `?l` and `?m`. `?k` is a cell of any list, and `?e` another member.
const TWISTS: [&str; 12] = [
    "?l rdf:first ?e",
    "?l rdf:rest ?m",
    "?l rdf:rest ?m",
    "?l rdf:rest ?k",
    "?k rdf:rest ?l",
    "?l rdf:rest rdf:nil",
    "?l owl:sameAs ?m",
    "?l owl:sameAs ?k",
    "?l owl:sameAs rdf:nil",
    "rdf:nil rdf:first ?e . rdf:nil rdf:rest ?l",
    "?l rdf:rest <o:nowhere> . <o:nowhere> rdf:first ?e",
    "?l rdf:rest <o:empty> . <o:empty> rdf:rest ?m",
];

impl Case {
    /// The same case for the same seed.
    pub fn random_owl(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let rules = SETS[rng.usize(..SETS.len())].iter().map(|&set| set.to_owned()).collect();
        let terms = [4, 8, 16, 40][rng.usize(..4)];
        let mut graph = OntologyDraft { rng, terms, cells: Vec::new(), triples: Vec::new() };
        (0..graph.rng.usize(1..=3)).for_each(|_| graph.plant_list_axiom());
        (0..graph.rng.usize(..4)).for_each(|_| graph.plant_other_axiom());

        let OntologyDraft { mut rng, triples, .. } = graph;
        let mut increments = vec![Vec::new(); rng.usize(1..=4)];
        let dropped = [0.0, 0.0, 0.03][rng.usize(..3)];
        for triple in triples
            .into_iter()
            .filter(|[subject, predicate, _]| !subject.starts_with('"') && predicate.starts_with('<'))
        {
            let increment = rng.usize(..increments.len());
            increments[increment].extend((rng.f64() >= dropped).then_some(triple));
        }
        Self { seed, rules, increments }
    }

    /// A case for `owl-rl` in which one of the classes is `owl:Thing`, and the individuals are declared.
    pub fn random_with_thing(seed: u64) -> Self {
        let (mut case, mut rng) = (Self::random_owl(seed), Rng::with_seed(seed));
        let terms = case.triples().concat();
        let class = rng.choice(Vec::from_iter(terms.iter().filter(|term| term.starts_with("<o:C"))));
        for term in case.increments.iter_mut().flatten().flatten().filter(|term| Some(&**term) == class) {
            *term = in_full("owl:Thing");
        }
        let individuals = terms.iter().filter(|term| term.starts_with("<o:i") || term.starts_with("_:i"));
        for individual in BTreeSet::from_iter(individuals) {
            let increment = rng.usize(..case.increments.len());
            case.increments[increment].push([individual, "rdf:type", "owl:NamedIndividual"].map(in_full));
        }
        Self { rules: vec!["owl-rl".to_owned()], ..case }
    }
}

fn in_full(term: &str) -> String {
    match term.split_once(':') {
        Some(("rdf", name)) => format!("<http://www.w3.org/1999/02/22-rdf-syntax-ns#{name}>"),
        Some(("rdfs", name)) => format!("<http://www.w3.org/2000/01/rdf-schema#{name}>"),
        Some(("owl", name)) => format!("<http://www.w3.org/2002/07/owl#{name}>"),
        _ => term.to_owned(),
    }
}

#[derive(Clone, Copy)]
enum Sort {
    Individual,
    Class,
    Property,
}

struct OntologyDraft {
    rng: Rng,
    /// How many there are of each sort.
    terms: usize,
    cells: Vec<String>,
    triples: Vec<Triple>,
}

impl OntologyDraft {
    fn plant_list_axiom(&mut self) {
        let [x, y] = [(); 2].map(|()| self.term(Sort::Individual));
        let [class, property] = [Sort::Class, Sort::Property].map(|sort| self.term(sort));
        let axiom = format!("_:axiom{}", self.cells.len());
        match self.rng.usize(..12) {
            0 | 1 => {
                for member in self.list(&class, "owl:intersectionOf", Sort::Class, 5) {
                    self.add([&x, "rdf:type", &member]);
                }
            }
            2 => drop(self.list(&class, "owl:unionOf", Sort::Class, 5)),
            3 => drop(self.list(&class, "owl:oneOf", Sort::Individual, 5)),
            4..=6 => {
                let mut from = x;
                for link in self.list(&property, "owl:propertyChainAxiom", Sort::Property, 5) {
                    let to = self.term(Sort::Individual);
                    self.add([&from, &link, &to]);
                    from = to;
                }
            }
            7 | 8 => {
                for key in self.list(&class, "owl:hasKey", Sort::Property, 5) {
                    let value = self.value();
                    [&x, &y].into_iter().for_each(|instance| self.add([instance, &key, &value]));
                }
                [&x, &y].into_iter().for_each(|instance| self.add([instance, "rdf:type", &class]));
            }
            9 => {
                self.add([&axiom, "rdf:type", "owl:AllDifferent"]);
                let members = ["owl:members", "owl:distinctMembers"][self.rng.usize(..2)];
                let [one, other] = self.two_of_a_list(&axiom, members, Sort::Individual);
                self.add([&one, SAME_AS, &other]);
            }
            10 => {
                self.add([&axiom, "rdf:type", "owl:AllDisjointClasses"]);
                for class in self.two_of_a_list(&axiom, "owl:members", Sort::Class) {
                    self.add([&x, "rdf:type", &class]);
                }
            }
            _ => {
                self.add([&axiom, "rdf:type", "owl:AllDisjointProperties"]);
                for property in self.two_of_a_list(&axiom, "owl:members", Sort::Property) {
                    self.add([&x, &property, &y]);
                }
            }
        }
    }

    fn two_of_a_list(&mut self, axiom: &str, predicate: &str, sort: Sort) -> [String; 2] {
        let members = self.list(axiom, predicate, sort, self.terms / 2);
        [(); 2].map(|()| members[self.rng.usize(..members.len())].clone())
    }

    /// Plants `subject predicate list`, and returns the members on the list's plain path.
    fn list(&mut self, subject: &str, predicate: &str, sort: Sort, members_max: usize) -> Vec<String> {
        let members = Vec::from_iter((0..self.rng.usize(1..=members_max)).map(|_| self.term(sort)));
        let name = |cell| if cell % 3 == 0 { format!("<o:cell{cell}>") } else { format!("_:cell{cell}") };
        let mut cells = Vec::from_iter((self.cells.len()..).take(members.len()).map(name));
        self.cells.extend(cells.clone());
        self.add([subject, predicate, &cells[0]]);
        cells.push("rdf:nil".into());
        for (pair, member) in cells.windows(2).zip(&members) {
            let [first, rest, next] =
                ["rdf:first", "rdf:rest", &pair[1]].map(|term| self.perhaps_renamed(term));
            self.add([&pair[0], &first, member]);
            self.add([&pair[0], &rest, &next]);
        }
        for _ in 0..[0, 0, 1, 1, 2, 3][self.rng.usize(..6)] {
            let [l, m] = [(); 2].map(|()| cells[self.rng.usize(..members.len())].clone());
            let k = self.cells[self.rng.usize(..self.cells.len())].clone();
            let values = [("?l", l), ("?m", m), ("?k", k), ("?e", self.term(sort))];
            let twist = TWISTS[self.rng.usize(..TWISTS.len())];
            self.plant(twist, &values);
        }
        members
    }

    /// Now and then, another term from which the facts about `term` have to be derived.
    fn perhaps_renamed(&mut self, term: &str) -> String {
        if self.rng.usize(..15) > 0 {
            return term.to_owned();
        }
        let other = format!("<o:alias{}>", self.triples.len());
        let is_property = ["rdf:first", "rdf:rest"].contains(&term);
        let link = if is_property && self.rng.bool() { "rdfs:subPropertyOf" } else { SAME_AS };
        self.add([&other, link, term]);
        other
    }

    fn plant_other_axiom(&mut self) {
        let mut values = vec![("?v", self.value()), ("?0", self.number(0)), ("?1", self.number(1))];
        values.extend(["?x", "?y", "?z"].map(|name| (name, self.term(Sort::Individual))));
        values.extend(["?c", "?d", "?e"].map(|name| (name, self.term(Sort::Class))));
        values.extend(["?p", "?q"].map(|name| (name, self.term(Sort::Property))));
        let axiom = AXIOMS[self.rng.usize(..AXIOMS.len())];
        self.plant(axiom, &values);
    }

    fn plant(&mut self, patterns: &str, values: &[(&str, String)]) {
        for pattern in patterns.split(" . ") {
            let mut words = pattern.split(' ');
            self.add([(); 3].map(|()| {
                let word = words.next().expect("three terms");
                values.iter().find(|(name, _)| *name == word).map_or(word, |(_, value)| value)
            }));
        }
    }

    fn add(&mut self, triple: [&str; 3]) {
        self.triples.push(triple.map(in_full));
    }

    /// Now and then it is a literal, or a blank node, whatever the sort.
    fn term(&mut self, sort: Sort) -> String {
        let name = format!("{}{}", ["i", "C", "p"][sort as usize], self.rng.usize(..self.terms));
        match self.rng.usize(..60) {
            0 => "\"text\"".into(),
            1 | 2 => format!("_:{name}"),
            _ => format!("<o:{name}>"),
        }
    }

    fn value(&mut self) -> String {
        if self.rng.bool() { self.number(1) } else { self.term(Sort::Individual) }
    }

    fn number(&mut self, number: u8) -> String {
        let spellings =
            [("", "nonNegativeInteger"), ("", "integer"), ("", "int"), ("", "long"), ("0", "integer")];
        let (zero, datatype) = spellings[self.rng.usize(..spellings.len())];
        format!("\"{zero}{number}\"^^<http://www.w3.org/2001/XMLSchema#{datatype}>")
    }
}
