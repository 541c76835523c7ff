//! Deletes old backups: first their manifests, and then the files that no other backup has.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use tessera_catalog::LastPurge;
use tessera_rdf::Chunk;

use crate::manifest::Index;
use crate::store::{drafted_name, has_checksum, is_checksum, is_missing};
use crate::{Archive, Place};

/// The names of what is to be deleted.
pub(crate) struct Garbage {
    /// The last backup, which stays.
    last: Option<Place>,
    backups: Vec<String>,
    pages: HashSet<String>,
    chunks: HashSet<String>,
}

impl Archive {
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
        let counts = (old.len(), unused.values().sum());
        let (last, chunks) = (backups.last().and_then(|last| Place::of(last)), unused.into_keys().collect());
        self.delete_garbage(&Garbage { last, backups: old.to_vec(), pages: HashSet::new(), chunks })
            .map(|()| counts)
    }

    /// All of a cluster's archive but what those of the last `keep` backups have that are from after the `purge`.
    pub(crate) fn garbage_of_archive(
        &self,
        last: Option<&str>,
        keep: usize,
        purge: LastPurge,
    ) -> anyhow::Result<Garbage> {
        let pages = self.list("pages")?.into_keys().filter(|name| is_checksum(name)).collect();
        let (chunks, backups) = (self.chunk_sizes()?.into_keys().collect(), self.backups()?);
        ensure!(backups.last().map(String::as_str) == last, "the last backup has changed meanwhile");
        let mut garbage = Garbage { last: last.and_then(Place::of), backups: Vec::new(), pages, chunks };
        for (age, name) in backups.into_iter().rev().enumerate() {
            let sound = if age < keep { self.last_sound_index(std::slice::from_ref(&name))? } else { None };
            let Some((_, index)) = sound.filter(|(_, index)| index.purge == purge) else {
                garbage.backups.push(name);
                continue;
            };
            for page in index.pages.iter().filter(|page| garbage.pages.remove(&page.checksum)) {
                let chunks =
                    self.page_if_sound(page)?.into_iter().flat_map(|it| it.chunks.into_values().flatten());
                chunks.for_each(|chunk| _ = garbage.chunks.remove(&chunk.checksum));
            }
        }
        Ok(garbage)
    }

    pub(crate) fn delete_garbage(&self, garbage: &Garbage) -> anyhow::Result<()> {
        garbage.backups.iter().try_for_each(|name| self.delete(&format!("manifests/{name}.json")))?;
        self.delete_drafts("manifests", |name| Place::of(name) < garbage.last)?;
        self.sync("manifests")?;
        for (folder, names) in [("pages", &garbage.pages), ("chunks", &garbage.chunks)] {
            names.iter().try_for_each(|name| self.delete(&format!("{folder}/{name}")))?;
            self.delete_drafts(folder, |_| true)?;
            self.sync(folder)?;
        }
        Ok(())
    }

    /// The chunks of a backup that are missing or of the wrong size, the pages that name those, and the pages that cannot be read.
    pub(crate) fn unsound_files(&self, index: &Index) -> anyhow::Result<HashSet<String>> {
        let (sizes, mut unsound) = (self.chunk_sizes()?, HashSet::new());
        for page in &index.pages {
            let content = self.page_if_sound(page)?;
            let chunks = content.iter().flat_map(|it| it.chunks.values().flatten());
            let missing =
                Vec::from_iter(chunks.filter(|chunk| sizes.get(&chunk.checksum) != Some(&chunk.bytes)));
            if content.is_none() || !missing.is_empty() {
                unsound.extend(
                    missing.into_iter().map(|chunk| &chunk.checksum).chain([&page.checksum]).cloned(),
                );
            }
        }
        Ok(unsound)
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
        let (path, start) = (format!("chunks/{name}"), 0..Chunk::MAGIC.len() as u64);
        Ok(bytes >= start.end && *self.read(&path, Some(start))? == *Chunk::MAGIC)
    }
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
