//! A draft that changes datasets is published only once a job has found no new contradiction in their closures.
//!
//! Live changes wait meanwhile, so the publication is given up as soon as that job ends, or its node is down.

use crate::{Catalog, Dataset, JobId, Outcome, Refusal};

impl Catalog {
    /// The name of each dataset that is yet to be checked, and the numbers of its latest closure and its next. There are none until all are ready.
    pub fn datasets_to_check(&self) -> Vec<(&String, u64, u64)> {
        let is_due = self.runs.main.next_draft.is_some()
            && self.runs.main.checker.is_some()
            && self.runs.main.dataset_run.is_none();
        let finds_any = |next: u64| {
            self.kept_closure(next)
                .is_some_and(|it| it.rules.iter().any(|file| file.text.contains("violates")))
        };
        // One that has failed is compared with the empty version, since nothing shows that a contradiction is old.
        let latest = |it: &Dataset| it.latest().or(it.failure().map(|_| 0));
        let staged = self.runs.datasets.iter().filter_map(|(name, it)| Some((name, latest(it)?, it.staged?)));
        staged.filter(|&(.., next)| is_due && finds_any(next)).collect()
    }

    pub(crate) fn is_checker_at_work(&self) -> bool {
        self.runs
            .main
            .checker
            .and_then(|job| self.files.jobs().get(&job))
            .is_some_and(|job| self.is_up(job.owner.node))
    }

    pub(crate) fn pass_datasets(&mut self, job: JobId, at_ms: u64) -> Result<Outcome, Refusal> {
        self.finish(job)?;
        let version =
            self.runs.main.checker.take_if(|it| *it == job).and_then(|_| self.advance_publication(at_ms));
        Ok(version.map_or(Outcome::Done, Outcome::Version))
    }
}
