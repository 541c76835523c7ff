//! Says whose a node is. Releases and edits ask [`Belonging::judge`], and so can an erasure.
//!
//! It goes by what is [`Known`] of erased people, and by the rows around that. It guesses nothing:
//!
//! | a node that | is |
//! |---|---|
//! | a path of `admin owns` leads to from the person, also through aliases and literals | theirs |
//! | is blank, and hangs from a record, or is said to be the person, or has their key | theirs |
//! | is linked with the person in any other way, or hangs from a record and from something else | *unclear*, if it has further rows. The person's [`Answer`] decides. |
//! | would be theirs, but somebody else's path leads to it too | *shared*. Only [`Answer::Keep`] decides, and only if the node is not blocked yet. |
//! | is an IRI that is said to be the person, or has their key | *disputed*, whatever the answer |
//! | has a key that only a write has given the person | disputed too, even if it is blank |
//!
//! The rows may be far too many to hold. So a caller [sights](sight) each chunk once, and then supplies what the verdict still [`Wants`],
//! until that is nothing. Nodes that are known take no memory, and the verdict does not depend on the order of the rows.
//! See `journal/whose-a-node-is.md`.

#[cfg(test)]
mod hospitals;
mod judging;
mod keys;
mod rows;
mod sighting;
mod spreading;
mod steps;
mod wants;

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tessera_api::OwningPath;
use tessera_rdf::erasure::{Key, waypoint_iri};
use tessera_rdf::{Chunk, Kind, Terms};

pub use self::keys::whole_keys;
pub use self::rows::{Belonging, Origin};
pub use self::sighting::{Sighted, sight};
pub use self::wants::{Going, Samples, Wants};

const SAME_AS: &[u8] = b"<http://www.w3.org/2002/07/owl#sameAs>";
/// The cell of a list is no record of its member.
const FIRST: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#first>";

/// An erased person. Only the [`Known`] that gave it can tell who.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner(pub u128);

/// What the operator has said of a person's unclear nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Answer {
    /// They lose only their links to the person.
    Keep,
    /// They are the person's records.
    Erase,
}

/// One thing that is known of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Whose it is.
    pub owner: Owner,
    /// That owner's.
    pub answer: Option<Answer>,
    /// Whether no row may have it. Otherwise it is a record, which no row may have as its subject.
    pub is_person: bool,
    /// Whether the operator has seen that somebody else shares it, and has had it erased all the same.
    pub is_settled: bool,
    /// See [`Finding::is_presumed`].
    pub is_presumed: bool,
}

/// What belongs to erased people. [Keys](Key) and [waypoints](waypoint_iri) are records under made-up IRIs.
pub trait Known {
    /// They lead from a person to the records.
    fn paths(&self) -> &[OwningPath];

    /// For a `term` in canonical text.
    fn entries(&self, term: &[u8]) -> Vec<Entry>;

    /// Whether any one row with this `predicate` is a key of its subject.
    fn is_identifying(&self, predicate: &[u8]) -> bool {
        !self.entries(Key::sign_of_identifying(predicate).iri().as_bytes()).is_empty()
    }

    /// The [entries](Self::entries) of those of some `terms` that have any, by their positions. A literal may also have those of an IRI that it spells.
    fn entries_in(&self, terms: &Terms) -> HashMap<u32, Vec<Entry>> {
        (0..).zip(terms.iter().map(|it| self.entries(it))).filter(|it| !it.1.is_empty()).collect()
    }
}

/// What is known, by the terms' own text.
#[derive(Clone, Debug, Default)]
pub struct Listed {
    /// See [`Known::paths`].
    pub paths: Vec<OwningPath>,
    /// See [`Known::entries`].
    pub entries: BTreeMap<Vec<u8>, Vec<Entry>>,
}

impl Known for Listed {
    fn paths(&self) -> &[OwningPath] {
        &self.paths
    }

    fn entries(&self, term: &[u8]) -> Vec<Entry> {
        self.entries.get(term).cloned().unwrap_or_default()
    }
}

/// Who acts on a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// A write, which nobody watches. It has sighted all rows of the nodes that are known.
    Write,
    /// An erasure, which shows what it takes. So [`Answer::Erase`] takes shared nodes too, a person's aliases are the person, and the rows
    /// around known nodes are wanted as well.
    Erasure,
}

/// What a node is to its owner.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// All rows that have it go.
    Person,
    /// All rows go of which it is the subject.
    Record,
    /// Paths go on from it, after these first steps.
    Waypoint(String),
    /// It is the person's value of this inverse functional property.
    Key(String),
}

/// A node that belongs to an erased person.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finding<'a> {
    /// In canonical text.
    pub term: &'a [u8],
    /// What it is.
    pub class: Class,
    /// Whose it is.
    pub owner: Owner,
    /// Whether somebody else shares it. Only an erasure takes such a node, and its entry is then [settled](Entry::is_settled).
    pub is_shared: bool,
    /// Whether it is a key, or a record that no path has led to, and no operator has seen it. If a path begins at such a record later, it is in
    /// doubt again, and so is whoever has such a key.
    pub is_presumed: bool,
}

impl Finding<'_> {
    /// The terms that need an [`Entry`] for it to be known from now on. A blank node has no lasting name.
    pub fn terms_to_block(&self) -> Vec<String> {
        match &self.class {
            _ if is_blank(self.term) => Vec::new(),
            Class::Waypoint(steps) => [self.term, b""].map(|it| waypoint_iri(steps, it)).into(),
            Class::Key(predicate) => Key::of_person(predicate.as_bytes(), self.term).map(Key::iri).into(),
            Class::Person | Class::Record => vec![String::from_utf8_lossy(self.term).into_owned()],
        }
    }
}

/// Why the rows cannot tell whose a node is. The earlier ones may be the causes of the later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It is an IRI that is said to be the person.
    SameAs,
    /// It has the person's key with this IRI.
    Key(String),
    /// It is blocked, and now somebody else's path leads to it, or begins at it.
    Blocked,
    /// It would go, but it is somebody else's too.
    Shared,
    /// It is unclear, and there is no answer.
    Unclear,
}

/// A node about which the operator must decide.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unsettled<'a> {
    /// Why.
    pub doubt: Doubt,
    /// In canonical text.
    pub term: &'a [u8],
    /// Whose it may be.
    pub owner: Owner,
    /// That person, if the rows have the name.
    pub person: Option<&'a [u8]>,
    /// A row that shows the doubt.
    pub row: Option<[&'a [u8]; 3]>,
}

/// What [`Belonging::judge`] has found. It is final once it wants no rows that it has not been given.
#[derive(Debug, Default)]
pub struct Verdict<'a> {
    /// All that was not known yet, in order. It has no unsettled node, and nothing that only such a one leads to.
    pub theirs: Vec<Finding<'a>>,
    /// In order.
    pub unsettled: Vec<Unsettled<'a>>,
    /// The rows that could change it.
    pub wants: Wants,
}

/// The position of a term for which a row cannot stay, given which terms are `persons`, and which are `records`.
pub fn stopping_term(
    graph: Option<u32>,
    triple: [u32; 3],
    persons: impl Fn(u32) -> bool,
    records: impl Fn(u32) -> bool,
) -> Option<u32> {
    triple.into_iter().chain(graph).find(|it| persons(*it)).or(Some(triple[0]).filter(|it| records(*it)))
}

/// What a `chunk` alone shows to be theirs, beyond what is `known`.
pub fn going_in(chunk: &Chunk, known: &impl Known) -> Going {
    let (leads, mut belonging) = (sight(chunk, known, |_| true).leads, Belonging::default());
    if leads.is_empty() {
        return Going::default();
    }
    belonging.add(chunk, |_| Some(Origin::Write));
    Going::of(&belonging.judge(known, Asker::Write).theirs)
}

/// Whether a row with this `predicate` may be a step, an equality, or a part of a key.
pub fn is_link(known: &impl Known, predicate: &[u8]) -> bool {
    predicate == SAME_AS
        || known.paths().iter().flat_map(|it| &it.0).any(|it| it.predicate.as_bytes() == predicate)
        || !known.entries(Key::sign_of(predicate).iri().as_bytes()).is_empty()
        || known.is_identifying(predicate)
}

fn is_blank(term: &[u8]) -> bool {
    Kind::of(term) == Kind::Blank
}

fn is_literal(term: &[u8]) -> bool {
    Kind::of(term) == Kind::Literal
}
