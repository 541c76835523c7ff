//! A caller that is confined to datasets has batch ids of its own. So it neither learns which ids others have taken, nor takes theirs.
//!
//! The catalog has each of them with an *ending* that stands for the token's [holder](Caller::holder). Others see that whole id, and the
//! caller sees it as it was sent. The ending is there even if nobody else has the id, since proofs and blank nodes would show the difference.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use sha2::{Digest, Sha256};
use tessera_api::Source;
use tessera_ingest::{ENDING_DIGITS, check_id, without_ending};
use tessera_node::{Error, Node};

use crate::{Caller, Problem, Role};

impl Caller {
    fn ending(&self) -> Option<String> {
        let hash = Sha256::digest(self.holder()?);
        Some(format!("~{}", hex::encode(&hash[..ENDING_DIGITS / 2])))
    }

    /// What the catalog calls the batch that it calls `id`: its own, or else another that it knows, or else a new one.
    pub async fn stored_id(&self, node: &Node, id: &str) -> Result<String, Error> {
        self.own_id_or(node, id, |source| self.knows(source)).await
    }

    /// The same for a batch that it sends, which is never the retry of another holder's.
    pub async fn id_to_save(&self, node: &Node, id: &str) -> Result<String, Problem> {
        check_id(id)?;
        if self.datasets.is_none() && without_ending(id) != id {
            self.require_unconfined("an id that ends as those of other tokens do")?;
        }
        Ok(self.own_id_or(node, id, |source| self.has_sent(source)).await?)
    }

    /// The holder's earlier batches keep their ids, whatever its rights are now. A batch without an ending is meant only if it `counts`.
    async fn own_id_or(
        &self,
        node: &Node,
        id: &str,
        counts: impl Fn(&Source) -> bool,
    ) -> Result<String, Error> {
        let Some(own) = self.ending().map(|ending| format!("{id}{ending}")) else { return Ok(id.to_owned()) };
        let catalog = node.catalog_with_batch(&own).await?;
        let is_plain = !catalog.inputs.batches().contains_key(&own)
            && (self.datasets.is_none()
                || node
                    .with_batch(catalog, id)
                    .await?
                    .inputs
                    .batches()
                    .get(id)
                    .is_some_and(|it| counts(&it.source)));
        Ok(if is_plain { id.to_owned() } else { own })
    }

    /// What it calls the batch that the catalog calls `id`.
    pub fn shown_id<'a>(&self, id: &'a str) -> &'a str {
        self.ending().filter(|_| self.is_confined()).and_then(|ending| id.strip_suffix(&ending)).unwrap_or(id)
    }
}

/// The batch in a request's path, as the catalog calls it.
pub(crate) struct StoredId(pub String);

impl FromRequestParts<Arc<Node>> for StoredId {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, node: &Arc<Node>) -> Result<Self, Problem> {
        let id = Path::<String>::from_request_parts(head, node).await.map_err(Problem::bad_request)?;
        let caller = Caller::of(head);
        let stored = caller.stored_id(node, &id).await?;
        // It is shown whole ids, so it may mean another's batch, or the one that it sent while it was confined.
        if stored != *id
            && !caller.is_confined()
            && node.catalog_with_batch(&id).await?.inputs.batches().contains_key(&*id)
        {
            if caller.role == Role::Admin {
                return Ok(Self(id.0));
            } else if !head.method.is_safe() {
                return Err(Problem::conflict(format!(
                    "nothing was changed, as that may mean batch {stored} or batch {}. Name the first in full; an administrator can name the second",
                    *id
                )));
            }
        }
        Ok(Self(stored))
    }
}
