//! Notes on the disk what this node has heard of each member's room for the catalog, so that one that is down still counts after
//! all the others have been restarted.
//!
//! The file is only a hint, and so is neither synced nor scrubbed. If it is lost or damaged, the node knows what the heartbeats tell.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use tessera_catalog::NodeId;
use tessera_disk as disk;
use tokio::time::sleep;

use crate::record_file::{DRAFT, read_uncached};
use crate::system::blocking;
use crate::{Consensus, checked};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(60);

type Rooms = BTreeMap<NodeId, u64>;
/// With the cluster, in which alone the nodes' ids have a meaning.
type Note = (Option<u64>, Rooms);

/// Those that were noted for this `cluster`, if any.
pub(crate) fn load(path: &Path, cluster: Option<u64>) -> Rooms {
    let note =
        read_uncached(path).and_then(|bytes| checked::decode::<Note>(&bytes, tessera_legacy::rooms)).ok();
    note.filter(|note| cluster.is_some() && note.0 == cluster).unwrap_or_default().1
}

fn save(path: &Path, note: &Note) -> std::io::Result<()> {
    let draft = path.with_extension(DRAFT);
    disk::create(File::options().truncate(true), &draft)?.write_all(&checked::encode(note))?;
    fs::rename(draft, path)
}

impl Consensus {
    pub(crate) async fn keep_noting_rooms(self) {
        let Some(path) = self.0.config.rooms.clone() else { return };
        let mut saved = None;
        loop {
            sleep(LOOK_EVERY).await;
            let note = (self.identity().cluster, self.0.catalog_rooms.lock().clone());
            if note.1.is_empty() || saved.as_ref() == Some(&note) {
                continue;
            }
            let path = path.clone();
            match blocking(move || save(&path, &note).map(|()| note)).await.and_then(|saved| saved) {
                Ok(note) => saved = Some(note),
                Err(error) => {
                    tracing::warn!(%error, "cannot note the members' rooms for the catalog");
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}

#[test]
fn only_a_sound_note_of_the_same_cluster_counts() {
    let folder = tempfile::tempdir().unwrap();
    let (path, rooms) = (folder.path().join("rooms"), Rooms::from([(NodeId(1), 5), (NodeId(2), 7)]));
    assert!(load(&path, Some(1)).is_empty() && load(folder.path(), Some(1)).is_empty());
    save(&path, &(Some(1), rooms.clone())).unwrap();
    assert_eq!(load(&path, Some(1)), rooms);
    assert!(load(&path, Some(2)).is_empty() && load(&path, None).is_empty());
    let sound = fs::read(&path).unwrap();
    for place in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[place] ^= 1;
        for damaged in [&flipped, &sound[..place]] {
            fs::write(&path, damaged).unwrap();
            assert!(load(&path, Some(1)).is_empty());
        }
    }
}
