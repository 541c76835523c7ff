//! Lets an update that keeps being overtaken go first. New writes wait for the reservations that there are when they come.
//!
//! This only makes updates fair. No answer depends on it, so a write that has waited too long goes on all the same.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use tessera_catalog::{Catalog, JobId, Purpose};
use tessera_node::Node;
use tokio::time::timeout;

pub(crate) const WAIT_MAX: Duration = Duration::from_secs(20);

/// Waits until the present reservations have ended, or those before `own`. One whose node is down does not count.
pub(crate) async fn wait_for_earlier(node: &Node, own: Option<JobId>) {
    let reservations = |catalog: &Catalog| {
        let jobs = catalog.files.jobs().iter().filter(|(_, job)| job.purpose == Purpose::Reservation);
        Vec::from_iter(jobs.filter(|(_, job)| catalog.is_up(job.owner.node)).map(|(id, _)| *id))
    };
    let earlier =
        reservations(&node.consensus.local()).into_iter().filter(|id| own.is_none_or(|own| *id < own));
    let Some(last) = earlier.max() else { return };
    let mut catalogs = node.consensus.watch();
    _ = timeout(WAIT_MAX, catalogs.wait_for(|catalog| reservations(catalog).iter().all(|id| *id > last)))
        .await;
}

/// Holds back the requests that change what an update reads. An update at `/sparql` shows only in its body, and waits by itself.
pub(crate) async fn give_way(State(node): State<Arc<Node>>, request: Request) -> Request {
    let path = request.uri().path();
    if !request.method().is_safe()
        && request.extensions().get::<crate::InDraft>().is_none()
        && (["/store", "/admin/rules"].contains(&path) || path.starts_with("/batches/"))
    {
        wait_for_earlier(&node, None).await;
    }
    request
}
