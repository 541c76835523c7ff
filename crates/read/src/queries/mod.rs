//! Evaluates queries and updates, each in a sandbox, and does the tasks of the heavy ones for any node.

mod answer;
mod dispatch;
mod interference;
mod leases;
mod negotiate;
mod passing_on;
mod running;
mod sandboxed;
mod service;
mod shapes;
mod shared;
mod spill;
mod supervisor;
mod tasks;
mod update;
mod waiting;

use std::sync::Arc;

use tessera_sandbox::{Entry, entry};

pub use self::{
    answer::{QueryOutput, QueryRequest},
    interference::EarlierClosure,
    negotiate::negotiate,
    running::{Principal, Running},
    shapes::unpack_shapes,
    shared::Queries,
    update::{Chunks, Digests, UpdateRequest},
};
pub(crate) use self::{
    sandboxed::{ReadGrant, SandboxCall},
    shapes::ClusterWorkers,
    supervisor::Supervisor,
};
use crate::versions::Versions;

pub(crate) fn start(versions: &Arc<Versions>) -> Arc<Queries> {
    let queries = Arc::new(Queries::new(versions));
    let worker = queries.clone();
    versions.node.network.handle(move |task| tasks::run(worker.clone(), task, true));
    let worker = queries.clone();
    versions.node.network.handle(move |wait: tasks::AwaitRoom| wait.answer(worker.clone()));
    let stand_in = queries.clone();
    versions.node.network.handle(move |look_up| stand_in.clone().answer_for_another(look_up));
    spill::start(&queries.leases);
    queries
}

/// What sandboxes do for them.
pub(crate) fn sandbox_entries() -> [Entry; 5] {
    [
        entry::<shapes::ShapesPacking>(),
        entry::<answer::QueryEvaluation>(),
        entry::<tasks::TaskEvaluation>(),
        entry::<update::OutlineEvaluation>(),
        entry::<update::UpdateEvaluation>(),
    ]
}
