//! Who sent a request.

use std::sync::Arc;

use axum::http::request::Parts;
use tessera_catalog::{Catalog, Refusal};
use tessera_consensus::GuardCheck;
use tessera_node::Node;
use tessera_read::Principal;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::audit::AuditEntry;
use super::rights::{Identity, Reach};
use super::tokens::holder_of;
use crate::{Problem, Role};

/// The sender of one request.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(super) identity: Arc<Identity>,
    /// What its token allowed when it was admitted.
    pub(super) granted: Reach,
    /// The same, less what its request [has given up](Self::within).
    pub(super) reach: Reach,
    pub audit: Arc<AuditEntry>,
    /// Stops the evaluation of its updates.
    pub(super) shut_out: CancellationToken,
}

impl std::ops::Deref for Caller {
    type Target = Reach;

    fn deref(&self) -> &Reach {
        &self.reach
    }
}

impl Caller {
    /// That of a request to any route that needs a role.
    pub fn of(head: &Parts) -> &Arc<Self> {
        head.extensions.get().expect("the guard has identified the caller")
    }

    /// The same caller, but for changing only the graphs of a `dataset`.
    pub async fn within(&self, node: &Node, dataset: &str) -> Result<Self, Problem> {
        let writable =
            self.writable.within(dataset, &node.catalog().await?.dataset(dataset)?.definition.graphs);
        Ok(Self { reach: Reach { writable, ..self.granted.clone() }, ..self.clone() })
    }

    /// The same caller, with only the rights that it has in drafts. Fails if it has none.
    pub fn in_drafts(&self) -> Result<Self, Problem> {
        self.role.require(Role::Write)?;
        let writable = self.drafting.clone().ok_or_else(|| {
            Problem::forbidden(
                "a draft shows all graphs, so it is closed to a token that is confined to datasets",
            )
        })?;
        Ok(Self { reach: Reach { writable, ..self.granted.clone() }, ..self.clone() })
    }

    /// The name under which its token is revoked.
    pub fn token_name(&self) -> Option<String> {
        self.identity.name.clone()
    }

    /// As a batch records it.
    pub fn sender(&self) -> String {
        let address = self.audit.address;
        self.identity.name.as_ref().map_or(address.to_string(), |name| format!("{name} at {address}"))
    }

    /// The name and the end of its token. Two that agree in those are shut out together.
    pub fn token(&self) -> (Option<String>, u64) {
        (self.identity.name.clone(), self.identity.expiry)
    }

    /// Whose its token is.
    pub fn holder(&self) -> Option<&str> {
        self.identity.name.as_deref().map(holder_of)
    }

    /// Whether a token of the same holder has sent this batch.
    pub fn has_sent(&self, source: &tessera_api::Source) -> bool {
        source.sender.rsplit_once(" at ").is_some_and(|(name, _)| Some(holder_of(name)) == self.holder())
    }

    /// As the list of running queries knows it.
    pub fn principal(&self) -> Principal {
        let (name, is_admin) = (self.identity.name.clone(), self.role == Role::Admin);
        Principal { description: self.sender(), name, is_admin, shut_out: self.shut_out.clone() }
    }

    /// Says what the request changes, where its method and URI do not.
    pub fn changes(&self, what: String) {
        self.audit.change.get_or_init(|| what);
    }

    /// Fails if this node has admitted the caller only because its copy of the catalog was behind.
    pub async fn confirm(&self, node: &Node) -> Result<(), Problem> {
        match self.identity.name {
            Some(_) => Ok(self.check_unchanged(&*node.consensus.read().await?)?),
            None => Ok(()),
        }
    }

    pub(super) fn check_unchanged(&self, catalog: &Catalog) -> Result<(), Refusal> {
        if self.identity.reach(catalog)? == self.granted { Ok(()) } else { Err(Refusal::GuardsChanged) }
    }

    fn check_no_right_lost(&self, catalog: &Catalog) -> Result<(), Refusal> {
        if self.identity.reach(catalog)?.includes(&self.granted) {
            Ok(())
        } else {
            Err(Refusal::GuardsChanged)
        }
    }

    /// Refuses its changes once it has lost a right that it was admitted with.
    pub fn guard(self: &Arc<Self>) -> GuardCheck {
        let caller = self.clone();
        Arc::new(move |catalog| caller.check_no_right_lost(catalog))
    }

    /// Waits until that is so.
    pub(super) async fn until_shut_out(self: Arc<Self>, node: Arc<Node>) -> Refusal {
        if self.identity.expiry == u64::MAX && self.identity.name.is_none() {
            return std::future::pending().await;
        }
        let mut catalogs = node.consensus.watch();
        loop {
            let catalog = node.consensus.local();
            if let Err(refusal) = self.check_no_right_lost(&catalog) {
                return refusal;
            }
            let checked = catalog.settings.access_changes();
            drop(catalog);
            let changed = catalogs.wait_for(|now| now.settings.access_changes() != checked);
            _ = timeout(self.identity.time_left(), changed).await;
        }
    }
}
