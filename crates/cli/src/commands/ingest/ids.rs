//! The ids of a file's batches.
//!
//! An id takes effect only once. It is derived from the file's name, its content and its graph, so a file that has been
//! saved is found again. If it is applied anew, it gets `-2`, `-3` and so on after that id.

use anyhow::Context;
use tessera_api::{ListedBatch, Part};

use super::digest::Digests;
use super::{Ingest, Upload};
use crate::commands::batches::date_and_sender;
use crate::exit::bad_input;

/// Which of the batches of the file with the `first` id the batch `id` is, if it is one.
pub(super) fn number_of(id: &str, first: &str) -> Option<u64> {
    match id.strip_prefix(first)? {
        "" => Some(1),
        rest => rest.strip_prefix('-')?.parse().ok(),
    }
}

impl Ingest {
    /// The id that the user gave, or else that of the file's first batch.
    pub(super) fn first_id<'a>(&self, upload: &'a Upload) -> anyhow::Result<&'a str> {
        if let Some(known) = upload.id.as_ref().or(upload.derived_id.get()) {
            return Ok(known);
        }
        let digests = Digests::new(upload, self.args.replace);
        let (listed, contents) = (self.client.batches_beginning(&digests.prefix)?, digests.contents()?);
        // It is the same file, whichever of its imports were found. A record lists those first.
        let first_id_if_same = |ListedBatch { batch, source, .. }: &ListedBatch| {
            let found =
                (0..=source.imports.len()).map(|count| &source.imports[..count]).chain([&*upload.imports]);
            found.flat_map(|imports| contents.iter().map(|content| digests.id(content, imports))).find_map(
                |id| {
                    let hash = &id[digests.prefix.len()..];
                    Some(format!("{}{hash}", batch.batch.split_once(hash)?.0))
                },
            )
        };
        // A source may put the date into the name of a file that has not changed.
        let head = if self.args.replace && !upload.is_import { self.head_of(upload)? } else { None };
        let head = head.filter(|it| it.source.part(&it.batch.batch) == Part::Own);
        let mut same = head.iter().chain(&listed).find_map(first_id_if_same);
        if let ([file], None) = (&upload.files[..], &same)
            && listed.iter().any(|it| digests.may_be_earlier_id(&it.batch.batch))
        {
            let ids = digests.earlier_ids(file).with_context(|| format!("cannot read {}", upload.title()))?;
            same = ids.into_iter().find(|id| listed.iter().any(|it| it.batch.batch == *id));
        }
        Ok(upload
            .derived_id
            .get_or_init(|| same.unwrap_or_else(|| digests.id(&contents[0], &upload.imports))))
    }

    /// The head of the source that owns the graph of an `upload`.
    pub(super) fn head_of(&self, upload: &Upload) -> anyhow::Result<Option<ListedBatch>> {
        Ok(self.client.sources(Some(upload.graph_iri()))?.pop().map(|it| it.head))
    }

    /// The batches that a file has been saved as, in order.
    pub(super) fn saved_batches(&self, upload: &Upload) -> anyhow::Result<Vec<ListedBatch>> {
        let first = self.first_id(upload)?;
        // A list reads all records, and most ids of the user's are new.
        if upload.id.is_some() && matches!(self.client.batch(first), Ok(None)) {
            return Ok(Vec::new());
        }
        let mut saved = self.client.batches_beginning(first)?;
        saved.retain(|it| number_of(&it.batch.batch, first).is_some_and(|it| it == 1 || upload.id.is_none()));
        saved.sort_by_key(|it| it.batch.sequence);
        Ok(saved)
    }

    /// After a restore, clients repeat commands that it may have had. Without an id, that looks just like a return to an old file.
    /// So such a file is refused, until its source has a release that has come since the restore. A withdrawn one stays refused.
    fn check_no_replay(&self, upload: &Upload, saved: &[ListedBatch]) -> anyhow::Result<()> {
        // Even a patch that changes no row would make a new head, and so end the refusals.
        let is_asked = self.args.replace || self.args.again || self.args.source.is_some();
        let Some(last) = saved.last().filter(|_| is_asked && !upload.is_import) else { return Ok(()) };
        let restored = 1..=self.client.status()?.restored_version;
        let is_restored = |it: &ListedBatch| restored.contains(&it.batch.version);
        let is_release = last.source.is_replacing_file(&last.batch.batch);
        if !is_restored(last) {
            return Ok(());
        }
        if is_release && last.withdrawn.is_none() {
            let head = self.head_of(upload)?;
            let is_head = |it: &ListedBatch| it.batch.batch == last.batch.batch && !self.args.again;
            if head.is_some_and(|it| !is_restored(&it) || is_head(&it)) {
                return Ok(());
            }
        }
        // Only the sender knows on which side of this batch the upload was.
        let listed = self.client.batches(usize::MAX)?;
        let end = listed.iter().filter(|it| is_restored(it)).chain([last]);
        let end = end.max_by_key(|it| (it.source.saved_ms, it.batch.sequence)).unwrap_or(last);
        let [time, _] = date_and_sender(&end.source);
        Err(bad_input(format!(
            "{} was saved as batch {} before the cluster was restored{}, so nothing was changed. The restore ends with \
             batch {}, saved at {time}. If this upload is new, or repeats one that came after that, the cluster lacks it: \
             give it a new --id before you send anything that follows it. Leave it out only if it came no later than that",
            upload.title(),
            last.batch.batch,
            if last.withdrawn.is_some() { ", and has been withdrawn" } else { "" },
            end.batch.batch,
        )))
    }

    /// The id for a file that is to be applied after the batches that it has been `saved` as.
    pub(super) fn next_id(&self, upload: &Upload, saved: &[ListedBatch]) -> anyhow::Result<String> {
        let first = self.first_id(upload)?;
        if upload.id.is_some() {
            return Ok(first.to_owned());
        }
        self.check_no_replay(upload, saved)?;
        let mut number = saved.iter().filter_map(|it| number_of(&it.batch.batch, first)).max().unwrap_or(0);
        loop {
            number += 1;
            let id = if number == 1 { first.to_owned() } else { format!("{first}-{number}") };
            match self.client.batch(&id) {
                // Another draft has it.
                Err(error) if error.status() == Some(409) => {}
                found => return Ok(found.map(|_| id)?),
            }
        }
    }
}
