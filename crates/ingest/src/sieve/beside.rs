//! Finds the rows that lie beside a write: those of the latest version, and of the batches that no version has yet, such as the earlier
//! releases of the same night.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_rdf::erasure::{INVERSE_FUNCTIONAL, RowPattern, TYPE};
use tessera_rdf::{Band, Chunk};
use tessera_writes::belonging::{Samples, Wants};
use tokio::time::timeout;

use crate::Uploads;
use crate::filter::View;
use crate::holders::{Holders, ReadsChunk, serve};

const DECLARATIONS_TIME_MAX: Duration = Duration::from_secs(10);
const DECLARATIONS_RETRY_AFTER: Duration = Duration::from_secs(60);

/// Gives the asserted rows of the latest version that match some patterns: those that the heads of their graphs have, and the others.
pub type FindRows =
    Box<dyn Fn(Vec<RowPattern>) -> BoxFuture<'static, Result<[Chunk; 2], Error>> + Send + Sync>;

/// Rows in the order in which they take effect, each with whether they are of releases.
pub(crate) type Beside = Vec<(Chunk, bool)>;

#[derive(Serialize, Deserialize)]
struct Pick {
    wants: Arc<Wants>,
    chunk: tessera_catalog::Chunk,
}

impl Call for Pick {
    const NAME: &'static str = "filter.pick";
    type Reply = Result<Chunk, String>;
}

impl ReadsChunk<Chunk> for Pick {
    fn chunk(&self) -> tessera_catalog::Chunk {
        self.chunk
    }

    fn reply(self, rows: &Chunk) -> Chunk {
        let mut samples = Samples::default();
        self.wants.pick(rows, || &mut samples)
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    serve::<Pick, _>(node);
}

/// The inverse functional properties of a version.
#[derive(Default)]
pub(crate) struct Identifying {
    version: u64,
    properties: Arc<BTreeSet<Vec<u8>>>,
    /// When those of a later one last could not be read.
    failed_at: Option<Instant>,
}

impl Uploads {
    /// The `view` of a release, with what the latest version declares to identify a node. If that cannot be read, the release may be what
    /// mends it, and goes by the last that could.
    pub(crate) async fn with_identifying(&self, view: View) -> View {
        let (version, last) = (self.node.consensus.local().latest().version, &self.identifying);
        let is_due = |it: &Identifying| {
            it.version != version && it.failed_at.is_none_or(|it| it.elapsed() > DECLARATIONS_RETRY_AFTER)
        };
        if !view.filter.is_empty() && is_due(&last.lock()) {
            let declaring = [None, Some(TYPE.into()), Some(INVERSE_FUNCTIONAL.into())];
            if let Ok(Ok(rows)) =
                timeout(DECLARATIONS_TIME_MAX, (self.find_rows)(vec![(declaring, None)])).await
            {
                let properties =
                    Arc::new(rows.iter().flat_map(Chunk::iter).map(|it| it[0].to_vec()).collect());
                *last.lock() = Identifying { version, properties, failed_at: None };
            } else {
                tracing::warn!(version, "cannot read the inverse functional properties");
                last.lock().failed_at = Some(Instant::now());
            }
        }
        View { identifying: last.lock().properties.clone(), ..view }
    }

    /// Those that a write to a `draft`, or a live one, `wants`.
    pub(crate) async fn rows_beside(&self, wants: Wants, draft: Option<&str>) -> Result<Beside, Error> {
        // It is taken first, so that a batch which is published meanwhile counts twice, and not never.
        let (node, catalog, wants) =
            (&*self.node, &self.node.consensus.local().with_draft(draft), Arc::new(wants));
        let mut all =
            Vec::from_iter((self.find_rows)(wants.patterns()).await?.into_iter().zip([true, false]));
        let pending =
            catalog.pending_batches().filter(|it| it.1.withdrawn.is_none() && !catalog.is_batch_lost(it.1));
        let mut pending = Vec::from_iter(pending);
        pending.sort_by_key(|it| it.1.sequence);
        let chunks = pending.iter().flat_map(|(id, batch)| {
            batch.chunks.iter().filter(|it| it.triples > 0).map(|it| (*it, batch.band(id) != Band::Edit))
        });
        let (chunks, nodes) = (Vec::from_iter(chunks), &Vec::from_iter(catalog.usable_nodes()));
        let tasks = chunks.iter().map(|(it, _)| (it.file, it.triples)).collect();
        let pick = |at: usize| Pick { wants: wants.clone(), chunk: chunks[at].0 };
        let picked =
            Holders { node, catalog, nodes, at_once: node.config.workers }.ask_any(tasks, pick).await?;
        all.extend(picked.into_iter().zip(chunks.iter().map(|it| it.1)));
        Ok(all)
    }
}
