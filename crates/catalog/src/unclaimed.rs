//! Chunks of a lost history of which their node has no record. Each may be of a failed upload, or the last of a batch
//! whose record is on a node that has not been heard since, or that only the lost history knew. So they are kept until some node
//! claims them, and a purge that should erase them waits.
//!
//! Invariant: a node that keeps such chunks from before a purge is up only while that purge is not done.

use std::sync::Arc;

use crate::{Catalog, Event, Health, Holder, JobId, LastPurge, Node, NodeId, Refusal};

impl Catalog {
    /// The addresses of the other nodes that may yet tell of a lost batch. A member does so before it is up, and before it erases.
    pub fn yet_to_report(&self, me: NodeId) -> Vec<&str> {
        let is_silent = |id: NodeId| id != me && !self.is_up(id) && !self.has_spared(id);
        let members = self.nodes.iter().filter(|(id, _)| is_silent(**id)).map(|(_, it)| &it.profile.address);
        members.chain(self.removed_unheard()).map(String::as_str).collect()
    }

    /// Whether a node has had the record of this lost job's batch, and has reported it if it was lacking.
    pub fn is_claimed(&self, job: JobId) -> bool {
        self.lost.settled.contains(&Event::Claimed { job })
    }

    /// Whether a job counts as older than the last purge.
    pub(crate) fn is_before_purge(&self, job: JobId) -> bool {
        job < self.last_purge.next_job || self.lost.settled.contains(&Event::BeforePurge { job })
    }

    /// Whether the process of a member has erased after the last purge all but the chunks that it must keep.
    pub fn has_spared(&self, node: NodeId) -> bool {
        self.holder(node).is_some_and(|holder| self.lost.settled.contains(&Event::Spared { holder }))
    }

    /// Whether a member has erased enough to be up.
    pub fn may_be_up(&self, node: NodeId) -> bool {
        !self.must_erase(node) || self.has_spared(node) && self.holds_up_purges(node)
    }

    /// Even while it is down. Otherwise a restart would end the purge, and the node could not return.
    pub fn holds_up_purges(&self, node: NodeId) -> bool {
        self.lost.settled.contains(&Event::HoldsUpPurges { node })
    }

    /// What an operator is told of a node that has spared chunks.
    pub fn why_unerased(&self, node: NodeId) -> String {
        let (name, others) = (self.name(node), self.yet_to_report(node).join(", "));
        let of_others = match others.is_empty() {
            true => "a node that knows of them".to_owned(),
            false => format!("{others}, which may know of them"),
        };
        format!(
            "{name} to be rid of the chunks that its log names. Damaged copies go once it has good ones: start a node that has them, or put them into its folder `files`. For any that may be the last of a lost batch, start {of_others}. Or take the files away"
        )
    }

    pub(crate) fn spared(&mut self, holder: Holder, version: u64) -> Result<(), Refusal> {
        self.check_current(holder)?;
        if version == self.last_purge.version && self.must_erase(holder.node) {
            self.settle(Event::Spared { holder });
            // The purge may have been done without one that is down.
            if self.is_up(holder.node) {
                self.settle(Event::HoldsUpPurges { node: holder.node });
            }
        }
        Ok(())
    }

    pub(crate) fn count_before_purge(&mut self, jobs: &[JobId], known: &[Event]) {
        let LastPurge { version, next_job } = self.last_purge;
        if version == 0 || known.contains(&Event::Purged { version, next_job }) {
            return;
        }
        for &job in jobs {
            if self.is_of_other_history(job) && !self.is_before_purge(job) {
                self.settle(Event::BeforePurge { job });
            }
        }
    }

    /// After a purge each node has more to erase, and after a recovery it may have more to report.
    pub(crate) fn forget_spared(&mut self) {
        self.unsettle(|event| matches!(event, Event::Spared { .. }));
    }

    pub(crate) fn stop_waiting_for(&mut self, node: NodeId) {
        self.unsettle(|event| *event == Event::HoldsUpPurges { node });
    }

    pub(crate) fn note_removal(&mut self, id: NodeId, node: &Node) {
        self.stop_waiting_for(id);
        if node.health != Health::Up {
            self.settle(Event::Unheard { address: node.profile.address.clone(), disk: node.profile.disk });
        }
    }

    /// A report names only its sender's address, which several nodes may have had.
    pub(crate) fn note_report(&mut self, from: &str) {
        let members = self.nodes.values().map(|node| &node.profile.address);
        if members.chain(self.removed_unheard()).filter(|address| *address == from).count() == 1 {
            self.unsettle(|event| matches!(event, Event::Unheard { address, .. } if address == from));
        }
    }

    fn removed_unheard(&self) -> impl Iterator<Item = &String> {
        self.lost.settled.iter().filter_map(|event| match event {
            Event::Unheard { address, .. } => Some(address),
            _ => None,
        })
    }

    pub(crate) fn unsettle(&mut self, is_over: impl Fn(&Event) -> bool) {
        if self.lost.settled.iter().any(&is_over) {
            Arc::make_mut(&mut self.lost).settled.retain(|event| !is_over(event));
        }
    }
}
