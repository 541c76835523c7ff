//! Which source a graph belongs to, once a source may own several.
//!
//! Invariant: a graph has one source at most, and a difference is saved only while its source still has all the graphs of its base.

use std::sync::Arc;

use tessera_api::{ReleasedGraphs, Source};
use tessera_node::Error;
use tessera_rdf::UNNAMED_GRAPH;
use tessera_writes::Sources;

use super::UploadState;
use crate::Uploads;
use crate::content::GRAPHS_MAX;

/// Refuses a release of the `source` with this IRI if another one owns any of these `graphs`.
pub(super) fn check_owners<'a>(
    sources: &Sources,
    source: &str,
    mut graphs: impl Iterator<Item = &'a str>,
) -> Result<(), Error> {
    let Some(head) = graphs.find_map(|it| sources.head(it).filter(|it| it.source != source)) else {
        return Ok(());
    };
    Err(Error::Conflict(format!(
        "nothing was saved: <{}> belongs to the source {}. To take it from that source, DROP it first",
        head.graph,
        head.source_name()
    )))
}

impl Uploads {
    /// Works out the graphs of a release of quads, once its rows have come, and checks that it may change them.
    pub(super) async fn released_graphs(
        &self,
        state: &UploadState,
        source: &str,
    ) -> Result<ReleasedGraphs, Error> {
        let sources = self.sources(&self.node.catalog().await?, state.draft.as_deref()).await?;
        let named = state.content.named_graphs();
        if named.len() > GRAPHS_MAX {
            return Err(Error::bad_input(format!(
                "nothing was saved: a release has {GRAPHS_MAX} graphs at most. Divide it among several sources"
            )));
        }
        check_owners(&sources, source, named.iter().map(String::as_str))?;
        let emptied = sources.graphs_of(source, u64::MAX).filter(|it| !named.contains(it)).collect();
        let graphs = ReleasedGraphs { named: named.into_iter().collect(), emptied };
        state.content.clear_graphs(graphs.named.iter().chain(&graphs.emptied));
        state.content.opening().iter().try_for_each(|chunk| state.check_rows(chunk)).map(|()| graphs)
    }

    /// For a `release` that is about to be saved. If it is of quads, gives the last sequence on record for which all that still holds.
    pub(super) async fn check_graphs(
        self: &Arc<Self>,
        state: &UploadState,
        release: &Source,
    ) -> Result<Option<u64>, Error> {
        if release.released_graphs().is_none() || !(state.meaning.is_compared || state.content.is_patch) {
            return Ok(None);
        }
        let catalog = self.node.catalog().await?;
        match self.sources(&catalog, state.draft.as_deref()).await?.misfit(release, u64::MAX) {
            None => Ok(Some(catalog.inputs.last_sequence())),
            Some(graph) if state.content.is_patch => Err(Error::Conflict(format!(
                "nothing was saved: <{graph}> has been taken from the source. Send a whole release"
            ))),
            Some(graph) => Err(Error::unavailable(format!(
                "the source of <{graph}> has changed meanwhile, so the release of <{}> must be compared again",
                release.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
            ))),
        }
    }
}
