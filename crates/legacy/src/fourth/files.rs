use serde::{Deserialize, Serialize};

use crate::fourth::refusal::require;
use crate::fourth::{Catalog, FileId, Health, Holder, JobId, LayoutId, NodeId, Purpose, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub content: Content,
    pub bytes: u64,
    pub checksums: Checksums,
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: FileId,
    pub bytes: u64,
    pub checksums: Checksums,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksums {
    pub whole: u64,
    pub tail: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Content {
    Chunk,
    Segment { layout: LayoutId, partition: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    pub label: Label,
    pub holders: Vec<Holder>,
}

impl Catalog {
    pub fn files_on(&self, node: NodeId) -> impl Iterator<Item = (FileId, &File)> {
        self.files.iter().filter(move |(_, file)| file.holders.contains(&node)).map(|(id, file)| (*id, file))
    }

    pub fn note_missing_chunks(&mut self, node: NodeId, missing: &[FileId]) {
        let is_chunk = |id: &&FileId| self.files.get(*id).is_some_and(|file| file.content == Content::Chunk);
        let chunks = Vec::from_iter(missing.iter().filter(is_chunk).map(|id| (*id, node)));
        self.missing_chunks.extend(chunks);
        missing.iter().for_each(|id| self.forget_if_replaced(*id));
    }

    fn forget_if_replaced(&mut self, id: FileId) {
        for entry in
            Vec::from_iter(self.missing_chunks.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).copied())
        {
            if !self.is_still_missing(entry.1, id) {
                self.missing_chunks.remove(&entry);
            }
        }
    }

    fn is_still_missing(&self, node: NodeId, id: FileId) -> bool {
        self.nodes.contains_key(&node)
            && self.files.contains_key(&id)
            && self.holders_not_gone(id).all(|holder| self.machine(holder) != self.machine(node))
            && self.machines(self.holders_not_gone(id)) < self.copies.batch
    }

    fn holders_not_gone(&self, id: FileId) -> impl Iterator<Item = NodeId> {
        let holders = self.files.get(&id).into_iter().flat_map(|file| &file.holders);
        holders.copied().filter(|holder| self.nodes[holder].health != Health::Gone)
    }

    pub fn homes(&self, file: &File) -> &[NodeId] {
        match file.content {
            Content::Chunk => &[],
            Content::Segment { layout, partition } => &self.layouts[&layout].homes[partition as usize],
        }
    }

    pub fn keeps_chunk(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        let up = Vec::from_iter(holders.into_iter().filter(|node| self.is_up(*node)));
        let Some(zone) = up.first().map(|node| self.zone(*node)) else { return false };
        let is_there = |node: &NodeId| self.zone(*node) == zone;
        let is_crowded = self.copies.batch > 1
            && !zone.is_empty()
            && up.iter().all(is_there)
            && !self.usable_nodes().iter().all(is_there);
        !is_crowded && self.machines(up) >= self.copies.batch
    }

    fn keeps(&self, file: &File, holders: impl Iterator<Item = NodeId>) -> bool {
        match file.content {
            Content::Chunk => self.keeps_chunk(holders),
            Content::Segment { .. } => self.machines_up(holders) >= self.copies.segment,
        }
    }

    pub fn has_copies(&self, file: &File) -> bool {
        self.keeps(file, file.holders.iter().copied())
    }

    pub fn can_spare(&self, file: &File, node: NodeId) -> bool {
        self.keeps(file, file.holders.iter().copied().filter(|holder| *holder != node))
    }

    pub fn add_new_file(&mut self, job: JobId, new: &NewFile, content: Content) -> Result<(), Refusal> {
        let current = new.holders.iter().filter(|holder| self.check_current(**holder).is_ok());
        let holders = current.map(|holder| holder.node).collect();
        self.add_file(job, new.label, content, holders)
    }

    pub fn add_file(
        &mut self,
        job: JobId,
        Label { id, bytes, checksums }: Label,
        content: Content,
        holders: Vec<NodeId>,
    ) -> Result<(), Refusal> {
        let mut file = File { content, bytes, checksums, holders };
        require(id.job == job && !self.files.contains_key(&id), "a new file of this job")?;
        file.holders.sort_unstable();
        file.holders.dedup();
        if !self.has_copies(&file) {
            return Err(Refusal::ShortOfCopies(id));
        }
        self.files.insert(id, file);
        Ok(())
    }

    pub fn fetched(&mut self, job: JobId, files: &[FileId]) -> Result<(), Refusal> {
        let job = self.finish(job)?;
        let announced = |id| matches!(&job.purpose, Purpose::Fetch(planned) if planned.contains(id));
        require(files.iter().all(announced), "files that the job announced")?;
        let node = job.owner.node;
        for id in files {
            if let Some(file) = self.files.get_mut(id)
                && !file.holders.contains(&node)
            {
                file.holders.push(node);
            }
            self.forget_if_replaced(*id);
        }
        Ok(())
    }

    pub fn lost(&mut self, holder: Holder, files: &[FileId]) -> Result<(), Refusal> {
        self.check_current(holder)?;
        files.iter().for_each(|id| self.forget_copy(*id, holder.node));
        self.drop_old_versions();
        Ok(())
    }

    pub fn release(&mut self, node: NodeId, files: &[(FileId, Vec<NodeId>)]) {
        for (id, read) in files {
            let Some(file) = self.files.get(id) else { continue };
            let sound = file.holders.iter().copied().filter(|it| *it != node && read.contains(it));
            if self.keeps(file, sound) && !self.homes(file).contains(&node) {
                self.forget_copy(*id, node);
            }
        }
    }

    pub fn forget_copies_on(&mut self, node: NodeId) {
        for id in self.files_on(node).map(|(id, _)| id).collect::<Vec<_>>() {
            self.forget_copy(id, node);
        }
    }

    fn forget_copy(&mut self, id: FileId, node: NodeId) {
        if let Some(file) = self.files.get_mut(&id) {
            file.holders.retain(|holder| *holder != node);
        }
    }
}
