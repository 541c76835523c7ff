//! Estimates what a purge would free of the published batches, from their records alone.
//!
//! Too high a figure has nights refused for nothing. So a batch counts only as far as its record shows that it is out of force.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use tessera_api::{BatchKind, GraphPatterns, Source, Transfer};
use tessera_catalog::{Batch, Catalog, Volume};
use tessera_consensus::history::volume::decode;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use super::FileStore;

/// Only the largest are read, since an upload waits meanwhile.
const VOLUMES_READ_MAX: usize = 8;
/// Half of what the graphs of a batch take in its record, before that has only the starts of their IRIs.
const MANY_GRAPHS_BYTES: usize = 1 << 10;

/// The graphs that later batches have emptied.
#[derive(Default)]
struct Emptied {
    hashes: HashSet<u64>,
    /// Those whose IRIs are on record, and what they would take in one record.
    iris: BTreeSet<String>,
    iris_bytes: usize,
    /// Of updates that emptied so many that their records have only the starts of the IRIs.
    patterns: HashSet<String>,
}

impl Emptied {
    /// `graph` may be such a pattern too. It counts once many graphs have been emptied, if it covers any of them.
    fn has(&self, graph: &str) -> bool {
        let overlaps = |it: &String| GraphPatterns::matches(it, graph) || GraphPatterns::matches(graph, it);
        let are_many = self.iris_bytes > MANY_GRAPHS_BYTES || !self.patterns.is_empty();
        let start = graph.strip_suffix('*').filter(|_| are_many);
        self.hashes.contains(&graph_hash(graph))
            || start.and_then(|start| self.iris.range(start.to_owned()..).next()).is_some_and(overlaps)
            || self.patterns.iter().any(overlaps)
    }

    fn add(&mut self, iri: &str) {
        self.hashes.insert(graph_hash(iri));
        if self.iris.insert(iri.to_owned()) {
            self.iris_bytes += size_of::<String>() + iri.len();
        }
    }

    /// Quads may name other graphs than that of their request.
    fn has_all_of(&self, source: &Source) -> bool {
        match &source.traces.reach {
            Some(reach) => reach.graphs.0.iter().all(|iri| self.has(iri)),
            None => source.graph.as_ref().is_some_and(|iri| self.has(iri)),
        }
    }

    /// Takes the next older `batch`, whose chunks have so many `bytes`. Returns what is freed on its account.
    fn pass(&mut self, batch: &Batch, bytes: u64) -> u64 {
        let Source { kind, graph, traces, .. } = &batch.source;
        // A release that a fold has covered goes by itself, once further nights have made new versions.
        if batch.covered_in().is_some() {
            return 0;
        } else if batch.withdrawn.is_some() {
            return bytes;
        }
        let replaced = (*kind == BatchKind::Replace).then(|| graph.as_deref().unwrap_or(UNNAMED_GRAPH));
        let is_superseded = replaced.map_or_else(|| self.has_all_of(&batch.source), |iri| self.has(iri));
        // A purge has carried out its removals.
        if batch.purged_in().is_some() {
            return if is_superseded { bytes } else { 0 };
        }
        replaced.into_iter().filter(|_| !batch.is_difference()).for_each(|iri| self.add(iri));
        if let Some(transfer) = &traces.transfer {
            let listed = Vec::from_iter(transfer.emptied.iter().chain(&transfer.refilled));
            self.hashes.extend(listed.iter().copied());
            // Within a dataset, the named graphs are not all of them. And the lists may have had no room for the rest.
            let empties_all = transfer.empties_named || listed.len() >= Transfer::GRAPHS_MAX;
            for graph in traces.reach.iter().flat_map(|it| &it.removes_from).flat_map(|it| &it.0) {
                if graph.ends_with('*') && (empties_all || listed.len() > 1) {
                    self.patterns.insert(graph.clone());
                } else if empties_all || listed.contains(&&graph_hash(graph)) {
                    self.add(graph);
                }
            }
        }
        // A row that deletes goes, and so does the one that it deletes. Release 0.4 did not count them.
        let deleted_rows = traces.reach.as_ref().map_or(0, |reach| reach.deleted_rows);
        let deleting = (bytes as f64 * (deleted_rows as f64 / batch.triples().max(1) as f64).min(1.0)) as u64;
        if is_superseded && traces.reach.iter().all(|it| it.everywhere.is_none()) {
            bytes
        } else {
            2 * deleting
        }
    }
}

impl FileStore {
    /// A volume that is not read counts whole if it has a replacement.
    pub(super) fn superseded_bytes(&self, catalog: &Catalog) -> u64 {
        let (ledger, mut emptied) = (catalog.inputs.ledger(), Emptied::default());
        let mut freed_by = |batch: &Batch| match batch.version <= catalog.latest().version {
            true => emptied.pass(batch, bytes_of(catalog, batch)),
            false => 0,
        };
        let mut largest = Vec::from_iter(ledger.volumes.iter());
        largest.sort_by_cached_key(|volume| Reverse(bytes_in(volume)));
        largest.truncate(VOLUMES_READ_MAX);

        let mut open = Vec::from_iter(catalog.inputs.batches().values());
        open.sort_by_key(|batch| batch.sequence);
        let mut bytes = 0;
        for volume in ledger.volumes.iter().rev() {
            while let Some(batch) = open.pop_if(|batch| batch.sequence > volume.through.sequence) {
                bytes += freed_by(batch);
            }
            let mut labels = volume.labels.iter().filter(|_| largest.contains(&volume));
            if let Some(records) = labels.find_map(|label| decode(&self.read(*label).ok()?).ok()) {
                open.truncate(open.partition_point(|batch| batch.sequence <= volume.after.sequence));
                let page = catalog.page(volume.sequences(), &records);
                bytes += page.iter().rev().map(|(_, batch)| freed_by(batch)).sum::<u64>();
            } else if volume.has_replacements && volume.changed_in > ledger.purged_in {
                bytes += bytes_in(volume);
            }
        }
        bytes + open.iter().rev().map(|batch| freed_by(batch)).sum::<u64>()
    }
}

/// The size of the batches that have come since a purge was last asked for.
pub(super) fn bytes_since_purge(catalog: &Catalog) -> u64 {
    let open =
        catalog.inputs.batches().values().filter(|it| it.purged.is_none()).map(|it| bytes_of(catalog, it));
    let volumes = catalog
        .inputs
        .ledger()
        .volumes
        .iter()
        .filter(|it| it.after.sequence >= catalog.inputs.ledger().final_through);
    open.chain(volumes.map(|volume| bytes_in(volume))).sum()
}

fn bytes_of(catalog: &Catalog, batch: &Batch) -> u64 {
    let sizes = batch.chunks.iter().filter_map(|chunk| {
        chunk
            .part
            .map(|part| part.bytes.into())
            .or_else(|| Some(catalog.files.recorded().get(&chunk.file)?.bytes))
    });
    sizes.sum::<u64>()
}

fn bytes_in(volume: &Volume) -> u64 {
    volume.chunk_files.iter().map(|label| label.bytes).sum()
}

#[test]
fn quads_are_superseded_once_all_their_graphs_are_replaced() {
    let mut source = Source { graph: Some("x:a".into()), ..Default::default() };
    source.traces.reach.insert(Box::default()).graphs.0 = vec!["x:a".into(), "x:b".into()];
    let is_superseded = |graphs: &[&str]| {
        Emptied { hashes: graphs.iter().map(|iri| graph_hash(iri)).collect(), ..Emptied::default() }
            .has_all_of(&source)
    };
    assert_eq!([is_superseded(&["x:a"]), is_superseded(&["x:a", "x:b"])], [false, true]);
}

#[test]
fn a_release_that_a_fold_has_covered_is_no_reason_for_a_purge() {
    let source = Source { kind: BatchKind::Replace, graph: Some("x:a".into()), ..Default::default() };
    let freed = |covered_in| {
        let (mut emptied, release) =
            (Emptied::default(), Batch { source: source.clone(), ..Batch::default() });
        emptied.pass(&release, 100);
        emptied.pass(
            &Batch { folded: Some(tessera_api::Folded { covered_in, ..Default::default() }), ..release },
            100,
        )
    };
    assert_eq!([freed(None), freed(Some(2))], [100, 0]);
}

#[test]
fn one_emptied_graph_does_not_stand_for_all_that_begin_like_it() {
    let mut emptied = Emptied::default();
    emptied.add("x:site/0");
    assert!(!emptied.has("x:site/*"));
    (1..80).for_each(|number| emptied.add(&format!("x:site/{number}")));
    assert_eq!(["x:site/*", "x:site/80", "x:s/*"].map(|it| emptied.has(it)), [true, false, false]);
}
