//! A source of several files: the first replaces a graph, and its *companions* are added to that.
//!
//! The replacement takes the place of its earlier companions even if it has not changed. If the graph has been edited, it does so by
//! withdrawing them, so that the edits stay. An empty batch marks each such withdrawal, since that file may be sent again.

use std::io;

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ListedBatch, Part};
use tessera_client::{Method, Saved, Target};
use tessera_rdf::{Format, UNNAMED_GRAPH};

use super::digest::first_derived_id;
use super::ids::Choice;
use super::repeat::erasure_refusal;
use super::{Ingest, Upload};
use crate::exit::bad_input;

fn mark_of(id: &str) -> String {
    format!("superseded-{id}")
}

impl Ingest {
    /// For a file that is in force as the batch `own`. Says whether it must be applied anew for that.
    pub(super) fn supersede_companions(
        &self,
        upload: &Upload,
        own: &ListedBatch,
        undoing: &[ListedBatch],
    ) -> anyhow::Result<bool> {
        if own.source.kind != BatchKind::Replace || own.source.part(&own.batch.batch) != Part::Own {
            return Ok(false);
        }
        let mut marks = self.client.batches_beginning(&mark_of(""))?;
        marks.retain(|it| it.source.graph == own.source.graph && it.withdrawn.is_none());
        let are_first = undoing.iter().all(is_added_file) && self.were_first_release(own, undoing)?;
        let (mut companions, mut is_edited) = (Vec::new(), false);
        // Where the cluster cannot compare the rows, it lists the batches of all graphs.
        for other in undoing.iter().filter(|it| !it.has_one_graph || it.source.graph == own.source.graph) {
            let is_remainder = self.is_remainder(other)?;
            if (is_remainder || is_added_file(other))
                && (are_first || marks.iter().chain([own]).any(|it| came_with(other, it)))
            {
                is_edited =
                    is_edited || is_remainder || !self.client.undone_by(&other.batch.batch, 1)?.is_empty();
                companions.push(other);
            } else {
                is_edited = true;
            }
        }
        if !is_edited {
            return Ok(!companions.is_empty());
        }
        let (going, fixed): (Vec<_>, _) =
            companions.into_iter().partition(|it| it.has_one_graph && it.purged.is_none());
        self.check_none_adds(upload, &fixed)?;
        for ListedBatch { batch: Batch { batch: id, .. }, .. } in going {
            let mark = mark_of(&id[..id.floor_char_boundary(200)]);
            let target = Target { graph: upload.graph.as_deref(), ..Target::from(&mark) };
            self.client.upload_text(target, Format::NTriples, |_| Ok(()))?;
            self.client.withdraw(id)?;
            self.progress
                .line(format!("{} takes the place of batch {id}, which is withdrawn", upload.path.display()));
        }
        Ok(false)
    }

    /// Whether these `files` first filled the graph of `own`, before any replacement. They are then a release of it, and no supplement.
    fn were_first_release(&self, own: &ListedBatch, files: &[ListedBatch]) -> anyhow::Result<bool> {
        let files =
            Vec::from_iter(files.iter().map(|it| first_derived_id(&it.batch.batch).unwrap_or_default()));
        let mut earlier = self.client.batches(usize::MAX)?;
        earlier.retain(|it| it.source.graph == own.source.graph && it.withdrawn.is_none());
        earlier.sort_by_key(|it| it.batch.sequence);
        let added = earlier.iter().take_while(|it| it.source.kind != BatchKind::Replace);
        let added = Vec::from_iter(added.map(|it| &*it.batch.batch));
        Ok(added.first().is_some_and(|id| files.contains(id)) && files.iter().all(|id| added.contains(id)))
    }

    /// For the `companions` of a replacement that cannot be withdrawn: they have been purged, or are in other graphs too.
    fn check_none_adds(&self, upload: &Upload, companions: &[&ListedBatch]) -> anyhow::Result<()> {
        let Some(first) = companions.iter().map(|it| it.batch.sequence).min() else { return Ok(()) };
        let adding = self.client.adding_to(&[upload.named_graph().unwrap_or(UNNAMED_GRAPH)], first - 1)?;
        let Some(found) = companions.iter().find(|it| adding.iter().any(|other| other.batch == it.batch))
        else {
            return Ok(());
        };
        Err(bad_input(format!(
            "{} has not changed, and cannot take the place of batch {} without undoing the edits or erasures in its graph. \
             To keep that batch, leave this file out. To undo them all, pass --again. Better, give each file a graph of its own",
            upload.path.display(),
            found.batch.batch
        )))
    }

    /// How to send a file under the id `next`, if a replacement has withdrawn its `last` batch.
    pub(super) fn choose_if_superseded(
        &self,
        upload: &Upload,
        last: &str,
        next: &str,
    ) -> anyhow::Result<Option<Choice>> {
        if self.args.replace || self.client.batch(&mark_of(last))?.is_none() {
            return Ok(None);
        }
        let record = self.record_of(last)?.context("its batch is no longer listed")?;
        if record.withdrawn.is_none() || self.args.again {
            return Ok(record.withdrawn.map(|_| Choice::Send(next.to_owned())));
        }
        let (undoing, resets) = (self.client.undone_by(last, usize::MAX)?, self.client.resets(last, &[])?);
        if (!undoing.is_empty() || self.is_remainder(&record)?)
            && record.purged.is_none()
            && resets.is_some_and(|it| it.values().flatten().all(|it| it.is_doubtful))
        {
            return Ok(Some(Choice::Remainder { id: next.to_owned(), of: last.to_owned() }));
        } else if self.may_have_erased_terms(upload, &record, &undoing)? {
            return Err(erasure_refusal(upload));
        }
        Ok(Some(Choice::Send(next.to_owned())))
    }

    /// Saves what edits have left `of` a batch. It goes as a patch, in which blank nodes keep their labels.
    pub(super) fn send_remainder(&self, upload: &Upload, id: &str, of: &str) -> anyhow::Result<Saved> {
        let mut rows = tempfile::tempfile()?;
        io::copy(
            &mut self.client.open(Method::GET, &["batches", of, "remains"], |request| request)?,
            &mut rows,
        )?;
        Ok(self.client.upload_text(self.target(upload, id), Format::Patch, |body| {
            io::Seek::rewind(&mut rows)?;
            io::copy(&mut rows, body).map(drop)
        })?)
    }

    /// Whether it is such a batch.
    pub(super) fn is_remainder(
        &self,
        ListedBatch { batch, source, .. }: &ListedBatch,
    ) -> anyhow::Result<bool> {
        match first_derived_id(&batch.batch)
            .filter(|first| *first != batch.batch && source.kind == BatchKind::Patch)
        {
            Some(first) => Ok(self.record_of(first)?.is_some_and(|it| it.source.kind == BatchKind::Add)),
            None => Ok(false),
        }
    }
}

/// As opposed to an update, or a write to `/store`.
fn is_added_file(ListedBatch { batch: Batch { batch: id, .. }, source, .. }: &ListedBatch) -> bool {
    let is_edit = source.graph.is_none() || source.delivery.is_some() || id.starts_with("update-");
    source.kind == BatchKind::Add && (first_derived_id(id).is_some() || !is_edit)
}

/// Whether two batches have the same token or, without tokens, went from one address into one version.
fn came_with(one: &ListedBatch, other: &ListedBatch) -> bool {
    match other.source.token_name() {
        Some(name) => one.source.token_name() == Some(name),
        None => (one.batch.version, &one.source.sender) == (other.batch.version, &other.source.sender),
    }
}
