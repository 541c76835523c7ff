//! Helper relations: what a rule file works out on the way to its conclusions, and nobody else sees.
//!
//! With `@prefix helper: <urn:tessera:helper:>`, `?u helper:name ?v` is a binary relation, and
//! `?u (helper:name ?argument) ?v` a ternary one. A name means nothing outside its file.

use crate::{Refusal, Rule, Slot};

/// Where the names of helper relations are.
pub(crate) const NAMESPACE: &str = "urn:tessera:helper:";

/// How many ternary helper relations a rule set may have. A stored predicate has room for no more.
pub const TERNARY_HELPERS_MAX: usize = 3;

/// Numbers the helper relations of a rule set, file by file.
#[derive(Default)]
pub(crate) struct Helpers {
    /// Of the file being read, the binary ones and the ternary ones.
    names: [Vec<String>; 2],
    /// How many of each kind the files before it had.
    earlier: [usize; 2],
}

impl Helpers {
    pub fn begin_file(&mut self) {
        for (earlier, names) in self.earlier.iter_mut().zip(&mut self.names) {
            *earlier += std::mem::take(names).len();
        }
    }

    pub fn slot(&mut self, name: &str, argument: Option<usize>) -> Result<Slot, Refusal> {
        let kind = usize::from(argument.is_some());
        let names = &mut self.names[kind];
        let position = names.iter().position(|known| known == name).unwrap_or_else(|| {
            names.push(name.to_owned());
            names.len() - 1
        });
        let relation = self.earlier[kind] + position;
        if argument.is_some() && relation >= TERNARY_HELPERS_MAX {
            return Err(Refusal::TooManyHelpers(TERNARY_HELPERS_MAX));
        }
        Ok(Slot::Helper { relation: relation as u32, argument })
    }
}

impl Rule {
    /// A variable that is a helper relation's argument, but is not bound by any other kind of atom in the body.
    pub(crate) fn unbound_argument(&self) -> Option<usize> {
        let ordinary = || {
            self.body
                .iter()
                .filter(|atom| !matches!(atom[1], Slot::Helper { argument: Some(_), .. }))
                .flatten()
        };
        let argument = |slot: &Slot| if let Slot::Helper { argument, .. } = slot { *argument } else { None };
        let mut arguments = self.body.iter().chain(&self.head).filter_map(|atom| argument(&atom[1]));
        arguments.find(|&argument| !ordinary().any(|slot| *slot == Slot::Variable(argument)))
    }
}
