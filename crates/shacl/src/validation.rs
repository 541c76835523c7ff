//! Cuts a validation into jobs, and puts their outputs together. It never sees the shapes, so a node can run it outside a sandbox.

use std::collections::BTreeSet;

use tessera_query::sparql::Limits;
use tessera_query::{Closure, Error, View, in_parallel};
use tessera_store::Id;

use crate::data::{Result, distinct};
use crate::job::{Job, Output, Scope};
use crate::report::{ReportWriter, ValidationResult};
use crate::shapes::Shapes;

/// So many changes are followed by one job. More are worth a job for each partition.
const FEW_CHANGES_MAX: usize = 20_000;
const SUSPECTS_PER_JOB: usize = 1024;

/// Whatever does the jobs for some shapes and one version.
pub trait Workers {
    /// Hands `take` the output of each of `jobs`, with the job's position, in any order.
    fn run(&self, jobs: &[Job], take: &mut dyn FnMut(usize, Output) -> Result<()>) -> Result<()>;
}

/// Workers in this process.
pub struct Threads<'a> {
    /// The shapes.
    pub shapes: &'a Shapes,
    /// The version.
    pub closure: &'a Closure,
    /// [`View::Asserted`] or [`View::Canonical`].
    pub view: View,
    /// How many there are.
    pub threads: usize,
    /// For all of them.
    pub memory_bytes: usize,
}

impl Workers for Threads<'_> {
    fn run(&self, jobs: &[Job], take: &mut dyn FnMut(usize, Output) -> Result<()>) -> Result<()> {
        let outputs = in_parallel(&Vec::from_iter(0..jobs.len()), self.threads, |position| {
            let limits = Limits { memory_bytes: self.memory_bytes / self.threads, proceed: &|| Ok(()) };
            Ok((position, jobs[position].run(self.shapes, self.closure, self.view, limits)?))
        })?;
        outputs.into_iter().try_for_each(|(position, output)| take(position, output))
    }
}

impl Threads<'_> {
    /// The validation that they carry out.
    pub fn validation(&self) -> Validation<'_> {
        let partitions = self.closure.layout().partitions;
        Validation { workers: self, partitions, suspects_max: usize::MAX, outputs_max: 4 * self.threads }
    }

    /// Validates the whole version, and finishes the `report` of that.
    pub fn report(&self, mut report: ReportWriter<impl std::io::Write>) -> Result<()> {
        let validation = self.validation();
        validation.results(&validation.failing()?, &mut |results| {
            Ok(results.iter().try_for_each(|it| report.write(it))?)
        })?;
        Ok(report.finish()?)
    }
}

/// The validation of one version against some shapes.
#[derive(Clone, Copy)]
pub struct Validation<'a> {
    /// They know the version and the shapes.
    pub workers: &'a dyn Workers,
    /// How many the version has.
    pub partitions: usize,
    /// How many ids it may hold.
    pub suspects_max: usize,
    /// How many jobs' results it may hold.
    pub outputs_max: usize,
}

impl Validation<'_> {
    /// The keys of all focus nodes that have results.
    pub fn failing(self) -> Result<Vec<Id>> {
        let scopes = (0..self.partitions).map(Scope::Partition);
        Ok(self.failing_in(scopes)?.expect("only changes can be too many"))
    }

    /// The same among the `suspects`.
    pub fn failing_among(self, suspects: &[Id]) -> Result<Vec<Id>> {
        Ok(self.failing_in(scopes_of(suspects).into_iter())?.expect("only changes can be too many"))
    }

    /// The keys of some focus nodes that have results. Among them is each that has a result which it lacks in version `since`, which
    /// this one must extend with the same ids. `None` if that takes validating everything.
    pub fn failing_since(self, since: u64) -> Result<Option<Vec<Id>>> {
        let all = Scope::Changes {
            since,
            partitions: (0..self.partitions).collect(),
            changes_max: FEW_CHANGES_MAX,
        };
        let each = (0..self.partitions).map(|it| Scope::Changes {
            since,
            partitions: vec![it],
            changes_max: usize::MAX,
        });
        match self.failing_in([all].into_iter())? {
            None => self.failing_in(each),
            found => Ok(found),
        }
    }

    fn failing_in(self, scopes: impl Iterator<Item = Scope>) -> Result<Option<Vec<Id>>> {
        let scopes = scopes.chain([Scope::Named { are_stored: true }]);
        let (mut failing, mut is_too_large) = (Vec::new(), false);
        let jobs = Vec::from_iter(scopes.map(|scope| Job { scope, wants_results: false }));
        let ended = self.workers.run(&jobs, &mut |_, output| {
            failing.extend(output.failing);
            is_too_large = output.is_too_large;
            if failing.len() > self.suspects_max {
                failing = distinct(std::mem::take(&mut failing));
            }
            match failing.len() > self.suspects_max {
                _ if is_too_large => Err(Error::Cancelled),
                true => Err(Error::OverLimit(format!(
                    "over {} focus nodes have results: mend the shapes, or give the nodes more --memory",
                    self.suspects_max
                ))),
                false => Ok(()),
            }
        });
        if is_too_large { Ok(None) } else { ended.map(|()| Some(distinct(failing))) }
    }

    /// Hands `take` the results of the distinct `suspects`, and of the named focus nodes that the version lacks, some at a time.
    pub fn results(
        self,
        suspects: &[Id],
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        self.results_in([vec![Scope::Named { are_stored: false }], scopes_of(suspects)].concat(), take)
    }

    fn results_in(
        self,
        scopes: Vec<Scope>,
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        let jobs = Vec::from_iter(scopes.into_iter().map(|scope| Job { scope, wants_results: true }));
        for jobs in jobs.chunks(self.outputs_max) {
            let mut outputs = Vec::from_iter(jobs.iter().map(|_| Output::default()));
            self.workers.run(jobs, &mut |position, output| {
                outputs[position] = output;
                Ok(())
            })?;
            for (job, output) in jobs.iter().zip(outputs) {
                match &job.scope {
                    Scope::Keys(keys) if output.is_too_large => self.results_in(
                        keys.chunks(keys.len().div_ceil(8)).map(|it| Scope::Keys(it.to_vec())).collect(),
                        take,
                    )?,
                    _ => take(output.results)?,
                }
            }
        }
        Ok(())
    }

    /// The same, but only the violations that an `earlier` version lacks. The two need not have the same ids.
    pub fn violations_beyond(
        self,
        earlier: Validation,
        suspects: &[Id],
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        self.results(suspects, &mut |mut results| {
            results.retain(ValidationResult::is_violation);
            let targets = distinct(results.iter().map(|it| it.target.clone()));
            earlier.results_in(
                Vec::from_iter((!targets.is_empty()).then_some(Scope::Terms(targets))),
                &mut |old| {
                    let old = BTreeSet::from_iter(old.iter().map(ValidationResult::identity));
                    take(results.iter().filter(|it| !old.contains(&it.identity())).cloned().collect())
                },
            )
        })
    }
}

/// Portions of `keys`, each from few partitions.
fn scopes_of(keys: &[Id]) -> Vec<Scope> {
    let mut keys = keys.to_vec();
    keys.sort_unstable_by_key(|&key| (key.partition(), key));
    keys.chunks(SUSPECTS_PER_JOB).map(|it| Scope::Keys(it.to_vec())).collect()
}
