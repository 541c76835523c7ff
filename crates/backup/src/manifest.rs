//! A backup's records. `tessera backup` writes them all into its manifest. A cluster's archive cuts them into *pages*, which lie in
//! `pages/` under their checksums, so that one backup shares most of them with the next.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_api::History;
use tessera_catalog::{Bounds, LastPurge};
use tessera_release::{BACKUP_FORMAT, PAGED_BACKUP_FORMAT, PAGED_BACKUP_FORMATS};

use crate::Archive;
use crate::store::{Damaged, checksum, checksum_in, if_sound, is_checksum};

/// The chunks of each batch, in order.
pub type Chunks = BTreeMap<String, Vec<StoredChunk>>;

/// One backup.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// Its records.
    pub history: History,
    /// The chunks of each batch, in order.
    pub chunks: Chunks,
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
    /// `last` must have been listed before the catalog with this `revision` was read.
    pub fn after(last: Option<&str>, revision: u64) -> anyhow::Result<Self> {
        let number = last.and_then(Self::of).unwrap_or_default().number.checked_add(1);
        let advice = "no number comes after that of the last backup there; back up to another place";
        Ok(Self { number: number.context(advice)?, revision })
    }

    /// Older names have no revision.
    pub fn of(backup: &str) -> Option<Self> {
        let (place, _) = backup.split_once('-')?;
        let (number, revision) = place.split_once('.').unwrap_or((place, "0"));
        Some(Self { number: number.parse().ok()?, revision: revision.parse().ok()? })
    }
}

/// Where a chunk is.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredChunk {
    /// That of its file in `chunks/`, and so the file's name.
    pub checksum: String,
    /// The size of the file.
    pub bytes: u64,
    /// Where in the file it is, if that is a pack of several.
    #[serde(default)]
    pub(crate) part: Option<Part>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Part {
    pub range: Range<u64>,
    pub checksum: String,
}

/// A manifest that only names its pages.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Index {
    pub purge: LastPurge,
    /// Differs between two backups if a fold has taken chunks from the later.
    #[serde(default)]
    pub collections: u64,
    /// Each is a [`Manifest`]. Of all but the first, only the versions, the batches and the chunks count.
    pub pages: Vec<Page>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    /// Its name in `pages/`.
    pub checksum: String,
    /// By this its cluster knows, without reading it, that it is up to date.
    pub key: String,
    /// Where the page before it ends.
    pub after: Bounds,
    pub through: Bounds,
}

impl Manifest {
    /// Its chunks, by the checksums that their cluster has for them.
    pub(crate) fn chunks_by_checksum(&self) -> HashMap<String, StoredChunk> {
        let chunks_of = |batch| self.chunks.get(batch).into_iter().flatten().cloned();
        self.history
            .all_batches()
            .flat_map(|it| it.checksums.iter().cloned().zip(chunks_of(&it.batch)))
            .collect()
    }

    /// The latest version when the backup was taken.
    pub fn version(&self) -> u64 {
        self.history.versions.last().map_or(0, |latest| latest.version)
    }
}

impl Archive {
    /// The names of the backups, oldest first.
    pub fn backups(&self) -> anyhow::Result<Vec<String>> {
        let files = self.list("manifests")?.into_keys();
        let mut names: Vec<_> =
            files.filter_map(|file| Some(file.strip_suffix(".json")?.to_owned())).collect();
        names.retain(|name| Place::of(name).is_some() && is_checksum(checksum_in(name)));
        names.sort_by_cached_key(|name| (Place::of(name), name.clone()));
        Ok(names)
    }

    /// A backup, with all its pages if it has any.
    pub fn manifest(&self, name: &str) -> anyhow::Result<Manifest> {
        let (format, bytes) = self.manifest_text(name)?;
        if !PAGED_BACKUP_FORMATS.contains(&format) {
            return Ok(serde_json::from_slice(&bytes)?);
        }
        let Index { pages, .. } = serde_json::from_slice(&bytes)?;
        let (first, rest) = pages.split_first().with_context(|| format!("backup {name} has no pages"))?;
        let (mut whole, mut rules) = (self.page(first)?, None);
        for page in rest {
            let Manifest { history, chunks } = self.page(page)?;
            for mut version in history.versions {
                // Each page repeats them.
                version.rules.take_if(|own| rules.replace(own.clone()).as_ref() == Some(own));
                whole.history.versions.push(version);
            }
            whole.history.batches.extend(history.batches);
            whole.chunks.extend(chunks);
        }
        Ok(whole)
    }

    /// The last of these backups whose manifest is not damaged. `passed_over` is told of each later one.
    pub fn last_sound(
        &self,
        names: &[String],
        passed_over: impl FnMut(&str),
    ) -> anyhow::Result<Option<(String, Manifest)>> {
        last_sound(names, |name| self.manifest(name), passed_over)
    }

    pub(crate) fn last_sound_index(&self, names: &[String]) -> anyhow::Result<Option<(String, Index)>> {
        let read = |name: &str| Ok(serde_json::from_slice(&self.manifest_text(name)?.1)?);
        last_sound(names, read, |name| tracing::warn!(name, "a manifest of the archive is damaged"))
    }

    /// The cluster whose nodes have written the last sound backup. None has written an ordinary one.
    pub(crate) fn archiving_cluster(&self) -> anyhow::Result<Option<u32>> {
        let index = match self.last_sound_index(&self.backups()?) {
            Err(error) if error.is::<serde_json::Error>() => None,
            read => read?,
        };
        let Some(first) = index.as_ref().and_then(|(_, it)| it.pages.first()) else { return Ok(None) };
        Ok(self.page_if_sound(first)?.and_then(|it| it.history.cluster))
    }

    /// Completes a backup, and returns its name.
    pub fn add_manifest(&self, place: Place, manifest: &Manifest) -> anyhow::Result<String> {
        self.complete(
            place,
            manifest.version(),
            serde_json::to_vec_pretty(&WithFormat { format: BACKUP_FORMAT, content: manifest })?,
        )
    }

    /// The same for a backup in pages, whose latest version is `version`.
    pub(crate) fn add_index(&self, place: Place, version: u64, index: &Index) -> anyhow::Result<String> {
        self.complete(
            place,
            version,
            serde_json::to_vec(&WithFormat { format: PAGED_BACKUP_FORMAT, content: index })?,
        )
    }

    fn complete(
        &self,
        Place { number, revision }: Place,
        version: u64,
        bytes: Vec<u8>,
    ) -> anyhow::Result<String> {
        let name = format!("{number:06}.{revision}-version-{version}-{}", checksum(&bytes));
        self.write_unless_sound("manifests", &format!("{name}.json"), bytes.into(), 1)?;
        Ok(name)
    }

    /// Returns its checksum.
    pub(crate) fn add_page(&self, bytes: Bytes) -> anyhow::Result<String> {
        let name = checksum(&bytes);
        self.write_unless_sound("pages", &name, bytes, 1).map(|()| name)
    }

    fn page(&self, Page { checksum, .. }: &Page) -> anyhow::Result<Manifest> {
        Ok(serde_json::from_slice(&self.get_insisting(&format!("pages/{checksum}"), checksum)?)?)
    }

    pub(crate) fn page_if_sound(&self, page: &Page) -> anyhow::Result<Option<Manifest>> {
        if_sound(self.page(page))
    }

    fn manifest_text(&self, name: &str) -> anyhow::Result<(u32, Bytes)> {
        let bytes = self.get_insisting(&format!("manifests/{name}.json"), checksum_in(name))?;
        let FormatNumber { format } = serde_json::from_slice(&bytes)?;
        ensure!(
            (1..=PAGED_BACKUP_FORMAT).contains(&format),
            "backup {name} has format {format}, but this build reads 1 to {PAGED_BACKUP_FORMAT}"
        );
        Ok((format, bytes))
    }
}

fn last_sound<T>(
    names: &[String],
    read: impl Fn(&str) -> anyhow::Result<T>,
    mut passed_over: impl FnMut(&str),
) -> anyhow::Result<Option<(String, T)>> {
    for name in names.iter().rev() {
        match read(name) {
            Err(error) if error.is::<Damaged>() => passed_over(name),
            sound => return Ok(Some((name.clone(), sound?))),
        }
    }
    Ok(None)
}
