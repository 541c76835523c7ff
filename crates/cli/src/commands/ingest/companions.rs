//! A source of several files: the first replaces a graph, and its *companions* are added to that.
//!
//! The replacement takes the place of its earlier companions even if it has not changed. It is refused if that would undo edits too.

use tessera_api::{Batch, BatchKind, ListedBatch, Part};
use tessera_rdf::UNNAMED_GRAPH;

use super::digest::first_derived_id;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    /// Whether a file that is in force as the batch `own` must be applied anew, to take the place of any.
    pub(super) fn has_companions(
        &self,
        upload: &Upload,
        own: &ListedBatch,
        undoing: &[ListedBatch],
    ) -> anyhow::Result<bool> {
        if own.source.kind != BatchKind::Replace || own.source.part(&own.batch.batch) != Part::Own {
            return Ok(false);
        }
        let are_first = undoing.iter().all(is_added_file) && self.were_first_release(own, undoing)?;
        let (mut companions, mut is_edited) = (Vec::new(), false);
        // Where the cluster cannot compare the rows, it lists the batches of all graphs.
        for other in undoing.iter().filter(|it| !it.has_one_graph || it.source.graph == own.source.graph) {
            if is_added_file(other) && (are_first || came_with(other, own)) {
                is_edited = is_edited || !self.client.undone_by(&other.batch.batch, 1)?.is_empty();
                companions.push(other);
            } else {
                is_edited = true;
            }
        }
        if companions.iter().any(|it| !it.has_one_graph) {
            let adding = self
                .client
                .adding_to(&[upload.named_graph().unwrap_or(UNNAMED_GRAPH)], own.batch.sequence)?;
            companions.retain(|it| adding.iter().any(|other| other.batch == it.batch));
        }
        match companions.first() {
            Some(companion) if is_edited => Err(bad_input(format!(
                "{} has not changed, and cannot take the place of the added batch {} without undoing the edits or erasures in its graph. \
                 To keep them all, leave this file out. To undo them all, pass --again. Better, give each file a graph of its own",
                upload.path.display(),
                companion.batch.batch
            ))),
            found => Ok(found.is_some()),
        }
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
}

/// As opposed to an update, or a write to `/store`.
pub(super) fn is_added_file(
    ListedBatch { batch: Batch { batch: id, .. }, source, .. }: &ListedBatch,
) -> bool {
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
