//! Asks a partition to join triple patterns.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Layout, Order};

use super::binding::Bindings;
use super::counts::CliqueRanges;
use super::pattern::route;
use super::quads::GraphFilter;
use crate::request::stride::Stride;
use crate::{Pattern, View};

/// For [`Search::keys`].
pub(crate) const ALL_KEYS: [Range<Id>; 2] = [Id::MIN..Id::MAX, Id::MIN..Id::MAX];
/// The most matches of a pattern, or texts for one fetch, that are sent unasked.
pub(crate) const UNASKED_MAX: usize = 64;
/// Longer terms are neither sent unasked nor cached.
pub(crate) const TERM_BYTES_MAX: usize = 256;

/// One position of a triple pattern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Slot {
    Constant(Id),
    Variable(usize),
}

/// A triple that an owner has found.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub triple: [Id; 3],
    /// Where it was found, if that matters.
    pub graph: Id,
    /// For how many it stands, which differ only in values that are counted.
    pub times: u64,
}

impl From<[Id; 3]> for Found {
    #[inline]
    fn from(triple: [Id; 3]) -> Self {
        Self { triple, graph: Id::MIN, times: 1 }
    }
}

/// Where a look-up goes on: at an entry, and at one of the graphs of its triple.
pub(crate) type Position = (Entry, Id);

/// A triple pattern, and where it is matched.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Atom {
    pub slots: [Slot; 3],
    pub scope: Scope,
}

/// Quads are filed by subject alone. So a pattern that goes by its object, or has no predicate, is best matched first in the view
/// and then once more in the graphs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Scope {
    View,
    /// The merge of [`Search::graphs`].
    Graphs,
    /// Each of those that has a name, which this variable takes.
    EachGraph(usize),
}

impl Atom {
    pub fn has(&self, variable: usize) -> bool {
        self.slots.contains(&Slot::Variable(variable)) || self.scope == Scope::EachGraph(variable)
    }

    /// The pattern in which each variable has its `value`, if it has one.
    #[inline]
    pub fn with(&self, value: impl Fn(usize) -> Option<Id>) -> Pattern {
        let id = |position: usize| match self.slots[position] {
            Slot::Constant(id) => Some(id),
            Slot::Variable(variable) => value(variable),
        };
        [id(0), id(1), id(2)]
    }

    /// As [`route`], for a `pattern` that a binding has made of this atom.
    #[inline]
    pub fn route(&self, layout: &Layout, pattern: Pattern) -> (Option<usize>, Order) {
        let end = match pattern {
            _ if self.scope == Scope::View => return route(layout, pattern),
            [Some(subject), _, object] if layout.input_hubs.contains(&subject) => object,
            [subject, ..] => subject,
        };
        (end.map(Id::partition), Order::BySubject)
    }
}

/// Triple patterns to be joined in the order given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub view: View,
    /// The predicate under which the records of cliques show, if they do.
    pub aliases_as: Option<Id>,
    pub graphs: GraphFilter,
    /// The number of variables.
    pub width: usize,
    pub patterns: Vec<Atom>,
    /// For each [`Order`], the keys that are worth reading for the first pattern. Matches with others may still be found.
    pub keys: [Range<Id>; 2],
    /// What comes after the patterns. Owners do as many of these as they can by themselves, and leave the rest to the caller.
    pub clauses: Vec<Clause>,
    /// Variables of which only the number of values matters. An owner that knows how many terms a value
    /// stands for unbinds it, and adds up the matches that have become equal.
    pub aggregated: Vec<usize>,
    /// Whether that number matters. If not, owners unbind every aggregated variable.
    pub counted: bool,
    /// What is known of which values stand for several terms.
    pub cliques: CliqueRanges,
    /// If it is known that only so many values are of interest: those with the most matches.
    pub largest: Option<usize>,
    /// How many matches of the last pattern are enough for one binding, in each partition.
    pub matches_max: Option<usize>,
    /// Variables whose terms the reader will ask about, which their owners may [send unasked](crate::closure::cache).
    pub named: Vec<usize>,
    /// If only those matches of the first pattern are wanted that lie in some partitions.
    pub partition: Option<Stride>,
    /// How the first pattern is read if neither of its ends is bound.
    pub scan_order: Order,
}

/// Patterns that apply to a match, of which any one branch is enough.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Clause {
    pub kind: ClauseKind,
    pub branches: Vec<Vec<Atom>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClauseKind {
    Join,
    Optional,
    With,
    Without,
    /// Two variables must differ. It has no branches.
    Unequal([usize; 2]),
}

impl Search {
    pub fn matches_max_at(&self, depth: usize) -> Option<usize> {
        self.matches_max.filter(|_| depth + 1 == self.patterns.len())
    }

    /// In which order to look for `pattern`, which is that of `depth` with a binding applied.
    pub fn order_at(&self, layout: &Layout, depth: usize, pattern: Pattern) -> Order {
        if matches!((depth, pattern), (0, [None, _, None])) {
            self.scan_order
        } else {
            self.patterns[depth].route(layout, pattern).1
        }
    }
}

/// Asks one partition to extend bindings by the patterns from `depth` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub(crate) search: Arc<Search>,
    pub(crate) depth: usize,
    pub(crate) bindings: Arc<Bindings>,
    /// Where the first binding's look-up resumes.
    pub(crate) from: Position,
    pub(crate) found_max: usize,
    pub(crate) texts_max: usize,
    /// Whether the reader wants only the number of the page's solutions. The page ends at the same place.
    pub(crate) is_skipped: bool,
}

/// What one partition found, and how far it got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub(crate) found: Bindings,
    /// The offset of the first binding that is not finished.
    pub(crate) done: usize,
    /// Where the next one resumes.
    pub(crate) from: Position,
    /// How many entries were read and look-ups made.
    pub(crate) work: usize,
    /// Of the named variables' values that the partition owns.
    pub(crate) texts: Texts,
}

/// Patterns that an owner is to match as soon as it has the ids of some terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prefetch {
    pub(crate) view: View,
    /// The predicate under which the records of cliques show, if they do.
    pub(crate) aliases_as: Option<Id>,
    /// The position of a term, the order of which it is the key, and the predicate.
    pub(crate) patterns: Vec<(usize, Order, Option<Id>)>,
}

/// A pattern that has one end, with all its matches if they are few.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefetched {
    pub(crate) pattern: Pattern,
    pub(crate) triples: Option<Vec<[Id; 3]>>,
}

/// Some texts, each with its id, and with its representative if the view may name it by a clique.
pub type Texts = (Terms, Vec<(Id, Option<Id>)>);
