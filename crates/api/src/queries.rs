//! The queries that are being evaluated.

use serde::{Deserialize, Serialize};

/// The answer to `GET /queries`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunningQueries {
    /// The oldest first.
    pub queries: Vec<RunningQuery>,
    /// The addresses of the nodes that are up but did not answer, and whose queries are therefore missing.
    pub unreachable: Vec<String>,
}

/// A query, or an update whose changes are being found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunningQuery {
    /// What `DELETE /queries/{id}` takes.
    pub id: String,
    /// The address of the node that was asked.
    pub node: String,
    /// Who sent it: the name in the token, if there is one, and the address.
    pub by: String,
    /// The version that it reads.
    pub version: u64,
    /// How long it has been running.
    pub seconds: f64,
    /// Its first 4,096 characters.
    pub text: String,
}
