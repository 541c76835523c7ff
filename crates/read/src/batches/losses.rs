//! Whether a release loses more than its source [may](Expectation).
//!
//! A delivery that lacks one table of many is hardly smaller as a whole. So the limit also holds for each predicate and each class.
//! A difference tells which of those shrink, and the latest version is asked only whether they have had enough triples for that.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_api::Expectation;
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_writes::Kinds;

use super::chunks::with_chunk;
use super::origins::Batches;

const CHUNKS_AT_ONCE: usize = 4;

impl Batches {
    /// The sums of the rows of some stored batches.
    pub async fn kinds_in(&self, batches: &[Arc<Batch>]) -> Result<Kinds, Error> {
        let (chunks, node) =
            (Vec::from_iter(batches.iter().flat_map(|it| it.chunks.clone())), &self.versions.node);
        let each = stream::iter(chunks)
            .map(|it| with_chunk(node, it, |chunk| Kinds::of(&chunk)))
            .buffer_unordered(CHUNKS_AT_ONCE);
        Ok(each
            .try_fold(Kinds::default(), async |mut all, one| Ok((all.add(&one, 1), all).1))
            .boxed()
            .await?)
    }

    /// Describes a loss of a `release` beyond the `limit`. Its `rows` are stored in addition to those of the batches of the `head`, or in their place.
    pub async fn excess_loss(
        &self,
        catalog: &Catalog,
        (release, mut rows): (&tessera_api::Source, Kinds),
        head: &[Arc<Batch>],
        limit: Expectation,
    ) -> Result<Option<String>, Error> {
        let (Some(last), Some(percent)) = (head.last(), limit.max_loss_percent) else { return Ok(None) };
        let latest = catalog.latest().version;
        let is_shown =
            |it: &Arc<Batch>| release.difference().is_some() && !it.is_in_draft() && it.version <= latest;
        let shown = head.iter().take_while(|it| is_shown(it)).count();
        let unshown = self.kinds_in(&head[shown..]).await?;
        if release.difference().is_none() {
            rows.add(&unshown, -1);
        }
        let describe = move |lost: u64, held: u64, what: &str| {
            let share = 100.0 * lost as f64 / held.max(lost) as f64;
            format!(
                "{lost} of the {} {what} ({share:.0}%), and its source may lose {percent}%",
                held.max(lost)
            )
        };
        let (lost, held) = (rows.total().min(0).unsigned_abs(), last.delivered_triples());
        if held < limit.needed_for(lost) {
            return Ok(Some(describe(lost, held, "triples")));
        }
        let (graph, reader) = (release.graph.clone(), self.versions.open_in(catalog, None)?);
        reader.mark_heavy();
        let find = move |closure: &tessera_query::Closure| {
            for (kind @ (predicate, class), lost) in rows.losses() {
                let (needed, waiting) = (limit.needed_for(lost), unshown.get(kind));
                if needed <= limit.min_triples {
                    break;
                }
                let enough = needed.saturating_add_signed(-waiting);
                let stored = if shown == 0 {
                    0
                } else {
                    closure.count_in(graph.as_deref(), predicate, class.as_deref(), enough)?
                };
                let held = stored.saturating_add_signed(waiting);
                if (limit.min_triples..needed).contains(&held) {
                    let what = class
                        .as_ref()
                        .map_or(format!("triples with {predicate}"), |it| format!("members of {it}"));
                    return Ok(Some(describe(lost, held, &what)));
                }
            }
            Ok(None)
        };
        reader.run(find).await
    }
}
