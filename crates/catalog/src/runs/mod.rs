//! The rules, the versions, and the run that makes the next one.

pub(crate) mod attempts;
pub(crate) mod branch;
pub(crate) mod cancellations;
pub(crate) mod change_log;
pub(crate) mod changes;
pub(crate) mod changesets;
pub(crate) mod checkpoints;
pub(crate) mod command;
pub(crate) mod datasets;
pub(crate) mod edition;
mod edits;
mod keeping;
pub(crate) mod loading;
mod moves;
pub(crate) mod partition_count;
pub(crate) mod publication;
pub(crate) mod report;
pub(crate) mod rule_sets;
mod seal;
pub(crate) mod setbacks;
pub(crate) mod slots;
pub(crate) mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::OrdSet;

use crate::stored::stored_fields;
use crate::{Branch, Cancellations, Dataset, LayoutId, Placement, Report, RuleSets};

/// The rules, the versions, and the run that makes the next one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Runs {
    term: u64,
    main: Branch,
    rule_sets: RuleSets,
    layouts: BTreeMap<LayoutId, Arc<Placement>>,
    reports: OrdMap<u64, Arc<Report>>,
    /// The number of the last run in either slot, or 0 if only `reports` tells.
    last_run: u64,
    datasets: OrdMap<String, Arc<Dataset>>,
    edition: u8,
    /// The last version that is [outdated](Self::is_outdated).
    outdated_through: u64,
    /// The closures of tagged versions that have lost a segment. They cannot be read, but keep their other files, in case that one is found again.
    broken_versions: OrdSet<u64>,
    /// The versions that requests have named, and until when they are kept for that.
    named_until: BTreeMap<u64, u64>,
    cancellations: Cancellations,
    last_erasure: u64,
}

stored_fields!(Runs {
    required term,
    required main,
    required rule_sets in OrdMap,
    required layouts,
    required reports in OrdMap,
    optional last_run,
    optional datasets in OrdMap,
    optional edition,
    optional outdated_through,
    optional broken_versions,
    optional named_until,
    optional cancellations,
    optional last_erasure,
});

impl Runs {
    /// The term of the latest leader, who is the only one that may start attempts.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The closure that is published.
    pub fn main(&self) -> &Branch {
        &self.main
    }

    /// The rules of the versions on record.
    pub fn rule_sets(&self) -> &RuleSets {
        &self.rule_sets
    }

    /// Where the partitions of each layout in use belong.
    pub fn layouts(&self) -> &BTreeMap<LayoutId, Arc<Placement>> {
        &self.layouts
    }

    /// The reports of recent runs, the one in progress included.
    pub fn reports(&self) -> &OrdMap<u64, Arc<Report>> {
        &self.reports
    }

    /// The datasets, by their names.
    pub fn datasets(&self) -> &OrdMap<String, Arc<Dataset>> {
        &self.datasets
    }

    /// The [edition](tessera_release::EDITION) under which the voters last started. Releases up to 0.4 did not say.
    pub fn edition(&self) -> u8 {
        self.edition
    }

    pub(crate) fn broken_versions(&self) -> &OrdSet<u64> {
        &self.broken_versions
    }

    /// The last version that has taken in an erasure, or 0. That has redacted only the versions that had tags.
    pub(crate) fn last_erasure(&self) -> u64 {
        self.last_erasure
    }

    /// What no repeated request may undo.
    pub fn cancellations(&self) -> &Cancellations {
        &self.cancellations
    }

    /// See [`Catalog::has_same_history`](crate::Catalog::has_same_history).
    #[rustfmt::skip]
    pub(crate) fn has_same_history(&self, other: &Self) -> bool {
        let Self {
            // History, and what changes only together with it.
            main, rule_sets: _,
            // A restore goes without these. They quote the data, so `quotes` erases them.
            reports: _, datasets: _,
            // A restore goes without these too, and they quote no data.
            term: _, edition: _, outdated_through: _, layouts: _, broken_versions: _, named_until: _, last_run: _, cancellations: _,
            last_erasure: _,
        } = self;
        let Branch {
            // History.
            rules, versions, rules_in_force: _, pending: _,
            // These have data, and a purge drops them.
            closures: _, change_log: _,
            // These quote no data.
            run: _, dataset_run: _, has_old_labels: _, labels_from: _, next_draft: _, next_preview: _, checker: _, draft_kept_ms: _,
            empty_drafts: _,
        } = main;
        (versions, rules) == (&other.main.versions, &other.main.rules)
    }
}

/// Only for tests, which set their scenes with these.
#[doc(hidden)]
impl Runs {
    pub fn stage_main(&mut self) -> &mut Branch {
        &mut self.main
    }

    pub fn stage_edition(&mut self) -> &mut u8 {
        &mut self.edition
    }

    pub fn stage_layouts(&mut self) -> &mut BTreeMap<LayoutId, Arc<Placement>> {
        &mut self.layouts
    }
}
