//! Whether a file that has been saved is applied anew.
//!
//! An edit, a correction or an erasure is no reason: the same file would only take it back. A file is due again once another has replaced
//! its graph, as when one goes back to an earlier release, or once an earlier file of the same command has undone it.

use std::collections::BTreeSet;

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ERASURE_PREFIX, ListedBatch, Part};
use tessera_rdf::{Action, BadLines, Format, Source, UNNAMED_GRAPH, graph_iri};

use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    /// For a file whose last batch is `saved`.
    pub(super) fn is_due_again(&self, upload: &Upload, saved: &Batch) -> anyhow::Result<bool> {
        let record = self.record_of(&saved.batch)?;
        let (record, name) = (record.context("its batch is no longer listed")?, upload.path.display());
        let is_withdrawn = record.withdrawn.is_some();
        // It is refused, with the advice to give it an `--id`.
        if is_withdrawn && !upload.is_import {
            return Ok(false);
        }
        let undoing = self.undoing(upload, &saved.batch)?;
        if undoing.is_empty() && !is_withdrawn {
            return Ok(false);
        }
        let may_be_erased = ((is_withdrawn && record.purged.is_some())
            || undoing.iter().any(|other| may_be_erasure(other, &record)))
            && self.adds_any(upload)?;
        let risk = format!("{name} was saved before an erasure, and might bring back what that erased");
        // An empty file with `--force` is no delivery, but the way to empty a graph.
        if self.args.again || (self.args.force && saved.triples == 0) {
            if may_be_erased {
                self.progress.line(risk);
            }
            return Ok(true);
        }
        let cause = match self.superseding(upload, &record, undoing)? {
            Some(cause) => format!("batch {cause} has taken its place"),
            None if is_withdrawn => "its batch has been withdrawn".to_owned(),
            None => {
                self.progress.line(format!(
                    "{name} has not changed, so later changes to its triples stay. To apply it over them, pass --again"
                ));
                return Ok(false);
            }
        };
        if may_be_erased {
            return Err(bad_input(format!(
                "{risk}. Take that out of the file. If no file of this command has any of it, pass --again"
            )));
        }
        self.progress.line(format!("{name} is due again, since {cause}"));
        Ok(true)
    }

    fn record_of(&self, id: &str) -> anyhow::Result<Option<ListedBatch>> {
        Ok(self.client.batches_beginning(id)?.into_iter().find(|it| it.batch.batch == id))
    }

    /// A patch that only deletes can bring nothing back.
    fn adds_any(&self, upload: &Upload) -> anyhow::Result<bool> {
        if self.format_of(upload)?.0 != Format::Patch {
            return Ok(true);
        }
        let source = Source::open(std::slice::from_ref(&upload.path), BadLines::Skip)?;
        while let Some(chunk) = source.next_chunk()? {
            if chunk.changes().any(|(action, ..)| action == Action::Add) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The batches that have undone some of the batch `id`, or may have.
    fn undoing(&self, upload: &Upload, id: &str) -> anyhow::Result<Vec<ListedBatch>> {
        let mut undoing = self.client.undone_by(id, usize::MAX)?;
        // A draft may have published the same batch once more.
        undoing.retain(|other| tessera_catalog::Batch::first_id(&other.batch.batch) != Some(id));
        // A later file of this command is meant to undo it.
        for file in &self.uploads[upload.position + 1..] {
            if !undoing.is_empty() && file.id.is_none() {
                let own = self.derived_id(file)?;
                undoing.retain(|other| !other.batch.batch.starts_with(own));
            }
        }
        Ok(undoing)
    }

    /// The id of one of the `undoing` batches that makes the file due.
    fn superseding(
        &self,
        upload: &Upload,
        own: &ListedBatch,
        mut undoing: Vec<ListedBatch>,
    ) -> anyhow::Result<Option<String>> {
        // A confined token may be told only that there are some.
        if undoing.iter().any(|it| it.batch.batch.is_empty()) {
            let later =
                self.client.replacements()?.into_iter().filter(|it| it.batch.sequence > own.batch.sequence);
            undoing.extend(later.filter(|it| it.withdrawn.is_none()));
        }
        let earlier = self.uploads[..upload.position].iter().filter(|_| !self.args.replace);
        let earlier = earlier.map(|file| self.derived_id(file)).collect::<anyhow::Result<Vec<_>>>()?;
        undoing.retain(|ListedBatch { batch: Batch { batch: id, .. }, source, .. }| {
            source.is_replacing_file(id) || earlier.iter().any(|first| id.starts_with(first))
        });
        // Two ontologies may each have their own edition of an import, and must not take turns while neither changes.
        if let Some(release) = self.unchanged_release.get().filter(|_| upload.is_import) {
            let last = undoing.iter().max_by_key(|it| it.batch.sequence);
            let import = last.filter(|it| it.source.part(&it.batch.batch) == Part::Import);
            let graph_of = |id| anyhow::Ok(self.record_of(id)?.map(|it| it.source.graph));
            if let Some(other) = import.and_then(|it| it.source.release())
                && graph_of(other)? != graph_of(release)?
            {
                undoing.clear();
            }
        }
        if undoing.is_empty() {
            return Ok(None);
        }
        // Where the cluster cannot compare the rows, it lists the batches of all graphs.
        let graphs = self.graphs_of(upload)?;
        let graphs = Vec::from_iter(graphs.iter().chain(&own.source.graph).map(String::as_str));
        for ListedBatch { batch, source, .. } in undoing {
            if graphs.contains(&source.graph.as_deref().unwrap_or(UNNAMED_GRAPH))
                || (source.kind != BatchKind::Replace
                    && self.client.adding_to(&graphs, batch.sequence - 1)?.iter().any(|it| it.batch == batch))
            {
                return Ok(Some(batch.batch));
            }
        }
        Ok(None)
    }

    /// The graph of the command, and those that the file's rows name.
    fn graphs_of(&self, upload: &Upload) -> anyhow::Result<BTreeSet<String>> {
        let mut graphs = BTreeSet::from([upload.named_graph().unwrap_or(UNNAMED_GRAPH).to_owned()]);
        if self.args.replace || matches!(self.format_of(upload)?.0, Format::NTriples | Format::Turtle) {
            return Ok(graphs);
        }
        let source = Source::open(std::slice::from_ref(&upload.path), BadLines::Skip)?
            .in_graph(upload.named_graph())?;
        while let Some(chunk) = source.next_chunk()? {
            graphs.extend(chunk.changes().map(|(_, graph, _)| graph_iri(chunk.graph(graph)).to_string()));
        }
        Ok(graphs)
    }
}

/// For a batch that may have undone the file's `own`. A token that is confined to datasets is not told which.
fn may_be_erasure(ListedBatch { batch, source, .. }: &ListedBatch, own: &ListedBatch) -> bool {
    (source.kind == BatchKind::Patch && batch.batch.starts_with(ERASURE_PREFIX))
        || (batch.batch.is_empty() && own.purged.is_some())
}
