//! What the saving of an edit, and a purge, ask the closures about corrections.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_node::Error;
use tessera_query::{CorrectedStructure, RowTerms};
use tessera_rdf::Chunk;
use tessera_writes::{Findings, row_key};

use super::Record;
use super::rows::Rows;
use crate::versions::Versions;

impl Versions {
    /// The sources' structures that the rows of an `edit` correct. It waits for no run, so it looks at the closures that there are:
    /// the last one of the edit's `draft`, and the latest version.
    pub async fn corrected_structures(
        self: Arc<Self>,
        draft: Option<String>,
        edit: Chunk,
    ) -> Result<Vec<CorrectedStructure>, Error> {
        let (catalog, edit) = (self.node.catalog().await?, Arc::new(edit));
        let previews = catalog
            .drafts
            .previews()
            .iter()
            .filter(|it| it.1.dataset.is_none() && Some(&it.1.draft) == draft.as_ref());
        let latest = Some(catalog.latest().version).filter(|it| *it > 0 && !catalog.needs_recomputing());
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for closure in previews.map(|it| *it.0).max().into_iter().chain(latest) {
            let edit = edit.clone();
            let found =
                self.open_in(&catalog, Some(closure))?.run(move |it| it.corrected_structures(&edit)).await?;
            all.extend(
                found
                    .into_iter()
                    .filter(|it| it.hook.as_ref().is_none_or(|it| seen.insert((it.graph, it.anchor)))),
            );
        }
        Ok(all)
    }

    /// How each of some `edits` stands in a `version`.
    pub async fn findings(self: Arc<Self>, version: u64, edits: Vec<Record>) -> Result<Vec<Findings>, Error> {
        let (catalog, mut all) = (self.node.consensus.local(), vec![Findings::default(); edits.len()]);
        let (purged, bases) =
            (self.purged_masks(&catalog, version).await?, Arc::new(self.bases(&catalog).await?));
        let mut rows = Rows::of(&self.node, &edits, &purged, &bases.keys().cloned().collect());
        while let Some((edited, owners)) = rows.next().await? {
            for row in self.judge(&catalog, version, &edited, &bases).await? {
                let own = &mut all[owners[row.at]];
                own.facts.extend(&row.facts);
                if let RowTerms::Text(terms) = &edited[row.at].terms
                    && !row.adds
                    && (!row.is_supplied || row.has_turned)
                {
                    let key = row_key(&row.graph, terms.each_ref().map(|it| it.as_bytes()));
                    own.gone.extend((!row.is_supplied).then_some(key));
                    own.moved.extend((row.has_turned || row.has_left).then_some(key));
                }
            }
        }
        Ok(all)
    }
}
