//! What the queries on one node share.

use std::sync::Arc;

use super::leases::Leases;
use super::running::Running;
use super::service::Services;
use crate::versions::Versions;

/// The queries and updates on one node.
pub struct Queries {
    pub(crate) versions: Arc<Versions>,
    pub(crate) leases: Arc<Leases>,
    pub(super) services: Services,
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
            running: Running::start(node),
        }
    }

    /// Whether the answer to `query` may depend on more than a version.
    pub fn may_use_services(&self, query: &str) -> bool {
        !self.versions.node.config.allowed_services.is_empty()
            && query.to_ascii_uppercase().contains("SERVICE")
    }

    /// How much of the disk they have.
    pub fn spilled_bytes(&self) -> u64 {
        self.leases.spilled_bytes()
    }
}
