//! Gives [tuples](tessera_rules::LoweredRule::tuple) their ids. A tuple is a blank node whose label lists its columns, so
//! it has an owner like any term, and the same columns give the same tuple in any round.

use std::io::Write;

use tessera_rdf::Terms;
use tessera_store::{Entry, Flags, Id};

use super::sink::Sink;
use crate::{
    dataflow::Address,
    operators::rows,
    plan::{Atom, RowLayout},
    state::{DIRECT, Store},
};

/// It has spaces, which no label in the input does.
fn write_label(columns: &[Atom], registers: &[Id], label: &mut Vec<u8>) {
    label.clear();
    label.extend(b"_:");
    let relation = registers[columns[0].predicate].bits() - Id::helper(0).bits();
    for number in [relation].into_iter().chain(columns.iter().map(|column| registers[column.object].bits())) {
        write!(label, " {number:x}").expect("a vector takes anything");
    }
}

pub(super) fn owner(columns: &[Atom], registers: &[Id], store: &Store) -> Address {
    let mut label = Vec::with_capacity(64);
    write_label(columns, registers, &mut label);
    Address::Partition(store.layout.partition_of(&label))
}

/// States what the tuple in `registers` stands for, in the name of the rule in the register `rule`.
pub(super) fn assert_columns(columns: &[Atom], rule: usize, registers: &[Id], sink: &mut impl Sink) {
    for column in columns {
        let [tuple, relation, term] = column.registers().map(|register| registers[register]);
        let asserted = Entry::new(relation, tuple, term).with(Flags::ASSERTED | DIRECT);
        sink.derive(registers[rule].bits() as usize, asserted);
    }
}

/// The tuple of each [group](rows::groups) of rows that has come to `partition`.
pub(super) fn number(
    (layout, columns): (&RowLayout, &[Atom]),
    mut registers: Vec<Id>,
    cells: &[u128],
    (store, partition): (&Store, usize),
) -> Vec<Id> {
    let (mut labels, mut label) = (Terms::default(), Vec::new());
    for group in rows::groups(layout, cells) {
        rows::unpack(layout, group, &mut registers);
        write_label(columns, &registers, &mut label);
        labels.push(&label);
    }
    store.make_terms(partition, &labels)
}
