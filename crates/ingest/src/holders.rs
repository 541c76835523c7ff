//! Has the nodes that hold some chunks work on them, as a [crew](tessera_node::Crew).

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_node::{Error, Node};
use tessera_peer::Call;

/// A call may take as long as it needs, while its node shows signs of life.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// Gives up once the catalog has that node down.
pub(crate) async fn call<C, T>(node: &Node, to: NodeId, request: &C) -> Result<T, Error>
where
    C: Call<Reply = Result<T, String>>,
{
    node.call_while_up(to, request, SILENCE_MAX).await
}

/// A call that is answered from the rows of one chunk.
pub(crate) trait ReadsChunk<T>: Call<Reply = Result<T, String>> {
    fn chunk(&self) -> tessera_catalog::Chunk;
    /// It may take a while.
    fn reply(self, rows: &tessera_rdf::Chunk) -> T;
}

/// Has this `node` answer such calls.
pub(crate) fn serve<C: ReadsChunk<T>, T: Send + 'static>(node: &std::sync::Arc<Node>) {
    let own = node.clone();
    node.network.handle(move |call: C| {
        let node = own.clone();
        async move {
            let bytes = node.read_chunk(call.chunk()).await.map_err(|it| it.to_string())?;
            let reply = move || tessera_rdf::Chunk::decode(&bytes).map(|it| call.reply(&it));
            let reply = tessera_node::priority::spawn_in_background(reply).await;
            reply.map_err(|it| it.to_string())?.map_err(|it| it.to_string())
        }
    });
}

/// The nodes among which some tasks are shared. A task is a file and a number of rows, and `request` makes the call for the task
/// at a position. The replies are in the order of the tasks.
pub(crate) struct Holders<'a> {
    pub node: &'a Node,
    pub catalog: &'a Catalog,
    pub nodes: &'a [NodeId],
    /// How many tasks each has at a time.
    pub at_once: usize,
}

impl Holders<'_> {
    /// For tasks that leave something in their nodes' memory. Each goes to the holder that has had the fewest rows so far, so the same
    /// tasks always go to the same nodes.
    pub async fn ask<C, T>(
        &self,
        tasks: Vec<(FileId, u64)>,
        request: impl Fn(usize) -> C,
    ) -> Result<Vec<T>, Error>
    where
        C: Call<Reply = Result<T, String>>,
    {
        let mut loads = BTreeMap::<NodeId, u64>::new();
        let lightest = |(file, rows)| {
            let node = self.nodes_for(file).into_iter().min_by_key(|it| loads.get(it).copied());
            Vec::from_iter(node.inspect(|it| *loads.entry(*it).or_default() += rows))
        };
        self.ask_among(tasks.into_iter().map(lightest).collect(), request).await
    }

    /// For tasks that only read. Each goes to the holder that is free first, and to another if that fails.
    pub async fn ask_any<C, T>(
        &self,
        tasks: Vec<(FileId, u64)>,
        request: impl Fn(usize) -> C,
    ) -> Result<Vec<T>, Error>
    where
        C: Call<Reply = Result<T, String>>,
    {
        self.ask_among(tasks.into_iter().map(|(file, _)| self.nodes_for(file)).collect(), request).await
    }

    /// Those that hold a `file`, or else all.
    fn nodes_for(&self, file: FileId) -> Vec<NodeId> {
        let holders = self.catalog.files.recorded().get(&file).into_iter().flat_map(|it| &it.holders);
        let holders = Vec::from_iter(holders.copied().filter(|it| self.nodes.contains(it)));
        if holders.is_empty() { self.nodes.to_vec() } else { holders }
    }

    async fn ask_among<C, T>(
        &self,
        tasks: Vec<Vec<NodeId>>,
        request: impl Fn(usize) -> C,
    ) -> Result<Vec<T>, Error>
    where
        C: Call<Reply = Result<T, String>>,
    {
        let (node, request) = (self.node, &request);
        node.share_all((self.at_once, &tasks), |at, to| async move { call(node, to, &request(at)).await })
            .await
    }
}
