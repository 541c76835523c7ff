//! A caller that is confined to datasets has batch ids of its own. So it neither learns which ids others have taken, nor takes theirs.
//!
//! The catalog has each of them with an *ending* that stands for the token's [holder](Caller::holder). Others see that whole id, and the
//! caller sees it as it was sent. The ending is there even if nobody else has the id, since proofs and blank nodes would show the difference.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use sha2::{Digest, Sha256};
use tessera_ingest::{ENDING_DIGITS, check_id, without_ending};
use tessera_node::{Error, Node};

use crate::{Caller, Problem};

impl Caller {
    fn ending(&self) -> Option<String> {
        self.datasets.as_ref()?;
        let hash = Sha256::digest(self.holder().unwrap_or_default());
        Some(format!("~{}", hex::encode(&hash[..ENDING_DIGITS / 2])))
    }

    /// The id of a new batch that it calls `id`.
    fn own_id(&self, id: &str) -> String {
        id.to_owned() + &self.ending().unwrap_or_default()
    }

    /// What the catalog calls the batch that it calls `id`: its own, or else another that it knows, or else a new one of its own.
    pub async fn stored_id(&self, node: &Node, id: &str) -> Result<String, Error> {
        let own = self.own_id(id);
        if self.datasets.is_some() {
            let catalog = node.with_batch(node.catalog_with_batch(&own).await?, id).await?;
            if !catalog.batches.contains_key(&own) && self.batch(&catalog, None, id).is_ok() {
                return Ok(id.to_owned());
            }
        }
        Ok(own)
    }

    /// The same for a batch that it sends.
    pub async fn id_to_save(&self, node: &Node, id: &str) -> Result<String, Problem> {
        check_id(id)?;
        if self.datasets.is_none() && without_ending(id) != id {
            self.require_unconfined("an id that ends as those of other tokens do")?;
        }
        Ok(self.stored_id(node, id).await?)
    }

    /// What it calls the batch that the catalog calls `id`.
    pub fn shown_id<'a>(&self, id: &'a str) -> &'a str {
        self.ending().and_then(|ending| id.strip_suffix(&ending)).unwrap_or(id)
    }
}

/// The batch in a request's path, as the catalog calls it.
pub(crate) struct StoredId(pub String);

impl FromRequestParts<Arc<Node>> for StoredId {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, node: &Arc<Node>) -> Result<Self, Problem> {
        let id = Path::<String>::from_request_parts(head, node).await.map_err(Problem::bad_request)?;
        Ok(Self(Caller::of(head).stored_id(node, &id).await?))
    }
}
