//! Audits a version, each file and partition on a node that holds it.
//!
//! A check that cannot be made is an error or a reported problem, never a pass. Each node that takes part is an
//! [`auditor`] for as long as its channel from here stays open, so the work stops everywhere when the client leaves.

mod auditor;
mod coordinator;

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_api::{Verification, Verifying};
use tessera_node::Error;
use tokio::sync::watch;

pub(crate) use self::auditor::start;
use self::coordinator::AuditCoordinator;
use crate::{
    batches::check_kept,
    versions::{Versions, Wanted, dropped},
};

impl Versions {
    /// Prepares an audit, which the result carries out. It proves about `sample` facts; without that it only counts the triples.
    pub async fn audit(
        self: Arc<Self>,
        version: u64,
        dataset: Option<String>,
        sample: Option<usize>,
        progress: watch::Sender<Verifying>,
    ) -> Result<impl Future<Output = Result<Verification, Error>>, Error> {
        let reader = self.open(Wanted { dataset: dataset.clone(), ..Some(version).into() }).await?;
        let permit = self.admission.export().await?;
        let keeps_version = [reader.hold_now().await?, self.open(Some(version)).await?.hold_now().await?];
        let catalog = self.node.catalog().await?;
        // A cluster that has just restarted has yet to note who is up. That is no loss of copies.
        if !catalog.nodes.keys().any(|&node| catalog.is_up(node)) {
            return Err(Error::unavailable("the nodes are starting"));
        }
        let (node, closure) =
            (self.node.clone(), catalog.closure(reader.version).ok_or_else(|| dropped(version))?);
        let record = catalog.version(reader.version).ok_or_else(|| dropped(version))?;
        crate::explain::parse_stored(catalog.rules_of(record))?;
        let triples = record.triples;
        Ok(async move {
            let _until_done = (permit, keeps_version);
            let audit = AuditCoordinator {
                node,
                catalog,
                closure,
                version,
                dataset,
                triples,
                progress,
                findings: Mutex::default(),
            };
            let found = audit.run(&self, sample).await;
            // What a purge has erased meanwhile is no damage.
            check_kept(&*self.node.catalog().await?, version)?;
            found
        })
    }
}
