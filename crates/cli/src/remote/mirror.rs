//! Keeps the files that a job has fetched last, each with what its server said of it, so that one which has not changed is not fetched again.
//!
//! A file is recorded only once it is whole and synced. The mirror has no file but those of the job's last command, and no credential.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::exit::bad_input;
use crate::output::tell;
use crate::units::size;

const RECORD: &str = "fetched.json";
/// The folder beside a record, in which its file lies under its own name.
const CONTENT: &str = "file";

/// One job's, which one command uses at a time.
pub struct Mirror {
    folder: PathBuf,
    used: Mutex<HashSet<PathBuf>>,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
struct Record {
    address: String,
    etag: Option<String>,
    /// The digest of whatever else tells one state of the file from another.
    state: String,
    name: String,
    bytes: u64,
    modified: SystemTime,
}

/// The place of one file in a mirror.
pub struct Slot {
    folder: PathBuf,
    address: String,
    record: Option<Record>,
}

fn digest(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..24].into()
}

impl Mirror {
    /// In `root`, or else among the user's caches.
    pub fn open(root: Option<&Path>, job: &str) -> anyhow::Result<Self> {
        let variable = |name| std::env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        let caches = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
        let root = root.map(Path::to_owned).or_else(|| Some(caches?.join("tessera")));
        let root = root.ok_or_else(|| bad_input("name a folder for the fetched files with --cache"))?;
        let folder = root.join(format!("job-{}", digest(job)));
        let lock = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let lock = File::open(&folder)?;
            if lock.try_lock().is_err() {
                tell(format_args!("waiting for another command that uses {}", folder.display()));
                lock.lock()?;
            }
            io::Result::Ok(lock)
        };
        let _lock = lock().with_context(|| format!("cannot use {}; see --cache", folder.display()))?;
        Ok(Self { folder, used: Mutex::default(), _lock })
    }

    /// For the file that is known by `identity`, and whose `address` may be shown.
    pub fn slot(&self, identity: &str, address: String) -> Slot {
        let folder = self.folder.join(digest(identity));
        self.used.lock().expect("no panic holds it").insert(folder.clone());
        let record =
            fs::read(folder.join(RECORD)).ok().and_then(|it| serde_json::from_slice::<Record>(&it).ok());
        let is_untouched = |record: &Record| {
            let found = folder.join(CONTENT).join(&record.name).metadata();
            found.is_ok_and(|it| it.len() == record.bytes && it.modified().ok() == Some(record.modified))
        };
        Slot { record: record.filter(is_untouched), folder, address }
    }

    /// Deletes the files that this command has not asked for.
    pub fn prune(&self) -> io::Result<()> {
        let used = self.used.lock().expect("no panic holds it");
        let all =
            fs::read_dir(&self.folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        all.iter().filter(|it| !used.contains(*it)).try_for_each(fs::remove_dir_all)
    }
}

impl Slot {
    /// That of the file which it has.
    pub fn etag(&self) -> Option<&str> {
        self.record.as_ref()?.etag.as_deref()
    }

    /// The file, if it has one with this ETag and `state`. An ETag alone tells apart only the states of one resource, and on some servers not even those.
    pub fn unchanged(&self, etag: Option<&str>, state: &str) -> Option<PathBuf> {
        let record = self
            .record
            .as_ref()
            .filter(|it| etag.is_some() && self.etag() == etag && it.state == digest(state))?;
        tell(format_args!("{} is as it was, and is not fetched again", self.address));
        Some(self.folder.join(CONTENT).join(&record.name))
    }

    /// Gives up what it has for what `download` writes.
    pub fn fill(
        &self,
        name: &str,
        (etag, state): (Option<String>, &str),
        download: impl FnOnce(&mut File) -> anyhow::Result<()>,
    ) -> anyhow::Result<PathBuf> {
        let name =
            if ["", ".", ".."].contains(&name) { "unnamed".into() } else { name.replace(['/', '\0'], "-") };
        if self.folder.exists() {
            fs::remove_dir_all(&self.folder)?;
        }
        fs::create_dir_all(self.folder.join(CONTENT))?;
        let path = self.folder.join(CONTENT).join(&name);
        let mut file = File::create_new(&path)?;
        download(&mut file).inspect_err(|_| _ = fs::remove_file(&path))?;
        let found = file.sync_all().and_then(|()| file.metadata())?;
        tell(format_args!(
            "fetched {}: {}, ETag {}",
            self.address,
            size(found.len()),
            etag.as_deref().unwrap_or("none")
        ));
        let record = Record {
            address: self.address.clone(),
            etag,
            state: digest(state),
            name,
            bytes: found.len(),
            modified: found.modified()?,
        };
        fs::write(self.folder.join(RECORD), serde_json::to_vec(&record)?)?;
        Ok(path)
    }
}
