//! A purge does not compute its closure again if it can have the holders *clean* the latest: write it anew without what has been
//! deleted. Its run then goes on from that. The closures of [tags](crate::settings::redaction) are cleaned likewise.
//!
//! Invariant: a purge's run starts from a cleaned closure or from nothing, and never from the latest version itself. No version is
//! published between the cleaning and the purge's own, so nothing can use a term that the cleaning has taken out.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::BatchKind;
use tessera_rules::RuleFile;

use crate::refusal::require;
use crate::{Batch, Catalog, ClosureFiles, Content, JobId, LayoutId, NewFile, Refusal, Slot};

/// What the holders have made of a closure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleaned {
    /// The job that has written it.
    pub job: JobId,
    /// One for each partition.
    pub segments: Vec<NewFile>,
    /// What the engine needs beside those.
    #[serde(with = "serde_bytes")]
    pub header: Vec<u8>,
}

/// A closure that the running purge wants cleaned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToClean {
    /// The purge's run.
    pub run: u64,
    /// The number of a version or a preview.
    pub closure: u64,
    /// Whether it is for a tag. Otherwise it is for the purge's own version, which can also be rebuilt.
    pub is_for_tag: bool,
}

impl Catalog {
    /// The next one. The batches of a purge count as rewritten only once there is none.
    pub fn closure_to_clean(&self) -> Option<ToClean> {
        let (purge, run) = (self.purge_to_rewrite()?, self.runs.main().run.as_ref()?);
        let of_tag = self.tagged_closure_to_clean().map(|closure| (closure, true));
        let is_due = run.closure.is_none() && !run.cannot_clean && self.cleans() && self.may_clean_latest();
        let (closure, is_for_tag) = of_tag.or(is_due.then_some((self.latest().version, false)))?;
        Some(ToClean { run: purge.run, closure, is_for_tag })
    }

    /// Datasets are rebuilt, and their runs take the place of the purge's meanwhile. The upper layer may keep a term that it has
    /// computed from a deleted triple.
    pub(crate) fn cleans(&self) -> bool {
        self.runs.datasets().is_empty() && !self.runs.main().rules.iter().any(RuleFile::is_upper)
    }

    /// Whether the latest version has lost all that the batches take from it.
    pub(crate) fn may_clean_latest(&self) -> bool {
        let latest = self.latest();
        let takes_nothing = |batch: &Batch| {
            batch.version > latest.version
                && (batch.withdrawn.is_some() || batch.source.kind == BatchKind::Add)
        };
        self.runs
            .main()
            .closures
            .get(&latest.version)
            .is_some_and(|it| it.rules == self.runs.main().rules && !self.is_lost(it))
            && self.pending_batches().all(|(_, batch)| takes_nothing(batch))
            && !(self.is_rebuild_due() || self.is_restoring())
    }

    /// Without a result, the purge rebuilds.
    pub(crate) fn note_cleaned(&mut self, what: ToClean, cleaned: Option<&Cleaned>) -> Result<(), Refusal> {
        (self.closure_to_clean() == Some(what)).then_some(()).ok_or(Refusal::Superseded)?;
        let Some(Cleaned { job, segments, header }) = cleaned else {
            require(!what.is_for_tag, "a closure for the tag")?;
            self.run_mut(Slot::Live).cannot_clean = true;
            return Ok(());
        };
        self.finish(*job)?;
        let (old, layout) =
            (self.kept_closure(what.closure).ok_or(Refusal::Superseded)?.clone(), LayoutId(job.0));
        require(segments.len() == old.partitions.len(), "a segment for each partition")?;
        for (partition, segment) in (0..).zip(segments) {
            self.add_new_file(*job, segment, Content::Segment { layout, partition })?;
        }
        self.runs.place_like(layout, old.layout);
        let partitions = segments.iter().map(|it| vec![it.label.id]).collect();
        let new = ClosureFiles {
            layout,
            partitions,
            header: header[..].into(),
            lineage: 0,
            ..ClosureFiles::clone(&old)
        };
        match what.is_for_tag {
            true => self.keep_cleaned_for_tag(what.closure, Arc::new(new)),
            false => self.go_back_to(Slot::Live, Some(Arc::new(new))),
        }
        Ok(())
    }
}
