//! The members of groups, which [`Operator::Reduce`](crate::plan::Operator::Reduce) takes in.
//!
//! A single plan finds each match once, so its members are simply counted where they are found. But after a change there
//! is a plan for each atom that changed, and two of them may find the same match. Each such member is sent to the
//! partition that it hashes to, which drops the duplicates.

use std::mem;

use tessera_store::Id;

use super::rows;
use crate::{
    algorithms::{hash_words, sort_by_bits},
    dataflow::{Channel, Delivery, Exchange, Item, Outbox, Payload, Port},
    plan::Reduction,
};

const MEMBERS: Channel<Vec<u128>> = Channel::new("members of groups");
/// So many counts are added up at a time, which stays within a core's own cache.
const UNSORTED_MAX: usize = 1 << 15;

impl Item for u128 {}

/// So many members have one key and one value.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct MemberCount {
    pub key: Id,
    pub value: Id,
    pub times: u64,
}

impl Item for MemberCount {}

fn add_up(counts: &mut Vec<MemberCount>) {
    sort_by_bits(counts, |it| u128::from(it.key.bits()) << Id::BITS | u128::from(it.value.bits()));
    counts.dedup_by(|later, kept| {
        let is_same = (later.key, later.value) == (kept.key, kept.value);
        kept.times += if is_same { later.times } else { 0 };
        is_same
    });
}

/// Which of so many `places` a member goes to. Another `seed` gives an independent choice.
fn place(cells: &[u128], seed: u64, places: usize) -> usize {
    let words = cells.iter().flat_map(|&cell| [cell as u64, (cell >> 64) as u64]);
    ((u128::from(hash_words(seed, words.chain([seed]))) * places as u128) >> 64) as usize
}

/// Members on their way out.
pub(crate) struct MemberOutbox {
    repeating: Outbox<u128>,
    cells: Vec<u128>,
    counts: Vec<MemberCount>,
}

impl MemberOutbox {
    pub fn new(exchange: &Exchange) -> Self {
        Self { repeating: Outbox::new(MEMBERS, exchange), cells: Vec::new(), counts: Vec::new() }
    }

    #[inline]
    pub fn push(
        &mut self,
        reduction: &Reduction,
        registers: &[Id],
        here: &mut Members,
        exchange: &mut Exchange,
    ) {
        if reduction.may_repeat {
            self.cells.clear();
            rows::pack(&reduction.terms, registers, &mut self.cells);
            let partition = place(&self.cells, 1, exchange.execution.owners.len());
            return self.repeating.append(exchange, partition, |list| list.extend_from_slice(&self.cells));
        }
        let [key, value] = [0, 1].map(|place| registers[reduction.terms[place]]);
        match self.counts.last_mut() {
            Some(last) if (last.key, last.value) == (key, value) => last.times += 1,
            _ => self.counts.push(MemberCount { key, value, times: 1 }),
        }
        if self.counts.len() == UNSORTED_MAX {
            self.keep_counts(here, exchange);
        }
    }

    fn keep_counts(&mut self, here: &mut Members, exchange: &mut Exchange) {
        add_up(&mut self.counts);
        here.counted.extend((!self.counts.is_empty()).then(|| exchange.keep(self.counts.clone())));
        self.counts.clear();
    }

    /// Sends what is left, and returns the port that brings the members for this worker.
    pub fn flush(
        &mut self,
        here: &mut Members,
        exchange: &mut Exchange,
    ) -> impl Port<Output = Members> + use<> {
        self.repeating.flush(exchange);
        self.keep_counts(here, exchange);
        MEMBERS.map(|mut arrivals| Members {
            repeating: arrivals.by_partition().flat_map(|(_, messages)| messages).collect(),
            counted: Vec::new(),
        })
    }
}

/// The members that wait at one worker.
#[derive(Default)]
pub(crate) struct Members {
    repeating: Vec<Delivery<Vec<u128>>>,
    counted: Vec<Delivery<Vec<MemberCount>>>,
}

impl Members {
    pub fn append(&mut self, mut other: Self) {
        self.repeating.append(&mut other.repeating);
        self.counted.append(&mut other.counted);
    }

    /// Splits members of so many `terms` into portions that fit the memory, and have no member in common.
    pub fn into_portions(self, terms: usize, exchange: &mut Exchange) -> Vec<Self> {
        fn items<T: Payload>(deliveries: &[Delivery<T>]) -> usize {
            deliveries.iter().map(|delivery| delivery.items).sum()
        }
        let room = exchange.budget.sorted_entries.max(32) / 4;
        let count = (items(&self.repeating) + items(&self.counted)).div_ceil(room);
        if count <= 1 {
            return vec![self];
        }
        let (mut portions, mut lists) =
            (Vec::from_iter((0..count).map(|_| Self::default())), vec![Vec::new(); count]);
        for delivery in self.repeating {
            for member in delivery.open().chunks(rows::cells_for(terms)) {
                lists[place(member, 2, count)].extend_from_slice(member);
            }
            for (portion, list) in portions.iter_mut().zip(&mut lists).filter(|(_, list)| !list.is_empty()) {
                portion.repeating.push(exchange.keep(mem::take(list)));
            }
        }
        self.counted
            .into_iter()
            .zip(0..)
            .for_each(|(delivery, number)| portions[number % count].counted.push(delivery));
        portions
    }

    /// Sorted, with one for each key and value.
    pub fn into_counts(self, terms: usize) -> Vec<MemberCount> {
        let (mut cells, width) =
            (Vec::from_iter(self.repeating.into_iter().flat_map(Delivery::open)), rows::cells_for(terms));
        rows::sort(&mut cells, width);
        let once = |row| MemberCount { key: rows::column(row, 0), value: rows::column(row, 1), times: 1 };
        let mut counts = Vec::from_iter(cells.chunks(width).map(once));
        self.counted.into_iter().for_each(|delivery| counts.extend(delivery.open()));
        add_up(&mut counts);
        counts
    }
}
