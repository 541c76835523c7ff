//! What a backup records so that the sides of a forked history can be told apart, without numbers or clocks.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The place that a change got in one history. Both sides of a fork hand out the same sequence numbers, but never the same link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Tells it from any other.
    pub id: u64,
    /// That of the live batch before it, or 0 if none had a link.
    pub after: u64,
}

/// Which changes of one setting a change has known of, itself included. For each *era* it has the number of the last.
///
/// An era is a history from one recovery to the next, so it has no fork. Release 0.4 recorded none, and its changes count as of era 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionVector(Vec<(u64, u64)>);

impl VersionVector {
    /// The same, or if release 0.4 has left it empty, that of a change with this number.
    #[must_use]
    pub fn or_of(&self, number: u64) -> Self {
        if self.0.is_empty() && number > 0 { Self::of(0, number) } else { self.clone() }
    }

    /// That of a first change.
    pub fn of(era: u64, number: u64) -> Self {
        Self(vec![(era, number)])
    }

    /// Whether it has all that the other has.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(era, number)| self.0.iter().any(|own| own.0 == *era && own.1 >= *number))
    }

    /// All that either has.
    #[must_use]
    pub fn with(&self, other: &Self) -> Self {
        let mut all = [&self.0[..], &other.0].concat();
        all.sort_by(|one, other| other.cmp(one));
        all.dedup_by_key(|(era, _)| *era);
        Self(all)
    }
}

/// A change that a salvage has left out for one on another side of a fork, which only the clocks say was the later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of `Setting`, `PastShapes` and `RuleChange`")]
pub enum Overruled {
    /// Of a setting. It has the hash of the name.
    Setting { kind: crate::SettingKind, name: String, number: u64 },
    /// Of the shapes.
    Shapes { number: u64 },
    /// Of the rules.
    Rules { id: u64 },
}

/// A place in the order of batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `PastBatch`")]
pub struct PastPlace {
    pub batch: String,
    pub sequence: u64,
    pub link: Option<Link>,
}

/// If these sequence numbers and links are from both sides of a fork, the lowest number after it.
pub fn first_after_fork(places: impl Iterator<Item = (u64, Option<Link>)>) -> Option<u64> {
    let (mut numbers, mut followers) = (HashSet::new(), HashMap::new());
    let clashes = places.filter_map(|(sequence, link)| {
        let rival =
            link.and_then(|it| followers.insert(it.after, (it, sequence)).filter(|other| other.0 != it));
        // A backup made by 0.1 has no sequence numbers.
        let namesake = (!numbers.insert(sequence) && sequence > 0).then_some(sequence);
        rival.map(|it| it.1).or(namesake).map(|other| other.min(sequence))
    });
    clashes.min()
}

/// What a history has had of drafts. The ids of drafts and of their changes are never used on two sides of a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftIds {
    /// The cluster that has handed them out. Release 0.4 named none.
    #[serde(default)]
    pub cluster: Option<u32>,
    /// The drafts that it still had.
    pub open: BTreeSet<u64>,
    /// The ids that it had never had.
    pub unknown: Vec<Range<u64>>,
}

impl DraftIds {
    /// Stands for the cluster that another was restored from, if the backup did not name it.
    pub const UNNAMED_ANCESTOR: u32 = 0;

    /// Whether it has had the draft or the change with this id.
    pub fn knows(&self, id: u64) -> bool {
        !self.unknown.iter().any(|ids| ids.contains(&id))
    }

    /// Whether a draft had been published or discarded, after it had got that `change`.
    pub fn has_ended(&self, draft: u64, change: Option<Link>) -> bool {
        !self.open.contains(&draft) && self.knows(draft) && change.is_none_or(|link| self.knows(link.id))
    }

    /// Whether they may be of that cluster.
    pub fn may_be_of(&self, cluster: Option<u32>) -> bool {
        self.cluster.zip(cluster).is_none_or(|(own, other)| own == other)
    }
}
