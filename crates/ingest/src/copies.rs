//! Gives a chunk its copies, passing over nodes that are dead, full or slow. Before the chunk is recorded they are [read back](crate::reading_back).

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_catalog::{Catalog, Holder, NewFile, NodeId, policy};
use tessera_consensus::addressee;
use tessera_node::Error;
use tokio::time::sleep;

use crate::Uploads;

/// If a copy takes this much longer than three times the others, a further node is asked too.
const PATIENCE: Duration = Duration::from_secs(1);
/// A node sends so many such copies at a time. If it is its own link that makes all copies late, more would only make them later.
pub(crate) const EXTRA_COPIES_MAX: usize = 3;

/// A node that has failed, or was overtaken in this way, is asked last for this long.
const SLOW_FOR: Duration = Duration::from_secs(10);

/// The holders of a new file that the catalog would count now: they are up, and have not restarted.
pub(crate) fn counted(catalog: &Catalog, file: &NewFile) -> Vec<Holder> {
    let counts = |holder: &Holder| catalog.is_up(holder.node) && catalog.holder(holder.node) == Some(*holder);
    file.holders.iter().copied().filter(counts).collect()
}

/// Whether the catalog would take a chunk that has these holders.
pub(crate) fn are_enough(catalog: &Catalog, holders: &[Holder]) -> bool {
    catalog.keeps_chunk(holders.iter().map(|holder| holder.node))
}

impl Uploads {
    /// Adds holders to `file` until it is synced on as many machines as a batch needs.
    pub(crate) async fn complete_copies(&self, file: &mut NewFile, content: Bytes) -> Result<(), Error> {
        let catalog = &self.node.consensus.local();
        file.holders = counted(catalog, file);
        let held = Vec::from_iter(file.holders.iter().map(|holder| holder.node));
        let mut candidates = policy::chunk_holders(catalog, file.label.id, &held, &catalog.usable_nodes());
        let slow = self.node.consensus.slow_nodes();
        let was_slow = |node| self.node.since_failure(catalog, node).is_some_and(|it| it < SLOW_FOR);
        candidates.sort_by_cached_key(|node| (slow.contains(node), was_slow(*node)));

        let (label, content) = (file.label, &content);
        let mut untried = candidates.iter().map(|&node| async move {
            let to = addressee(catalog, node);
            let put = self.node.files.put(&to, label, content.clone());
            if tessera_failpoints::planted("early-acknowledgement")
                && catalog.machine(node) != self.node.config.machine
            {
                return (node, Ok(()));
            }
            (node, self.node.while_up(node, put).await.and_then(|put| put))
        });
        let wanted = catalog.settings.copies().batch.saturating_sub(file.holders.len());
        let mut puts: FuturesUnordered<_> = untried.by_ref().take(wanted).collect();
        let (started, mut patience, mut failure) = (Instant::now(), 2 * PATIENCE, None);
        let mut extra_copies = Vec::new();
        while !are_enough(catalog, &file.holders) {
            // All the copies so far may be in one zone.
            if puts.is_empty() {
                puts.extend(untried.next());
            }
            let has_spare = untried.len() > 0;
            let late = async {
                sleep(patience).await;
                self.extra_copies.acquire().await
            };
            let ended = tokio::select! {
                biased;
                ended = puts.next() => ended,
                permit = late, if has_spare => {
                    extra_copies.push(permit);
                    puts.extend(untried.next());
                    patience *= 2;
                    continue;
                }
            };
            match ended {
                Some((node, Ok(()))) => {
                    // As the node was known before the copy was sent: if it has restarted, this counts for nothing.
                    file.holders.extend(catalog.holder(node));
                    patience = PATIENCE + 2 * started.elapsed();
                }
                Some((node, Err(error))) => {
                    self.node.note_failure(node);
                    failure = Some(format!("{}: {error}", catalog.name(node)));
                    puts.extend(untried.next());
                }
                None => return Err(too_few_machines(catalog, failure)),
            }
        }
        let is_holder = |node: &NodeId| file.holders.iter().any(|holder| holder.node == *node);
        candidates[..wanted]
            .iter()
            .filter(|node| !is_holder(node))
            .for_each(|node| self.node.note_failure(*node));
        Ok(())
    }
}

pub(crate) fn too_few_machines(catalog: &Catalog, failure: Option<String>) -> Error {
    let reason = failure.unwrap_or_else(|| "too few are up".to_owned());
    Error::unavailable(format!(
        "a batch must be saved on {} machines, but {reason}",
        catalog.settings.copies().batch
    ))
}
