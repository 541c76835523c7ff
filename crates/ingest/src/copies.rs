//! Gives a chunk its copies, passing over nodes that are dead, full or slow. Before the chunk is recorded they are read back.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{Catalog, Holder, NewFile, NodeId, policy};
use tessera_consensus::addressee;
use tessera_node::Error;
use tokio::time::timeout;

use crate::Uploads;

/// If a copy takes this much longer than three times the others, a further node is asked too.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node that has failed, or was overtaken in this way, is asked last for this long.
const SLOW_FOR: Duration = Duration::from_secs(10);

/// Or two for each node, if that is more.
const READS_AT_ONCE: usize = 8;
/// How often the copies of a chunk are read, if each time one has to be replaced.
const READS_MAX: usize = 3;
const READ_TIME_MAX: Duration = Duration::from_secs(10);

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
    /// Has the holders of new files read their copies from the disk, and replaces those that are gone or bad, or not read in time.
    pub(crate) async fn read_back(&self, files: Vec<&mut NewFile>) -> Result<(), Error> {
        let checks = Vec::from_iter(files.into_iter().map(|file| self.read_back_one(file)));
        let at_once = READS_AT_ONCE.max(2 * self.node.consensus.local().usable_nodes().len());
        futures::stream::iter(checks).buffer_unordered(at_once).try_collect().await
    }

    async fn read_back_one(&self, file: &mut NewFile) -> Result<(), Error> {
        for _ in 0..READS_MAX {
            let (catalog, label) = (&self.node.consensus.local(), file.label);
            let read = |holder: Holder| async move {
                let to = addressee(catalog, holder.node);
                let read = self.node.while_up(holder.node, self.node.files.verify(&to, label.id));
                let is_sound = tessera_failpoints::planted("early-acknowledgement")
                    || matches!(timeout(READ_TIME_MAX, read).await, Ok(Ok(Ok(bytes))) if bytes == label.bytes);
                if !is_sound {
                    self.note_slow(holder.node);
                }
                is_sound.then_some(holder)
            };
            let sound = Vec::from_iter(
                join_all(counted(catalog, file).into_iter().map(read)).await.into_iter().flatten(),
            );
            if are_enough(catalog, &sound) {
                file.holders = sound;
                return Ok(());
            }
            file.holders.sort_by_key(|holder| !sound.contains(holder));
            let content = self.read_new(file).await?;
            file.holders = sound;
            self.complete_copies(file, content).await?;
        }
        Err(too_few_machines(&self.node.consensus.local(), Some("its copies do not read back".to_owned())))
    }

    /// Adds holders to `file` until it is synced on as many machines as a batch needs.
    pub(crate) async fn complete_copies(&self, file: &mut NewFile, content: Bytes) -> Result<(), Error> {
        let catalog = &self.node.consensus.local();
        file.holders = counted(catalog, file);
        let held = Vec::from_iter(file.holders.iter().map(|holder| holder.node));
        let mut candidates = policy::chunk_holders(catalog, file.label.id, &held, &catalog.usable_nodes());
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
        let wanted = catalog.settings.copies().batch.saturating_sub(file.holders.len());
        let mut puts: FuturesUnordered<_> = untried.by_ref().take(wanted).collect();
        let (started, mut patience, mut failure) = (Instant::now(), 2 * PATIENCE, None);
        while !are_enough(catalog, &file.holders) {
            // All the copies so far may be in one zone.
            if puts.is_empty() {
                puts.extend(untried.next());
            }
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
    Error::unavailable(format!(
        "a batch must be saved on {} machines, but {reason}",
        catalog.settings.copies().batch
    ))
}
