//! The leader [folds](tessera_catalog::Fold) the releases of each source, so that the disks, the backups and a rebuild follow what is in force.
//!
//! [`plan`] reads what is due off the records, so a new leader simply starts again. Where a chain of differences has grown too long,
//! [`chain`] has the holders write one of its releases whole. Nothing waits for any of this, and nothing changes until one command has recorded it.

mod chain;
mod holder;
mod plan;
mod rows;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tessera_catalog::{Catalog, Command, FileId, Fold, InputCommand, Outcome, Records, Refusal};
use tessera_failpoints::failpoint;
use tessera_node::{Error, Node};
use tokio::time::sleep;

pub(crate) use self::chain::scatter;
pub(crate) use self::holder::{Placed, Work, ask_owners};
use self::plan::{Notes, Step};
pub(crate) use self::rows::{Dead, Pass};
use crate::Uploads;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After a failure a source is left alone for twice as long as the last time, within these bounds. The others go on.
const PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(3600));

/// Gives the [ages](tessera_api::Traces::ages) of the release with this id.
pub type FindAges = Box<dyn Fn(String) -> BoxFuture<'static, Result<Arc<[u64]>, Error>> + Send + Sync>;

pub(crate) fn start(uploads: &Arc<Uploads>) {
    holder::start(uploads);
    uploads.node.spawn("folding", keep_folding(uploads.clone()));
}

#[derive(Default)]
struct Folder {
    /// For the file of each volume.
    sealed: HashMap<FileId, Arc<Notes>>,
    /// By graph: until when, and for how long.
    pauses: HashMap<Option<String>, (Instant, Duration)>,
    /// The revision of a catalog in which nothing was due.
    settled_at: Option<u64>,
}

async fn keep_folding(uploads: Arc<Uploads>) {
    let (consensus, mut folder) = (&uploads.node.consensus, Folder::default());
    loop {
        sleep(LOOK_EVERY).await;
        let (catalog, mut leadership) = (consensus.local(), consensus.leadership());
        if leadership.borrow().is_none() {
            folder = Folder::default();
        } else if folder.settled_at != Some(catalog.revision)
            && catalog.is_created()
            && catalog.check_may_fold().is_ok()
        {
            tokio::select! {
                outcome = folder.fold_all(&uploads, catalog) => {
                    _ = outcome.inspect_err(|error| tracing::debug!(%error, "cannot look for releases to fold"));
                }
                () = async { _ = leadership.wait_for(Option::is_none).await } => {}
            }
        }
    }
}

impl Folder {
    async fn fold_all(&mut self, uploads: &Uploads, catalog: Arc<Catalog>) -> Result<(), Error> {
        let node = &uploads.node;
        let mut sealed = HashMap::new();
        for volume in catalog.inputs.ledger().volumes.iter() {
            let Some(label) = volume.labels.first() else { continue };
            let notes = match self.sealed.remove(&label.id) {
                Some(notes) => notes,
                None => {
                    // Only the ledger knows which purge has rewritten them.
                    let page = catalog.page(volume.sequences(), &*node.read_volume(&catalog, volume).await?);
                    Arc::new(Notes::of(page.iter().map(|(id, it)| (id, it))))
                }
            };
            sealed.insert(label.id, notes);
        }
        self.sealed = sealed;
        let steps = plan::steps(
            &catalog,
            (&uploads.sources(&catalog, None).await?, node.config.chain_releases),
            self.sealed.values().map(Arc::as_ref),
        );
        self.settled_at = steps.is_empty().then_some(catalog.revision);
        self.pauses.retain(|graph, _| steps.iter().any(|it| it.0 == *graph));
        drop(catalog);
        for (graph, step) in steps {
            if self.pauses.get(&graph).is_some_and(|(until, _)| Instant::now() < *until) {
                continue;
            }
            let outcome = match step {
                Step::Collect(releases) => {
                    failpoint("fold-before-collecting");
                    propose(node, &releases, InputCommand::Collect { releases: releases.clone() }).await
                }
                Step::Cover(fold) => commit(uploads, fold).await,
                Step::Rewrite(fold) => {
                    let has_failed = self.pauses.contains_key(&graph);
                    Box::pin(chain::rewrite(uploads, graph.as_deref(), fold, has_failed)).await
                }
            };
            match outcome {
                Ok(()) => _ = self.pauses.remove(&graph),
                Err(Error::Refused(Refusal::Busy)) => {}
                Err(error) => {
                    if !matches!(error, Error::Refused(Refusal::Superseded)) {
                        tracing::warn!(%error, graph, "cannot fold the releases of a source yet");
                    }
                    let pause = self.pauses.get(&graph).map_or(PAUSES.0, |it| PAUSES.1.min(2 * it.1));
                    self.pauses.insert(graph, (Instant::now() + pause, pause));
                }
            }
        }
        Ok(())
    }
}

async fn commit(uploads: &Uploads, mut fold: Fold) -> Result<(), Error> {
    fold.ages = (uploads.find_ages)(fold.base.0.clone()).await?;
    propose(&uploads.node, &fold.releases(), InputCommand::Fold(fold)).await
}

/// Reopens the records of the `releases` in the same commit, since a sealer would at once take them back.
async fn propose(node: &Node, releases: &[String], command: InputCommand) -> Result<(), Error> {
    let catalog = node.consensus.local();
    catalog.check_may_fold()?;
    let mut sealed =
        BTreeSet::from_iter(releases.iter().filter(|id| !catalog.inputs.batches().contains_key(*id)));
    let mut commands = Vec::new();
    for volume in catalog.inputs.ledger().volumes.iter().rev().filter(|it| it.has_replacements) {
        if !sealed.is_empty() {
            let all = node.read_volume(&catalog, volume).await?;
            let batches = Vec::from_iter(all.batches.iter().filter(|(id, _)| sealed.remove(id)).cloned());
            let records = Arc::new(Records { batches, ..Records::default() });
            if !records.batches.is_empty() {
                commands
                    .push(InputCommand::Reopen { volume: volume.labels[0].id, records, all: false }.into());
            }
        }
    }
    commands.push(command.into());
    // Each of the others yields `Done`.
    match node.propose(Command::InTurn(commands)).await {
        Ok(Outcome::Version(_)) => Ok(()),
        Ok(_) | Err(Error::Refused(Refusal::UnknownBatch(_))) => Err(Refusal::Superseded.into()),
        Err(error) => Err(error),
    }
}
