//! Whether a file that has been saved is applied anew.
//!
//! In each of its graphs, a file is applied anew if only steps of its own job have undone it, and passed over if only edits have.
//! If both have, or a batch may be either, it is refused. So it is if it is due and an erasure may have touched it.
//! The cluster tells steps from edits, but for the other files of the command. See `journal/repeating-a-file.md`.

use std::collections::BTreeSet;

use anyhow::Context;
use tessera_api::{
    Batch, BatchKind, Bearing, ERASURE_PREFIX, Later, ListedBatch, Part, Resets, first_derived_id,
};
use tessera_ingest::erasures::GRAPH_WITH_BLANK_NODES;
use tessera_rdf::{Action, BadLines, Format, Removals, Source, UNNAMED_GRAPH, graph_iri};

use super::digest::file_name;
use super::dropped::still_imports;
use super::parts::parts_of;
use super::{Ingest, Upload, file_bytes};
use crate::exit::bad_input;

impl Ingest {
    /// Whether to send all of a file whose last batch is `saved`, but for a repeat that was `taken_back`.
    /// If less than that is needed, it is done here, unless a batch after the `sequence` speaks against it.
    pub(super) fn is_due_again(
        &self,
        upload: &Upload,
        (saved, sequence): (&Batch, u64),
        taken_back: Option<&Batch>,
    ) -> anyhow::Result<bool> {
        let record = self.record_of(&saved.batch)?;
        let (record, name) = (record.context("its batch is no longer listed")?, upload.path.display());
        let is_withdrawn = record.withdrawn.is_some();
        // It is refused, with the advice to give it an `--id`.
        let is_over_edits = self.args.over_edits.contains(&upload.path);
        if is_withdrawn && !upload.is_import && !is_over_edits {
            return Ok(false);
        }
        let undoing = self.undoing(upload, &saved.batch)?;
        // A token that is confined to datasets is not told of all batches that might undo it.
        let was_reset = || {
            let is_filled = saved.triples > 0 && record.source.kind != BatchKind::Patch;
            anyhow::Ok(
                is_filled
                    && self.client.own_datasets()?.is_some()
                    && self
                        .resets(upload, &saved.batch)?
                        .values()
                        .flatten()
                        .any(|it| it.bearing != Bearing::Edit),
            )
        };
        if undoing.is_empty() && !is_withdrawn && !was_reset()? {
            // Otherwise the reset would count later, against an edit.
            if record.source.kind == BatchKind::Patch && !self.adds_any(upload)? {
                let resets = self.resets(upload, &saved.batch)?;
                return Ok(!resets.is_empty()
                    && resets.values().all(|it| it.last().is_some_and(|it| it.bearing.is_due())));
            }
            // An earlier release may have read the file otherwise.
            let may_differ = self.args.again && self.args.replace && !self.has_lines(upload)?;
            return Ok(may_differ
                && (record.source.delivery.is_none()
                    || self.filtering_of(upload, self.target(upload, &saved.batch))?.is_none()));
        }
        let may_be_erased = self.may_have_erased_terms(&record, &undoing)? && self.adds_any(upload)?;
        // An edit that has been purged is an erasure too.
        if is_over_edits && !may_be_erased && !has_lost_triples(&record) {
            return Ok(true);
        }
        // An empty file with `--force` is no delivery, but the way to empty a graph.
        if self.args.again || (self.args.force && saved.triples == 0) {
            if may_be_erased {
                self.progress.line(erasure_risk(upload));
            }
            return Ok(true);
        }
        let resets = if is_withdrawn { Resets::new() } else { self.judge(upload, &record)? };
        let risk = if may_be_erased { format!(". But {}", erasure_risk(upload)) } else { String::new() };
        if let Some(doubt) = resets.iter().find_map(|(graph, later)| doubt(graph, later)) {
            // Under another name, the job's earlier corrections count as edits.
            let is_correction = |it: &Later| it.bearing == Bearing::Unclear && it.saved_ms == 0;
            let has_corrections =
                resets.values().flatten().all(|it| it.bearing == Bearing::Edit || is_correction(it));
            let by_token = match self.args.replace
                && !upload.is_import
                && record.source.token_name().is_some()
                && has_corrections
            {
                true => ", or from now on send it with a token of another name than the corrections have",
                false => "",
            };
            return Err(bad_input(format!(
                "{name} has not changed, and {doubt}. To apply it over all later changes, pass --again. To keep them, leave it out{by_token}{risk}"
            )));
        }
        let parts = parts_of(&saved.batch, &resets);
        if !is_withdrawn
            && (parts.is_empty() || resets.values().flatten().any(|it| it.bearing == Bearing::Edit))
        {
            self.progress.line(format!(
                "{name} has not changed, so later changes to its triples stay. To apply it over them, pass --again{risk}"
            ));
        }
        let cause = match parts.last() {
            _ if is_withdrawn => "its batch has been withdrawn".to_owned(),
            Some(part) => format!("{} has undone it", sender(part.cause)),
            None => return Ok(false),
        };
        // Only going back from a later release ends a withdrawal.
        let is_release = |it: &Later| it.bearing == Bearing::Release;
        if let Some(repeat) = taken_back
            && !(self.args.replace && self.resets(upload, &repeat.batch)?.values().flatten().any(is_release))
        {
            self.check_not_withdrawn(upload, &repeat.batch)?;
        }
        if may_be_erased {
            return Err(erasure_refusal(upload));
        }
        self.progress.line(format!("{name} is due again, since {cause}"));
        if parts.is_empty() || parts.iter().map(|it| it.graphs.len()).sum::<usize>() == resets.len() {
            return Ok(true);
        }
        tessera_failpoints::failpoint("ingest-after-judging");
        parts
            .iter()
            .try_for_each(|part| self.send_part(upload, part, (&saved.batch, sequence)))
            .map(|()| false)
    }

    /// What bears on a file that is saved as `own`, by what the cluster and this command know.
    fn judge(&self, upload: &Upload, own: &ListedBatch) -> anyhow::Result<Resets> {
        let mut resets = self.resets(upload, &own.batch.batch)?;
        let only_deletes = !self.adds_any(upload)?;
        // The files of a command take effect in their order.
        for file in self.uploads.iter().filter(|it| !self.args.replace && it.id.is_none()) {
            let first = self.derived_id(file)?;
            let is_of_file = |it: &Later| it.batch.starts_with(first);
            let is_step = file.position < upload.position
                && resets.values().flatten().any(is_of_file)
                && (self.deletes_from(file, upload)? || self.deletes_from(upload, file)?);
            let saved = if is_step { self.client.batches_beginning(first)? } else { Vec::new() };
            for later in resets.values_mut() {
                later.retain(|it| is_step || !is_of_file(it));
                for it in later {
                    if let Some(step) = saved.iter().find(|step| step.batch.batch == it.batch) {
                        (it.bearing, it.saved_ms) = (Bearing::Step, step.source.saved_ms);
                    } else if it.bearing == Bearing::Edit
                        && file_name(&it.batch).is_some_and(|name| file_name(first) == Some(name))
                    {
                        // It may be what that file held on an earlier night.
                        it.bearing = Bearing::Unclear;
                    }
                }
            }
        }
        for later in resets.values_mut() {
            let last_due =
                later.iter().rposition(|it| matches!(it.bearing, Bearing::Release | Bearing::Reset));
            if only_deletes {
                // It brings back nothing that was taken away before.
                later.drain(..last_due.unwrap_or(0));
            } else if upload.is_import && self.unchanged_release.get().is_none() {
                // A new release needs its imports, whoever has emptied them.
                let is_gone = |it: &Later| it.bearing == Bearing::Unclear && it.saved_ms > 0;
                later.iter_mut().filter(|it| is_gone(it)).for_each(|it| it.bearing = Bearing::Reset);
                later.retain(|it| it.bearing != Bearing::Edit);
            } else if let Some(at) = last_due.filter(|_| upload.is_import) {
                if self.is_edition_of_another(upload, &later[at])? {
                    later.clear();
                }
            } else if self.args.replace && self.were_first_release(own, later)? {
                later.iter_mut().for_each(|it| it.bearing = Bearing::Step);
            }
        }
        Ok(resets)
    }

    /// Whether all the `later` batches are of files with which the sender of `own` first filled its graph, before any replacement.
    /// They are then an earlier release of it, and no supplement.
    fn were_first_release(&self, own: &ListedBatch, later: &[Later]) -> anyhow::Result<bool> {
        let repeated = later.iter().map(|it| first_derived_id(&it.batch).filter(|first| *first != it.batch));
        let Some(files) = repeated.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) else {
            return Ok(false);
        };
        let mut earlier = self.client.batches(usize::MAX)?;
        earlier.retain(|it| it.source.graph == own.source.graph && it.withdrawn.is_none());
        earlier.sort_by_key(|it| it.batch.sequence);
        let added = earlier.iter().take_while(|it| it.source.kind != BatchKind::Replace);
        let is_own = |it: &&ListedBatch| {
            it.source.kind == BatchKind::Add && it.source.token_name() == own.source.token_name()
        };
        let added = Vec::from_iter(added.filter(is_own).map(|it| &*it.batch.batch));
        Ok(added.first().is_some_and(|id| files.contains(id)) && files.iter().all(|id| added.contains(id)))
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
        // A draft's batches get their places when it is published, which may be after an erasure has cut them.
        let may_concern = |it: &ListedBatch| match it.batch.sequence > own.batch.sequence {
            true => own.withdrawn.is_some(),
            false => it.source.saved_ms >= own.source.saved_ms,
        };
        Ok((own.withdrawn.is_some() || has_lost_triples(own))
            && self
                .client
                .batches_beginning(ERASURE_PREFIX)?
                .iter()
                .any(|it| is_erasure(it) && may_concern(it)))
    }

    /// Refuses a file that is to get its `first` id, if a draft had it, and an erasure may have touched it there.
    pub(super) fn check_not_erased_in_drafts(&self, upload: &Upload, first: &str) -> anyhow::Result<()> {
        match self.client.undone_by(first, 1) {
            Ok(all) if !self.args.again && all.iter().any(is_erasure) && self.adds_any(upload)? => {
                Err(erasure_refusal(upload))
            }
            Err(error) if error.status() != Some(404) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Refuses a file that is to get its `first` id, if an erasure may have touched it in a draft, or under other labels of its blank nodes.
    pub(super) fn check_new_is_not_erased(&self, upload: &Upload, first: &str) -> anyhow::Result<()> {
        let name = file_name(first).filter(|it| it.starts_with(GRAPH_WITH_BLANK_NODES) && !self.args.again);
        let alike = name.map(|name| self.client.batches_beginning(name)).transpose()?.unwrap_or_default();
        let Some(last) = alike.iter().max_by_key(|it| it.batch.sequence) else {
            return self.check_not_erased_in_drafts(upload, first);
        };
        // A purge may have taken only what the job's own steps had removed. Edits alone are not listed for a replacement.
        let was_undone_by_steps = || {
            let later = Vec::from_iter(self.judge(upload, last)?.into_values().flatten());
            anyhow::Ok(!later.is_empty() && later.iter().all(|it| it.bearing.is_due()))
        };
        let undoing = self.client.undone_by(&last.batch.batch, usize::MAX)?;
        if self.may_have_erased_terms(last, &undoing)? || (has_lost_triples(last) && !was_undone_by_steps()?)
        {
            return Err(erasure_refusal(upload));
        }
        Ok(())
    }

    /// A patch that only deletes can bring nothing back.
    fn adds_any(&self, upload: &Upload) -> anyhow::Result<bool> {
        // A pipe can be read only once.
        if self.format_of(upload)?.0 != Format::Patch || file_bytes(&upload.path).is_none() {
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
    fn is_edition_of_another(&self, import: &Upload, reset: &Later) -> anyhow::Result<bool> {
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
        // A pipe can be read only once.
        if matches!(self.format_of(upload)?.0, Format::NTriples | Format::Turtle)
            || file_bytes(&upload.path).is_none()
        {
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

/// Why a file can neither be applied anew in a `graph` nor passed over, after these `later` batches.
fn doubt(graph: &str, later: &[Later]) -> Option<String> {
    let find = |bearing| later.iter().find(|it| it.bearing == bearing).map(sender);
    if let Some(unclear) = later.iter().find(|it| it.bearing == Bearing::Unclear) {
        let (other, done) =
            (sender(unclear), if unclear.saved_ms > 0 { "emptied or replaced" } else { "changed" });
        return Some(format!(
            "{other} has {done} <{graph}>, which may have been an edit or a step of this job"
        ));
    }
    let (step, edit) = (sender(later.iter().rfind(|it| it.bearing.is_due())?), find(Bearing::Edit)?);
    Some(format!(
        "cannot be applied to <{graph}> after {step} without undoing the change by {edit}, which may have been an edit"
    ))
}

pub(super) fn sender(later: &Later) -> String {
    if later.batch.is_empty() { "somebody else".to_owned() } else { format!("batch {}", later.batch) }
}

fn erasure_risk(upload: &Upload) -> String {
    format!("{} was saved before an erasure, and might bring back what that erased", upload.path.display())
}

pub(super) fn erasure_refusal(upload: &Upload) -> anyhow::Error {
    let risk = erasure_risk(upload);
    let advice = match upload.id {
        Some(_) => ", and give a new --id",
        None => ". If no file of this command has any of it, pass --again",
    };
    bad_input(format!("{risk}. Take that out of the file{advice}"))
}

fn is_erasure(ListedBatch { batch, source, .. }: &ListedBatch) -> bool {
    source.is_erasure(&batch.batch)
}

pub(super) fn has_lost_triples(listed: &ListedBatch) -> bool {
    listed.purged.is_some_and(|it| it.triples_left < it.triples_sent)
}
