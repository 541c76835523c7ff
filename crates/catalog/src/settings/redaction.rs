//! A tagged version outlives a purge, as a preview of its own. That is its closure, less what erasures have deleted from it, and [cleaned](crate::inputs::cleaning).
//!
//! An erasure *redacts* the version in a scratch draft, so that the conclusions go too. Readers get the result only once a purge has
//! dropped the version's own closure. It has another number than that, so nothing that a node remembers of the version applies to it.
//!
//! Invariant: a purge keeps no closure for a tag that has not been cleaned since it was last redacted. The batches no longer have
//! what it asserts, so it is never built from them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, ClosureFiles, FileId, JobId, Preview, Refusal, scratch_draft};

/// What is known of a preview that stands for its tagged base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForTag {
    /// Whether an erasure has taken anything from it.
    pub is_redacted: bool,
    is_clean: bool,
    /// Whether an erasure has computed its upper layer again, even if that took nothing. Before format 17, only a redaction did.
    #[serde(default)]
    is_rebuilt: bool,
}

/// The id of the patch in the scratch draft of a `job` that redacts a tagged version.
pub fn redaction_batch(job: JobId) -> String {
    format!("redaction-{job}")
}

impl Catalog {
    /// The number of the newest closure of a tagged `version`, which a purge would keep.
    pub fn closure_for_tag(&self, version: u64) -> u64 {
        let mut previews = self.drafts.previews().iter().rev();
        previews.find(|(_, it)| it.for_tag.is_some() && it.base == version).map_or(version, |it| *it.0)
    }

    /// The number under which a `version` is read, if it has outlived a purge.
    pub fn outlived(&self, version: u64) -> Option<u64> {
        (version < self.inputs.last_purge().version).then_some(())?;
        Some(self.closure_for_tag(version)).filter(|it| *it != version)
    }

    /// Whether the closure with this `number` lacks something that its version had.
    pub fn is_redacted(&self, number: u64) -> bool {
        self.for_tag(number).is_redacted
    }

    /// Whether the closure with this `number` has an upper layer, which may have kept terms from deleted triples.
    pub fn needs_rebuild(&self, number: u64) -> bool {
        self.kept_closure(number).is_some_and(|it| it.rules.iter().any(|it| it.is_upper()))
            && !self.is_rebuilt(number)
    }

    pub(crate) fn is_rebuilt(&self, number: u64) -> bool {
        self.for_tag(number).is_rebuilt || self.is_redacted(number)
    }

    fn for_tag(&self, number: u64) -> ForTag {
        self.drafts.previews().get(&number).and_then(|it| it.for_tag).unwrap_or_default()
    }

    pub(crate) fn is_tagged(&self, version: u64) -> bool {
        self.settings.tags.values().any(|it| *it == version)
    }

    pub(crate) fn is_needed_for_tag(&self, number: u64, preview: &Preview) -> bool {
        preview.for_tag.is_some()
            && self.is_tagged(preview.base)
            && self.closure_for_tag(preview.base) == number
    }

    fn tagged_closures(&self) -> impl Iterator<Item = u64> {
        self.settings.tags.values().filter(|it| **it > 0).map(|it| self.closure_for_tag(*it))
    }

    /// Whether a tag reads this file, of its version or of a dataset.
    pub fn is_kept_for_tag(&self, id: FileId) -> bool {
        let tagged = || self.settings.tags.values();
        let of_datasets = self
            .runs
            .datasets()
            .values()
            .flat_map(|it| tagged().filter_map(|version| it.number_in(*version)));
        self.tagged_closures().chain(of_datasets).filter_map(|it| self.kept_closure(it)).any(|closure| {
            closure
                .partitions
                .iter()
                .flatten()
                .chain(closure.bundles.iter().map(|it| &it.label.id))
                .any(|it| *it == id)
        })
    }

    /// One that the running purge is to keep. If it has lost a segment, the purge [fails](Self::why_purge_is_stuck).
    pub(crate) fn tagged_closure_to_clean(&self) -> Option<u64> {
        let is_due = |number: &u64| !self.for_tag(*number).is_clean;
        self.tagged_closures()
            .take_while(|_| self.inputs.purge().as_ref().is_some_and(|it| it.keeps_tags))
            .find(is_due)
    }

    /// Refuses a purge that has not said what becomes of the tags. It could only lose a cited version, or leave deleted data on the disks.
    pub(crate) fn check_untagged(&self) -> Result<(), Refusal> {
        match self.settings.tags.is_empty() {
            true => Ok(()),
            false => Err(Refusal::Tagged(crate::inputs::lost::summary(self.settings.tags.keys()))),
        }
    }

    /// Refuses a purge that would lose a tag whose segments may yet be found. So it does if the upper layer may have kept terms from
    /// deleted triples, unless a redaction has rebuilt that.
    pub(crate) fn check_tags_can_be_kept(&self) -> Result<(), Refusal> {
        let is_lost = |number| self.kept_closure(number).is_none_or(|it| self.is_lost(it));
        let needs_rebuild = |number| self.needs_rebuild(number);
        let refusal = self.tags_whose_closure(needs_rebuild).map(Refusal::TagsCannotBeKept);
        refusal.or_else(|| self.tags_whose_closure(is_lost).map(Refusal::TagsUnreadable)).map_or(Ok(()), Err)
    }

    /// Why the running purge must fail, if the holders of the tag that it is to clean next are gone. To wait for them would hold up every
    /// version, and to go on would lose the tag.
    pub(crate) fn why_purge_is_stuck(&self) -> Option<Refusal> {
        let next = self.closure_to_clean().filter(|it| it.is_for_tag)?.closure;
        self.kept_closure(next).is_none_or(|it| self.is_lost(it)).then_some(())?;
        self.tags_whose_closure(|it| it == next).map(Refusal::TagsUnreadable)
    }

    /// Their names, for a message, if there are any.
    fn tags_whose_closure(&self, is_meant: impl Fn(u64) -> bool) -> Option<String> {
        let tags =
            self.settings.tags.iter().filter(|(_, it)| **it > 0 && is_meant(self.closure_for_tag(**it)));
        let tags = Vec::from_iter(tags.map(|it| it.0));
        (!tags.is_empty()).then(|| crate::inputs::lost::summary(tags.into_iter()))
    }

    pub(crate) fn keep_cleaned_for_tag(&mut self, old: u64, files: Arc<ClosureFiles>) {
        let record = self.version(old).expect("its closure is kept").clone();
        let for_tag = ForTag { is_clean: true, ..self.for_tag(old) };
        self.add_for_tag(Preview {
            base: self.base_of(old),
            record,
            files,
            for_tag: Some(for_tag),
            ..Preview::default()
        });
    }

    fn add_for_tag(&mut self, mut preview: Preview) {
        (preview.record.batches, preview.record.withdrawn, preview.record.draft) = Default::default();
        let id = self.new_job_id();
        self.drafts.add_preview(preview.numbered(id));
        self.drop_old_previews();
    }

    /// Makes the closure of the scratch draft of a `job` that of the tagged version which it began as. Closes the job.
    pub(crate) fn redact(&mut self, job: JobId) -> Result<(), Refusal> {
        let draft = self.draft(&scratch_draft(job)).map_err(|_| Refusal::Superseded)?;
        let has_rows = draft.batch(&redaction_batch(job)).is_none_or(|it| it.triples() > 0);
        let old = draft.redacted_closure().filter(|it| *it == self.closure_for_tag(self.base_of(*it)));
        let new = self.closure_of_draft(draft, None).and_then(|it| self.drafts.previews().get(&it));
        let (old, Preview { record, files, .. }) =
            old.zip(new.map(|it| Preview::clone(it))).ok_or(Refusal::Superseded)?;
        let base = self.base_of(old);
        if self.kept_closure(old).is_none_or(|it| it.layout != files.layout) {
            return Err(Refusal::VersionUnreadable(base));
        }
        let for_tag = Some(ForTag {
            is_redacted: has_rows || self.is_redacted(old),
            is_clean: false,
            is_rebuilt: true,
        });
        self.add_for_tag(Preview { base, record, files, for_tag, ..Preview::default() });
        self.finish(job).map(drop)
    }
}
