//! Finds the closure that a client means. That of a draft may first have to be made.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tessera_catalog::{Catalog, Draft, DraftCommand, Health, Outcome, RunState};
use tessera_node::{Error, Node, now_ms};
use tokio::time::timeout;

use super::names::{VersionName, keep};
use super::reader::{dropped, find_version};

/// A node that has been cut off would wait for ever, so it asks the leader this often.
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// How often a draft may lose its closure between the end of its run and a read.
const RUNS_MAX: usize = 20;

/// What a client asks to read. By default, the latest version.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    /// A version. With a draft, it must be the draft's base.
    pub version: Option<VersionName>,
    /// A draft, with every change that it has had.
    pub draft: Option<String>,
    /// A dataset, in the place of all graphs.
    pub dataset: Option<String>,
}

impl From<Option<u64>> for Wanted {
    fn from(version: Option<u64>) -> Self {
        Self { version: version.map(VersionName::Number), ..Self::default() }
    }
}

impl Wanted {
    /// The number of the version that it names, if it names one.
    pub async fn number(&self, node: &Node) -> Result<Option<u64>, Error> {
        Ok(if let Some(name) = &self.version { Some(name.number(node).await?) } else { None })
    }

    /// The number of its version or its draft's closure, and a catalog that has it.
    pub(crate) async fn find(&self, node: &Node) -> Result<(Arc<Catalog>, u64), Error> {
        let version = self.number(node).await?;
        if let Some(name) = &self.draft {
            if self.dataset.is_some() {
                return Err(Error::bad_input(
                    "a draft has no datasets: read either the draft or the dataset",
                ));
            }
            let (catalog, number) = closure_of_draft(node, name, None).boxed().await?;
            let base = catalog.base_of(number);
            return match version.filter(|version| *version != base) {
                Some(other) => {
                    Err(Error::Conflict(format!("the base of draft {name} is version {base}, not {other}")))
                }
                None => Ok((catalog, number)),
            };
        }
        let catalog = match version {
            Some(_) => node.consensus.read().await?,
            None => node.consensus.read_latest_version().await?,
        };
        catalog.check_serving()?;
        match find_version(&catalog, version)?.version {
            number
                if version.is_some()
                    && let Err(refusal) = catalog.check_readable(number) =>
            {
                Err(if refusal.retry_may_help() { refusal.into() } else { dropped(number) })
            }
            number => {
                if version.is_some() && !matches!(self.version, Some(VersionName::Tag(_))) {
                    keep(node, &catalog, number).await;
                }
                Ok((catalog, number))
            }
        }
    }
}

/// The closure of exactly the first so many `changes` of a draft, or else of at least all that it has now.
pub(crate) async fn closure_of_draft(
    node: &Node,
    name: &str,
    changes: Option<usize>,
) -> Result<(Arc<Catalog>, u64), Error> {
    let mut catalog = node.catalog().await?;
    let (id, count) = catalog.draft(name).map(|draft| (draft.id, draft.changes.len()))?;
    let find = |catalog: &Catalog, draft: &Draft| match changes {
        None if draft.id == id => catalog.closure_with_at_least(draft, count),
        _ => catalog.closure_of_draft(draft, changes),
    };
    for _ in 0..RUNS_MAX {
        if let Some(number) = find(&catalog, catalog.draft(name)?) {
            return Ok((catalog, number));
        }
        let run = start_draft_run(node, name, false, changes).boxed().await?;
        catalog = until_ended(node, run).await?;
        check_succeeded(&catalog, name, run)?;
    }
    Err(Error::unavailable(format!("draft {name} keeps getting another base before it can be read")))
}

/// See [`DraftCommand::StartDraftRun`](tessera_catalog::DraftCommand::StartDraftRun).
pub async fn start_draft_run(
    node: &Node,
    name: &str,
    rebase: bool,
    changes: Option<usize>,
) -> Result<u64, Error> {
    match node
        .propose(
            DraftCommand::StartDraftRun { draft: name.to_owned(), rebase, changes, at_ms: now_ms() }.into(),
        )
        .await?
    {
        Outcome::Run(run) => Ok(run),
        other => Err(Error::internal(format!("starting the run of a draft yielded {other:?}"))),
    }
}

/// The first catalog that this node sees in which a run has ended.
pub async fn until_ended(node: &Node, run: u64) -> Result<Arc<Catalog>, Error> {
    let has_ended =
        |catalog: &Arc<Catalog>| catalog.report(run).is_none_or(|it| it.state != RunState::Running);
    let mut catalogs = node.consensus.watch();
    loop {
        if let Ok(Ok(catalog)) = timeout(CHECK_EVERY, catalogs.wait_for(has_ended)).await {
            return Ok(catalog.clone());
        }
        let catalog = node.catalog().await?;
        // The run goes on waiting, but the request may be holding up others.
        if let Some(batch) = catalog.draft_of_run(run).and_then(|_| catalog.input_awaited_beside()) {
            return Err(Error::unavailable(format!(
                "run {run} waits: no node that is up has all of batch {batch}"
            )));
        }
    }
}

fn check_succeeded(catalog: &Catalog, name: &str, run: u64) -> Result<(), Error> {
    let why = match catalog.report(run).map(|report| &report.state) {
        Some(RunState::Failed(reason) | RunState::Runaway(reason)) => format!("failed: {reason}"),
        Some(RunState::Cancelled) => "was cancelled".to_owned(),
        _ => return Ok(()),
    };
    let draft = catalog.draft(name)?;
    let place = draft.dataset().map(|it| format!(" in dataset {it}")).unwrap_or_default();
    let problem = format!("run {run}, of draft {}{place}, {why}", draft.whole().map_or(name, |it| it));
    // A client that retried would start the same run again, which is of use only if nodes come back.
    let is_any_away = catalog.members.nodes().values().any(|node| node.health == Health::Down);
    let is_cancelled = catalog.report(run).is_some_and(|it| it.state == RunState::Cancelled);
    Err(if !is_cancelled && (is_any_away || catalog.under_replicated() > 0) {
        Error::unavailable(problem)
    } else {
        Error::Conflict(problem)
    })
}
