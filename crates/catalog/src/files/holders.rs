//! Which node holds which file, and which files can go.
//!
//! Invariant: a file enters the catalog only with all its copies, and no copy is given up on purpose
//! unless enough others are on nodes that are up.

use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{Catalog, FileId, Health, Holder, JobId, LayoutId, NodeId, Purpose, Refusal, Slot};

/// A file that a batch, a kept version or the run's checkpoint refers to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// What is in it.
    pub content: Content,
    /// Its size.
    pub bytes: u64,
    /// What every copy must match.
    pub checksums: Checksums,
    /// The members that have checked and fsynced it, whether they are up or not.
    pub holders: Vec<NodeId>,
}

/// Says exactly which file is meant. A name alone does not: every cluster has a file `1-7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Its name.
    pub id: FileId,
    /// Its size.
    pub bytes: u64,
    /// Of its name and content.
    pub checksums: Checksums,
}

/// Computed from the memory in which a file was made, before any disk has held it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksums {
    /// Of all the content.
    pub whole: u64,
    /// Of its last few bytes, so that a file can be recognised without reading all of it.
    pub tail: u64,
}

/// What is in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Content {
    /// A part of a batch. It may be on any nodes.
    Chunk,
    /// A segment, or a [bundle](crate::Bundle) of them. It belongs on the homes of its partition.
    Segment {
        /// The layout of the closures that it is part of.
        layout: LayoutId,
        /// Its partition.
        partition: u32,
    },
}

/// A file that a job has made and had copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// Which file it is.
    pub label: Label,
    /// Who confirmed having fsynced it, as each named itself then.
    pub holders: Vec<Holder>,
}

impl File {
    /// Its label, given its name.
    pub fn label(&self, id: FileId) -> Label {
        Label { id, bytes: self.bytes, checksums: self.checksums }
    }
}

impl Catalog {
    /// The label of a file that is on record.
    pub fn label(&self, id: FileId) -> Option<Label> {
        self.files.recorded.get(&id).map(|file| file.label(id))
    }

    /// Whether `node` may delete its copy of a file. An old snapshot errs on the side of keeping, with one
    /// exception: it cannot know of a later fetch. So a node must not fetch between asking and deleting.
    pub fn is_garbage(&self, id: FileId, node: NodeId) -> bool {
        if self.is_incomplete() && self.restore_in_parts().is_none() {
            return false;
        }
        let Some(file) = self.files.recorded.get(&id) else { return self.is_closed(id.job) };
        let is_fetching = || {
            let mut own = self.files.jobs.values().filter(|job| job.owner.node == node);
            own.any(|job| matches!(&job.purpose, Purpose::Fetch(files) if files.contains(&id)))
        };
        let is_wanted = file.holders.contains(&node) || self.homes(file).contains(&node) || is_fetching();
        // Even a copy that is not on record is kept while the file is short of them.
        !is_wanted && self.has_copies(file)
    }

    /// The files that a node is on record as holding.
    pub fn files_on(&self, node: NodeId) -> impl Iterator<Item = (FileId, &File)> {
        self.files
            .recorded
            .iter()
            .filter(move |(_, file)| file.holders.contains(&node))
            .map(|(id, file)| (*id, file))
    }

    /// The size of those files.
    pub fn bytes_held_by(&self, node: NodeId) -> u64 {
        self.files.bytes_by_holder().get(&node).copied().unwrap_or(0)
    }

    /// How many files have too few copies on nodes that are up, or all in one zone. A segment that only earlier versions without a tag have,
    /// and only on nodes that are gone, does not count: it is kept in case they return, but there is nothing to repair or to wait for.
    pub fn under_replicated(&self) -> usize {
        let holdings = self.files.holdings();
        let is_short = |(content, holders): &(Content, Vec<NodeId>)| {
            !self.are_enough(&self.up_among(holders.iter().copied()), self.copies_of(*content))
        };
        let short = Vec::from_iter(holdings.iter().filter(|(key, _)| is_short(key)));
        if !short.iter().any(|((_, holders), _)| self.are_gone(holders)) {
            return short.iter().map(|(_, holding)| holding.files).sum();
        }
        let checkpoint = self.runs.main().run.as_ref().and_then(|run| run.closure.as_ref());
        let is_written_off = |id: &FileId, file: &File| {
            let Content::Segment { layout, partition } = file.content else { return false };
            let tagged = self
                .settings
                .tags()
                .values()
                .filter(|_| !file.holders.is_empty())
                .flat_map(|it| self.closures_of(*it));
            let mut wanted = self.latest_closures().chain(checkpoint).chain(tagged);
            self.is_any_lost(&[*id])
                && !wanted.any(|it| it.layout == layout && it.partitions[partition as usize].contains(id))
        };
        self.files
            .recorded
            .iter()
            .filter(|(id, file)| !self.has_copies(file) && !is_written_off(id, file))
            .count()
    }

    /// How many of the files that a node came back without are still to be copied again, there or elsewhere.
    /// One that nobody has, or only nodes that are gone, is not waited for.
    pub fn copies_awaited(&self, node: NodeId) -> usize {
        let has_source = |id: &FileId| self.holders_not_gone(*id).next().is_some();
        let own = self.files.missing_copies.iter().filter(|(_, missed_by)| *missed_by == node);
        own.filter(|(id, _)| self.is_still_missing(node, *id) && has_source(id)).count()
    }

    pub(crate) fn note_missing_copies(&mut self, node: NodeId, missing: &[FileId]) {
        let all = self.files.missing_copies.iter().copied().chain(missing.iter().map(|id| (*id, node)));
        self.files.missing_copies = all.filter(|(id, node)| self.is_still_missing(*node, *id)).collect();
    }

    fn forget_if_replaced(&mut self, id: FileId) {
        for entry in
            Vec::from_iter(self.files.missing_copies.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).copied())
        {
            if !self.is_still_missing(entry.1, id) {
                self.files.missing_copies.remove(&entry);
            }
        }
    }

    fn is_still_missing(&self, node: NodeId, id: FileId) -> bool {
        let Some(needed) = self.files.recorded.get(&id).map(|file| self.copies_needed(file)) else {
            return false;
        };
        self.members.nodes().contains_key(&node)
            && self.holders_not_gone(id).all(|holder| self.machine(holder) != self.machine(node))
            && !self.are_enough(&Vec::from_iter(self.holders_not_gone(id)), needed)
    }

    fn holders_not_gone(&self, id: FileId) -> impl Iterator<Item = NodeId> {
        let holders = self.files.recorded.get(&id).into_iter().flat_map(|file| &file.holders);
        holders.copied().filter(|holder| self.members.nodes()[holder].health != Health::Gone)
    }

    /// How many copies a file needs.
    pub fn copies_needed(&self, file: &File) -> usize {
        self.copies_of(file.content)
    }

    fn copies_of(&self, content: Content) -> usize {
        match content {
            Content::Chunk => self.settings.copies().batch,
            Content::Segment { .. } => self.settings.copies().segment,
        }
    }

    /// Where a segment belongs. A chunk belongs nowhere in particular.
    pub fn homes(&self, file: &File) -> &[NodeId] {
        match file.content {
            Content::Chunk => &[],
            Content::Segment { layout, partition } => &self.runs.layouts()[&layout].homes[partition as usize],
        }
    }

    /// Whether an open attempt has the node keep the partition of a segment.
    pub(crate) fn is_keeper(&self, file: &File, node: NodeId) -> bool {
        let Content::Segment { layout, partition } = file.content else { return false };
        let is_there = |slot: Slot| {
            let keepers = self.attempt(slot).and_then(|it| it.keepers.homes.get(partition as usize));
            keepers.is_some_and(|it| it.contains(&node)) && self.checkpointed(slot).layout == layout
        };
        Slot::ALL.into_iter().any(is_there)
    }

    /// Whether a chunk would have its copies on those of these nodes that are up.
    pub fn keeps_chunk(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        self.are_enough(&self.up_among(holders), self.settings.copies().batch)
    }

    fn keeps(&self, file: &File, holders: impl Iterator<Item = NodeId>) -> bool {
        self.are_enough(&self.up_among(holders), self.copies_needed(file))
    }

    fn up_among(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        nodes.into_iter().filter(|node| self.is_up(*node)).collect()
    }

    /// Whether `holders` are on enough machines for so many `copies`, and not all in one zone while another could take a copy.
    pub(crate) fn are_enough(&self, holders: &[NodeId], copies: usize) -> bool {
        let Some(zone) = holders.first().map(|node| self.zone(*node)) else { return false };
        let is_there = |node: &NodeId| self.zone(*node) == zone;
        let is_crowded = copies > 1
            && !zone.is_empty()
            && holders.iter().all(is_there)
            && !self.usable_nodes().iter().all(is_there);
        !is_crowded && self.machines(holders.iter().copied()) >= copies
    }

    pub(crate) fn has_copies(&self, file: &File) -> bool {
        self.keeps(file, file.holders.iter().copied())
    }

    /// Whether the file has its copies without that of `node`, for all that the catalog knows.
    pub fn can_spare(&self, file: &File, node: NodeId) -> bool {
        self.keeps(file, file.holders.iter().copied().filter(|holder| *holder != node))
    }

    /// Records a file that `job` made. The word of a holder that has restarted since counts for nothing.
    pub(crate) fn add_new_file(
        &mut self,
        job: JobId,
        new: &NewFile,
        content: Content,
    ) -> Result<(), Refusal> {
        let current = new.holders.iter().filter(|holder| self.check_current(**holder).is_ok());
        let holders = current.map(|holder| holder.node).collect();
        self.add_file(job, new.label, content, holders)
    }

    pub(crate) fn add_file(
        &mut self,
        job: JobId,
        Label { id, bytes, checksums }: Label,
        content: Content,
        holders: Vec<NodeId>,
    ) -> Result<(), Refusal> {
        let mut file = File { content, bytes, checksums, holders };
        require(id.job == job && !self.files.recorded.contains_key(&id), "a new file of this job")?;
        file.holders.sort_unstable();
        file.holders.dedup();
        let is_saved = match content {
            Content::Chunk => self.has_copies(&file),
            // A checkpoint may be in one zone, but a version may not.
            Content::Segment { .. } => {
                self.machines_up(file.holders.iter().copied()) >= self.settings.copies().segment
            }
        };
        if !is_saved {
            return Err(Refusal::ShortOfCopies(id));
        }
        self.files.recorded.insert(id, file);
        self.note_recorded(job);
        Ok(())
    }

    pub(crate) fn fetched(&mut self, job: JobId, files: &[FileId]) -> Result<(), Refusal> {
        let job = self.finish(job)?;
        let announced = |id| matches!(&job.purpose, Purpose::Fetch(planned) if planned.contains(id));
        require(files.iter().all(announced), "files that the job announced")?;
        let node = job.owner.node;
        for id in files {
            // The file may have been dropped meanwhile.
            if let Some(file) = self.files.recorded.get_mut(id)
                && !file.holders.contains(&node)
            {
                file.holders.push(node);
            }
            self.forget_if_replaced(*id);
        }
        if !self.runs.broken_versions().is_empty() {
            self.drop_versions(..0);
        }
        Ok(())
    }

    pub(crate) fn lost(&mut self, holder: Holder, files: &[FileId]) -> Result<(), Refusal> {
        self.check_current(holder)?;
        files.iter().for_each(|id| self.forget_copy(*id, holder.node));
        self.drop_old_versions();
        Ok(())
    }

    /// Those that were read may have given up their own copies since, and one that was down then may have a bad one.
    pub(crate) fn release(&mut self, node: NodeId, files: &[(FileId, Vec<NodeId>)]) {
        for (id, read) in files {
            let Some(file) = self.files.recorded.get(id) else { continue };
            let sound = file.holders.iter().copied().filter(|it| *it != node && read.contains(it));
            if self.keeps(file, sound) && !self.homes(file).contains(&node) && !self.is_keeper(file, node) {
                self.forget_copy(*id, node);
            }
        }
    }

    pub(crate) fn forget_copies_on(&mut self, node: NodeId) {
        for id in self.files_on(node).map(|(id, _)| id).collect::<Vec<_>>() {
            self.forget_copy(id, node);
        }
    }

    fn forget_copy(&mut self, id: FileId, node: NodeId) {
        if let Some(file) = self.files.recorded.get_mut(&id) {
            file.holders.retain(|holder| *holder != node);
        }
    }
}
