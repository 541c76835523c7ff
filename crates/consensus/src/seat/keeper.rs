//! A node's seats, past and present: the steps of [`recovery`](crate::recovery) as each node takes them.
//!
//! Invariants: a node has at most one live seat. The log of an earlier one is deleted only once the node
//! has a later log on disk, so the best log that it can show never lacks what it helped to commit.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tessera_faults::failpoint;

use super::{Seat, disk};
use crate::calls::Request;
use crate::recovery::{Epoch, SeatId, Standing};
use crate::replica::Replica;
use crate::{Consensus, Damage, Error, blocking, random, record_file};

/// Locked for the whole of each step.
pub struct Keeper {
    /// The best log of an earlier seat, with all its entries applied.
    earlier: Option<Replica>,
    /// False if that log's last entries never reached the disk, which is then not damaged for lacking them.
    is_stored: bool,
    /// The one group that the node may help to found. A restart or a new seat takes the offer back.
    fenced_for: Option<Epoch>,
    is_tidy: bool,
    is_stopped: bool,
}

impl Keeper {
    pub fn load(dir: &Path) -> io::Result<Self> {
        files_ending(dir, record_file::DRAFT)?.into_iter().try_for_each(fs::remove_file)?;
        Ok(Self {
            earlier: best_log(dir)?,
            is_stored: true,
            fenced_for: None,
            is_tidy: false,
            is_stopped: false,
        })
    }
}

fn seat_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    files_ending(dir, "seat")
}

fn new_seat_file(dir: &Path) -> PathBuf {
    dir.join(format!("{:016x}.seat", random()))
}

fn files_ending(dir: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|ending| ending == extension)).collect())
}

/// Deletes the logs that are no better. A damaged log counts as the one stale disk that recovery allows for.
fn best_log(dir: &Path) -> io::Result<Option<Replica>> {
    let mut logs = Vec::new();
    for path in seat_files(dir)? {
        match disk::load(&path) {
            Ok(replica) => logs.push((replica, path)),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => tracing::error!(%error, path = %path.display(), "cannot read a log of the catalog"),
        }
    }
    logs.sort_by_key(|(replica, _)| replica.as_ref().map(|replica| (replica.epoch, replica.applied)));
    let best = logs.pop().and_then(|(replica, _)| replica);
    logs.into_iter().try_for_each(|(_, path)| fs::remove_file(path))?;
    Ok(best)
}

/// If no file but the `live` one holds the log of an earlier seat any more, puts a good one in their place.
fn scrub_earlier_log(dir: &Path, live: Option<PathBuf>, earlier: Replica) -> Option<io::Result<()>> {
    let mut files = seat_files(dir).ok()?;
    files.retain(|path| Some(path) != live.as_ref());
    let is_as_good = |log: Replica| (log.epoch, log.applied) >= (earlier.epoch, earlier.applied);
    if files.iter().any(|path| disk::load(path).ok().flatten().is_some_and(is_as_good)) {
        return None;
    }
    Some(disk::save(&new_seat_file(dir), earlier).and_then(|()| files.iter().try_for_each(fs::remove_file)))
}

/// Leaves no file but the `live` one with anything that the purge of `version` erased. The log of an earlier seat stays as good
/// as it was, for recovery: only its reports change.
fn erase_earlier_log(
    dir: &Path,
    live: Option<PathBuf>,
    earlier: Option<Replica>,
    version: u64,
) -> io::Result<()> {
    let mut files = seat_files(dir)?;
    files.retain(|path| Some(path) != live.as_ref() && !disk::starts_after_purge(path, version));
    if let Some(earlier) = earlier.filter(|_| !files.is_empty()) {
        disk::save(&new_seat_file(dir), earlier)?;
    }
    files.iter().try_for_each(fs::remove_file)
}

impl Consensus {
    /// Returns once this node's logs of the catalog quote nothing that the purge of `version` erased.
    pub async fn erase_logs(&self, version: u64) -> Result<(), Error> {
        let (mut keeper, seat) = (self.0.keeper.lock().await, self.seat());
        if let Some(seat) = &seat {
            if seat.log.snapshot().is_none_or(|snapshot| snapshot.catalog.last_purge.version < version) {
                return Err(Error::unavailable("this node's log has not reached the purge"));
            }
            seat.log.flush().await?;
        }
        if let Some(earlier) = keeper.earlier.as_mut().filter(|it| it.catalog.last_purge.version < version) {
            Arc::make_mut(&mut earlier.catalog).erase_reports();
        }
        let (dir, live) = (self.0.config.dir.clone(), seat.map(|seat| seat.log.path.clone()));
        let earlier = keeper.earlier.clone();
        Ok(blocking(move || erase_earlier_log(&dir, live, earlier, version)).await??)
    }

    /// The live seat.
    pub(crate) fn seat(&self) -> Option<Arc<Seat>> {
        self.0.seat.borrow().clone()
    }

    /// The best log that this node has.
    pub(crate) async fn standing(&self) -> Option<Standing> {
        self.best_standing(&*self.0.keeper.lock().await)
    }

    /// Gives up a seat that has failed or whose group has been succeeded, and deletes superseded logs.
    pub(crate) async fn tend_seat(&self) -> Result<(), Error> {
        let mut keeper = self.0.keeper.lock().await;
        let Some(seat) = self.seat() else { return Ok(()) };
        if seat.raft.metrics().borrow_watched().running_state.is_err() || seat.epoch < self.position().epoch {
            return self.vacate(&mut keeper).await;
        }
        if !keeper.is_tidy
            && let Some(standing) = seat.log.standing()
            && keeper.earlier.as_ref().is_none_or(|earlier| Standing::of(earlier).rank() <= standing.rank())
        {
            seat.log.flush().await?;
            let others =
                seat_files(&self.0.config.dir)?.into_iter().filter(move |path| *path != seat.log.path);
            blocking(|| others.into_iter().try_for_each(fs::remove_file)).await??;
            (keeper.earlier, keeper.is_stored, keeper.is_tidy) = (None, true, true);
        }
        Ok(())
    }

    /// Checks the files of the live seat and of the best earlier one.
    pub(crate) async fn scrub_logs(&self) -> Vec<Damage> {
        let mut repairs = Vec::new();
        // Outside the lock, so that a slow disk does not keep a voter from answering a survey.
        if let Some(seat) = self.seat() {
            repairs.extend(seat.log.scrub().await);
        }
        let mut keeper = self.0.keeper.lock().await;
        if let Some(earlier) = keeper.earlier.clone() {
            let (dir, live) = (self.0.config.dir.clone(), self.seat().map(|seat| seat.log.path.clone()));
            let repair = blocking(move || scrub_earlier_log(&dir, live, earlier)).await.ok().flatten();
            match keeper.is_stored {
                true => repairs.extend(repair),
                false => keeper.is_stored = repair.is_none_or(|written| written.is_ok()),
            }
        }
        repairs.into_iter().map(|repair| Damage::new("the catalog's log", repair)).collect()
    }

    pub(crate) async fn leave_for_good(&self) {
        let mut keeper = self.0.keeper.lock().await;
        keeper.is_stopped = true;
        if let Some(seat) = self.0.seat.send_replace(None) {
            seat.stop().await;
        }
    }

    fn best_standing(&self, keeper: &Keeper) -> Option<Standing> {
        let live = self.seat().and_then(|seat| seat.log.standing());
        keeper.earlier.iter().map(Standing::of).chain(live).max_by_key(Standing::rank)
    }

    /// The latest group in which this node has or had a seat.
    fn latest_epoch(&self, keeper: &Keeper) -> Option<Epoch> {
        self.seat().map(|seat| seat.epoch).max(keeper.earlier.as_ref().map(|earlier| earlier.epoch))
    }

    async fn vacate(&self, keeper: &mut Keeper) -> Result<(), Error> {
        if keeper.is_stopped {
            return Err(Error::unavailable("the node is stopping"));
        }
        if let Some(seat) = self.0.seat.send_replace(None) {
            keeper.is_stored &= seat.stop().await;
            // Memory holds all that the file does, and needs neither room nor a healthy disk to be read.
            let logs = keeper.earlier.take().into_iter().chain(seat.log.replay());
            keeper.earlier = logs.max_by_key(|replica| (replica.epoch, replica.applied));
        }
        Ok(())
    }

    async fn sit(
        &self,
        keeper: &mut Keeper,
        seat: (Epoch, SeatId),
        state: Option<Replica>,
    ) -> Result<(), Error> {
        self.vacate(keeper).await?;
        (keeper.fenced_for, keeper.is_tidy) = (None, false);
        self.belong_to(seat.0.cluster).await?;
        let dir = self.0.config.dir.clone();
        let path = new_seat_file(&dir);
        // Keeps the files of seats that fail one after another from piling up.
        blocking(move || best_log(&dir)).await??;
        let seat = Seat::start(path, seat, state, self.0.network.clone()).await?;
        tracing::info!(epoch = seat.epoch.count, "took a seat");
        self.0.seat.send_replace(Some(Arc::new(seat)));
        Ok(())
    }
}

/// The leader asks a node for a seat in its group. The reply is the node's live seat, or a new, empty one.
#[derive(Clone, Serialize, Deserialize)]
pub struct TakeSeat {
    pub epoch: Epoch,
    /// The process that is meant, so that the seat is where the leader thinks.
    pub incarnation: u64,
}

impl Request for TakeSeat {
    const NAME: &'static str = "seat.take";
    type Reply = SeatId;

    async fn answer(self, node: Consensus) -> Result<SeatId, Error> {
        let mut keeper = node.0.keeper.lock().await;
        node.check_cluster(self.epoch.cluster)?;
        if self.incarnation != node.0.profile.incarnation || node.latest_epoch(&keeper) > Some(self.epoch) {
            return Err(Error::unavailable("the request is out of date"));
        }
        if let Some(seat) = node.seat().filter(|seat| seat.epoch == self.epoch) {
            return Ok(seat.id);
        }
        let id = random();
        node.sit(&mut keeper, (self.epoch, id), None).await?;
        failpoint("seat-taken");
        Ok(id)
    }
}

/// The leader has no more use for a seat.
#[derive(Clone, Serialize, Deserialize)]
pub struct Vacate(pub Epoch, pub SeatId);

impl Request for Vacate {
    const NAME: &'static str = "seat.vacate";
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        let mut keeper = node.0.keeper.lock().await;
        if node.seat().is_some_and(|seat| (seat.epoch, seat.id) == (self.0, self.1)) {
            node.vacate(&mut keeper).await?;
        }
        Ok(())
    }
}

/// Give up any seat, promise to found nothing below this epoch, and show your best log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    /// The process that was surveyed.
    pub incarnation: u64,
}

impl Request for Fence {
    const NAME: &'static str = "seat.fence";
    type Reply = Option<Replica>;

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        let mut keeper = node.0.keeper.lock().await;
        node.check_cluster(self.epoch.cluster)?;
        let bound = node.latest_epoch(&keeper).max(Some(node.identity().promised));
        if self.incarnation != node.0.profile.incarnation || bound >= Some(self.epoch) {
            return Err(Error::unavailable("another node is founding the group"));
        }
        node.remember(|identity| identity.promised = self.epoch).await?;
        node.vacate(&mut keeper).await?;
        keeper.fenced_for = Some(self.epoch);
        failpoint("recovery-fenced");
        Ok(keeper.earlier.clone())
    }
}

/// Take a seat in the group that you were fenced for, starting from this state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Found(pub Replica);

impl Request for Found {
    const NAME: &'static str = "seat.found";
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        let mut keeper = node.0.keeper.lock().await;
        if keeper.fenced_for != Some(self.0.epoch) {
            return Err(Error::unavailable("another node is founding the group"));
        }
        node.sit(&mut keeper, (self.0.epoch, node.0.profile.incarnation), Some(self.0)).await?;
        failpoint("recovery-founded");
        Ok(())
    }
}
