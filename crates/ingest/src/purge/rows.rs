//! The leader has the [holders](super::holder) take the dead rows out of the chunks. It reads only the edits that remove something,
//! and packs the small chunks.

use futures::future::try_join_all;
use tessera_catalog::{Batch, NodeId};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_rdf::Band;
use tessera_writes::Removals;

use super::holder::{Brief, Left, Sift};
use super::{Page, Rewriter, Stored, decoded};
use crate::fold::{Pass, Placed, Work, scatter};
use crate::holders::{Holders, call};

/// The leader holds what is left of so many small chunks at a time.
const CHUNKS_AT_ONCE: usize = 4096;

/// The chunks of the live batches in the order in which they take effect, each with the place of its batch.
fn live_chunks(page: &Page) -> Vec<(usize, Stored)> {
    let live = page.iter().enumerate().filter(|(_, (_, batch))| batch.withdrawn.is_none());
    live.flat_map(|(place, (_, batch))| batch.chunks.iter().map(move |chunk| (place, *chunk))).collect()
}

/// What all passes know of the batches.
#[derive(Default)]
struct Plan {
    /// The sequences of the releases whose deletions have owners.
    differences: Vec<u64>,
    /// Their chunks.
    deleting: Vec<Placed>,
    deletions: u64,
    /// The other chunks that may remove something, each after its position and its band.
    removing: Vec<(u32, Band, Stored)>,
    /// No chunk from this position on removes anything, or lies before one that does.
    end: u32,
}

impl Plan {
    fn add(&mut self, position: u32, (id, batch): (&str, &Batch), chunk: Stored) {
        let band = batch.band(id);
        let difference =
            batch.source.difference().filter(|_| band == Band::Release && batch.folded.is_none());
        if let Some(difference) = difference.filter(|_| self.differences.len() < u16::MAX.into()) {
            if self.differences.last() != Some(&batch.sequence) {
                self.differences.push(batch.sequence);
                self.deletions += difference.went;
            }
            self.deleting.push((self.differences.len() as u16, chunk));
        } else {
            self.removing.push((position, band, chunk));
        }
        self.end = position + 1;
    }

    fn place_of(&self, batch: &Batch, band: Band) -> Option<u16> {
        let place = self.differences.partition_point(|it| *it <= batch.sequence);
        (band != Band::Edit && place < self.differences.len()).then_some(place as u16)
    }
}

impl Rewriter<'_> {
    /// Makes as many passes as the removals need to fit in memory. Only the last writes. The `owners` share the work.
    pub(super) async fn take_out_dead_rows(&mut self, owners: Vec<NodeId>) -> Result<(), Error> {
        let (node, plan) = (&self.files.uploads.node, self.plan().await?);
        // No attempt runs before the batches are rewritten, so the memory for reasoning is free.
        let mut work = Work {
            job: self.job,
            pass: Pass::first(plan.deletions, owners.len(), node.reasoning_bytes() / 4),
            owners,
        };
        let (mut removing, mut deleting) = (&plan.removing[..], plan.deleting.clone());
        loop {
            let mut removals = Removals::new(work.pass.seed);
            while (removals.bytes() as u64) < node.reasoning_bytes() / 4
                && let Some(&(position, band, stored)) = removing.split_off_first()
            {
                let note = move |chunk| (removals.note(position, band, &chunk), removals).1;
                removals = decoded(self.files.read_chunk(stored).await?, note).await?;
            }
            deleting.retain(|_| work.pass.number < work.pass.count);
            let (surveys, sent) = scatter(node, self.catalog, &work, &deleting).await?;
            deleting =
                deleting.into_iter().zip(surveys).filter(|(_, it)| it.deletions > 0).map(|it| it.0).collect();
            let masks = if work.pass.number == 0 { self.masks.live.to_record() } else { Vec::new() };
            let is_last = removing.is_empty() && work.pass.number + 1 >= work.pass.count;
            let brief = Brief { work: work.clone(), sent, removals, masks, is_last };
            try_join_all(Vec::from_iter(work.owners.iter().map(|to| call(node, *to, &brief)))).await?;
            drop(brief);
            self.sift(&plan, (&work.owners, work.pass.number), is_last).await?;
            if is_last {
                return Ok(());
            }
            work.pass.number += 1;
        }
    }

    async fn plan(&self) -> Result<Plan, Error> {
        let (mut plan, mut positions) = (Plan::default(), 0..);
        for number in 0..=self.volumes.len() {
            let (page, _) = self.page(number).await?;
            for ((place, stored), position) in live_chunks(&page).into_iter().zip(&mut positions) {
                let (id, batch) = &page[place];
                if batch.may_remove_in(&stored) {
                    plan.add(position, (id, batch), stored);
                }
            }
        }
        Ok(plan)
    }

    async fn sift(
        &mut self,
        plan: &Plan,
        (nodes, pass): (&[NodeId], u32),
        is_last: bool,
    ) -> Result<(), Error> {
        let (node, mut positions) = (&*self.files.uploads.node, 0..);
        let holders = Holders { node, catalog: self.catalog, nodes, at_once: node.config.workers + 1 };
        for number in 0..=self.volumes.len() {
            let (page, sealed) = self.page(number).await?;
            let (mut chunks, mut batches) = (vec![Vec::new(); page.len()], Vec::new());
            let placed = Vec::from_iter(live_chunks(&page).into_iter().zip(&mut positions));
            for some in placed.chunks(CHUNKS_AT_ONCE) {
                let task = |&((at, stored), position): &((usize, Stored), u32)| {
                    let (band, batch) = (page[at].1.band(&page[at].0), &page[at].1);
                    let may_change =
                        position < plan.end || (band == Band::Release && !self.masks.live.is_empty());
                    let place = plan.place_of(batch, band);
                    (may_change && batch.covered_in().is_none()).then(|| Sift {
                        id: self.files.name(),
                        pass,
                        stored,
                        position,
                        band,
                        place,
                    })
                };
                let tasks = Vec::from_iter(some.iter().map(task));
                let due = Vec::from_iter(tasks.iter().flatten().copied());
                let files = due.iter().map(|it| (it.stored.file, it.stored.triples)).collect();
                let mut replies = holders.ask(files, |at| due[at]).await?.into_iter();
                for (&((at, stored), _), task) in some.iter().zip(&tasks).filter(|_| is_last) {
                    // The deletions of a covered release's rows may have been collected, and its base need not clear their graphs.
                    let unread = if page[at].1.covered_in().is_some() { Left::Nothing } else { Left::Whole };
                    let left = task.and_then(|_| replies.next()).unwrap_or(unread);
                    chunks[at].extend(self.keep(stored, left).await?);
                }
            }
            if !is_last {
                continue;
            }
            for ((id, batch), chunks) in page.into_iter().zip(chunks) {
                if !self.catalog.inputs.batches().contains_key(&id) {
                    batches.push((id, self.rewritten(&batch, chunks).await));
                } else if batch.withdrawn.is_none() && chunks != batch.chunks {
                    self.open.insert(id, chunks);
                }
            }
            if self.files.end_pack().await? {
                failpoint("purge-after-chunk");
            }
            self.write_volume(number, batches, &sealed).await?;
        }
        Ok(())
    }

    /// Where what is `left` of a chunk is to be found.
    async fn keep(&self, old: Stored, left: Left) -> Result<Option<Stored>, Error> {
        Ok(match left {
            Left::Nothing => None,
            Left::Whole if old.part.is_none() => Some(old),
            Left::Whole => Some(self.files.pack(old, &self.files.read_chunk(old).await?).await?),
            Left::Small(triples, content) => Some(
                self.files.pack(Stored { file: self.files.name(), triples, part: None }, &content).await?,
            ),
            Left::New(new) => {
                Some(Stored { file: self.files.add(new.file), triples: new.triples, part: None })
            }
        })
    }
}
