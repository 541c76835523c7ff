//! Drafts: lists of changes that no version holds until they are published.
//!
//! Invariants: a draft's batches are not among the catalog's `batches`, so no live run, list or read comes upon them. Its changes
//! are only ever appended, so their number says which it has. No draft has the id of a live batch, which is the scope of
//! that batch's blank nodes.

mod catching_up;
mod command;
mod draft;
mod edits;
mod history;
mod ids;
mod lost_publications;
mod merging;
mod parts;
mod previews;
mod publication;
mod purge;
mod queue;
mod restoring;
mod runs;
mod scratch;
mod seen;

use std::sync::Arc;

use imbl::OrdMap;
use imbl::OrdSet;

pub use self::command::DraftCommand;
use self::draft::DRAFTS_MAX;
pub use self::draft::{Draft, DraftChange, DraftContents, DraftUpdate, ToDraft};
pub use self::history::DraftRecord;
pub use self::parts::DraftPart;
pub use self::previews::{Preview, is_preview};
pub use self::publication::{PublishedDraft, public_draft_id};
pub(crate) use self::purge::DraftPurge;
pub use self::purge::{DraftBatchKey, ToRewrite};
pub(crate) use self::queue::WaitingRun;
pub(crate) use self::restoring::RestoredDrafts;
pub use self::restoring::{AwaitedInDraft, BackedUpChange};
pub(crate) use self::runs::DraftRun;
pub use self::scratch::{is_scratch_draft, scratch_draft};
use crate::Catalog;
use crate::stored::stored_fields;

/// The changes that wait in drafts, and the closures that are made of them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Drafts {
    open: OrdMap<String, Arc<Draft>>,
    previews: OrdMap<u64, Arc<Preview>>,
    /// The run in the side slot.
    side: Option<DraftRun>,
    /// The runs that wait for that slot.
    run_queue: Vec<WaitingRun>,
    /// Rises with each change to any draft.
    changes: u64,
    ended: u64,
    /// The last [requests](crate::ToDraft::request) whose changes were discarded with their drafts.
    discarded_requests: imbl::Vector<u64>,
    purge: Option<Arc<DraftPurge>>,
    /// That of the last blocking of a term. It is made like those in drafts.
    last_block: Option<tessera_api::Link>,
    /// The same for the last purge that has found any drafts.
    last_purge: Option<tessera_api::Link>,
    /// Their ids, and those of all drafts and of their changes, are below this. Release 0.4 did not record it.
    ids_below: Option<u64>,
    /// Of each draft that a restore by release 0.4 has brought back whole: the restore's last version seen, and the draft's name and date.
    restored: OrdSet<(u64, String, u64)>,
}

stored_fields!(Drafts {
    optional open as "drafts" in OrdMap,
    optional previews in OrdMap,
    optional side,
    optional run_queue,
    optional changes as "draft_changes",
    optional ended as "drafts_ended",
    optional discarded_requests,
    optional purge as "draft_purge",
    optional last_block,
    optional last_purge as "last_purge_of_drafts",
    optional ids_below as "drafts_below",
    optional restored as "restored_drafts",
});

impl Drafts {
    /// The drafts, by their names.
    pub fn open(&self) -> &OrdMap<String, Arc<Draft>> {
        &self.open
    }

    /// The closures of drafts and datasets, by their numbers.
    pub fn previews(&self) -> &OrdMap<u64, Arc<Preview>> {
        &self.previews
    }

    pub(crate) fn side(&self) -> &Option<DraftRun> {
        &self.side
    }

    /// How many drafts have been published or discarded.
    pub fn ended(&self) -> u64 {
        self.ended
    }

    pub(crate) fn last_block(&self) -> &Option<tessera_api::Link> {
        &self.last_block
    }

    pub(crate) fn last_purge(&self) -> &Option<tessera_api::Link> {
        &self.last_purge
    }
}

impl Catalog {
    /// See [`has_same_history`](Self::has_same_history).
    #[rustfmt::skip]
    pub(crate) fn has_same_drafts(&self, other: &Self) -> bool {
        let Drafts {
            // History, and what changes only together with it.
            ended, open: _, ids_below: _,
            // A restore goes without these, and they quote no data.
            changes: _, discarded_requests: _, last_block: _, last_purge: _, restored: _,
            // Work in progress, which a purge ends or waits for.
            purge: _, previews: _, side: _, run_queue: _,
        } = &self.drafts;
        let id_of = |(_, draft): (&String, &Arc<Draft>)| draft.id;
        *ended == other.drafts.ended
            && other.draft_records_since(self).is_empty()
            // A draft without changes has no records.
            && self.listed_drafts().map(id_of).eq(other.listed_drafts().map(id_of))
    }

    /// For a catalog of release 0.4.
    pub(crate) fn note_older_drafts(&mut self) {
        self.drafts.ids_below.get_or_insert(self.files.next_job());
    }
}

/// Only for tests, which set their scenes with these.
#[doc(hidden)]
impl Drafts {
    pub fn stage_open(&mut self) -> &mut OrdMap<String, Arc<Draft>> {
        &mut self.open
    }
}
