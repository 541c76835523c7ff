//! The upper layer: rules that negate, count and compute. They read what the other rules conclude, but not the reverse.
//!
//! The *base graph* is the closure's triples whose predicate is an IRI, with every term replaced by its canonical
//! member. Each IRI that is named here, or that a [`Element::Set`] computes, stands for its canonical member too.
//! A conclusion is dropped if its subject is a literal, or its predicate is no IRI or equals `owl:sameAs`.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};
use tessera_expression::{Aggregate, Formula};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Atom, Slot,
    atom::{can_unify, must_be_equal},
};

/// How the label of each [node that a rule makes](UpperRule::blank_node) begins.
pub const MADE_NODE_PREFIX: &str = "_:tsrn";

/// What all the SPARQL-RL files of a rule set say together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpperLayer {
    /// The triples of the `DATA` blocks, in canonical N-Triples text. They are concluded before the first stratum.
    pub data: Vec<[String; 3]>,
    /// The rules, each in the lowest stratum that it can take. The strata run once, in order.
    pub strata: Vec<Vec<UpperRule>>,
}

impl UpperLayer {
    /// Whether it can conclude nothing.
    pub fn is_empty(&self) -> bool {
        self.data.is_empty() && self.strata.is_empty()
    }

    /// Every rule, after the number of its stratum.
    pub fn rules(&self) -> impl Iterator<Item = (usize, &UpperRule)> {
        self.strata
            .iter()
            .enumerate()
            .flat_map(|(stratum, rules)| rules.iter().map(move |rule| (stratum, rule)))
    }

    /// The terms that it names, but for the literals in expressions. Some come more than once.
    pub fn constants(&self) -> impl Iterator<Item = &str> {
        self.data
            .iter()
            .flatten()
            .map(String::as_str)
            .chain(self.rules().flat_map(|(_, rule)| rule.constants()))
    }

    /// Finds the atoms that, once each constant is replaced by its `representative`, can match a conclusion of a stratum that
    /// they must not read. Returns `None` if there are none, and otherwise the pairs of equal constants that cause it: first
    /// the atom's, and then the conclusion's, unless a repeated variable ties two of one of them. If the data `names_nodes` that the rules make, those may equal any term.
    pub fn read_too_early(
        &self,
        representative: impl Fn(&str) -> String,
        names_nodes: bool,
    ) -> Option<BTreeSet<[String; 2]>> {
        let represented = |atom: &Atom| {
            atom.each_ref()
                .map(|slot| slot.constant().map_or(slot.clone(), |it| Slot::Constant(representative(it))))
        };
        let heads =
            self.rules().flat_map(|(stratum, rule)| rule.head.iter().map(move |head| (stratum, rule, head)));
        let heads =
            Vec::from_iter(heads.map(|(stratum, rule, head)| (stratum, rule, head, represented(head))));
        let mut pairs = None::<BTreeSet<_>>;
        for (stratum, rule) in self.rules() {
            for (atom, reads) in rule.atoms().into_iter().filter(|&(_, reads)| reads != Reads::Base) {
                let (pattern, first_unread) =
                    (represented(atom), stratum + usize::from(reads == Reads::OwnStratum));
                for (_, writer, head, concluded) in heads.iter().filter(|head| head.0 >= first_unread) {
                    if can_unify(&pattern, concluded, if names_nodes { &[] } else { &writer.blank_nodes }) {
                        pairs.get_or_insert_default().extend(constants_to_equate([atom, head]));
                    }
                }
            }
        }
        pairs
    }
}

/// The pairs of different constants that must be equal for a triple to be an instance of both `atoms`.
fn constants_to_equate(atoms: [&Atom; 2]) -> Vec<[String; 2]> {
    let slots = atoms.into_iter().flat_map(|atom| atom.iter().enumerate());
    let constants = Vec::from_iter(slots.filter_map(|(position, slot)| Some((position, slot.constant()?))));
    let mut pairs = Vec::new();
    for (number, &(a, one)) in constants.iter().enumerate() {
        let others =
            constants[number..].iter().filter(|&&(b, other)| one != other && must_be_equal(atoms, a, b));
        pairs.extend(others.map(|&(_, other)| [one, other].map(String::from)));
    }
    pairs
}

/// For each solution of the body, the head's atoms hold. No slot is a [`Slot::Helper`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpperRule {
    /// What reports and explanations call the rule: its IRI, or else its file and line.
    pub name: String,
    /// The variables' names. One that is local to a `NOT` or a `GROUP` occurs nowhere else. Those that were not
    /// written as variables begin with `_:`.
    pub variables: Vec<String>,
    /// What the body's atoms match. Those of a `NOT` say so themselves.
    pub reads: Reads,
    /// The conditions, as written: whatever one needs is bound by those before it.
    pub body: Vec<Element>,
    /// The variables that stand for the head's blank nodes: see [`UpperRule::blank_node`].
    pub blank_nodes: Vec<usize>,
    /// The conclusions.
    pub head: Vec<Atom>,
    /// A hash that is different for each rule of a set. It does not depend on the file or the line.
    pub identity: u128,
}

/// The facts that atoms match, besides the base graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// No others: `GROUND`.
    Base,
    /// `DATA` and what lower strata conclude. That is for a `NOT`, and for a rule with `SET`, `GROUP` or a new blank node.
    LowerStrata,
    /// Those, and what its own stratum concludes.
    OwnStratum,
}

/// One condition in a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Element {
    /// A triple pattern. Blank nodes and the inner steps of a path have become variables.
    Atom(Atom),
    /// The expression's effective boolean value is true.
    Filter(Expression),
    /// Binds a new variable, and drops the solution if the expression is an error.
    ///
    /// An IRI that is computed inside a larger expression gets a `Set` of its own, so that it is replaced by its
    /// canonical member. Such a one may be in any body, also that of a `NOT` or of a recursive rule.
    Set(usize, Expression),
    /// The elements have no solution that agrees with the variables bound so far.
    Not(Reads, Vec<Element>),
    /// Binds keys and aggregates.
    Group(Group),
}

/// A SPARQL expression, which sees terms only through its inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expression {
    /// It names no IRI, and gives the same result each time.
    pub formula: Formula,
    /// The formula's arguments: the variables and IRIs that the expression names, each once.
    pub inputs: Vec<Slot>,
    /// As it was written.
    pub text: String,
}

/// `GROUP BY keys { body } [ aggregates ]`. A group in which an aggregate is an error is dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// All that `body` shares with the rest of the rule. With keys no group is empty; with none there is always one.
    /// A key that is bound before may be missing from the atoms, and occur only in an expression or not at all.
    pub keys: Vec<usize>,
    /// Has no `Not` or `Group`. The members of a group are its distinct solutions.
    pub body: Vec<Element>,
    /// What is computed from them.
    pub aggregations: Vec<Aggregation>,
}

/// `result := function(argument)`: a value that is computed from the members of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregation {
    /// A new variable.
    pub result: usize,
    /// `COUNT`, `SUM`, `MIN` or `MAX`. A sum is exact, and then rounded once. Of several least or greatest values, the
    /// first by N-Triples text is taken.
    pub function: Aggregate,
    /// A variable of the members. `COUNT` counts its different terms, or the members themselves if there is none.
    pub argument: Option<usize>,
}

impl Element {
    /// The slots of its atoms and the inputs of its expressions, at any depth.
    pub fn slots(&self) -> Vec<&Slot> {
        match self {
            Self::Atom(atom) => atom.iter().collect(),
            Self::Filter(expression) | Self::Set(_, expression) => expression.inputs.iter().collect(),
            Self::Not(_, body) | Self::Group(Group { body, .. }) => {
                body.iter().flat_map(Self::slots).collect()
            }
        }
    }

    /// The variables that have a value after it, whether or not they had one before.
    pub fn binds(&self) -> Vec<usize> {
        match self {
            Self::Atom(atom) => atom.iter().flat_map(Slot::variables).copied().collect(),
            Self::Filter(_) | Self::Not(..) => Vec::new(),
            Self::Set(variable, _) => vec![*variable],
            Self::Group(group) => {
                group.keys.iter().copied().chain(group.aggregations.iter().map(|it| it.result)).collect()
            }
        }
    }
}

impl UpperRule {
    /// How one of its slots is written.
    pub fn show(&self, slot: &Slot) -> String {
        match slot {
            Slot::Constant(text) => text.clone(),
            _ => match &self.variables[slot.variables()[0]] {
                label if label.starts_with("_:") => label.clone(),
                name => format!("?{name}"),
            },
        }
    }

    /// The terms that it names, each once, but for the literals in expressions.
    pub fn constants(&self) -> BTreeSet<&str> {
        let slots = self.body.iter().flat_map(Element::slots).chain(self.head.iter().flatten());
        slots.filter_map(Slot::constant).collect()
    }

    /// The variables that a solution of the body binds, in ascending order.
    pub fn solution_variables(&self) -> Vec<usize> {
        let mut variables: Vec<_> = self.body.iter().flat_map(Element::binds).collect();
        variables.sort_unstable();
        variables.dedup();
        variables
    }

    /// Every atom of the body, those in a `NOT` or a `GROUP` too, and what it matches.
    pub fn atoms(&self) -> Vec<(&Atom, Reads)> {
        fn within(elements: &[Element], reads: Reads) -> Vec<(&Atom, Reads)> {
            let atoms = elements.iter().map(|element| match element {
                Element::Atom(atom) => vec![(atom, reads)],
                Element::Filter(_) | Element::Set(..) => Vec::new(),
                Element::Not(reads, body) => within(body, *reads),
                Element::Group(group) => within(&group.body, reads),
            });
            atoms.flatten().collect()
        }
        within(&self.body, self.reads)
    }

    /// The node that `variable`, one of [`Self::blank_nodes`], stands for in a solution. `solution` has the texts of
    /// the canonical members, in the order of [`Self::solution_variables`]. Of a clique without an IRI it has the least member.
    pub fn blank_node(
        &self,
        variable: usize,
        solution: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> String {
        let mut hash = Sha256::new();
        self.describe_node(variable, solution, |bytes| hash.update(bytes));
        let hash = u128::from_be_bytes(*hash.finalize().first_chunk().expect("SHA-256 gives 32 bytes"));
        format!("{MADE_NODE_PREFIX}{hash:032x}")
    }

    /// The same in a closure that release 0.2 made, where two solutions could be made to share a node.
    pub fn blank_node_of_0_2(
        &self,
        variable: usize,
        solution: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> String {
        let mut hash = Xxh3::new();
        self.describe_node(variable, solution, |bytes| hash.update(bytes));
        format!("{MADE_NODE_PREFIX}{:032x}", hash.digest128())
    }

    fn describe_node(
        &self,
        variable: usize,
        solution: impl IntoIterator<Item = impl AsRef<[u8]>>,
        mut take: impl FnMut(&[u8]),
    ) {
        take(&self.identity.to_le_bytes());
        take(&(variable as u64).to_le_bytes());
        for term in solution {
            take(term.as_ref());
            take(b"\n");
        }
    }
}
