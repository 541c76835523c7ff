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
    /// If its asker `is_confined` to the dataset, the only files whose copies it checks are the dataset's, and it names no step or problem.
    pub async fn audit(
        self: Arc<Self>,
        version: u64,
        dataset: Option<String>,
        is_confined: bool,
        sample: Option<usize>,
        progress: watch::Sender<Verifying>,
    ) -> Result<impl Future<Output = Result<Verification, Error>>, Error> {
        let reader = self.open(Wanted { dataset: dataset.clone(), ..Some(version).into() }).await?;
        let permit = self.admission.export().await?;
        let keeps_version = [reader.hold_now().await?, self.open(Some(version)).await?.hold_now().await?];
        let keeps_chunks = self.node.consensus.open(tessera_catalog::Purpose::Replay).await?;
        let catalog = self.node.catalog().await?;
        // A cluster that has just restarted has yet to note who is up. That is no loss of copies.
        if !catalog.members.nodes().keys().any(|&node| catalog.is_up(node)) {
            return Err(Error::unavailable("the nodes are starting"));
        }
        let (node, closure) =
            (self.node.clone(), catalog.closure(reader.version).ok_or_else(|| dropped(version))?);
        let record = catalog.version(reader.version).ok_or_else(|| dropped(version))?;
        crate::explain::parse_stored(catalog.rules_of(record))?;
        let (triples, is_outdated) = (record.triples, catalog.is_outdated(version));
        // The steps count the chunks of all graphs.
        let progress = if is_confined { watch::Sender::new(progress.borrow().clone()) } else { progress };
        Ok(async move {
            let _until_done = (permit, keeps_version, keeps_chunks);
            let audit = AuditCoordinator {
                node,
                catalog,
                closure,
                version,
                dataset,
                is_confined,
                triples,
                progress,
                findings: Mutex::default(),
            };
            let mut found = audit.run(&self, sample).await;
            if let Some(found) = found.as_mut().ok().filter(|it| is_outdated && !it.problems.is_empty()) {
                found.problems.push(format!(
                    "facts that are missing or have no proof are no damage: {}",
                    crate::explain::OUTDATED
                ));
            }
            // What a purge has erased meanwhile is no damage.
            check_kept(&*self.node.catalog().await?, version)?;
            if is_confined { without_reasons(found) } else { found }
        })
    }
}

/// A reason may name the batches or the terms of other graphs.
fn without_reasons(found: Result<Verification, Error>) -> Result<Verification, Error> {
    let mut found = found.map_err(|_| Error::unavailable("the cluster cannot make all checks now"))?;
    // Changes to other graphs can give a dataset a run, and so more files.
    found.copies = 0;
    if !found.problems.is_empty() {
        found.problems = vec!["there are problems, which a token that is not confined can see".into()];
    }
    Ok(found)
}
