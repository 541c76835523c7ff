//! Translates between ids and texts, also for the terms that a rule computes and the closure lacks.

use std::cell::RefCell;

use hashbrown::HashMap;
use tessera_query::{Closure, Error, Names, View};
use tessera_rdf::{Interner, Kind};
use tessera_rules::{SAME_AS, Test};
use tessera_store::{Id, PARTITIONS_MAX};

use crate::atom::{Binding, Triple, term_in};
use crate::proof::Fact;

/// No stored term has this id or a higher one.
const FIRST_ABSENT: u64 = 3 << (Id::BITS - 2);

/// The terms of one closure. A term that it lacks gets an id too, under which a look-up finds nothing.
pub(crate) struct TermTable {
    closure: Closure,
    absent: RefCell<Interner>,
}

impl TermTable {
    pub fn new(closure: &Closure) -> Self {
        Self { closure: closure.clone(), absent: RefCell::default() }
    }

    /// The representative of each of `terms`.
    pub fn ids(&self, terms: &[impl AsRef<[u8]>]) -> Result<Vec<Id>, Error> {
        let terms = Vec::from_iter(terms.iter().map(AsRef::as_ref));
        // They are all of partition 0, which every closure has.
        let absent = |term| {
            Id::from_bits(
                FIRST_ABSENT + u64::from(self.absent.borrow_mut().intern(term)) * PARTITIONS_MAX as u64,
            )
        };
        let keys = self.closure.keys(View::Stored, &terms)?;
        Ok(keys.into_iter().zip(terms).map(|(key, term)| key.unwrap_or_else(|| absent(term))).collect())
    }

    /// The same for those that the closure has.
    pub fn stored_ids(&self, terms: &[String]) -> Result<Vec<Option<Id>>, Error> {
        self.closure.keys(View::Stored, &Vec::from_iter(terms.iter().map(String::as_bytes)))
    }

    pub fn is_absent(&self, id: Id) -> bool {
        self.absent_text(id).is_some()
    }

    pub fn kind(&self, id: Id) -> Kind {
        self.absent_text(id).map_or(id.kind(), |text| Kind::of(&text))
    }

    /// The canonical member of each of `ids`, which are representatives.
    pub fn texts(&self, ids: impl IntoIterator<Item = Id>) -> Result<TermTexts, Error> {
        let (mut stored, mut absent) = (Vec::new(), HashMap::new());
        for id in ids {
            match self.absent_text(id) {
                Some(text) => drop(absent.insert(id, text)),
                None => stored.push(id),
            }
        }
        Ok(TermTexts { stored: self.closure.names(View::Canonical, stored)?, own: absent })
    }

    fn absent_text(&self, id: Id) -> Option<Vec<u8>> {
        let number = id.bits().checked_sub(FIRST_ABSENT)? as usize / PARTITIONS_MAX;
        Some(self.absent.borrow().terms().get(number).to_vec())
    }
}

/// The texts of some terms.
pub(crate) struct TermTexts {
    stored: Names,
    /// Those that are not in `stored`.
    own: HashMap<Id, Vec<u8>>,
}

impl TermTexts {
    pub fn get(&self, id: Id) -> &[u8] {
        self.own.get(&id).map_or_else(|| self.stored.one(id), Vec::as_slice)
    }

    pub fn string(&self, id: Id) -> String {
        String::from_utf8_lossy(self.get(id)).into_owned()
    }

    /// Whether `binding` passes `test`. If that compares values, these must include the literals that it compares.
    pub fn passes(&self, test: &Test, binding: &Binding) -> bool {
        let value = |variable: usize| binding[variable].expect("the body binds every variable");
        match *test {
            Test::Resource(x) => value(x).is_resource(),
            Test::Iri(x) => value(x).kind() == Kind::Iri,
            Test::Blank(x) => value(x).kind() == Kind::Blank,
            Test::Different(x, y) => value(x) != value(y),
            Test::Values(ref test) => {
                // Values that are over a limit are part of no match, or the run would have failed.
                test.variables().all(|x| !value(x).is_resource())
                    && test.holds_for(|x| self.get(value(x))) == Ok(true)
            }
        }
    }
}

/// Stored triples in text, with the record of a clique's member as the `owl:sameAs` that it stands for.
pub(crate) fn facts(closure: &Closure, triples: &[Triple]) -> Result<Vec<Fact>, Error> {
    let terms = triples.iter().flat_map(|&[s, p, o]| [Some(s), term_in(p), Some(o)]).flatten();
    let names = closure.names(View::Stored, terms.collect())?;
    let text = |term| String::from_utf8_lossy(names.one(term)).into_owned();
    let predicate = |predicate: Id| match predicate.helper_argument() {
        Some((_, argument)) => format!("(helper {})", text(argument)),
        None if predicate.is_helper() => "helper".into(),
        None if predicate == Id::ALIAS_OF => SAME_AS.into(),
        None => text(predicate),
    };
    Ok(triples.iter().map(|&[s, p, o]| [text(s), predicate(p), text(o)]).collect())
}
