//! The [upper layer](tessera_rules::UpperLayer) as the planner sees it: a list of *components*, each of which reads only
//! itself and those before it.
//!
//! A rule is [lowered](lowering) to *clauses*. A clause is a join of stored atoms, followed by operators that need only
//! the registers. Three things are stored as internal relations: the matches of a `NOT`, the result of each group, and
//! any computed value that is joined on. So a change to any of them is a change of stored triples, from which a join can
//! start.

mod change;
mod joins;
mod lowering;
mod scope;

use std::collections::BTreeSet;

use tessera_expression::Aggregate;
use tessera_rules::RuleSet;
use tessera_store::Id;

pub(crate) use self::joins::{PairTests, Start};
use self::{
    change::{Numbering, Part},
    lowering::Lowering,
    scope::Scope,
};
use super::{
    Constants, Operator,
    template::{Atom, Comparison, Condition, Register},
};

pub(crate) struct UpperProgram {
    pub components: Vec<Component>,
    /// Whether equality has made an atom match what a later stratum concludes, which it must not read. A stored triple does
    /// not say which stratum concluded it. So the layer then has to start from nothing each time.
    pub reads_ahead: bool,
    parts: Vec<Part>,
}

pub(crate) enum Component {
    /// They are applied until nothing more follows.
    Clauses {
        clauses: Vec<Clause>,
        /// The clauses of earlier components that may conclude the same facts, and so may bring back what these retire.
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
    pub states: Id,
    /// If there are no grouping variables: the key of the only group, which exists even without members.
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
    /// The position of the [`Part`] that it comes from.
    part: usize,
    /// Whether a change of rules has brought it, so that it has yet to meet all triples.
    pub is_fresh: bool,
}

#[derive(Clone, Default)]
struct Body {
    /// Each matches the triples of any of its alternatives: a fact may be stored in either layer.
    atoms: Vec<Vec<Atom>>,
    /// The atoms that give the columns of the tuples in `atoms`. They never change, so they trigger nothing.
    columns: Vec<Atom>,
    conditions: Vec<Condition>,
    /// Comparisons that the tail's tests imply. The planner may search an index by them.
    ranges: Vec<Comparison>,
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
    /// Before the stratum for the values that were asked about in earlier executions, and within it for new ones.
    OnDemand,
}

/// An atom for a fact of any arity. If its subject is a tuple, the `columns` say what that stands for.
#[derive(Clone)]
struct Relation {
    atom: Atom,
    columns: Vec<Atom>,
}

impl Clause {
    /// Whether it can match what its own component concludes.
    pub fn reads_own_component(&self) -> bool {
        self.body.timing == Timing::InStratum
    }
}

impl Groups {
    /// How many terms make up a member.
    pub fn width(&self) -> usize {
        let last = self.clauses[0].body.tail.last().expect("it reduces");
        super::compile::reads_and_writes(&last[0]).0.len()
    }
}

impl UpperProgram {
    /// The result is the same in every execution, down to the numbers of its relations, for as long as the `constants` keep
    /// their representatives, and it stays the same whether a rule [reads a named node](Self::may_read_named_nodes).
    /// Its `relations` are as in the [`UpperProgress`](crate::execution::UpperProgress), and the positions of its rules count from the `first_position`.
    pub fn new(
        rules: &RuleSet,
        constants: &Constants,
        reads_named_nodes: bool,
        relations: &[u32],
        first_position: usize,
    ) -> Self {
        let reads_ahead = reads_named_nodes
            || (!constants.upper_aliases(&rules.upper).is_empty()
                && reads_too_early(rules, constants, false));
        Lowering::of(rules, constants, reads_ahead, Numbering(relations.into()), first_position)
    }

    /// Whether a rule would read ahead if the data equated a node that a rule makes with another term.
    pub fn may_read_named_nodes(rules: &RuleSet, constants: &Constants) -> bool {
        rules.upper.rules().any(|(_, rule)| !rule.blank_nodes.is_empty())
            && reads_too_early(rules, constants, true)
    }
}

fn reads_too_early(rules: &RuleSet, constants: &Constants, names_nodes: bool) -> bool {
    rules
        .upper
        .read_too_early(|text| constants.representative(text).bits().to_string(), names_nodes)
        .is_some()
}
