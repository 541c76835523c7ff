//! Gives a chunk its copies, passing over nodes that are dead, full or slow.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_catalog::{Catalog, Holder, NewFile, NodeId, policy};
use tessera_consensus::addressee;
use tessera_node::Error;
use tokio::time::timeout;

use crate::Uploads;

/// If a copy takes this much longer than three times the others, a further node is asked too.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node that has failed, or was overtaken in this way, is asked last for this long.
const SLOW_FOR: Duration = Duration::from_secs(10);

/// The holders of a new file that the catalog would count now: they are up, and have not restarted.
pub(crate) fn counted(catalog: &Catalog, file: &NewFile) -> Vec<Holder> {
    let counts = |holder: &Holder| catalog.is_up(holder.node) && catalog.holder(holder.node) == Some(*holder);
    file.holders.iter().copied().filter(counts).collect()
}

impl Uploads {
    /// Adds holders to `file` until it is synced on as many machines as a batch needs.
    pub(crate) async fn complete_copies(&self, file: &mut NewFile, content: Bytes) -> Result<(), Error> {
        let catalog = &self.node.consensus.local();
        file.holders = counted(catalog, file);
        let mut nodes = catalog.usable_nodes();
        nodes.retain(|node| file.holders.iter().all(|it| catalog.machine(it.node) != catalog.machine(*node)));
        let mut candidates = policy::chunk_holders(catalog, file.label.id, &nodes);
        let slow = self.node.consensus.slow_nodes();
        candidates.sort_by_cached_key(|node| (slow.contains(node), self.was_slow(*node)));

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
        let wanted = catalog.copies.batch.saturating_sub(file.holders.len());
        let mut puts: FuturesUnordered<_> = untried.by_ref().take(wanted).collect();
        let (started, mut patience, mut failure) = (Instant::now(), 2 * PATIENCE, None);
        while file.holders.len() < catalog.copies.batch {
            match timeout(patience, puts.next()).await {
                Ok(Some((node, Ok(())))) => {
                    // As the node was known before the copy was sent: if it has restarted, this counts for nothing.
                    file.holders.extend(catalog.holder(node));
                    patience = PATIENCE + 2 * started.elapsed();
                }
                Ok(Some((node, Err(error)))) => {
                    self.note_slow(node);
                    failure = Some(format!("{}: {error}", catalog.name(node)));
                    puts.extend(untried.next());
                }
                Ok(None) => return Err(too_few_machines(catalog, failure)),
                Err(_) => puts.extend(untried.next()),
            }
        }
        let is_holder = |node: &NodeId| file.holders.iter().any(|holder| holder.node == *node);
        candidates[..wanted].iter().filter(|node| !is_holder(node)).for_each(|node| self.note_slow(*node));
        Ok(())
    }

    fn note_slow(&self, node: NodeId) {
        self.slow_nodes.lock().insert(node, Instant::now());
    }

    fn was_slow(&self, node: NodeId) -> bool {
        self.slow_nodes.lock().get(&node).is_some_and(|since| since.elapsed() < SLOW_FOR)
    }
}

pub(crate) fn too_few_machines(catalog: &Catalog, failure: Option<String>) -> Error {
    let reason = failure.unwrap_or_else(|| "too few are up".to_owned());
    Error::unavailable(format!("a batch must be saved on {} machines, but {reason}", catalog.copies.batch))
}
