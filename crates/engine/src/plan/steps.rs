//! The plan language: one way to find a rule's matches, as `join` carries it out.
//!
//! A plan is a scan, a straight list of steps, and a head. The scan reads one atom, the *trigger*, in order. The operator of
//! each step then narrows or extends the match so far, which is held in registers. If it needs something from another
//! partition, the match is shipped there as a *row*. A variable that only one end of the head uses may hold a whole set of
//! values, which the steps treat as one.
//!
//! | kind | operators |
//! |---|---|
//! | look up | [`Lookup`](Operator::Lookup), [`Table`](Operator::Table), [`SearchIndex`](Operator::SearchIndex), [`Seek`](Operator::Seek) |
//! | intersect | [`Intersect`](Operator::Intersect) |
//! | filter | [`Filter`](Operator::Filter), [`Compare`](Operator::Compare) |
//! | anti-join | [`Absent`](Operator::Absent), [`AbsentIfLoop`](Operator::AbsentIfLoop) |
//! | map | [`Collect`](Operator::Collect), [`MakeTuple`](Operator::MakeTuple), [`Replace`](Operator::Replace), [`Evaluate`](Operator::Evaluate) |
//! | reduce | [`Bundle`](Operator::Bundle), [`Gather`](Operator::Gather), [`AddToIndex`](Operator::AddToIndex), [`Reduce`](Operator::Reduce) |

use std::rc::Rc;

use tessera_expression::Formula;
use tessera_rules::{Deciding, UpperRule};
use tessera_store::{Flags, Id, Order};

use super::{
    table::Index,
    template::{Atom, Comparison, Condition, Predicate, RangeIndex, Register},
};
use crate::state::{Age, Selection};

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    /// The registers to start with.
    pub registers: Vec<Id>,
    /// Absent if the body is empty.
    pub trigger: Option<Trigger>,
    pub steps: Vec<Step>,
    pub head: Head,
    pub head_flags: Flags,
    /// The plan that fills the index which one of the steps searches.
    pub index_builder: Option<Box<Plan>>,
    /// The end of the head whose set goes along with the rows, if one does.
    pub carried_set: Option<Side>,
    /// Into how many buckets its values must be split for the rows to fit the memory, by the estimates.
    pub buckets: f64,
    /// The rules that it serves, and the register that says which one has matched.
    pub rules: Rc<[usize]>,
    pub rule: Register,
    /// The broadcast tables that would save it messages.
    pub wanted: Vec<Selection>,
}

#[derive(Clone, Debug)]
pub(crate) struct Trigger {
    pub probe: Probe,
    /// The predicates and the keys to read, if not all. Sorted.
    pub predicates: Option<Rc<[Id]>>,
    pub keys: Option<Vec<Id>>,
    pub grouping: Grouping,
    /// Once a match has reached this step, the trigger skips the other entries of its key. See [`Step::enough`].
    pub enough: usize,
    /// The register for the birth of its triple, if the steps take only [older](Take::Older) ones.
    pub birth: Option<Register>,
    /// Whether they take the others too. A match then has its birth set to [`Id::MIN`], and its conclusion lacks [`OLDER`].
    pub takes_younger: bool,
}

/// Marks a conclusion that follows from triples which are all asserted, or older than the trigger's.
pub(crate) const OLDER: Flags = Flags::AMENDS;
/// Marks a given triple for which a look-up has [tried few](Probe::tries_few) of its matches. It is no conclusion.
pub(crate) const CUT_SHORT: Flags = Flags::ASSERTED;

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
    /// The first of each key, with the values of all as the set for one end of the head.
    SetPerKey(Side),
}

#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub operator: Operator,
    /// What is shipped to it.
    pub row: RowLayout,
    /// Whether it depends only on the trigger's predicate and key, so that if it finds nothing, it will find nothing for
    /// the rest of that key.
    pub is_per_key: bool,
    /// The first later step that uses nothing which this one binds, directly or through the steps between. Once one match
    /// has reached it, the others are skipped, since they could only repeat it. The head counts as the step after the last.
    pub enough: usize,
}

#[derive(Clone, Debug)]
pub(crate) enum Operator {
    /// Checks registers against the rule's table, and takes others from it.
    Table(Rc<Index>),
    Filter(Condition),
    /// Makes the test of the `rule`. Unless the texts are at hand, it goes to the owner of one.
    Compare {
        comparison: Comparison,
        rule: Register,
    },
    /// Goes on with the matches of an atom.
    Lookup(Probe, Take),
    /// Goes on with each value that several atoms have in common.
    Intersect(Intersection),
    /// Goes to the owner of the key that the next step looks up, even if its triples are at hand, so that duplicate rows meet.
    Gather(Probe),
    /// Makes a variable's value a set, so that it can be united with others where rows meet.
    Collect(Register, Side),
    /// Holds back the matches of some triggers. Those that differ only in this variable then go on as one, with the carried set.
    Bundle(Register),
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
    Seek(Probe, Seek),
    /// Goes to the owner of the tuple with these columns, who numbers it and asserts them.
    MakeTuple {
        columns: Vec<Atom>,
        rule: Register,
    },
    /// Goes on unless the triple is stored.
    Absent(Atom),
    /// Goes on unless the triple links a term to itself, and is stored.
    AbsentIfLoop(Atom),
    /// Gives the atom's object the one value that is stored for its subject, or else the subject itself.
    Replace(Atom),
    Evaluate(Evaluation),
    /// Ends a plan by taking the match as a member of a group.
    Reduce(Reduction),
}

/// Goes to every partition, and on with each term that a stored index there lists within some bounds. That term is the key of
/// the look-up which follows. Comparisons then decide on the bounds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seek {
    /// As in an [`IndexKey`].
    pub bounds: [Bound; 2],
    /// The index that lists subjects, and the register of its group. Without one, the terms are the partition's literals.
    pub index: Option<RangeIndex>,
    pub group: Option<Register>,
}

#[derive(Clone, Debug)]
pub(crate) struct Reduction {
    /// The group's key, the value to aggregate, and the other terms that tell members apart.
    pub terms: Vec<Register>,
    /// Whether another plan may find the same member.
    pub may_repeat: bool,
}

/// A function of some terms' texts.
#[derive(Clone, Debug)]
pub(crate) struct Evaluation {
    pub function: Computation,
    pub inputs: Vec<Register>,
    /// Gets the result, which its owner numbers. Without one, the result must be true.
    pub output: Option<Register>,
}

#[derive(Clone, Debug)]
pub(crate) enum Computation {
    Formula(Formula),
    /// The node that a variable in a rule's head stands for.
    BlankNode(Rc<UpperRule>, usize),
}

impl Computation {
    /// Whether it reads the text of a resource, so that it matters which member of a clique it is given.
    pub fn spells_resources(&self) -> bool {
        !matches!(self, Self::Formula(formula) if !formula.spells_resources())
    }

    pub fn may_give_resources(&self) -> bool {
        !matches!(self, Self::Formula(formula) if !formula.may_give_resources())
    }
}

/// Which matches of a look-up the plan goes on with.
#[derive(Clone, Debug)]
pub(crate) enum Take {
    Each,
    /// Each, but if they are many, the row first makes a second visit.
    Thinned(Rc<Thinning>),
    /// Each that is asserted, or was born before the birth in the register.
    Older(Register),
    /// Each that the `table` pairs with a member of the [bundle](Operator::Bundle), which then has that `member` as its one value.
    /// If there is a `birth`, the match must be [older](Take::Older) too.
    Paired {
        table: Rc<Index>,
        member: Register,
        birth: Option<Register>,
    },
    /// All at once, as the set for one end of the head.
    AsSet(Side),
    /// As a set, of all paths while there is credit for [doubling](crate::operators::Doubling), and after that of only
    /// the direct triples.
    DoubledPaths(Side),
}

/// What becomes of the rows that find a long list, and of that list.
#[derive(Debug)]
pub(crate) struct Thinning {
    pub row: RowLayout,
    /// Which of its values are needed, if not all.
    pub list: Option<Needed>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Needed {
    /// The values are only compared.
    Extremes(Deciding),
    /// They are keys by which their subject meets a term that has them under this `predicate`, and the two are linked under `link`. Once the
    /// subject is linked to itself, only the keys that another term has can add anything.
    SharedKeys { predicate: Id, link: Id },
}

/// Atoms that each have one end bound, and the same open variable at the other. Unless their matches are all at hand, a row
/// visits each atom to count them. The one with the fewest then proposes values, and the others check those.
#[derive(Clone, Debug)]
pub(crate) struct Intersection {
    pub atoms: usize,
    /// In groups of one for each atom: first the counts, and then for each atom its proposal and the checks that follow.
    pub visits: Vec<Visit>,
    /// The register that holds the lowest count so far, and whose it is.
    pub fewest: Register,
    pub take: Take,
}

#[derive(Clone, Debug)]
pub(crate) struct Visit {
    pub probe: Probe,
    pub row: RowLayout,
}

#[derive(Clone, Debug)]
pub(crate) enum Head {
    Triples(Vec<Atom>),
    /// One atom, with a set at the `shared` end that many matches in a row have in common. The other end may be a set too.
    Product {
        atom: Atom,
        shared: Side,
        other_is_set: bool,
    },
}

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
    /// Which of them an entry must agree with: those that are given, and those that repeat a variable of the same atom.
    pub checked: [bool; 3],
    /// The flags that an entry needs.
    pub flags: Flags,
    /// If nothing uses the value: one entry with these flags is enough for each predicate and key.
    pub one_is_enough: Option<Flags>,
    /// Whether it goes on only with its [first matches](Plan::with_first_matches).
    pub tries_few: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RowLayout {
    /// In the order in which rows are sorted.
    pub registers: Vec<Register>,
    /// What becomes of rows that differ only in the last of them.
    pub merge: Merge,
    /// The registers whose texts are at hand where the row arrives.
    pub texts: Vec<Register>,
    /// Those among them whose values are only compared once. Of rows that differ in nothing else, a few are enough.
    pub extremes: Vec<(Register, Deciding)>,
    /// Whether the rows may well have duplicates.
    pub may_repeat: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Merge {
    #[default]
    KeepAll,
    /// It is the [carried set](Plan::carried_set), and they become one row.
    Unite,
    /// Only the least is kept, or those with the [extremes](RowLayout::extremes). That goes for rows that differ only in so many of the last registers.
    KeepLeast(usize),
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
    /// A search ends when it has found so many rows.
    pub found_max: usize,
    /// The variable of a term that may have many rows, and the step that is [enough](Step::enough) for all the rows of one such term.
    pub paired: Option<(Register, usize)>,
}

/// A comparison between a variable in an index and one that is given, by their [ranges](tessera_rules::BuiltIn::range).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bound {
    pub operator: tessera_rules::BuiltIn,
    /// The side of the operator that `indexed` is on.
    pub side: usize,
    pub indexed: Register,
    pub given: Register,
    /// Whether the rule makes this very test, and not one that only has the same ranges.
    pub is_exact: bool,
}

impl Operator {
    /// The atoms whose triples it reads.
    pub fn probes(&self) -> Vec<&Probe> {
        match self {
            Self::Lookup(probe, _) => vec![probe],
            Self::Intersect(it) => it.visits[..it.atoms].iter().map(|visit| &visit.probe).collect(),
            _ => Vec::new(),
        }
    }
}

impl Step {
    pub(super) fn new(operator: Operator) -> Self {
        Self { operator, row: RowLayout::default(), is_per_key: false, enough: usize::MAX }
    }

    /// What is shipped for one `visit`. Most steps have only the first.
    #[inline]
    pub fn row_for(&self, visit: usize) -> &RowLayout {
        match &self.operator {
            Operator::Intersect(it) => &it.visits[visit].row,
            Operator::Lookup(_, Take::Thinned(it)) if visit > 0 => &it.row,
            _ => &self.row,
        }
    }
}
