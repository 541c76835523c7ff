//! Backups as they lie in a directory or a bucket.
//!
//! `chunks/` holds each chunk once, named by its checksum. `manifests/` holds one file for each backup,
//! whose name ends in its checksum too. A manifest is written after all its chunks are durable and read back, and every
//! write is whole or absent, so a backup exists exactly when it is complete. Pruning deletes in the other order.
//! A file that is sound is never written again, and a file that is not a backup's is never deleted.
//!
//! A file is written as a *draft*, which only its writer knows of, and gets its name once that has been read back. Other backups
//! may rely on it from then on, and a reader cannot tell a bad file from a bad reading. So only pruning deletes a file that has its name.
//!
//! No call to a folder is [watched](tessera_disk::watched), since a node would take one that hangs for a fault of its own disk.
//!
//! A manifest's name begins with its [`Place`], which is settled before anything is copied. So of backups that overlap,
//! the last has all that the others had to have, whichever of them ends first.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::fs::{DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
use tessera_disk as disk;
use tessera_node::data_directory::shut_out_others;
use tokio::time::timeout;

use crate::bucket;
use crate::calls::Calls;
use crate::manifest::{Part, Place, StoredChunk};
use crate::versions::Versions;

/// The file that says which cluster writes here by itself.
const MARK: &str = "archive.txt";

/// How often a chunk is written before the place is given up as faulty.
const WRITES_MAX: usize = 3;

/// A file that seems missing or damaged is read again after each of these pauses.
const REREAD_AFTER: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];
const FIRST_TRY_BYTES_PER_SECOND: f64 = 100e3;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 30 });

/// A draft's name is this, 32 random digits, a dash, and the name that it is to get.
const DRAFT: &str = "unchecked-";

/// A file was read, and is not what its name says.
#[derive(Debug)]
pub(crate) struct Damaged(String);

impl fmt::Display for Damaged {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of the backup fails its checksum", self.0)
    }
}

impl std::error::Error for Damaged {}

/// A place for backups. Every method blocks, and any number of threads may call them.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The same bucket, for writes that may take long.
    for_long_writes: Option<Box<dyn ObjectStore>>,
    versions: Option<Versions>,
    /// Unless it is a bucket.
    pub(crate) folder: Option<PathBuf>,
    pub(crate) calls: Calls,
}

impl Archive {
    /// Opens `s3://BUCKET/PREFIX`, or a directory, which is made if it is missing and `create` says so.
    pub fn open(location: &str, create: bool) -> anyhow::Result<Self> {
        Self::open_with(location, create, Calls::Unlimited)
    }

    /// The same, but a call that hangs in a folder is given up. A bucket has its own time limits.
    pub fn open_unattended(location: &str, create: bool) -> anyhow::Result<Self> {
        Self::open_with(
            location,
            create,
            if location.contains("://") { Calls::Unlimited } else { Calls::Limited },
        )
    }

    fn open_with(location: &str, create: bool, calls: Calls) -> anyhow::Result<Self> {
        let path = PathBuf::from(location);
        let stores = match location.split_once("://") {
            Some(("s3", rest)) => {
                bucket::open(rest).map(|([store, patient], versions)| (store, Some(patient), versions))
            }
            Some(_) => Err(anyhow::anyhow!("expected a directory or s3://BUCKET/PREFIX")),
            None => calls.make(move || directory(&path, create)).map(|store| (store, None, None)),
        };
        let (store, for_long_writes, versions) = stores.with_context(|| format!("cannot use {location}"))?;
        Ok(Self {
            store: store.into(),
            for_long_writes,
            versions,
            folder: (!location.contains("://")).then(|| location.into()),
            calls,
        })
    }

    /// Closes the folders of the backups to other users. Returns a warning for each with which that fails.
    /// The directory itself may hold other things, and its group may be meant to read backups.
    pub fn shut_out_others(&self) -> Vec<String> {
        let folders = self.folder.iter().flat_map(|root| ["chunks", "manifests"].map(|name| root.join(name)));
        let warnings = folders.filter(|it| it.exists()).filter_map(|folder| {
            let error = shut_out_others(&folder).err()?;
            Some(format!("every user of this machine may be able to read {}: {error}", folder.display()))
        });
        warnings.collect()
    }

    /// What a cluster has put here, if it has made this place its archive.
    pub fn mark(&self) -> anyhow::Result<Option<String>> {
        match self.read(MARK, None) {
            Err(error) if is_missing(&error) => Ok(None),
            bytes => Ok(Some(String::from_utf8_lossy(&bytes?).into())),
        }
    }

    pub(crate) fn set_mark(&self, mark: String) -> anyhow::Result<()> {
        self.put(MARK, mark.into())
    }

    /// The size of each chunk that is here, by its checksum.
    pub fn chunk_sizes(&self) -> anyhow::Result<HashMap<String, u64>> {
        Ok(self.list("chunks")?.into_iter().filter(|(name, _)| is_checksum(name)).collect())
    }

    /// The checksums of the chunks that a backup has begun to write, and not finished.
    pub(crate) fn doubtful_chunks(&self) -> anyhow::Result<HashSet<String>> {
        Ok(self.list("chunks")?.keys().filter_map(|file| Some(drafted_name(file)?.to_owned())).collect())
    }

    /// The checked bytes of a chunk.
    pub fn chunk(&self, StoredChunk { checksum, part, .. }: &StoredChunk) -> anyhow::Result<Bytes> {
        let (expected, range) =
            part.as_ref().map_or((checksum, None), |it| (&it.checksum, Some(it.range.clone())));
        insisting(|| self.get_part(&format!("chunks/{checksum}"), expected, range.clone()))
    }

    /// Whether a chunk is here and reads well. It is an error if the place does not say.
    pub(crate) fn is_sound(&self, chunk: &StoredChunk) -> anyhow::Result<bool> {
        Ok(if_readable(if_sound(self.chunk(chunk)))?.flatten().is_some())
    }

    /// Adds some chunks as one file.
    pub(crate) fn add_pack(&self, chunks: &[Bytes]) -> anyhow::Result<Vec<StoredChunk>> {
        if let [only] = chunks {
            return Ok(vec![self.add_chunk(only.clone())?]);
        }
        let (pack, mut end) = (self.add_chunk(chunks.concat().into())?, 0);
        let parts = chunks.iter().map(|bytes| {
            let start = end;
            end += bytes.len() as u64;
            StoredChunk { part: Some(Part { range: start..end, checksum: checksum(bytes) }), ..pack.clone() }
        });
        Ok(parts.collect())
    }

    /// Returns once the chunk is here, and has been read back.
    pub fn add_chunk(&self, bytes: Bytes) -> anyhow::Result<StoredChunk> {
        let stored = StoredChunk { checksum: checksum(&bytes), bytes: bytes.len() as u64, part: None };
        self.write_unless_sound("chunks", &stored.checksum, bytes, WRITES_MAX)?;
        Ok(stored)
    }

    pub(crate) fn write_unless_sound(
        &self,
        folder: &str,
        name: &str,
        bytes: Bytes,
        writes_max: usize,
    ) -> anyhow::Result<()> {
        let (path, expected) = (format!("{folder}/{name}"), checksum(&bytes));
        let draft =
            format!("{folder}/{DRAFT}{}-{name}", checksum(&RandomState::new().hash_one(()).to_le_bytes()));
        let mut found = self.get(&path, &expected);
        for _ in 0..writes_max {
            let Err(error) = &found else { break };
            // A bucket cannot rename, and may keep all that it is told to delete. A new chunk is in no manifest yet.
            let target = if is_missing(error) && self.folder.is_none() && folder != "manifests" {
                &path
            } else {
                &draft
            };
            self.put(target, bytes.clone())?;
            tessera_failpoints::failpoint("backup-after-write");
            found = self.get(target, &expected);
            if *target == draft {
                found =
                    found.and_then(|_| self.rename(&draft, &path)).and_then(|()| self.get(&path, &expected));
                // It may be gone. If it stays, pruning takes it.
                let _ = self.delete(&draft);
            }
        }
        ensure!(found? == bytes, "{path} of the backup has other content with the same checksum");
        // Another backup may have just named it, and not yet synced that.
        self.sync(folder)
    }

    /// In a bucket the draft stays.
    fn rename(&self, draft: &str, path: &str) -> anyhow::Result<()> {
        let renamed = match self.folder.as_ref().map(|root| (root.join(draft), root.join(path))) {
            Some((from, to)) => self.calls.make(move || std::fs::rename(from, to)),
            None => self.calls.wait(self.store.copy(&draft.into(), &path.into())),
        };
        renamed.with_context(|| format!("cannot write {path} of the backup"))
    }

    pub(crate) fn list(&self, folder: &str) -> anyhow::Result<HashMap<String, u64>> {
        let sizes = self.calls.wait(async {
            let files = self.store.list(Some(&folder.into()));
            let files = files.try_filter(|file| std::future::ready(file.location.parts().count() == 2));
            let sizes =
                files.map_ok(|file| (file.location.filename().unwrap_or_default().to_owned(), file.size));
            sizes.try_collect().await
        });
        sizes.with_context(|| format!("cannot list the backup's {folder}"))
    }

    pub(crate) fn get_insisting(&self, path: &str, expected_checksum: &str) -> anyhow::Result<Bytes> {
        insisting(|| self.get(path, expected_checksum))
    }

    fn get(&self, path: &str, expected_checksum: &str) -> anyhow::Result<Bytes> {
        self.get_part(path, expected_checksum, None)
    }

    fn get_part(
        &self,
        path: &str,
        expected_checksum: &str,
        range: Option<Range<u64>>,
    ) -> anyhow::Result<Bytes> {
        let bytes = self.read(path, range)?;
        ensure!(checksum(&bytes) == expected_checksum, Damaged(path.to_owned()));
        Ok(bytes)
    }

    pub(crate) fn read(&self, path: &str, range: Option<Range<u64>>) -> anyhow::Result<Bytes> {
        if let Some(path) = self.folder.as_ref().map(|folder| folder.join(path)) {
            self.calls
                .make(move || anyhow::Ok(disk::open_unwatched(&path).inspect(disk::forget_cached).is_ok()))?;
        }
        let options = GetOptions::new().with_range(range);
        let read = self.calls.wait(async { self.store.get_opts(&path.into(), options).await?.bytes().await });
        read.with_context(|| format!("cannot read {path} of the backup"))
    }

    pub(crate) fn delete(&self, path: &str) -> anyhow::Result<()> {
        let deleted = self.calls.wait(self.store.delete(&path.into()));
        deleted.with_context(|| format!("cannot delete {path} of the backup"))
    }

    /// Deletes many files with few requests. One that is gone already is no error.
    pub(crate) fn delete_all(
        &self,
        folder: &str,
        names: impl Iterator<Item = impl fmt::Display>,
    ) -> anyhow::Result<()> {
        let paths = Vec::from_iter(names.map(|name| Ok(format!("{folder}/{name}").into())));
        let outcomes = self.calls.wait(async {
            anyhow::Ok(self.store.delete_stream(stream::iter(paths).boxed()).collect::<Vec<_>>().await)
        })?;
        let failure =
            outcomes.into_iter().filter_map(Result::err).map(anyhow::Error::from).find(|it| !is_missing(it));
        failure.map_or(Ok(()), Err).with_context(|| format!("cannot delete from the backup's {folder}"))
    }

    /// Makes deletions final in a bucket that keeps versions.
    pub fn delete_old_versions(&self) -> anyhow::Result<()> {
        self.versions.as_ref().map_or(Ok(()), |it| self.calls.wait(it.delete_old()))
    }

    /// Makes the deletions and renamings in a folder durable. Those in a bucket are so at once.
    pub(crate) fn sync(&self, folder: &str) -> anyhow::Result<()> {
        let Some(path) = self.folder.as_ref().map(|root| root.join(folder)) else { return Ok(()) };
        let synced =
            self.calls.make(move || if path.exists() { disk::sync_folder_unwatched(&path) } else { Ok(()) });
        synced.with_context(|| format!("cannot sync the backup's {folder}"))
    }

    /// The store would leave the rights of the folder for `path` to the umask.
    fn make_folder(&self, path: &str) -> anyhow::Result<()> {
        let (Some(root), Some((name, _))) = (self.folder.clone(), path.split_once('/')) else {
            return Ok(());
        };
        let folder = root.join(name);
        self.calls.make(move || {
            if folder.exists() {
                return Ok(());
            }
            DirBuilder::new().recursive(true).mode(0o770).create(folder)?;
            disk::sync_folder_unwatched(&root)
        })
    }

    pub(crate) fn put(&self, path: &str, bytes: Bytes) -> anyhow::Result<()> {
        self.make_folder(path).with_context(|| format!("cannot write {path} of the backup"))?;
        let store = self.for_long_writes.as_ref().filter(|_| bytes.len() > bucket::SHORT_WRITE_BYTES_MAX);
        let failed = || format!("cannot write {path} of the backup");
        let Some(store) = store else {
            let (store, path) = (self.store.clone(), object_store::path::Path::from(path));
            let written = self.calls.write(async move {
                if path.as_ref().starts_with("chunks/") {
                    tokio::task::block_in_place(|| {
                        tessera_failpoints::failpoint("backup-while-writing-chunk")
                    });
                }
                store.put(&path, bytes.into()).await
            });
            return written.map(drop).with_context(failed);
        };
        let written = self.calls.wait(async {
            // Nothing tells a write that is slow from one that will never be answered. So each try gets much longer than the last.
            let mut sending = Duration::from_secs_f64(bytes.len() as f64 / FIRST_TRY_BYTES_PER_SECOND);
            loop {
                match timeout(ANSWER_TIME_MAX + sending, store.put(&path.into(), bytes.clone().into())).await
                {
                    Ok(written) => return written,
                    Err(_) => sending *= 8,
                }
            }
        });
        written.map(drop).with_context(failed)
    }
}

/// One bad reading says little about the file.
fn insisting(read: impl Fn() -> anyhow::Result<Bytes>) -> anyhow::Result<Bytes> {
    for pause in REREAD_AFTER {
        match if_sound(read())? {
            Some(bytes) => return Ok(bytes),
            None => std::thread::sleep(pause),
        }
    }
    read()
}

/// `None` if the file is missing or damaged.
pub(crate) fn if_sound<T>(read: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match read {
        Err(error) if error.is::<Damaged>() || is_missing(&error) => Ok(None),
        read => read.map(Some),
    }
}

/// `None` if the system does not give the file's bytes. It may be sound, so that justifies writing it again, and nothing else.
pub(crate) fn if_readable<T>(read: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    let fault = |error: &anyhow::Error| error.chain().find_map(|it| disk::Fault::of(it.downcast_ref()?));
    match read {
        Err(error) if fault(&error) == Some(disk::Fault::Unreadable) => Ok(None),
        read => read.map(Some),
    }
}

fn directory(path: &std::path::Path, create: bool) -> anyhow::Result<Box<dyn ObjectStore>> {
    if create {
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        for parent in path.canonicalize()?.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
    }
    Ok(Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

pub(crate) fn checksum(bytes: &[u8]) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(bytes))
}

pub(crate) fn checksum_in(backup: &str) -> &str {
    backup.rsplit('-').next().unwrap_or(backup)
}

/// The name that this file was to get, if it is a draft.
pub(crate) fn drafted_name(file: &str) -> Option<&str> {
    let (random, name) = file.strip_prefix(DRAFT)?.split_once('-')?;
    (is_checksum(random) && has_checksum(name)).then_some(name)
}

/// Whether this is named as a chunk or a manifest is.
pub(crate) fn has_checksum(file: &str) -> bool {
    let manifest = file.strip_suffix(".json").filter(|name| Place::of(name).is_some());
    is_checksum(manifest.map_or(file, checksum_in))
}

pub(crate) fn is_missing(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
}

pub(crate) fn is_checksum(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

#[test]
fn a_chunk_is_not_taken_for_another_with_its_checksum() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path().to_str().unwrap(), true).unwrap();
    let texts = tessera_testkit::collisions::colliding_iris(2, 0);
    let is_added = |text: usize| archive.add_chunk(texts[text].clone().into()).is_ok();
    assert_eq!([0, 1, 0].map(is_added), [true, false, true]);
}

#[test]
fn an_unreadable_chunk_is_written_again_and_is_not_taken_for_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path().to_str().unwrap(), true).unwrap();
    let stored = archive.add_chunk("rows".into()).unwrap();
    // No system gives the bytes of a link to itself.
    let path = folder.path().join("chunks").join(&stored.checksum);
    std::fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
    assert!(!archive.is_sound(&stored).unwrap() && if_sound(archive.chunk(&stored)).is_err());
    archive.add_chunk("rows".into()).unwrap();
    assert!(archive.is_sound(&stored).unwrap());
}

#[test]
fn a_long_write_that_is_never_answered_is_repeated() {
    use std::sync::mpsc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    let silence =
        ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..ThrottleConfig::default() };
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), silence));
    let archive = Archive {
        store: bucket.clone(),
        versions: None,
        for_long_writes: Some(Box::new(bucket.clone())),
        folder: None,
        calls: Calls::Unlimited,
    };
    let (done, outcome) = mpsc::channel();
    std::thread::spawn(move || done.send(archive.add_page(vec![7; 100_000].into()).is_ok()));
    assert!(outcome.recv_timeout(Duration::from_millis(500)).is_err());
    bucket.config_mut(|it| it.wait_put_per_call = Duration::ZERO);
    assert_eq!(outcome.recv_timeout(Duration::from_secs(120)), Ok(true));
}
