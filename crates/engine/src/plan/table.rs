//! The matches of a rule's schema atoms, and indexes on them.

use std::{collections::BTreeSet, ops::Range};

use hashbrown::{HashMap, HashTable};
use tessera_store::Id;

use super::shape::{Form, Register};
use crate::mirror::Mirror;

/// Each row is a rule's registers with its constants and schema variables filled in.
/// A rule without schema atoms has one row.
pub(super) type Table = BTreeSet<Vec<Id>>;

/// Joins a rule's schema atoms, one after the other.
pub(super) fn evaluate(form: &Form, registers: &[Id], mirror: &Mirror) -> Table {
    let mut rows = vec![registers.to_vec()];
    let mut bound: BTreeSet<Register> =
        (0..registers.len()).filter(|&register| form.is_constant(register)).collect();
    for &[subject, predicate, object] in &form.schema {
        let known = |register, id| bound.contains(&register).then_some(id);
        let mut matches = HashMap::<_, Vec<_>>::new();
        for entry in mirror.with_predicate(registers[predicate]) {
            if subject != object || entry.key() == entry.value() {
                matches
                    .entry((known(subject, entry.key()), known(object, entry.value())))
                    .or_default()
                    .push(entry);
            }
        }
        let mut extended = Vec::new();
        for mut row in rows {
            let wanted = (known(subject, row[subject]), known(object, row[object]));
            for entry in matches.get(&wanted).into_iter().flatten() {
                (row[subject], row[object]) = (entry.key(), entry.value());
                extended.push(row.clone());
            }
        }
        rows = extended;
        bound.extend([subject, object]);
    }
    rows.into_iter().collect()
}

/// Given some of a table's variables, finds the distinct values of some others.
#[derive(Debug)]
pub(crate) struct Index {
    pub inputs: Vec<Register>,
    pub outputs: Vec<Register>,
    /// Sorted rows of the inputs followed by the outputs, end to end.
    cells: Vec<Id>,
    /// The cells of the rows that have the same inputs.
    groups: HashTable<Range<usize>>,
}

#[inline]
fn hash(ids: impl Iterator<Item = Id>) -> u64 {
    ids.fold(0, |hash, id| {
        let product = u128::from(hash ^ id.bits()) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    })
}

impl Index {
    pub(super) fn new(table: &Table, inputs: Vec<Register>, outputs: Vec<Register>) -> Self {
        let project = |row: &Vec<Id>| inputs.iter().chain(&outputs).map(|&register| row[register]).collect();
        let rows = Vec::from_iter(table.iter().map(project).collect::<Table>());
        let (mut cells, mut groups, key) = (Vec::new(), HashTable::new(), inputs.len());
        for group in rows.chunk_by(|a, b| a[..key] == b[..key]) {
            let start = cells.len();
            cells.extend(group.iter().flatten());
            let hash_of = |group: &Range<usize>| hash(cells[group.start..][..key].iter().copied());
            groups.insert_unique(hash_of(&(start..cells.len())), start..cells.len(), hash_of);
        }
        Self { inputs, outputs, cells, groups }
    }

    /// The outputs of each row that agrees with `registers` on the inputs.
    #[inline]
    pub fn find(&self, registers: &[Id]) -> impl ExactSizeIterator<Item = &[Id]> + use<'_> {
        let key = || self.inputs.iter().map(|&register| registers[register]);
        let same = |group: &Range<usize>| key().zip(&self.cells[group.start..]).all(|(id, &cell)| id == cell);
        let group = self.groups.find(hash(key()), same).cloned().unwrap_or_default();
        self.cells[group]
            .chunks_exact(self.inputs.len() + self.outputs.len())
            .map(|row| &row[self.inputs.len()..])
    }
}
