//! Finds nodes that all reach each other, for work outside a run in which each calls each. Two nodes that are up may yet be cut apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, NodeId};
use tessera_consensus::addressee;
use tessera_peer::Call;

use crate::files::FileError;
use crate::{Error, Node};

const TIME_MAX: Duration = Duration::from_secs(3);
/// Work that has taken the first time is given up unless its node answers within the second. Far less silence makes a node count as down.
const CHECK: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(15));

/// A link may lose only its large packets, so each probe and its reply fill one.
static PADDING: [u8; 9000] = [0; _];

/// Is answered with those of these nodes that do not answer the same call for no nodes.
#[derive(Serialize, Deserialize)]
struct FindSilent(Vec<NodeId>, Bytes);

fn find_silent(among: Vec<NodeId>) -> FindSilent {
    FindSilent(among, Bytes::from_static(&PADDING))
}

impl Call for FindSilent {
    const NAME: &'static str = "node.find_silent";
    type Reply = Result<(Vec<NodeId>, Bytes), String>;
}

impl Node {
    pub(crate) fn answer_who_is_silent(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.network.handle(move |FindSilent(peers, padding)| {
            let node = node.upgrade();
            async move {
                let node = node.ok_or_else(|| Error::unavailable("the node is stopping").to_string())?;
                let (node, nobody) = (&node, &find_silent(Vec::new()));
                let ask =
                    |to| async move { node.call_while_up(to, nobody, TIME_MAX).await.is_err().then_some(to) };
                Ok((join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect(), padding))
            }
        });
    }

    /// As [`while_up`](Self::while_up), but also gives up if only this node cannot reach the `other`. An open connection would not show that for many minutes.
    pub async fn while_reachable<T>(
        &self,
        other: NodeId,
        work: impl Future<Output = T>,
    ) -> Result<T, FileError> {
        let cut = async {
            loop {
                tokio::time::sleep(CHECK.0).await;
                let Some(to) =
                    Some(self.consensus.local()).filter(|it| it.is_up(other)).map(|it| addressee(&it, other))
                else {
                    continue;
                };
                if let Err(error) = self.network.call(&to, &find_silent(Vec::new()), CHECK.1).await {
                    return FileError::from(error);
                }
            }
        };
        tokio::select! {
            biased;
            done = self.while_up(other, work) => done,
            error = Box::pin(cut) => Err(error),
        }
    }

    /// The usable nodes of a `catalog`, less as few as it takes for the rest to reach each other. Each calls each, so this is for after a failure.
    pub async fn connected_nodes(&self, catalog: &Catalog) -> Vec<NodeId> {
        let all = Vec::from_iter(catalog.usable_nodes());
        let request = &find_silent(all.clone());
        let ask = |&to: &NodeId| async move {
            (
                to,
                self.call_while_up(to, request, 2 * TIME_MAX)
                    .await
                    .map_or_else(|_| request.0.clone(), |it| it.0),
            )
        };
        without_cuts(join_all(all.iter().map(ask)).await)
    }
}

/// Each node comes with those that it cannot reach. One is left in any case.
fn without_cuts(silent: Vec<(NodeId, Vec<NodeId>)>) -> Vec<NodeId> {
    let mut cuts = BTreeMap::from_iter(silent.iter().map(|it| (it.0, BTreeSet::new())));
    for (from, to) in silent.iter().flat_map(|(from, all)| all.iter().map(move |to| (*from, *to))) {
        for (one, other) in [(from, to), (to, from)].into_iter().filter(|_| from != to) {
            cuts.entry(one).or_default().insert(other);
        }
    }
    while let Some((&worst, _)) = cuts.iter().filter(|it| !it.1.is_empty()).max_by_key(|it| it.1.len()) {
        cuts.remove(&worst);
        cuts.values_mut().for_each(|it| _ = it.remove(&worst));
    }
    cuts.into_keys().collect()
}

#[test]
fn the_node_with_the_most_cuts_goes_first() {
    let cases: [([&[u32]; 4], &[u32]); 4] = [
        ([&[], &[], &[], &[]], &[0, 1, 2, 3]),
        ([&[], &[2], &[], &[]], &[0, 1, 3]),
        ([&[], &[0], &[0], &[]], &[1, 2, 3]),
        ([&[0, 1, 2, 3]; 4], &[0]),
    ];
    let ids = |numbers: &[u32]| Vec::from_iter(numbers.iter().map(|it| NodeId(*it)));
    for (silent, left) in cases {
        assert_eq!(without_cuts((0..).map(NodeId).zip(silent.map(ids)).collect()), ids(left), "{silent:?}");
    }
}
