//! Whether a release loses more than its source [may](Expectation).
//!
//! A delivery that lacks one table of many is hardly smaller as a whole. So the limit also holds for each predicate and each class.
//! The [change](super::kinds) tells which of those shrink, and the latest version is asked only whether they have had enough triples for that.

use std::collections::HashMap;

use tessera_api::Expectation;
use tessera_catalog::Catalog;
use tessera_node::Error;

use super::kinds::Change;
use super::origins::Batches;

impl Batches {
    /// Describes a loss beyond the `limit`, if the `change` is one.
    pub async fn excess_loss(
        &self,
        catalog: &Catalog,
        change: Change,
        limit: Expectation,
    ) -> Result<Option<String>, Error> {
        let (Change { rows: [came, went], held, graphs, is_shown, kinds }, Some(percent)) =
            (change, limit.max_loss_percent)
        else {
            return Ok(None);
        };
        let describe = move |lost: u64, held: u64, what: &str| {
            let share = 100.0 * lost as f64 / held.max(lost) as f64;
            format!(
                "{lost} of the {} {what} ({share:.0}%), and its source may lose {percent}%",
                held.max(lost)
            )
        };
        let lost = went.saturating_sub(came);
        if held < limit.needed_for(lost) {
            return Ok(Some(describe(lost, held, "triples")));
        }
        let mut sums = HashMap::<_, [i64; 2]>::new();
        for ((predicate, class), counts) in kinds {
            for kind in class.map(Some).into_iter().chain([None]) {
                let sum = sums.entry((predicate.clone(), kind)).or_default();
                *sum = [sum[0] + counts.waiting, sum[1] + counts.gained];
            }
        }
        let mut losses = Vec::from_iter(sums.into_iter().filter(|(_, [_, gained])| *gained < 0));
        losses.sort_by_cached_key(|(kind, [_, gained])| (*gained, kind.1.is_none(), kind.clone()));
        let reader = self.versions.open_in(catalog, None)?;
        reader.mark_heavy();
        let find = move |closure: &tessera_query::Closure| {
            for ((predicate, class), [waiting, gained]) in losses {
                let lost = gained.unsigned_abs();
                let needed = limit.needed_for(lost);
                if needed <= limit.min_triples {
                    break;
                }
                let enough = needed.saturating_add_signed(-waiting);
                let stored = match is_shown {
                    true => closure.count_in(&graphs, &predicate, class.as_deref(), enough)?,
                    false => 0,
                };
                let held = stored.saturating_add_signed(waiting);
                if (limit.min_triples..needed).contains(&held) {
                    let what =
                        class.map_or(format!("triples with {predicate}"), |it| format!("members of {it}"));
                    return Ok(Some(describe(lost, held, &what)));
                }
            }
            Ok(None)
        };
        reader.run(find).await
    }
}
