//! Tells which labels a delivered structure has had, before any comparison, and whatever the [`Memory`](crate::Memory) prefers.
//!
//! Invariant: no label is given twice.

use std::collections::{HashMap, HashSet};
use std::io;

use serde::{Deserialize, Serialize};
use tessera_rdf::Chunk;

use crate::form::{Form, labels};
use crate::memory::{Cut, Remembered};

/// All forms under which the structures of one source have ever been remembered. One structure may have several.
#[derive(Default)]
pub struct Forms {
    by_check: HashMap<[u8; 16], Vec<Remembered>>,
    /// The hashes of the labels that have been given.
    given: HashSet<[u8; 8]>,
}

/// What tells whether a structure has one of some [`Forms`].
#[derive(Default, Serialize, Deserialize)]
pub struct Checks {
    all: HashSet<[u8; 16]>,
    /// The numbers of their nodes.
    sizes: HashSet<usize>,
}

impl Forms {
    /// Adds those of a record, as [`Memory::read`](crate::Memory::read) does. One with erased rows is left to the comparison.
    pub fn read(&mut self, record: &[u8]) -> io::Result<()> {
        let (some, _): (Vec<Remembered>, Vec<Cut>) =
            postcard::from_bytes(record).map_err(io::Error::other)?;
        for one in some.into_iter().filter(|it| it.erased.is_empty()) {
            self.by_check.entry(one.check).or_default().push(one);
        }
        Ok(())
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.by_check.is_empty()
    }

    /// For the nodes that have the structures.
    pub fn checks(&self) -> Checks {
        let sizes = self.by_check.values().flatten().map(|it| it.nodes.len()).collect();
        Checks { all: self.by_check.keys().copied().collect(), sizes }
    }

    /// Each label of a `structure` before the remembered one, unless no such labels are left.
    pub fn take_labels(&mut self, structure: &Chunk) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let form = Form::of(structure)?;
        let mut same = self.by_check.get(&form.check()).into_iter().flatten();
        let Some(free) = same.find(|it| !it.nodes.iter().any(|node| self.given.contains(node))) else {
            return Ok(Vec::new());
        };
        self.given.extend(&free.nodes);
        Ok(free.labels_for(&form)?.into_iter().map(|(new, old)| (new.to_vec(), old)).collect())
    }
}

impl Checks {
    /// For one of the [`structures`](crate::structures).
    pub fn has(&self, structure: &Chunk) -> io::Result<bool> {
        Ok(self.sizes.contains(&labels(structure).count())
            && self.all.contains(&Form::of(structure)?.check()))
    }
}
