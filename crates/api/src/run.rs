//! The report of a run.

use std::cmp::Reverse;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Changes;

/// The answer to `POST /runs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunStarted {
    /// The run that was started, or the one in progress.
    pub run: u64,
}

/// What a purge is to do with tagged versions, which may hold what has since been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TagsInPurge {
    /// They lose only what an erasure has taken.
    Keep,
    /// They go, with their tags.
    Drop,
}

/// The answer to `POST /admin/purge`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeStarted {
    /// Its run.
    pub run: u64,
    /// The tags whose versions keep what has been deleted since.
    pub kept_tags: Vec<String>,
}

/// The answer to `GET /runs/{run}`, live while it runs, and the report of `tessera reason`.
/// With `?wait_ms=N` the node holds the answer until the run has ended, but for no longer than that;
/// with `&wait_for=changes` too, until its `changes` are known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// The run's number.
    pub run: u64,
    /// The draft whose closure it computes, if any. Then it publishes nothing, and `version` is the draft's base.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draft: Option<String>,
    /// The dataset that it is working on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<String>,
    /// Whether it has ended, and how.
    pub state: RunState,
    /// Whether it computes the closure anew, rather than extending the published one.
    pub rebuild: bool,
    /// Whether it does so from the saved batches alone, rather than from the published version's terms and quads.
    pub from_batches: bool,
    /// The version that it published, or is going to.
    pub version: u64,
    /// The time to publish, or the time so far.
    pub seconds: f64,
    /// The latest round.
    pub round: u64,
    /// Present while it loads batches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loading: Option<Loading>,
    /// The finished rounds.
    pub rounds: Vec<Round>,
    /// The attempts: one, unless something failed.
    pub attempts: Vec<Attempt>,
    /// Present while it keeps starting again, and gets no further.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restarts: Option<Restarts>,
    /// The busiest worker's work over the mean.
    pub work_max_over_mean: f64,
    /// The work of each worker of its last attempt.
    pub load: Vec<Load>,
    /// The rules that derived anything, the most productive first. `equality` counts the triples that merges rewrote.
    pub derived_by_rule: Vec<Derivations>,
    /// What it changed. That is worked out after publication, so it appears a moment later.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Changes>,
    /// Why it has published and will never have `changes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_changes_because: Option<String>,
    /// Where the time went, in order.
    pub phases: Vec<Phase>,
    /// The most memory that any one process used for it.
    pub peak_memory_bytes: u64,
    /// The size of one copy of the closure's segments.
    pub closure_bytes: u64,
    /// The size of one copy of the segments that its last attempt wrote, those merged away included.
    pub written_bytes: u64,
    /// Once it has ended: as in the present [`Status`](crate::Status).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unfinished_purge: bool,
    /// What it waits for, if that may need an operator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// How far a run has got with loading its batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loading {
    /// The triples of the portions that are done.
    pub loaded_triples: u64,
    /// The triples of all those batches.
    pub triples: u64,
}

/// Two or more attempts in a row have ended, and the run has kept none of their work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restarts {
    /// How many.
    pub attempts: u64,
    /// The round from which the run goes on after them.
    pub from_round: u64,
    /// From the start of the first to the start of the latest attempt.
    pub lost_seconds: f64,
    /// Why the last of them ended.
    pub last_cause: String,
}

impl fmt::Display for Restarts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attempts, from_round, lost_seconds, last_cause } = self;
        write!(
            f,
            "it keeps starting again from round {from_round}: {attempts} attempts have got nowhere in {lost_seconds:.0} s. \
             The last ended because {last_cause}"
        )
    }
}

/// Whether a run has ended, and how.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RunState {
    /// It is at work, or waiting for nodes.
    #[default]
    Running,
    /// Its version has its copies and answers queries.
    Published,
    /// It gave up, and published nothing.
    Failed,
    /// It was stopped on request, and published nothing.
    Cancelled,
}

/// The statistics of one round, summed over the workers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Round {
    /// The round's number.
    pub round: u64,
    /// The triples that were loaded, concluded by rules, or rewritten because cliques merged, duplicates included.
    pub derived: u64,
    /// What was sent for them: triples, or records and sets that stand for many.
    pub shipped: u64,
    /// Those of them that were not known before.
    pub new: u64,
    /// The triples that were retired because a reason for them was deleted. Those that have another come back as `new`.
    pub retired: u64,
    /// How long it took.
    pub seconds: f64,
    /// The bytes that workers sent to each other.
    pub bytes_shipped: u64,
    /// How often all workers waited for one another.
    pub exchanges: u64,
}

/// What the workers of one node had to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The node's number.
    pub node: u32,
    /// For each of its workers, the terms numbered, triples derived, and entries checked or filed.
    pub work: Vec<u64>,
}

impl Load {
    /// The busiest worker's work over the mean, or 1 if there was none.
    pub fn max_over_mean(loads: &[Self]) -> f64 {
        let work = loads.iter().flat_map(|load| load.work.iter().copied());
        match work.clone().max() {
            None | Some(0) => 1.0,
            Some(busiest) => busiest as f64 * work.clone().count() as f64 / work.sum::<u64>() as f64,
        }
    }
}

/// How often a rule fired, and what it cost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Derivations {
    /// The rule's name.
    pub rule: String,
    /// The triples that it derived, duplicates and known ones included.
    pub derived: u64,
    /// The entries read, look-ups made and partial matches taken up for it. This does not depend on the machine.
    pub work: u64,
    /// The time spent joining it, summed over the workers.
    pub seconds: f64,
}

impl Derivations {
    /// Lists the `rules`, those that derived most first.
    pub fn ranked(rules: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut ranked = Vec::from_iter(rules);
        ranked.sort_by_key(|rule| Reverse(rule.derived));
        ranked
    }
}

/// One try at a run, by one set of nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Attempt {
    /// How long after the run it started.
    pub started_after_ms: u64,
    /// The round that it started with.
    pub from_round: u64,
    /// The last round that it is known to have reached.
    pub last_round: u64,
    /// What ended it, if anything has.
    pub ended_by: Option<String>,
}

/// A stretch of a run, such as loading or publishing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// What was done.
    pub phase: String,
    /// How long it took.
    pub seconds: f64,
}
