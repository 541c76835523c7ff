use super::*;

pub const PARTITIONS_PER_WORKER: usize = 4;
const PARTITIONS_MAX: usize = 4096;
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub address: String,
    pub machine: String,
    pub workers: u32,
    pub disk: u64,
    pub incarnation: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    Up,
    Down,
    Gone,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub profile: Profile,
    pub health: Health,
    pub draining: bool,
    pub erased: u64,
    pub speed_percent: u16,
    #[serde(skip_deserializing)]
    pub has_spared: bool,
    #[serde(skip_deserializing)]
    pub holds_up_purges: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub batch: usize,
    pub segment: usize,
}

fn hash_of(address: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(address.as_bytes())
}

impl Catalog {
    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.health == Health::Up)
    }

    pub fn usable_nodes(&self) -> BTreeSet<NodeId> {
        let usable = self.nodes.iter().filter(|(_, node)| node.health == Health::Up && !node.draining);
        usable.map(|(id, _)| *id).collect()
    }

    pub fn partition_count(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let workers: usize = nodes.iter().map(|node| self.nodes[node].profile.workers as usize).sum();
        (workers * PARTITIONS_PER_WORKER).min(PARTITIONS_MAX)
    }

    pub fn holder(&self, node: NodeId) -> Option<Holder> {
        Some(Holder { node, incarnation: self.nodes.get(&node)?.profile.incarnation })
    }

    pub fn machine(&self, node: NodeId) -> &str {
        &self.nodes[&node].profile.machine
    }

    pub fn machines(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        nodes.into_iter().map(|node| self.machine(node)).collect::<BTreeSet<_>>().len()
    }

    pub fn machines_up(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        self.machines(nodes.into_iter().filter(|node| self.is_up(*node)))
    }

    pub fn name(&self, id: NodeId) -> String {
        let address = self.nodes.get(&id).map_or("removed", |node| &node.profile.address);
        format!("node {} ({address})", id.0)
    }

    pub fn create(&mut self, nodes: &[Profile], rules: &Rules) -> Result<(), Refused> {
        if self.is_created() {
            return Err(Refused);
        }
        require(!nodes.is_empty())?;
        self.cluster = nodes[0].incarnation as u32;
        self.copies_wanted = Copies { batch: 3, segment: 2 };
        self.versions_kept = VERSIONS_KEPT;
        self.changes_kept_ms = CHANGES_KEPT_MS;
        self.rules = rules.clone();
        let rules = self.add_rule_set(rules.clone());
        self.versions.insert(0, Arc::new(Version { rules, ..Version::default() }));
        for profile in nodes {
            let node = self.join(profile)?;
            self.node_mut(node)?.health = Health::Up;
        }
        require(self.nodes.len() == nodes.len())
    }

    pub fn join(&mut self, profile: &Profile) -> Result<NodeId, Refused> {
        require(profile.workers > 0)?;
        if self.removed_disks.contains(&profile.disk) {
            return Err(Refused);
        }
        let known = (self.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk))
            .or_else(|| self.nodes.iter().find(|(_, node)| node.profile.address == profile.address))
            .map(|(id, node)| (*id, node.clone()));
        let Some((id, before)) = known else { return Ok(self.admit(profile)) };
        if before.health == Health::Up && before.profile.address != profile.address {
            return Err(Refused);
        }
        if before.profile.address != profile.address {
            self.removed_disks.insert(hash_of(&before.profile.address));
        }
        if before.profile != *profile {
            self.abandon_work_of(id, "restarted");
            let node = self.node_mut(id)?;
            node.profile = profile.clone();
            (node.health, node.erased) = (Health::Down, 0);
        }
        Ok(id)
    }

    pub fn copy_in_place_of(&self, profile: &Profile) -> Option<NodeId> {
        let all = || self.nodes.values().map(|node| &node.profile);
        let is_copy = |it: &Profile| {
            it.address != profile.address
                && all().any(|other| other.address == it.address && other.disk != it.disk)
        };
        let is_left = self.removed_disks.contains(&hash_of(&profile.address))
            && all().all(|it| it.address != profile.address);
        let (id, node) = self.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk)?;
        (is_left && is_copy(&node.profile)).then_some(*id)
    }

    pub fn reclaim(&mut self, profile: &Profile) -> Result<NodeId, Refused> {
        match self.join(profile) {
            Err(Refused)
                if let Some(id) = self.copy_in_place_of(profile)
                    && profile.workers > 0
                    && !self.removed_disks.contains(&profile.disk) =>
            {
                self.node_mut(id)?.health = Health::Down;
                self.join(profile)
            }
            joined => joined,
        }
    }

    pub fn note_speeds(&mut self, percent: &[(NodeId, u16)]) -> Result<(), Refused> {
        percent
            .iter()
            .try_for_each(|&(node, percent)| self.node_mut(node).map(|node| node.speed_percent = percent))
    }

    fn admit(&mut self, profile: &Profile) -> NodeId {
        let id = NodeId(self.next_node);
        self.next_node += 1;
        let node = Node {
            profile: profile.clone(),
            health: Health::Down,
            draining: false,
            erased: 0,
            speed_percent: 100,
            has_spared: false,
            holds_up_purges: false,
        };
        self.nodes.insert(id, Arc::new(node));
        self.copies = self.copies_on(self.machines_staying());
        id
    }

    pub fn copies_with(&self, running: &[Holder]) -> Copies {
        let current = running.iter().filter(|it| self.holder(it.node) == Some(**it)).map(|it| it.node);
        self.copies_on(self.machines(current.filter(|node| !self.nodes[node].draining)))
    }

    fn copies_on(&self, machines: usize) -> Copies {
        Copies {
            batch: self.copies.batch.max(self.copies_wanted.batch.min(machines)),
            segment: self.copies.segment.max(self.copies_wanted.segment.min(machines)),
        }
    }

    pub fn ready(&mut self, holder: Holder, missing: &[FileId]) -> Result<(), Refused> {
        self.lost(holder, missing)?;
        if !self.may_be_up(holder.node) {
            return Err(Refused);
        }
        self.note_missing_chunks(holder.node, missing);
        self.node_mut(holder.node)?.health = Health::Up;
        Ok(())
    }

    pub fn overridden(&mut self) -> Result<(), Refused> {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.abandon_work_of(node, "was overridden");
            self.node_mut(node)?.health = Health::Down;
        }
        Ok(())
    }

    pub fn silent(&mut self, holder: Holder, health: Health) -> Result<(), Refused> {
        require(health != Health::Up)?;
        self.check_current(holder)?;
        self.node_mut(holder.node)?.health = health;
        self.end_attempt_with(holder.node, "fell silent");
        if health == Health::Gone {
            self.abandon_work_of(holder.node, "is gone");
            self.drop_old_versions();
        }
        Ok(())
    }

    pub fn drain(&mut self, node: NodeId, draining: bool) -> Result<(), Refused> {
        self.node_mut(node)?.draining = draining;
        self.drop_old_versions();
        if draining { self.check_enough_machines() } else { Ok(()) }
    }

    pub fn remove(&mut self, id: NodeId) -> Result<(), Refused> {
        let node = self.node_mut(id)?.clone();
        self.drain(id, true)?;
        let is_home = self.layouts.values().any(|placement| placement.nodes().contains(&id));
        let is_needed = self.files.values().any(|file| {
            let replaceable = node.health == Health::Gone && file.content != Content::Chunk;
            file.holders.contains(&id) && !replaceable && !self.can_spare(file, id)
        });
        if is_home || is_needed {
            return Err(Refused);
        }
        self.abandon_work_of(id, "was removed");
        self.forget_copies_on(id);
        self.nodes.remove(&id);
        self.note_removal(id, &node);
        self.drop_old_versions();
        self.removed_disks.extend([node.profile.disk, hash_of(&node.profile.address)]);
        Ok(())
    }

    pub fn name_copies(&mut self, batch: Option<usize>, segment: Option<usize>) -> Result<(), Refused> {
        require(batch != Some(0) && segment != Some(0))?;
        for copies in [&mut self.copies, &mut self.copies_wanted] {
            *copies =
                Copies { batch: batch.unwrap_or(copies.batch), segment: segment.unwrap_or(copies.segment) };
        }
        self.check_enough_machines()
    }

    pub fn check_current(&self, holder: Holder) -> Result<(), Refused> {
        if self.holder(holder.node) == Some(holder) { Ok(()) } else { Err(Refused) }
    }

    fn machines_staying(&self) -> usize {
        self.machines(self.nodes.iter().filter(|(_, node)| !node.draining).map(|(id, _)| *id))
    }

    fn check_enough_machines(&self) -> Result<(), Refused> {
        let (machines, copies) = (self.machines_staying(), self.copies.batch.max(self.copies.segment));
        if machines < copies { Err(Refused) } else { Ok(()) }
    }

    fn abandon_work_of(&mut self, node: NodeId, because_it: &str) {
        self.end_attempt_with(node, because_it);
        let owned = self.jobs.iter().filter(|(_, job)| job.owner.node == node);
        for job in owned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(job);
        }
    }

    pub fn node_mut(&mut self, node: NodeId) -> Result<&mut Node, Refused> {
        self.nodes.get_mut(&node).map(Arc::make_mut).ok_or(Refused)
    }
}
