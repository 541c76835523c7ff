//! The gate: a draft is published only if it brings no contradiction, and no violation of the shapes.

use std::sync::Arc;

use tessera_api::Contradictions;
use tessera_catalog::Catalog;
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
        let (since, preview, _until_done) = (draft.name.version, draft.version, draft.closure.clone());
        let contradictions = self.new_contradictions(since, draft).await?;
        Ok([contradictions, Vec::from_iter(self.new_violations(since, preview, failing).await?)].concat())
    }

    /// The same for the closures of datasets that [wait to be checked](Catalog::datasets_to_check). The shapes are about all graphs, and do not count.
    pub async fn objections_to_datasets(&self, catalog: &Catalog) -> Result<Vec<String>, Error> {
        let mut objections = Vec::new();
        for (name, latest, next) in catalog.datasets_to_check() {
            let found = self.new_contradictions(latest, self.versions.open_in(catalog, Some(next))?).await?;
            objections.extend(found.iter().map(|it| format!("into dataset {name} {it}")));
        }
        Ok(objections)
    }

    async fn new_contradictions(&self, since: u64, draft: VersionReader) -> Result<Vec<String>, Error> {
        let (catalog, preview) = (self.versions.node.consensus.local(), draft.version);
        let (base, same_ids) =
            (self.versions.open_in(&catalog, Some(since))?, catalog.have_same_ids(since, preview));
        let _stop = base.stop_on_drop();
        [&base, &draft].into_iter().for_each(VersionReader::mark_heavy);
        let memory_bytes = self.versions.admission.query_memory_bytes;
        let compare = move |later: &Closure| {
            VersionPair {
                from: (since, &base.closure.holding_at_most(memory_bytes)),
                to: (preview, later),
                same_ids,
            }
            .contradictions(Contradictions::EXAMPLES_MAX)
        };
        let describe = |Contradictions { rule, new, examples, .. }| {
            format!(
                "{new} new contradiction{} of {rule}: {}",
                if new == 1 { "" } else { "s" },
                examples.join(", ")
            )
        };
        Ok(draft.run(compare).await?.into_iter().filter(|it| it.new > 0).map(describe).collect())
    }
}
