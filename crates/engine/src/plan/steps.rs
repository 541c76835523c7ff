//! A plan: one way to find a rule's matches, in the form in which `join` carries it out.
//!
//! A plan starts from a *trigger*, one atom that is read in order. Each step then narrows or extends the match so far,
//! which is held in registers. If a step needs triples from another partition, the match is shipped there as a *row*.

use std::rc::Rc;

use tessera_rules::Operator;
use tessera_store::{Flags, Id, Order};

use super::{
    form::{Atom, Comparison, Condition, Predicate, Register},
    table::Index,
};
use crate::{broadcast::Selection, store::Age};

/// One end of the head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Subject,
    Object,
}

/// A data atom, as one order sees it.
#[derive(Clone, Debug)]
pub(crate) struct Probe {
    pub order: Order,
    pub age: Age,
    pub kind: Predicate,
    /// Predicate, key and value.
    pub registers: [Register; 3],
    /// Which of them are known beforehand.
    pub given: [bool; 3],
    /// Which of them an entry must agree with: those given, and the repeats of a variable.
    pub checked: [bool; 3],
    /// The flags that an entry needs.
    pub flags: Flags,
    /// The register with the birth that an entry must be older than, unless it is asserted. The trigger puts its own there.
    pub born_before: Option<Register>,
    /// The values that the rule's table allows.
    pub allowed: Option<Rc<Index>>,
    /// Whether nothing uses the value, so that one entry does for each predicate and key.
    pub ignores_value: bool,
    /// Whether its values go only to the plan's [factor](Plan::factor), so that they are taken as one set.
    pub is_factor: bool,
    /// The same for the plan's [set variable](Plan::set).
    pub is_set: bool,
    /// Whether rows are shipped even if the triples are at hand, so that duplicates meet.
    pub gathers: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Trigger {
    pub probe: Probe,
    /// The predicates and the keys to read, if not all. Sorted.
    pub predicates: Option<Rc<[Id]>>,
    pub keys: Option<Vec<Id>>,
    pub grouping: Grouping,
    /// As for a [step](Step::enough), for the entries of one key.
    pub enough: usize,
}

/// How many of a trigger's entries the steps are carried out for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Grouping {
    Each,
    /// The first of each key, since nothing uses the values.
    OncePerKey,
    /// The same, leaving out the keys that had a triple before the delta.
    OncePerNewKey,
    /// The first of each predicate.
    Once,
    /// The first of each key, which stands for all. Their values are those of the plan's set variable.
    SetPerKey,
}

/// What the rows of an index that is built for one join are found by.
#[derive(Clone, Debug)]
pub(crate) struct IndexKey {
    pub equal: Vec<Register>,
    /// By the first, an indexed range must start no later than a given one ends. By the second, it must end no sooner than
    /// a given one starts.
    pub bounds: [Option<Bound>; 2],
    /// Whether every worker holds all rows. Otherwise they are spread by the terms that must be `equal`.
    pub is_replicated: bool,
}

/// A comparison between a variable in an index and one that is given, by their [ranges](Operator::range).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bound {
    pub operator: Operator,
    /// The side of the operator that `indexed` is on.
    pub side: usize,
    pub indexed: Register,
    pub given: Register,
}

#[derive(Clone, Debug)]
pub(crate) enum Action {
    /// Checks registers against the rule's table, and takes others from it.
    Table(Rc<Index>),
    Test(Condition),
    Lookup(Probe),
    /// If all these atoms' matches are at hand, goes on with each value that they have in common, at the step `after`.
    /// Otherwise the next steps do the same by shipping rows.
    Intersect {
        probes: Vec<Probe>,
        after: usize,
    },
    /// Notes in `fewest` the number of matches and the `branch`, unless an earlier branch has fewer.
    Count {
        probe: Probe,
        branch: usize,
        fewest: Register,
    },
    /// Goes on with the step for the branch that `fewest` names.
    Branch {
        fewest: Register,
        steps: Vec<usize>,
    },
    /// Ends the plan of an [index builder](Plan::index_builder), by adding the key and the `outputs` to the index.
    AddToIndex {
        key: IndexKey,
        outputs: Vec<Register>,
    },
    /// Goes on with each row of that index that the key admits. Comparisons that follow decide on its bounds.
    SearchIndex {
        key: IndexKey,
        outputs: Vec<Register>,
    },
    /// Makes the test of the `rule`. Unless the texts are at hand, it goes to the owner of the last variable.
    Compare {
        comparison: Comparison,
        rule: Register,
    },
    /// Goes to the owner of the tuple with these columns, who numbers it and asserts them.
    MakeTuple {
        columns: Vec<Atom>,
        rule: Register,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub action: Action,
    /// A later step. After the last one comes the head.
    pub next: usize,
    /// Whether it depends only on the trigger's predicate and key, so that if it finds nothing, it will find nothing for
    /// the rest of that key.
    pub is_per_key: bool,
    /// Once one of its matches has got as far as this position, it need not try the others: from there on nothing uses
    /// what has been bound since, so they could only repeat that. The head's position follows the last step's.
    pub enough: usize,
    /// The registers that a row shipped to this step holds, in the order in which rows are sorted.
    pub row: Vec<Register>,
    /// Those of them whose texts are at hand where the row arrives. They hold literals.
    pub texts: Vec<Register>,
    /// Whether the plan's set variable, which earlier steps have read, becomes a set of its one value here.
    pub collects: bool,
    /// Whether the last of the row is the plan's set variable.
    pub has_set: bool,
    /// Whether, of the rows that differ only in the last, one does for all.
    pub needs_one_row: bool,
    /// Whether the rows may well have duplicates.
    pub may_repeat: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    /// The registers to start with.
    pub registers: Vec<Id>,
    /// Absent if the body is empty.
    pub trigger: Option<Trigger>,
    pub steps: Vec<Step>,
    /// The plan that fills the index which one of the steps searches.
    pub index_builder: Option<Box<Plan>>,
    pub head: Vec<Atom>,
    pub head_flags: Flags,
    /// The side of the head that takes the values of the last look-up as a set, if one does.
    pub factor: Option<Side>,
    /// The set variable: one that only this side of the head uses, so that the steps can treat all its values at once.
    pub set: Option<(Register, Side)>,
    /// In how many slices of that variable's values the rows are expected to fit the memory.
    pub slices: f64,
    /// A look-up by the trigger's key, under a fixed predicate. The trigger can leap over the keys that it lacks.
    pub leapfrog_step: Option<usize>,
    /// The rules that it serves, and the register that says which one has matched.
    pub rules: Rc<[usize]>,
    pub rule: Register,
    /// Whether it [doubles paths](crate::join::Doubling).
    pub doubles: bool,
    /// The broadcast tables that would save it messages.
    pub wanted: Vec<Selection>,
}

impl Plan {
    /// The same plan, but each look-up before the last goes on only with its first match. `None` if that makes no difference,
    /// or if it is an intersection that finds the matches, most of whose proposals fail.
    pub fn with_first_matches(&self) -> Option<Self> {
        let mut plan = self.clone();
        let intersects = plan.steps.iter().any(|step| matches!(step.action, Action::Branch { .. }));
        let lookups = plan.steps.iter_mut().filter(|step| matches!(step.action, Action::Lookup(_)));
        let changed = lookups.rev().skip(1).map(|step| step.enough = step.next).count();
        (changed > 0 && !intersects).then_some(plan)
    }
}
