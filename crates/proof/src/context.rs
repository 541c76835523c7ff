//! The part of a rule's body that depends on nothing but the predicate of the triples that it is applied to.
//!
//! That is usually the schema, with few solutions or none. Solved once for a page of triples and joined last, it
//! spares carrying each triple through each of them.

use hashbrown::HashMap;
use tessera_query::Error;
use tessera_store::Id;

use crate::matches::Matches;
use crate::rules::{Atom, Values};

const SOLUTIONS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Context {
    /// A variable that the other atoms bind too, if there is one.
    key: Option<usize>,
    solutions: HashMap<Option<Id>, Vec<Values>>,
}

impl Context {
    /// The context of no atoms.
    pub fn trivial(values: &Values) -> Self {
        Self { key: None, solutions: [(None, vec![values.clone()])].into_iter().collect() }
    }

    /// Takes out of `atoms` those that share no unbound variable with `anchor`, if that pays, and solves them.
    pub fn split_off(
        atoms: &mut Vec<Atom>,
        anchor: Atom,
        values: &Values,
        matches: &mut Matches,
    ) -> Result<Self, Error> {
        let is_open_in = |atoms: &[Atom], slot: &usize| {
            values.slots()[*slot].is_none() && atoms.iter().any(|atom| atom.slots.contains(slot))
        };
        let (data, schema): (Vec<Atom>, Vec<Atom>) = atoms.iter().partition(|&&atom| {
            !values.can_look_up(atom) || atom.slots.iter().any(|slot| is_open_in(&[anchor], slot))
        });
        // Without its subject or its predicate, an atom might match far more than it does with them.
        if data.iter().any(|atom| atom.slots[..2].iter().any(|slot| is_open_in(&schema, slot))) {
            return Ok(Self::trivial(values));
        }
        let Some(solved) = matches.solve(vec![values.clone()], &schema, SOLUTIONS_MAX)? else {
            return Ok(Self::trivial(values));
        };
        let key = data.iter().map(|atom| atom.slots[2]).find(|slot| is_open_in(&schema, slot));
        let mut context = Self { key, solutions: HashMap::new() };
        for solution in solved {
            context.solutions.entry(key.and_then(|key| solution.slots()[key])).or_default().push(solution);
        }
        *atoms = data;
        Ok(context)
    }

    pub fn is_empty(&self) -> bool {
        self.solutions.is_empty()
    }

    /// The solutions that may agree with `values`, which match all other atoms.
    pub fn candidates(&self, values: &Values) -> &[Values] {
        self.solutions.get(&self.key.and_then(|key| values.slots()[key])).map_or(&[], Vec::as_slice)
    }
}
