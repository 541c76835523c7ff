//! Gives staged files and comparisons their room on the disk and in memory.
//!
//! A staged file can always be sent again. So those that are least likely to be saved make way before anything is refused, and a node
//! that cannot compare its files gives them up. It then takes no more of that release, so they go to other nodes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tessera_node::{Error, Node, priority};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Name;
use super::staged::Release;
use crate::Uploads;

/// A release that nobody has named for so long makes way on a disk that is short of room, and after the second time on a full one.
const ABANDONED_AFTER: (Duration, Duration) = (Duration::from_secs(1800), Duration::from_secs(60));
/// A node that has left a release takes part again after this time. If it lacked room, it does once it has a quarter more.
pub(super) const REFUSAL_LASTS: Duration = Duration::from_secs(600);
/// The slowest sender of a release seldom ends later than this after another.
const SENDERS_APART: Duration = Duration::from_secs(300);
/// What a comparison takes of a node's memory for each row of its share, and at least.
const MEMORY_BYTES_PER_ROW: u64 = 64;
const MEMORY_BYTES_MIN: u64 = 2 << 20;

/// A node works on a file for each core, within these bounds, while its cores are busy.
const FILES_AT_ONCE: (usize, usize) = (2, 8);
const LOOK_FOR_CORE_EVERY: Duration = Duration::from_millis(50);

/// The places of the files that a node works on first.
pub(super) fn places_for_files(node: &Node) -> Arc<Semaphore> {
    Semaphore::new(files_at_once(node)).into()
}

fn files_at_once(node: &Node) -> usize {
    node.config.workers.clamp(FILES_AT_ONCE.0, FILES_AT_ONCE.1)
}

/// Why a node takes no part in a release.
#[derive(Clone, Copy)]
pub(super) enum Lack {
    /// So many bytes were too few.
    Room(u64),
    Links,
}

/// For a part, or for a node's share in a comparison. Most of it is touched only for a huge structure of blank nodes.
pub(super) fn memory_bytes(node: &Node) -> usize {
    (node.config.memory().uploads / 2) as usize
}

/// Begins `work` on a thread that yields to look-ups, and ends with it. Those of a pool would each keep the memory that they have last had.
pub(super) fn on_own_thread<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    work: W,
) -> impl Future<Output = Result<T, Error>> + use<T, W> {
    let ((done, outcome), runtime) = (oneshot::channel(), priority::bulk_runtime());
    let begun = std::thread::Builder::new().name("release".into()).spawn(move || {
        priority::lower_for_bulk();
        let _runtime = runtime.enter();
        _ = done.send(work());
    });
    async move {
        begun.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        outcome.await.map_err(|_| Error::internal("a thread of a release has panicked"))
    }
}

fn no_room() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, "the disk has no room to compare the release")
}

impl Uploads {
    /// Whether this node is staging or comparing a release, or has staged files whose other senders may be about to end.
    pub fn is_in_release(&self) -> bool {
        self.staged.places.available_permits() < files_at_once(&self.node)
            || !self.staged.shares.lock().is_empty()
            || self.staged.has_any(|_, it| it.used.elapsed() < SENDERS_APART)
    }

    /// Waits until this node can compare so many `rows` beside the comparisons under way.
    pub(super) async fn memory_to_compare(&self, rows: u64) -> OwnedSemaphorePermit {
        let bytes = (MEMORY_BYTES_PER_ROW * rows).max(MEMORY_BYTES_MIN).min(memory_bytes(&self.node) as u64);
        self.staged.memory.take(bytes).await
    }

    /// A file's memory grows until it ends, so files that took turns at the cores would all be large at once. This waits until the file has
    /// a `place`, or a core is idle, as when the others' senders are slow.
    pub(super) async fn until_file_may_go_on(&self, place: &mut Option<OwnedSemaphorePermit>) {
        let idle = async {
            while self.cores.available_permits() == 0 {
                tokio::time::sleep(LOOK_FOR_CORE_EVERY).await;
            }
        };
        if place.is_none() {
            tokio::select! {
                biased;
                permit = self.staged.places.clone().acquire_owned() => *place = permit.ok(),
                () = idle => {}
            }
        }
    }

    /// Scratch files leave the disk's reserve alone. Those of the release with this `name` go before those that were idle when it began.
    pub(super) fn check_room(&self, name: &Name) -> io::Result<()> {
        let has_room = || self.node.files.store.room_bytes().map(|it| it > 0);
        loop {
            if has_room()? {
                return Ok(());
            } else if !self.staged.kept.make_way() {
                break;
            }
        }
        let (began, catalog) = (self.staged.with(name, |it| it.began), self.node.consensus.local());
        drop(
            self.staged
                .take_rows(|other, it| it.used < began && !catalog.inputs.parts().contains_key(&other.id)),
        );
        if has_room()? { Ok(()) } else { Err(no_room()) }
    }

    /// If the disk is short of the room for a night, drops the rows of the releases that have been followed by another, or abandoned.
    pub(super) async fn make_room(self: &Arc<Self>) {
        if !self.staged.has_rows() {
            return;
        }
        let (uploads, catalog) = (self.clone(), self.node.consensus.local());
        let make = self.node.files.on_disk(move |store| {
            let latest = uploads.staged.latest_beginnings();
            let is_spare = |name: &Name, it: &Release, after: Duration| {
                latest.get(&name.source()).is_some_and(|began| it.used < *began)
                    || (it.used.elapsed() > after && !catalog.inputs.parts().contains_key(&name.id))
            };
            let after = if store.room_bytes()? == 0 { ABANDONED_AFTER.1 } else { ABANDONED_AFTER.0 };
            if uploads.staged.has_any(|name, it| is_spare(name, it, after))
                && store.is_short_for_a_night(&catalog)?
            {
                drop(uploads.staged.take_rows(|name, it| is_spare(name, it, after)));
            }
            Ok(())
        });
        _ = make.await;
    }

    /// Fails if this node is to have no part in the release with this `name`.
    pub(super) fn check_may_take(&self, name: &Name) -> Result<(), Error> {
        self.node.check_disk()?;
        let room_bytes = self.node.files.store.room_bytes().map_err(Error::unavailable)?;
        match self.staged.with(name, |it| it.left).filter(|(at, _)| at.elapsed() < REFUSAL_LASTS) {
            Some((_, Lack::Room(bytes))) if room_bytes <= bytes / 4 * 5 => Err(Error::unavailable(no_room())),
            Some((_, Lack::Links)) => {
                Err(Error::unavailable("this node cannot reach all others to compare the release"))
            }
            _ => Ok(()),
        }
    }

    /// For an `error` of this node's own disk in a comparison. Another try would fail in the same way, if the files stayed here.
    pub(super) fn give_up_files(&self, name: &Name, error: &io::Error) {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let room_bytes = self.node.files.store.room_bytes().unwrap_or(0) + tessera_spill::scratch_bytes();
        // Beside others it may only have come at a bad time.
        let lack = (is_full && self.staged.is_alone(name)).then_some(Lack::Room(room_bytes));
        drop(self.staged.with(name, |it| it.leave(name, lack, error)));
    }
}
