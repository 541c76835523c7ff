//! Rows: partial matches on their way to the partition that has their next atom. A conclusion with a set of objects also
//! travels as a row, to its subject's partition.
//!
//! A row holds only the registers that later steps need, packed three to a *cell* of 128 bits. The key to be looked up
//! comes first. So sorting the rows both brings duplicates together and puts the look-ups in order.
//!
//! A register that holds a set comes last, so that rows that differ only in it are sorted together. It has either one
//! value, or a reference to one of the sets that the message carries.

use std::{hash::Hash, mem, sync::Arc};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tessera_store::{Entry, Flags, Id};

use crate::{
    algorithms::{Set, Sets, hash, sort_numbers},
    dataflow::{Address, Item, decode, encode},
    plan::{Merge, RowLayout},
};

const IDS_PER_CELL: usize = 3;
/// No term's id is this high. Added to the number of a set, it makes a reference to it.
const FIRST_REFERENCE: u64 = 3 << (Id::BITS - 2);

/// Rows with one layout. Their `purpose` tells the receiver which that is, and what to do with them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rows<P> {
    pub purpose: P,
    pub cells: Vec<u128>,
    pub sets: Vec<Set>,
}

impl<P> Rows<P> {
    /// How much memory they take.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + self.sets.iter().map(Set::bytes).sum::<usize>()
    }
}

impl<P: Serialize + DeserializeOwned> Rows<P> {
    /// Them as a message: what `pack` makes of the cells, the compressed rest, and the length of the first.
    pub fn encode_with(&self, pack: impl FnOnce(&mut Vec<Entry>) -> Vec<u8>) -> Vec<u8> {
        let cells = pack(&mut self.cells.iter().map(|cell| Entry::from_bits(cell << Flags::BITS)).collect());
        [&cells[..], &encode(&(&self.purpose, &self.sets)), &(cells.len() as u64).to_le_bytes()].concat()
    }

    pub fn from_encoded(bytes: &[u8]) -> Self {
        let parts = bytes
            .split_last_chunk()
            .and_then(|(all, at)| all.split_at_checked(u64::from_le_bytes(*at) as usize));
        let (cells, rest) = parts.expect("rows as they were encoded");
        let (purpose, sets) = decode(rest);
        Self {
            purpose,
            cells: Entry::decode(cells).into_iter().map(|it| it.bits() >> Flags::BITS).collect(),
            sets,
        }
    }
}

/// How many cells a row takes.
pub(crate) fn width(layout: &RowLayout) -> usize {
    cells_for(layout.registers.len())
}

pub(crate) fn cells_for(columns: usize) -> usize {
    columns.div_ceil(IDS_PER_CELL).max(1)
}

#[inline(always)]
fn shift(column: usize) -> u32 {
    (IDS_PER_CELL - 1 - column % IDS_PER_CELL) as u32 * Id::BITS
}

#[inline(always)]
pub(crate) fn pack(columns: &[usize], registers: &[Id], cells: &mut Vec<u128>) {
    let id = |register: usize, column| u128::from(registers[register].bits()) << shift(column);
    match *columns {
        [] => cells.push(0),
        [a, b] => cells.push(id(a, 0) | id(b, 1)),
        [a, b, c] => cells.push(id(a, 0) | id(b, 1) | id(c, 2)),
        _ => cells.extend(
            columns
                .chunks(IDS_PER_CELL)
                .map(|cell| cell.iter().zip(0..).map(|(&it, n)| id(it, n)).sum::<u128>()),
        ),
    }
}

#[inline(always)]
pub(crate) fn column(row: &[u128], column: usize) -> Id {
    Id::from_bits((row[column / IDS_PER_CELL] >> shift(column)) as u64)
}

#[inline(always)]
pub(crate) fn unpack(layout: &RowLayout, row: &[u128], registers: &mut [Id]) {
    let id = |column| Id::from_bits((row[0] >> shift(column)) as u64);
    match layout.registers[..] {
        [a, b] => (registers[a], registers[b]) = (id(0), id(1)),
        [a, b, c] => (registers[a], registers[b], registers[c]) = (id(0), id(1), id(2)),
        _ => layout
            .registers
            .iter()
            .enumerate()
            .for_each(|(place, &register)| registers[register] = column(row, place)),
    }
}

/// The set that the value of a row's set variable refers to, if it does.
#[inline(always)]
pub(crate) fn reference(value: Id) -> Option<usize> {
    value.bits().checked_sub(FIRST_REFERENCE).map(|number| number as usize)
}

/// Gives each set that rows refer to another number.
fn renumber(layout: &RowLayout, cells: &mut [u128], mut new: impl FnMut(usize) -> usize) {
    let last = layout.registers.len() - 1;
    for row in cells.chunks_exact_mut(width(layout)) {
        if let Some(number) = reference(column(row, last)) {
            row[last / IDS_PER_CELL] ^= ((number ^ new(number)) as u128) << shift(last);
        }
    }
}

/// Cuts sorted rows into the groups that differ only in their last column, if the step treats those as one.
pub(crate) fn groups<'c>(layout: &RowLayout, mut cells: &'c [u128]) -> impl Iterator<Item = &'c [u128]> {
    let (width, is_grouped, set_shift) = (
        width(layout),
        layout.merge == Merge::Unite,
        shift(layout.registers.len().saturating_sub(1)) + Id::BITS,
    );
    std::iter::from_fn(move || {
        let (last, rest) = cells.get(..width)?.split_last()?;
        let is_alike = |row: &&[u128]| {
            row[width - 1] >> set_shift == last >> set_shift && (width == 1 || row[..width - 1] == *rest)
        };
        let rows = if is_grouped { cells.chunks_exact(width).take_while(is_alike).count() } else { 1 };
        cells.split_off(..rows * width)
    })
}

/// The rows that all `messages` have for one purpose, sorted, and the sets that they refer to.
pub(crate) fn combine<P>(layout: &RowLayout, messages: &mut [Rows<P>]) -> (Vec<u128>, Sets) {
    let mut sets = Sets::default();
    for rows in messages.iter_mut().filter(|rows| !rows.sets.is_empty()) {
        let numbers: Vec<usize> = rows.sets.drain(..).map(|set| sets.number(set)).collect();
        renumber(layout, &mut rows.cells, |position| numbers[position]);
    }
    let mut cells = mem::take(&mut messages[0].cells);
    cells.reserve_exact(messages.iter().map(|rows| rows.cells.len()).sum());
    messages.iter_mut().for_each(|rows| cells.extend(mem::take(&mut rows.cells)));
    sort(&mut cells, width(layout));
    if let (Merge::KeepLeast(last), []) = (layout.merge, &layout.extremes[..]) {
        // Every partition keeps the same row for a key, so that row's term gets linked to the matches of all partitions.
        let (key, mut before) = (0..layout.registers.len() - last, None);
        let kept = cells.chunks_exact(width(layout)).filter(|&row| {
            before
                .replace(row)
                .is_none_or(|before| key.clone().any(|at| column(before, at) != column(row, at)))
        });
        cells = kept.flatten().copied().collect();
    }
    (cells, sets)
}

/// Sorts rows of `width` cells, and leaves one of each.
pub(crate) fn sort(cells: &mut Vec<u128>, width: usize) {
    match width {
        1 => {
            sort_numbers(cells);
            cells.dedup();
        }
        2 => {
            let mut rows = cells.as_chunks::<2>().0.to_vec();
            rows.sort_unstable();
            rows.dedup();
            *cells = rows.into_flattened();
        }
        _ => {
            let mut rows: Vec<&[u128]> = cells.chunks_exact(width).collect();
            rows.sort_unstable();
            rows.dedup();
            *cells = rows.concat();
        }
    }
}

/// Rows on their way out. They must be [taken](Self::take) and sent before the exchange ends.
pub(crate) struct RowOutbox<'a, P> {
    partitions: usize,
    /// For each purpose that has rows, their cells by partition and then for everyone.
    lists: Vec<(P, &'a RowLayout, Vec<Vec<u128>>)>,
    places: HashMap<P, usize>,
    latest: usize,
    cells: usize,
    sets: Sets,
}

impl<'a, P: Copy + Eq + Hash> RowOutbox<'a, P> {
    pub fn new(partitions: usize) -> Self {
        Self {
            partitions,
            lists: Vec::new(),
            places: HashMap::new(),
            latest: 0,
            cells: 0,
            sets: Sets::default(),
        }
    }

    #[inline]
    pub fn push(&mut self, purpose: P, layout: &'a RowLayout, to: Address, registers: &[Id]) {
        if self.lists.get(self.latest).is_none_or(|latest| latest.0 != purpose) {
            self.latest = *self.places.entry(purpose).or_insert_with(|| {
                self.lists.push((purpose, layout, vec![Vec::new(); self.partitions + 1]));
                self.lists.len() - 1
            });
        }
        let list = if let Address::Partition(partition) = to { partition } else { self.partitions };
        pack(&layout.registers, registers, &mut self.lists[self.latest].2[list]);
        self.cells += width(layout);
    }

    /// Returns the value that refers to `set` in rows, until they are [taken](Self::take).
    #[inline]
    pub fn refer_to(&mut self, set: &mut Set) -> Id {
        let number = self.sets.number(set.clone());
        // With the same allocation, the next comparison is one of pointers.
        if !Arc::ptr_eq(&set.members, &self.sets.all()[number].members) {
            *set = self.sets.all()[number].clone();
        }
        Id::from_bits(FIRST_REFERENCE + number as u64)
    }

    /// The same for the set of these sorted `members`.
    #[inline]
    pub fn refer_to_members(&mut self, members: &[Id]) -> Id {
        let hash = hash(members);
        let number = self
            .sets
            .find(hash, members)
            .unwrap_or_else(|| self.sets.number(Set { hash, members: members.into() }));
        Id::from_bits(FIRST_REFERENCE + number as u64)
    }

    /// How many cells would fill as much memory as what is here.
    #[inline]
    pub fn size(&self) -> usize {
        self.cells + self.sets.member_count / 2
    }

    /// Drops the duplicates among the rows that may have some.
    pub fn deduplicate(&mut self) {
        for (_, layout, lists) in self.lists.iter_mut().filter(|(_, layout, _)| layout.may_repeat) {
            for cells in lists {
                self.cells -= cells.len();
                sort(cells, width(layout));
                self.cells += cells.len();
            }
        }
    }

    /// Hands all rows to `send`, as messages that each have the sets which they refer to.
    pub fn take(&mut self, mut send: impl FnMut(Address, Rows<P>)) {
        let Self { lists, sets: all_sets, partitions, .. } = mem::replace(self, Self::new(self.partitions));
        // For each set, the last message that has it, and its position there.
        let (mut places, mut message) = (vec![(0, 0); all_sets.all().len()], 0);
        for (purpose, layout, lists) in lists {
            let addresses = (0..partitions).map(Address::Partition).chain([Address::Everyone]);
            for (address, mut cells) in addresses.zip(lists).filter(|(_, cells)| !cells.is_empty()) {
                let mut sets = Vec::new();
                message += 1;
                if layout.merge == Merge::Unite && !places.is_empty() {
                    renumber(layout, &mut cells, |number| {
                        if places[number].0 != message {
                            places[number] = (message, sets.len());
                            sets.push(all_sets.all()[number].clone());
                        }
                        places[number].1
                    });
                }
                cells.shrink_to_fit();
                send(address, Rows { purpose, cells, sets });
            }
        }
    }
}
