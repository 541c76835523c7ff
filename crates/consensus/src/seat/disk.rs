//! A seat's file: a snapshot and the entries after it, in redb.
//!
//! Writes reach the disk in the order in which they were queued, on a thread of their own, so a slow fsync
//! holds up no heartbeat. Votes are not stored: a seat never votes again once its process has ended.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::Entry;
use crate::checked;
use crate::replica::Replica;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const SNAPSHOT: TableDefinition<(), &[u8]> = TableDefinition::new("snapshot");
const CACHE_BYTES: usize = 8 << 20;

pub enum Write {
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Also removes the entries that it covers.
    Snapshot(Replica),
}

/// Told once a write is durable, or has failed.
pub type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

pub struct Writer {
    queue: mpsc::Sender<(Write, Done)>,
    thread: JoinHandle<()>,
}

impl Writer {
    pub fn create(path: &Path) -> io::Result<Self> {
        let created = Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(io::Error::other);
        let database = created.inspect_err(|_| drop(fs::remove_file(path)))?;
        File::open(path.parent().expect("the file is in a directory"))?.sync_all()?;
        let (queue, writes) = mpsc::channel();
        let thread =
            std::thread::Builder::new().name("seat".into()).spawn(move || serve(&database, &writes))?;
        Ok(Self { queue, thread })
    }

    pub fn write(&self, write: Write, done: Done) {
        if let Err(mpsc::SendError((_, done))) = self.queue.send((write, done)) {
            done(Err(io::Error::other("the log's writer has stopped")));
        }
    }

    /// Blocks until the queue is empty and the file is closed.
    pub fn close(self) {
        drop(self.queue);
        if self.thread.join().is_err() {
            tracing::error!("the log's writer panicked");
        }
    }
}

fn serve(database: &Database, queue: &mpsc::Receiver<(Write, Done)>) {
    let mut result = Ok(());
    while let Ok(first) = queue.recv() {
        let (writes, waiting): (Vec<_>, Vec<_>) = [first].into_iter().chain(queue.try_iter()).unzip();
        // After a failure nothing more is written, or the log would have a hole.
        result = result.and_then(|()| commit(database, &writes).map_err(|error| error.to_string()));
        waiting.into_iter().for_each(|done| done(result.clone().map_err(io::Error::other)));
    }
}

fn commit(database: &Database, writes: &[Write]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let (mut entries, mut snapshot) = (transaction.open_table(ENTRIES)?, transaction.open_table(SNAPSHOT)?);
    for write in writes {
        match write {
            Write::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, &*checked::encode(entry))?;
                }
            }
            Write::Truncate(from) => entries.retain_in(*from.., |_, _| false)?,
            Write::Snapshot(replica) => {
                snapshot.insert((), &*checked::encode(replica))?;
                entries.retain_in(..=replica.position().index, |_, _| false)?;
            }
        }
    }
    drop((entries, snapshot));
    tessera_faults::failpoint("catalog-before-sync");
    Ok(transaction.commit()?)
}

/// The state after every entry in the file, committed or not. `None` if the seat never had any.
pub fn load(path: &Path) -> io::Result<Option<Replica>> {
    // redb may panic on a damaged page.
    let read = std::panic::catch_unwind(|| read(path)).map_err(|_| io::Error::other("a page is damaged"))?;
    let (Some(snapshot), entries) = read.map_err(io::Error::other)? else { return Ok(None) };
    let mut replica: Replica = checked::decode(&snapshot)?;
    for entry in entries {
        let entry: Entry = checked::decode(&entry)?;
        if entry.log_id.index != replica.position().index + 1 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the log has a hole"));
        }
        replica.apply(&entry);
    }
    Ok(Some(replica))
}

type Encoded = Vec<u8>;

fn read(path: &Path) -> Result<(Option<Encoded>, Vec<Encoded>), redb::Error> {
    let database = Database::builder().set_cache_size(CACHE_BYTES).open(path)?;
    let transaction = database.begin_read()?;
    let snapshot = match transaction.open_table(SNAPSHOT) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok((None, Vec::new())),
        table => table?.get(())?.map(|bytes| bytes.value().to_vec()),
    };
    let entries = transaction.open_table(ENTRIES)?;
    let entries = entries.iter()?.map(|row| row.map(|(_, bytes)| bytes.value().to_vec()));
    Ok((snapshot, entries.collect::<Result<_, _>>()?))
}
