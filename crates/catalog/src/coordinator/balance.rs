//! Spares an idle leader placing all partitions anew at each look, only to find that they are where they belong.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::{Catalog, Command, NodeId, policy};

/// Copies of segments that are made or given up change the best placement too, but seldom. They are noticed within this time.
const SETTLED_FOR: Duration = Duration::from_secs(10);

/// What was known when the partitions were last found to be in their places.
#[derive(Default)]
pub(super) struct Balance(Option<(Catalog, BTreeSet<NodeId>, Instant)>);

impl Balance {
    /// As [`policy::rebalance`].
    pub fn look(&mut self, catalog: &Catalog, troubled: BTreeSet<NodeId>, now: Instant) -> Option<Command> {
        let is_same = |(seen, its_troubled, at): &(Catalog, _, Instant)| {
            let in_use =
                |it: &Catalog| Vec::from_iter(it.runs.layouts().keys().map(|layout| it.is_in_use(*layout)));
            now < *at + SETTLED_FOR
                && *its_troubled == troubled
                && (&seen.members, seen.runs.layouts(), seen.settings.copies())
                    == (&catalog.members, catalog.runs.layouts(), catalog.settings.copies())
                && in_use(seen) == in_use(catalog)
        };
        if self.0.as_ref().is_some_and(is_same) {
            return None;
        }
        let command = policy::rebalance(catalog, &troubled);
        self.0 = command.is_none().then(|| (catalog.clone(), troubled, now));
        command
    }
}
