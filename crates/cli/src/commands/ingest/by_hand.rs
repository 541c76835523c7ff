//! Keeps an import from replacing a graph that was filled in another way.
//!
//! An import's IRI is whatever a downloaded file says. So it gets only a graph that holds nothing, or only what an import has put there.

use tessera_api::{Batch, BatchKind, ListedBatch};

use super::release::is_import;
use super::{Ingest, Upload, is_same_content};
use crate::exit::bad_input;

impl Ingest {
    /// Those of the `imports` of `file` that are to replace their graphs, and the sequence of the last batch that this takes into
    /// account. It leaves out any that the user has loaded there already, and fails if a graph holds something else of theirs.
    pub(super) fn permitted<'a>(
        &self,
        file: &Upload,
        imports: &'a [Upload],
    ) -> anyhow::Result<(Vec<&'a Upload>, u64)> {
        if imports.is_empty() {
            return Ok((Vec::new(), 0));
        }
        // In this order, so that each batch is either in the version or known to wait.
        let version = self.client.status()?.version;
        let mut batches = self.client.batches(usize::MAX)?;
        batches.sort_by_key(|it| it.batch.sequence);
        let sequence_of = |batch: Option<&ListedBatch>| batch.map_or(0, |it| it.batch.sequence);
        let last_published = sequence_of(batches.iter().rfind(|it| it.batch.version <= version));

        // Each with the sequence up to which nothing of the user's is in its graph.
        let mut permitted = Vec::new();
        for import in imports {
            let Some(graph) = import.named_graph().filter(|graph| Some(*graph) != file.named_graph()) else {
                return Err(refusal(
                    import,
                    "which is no graph of its own. Pass --no-imports, or another --graph",
                ));
            };
            let mut replacements = batches.iter().filter(|it| {
                it.source.kind == BatchKind::Replace && it.source.graph.as_deref() == Some(graph)
            });
            let last = replacements.clone().rfind(|it| it.withdrawn.is_none());
            let by_hand = last.filter(|it| !is_import(it) && it.batch.triples > 0);
            if let Some(saved) = by_hand
                && is_same_content(self.send(import, &saved.batch.batch, None))?
            {
                self.progress
                    .line(format!("<{graph}> was loaded from the same file by hand, and stays as it is"));
                continue;
            }
            let is_about_to_change =
                replacements.any(|it| it.withdrawn.unwrap_or(it.batch.version) > version);
            if !is_about_to_change && !self.client.has_graph(graph)? {
                permitted.push((import, last_published));
            } else if by_hand.is_none() && (is_about_to_change || last.is_some_and(is_import)) {
                permitted.push((import, sequence_of(last)));
            } else {
                return Err(taken(import));
            }
        }
        self.check_nothing_added(&permitted)?;
        Ok((permitted.into_iter().map(|(import, _)| import).collect(), sequence_of(batches.last())))
    }

    /// Each import comes with the sequence after which to look.
    fn check_nothing_added(&self, imports: &[(&Upload, u64)]) -> anyhow::Result<()> {
        let Some(earliest) = imports.iter().map(|(_, since)| *since).min() else { return Ok(()) };
        // Mostly one reading does for all graphs.
        let graphs = Vec::from_iter(imports.iter().filter_map(|(import, _)| import.named_graph()));
        let Some(first) = self.added_by_hand(&graphs, earliest)? else { return Ok(()) };
        for (&(import, since), graph) in imports.iter().zip(graphs) {
            if let Some(Batch { batch, .. }) = self.added_by_hand(&[graph], since.max(first.sequence - 1))? {
                let advice = format!(
                    "to which batch {batch} has added. Keep those triples in a graph of your own, and then empty this \
                    one or withdraw that batch. Otherwise pass --no-imports"
                );
                return Err(refusal(import, &advice));
            }
        }
        Ok(())
    }

    /// The first batch after the sequence `since` that adds to any of the `graphs`, and is no import.
    pub(super) fn added_by_hand(&self, graphs: &[&str], since: u64) -> anyhow::Result<Option<Batch>> {
        let adding = self.client.adding_to(graphs, since)?.into_iter().filter(|it| !is_import(it));
        Ok(adding.map(|it| it.batch).min_by_key(|it| it.sequence))
    }
}

fn taken(import: &Upload) -> anyhow::Error {
    let advice = "a graph that no import has filled. If that is what you want, first ingest this file yourself with that \
        --graph and --replace, or empty the graph. Otherwise pass --no-imports";
    refusal(import, advice)
}

fn refusal(Upload { path, graph, .. }: &Upload, why: &str) -> anyhow::Error {
    bad_input(format!(
        "{}: as an import it would replace <{}>, {why}",
        path.display(),
        graph.as_deref().unwrap_or_default()
    ))
}
