//! When a disk that is short of room may have old changes given up.
//!
//! They then go from every disk, and for good. So they stay if the other disks will do, and otherwise until the shortage has lasted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{Catalog, NodeId};

/// How long most disks must be short. Nothing may get done meanwhile.
const PATIENCE_FOR_MOST: Duration = Duration::from_secs(30);
/// How long a few must be, if the others are too few for the copies of a file.
const PATIENCE_FOR_FEW: Duration = Duration::from_secs(600);

/// How one disk stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// How much more may be written.
    pub left_bytes: u64,
    /// What [old versions](Catalog::old_version_bytes) take.
    pub old_bytes: u64,
}

/// What a node has seen of the others' disks since its own has been short.
#[derive(Default)]
pub struct Shortage {
    of_most_since: Option<Instant>,
    of_too_many_since: Option<Instant>,
}

impl Shortage {
    /// Whether changes must go to make room on the disk that is `own`. `others` are those of the usable nodes that have answered.
    pub fn look(
        &mut self,
        catalog: &Catalog,
        own: Room,
        others: &BTreeMap<NodeId, Room>,
        now: Instant,
    ) -> bool {
        // One that has less left than could be freed here is no substitute, even if it has no old version.
        let has_room = |room: &Room| room.left_bytes >= room.old_bytes.max(own.old_bytes);
        let roomy = Vec::from_iter(others.iter().filter(|(_, room)| has_room(room)).map(|(node, _)| *node));
        let are_most = 2 * roomy.len() < others.len() + 1;
        let are_too_many = catalog.machines_up(roomy)
            < catalog.settings.copies().batch.max(catalog.settings.copies().segment);
        let has_lasted = |since: &mut Option<Instant>, holds: bool, patience| {
            *since = holds.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now - since >= patience)
        };
        has_lasted(&mut self.of_most_since, are_most, PATIENCE_FOR_MOST)
            | has_lasted(&mut self.of_too_many_since, are_too_many, PATIENCE_FOR_FEW)
    }

    /// Whether changes will have to go if things stay as they were at the last look.
    pub fn is_pressing(&self) -> bool {
        self.of_most_since.or(self.of_too_many_since).is_some()
    }
}

#[test]
fn changes_go_only_if_the_others_will_not_do_and_the_shortage_has_lasted() {
    use crate::{Command, Profile};
    // (case, what is left on the other disks, the seconds after which changes go)
    let cases: [(_, &[u64], _); 8] = [
        ("one of five", &[9, 9, 9, 9], None),
        ("two of five", &[0, 9, 9, 9], None),
        ("three of five", &[0, 0, 9, 9], Some(30)),
        ("four of seven", &[0, 0, 0, 9, 9, 9], Some(30)),
        ("one of three", &[9, 9], Some(600)),
        ("one of two", &[9], Some(600)),
        ("another has hardly more", &[4, 9, 9], Some(600)),
        ("the only one", &[], Some(30)),
    ];
    for (case, left, expected) in cases {
        let profile = |disk: u64| {
            let name = disk.to_string();
            Profile {
                address: name.clone(),
                machine: name,
                zone: String::new(),
                workers: 1,
                disk,
                room_bytes: None,
                incarnation: 0,
            }
        };
        let (mut catalog, nodes) = (Catalog::default(), (0..=left.len() as u64).map(profile).collect());
        catalog.apply(&Command::Create { nodes, rules: Default::default() }).unwrap();
        let rooms = left.iter().map(|&left_bytes| Room { left_bytes, old_bytes: 0 });
        let (others, own) = ((1..).map(NodeId).zip(rooms).collect(), Room { left_bytes: 0, old_bytes: 5 });
        let (mut shortage, start) = (Shortage::default(), Instant::now());
        let must_go =
            |seconds: &u64| shortage.look(&catalog, own, &others, start + Duration::from_secs(*seconds));
        assert_eq!((0..1000).find(must_go), expected, "{case}");
    }
}
