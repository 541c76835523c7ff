//! The little that a node remembers about itself across restarts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tessera_disk as disk;

use crate::recovery::Epoch;
use crate::system::random;
use crate::{checked, record_file};

/// Kept twice, so that one flipped bit does not turn a full disk into an unknown one.
const FILES: [&str; 2] = ["identity", "identity.copy"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Names this data directory.
    pub disk: u64,
    /// The cluster that it belongs to, once it does. It never deals with another.
    pub cluster: Option<u64>,
    /// It helps to found no group below this one.
    pub promised: Epoch,
    /// Where the voters last were, in case the seeds are no more.
    pub voters: Vec<String>,
    /// The address at which it has last followed a leader, and the number of that leader's [site](crate::site).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<(String, u64)>,
}

impl Identity {
    pub fn load_or_create(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut unread = Ok(());
        for path in FILES.map(|name| dir.join(name)) {
            let bytes = record_file::read_uncached(&path);
            match bytes.and_then(|bytes| checked::decode::<Self>(&bytes, tessera_legacy::identity)) {
                Err(error) if let Some(fault) = disk::Fault::of(&error) => {
                    if !matches!(fault, disk::Fault::Missing | disk::Fault::Wrong) {
                        unread = Err(io::Error::new(
                            error.kind(),
                            format!("cannot read {}: {error}", path.display()),
                        ));
                    }
                    // The copy is written second, so it may be the older one.
                    if fault == disk::Fault::Passing {
                        break;
                    }
                }
                loaded => return loaded.inspect(|identity| identity.convert_files(dir)),
            }
        }
        // A new identity would take the place of one that may be sound.
        unread?;
        let identity = Self { disk: random(), ..Self::default() };
        identity.save(dir)?;
        disk::sync_folder(&dir.join(".."))?;
        Ok(identity)
    }

    /// If this fails, the old files still serve.
    fn convert_files(&self, dir: &Path) {
        let is_legacy = |bytes: Vec<u8>| matches!(checked::check(&bytes), Ok(checked::Sound::Legacy(_)));
        if FILES.iter().any(|name| record_file::read_uncached(&dir.join(name)).is_ok_and(is_legacy))
            && let Err(error) = self.save(dir)
        {
            tracing::warn!(%error, "cannot store the node's identity in the new format yet");
        }
    }

    /// Whether either file is found not to hold this very identity.
    pub fn is_damaged_in(&self, dir: &Path) -> bool {
        let expected = checked::encode(self);
        FILES.iter().any(|name| {
            record_file::read_uncached(&dir.join(name))
                .map_or_else(|error| !disk::is_passing(&error), |it| it != expected)
        })
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let draft = dir.join("identity.draft");
        for name in FILES {
            let file = disk::watched(|| disk::create(File::options().truncate(true), &draft))?;
            disk::Watched(&file).write_all(&checked::encode(self))?;
            disk::sync(&file)?;
            tessera_failpoints::failpoint("catalog-before-rename");
            disk::watched(|| fs::rename(&draft, dir.join(name)))?;
        }
        disk::sync_folder(dir)
    }
}
