//! Whether the changes of a draft would do on the latest version what they did when they were made.

use std::sync::Arc;

use futures::FutureExt;
use tessera_catalog::{Catalog, DraftChange};

use crate::publication::Publication;
use crate::update_steps::Evaluation;
use crate::{Problem, Role};

impl Publication<'_> {
    pub fn check_records(&self, catalog: &Catalog) -> Result<(), Problem> {
        if catalog.draft(self.name)?.contents().rules.is_some() {
            self.caller.role.require(Role::Admin)?;
        }
        catalog.check_unchanged(self.if_match)?;
        match catalog.check_withdrawals(self.name) {
            Err(refusal) if !self.force => Err(self.refusal(&refusal.to_string())),
            _ => Ok(()),
        }
    }

    /// Evaluates each update that has read again, on the draft's new base and the changes before it.
    pub async fn check_updates(&self, catalog: &Catalog) -> Result<(), Problem> {
        for (&position, change) in &catalog.draft(self.name)?.changes {
            let DraftChange::Batch { id, record, update: Some(update) } = &**change else { continue };
            let has_same_rules =
                catalog.version(update.base).is_some_and(|it| it.rules == catalog.latest().rules);
            let is_withdrawn = || catalog.drafts[self.name].contents().withdrawn.contains(id);
            if (has_same_rules && !catalog.is_outdated(update.base) && catalog.has_all_changes(update.base))
                || is_withdrawn()
            {
                continue;
            }
            let Some(request) = &update.request else {
                // Whoever names the version has seen what the draft does to it.
                if self.if_match.is_some() {
                    continue;
                }
                return Err(self.refusal(&format!(
                    "a purge has erased the text of its update {id}, which therefore cannot be tried on version {0}. \
                     Look at `tessera diff --draft`, and publish with --if-match {0}",
                    catalog.latest().version
                )));
            };
            let request: &Arc<tessera_read::UpdateRequest> =
                &Arc::new(serde_json::from_str(request).map_err(Problem::internal)?);
            let Self { uploads, reads, caller, .. } = *self;
            let latest = Arc::new(reads.versions.open_in(catalog, None)?);
            let outline = &reads.queries.outline(latest, request.clone(), &caller.principal()).await?;
            let evaluation =
                &Evaluation { uploads, reads, caller, request, outline, id, names_graphs: false };
            let changes = |reader| evaluation.chunks(reader).boxed();
            if !reads.queries.has_same_effect((self.name, position), (id, record), request, changes).await? {
                return Err(self.refusal(&format!(
                    "its update {id} read version {}, and would have another effect on version {}. \
                     Withdraw that batch from the draft, and send the update again",
                    update.base,
                    catalog.latest().version
                )));
            }
        }
        Ok(())
    }
}
