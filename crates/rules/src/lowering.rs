//! Rewrites rules so that each atom matches one stored triple, whatever the arity of their helper relations.
//!
//! A few relations with one argument are *packed*: the argument is stored in the place of the predicate. For any other
//! with arguments, a *tuple* is a term that stands for a subject and its arguments. So `?s (helper:r ?a ?b) ?o` becomes
//!
//! ```text
//! ?tuple r.0 ?s .  ?tuple r.1 ?a .  ?tuple r.2 ?b .  ?tuple r ?o
//! ```
//!
//! The first three are the tuple's *columns*. They hold by definition, so whoever makes a tuple asserts them. A rule that
//! concludes such a fact has them in its body, and that is all that equality, deletion and proofs need to know.
//! A [Skolem term](Rule::skolem_variable) is the tuple itself.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ASSERTED, Atom, Rule, RuleSet, Slot, Test};

/// A rule in which no helper relation has more than one argument. Those that have one are numbered from 0, but for
/// [`ASSERTED`], which is always packed and keeps its number.
#[derive(Clone, Debug)]
pub struct LoweredRule {
    /// The position in the rule set of the rule that this is, or is part of.
    pub position: usize,
    /// The rule.
    pub rule: Rule,
    /// The subject of its one conclusion, if that is a tuple. The body's atoms with this subject are its columns, in order.
    /// To apply the rule is to make that tuple, where it does not exist yet.
    pub tuple: Option<usize>,
}

impl RuleSet {
    /// The rules over triples alone, with at most `packed_max` relations packed.
    pub fn lowered(&self, packed_max: usize) -> Vec<LoweredRule> {
        let atoms = self.rules.iter().flat_map(|rule| rule.body.iter().chain(&rule.head));
        let relations = atoms.filter_map(|atom| Some(helper(atom)?.0 + 1)).max().unwrap_or(0);
        let packed = self.packable().into_iter().take(packed_max).collect();
        let mut lowering = Lowering { packed, columns: BTreeMap::new(), relations, lowered: Vec::new() };
        self.rules.iter().enumerate().for_each(|(position, rule)| lowering.add(position, rule));
        lowering.lowered
    }

    /// The relations with one argument, to which each rule can give a value without reading an atom with arguments.
    fn packable(&self) -> BTreeSet<u32> {
        let (mut all, mut unbound) = (BTreeSet::new(), BTreeSet::new());
        for rule in &self.rules {
            let plain = || rule.body.iter().filter(|atom| atom[1].arguments().is_empty()).flatten();
            for (relation, arguments) in rule.body.iter().chain(&rule.head).filter_map(helper) {
                let &[argument] = arguments else { continue };
                all.insert(relation);
                unbound.extend(plain().all(|slot| *slot != Slot::Variable(argument)).then_some(relation));
            }
        }
        &all - &unbound
    }
}

fn helper(atom: &Atom) -> Option<(u32, &[usize])> {
    let Slot::Helper { relation, arguments } = &atom[1] else { return None };
    (!atom[1].is_asserted()).then_some((*relation, arguments))
}

fn binary(relation: u32) -> Slot {
    Slot::Helper { relation, arguments: Vec::new() }
}

fn new_variable(rule: &mut Rule) -> usize {
    rule.variables.push(format!("_:{}", rule.variables.len()));
    rule.variables.len() - 1
}

struct Lowering {
    packed: Vec<u32>,
    /// The binary relation for each column of each relation.
    columns: BTreeMap<(u32, usize), u32>,
    /// How many numbers of relations are taken.
    relations: u32,
    lowered: Vec<LoweredRule>,
}

impl Lowering {
    fn add(&mut self, position: usize, written: &Rule) {
        let mut rule = Rule { body: Vec::new(), head: Vec::new(), ..written.clone() };
        for atom in &written.body {
            let triple = self.as_triple(atom).unwrap_or_else(|| {
                let tuple = new_variable(&mut rule);
                self.as_tuple(atom, tuple, &mut rule)
            });
            rule.body.push(triple);
        }
        for atom in Vec::from_iter(written.head.iter().filter(|atom| self.as_triple(atom).is_none())) {
            let mut rule = rule.clone();
            let tuple = written.skolem_variable().unwrap_or_else(|| new_variable(&mut rule));
            self.add_for_tuple(position, rule, atom.clone(), tuple);
        }
        rule.head = written.head.iter().filter_map(|atom| self.as_triple(atom)).collect();
        self.lowered.extend((!rule.head.is_empty()).then_some(LoweredRule { position, rule, tuple: None }));
    }

    fn add_for_tuple(&mut self, position: usize, mut rule: Rule, mut head: Atom, tuple: usize) {
        // When a clique splits, the columns that name it are deleted. The tuple is made again only when a premise that names
        // the clique is derived again. A constant in the head occurs in no premise, so it is given one.
        if let Slot::Constant(_) = &head[0] {
            let (premise, variable) = (binary(self.new_relation()), Slot::Variable(new_variable(&mut rule)));
            let fact = vec![[head[0].clone(), premise.clone(), head[0].clone()]];
            let (name, (variables, body, tests)) = (rule.name.clone(), Default::default());
            let fact = Rule { name, variables, body, tests, head: fact };
            self.lowered.push(LoweredRule { position, rule: fact, tuple: None });
            rule.body.push([variable.clone(), premise, variable.clone()]);
            head[0] = variable;
        }
        let resources = [head[0].variables()[0], head[1].arguments()[0]];
        rule.tests.extend(resources.map(Test::Resource));
        rule.head = vec![self.as_tuple(&head, tuple, &mut rule)];
        self.lowered.push(LoweredRule { position, rule, tuple: Some(tuple) });
    }

    /// `None` if it takes a tuple.
    fn as_triple(&self, atom: &Atom) -> Option<Atom> {
        let mut atom = atom.clone();
        if let Slot::Helper { relation, arguments } = &mut atom[1]
            && !arguments.is_empty()
            && *relation != ASSERTED
        {
            *relation = self.packed.iter().position(|packed| packed == relation)? as u32;
        }
        Some(atom)
    }

    /// Adds the columns of the variable `tuple` to the body of `rule`. Returns the atom that gives the tuple its object.
    fn as_tuple(&mut self, atom: &Atom, tuple: usize, rule: &mut Rule) -> Atom {
        let (relation, arguments) = helper(atom).expect("it has arguments");
        let terms = [atom[0].clone()].into_iter().chain(arguments.iter().copied().map(Slot::Variable));
        for (column, term) in terms.enumerate() {
            let number =
                self.columns.get(&(relation, column)).copied().unwrap_or_else(|| self.new_relation());
            self.columns.insert((relation, column), number);
            rule.body.push([Slot::Variable(tuple), binary(number), term]);
        }
        [Slot::Variable(tuple), binary(relation), atom[2].clone()]
    }

    fn new_relation(&mut self) -> u32 {
        self.relations += 1;
        self.relations - 1
    }
}
