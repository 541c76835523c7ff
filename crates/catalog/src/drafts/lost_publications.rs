//! A backup of release 0.4 does not say which drafts have ended. But its versions name the drafts that they came from.
//!
//! A name and a date may mislead, so a change is taken out of a draft only if the restore puts it into effect anyway.

use super::restoring::Planned;
use crate::runs::edition::renewed;
use crate::{Catalog, DraftChange, History, RulesId, Version};

impl Planned {
    /// Takes out the withdrawals and rules of release 0.4 that a lost version has published. Says whether there is such a version.
    pub(super) fn take_out_published(
        &mut self,
        catalog: &Catalog,
        old: &History,
        first_lost: Option<u64>,
    ) -> bool {
        let is_its_own = |it: &&Version| {
            first_lost.is_some_and(|first| it.version >= first)
                && it.published_ms >= Some(self.draft.at_ms)
                && it.draft.as_ref().is_some_and(|draft| draft.name == self.draft.name)
        };
        let Some(version) = old.versions.iter().find(is_its_own) else { return false };
        if self.changes.first().is_none_or(|it| it.link.is_some())
            || old.drafts.iter().any(|it| it.record.id == self.id)
        {
            return false;
        }
        let mut sets = old.rule_sets.iter().chain(catalog.runs.rule_sets().values());
        let rules = sets.find(|it| RulesId::of(it) == version.rules).map(renewed);
        let last_rules = self.changes.iter().rposition(|it| {
            it.link.is_none() && matches!(&*it.change, DraftChange::Rules(own) if Some(renewed(own)) == rules)
        });
        let mut positions = 0..;
        self.changes.retain(|it| match (positions.next(), &*it.change) {
            _ if it.link.is_some() => true,
            (position, DraftChange::Rules(_)) => position > last_rules,
            (_, DraftChange::Withdrawal(id)) => {
                !old.batches.iter().any(|(other, it)| other == id && it.withdrawn.is_some())
            }
            (_, DraftChange::Batch { .. }) => true,
        });
        true
    }
}
