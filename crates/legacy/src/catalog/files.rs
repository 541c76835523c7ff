use super::*;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub content: Content,
    pub bytes: u64,
    pub checksums: Checksums,
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: FileId,
    pub bytes: u64,
    pub checksums: Checksums,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksums {
    pub whole: u64,
    pub tail: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Content {
    Chunk,
    Segment { layout: LayoutId, partition: u32 },
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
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

    pub fn copies_needed(&self, file: &File) -> usize {
        match file.content {
            Content::Chunk => self.copies.batch,
            Content::Segment { .. } => self.copies.segment,
        }
    }

    pub fn homes(&self, file: &File) -> &[NodeId] {
        match file.content {
            Content::Chunk => &[],
            Content::Segment { layout, partition } => &self.layouts[&layout].homes[partition as usize],
        }
    }

    pub fn has_copies(&self, file: &File) -> bool {
        self.machines_up(file.holders.iter().copied()) >= self.copies_needed(file)
    }

    pub fn can_spare(&self, file: &File, node: NodeId) -> bool {
        let others = file.holders.iter().copied().filter(|holder| *holder != node);
        self.machines_up(others) >= self.copies_needed(file)
    }

    pub fn add_new_file(&mut self, job: JobId, new: &NewFile, content: Content) -> Result<(), Refused> {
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
    ) -> Result<(), Refused> {
        let mut file = File { content, bytes, checksums, holders };
        require(id.job == job && !self.files.contains_key(&id))?;
        file.holders.sort_unstable();
        file.holders.dedup();
        if !self.has_copies(&file) {
            return Err(Refused);
        }
        self.files.insert(id, file);
        Ok(())
    }

    pub fn fetched(&mut self, job: JobId, files: &[FileId]) -> Result<(), Refused> {
        let job = self.finish(job)?;
        let announced = |id| matches!(&job.purpose, Purpose::Fetch(planned) if planned.contains(id));
        require(files.iter().all(announced))?;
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

    pub fn lost(&mut self, holder: Holder, files: &[FileId]) -> Result<(), Refused> {
        self.check_current(holder)?;
        files.iter().for_each(|id| self.forget_copy(*id, holder.node));
        self.drop_old_versions();
        Ok(())
    }

    pub fn release(&mut self, node: NodeId, files: &[FileId]) {
        for id in files {
            let spare = |file| self.can_spare(file, node) && !self.homes(file).contains(&node);
            if self.files.get(id).is_some_and(spare) {
                self.forget_copy(*id, node);
            }
        }
    }

    pub fn release_checked(&mut self, node: NodeId, files: &[(FileId, Vec<NodeId>)]) {
        for (id, read) in files {
            let Some(file) = self.files.get(id) else { continue };
            let sound = file.holders.iter().copied().filter(|it| *it != node && read.contains(it));
            if self.machines_up(sound) >= self.copies_needed(file) {
                self.release(node, &[*id]);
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
