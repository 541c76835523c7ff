//! What the queries on one node share.

use std::sync::Arc;

use super::interference::Influences;
use super::leases::Leases;
use super::running::Running;
use super::service::Services;
use crate::versions::Versions;

/// The queries and updates on one node.
pub struct Queries {
    pub(crate) versions: Arc<Versions>,
    pub(crate) leases: Arc<Leases>,
    pub(super) services: Services,
    pub(super) influences: Influences,
    pub(crate) watched: crate::validation::KeptWatched,
    /// Those that are being evaluated.
    pub running: Arc<Running>,
}

impl Queries {
    pub(super) fn new(versions: &Arc<Versions>) -> Self {
        let (node, services) = (&versions.node, Services::new(&versions.node.config.allowed_services));
        Self {
            versions: versions.clone(),
            leases: Leases::start(node),
            services,
            influences: Influences::default(),
            watched: Default::default(),
            running: Running::start(node),
        }
    }

    /// Whether the answer to `query` may depend on more than a version.
    pub fn may_vary(&self, query: &str) -> bool {
        // Only a sandbox may parse it, so this errs on the safe side. An escape may hide any word.
        let query = query.to_ascii_uppercase();
        let calls = |name| query.split(name).skip(1).any(|rest| rest.trim_start().starts_with(['(', '#']));
        query.contains(r"\U")
            || ["NOW", "RAND", "UUID", "BNODE"].into_iter().any(calls)
            || !self.versions.node.config.allowed_services.is_empty() && query.contains("SERVICE")
    }

    /// How much of the disk they have.
    pub fn spilled_bytes(&self) -> u64 {
        self.leases.spilled_bytes()
    }
}
