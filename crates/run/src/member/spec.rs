//! From the catalog's record of an attempt to the spec for one member's process.
//!
//! Invariant: only what cannot change during the attempt goes in, so members agree on the spec even if
//! their copies of the catalog are of different ages.

use std::collections::BTreeMap;

use tessera_catalog::{Catalog, NodeId, Slot};
use tessera_engine::Header;
use tessera_failpoints::planted;
use tessera_node::Node;

use crate::calls::Fault;
use crate::pipe::{AttemptSpec, Endpoints};

pub fn prepare(
    node: &Node,
    catalog: &Catalog,
    slot: Slot,
    member: NodeId,
    memory_bytes: u64,
) -> Result<AttemptSpec, Fault> {
    let (attempt, closure) = (catalog.attempt(slot).expect("an attempt is open"), catalog.checkpointed(slot));
    let homes = &attempt.keepers.homes;
    let process_of = |node| attempt.members.binary_search(&node).expect("every owner is a member");
    let workers_of = |node| catalog.members.nodes()[&node].profile.workers as usize;
    // The dataflow needs equal processes. A smaller node leaves its extra workers without partitions.
    let workers = attempt.members.iter().map(|node| workers_of(*node)).max().expect("there are members");
    let mut dealt = BTreeMap::new();
    let owner = |homes: &Vec<NodeId>| {
        let dealt = dealt.entry(homes[0]).and_modify(|dealt| *dealt += 1).or_insert(0);
        process_of(homes[0]) * workers + *dealt % workers_of(homes[0])
    };
    let own = |(segments, homes): (&Vec<_>, &Vec<_>)| {
        segments
            .iter()
            .filter(|_| homes[0] == member)
            .map(|id| catalog.files.recorded()[id].label(*id))
            .collect()
    };

    let mut start = match &*closure.header {
        [] => Header::empty(homes.len()),
        header => crate::header::decode(header)?,
    };
    start.fixpoint |= planted("resume-without-delta");
    let earlier_rules = match catalog.run(slot).and_then(|run| run.earlier_rules.as_ref()) {
        Some(earlier) => Some((earlier.rules.clone(), crate::header::decode(&earlier.header)?.generation)),
        None => None,
    };
    Ok(AttemptSpec {
        config: node.config.clone(),
        memory_bytes,
        cluster: catalog.cluster,
        slot,
        attempt: attempt.id,
        members: attempt
            .members
            .iter()
            .map(|it| (*it, catalog.members.nodes()[it].profile.address.clone()))
            .collect(),
        endpoints: Endpoints::default(),
        process: process_of(member),
        rules: closure.rules.clone(),
        graphs: catalog.dataset_in(slot).map(|dataset| dataset.graphs.clone()),
        earlier_rules,
        start,
        first_round: catalog.next_round(slot),
        is_rebuild: catalog.run(slot).and_then(|run| catalog.report(run.id)).is_some_and(|it| it.rebuild),
        rebuild_bytes: tessera_node::files::rebuild_bytes(catalog),
        is_small: catalog.is_small_change(slot),
        is_sequel: false,
        workers,
        owners: homes.iter().map(owner).collect(),
        segments: closure.partitions.iter().zip(homes).map(own).collect(),
    })
}
