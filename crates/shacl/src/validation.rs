//! Cuts a validation into jobs, and puts their outputs together. It never sees the shapes, so a node can run it outside a sandbox.

use std::time::SystemTime;

use tessera_query::sparql::Limits;
use tessera_query::{Closure, Error, View, in_parallel};
use tessera_store::Id;

use crate::data::{Result, distinct};
use crate::job::{Job, Output, Scope};
use crate::report::{ReportWriter, ValidationResult};
use crate::shapes::Shapes;

/// One job follows up to so many changes, unless they are all of one partition. Every job asks every partition for each step of each
/// path, so small jobs cost far more in sum.
const CHANGES_PER_JOB: usize = 1 << 18;
const KEYS_PER_JOB: usize = 1 << 14;
/// Fewer if their results are wanted, which take room.
const WATCHED_PER_JOB: usize = 1024;
/// A job that is too large is cut into so many.
const PARTS: usize = 8;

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
        Validation {
            workers: self,
            partitions,
            watched_max: usize::MAX,
            outputs_max: 4 * self.threads,
            now: SystemTime::now(),
        }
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
    pub watched_max: usize,
    /// How many jobs' results it may hold.
    pub outputs_max: usize,
    /// What `NOW()` gives in all its queries.
    pub now: SystemTime,
}

impl Validation<'_> {
    /// The keys of all focus nodes that have results.
    pub fn failing(self) -> Result<Vec<Id>> {
        self.failing_in((0..self.partitions).map(Scope::Partition).collect())
    }

    /// The same among some distinct `keys`, and among the nodes that the shapes name.
    pub fn failing_among(self, keys: &[Id]) -> Result<Vec<Id>> {
        self.failing_in(scopes_of(keys, KEYS_PER_JOB))
    }

    /// The keys of some focus nodes that have results. Among them is each that has a result which it lacks in version `since`, which
    /// this one must extend with the same ids. `None` if that takes validating everything.
    pub fn failing_since(self, since: u64) -> Result<Option<Vec<Id>>> {
        let (mut groups, mut reached, mut failing) =
            (vec![Vec::from_iter(0..self.partitions)], Vec::new(), Vec::new());
        let job = |partitions: &Vec<usize>| {
            let changes_max = if partitions.len() > 1 { CHANGES_PER_JOB } else { usize::MAX };
            Job {
                scope: Scope::Changes { since, partitions: partitions.clone(), changes_max },
                wants_results: false,
                now: self.now,
            }
        };
        while !groups.is_empty() {
            let (tried, mut is_everything) = (std::mem::take(&mut groups), false);
            let ended = self.workers.run(&Vec::from_iter(tried.iter().map(job)), &mut |position, output| {
                let group = &tried[position];
                if output.is_too_large {
                    groups.extend(group.chunks(group.len().div_ceil(PARTS)).map(<[usize]>::to_vec));
                }
                reached.extend(output.keys);
                if reached.len() > self.watched_max {
                    self.add(&mut failing, self.failing_among(&distinct(reached.drain(..)))?)?;
                }
                is_everything = output.is_too_large && group.len() == 1;
                if is_everything { Err(Error::Cancelled) } else { Ok(()) }
            });
            if is_everything {
                return Ok(None);
            }
            ended?;
        }
        failing.extend(self.failing_among(&distinct(reached))?);
        Ok(Some(distinct(failing)))
    }

    fn failing_in(self, scopes: Vec<Scope>) -> Result<Vec<Id>> {
        let (scopes, mut failing) =
            (scopes.into_iter().chain([Scope::Named { are_stored: true }]), Vec::new());
        let jobs = Vec::from_iter(scopes.map(|scope| Job { scope, wants_results: false, now: self.now }));
        self.workers.run(&jobs, &mut |_, output| self.add(&mut failing, output.keys))?;
        Ok(distinct(failing))
    }

    fn add(self, failing: &mut Vec<Id>, more: Vec<Id>) -> Result<()> {
        failing.extend(more);
        if failing.len() > self.watched_max {
            *failing = distinct(failing.drain(..));
        }
        if failing.len() > self.watched_max {
            return Err(Error::OverLimit(format!(
                "over {} focus nodes have results: mend the shapes, or give the nodes more --memory",
                self.watched_max
            )));
        }
        Ok(())
    }

    /// Hands `take` the results of the distinct `watched` nodes, and of the named focus nodes that the version lacks, some at a time.
    pub fn results(
        self,
        watched: &[Id],
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        self.results_in(
            [vec![Scope::Named { are_stored: false }], scopes_of(watched, WATCHED_PER_JOB)].concat(),
            take,
        )
    }

    pub(crate) fn results_in(
        self,
        scopes: Vec<Scope>,
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        let jobs =
            Vec::from_iter(scopes.into_iter().map(|scope| Job { scope, wants_results: true, now: self.now }));
        for jobs in jobs.chunks(self.outputs_max) {
            let mut outputs = Vec::from_iter(jobs.iter().map(|_| Output::default()));
            self.workers.run(jobs, &mut |position, output| {
                outputs[position] = output;
                Ok(())
            })?;
            for (job, output) in jobs.iter().zip(outputs) {
                match &job.scope {
                    Scope::Keys(keys) if output.is_too_large => self.results_in(
                        keys.chunks(keys.len().div_ceil(PARTS)).map(|it| Scope::Keys(it.to_vec())).collect(),
                        take,
                    )?,
                    _ => take(output.results)?,
                }
            }
        }
        Ok(())
    }
}

/// Portions of `keys`, each from few partitions.
fn scopes_of(keys: &[Id], length: usize) -> Vec<Scope> {
    let mut keys = keys.to_vec();
    keys.sort_unstable_by_key(|&key| (key.partition(), key));
    keys.chunks(length).map(|it| Scope::Keys(it.to_vec())).collect()
}
