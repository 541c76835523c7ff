use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::refusal::require;
use crate::fourth::versions::VERSIONS_KEPT;
use crate::fourth::{Catalog, Content, FileId, Holder, NodeId, Refusal, Rules, Version};

pub const PARTITIONS_PER_WORKER: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub address: String,
    pub machine: String,
    #[serde(default)]
    pub zone: String,
    pub workers: u32,
    pub room_bytes: Option<u64>,
    pub disk: u64,
    pub incarnation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Health {
    Up,
    Down,
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub profile: Profile,
    pub health: Health,
    pub draining: bool,
    pub erased: u64,
    pub has_spared: bool,
    pub holds_up_purges: bool,
    pub speed_percent: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    pub fn holder(&self, node: NodeId) -> Option<Holder> {
        Some(Holder { node, incarnation: self.nodes.get(&node)?.profile.incarnation })
    }

    pub fn machine(&self, node: NodeId) -> &str {
        &self.nodes[&node].profile.machine
    }

    pub fn zone(&self, node: NodeId) -> &str {
        &self.nodes[&node].profile.zone
    }

    pub fn machines(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        nodes.into_iter().map(|node| self.machine(node)).collect::<BTreeSet<_>>().len()
    }

    pub fn machines_up(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        self.machines(nodes.into_iter().filter(|node| self.is_up(*node)))
    }

    pub fn name(&self, id: NodeId) -> String {
        let address = self.nodes.get(&id).map_or("removed", |node| &node.profile.address);
        format!("node {id} ({address})")
    }

    pub fn create(&mut self, nodes: &[Profile], rules: &Rules) -> Result<(), Refusal> {
        if self.is_created() {
            return Err(Refusal::AlreadyCreated);
        }
        require(!nodes.is_empty(), "a node")?;
        self.cluster = nodes[0].incarnation as u32;
        self.copies_wanted = Copies { batch: 3, segment: 2 };
        self.versions_kept = VERSIONS_KEPT;
        self.changes_kept_ms = crate::fourth::change_log::CHANGES_KEPT_MS;
        self.main.rules = rules.clone();
        let rules = self.add_rule_set(rules.clone());
        self.main.versions.insert(0, Arc::new(Version { rules, ..Version::default() }));
        for profile in nodes {
            let node = self.join(profile)?;
            self.node_mut(node)?.health = Health::Up;
        }
        require(self.nodes.len() == nodes.len(), "different disks and addresses")
    }

    pub fn join(&mut self, profile: &Profile) -> Result<NodeId, Refusal> {
        require(profile.workers > 0, "a worker")?;
        if self.removed_disks.contains(&profile.disk) {
            return Err(Refusal::Removed);
        }
        let known = (self.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk))
            .or_else(|| self.nodes.iter().find(|(_, node)| node.profile.address == profile.address))
            .map(|(id, node)| (*id, node.clone()));
        let Some((id, before)) = known else { return Ok(self.admit(profile)) };
        if before.health == Health::Up && before.profile.address != profile.address {
            return Err(Refusal::DiskInUse(id));
        }
        if before.profile.address != profile.address {
            self.left_addresses.insert(hash_of(&before.profile.address));
        }
        if before.profile != *profile {
            self.abandon_work_of(id, "restarted");
            let node = self.node_mut(id)?;
            node.profile = profile.clone();
            (node.health, node.erased, node.has_spared) = (Health::Down, 0, false);
        }
        Ok(id)
    }

    pub fn copy_in_place_of(&self, profile: &Profile) -> Option<NodeId> {
        let all = || self.nodes.values().map(|node| &node.profile);
        let is_copy = |it: &Profile| {
            it.address != profile.address
                && all().any(|other| other.address == it.address && other.disk != it.disk)
        };
        let is_left = self.left_addresses.contains(&hash_of(&profile.address))
            && all().all(|it| it.address != profile.address);
        let (id, node) = self.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk)?;
        (is_left && is_copy(&node.profile)).then_some(*id)
    }

    pub fn reclaim(&mut self, profile: &Profile) -> Result<NodeId, Refusal> {
        match self.join(profile) {
            Err(Refusal::DiskInUse(id)) if self.copy_in_place_of(profile).is_some() => {
                self.node_mut(id)?.health = Health::Down;
                self.join(profile)
            }
            joined => joined,
        }
    }

    pub fn note_speeds(&mut self, percent: &[(NodeId, u16)]) -> Result<(), Refusal> {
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
            has_spared: false,
            holds_up_purges: false,
            speed_percent: 100,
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

    pub fn ready(&mut self, holder: Holder, missing: &[FileId]) -> Result<(), Refusal> {
        self.lost(holder, missing)?;
        if !self.may_be_up(holder.node) {
            return Err(Refusal::NotErased(holder.node));
        }
        self.note_missing_chunks(holder.node, missing);
        self.node_mut(holder.node)?.health = Health::Up;
        Ok(())
    }

    pub fn overridden(&mut self) -> Result<(), Refusal> {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.abandon_work_of(node, "was overridden");
            self.node_mut(node)?.health = Health::Down;
        }
        Ok(())
    }

    pub fn silent(&mut self, holder: Holder, health: Health) -> Result<(), Refusal> {
        require(health != Health::Up, "the node itself to say that it is up")?;
        self.check_current(holder)?;
        self.node_mut(holder.node)?.health = health;
        self.end_attempt_with(holder.node, "fell silent");
        if health == Health::Gone {
            self.abandon_work_of(holder.node, "is gone");
            self.drop_old_versions();
        }
        Ok(())
    }

    pub fn drain(&mut self, node: NodeId, draining: bool) -> Result<(), Refusal> {
        self.node_mut(node)?.draining = draining;
        self.drop_old_versions();
        if draining { self.check_enough_machines() } else { Ok(()) }
    }

    pub fn remove(&mut self, id: NodeId) -> Result<(), Refusal> {
        let node = self.node_mut(id)?.clone();
        self.drain(id, true)?;
        let is_home = self.layouts.values().any(|placement| placement.nodes().contains(&id));
        let is_needed = self.files.values().any(|file| {
            let replaceable = node.health == Health::Gone && file.content != Content::Chunk;
            file.holders.contains(&id) && !replaceable && !self.can_spare(file, id)
        });
        if is_home || is_needed {
            return Err(Refusal::NotDrained(id));
        }
        self.abandon_work_of(id, "was removed");
        self.forget_copies_on(id);
        self.nodes.remove(&id);
        self.note_removal(&node);
        self.drop_old_versions();
        self.removed_disks.insert(node.profile.disk);
        self.left_addresses.insert(hash_of(&node.profile.address));
        Ok(())
    }

    pub fn set_copies(&mut self, batch: Option<usize>, segment: Option<usize>) -> Result<(), Refusal> {
        require(batch != Some(0) && segment != Some(0), "at least one copy")?;
        for copies in [&mut self.copies, &mut self.copies_wanted] {
            *copies =
                Copies { batch: batch.unwrap_or(copies.batch), segment: segment.unwrap_or(copies.segment) };
        }
        self.check_enough_machines()
    }

    pub fn check_current(&self, holder: Holder) -> Result<(), Refusal> {
        if self.holder(holder.node) == Some(holder) { Ok(()) } else { Err(Refusal::NodeLost(holder.node)) }
    }

    fn machines_staying(&self) -> usize {
        self.machines(self.nodes.iter().filter(|(_, node)| !node.draining).map(|(id, _)| *id))
    }

    fn check_enough_machines(&self) -> Result<(), Refusal> {
        let (machines, copies) = (self.machines_staying(), self.copies.batch.max(self.copies.segment));
        if machines < copies { Err(Refusal::TooFewMachines { machines, copies }) } else { Ok(()) }
    }

    fn abandon_work_of(&mut self, node: NodeId, because_it: &str) {
        self.end_attempt_with(node, because_it);
        let owned = self.jobs.iter().filter(|(_, job)| job.owner.node == node);
        for job in owned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(job);
        }
    }

    pub fn node_mut(&mut self, node: NodeId) -> Result<&mut Node, Refusal> {
        self.nodes.get_mut(&node).map(Arc::make_mut).ok_or(Refusal::UnknownNode(node))
    }
}
