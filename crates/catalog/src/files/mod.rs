//! The valid files, who holds them, and the jobs that make or keep them.

pub(crate) mod census;
pub(crate) mod command;
mod edits;
pub(crate) mod holders;
pub(crate) mod jobs;

use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::OrdSet;
use imbl::ordmap::DiffItem;

use self::census::Census;
use crate::stored::stored_fields;
use crate::{File, FileId, Job, JobId, NodeId};

/// The valid files, who holds them, and the jobs that make or keep them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Files {
    recorded: OrdMap<FileId, File>,
    /// Files that a node came back without, until they have been copied again.
    missing_copies: OrdSet<(FileId, NodeId)>,
    jobs: OrdMap<JobId, Arc<Job>>,
    next_job: u64,
    /// The ids that recoveries have passed over, since a history that was lost may have used them.
    skipped_jobs: Vec<Range<u64>>,
    census: Census,
}

stored_fields!(Files {
    required recorded as "files" in OrdMap,
    required missing_copies as "missing_chunks",
    required jobs in OrdMap,
    required next_job,
    required skipped_jobs,
} parts {
    census: Census,
});

impl Files {
    /// Every file that something refers to.
    pub fn recorded(&self) -> &OrdMap<FileId, File> {
        &self.recorded
    }

    /// The files whose records differ, each with its `earlier` record and its present one. If this has come from `earlier`, that
    /// costs only as much as there are such files.
    pub fn changes_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (FileId, Option<&'a File>, Option<&'a File>)> {
        earlier.recorded.diff(&self.recorded).map(|change| match change {
            DiffItem::Add(id, new) => (*id, None, Some(new)),
            DiffItem::Update { old: (id, old), new: (_, new) } => (*id, Some(old), Some(new)),
            DiffItem::Remove(id, old) => (*id, Some(old), None),
        })
    }

    /// The open jobs, apart from the attempt.
    pub fn jobs(&self) -> &OrdMap<JobId, Arc<Job>> {
        &self.jobs
    }

    pub(crate) fn next_job(&self) -> u64 {
        self.next_job
    }

    pub(crate) fn skipped_jobs(&self) -> &Vec<Range<u64>> {
        &self.skipped_jobs
    }
}

/// Only for tests, which set their scenes with these.
#[doc(hidden)]
impl Files {
    pub fn stage_recorded(&mut self) -> &mut OrdMap<FileId, File> {
        &mut self.recorded
    }
}
