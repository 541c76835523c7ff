//! Keeps clients' batches from taking the room that it needs to be rid of them again.
//!
//! Only a purge deletes chunks, and it first builds the closure anew beside the old one. So uploads leave room for that. A disk that is
//! already short of it must still take the next night. There they get a quarter of the room between two versions, down to a tenth of the disk.
//! They do not while a purge would free much, since the last chance of one would pass unnoticed. Only trying it shows whether it fits.

use std::cmp::Reverse;
use std::collections::HashSet;

use tessera_api::BatchKind;
use tessera_catalog::{Catalog, FileId, Purpose};

use super::{FileError, FileStore};

/// A rebuild has scratch files, and segments that are not merged yet.
const REBUILD_OVER_CLOSURE: u64 = 2;
/// For the rest of a purge, such as its packs. A small disk keeps a sixteenth.
const SLACK_BYTES: u64 = 256 << 20;
/// Such a batch may take half of what is kept, so that edits and erasures go on after a load has been refused.
const SMALL_BYTES: u64 = 16 << 10;
/// A purge is worth waiting for if it frees one part in so many of a disk.
const DISK_PER_FREED: u64 = 20;

/// What uploads have taken of a disk since this node learned of a version.
pub(super) struct Headroom {
    version: u64,
    closure_bytes: u64,
    /// Whether a purge would free much, and has not been tried in vain.
    is_purge_due: bool,
    disk_bytes: u64,
    first_room_bytes: u64,
    taken_bytes: u64,
}

impl Headroom {
    fn take(&mut self, bytes: u64, room_bytes: u64) -> bool {
        // The chunks of failed uploads and discarded drafts give their room back.
        self.first_room_bytes = self.first_room_bytes.max(room_bytes);
        let taken = self.taken_bytes.min(self.first_room_bytes - room_bytes) + bytes;
        let for_a_purge = REBUILD_OVER_CLOSURE * self.closure_bytes + SLACK_BYTES.min(self.disk_bytes / 16);
        let kept = match self.is_purge_due && bytes > SMALL_BYTES {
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
    /// Whether a file that this node has made is part of a client's batch.
    pub(super) fn is_of_upload(&self, id: FileId) -> bool {
        self.catalog()
            .is_some_and(|it| it.jobs.get(&id.job).is_some_and(|job| job.purpose == Purpose::Upload))
    }

    /// Refuses such a file if it would leave too little room.
    pub(super) fn admit_upload(&self, bytes: u64) -> Result<(), FileError> {
        let Some(catalog) = self.catalog() else { return Ok(()) };
        let (room_bytes, disk_bytes) = (self.room_bytes()?, fs4::total_space(&self.root)?);
        let (version, mut headroom) = (catalog.latest().version, self.headroom.lock());
        headroom.take_if(|it| it.version < version);
        let headroom = headroom.get_or_insert_with(|| Headroom {
            version,
            closure_bytes: closure_bytes_per_node(&catalog),
            is_purge_due: superseded_bytes_per_node(&catalog) >= disk_bytes / DISK_PER_FREED
                && !catalog.is_purge_unfinished(),
            disk_bytes,
            first_room_bytes: room_bytes,
            taken_bytes: 0,
        });
        match headroom.take(bytes, room_bytes) {
            true => Ok(()),
            false if headroom.is_purge_due => Err(FileError::PurgeDue),
            false => Err(FileError::Full),
        }
    }
}

/// A rebuild deals out the partitions anew, so what this node has now does not matter.
fn closure_bytes_per_node(catalog: &Catalog) -> u64 {
    let segments = catalog.latest_closures().flat_map(|it| it.partitions.iter().flatten());
    let bytes =
        segments.filter_map(|id| catalog.files.get(id)).map(|file| file.bytes * file.holders.len() as u64);
    bytes.sum::<u64>() / catalog.nodes.len().max(1) as u64
}

/// About what a purge would free of the published batches. Of sealed ones it is only known whether a volume has replacements.
fn superseded_bytes_per_node(catalog: &Catalog) -> u64 {
    let mut batches =
        Vec::from_iter(catalog.batches.values().filter(|it| it.version <= catalog.latest().version));
    batches.sort_by_key(|batch| Reverse(batch.sequence));
    let (mut replaced, mut are_all_emptied) = (HashSet::new(), false);
    batches.retain(|batch| match batch.source.kind {
        _ if batch.withdrawn.is_some() || are_all_emptied => true,
        BatchKind::Replace => !replaced.insert(batch.source.graph.clone()),
        BatchKind::Add => adds_only_to(&batch.source, &replaced),
        BatchKind::Patch if batch.purged.is_some() => false,
        BatchKind::Patch => {
            let traces = &batch.source.traces;
            if let Some(it) = &traces.transfer {
                are_all_emptied = it.empties_named;
                let empties = it.may_empty_more || !it.emptied.is_empty() || !it.refilled.is_empty();
                let graphs =
                    traces.reach.iter().flat_map(|it| &it.removes_from.as_ref().unwrap_or(&it.graphs).0);
                replaced.extend(graphs.filter(|_| empties).cloned().map(Some));
            }
            true
        }
    });
    let open = batches.iter().flat_map(|batch| &batch.chunks).filter_map(|chunk| {
        chunk.part.map(|part| part.bytes.into()).or_else(|| Some(catalog.files.get(&chunk.file)?.bytes))
    });
    let ledger = &catalog.ledger;
    let volumes = ledger.volumes.iter().filter(|it| it.has_replacements && it.changed_in > ledger.purged_in);
    let bytes: u64 = open.chain(volumes.flat_map(|it| &it.chunk_files).map(|label| label.bytes)).sum();
    bytes * catalog.copies.batch as u64 / catalog.nodes.len().max(1) as u64
}

/// Quads may name other graphs than that of their request.
fn adds_only_to(source: &tessera_api::Source, graphs: &HashSet<Option<String>>) -> bool {
    let is_one = |iri: &String| graphs.contains(&Some(iri.clone()));
    source
        .traces
        .reach
        .as_ref()
        .map_or(source.graph.as_ref().is_some_and(is_one), |it| it.graphs.0.iter().all(is_one))
}

#[test]
fn quads_are_superseded_once_all_their_graphs_are_replaced() {
    let mut source = tessera_api::Source { graph: Some("x:a".into()), ..Default::default() };
    source.traces.reach.insert(Box::default()).graphs.0 = vec!["x:a".into(), "x:b".into()];
    let is_superseded =
        |graphs: &[&str]| adds_only_to(&source, &graphs.iter().map(|&it| Some(it.into())).collect());
    assert_eq!([is_superseded(&["x:a"]), is_superseded(&["x:a", "x:b"])], [false, true]);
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
            is_purge_due: false,
            disk_bytes: 1600 << 20,
            first_room_bytes: room_bytes,
            taken_bytes: 0,
        };
        while headroom.take(1 << 20, room_bytes) {
            room_bytes -= 1 << 20;
        }
        assert_eq!(room_bytes >> 20, expected, "{closure} and {room}");
        assert!(headroom.take(SMALL_BYTES, room_bytes), "an edit fits");
        assert_eq!(headroom.take(1 << 20, room << 20), room > expected, "after the load has been collected");
    }
}
