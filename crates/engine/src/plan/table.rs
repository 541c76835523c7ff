//! The matches of a rule's schema atoms, and indexes on them.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use hashbrown::HashTable;
use tessera_store::{Entry, Id};

use super::shape::{Form, Register, Shape};
use crate::mirror::Mirror;

/// Each row is a rule's registers with its constants and schema variables filled in.
/// A rule without schema atoms has one row.
pub(super) type Table = BTreeSet<Rc<[Id]>>;

/// How many more rows than the mirror has triples a table may have. A chain gets plans for each row, so it has only these.
const SPARE_ROWS: usize = 1 << 14;

/// Joins a rule's schema atoms, one after the other. `None` if the mirror lacks some of their triples, or if they
/// multiply to too many rows.
pub(super) fn evaluate(form: &Form, registers: &[Id], mirror: &Mirror) -> Option<Table> {
    if form.topics(registers).any(|topic| mirror.lacks(topic)) {
        return None;
    }
    let rows_max = SPARE_ROWS + if matches!(form.shape, Shape::Chain { .. }) { 0 } else { mirror.len() };
    let mut rows = vec![Rc::<[Id]>::from(registers)];
    let mut bound: BTreeSet<Register> =
        (0..registers.len()).filter(|&register| form.is_constant(register)).collect();
    for &[subject, predicate, object] in &form.schema {
        let known = |register, id| bound.contains(&register).then_some(id);
        let ends = |entry: &Entry| (known(subject, entry.key()), known(object, entry.value()));
        let mut triples: Vec<Entry> = mirror.with_predicate(registers[predicate]).collect();
        triples.retain(|entry| subject != object || entry.key() == entry.value());
        triples.sort_unstable_by_key(ends);
        let mut extended = Vec::new();
        for row in rows {
            let (wanted, mut row) =
                ((known(subject, row[subject]), known(object, row[object])), row.to_vec());
            let first = triples.partition_point(|entry| ends(entry) < wanted);
            for entry in triples[first..].iter().take_while(|entry| ends(entry) == wanted) {
                (row[subject], row[object]) = (entry.key(), entry.value());
                extended.push(Rc::from(row.as_slice()));
            }
            if extended.len() > rows_max {
                return None;
            }
        }
        rows = extended;
        bound.extend([subject, object]);
    }
    Some(rows.into_iter().collect())
}

/// Given some of a table's variables, finds the distinct values of some others.
#[derive(Debug)]
pub(crate) struct Index {
    pub inputs: Vec<Register>,
    pub outputs: Vec<Register>,
    /// Sorted rows of the inputs followed by the outputs, end to end.
    cells: Vec<Id>,
    /// The rows that have the same inputs.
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
        let columns = || inputs.iter().chain(&outputs);
        let all: Vec<Id> = table.iter().flat_map(|row| columns().map(|&register| row[register])).collect();
        let mut rows: Vec<&[Id]> = all.chunks_exact(columns().count()).collect();
        rows.sort_unstable();
        rows.dedup();
        let (mut start, mut groups, key) = (0, HashTable::new(), inputs.len());
        for group in rows.chunk_by(|a, b| a[..key] == b[..key]) {
            let group = start..start + group.len();
            start = group.end;
            let hash_of = |group: &Range<usize>| hash(rows[group.start][..key].iter().copied());
            groups.insert_unique(hash_of(&group), group, hash_of);
        }
        Self { inputs, outputs, cells: rows.concat(), groups }
    }

    /// The rows that agree with `registers` on the inputs. They are usually the `last` that were found.
    #[inline]
    pub fn find(&self, registers: &[Id], last: Range<usize>) -> Range<usize> {
        let key = || self.inputs.iter().map(|&register| registers[register]);
        let same =
            |group: &Range<usize>| key().zip(self.cells_from(group.start)).all(|(id, &cell)| id == cell);
        if !last.is_empty() && same(&last) {
            return last;
        }
        self.groups.find(hash(key()), same).cloned().unwrap_or_default()
    }

    /// Puts the outputs of `row` in their registers.
    #[inline]
    pub fn fill(&self, row: usize, registers: &mut [Id]) {
        let outputs = &self.cells_from(row)[self.inputs.len()..];
        self.outputs.iter().zip(outputs).for_each(|(&register, &id)| registers[register] = id);
    }

    #[inline]
    fn cells_from(&self, row: usize) -> &[Id] {
        &self.cells[row * (self.inputs.len() + self.outputs.len())..]
    }
}
