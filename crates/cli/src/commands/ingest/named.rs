//! A file whose `--id` has been used. That is a retry, which takes no effect, so it is refused where its sender would count on one.
//!
//! But a job that replaces a graph and then adds such a file takes that out when it is repeated. The file then goes back as a twin of its batch,
//! so that a withdrawal of the id takes both.

use tessera_api::{BatchKind, Bearing, Later, REPEAT_INFIX, first_derived_id};

use super::ids::{Choice, Grounds};
use super::repeat::sender;
use super::{Ingest, Upload, file_bytes};
use crate::exit::bad_input;

impl Ingest {
    /// The id to send the file under. Only the cluster can tell whether `id` was saved with this content.
    pub(super) fn choose_named(&self, upload: &Upload, id: &str) -> anyhow::Result<Choice> {
        let retry = || Ok(Choice::Send(id.to_owned(), None));
        if self.client.batch(id)?.is_none() {
            self.check_not_erased_in_drafts(upload, id)?;
            return retry();
        }
        let sequence = self.client.last_sequence()?;
        let mut saved = self.client.batches_beginning(id)?;
        saved.retain(|it| it.batch.batch == id || it.batch.batch.starts_with(&format!("{id}{REPEAT_INFIX}")));
        let Some(last) = saved.iter().max_by_key(|it| it.batch.sequence) else { return retry() };
        let undoing = self.client.undone_by(&last.batch.batch, usize::MAX)?;
        if undoing.is_empty() {
            return retry();
        }
        let mut replacements = self.client.replacements()?;
        replacements
            .retain(|it| it.withdrawn.is_none() && it.source.graph.as_deref() == upload.named_graph());
        replacements.sort_by_key(|it| it.batch.sequence);
        let (before, since) = replacements
            .split_at(replacements.partition_point(|it| it.batch.sequence <= last.batch.sequence));
        let release = before.last().and_then(|it| first_derived_id(&it.batch.batch));
        let is_repeat = |it: &Later| {
            it.bearing == Bearing::Release && release.is_some() && first_derived_id(&it.batch) == release
        };
        let resets = self.resets(upload, &last.batch.batch)?;
        if last.source.kind == BatchKind::Add
            && last.withdrawn.is_none()
            && file_bytes(&upload.path).is_some()
            && resets.values().all(|later| !later.is_empty() && later.iter().all(is_repeat))
            && let Some(repeat) = since.last()
            && undoing.iter().all(|it| it.source.kind == BatchKind::Replace)
            // The ids of a confined token get an ending, so none is that of a twin.
            && self.client.own_datasets()?.is_none()
            // A draft drops a twin unless it has undone the batch itself.
            && self.client.batch(&repeat.batch.batch)?.is_some_and(|it| (it.version == 0) == self.client.draft().is_some())
        {
            self.send(upload, id, None)?;
            let grounds = Grounds(last.batch.batch.clone(), sequence);
            return Ok(Choice::Send(format!("{id}{REPEAT_INFIX}{}", saved.len()), Some(grounds)));
        }
        // A change without an id of the user's is no retry, so the job may have made it since.
        let is_cleanup = |it: &&Later| {
            it.bearing != Bearing::Edit
                && (it.batch.starts_with("update-") || first_derived_id(&it.batch).is_some())
        };
        let replacing = since.first().map(|it| format!("batch {} has replaced it", it.batch.batch));
        let cleanup = resets.values().flatten().find(is_cleanup);
        match replacing.or(cleanup.map(|it| format!("{} has undone it", sender(it)))) {
            Some(what) => Err(bad_input(format!(
                "{}: batch {id} was saved before, and {what}. To go back, give a new --id",
                upload.path.display()
            ))),
            None => retry(),
        }
    }
}
