use std::sync::Arc;

use crate::fourth::{Catalog, Event, Health, Holder, JobId, LastPurge, Node, NodeId, Refusal};

impl Catalog {
    pub fn is_before_purge(&self, job: JobId) -> bool {
        job < self.last_purge.next_job || self.lost.jobs_before_purge.contains(&job)
    }

    pub fn has_spared(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.has_spared)
    }

    pub fn may_be_up(&self, node: NodeId) -> bool {
        !self.must_erase(node) || self.has_spared(node) && self.holds_up_purges(node)
    }

    pub fn holds_up_purges(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.holds_up_purges)
    }

    pub fn spared(&mut self, holder: Holder, version: u64) -> Result<(), Refusal> {
        self.check_current(holder)?;
        if version == self.last_purge.version && self.must_erase(holder.node) {
            let node = self.node_mut(holder.node)?;
            node.has_spared = true;
            node.holds_up_purges |= node.health == Health::Up;
        }
        Ok(())
    }

    pub fn count_before_purge(&mut self, jobs: &[JobId], known: &[Event]) {
        let LastPurge { version, next_job } = self.last_purge;
        if version == 0 || known.contains(&Event::Purged { version, next_job }) {
            return;
        }
        for &job in jobs {
            if self.is_of_other_history(job) && !self.is_before_purge(job) {
                Arc::make_mut(&mut self.lost).jobs_before_purge.insert(job);
            }
        }
    }

    pub fn forget_spared(&mut self) {
        for (id, _) in self.nodes.clone().iter().filter(|(_, node)| node.has_spared) {
            Arc::make_mut(&mut self.nodes[id]).has_spared = false;
        }
    }

    pub fn note_removal(&mut self, node: &Node) {
        if node.health != Health::Up {
            Arc::make_mut(&mut self.lost).unheard.insert((node.profile.address.clone(), node.profile.disk));
        }
    }

    pub fn note_report(&mut self, from: &str) {
        let members = self.nodes.values().map(|node| &node.profile.address);
        if members.chain(self.removed_unheard()).filter(|address| *address == from).count() == 1 {
            Arc::make_mut(&mut self.lost).unheard.retain(|(address, _)| address != from);
        }
    }

    fn removed_unheard(&self) -> impl Iterator<Item = &String> {
        self.lost.unheard.iter().map(|(address, _)| address)
    }
}
