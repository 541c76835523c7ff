//! What a node does for an attempt whether or not it reasons: it sees to it that its partitions are whole by the publication.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tessera_catalog::{FileId, policy};
use tokio::time::{sleep, timeout};

use super::Member;
use crate::calls::Fault;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Member {
    /// All that a node does which owns nothing.
    pub(super) async fn keep_files(&self) -> Infallible {
        let is_keeper = self.placement.nodes().contains(&self.id);
        loop {
            let tidy = async { if is_keeper { self.follow_checkpoints().await } else { Ok(()) } };
            match tokio::try_join!(tidy, self.complete_copies()) {
                Ok(_) => return std::future::pending().await,
                Err(fault) if is_keeper => return self.give_up(fault).await,
                // It has a stand-in.
                Err(_) => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// Fetches what this node lacks as a home or a stand-in, once that [is due](policy::is_due_to_fetch).
    pub(super) async fn complete_copies(&self) -> Result<(), Fault> {
        let closure = self.catalog.checkpointed(self.slot);
        let places = self.placement.homes.iter().zip(&self.catalog.runs.layouts()[&closure.layout].homes);
        let may_lack = |(partition, (keepers, homes)): &(u32, (&Vec<_>, &Vec<_>))| match keepers {
            _ if !keepers.contains(&self.id) => homes.contains(&self.id),
            _ => keepers[0] != self.id && !self.catalog.servers(closure, *partition).contains(&self.id),
        };
        let partitions = Vec::from_iter((0..).zip(places).filter(may_lack).map(|(partition, _)| partition));
        let (mut catalogs, began, mut finished_at) = (self.node.consensus.watch(), Instant::now(), None);
        while !partitions.is_empty() {
            let catalog = catalogs.borrow_and_update().clone();
            let Ok((_, attempt)) = catalog.open_attempt(self.attempt) else { break };
            let closure = catalog.checkpointed(self.slot);
            let finished =
                attempt.is_finished(closure).then(|| finished_at.get_or_insert_with(Instant::now).elapsed());
            let is_due = |it: &&u32| {
                policy::is_due_to_fetch(&catalog, self.slot, (**it, self.id), began.elapsed(), finished)
            };
            let due = partitions.iter().filter(is_due).flat_map(|it| &closure.partitions[*it as usize]);
            self.fetch(due.copied().collect()).await?;
            _ = timeout(LOOK_EVERY, catalogs.changed()).await;
        }
        Ok(())
    }

    /// Makes this node a holder of the files.
    pub(super) async fn fetch(&self, ids: Vec<FileId>) -> Result<(), Fault> {
        let Err(problem) = self.node.fetch_copies(ids.clone()).await else { return Ok(()) };
        let (store, catalog) = (&self.node.files.store, self.node.consensus.local());
        let lacking = ids.iter().filter(|id| !store.has(**id)).filter_map(|id| catalog.label(*id));
        match store.room_bytes() {
            Ok(room) if room > lacking.map(|label| label.bytes).sum() => {
                Err(Fault::Lacks(problem.to_string()))
            }
            _ => Err(Fault::Disk(self.id, problem.to_string())),
        }
    }
}
