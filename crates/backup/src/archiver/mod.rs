//! The nodes write backups by themselves, all the time. The leader writes the records, and any holder of a chunk writes that.
//!
//! Invariants:
//! - A node uses a place only while that has the mark that is in the catalog, which only an operator's request makes. So a folder
//!   that is not mounted is never taken for an empty archive.
//! - The leader adds a backup only after it has compared the last one with the catalog, and the catalog lacks nothing of it.
//! - Of clusters that were started from copies of the same disks, only the one that holds the [`claim`] changes the archive.
//! - The keys to a bucket are in the nodes' environment. They go into no command, answer or log.

mod chunks;
mod claim;
mod compare;
mod leader;
mod refill;
mod spans;
mod upkeep;
mod waiting;
mod writer;

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::PastShapes;
use tessera_catalog::{ArchiveClaim, Catalog, SettingCommand, StandingShapes};
use tessera_ingest::Uploads;
use tessera_node::{Error, Node, now_ms};
use tessera_peer::Call;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::claim::Claim;
use crate::Archive;

const PLACE_BYTES_MAX: usize = 1024;
const ERROR_CHARACTERS_MAX: usize = 1000;
const CHECK_TIME_MAX: Duration = Duration::from_secs(20);
/// A node writes one chunk at a time for each such part of its memory, within these bounds.
const MEMORY_PER_WRITE_BYTES: u64 = 1 << 30;
const WRITES_MAX: usize = 4;

/// A node's part in the archive.
pub struct Archiver {
    node: Arc<Node>,
    uploads: Arc<Uploads>,
    describe_shapes: fn(&StandingShapes) -> Option<PastShapes>,
    /// The place that was used last, with its connections.
    opened: Mutex<Option<(String, Arc<Archive>)>>,
    /// The turns to write to the latest place. Those of an earlier one may hang for good.
    writes: Mutex<(String, Arc<Semaphore>)>,
    /// While this node leads.
    leader: Mutex<Weak<leader::Leader>>,
    /// The files of chunks and the pages that it has had written as the leader.
    files_written: AtomicU64,
}

/// Asks for the mark that a node sees in a place.
#[derive(Serialize, Deserialize)]
struct ReadMark(String);

impl Call for ReadMark {
    const NAME: &'static str = "archive.read_mark";
    type Reply = Result<Option<String>, String>;
}

impl Archiver {
    /// Starts it. Nothing is written until an operator has [named a place](Self::set_place).
    pub fn start(
        uploads: &Arc<Uploads>,
        describe_shapes: fn(&StandingShapes) -> Option<PastShapes>,
    ) -> Arc<Self> {
        let node = &uploads.node;
        let archiver = Arc::new(Self {
            node: node.clone(),
            uploads: uploads.clone(),
            describe_shapes,
            opened: Mutex::default(),
            writes: Mutex::new((String::new(), Arc::new(Semaphore::new(0)))),
            leader: Mutex::default(),
            files_written: AtomicU64::default(),
        });
        node.network.handle(|ReadMark(place)| async move {
            blocking(move || Archive::open_unattended(&place, false)?.mark())
                .await
                .map_err(|error| without_keys(&error))
        });
        archiver.serve_writes();
        archiver.serve_waiting();
        node.spawn("late writes to the archive", archiver.clone().keep_reporting_late_writes());
        node.spawn("former archives", archiver.clone().keep_leaving());
        node.spawn("archive", leader::whenever_leading(archiver.clone()));
        archiver
    }

    /// Has the cluster archive to a place that all its nodes can use, or to none.
    pub async fn set_place(&self, place: Option<String>) -> Result<(), Error> {
        let catalog = self.node.consensus.read().await?;
        catalog.check_may_set_archive()?;
        let mut mark = None;
        if let Some(place) = &place {
            let taken = self.take(place, &catalog).await;
            let mark = &*mark.insert(taken.map_err(|it| Error::bad_input(without_keys(&it)))?);
            let members = catalog.members.nodes().keys().filter(|member| catalog.is_up(**member));
            let members =
                members.map(|it| (catalog.name(*it), self.node.consensus.latest_addressee(&catalog, *it)));
            let checks = Vec::from_iter(members.map(|(name, to)| async move {
                let why = match self.node.network.call(&to, &ReadMark(place.clone()), CHECK_TIME_MAX).await {
                    Ok(Ok(Some(seen))) if seen == *mark => return Ok(()),
                    Ok(seen) => seen.err().unwrap_or_else(|| "it sees other files there".to_owned()),
                    Err(error) => {
                        return Err(Error::unavailable(format!("{name} has not read {place}: {error}")));
                    }
                };
                Err(Error::bad_input(format!("all nodes must share {place}, and {name} does not: {why}")))
            }));
            try_join_all(checks).await?;
        }
        if let Some(left) = catalog.settings.archive().as_ref().filter(|it| Some(&it.place) != place.as_ref())
        {
            self.leave(left).await;
        }
        self.node.propose(SettingCommand::SetArchive { place, mark, at_ms: now_ms() }.into()).await.map(drop)
    }

    /// Whether another voter finds the archive.
    async fn is_seen_by_a_voter(&self, place: &str) -> bool {
        let (consensus, catalog) = (&self.node.consensus, &self.node.consensus.local());
        let mut voters = consensus.status().voters;
        voters.retain(|it| catalog.is_up(*it) && consensus.holder().is_some_and(|me| me.node != *it));
        let sees = voters.into_iter().map(|voter| async move {
            let to = consensus.latest_addressee(catalog, voter);
            let seen = self.node.network.call(&to, &ReadMark(place.to_owned()), CHECK_TIME_MAX).await;
            matches!(seen, Ok(Ok(Some(mark))) if is_recorded_mark(catalog, &mark))
        });
        join_all(sees).await.contains(&true)
    }

    /// Marks a place as this cluster's, unless it has that mark already. Returns the mark.
    async fn take(&self, place: &str, catalog: &Catalog) -> anyhow::Result<String> {
        ensure!(
            place.len() <= PLACE_BYTES_MAX && !place.contains(char::is_control),
            "a place has at most {PLACE_BYTES_MAX} bytes, and no control characters"
        );
        match place.split_once("://") {
            Some((_, rest)) => ensure!(
                !rest.contains(['@', '?']),
                "a bucket is s3://BUCKET/PREFIX, with no @ or ?. Its keys belong in the nodes' environment"
            ),
            None => {
                ensure!(Path::new(place).is_absolute(), "expected an absolute path, or s3://BUCKET/PREFIX")
            }
        }
        let data = std::path::absolute(&self.node.config.data)?;
        ensure!(!Path::new(place).starts_with(data), "{place} is within a node's data directory");
        let (place, claim) = (place.to_owned(), Claim::of(&self.node));
        let awaited = catalog.settings.archive().clone().filter(|it| it.is_awaited && it.place != place);
        let (cluster, recorded) =
            (catalog.cluster, catalog.settings.archive().as_ref().and_then(|it| it.mark.clone()));
        let marked = blocking(move || {
            let archive = Archive::open_unattended(&place, true)?;
            let (found, new) = (archive.mark()?, format!("{}{:016x}\n", mark_of(cluster), fastrand::u64(..)));
            let is_marked = found.as_ref().is_some_and(|it| it.starts_with(&mark_of(cluster)));
            if !is_marked && archive.archiving_cluster()? == Some(cluster) {
                archive.set_mark(recorded.unwrap_or(new))?;
            } else if found.is_none() {
                ensure!(
                    archive.backups()?.is_empty(),
                    "{place} has backups, which an archive would delete; choose another place"
                );
                ensure!(
                    awaited.is_none(),
                    "the cluster has yet to be compared with its archive, which is not at {place}. \
                     To go on without it, and risk serving an old version, first run `tessera admin archive --off`"
                );
                archive.set_mark(new)?;
            }
            let mark = own_mark(&archive, &place, cluster)?;
            archive.renew_claim(&claim).map(|()| mark)
        });
        timeout(CHECK_TIME_MAX, marked).await.map_err(|_| anyhow::anyhow!("that place does not answer"))?
    }

    fn turns_to_write(&self, place: &str) -> Arc<Semaphore> {
        let mut writes = self.writes.lock();
        if writes.0 != place {
            let turns =
                ((self.node.config.memory_bytes / MEMORY_PER_WRITE_BYTES) as usize).clamp(1, WRITES_MAX);
            *writes = (place.to_owned(), Arc::new(Semaphore::new(turns)));
        }
        writes.1.clone()
    }

    /// A place that has this cluster's mark at this moment.
    async fn open(&self, place: &str) -> anyhow::Result<Arc<Archive>> {
        let (last, catalog) = (self.opened.lock().clone(), self.node.consensus.local());
        let name = place.to_owned();
        let archive = blocking(move || {
            let archive = match last.filter(|(opened, _)| *opened == name) {
                Some((_, archive)) => archive,
                None => Arc::new(Archive::open_unattended(&name, false)?),
            };
            let mark = match own_mark(&archive, &name, catalog.cluster) {
                Ok(mark) if is_recorded_mark(&catalog, &mark) => mark,
                Err(error) if crate::calls::is_silence(&error) => return Err(error),
                found => mend_mark(&archive, &catalog).map_or(found, Ok)?,
            };
            // Release 0.4 did not record the mark. A folder that it has marked by mistake has no backup.
            let needs_a_backup = catalog
                .settings
                .archive()
                .as_ref()
                .is_some_and(|it| it.mark.is_none() && it.backup.is_some());
            ensure!(
                is_recorded_mark(&catalog, &mark) && !(needs_a_backup && archive.backups()?.is_empty()),
                not_there(&name)
            );
            Ok(archive)
        });
        let archive =
            archive.await.map_err(|error| error.context(format!("on {}", self.node.config.advertise)))?;
        *self.opened.lock() = Some((place.to_owned(), archive.clone()));
        Ok(archive)
    }
}

/// How a cluster's mark begins. A random number follows, by which nodes tell that they see one and the same folder.
fn mark_of(cluster: u32) -> String {
    format!("This is the archive of tessera cluster {cluster}.\n")
}

fn is_recorded_mark(catalog: &Catalog, mark: &str) -> bool {
    let recorded = catalog.settings.archive().as_ref().and_then(|it| it.mark.as_deref());
    recorded.map_or_else(|| mark.starts_with(&mark_of(catalog.cluster)), |it| it == mark)
}

/// Writes the mark again, if the place has the very backup that the cluster has written last.
fn mend_mark(archive: &Archive, catalog: &Catalog) -> Option<String> {
    let state = catalog.settings.archive().as_ref().filter(|it| it.claim == ArchiveClaim::Held)?;
    let (mark, backup) = state.mark.clone().zip(state.backup.as_ref())?;
    (archive.backups().ok()?.contains(backup) && archive.set_mark(mark.clone()).is_ok()).then_some(mark)
}

fn not_there(place: &str) -> String {
    format!("the archive is not at {place}; mount it, or begin anew with `tessera admin archive {place}`")
}

fn own_mark(archive: &Archive, place: &str, cluster: u32) -> anyhow::Result<String> {
    let Some(mark) = archive.mark()? else { anyhow::bail!(not_there(place)) };
    ensure!(
        mark.starts_with(&mark_of(cluster)),
        "{place} is the archive of another cluster; choose another place"
    );
    Ok(mark)
}

impl Archive {
    /// Calls blocking methods from a task.
    async fn with<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let archive = self.clone();
        blocking(move || work(&archive)).await
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    spawn_blocking(work).await?
}

/// An error as any client may see it. A bucket's refusal may quote the key that it was shown.
fn without_keys(error: &anyhow::Error) -> String {
    let variables = ["AWS_SESSION_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"];
    let keys = variables
        .into_iter()
        .filter_map(|name| Some((name, std::env::var(name).ok().filter(|it| !it.is_empty())?)));
    let text = keys.fold(format!("{error:#}"), |text, (name, key)| text.replace(&key, &format!("${name}")));
    // What follows the code may be the whole request, with keys that came from elsewhere.
    let text = text.split_inclusive("</Code>").next().unwrap_or_default();
    text.chars().take(ERROR_CHARACTERS_MAX).collect()
}
