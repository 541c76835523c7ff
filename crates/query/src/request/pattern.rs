//! Triple patterns over ids: which triples they see, and where their matches lie.

use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::{Entry, Flags, Id, Layout, Order, Span};

/// A subject, a predicate and an object, of which `None` matches anything.
pub type Pattern = [Option<Id>; 3];

/// A graph that can be read out of the stored triples. In each, a term has a *key*: the id under which its
/// triples are found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum View {
    /// The closure itself. All members of a clique have its representative as their key.
    #[default]
    Expanded,
    /// The canonical form. A term's key is its id, but that a clique's canonical member and its
    /// representative have each other's.
    Canonical,
    /// The input, in its own terms. A term's key is its id.
    Asserted,
    /// What the engine sees: live triples between representatives, blank predicates included.
    /// A term's key is its representative, and a key is named by its own text.
    Stored,
}

impl View {
    /// The key of the term with this id and representative, unless it is a member of a clique in
    /// [`View::Canonical`].
    pub(crate) fn likely_key(self, (id, representative): (Id, Id)) -> Id {
        if self == Self::Asserted { id } else { representative }
    }

    pub(crate) fn shows(self, entry: Entry) -> bool {
        if self == Self::Asserted { entry.flags().has(Flags::ASSERTED) } else { entry.is_live() }
    }
}

/// The one partition that holds all matches of `pattern`, if there is one, and the order to read.
pub(crate) fn route(layout: &Layout, pattern: [Option<Id>; 3]) -> (Option<usize>, Order) {
    match pattern {
        [Some(subject), _, _] if !layout.is_hub_subject(subject) => {
            (Some(subject.partition()), Order::BySubject)
        }
        [_, _, Some(object)] => ((!layout.is_hub(object)).then(|| object.partition()), Order::ByObject),
        [_, _, None] => (None, Order::BySubject),
    }
}

/// The entries in `order` that may match `pattern`.
pub(crate) fn span(order: Order, [subject, predicate, object]: Pattern) -> Span {
    let (key, value) = if order == Order::BySubject { (subject, object) } else { (object, subject) };
    match (predicate, key, value) {
        (Some(predicate), Some(key), Some(value)) => Span::triple(Entry::new(predicate, key, value)),
        (Some(predicate), Some(key), None) => Span::key(predicate, key),
        (Some(predicate), None, _) => Span::predicate(predicate),
        (None, ..) => Span::FACTS,
    }
}

/// The entries whose predicate is an IRI, which are those that users see.
pub(crate) fn visible() -> Span {
    Span { start: Span::ALL.start, end: Entry::new(Id::new(Kind::Blank, 0, 0), Id::MIN, Id::MIN) }
}

pub(crate) fn is_match(pattern: Pattern, triple: [Id; 3]) -> bool {
    (0..3).all(|at| pattern[at].is_none_or(|id| id == triple[at]))
}
