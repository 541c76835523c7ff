//! A node that is short of CPU has others answer its clients' look-ups. Its clients cannot know to leave it.
//!
//! The node has checked the caller and chosen the version. Only an answer that is whole and comes quickly is brought back. Any
//! other query is then evaluated here after all, so errors, long answers and heavy queries behave as on any node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_consensus::addressee;
use tessera_peer::Call;
use tokio::time::timeout;

use super::running::Principal;
use super::{Queries, QueryOutput, QueryRequest};
use crate::stream::Output;
use crate::versions::catch_up;

const ANSWER_TIME_MAX: Duration = Duration::from_millis(400);
/// A longer text is no look-up.
const TEXT_BYTES_MAX: usize = 8 << 10;

/// A query, the number of the closure that it reads, and its sender.
#[derive(Serialize, Deserialize)]
pub(super) struct LookUp(QueryRequest, u64, Principal);

impl Call for LookUp {
    const NAME: &'static str = "read.look-up";
    /// The media type, the text, and its rows.
    type Reply = Option<(String, Bytes, u64)>;
}

impl Queries {
    /// Another node's answer, if this one is relieved and that comes in time.
    pub(super) async fn pass_on(
        &self,
        request: &QueryRequest,
        version: u64,
        sender: &Principal,
    ) -> Option<QueryOutput> {
        let (node, catalog) = (&self.versions.node, self.versions.node.consensus.local());
        let is_relieved = catalog.members.relieved().contains_key(&node.consensus.holder()?.node);
        // Each node has its own list of the services that it may call. An escape may hide any word.
        let may_call =
            || [r"\U", "SERVICE"].iter().any(|word| request.text.to_ascii_uppercase().contains(word));
        if !is_relieved || request.text.len() > TEXT_BYTES_MAX || may_call() {
            return None;
        }
        let other = self.versions.any_quick_node(&catalog)?;
        let (to, look_up) = (addressee(&catalog, other), LookUp(request.clone(), version, sender.clone()));
        let Ok(reply) = node.network.call(&to, &look_up, ANSWER_TIME_MAX * 5 / 4).await else {
            self.versions.avoid([other]);
            return None;
        };
        let (media_type, text, rows) = reply?;
        Some(QueryOutput { media_type, output: Output::Whole(text), rows: Arc::new(rows.into()) })
    }

    pub(super) async fn answer_for_another(
        self: Arc<Self>,
        LookUp(request, version, sender): LookUp,
    ) -> <LookUp as Call>::Reply {
        let answer = async {
            catch_up(&self.versions.node, version).await.ok()?;
            let reader = self.versions.open_in(&self.versions.node.consensus.local(), Some(version)).ok()?;
            self.answer_here(reader.without_hold(), request, sender).await.ok()
        };
        let QueryOutput { media_type, output, rows } = timeout(ANSWER_TIME_MAX, answer).await.ok()??;
        let Output::Whole(text) = output else { return None };
        Some((media_type, text, rows.load(Relaxed)))
    }
}
