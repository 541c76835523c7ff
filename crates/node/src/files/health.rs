//! Notices a disk that hangs or takes no writes. Its node still answers heartbeats, so nobody else can tell.
//!
//! The node may have nothing to write just now, or only something large that may well take long. So it also keeps
//! writing and syncing one byte, the *probe*, which even a very slow disk finishes quickly.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use tessera_disk as disk;
use tokio::time::sleep;

use crate::Node;

const PROBE: &str = "probe";
const PROBE_EVERY: Duration = Duration::from_secs(2);

pub(super) async fn keep_watching(node: Arc<Node>) {
    let refusal = Mutex::new(None);
    let keep_probing = async {
        loop {
            let path = node.config.data.join(PROBE);
            let failure = tokio::task::spawn_blocking(move || probe(&path).err()).await.ok().flatten();
            *refusal.lock() = failure.filter(is_fault).map(|error| format!("cannot be written: {error}"));
            sleep(PROBE_EVERY).await;
        }
    };
    let keep_looking = async {
        loop {
            sleep(disk::LOOK_EVERY).await;
            let hang = disk::hangs().then(|| "hangs".to_owned());
            node.disk_hangs.store(hang.is_some(), std::sync::atomic::Ordering::Relaxed);
            node.consensus.set_disk_fault(hang.or_else(|| refusal.lock().clone()));
        }
    };
    tokio::join!(keep_probing, keep_looking);
}

/// Writes in place, which needs no room, and does not make the file system commit other files.
fn probe(path: &Path) -> io::Result<()> {
    disk::watched(|| {
        let file = disk::create(&mut File::options(), path)?;
        // After a failure the next probe takes another sector.
        file.write_all_at(b"\n", 0).and_then(|()| file.sync_data()).inspect_err(|_| _ = fs::remove_file(path))
    })
}

/// A disk that is full is still of use, and running out of descriptors is no fault of the disk.
fn is_fault(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
        || matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied)
}
