//! Rewrites the batches of drafts for a purge.
//!
//! An addition stays unless a later row of its draft undoes it, or it is a release's and [masked](crate::masks). A deletion stays only if the live graphs still have that triple, so no
//! row names a triple that nothing asserts. Its hash stays, so that the draft is not published as if it still deleted a triple that has come since.
//! The purge also erases the live rows that show a conflict, so it [compares](super::rows) each draft first.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_api::HashedMasks;
use tessera_catalog::{
    Catalog, DraftBatchKey, DraftCommand, NewChunk, Purpose, Remaining, ToRewrite, is_scratch_draft,
};
use tessera_node::Error;
use tessera_node::priority::spawn_in_background;
use tessera_rdf::{Action, Band, Chunk};
use tessera_writes::{Masks, Removals, Standings};

use crate::Uploads;
use crate::packs::NewFiles;

type Stored = tessera_catalog::Chunk;

/// A batch whose idle deletions would take more in its record counts as a conflict.
const IDLE_BYTES_MAX: usize = 64 << 10;
const BATCHES_IN_A_COMMAND: usize = 64;

/// A chunk of a draft.
struct Part {
    batch: DraftBatchKey,
    /// `None` once nothing is left of it.
    chunk: Option<Stored>,
    band: Band,
    may_remove: bool,
    /// Its deletions of what no live graph has.
    idle: Vec<HashedMasks>,
}

struct Rewriter<'a> {
    files: NewFiles<'a>,
    /// What one pass may hold in memory.
    bytes_max: usize,
}

pub(crate) async fn rewrite(
    uploads: &Uploads,
    catalog: &Arc<Catalog>,
    run: u64,
    masks: &BTreeMap<String, Arc<Masks>>,
) -> Result<(), Error> {
    let Some((stamp, old)) = catalog.drafts_to_rewrite() else { return Ok(()) };
    let job = uploads.node.consensus.open(Purpose::Write).await?;
    // An attempt of a draft may have half of the memory for reasoning.
    let bytes_max = uploads.node.reasoning_bytes() as usize / 4;
    let (rewriter, mut parts) =
        (Rewriter { files: NewFiles::new(uploads, catalog, job.id()), bytes_max }, Vec::new());
    for ToRewrite { key, draft, id, batch } in old {
        for chunk in &batch.chunks {
            let (band, may_remove) = (batch.band(id), batch.may_remove_in(chunk));
            let mut part = Part { batch: key, chunk: Some(*chunk), band, may_remove, idle: Vec::new() };
            if let Some(masks) =
                masks.get(draft).filter(|it| band == Band::Release && !it.is_empty()).cloned()
            {
                rewriter.replace(&mut part, move |chunk| masks.sift(chunk)).await?;
            }
            parts.push(part);
        }
    }
    for of_one in Vec::from_iter(parts.chunk_by_mut(|one, other| one.batch.0 == other.batch.0)) {
        rewriter.drop_undone_additions(of_one).await?;
    }
    rewriter.drop_idle_deletions(&mut parts).await?;
    for name in Vec::from_iter(catalog.listed_drafts().map(|it| it.0)) {
        compare(uploads, (catalog, run), name, &parts).await?;
    }

    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for Part { batch, chunk, .. } in parts {
        let new = |chunk: Stored| {
            rewriter.files.get(chunk.file).map(|file| NewChunk { file, triples: chunk.triples })
        };
        batches
            .entry(batch)
            .or_default()
            .extend(chunk.map(|it| new(it).map_or(Remaining::Kept(it), Remaining::New)));
    }
    let new = batches
        .values_mut()
        .flatten()
        .filter_map(|it| if let Remaining::New(new) = it { Some(&mut new.file) } else { None });
    uploads.read_back(new.collect()).await?;
    let batches = batches.into_iter().collect();
    uploads
        .node
        .propose(DraftCommand::RewriteDrafts { job: job.id(), run, stamp, batches }.into())
        .await
        .map(drop)
}

/// Records with the batches of a draft what its publication can no longer find out after the purge.
async fn compare(
    uploads: &Uploads,
    (catalog, run): (&Arc<Catalog>, u64),
    name: &str,
    parts: &[Part],
) -> Result<(), Error> {
    let (id, conflict) = (catalog.draft(name)?.id, uploads.edit_conflict(catalog, name, 0).await?);
    let mut all = Vec::new();
    for ((batch, record), mut seen) in uploads.own_batches(catalog, name).await? {
        let mut idle = Masks::default();
        // The filter stands for what an erasure deletes.
        let own = parts.iter().filter(|it| it.batch == (id, record.sequence) && !record.is_erasure(&batch));
        own.flat_map(|it| &it.idle).chain(&seen.idle_deletions).for_each(|it| idle.add(it));
        seen.idle_deletions = idle.to_record();
        if seen.idle_deletions.iter().map(|it| it.triples.len()).sum::<usize>() > IDLE_BYTES_MAX {
            (seen.idle_deletions, seen.has_conflict) = (Vec::new(), true);
        }
        match &conflict {
            Some(conflict) => seen.has_conflict |= conflict.batch == batch,
            None => seen.compared_through = catalog.inputs.last_sequence(),
        }
        all.push((batch, seen));
    }
    for seen in all.chunks(BATCHES_IN_A_COMMAND) {
        uploads
            .node
            .propose(DraftCommand::NoteSeen { run, draft: name.to_owned(), id, seen: seen.to_vec() }.into())
            .await?;
    }
    Ok(())
}

impl Uploads {
    /// Compares the batch `id`, which a `draft` has saved, if it is [late](Catalog::is_late_for_purge) for a purge. Only then may it be acknowledged.
    pub(crate) async fn compare_if_late(&self, draft: &str, id: &str) -> Result<(), Error> {
        let catalog = self.node.consensus.local();
        if is_scratch_draft(draft) || !catalog.is_late_for_purge(draft, id) {
            return Ok(());
        }
        let mut own = self.own_batches(&catalog, draft).await?;
        own.retain(|((batch, record), _)| batch == id || record.source.release() == Some(id));
        // A failure has the sender try again, and by then the purge may be over.
        if let Some(conflict) = self.conflict_of(&catalog, draft, own, 0).await.map_err(Error::unavailable)? {
            let (id, batch) = (catalog.draft(draft)?.id, conflict.batch);
            self.node
                .propose(DraftCommand::NoteConflict { draft: draft.to_owned(), id, batch }.into())
                .await?;
        }
        Ok(())
    }
}

impl Rewriter<'_> {
    /// For the parts of one draft.
    async fn drop_undone_additions(&self, parts: &mut [Part]) -> Result<(), Error> {
        let mut end = 0;
        while end < parts.len() {
            let (mut removals, mut last) = (Removals::new(fastrand::u64(..)), 0);
            while end < parts.len() && removals.bytes() < self.bytes_max {
                if let Part { chunk: Some(stored), may_remove: true, band, .. } = parts[end] {
                    let note = move |chunk| {
                        removals.note(end as u32, band, &chunk);
                        removals
                    };
                    (removals, last) = (self.with_chunk(stored, note).await?, end + 1);
                }
                end += 1;
            }
            let removals = Arc::new(removals);
            for (at, part) in (0..).zip(&mut parts[..last]) {
                let (removals, band) = (removals.clone(), part.band);
                self.replace(part, move |chunk| removals.apply_to_additions(at, band, chunk)).await?;
            }
        }
        Ok(())
    }

    /// Each pass reads all live batches.
    async fn drop_idle_deletions(&self, parts: &mut [Part]) -> Result<(), Error> {
        let mut removing = Vec::from_iter(parts.iter_mut().filter(|part| part.may_remove));
        while !removing.is_empty() {
            let (mut deletions, mut noted) = (Standings::new(fastrand::u64(..)), Vec::new());
            while deletions.bytes() < self.bytes_max
                && let Some(part) = removing.pop()
            {
                let Some(stored) = part.chunk else { continue };
                deletions = self
                    .feed(deletions, stored, |it, chunk| {
                        it.follow(chunk, |action| matches!(action, Action::Delete | Action::DeleteEverywhere))
                    })
                    .await?;
                noted.push(part);
            }
            let mut pages = self.files.uploads.node.pages(Arc::new(self.files.catalog.clone()), 0);
            while deletions.bytes() > 0
                && let Some(page) = pages.next().await?
            {
                let live = page.iter().filter(|(_, batch)| batch.withdrawn.is_none());
                let chunks = live.flat_map(|(id, batch)| {
                    batch.chunks.iter().copied().zip(std::iter::repeat(batch.band(id)))
                });
                for (stored, band) in Vec::from_iter(chunks) {
                    deletions =
                        self.feed(deletions, stored, move |it, chunk| it.replay(chunk, band, 0)).await?;
                }
            }
            let deletions = Arc::new(deletions);
            for part in noted {
                if let Some(stored) = part.chunk.filter(|_| part.band == Band::Edit) {
                    let (deletions, mut idle) = (deletions.clone(), Masks::default());
                    let note =
                        move |chunk| (deletions.note_idle_deletions(&chunk, &mut idle), idle.to_record()).1;
                    part.idle = self.with_chunk(stored, note).await?;
                }
                let deletions = deletions.clone();
                self.replace(part, move |chunk| deletions.without_idle_deletions(chunk)).await?;
            }
        }
        Ok(())
    }

    async fn feed(
        &self,
        mut deletions: Standings,
        stored: Stored,
        take: impl FnOnce(&mut Standings, &Chunk) + Send + 'static,
    ) -> Result<Standings, Error> {
        let take = move |chunk| {
            take(&mut deletions, &chunk);
            deletions
        };
        self.with_chunk(stored, take).await
    }

    /// Puts what `cut` leaves of a part in its place, unless that is all of it.
    async fn replace(
        &self,
        part: &mut Part,
        cut: impl FnOnce(&Chunk) -> Option<Chunk> + Send + 'static,
    ) -> Result<(), Error> {
        let Some(stored) = part.chunk else { return Ok(()) };
        let encode = |left: Chunk| (!left.is_empty()).then(|| (left.triples.len() as u64, left.encode()));
        match self.with_chunk(stored, move |chunk| cut(&chunk).map(encode)).await? {
            None => {}
            Some(None) => part.chunk = None,
            Some(Some((triples, content))) => {
                let file = self.files.write(self.files.name(), content.into()).await?.label.id;
                part.chunk = Some(Stored { file, triples, part: None });
            }
        }
        Ok(())
    }

    async fn with_chunk<T: Send + 'static>(
        &self,
        stored: Stored,
        work: impl FnOnce(Chunk) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let bytes = self.files.read_chunk(stored).await?;
        let done = spawn_in_background(move || Chunk::decode(&bytes).map(work));
        done.await.map_err(Error::internal)?.map_err(Error::internal)
    }
}
