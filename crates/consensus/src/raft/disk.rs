//! An instance's file: a snapshot and the changes to the log after it.
//!
//! Writes reach the disk in the order in which they were queued, on a thread of their own, so a slow fsync
//! holds up no heartbeat. Votes are not stored: an instance never votes again once its process has ended.
//!
//! All that is synced together is one record. So a crash can tear only the last, which nobody was told of.
//!
//! What a command does may change with any release, so none replays another's entries. A node that is stopped [folds](fold) its
//! log into a snapshot. Releases up to 0.3 did not, so a frozen copy of their state machine replays their logs.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tessera_release::STATE_MACHINE;

use crate::checked::{self, Sound};
use crate::entry::Entry;
use crate::record_file::{self, RecordFile};
use crate::replica::{Folded, Replica};

/// A disk with less room than this is not given a log.
const ROOM_BYTES_MIN: u64 = 1 << 20;
const WAY_ON: &str = "Start the release that last ran on this directory once more, and stop it with SIGTERM";

#[derive(Serialize, Deserialize)]
pub enum Write {
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Starts the file anew, with a snapshot and the entries after it.
    Replace {
        release: String,
        snapshot: Option<Box<Replica>>,
        entries: Vec<Entry>,
    },
}

impl Write {
    pub fn replace(snapshot: Option<Replica>, entries: Vec<Entry>) -> Self {
        Self::Replace { release: STATE_MACHINE.to_owned(), snapshot: snapshot.map(Box::new), entries }
    }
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
    match writes.iter().rposition(|write| matches!(write, Write::Replace { .. })) {
        Some(start) => *file = RecordFile::create(file.path(), &[&writes[start..]])?,
        None => file.append(&[writes])?,
    }
    Ok(())
}

/// Writes a log from which [`load`] gives `replica`.
pub fn save(path: &Path, replica: Replica) -> io::Result<()> {
    RecordFile::create(path, &[vec![Write::replace(Some(replica), Vec::new())]]).map(drop)
}

/// Leaves the log with no entries after its snapshot, so that any later release can read it.
pub fn fold(path: &Path) -> io::Result<()> {
    load(path)?.map_or(Ok(()), |replica| save(path, replica))
}

/// A [`Write`] of any release since 0.4, whatever commands that has had.
#[derive(Deserialize)]
enum Outline<Snapshot = IgnoredAny> {
    Append(IgnoredAny),
    Truncate(IgnoredAny),
    Replace { release: String, snapshot: Option<Snapshot>, entries: Vec<IgnoredAny> },
}

struct Record {
    is_of_format_13: bool,
    body: Vec<u8>,
}

fn read(path: &Path) -> io::Result<Vec<Option<Record>>> {
    record_file::read(path, |bytes| match checked::check(bytes)? {
        Sound::Current(body) => Ok(Record { is_of_format_13: false, body: body.to_vec() }),
        Sound::Legacy(body) => Ok(Record { is_of_format_13: true, body: body.to_vec() }),
    })
}

/// Whether the file is sound, and starts with a snapshot from the purge of `version` or later.
pub fn starts_after_purge(path: &Path, version: u64) -> bool {
    let records = read(path).ok().and_then(Option::<Vec<_>>::from_iter).unwrap_or_default();
    let writes =
        records.first().and_then(|it| checked::parse::<Vec<Write>>(&it.body).ok()).unwrap_or_default();
    matches!(writes.first(), Some(Write::Replace { snapshot: Some(it), .. }) if it.catalog.is_rid_of(version))
}

/// Fails if the file has entries that only another release can replay. It writes nothing, and leaves any damage for [`load`] to find.
pub fn check_replayable(path: &Path) -> io::Result<()> {
    match state_in(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(error),
        _ => Ok(()),
    }
}

/// The state after every entry in the file, committed or not. `None` if the instance never had any.
/// A file of an earlier release is converted, all at once. If that cannot be written, the old one still serves.
pub fn load(path: &Path) -> io::Result<Option<Replica>> {
    let (replica, is_converted) = state_in(path)?;
    match replica.clone().filter(|_| is_converted).map(|replica| save(path, replica)) {
        Some(Ok(())) => tracing::info!("converted the catalog's log from an earlier data format"),
        Some(Err(error)) => tracing::warn!(%error, "cannot store the catalog's log in the new format yet"),
        None => {}
    }
    Ok(replica)
}

/// Also says whether another release has written the file.
fn state_in(path: &Path) -> io::Result<(Option<Replica>, bool)> {
    let mut records = read(path)?;
    records.truncate(records.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
    let records =
        Option::<Vec<_>>::from_iter(records).ok_or_else(|| damaged("a record fails its checksum"))?;
    let Some(is_of_format_13) = records.first().map(|it| it.is_of_format_13) else {
        return Ok((None, false));
    };
    let bodies = Vec::from_iter(records.into_iter().map(|it| it.body));
    if is_of_format_13 {
        return Ok((checked::parse_converted(tessera_legacy::log(&bodies))?, true));
    }
    state_after(bodies)
}

/// The same for the records of any release since 0.4.
fn state_after(bodies: Vec<Vec<u8>>) -> io::Result<(Option<Replica>, bool)> {
    match &checked::parse::<Vec<Outline>>(&bodies[0])?[..] {
        [Outline::Replace { release, .. }, ..] if release == STATE_MACHINE => {
            let writes: io::Result<Vec<Vec<Write>>> =
                bodies.into_iter().map(|it| checked::parse(&it)).collect();
            Ok((replay(writes?.into_iter().flatten())?, false))
        }
        [Outline::Replace { release, snapshot: Some(_), entries }, later @ ..] => {
            if !entries.is_empty() || !later.is_empty() || bodies.len() > 1 {
                return Err(checked::unsupported(format!("release {release} was killed here. {WAY_ON}")));
            }
            match checked::parse::<Vec<Outline<Folded>>>(&bodies[0])?.pop() {
                Some(Outline::Replace { snapshot, .. }) => Ok((snapshot.map(Replica::from), true)),
                _ => unreachable!("it has just been read"),
            }
        }
        _ => Ok((None, false)),
    }
}

fn replay(writes: impl IntoIterator<Item = Write>) -> io::Result<Option<Replica>> {
    let (mut first, mut later) = (None, BTreeMap::new());
    let indexed = |entries: Vec<Entry>| entries.into_iter().map(|entry| (entry.log_id.index, entry));
    for write in writes {
        match write {
            Write::Append(appended) => later.extend(indexed(appended)),
            Write::Truncate(from) => drop(later.split_off(&from)),
            Write::Replace { snapshot, entries, .. } => {
                (first, later) = (snapshot, indexed(entries).collect())
            }
        }
    }
    let Some(mut replica) = first else { return Ok(None) };
    for (index, entry) in later {
        if index != replica.position().index + 1 {
            return Err(damaged("the log has a hole"));
        }
        replica.apply(&entry);
    }
    Ok(Some(*replica))
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, how)
}

#[test]
fn the_entries_of_another_release_are_never_replayed_and_a_folded_log_has_none() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("seat");
    let blank =
        Entry { log_id: crate::entry::LogId::new_term_index(7, 1), payload: openraft::EntryPayload::Blank };
    let as_another_release = || {
        let mut writes: Vec<Write> =
            checked::parse(&read(&path).unwrap().pop().flatten().unwrap().body).unwrap();
        let Write::Replace { release, .. } = &mut writes[0] else { unreachable!() };
        *release = "0.0".into();
        RecordFile::create(&path.with_extension("other"), &[writes]).unwrap();
        load(&path.with_extension("other"))
    };
    RecordFile::create(&path, &[[Write::replace(Some(Replica::default()), vec![blank])]]).unwrap();
    assert!(as_another_release().unwrap_err().to_string().contains("release 0.0 was killed"));
    fold(&path).unwrap();
    assert_eq!(as_another_release().unwrap().unwrap().catalog.runs.term(), 7);
}

#[test]
fn a_folded_log_opens_although_it_remembers_a_refusal_that_this_release_lacks() {
    let mut replica = Replica::default();
    let command = tessera_catalog::SettingCommand::KeepVersions { count: 1, at_ms: 0 }.into();
    let payload = openraft::EntryPayload::Normal(crate::entry::Proposal::new(0, command));
    replica.apply(&Entry { log_id: crate::entry::LogId::new_term_index(7, 1), payload });
    let write = Write::Replace { release: "0.0".into(), snapshot: Some(replica.into()), entries: Vec::new() };
    let mut body = rmp_serde::to_vec_named(&[write]).unwrap();
    let refusal = body.windows(10).position(|it| it == b"NotCreated").unwrap();
    body[refusal] = b'M';
    assert!(checked::parse::<Vec<Write>>(&body).is_err());
    assert_eq!(state_after(vec![body]).unwrap().0.unwrap().position().index, 1);
}
