//! Adds a backup to the archive. It costs what has changed since the last one, and takes the memory of one page.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessera_catalog::{Batch, Catalog, Chunk, LastPurge, Volume};
use tessera_ingest::backup::{checksum_of, describe_history, describe_standing, versions_in, with_checksums};
use tessera_ingest::drafts::backup::key_of;

use super::Archiver;
use super::chunks::Archived;
use super::spans::{Span, spans};
use crate::manifest::{Index, Page};
use crate::store::{checksum, if_readable};
use crate::{Archive, Chunks, Manifest};

/// Under this id, which no batch can have, a page lists the file of its volume. Only its own cluster has a use for that.
pub(super) const VOLUME: &str = "";

/// Of the pages that are complete, so many chunks are remembered in case their pages change before the backup ends. That is some 50 MB.
const WRITTEN_CHUNKS_MAX: usize = 1 << 18;

/// What the leader knows to be in the archive. It outlasts a try that fails, so the next one goes on from there.
#[derive(Default)]
pub(super) struct Known {
    /// The last backup.
    pub index: Index,
    /// The checksum of each page that need not be written again, by its key.
    pages: HashMap<String, String>,
    /// The chunks of drafts, which stay the same when they are published.
    of_drafts: Archived,
    /// The chunks of the page that is being written.
    of_page: Archived,
    /// The chunks that have been written since the last backup.
    written: Archived,
    /// The last purge, when those three were last used.
    purge: LastPurge,
    /// The files that the last backup names, and that are missing or damaged.
    unsound: HashSet<String>,
}

impl Known {
    pub async fn read(
        archive: &Arc<Archive>,
        index: Index,
        unsound: HashSet<String>,
    ) -> anyhow::Result<Self> {
        let sound = index.pages.iter().filter(|page| !unsound.contains(&page.checksum));
        let pages = sound.map(|page| (page.key.clone(), page.checksum.clone())).collect();
        let mut known = Self { pages, purge: index.purge, index, unsound, ..Self::default() };
        if let Some(first) = known.index.pages.first() {
            known.of_drafts = known.chunks_in(archive, first).await?;
        }
        Ok(known)
    }

    /// Another backup is complete.
    pub fn go_on_from(&mut self, index: Index) {
        self.pages = index.pages.iter().map(|page| (page.key.clone(), page.checksum.clone())).collect();
        (self.index, self.unsound, self.written) = (index, HashSet::new(), Archived::new());
    }

    /// The chunks that a page of the last backup names, if a new one may too. A pack from before a purge may hold what that has erased.
    async fn chunks_in(&self, archive: &Arc<Archive>, page: &Page) -> anyhow::Result<Archived> {
        let mut chunks = if_readable(read_page(archive, page).await)?
            .flatten()
            .map(|it| it.chunks_by_checksum())
            .unwrap_or_default();
        chunks.retain(|_, it| {
            !self.unsound.contains(&it.checksum) && (it.part.is_none() || self.index.purge == self.purge)
        });
        Ok(chunks)
    }
}

/// `None` if the page is missing or damaged.
pub(super) async fn read_page(archive: &Arc<Archive>, page: &Page) -> anyhow::Result<Option<Manifest>> {
    let page = page.clone();
    archive.with(move |archive| archive.page_if_sound(&page)).await
}

pub(super) struct Writer<'a> {
    pub archiver: &'a Arc<Archiver>,
    pub place: &'a str,
    pub archive: &'a Arc<Archive>,
    pub catalog: &'a Catalog,
    pub known: &'a mut Known,
}

impl Writer<'_> {
    /// Writes all of a backup but its manifest.
    pub async fn write_pages(mut self) -> anyhow::Result<Index> {
        let purge = self.catalog.inputs.last_purge();
        if std::mem::replace(&mut self.known.purge, purge) != purge {
            (self.known.of_drafts, self.known.of_page, self.known.written) = Default::default();
        }
        let mut pages = Vec::new();
        for Span { volume, key } in spans(self.catalog) {
            if !self.known.pages.contains_key(&key) {
                let content = serde_json::to_vec(&self.records_in(&volume).await?)?;
                self.add_page(&key, content).await?;
            }
            pages.push(Page {
                checksum: self.known.pages[&key].clone(),
                key,
                after: volume.after,
                through: volume.through,
            });
        }
        let first = self.all_else().await?;
        let content = serde_json::to_vec(&first)?;
        let key = checksum(&content);
        if !self.known.pages.contains_key(&key) {
            self.add_page(&key, content).await?;
        }
        (self.known.of_drafts, self.known.of_page) = (first.chunks_by_checksum(), Archived::new());
        pages.insert(0, Page { checksum: key.clone(), key, ..Page::default() });
        Ok(Index { purge, collections: self.catalog.inputs.ledger().collections, pages })
    }

    async fn add_page(&mut self, key: &str, content: Vec<u8>) -> anyhow::Result<()> {
        let checksum = self.archive.with(|archive| archive.add_page(content.into())).await?;
        self.known.pages.insert(key.to_owned(), checksum);
        self.known.of_page.clear();
        if self.known.written.len() > WRITTEN_CHUNKS_MAX {
            self.known.written.clear();
        }
        self.archiver.files_written.fetch_add(1, Relaxed);
        Ok(())
    }

    async fn records_in(&mut self, volume: &Volume) -> anyhow::Result<Manifest> {
        let catalog = self.catalog;
        let overlaps = |it: &&Page| {
            it.after.sequence.max(volume.after.sequence) < it.through.sequence.min(volume.through.sequence)
        };
        for page in Vec::from_iter(self.known.index.pages.iter().filter(overlaps).cloned()) {
            let chunks = self.known.chunks_in(self.archive, &page).await?;
            self.known.of_page.extend(chunks);
        }
        let sealed = self.archiver.node.read_volume(catalog, volume).await?;
        let mut batches = catalog.page(volume.sequences(), &sealed);
        if batches.iter().any(|(_, batch)| batch.folded.is_some()) {
            self.forget_emptied_packs(&batches);
        }
        let mut history = describe_history(&Arc::default(), std::iter::empty(), std::iter::empty());
        history.versions = versions_in(catalog, volume.versions(), &sealed, &mut None);
        history.batches = batches.iter().map(|(id, batch)| with_checksums(catalog, id, batch)).collect();
        if let Some(label) = volume.labels.iter().find(|it| !catalog.is_any_lost(&[it.id])) {
            let chunks = vec![Chunk { file: label.id, triples: 0, part: None }];
            batches.push((VOLUME.to_owned(), Arc::new(Batch { chunks, ..Batch::default() })));
        }
        Ok(Manifest { history, chunks: self.chunks_of(&batches).await? })
    }

    /// Has the chunks of these `batches` written again that would keep a pack of which they are under half. The rest may be rows that a fold has dropped.
    fn forget_emptied_packs(&mut self, batches: &[(String, Arc<Batch>)]) {
        let (of_page, mut used) = (&mut self.known.of_page, HashMap::<String, u64>::new());
        for chunk in batches.iter().flat_map(|(_, batch)| &batch.chunks) {
            if let Some(stored) = of_page.get(&checksum_of(self.catalog, chunk)) {
                *used.entry(stored.checksum.clone()).or_default() += self.catalog.chunk_bytes(chunk);
            }
        }
        of_page.retain(|_, it| {
            it.part.is_none() || used.get(&it.checksum).is_some_and(|used| 2 * used >= it.bytes)
        });
    }

    /// The first page: version 0, the rules, the settings and the drafts.
    async fn all_else(&mut self) -> anyhow::Result<Manifest> {
        let mut history = describe_standing(self.catalog);
        history.shapes = (self.archiver.describe_shapes)(self.catalog.settings.shapes());
        history.versions = versions_in(self.catalog, 0..=0, &Default::default(), &mut None);
        let mut batches = Vec::new();
        for draft in history.drafts.iter().map(|it| &self.catalog.drafts.open()[&it.draft]) {
            batches.extend(
                draft.contents().batches.into_iter().map(|(id, it)| (key_of(draft.id, id), it.clone())),
            );
        }
        Ok(Manifest { history, chunks: self.chunks_of(&batches).await? })
    }

    /// Has those written that are not known to be there.
    async fn chunks_of(&mut self, batches: &[(String, Arc<Batch>)]) -> anyhow::Result<Chunks> {
        let (Known { of_drafts, of_page, written, .. }, catalog) = (&mut *self.known, self.catalog);
        let find = |written: &Archived, chunk| {
            let checksum = checksum_of(catalog, chunk);
            [written, of_page, of_drafts].into_iter().find_map(|it| it.get(&checksum)).cloned()
        };
        let all = batches.iter().flat_map(|(_, batch)| &batch.chunks);
        let missing = all.filter(|chunk| find(written, chunk).is_none()).copied().collect();
        self.archiver.copy((self.place, catalog), missing, written).await?;
        let stored = |chunk| find(written, chunk).expect("it has been written");
        Ok(batches
            .iter()
            .map(|(id, batch)| (id.clone(), batch.chunks.iter().map(stored).collect()))
            .collect())
    }
}
