//! Keeps clients' batches from taking the room that it needs to be rid of them again.
//!
//! Only a purge deletes the chunks of patches and withdrawn files, and it first builds the closure anew beside the old one. So uploads leave room for that. A disk that is
//! already short of it must still take the next night. There they get a quarter of the room between two versions, down to a tenth of the disk.
//! They do not while a purge would free much, since the last chance of one would pass unnoticed. Only trying it shows whether it fits.
//!
//! This is the one estimate of room for uploads, staged files and folds. Scratch files count as free, since they go before a purge needs their room.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tessera_api::ShortOfRoom;
use tessera_catalog::{Catalog, FileId, MemberCommand, Purpose};

use super::store::FILES;
use super::superseded::bytes_since_purge;
use super::{FileError, FileStore};
use crate::Node;

/// A rebuild has scratch files, and segments that are not merged yet.
const REBUILD_OVER_CLOSURE: u64 = 2;
/// For the rest of a purge, such as its packs. A small disk keeps a sixteenth.
const SLACK_BYTES: u64 = 256 << 20;
/// Such a batch may take half of what is kept, so that edits and erasures go on after a load has been refused.
const SMALL_BYTES: u64 = 16 << 10;
/// A purge is worth waiting for if it frees one part in so many of a disk.
const DISK_PER_FREED: u64 = 20;
/// What the comparison of a release takes on all disks together, with blank nodes, and with its staged files.
const SCRATCH_BYTES_PER_ROW: u64 = 40;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// That of what a purge would free, which reads volumes.
const ESTIMATE_LASTS: Duration = Duration::from_secs(30);

/// A disk is short of room below this.
fn with_margin(needed_bytes: u64) -> u64 {
    needed_bytes / 2 * 3
}

/// Tells the catalog while this disk has under one and a half times the room that a night needs, so that `status` on any node warns of it.
pub(super) async fn keep_warning(node: Arc<Node>) {
    loop {
        tokio::time::sleep(super::between_listings(LOOK_EVERY, &node.consensus.local())).await;
        let (me, catalog) = (node.consensus.ready().await.node, node.consensus.local());
        let Some(said) = catalog.members.nodes().get(&me).map(|it| it.short_of_room) else { continue };
        let Ok(now) = node.files.on_disk(move |store| store.outlook(&catalog)).await else { continue };
        // It lasts until there is a little more than is wanted, and its figures change only by steps.
        let wanted = with_margin(now.needed_bytes);
        let short = Some(now).filter(|_| now.room_bytes < wanted + said.map_or(0, |_| wanted / 16));
        let is_alike = |(said, now): (ShortOfRoom, ShortOfRoom)| {
            said.room_bytes.abs_diff(now.room_bytes).max(said.needed_bytes.abs_diff(now.needed_bytes))
                < wanted / 16
        };
        if short != said && !said.zip(short).is_some_and(is_alike) {
            _ = node.propose(MemberCommand::NoteRoom { node: me, short }.into()).await;
        }
    }
}

/// What uploads have taken of a disk since this node learned of a version.
#[derive(Clone, Copy)]
pub(super) struct Headroom {
    version: u64,
    closure_bytes: u64,
    /// On all disks, without copies. It is worked out only once the room is short.
    superseded_bytes: Option<u64>,
    disk_bytes: u64,
    first_room_bytes: u64,
    taken_bytes: u64,
}

impl Headroom {
    fn new(catalog: &Catalog, disk: &fs4::FsStats, first_room_bytes: u64) -> Self {
        let disk_bytes = own_disk_bytes(catalog, disk.total_space(), disk.available_space());
        let (version, closure_bytes) = (catalog.latest().version, closure_bytes_per_node(catalog));
        Self { version, closure_bytes, superseded_bytes: None, disk_bytes, first_room_bytes, taken_bytes: 0 }
    }

    fn bytes_for_a_purge(&self) -> u64 {
        REBUILD_OVER_CLOSURE * self.closure_bytes + SLACK_BYTES.min(self.disk_bytes / 16)
    }

    fn take(&mut self, bytes: u64, room_bytes: u64, is_purge_due: bool) -> bool {
        // The chunks of failed uploads and discarded drafts give their room back.
        self.first_room_bytes = self.first_room_bytes.max(room_bytes);
        let taken = self.taken_bytes.min(self.first_room_bytes - room_bytes) + bytes;
        let for_a_purge = self.bytes_for_a_purge();
        let kept = match is_purge_due && bytes > SMALL_BYTES {
            // The closure grows by about as much as its batches, and so does the rebuild.
            true => for_a_purge + (1 + REBUILD_OVER_CLOSURE) * taken,
            false => for_a_purge.min((3 * taken).max(self.disk_bytes / 10)),
        };
        let fits = bytes + if bytes <= SMALL_BYTES { kept / 2 } else { kept } <= room_bytes;
        if fits {
            self.taken_bytes = taken;
        }
        fits
    }
}

impl FileStore {
    /// The room that is left, and what a night needs of it: scratch for the largest source, and what uploads must leave.
    fn outlook(&self, catalog: &Catalog) -> Result<ShortOfRoom, FileError> {
        let room_bytes = self.room_bytes()? + tessera_spill::scratch_bytes();
        let mut headroom = Headroom::new(catalog, &fs4::statvfs(&self.root)?, room_bytes);
        let for_a_purge = headroom.bytes_for_a_purge();
        let mut needed_bytes = scratch_of_a_night(catalog) + for_a_purge.min(headroom.disk_bytes / 10);
        if needed_bytes < for_a_purge && room_bytes < 2 * for_a_purge {
            let mut known = self.superseded.lock();
            known.take_if(|(at, _)| at.elapsed() > ESTIMATE_LASTS);
            headroom.superseded_bytes =
                Some(known.get_or_insert_with(|| (Instant::now(), self.superseded_bytes(catalog))).1);
            needed_bytes = if self.is_purge_due(catalog, &mut headroom) { for_a_purge } else { needed_bytes };
        }
        Ok(ShortOfRoom { room_bytes, needed_bytes })
    }

    /// Whether the next night would lack room if the present scratch files stayed.
    pub fn is_short_for_a_night(&self, catalog: &Catalog) -> Result<bool, FileError> {
        Ok(self.room_bytes()? < with_margin(self.outlook(catalog)?.needed_bytes))
    }

    /// How much the cluster's own work may store here, and still leave the room for a night.
    pub fn spare_bytes(&self, catalog: &Catalog) -> Result<u64, FileError> {
        let ShortOfRoom { room_bytes, needed_bytes } = self.outlook(catalog)?;
        Ok((room_bytes + self.unused_bytes(catalog)).saturating_sub(needed_bytes))
    }

    /// The same for work that gives its room back before the next night, and so may have that of the scratch files.
    pub fn spare_bytes_between_nights(&self, catalog: &Catalog) -> Result<u64, FileError> {
        let needed_bytes = self.outlook(catalog)?.needed_bytes.saturating_sub(scratch_of_a_night(catalog));
        Ok((self.room_bytes()? + self.unused_bytes(catalog)).saturating_sub(needed_bytes))
    }

    /// Whether a file that this node has made is part of a client's batch.
    pub(super) fn is_of_upload(&self, id: FileId) -> bool {
        self.catalog()
            .is_some_and(|it| it.files.jobs().get(&id.job).is_some_and(|job| job.purpose == Purpose::Upload))
    }

    /// Refuses such a file if it would leave too little room.
    pub(super) fn admit_upload(&self, bytes: u64) -> Result<(), FileError> {
        let Some(catalog) = self.catalog() else { return Ok(()) };
        let (free_bytes, disk) = (self.room_bytes()?, fs4::statvfs(&self.root)?);
        if bytes > free_bytes {
            return Err(FileError::Full);
        }
        let room_bytes = free_bytes + tessera_spill::scratch_bytes();
        let (version, mut headroom) = (catalog.latest().version, self.headroom.lock());
        headroom.take_if(|it| it.version < version);
        let headroom = headroom.get_or_insert_with(|| Headroom::new(&catalog, &disk, room_bytes));
        if headroom.take(bytes, room_bytes, true) {
            Ok(())
        } else if self.is_purge_due(&catalog, headroom) {
            let mut collected = *headroom;
            let fits = collected.take(bytes, room_bytes + self.unused_bytes(&catalog), true);
            headroom.taken_bytes = collected.taken_bytes;
            fits.then_some(()).ok_or(FileError::PurgeDue)
        } else {
            headroom.take(bytes, room_bytes, false).then_some(()).ok_or(FileError::Full)
        }
    }

    /// Whether a purge would free much. After one that has failed or was cancelled, the nights go on. Another is due only once much has
    /// come since, and if its room is still there.
    fn is_purge_due(&self, catalog: &Catalog, headroom: &mut Headroom) -> bool {
        let much = headroom.disk_bytes / DISK_PER_FREED * catalog.members.nodes().len() as u64;
        let is_much = |bytes: u64| bytes * catalog.settings.copies().batch as u64 >= much;
        let has_room =
            || headroom.first_room_bytes + self.unused_bytes(catalog) >= headroom.bytes_for_a_purge();
        (!catalog.is_purge_unfinished() || (is_much(bytes_since_purge(catalog)) && has_room()))
            && is_much(*headroom.superseded_bytes.get_or_insert_with(|| self.superseded_bytes(catalog)))
    }

    /// What ended jobs have left here. It is about to be collected, so a purge would have its room.
    fn unused_bytes(&self, catalog: &Catalog) -> u64 {
        let is_unused = |id: &FileId| !catalog.files.recorded().contains_key(id) && catalog.is_closed(id.job);
        let unused = self.list().into_iter().flatten().filter(is_unused);
        unused.filter_map(|id| self.path(FILES, id).metadata().ok()).map(|it| it.len()).sum()
    }
}

/// What the largest source takes of a disk while it is compared.
fn scratch_of_a_night(catalog: &Catalog) -> u64 {
    let rows = catalog.inputs.largest_release().min(catalog.latest().triples);
    SCRATCH_BYTES_PER_ROW * rows / catalog.usable_nodes().len().max(1) as u64
}

/// The part of a disk that a node has or can have. What other programs have filled does not count, or a tenth of a shared disk could
/// be more than all the room.
fn own_disk_bytes(catalog: &Catalog, total_bytes: u64, available_bytes: u64) -> u64 {
    let stored = catalog.files.bytes_by_holder().into_values();
    total_bytes.min(
        available_bytes
            + tessera_spill::scratch_bytes()
            + stored.sum::<u64>() / catalog.members.nodes().len().max(1) as u64,
    )
}

/// The room that each disk needs for the closure to be built anew beside the old one.
pub fn rebuild_bytes(catalog: &Catalog) -> u64 {
    REBUILD_OVER_CLOSURE * closure_bytes_per_node(catalog)
}

/// A rebuild deals out the partitions anew, so what this node has now does not matter.
fn closure_bytes_per_node(catalog: &Catalog) -> u64 {
    let segments = catalog.latest_closures().flat_map(|it| it.partitions.iter().flatten());
    let bytes = segments
        .filter_map(|id| catalog.files.recorded().get(id))
        .map(|file| file.bytes * file.holders.len() as u64);
    bytes.sum::<u64>() / catalog.members.nodes().len().max(1) as u64
}

#[test]
fn uploads_leave_room_for_a_purge_or_else_most_of_what_there_is() {
    // (the closure, the room, and what uploads leave of that), in MiB of a disk of 1,600
    for (closure, room, expected) in
        [(0, 1500, 100), (200, 1200, 500), (800, 400, 300), (800, 180, 160), (800, 90, 90)]
    {
        let (mut room_bytes, closure_bytes) = (room << 20, closure << 20);
        let mut headroom = Headroom {
            version: 1,
            closure_bytes,
            superseded_bytes: None,
            disk_bytes: 1600 << 20,
            first_room_bytes: room_bytes,
            taken_bytes: 0,
        };
        while headroom.take(1 << 20, room_bytes, false) {
            room_bytes -= 1 << 20;
        }
        assert_eq!(room_bytes >> 20, expected, "{closure} and {room}");
        assert!(headroom.take(SMALL_BYTES, room_bytes, false), "an edit fits");
        assert_eq!(
            headroom.take(1 << 20, room << 20, false),
            room > expected,
            "after the load has been collected"
        );
    }
}
