//! Tells which of a version's batches has put a triple in a graph. No chunk is read for that.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::BatchKind;
use tessera_catalog::{Catalog, Volume};
use tessera_node::{Error, Node};

/// The senders of some triples.
pub(crate) struct Senders {
    /// The sequence number of the last replacement of each of their graphs, unless it is from before all of them.
    /// The second also counts the releases that have left the edits in force.
    replaced: HashMap<Option<String>, [u64; 2]>,
    /// The sequence numbers of the releases.
    releases: BTreeSet<u64>,
    ids: HashMap<u64, String>,
}

impl Senders {
    /// For triples that are `held` by these graphs, each since the batch with that sequence number.
    pub async fn of(
        node: Arc<Node>,
        (catalog, version): (Arc<Catalog>, u64),
        held: Vec<(Option<String>, u64)>,
    ) -> Result<Self, Error> {
        let replaced = held.iter().map(|(graph, _)| (graph.clone(), [0; 2])).collect();
        let mut senders = Self { replaced, releases: BTreeSet::new(), ids: HashMap::new() };
        let first = held.iter().map(|(_, since)| *since).min().unwrap_or(u64::MAX);
        let mut pages = node
            .pages(catalog.clone(), first.saturating_sub(1))
            .held_by(version)
            .only_from(|it| it.has_replacements);
        while let Some(page) = pages.next().await? {
            for (id, batch) in page.iter().filter(|(_, batch)| batch.source.kind == BatchKind::Replace) {
                let of_quads = batch
                    .source
                    .graphs_of_quads()
                    .map(|it| Some(it.clone()).filter(|it| it != tessera_rdf::UNNAMED_GRAPH));
                for graph in of_quads.chain([batch.source.graph.clone()]) {
                    let Some(last) = senders.replaced.get_mut(&graph) else { continue };
                    if !batch.is_difference() {
                        last[usize::from(batch.source.keeps_edits())..].fill(batch.sequence);
                    }
                    senders.releases.extend(batch.source.is_replacing_file(id).then_some(batch.sequence));
                }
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
        // A replacement leaves no quad for a triple that it keeps, though it undoes the earlier addition.
        since.max(self.replaced[graph][usize::from(self.releases.contains(&since))])
    }

    pub fn batch(&self, sequence: u64) -> Option<String> {
        self.ids.get(&sequence).cloned()
    }
}
