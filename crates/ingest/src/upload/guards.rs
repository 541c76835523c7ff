//! What an upload must not change. Its rows are compared with the guards of its beginning, and it is saved only if those still stand.

use std::sync::Arc;

use tessera_api::{GraphPatterns, Source};
use tessera_catalog::Refusal;
use tessera_consensus::GuardCheck;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk};

use super::UploadState;
use crate::{Uploads, protection};

impl UploadState {
    pub(super) fn check_rows(&self, chunk: &Chunk) -> Result<(), Error> {
        self.writable.check_rows(chunk)?;
        if self.is_erasure && chunk.changes().any(|(action, ..)| action != Action::Delete) {
            return Err(Error::bad_input("an erasure is a patch that only deletes"));
        }
        self.protection.as_ref().map_or(Ok(()), |it| protection::check_rows(it, chunk))?;
        self.meaning.check_rows(chunk)
    }
}

impl Uploads {
    /// Refuses the batch of `source` once other terms are blocked, a graph that it may reach has become protected, or a purge may have hashed masks of its rows.
    pub(super) fn guard(self: &Arc<Self>, state: &UploadState, source: &Source) -> GuardCheck {
        let (uploads, blocked, protection) = (self.clone(), state.blocked.clone(), state.protection.clone());
        let batch = tessera_catalog::Batch { source: source.clone(), ..Default::default() };
        let last_purge = state.meaning.last_purge();
        Arc::new(move |now| {
            let is_protected = protection.as_ref().is_some_and(|before| {
                let mut new = now
                    .settings
                    .protection()
                    .patterns
                    .iter()
                    .filter(|it| before.patterns.binary_search(it).is_err());
                new.any(|pattern| batch.may_reach(&GraphPatterns(vec![pattern.clone()])))
            });
            let is_blocked =
                blocked.as_ref().is_some_and(|before| !before.has_same_orders(&uploads.filter(now)));
            let is_purged = last_purge.is_some_and(|it| it != now.inputs.last_purge().version);
            if is_protected || is_blocked || is_purged { Err(Refusal::GuardsChanged) } else { Ok(()) }
        })
    }
}
