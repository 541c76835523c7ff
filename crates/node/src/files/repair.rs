//! Brings this node's disk into line with the catalog.
//!
//! A lost machine, an old or empty disk, a corrupt file, a drain and a join all come to the same:
//! tell the catalog what is not here after all, fetch what belongs here, give up what does not.
//! Each node does so for itself, so all of them share the work of restoring a lost one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, FileCommand, FileId, Holder, Label, NodeId, Purpose, policy};
use tessera_peer::Room;
use tokio::sync::watch::Sender;

use super::release::Spare;
use super::{FileError, between_listings, stored::PART_BYTES_MAX};
use crate::{Error, Node};

/// A look lists this node's files, so it is not taken at every change.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const FETCHES_AT_ONCE: usize = 16;
/// Progress is recorded after this many files.
const FILES_PER_JOB_MAX: usize = 256;

/// How long a file may stay short of copies, beyond the time for repairing all such files, before the next node in line fetches it too.
const STAND_IN_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Wait {
    since: Instant,
    /// For each node that is ahead in the line.
    each: Duration,
}

/// The files that this node is in line for.
type Waits = HashMap<FileId, Wait>;

/// For the files of `places`, which have so many `bytes` in all. An `earlier` wait does not shrink as the repair goes on.
fn waits(earlier: &Waits, places: &[(FileId, u32)], bytes: u64) -> Waits {
    let each = STAND_IN_AFTER + policy::repair_time(bytes);
    let new = Wait { since: Instant::now(), each };
    places.iter().map(|(id, _)| (*id, *earlier.get(id).unwrap_or(&new))).collect()
}

pub(super) async fn keep_repairing(node: Arc<Node>, spare: Sender<Spare>) {
    let mut in_line = Waits::new();
    let watch = Arc::new(Mutex::new(policy::Watch::new(node.consensus.ready().await.node)));
    loop {
        let me = node.consensus.ready().await;
        if let Err(error) = repair(&node, me, watch.clone(), &mut in_line, &spare).await {
            tracing::warn!(%error, "repair is held up");
            tokio::time::sleep(2 * LOOK_EVERY).await;
        }
        tokio::time::sleep(between_listings(LOOK_EVERY, &node.consensus.local())).await;
    }
}

async fn repair(
    node: &Node,
    me: Holder,
    watch: Arc<Mutex<policy::Watch>>,
    in_line: &mut Waits,
    spare: &Sender<Spare>,
) -> Result<(), Error> {
    // The catalog is read before the disk, so whatever it says is here had arrived by then.
    let catalog = node.consensus.local();
    let look = node.files.on_disk(move |store| {
        tessera_failpoints::failpoint("repair-before-listing");
        let present = store.list_sound()?;
        let mut watch = watch.lock();
        let mut repair = watch.look(&catalog);
        let lost: Vec<_> = watch.held().iter().copied().filter(|id| !present.contains(id)).collect();
        repair.fetch.extend(rediscovered(&catalog, me, &present));
        let mut spare = policy::spare_on_leaving(&catalog, me.node);
        spare.entry(me.node).or_default().extend(repair.release.drain(..));
        let spare = Spare::from_iter(spare.into_iter().map(|(node, files)| (node, Vec::from_iter(files))));
        Ok((lost, repair, spare, store.room_bytes()?))
    });
    let (mut lost, mut repair, found_spare, room_bytes) = look.await?;
    let catalog = node.consensus.local();
    let short_bytes = repair
        .stand_in
        .iter()
        .filter_map(|(id, _)| catalog.files.recorded().get(id))
        .map(|file| file.bytes)
        .sum();
    *in_line = waits(in_line, &repair.stand_in, short_bytes);
    let overdue =
        repair.stand_in.iter().filter(|(id, place)| in_line[id].since.elapsed() > *place * in_line[id].each);
    repair.fetch.extend(overdue.map(|(id, _)| *id));
    // Or a full node would download the same files for ever.
    let fits = |id: &FileId| catalog.files.recorded().get(id).is_some_and(|file| file.bytes < room_bytes);
    repair.fetch.retain(|id| fits(id) || node.files.store.has(*id));
    // A file that has been replaced during the look may be collected already.
    lost.retain(|id| catalog.files.recorded().get(id).is_some_and(|file| file.holders.contains(&me.node)));
    if !lost.is_empty() {
        tracing::warn!(files = lost.len(), "copies are missing from this disk");
        node.counters.copies_lost.add(lost.len() as u64);
        node.propose(FileCommand::Lost { holder: me, files: lost }.into()).await?;
    }
    spare.send_replace(found_spare);
    let mut outcome = Ok(());
    for ids in repair.fetch.chunks(FILES_PER_JOB_MAX) {
        outcome = outcome.and(node.fetch_copies(ids.to_vec()).await);
    }
    outcome
}

/// Files that are on no node that is up as far as the catalog knows, yet lie here: on a disk that
/// has come back, or put back by an operator.
fn rediscovered(catalog: &Catalog, me: Holder, present: &HashSet<FileId>) -> Vec<FileId> {
    let is_wanted = |id: &FileId| {
        let holders = catalog.files.recorded().get(id).map(|file| &file.holders);
        holders.is_some_and(|all| all.iter().all(|node| *node != me.node && !catalog.is_up(*node)))
    };
    present.iter().copied().filter(is_wanted).collect()
}

impl Node {
    /// Makes this node a holder of the files, on its disk and in the catalog. If some cannot be had,
    /// the others are still recorded. A file that the catalog has dropped meanwhile is passed over.
    pub async fn fetch_copies(&self, mut ids: Vec<FileId>) -> Result<(), Error> {
        let me = self.consensus.holder().ok_or_else(|| Error::unavailable("this node is starting"))?;
        let catalog = self.consensus.local();
        let is_held =
            |id: &FileId| catalog.files.recorded().get(id).is_none_or(|file| file.holders.contains(&me.node));
        ids.retain(|id| !(is_held(id) && self.files.store.has(*id)));
        if ids.is_empty() {
            return Ok(());
        }
        let job = self.consensus.open(Purpose::Fetch(ids.clone())).await?;
        // Waits out a collection that began before the job was open. Later ones spare its files.
        drop(self.files.collecting.lock().await);
        let (room, catalog) = (&Room::new(self.config.memory().copies().max(PART_BYTES_MAX)), &catalog);
        let fetches = futures::stream::iter(ids).map(|id| async move {
            let part_bytes =
                catalog.files.recorded().get(&id).map_or(0, |file| file.bytes.min(PART_BYTES_MAX));
            let _room = room.take(part_bytes).await;
            (id, self.fetch_copy(id).await)
        });
        let (mut files, mut outcome) = (Vec::new(), Ok(()));
        for (id, fetched) in fetches.buffer_unordered(FETCHES_AT_ONCE).collect::<Vec<_>>().await {
            match fetched {
                Ok(()) => files.push(id),
                Err(error) if self.consensus.local().files.recorded().contains_key(&id) => {
                    outcome = Err(error)
                }
                Err(_) => {}
            }
        }
        self.files.on_disk(|store| Ok(store.sync_names()?)).await?;
        self.counters.copies_fetched.add(files.len() as u64);
        self.propose(FileCommand::Fetched { job: job.id(), files }.into()).await?;
        Ok(outcome?)
    }

    async fn fetch_copy(&self, id: FileId) -> Result<(), FileError> {
        let catalog = self.consensus.local();
        let label = catalog.label(id).ok_or(FileError::Missing(id))?;
        let mut outcome = self.files.on_disk(move |store| store.verify(label)).await;
        let mut tried = HashSet::new();
        while !matches!(outcome, Ok(()) | Err(FileError::Full)) {
            // A large file may move to another holder while it is being fetched.
            let catalog = self.consensus.local();
            let Some(source) = self.sources(&catalog, id).into_iter().find(|it| tried.insert(*it)) else {
                break;
            };
            let from = self.consensus.latest_addressee(&catalog, source);
            let fetch = self.files.fetch(&from, label);
            outcome = self.while_up(source, fetch).await.and_then(|fetched| fetched);
        }
        outcome
    }

    /// The checked content of a file that is on record, from this node's disk or else from a holder's.
    pub async fn read_file(&self, id: FileId) -> Result<Bytes, FileError> {
        let (catalog, label) = self.label_on_record(id).await?;
        self.read_from(&catalog, label, self.sources(&catalog, id)).await
    }

    pub(super) async fn label_on_record(&self, id: FileId) -> Result<(Arc<Catalog>, Label), FileError> {
        let mut catalog = self.consensus.local();
        if !catalog.files.recorded().contains_key(&id) {
            // Whoever named the file may be ahead of this node.
            catalog = self.consensus.read().await.map_err(|error| FileError::Peer(error.to_string()))?;
        }
        let label = catalog.label(id).ok_or(FileError::Missing(id))?;
        Ok((catalog, label))
    }

    /// A file's checked content: the local copy, or else one of the `holders`', which is not kept.
    pub async fn read_from(
        &self,
        catalog: &Catalog,
        label: Label,
        holders: Vec<NodeId>,
    ) -> Result<Bytes, FileError> {
        let mut outcome = self.files.on_disk(move |store| store.read(label)).await;
        for holder in holders {
            let source = self.consensus.latest_addressee(catalog, holder);
            if outcome.is_err() && !self.network.is_own_name(source.name) {
                outcome = self.while_up(holder, self.files.get(&source, label)).await.flatten();
            }
        }
        outcome
    }

    /// The file's holders that are up, in random order.
    pub(crate) fn sources(&self, catalog: &Catalog, id: FileId) -> Vec<NodeId> {
        let mut holders =
            catalog.files.recorded().get(&id).map(|file| file.holders.clone()).unwrap_or_default();
        holders.retain(|node| catalog.is_up(*node));
        fastrand::shuffle(&mut holders);
        // A node that an attempt has left out is slow, or cut off from some, or about to be called down.
        let is_left_out = |node| catalog.attempts().any(|it| it.participants.binary_search(&node).is_err());
        let slow = self.consensus.slow_nodes();
        holders.sort_by_key(|node| (slow.contains(node), is_left_out(*node)));
        holders
    }
}

#[test]
fn a_stand_in_leaves_a_large_repair_its_time_to_the_end() {
    let places = ["1-1", "1-2"].map(|name| (name.parse::<FileId>().ok().unwrap(), 1));
    let wait = |waits: &Waits| waits[&places[0].0].each;
    assert_eq!(wait(&waits(&Waits::new(), &places, 1_000_000)), STAND_IN_AFTER);
    let at_first = waits(&Waits::new(), &places, 16_000_000_000);
    assert!(wait(&at_first) > Duration::from_secs(300));
    assert_eq!(wait(&waits(&at_first, &places[..1], 1_000_000)), wait(&at_first));
}
