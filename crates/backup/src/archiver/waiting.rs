//! Under `admin archive --wait`, holds an answer back until the archive has all that its node knows.
//!
//! It goes by the catalog's revision, and not by what a request has done. So it covers every kind of change, and a retry that finds its change made.
//!
//! A leader may say "archived" after it has lost the lead. That is still true: it adds at most one backup after its last check of
//! the term, and each of a later leader has all of that one, and comes after it in the [order of backups](crate::Place).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_node::Error;
use tessera_peer::Call;
use tokio::time::{Instant, sleep, timeout};

use super::Archiver;
use super::leader::Leader;

/// An answer waits this long for an archive that takes no file.
const STALL_TIME_MAX: Duration = Duration::from_secs(10);
/// The leader replies after this time at the latest, so that a node which waits turns to a new one.
const ASK_EVERY: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(50);

/// Asks the leader to archive a revision of the catalog of this group of voters.
#[derive(Serialize, Deserialize)]
struct Await {
    place: String,
    group: u64,
    revision: u64,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    Archived,
    /// The leader has had this many files written.
    Writing(u64),
    Stalled,
}

impl Call for Await {
    const NAME: &'static str = "archive.await";
    type Reply = Progress;
}

impl Archiver {
    /// Returns once the archive has all that this node has seen committed, or at once if the cluster does not wait for it.
    pub async fn wait(&self) -> Result<(), Error> {
        let consensus = &self.node.consensus;
        let (group, revision) = (consensus.group(), consensus.local().revision);
        let (mut moved_at, mut files) = (Instant::now(), None);
        while consensus.local().waits_for_archive() {
            if moved_at.elapsed() > STALL_TIME_MAX {
                let why = consensus.local().settings.archive().as_ref().and_then(|it| it.error.clone());
                return Err(Error::unavailable(format!(
                    "the archive lacks the latest changes{}. What the request has changed stays, but is not acknowledged: \
                     repeat it. To go on without waiting, run `tessera admin archive --no-wait`",
                    why.map(|it| format!(" ({it})")).unwrap_or_default()
                )));
            }
            match self.ask_leader(group, revision).await {
                Some(Progress::Archived) => break,
                Some(Progress::Writing(now)) if files.replace(now).is_some_and(|before| before != now) => {
                    moved_at = Instant::now()
                }
                _ => sleep(PAUSE).await,
            }
        }
        Ok(())
    }

    async fn ask_leader(&self, group: u64, revision: u64) -> Option<Progress> {
        let (consensus, catalog) = (&self.node.consensus, self.node.consensus.local());
        let to = consensus.latest_addressee(&catalog, consensus.status().leader?);
        let request = Await { place: catalog.settings.archive().as_ref()?.place.clone(), group, revision };
        drop(catalog);
        self.node.network.call(&to, &request, 4 * ASK_EVERY).await.ok()
    }

    pub(super) fn serve_waiting(self: &Arc<Self>) {
        let archiver = self.clone();
        self.node.network.handle(move |Await { place, group, revision }| {
            let leader = archiver.leader.lock().upgrade();
            let leader = leader.filter(|it| it.place == place && archiver.node.consensus.group() == group);
            async move {
                let Some(leader) = leader else { return Progress::Stalled };
                match timeout(ASK_EVERY, leader.archive_through(revision)).await {
                    Ok(Some(())) => Progress::Archived,
                    _ if leader.has_backup_failed.load(Relaxed) => Progress::Stalled,
                    _ => Progress::Writing(leader.archiver.files_written.load(Relaxed)),
                }
            }
        });
    }
}

impl Leader {
    async fn archive_through(&self, revision: u64) -> Option<()> {
        let (mut catalogs, mut archived) = (self.archiver.node.consensus.watch(), self.archived.subscribe());
        catalogs.wait_for(|it| it.revision >= revision).await.ok()?;
        // Most revisions change nothing that a backup has.
        while self.is_behind()
            && archived.borrow_and_update().as_ref().is_none_or(|it| it.revision < revision)
        {
            self.is_wanted.notify_one();
            archived.changed().await.ok()?;
        }
        Some(())
    }
}
