use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::fourth::change_log::ChangeLog;
use crate::fourth::changes::RulesInForce;
use crate::fourth::{ClosureFiles, Rules, Run, Version, read_map};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    pub rules: Rules,
    pub rules_in_force: RulesInForce,
    pub pending: OrdSet<String>,
    #[serde(deserialize_with = "read_map")]
    pub versions: OrdMap<u64, Arc<Version>>,
    pub closures: BTreeMap<u64, Arc<ClosureFiles>>,
    pub run: Option<Run>,
    pub change_log: ChangeLog,
    #[serde(default)]
    pub has_old_labels: bool,
    #[serde(default)]
    pub labels_from: u64,
    #[serde(default)]
    pub dataset_run: Option<crate::fourth::datasets::DatasetRun>,
    #[serde(default)]
    pub next_draft: Option<crate::fourth::PublishedDraft>,
    #[serde(default)]
    pub next_preview: u64,
}
