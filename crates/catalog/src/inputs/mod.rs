//! What clients have saved: the batches in their order, their purges, and their return from backups.

pub(crate) mod batches;
pub(crate) mod cleaning;
pub(crate) mod command;
pub(crate) mod doubts;
mod edits;
pub(crate) mod fold;
pub(crate) mod followers;
pub(crate) mod fork;
mod heads;
pub(crate) mod ledger;
pub(crate) mod lost;
mod lost_folds;
pub(crate) mod lost_purges;
mod lost_resends;
pub(crate) mod lost_versions;
pub(crate) mod parts;
pub(crate) mod purge;
pub(crate) mod purge_step;
pub(crate) mod quotes;
pub(crate) mod refill;
pub(crate) mod restore;
pub(crate) mod rivals;
pub(crate) mod sequences;
pub(crate) mod sides;
pub(crate) mod unclaimed;
pub(crate) mod weight;

use std::sync::Arc;

use imbl::OrdMap;

use crate::stored::stored_fields;
use crate::{Batch, Followers, LastPurge, Ledger, LostHistory, Parts, Purge, Restore};

/// What clients have saved: the batches in their order, their purges, and their return from backups.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Inputs {
    batches: OrdMap<String, Arc<Batch>>,
    ledger: Arc<Ledger>,
    /// The memory of the records that wait for the next version, unless there are none.
    pending_bytes: u64,
    last_sequence: u64,
    /// Rises whenever the record of a replacement is written.
    replacements: u64,
    /// What the latest updates did, by their sequence numbers and ids.
    effects: OrdMap<(u64, String), tessera_api::Effect>,
    /// The id of the link of the last batch.
    last_link: u64,
    purge: Option<Purge>,
    last_purge: LastPurge,
    followers: Followers,
    restore: Option<Restore>,
    lost: Arc<LostHistory>,
    /// The hash of the graph of the largest source, and the rows of its last release.
    largest_source: (u64, u64),
    parts: OrdMap<String, Parts>,
}

stored_fields!(Inputs {
    required batches in OrdMap,
    optional ledger,
    optional pending_bytes,
    required last_sequence,
    optional replacements,
    required effects in OrdMap,
    optional last_link,
    optional purge,
    required last_purge,
    optional followers,
    optional restore,
    required lost,
    optional largest_source,
    optional parts in OrdMap,
});

impl Inputs {
    /// The open records of batches.
    pub fn batches(&self) -> &OrdMap<String, Arc<Batch>> {
        &self.batches
    }

    /// The releases of several senders that are not saved yet, by their ids.
    pub fn parts(&self) -> &OrdMap<String, Parts> {
        &self.parts
    }

    /// Where the other records of batches and versions are.
    pub fn ledger(&self) -> &Arc<Ledger> {
        &self.ledger
    }

    /// While this number stays the same, no graph gets a release.
    pub fn replacements(&self) -> u64 {
        self.replacements
    }

    /// That of the batch that was saved last.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub(crate) fn last_link(&self) -> u64 {
        self.last_link
    }

    /// The purge that has yet to publish.
    pub fn purge(&self) -> &Option<Purge> {
        &self.purge
    }

    /// The latest one that has.
    pub fn last_purge(&self) -> LastPurge {
        self.last_purge
    }

    /// What is known of the requests for changes.
    pub fn followers(&self) -> &Followers {
        &self.followers
    }

    /// How many rows the largest source had in its last release.
    pub fn largest_release(&self) -> u64 {
        self.largest_source.1
    }

    /// The latest restore, if any.
    pub fn restore(&self) -> &Option<Restore> {
        &self.restore
    }

    /// History that nodes have shown the catalog to lack.
    pub fn lost(&self) -> &Arc<LostHistory> {
        &self.lost
    }

    /// See [`Catalog::has_same_history`](crate::Catalog::has_same_history).
    #[rustfmt::skip]
    pub(crate) fn has_same_history(&self, other: &Self) -> bool {
        let Self {
            // History, and what changes only together with it.
            batches, ledger, lost, last_purge: _, last_sequence: _, last_link: _,
            // A restore goes without these, and they quote no data.
            followers: _, pending_bytes: _, effects: _, largest_source: _, replacements: _, parts: _,
            // Work in progress, which a purge ends or waits for.
            purge: _, restore: _,
        } = self;
        (batches, ledger, lost) == (&other.batches, &other.ledger, &other.lost)
    }
}

/// Only for tests, which set their scenes with these.
#[doc(hidden)]
impl Inputs {
    pub fn stage_batches(&mut self) -> &mut OrdMap<String, Arc<Batch>> {
        &mut self.batches
    }

    pub fn stage_restore(&mut self) -> &mut Option<Restore> {
        &mut self.restore
    }

    pub fn stage_last_purge(&mut self) -> &mut LastPurge {
        &mut self.last_purge
    }
}
