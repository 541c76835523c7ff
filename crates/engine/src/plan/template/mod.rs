//! Templates: what can be told about rules before any data is seen.
//!
//! A body splits into *schema atoms*, whose matches every worker works out for itself as a table, and *data atoms*, which
//! are joined where they lie. A rule's constants are a table too, of one row. So rules that differ only in their
//! constants, such as a thousand of the kind `?x a :A => ?x a :B`, share one template with a thousand rows, and cost no more
//! to try than one.

mod atom;
mod ranges;
mod shape;
mod star;

use hashbrown::HashMap;
use tessera_rdf::Kind;
use tessera_rules::{LoweredRule, Rule, SAME_AS, Slot, Test};
use tessera_store::Id;

pub(crate) use self::{
    atom::{Atom, Comparison, Condition, Predicate, Register},
    ranges::RangeIndex,
};
pub(super) use self::{ranges::RangeAtoms, shape::Shape, star::Pairing};
use super::{compile::inputs, constants::Constants, steps::Operator};

/// A head with more atoms than this is planned in groups of several.
const HEAD_PARTS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Constant {
    /// A position among the [`Constants`].
    Term(usize),
    /// A predicate that is no term, or a term that will not be renamed.
    Id(Id),
}

/// One of the rules that share a template.
#[derive(Clone, Debug)]
pub(super) struct RuleConstants {
    /// In the rule set.
    pub position: usize,
    /// For each register. A variable has none.
    pub constants: Vec<Option<Constant>>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Template {
    pub rules: Vec<RuleConstants>,
    /// How the first rule writes each variable and constant.
    pub labels: Vec<String>,
    pub schema: Vec<Atom>,
    /// In a version without the schema: a predicate variable of which the table still lists all possible values.
    pub listed: Option<Register>,
    pub data: Vec<Atom>,
    pub conditions: Vec<Condition>,
    pub comparisons: Vec<Comparison>,
    pub ranges: Vec<RangeAtoms>,
    /// Operators that need only what the atoms and earlier ones of them bind. Those of one list stay together.
    pub tail: Vec<Vec<Operator>>,

    pub head: Vec<Atom>,
    pub shape: Shape,
    /// Whether all that its rules conclude is that two terms are the same.
    pub equates: bool,
    pub pairing: Option<Pairing>,
}

/// The templates of `all` rules.
pub(super) fn templates(all: &[LoweredRule], equality: bool, constants: &mut Constants) -> Vec<Template> {
    let (mut templates, mut alike) = (Vec::<Template>::new(), HashMap::new());
    for (lowered, head) in all.iter().flat_map(|it| heads(&it.rule).map(move |head| (it, head))) {
        let Some(mut template) = Template::of(lowered, head, constants) else { continue };
        template.separate_schema();
        template.equates = equality && matches!(head, [[_, Slot::Constant(p), _]] if p == SAME_AS);
        template.recognise_shape();
        if template.shape != Shape::Plain || !template.schema.is_empty() || !template.tail.is_empty() {
            templates.push(template);
            continue;
        }
        // Join orders depend on the body's predicates, so those must be the same too.
        let predicates: Vec<_> = template.data.iter().map(|atom| template.constant(atom.predicate)).collect();
        let atoms = (template.data.clone(), template.head.clone());

        let variables = Vec::from_iter(template.rules[0].constants.iter().map(Option::is_none));
        let compared = Vec::from_iter(template.comparisons.iter().map(|comparison| comparison.sides));
        let likeness =
            (predicates, variables, atoms, template.conditions.clone(), compared, template.equates);
        let position = *alike.entry(likeness).or_insert(templates.len());
        match templates.get_mut(position) {
            Some(first) => {
                first.rules.append(&mut template.rules);
                first
                    .comparisons
                    .iter_mut()
                    .zip(template.comparisons)
                    .for_each(|(all, own)| all.tests.extend(own.tests));
            }
            None => templates.push(template),
        }
    }
    templates.iter_mut().for_each(|template| template.ranges = template.find_ranges());
    templates
}

/// Splits the head of a rule whose body is a join, so that each part gets its own plan. That repeats the join. But each plan
/// can then drop the variables that its part does not use, which may save far more.
fn heads(rule: &Rule) -> impl Iterator<Item = &[[Slot; 3]]> {
    rule.head.chunks(if rule.body.len() > 1 {
        rule.head.len().div_ceil(HEAD_PARTS_MAX).max(1)
    } else {
        usize::MAX
    })
}

impl Template {
    /// The template of one rule, which is the same however that orders its body or names its variables. `None` if a test
    /// between constants fails, or if the body has a literal for a predicate.
    fn of(lowered: &LoweredRule, head: &[[Slot; 3]], all_constants: &mut Constants) -> Option<Self> {
        let &LoweredRule { position: number, ref rule, tuple } = lowered;
        let is_column = |atom: &&[Slot; 3]| tuple.is_some_and(|tuple| atom[0] == Slot::Variable(tuple));
        let (columns, mut body): (Vec<_>, Vec<_>) = rule.body.iter().partition(is_column);
        body.sort_by_key(|atom| match &atom[1] {
            Slot::Constant(text) => {
                (text.as_str(), 0, atom.each_ref().map(|slot| matches!(slot, Slot::Constant(_))))
            }
            Slot::Helper { relation, .. } => ("", *relation + 1, [false; 3]),
            Slot::Variable(_) => ("", 0, [false; 3]),
        });
        let (mut variables, mut constants, mut labels) = (Vec::new(), Vec::new(), Vec::new());
        let mut register = |slot: &Slot| {
            let (constant, label) = match slot {
                Slot::Constant(text) => (Constant::Term(all_constants.position(text)), text.clone()),
                Slot::Helper { relation, arguments } if arguments.is_empty() => {
                    (Constant::Id(Id::helper(*relation)), format!("helper{relation}"))
                }
                Slot::Variable(_) | Slot::Helper { .. } => {
                    let variable = slot.variables()[0];
                    let known = variables.iter().position(|&known| known == variable);
                    variables.extend(known.is_none().then_some(variable));
                    return known.unwrap_or(variables.len() - 1);
                }
            };
            constants.push(constant);
            labels.push(label);
            rule.variables.len() + constants.len() - 1
        };
        let mut atom = |slots: &[Slot; 3]| {
            let [subject, predicate, object] = slots.each_ref().map(&mut register);
            let kind = match slots[1] {
                Slot::Helper { .. } if slots[1].arguments().is_empty() => Predicate::Helper,
                Slot::Helper { relation, .. } => Predicate::Argument(relation),
                _ => Predicate::Term,
            };
            Atom { subject, predicate, object, kind }
        };
        let (data, head) = (body.into_iter().map(&mut atom).collect(), head.iter().map(&mut atom).collect());
        let columns: Vec<Atom> = columns.into_iter().map(atom).collect();
        let is_literal =
            |slot: &Slot| matches!(slot, Slot::Constant(it) if Kind::of(it.as_bytes()) == Kind::Literal);
        if rule.body.iter().any(|atom| is_literal(&atom[1])) {
            return None;
        }

        let variable =
            |variable: &usize| variables.iter().position(|known| known == variable).expect("a safe rule");
        let (mut conditions, mut comparisons) = (Vec::new(), Vec::new());
        for test in &rule.tests {
            match test {
                Test::Resource(only) => conditions.push(Condition::Resource(variable(only))),
                Test::Iri(only) => conditions.push(Condition::Kind(variable(only), Kind::Iri)),
                Test::Blank(only) => conditions.push(Condition::Kind(variable(only), Kind::Blank)),
                Test::Different(left, right) => {
                    conditions.push(Condition::Different(variable(left), variable(right)))
                }
                Test::Values(test) if test.variables().next().is_none() => {
                    (test.holds_for(|_| &[]) == Ok(true)).then_some(())?
                }
                Test::Values(test) => {
                    let side =
                        |slot: &Slot| if let Slot::Variable(it) = slot { Some(variable(it)) } else { None };
                    comparisons.push(Comparison {
                        sides: [side(&test.left), side(&test.right)],
                        tests: [(number, test.clone())].into(),
                        is_in_tail: false,
                    });
                }
            }
        }
        labels.splice(..0, variables.iter().map(|&variable| format!("?{}", rule.variables[variable])));
        let constants = rule.variables.iter().map(|_| None).chain(constants.into_iter().map(Some)).collect();
        let rules = vec![RuleConstants { position: number, constants }];
        let make_tuple =
            (!columns.is_empty()).then(|| vec![Operator::MakeTuple { columns, rule: labels.len() }]);
        Some(Self {
            rules,
            labels,
            data,
            conditions,
            comparisons,
            tail: make_tuple.into_iter().collect(),
            head,
            ..Self::default()
        })
    }

    /// The register that holds the rule's position in the rule set. It is the last.
    pub fn rule_register(&self) -> Register {
        self.labels.len()
    }

    fn constant(&self, register: Register) -> Option<Constant> {
        *self.rules[0].constants.get(register)?
    }

    pub fn is_variable(&self, register: Register) -> bool {
        self.rules[0].constants.get(register) == Some(&None)
    }

    /// Whether the table gives `register` its values.
    pub fn is_in_table(&self, register: Register) -> bool {
        !self.is_variable(register)
            || self.listed == Some(register)
            || self.schema.iter().any(|atom| atom.registers().contains(&register))
    }

    /// For each rule, the registers with all but the variables filled in.
    pub fn constant_rows(&self, constants: &Constants) -> impl Iterator<Item = Vec<Id>> {
        let id = |constant: &Option<Constant>| match *constant {
            Some(Constant::Term(position)) => constants.id(position),
            Some(Constant::Id(id)) => id,
            None => Id::MIN,
        };
        self.rules.iter().map(move |rule| {
            rule.constants.iter().map(id).chain([Id::from_bits(rule.position as u64)]).collect()
        })
    }

    /// Whether the predicates that a `row` of the table gives the data atoms can be stored ones.
    pub fn can_match(&self, row: &[Id]) -> bool {
        let mut atoms = self.data.iter().filter(|atom| self.is_in_table(atom.predicate));
        atoms.all(|atom| atom.kind.stored(row[atom.predicate]).is_some())
    }

    /// Whether some term that its rules mention is represented by another.
    pub fn mentions_an_alias(&self, constants: &Constants) -> bool {
        let mut all = self.rules.iter().flat_map(|rule| &rule.constants).flatten();
        all.any(|constant| matches!(*constant, Constant::Term(position) if constants.is_alias(position)))
    }

    /// The same rule with its schema atoms joined where they lie, like any others.
    pub fn without_schema(&self) -> Self {
        let (before, after) = self.data.split_at(self.leading_atoms());
        // A shared key needs no table. The schema is part of the key, so it goes before the atoms about the second term.
        let shape = match self.shape {
            Shape::SharedKey { first, second_from } => {
                Shape::SharedKey { first, second_from: second_from + self.schema.len() }
            }
            _ => Shape::Plain,
        };
        Self { data: [before, &self.schema, after].concat(), schema: Vec::new(), shape, ..self.clone() }
    }

    /// A schema atom whose object is the predicate of a data atom. Millions of restrictions are on a few properties, so its
    /// objects fit a table even if its triples do not.
    pub fn listing(&self) -> Option<Atom> {
        let lists = |atom: &Atom| {
            self.is_variable(atom.object) && self.data.iter().any(|it| it.predicate == atom.object)
        };
        let is_plain = self.shape == Shape::Plain && self.paired().is_none();
        self.schema.iter().copied().find(lists).filter(|_| is_plain)
    }

    /// The same rule, but for tuples that exist already. It finds them by their columns and not by their labels, since
    /// equality may have renamed the columns.
    pub fn without_making_tuples(&self) -> Self {
        let mut template = self.clone();
        if let Some([Operator::MakeTuple { columns, .. }]) = template.tail.pop().as_deref() {
            template.data.extend(columns);
        }
        template
    }

    /// The registers that the head is made of, and those that the tail reads.
    pub fn concluded(&self) -> impl Iterator<Item = Register> {
        self.head.iter().flat_map(|atom| atom.registers()).chain(self.read_by_tail())
    }

    pub fn read_by_tail(&self) -> impl Iterator<Item = Register> {
        self.tail.iter().flat_map(|operators| inputs(operators))
    }

    /// Moves the schema atoms out of the data atoms. They say which predicates a rule is about, so they seldom have many
    /// matches.
    ///
    /// They are an atom that binds a predicate variable, and all atoms connected to it, except those about the subjects and
    /// objects of that predicate. Only one such group is taken, since the matches of unrelated groups would multiply.
    fn separate_schema(&mut self) {
        let is_variable = |register: &Register| self.is_variable(*register);
        let open: Vec<Atom> =
            self.data.iter().chain(&self.head).copied().filter(|it| is_variable(&it.predicate)).collect();
        let is_instance = |register| {
            is_variable(&register) && open.iter().any(|it| [it.subject, it.object].contains(&register))
        };
        let may_be_schema = |atom: &&Atom| !is_variable(&atom.predicate) && !is_instance(atom.subject);
        let binds_predicate =
            |atom: &&Atom| open.iter().any(|open| atom.registers().contains(&open.predicate));
        let connected = |first: &Atom| {
            let mut group = vec![*first];
            let touches = |group: &[Atom], atom: &Atom| {
                let mut shared =
                    atom.registers().into_iter().filter(|it| is_variable(it) && !is_instance(*it));
                !group.contains(atom)
                    && shared.any(|it| group.iter().any(|other| other.registers().contains(&it)))
            };
            while let Some(next) = self.data.iter().filter(may_be_schema).find(|atom| touches(&group, atom)) {
                group.push(*next);
            }
            group
        };
        let groups = self.data.iter().filter(may_be_schema).filter(binds_predicate).map(connected);
        self.schema =
            groups.filter(|group| group.len() < self.data.len()).max_by_key(Vec::len).unwrap_or_default();
        self.data.retain(|atom| !self.schema.contains(atom));
    }
}
