//! Helper relations: what a rule file works out on the way to its conclusions, and nobody else sees.
//!
//! With `@prefix helper: <urn:tessera:helper:>`, `?u helper:name ?v` is a binary relation, and `?u (helper:name ?a ?b) ?v`
//! one with two more places, its *arguments*. A name means nothing outside its file.

use std::collections::HashMap;

use crate::{ASSERTED, Slot};

/// Where the names of helper relations are.
pub(crate) const NAMESPACE: &str = "urn:tessera:helper:";

/// The name of the relation [`ASSERTED`].
pub(crate) const ASSERTED_NAME: &str = "urn:tessera:asserted";

/// Numbers the helper relations of a rule set, file by file.
#[derive(Default)]
pub(crate) struct Helpers {
    /// Those of the file being read, by name and number of arguments.
    numbers: HashMap<(String, usize), u32>,
    /// How many the files before it had.
    earlier: u32,
}

impl Helpers {
    pub fn begin_file(&mut self) {
        self.earlier += std::mem::take(&mut self.numbers).len() as u32;
    }

    /// The name and the number of arguments of a relation of the file being read.
    pub fn name_of(&self, relation: u32) -> &(String, usize) {
        self.numbers.iter().find(|(_, number)| **number == relation).expect("it is of this file").0
    }

    pub fn slot(&mut self, name: &str, arguments: Vec<usize>) -> Slot {
        if name == ASSERTED_NAME {
            return Slot::Helper { relation: ASSERTED, arguments };
        }
        let next = self.earlier + self.numbers.len() as u32;
        Slot::Helper {
            relation: *self.numbers.entry((name.to_owned(), arguments.len())).or_insert(next),
            arguments,
        }
    }
}
