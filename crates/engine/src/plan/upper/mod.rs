//! The [upper layer](tessera_rules::UpperLayer) as the planner sees it: a list of *components*, each of which reads only
//! itself and those before it.
//!
//! A rule is [lowered](lowering) to *clauses*. A clause is a join of stored atoms, followed by operators that need only the
//! registers. What a `NOT` matches, what a group comes to, and a computed value that is joined on are each kept in an internal
//! relation. So a change to any of them is a change of stored triples, from which a join can start.

mod joins;
mod lowering;
mod scope;

use std::collections::BTreeSet;

use tessera_expression::Aggregate;
use tessera_rules::{Element, Reads, RuleSet, Slot, UpperLayer, can_match};
use tessera_store::Id;

pub(crate) use self::joins::Start;
use self::{lowering::Lowering, scope::Scope};
use super::{
    Constants, Operator,
    template::{Atom, Condition, Register},
};

pub(crate) struct UpperProgram {
    pub components: Vec<Component>,
    /// Whether an atom can match what is concluded too late for it to read. A triple does not say which stratum concluded it,
    /// so the strata are then right only if they start from nothing.
    pub reads_ahead: bool,
    /// The constants whose being equal is the cause of that.
    pub equated: BTreeSet<[String; 2]>,
}

pub(crate) enum Component {
    /// They are applied until nothing more follows.
    Clauses {
        clauses: Vec<Clause>,
        /// Those of earlier components that may conclude the same facts.
        rivals: Vec<Clause>,
    },
    Groups(Box<Groups>),
}

/// One aggregate of each group.
pub(crate) struct Groups {
    /// Each ends in [`Operator::Reduce`], with the group's key and then the value.
    pub clauses: Vec<Clause>,
    key: Relation,
    pub function: Aggregate,
    /// The relations from a key to the aggregate, and to what a large group needs to keep that up to date.
    pub results: Id,
    pub tallies: Id,
    /// The key of the one group that there is even with no members, if there is such a one.
    pub only_key: Option<Id>,
    /// Whether the groups are cliques, and the results their canonical members.
    pub are_cliques: bool,
}

#[derive(Clone)]
pub(crate) struct Clause {
    scope: Scope,
    body: Body,
    head: Option<Relation>,
    /// Whether it may be triggered by its own component's conclusions.
    pub repeats: bool,
    /// Whether it takes back its conclusions when they no longer follow.
    pub retracts: bool,
}

#[derive(Clone, Default)]
struct Body {
    /// Each matches the triples of any of its alternatives: a fact may be stored in either layer.
    atoms: Vec<Vec<Atom>>,
    /// Those of the tuples in `atoms`. They never change, so they trigger nothing.
    columns: Vec<Atom>,
    conditions: Vec<Condition>,
    /// As in a [template](super::template::Template::tail).
    tail: Vec<Vec<Operator>>,
    /// The rule's variables that have values.
    bound: BTreeSet<Register>,
    timing: Timing,
}

/// When the relations that are defined by a body can be worked out.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Timing {
    #[default]
    BeforeStratum,
    InStratum,
    /// Before it for the values that it has ever asked about, and in it for new ones.
    OnDemand,
}

/// An atom for a fact of any arity. If its subject is a tuple, the `columns` say what that stands for.
#[derive(Clone)]
struct Relation {
    atom: Atom,
    columns: Vec<Atom>,
}

/// An atom as it is written, and with the representatives of its constants.
struct Pattern<'a> {
    slots: [Slot; 3],
    blank_nodes: &'a [usize],
    ids: [Option<Id>; 3],
    /// `DATA` has none.
    stratum: Option<usize>,
}

impl Pattern<'_> {
    /// Whether it can match what `head` concludes. Stratifying has asked the same of them as they are written.
    fn can_match(&self, head: &Self) -> bool {
        let represented = |it: &Self| {
            [0, 1, 2].map(|place| {
                it.ids[place]
                    .map_or_else(|| it.slots[place].clone(), |id| Slot::Constant(id.bits().to_string()))
            })
        };
        may_match(self.ids, head.ids) && can_match(&represented(self), &represented(head), head.blank_nodes)
    }
}

/// Whether the constants of two atoms agree.
fn may_match(one: [Option<Id>; 3], other: [Option<Id>; 3]) -> bool {
    one.into_iter().zip(other).all(|(one, other)| one.zip(other).is_none_or(|(one, other)| one == other))
}

impl Groups {
    /// How many terms make up a member.
    pub fn width(&self) -> usize {
        let last = self.clauses[0].body.tail.last().expect("it reduces");
        super::compile::reads_and_writes(&last[0]).0.len()
    }
}

impl UpperProgram {
    /// It is the same, down to the numbers of its relations, for as long as the `constants` keep their representatives.
    pub fn new(rules: &RuleSet, constants: &Constants) -> Self {
        let pattern = |slots: &[Slot; 3], stratum| Pattern {
            ids: slots.each_ref().map(|slot| Some(constants.representative(text_of(slot)?))),
            slots: slots.clone(),
            blank_nodes: &[],
            stratum,
        };
        let data = rules.upper.data.iter().map(|triple| pattern(&triple.clone().map(Slot::Constant), None));
        let mut heads = Vec::from_iter(data);
        for (stratum, rule) in rules.upper.rules() {
            heads.extend(
                rule.head
                    .iter()
                    .map(|atom| Pattern { blank_nodes: &rule.blank_nodes, ..pattern(atom, Some(stratum)) }),
            );
        }

        let (mut reads_ahead, mut equated) = (false, BTreeSet::new());
        for (stratum, rule) in rules.upper.rules() {
            for (atom, reads) in rule.atoms().into_iter().filter(|&(_, reads)| reads != Reads::Base) {
                let (atom, first) = (pattern(atom, None), stratum + usize::from(reads == Reads::OwnStratum));
                for head in heads.iter().filter(|it| it.stratum >= Some(first) && atom.can_match(it)) {
                    reads_ahead = true;
                    let pairs =
                        atom.slots.iter().zip(&head.slots).filter(|(read, concluded)| read != concluded);
                    equated.extend(
                        pairs.filter_map(|(a, b)| Some([text_of(a)?.to_owned(), text_of(b)?.to_owned()])),
                    );
                }
            }
        }
        Self { components: Lowering::of(rules, constants, &heads, reads_ahead), reads_ahead, equated }
    }
}

fn text_of(slot: &Slot) -> Option<&str> {
    if let Slot::Constant(text) = slot { Some(text) } else { None }
}

/// The slots that `elements` mention, in order.
fn slots(elements: &[Element]) -> Vec<&Slot> {
    let each = elements.iter().map(|element| match element {
        Element::Atom(atom) => Vec::from_iter(atom),
        Element::Filter(expression) | Element::Set(_, expression) => Vec::from_iter(&expression.inputs),
        Element::Not(_, body) => slots(body),
        Element::Group(group) => slots(&group.body),
    });
    each.flatten().collect()
}

/// The terms that the upper layer names.
pub(super) fn constants(upper: &UpperLayer) -> impl Iterator<Item = &str> {
    let of_rules =
        upper.rules().flat_map(|(_, rule)| slots(&rule.body).into_iter().chain(rule.head.iter().flatten()));
    upper.data.iter().flatten().map(String::as_str).chain(of_rules.filter_map(text_of))
}
