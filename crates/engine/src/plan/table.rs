//! The table of a template, which holds its rules' constants and the matches of its schema atoms, and indexes on it.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use hashbrown::{HashMap, HashTable};
use tessera_store::{Entry, Id, Order};

use super::{
    constants::Constants,
    template::{Atom, Register, Template},
};
use crate::{
    algorithms::hash_words,
    state::{Broadcast, Keys, Selection},
};

/// A rule's registers, with all that the table gives filled in.
pub(super) type Row = Rc<[Id]>;
pub(super) type Table = BTreeSet<Row>;

/// The position in the rule set of the rule that `row` is for.
pub(super) fn rule_of(row: &[Id]) -> usize {
    row[row.len() - 1].bits() as usize
}

/// The broadcast tables that a template's schema atoms read.
pub(super) fn selections(template: &Template, constants: &Constants) -> impl Iterator<Item = Selection> {
    let row = template.constant_rows(constants).next().expect("a template has a rule");
    template.schema.iter().map(move |&atom| selection(template, atom, &row))
}

/// The broadcast table of the objects of a template's [listing](Template::listing).
pub(super) fn listing(template: &Template, constants: &Constants) -> Option<Selection> {
    let (atom, row) = (template.listing()?, template.constant_rows(constants).next()?);
    Some(Selection { predicate: row[atom.predicate], order: Order::ByObject, keys: Keys::Bare })
}

/// The table of a template's version without its schema, with a row for each of those objects, and their register.
pub(super) fn listed(
    template: &Template,
    constants: &Constants,
    broadcast: &Broadcast,
) -> Option<(Table, Register)> {
    let (register, mut row) = (template.listing()?.object, template.constant_rows(constants).next()?);
    let rows = broadcast.table(listing(template, constants)?)?.keys().map(|&predicate| {
        row[register] = predicate;
        Row::from(&row[..])
    });
    Some((rows.collect(), register))
}

/// The broadcast table that a schema atom reads, given the rule's constants.
fn selection(template: &Template, atom: Atom, constants: &[Id]) -> Selection {
    let (order, keys) = match template.is_variable(atom.object) {
        true => (Order::BySubject, Keys::All),
        false => (Order::ByObject, Keys::One(constants[atom.object])),
    };
    Selection { predicate: constants[atom.predicate], order, keys }
}

/// Whether the triples that gave a `row` are all asserted, and still in the `broadcast` tables.
pub(super) fn is_asserted(template: &Template, row: &[Id], broadcast: &Broadcast) -> bool {
    template.schema.iter().all(|&atom| {
        let selection = selection(template, atom, row);
        let [key, value] = atom.ends(selection.order).map(|register| row[register]);
        let entry = Entry::new(selection.predicate, key, value);
        let entries = broadcast.table(selection).and_then(|table| table.get(&key));
        entries.is_some_and(|it| it.binary_search(&entry).is_ok())
            && broadcast.birth(entry, selection.order).is_none()
    })
}

/// Joins a template's schema atoms, always going on with the smallest that is connected, and counts the rows made as `work`.
/// `None` if one of their broadcast tables has been dropped, or if they multiply by far more than their size.
pub(super) fn evaluate(
    template: &Template,
    constants: Vec<Id>,
    broadcast: &Broadcast,
    spare_rows: usize,
    work: &mut usize,
) -> Option<Table> {
    let mut atoms = Vec::new();
    for &atom in &template.schema {
        let selection = selection(template, atom, &constants);
        let entries = broadcast.table(selection)?;
        atoms.push((entries.values().map(Vec::len).sum::<usize>(), atom, selection.order, entries));
    }
    let rows_max = spare_rows + 4 * atoms.iter().map(|atom| atom.0).sum::<usize>();
    let mut bound: Vec<bool> = (0..constants.len()).map(|register| !template.is_variable(register)).collect();
    let mut rows = vec![constants];
    while !rows.is_empty() {
        let is_joined = |register: Register| template.is_variable(register) && bound[register];
        let promise = |&(size, atom, ..): &(usize, Atom, _, _)| {
            let is_check = bound[atom.subject] && bound[atom.object];
            (size > 0, !is_check, !is_joined(atom.subject) && !is_joined(atom.object), size)
        };
        let Some(next) = (0..atoms.len()).min_by_key(|&place| promise(&atoms[place])) else { break };
        let (size, atom, order, entries) = atoms.remove(next);
        let [key, value] = atom.ends(order);
        rows = if bound[value] && !bound[key] {
            let mut by_value = HashMap::<Id, Vec<Entry>>::new();
            entries
                .values()
                .flatten()
                .for_each(|entry| by_value.entry(entry.value()).or_default().push(entry.flipped()));
            *work += size;
            extend(rows, [value, key], &bound, &by_value, rows_max)?
        } else {
            extend(rows, [key, value], &bound, entries, rows_max)?
        };
        (bound[key], bound[value]) = (true, true);
        *work += rows.len();
    }
    Some(rows.into_iter().map(Row::from).collect())
}

fn extend(
    rows: Vec<Vec<Id>>,
    [key, value]: [Register; 2],
    bound: &[bool],
    entries: &HashMap<Id, Vec<Entry>>,
    rows_max: usize,
) -> Option<Vec<Vec<Id>>> {
    let mut extended = Vec::new();
    for mut row in rows {
        let all = (!bound[key]).then(|| entries.values()).into_iter().flatten();
        for mut entries in
            entries.get(&row[key]).filter(|_| bound[key]).into_iter().chain(all).map(Vec::as_slice)
        {
            if bound[value] {
                let place = entries.binary_search_by_key(&row[value], |entry| entry.value());
                entries = place.map_or(&[], |place| &entries[place..=place]);
            }
            for entry in entries.iter().filter(|entry| key != value || entry.key() == entry.value()) {
                (row[key], row[value]) = (entry.key(), entry.value());
                extended.push(row.clone());
            }
        }
        if extended.len() > rows_max {
            return None;
        }
    }
    Some(extended)
}

/// Given some of a table's columns, finds the distinct values of some others.
#[derive(Debug)]
pub(crate) struct Index {
    pub inputs: Vec<Register>,
    pub outputs: Vec<Register>,
    /// The distinct rows of the inputs and then the outputs: sorted, and end to end.
    cells: Vec<Id>,
    pub(super) rows: usize,
    /// The rows that have the same inputs, by a hash of those. Each group comes with its first cell, which mostly is the only input.
    groups: HashTable<(Id, Range<usize>)>,
    /// A bit for each of those hashes. Most matches find no row, and a search that finds none ends in a branch that is guessed wrong.
    filter: Vec<u64>,
}

impl Index {
    /// There must be at least one input or output.
    pub(super) fn new(table: &[Row], inputs: Vec<Register>, outputs: Vec<Register>) -> Self {
        let columns = || inputs.iter().chain(&outputs);
        let all: Vec<Id> = table.iter().flat_map(|row| columns().map(|&register| row[register])).collect();
        let mut rows: Vec<&[Id]> = all.chunks_exact(columns().count()).collect();
        rows.sort_unstable();
        rows.dedup();
        let (mut start, mut groups, width) = (0, HashTable::new(), inputs.len());
        let hash_of = |(_, group): &(Id, Range<usize>)| {
            hash_words(0, rows[group.start][..width].iter().map(|id| id.bits()))
        };
        for same in rows.chunk_by(|a, b| a[..width] == b[..width]) {
            let group = (same[0][0], start..start + same.len());
            start += same.len();
            groups.insert_unique(hash_of(&group), group, hash_of);
        }
        let mut filter = vec![0; (groups.len() / 2).next_power_of_two()];
        for hash in groups.iter().map(hash_of) {
            let (word, bit) = place_in(&filter, hash);
            filter[word] |= bit;
        }
        Self { rows: rows.len(), cells: rows.concat(), inputs, outputs, groups, filter }
    }

    /// The rows that agree with `registers` on the inputs.
    #[inline(always)]
    pub fn find(&self, registers: &[Id]) -> Range<usize> {
        let bits = |register: usize| registers[register].bits();
        let hash = match self.inputs[..] {
            [only] => return self.find_one(registers[only]),
            [first, second] => hash_words(0, [bits(first), bits(second)]),
            _ => hash_words(0, self.inputs.iter().copied().map(bits)),
        };
        if self.may_have(hash) { self.search(hash, registers) } else { 0..0 }
    }

    #[inline(always)]
    fn find_one(&self, input: Id) -> Range<usize> {
        let hash = hash_words(0, [input.bits()]);
        let found = self.may_have(hash).then(|| self.groups.find(hash, |group| group.0 == input));
        found.flatten().map_or(0..0, |group| group.1.clone())
    }

    #[inline(always)]
    fn may_have(&self, hash: u64) -> bool {
        let (word, bit) = place_in(&self.filter, hash);
        self.filter[word] & bit != 0
    }

    #[inline(never)]
    fn search(&self, hash: u64, registers: &[Id]) -> Range<usize> {
        let key = || self.inputs.iter().map(|&register| registers[register]);
        let is_same =
            |(_, group): &(Id, Range<usize>)| key().zip(self.row(group.start)).all(|(id, &cell)| id == cell);
        self.groups.find(hash, is_same).map_or(0..0, |group| group.1.clone())
    }

    #[inline]
    pub fn outputs_of(&self, row: usize) -> &[Id] {
        &self.row(row)[self.inputs.len()..]
    }

    #[inline]
    fn row(&self, row: usize) -> &[Id] {
        let width = self.inputs.len() + self.outputs.len();
        &self.cells[row * width..][..width]
    }
}

/// The word and the bit that a `hash` has in the `filter` of an [`Index`].
#[inline(always)]
fn place_in(filter: &[u64], hash: u64) -> (usize, u64) {
    ((hash >> 32) as usize & (filter.len() - 1), 1 << (hash >> 58))
}
