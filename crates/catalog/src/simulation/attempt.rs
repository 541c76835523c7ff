//! The members of an attempt. Reasoning is a toy: each round, every partition derives from each new
//! fact one that is a step deeper, until the depth runs out.

use std::collections::{BTreeMap, BTreeSet};

use super::datasets::graph_of;
use super::leader::{ask, share, tell};
use super::planted;
use super::world::{Fact, World, give_way, label};
use crate::coordinator::{DiskUse, Fault, Portion, Saved, SealedShare, Share};
use crate::{Bundle, Catalog, Change, Chunk, FileId, JobId, NodeId, Patch, Slot};

pub const DEPTH: u32 = 3;

/// Starts the members of every attempt. They stop only when they next wait for their coordinator in vain.
pub async fn take_part(world: World, slot: Slot) {
    let mut last = None;
    loop {
        give_way().await;
        let start = world.catalog();
        if let Some(attempt) = start.attempt(slot).filter(|attempt| Some(attempt.id) > last) {
            last = Some(attempt.id);
            let members = Members {
                world: world.clone(),
                id: attempt.id,
                members: attempt.members.clone(),
                slot,
                lists: start.checkpointed(slot).partitions.clone(),
                bundled: Vec::new(),
                bundles: BTreeMap::new(),
                round: start.next_round(slot),
                next: Portion::default(),
                sharings: BTreeMap::new(),
                files_made: 0,
                forgotten: Vec::new(),
                start,
            };
            world.spawn(None, members.reason());
        }
    }
}

struct Members {
    world: World,
    slot: Slot,
    id: JobId,
    members: Vec<NodeId>,
    start: Catalog,
    lists: Vec<Vec<FileId>>,
    /// The facts that are in no partition's list of files yet.
    bundled: Vec<Fact>,
    /// Each member's bundle of the round before.
    bundles: BTreeMap<NodeId, Bundle>,
    round: u32,
    next: Portion,
    sharings: BTreeMap<NodeId, u64>,
    files_made: u64,
    /// The batches whose facts the next round takes out.
    forgotten: Vec<String>,
}

impl Members {
    async fn reason(mut self) {
        if let Err(fault) = self.run().await {
            tell(&self.world, self.id, |_| true, |tracker| tracker.failed(self.members[0], fault.clone()))
                .await;
        }
    }

    async fn run(&mut self) -> Result<(), Fault> {
        let world = self.world.clone();
        let turns = world.state().starting_turns;
        for _ in 0..turns {
            give_way().await;
        }
        let read = |id| if world.can_read(id) { Ok(()) } else { Err(Fault::Lacks(id.to_string())) };
        let contents = |id: &FileId| world.state().contents[id].clone();
        let bundles = Vec::from_iter(self.start.checkpointed(self.slot).bundles.iter().map(|it| it.label.id));
        self.lists.iter().flatten().chain(&bundles).try_for_each(|id| read(*id))?;
        self.bundled = bundles.iter().flat_map(contents).collect();
        let facts = BTreeSet::from_iter(self.lists.iter().flatten().chain(&bundles).flat_map(contents));
        let rules = self.start.checkpointed(self.slot).rules.len();
        let pending = facts.iter().filter_map(deeper).filter(|fact| !facts.contains(fact));
        let mut delta: Vec<_> = pending.filter(|_| !planted("resume-without-delta")).collect();
        if world.has_faults() && world.one_in(8) {
            return Err(Fault::Stopped("for no reason".into()));
        }
        if self.changes_rules() && world.one_in(3) {
            return Err(Fault::NeedsRebuild);
        }
        let is_new = self.changes_rules() || self.start.checkpointed(self.slot).header.is_empty();
        if is_new {
            let loaded = facts.iter().filter(|fact| fact.depth == 0);
            delta = loaded.map(|fact| Fact { rules, ..fact.clone() }).collect();
            self.lists.iter_mut().for_each(Vec::clear);
        }
        while let (is_first_changeset, Some((chunks, forgotten))) =
            (self.next.changeset == 0, self.next_portion().await)
        {
            let Some(catalog) = self.with_draft(world.whole()) else { return Ok(()) };
            let is_forgotten = |id: &&String| forgotten.contains(&catalog.inputs.batches()[*id].sequence);
            self.forgotten = catalog.inputs.batches().keys().filter(is_forgotten).cloned().collect();
            delta.retain(|fact| !self.forgotten.contains(&fact.batch));
            let is_first = is_first_changeset && (is_new || facts.is_empty());
            for chunk in chunks {
                read(chunk.file)?;
                let catalog = world.catalog();
                let catalog = world.state().with(&catalog, catalog.volumes_to_load(self.slot));
                let Some(catalog) = self.with_draft(catalog) else { return Ok(()) };
                let has_it = |id: &&String| catalog.chunks_to_load(id).contains(&chunk);
                // A purge has taken the chunk from an attempt that is long over.
                let Some(batch) = catalog.inputs.batches().keys().find(has_it) else { return Ok(()) };
                if self.start.dataset_in(self.slot).is_some_and(|it| !it.graphs.covers(&graph_of(batch))) {
                    continue;
                }
                let record = &catalog.inputs.batches()[batch];
                // As if every patch deleted something, if anything was there.
                if record.may_remove_in(&chunk) && !is_first {
                    return Err(Fault::NeedsRebuild);
                }
                let explodes = self.slot == Slot::Live && world.has_faults() && world.one_in(100);
                // The operator withdraws only live batches, so that of a draft explodes just this once.
                if explodes && !record.is_in_draft() {
                    world.state().exploding.insert(batch.clone());
                }
                if explodes || world.state().exploding.contains(batch) {
                    self.explode().await;
                    return Ok(());
                }
                // Batches leave some partitions untouched.
                let partitions = (0..self.lists.len()).filter(|partition| touches(batch, *partition));
                delta.extend(partitions.map(|partition| Fact {
                    batch: batch.clone(),
                    rules,
                    partition,
                    depth: 0,
                }));
            }
            if self.next.after.is_some() {
                self.round(&delta).await;
                delta = delta.iter().filter_map(deeper).collect();
                continue;
            }
            while !self.round(&delta).await {
                delta = delta.iter().filter_map(deeper).collect();
            }
        }
        Ok(())
    }

    /// Adds the batches of the run's draft, under the numbers that they have in its closure. `None` if that run is over.
    fn with_draft(&self, catalog: Catalog) -> Option<Catalog> {
        let mut with_draft = catalog.clone();
        if self.slot == Slot::Side || self.start.runs.main().next_draft.is_some() {
            catalog.open_attempt(self.id).ok()?;
            let draft =
                if self.slot == Slot::Side { catalog.running_draft().0 } else { catalog.waiting_draft()? };
            for (id, batch) in draft.contents().batches {
                let sequence = catalog.input(self.slot, id).0;
                with_draft
                    .inputs
                    .stage_batches()
                    .insert(id.clone(), crate::Batch { sequence, ..(**batch).clone() }.into());
            }
        }
        Some(with_draft)
    }

    /// Whether the next round does. It is as if every change of rules touched every fact.
    fn changes_rules(&self) -> bool {
        self.round == 0 && self.start.run(self.slot).unwrap().earlier_rules.is_some()
    }

    /// A round that never ends, and takes ever more of each member's disk.
    async fn explode(&self) {
        let mut disk = DiskUse { run_bytes: 0, room_bytes: 1 << 30 };
        while !self.world.catalog().is_closed(self.id) {
            let taken = disk.room_bytes / 2;
            disk = DiskUse { run_bytes: disk.run_bytes + taken, room_bytes: disk.room_bytes - taken };
            for &member in self.members.iter().filter(|_| !planted("unwatched-disks")) {
                ask(&self.world, self.id, |tracker, _| tracker.measured(member, disk)).await;
            }
            give_way().await;
        }
    }

    /// The chunks in all the members' shares, for which each asks in its own time, and the batches to forget.
    async fn next_portion(&mut self) -> Option<(Vec<Chunk>, Vec<u64>)> {
        let (mut chunks, mut to_forget, portion) = (Vec::new(), Vec::new(), self.next);
        for (place, member) in self.members.iter().enumerate() {
            let mut share = share(&self.world, self.id, *member, portion).await?;
            if let Share::Chunks { sealed, .. } = share.clone() {
                let (catalog, mut own) =
                    (self.world.catalog(), SealedShare::new(&sealed, place, self.members.len()));
                for volume in catalog.volumes_to_load(self.slot).iter().filter(|volume| sealed.needs(volume))
                {
                    let page = catalog.page(volume.sequences(), &self.world.state().records_in(volume));
                    page.iter().for_each(|(id, batch)| own.offer(id, batch));
                }
                own.add_to(&mut share);
            }
            match share {
                Share::Chunks { chunks: share, forgotten, sharing, loaded, .. } => {
                    self.next = portion.next(loaded);
                    self.sharings.insert(*member, sharing);
                    chunks.extend(share.into_iter().map(|(_, chunk)| chunk));
                    to_forget = forgotten;
                }
                Share::Finished => return None,
            }
            if self.world.one_in(3) {
                give_way().await;
            }
        }
        // Here each portion takes effect at once, so only the first may forget.
        let begun = self.start.attempt(self.slot)?.begun.filter(|_| portion.changeset == 0);
        to_forget.retain(|_| portion.after.or(begun).is_none());
        Some((chunks, to_forget))
    }

    /// Stores a round's new facts, without waiting for them to be saved. Returns whether this was the fixpoint.
    async fn round(&mut self, new: &[Fact]) -> bool {
        self.bundled.retain(|fact| !self.forgotten.contains(&fact.batch));
        self.bundled.extend_from_slice(new);
        let is_first = self.round == 0 && self.start.checkpointed(self.slot).header.is_empty();
        let mut changed = BTreeSet::from_iter(self.bundled.iter().map(|fact| fact.partition));
        changed.retain(|_| new.is_empty() || self.world.one_in(2));
        changed.extend(
            (0..self.lists.len()).filter(|_| is_first || self.changes_rules() || !self.forgotten.is_empty()),
        );
        let changes = Vec::from_iter(changed.into_iter().map(|partition| self.write(partition)));
        self.forgotten.clear();
        for member in self.members.clone() {
            let (bundle, homes) = self.bundle(member).unzip();
            let saved = Saved {
                member,
                round: self.round,
                is_passed_over: false,
                changesets_taken: self.next.changeset,
                loaded: self.next.after,
                sharing: self.sharings.get(&member).copied(),
                fixpoint: new.is_empty() && self.next.after.is_none(),
                header: Patch::between(&[], b"header"),
                changes: changes.iter().filter(|change| change.holders[0] == member).cloned().collect(),
                bundle,
                lines: 0,
            };
            self.world
                .spawn(None, save(self.world.clone(), self.slot, self.id, saved, homes.unwrap_or_default()));
        }
        self.round += 1;
        give_way().await;
        new.is_empty()
    }

    /// Adds a segment to a partition, merged with some of the last ones.
    fn write(&mut self, partition: usize) -> Change {
        let (world, list) = (&self.world, &mut self.lists[partition]);
        let keep = if self.forgotten.is_empty() { list.len().saturating_sub(world.below(3)) } else { 0 };
        let merged = list.drain(keep..).flat_map(|id| world.state().contents[&id].clone());
        let merged = merged.filter(|fact| !self.forgotten.contains(&fact.batch));
        let facts = merged.chain(self.bundled.extract_if(.., |fact| fact.partition == partition)).collect();
        let id = self.make_file(facts);
        self.lists[partition].push(id);
        let holders = self.homes(partition).to_vec();
        Change { partition: partition as u32, keep: keep as u32, segments: vec![label(id)], holders }
    }

    /// A member's bundle, if it needs one, and the nodes that have yet to be sent it.
    fn bundle(&mut self, member: NodeId) -> Option<(Bundle, Vec<NodeId>)> {
        let mut facts = self.bundled.clone();
        facts.retain(|fact| self.homes(fact.partition)[0] == member);
        let before = self.bundles.remove(&member);
        let homes = self.homes(facts.first()?.partition).to_vec();
        if let Some(same) = before.filter(|it| self.world.state().contents[&it.label.id] == facts) {
            self.bundles.insert(member, same.clone());
            return Some((same, Vec::new()));
        }
        let partitions = facts.iter().map(|fact| fact.partition as u32).collect();
        let bundle = Bundle { label: label(self.make_file(facts)), partitions };
        self.bundles.insert(member, bundle.clone());
        Some((bundle, homes))
    }

    fn make_file(&mut self, facts: Vec<Fact>) -> FileId {
        let id = FileId { job: self.id, number: self.files_made };
        self.files_made += 1;
        self.world.state().contents.insert(id, facts);
        id
    }

    fn homes(&self, partition: usize) -> &[NodeId] {
        &self.start.attempt(self.slot).unwrap().keepers.homes[partition]
    }
}

/// Copies one member's files of a round, and reports that; perhaps more than once.
async fn save(world: World, slot: Slot, attempt: JobId, saved: Saved, bundle_homes: Vec<NodeId>) {
    let segments = saved.changes.iter().map(|it| (&it.holders, it.segments[0].id));
    let files = segments.chain(saved.bundle.iter().map(|it| (&bundle_homes, it.label.id)));
    let mut copies = files.flat_map(|(homes, id)| homes.iter().map(move |home| (*home, id)));
    if let Some((home, _)) = copies.find(|(home, id)| !world.put(*home, *id)) {
        tell(&world, attempt, |_| true, |tracker| tracker.failed(saved.member, Fault::Unreachable(home)))
            .await;
        return;
    }
    let is_needed = |catalog: &Catalog| catalog.next_round(slot) <= saved.round + 1;
    tell(&world, attempt, is_needed, |tracker| tracker.saved(saved.clone())).await;
}

pub fn touches(batch: &str, partition: usize) -> bool {
    !super::folds::is_release(batch) && batch.parse::<usize>().unwrap() % 4 == partition % 4
}

fn deeper(fact: &Fact) -> Option<Fact> {
    (fact.depth + 1 < DEPTH).then(|| Fact { depth: fact.depth + 1, ..fact.clone() })
}
