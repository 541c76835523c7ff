//! The roles of clients.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};

use crate::Problem;

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Query, export and look at the cluster's state
    Read,
    /// Also add and withdraw batches, update, and start runs
    Write,
    /// Also create and change the cluster
    Admin,
}

impl Role {
    /// Fails unless this role includes the one that is `needed`.
    pub(crate) fn require(self, needed: Self) -> Result<(), Problem> {
        let refusal =
            || Problem::new(StatusCode::FORBIDDEN, format!("this needs the role {needed:?}").to_lowercase());
        if self >= needed { Ok(()) } else { Err(refusal()) }
    }
}
