//! What belongs to one closure, as opposed to the cluster.
//!
//! Nodes, jobs, files, layouts, batches, reports and purges are the cluster's, and are fields of [`Catalog`](crate::Catalog).

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::runs::change_log::ChangeLog;
use crate::runs::changes::RulesInForce;
use crate::{ClosureFiles, Rules, Run, Version, read_map};

/// A closure over the cluster's batches, through time: its rules, its versions, and the run that makes the next one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    /// The rules of the next version.
    pub rules: Rules,
    pub(crate) rules_in_force: RulesInForce,
    /// The batches whose saving or withdrawal no version lists yet. A run looks only at these, unless it is a rebuild.
    pub(crate) pending: OrdSet<String>,
    /// The open records of versions. Version 0, the latest and all whose closures are kept are among them.
    #[serde(deserialize_with = "read_map")]
    pub versions: OrdMap<u64, Arc<Version>>,
    /// The closures of the versions that are kept. Version 0 is empty and needs none.
    pub closures: BTreeMap<u64, Arc<ClosureFiles>>,
    /// The run in progress.
    pub run: Option<Run>,
    pub(crate) change_log: ChangeLog,
    /// Whether a refill has relabelled blank nodes of the latest version, so that the next must be built from the batches.
    #[serde(default)]
    pub has_old_labels: bool,
    /// The versions before this one may have such labels.
    #[serde(default)]
    pub labels_from: u64,
    /// The run of a dataset, while `run` waits for it.
    #[serde(default)]
    pub(crate) dataset_run: Option<crate::runs::datasets::DatasetRun>,
    /// The draft that `run` publishes once the datasets are ready. None of its changes is live yet.
    #[serde(default)]
    pub next_draft: Option<crate::PublishedDraft>,
    /// The number of that draft's closure, as it was checked.
    #[serde(default)]
    pub(crate) next_preview: u64,
    /// The job that has yet to pass the closures of its datasets.
    #[serde(default)]
    pub(crate) checker: Option<crate::JobId>,
    /// How long its version is to stay at least.
    #[serde(default)]
    pub(crate) draft_kept_ms: u64,
    /// The ids of the last few drafts that were published without changes, each with the version that stayed.
    #[serde(default)]
    pub empty_drafts: BTreeMap<u64, u64>,
}
