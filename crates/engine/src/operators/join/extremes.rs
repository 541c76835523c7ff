//! Drops the rows and the matches whose values [cannot decide](Extremes) a comparison, and the keys that can pair nothing.
//!
//! That takes their texts or their owners, and so an exchange. It is therefore done only where a look-up finds a long list: the row is then shipped once more.

use std::rc::Rc;

use hashbrown::HashMap;
use tessera_rules::{Deciding, Extremes};
use tessera_store::{Entry, Id, Order, Span};

use super::{
    lookup::{Lookup, Pattern},
    partial::{PartialMatch, Position, Reached, until_enough},
    sink::{Sink, StepId},
    texts::{Requests, RowTexts, by_partition},
};
use crate::{
    dataflow::{Address, Exchange},
    operators::rows,
    plan::{Merge, Needed, Probe, RowLayout, Thinning},
    state::{Age, Store},
};

/// A list that is not reduced to its extremes must be this many times longer to be worth the shipping of its rows.
const UNCOMPARED_FACTOR: usize = 8;

/// Which step has read a list, at which partition, and what it looked up.
pub(super) type ListId = (StepId, usize, Pattern);

/// A predicate, a key and a term. By subject it asks whether that loop is missing, and by object whether another term has the key.
type Question = (Order, (Id, (Id, Id)));

/// The values of long lists, for the rows of one exchange.
#[derive(Default)]
pub(super) struct Lists {
    lists: HashMap<ListId, (Needed, Rc<[Id]>)>,
    pub values: usize,
}

impl Lists {
    pub fn add(&mut self, id: ListId, needed: Needed, values: impl Iterator<Item = Id>) {
        self.lists.entry(id).or_insert_with(|| (needed, values.inspect(|_| self.values += 1).collect()));
    }

    pub fn get(&self, id: ListId) -> Option<Rc<[Id]>> {
        Some(self.lists.get(&id)?.1.clone())
    }

    fn literals(&self) -> Vec<Id> {
        let compared = self.lists.values().filter(|it| matches!(it.0, Needed::Extremes(_)));
        by_partition(compared.flat_map(|it| it.1.iter().copied()).collect())
    }

    pub fn request_texts(&self, requests: &mut Requests, exchange: &mut Exchange) {
        if let Some(own) = self.lists.keys().map(|it| it.1).min() {
            requests.add(self.literals(), Address::Partition(own), exchange);
        }
    }

    /// Leaves only the extremes of each list, once those `texts` have been brought.
    pub fn thin(&mut self, texts: &mut RowTexts, store: &Store) {
        texts.brought.add_own(&self.literals(), store);
        for (needed, values) in self.lists.values_mut() {
            let Needed::Extremes(deciding) = needed else { continue };
            let mut extremes = Extremes::new(*deciding);
            texts.brought.for_each(values, |&it| it, store, |&value, text| extremes.push(value, text));
            *values = by_partition(extremes.kept(usize::MAX).collect()).into();
        }
    }

    pub fn has_keys(&self) -> bool {
        self.lists.values().any(|it| matches!(it.0, Needed::SharedKeys { .. }))
    }

    /// Leaves only the [shared keys](Needed::SharedKeys) in each list of keys. Takes two exchanges.
    pub fn thin_keys(&mut self, store: &Store, exchange: &mut Exchange) {
        let (mut lists, mut questions) = (Vec::new(), Vec::new());
        for (&(_, _, [_, term, _]), (needed, keys)) in &mut self.lists {
            let Needed::SharedKeys { predicate, link } = *needed else { continue };
            questions.push((Order::BySubject, (link, (term, term))));
            questions.extend(keys.iter().map(|&key| (Order::ByObject, (predicate, (key, term)))));
            lists.push(keys);
        }
        let answer = |index: usize, asked: Vec<Question>| {
            let partition = store.partition(index).expect("it was asked");
            let [mut links, mut holders] =
                [Order::BySubject, Order::ByObject].map(|it| store.reader(partition, it, Age::All));
            let may_add = |(order, (predicate, (key, term)))| {
                if order == Order::BySubject {
                    return !links.get(Entry::new(predicate, key, term)).is_some_and(Entry::is_live);
                }
                let (mut span, mut read, mut is_shared) =
                    (Span::key(predicate, key), Vec::new(), store.is_spread(order, key));
                while !is_shared && holders.read(&mut span, &mut read) {
                    is_shared = read.iter().any(|it| it.is_live() && it.value() != term);
                }
                is_shared
            };
            asked.into_iter().map(may_add).map(u8::from).collect()
        };
        let answers = exchange.ask(questions.into_iter().map(|it| (it.1.1.0.partition(), it)), answer);
        let mut may_add = answers.into_iter().flatten().map(|it: u8| it == 1);
        for keys in lists {
            let mut next = || may_add.next().expect("an answer to each question");
            let lacks_loop = next();
            *keys = keys.iter().copied().filter(|_| next() || lacks_loop).collect();
        }
    }
}

/// Of the rows in `cells` that differ only in one of the layout's [extremes](RowLayout::extremes), returns those that may decide, in the same order.
pub(super) fn thin_rows(layout: &RowLayout, cells: &[u128], texts: &RowTexts) -> Vec<u128> {
    let (mut rows, columns) =
        (Vec::from_iter(cells.chunks_exact(rows::width(layout))), layout.registers.len());
    let column = |register| layout.registers.iter().position(|&it| it == register).expect("rows have it");
    let compared = || layout.extremes.iter().map(|&(register, deciding)| (column(register), deciding));
    for value in compared() {
        let others = Vec::from_iter((0..columns).filter(|&it| it != value.0));
        rows = extremes_by_key(&mut rows, &others, value, usize::MAX, texts);
    }
    if let Merge::KeepLeast(last) = layout.merge {
        let key = Vec::from_iter(0..columns - last);
        rows = compared().flat_map(|value| extremes_by_key(&mut rows, &key, value, 1, texts)).collect();
    }
    rows.sort();
    rows.dedup();
    rows.concat()
}

fn extremes_by_key<'r>(
    rows: &mut [&'r [u128]],
    key: &[usize],
    (column, deciding): (usize, Deciding),
    unordered_max: usize,
    texts: &RowTexts,
) -> Vec<&'r [u128]> {
    let (key, mut kept) = (|row: &'r [u128]| key.iter().map(|&it| rows::column(row, it)), Vec::new());
    rows.sort_by(|a, b| key(a).cmp(key(b)));
    for group in rows.chunk_by(|a, b| key(a).eq(key(b))) {
        if let [only] = group {
            kept.push(*only);
            continue;
        }
        let mut extremes = Extremes::new(deciding);
        for &row in group {
            extremes.push(row, texts.get(rows::column(row, column)).expect("it came with the row"));
        }
        kept.extend(extremes.kept(unordered_max));
    }
    kept
}

impl<'a> PartialMatch<'a> {
    /// Ships the row again if the matches that `lookup` has at hand are many, and has them thinned meanwhile.
    #[inline(never)]
    pub(super) fn ship_if_long(
        &mut self,
        step: usize,
        (probe, thinning): (&Probe, &Thinning),
        lookup: &Lookup<'a>,
        sink: &mut impl Sink,
    ) -> Option<Reached> {
        let (store, here, wanted) = (self.site.store, self.site.partition.index, lookup.wanted?);
        let list = thinning.list.filter(|_| !lookup.has_more());
        let is_compared = matches!(list, Some(Needed::Extremes(_)));
        let short_max =
            store.execution.tuning.short_list_max * if is_compared { 1 } else { UNCOMPARED_FACTOR };
        (lookup.matches().len() > short_max).then_some(())?;
        let at = Position { step, visit: 1, has_arrived: false };
        if let Some(needed) = list {
            let values = lookup.values().filter(|it| !(is_compared && it.is_resource()));
            sink.thin_list(self.list_id(at, wanted), needed, values);
        }
        // Rows that read a broadcast table meet only if they go to the key's owner.
        let stays = list.is_some() || store.is_spread(probe.order, wanted[1]);
        Some(self.ship(at, Address::Partition(if stays { here } else { wanted[1].partition() }), sink))
    }

    /// Goes on with what is left of the list, if it has been thinned.
    pub(super) fn take_thinned<S: Sink>(
        &mut self,
        at: Position,
        (probe, wanted): (&Probe, Pattern),
        sink: &mut S,
        go_on: &mut impl FnMut(&mut Self, &mut S) -> Reached,
    ) -> Option<Reached> {
        let (step, values) = (&self.plan.steps[at.step], sink.thinned_list(self.list_id(at, wanted))?);
        self.site.count(values.len());
        let try_value = |&value: &Id| {
            self.registers[probe.registers[2]] = value;
            go_on(self, sink)
        };
        Some(until_enough(step, at.step, values.iter().map(try_value)))
    }

    fn list_id(&self, Position { step, visit, .. }: Position, wanted: Pattern) -> ListId {
        (StepId { plan: self.number, step, visit }, self.site.partition.index, wanted)
    }
}
