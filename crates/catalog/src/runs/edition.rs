//! What an upgrade does to the closures and rules of the release before.
//!
//! A run takes it for granted that the closure it extends is what this build would have made. So when the voters restart under another
//! *edition* of the reasoning, all versions so far become *outdated*. They stay readable as they were published.
//!
//! Invariant: nothing is built on an outdated closure. The next version is made from the batches, with this release's text of the
//! built-in rules, and so is the closure of a draft with an outdated base.

use std::sync::Arc;

use tessera_release::EDITION;
use tessera_rules::RuleFile;

use crate::{Catalog, Position, Report, Rules, RunState};

const UPGRADED: &str = "the cluster was upgraded";

/// `rules`, with this release's text of the built-in sets.
pub(crate) fn renewed(rules: &Rules) -> Rules {
    Some(Arc::new(RuleFile::renewed(rules))).filter(|new| new != rules).unwrap_or_else(|| rules.clone())
}

impl Catalog {
    /// Whether another release may have made a version, so that this one might not conclude the same.
    pub fn is_outdated(&self, version: u64) -> bool {
        (1..=self.runs.outdated_through).contains(&version)
    }

    /// The last such version, or 0.
    pub fn last_outdated(&self) -> u64 {
        self.runs.outdated_through
    }

    /// Whether the next version must be built from the batches.
    pub(crate) fn is_rebuild_due(&self) -> bool {
        self.runs.main.has_old_labels || self.is_outdated(self.latest().version)
    }

    /// Whether the rebuild after an upgrade has failed. A draft's closure is built from the batches too, and may take its place.
    pub fn has_rebuild_failed(&self) -> bool {
        let has_failed = |it: &Arc<Report>| matches!(it.state, RunState::Failed(_) | RunState::Runaway(_));
        let is_a_try = |it: &&Arc<Report>| it.version == self.next_version() && it.state != RunState::Running;
        let mut tries = self.runs.reports.values().filter(is_a_try);
        // A draft must not publish changes whose run has since been cancelled.
        (self.is_outdated(self.latest().version) && !self.is_restoring() && !self.runs.main.has_old_labels)
            && if self.do_changes_wait() {
                tries.next_back().is_some_and(has_failed)
            } else {
                tries.any(has_failed)
            }
    }

    /// The end of the live changes that wait for that rebuild, if any do. They were promised the next version, so the draft must take them along.
    pub fn stranded_changes(&self) -> Option<Position> {
        (self.has_rebuild_failed() && self.do_changes_wait()).then(|| self.position())
    }

    fn do_changes_wait(&self) -> bool {
        !self.has_all_changes(self.latest().version)
            || self.runs.main.rules != renewed(self.rules_of(self.latest()))
    }

    /// For voters that have restarted. Throws away the unpublished work of another edition.
    pub(crate) fn take_up_edition(&mut self) {
        if std::mem::replace(&mut self.runs.edition, EDITION) == EDITION {
            return;
        }
        self.runs.outdated_through = self.latest().version;
        self.give_up_publication(self.latest().published_ms.unwrap_or(0));
        self.drafts.open().clone().keys().for_each(|draft| self.forget_closure_of(draft, UPGRADED));
        // The release before may have kept no note of followers.
        self.inputs.assume_followers();
        if self.runs.main.run.is_some() {
            self.renew_rules();
            match self.running_purge() {
                Some(_) => self.rewrite_again(UPGRADED),
                None => self.start_over(UPGRADED),
            }
        }
    }

    /// For a run that begins. The catalog has the text of its rules, so that each version keeps those that made it.
    ///
    /// Nobody has asked for the change, so it overrules none of an operator's, not even one that was lost.
    pub(crate) fn renew_rules(&mut self) {
        if self.is_restoring() && self.runs.main.closures.is_empty() {
            // A backup does not say which release made its versions, which the updates in its drafts have read.
            self.runs.outdated_through = self.latest().version;
        }
        let rules = renewed(&self.runs.main.rules);
        if rules != self.runs.main.rules {
            self.runs.main.rules = rules;
            self.note_restored_rules();
        }
        for (name, dataset) in &self.runs.datasets.clone() {
            if let Some(rules) =
                dataset.rules.as_ref().map(renewed).filter(|it| dataset.rules.as_ref() != Some(it))
            {
                self.dataset_mut(name).rules = Some(rules);
            }
        }
    }
}
