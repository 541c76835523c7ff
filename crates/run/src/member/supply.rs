//! Brings a member's process what it needs: the segments to start from, the chunks of each changeset, and turns to send.

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tessera_catalog::FileId;
use tessera_catalog::coordinator::Portion;
use tessera_engine::{Changeset, StampedChunks};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio_util::task::AbortOnDropHandle;

use super::Member;
use crate::calls::{Fault, NextShare, Share, fault_of_files};
use crate::pipe::{Bundled, Order};

/// How many chunks are read or fetched before a worker asks for them.
const CHUNKS_AHEAD: usize = 4;
/// The throttle may come on while the dataflow still has leave to send twice this.
const TURN_BYTES_MAX: usize = 4 << 20;

impl Member {
    /// Fetches what this node lacks of the partitions that it works on, and lets the workers begin. Then it makes sure of
    /// the others that it is on record as having, on which only publication relies.
    pub(super) async fn fetch_segments(&self) -> Result<(), Fault> {
        self.fetch_partitions(|position, _| position == 0).await?;
        self.order(Order::Begin(self.read_bundles().await?));
        let is_held = |id| self.catalog.files.recorded()[&id].holders.contains(&self.id);
        self.fetch_partitions(|position, segments| position > 0 && segments.iter().copied().all(is_held))
            .await
    }

    /// The segments that the checkpoint has in bundles, of the partitions that this node works on.
    async fn read_bundles(&self) -> Result<Vec<Bundled>, Fault> {
        let is_own = |partition: &u32| self.placement.homes[*partition as usize][0] == self.id;
        let bundles = self.start().bundles.iter().filter(|it| it.partitions.iter().any(is_own));
        let contents = try_join_all(bundles.map(|bundle| self.node.read_file(bundle.label.id))).await;
        let mut own = Vec::new();
        for content in contents.map_err(|error| Fault::Lacks(error.to_string()))? {
            let all: Vec<Bundled> =
                postcard::from_bytes(&content).map_err(|it| Fault::Stopped(it.to_string()))?;
            own.extend(all.into_iter().filter(|segment| is_own(&segment.partition)));
        }
        Ok(own)
    }

    /// `wanted` is asked about this node's position among a partition's keepers, and about its segments.
    async fn fetch_partitions(&self, wanted: impl Fn(usize, &[FileId]) -> bool) -> Result<(), Fault> {
        let partitions = self.start().partitions.iter().zip(&self.placement.homes);
        let partitions = partitions.filter(|(segments, keepers)| {
            keepers.iter().position(|it| *it == self.id).is_some_and(|position| wanted(position, segments))
        });
        let ids: Vec<FileId> = partitions.flat_map(|(segments, _)| segments).copied().collect();
        if self.is_wary {
            // A corrupt file is set aside, and so is fetched below.
            let labels = Vec::from_iter(ids.iter().filter_map(|id| self.catalog.label(*id)));
            let check = self
                .node
                .files
                .on_disk(move |store| Ok(labels.iter().filter(|it| store.verify(**it).is_err()).count()));
            let bad = check.await.map_err(|error| fault_of_files(self.id, &error))?;
            tracing::info!(bad, "checked this node's segments");
        }
        self.fetch(ids).await
    }

    /// Answers the process's requests for changesets and for their chunks.
    pub(super) async fn supply_chunks(
        &self,
        mut changesets_wanted: UnboundedReceiver<u32>,
        mut chunks_wanted: UnboundedReceiver<()>,
    ) -> Result<(), Fault> {
        let mut portion = Portion::default();
        while changesets_wanted.recv().await.is_some() {
            let mut share = self.ask(&NextShare { attempt: self.attempt, member: self.id, portion }).await;
            self.add_sealed_batches(&mut share).await.map_err(|error| Fault::Lacks(error.to_string()))?;
            let Share::Chunks { chunks: ids, batches, forgotten, sharing, loaded, .. } = share else {
                self.order(Order::Changeset(None));
                break;
            };
            portion = portion.next(loaded);
            self.sharings.lock().push((sharing, portion));
            // A batch's stamp is its sequence number.
            let stamps =
                Vec::from_iter(batches.into_iter().map(|(first_chunk, stamp, band)| StampedChunks {
                    first_chunk,
                    stamp,
                    band,
                }));
            self.order(Order::Changeset(Some((
                Changeset { stamps, forgotten, is_partial: loaded.is_some() },
                ids.len(),
            ))));
            // Each read is a task, so that it goes on while this one waits for the workers.
            let start = |(position, id)| {
                let node = self.node.clone();
                AbortOnDropHandle::new(tokio::spawn(async move {
                    node.read_chunk(id).await.map(|it| (position, it))
                }))
            };
            let mut chunks = stream::iter(ids).map(start).buffer_unordered(CHUNKS_AHEAD);
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.expect("reading does not panic");
                let (position, chunk) = chunk.map_err(|error| Fault::Lacks(error.to_string()))?;
                // One ahead, so that no worker waits for the pipe.
                self.order(Order::Chunk(position, chunk));
                chunks_wanted.recv().await;
            }
        }
        Ok(())
    }

    /// The dataflow shares the link with all else that this node sends.
    pub(super) async fn supply_turns(&self, mut wanted: UnboundedReceiver<()>) -> Result<(), Fault> {
        while wanted.recv().await.is_some() {
            self.order(Order::Turn(self.node.network.throttle.turn(TURN_BYTES_MAX).await));
        }
        Ok(())
    }
}
