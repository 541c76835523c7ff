//! The members of the cluster.
//!
//! Invariant: a node is up only if its current process has compared its disk with the catalog. Only
//! copies on nodes that are up count towards a promise; the others are remembered, since they may return.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{Catalog, Content, FileId, Holder, NodeId, Refusal, planted};

/// For a node of typical speed.
pub(crate) const PARTITIONS_PER_WORKER: usize = 4;

/// What a process says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    /// The advertised `HOST:PORT` for clients. The node's other ports follow it.
    pub address: String,
    /// Nodes of one machine fail together.
    pub machine: String,
    /// The machines of one zone may fail together. Empty if the operator has named none.
    #[serde(default)]
    pub zone: String,
    /// How many reasoning threads it has.
    pub workers: u32,
    /// How much memory it has for the open records of batches. Release 0.3 did not say.
    pub room_bytes: Option<u64>,
    /// Drawn at random when the data directory was made.
    pub disk: u64,
    /// Drawn at random when the process started.
    pub incarnation: u64,
}

/// Whether a node can be relied on. Never more than a hint about the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Health {
    /// Caught up, its files checked, and heard from lately.
    Up,
    /// Starting or silent. Work goes on without it.
    Down,
    /// Silent for so long that its copies are being restored elsewhere. It may still return.
    Gone,
}

/// A member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What its latest process said.
    pub profile: Profile,
    /// Whether it can be relied on.
    pub health: Health,
    /// Whether its data is being moved away, and it is given no more.
    pub draining: bool,
    /// The version of the last purge after which its latest process has erased.
    pub erased: u64,
    /// Whether its latest process has erased after the last purge all but the chunks that may be the last of a lost batch.
    pub(crate) has_spared: bool,
    /// Whether it was up when it spared chunks, so that no purge is done until it has erased those too.
    pub(crate) holds_up_purges: bool,
    /// Why its latest process has yet to erase, if it has tried.
    #[serde(default)]
    pub(crate) erasing_error: Option<String>,
    /// How quickly its workers have reasoned lately. The typical node has 100.
    pub speed_percent: u16,
    /// If it has said that its disk may soon have no room for a night.
    #[serde(default)]
    pub short_of_room: Option<tessera_api::ShortOfRoom>,
}

/// How a node is short of CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// Of a core, for each of its workers.
    pub percent: u8,
    /// Whether a quota or its affinity allows no more. Otherwise other programs take the rest, and may be gone in a moment.
    pub is_limit: bool,
}

/// How many copies, each on a different machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    /// Of a batch's chunks, which cannot be recomputed.
    pub batch: usize,
    /// Of a segment.
    pub segment: usize,
}

/// As much of a catalog as says who belongs to its cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// The disk at each member's address.
    pub disks: BTreeMap<String, u64>,
    removed_disks: BTreeSet<u64>,
    left_addresses: BTreeSet<u64>,
}

impl Roster {
    /// Whether a member is at this address, or was until it moved or was removed.
    pub fn lists(&self, address: &str) -> bool {
        self.disks.contains_key(address) || self.left_addresses.contains(&hash_of(address))
    }

    /// Whether the node is a member or was one, by its address or by its disk.
    pub fn knows(&self, node: &Profile) -> bool {
        self.lists(&node.address)
            || self.has_removed(node.disk)
            || self.disks.values().any(|it| *it == node.disk)
    }

    /// Whether the node with this disk was removed.
    pub fn has_removed(&self, disk: u64) -> bool {
        self.removed_disks.contains(&disk)
    }
}

fn hash_of(address: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(address.as_bytes())
}

impl Catalog {
    /// This catalog as it would be without a member, for deciding who would vote then.
    pub(crate) fn without_member(&self, node: NodeId) -> Self {
        let mut after = self.clone();
        after.members.nodes.remove(&node);
        after
    }

    /// Who the members are, and were.
    pub fn roster(&self) -> Roster {
        let disks = self.members.nodes.values().map(|node| (node.profile.address.clone(), node.profile.disk));
        Roster {
            disks: disks.collect(),
            removed_disks: self.members.removed_disks.iter().copied().collect(),
            left_addresses: self.members.left_addresses.iter().copied().collect(),
        }
    }

    /// Whether the node is a member and up.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.members.nodes.get(&node).is_some_and(|node| node.health == Health::Up)
    }

    /// The nodes that may be given work and data: up and not draining.
    pub fn usable_nodes(&self) -> BTreeSet<NodeId> {
        let usable =
            self.members.nodes.iter().filter(|(_, node)| node.health == Health::Up && !node.draining);
        usable.map(|(id, _)| *id).collect()
    }

    /// The current life of a node.
    pub fn holder(&self, node: NodeId) -> Option<Holder> {
        Some(Holder { node, incarnation: self.members.nodes.get(&node)?.profile.incarnation })
    }

    /// The machine of a member.
    pub fn machine(&self, node: NodeId) -> &str {
        &self.members.nodes[&node].profile.machine
    }

    /// The zone of a member.
    pub fn zone(&self, node: NodeId) -> &str {
        &self.members.nodes[&node].profile.zone
    }

    /// On how many different machines these members are.
    pub fn machines(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        nodes.into_iter().map(|node| self.machine(node)).collect::<BTreeSet<_>>().len()
    }

    /// On how many different machines those of these nodes are that are up.
    pub fn machines_up(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        self.machines(nodes.into_iter().filter(|node| self.is_up(*node)))
    }

    /// What to call a node in a message. Operators know it by its address.
    pub fn name(&self, id: NodeId) -> String {
        let address = self.members.nodes.get(&id).map_or("removed", |node| &node.profile.address);
        format!("node {id} ({address})")
    }

    pub(crate) fn create_members(&mut self, nodes: &[Profile]) -> Result<(), Refusal> {
        require(!nodes.is_empty(), "a node")?;
        for profile in nodes {
            let node = self.join(profile)?;
            // No file exists yet, so there is nothing for the node to check.
            self.node_mut(node)?.health = Health::Up;
        }
        require(self.members.nodes.len() == nodes.len(), "different disks and addresses")
    }

    /// A node is known by its disk, or failing that by its address: then its disk has been replaced.
    pub(crate) fn join(&mut self, profile: &Profile) -> Result<NodeId, Refusal> {
        require(profile.workers > 0, "a worker")?;
        if self.members.removed_disks.contains(&profile.disk) {
            return Err(Refusal::Removed);
        }
        profile.room_bytes.map_or(Ok(()), |room| self.weight().check_room(room))?;
        let known = (self.members.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk))
            .or_else(|| self.members.nodes.iter().find(|(_, node)| node.profile.address == profile.address))
            .map(|(id, node)| (*id, node.clone()));
        let Some((id, before)) = known else { return Ok(self.admit(profile)) };
        if before.health == Health::Up && before.profile.address != profile.address {
            return Err(Refusal::DiskInUse(id));
        }
        if before.profile.address != profile.address {
            self.members.left_addresses.insert(hash_of(&before.profile.address));
        }
        if before.profile != *profile {
            self.abandon_work_of(id, "restarted");
            let node = self.node_mut(id)?;
            node.profile = profile.clone();
            (node.health, node.erased, node.has_spared) = (Health::Down, 0, false);
            node.erasing_error = None;
        }
        Ok(id)
    }

    /// The member with this disk, if it is on record at the address of another, and that of `profile` is one that a member has left.
    /// It looked like a move, as long as nobody came back there.
    pub fn copy_in_place_of(&self, profile: &Profile) -> Option<NodeId> {
        let all = || self.members.nodes.values().map(|node| &node.profile);
        let is_copy = |it: &Profile| {
            it.address != profile.address
                && all().any(|other| other.address == it.address && other.disk != it.disk)
        };
        let is_left = self.members.left_addresses.contains(&hash_of(&profile.address))
            && all().all(|it| it.address != profile.address);
        let (id, node) = self.members.nodes.iter().find(|(_, node)| node.profile.disk == profile.disk)?;
        (is_left && is_copy(&node.profile)).then_some(*id)
    }

    /// The same as if the copy had fallen silent first. It then finds the original running, and takes its own place.
    pub(crate) fn reclaim(&mut self, profile: &Profile) -> Result<NodeId, Refusal> {
        match self.join(profile) {
            Err(Refusal::DiskInUse(id)) if self.copy_in_place_of(profile).is_some() => {
                self.node_mut(id)?.health = Health::Down;
                self.join(profile)
            }
            joined => joined,
        }
    }

    pub(crate) fn note_speeds(&mut self, percent: &[(NodeId, u16)]) -> Result<(), Refusal> {
        percent
            .iter()
            .try_for_each(|&(node, percent)| self.node_mut(node).map(|node| node.speed_percent = percent))
    }

    /// The speed of a member, with the CPU that it has now.
    pub fn present_speed_percent(&self, node: NodeId) -> u16 {
        let share = self.members.relieved.get(&node).map_or(100, |it| u32::from(it.percent));
        (u32::from(self.members.nodes[&node].speed_percent) * share / 100) as u16
    }

    fn admit(&mut self, profile: &Profile) -> NodeId {
        let id = NodeId(self.members.next_node);
        self.members.next_node += 1;
        let node = Node {
            profile: profile.clone(),
            health: Health::Down,
            draining: false,
            erased: 0,
            has_spared: false,
            holds_up_purges: false,
            erasing_error: None,
            speed_percent: 100,
            short_of_room: None,
        };
        self.members.nodes.insert(id, Arc::new(node));
        self.settings.set_copies_now(self.copies_on(self.machines_staying()));
        id
    }

    /// What the numbers of copies should be, now that these processes are running.
    ///
    /// The record alone would mislead. While the nodes of one host come back under a new host name, it shows two machines.
    pub fn copies_with(&self, running: &[Holder]) -> Copies {
        let current = running.iter().filter(|it| self.holder(it.node) == Some(**it)).map(|it| it.node);
        self.copies_on(self.machines(current.filter(|node| !self.members.nodes[node].draining)))
    }

    /// Only an operator lowers them.
    fn copies_on(&self, machines: usize) -> Copies {
        Copies {
            batch: self.settings.copies().batch.max(self.settings.copies_wanted().batch.min(machines)),
            segment: self.settings.copies().segment.max(self.settings.copies_wanted().segment.min(machines)),
        }
    }

    pub(crate) fn ready(&mut self, holder: Holder, missing: &[FileId]) -> Result<(), Refusal> {
        self.lost(holder, missing)?;
        if !self.may_be_up(holder.node) && !planted("ready-before-erasing") {
            return Err(Refusal::NotErased(holder.node));
        }
        self.note_missing_copies(holder.node, missing);
        self.node_mut(holder.node)?.health = Health::Up;
        Ok(())
    }

    /// Files may have been made and deleted in the history that was lost, so every node checks its own again.
    pub(crate) fn overridden(&mut self) -> Result<(), Refusal> {
        for node in Vec::from_iter(self.members.nodes.keys().copied()) {
            self.abandon_work_of(node, "was overridden");
            self.node_mut(node)?.health = Health::Down;
        }
        Ok(())
    }

    pub(crate) fn silent(&mut self, holder: Holder, health: Health) -> Result<(), Refusal> {
        require(health != Health::Up, "the node itself to say that it is up")?;
        self.check_current(holder)?;
        self.node_mut(holder.node)?.health = health;
        self.end_attempt_with(holder.node, "fell silent");
        // A long upload should outlive a short silence.
        if health == Health::Gone {
            self.abandon_work_of(holder.node, "is gone");
            self.drop_old_versions();
        }
        Ok(())
    }

    pub(crate) fn drain(&mut self, node: NodeId, draining: bool) -> Result<(), Refusal> {
        self.node_mut(node)?.draining = draining;
        self.drop_old_versions();
        if draining { self.check_enough_machines() } else { Ok(()) }
    }

    pub(crate) fn remove(&mut self, id: NodeId) -> Result<(), Refusal> {
        let node = self.node_mut(id)?.clone();
        self.drain(id, true)?;
        let is_home = self.runs.layouts().values().any(|placement| placement.nodes().contains(&id));
        let is_needed = self.files.recorded().values().any(|file| {
            // A segment is given up only if nobody can supply it, since an earlier version is never computed again. A chunk never is.
            let is_given_up = node.health == Health::Gone
                && file.content != Content::Chunk
                && !file.holders.iter().any(|holder| self.is_up(*holder));
            file.holders.contains(&id) && !is_given_up && !self.can_spare(file, id)
        });
        if is_home || is_needed {
            return Err(Refusal::NotDrained(id));
        }
        self.abandon_work_of(id, "was removed");
        self.forget_copies_on(id);
        self.members.nodes.remove(&id);
        self.note_removal(&node);
        self.drop_old_versions();
        self.members.removed_disks.insert(node.profile.disk);
        self.members.left_addresses.insert(hash_of(&node.profile.address));
        Ok(())
    }

    /// Refuses the word of a process that has been replaced since.
    pub(crate) fn check_current(&self, holder: Holder) -> Result<(), Refusal> {
        if self.holder(holder.node) == Some(holder) { Ok(()) } else { Err(Refusal::NodeLost(holder.node)) }
    }

    pub(crate) fn machines_staying(&self) -> usize {
        self.machines(self.members.nodes.iter().filter(|(_, node)| !node.draining).map(|(id, _)| *id))
    }

    pub(crate) fn check_enough_machines(&self) -> Result<(), Refusal> {
        let (machines, copies) =
            (self.machines_staying(), self.settings.copies().batch.max(self.settings.copies().segment));
        if machines < copies { Err(Refusal::TooFewMachines { machines, copies }) } else { Ok(()) }
    }

    fn abandon_work_of(&mut self, node: NodeId, because_it: &str) {
        self.end_attempt_with(node, because_it);
        let owned = self.files.jobs().iter().filter(|(_, job)| job.owner.node == node);
        for job in owned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(job);
        }
    }

    pub(super) fn node_mut(&mut self, node: NodeId) -> Result<&mut Node, Refusal> {
        self.members.nodes.get_mut(&node).map(Arc::make_mut).ok_or(Refusal::UnknownNode(node))
    }
}
