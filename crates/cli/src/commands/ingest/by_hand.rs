//! Keeps an import from replacing a graph that was filled in another way.
//!
//! An import's IRI is whatever a downloaded file says. So it gets only a graph that holds nothing, or that an import has filled.

use std::io::{BufRead, BufReader};

use tessera_api::{BatchKind, ListedBatch};
use tessera_client::Method;

use super::release::is_import;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    /// Those of the `imports` of `file` that are to replace their graphs. It leaves out any that the user has loaded there
    /// already, and fails if a graph holds something else of theirs.
    pub(super) fn permitted<'a>(
        &self,
        file: &Upload,
        imports: &'a [Upload],
    ) -> anyhow::Result<Vec<&'a Upload>> {
        if imports.is_empty() {
            return Ok(Vec::new());
        }
        // In this order, so that each batch is either in the version or known to wait.
        let version = self.client.version(None)?.version;
        let mut batches = self.client.batches(usize::MAX)?;
        batches.retain(|it| it.withdrawn.is_none_or(|since| since > version));
        batches.sort_by_key(|it| it.batch.sequence);
        let is_waiting = |it: &ListedBatch| it.batch.version > version && it.withdrawn.is_none();

        let (mut permitted, mut unfilled) = (Vec::new(), Vec::new());
        for import in imports {
            let Some(graph) = import.named_graph().filter(|graph| Some(*graph) != file.named_graph()) else {
                return Err(refusal(
                    import,
                    "which is no graph of its own. Pass --no-imports, or another --graph",
                ));
            };
            let replaces = |it: &&ListedBatch| {
                it.source.kind == BatchKind::Replace && it.source.graph.as_deref() == Some(graph)
            };
            let last = batches.iter().filter(|it| it.withdrawn.is_none() || is_import(it)).rfind(replaces);
            match last {
                Some(last) if is_import(last) => {}
                Some(last) if last.batch.triples > 0 && self.has_content_of(import, last)? => {
                    self.progress
                        .line(format!("<{graph}> was loaded from the same file by hand, and stays as it is"));
                    continue;
                }
                Some(last) if is_waiting(last) && last.batch.triples > 0 => return Err(taken(import)),
                _ if !last.is_some_and(is_waiting) && self.client.has_graph(graph)? => {
                    return Err(taken(import));
                }
                _ => unfilled.push((import, last.map_or(0, |it| it.batch.sequence))),
            }
            permitted.push(import);
        }
        for batch in batches.iter().filter(|it| is_waiting(it) && it.source.kind != BatchKind::Replace) {
            let open = unfilled.iter().filter(|(_, emptied)| *emptied < batch.batch.sequence);
            self.check_adds_to_none(batch, &Vec::from_iter(open.map(|(import, _)| *import)))?;
        }
        Ok(permitted)
    }

    /// Under a used id a file takes no effect, and the cluster only compares it.
    fn has_content_of(&self, import: &Upload, saved: &ListedBatch) -> anyhow::Result<bool> {
        match self.send(import, &saved.batch.batch) {
            Err(error) if error.downcast_ref().and_then(tessera_client::Error::status) == Some(409) => {
                Ok(false)
            }
            outcome => outcome.map(|_| true),
        }
    }

    /// A quad may name any graph, so only the rows tell.
    fn check_adds_to_none(&self, waiting: &ListedBatch, imports: &[&Upload]) -> anyhow::Result<()> {
        if imports.is_empty() {
            return Ok(());
        }
        let rows =
            self.client
                .open(Method::GET, &["batches", &waiting.batch.batch, "content"], |request| request)?;
        for row in BufReader::new(rows).lines() {
            let row = row?;
            // Of a triple, only the object can have spaces. Here that is followed by another IRI.
            let rest =
                row.strip_prefix("A ").and_then(|terms| terms.splitn(3, ' ').nth(2)?.strip_suffix("> ."));
            if let Some((_, graph)) = rest.and_then(|rest| rest.rsplit_once(" <"))
                && let Some(import) = imports.iter().find(|it| it.named_graph() == Some(graph))
            {
                return Err(taken(import));
            }
        }
        Ok(())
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
