//! Whether a file that has been saved is applied anew.
//!
//! An edit, a correction or an erasure is no reason: the same file would only take it back. A file is due again once its graph has been
//! given up as a whole: to another release, as when one goes back, or by its own sender, as a staging graph is. So it is once an earlier file of the
//! same command has undone it. It is refused if an erasure may have touched it, or missed it. See `journal/repeating-a-file.md`.

use std::collections::BTreeSet;

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ERASURE_PREFIX, ListedBatch, Part};
use tessera_rdf::{Action, BadLines, Format, Source, UNNAMED_GRAPH, graph_iri};

use super::digest::first_derived_id;
use super::dropped::still_imports;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    /// For a file whose last batch is `saved`, but for a repeat that was `taken_back`.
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
        if undoing.is_empty() && !is_withdrawn {
            // An earlier release may have read the file otherwise.
            let may_differ = self.args.again && self.args.replace && !self.has_lines(upload)?;
            return Ok(may_differ && self.filtering_of(upload, self.target(upload, &saved.batch))?.is_none());
        }
        let may_be_erased = self.may_have_erased_terms(&record, &undoing)? && self.adds_any(upload)?;
        let risk = format!("{name} was saved before an erasure, and might bring back what that erased");
        // An empty file with `--force` is no delivery, but the way to empty a graph.
        if self.args.again || (self.args.force && saved.triples == 0) {
            if may_be_erased {
                self.progress.line(risk);
            }
            return Ok(true);
        }
        // That may have been the job after all, which must not succeed without its file.
        let is_drop = |it: &&ListedBatch| {
            (it.source.kind, it.batch.triples) == (BatchKind::Replace, 0)
                && it.source.graph == record.source.graph
        };
        let dropped_by = undoing
            .iter()
            .find(is_drop)
            .filter(|_| !upload.is_import && saved.triples > 0 && record.source.kind != BatchKind::Patch);
        let dropped_by = dropped_by.map(|it| it.batch.batch.clone());
        let (earlier, undoing) = undoing
            .into_iter()
            .partition(|it| taken_back.is_some_and(|repeat| it.batch.sequence < repeat.sequence));
        let cause = match self.superseding(upload, &record, undoing)? {
            Some(cause) => format!("batch {cause} has taken its place"),
            None if is_withdrawn => "its batch has been withdrawn".to_owned(),
            None => {
                if let Some((repeat, _)) = taken_back.zip(self.superseding(upload, &record, earlier)?) {
                    self.check_not_withdrawn(upload, &repeat.batch)?;
                }
                if let Some(id) = dropped_by {
                    let warning = if may_be_erased {
                        format!(". But {risk}: take that out first")
                    } else {
                        String::new()
                    };
                    return Err(bad_input(format!(
                        "{name} has not changed, and batch {id} has emptied its graph. To load it anew, pass --again. Otherwise leave it out{warning}"
                    )));
                }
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

    /// The cluster lists an erasure among the batches `undoing` the file's `own` if it may concern that. Any may concern a withdrawn one.
    fn may_have_erased_terms(&self, own: &ListedBatch, undoing: &[ListedBatch]) -> anyhow::Result<bool> {
        // A token that is confined to datasets is not told which batches those are.
        let is_unsure = own.withdrawn.is_some() || undoing.iter().any(|it| it.batch.batch.is_empty());
        if (is_unsure && own.purged.is_some()) || undoing.iter().any(is_erasure) {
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

    /// The id of one of the `undoing` batches that makes the file due.
    fn superseding(
        &self,
        upload: &Upload,
        own: &ListedBatch,
        mut undoing: Vec<ListedBatch>,
    ) -> anyhow::Result<Option<String>> {
        if let Some(other) = undoing.iter().find(|it| it.empties) {
            return Ok(Some(other.batch.batch.clone()));
        } else if self.are_own_additions(own, &undoing)? {
            return Ok(undoing.pop().map(|it| it.batch.batch));
        }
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
                && let Some(graph) = graph_of(other)?
                && Some(&graph) != graph_of(release)?.as_ref()
                && still_imports(&self.client.replacements()?, graph.as_deref(), upload)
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

    /// Whether all that is `undoing` the replacement `own` is files that the same job has added, and that nobody has edited.
    fn are_own_additions(&self, own: &ListedBatch, undoing: &[ListedBatch]) -> anyhow::Result<bool> {
        let name = own.source.token_name();
        let files = undoing.iter().map(|ListedBatch { batch: Batch { batch: id, .. }, source, .. }| {
            let is_upload = name.is_some() && source.graph.is_some() && !id.starts_with("update-");
            let first = first_derived_id(id).or(is_upload.then_some(id));
            first.filter(|_| source.kind == BatchKind::Add && source.token_name() == name)
        });
        let files = files.collect::<Option<Vec<_>>>().unwrap_or_default();
        if own.source.kind != BatchKind::Replace
            || own.source.part(&own.batch.batch) != Part::Own
            || files.is_empty()
            || !(name.is_some()
                || self.came_in_one_draft(own, undoing)?
                || self.were_first_release(own, &files)?)
        {
            return Ok(false);
        }
        undoing
            .iter()
            .try_fold(true, |so_far, it| Ok(so_far && self.client.undone_by(&it.batch.batch, 1)?.is_empty()))
    }

    fn came_in_one_draft(&self, own: &ListedBatch, others: &[ListedBatch]) -> anyhow::Result<bool> {
        let version = own.batch.version;
        if others.iter().any(|it| (it.batch.version, &it.source.sender) != (version, &own.source.sender)) {
            return Ok(false);
        }
        let live = self.args.connection.live_client()?;
        Ok((1..=live.version(None)?.version).contains(&version)
            && live.version(Some(version))?.from_draft.is_some())
    }

    /// Whether these `files` first filled the graph of `own`, before any replacement. They are then a release of it, and no supplement.
    fn were_first_release(&self, own: &ListedBatch, files: &[&str]) -> anyhow::Result<bool> {
        let mut earlier = self.client.batches(usize::MAX)?;
        earlier.retain(|it| it.source.graph == own.source.graph && it.withdrawn.is_none());
        earlier.sort_by_key(|it| it.batch.sequence);
        let added = earlier.iter().take_while(|it| it.source.kind != BatchKind::Replace);
        let added = Vec::from_iter(added.map(|it| &*it.batch.batch));
        Ok(added.first().is_some_and(|id| files.contains(id)) && files.iter().all(|id| added.contains(id)))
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

fn is_erasure(ListedBatch { batch, source, .. }: &ListedBatch) -> bool {
    source.is_erasure(&batch.batch)
}
