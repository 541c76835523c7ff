//! The releases that wait for some of their senders. Only the nodes have the staged files, and may lose them. This record tells a part
//! that was lost from one that is late.
//!
//! Invariant: the sender whose part completes a record learns so. It then saves the release, or fails.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_api::{PARTS_WAIT_MS, Parted};

use crate::{Catalog, Refusal};

/// So long a record outlives its files, for a late sender to find.
const KEPT_MS: u64 = 30 * 24 * 3_600_000;
const RELEASES_MAX: usize = 256;

/// The senders of one release that have been told that their files are staged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// What they all agree on.
    pub release: Parted,
    /// A hash of each one's list of files, by its number.
    pub lists: BTreeMap<u32, u64>,
    /// The request of each sender that has found parts to be lost. Its retry must fail too.
    pub failed: BTreeMap<u32, u64>,
    /// When the last one came.
    pub at_ms: u64,
    /// Rises whenever one comes.
    pub arrivals: u64,
    /// The last sequence on record when the first one came. Release 0.6 did not note it.
    #[serde(default)]
    pub began_after: Option<u64>,
}

/// What can happen to the [`Parts`] of a release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their change")]
pub enum PartsChange {
    /// The sender with this `number` has staged the files of a `list`.
    Arrive { release: Parted, number: u32, list: u64, at_ms: u64 },
    /// The `request` of a `sender` has found these `parts` lost, and is to fail. They are awaited anew, unless there have been further `arrivals`.
    Lose { parts: Vec<u32>, sender: u32, request: u64, arrivals: u64 },
    /// The release has been saved.
    End,
}

impl Parts {
    /// The numbers of those that have yet to come.
    pub fn awaited(&self) -> Vec<u32> {
        (0..self.release.count).filter(|it| !self.lists.contains_key(it)).collect()
    }

    /// Whether the nodes may have dropped its files by now.
    pub fn has_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.at_ms + PARTS_WAIT_MS
    }
}

impl Catalog {
    /// The id of a release for the draft with this `name` that has had some of its parts, unless the draft has it by now, or a later one of its source.
    pub fn release_awaited_by(&self, name: &str) -> Option<(&String, &Parts)> {
        let draft = self.draft(name).ok()?;
        self.inputs.parts.iter().find(|(id, Parts { release, at_ms, .. })| {
            let stands_for_it = |(other, it): &(&String, &std::sync::Arc<crate::Batch>)| {
                it.source.is_replacing_file(other)
                    && it.source.graph == release.graph
                    && it.source.saved_ms > *at_ms
            };
            release.draft.as_deref() == Some(name)
                && self.batch_seen_from(Some(name), id).is_none()
                && !draft.contents().batches.iter().any(stands_for_it)
        })
    }

    /// For a draft that has ended. The next of its `name` does not wait for them.
    pub(crate) fn forget_parts_of(&mut self, name: &str) {
        let is_its = |it: &(&String, &Parts)| it.1.release.draft.as_deref() == Some(name);
        for id in Vec::from_iter(self.inputs.parts.iter().filter(is_its).map(|it| it.0.clone())) {
            self.inputs.parts.remove(&id);
        }
    }

    pub(crate) fn change_parts(&mut self, id: &str, change: &PartsChange) -> Result<(), Refusal> {
        let (began_after, all) = (Some(self.inputs.last_sequence), &mut self.inputs.parts);
        match change {
            &PartsChange::Arrive { ref release, number, list, at_ms } => {
                let mut parts = match all.get(id) {
                    Some(known) if known.release == *release => known.clone(),
                    Some(known) if known.lists.keys().any(|it| *it != number) => {
                        return Err(Refusal::OtherParts(known.release.difference_from(release).into()));
                    }
                    _ => {
                        let (lists, failed) = Default::default();
                        Parts { release: release.clone(), lists, failed, at_ms, arrivals: 0, began_after }
                    }
                };
                parts.lists.insert(number, list);
                (parts.at_ms, parts.arrivals) = (parts.at_ms.max(at_ms), parts.arrivals + 1);
                while let Some((oldest, its)) = all.iter().filter(|it| it.0 != id).min_by_key(|it| it.1.at_ms)
                {
                    let is_full = all.len() >= RELEASES_MAX && !all.contains_key(id);
                    match (is_full, its.has_expired(at_ms)) {
                        (true, false) => return Err(Refusal::TooManyParted(RELEASES_MAX)),
                        (false, _) if at_ms < its.at_ms + KEPT_MS => break,
                        _ => drop(all.remove(&oldest.clone())),
                    }
                }
                all.insert(id.to_owned(), parts);
            }
            PartsChange::Lose { parts, sender, request, arrivals } => {
                if let Some(known) = all.get_mut(id).filter(|it| it.arrivals == *arrivals) {
                    known.lists.retain(|number, _| !parts.contains(number));
                    known.failed.insert(*sender, *request);
                }
            }
            PartsChange::End => drop(all.remove(id)),
        }
        Ok(())
    }
}

#[test]
fn a_record_outlives_its_files_and_gives_way_only_once_those_have_expired() {
    let mut catalog = Catalog::default();
    let mut arrive = |id: usize, at_ms| {
        let release = Parted { graph: None, draft: None, again: false, count: 2 };
        let change = PartsChange::Arrive { release, number: 0, list: 0, at_ms };
        catalog.change_parts(&id.to_string(), &change).ok().map(|()| catalog.inputs.parts.len())
    };
    assert!((0..RELEASES_MAX).all(|id| arrive(id, 0) == Some(id + 1)));
    assert_eq!(arrive(RELEASES_MAX, PARTS_WAIT_MS - 1), None);
    assert_eq!(arrive(RELEASES_MAX, PARTS_WAIT_MS), Some(RELEASES_MAX));
    assert_eq!(arrive(0, KEPT_MS), Some(2));
}
