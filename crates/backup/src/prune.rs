//! Deletes old backups: first their manifests, and then the files that no other backup has.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, ensure};
use tessera_catalog::LastPurge;
use tessera_rdf::Chunk;

use crate::calls::Calls;
use crate::manifest::{Index, Page};
use crate::store::{drafted_name, has_checksum, if_readable, is_checksum};
use crate::{Archive, Manifest, Place, StoredChunk};

const READS_AT_ONCE: usize = 8;
const SMALL_PAGE_RECORDS: u64 = 512;

/// The names of what is to be deleted.
#[derive(Clone, Default)]
pub(crate) struct Garbage {
    /// The last backup, which stays.
    last: Option<Place>,
    backups: Vec<String>,
    pages: HashSet<String>,
    chunks: HashSet<String>,
    /// The pages whose chunks have been spared.
    pages_read: HashSet<String>,
    /// The size of those chunks' files.
    spared_bytes: u64,
    /// The checksums of those chunks, and their own size. A pack may have others besides.
    used: HashSet<String>,
    used_bytes: u64,
}

impl Garbage {
    fn has_spared(&self, backup: &Index) -> bool {
        backup.pages.iter().all(|page| self.pages_read.contains(&page.checksum))
    }
}

/// Each of a few `items`, with what is read for it.
fn side_by_side<T: Sync, U: Send>(
    items: &[T],
    read: impl Fn(&T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<(&T, U)>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| (item, scope.spawn(|| read(item)))));
        threads
            .into_iter()
            .map(|(item, it)| Ok((item, it.join().expect("reading does not panic")?)))
            .collect()
    })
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
        self.delete_garbage(&Garbage { last, backups: old.to_vec(), chunks, ..Garbage::default() })
            .map(|()| counts)
    }

    /// All of a cluster's archive but what those of the last `keep` backups have that are from after the `purge`. The `passing` ones do not count.
    /// Those from before a fold stay only as far as all take at most two and a half times what those since the last fold use.
    ///
    /// If one of those cannot be read, any file may be its, so only manifests go. But if the purge `must_erase`, such a backup goes too.
    pub(crate) fn garbage_of_archive(
        &self,
        keep: usize,
        passing: &HashSet<String>,
        purge: LastPurge,
        must_erase: bool,
    ) -> anyhow::Result<Garbage> {
        let pages = self.list("pages")?.into_keys().filter(|name| is_checksum(name)).collect();
        let chunks = self.chunk_sizes()?.into_keys().collect();
        let (mut backups, mut recent): (Vec<_>, Vec<_>) =
            self.backups()?.into_iter().partition(|name| passing.contains(name));
        backups.extend(recent.drain(..recent.len().saturating_sub(keep)));
        let last = recent.last().and_then(|name| Place::of(name));
        let mut garbage = Garbage { last, backups, pages, chunks, ..Garbage::default() };
        // What would go if the backups from before the last fold that has been passed did, and how much all may take.
        let (mut collections, mut before_fold, mut bytes_max) = (None, None::<(Garbage, &String)>, u64::MAX);
        for names in recent.rchunks(READS_AT_ONCE) {
            let read = side_by_side(names, |name| self.last_sound_index(std::slice::from_ref(name)))?;
            let read = Vec::from_iter(read.into_iter().rev().map(|(name, it)| (name, it.map(|it| it.1))));
            let collections_in = |(_, index): &(_, Option<Index>)| index.as_ref().map(|it| it.collections);
            for alike in read.chunk_by(|one, next| collections_in(one) == collections_in(next)) {
                if let Some(now) = collections_in(&alike[0])
                    && collections.replace(now).is_some_and(|later| later != now)
                {
                    bytes_max = bytes_max.min(garbage.used_bytes / 2 * 5);
                    before_fold = Some((garbage.clone(), alike[0].0));
                }
                let is_purged = |it: &Index| it.purge != purge && it.purge.version <= purge.version;
                let (purged, kept): (Vec<_>, Vec<_>) =
                    alike.iter().partition(|(_, index)| index.as_ref().is_some_and(is_purged));
                garbage.backups.extend(purged.into_iter().map(|(name, _)| (*name).clone()));
                self.spare(&mut garbage, kept.iter().flat_map(|(_, index)| index))?;
                if let Some((mut garbage, name)) = before_fold.take_if(|_| garbage.spared_bytes > bytes_max) {
                    let end = recent.iter().position(|it| it == name).expect("it was read");
                    garbage.backups.extend_from_slice(&recent[..=end]);
                    return Ok(garbage);
                }
                for (name, index) in kept {
                    if index.as_ref().is_some_and(|it| garbage.has_spared(it)) {
                        continue;
                    }
                    ensure!(
                        Some(*name) != recent.last(),
                        "nothing was deleted, as backup {name} cannot be read"
                    );
                    match must_erase {
                        true => garbage.backups.push((*name).clone()),
                        false => (garbage.pages, garbage.chunks) = Default::default(),
                    }
                }
            }
        }
        Ok(garbage)
    }

    /// Spares what the backups have that were added since the `garbage` was found, up to the `last`.
    pub(crate) fn without_later_backups(
        &self,
        mut garbage: Garbage,
        last: Option<&str>,
    ) -> anyhow::Result<Garbage> {
        let backups = self.backups()?;
        let is_kept = backups.last().map(String::as_str) == last
            && garbage.backups.iter().all(|it| Some(&**it) != last);
        ensure!(is_kept, "the last backup has changed meanwhile");
        for name in Vec::from_iter(backups.iter().filter(|name| Place::of(name) >= garbage.last)) {
            let index = self.last_sound_index(std::slice::from_ref(name))?.map(|(_, index)| index);
            self.spare(&mut garbage, index.iter())?;
            ensure!(
                index.is_some_and(|it| garbage.has_spared(&it)),
                "nothing was deleted, as backup {name} cannot be read"
            );
        }
        Ok(garbage)
    }

    /// Takes the pages of some backups out of the `garbage`, and the chunks of those that can be read.
    fn spare<'a>(
        &self,
        garbage: &mut Garbage,
        backups: impl Iterator<Item = &'a Index>,
    ) -> anyhow::Result<()> {
        let new = backups
            .flat_map(|index| &index.pages)
            .filter(|page| !garbage.pages_read.contains(&page.checksum));
        let new = BTreeMap::from_iter(new.map(|page| (&page.checksum, page.clone())));
        Self::read_pages(
            &Vec::from_iter(new.into_values()),
            |page| self.page_if_sound(page),
            |page, chunks| {
                garbage.pages.remove(&page.checksum);
                garbage.pages_read.extend(chunks.is_some().then(|| page.checksum.clone()));
                for StoredChunk { checksum, bytes, part } in chunks.into_iter().flatten() {
                    if garbage.chunks.remove(&checksum) {
                        garbage.spared_bytes += bytes;
                    }
                    let (own, own_bytes) =
                        part.map_or((checksum, bytes), |it| (it.checksum, it.range.end - it.range.start));
                    if garbage.used.insert(own) {
                        garbage.used_bytes += own_bytes;
                    }
                }
            },
        )
    }

    /// Gives `take` the chunks that each page names, or `None` if `read` finds no page.
    fn read_pages(
        pages: &[Page],
        read: impl Fn(&Page) -> anyhow::Result<Option<Manifest>> + Sync,
        mut take: impl FnMut(&Page, Option<Vec<StoredChunk>>),
    ) -> anyhow::Result<()> {
        let read = |page: &Page| Ok(read(page)?.map(|it| it.chunks.into_values().flatten().collect()));
        // The page of a volume takes megabytes.
        let is_small =
            |page: &Page| page.through.sequence.saturating_sub(page.after.sequence) <= SMALL_PAGE_RECORDS;
        for some in pages
            .chunk_by(|one, next| is_small(one) && is_small(next))
            .flat_map(|it| it.chunks(READS_AT_ONCE))
        {
            side_by_side(some, read)?.into_iter().for_each(|(page, chunks)| take(page, chunks));
        }
        Ok(())
    }

    pub(crate) fn delete_garbage(&self, garbage: &Garbage) -> anyhow::Result<()> {
        self.delete_all("manifests", garbage.backups.iter().map(|name| format!("{name}.json")))?;
        self.delete_drafts("manifests", |name| Place::of(name) < garbage.last)?;
        self.sync("manifests")?;
        for (folder, names) in [("pages", &garbage.pages), ("chunks", &garbage.chunks)] {
            self.delete_all(folder, names.iter())?;
            self.delete_drafts(folder, |_| true)?;
            self.sync(folder)?;
        }
        Ok(())
    }

    /// The chunks of a backup that are missing, of the wrong size or known to be `rotten`, the pages that name those, and the pages that cannot be read.
    pub(crate) fn unsound_files(
        &self,
        index: &Index,
        rotten: &HashSet<String>,
    ) -> anyhow::Result<HashSet<String>> {
        let (sizes, mut unsound) = (self.chunk_sizes()?, HashSet::new());
        let read = |page: &Page| Ok(if_readable(self.page_if_sound(page))?.flatten());
        Self::read_pages(&index.pages, read, |page, mut chunks| {
            chunks.iter_mut().for_each(|all| {
                all.retain(|it| sizes.get(&it.checksum) != Some(&it.bytes) || rotten.contains(&it.checksum))
            });
            if chunks.as_ref().is_none_or(|bad| !bad.is_empty()) {
                unsound.extend(
                    chunks.into_iter().flatten().map(|it| it.checksum).chain([page.checksum.clone()]),
                );
            }
        })?;
        Ok(unsound)
    }

    /// Deletes the drafts of the files whose names are `chosen`, whether they were written to their end or not.
    fn delete_drafts(&self, folder: &str, chosen: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        if let Some(path) = self.folder.as_ref().map(|root| root.join(folder)) {
            // Release 0.2 wrote no drafts.
            let is_ours =
                |file: &str| drafted_name(file).or(has_checksum(file).then_some(file)).is_some_and(&chosen);
            delete_unfinished(self.calls, path, is_ours)
                .with_context(|| format!("cannot prune the backup's {folder}"))?;
        }
        self.delete_all(
            folder,
            self.list(folder)?.into_keys().filter(|file| drafted_name(file).is_some_and(&chosen)),
        )
    }

    /// Whether a file in `chunks/` begins as a chunk does.
    fn is_chunk(&self, name: &str, bytes: u64) -> anyhow::Result<bool> {
        let (path, start) = (format!("chunks/{name}"), 0..Chunk::MAGIC.len() as u64);
        Ok(bytes >= start.end && *self.read(&path, Some(start))? == *Chunk::MAGIC)
    }
}

/// While the store writes a file, that has `#` and a number after its name. The store neither lists nor deletes those.
fn delete_unfinished(calls: Calls, folder: PathBuf, chosen: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    let list = move || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
    for path in calls.make(move || unless_missing(list()))? {
        let parts = path.file_name().and_then(|file| file.to_str()?.split_once('#'));
        if parts.is_some_and(|(name, number)| number.parse::<u32>().is_ok() && chosen(name)) {
            calls.make(move || unless_missing(fs::remove_file(path)))?;
        }
    }
    Ok(())
}

fn unless_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

#[test]
fn nothing_that_an_unreadable_backup_may_have_is_garbage() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path().to_str().unwrap(), true).unwrap();
    let [older, last] = ["older", "last"].map(|batch| {
        let history =
            tessera_ingest::backup::describe_history(&Default::default(), [].into_iter(), [].into_iter());
        let chunks = [(batch.into(), vec![archive.add_chunk(batch.into()).unwrap()])].into();
        let page = archive
            .add_page(serde_json::to_vec(&crate::Manifest { history, chunks }).unwrap().into())
            .unwrap();
        let index =
            Index { pages: vec![Page { checksum: page.clone(), ..Page::default() }], ..Index::default() };
        let name = archive.add_index(
            Place::after(archive.backups().unwrap().pop().as_deref(), 0).unwrap(),
            0,
            &index,
        );
        [format!("pages/{page}"), format!("manifests/{}.json", name.unwrap())]
    });
    for file in older.iter().chain(&last) {
        let path = folder.path().join(file);
        let sound = std::fs::read(&path).unwrap();
        std::fs::write(&path, "wrong").unwrap();
        let garbage = archive.garbage_of_archive(2, &HashSet::new(), LastPurge::default(), false).ok();
        let count = garbage.map(|it| it.backups.len() + it.pages.len() + it.chunks.len());
        assert_eq!(count, older.contains(file).then_some(0), "{file}");
        std::fs::write(&path, sound).unwrap();
    }
}
