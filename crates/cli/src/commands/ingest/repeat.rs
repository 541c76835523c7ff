//! Whether a file that has been saved is applied anew.
//!
//! A file is due in each graph that has been *reset* since: emptied, or given the content of another file or graph. An edit, a correction
//! or an erasure is no reset, since the same file would only take it back. A file is refused if the cluster cannot tell the two apart,
//! or if an erasure may have touched it. See `journal/repeating-a-file.md`.

use std::collections::BTreeSet;

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ERASURE_PREFIX, ListedBatch, Part, Reset};
use tessera_rdf::{Action, BadLines, Format, Removals, Source, UNNAMED_GRAPH, graph_iri};

use super::companions::is_added_file;
use super::digest::file_name;
use super::dropped::still_imports;
use super::parts::parts_of;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    /// Whether to send all of a file whose last batch is `saved`, but for a repeat that was `taken_back`.
    /// If less than that is needed, it is done here.
    pub(super) fn is_due_again(
        &self,
        upload: &Upload,
        saved: &Batch,
        taken_back: Option<&Batch>,
    ) -> anyhow::Result<bool> {
        let record = self.record_of(&saved.batch)?;
        let (record, name) = (record.context("its batch is no longer listed")?, upload.path.display());
        let is_withdrawn = record.withdrawn.is_some();
        // It is refused, with the advice to give it an `--id`.
        if is_withdrawn && !upload.is_import {
            return Ok(false);
        }
        let undoing = self.undoing(upload, &saved.batch)?;
        // A token that is confined to datasets is not told of all batches that might undo it.
        let was_reset = || {
            let is_filled = saved.triples > 0 && record.source.kind != BatchKind::Patch;
            anyhow::Ok(
                is_filled
                    && self.client.own_datasets()?.is_some()
                    && self.resets(upload, &saved.batch)?.values().any(Option::is_some),
            )
        };
        if undoing.is_empty() && !is_withdrawn && !was_reset()? {
            // Otherwise the reset would count later, against an edit.
            if record.source.kind == BatchKind::Patch && !self.adds_any(upload)? {
                let resets = self.resets(upload, &saved.batch)?;
                return Ok(!resets.is_empty() && resets.values().all(Option::is_some));
            }
            // An earlier release may have read the file otherwise.
            let may_differ = self.args.again && self.args.replace && !self.has_lines(upload)?;
            return Ok(may_differ
                && (record.source.delivery.is_none()
                    || self.filtering_of(upload, self.target(upload, &saved.batch))?.is_none()));
        }
        let may_be_erased = self.may_have_erased_terms(&record, &undoing)? && self.adds_any(upload)?;
        // An empty file with `--force` is no delivery, but the way to empty a graph.
        if self.args.again || (self.args.force && saved.triples == 0) {
            if may_be_erased {
                self.progress.line(erasure_risk(upload));
            }
            return Ok(true);
        }
        let mut resets = self.resets(upload, &saved.batch)?;
        if let Some(reset) = resets.values().flatten().next().filter(|_| upload.is_import && !is_withdrawn)
            && self.is_edition_of_another(upload, reset)?
        {
            resets.clear();
        }
        let earlier = self.earlier_file_among(upload, &undoing)?;
        let parts = if earlier.is_some() { Vec::new() } else { parts_of(&saved.batch, &resets) };
        let cause = match (earlier, parts.last()) {
            _ if is_withdrawn => "its batch has been withdrawn".to_owned(),
            (Some(id), _) => format!("batch {id} has undone it"),
            (None, Some(last)) => {
                // A new release needs its imports, whoever has emptied them.
                let is_needed = upload.is_import && self.unchanged_release.get().is_none();
                if let Some(part) = parts.iter().find(|it| it.reset.is_doubtful && !is_needed) {
                    let warning =
                        may_be_erased.then(|| format!(". But {}: take that out first", erasure_risk(upload)));
                    return Err(bad_input(format!(
                        "{name} has not changed, and {part}, which may have been an edit. To load the file anew, pass --again. Otherwise leave it out{}",
                        warning.unwrap_or_default()
                    )));
                }
                if let Some(repeat) = taken_back
                    && self.resets(upload, &repeat.batch)?.values().all(Option::is_none)
                {
                    self.check_not_withdrawn(upload, &repeat.batch)?;
                }
                last.to_string()
            }
            (None, None) if self.has_companions(upload, &record, &undoing)? => {
                "it takes the place of the files that were added along with it".to_owned()
            }
            (None, None) => {
                if let Some(other) = undoing.iter().find(|it| may_be_step_before(it, &record)) {
                    return Err(bad_input(format!(
                        "{name} has not changed, and batch {} of the same sender may have undone it. To apply it anew, over any edits or erasures, \
                         pass --again. Otherwise leave it out, or name both files in one command",
                        other.batch.batch
                    )));
                }
                let warning = may_be_erased.then(|| format!(". But {}", erasure_risk(upload)));
                self.progress.line(format!(
                    "{name} has not changed, so later changes to its triples stay. To apply it over them, pass --again{}",
                    warning.unwrap_or_default()
                ));
                return Ok(false);
            }
        };
        if may_be_erased {
            return Err(erasure_refusal(upload));
        }
        self.progress.line(format!("{name} is due again, since {cause}"));
        if parts.is_empty() || parts.iter().map(|it| it.graphs.len()).sum::<usize>() == resets.len() {
            return Ok(true);
        }
        parts.iter().try_for_each(|part| self.send_part(upload, part)).map(|()| false)
    }

    pub(super) fn record_of(&self, id: &str) -> anyhow::Result<Option<ListedBatch>> {
        Ok(self.client.batches_beginning(id)?.into_iter().find(|it| it.batch.batch == id))
    }

    /// The cluster lists an erasure among the batches `undoing` the file's `own` if it may concern that. Any may concern a withdrawn one.
    pub(super) fn may_have_erased_terms(
        &self,
        own: &ListedBatch,
        undoing: &[ListedBatch],
    ) -> anyhow::Result<bool> {
        if (own.withdrawn.is_some() && own.purged.is_some()) || undoing.iter().any(is_erasure) {
            return Ok(true);
        }
        let is_later = |it: &ListedBatch| is_erasure(it) && it.batch.sequence > own.batch.sequence;
        Ok(own.withdrawn.is_some() && self.client.batches_beginning(ERASURE_PREFIX)?.iter().any(is_later))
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

    /// The files of a command take effect in their order. So this looks for an earlier one among the batches `undoing` a file.
    fn earlier_file_among<'a>(
        &self,
        upload: &Upload,
        undoing: &'a [ListedBatch],
    ) -> anyhow::Result<Option<&'a str>> {
        for file in self.uploads[..upload.position].iter().filter(|_| !self.args.replace) {
            let first = self.derived_id(file)?;
            // Where the cluster cannot compare the rows, it lists all batches that might.
            if let Some(found) = undoing.iter().find(|it| it.batch.batch.starts_with(first))
                && (self.deletes_from(file, upload)? || self.deletes_from(upload, file)?)
            {
                return Ok(Some(&found.batch.batch));
            }
        }
        Ok(None)
    }

    /// Whether one file deletes a triple that the `other` adds.
    fn deletes_from(&self, one: &Upload, other: &Upload) -> anyhow::Result<bool> {
        if self.format_of(one)?.0 != Format::Patch {
            return Ok(false);
        }
        let open = |it: &Upload| {
            Source::open(std::slice::from_ref(&it.path), BadLines::Skip)?
                .after_files(it.position)
                .in_graph(it.named_graph())
        };
        let (patch, other, mut removals) = (open(one)?, open(other)?, Removals::new(fastrand::u64(..)));
        while let Some(chunk) = patch.next_chunk()? {
            removals.note(0, &chunk);
        }
        while removals.bytes() > 0
            && let Some(chunk) = other.next_chunk()?
        {
            if !removals.removers(&chunk).is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Two ontologies may each have their own edition of an `import`, and must not take turns while neither changes.
    fn is_edition_of_another(&self, import: &Upload, reset: &Reset) -> anyhow::Result<bool> {
        let Some(release) = self.unchanged_release.get() else { return Ok(false) };
        let replacements = self.client.replacements()?;
        let source = |id: &str| replacements.iter().find(|it| it.batch.batch == id).map(|it| &it.source);
        let edition = source(&reset.batch).filter(|it| it.part(&reset.batch) == Part::Import);
        Ok(edition.and_then(|it| source(it.release()?)).is_some_and(|other| {
            Some(&other.graph) != source(release).map(|it| &it.graph)
                && still_imports(&replacements, other.graph.as_deref(), import)
        }))
    }

    /// The graphs that the file has rows for.
    pub(super) fn graphs_of(&self, upload: &Upload) -> anyhow::Result<BTreeSet<String>> {
        if matches!(self.format_of(upload)?.0, Format::NTriples | Format::Turtle) {
            return Ok([upload.named_graph().unwrap_or(UNNAMED_GRAPH).to_owned()].into());
        }
        let mut graphs = BTreeSet::new();
        let source = Source::open(std::slice::from_ref(&upload.path), BadLines::Skip)?
            .in_graph(upload.named_graph())?;
        while let Some(chunk) = source.next_chunk()? {
            graphs.extend(chunk.changes().map(|(_, graph, _)| graph_iri(chunk.graph(graph)).to_string()));
        }
        Ok(graphs)
    }
}

/// A job may want a `patch` to follow each file that it adds, or each other patch of that name. Or it may only be sending its old files again.
fn may_be_step_before(other: &ListedBatch, patch: &ListedBatch) -> bool {
    patch.source.kind == BatchKind::Patch
        && (other.source.token_name(), &other.source.graph)
            == (patch.source.token_name(), &patch.source.graph)
        && (is_added_file(other)
            || file_name(&other.batch.batch).is_some_and(|name| file_name(&patch.batch.batch) == Some(name)))
}

fn erasure_risk(upload: &Upload) -> String {
    format!("{} was saved before an erasure, and might bring back what that erased", upload.path.display())
}

pub(super) fn erasure_refusal(upload: &Upload) -> anyhow::Error {
    let risk = erasure_risk(upload);
    bad_input(format!(
        "{risk}. Take that out of the file. If no file of this command has any of it, pass --again"
    ))
}

fn is_erasure(ListedBatch { batch, source, .. }: &ListedBatch) -> bool {
    source.is_erasure(&batch.batch)
}
