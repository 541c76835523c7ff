//! Rows: partial matches on their way to the partition that has their next atom.
//!
//! A row holds only the registers that later steps need, three to a cell, with the key to be looked up first. So sorting
//! the cells both brings duplicates together and puts the look-ups in order.
//!
//! The carried set comes last, so that rows that differ only in it are sorted together. In place of one value it may have
//! a reference to one of the sets that the message brings along.

use std::{mem, sync::Arc};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_store::Id;

use super::{sink::StepId, texts, values::SetValues};
use crate::{
    exchange::{Address, Channel, Exchange, Payload},
    plan::{Merge, Plan, RowLayout},
    sets::{Packer, Set, Sets},
    sort::sort_by_bits,
};

const IDS_PER_CELL: usize = 3;
/// No term's id is this high. Added to the number of a set, it makes a reference to it.
const FIRST_REFERENCE: u64 = 3 << (Id::BITS - 2);

pub(crate) const ROWS: Channel<Rows> = Channel::new("rows");

/// Rows for one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub(super) step_id: StepId,
    pub(super) cells: Vec<u128>,
    pub(super) sets: Vec<Set>,
}

impl Payload for Rows {
    fn bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + self.sets.iter().map(Set::bytes).sum::<usize>()
    }
}

/// How many cells a row takes.
pub(super) fn width(layout: &RowLayout) -> usize {
    cells_for(layout.registers.len())
}

pub(super) fn cells_for(columns: usize) -> usize {
    columns.div_ceil(IDS_PER_CELL).max(1)
}

#[inline(always)]
fn shift(column: usize) -> u32 {
    (IDS_PER_CELL - 1 - column % IDS_PER_CELL) as u32 * Id::BITS
}

#[inline(always)]
pub(super) fn pack(columns: &[usize], registers: &[Id], cells: &mut Vec<u128>) {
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
pub(super) fn column(row: &[u128], column: usize) -> Id {
    Id::from_bits((row[column / IDS_PER_CELL] >> shift(column)) as u64)
}

#[inline(always)]
pub(super) fn unpack(layout: &RowLayout, row: &[u128], registers: &mut [Id]) {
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
pub(super) fn reference(value: Id) -> Option<usize> {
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
pub(super) fn groups<'c>(layout: &RowLayout, mut cells: &'c [u128]) -> impl Iterator<Item = &'c [u128]> {
    let (width, is_grouped, set_shift) = (
        width(layout),
        layout.merge != Merge::KeepAll,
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

/// Makes `values` those of a group's set variable, given the `sets` that it refers to.
#[inline]
pub(super) fn unpack_set(layout: &RowLayout, group: &[u128], sets: &Sets, values: &mut SetValues) {
    let all = group.chunks_exact(width(layout)).map(|row| column(row, layout.registers.len() - 1));
    values.replace(all.clone().take_while(|&value| reference(value).is_none()));
    all.rev().map_while(reference).for_each(|number| values.add_set(&sets.all()[number]));
}

/// The rows that all `messages` have for one step, sorted, and the sets that they refer to.
pub(super) fn combine(layout: &RowLayout, messages: &mut [Rows]) -> (Vec<u128>, Sets) {
    let mut sets = Sets::default();
    for rows in messages.iter_mut().filter(|rows| !rows.sets.is_empty()) {
        let numbers: Vec<usize> = rows.sets.drain(..).map(|set| sets.number(set)).collect();
        renumber(layout, &mut rows.cells, |position| numbers[position]);
    }
    let mut cells = mem::take(&mut messages[0].cells);
    cells.reserve_exact(messages.iter().map(|rows| rows.cells.len()).sum());
    messages.iter_mut().for_each(|rows| cells.extend(mem::take(&mut rows.cells)));
    sort(&mut cells, width(layout));
    if layout.merge == Merge::KeepLeast {
        // The least row for a key is the same at every partition, so it links all their matches together.
        cells = groups(layout, &cells).flat_map(|group| &group[..width(layout)]).copied().collect();
    }
    (cells, sets)
}

/// Sorts rows of `width` cells, and leaves one of each.
pub(super) fn sort(cells: &mut Vec<u128>, width: usize) {
    match width {
        1 => {
            sort_by_bits(cells, |&cell| cell);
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

/// Rows on their way out. It must be flushed before the next barrier.
#[derive(Default)]
pub(super) struct RowOutbox<'a> {
    /// For each step that has rows, its cells by partition and then for everyone.
    steps: Vec<(StepId, &'a RowLayout, Vec<Vec<u128>>)>,
    places: HashMap<StepId, usize>,
    latest: usize,
    cells: usize,
    sets: Sets,
}

impl<'a> RowOutbox<'a> {
    #[inline]
    pub fn push(
        &mut self,
        step_id: StepId,
        layout: &'a RowLayout,
        to: Address,
        registers: &[Id],
        partitions: usize,
    ) {
        if self.steps.get(self.latest).is_none_or(|latest| latest.0 != step_id) {
            self.latest = *self.places.entry(step_id).or_insert_with(|| {
                self.steps.push((step_id, layout, vec![Vec::new(); partitions + 1]));
                self.steps.len() - 1
            });
        }
        let list = if let Address::Partition(partition) = to { partition } else { partitions };
        pack(&layout.registers, registers, &mut self.steps[self.latest].2[list]);
        self.cells += width(layout);
    }

    /// What stands for `set` in the rows that are pushed before the next flush.
    #[inline]
    pub fn refer_to(&mut self, set: &mut Set) -> Id {
        let number = self.sets.find(set.hash, &set.members).unwrap_or_else(|| self.sets.number(set.clone()));
        // The same copy is then recognised at a glance.
        if !Arc::ptr_eq(&set.members, &self.sets.all()[number].members) {
            *set = self.sets.all()[number].clone();
        }
        Id::from_bits(FIRST_REFERENCE + number as u64)
    }

    /// How many cells would fill as much memory as what is here.
    #[inline]
    pub fn size(&self) -> usize {
        self.cells + self.sets.member_count / 2
    }

    /// Drops the duplicates among the rows that may have some.
    pub fn deduplicate(&mut self) {
        for (_, layout, lists) in self.steps.iter_mut().filter(|(_, layout, _)| layout.may_repeat) {
            for cells in lists {
                self.cells -= cells.len();
                sort(cells, width(layout));
                self.cells += cells.len();
            }
        }
    }

    /// Sends the rows of these `plans`, and asks for the texts that they need. Returns the number of each.
    pub fn flush(&mut self, plans: &[&Plan], exchange: &mut Exchange) -> (u64, u64) {
        let (mut sent, mut requested) = (0, 0);
        let Self { steps, sets, .. } = mem::take(self);
        let mut packer = Packer::new(&sets);
        for (step_id, layout, lists) in steps {
            let addresses = (0..lists.len() - 1).map(Address::Partition).chain([Address::Everyone]);
            for (address, mut cells) in addresses.zip(lists).filter(|(_, cells)| !cells.is_empty()) {
                cells.shrink_to_fit();
                sent += (cells.len() / width(layout)) as u64;
                if layout.merge == Merge::Unite && sets.member_count > 0 {
                    renumber(layout, &mut cells, |number| packer.position(number));
                }
                if !layout.texts.is_empty() {
                    requested +=
                        texts::request(texts::needed(plans[step_id.plan], layout, &cells), address, exchange);
                }
                exchange.send(ROWS, address, Rows { step_id, cells, sets: packer.finish_message() });
            }
        }
        (sent, requested)
    }
}
