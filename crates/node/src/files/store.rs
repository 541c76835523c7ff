//! One node's immutable files.
//!
//! A file is written elsewhere, checked against its label, synced, renamed into `files/`, and that folder is synced. So a
//! name in `files/` stands for a whole file, and a finished write survives a power loss.
//! Any number of processes may open the directory at once.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tessera_catalog::{Catalog, FileId, Label};
use tessera_disk as disk;
use tessera_store::Segment;
use tokio::sync::watch;

use super::FileError;
use super::crowding::Crowding;
use super::foreign::FOREIGN;
use super::headroom::Headroom;
use super::in_use::mark_open;
use super::stored::{Labelling, Part, has_content, has_content_on_disk, label_of, read_label, write_trailer};

pub(super) const FILES: &str = "files";
/// Transfers under way.
const INCOMING: &str = "incoming";
/// What jobs on this node have written, but not handed over yet.
const STAGING: &str = "staging";
/// Corrupt files wait here for a good copy: if there is none, they are all that an operator has.
pub(super) const DAMAGED: &str = "damaged";
/// Chunks of a lost history that no known node has a record of wait here for a purge.
pub(super) const UNCLAIMED: &str = "unclaimed";
/// Where a good copy of a chunk may lie.
pub const FOLDERS_WITH_COPIES: [&str; 4] = [FILES, DAMAGED, FOREIGN, UNCLAIMED];

/// Those that a store always has.
pub(crate) const FOLDERS: [&str; 4] = [FILES, INCOMING, STAGING, DAMAGED];

/// Files are synced side by side, so that the file system can commit them together.
const SYNC_THREADS_MAX: usize = 16;
/// Checking more than this is work for the cores. More threads than those would only starve the rest of the node.
const SYNC_BOUND_BYTES_MAX: u64 = 32 << 20;

/// The files that are open, each with its user.
type InUse = Mutex<Vec<(FileId, Weak<dyn Send + Sync>)>>;

/// The files in a data directory. Every method blocks.
#[derive(Clone)]
pub struct FileStore {
    pub(super) root: PathBuf,
    reserve_bytes: u64,
    /// Says which files have been purged.
    catalog: Arc<OnceLock<watch::Receiver<Arc<Catalog>>>>,
    /// Each write holds it from asking about that until it is done.
    pub(super) writes: Arc<RwLock<()>>,
    pub(super) in_use: Arc<InUse>,
    /// Bad files that could not be set aside.
    pub(super) stuck: Arc<Mutex<HashSet<FileId>>>,
    pub(super) crowding: Arc<Crowding>,
    pub(super) headroom: Arc<Mutex<Option<Headroom>>>,
    /// What a purge would free, and when that was worked out.
    pub(super) superseded: Arc<Mutex<Option<(std::time::Instant, u64)>>>,
    pub(super) put_back: Arc<super::put_back::PutBack>,
    /// Held while a damaged copy and the note of its sectors change.
    pub(super) blanking: Arc<Mutex<()>>,
}

impl FileStore {
    /// Opens the files under `root`. Writes will leave `reserve_bytes` of the disk free.
    pub fn open(root: &Path, reserve_bytes: Option<u64>) -> io::Result<Self> {
        for folder in FOLDERS {
            let named = |error: io::Error| {
                io::Error::new(error.kind(), format!("{}: {error}", root.join(folder).display()))
            };
            fs::create_dir_all(root.join(folder)).map_err(named)?;
        }
        disk::sync_folder(root)?;
        let reserve_bytes = reserve_bytes.unwrap_or((fs4::total_space(root)? / 20).min(1 << 30));
        let (catalog, writes, in_use, stuck, crowding, headroom, superseded) = Default::default();
        Ok(Self {
            root: root.to_owned(),
            reserve_bytes,
            catalog,
            writes,
            in_use,
            stuck,
            crowding,
            headroom,
            superseded,
            put_back: Arc::default(),
            blanking: Arc::default(),
        })
    }

    /// From now on writes or opens no file that `catalog` shows to have been purged.
    pub(super) fn refuse_purged(&self, catalog: watch::Receiver<Arc<Catalog>>) {
        self.catalog.get_or_init(|| catalog);
    }

    /// The node's copy of the catalog, once that is of a cluster.
    pub(super) fn catalog(&self) -> Option<Arc<Catalog>> {
        Some(self.catalog.get()?.borrow().clone()).filter(|catalog| catalog.is_created())
    }

    /// The cluster that the files are written for, once the node has its catalog.
    pub(super) fn cluster(&self) -> Option<u32> {
        self.catalog().map(|catalog| catalog.cluster)
    }

    /// Has `write` make a file of about `bytes`, for [`FileStore::adopt`]. The label is of what `write` wrote, whatever
    /// the disk makes of that.
    pub fn stage(
        &self,
        id: FileId,
        bytes: u64,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Label, FileError> {
        self.stage_after(None, id, bytes, write)
    }

    /// The same for a segment. What it has in a scratch file already is not written again, if that file can be given a name.
    pub fn stage_segment(&self, id: FileId, segment: &Segment) -> Result<Label, FileError> {
        self.stage_after(segment.beginning(), id, segment.bytes(), |mut out| segment.write_to(&mut out))
    }

    /// A `beginning` is a nameless file, and how many of the bytes that `write` will write it holds.
    fn stage_after(
        &self,
        beginning: Option<(&File, u64)>,
        id: FileId,
        bytes: u64,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Label, FileError> {
        let (_writing, path) = (self.begin_writing([id])?, self.path(STAGING, id));
        let present = beginning.filter(|(file, _)| disk::name(file, &path).is_ok()).map_or(0, |it| it.1);
        let bytes = bytes - present;
        self.check_room(bytes)?;
        let file = disk::watched(|| disk::create(File::options().truncate(present == 0), &path))?;
        let file = Labelling::new(id, super::stored::Completing { file, present, offset: 0 });
        let mut out = BufWriter::with_capacity(bytes.clamp(4 << 10, 1 << 20) as usize, file);
        write(&mut out)?;
        out.flush()?;
        Ok(out.get_ref().label())
    }

    /// Checks staged files and makes them durable. Several at once cost little more waiting than one.
    pub fn adopt(&self, labels: &[Label]) -> Result<(), FileError> {
        if labels.is_empty() {
            return Ok(());
        }
        let _writing = self.begin_writing(labels.iter().map(|label| label.id))?;
        self.check_room(0)?;
        let install = |&label: &Label| {
            let path = self.path(STAGING, label.id);
            self.install(&path, &File::options().read(true).write(true).open(&path)?, label, false)
        };
        side_by_side(labels, threads_to_install(labels), install).map_err(FileError::blaming_the_disk)?;
        Ok(self.sync_names()?)
    }

    /// Opens a segment, which checks each block as it is read. A corrupt or foreign file is discarded.
    pub fn open_segment(&self, label: Label) -> Result<Arc<Segment>, FileError> {
        match Segment::from_file(mark_open(self.open_file(label)?), &self.path(FILES, label.id), label.bytes)
        {
            Ok(segment) => self.track(label.id, segment),
            Err(tessera_store::Error::Corrupt { .. }) => Err(self.discard_corrupt(label.id)),
            Err(other) => Err(FileError::Io(other.to_string())),
        }
    }

    /// A file's content, checked. A corrupt or foreign file is discarded.
    pub fn read(&self, label: Label) -> Result<Bytes, FileError> {
        let (file, id) = (self.open_file(label)?, label.id);
        let content = self.crowding.read(file, label).map_err(|error| self.unreadable(id, error))?;
        if label_of(id, &content) != label {
            return Err(self.discard_corrupt(id));
        }
        Ok(content.into())
    }

    /// Checks a whole file, which is read anew, in case the damage is in the page cache. A corrupt or foreign one is discarded.
    pub fn verify(&self, label: Label) -> Result<(), FileError> {
        let file = self.open_file(label)?;
        disk::forget_cached(&file);
        self.judge(label, has_content(&file, label))
    }

    /// The same, but that it reads around the page cache, and leaves that as it is.
    pub(super) fn scrub(&self, label: Label) -> Result<(), FileError> {
        self.judge(label, has_content_on_disk(self.open_file(label)?, label))
    }

    fn judge(&self, label: Label, is_sound: io::Result<bool>) -> Result<(), FileError> {
        match is_sound {
            Ok(true) => {
                self.stuck.lock().remove(&label.id);
                Ok(())
            }
            Ok(false) => Err(self.discard_corrupt(label.id)),
            Err(error) => Err(self.unreadable(label.id, error)),
        }
    }

    /// Whether that very file is here, going by its last few bytes. Another file under its name is discarded.
    pub fn holds(&self, label: Label) -> bool {
        self.open_file(label).is_ok()
    }

    /// What a file says of itself. That shows damage, but only the catalog knows whether it is the right file.
    pub fn claimed_label(&self, id: FileId) -> Result<Label, FileError> {
        Ok(self.open_by_name(id)?.1)
    }

    /// Whether a file of this name is here.
    pub fn has(&self, id: FileId) -> bool {
        !self.stuck.lock().contains(&id) && self.path(FILES, id).exists()
    }

    /// Deletes a file, if it is here. Whoever has it open can go on reading.
    pub fn remove(&self, id: FileId) -> io::Result<()> {
        remove_if_present(&self.path(FILES, id))
    }

    /// Puts back the files that were set aside, are `wanted`, and now read well: the fault may have been a passing one.
    pub(super) fn recover_damaged(&self, wanted: impl Fn(FileId) -> Option<Label>) -> Result<(), FileError> {
        for label in self.list_folder(DAMAGED)?.into_iter().filter_map(wanted) {
            let (_writing, path) = (self.begin_writing([label.id])?, self.path(DAMAGED, label.id));
            let is_sound =
                |file| Ok(read_label(label.id, &file)? == Some(label) && has_content(&file, label)?);
            if disk::open(&path).and_then(is_sound).unwrap_or(false) {
                fs::rename(path, self.path(FILES, label.id))?;
                tracing::warn!(file = %label.id, "a file that was set aside reads well again");
            }
        }
        Ok(())
    }

    /// How much more may be written.
    pub fn room_bytes(&self) -> io::Result<u64> {
        Ok(fs4::available_space(&self.root)?.saturating_sub(self.reserve_bytes))
    }

    /// Makes again the folders that hold no copy on record, should someone have deleted them.
    pub(super) fn restore_folders(&self) -> io::Result<()> {
        let folders = [INCOMING, STAGING, DAMAGED].map(|name| self.folder(name));
        disk::watched(|| folders.iter().filter(|folder| !folder.exists()).try_for_each(fs::create_dir))
    }

    /// Every file that is here.
    pub(super) fn list(&self) -> io::Result<HashSet<FileId>> {
        self.list_folder(FILES)
    }

    /// Removes the staged files for which `abandoned` holds.
    pub(super) fn clear_staging(&self, abandoned: impl Fn(FileId) -> bool) -> io::Result<()> {
        self.clear(STAGING, abandoned)
    }

    /// Removes the transfers that have not moved for `age`.
    pub(crate) fn clear_incoming(&self, age: Duration) -> io::Result<()> {
        self.crowding.forget_abandoned();
        self.older_than(INCOMING, age)?.iter().try_for_each(|path| remove_if_present(path))
    }

    /// Removes the transfers of the files for which `unwanted` holds.
    pub(super) fn clear_transfers(&self, unwanted: impl Fn(FileId) -> bool) -> io::Result<()> {
        let is_unwanted = |path: &&PathBuf| {
            path.file_stem().and_then(|it| it.to_str()?.parse().ok()).is_some_and(&unwanted)
        };
        self.older_than(INCOMING, Duration::ZERO)?
            .iter()
            .filter(is_unwanted)
            .try_for_each(|path| remove_if_present(path))
    }

    /// What has lain unchanged in `folder` for `age`, or was written before the clock was set back by that much.
    fn older_than(&self, folder: &str, age: Duration) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(self.folder(folder))? {
            let entry = entry?;
            let modified = entry.metadata().and_then(|metadata| metadata.modified());
            if modified.is_ok_and(|time| time.elapsed().unwrap_or_else(|ahead| ahead.duration()) >= age) {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }

    /// The part of a file that starts at `offset`, unchecked. `bytes_max` is told how much is left.
    pub(super) fn read_part(
        &self,
        id: FileId,
        offset: u64,
        transfer: u64,
        bytes_max: impl FnOnce(u64) -> u64,
    ) -> Result<Part, FileError> {
        let (file, label) = self.open_by_name(id)?;
        self.part_of(&file, label, offset, transfer, bytes_max(label.bytes.saturating_sub(offset)))
    }

    /// The same of a file that this node has made, and may not have adopted yet.
    pub(super) fn read_own_part(
        &self,
        label: Label,
        offset: u64,
        transfer: u64,
        bytes_max: u64,
    ) -> Result<Part, FileError> {
        let file = disk::open(&self.path(STAGING, label.id)).or_else(|_| self.open_file(label))?;
        self.part_of(&file, label, offset, transfer, bytes_max)
    }

    /// Checks a whole file that this node has made, and may not have adopted yet.
    pub(super) fn verify_own(&self, label: Label) -> Result<(), FileError> {
        let Ok(staged) = disk::open(&self.path(STAGING, label.id)) else { return self.verify(label) };
        has_content(&staged, label)?.then_some(()).ok_or(FileError::Corrupt(label.id))
    }

    fn part_of(
        &self,
        file: &File,
        label: Label,
        offset: u64,
        transfer: u64,
        bytes_max: u64,
    ) -> Result<Part, FileError> {
        let length = label.bytes.saturating_sub(offset).min(bytes_max);
        let bytes = disk::read(file, offset, length as usize).map_err(|it| self.unreadable(label.id, it))?;
        Ok(Part { label, transfer, offset, bytes: bytes.into() })
    }

    /// Writes parts of different files. Each whose last part is among them is then checked and durable.
    pub(super) fn write(&self, parts: &[Part]) -> Result<(), FileError> {
        let _writing = self.begin_writing(parts.iter().map(|part| part.label.id))?;
        let rest_bytes = parts.iter().map(|part| part.label.bytes.saturating_sub(part.offset)).sum();
        let written = self
            .check_room(rest_bytes)
            .and_then(|()| side_by_side(parts, SYNC_THREADS_MAX, |it| self.write_part(it)));
        if written.is_err() {
            parts.iter().try_for_each(|part| remove_if_present(&self.incoming_path(part)))?;
        } else if parts.iter().any(Part::is_last) {
            self.sync_names()?;
        }
        written
    }

    /// Makes durable every name that is in `files/` now, even if its writer has not got that far.
    pub(super) fn sync_names(&self) -> io::Result<()> {
        disk::sync_folder(&self.folder(FILES))
    }

    /// Returns once the writes under way are done.
    pub(super) fn wait_for_writes(&self) {
        drop(self.writes.write());
    }

    fn write_part(&self, part: &Part) -> Result<(), FileError> {
        let (path, label) = (self.incoming_path(part), part.label);
        let file = File::options().read(true).write(true).create(part.offset == 0).open(&path)?;
        let is_checked = self.crowding.write(part, &file, &path)?;
        if !part.is_last() {
            return Ok(());
        }
        self.install(&path, &file, label, is_checked)
    }

    fn install(&self, path: &Path, file: &File, label: Label, is_checked: bool) -> Result<(), FileError> {
        file.set_len(label.bytes)?;
        if !is_checked && !has_content(file, label)? {
            return Err(FileError::Corrupt(label.id));
        }
        write_trailer(file, label, self.cluster().unwrap_or(0))?;
        tessera_failpoints::failpoint("file-before-sync");
        disk::sync(file)?;
        self.make_way(FILES, label.id)?;
        self.note_fetched(label.id, file);
        fs::rename(path, self.path(FILES, label.id))?;
        self.stuck.lock().remove(&label.id);
        Ok(())
    }

    pub(super) fn open_file(&self, label: Label) -> Result<File, FileError> {
        let (file, found) = self.open_by_name(label.id)?;
        if found == label { Ok(file) } else { Err(self.discard_corrupt(label.id)) }
    }

    pub(super) fn open_by_name(&self, id: FileId) -> Result<(File, Label), FileError> {
        let file = disk::open(&self.path(FILES, id)).map_err(|error| self.unreadable(id, error))?;
        let label = read_label(id, &file).map_err(|error| self.unreadable(id, error))?;
        Ok((file, label.ok_or_else(|| self.discard_corrupt(id))?))
    }

    fn begin_writing(
        &self,
        ids: impl IntoIterator<Item = FileId>,
    ) -> Result<RwLockReadGuard<'_, ()>, FileError> {
        let writing = self.writes.read();
        self.check_unpurged(ids).map(|()| writing)
    }

    pub(super) fn check_unpurged(&self, ids: impl IntoIterator<Item = FileId>) -> Result<(), FileError> {
        let is_purged =
            |id: &FileId| self.catalog.get().is_some_and(|catalog| catalog.borrow().is_purged(*id));
        ids.into_iter()
            .find(is_purged)
            .map_or(Ok(()), |id| Err(FileError::Io(format!("file {id} has been purged"))))
    }

    fn check_room(&self, bytes: u64) -> Result<(), FileError> {
        if bytes < self.room_bytes()? { Ok(()) } else { Err(FileError::Full) }
    }

    fn clear(&self, folder: &str, unwanted: impl Fn(FileId) -> bool) -> io::Result<()> {
        let mut ids = self.list_folder(folder)?.into_iter().filter(|id| unwanted(*id));
        ids.try_for_each(|id| remove_if_present(&self.path(folder, id)))
    }

    pub(super) fn list_folder(&self, folder: &str) -> io::Result<HashSet<FileId>> {
        let mut ids = HashSet::new();
        let mut entries = disk::watched(|| fs::read_dir(self.folder(folder)))?;
        while let Some(entry) = disk::watched(|| entries.next().transpose())? {
            ids.extend(entry.file_name().to_str().and_then(|name| name.parse::<FileId>().ok()));
        }
        Ok(ids)
    }

    pub(super) fn folder(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    pub(super) fn path(&self, folder: &str, id: FileId) -> PathBuf {
        self.root.join(format!("{folder}/{id}"))
    }

    fn incoming_path(&self, part: &Part) -> PathBuf {
        self.root.join(format!("{INCOMING}/{}.{:x}", part.label.id, part.transfer))
    }
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn threads_to_install(labels: &[Label]) -> usize {
    match labels.iter().map(|label| label.bytes).sum() {
        0..=SYNC_BOUND_BYTES_MAX => SYNC_THREADS_MAX,
        _ => std::thread::available_parallelism().map_or(1, usize::from).min(SYNC_THREADS_MAX),
    }
}

fn side_by_side<T: Sync>(
    items: &[T],
    threads_max: usize,
    work: impl Fn(&T) -> Result<(), FileError> + Sync,
) -> Result<(), FileError> {
    let mut shares = items.chunks(items.len().div_ceil(threads_max).max(1));
    let own = shares.next().unwrap_or_default();
    std::thread::scope(|scope| {
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| share.iter().try_for_each(&work))).collect();
        own.iter().try_for_each(&work)?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("writing does not panic"))
    })
}
