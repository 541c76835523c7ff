//! One call of a read to an owner, and how that owner answers it.
//!
//! A request waits its turn for as long as its read does, and is dropped when that ends. A hedge is taken only by an owner that can
//! begin it at once, so hedges never lengthen a queue.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::NodeId;
use tessera_failpoints::failpoint;
use tessera_node::priority::spawn_in_background;
use tessera_peer::{Addressee, Call, Lane};
use tessera_query::{Reply, Request};
use tokio_util::sync::CancellationToken;

use super::cache::Versions;
use super::owner::{answer_one, catch_up};
use super::replicas::Replicas;
use crate::admission::Weight;

#[derive(Serialize, Deserialize)]
pub(super) struct Ask {
    pub version: u64,
    pub weight: Weight,
    /// Whether another owner is at these requests already.
    pub is_hedge: bool,
    pub requests: Vec<Arc<(usize, Request)>>,
}

impl Call for Ask {
    const NAME: &'static str = "read.ask";
    const ENDS_WITH_CALLER: bool = true;
    /// [`Replies`], encoded by the thread that made them: a large one would hold up the tasks that serve look-ups.
    type Reply = Result<Bytes, Unanswered>;

    fn lane(&self) -> Lane {
        if self.weight >= Weight::Heavy { Lane::Bulk } else { Lane::Ordinary }
    }
}

/// One for each request.
pub(super) type Replies = Vec<Result<Reply, String>>;

#[derive(Serialize, Deserialize)]
pub(super) enum Unanswered {
    /// It was a hedge, and would have had to wait.
    Busy,
    Failed(String),
}

fn failed(why: impl ToString) -> Unanswered {
    Unanswered::Failed(why.to_string())
}

/// A look-up has the `limit` in all. For a heavier read, it is on the owner's silence.
pub(super) async fn call(
    versions: Arc<Versions>,
    to: Addressee,
    ask: Ask,
    limit: Duration,
) -> Result<Replies, Unanswered> {
    let node = &versions.node;
    if node.network.is_own_name(to.name) {
        return answer(versions, ask, |replies| replies).await;
    }
    let reply = if ask.weight >= Weight::Heavy {
        node.while_up(NodeId(to.name.node), node.network.call_patiently(&to, &ask, limit))
            .await
            .map_err(failed)?
    } else {
        node.network.call(&to, &ask, limit).await
    };
    postcard::from_bytes(&reply.map_err(failed)??).map_err(failed)
}

/// Answers from the partitions on this node.
pub(super) async fn answer<T: Send + 'static>(
    versions: Arc<Versions>,
    ask: Ask,
    pack: fn(Replies) -> T,
) -> Result<T, Unanswered> {
    catch_up(&versions.node, ask.version).await.map_err(failed)?;
    let weight = ask.weight;
    if weight == Weight::Light {
        versions.node.network.throttle.note_query();
    }
    let permit = match ask.is_hedge {
        true => versions.admission.free_owner_permit(weight).ok_or(Unanswered::Busy)?,
        false => versions.admission.owner_permit(weight).await,
    };
    let has_left = CancellationToken::new();
    let _leaves_when_dropped = has_left.clone().drop_guard();
    let runtime = tokio::runtime::Handle::current();
    let work = move || {
        failpoint("owner-before-answer");
        let catalog = versions.node.consensus.local();
        let version = versions.get(&catalog, ask.version).ok_or("the node does not have the version")?;
        let reply = |request: &Arc<_>| answer_one(&versions, &catalog, &version, request);
        let mut replies: Replies = ask
            .requests
            .iter()
            .take_while(|_| !has_left.is_cancelled())
            .map(|it| reply(it).map_err(|error| error.to_string()))
            .collect();
        if !has_left.is_cancelled() && replies.iter().flatten().any(Reply::awaits_sizes) {
            // Nodes that kept their permits while they asked each other could wait for ever.
            drop(permit);
            let _within = runtime.enter();
            let replicas = Replicas::new(versions.clone(), version.clone());
            replicas.weigh(Weight::Wide);
            let closure = version.read_through(Arc::new(replicas));
            replies
                .iter_mut()
                .flatten()
                .try_for_each(|it| closure.apply_clique_sizes(it))
                .map_err(|it| it.to_string())?;
        }
        Ok::<_, String>(pack(replies))
    };
    let done =
        if weight == Weight::Light { tokio::task::spawn_blocking(work) } else { spawn_in_background(work) };
    done.await.map_err(failed)?.map_err(failed)
}
