//! What an ontology entails, read off its canonical model. That is built by making one axiom after another true, until
//! all are. It has no index and no normal form, so it shares none of the rules' shortcuts.

use std::collections::BTreeSet;

use crate::ontology::{Axiom, CLASSES, Class, INDIVIDUALS, Individual, Property};

#[derive(Clone, PartialEq)]
enum Element {
    /// A typical member of a class, perhaps as the successor by a property.
    Typical(Option<Property>, Class),
    Individual,
}

/// The element of an individual. They come right after those of the classes.
fn place(individual: Individual) -> usize {
    CLASSES.len() + INDIVIDUALS.iter().position(|name| *name == individual).unwrap()
}

#[derive(Clone, Default, PartialEq)]
struct Model {
    elements: Vec<Element>,
    /// For named classes, `Nothing`, complements and `HasSelf`. An edge from an element to itself does not make it
    /// `HasSelf`, since the element stands for many individuals.
    memberships: BTreeSet<(usize, Class)>,
    edges: BTreeSet<(usize, Property, usize)>,
}

/// The unsatisfiable classes, and the subclass pairs and edges of the others, as `subject predicate object`.
/// `None` if the ontology is inconsistent.
pub fn entailments(axioms: &[Axiom]) -> Option<(Vec<&'static str>, BTreeSet<String>)> {
    let mut model = Model::default();
    for name in CLASSES {
        model.typical(None, &Class::Named(name));
    }
    model.elements.extend(INDIVIDUALS.map(|_| Element::Individual));
    loop {
        let before = model.clone();
        axioms.iter().for_each(|axiom| model.satisfy(axiom));
        model.find_empty_elements();
        if model == before {
            break;
        }
    }
    if INDIVIDUALS.into_iter().any(|x| model.is(place(x), &Class::Nothing)) {
        return None;
    }
    let (mut unsatisfiable, mut entailed) = (Vec::new(), BTreeSet::new());
    for (x, c) in CLASSES.into_iter().enumerate() {
        if model.is(x, &Class::Nothing) {
            unsatisfiable.push(c);
            continue;
        }
        let model = &model;
        let classes_of = |y| CLASSES.into_iter().filter(move |d| model.is(y, &Class::Named(d)));
        entailed.extend(classes_of(x).filter(|&d| d != c).map(|d| format!("{c} subClassOf {d}")));
        for &(_, p, y) in model.edges.iter().filter(|edge| edge.0 == x) {
            entailed.extend(classes_of(y).map(|d| format!("{c} {p} {d}")));
        }
    }
    Some((unsatisfiable, entailed))
}

impl Model {
    fn typical(&mut self, p: Option<Property>, class: &Class) -> usize {
        let element = Element::Typical(p, class.clone());
        self.elements.iter().position(|known| *known == element).unwrap_or_else(|| {
            let x = self.elements.len();
            self.elements.push(element);
            self.make(x, class);
            x
        })
    }

    fn successors(&self, x: usize, p: Property) -> impl Iterator<Item = usize> {
        self.edges.range((x, p, 0)..(x, p, usize::MAX)).map(|edge| edge.2)
    }

    fn is(&self, x: usize, class: &Class) -> bool {
        match class {
            Class::Thing => true,
            Class::And(members) => members.iter().all(|member| self.is(x, member)),
            Class::Or(members) => members.iter().any(|member| self.is(x, member)),
            Class::Some(p, filler) => self.successors(x, p).any(|y| self.is(y, filler)),
            Class::HasValue(p, y) => self.edges.contains(&(x, p, place(y))),
            Class::HasSelf(p) if self.elements[x] == Element::Individual => self.edges.contains(&(x, p, x)),
            _ => self.memberships.contains(&(x, class.clone())),
        }
    }

    fn make(&mut self, x: usize, class: &Class) {
        match class {
            Class::And(members) => members.iter().for_each(|member| self.make(x, member)),
            Class::Some(p, filler) => {
                let y = self.typical(Some(p), filler);
                self.edges.insert((x, p, y));
            }
            Class::HasSelf(p) => drop(self.edges.insert((x, p, x))),
            Class::HasValue(p, y) => drop(self.edges.insert((x, p, place(y)))),
            _ => {}
        }
        self.memberships.insert((x, class.clone()));
    }

    fn include(&mut self, narrower: &Class, wider: &Class) {
        for x in 0..self.elements.len() {
            if self.is(x, narrower) {
                self.make(x, wider);
            }
        }
    }

    fn include_chain(&mut self, chain: &[Property], p: Property) {
        for x in 0..self.elements.len() {
            let step = |ends: BTreeSet<usize>, q: &Property| {
                ends.iter().flat_map(|&y| self.successors(y, q)).collect()
            };
            let ends = chain.iter().fold(BTreeSet::from([x]), step);
            self.edges.extend(ends.into_iter().map(|y| (x, p, y)));
        }
        if let [q] = chain {
            self.include(&Class::HasSelf(q), &Class::HasSelf(p));
        }
    }

    fn satisfy(&mut self, axiom: &Axiom) {
        match axiom {
            Axiom::SubClass(c, d) => self.include(c, d),
            Axiom::Equivalent(c, d) => [(c, d), (d, c)].into_iter().for_each(|(c, d)| self.include(c, d)),
            Axiom::Disjoint(all) => {
                for (position, c) in all.iter().enumerate() {
                    all[..position].iter().for_each(|d| self.include(c, &Class::Not(d.clone().into())));
                }
            }
            Axiom::Domain(p, c) => self.include(&Class::Some(p, Class::Thing.into()), c),
            Axiom::Range(p, c) => {
                self.edges
                    .clone()
                    .into_iter()
                    .filter(|edge| edge.1 == *p)
                    .for_each(|edge| self.make(edge.2, c));
            }
            Axiom::SubProperty(p, q) => self.include_chain(&[p], q),
            Axiom::EquivalentProperty(p, q) => {
                [(p, q), (q, p)].into_iter().for_each(|(p, q)| self.include_chain(&[p], q))
            }
            Axiom::Transitive(p) => self.include_chain(&[p, p], p),
            Axiom::Reflexive(p) => self.include(&Class::Thing, &Class::HasSelf(p)),
            Axiom::Member(x, c) => self.make(place(x), c),
            Axiom::Fact(x, p, y) => self.make(place(x), &Class::HasValue(p, y)),
            Axiom::Chain(chain, p) => self.include_chain(chain, p),
        }
    }

    fn find_empty_elements(&mut self) {
        let contradicts =
            |(x, class): &&(usize, Class)| matches!(class, Class::Not(class) if self.is(*x, class));
        let mut empty = Vec::from_iter(self.memberships.iter().filter(contradicts).map(|&(x, _)| x));
        empty.extend(self.edges.iter().filter(|edge| self.is(edge.2, &Class::Nothing)).map(|edge| edge.0));
        empty.into_iter().for_each(|x| self.make(x, &Class::Nothing));
    }
}
