//! Rewrites the batches of drafts for a purge.
//!
//! An addition stays unless a later row of its draft undoes it, or it is a release's and [masked](crate::masks). A deletion stays only if the live graphs still have that triple, so no
//! row names a triple that nothing asserts. Either way the draft does to the live graphs what it did before.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_catalog::{Catalog, DraftBatchKey, DraftCommand, NewChunk, Purpose, Remaining, ToRewrite};
use tessera_node::Error;
use tessera_node::priority::spawn_in_background;
use tessera_rdf::{Action, Band, Chunk};
use tessera_writes::{Masks, Removals, Standings};

use crate::Uploads;
use crate::packs::NewFiles;

type Stored = tessera_catalog::Chunk;

/// A chunk of a draft.
struct Part {
    batch: DraftBatchKey,
    /// `None` once nothing is left of it.
    chunk: Option<Stored>,
    band: Band,
    may_remove: bool,
}

struct Rewriter<'a> {
    files: NewFiles<'a>,
    /// What one pass may hold in memory.
    bytes_max: usize,
}

pub(crate) async fn rewrite(
    uploads: &Uploads,
    catalog: &Catalog,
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
            let mut part = Part { batch: key, chunk: Some(*chunk), band, may_remove };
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
