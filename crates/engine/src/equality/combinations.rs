//! Counts the combinations of one term's values that a rule is about to compare. A merged term has the values of all its members.

use tessera_store::{Entry, Id, Order, Span};

use crate::{
    dataflow::{Exchange, Sum},
    state::{Age, Store},
};

/// More than any join could try, and few enough to be added up.
const COMBINATIONS_MAX: u64 = 1 << 44;

/// In how many ways `combined` values can be drawn from one key's entries, over all keys of these `lists`. Takes an exchange.
pub(crate) fn count_combinations(
    lists: &[(Id, Order)],
    combined: u32,
    store: &Store,
    exchange: &mut Exchange,
) -> u64 {
    let mut total = 0_u64;
    for (stored, &(predicate, order)) in
        store.stored().flat_map(|it| lists.iter().map(move |list| (it, list)))
    {
        let mut add = |(key, values): (Id, u64)| {
            // Each partition has about as many of a hub's entries.
            let parts = if store.is_spread(order, key) { store.layout.partitions as u64 } else { 1 };
            total = total.saturating_add((values * parts).saturating_pow(combined) / parts);
        };
        let mut list: Option<(Id, u64)> = None;
        store.reader(stored, order, Age::All).for_each(Span::predicate(predicate), |entry: Entry| {
            list.take_if(|it| it.0 != entry.key()).into_iter().for_each(&mut add);
            list.get_or_insert((entry.key(), 0)).1 += u64::from(entry.is_live());
        });
        list.into_iter().for_each(add);
    }
    exchange.complete(Sum(total.min(COMBINATIONS_MAX)))
}
