//! How far each node has erased what the purges took away.

use std::sync::Arc;

use crate::{Catalog, Health, Holder, NodeId, Refusal};

impl Catalog {
    /// Whether the process of a member has erased after the last purge all but the chunks that it must keep.
    pub fn has_spared(&self, node: NodeId) -> bool {
        self.members.nodes.get(&node).is_some_and(|node| node.has_spared)
    }

    /// Whether a member has erased enough to be up.
    pub fn may_be_up(&self, node: NodeId) -> bool {
        !self.must_erase(node) || self.has_spared(node) && self.holds_up_purges(node)
    }

    /// Even while it is down. Otherwise a restart would end the purge, and the node could not return.
    pub fn holds_up_purges(&self, node: NodeId) -> bool {
        self.members.nodes.get(&node).is_some_and(|node| node.holds_up_purges)
    }

    pub(crate) fn spared(&mut self, holder: Holder, version: u64) -> Result<(), Refusal> {
        self.check_current(holder)?;
        if version == self.inputs.last_purge().version && self.must_erase(holder.node) {
            let node = self.node_mut(holder.node)?;
            (node.has_spared, node.erasing_error) = (true, None);
            // The purge may have been done without one that is down.
            node.holds_up_purges |= node.health == Health::Up;
        }
        Ok(())
    }

    pub(crate) fn erased(&mut self, holder: Holder, version: u64) -> Result<(), Refusal> {
        self.check_current(holder)?;
        let is_last = version >= self.inputs.last_purge().version;
        let node = self.node_mut(holder.node)?;
        node.erased = node.erased.max(version);
        node.holds_up_purges &= !is_last;
        node.erasing_error = None;
        Ok(())
    }

    pub(crate) fn cannot_erase(&mut self, holder: Holder, error: &str) -> Result<(), Refusal> {
        self.check_current(holder)?;
        self.node_mut(holder.node)?.erasing_error = self.must_erase(holder.node).then(|| error.to_owned());
        Ok(())
    }

    /// What an operator is told of a node whose last try at erasing has failed.
    pub fn erasing_error(&self, node: NodeId) -> Option<String> {
        let error = self.members.nodes.get(&node)?.erasing_error.as_ref()?;
        Some(format!("{} to erase what was purged: {error}", self.name(node)))
    }

    /// After a purge each node has more to erase, and after a recovery it may have more to report.
    pub(crate) fn forget_spared(&mut self) {
        for (id, _) in self.members.nodes.clone().iter().filter(|(_, node)| node.has_spared) {
            Arc::make_mut(&mut self.members.nodes[id]).has_spared = false;
        }
    }
}
