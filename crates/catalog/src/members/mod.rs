//! The nodes of the cluster, and whether each can be relied on.

pub(crate) mod command;
mod erasing;
pub(crate) mod nodes;
pub(crate) mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::OrdSet;

use crate::stored::stored_fields;
use crate::{Node, NodeId, Shortage};

/// The nodes of the cluster, and whether each can be relied on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Members {
    nodes: OrdMap<NodeId, Arc<Node>>,
    /// The disks of the nodes that were removed.
    removed_disks: OrdSet<u64>,
    /// The hashes of the addresses that members have left.
    left_addresses: OrdSet<u64>,
    next_node: u32,
    relieved: BTreeMap<NodeId, Shortage>,
}

stored_fields!(Members {
    required nodes in OrdMap,
    required removed_disks,
    required left_addresses,
    required next_node,
    optional relieved,
});

impl Members {
    /// The members.
    pub fn nodes(&self) -> &OrdMap<NodeId, Arc<Node>> {
        &self.nodes
    }

    /// The nodes that are short of CPU. They keep their files, but are spared work.
    pub fn relieved(&self) -> &BTreeMap<NodeId, Shortage> {
        &self.relieved
    }
}

/// Only for tests, which set their scenes with this.
#[doc(hidden)]
impl Members {
    pub fn stage_nodes(&mut self) -> &mut OrdMap<NodeId, Arc<Node>> {
        &mut self.nodes
    }
}
