//! Tells which of a version's batches has put a triple in a graph. No chunk is read for that.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tessera_catalog::{Catalog, Volume};
use tessera_node::{Error, Node};

/// The senders of some triples.
pub(crate) struct Senders {
    /// The sequence number of the last replacement of each of their graphs, unless it is from before all of them.
    replaced: HashMap<Option<String>, u64>,
    ids: HashMap<u64, String>,
}

impl Senders {
    /// For triples that are `held` by these graphs, each since the batch with that sequence number.
    pub async fn of(
        node: Arc<Node>,
        (catalog, version): (Arc<Catalog>, u64),
        held: Vec<(Option<String>, u64)>,
    ) -> Result<Self, Error> {
        let replaced = held.iter().map(|(graph, _)| (graph.clone(), 0)).collect();
        let mut senders = Self { replaced, ids: HashMap::new() };
        let first = held.iter().map(|(_, since)| *since).min().unwrap_or(u64::MAX);
        let mut pages =
            node.pages(catalog.clone(), first).held_by(version).only_from(|it| it.has_replacements);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page.iter().filter(|(_, batch)| batch.is_whole_replacement()) {
                senders.replaced.get_mut(&batch.source.graph).into_iter().for_each(|it| *it = batch.sequence);
            }
        }
        let wanted = BTreeSet::from_iter(held.iter().map(|(graph, since)| senders.sequence(graph, *since)));
        let has_any = |it: &Volume| {
            wanted.range(it.after.sequence + 1..).next().is_some_and(|next| *next <= it.through.sequence)
        };
        let mut pages = node.pages(catalog, 0).held_by(version).only_from(has_any);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, batch)| wanted.contains(&batch.sequence));
            senders.ids.extend(page.into_iter().map(|(id, batch)| (batch.sequence, id)));
        }
        Ok(senders)
    }

    /// The sequence number of the batch whose addition stands, if `graph` has held the triple `since` some batch.
    pub fn sequence(&self, graph: &Option<String>, since: u64) -> u64 {
        // A replacement leaves no quad for a triple that it keeps, though it undoes all earlier additions to its graph.
        since.max(self.replaced[graph])
    }

    pub fn batch(&self, sequence: u64) -> Option<String> {
        self.ids.get(&sequence).cloned()
    }
}
