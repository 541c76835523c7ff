//! Gives a chunk its copies, passing over nodes that are dead, full or slow.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Holder, NewFile, NodeId, policy};
use tokio::time::timeout;

use super::Intake;
use crate::Error;

/// A copy that takes this much longer than thrice the others is raced by a stand-in.
const PATIENCE: Duration = Duration::from_secs(1);

/// For this long after losing such a race, or failing, a node is only a stand-in itself.
const SLOW_FOR: Duration = Duration::from_secs(10);

/// When each node last failed to take a copy in good time.
#[derive(Default)]
pub(super) struct SlowNodes(Mutex<HashMap<NodeId, Instant>>);

impl SlowNodes {
    fn add(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
    }

    fn contains(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|since| since.elapsed() < SLOW_FOR)
    }
}

/// The holders of a new file whose word the catalog would take now.
pub(super) fn counted(catalog: &Catalog, file: &NewFile) -> Vec<Holder> {
    let counts = |holder: &Holder| catalog.is_up(holder.node) && catalog.holder(holder.node) == Some(*holder);
    file.holders.iter().copied().filter(counts).collect()
}

impl Intake {
    /// Adds holders to `file` until it is synced on as many machines as a batch needs.
    pub(super) async fn complete_copies(&self, file: &mut NewFile, content: Bytes) -> Result<(), Error> {
        let catalog = &self.node.consensus.local();
        file.holders = counted(catalog, file);
        let mut nodes = catalog.usable_nodes();
        nodes.retain(|node| file.holders.iter().all(|it| catalog.machine(it.node) != catalog.machine(*node)));
        let mut candidates = policy::chunk_holders(catalog, file.label.id, &nodes);
        let slow = self.node.consensus.slow_nodes();
        candidates.sort_by_cached_key(|node| (slow.contains(node), self.slow_nodes.contains(*node)));

        let (label, content) = (file.label, &content);
        let mut untried = candidates.iter().map(|&node| async move {
            let put = self.node.files.put(&catalog.nodes[&node].profile.address, label, content.clone());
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
                    self.slow_nodes.add(node);
                    failure = Some(format!("{}: {error}", catalog.name(node)));
                    puts.extend(untried.next());
                }
                Ok(None) => return Err(too_few_machines(catalog, failure)),
                Err(_) => puts.extend(untried.next()),
            }
        }
        let is_holder = |node: &NodeId| file.holders.iter().any(|holder| holder.node == *node);
        candidates[..wanted]
            .iter()
            .filter(|node| !is_holder(node))
            .for_each(|node| self.slow_nodes.add(*node));
        Ok(())
    }
}

pub(super) fn too_few_machines(catalog: &Catalog, failure: Option<String>) -> Error {
    let reason = failure.unwrap_or_else(|| "too few are up".to_owned());
    Error::unavailable(format!("a batch must be saved on {} machines, but {reason}", catalog.copies.batch))
}
