//! What can be told about a rule before any data is seen: which atoms are schema, and what shape it has.

use std::collections::{BTreeMap, BTreeSet};

use tessera_rules::{Rule, SAME_AS, Slot, Test};
use tessera_store::Id;

use super::Constants;
use crate::mirror::Topic;

/// Where a variable's or a constant's value is kept. A rule's variables come first.
pub(crate) type Register = usize;

/// Subject, predicate and object.
pub(super) type Atom = [Register; 3];

/// Rules that have a better algorithm than the plain join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    Plain,
    /// `x carried y . y along z => x carried z`, with the data atoms in that order. Transitivity is the case
    /// in which the two are the same.
    Chain {
        carried: Register,
        along: Register,
    },
    /// Terms that share a key are equal. Linking one of them to the others is enough, where linking all
    /// pairs would be quadratic. The first data atom binds that one.
    SharedKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Constant {
    /// A position among the program's constants.
    Term(usize),
    Helper(u32),
}

/// A rule over registers. An atom of a ternary helper relation has its argument in place of the predicate.
#[derive(Debug)]
pub(super) struct Form {
    variables: usize,
    /// The registers after the variables.
    constants: Vec<Constant>,
    pub schema: Vec<Atom>,
    pub data: Vec<Atom>,
    pub tests: Vec<Test>,
    pub head: Vec<Atom>,
    /// The ternary helper relations of data atoms and of head atoms, by position.
    pub data_relations: BTreeMap<usize, u32>,
    pub head_relations: Vec<Option<u32>>,
    pub shape: Shape,
    /// The shape that it had, if its schema has become too large to mirror.
    pub unmirrored: Option<Shape>,
}

impl Form {
    pub fn new<'a>(rule: &'a Rule, equality: bool, all_constants: &mut Constants<'a>) -> Self {
        let (variables, mut constants) = (rule.variables.len(), Vec::new());
        let mut register = |slot: &'a Slot| {
            let constant = match slot {
                Slot::Variable(variable) | Slot::Helper { argument: Some(variable), .. } => return *variable,
                Slot::Constant(text) => Constant::Term(all_constants.position(text)),
                Slot::Helper { relation, argument: None } => Constant::Helper(*relation),
            };
            if !constants.contains(&constant) {
                constants.push(constant);
            }
            variables + constants.iter().position(|&known| known == constant).expect("just added")
        };
        let [body, head] = [&rule.body, &rule.head]
            .map(|atoms| atoms.iter().map(|atom| atom.each_ref().map(&mut register)).collect::<Vec<Atom>>());
        let relation = |atom: &[Slot; 3]| match atom[1] {
            Slot::Helper { relation, argument: Some(_) } => Some(relation),
            _ => None,
        };
        let (mut data, mut ternary) = (Vec::new(), Vec::new());
        for (atom, slots) in body.into_iter().zip(&rule.body) {
            match relation(slots) {
                Some(relation) => ternary.push((atom, relation)),
                None => data.push(atom),
            }
        }
        let mut form = Self {
            variables,
            constants,
            schema: Vec::new(),
            data,
            tests: rule.tests.clone(),
            head,
            data_relations: BTreeMap::new(),
            head_relations: rule.head.iter().map(relation).collect(),
            shape: Shape::Plain,
            unmirrored: None,
        };
        form.separate_schema();
        for (atom, relation) in ternary {
            form.data_relations.insert(form.data.len(), relation);
            form.data.push(atom);
        }
        if !form.data_relations.is_empty() || form.head_relations.iter().any(Option::is_some) {
            return form;
        }

        // An atom that leads into another comes first. Then it is the one whose old triples are probed, by
        // object, and while all triples are new that costs nothing.
        let subjects: Vec<Register> = form.data.iter().map(|atom| atom[0]).collect();
        form.data.sort_by_key(|atom| !subjects.contains(&atom[2]));

        let equates = equality && matches!(&rule.head[..], [[_, Slot::Constant(text), _]] if text == SAME_AS);
        for _ in 0..2 {
            form.shape =
                form.chain().or_else(|| form.shared_key().filter(|_| equates)).unwrap_or(Shape::Plain);
            if form.shape != Shape::Plain {
                break;
            }
            form.data.reverse();
        }
        form
    }

    pub fn is_constant(&self, register: Register) -> bool {
        register >= self.variables
    }

    pub fn is_binary_helper(&self, register: Register) -> bool {
        self.is_constant(register) && matches!(self.constants[register - self.variables], Constant::Helper(_))
    }

    /// The registers with the constants filled in.
    pub fn registers(&self, constant_ids: &[Id]) -> Vec<Id> {
        let constants = self.constants.iter().map(|&constant| match constant {
            Constant::Term(position) => constant_ids[position],
            Constant::Helper(relation) => Id::helper(relation),
        });
        std::iter::repeat_n(Id::MIN, self.variables).chain(constants).collect()
    }

    pub fn schema_variables(&self) -> BTreeSet<Register> {
        self.schema.iter().flatten().copied().filter(|&register| !self.is_constant(register)).collect()
    }

    /// What the schema atoms need to have mirrored.
    pub fn topics(&self, registers: &[Id]) -> impl Iterator<Item = Topic> {
        let topic = |&[_, predicate, object]: &Atom| {
            (registers[predicate], self.is_constant(object).then(|| registers[object]))
        };
        self.schema.iter().map(topic)
    }

    /// From now on the schema atoms are joined where they lie, like any others.
    pub fn unmirror(&mut self) {
        self.data.append(&mut self.schema);
        self.unmirrored = Some(std::mem::replace(&mut self.shape, Shape::Plain));
    }

    /// Schema atoms have a fixed predicate, and either bind a variable that the body uses as a predicate or
    /// describe the same subject as one that does. There are few predicates, so they seldom have many matches.
    /// Only those that can be reached from one subject are taken: unrelated ones would multiply.
    fn separate_schema(&mut self) {
        let variables = self.variables;
        let fixed = |atom: &Atom| atom[1] >= variables;
        let predicates: Vec<Register> =
            self.data.iter().filter(|atom| !fixed(atom)).map(|atom| atom[1]).collect();
        let binds_predicate =
            |atom: &Atom| fixed(atom) && atom.iter().any(|register| predicates.contains(register));
        let described: Vec<Register> =
            self.data.iter().filter(|atom| binds_predicate(atom)).map(|atom| atom[0]).collect();
        let reached_from = |&root: &Register| {
            let (mut subjects, mut atoms) = (vec![root], Vec::<Atom>::new());
            while let Some(subject) = subjects.pop() {
                for atom in self.data.iter().filter(|atom| fixed(atom) && atom[0] == subject) {
                    if !atoms.contains(atom) {
                        atoms.push(*atom);
                        subjects.extend(described.iter().find(|&&other| other == atom[2]));
                    }
                }
            }
            atoms
        };
        self.schema = described.iter().map(reached_from).max_by_key(Vec::len).unwrap_or_default();
        self.data.retain(|atom| !self.schema.contains(atom));
    }

    /// Whether these are distinct variables that the schema does not constrain.
    fn are_free(&self, registers: &[Register]) -> bool {
        let (distinct, schema) = (BTreeSet::from_iter(registers), self.schema_variables());
        distinct.len() == registers.len()
            && registers.iter().all(|r| !self.is_constant(*r) && !schema.contains(r))
    }

    fn is_known(&self, predicate: Register) -> bool {
        self.is_constant(predicate) || self.schema_variables().contains(&predicate)
    }

    fn chain(&self) -> Option<Shape> {
        let &[[x, carried, y], [from, along, z]] = &self.data[..] else { return None };
        let fits = from == y && self.head == [[x, carried, z]] && self.tests.is_empty();
        (fits && self.are_free(&[x, y, z]) && self.is_known(carried) && self.is_known(along))
            .then_some(Shape::Chain { carried, along })
    }

    fn shared_key(&self) -> Option<Shape> {
        let (&[first, second], &[[v, _, w]]) = (&self.data[..], &self.head[..]) else { return None };
        let (key, equated) = if first[0] == second[0] { (0, 2) } else { (2, 0) };
        let fits =
            first[1] == second[1] && first[key] == second[key] && [first[equated], second[equated]] == [v, w];
        // `v sameAs "text"` merges nothing, so a rule that can derive it needs all its pairs.
        let merges = equated == 0 || self.tests.contains(&Test::Resource(w));
        let plain_test = |test: &Test| match *test {
            Test::Resource(variable) => variable == v || variable == w,
            Test::Different(..) => true,
            Test::Iri(_) | Test::Blank(_) | Test::Values(_) => false,
        };
        (fits
            && merges
            && self.are_free(&[first[key], v, w])
            && self.is_known(first[1])
            && self.tests.iter().all(plain_test))
        .then_some(Shape::SharedKey)
    }
}
