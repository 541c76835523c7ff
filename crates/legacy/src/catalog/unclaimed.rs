use super::*;

impl Catalog {
    pub fn is_before_purge(&self, job: JobId) -> bool {
        job < self.last_purge.next_job || self.lost.settled.contains(&Event::BeforePurge { job })
    }

    pub fn has_spared(&self, node: NodeId) -> bool {
        self.holder(node).is_some_and(|holder| self.lost.settled.contains(&Event::Spared { holder }))
    }

    pub fn may_be_up(&self, node: NodeId) -> bool {
        !self.must_erase(node) || self.has_spared(node) && self.holds_up_purges(node)
    }

    pub fn holds_up_purges(&self, node: NodeId) -> bool {
        self.lost.settled.contains(&Event::HoldsUpPurges { node })
    }

    pub fn spared(&mut self, holder: Holder, version: u64) -> Result<(), Refused> {
        self.check_current(holder)?;
        if version == self.last_purge.version && self.must_erase(holder.node) {
            self.settle(Event::Spared { holder });
            if self.is_up(holder.node) {
                self.settle(Event::HoldsUpPurges { node: holder.node });
            }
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
                self.settle(Event::BeforePurge { job });
            }
        }
    }

    pub fn forget_spared(&mut self) {
        self.unsettle(|event| matches!(event, Event::Spared { .. }));
    }

    pub fn stop_waiting_for(&mut self, node: NodeId) {
        self.unsettle(|event| *event == Event::HoldsUpPurges { node });
    }

    pub fn note_removal(&mut self, id: NodeId, node: &Node) {
        self.stop_waiting_for(id);
        if node.health != Health::Up {
            self.settle(Event::Unheard { address: node.profile.address.clone(), disk: node.profile.disk });
        }
    }

    pub fn note_report(&mut self, from: &str) {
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

    pub fn unsettle(&mut self, is_over: impl Fn(&Event) -> bool) {
        if self.lost.settled.iter().any(&is_over) {
            Arc::make_mut(&mut self.lost).settled.retain(|event| !is_over(event));
        }
    }
}
