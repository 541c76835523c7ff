//! Chooses the node for an upload. Uploads take turns, as each is work for the node that receives it. A large one passes over
//! nodes that are busy with others, so a slow machine parses fewer.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use reqwest::Method;
use tessera_api::UploadLoad;

use crate::Client;

const ASKED_MAX: usize = 8;
/// A node whose last upload ended within this time may be about to get the next one of a series.
const SERIES_SECONDS: u64 = 10;

/// The least is the best.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Busyness {
    uploads_per_thousand_workers: u64,
    has_just_had_one: bool,
}

impl Client {
    /// The node that an upload is tried on first.
    pub(crate) fn node_for_upload(&self, is_large: bool) -> usize {
        let count = self.nodes.len();
        let in_turn = self.next_upload.fetch_add(1, Relaxed) % count;
        if !is_large || count == 1 {
            return in_turn;
        }
        self.runtime.block_on(async {
            let mut answers = vec![self.busyness(in_turn).await];
            if answers[0] != Some(Busyness::default()) {
                let others = (1..count.min(ASKED_MAX)).map(|step| self.busyness((in_turn + step) % count));
                answers.extend(join_all(others).await);
            }
            let answered =
                answers.into_iter().zip(in_turn..).filter_map(|(answer, node)| Some((answer?, node)));
            answered.min().map_or(in_turn, |(_, node)| node % count)
        })
    }

    /// `None` if the node does not say so at once.
    async fn busyness(&self, node: usize) -> Option<Busyness> {
        let request = self.request(node, Method::GET, &["uploads"]).timeout(self.settings.silence / 10);
        let load: UploadLoad = self.send(node, request).await.ok()?.json().await.ok()?;
        Some(Busyness {
            uploads_per_thousand_workers: (1000 * u64::from(load.uploads))
                .div_ceil(load.workers.max(1).into()),
            has_just_had_one: load.seconds_since_last.is_some_and(|seconds| seconds < SERIES_SECONDS),
        })
    }
}
