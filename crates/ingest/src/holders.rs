//! Has the nodes that hold some chunks work on them, each on about as many rows.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_node::{Error, Node};
use tessera_peer::Call;

/// Of one call, which is about a few megabytes.
const TIME_MAX: Duration = Duration::from_secs(600);

/// Gives up once the catalog has that node down.
pub(crate) async fn call<C, T>(node: &Node, to: NodeId, request: &C) -> Result<T, Error>
where
    C: Call<Reply = Result<T, String>>,
{
    node.call_while_up(to, request, TIME_MAX).await
}

/// The nodes among which some tasks are shared.
pub(crate) struct Holders<'a> {
    pub node: &'a Node,
    pub catalog: &'a Catalog,
    pub nodes: &'a [NodeId],
    /// How many tasks each has at a time.
    pub at_once: usize,
}

impl Holders<'_> {
    /// Gives each task, which is a file and a number of rows, to the holder of that file that has had the fewest rows so far.
    /// `request` makes the call for the task at a position. The replies are in the order of the tasks.
    pub async fn ask<C, T>(
        &self,
        tasks: Vec<(FileId, u64)>,
        request: impl Fn(usize) -> C,
    ) -> Result<Vec<T>, Error>
    where
        C: Call<Reply = Result<T, String>>,
    {
        let mut shares = BTreeMap::<NodeId, (u64, Vec<usize>)>::from_iter(
            self.nodes.iter().map(|it| (*it, Default::default())),
        );
        for (at, (file, rows)) in tasks.into_iter().enumerate() {
            let holders = self.catalog.files.recorded().get(&file).into_iter().flat_map(|it| &it.holders);
            let lightest = (holders.filter(|it| shares.contains_key(it)).min_by_key(|it| shares[it].0))
                .or_else(|| self.nodes.iter().min_by_key(|it| shares[it].0))
                .ok_or_else(|| Error::unavailable("no node is up"))?;
            let (load, share) = shares.get_mut(lightest).expect("each has a share");
            *load += rows;
            share.push(at);
        }
        let request = &request;
        let of_each = Vec::from_iter(shares.into_iter().map(|(to, (_, share))| {
            let ask = move |at| async move { Ok::<_, Error>((at, call(self.node, to, &request(at)).await?)) };
            stream::iter(share).map(ask).buffer_unordered(self.at_once).try_collect::<Vec<_>>()
        }));
        let mut replies = Vec::from_iter(try_join_all(of_each).await?.into_iter().flatten());
        replies.sort_by_key(|(at, _)| *at);
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }
}
