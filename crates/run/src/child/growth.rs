//! Measures what the reasoning process takes of the disk, and which rules are the cause.
//!
//! A single round can fill a disk, so this goes by the clock and not by rounds.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, process, thread};

use parking_lot::Mutex;
use tessera_catalog::NodeId;
use tessera_node::files::FileStore;
use tessera_store::Id;

use super::parent::Parent;
use crate::calls::{Fault, NAME_CHARS_MAX, Names};
use crate::most_derived;
use crate::pipe::{AttemptSpec, Event, Measurement};

const MEASURE_EVERY: Duration = Duration::from_millis(100);
const UNTOLD_BYTES_MAX: u64 = 64 << 10;
/// Finding the scratch files takes a call for each open file. So it waits until the disk's room has changed by one part in so many.
const ROOM_PARTS: u64 = 256;

pub struct Meter {
    member: NodeId,
    parent: Parent,
    store: FileStore,
    /// By partition, of the segments that this attempt has made.
    segment_bytes: Mutex<HashMap<usize, u64>>,
    scratch_bytes: AtomicU64,
    /// By rule and predicate.
    derived: Mutex<HashMap<(usize, Id), u64>>,
    names: Mutex<Names>,
}

impl Meter {
    /// Tells the node its measurements for as long as it lives. A small run is mostly over before the first.
    pub fn start(spec: &AttemptSpec, parent: Parent, store: FileStore) -> Arc<Self> {
        let (member, (segment_bytes, scratch_bytes, derived, names)) = (spec.member(), Default::default());
        let meter = Arc::new(Self { member, parent, store, segment_bytes, scratch_bytes, derived, names });
        let (weak, delay) = (Arc::downgrade(&meter), MEASURE_EVERY * u32::from(spec.is_small));
        let mut room_then = meter.store.room_bytes().ok().filter(|_| spec.is_small).unwrap_or(u64::MAX);
        thread::spawn(move || {
            thread::sleep(delay);
            while weak.upgrade().map(|meter| meter.look(&mut room_then)).is_some() {
                thread::sleep(MEASURE_EVERY);
            }
        });
        meter
    }

    pub fn add_derived(&self, rule: usize, predicate: Id, triples: u64) {
        *self.derived.lock().entry((rule, predicate)).or_default() += triples;
    }

    pub fn add_name(&self, predicate: Id, text: &[u8]) {
        self.names
            .lock()
            .insert(predicate, String::from_utf8_lossy(text).chars().take(NAME_CHARS_MAX).collect());
    }

    /// The node hears of much growth at once, before a write can fail for lack of room.
    pub fn set_segment_bytes(&self, partitions: impl Iterator<Item = (usize, u64)>) {
        let mut known = self.segment_bytes.lock();
        let grown =
            |(index, bytes): (usize, u64)| bytes.saturating_sub(known.insert(index, bytes).unwrap_or(0));
        let grown_bytes: u64 = partitions.map(grown).sum();
        drop(known);
        if grown_bytes > UNTOLD_BYTES_MAX {
            self.measure();
        }
    }

    /// `room_then` is what the disk had when the scratch files were last found.
    fn look(&self, room_then: &mut u64) {
        let room = self.store.room_bytes().unwrap_or(0);
        if room.abs_diff(*room_then) >= room / ROOM_PARTS {
            self.scratch_bytes.store(unnamed_bytes(), Relaxed);
            *room_then = room;
        }
        self.measure();
    }

    fn measure(&self) {
        let scratch_bytes = self.scratch_bytes.load(Relaxed);
        // A disk that fails is reported by whatever uses it.
        let Ok(room_bytes) = self.store.room_bytes() else { return };
        let segment_bytes = self.segment_bytes.lock().values().sum();
        let (derived, names) = (most_derived(&self.derived.lock()), self.names.lock().clone());
        self.parent.tell(&Event::Measured(Measurement {
            segment_bytes,
            scratch_bytes,
            room_bytes,
            derived,
            names,
        }));
        // Nothing else keeps scratch files out of the reserve, which the catalog needs. Ending frees them.
        if room_bytes == 0 && scratch_bytes > 0 {
            self.parent.tell(&Event::Failed(Fault::Full(self.member)));
            process::exit(1);
        }
    }
}

/// Scratch files have no names, so they are found among the open files of the process.
fn unnamed_bytes() -> u64 {
    let open = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let files = open.filter_map(|link| fs::metadata(link.path()).ok());
    files.filter(|file| file.is_file() && file.nlink() == 0).map(|file| file.blocks() * 512).sum()
}
