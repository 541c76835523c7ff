//! Drafts in history files and in backups.
//!
//! A draft that has been published or discarded leaves no record. But it has the id of a job, and so has each of its changes. So
//! [`DraftIds`] tell what has ended in a history from what that history never had.

use std::sync::Arc;

use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use tessera_api::{DraftIds, Link};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::runs::edition::renewed;
use crate::{Batch, Catalog, Draft, DraftChange, Event, JobId, Label, RulesId, ToDraft, Version};

/// No job has an id from here on.
const FIRST_MADE_UP_LINK: u64 = 1 << 62;

/// One change of a draft, as a history file has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftRecord {
    /// The draft's name, its owner, and when it was created.
    pub draft: ToDraft,
    /// The draft's id.
    pub id: u64,
    /// Of the change, among the draft's.
    pub position: usize,
    /// Tells it from a change at that position on another side of a fork. Release 0.4 gave none.
    #[serde(default)]
    pub link: Option<Link>,
    /// The draft's [`replaced_rules`](Draft::replaced_rules).
    #[serde(default)]
    pub replaced_rules: Option<RulesId>,
    /// The change.
    pub change: Arc<DraftChange>,
    /// Those of its chunks.
    pub labels: Vec<Label>,
}

impl DraftRecord {
    /// What its client may have been told.
    pub fn event(&self) -> Event {
        let Self { id, position, link, .. } = *self;
        Event::of_drafted(&self.draft.name, id, (position, link), self.change.saved_ms())
    }
}

impl Draft {
    /// See [`PublishedDraft::rules`](crate::PublishedDraft::rules).
    pub(super) fn rules_if_older(&self) -> Option<Vec<RulesId>> {
        let rules = self.changes.values().filter_map(|change| match &**change {
            DraftChange::Rules(rules) => Some(RulesId::of(rules)),
            _ => None,
        });
        // A repeated request leaves a link beyond the last change, so counting them would not do.
        self.changes.keys().any(|position| !self.links.contains_key(position)).then(|| rules.collect())
    }
}

impl DraftChange {
    /// The id and the record of its batch, if it is one.
    pub fn as_batch(&self) -> Option<(&String, &Batch)> {
        if let Self::Batch { id, record, .. } = self { Some((id, record)) } else { None }
    }

    /// It is 0 for all but batches.
    fn saved_ms(&self) -> u64 {
        self.as_batch().map_or(0, |(_, batch)| batch.source.saved_ms)
    }
}

impl Catalog {
    /// The drafts of clients.
    pub fn listed_drafts(&self) -> impl Iterator<Item = (&String, &Arc<Draft>)> {
        self.drafts.open.iter().filter(|(_, draft)| draft.scratch.is_none())
    }

    /// Other histories can tell by its id whether they have had the change.
    pub(crate) fn new_link_of_job(&mut self) -> Link {
        let id = self.new_job_id().0;
        self.drafts.ids_below = Some(self.files.next_job());
        Link { id, after: self.inputs.last_link() }
    }

    pub(super) fn link_next_change(&mut self, name: &str) {
        let (link, draft) = (self.new_link_of_job(), self.draft_mut(name));
        draft.links.insert(draft.changes.len(), link);
    }

    /// The changes of drafts that are new since the catalog `before`, or that differ.
    pub fn draft_records_since(&self, before: &Self) -> Vec<DraftRecord> {
        let (mut records, none) = (Vec::new(), Draft::default());
        for (name, draft) in self.listed_drafts() {
            let old = before.draft(name).ok().filter(|old| old.id == draft.id).unwrap_or(&none);
            // Every field is named, so that a new one is not left out of backups and salvages unawares.
            #[rustfmt::skip]
            let &Draft {
                id, ref owner, created_ms, ref changes, ref links, replaced_rules,
                // A restore computes these again.
                base: _, stranded: _, first_base: _, seen: _, base_sequence: _, room: _, preview: _, earlier_preview: _, positions: _,
                // And it goes without these.
                last_cancellation: _, refused_with: _, requests: _, reports: _, is_partial: _, scratch: _,
            } = &**draft;
            for difference in old.changes.diff(changes) {
                let (DiffItem::Add(&position, change) | DiffItem::Update { new: (&position, change), .. }) =
                    difference
                else {
                    continue;
                };
                let chunks = change.as_batch().into_iter().flat_map(|(_, batch)| &batch.chunks);
                let (name, sender) = (name.clone(), owner.clone());
                records.push(DraftRecord {
                    draft: ToDraft { name, sender, at_ms: created_ms, ..ToDraft::default() },
                    id,
                    position,
                    link: links.get(&position).copied(),
                    replaced_rules,
                    change: change.clone(),
                    labels: chunks.filter_map(|chunk| self.label(chunk.file)).collect(),
                });
            }
        }
        records
    }

    /// The drafts without changes that are new since the catalog `before`, with their ids.
    pub fn empty_drafts_since(&self, before: &Self) -> impl Iterator<Item = (ToDraft, u64)> {
        let is_known = |name, id| before.draft(name).is_ok_and(|old| old.id == id && old.changes.is_empty());
        let new =
            self.listed_drafts().filter(move |(name, it)| it.changes.is_empty() && !is_known(name, it.id));
        new.map(|(name, it)| {
            let (name, sender) = (name.clone(), it.owner.clone());
            (ToDraft { name, sender, at_ms: it.created_ms, ..ToDraft::default() }, it.id)
        })
    }

    /// What this catalog has had of drafts, with what it has taken back.
    pub fn draft_ids(&self) -> DraftIds {
        let end = self.drafts.ids_below.unwrap_or(self.files.next_job());
        let skipped = self
            .inputs
            .lost()
            .closed_jobs
            .iter()
            .chain(self.files.skipped_jobs())
            .filter(|ids| ids.start < end);
        let mut unknown = Vec::from_iter(skipped.cloned().chain(std::iter::once(end..u64::MAX)));
        for other in &self.inputs.lost().drafts_taken_back {
            let pairs =
                unknown.iter().flat_map(|ours| other.unknown.iter().map(move |theirs| (ours, theirs)));
            let common = pairs.map(|(ours, theirs)| ours.start.max(theirs.start)..ours.end.min(theirs.end));
            unknown = common.filter(|ids| !ids.is_empty()).collect();
        }
        // One that a restore has yet to bring has its id already, and has not ended.
        let coming = self.restored().into_iter().flat_map(|it| it.drafts.iter().map(|planned| planned.id));
        let open = self.listed_drafts().map(|(_, draft)| draft.id).chain(coming).collect();
        DraftIds { cluster: Some(self.cluster), open, unknown }
    }

    /// The same, and then those of the clusters that this one was restored from.
    pub fn all_draft_ids(&self) -> Vec<DraftIds> {
        let (own, mut all) = (self.draft_ids(), self.inputs.lost().drafts_inherited.clone());
        let is_open =
            |id: &u64| self.inputs.lost().ids_of_inherited.get(id).is_some_and(|id| own.open.contains(id));
        all.iter_mut().for_each(|ids| ids.open.retain(is_open));
        all.insert(0, own);
        all
    }

    /// Its own, if they differ from those of the catalog `before`.
    pub fn draft_ids_since(&self, before: &Self) -> Option<DraftIds> {
        let [old, new] = [before, self]
            .map(|it| (it.drafts.ids_below, it.drafts.ended, it.inputs.lost().drafts_taken_back.len()));
        (old != new)
            .then(|| self.draft_ids())
            .filter(|ids| !before.is_created() || *ids != before.draft_ids())
    }

    /// The ends of those of this catalog's drafts that have ended in another history.
    pub fn drafts_ended_in(&self, ids: &DraftIds) -> Vec<Event> {
        let ended = self.listed_drafts().filter(|(_, it)| ids.has_ended(it.id, None));
        let ended = ended.filter(|_| ids.may_be_of(Some(self.cluster)));
        ended.map(|(name, it)| Event::DraftEnded { draft: name.clone(), id: it.id }).collect()
    }

    /// Gives a link to a batch that release 0.4 has saved in a lost history, if its draft has ended here. Then only its upload shows that it is lost.
    pub fn link_older(&self, record: &mut DraftRecord) {
        let is_as_uploaded =
            record.change.as_batch().is_some_and(|(_, it)| it.purged.is_none() && it.replaces.is_none());
        if record.link.is_none()
            && is_as_uploaded
            && self.has_had_in_drafts(record.id)
            && !self.stays_a_draft(record.id)
        {
            let job = record.labels.first().map(|label| label.id.job.0);
            record.link = job.filter(|id| !self.has_had_in_drafts(*id)).map(|id| Link { id, after: 0 });
        }
    }

    /// The same for a withdrawal or rules. Those have no upload, and show that they are lost only if their draft was published without them.
    pub fn link_unpublished(&self, record: &mut DraftRecord) {
        if record.link.is_none() && self.was_published_without(record) == Some(true) {
            let id = FIRST_MADE_UP_LINK
                + xxh3_64_with_seed(&record.id.to_le_bytes(), record.position as u64) % FIRST_MADE_UP_LINK;
            record.link = Some(Link { id, after: 0 });
        }
    }

    /// `None` if the records that are open do not tell.
    fn was_published_without(&self, record: &DraftRecord) -> Option<bool> {
        let from_draft = |it: &&Arc<Version>| it.draft.as_ref().is_some_and(|draft| draft.id == record.id);
        let mut versions = self.runs.main().versions.values().rev();
        match &*record.change {
            DraftChange::Batch { .. } => None,
            DraftChange::Withdrawal(id) => {
                let (version, batch) = (versions.find(from_draft)?, self.inputs.batches().get(id)?);
                // The draft may have withdrawn its own batch of that id, since renamed.
                let is_it = |other: &String| {
                    other == id || Batch::first_id(other).is_some_and(|it| id.starts_with(it))
                };
                Some(
                    batch.withdrawn.is_none()
                        && batch.purged.is_none()
                        && !version.withdrawn.iter().any(is_it),
                )
            }
            DraftChange::Rules(rules) => {
                let version = versions.find(from_draft)?;
                if version
                    .draft
                    .as_ref()?
                    .rules
                    .as_ref()
                    .is_some_and(|all| !all.contains(&RulesId::of(rules)))
                {
                    return Some(true);
                }
                let before = versions.next()?;
                // A version may have taken over the date of the one before. Any other date is no later than its change of rules.
                let date = version.published_ms.filter(|date| Some(*date) > before.published_ms)?;
                let are_overruled =
                    self.changes().filter_map(Event::change_of_rules).any(|it| it.number >= date);
                Some(!are_overruled && renewed(rules) != renewed(self.rules_of(version)))
            }
        }
    }

    /// Whether a record says nothing new. One of a batch does if a purge has cut it otherwise than this catalog has it.
    pub fn has_drafted(&self, record: &DraftRecord) -> bool {
        let is_cut_otherwise = |(id, theirs): (&String, &Batch)| {
            let ours = self.batch_seen_from(Some(&record.draft.name), id);
            theirs.purged.is_some() && ours.is_some_and(|ours| **ours != *theirs)
        };
        !self.lacks(&record.event()) && !record.change.as_batch().is_some_and(is_cut_otherwise)
    }

    /// Whether this catalog has had a change, or the backup that it is restored from.
    pub(crate) fn has_heard_of_change(&self, record: &DraftRecord) -> bool {
        let is_inherited =
            |link: Link| self.inputs.lost().drafts_inherited.iter().any(|ids| ids.knows(link.id));
        match record.link.filter(|_| {
            !self.inputs.lost().drafts_inherited.is_empty() && self.inputs.lost().closed_jobs.is_empty()
        }) {
            Some(link) => is_inherited(link),
            None => !self.lacks(&record.event()),
        }
    }

    /// Whether this catalog has had the draft or the change with this id, or is taking it back.
    pub(crate) fn has_had_in_drafts(&self, id: u64) -> bool {
        let coming = self.restored().into_iter().flat_map(|it| &it.taken_back);
        !self.is_of_other_history(JobId(id))
            || self.inputs.lost().drafts_taken_back.iter().chain(coming).any(|ids| ids.knows(id))
    }

    /// The same for a change without a link.
    pub(crate) fn knows_drafted(&self, name: &str, id: u64, position: usize, saved_ms: u64) -> bool {
        match self.drafts.open.get(name).filter(|draft| draft.id == id) {
            Some(draft) => {
                !draft.links.contains_key(&position)
                    && draft.changes.get(&position).is_some_and(|change| change.saved_ms() == saved_ms)
            }
            None => self.has_had_in_drafts(id),
        }
    }
}
