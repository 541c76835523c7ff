//! Moves the state that format 13 hid in other containers to the fields that format 14 has for it.

use std::mem::take;

use super::*;

#[derive(Serialize)]
pub struct Branch {
    rules: Rules,
    rules_in_force: RulesInForce,
    pending: OrdSet<String>,
    versions: OrdMap<u64, Arc<Version>>,
    closures: BTreeMap<u64, Arc<ClosureFiles>>,
    run: Option<Run>,
    change_log: ChangeLog,
}

#[derive(Default, Serialize)]
struct RulesInForce {
    own: u64,
    current: u64,
}

impl Catalog {
    /// Afterwards it is only fit to be written.
    pub fn convert(&mut self) {
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            let flags = (self.has_spared(id), self.holds_up_purges(id));
            let node = Arc::make_mut(&mut self.nodes[&id]);
            (node.has_spared, node.holds_up_purges) = flags;
        }
        let (lost, mut rules_in_force) = (Arc::make_mut(&mut self.lost), RulesInForce::default());
        for event in take(&mut lost.settled) {
            match event {
                Event::Closed { from, until } => lost.closed_jobs.push(from.0..until.0),
                Event::Unheard { address, disk } => _ = lost.unheard.insert((address, disk)),
                Event::BeforePurge { job } => _ = lost.jobs_before_purge.insert(job),
                Event::RulesInForce { own, current } => rules_in_force = RulesInForce { own, current },
                Event::Spared { .. } | Event::HoldsUpPurges { .. } => {}
                told => _ = lost.settled.insert(told),
            }
        }
        // One set held both, and nothing tells a hash from a random id. Neither is ever taken for the other.
        self.left_addresses = self.removed_disks.clone();
        self.main = Some(Arc::new(Branch {
            rules: take(&mut self.rules),
            rules_in_force,
            pending: take(&mut self.pending),
            versions: take(&mut self.versions),
            closures: take(&mut self.closures),
            run: take(&mut self.run),
            change_log: take(&mut self.change_log),
        }));
    }
}
