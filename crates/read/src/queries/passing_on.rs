//! A node that is short of CPU has others answer its clients' look-ups. Its clients cannot know to leave it.
//!
//! The node has checked the caller and chosen the version. Only the whole answer of a look-up is brought back. Any other
//! query is then evaluated here after all, so errors, long answers and heavy queries behave as on any node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use tessera_consensus::addressee;
use tessera_peer::Call;
use tokio::time::sleep;

use super::running::Principal;
use super::{Queries, QueryOutput, QueryRequest};
use crate::stream::Output;
use crate::versions::catch_up;

/// After this a second node is asked too. To evaluate it here would make this node later still, if the fault is its own.
const SLOW_AFTER: Duration = Duration::from_millis(500);
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);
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
    /// Another node's answer, if this one is relieved.
    pub(super) async fn pass_on(
        &self,
        request: &QueryRequest,
        version: u64,
        sender: &Principal,
    ) -> Option<QueryOutput> {
        let (node, catalog) = (&self.versions.node, self.versions.node.consensus.local());
        // Each node has its own list of the services that it may call. An escape may hide any word.
        let may_call =
            || [r"\U", "SERVICE"].iter().any(|word| request.text.to_ascii_uppercase().contains(word));
        if !node.consensus.is_relieved() || request.text.len() > TEXT_BYTES_MAX || may_call() {
            return None;
        }
        let look_up = LookUp(request.clone(), version, sender.clone());
        let ask = async |delay: Duration| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let other = self.versions.any_quick_node(&catalog).ok_or(())?;
            let reply = node.network.call(&addressee(&catalog, other), &look_up, CALL_TIME_MAX).await;
            reply.map_err(|_| self.versions.avoid([other]))
        };
        let (reply, _) = select_ok([Duration::ZERO, SLOW_AFTER].map(|it| Box::pin(ask(it)))).await.ok()?;
        let (media_type, text, rows) = reply?;
        Some(QueryOutput { media_type, output: Output::Whole(text), rows: Arc::new(rows.into()) })
    }

    pub(super) async fn answer_for_another(
        self: Arc<Self>,
        LookUp(request, version, sender): LookUp,
    ) -> <LookUp as Call>::Reply {
        catch_up(&self.versions.node, version).await.ok()?;
        let reader = self.versions.open_in(&self.versions.node.consensus.local(), Some(version)).ok()?;
        let replicas = reader.replicas.clone();
        let turns_heavy = async {
            while !replicas.is_heavy() {
                sleep(LOOK_EVERY).await;
            }
        };
        let QueryOutput { media_type, output, rows } = tokio::select! {
            answer = self.answer_here(reader.without_hold(), request, sender) => answer.ok()?,
            () = turns_heavy => return None,
        };
        let Output::Whole(text) = output else { return None };
        Some((media_type, text, rows.load(Relaxed)))
    }
}
