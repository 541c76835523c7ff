//! An instance's file: a snapshot and the changes to the log after it.
//!
//! Writes reach the disk in the order in which they were queued, on a thread of their own, so a slow fsync
//! holds up no heartbeat. Votes are not stored: an instance never votes again once its process has ended.
//!
//! All that is synced together is one record. So a crash can tear only the last, which nobody was told of.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::record_file::{self, RecordFile};
use crate::replica::Replica;

/// A disk with less room than this is not given a log.
const ROOM_BYTES_MIN: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum Write {
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Starts the file anew, with a snapshot and the entries after it.
    Replace(Option<Box<Replica>>, Vec<Entry>),
}

/// Told once a write is durable, or has failed.
pub type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

pub struct Writer {
    pub file: Arc<Mutex<RecordFile>>,
    queue: mpsc::Sender<(Write, Done)>,
    thread: JoinHandle<bool>,
}

impl Writer {
    pub fn create(path: &Path) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(path.parent().expect("the file is in a directory"))?;
        if disk.f_bavail * disk.f_frsize < ROOM_BYTES_MIN {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = Arc::new(Mutex::new(RecordFile::create::<Vec<Write>>(path, &[])?));
        let ((queue, writes), shared) = (mpsc::channel(), file.clone());
        let thread =
            std::thread::Builder::new().name("raft-log".into()).spawn(move || serve(&shared, &writes))?;
        Ok(Self { file, queue, thread })
    }

    pub fn write(&self, write: Write, done: Done) {
        if let Err(mpsc::SendError((_, done))) = self.queue.send((write, done)) {
            done(Err(io::Error::other("the log's writer has stopped")));
        }
    }

    /// Blocks until the queue is empty, and says whether every write succeeded.
    pub fn close(self) -> bool {
        drop(self.queue);
        self.thread.join().inspect_err(|_| tracing::error!("the log's writer panicked")).unwrap_or(false)
    }
}

fn serve(file: &Mutex<RecordFile>, queue: &mpsc::Receiver<(Write, Done)>) -> bool {
    let mut result = Ok(());
    while let Ok(first) = queue.recv() {
        let (writes, waiting): (Vec<_>, Vec<_>) = [first].into_iter().chain(queue.try_iter()).unzip();
        // After a failure nothing more is written, or the log would have a hole.
        result = result.and_then(|()| commit(&mut file.lock(), &writes).map_err(|error| error.to_string()));
        waiting.into_iter().for_each(|done| done(result.clone().map_err(io::Error::other)));
    }
    result.is_ok()
}

fn commit(file: &mut RecordFile, writes: &[Write]) -> io::Result<()> {
    tessera_failpoints::failpoint("catalog-before-sync");
    match writes.iter().rposition(|write| matches!(write, Write::Replace(..))) {
        Some(start) => *file = RecordFile::create(file.path(), &[&writes[start..]])?,
        None => file.append(&[writes])?,
    }
    Ok(())
}

/// Writes a log from which [`load`] gives `replica`.
pub fn save(path: &Path, replica: Replica) -> io::Result<()> {
    RecordFile::create(path, &[vec![Write::Replace(Some(Box::new(replica)), Vec::new())]]).map(drop)
}

/// Whether the file is sound, and starts with a snapshot from the purge of `version` or later.
pub fn starts_after_purge(path: &Path, version: u64) -> bool {
    let records = record_file::read::<Vec<Write>>(path).ok().and_then(Option::<Vec<_>>::from_iter);
    let first = records.into_iter().flatten().flatten().next();
    matches!(first, Some(Write::Replace(Some(replica), _)) if replica.catalog.last_purge.version >= version)
}

/// The state after every entry in the file, committed or not. `None` if the instance never had any.
pub fn load(path: &Path) -> io::Result<Option<Replica>> {
    let damaged = |how| io::Error::new(io::ErrorKind::InvalidData, how);
    let mut records = record_file::read::<Vec<Write>>(path)?;
    records.truncate(records.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
    let records: Option<Vec<_>> = records.into_iter().collect();
    let (mut snapshot, mut entries) = (None, BTreeMap::new());
    let indexed = |entries: Vec<Entry>| entries.into_iter().map(|entry| (entry.log_id.index, entry));
    for write in records.ok_or(damaged("a record fails its checksum"))?.into_iter().flatten() {
        match write {
            Write::Append(appended) => entries.extend(indexed(appended)),
            Write::Truncate(from) => drop(entries.split_off(&from)),
            Write::Replace(replica, later) => (snapshot, entries) = (replica, indexed(later).collect()),
        }
    }
    let Some(mut replica) = snapshot else { return Ok(None) };
    for (index, entry) in entries {
        if index != replica.position().index + 1 {
            return Err(damaged("the log has a hole"));
        }
        replica.apply(&entry);
    }
    Ok(Some(*replica))
}
