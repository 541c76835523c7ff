//! The leader keeps the watched nodes of the latest versions: ids, among which are those of all focus nodes that have results.
//!
//! It finds each version's from the changes since the one before, after the run, so no run waits. They are only in its memory. A new
//! leader validates the latest version whole, and so does any node that cannot reach the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, StandingShapes, is_preview};
use tessera_node::Error;
use tessera_query::Error as QueryError;
use tessera_shacl::Validation;
use tessera_store::Id;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::queries::{ClusterWorkers, Queries};

const VERSIONS_KEPT: usize = 3;
/// Watched nodes that no longer fail are sorted out when the list has doubled, but not while it is shorter than this.
const UNSORTED_MAX: usize = 1024;
/// After each try, so that a stream of small updates is validated some versions at a time.
const PAUSE: Duration = Duration::from_secs(1);
const LEADER_TIME_MAX: Duration = Duration::from_secs(2 * 3600);

#[derive(Clone)]
struct Watched {
    keys: Arc<[Id]>,
    /// How many there were when all of them were last known to fail.
    confirmed: usize,
}

/// What one node knows, by the number of the shapes and that of the version.
#[derive(Default)]
pub(crate) struct KeptWatched {
    known: Mutex<BTreeMap<(u64, u64), Watched>>,
    /// Held while a newer version is validated, so that all who want it wait for one validation.
    advancing: tokio::sync::Mutex<()>,
}

/// Asks the leader for the watched nodes of a version under the shapes of some number.
#[derive(Serialize, Deserialize)]
struct WantWatched {
    shapes: u64,
    version: u64,
}

impl tessera_peer::Call for WantWatched {
    const NAME: &'static str = "read.watched";
    /// `None` if it cannot tell now. An error would come about on any node.
    type Reply = Result<Option<Vec<Id>>, QueryError>;
}

pub(crate) fn start(queries: &Arc<Queries>) {
    let (node, leader) = (&queries.versions.node, queries.clone());
    node.network.handle(move |wanted| answer(leader.clone(), wanted));
    node.spawn("validating versions", keep_up(queries.clone()));
}

async fn keep_up(queries: Arc<Queries>) {
    let consensus = &queries.versions.node.consensus;
    let due = |catalog: &Catalog| {
        let shapes = catalog
            .standing_shapes()
            .filter(|_| consensus.leadership().borrow().is_some() && !catalog.is_restoring())?;
        Some((shapes.number, catalog.latest().version))
            .filter(|&(_, version)| version > 0 && !shapes.may_vary)
    };
    // The version that was validated last is held, since the next is compared with it, however many have come in between.
    let (mut done, mut _held) = (None, None);
    loop {
        sleep(PAUSE).await;
        let catalog = consensus.local();
        match due(&catalog) {
            None => (done, _held) = (None, None),
            due if due == done
                || catalog.closure(catalog.latest().version).is_some_and(|it| catalog.is_lost(&it)) => {}
            Some((shapes, version)) => {
                let hold =
                    async { queries.versions.open_in(&catalog, Some(version))?.hold_now().await }.await;
                match answer(queries.clone(), WantWatched { shapes, version }).await {
                    Ok(None) => continue,
                    Ok(Some(_)) => {}
                    Err(problem) => tracing::warn!(version, %problem, "cannot validate a version"),
                }
                (done, _held) = (Some((shapes, version)), hold.ok());
            }
        }
    }
}

async fn answer(queries: Arc<Queries>, wanted: WantWatched) -> Result<Option<Vec<Id>>, QueryError> {
    let watched = if is_preview(wanted.version) {
        queries.watched_of_draft(wanted).await
    } else {
        queries.watched(wanted).await
    };
    match watched {
        Ok(watched) => Ok(Some(watched.keys.to_vec())),
        Err(Error::Query(error @ (QueryError::BadQuery(_) | QueryError::OverLimit(_)))) => Err(error),
        Err(error) => {
            tracing::debug!(%error, "cannot yet validate a version");
            Ok(None)
        }
    }
}

/// Whether the changes from version `since` to a later one can be listed by ids.
pub(super) fn can_follow_changes(catalog: &Catalog, since: u64, version: u64) -> bool {
    catalog.have_same_ids(since, version) && catalog.closure(since).is_some_and(|it| !catalog.is_lost(&it))
}

/// Runs blocking `work`. Dropping the future stops it.
pub(super) async fn with_workers<T: Send + 'static>(
    workers: ClusterWorkers,
    work: impl FnOnce(Validation) -> Result<T, QueryError> + Send + 'static,
) -> Result<T, Error> {
    let _stop = workers.reader.stop_on_drop();
    Ok(spawn_blocking(move || work(workers.validation())).await.map_err(Error::internal)??)
}

impl Queries {
    /// `None` unless `shapes` are the standing ones, and the leader can tell.
    pub(super) async fn watched_from_leader(
        self: &Arc<Self>,
        version: u64,
        shapes: &StandingShapes,
    ) -> Result<Option<Vec<Id>>, QueryError> {
        let (node, wanted) = (&self.versions.node, WantWatched { shapes: shapes.number, version });
        let Some(leader) = node
            .consensus
            .leader_addressee()
            .filter(|_| !shapes.may_vary && node.consensus.local().settings.shapes() == shapes)
        else {
            return Ok(None);
        };
        if node.network.is_own_name(leader.name) {
            return answer(self.clone(), wanted).await;
        }
        let deposed = async {
            while node.consensus.leader_address().as_ref() == Some(&leader.address) {
                sleep(PAUSE).await;
            }
        };
        tokio::select! {
            reply = node.network.call(&leader, &wanted, LEADER_TIME_MAX) => reply.unwrap_or(Ok(None)),
            () = deposed => Ok(None),
        }
    }

    async fn watched(
        self: &Arc<Self>,
        WantWatched { shapes: number, version }: WantWatched,
    ) -> Result<Watched, Error> {
        let (KeptWatched { known, advancing }, key) = (&self.watched, (number, version));
        let is_newest = known.lock().range(key..).next().is_none();
        let _advancing = if is_newest { Some(advancing.lock().await) } else { None };
        let before = known.lock().range((number, 0)..=key).next_back().map(|(key, it)| (key.1, it.clone()));
        if let Some((_, own)) = before.as_ref().filter(|(since, _)| *since == version) {
            return Ok(own.clone());
        }
        let watched = self.watched_after(before, WantWatched { shapes: number, version }).await?;
        let mut known = known.lock();
        known.insert(key, watched.clone());
        if known.len() > VERSIONS_KEPT {
            known.pop_first();
        }
        Ok(watched)
    }

    /// Those of a draft's closure follow from those of its base. They are not kept, since no later version builds on them.
    async fn watched_of_draft(self: &Arc<Self>, wanted: WantWatched) -> Result<Watched, Error> {
        let catalog = self.versions.node.consensus.local();
        let base = catalog.base_of(wanted.version);
        let before = match can_follow_changes(&catalog, base, wanted.version) {
            true => Some((base, self.watched(WantWatched { version: base, ..wanted }).await?)),
            false => None,
        };
        self.watched_after(before, wanted).await
    }

    /// Validates the changes since the version `before` if it can, and otherwise everything.
    async fn watched_after(
        self: &Arc<Self>,
        before: Option<(u64, Watched)>,
        WantWatched { shapes: number, version }: WantWatched,
    ) -> Result<Watched, Error> {
        let catalog = self.versions.node.consensus.local();
        let shapes = catalog.standing_shapes().filter(|it| it.number == number);
        let shapes = shapes.ok_or_else(|| Error::unavailable("the shapes have changed"))?;
        let workers = self.workers(self.versions.open_in(&catalog, Some(version))?, shapes);
        let before = before.filter(|(since, _)| can_follow_changes(&catalog, *since, version));
        let (watched, since) = with_workers(workers, move |validation| find(validation, before)).await?;
        tracing::debug!(version, since, watched = watched.keys.len(), "validated a version");
        let counters = &self.versions.node.counters;
        if since.is_some() { &counters.validations_of_changes } else { &counters.whole_validations }.add(1);
        Ok(watched)
    }
}

/// Also gives the number of the version `before`, if it was enough to follow the changes since that.
fn find(
    validation: Validation,
    before: Option<(u64, Watched)>,
) -> Result<(Watched, Option<u64>), QueryError> {
    let confirmed = |keys: Vec<Id>| Watched { confirmed: keys.len(), keys: keys.into() };
    if let Some((since, before)) = before
        && let Some(mut keys) = validation.failing_since(since)?
    {
        keys.extend(before.keys.iter());
        keys.sort();
        keys.dedup();
        let watched = match keys.len() > UNSORTED_MAX.max(2 * before.confirmed).min(validation.watched_max) {
            true => confirmed(validation.failing_among(&keys)?),
            false => Watched { keys: keys.into(), ..before },
        };
        return Ok((watched, Some(since)));
    }
    Ok((confirmed(validation.failing()?), None))
}
