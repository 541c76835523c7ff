//! Asks a partition to join triple patterns.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Layout, Order};

use super::pattern::route;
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
    /// A position in [`Binding::ids`].
    Variable(usize),
}

/// Triple patterns to be joined in the order given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub view: View,
    /// The predicate under which the records of cliques show, if they do.
    pub aliases_as: Option<Id>,
    pub patterns: Vec<[Slot; 3]>,
    /// For each [`Order`], the keys that are worth reading for the first pattern. Matches with others may still be found.
    pub keys: [Range<Id>; 2],
    /// What comes after the patterns. Owners do as many of these as they can by themselves, and leave the rest to the caller.
    pub clauses: Vec<Clause>,
    /// Variables of which only the number of values matters. An owner that knows how many terms a value
    /// stands for unbinds it, and adds up the matches that have become equal.
    pub aggregated: Vec<usize>,
    /// Whether that number matters. If not, owners unbind every aggregated variable.
    pub counted: bool,
    /// False if the version is known to have no cliques, so that each value stands for one term.
    pub has_cliques: bool,
    /// If it is known that only so many values are of interest: those with the most matches.
    pub largest: Option<usize>,
    /// How many matches of the last pattern are enough for one binding, in each partition.
    pub matches_max: Option<usize>,
    /// Variables whose terms the reader will ask about, which their owners may [send unasked](crate::closure::cache).
    pub named: Vec<usize>,
    /// If only those matches of the first pattern are wanted that lie in one partition.
    pub partition: Option<usize>,
    /// How the first pattern is read if neither of its ends is bound.
    pub scan_order: Order,
}

/// Patterns that apply to a match, of which any one branch is enough.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Clause {
    pub kind: ClauseKind,
    pub branches: Vec<Vec<[Slot; 3]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClauseKind {
    Join,
    Optional,
    With,
    Without,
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
            route(layout, pattern).1
        }
    }
}

/// Values for some of a search's variables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub ids: Vec<Option<Id>>,
    /// The position of the seed that this grew from.
    pub seed: usize,
    /// For how many choices of the aggregated variables it stands.
    pub count: u64,
}

impl Binding {
    pub fn apply(&self, pattern: [Slot; 3]) -> Pattern {
        pattern.map(|slot| match slot {
            Slot::Constant(id) => Some(id),
            Slot::Variable(variable) => self.ids[variable],
        })
    }

    /// Gives the variables of `pattern` their values in `triple`, unless one would get two.
    pub fn bind(&mut self, pattern: [Slot; 3], triple: [Id; 3]) -> bool {
        pattern.into_iter().zip(triple).all(|(slot, id)| match slot {
            Slot::Constant(_) => true,
            Slot::Variable(variable) => *self.ids[variable].get_or_insert(id) == id,
        })
    }
}

/// A binding that has passed the first `depth` patterns and clauses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartialMatch {
    pub depth: usize,
    pub binding: Binding,
}

/// Asks one partition to extend bindings by the patterns from `depth` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub(crate) search: Arc<Search>,
    pub(crate) depth: usize,
    pub(crate) bindings: Arc<[Binding]>,
    /// Where the first binding's look-up resumes.
    pub(crate) from: Entry,
    pub(crate) found_max: usize,
    pub(crate) texts_max: usize,
}

/// What one partition found, and how far it got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub(crate) found: Vec<PartialMatch>,
    /// How many of the bindings are finished.
    pub(crate) done: usize,
    /// Where the next one resumes.
    pub(crate) from: Entry,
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
