//! The gate: a draft is published only if it brings no contradiction, and no violation of the shapes.

use std::sync::Arc;

use tessera_api::Contradictions;
use tessera_node::Error;
use tessera_query::{Closure, VersionPair};

use crate::queries::Queries;
use crate::versions::VersionReader;

impl Queries {
    /// Why the closure of a draft may not be published: what is wrong in it, and was not in its base.
    pub async fn objections(
        self: &Arc<Self>,
        draft: VersionReader,
        failing: Option<&mut crate::Failing>,
    ) -> Result<Vec<String>, Error> {
        let (catalog, since, preview) =
            (self.versions.node.consensus.local(), draft.name.version, draft.version);
        let (base, same_ids) =
            (self.versions.open_in(&catalog, Some(since))?, catalog.have_same_ids(since, preview));
        let _stop = base.stop_on_drop();
        [&base, &draft].into_iter().for_each(VersionReader::mark_heavy);
        let compare = move |later: &Closure| {
            VersionPair { from: (since, &base.bounded()), to: (preview, later), same_ids }
                .contradictions(Contradictions::EXAMPLES_MAX)
        };
        let describe = |Contradictions { rule, new, examples, .. }| {
            format!(
                "{new} new contradiction{} of {rule}: {}",
                if new == 1 { "" } else { "s" },
                examples.join(", ")
            )
        };
        let _until_done = draft.closure.clone();
        let contradictions = draft.run(compare).await?.into_iter().filter(|it| it.new > 0).map(describe);
        let contradictions = Vec::from_iter(contradictions);
        Ok([contradictions, Vec::from_iter(self.new_violations(since, preview, failing).await?)].concat())
    }
}
