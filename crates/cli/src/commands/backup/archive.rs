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
//! A manifest's name begins with its [`Place`], which is settled before anything is copied. So of backups that overlap,
//! the last has all that the others had to have, whichever of them ends first.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::fs::{DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use tessera_api::History;
use tessera_disk as disk;
use tessera_node::data_directory::shut_out_others;
use tessera_rdf::Chunk;
use tokio::runtime::Runtime;

use super::bucket;
use crate::exit::bad_input;
use crate::output::tell;

/// Raised whenever manifests, or the places of files, change. FormatNumber 1, which 0.1 wrote, lacks only what
/// has defaults.
const FORMAT: u32 = 2;

/// How often a chunk is written before the place is given up as faulty.
const WRITES_MAX: usize = 3;

/// A draft's name is this, 32 random digits, a dash, and the name that it is to get.
const DRAFT: &str = "unchecked-";

/// A file was read, and is not what its name says.
#[derive(Debug)]
struct Damaged(String);

impl fmt::Display for Damaged {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of the backup fails its checksum", self.0)
    }
}

impl std::error::Error for Damaged {}

/// One backup.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub history: History,
    /// The chunks of each batch, in order.
    pub chunks: BTreeMap<String, Vec<StoredChunk>>,
}

#[derive(Deserialize)]
struct FormatNumber {
    format: u32,
}

#[derive(Serialize)]
struct WithFormat<T> {
    format: u32,
    #[serde(flatten)]
    content: T,
}

/// Where a backup comes in the order of backups, which needs no clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// One more than that of the last backup that was complete when this one began.
    number: u64,
    /// That of the catalog, which orders those with the same number.
    revision: u64,
}

impl Place {
    /// `last` must have been listed before `history` was read.
    pub fn after(last: Option<&str>, history: &History) -> anyhow::Result<Self> {
        let number = last.and_then(Self::of).unwrap_or_default().number.checked_add(1);
        let advice = "no number comes after that of the last backup there; back up to another place";
        Ok(Self { number: number.ok_or_else(|| bad_input(advice))?, revision: history.revision })
    }

    /// Older names have no revision.
    pub fn of(backup: &str) -> Option<Self> {
        let (place, _) = backup.split_once('-')?;
        let (number, revision) = place.split_once('.').unwrap_or((place, "0"));
        Some(Self { number: number.parse().ok()?, revision: revision.parse().ok()? })
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StoredChunk {
    pub checksum: String,
    pub bytes: u64,
}

/// Every method blocks, and any number of threads may call them.
pub struct Archive {
    store: Box<dyn ObjectStore>,
    /// The same bucket, for writes that may take long.
    for_long_writes: Option<Box<dyn ObjectStore>>,
    /// Unless it is a bucket.
    folder: Option<PathBuf>,
    runtime: Runtime,
}

impl Archive {
    /// Opens `s3://BUCKET/PREFIX`, or a directory, which is made if it is missing and `create` says so.
    pub fn open(location: &str, create: bool) -> anyhow::Result<Self> {
        let stores = match location.split_once("://") {
            Some(("s3", rest)) => bucket::open(rest).map(|[store, patient]| (store, Some(patient))),
            Some(_) => Err(anyhow::anyhow!("expected a directory or s3://BUCKET/PREFIX")),
            None => directory(location.as_ref(), create).map(|store| (store, None)),
        };
        let (store, for_long_writes) =
            stores.map_err(|error| bad_input(format!("cannot use {location}: {error:#}")))?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Self {
            store,
            for_long_writes,
            folder: (!location.contains("://")).then(|| location.into()),
            runtime,
        })
    }

    /// The names of the backups, oldest first.
    pub fn backups(&self) -> anyhow::Result<Vec<String>> {
        let files = self.list("manifests")?.into_keys();
        let mut names: Vec<_> =
            files.filter_map(|file| Some(file.strip_suffix(".json")?.to_owned())).collect();
        names.retain(|name| Place::of(name).is_some() && is_checksum(checksum_in(name)));
        names.sort_by_cached_key(|name| (Place::of(name), name.clone()));
        Ok(names)
    }

    pub fn manifest(&self, name: &str) -> anyhow::Result<Manifest> {
        let bytes = self.manifest_text(name)?;
        let FormatNumber { format } = serde_json::from_slice(&bytes)?;
        ensure!(
            (1..=FORMAT).contains(&format),
            "backup {name} has format {format}, but this build reads 1 to {FORMAT}"
        );
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// The last of these backups whose manifest is not damaged. `passed_over` is told of each later one.
    pub fn last_sound(
        &self,
        names: &[String],
        mut passed_over: impl FnMut(&str),
    ) -> anyhow::Result<Option<(String, Manifest)>> {
        for name in names.iter().rev() {
            match self.manifest(name) {
                Err(error) if error.is::<Damaged>() => passed_over(name),
                manifest => return Ok(Some((name.clone(), manifest?))),
            }
        }
        Ok(None)
    }

    /// Completes a backup, and returns its name.
    pub fn add_manifest(
        &self,
        Place { number, revision }: Place,
        manifest: &Manifest,
    ) -> anyhow::Result<String> {
        let bytes = serde_json::to_vec_pretty(&WithFormat { format: FORMAT, content: manifest })?;
        let name = format!("{number:06}.{revision}-version-{}-{}", manifest.version(), checksum(&bytes));
        self.write_unless_sound("manifests", &format!("{name}.json"), bytes.into(), 1)?;
        Ok(name)
    }

    /// Deletes all but the last `keep` backups, and then every chunk that none of those has. Returns how many backups and
    /// bytes went. No other backup may be under way, since its chunks have no manifest yet.
    pub fn prune(&self, keep: usize) -> anyhow::Result<(usize, u64)> {
        let backups = self.backups()?;
        let old = &backups[..backups.len().saturating_sub(keep)];
        let (mut unused, mut named) = (self.chunk_sizes()?, HashSet::new());
        for (at, name) in backups.iter().enumerate() {
            let advice = || {
                format!(
                    "nothing was deleted, as it is not known what backup {name} holds; to do without it, delete its manifest"
                )
            };
            for chunk in self.manifest(name).with_context(advice)?.chunks.into_values().flatten() {
                if at >= old.len() {
                    unused.remove(&chunk.checksum);
                }
                named.insert(chunk.checksum);
            }
        }
        // What no manifest names is left by a backup that broke off, or is somebody else's.
        named.extend(self.doubtful_chunks()?);
        for (name, bytes) in unused.clone() {
            if !named.contains(&name) && !self.is_chunk(&name, bytes)? {
                unused.remove(&name);
            }
        }
        old.iter().try_for_each(|name| self.delete(&format!("manifests/{name}.json")))?;
        let is_overtaken = |name: &str| Place::of(name) < backups.last().and_then(|last| Place::of(last));
        self.delete_drafts("manifests", is_overtaken)?;
        self.sync("manifests")?;
        unused.keys().try_for_each(|checksum| self.delete(&format!("chunks/{checksum}")))?;
        self.delete_drafts("chunks", |_| true)?;
        self.sync("chunks")?;
        Ok((old.len(), unused.values().sum()))
    }

    /// The size of each chunk that is here, by its checksum.
    pub fn chunk_sizes(&self) -> anyhow::Result<HashMap<String, u64>> {
        Ok(self.list("chunks")?.into_iter().filter(|(name, _)| is_checksum(name)).collect())
    }

    /// The checksums of the chunks that a backup has tried to write, and perhaps to mend, without success.
    pub fn doubtful_chunks(&self) -> anyhow::Result<HashSet<String>> {
        Ok(self.list("chunks")?.keys().filter_map(|file| Some(drafted_name(file)?.to_owned())).collect())
    }

    pub fn chunk(&self, chunk: &StoredChunk) -> anyhow::Result<Bytes> {
        self.get(&format!("chunks/{}", chunk.checksum), &chunk.checksum)
    }

    /// Returns once the chunk is here, and has been read back.
    pub fn add_chunk(&self, bytes: Bytes) -> anyhow::Result<StoredChunk> {
        let stored = StoredChunk { checksum: checksum(&bytes), bytes: bytes.len() as u64 };
        self.write_unless_sound("chunks", &stored.checksum, bytes, WRITES_MAX)?;
        Ok(stored)
    }

    fn manifest_text(&self, name: &str) -> anyhow::Result<Bytes> {
        self.get(&format!("manifests/{name}.json"), checksum_in(name))
    }

    fn write_unless_sound(
        &self,
        folder: &str,
        name: &str,
        bytes: Bytes,
        writes_max: usize,
    ) -> anyhow::Result<()> {
        let (path, expected) = (format!("{folder}/{name}"), checksum(&bytes));
        let draft =
            format!("{folder}/{DRAFT}{}-{name}", checksum(&RandomState::new().hash_one(()).to_le_bytes()));
        let (mut found, mut was_damaged) = (self.get(&path, &expected), false);
        for _ in 0..writes_max {
            let Err(error) = &found else { break };
            was_damaged |= error.is::<Damaged>();
            // A bucket cannot rename, and may keep all that it is told to delete. A new chunk is in no manifest yet.
            let target =
                if is_missing(error) && self.folder.is_none() && folder == "chunks" { &path } else { &draft };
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
        if found.is_err() && was_damaged && folder == "chunks" {
            // The next backup would otherwise take the chunk for sound by its size. The first error says more than this one's.
            let _ = self.put(&draft, Bytes::new());
        }
        ensure!(found? == bytes, "{path} of the backup has other content with the same checksum");
        // Another backup may have just named it, and not yet synced that.
        self.sync(folder)
    }

    /// In a bucket the draft stays.
    fn rename(&self, draft: &str, path: &str) -> anyhow::Result<()> {
        let renamed = match &self.folder {
            Some(root) => std::fs::rename(root.join(draft), root.join(path)).map_err(anyhow::Error::from),
            None => self.runtime.block_on(self.store.copy(&draft.into(), &path.into())).map_err(Into::into),
        };
        renamed.with_context(|| format!("cannot write {path} of the backup"))
    }

    /// Deletes the drafts of the files whose names are `chosen`, whether they were written to their end or not.
    fn delete_drafts(&self, folder: &str, chosen: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        if let Some(path) = self.folder.as_ref().map(|root| root.join(folder)).filter(|path| path.exists()) {
            // Release 0.2 wrote no drafts.
            let is_ours =
                |file: &str| drafted_name(file).or(has_checksum(file).then_some(file)).is_some_and(&chosen);
            delete_unfinished(&path, is_ours)
                .with_context(|| format!("cannot prune the backup's {folder}"))?;
        }
        let mut drafts =
            self.list(folder)?.into_keys().filter(|file| drafted_name(file).is_some_and(&chosen));
        drafts.try_for_each(|file| match self.delete(&format!("{folder}/{file}")) {
            Err(error) if is_missing(&error) => Ok(()),
            deleted => deleted,
        })
    }

    /// Whether a file in `chunks/` begins as a chunk does.
    fn is_chunk(&self, name: &str, bytes: u64) -> anyhow::Result<bool> {
        let (path, start) = (format!("chunks/{name}").into(), 0..Chunk::MAGIC.len() as u64);
        Ok(bytes >= start.end && *self.runtime.block_on(self.store.get_range(&path, start))? == *Chunk::MAGIC)
    }

    fn list(&self, folder: &str) -> anyhow::Result<HashMap<String, u64>> {
        let files = self.store.list(Some(&folder.into()));
        let files = files.try_filter(|file| std::future::ready(file.location.parts().count() == 2));
        let sizes = files.map_ok(|file| (file.location.filename().unwrap_or_default().to_owned(), file.size));
        self.runtime
            .block_on(sizes.try_collect())
            .with_context(|| format!("cannot list the backup's {folder}"))
    }

    fn get(&self, path: &str, expected_checksum: &str) -> anyhow::Result<Bytes> {
        if let Some(Ok(file)) = self.folder.as_ref().map(|folder| disk::open(&folder.join(path))) {
            disk::forget_cached(&file);
        }
        let read = self.runtime.block_on(async { self.store.get(&path.into()).await?.bytes().await });
        let bytes = read.with_context(|| format!("cannot read {path} of the backup"))?;
        ensure!(checksum(&bytes) == expected_checksum, Damaged(path.to_owned()));
        Ok(bytes)
    }

    fn delete(&self, path: &str) -> anyhow::Result<()> {
        let deleted = self.runtime.block_on(self.store.delete(&path.into()));
        deleted.with_context(|| format!("cannot delete {path} of the backup"))
    }

    /// Makes the deletions and renamings in a folder durable. Those in a bucket are so at once.
    fn sync(&self, folder: &str) -> anyhow::Result<()> {
        let path = self.folder.as_ref().map(|root| root.join(folder)).filter(|path| path.exists());
        let synced = path.map_or(Ok(()), |path| disk::sync_folder(&path));
        synced.with_context(|| format!("cannot sync the backup's {folder}"))
    }

    /// The store would leave the rights of the folder for `path` to the umask.
    fn make_folder(&self, path: &str) -> std::io::Result<()> {
        let (Some(root), Some((name, _))) = (&self.folder, path.split_once('/')) else { return Ok(()) };
        if !root.join(name).exists() {
            DirBuilder::new().recursive(true).mode(0o770).create(root.join(name))?;
            disk::sync_folder(root)?;
        }
        Ok(())
    }

    fn put(&self, path: &str, bytes: Bytes) -> anyhow::Result<()> {
        self.make_folder(path).with_context(|| format!("cannot write {path} of the backup"))?;
        let store = self.for_long_writes.as_ref().filter(|_| bytes.len() > bucket::SHORT_WRITE_BYTES_MAX);
        let written = self.runtime.block_on(store.unwrap_or(&self.store).put(&path.into(), bytes.into()));
        written.map(drop).with_context(|| format!("cannot write {path} of the backup"))
    }
}

impl Manifest {
    /// The latest version when the backup was taken.
    pub fn version(&self) -> u64 {
        self.history.versions.last().map_or(0, |latest| latest.version)
    }
}

fn directory(path: &std::path::Path, create: bool) -> anyhow::Result<Box<dyn ObjectStore>> {
    if create {
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        for parent in path.canonicalize()?.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        // The directory itself may hold other things, and its group may be meant to read backups.
        for folder in ["chunks", "manifests"].map(|name| path.join(name)).iter().filter(|it| it.exists()) {
            if let Err(error) = shut_out_others(folder) {
                tell(format!("every user of this machine may be able to read {}: {error}", folder.display()));
            }
        }
    }
    Ok(Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

fn checksum(bytes: &[u8]) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(bytes))
}

fn checksum_in(backup: &str) -> &str {
    backup.rsplit('-').next().unwrap_or(backup)
}

/// The name that this file was to get, if it is a draft.
fn drafted_name(file: &str) -> Option<&str> {
    let (random, name) = file.strip_prefix(DRAFT)?.split_once('-')?;
    (is_checksum(random) && has_checksum(name)).then_some(name)
}

/// Whether this is named as a chunk or a manifest is.
fn has_checksum(file: &str) -> bool {
    let manifest = file.strip_suffix(".json").filter(|name| Place::of(name).is_some());
    is_checksum(manifest.map_or(file, checksum_in))
}

/// While the store writes a file, that has `#` and a number after its name. The store neither lists nor deletes those.
fn delete_unfinished(folder: &std::path::Path, chosen: impl Fn(&str) -> bool) -> std::io::Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let file = entry?.file_name();
        let parts = file.to_str().and_then(|file| file.split_once('#'));
        if parts.is_some_and(|(name, number)| number.parse::<u32>().is_ok() && chosen(name))
            && let Err(error) = std::fs::remove_file(folder.join(&file))
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    Ok(())
}

fn is_missing(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
}

fn is_checksum(text: &str) -> bool {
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
