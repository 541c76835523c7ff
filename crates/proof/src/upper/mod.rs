//! Proofs and checks for the rules that negate, count and compute.
//!
//! Both come down to [solving](solve) a body in the finished closure, with some variables given. What a `NOT` or a `GROUP`
//! reads is complete there. Only recursion can go round in circles, which [`mod@derive`] rules out.

mod check;
mod derive;
mod groups;
mod notes;
mod solve;
mod steps;
mod words;

pub use self::notes::layer_notes;
use std::cell::{Cell, RefCell};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, Names, View};
use tessera_rdf::Kind;
use tessera_rules::{Atom, SAME_AS, Slot, UpperLayer, UpperRule};
use tessera_store::{Entry, Id, Order};

use crate::{Fact, Triple};

/// A representative, or the text of a term that the closure does not have.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Term {
    Stored(Id),
    New(Arc<[u8]>),
}

/// A triple that may or may not hold.
type Claim = [Term; 3];

/// A value for each variable of a rule that has one yet.
type Values = Vec<Option<Term>>;

/// A rule, and the number of its stratum.
#[derive(Clone, Copy)]
struct Placed<'a> {
    stratum: usize,
    rule: &'a UpperRule,
}

/// The upper layer of one closure.
pub(crate) struct Upper<'a> {
    closure: &'a Closure,
    /// The same without that layer.
    lower: &'a Closure,
    rules: Vec<Placed<'a>>,
    constants: HashMap<&'a str, Term>,
    data: HashSet<Claim>,
    /// Whether the data equates two constants. Only then can an atom match a fact that it must not read, because that
    /// comes of too high a stratum.
    constants_meet: bool,
    derived: RefCell<derive::Derived<'a>>,
    large_groups: RefCell<groups::LargeGroups>,
    /// How many more matches may be tried.
    tries_left: Cell<u64>,
}

impl Term {
    fn id(&self) -> Option<Id> {
        if let Self::Stored(id) = self { Some(*id) } else { None }
    }

    fn kind(&self) -> Kind {
        match self {
            Self::Stored(id) => id.kind(),
            Self::New(text) => Kind::of(text),
        }
    }

    /// That of its canonical member.
    fn text<'t>(&'t self, names: &'t Names) -> &'t [u8] {
        match self {
            Self::Stored(id) => names.one(*id),
            Self::New(text) => text,
        }
    }
}

fn stored([subject, predicate, object]: &Claim) -> Option<Triple> {
    Some([subject.id()?, predicate.id()?, object.id()?])
}

/// Whether each of `claims` is in `closure`.
fn hold(closure: &Closure, claims: &[Claim]) -> Result<Vec<bool>, Error> {
    let lacking = closure.lacking(claims.iter().filter_map(stored).map(|[s, p, o]| Entry::new(p, s, o)))?;
    let lacking: HashSet<Triple> = lacking.iter().map(|entry| entry.triple(Order::BySubject)).collect();
    Ok(claims.iter().map(|claim| stored(claim).is_some_and(|triple| !lacking.contains(&triple))).collect())
}

fn terms(closure: &Closure, texts: &[impl AsRef<[u8]>]) -> Result<Vec<Term>, Error> {
    let texts = Vec::from_iter(texts.iter().map(AsRef::as_ref));
    let term = |(id, text): (Option<Id>, &&[u8])| id.map_or_else(|| Term::New((*text).into()), Term::Stored);
    Ok(closure.keys(View::Stored, &texts)?.into_iter().zip(&texts).map(term).collect())
}

/// Gives a variable its value, and says whether it had no other.
fn bind(values: &mut Values, variable: usize, term: &Term) -> bool {
    values[variable].get_or_insert_with(|| term.clone()) == term
}

impl<'a> Upper<'a> {
    /// For a `closure` that was computed with `layer`, and its `lower` layer.
    pub fn new(closure: &'a Closure, lower: &'a Closure, layer: &'a UpperLayer) -> Result<Self, Error> {
        let named = layer.rules().flat_map(|(_, rule)| rule.constants());
        let texts: HashSet<&str> =
            named.chain(layer.data.iter().flatten().map(String::as_str)).chain([SAME_AS]).collect();
        let texts = Vec::from_iter(texts);
        let constants: HashMap<_, _> = texts.iter().copied().zip(terms(closure, &texts)?).collect();
        let different = HashSet::<&Term>::from_iter(constants.values()).len();
        Ok(Self {
            closure,
            lower,
            rules: layer.rules().map(|(stratum, rule)| Placed { stratum, rule }).collect(),
            data: layer
                .data
                .iter()
                .map(|triple| triple.each_ref().map(|text| constants[&**text].clone()))
                .collect(),
            constants_meet: different < constants.len(),
            constants,
            derived: RefCell::default(),
            large_groups: RefCell::default(),
            tries_left: Cell::new(u64::MAX),
        })
    }

    fn value<'v>(&'v self, slot: &Slot, values: &'v Values) -> Option<&'v Term> {
        match slot {
            Slot::Constant(text) => Some(&self.constants[&**text]),
            variable => values[variable.variables()[0]].as_ref(),
        }
    }

    /// What `atom` says in a solution.
    fn claim(&self, atom: &Atom, values: &Values) -> Claim {
        atom.each_ref().map(|slot| self.value(slot, values).expect("a solution binds it").clone())
    }

    /// `values` with those that make `atom` the `claim`, if any do.
    fn matching(&self, atom: &Atom, claim: &Claim, values: &Values) -> Option<Values> {
        let mut values = values.clone();
        let mut fits = |(slot, term): (&Slot, &Term)| match slot {
            Slot::Variable(variable) => bind(&mut values, *variable, term),
            constant => self.value(constant, &values) == Some(term),
        };
        atom.iter().zip(claim).all(&mut fits).then_some(values)
    }

    /// Whether a conclusion is kept.
    fn is_allowed(&self, [subject, predicate, _]: &Claim) -> bool {
        subject.kind() != Kind::Literal
            && predicate.kind() == Kind::Iri
            && *predicate != self.constants[SAME_AS]
    }

    fn names<'t>(&self, terms: impl IntoIterator<Item = &'t Term>) -> Result<Names, Error> {
        self.closure.names(View::Canonical, terms.into_iter().filter_map(Term::id).collect())
    }

    /// In canonical members.
    fn fact(&self, claim: &Claim) -> Result<Fact, Error> {
        let names = self.names(claim)?;
        Ok(claim.each_ref().map(|term| String::from_utf8_lossy(term.text(&names)).into_owned()))
    }
}
