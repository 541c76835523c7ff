//! Datasets: named sets of graphs, each with a closure of its own.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{GraphPatterns, RuleSet};

/// The body of `PUT /admin/datasets/{name}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewDataset {
    /// The patterns of its graphs.
    pub graphs: BTreeSet<String>,
    /// Its own rules. Without any it has the cluster's, less the `.srl` files.
    #[serde(default)]
    pub rules: Vec<RuleSet>,
}

/// One of the datasets that `GET /admin/datasets` lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    /// Its name.
    pub dataset: String,
    /// Its graphs.
    pub graphs: GraphPatterns,
    /// The names of its rule files, unless it follows the cluster's.
    pub rules: Option<Vec<String>>,
    /// The first version that has it, once that is published.
    pub since: Option<u64>,
    /// The last version for which a run worked on it.
    pub computed_in: Option<u64>,
    /// How many lines its canonical form has in the latest version.
    pub triples: Option<u64>,
    /// The size of one copy of its closure in that version.
    pub bytes: u64,
}
