//! The members of groups, which [`Operator::Reduce`](crate::plan::Operator::Reduce) sends out. Each is packed like a row, and
//! goes to the partition that it hashes to, so that duplicates meet.

use std::mem;

use tessera_store::Id;

use super::rows;
use crate::{
    exchange::{Address, Channel, Delivery, Exchange, Inbox, Item, Outbox},
    store::Store,
};

pub(super) const MEMBERS: Channel<Vec<u128>> = Channel::new("members of groups");

impl Item for u128 {}

/// Which of so many `places` a member goes to. Another `seed` gives an independent choice.
fn place(cells: &[u128], seed: u64, places: usize) -> usize {
    let mix = |hash: u64, word: u64| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    let hash = cells.iter().fold(seed, |hash, &cell| mix(mix(hash, cell as u64), (cell >> 64) as u64));
    ((u128::from(mix(hash, seed)) * places as u128) >> 64) as usize
}

/// Sends the member that the `columns` of the `registers` make up.
pub(super) fn send(
    columns: &[usize],
    registers: &[Id],
    cells: &mut Vec<u128>,
    outbox: &mut Outbox<u128>,
    exchange: &mut Exchange,
) {
    cells.clear();
    rows::pack(columns, registers, cells);
    let partition = place(cells, 1, exchange.execution.owners.len());
    outbox.append(exchange, partition, |list| list.extend_from_slice(cells));
}

/// Those that wait at one worker, duplicates included.
#[derive(Default)]
pub(crate) struct Members(Vec<Delivery<Vec<u128>>>);

impl Members {
    pub fn receive(&mut self, inbox: &mut Inbox, store: &Store) {
        self.0
            .extend(store.stored().flat_map(|stored| inbox.take(MEMBERS, Address::Partition(stored.index))));
    }

    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Splits members of so many `columns` into portions that fit the memory, and have no member in common.
    pub fn into_portions(self, columns: usize, exchange: &mut Exchange) -> Vec<Self> {
        let cells: usize = self.0.iter().map(|delivery| delivery.items).sum();
        let count = (2 * cells).div_ceil(exchange.budget.sorted_entries.max(16));
        if count <= 1 {
            return vec![self];
        }
        let (mut portions, mut lists) =
            (Vec::from_iter((0..count).map(|_| Self::default())), vec![Vec::new(); count]);
        for delivery in self.0 {
            for member in delivery.open().chunks(rows::cells_for(columns)) {
                lists[place(member, 2, count)].extend_from_slice(member);
            }
            for (portion, list) in portions.iter_mut().zip(&mut lists).filter(|(_, list)| !list.is_empty()) {
                portion.0.push(exchange.keep(mem::take(list)));
            }
        }
        portions
    }

    /// The first two columns of each distinct member. Sorted.
    pub fn into_pairs(self, columns: usize) -> Vec<[Id; 2]> {
        let (mut cells, width) =
            (Vec::with_capacity(self.0.iter().map(|it| it.items).sum()), rows::cells_for(columns));
        self.0.into_iter().for_each(|delivery| cells.extend(delivery.open()));
        rows::sort(&mut cells, width);
        cells.chunks(width).map(|row| [rows::column(row, 0), rows::column(row, 1)]).collect()
    }
}
