//! Works out the [ages](Ages) for a fold, and finds those of the present bases.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_catalog::{Batch, Catalog, FileId};
use tessera_node::Error;
use tessera_query::{Ages, Bases};
use tessera_rdf::UNNAMED_GRAPH;

use crate::corrections::rows::{PurgedMasks, Rows};
use crate::corrections::{Record, may_edit};
use crate::versions::{Versions, Wanted};

/// Those in each volume that has been read, by its file.
pub(crate) type SealedBases = Mutex<HashMap<FileId, Arc<Bases>>>;

fn keep_latest(bases: &mut Bases, graph: &str, ages: &Ages) {
    if bases.get(graph).is_none_or(|it| it.base <= ages.base) {
        bases.insert(graph.to_owned(), ages.clone());
    }
}

/// The IRIs of the graphs that a `release` may have rows for.
pub(crate) fn graphs_of(release: &Batch) -> impl Iterator<Item = &str> {
    let own = release.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
    release.source.graphs_of_quads().map(String::as_str).chain([own])
}

fn note_base(bases: &mut Bases, id: &str, batch: &Batch) {
    let is_base = batch.folded.is_some_and(|it| it.covered_in.is_none());
    for graph in graphs_of(batch).filter(|_| batch.source.is_replacing_file(id)) {
        let ages = is_base.then(|| Ages::new(graph, batch.sequence, batch.source.traces.ages.clone()));
        keep_latest(bases, graph, &ages.unwrap_or_default());
    }
}

impl Versions {
    /// It has every graph that has had a release.
    pub(crate) async fn bases(&self, catalog: &Catalog) -> Result<Bases, Error> {
        let (mut bases, mut read) = (Bases::new(), HashMap::new());
        for volume in catalog.inputs.ledger().volumes.iter().filter(|it| it.has_replacements) {
            let known = self.sealed_bases.lock().get(&volume.labels[0].id).cloned();
            let mut own = known.clone().unwrap_or_default();
            if known.is_none() {
                let records = self.node.read_volume(catalog, volume).await?;
                records.batches.iter().for_each(|(id, it)| note_base(Arc::make_mut(&mut own), id, it));
            }
            own.iter().for_each(|(graph, ages)| keep_latest(&mut bases, graph, ages));
            read.insert(volume.labels[0].id, own);
        }
        *self.sealed_bases.lock() = read;
        let open = catalog.inputs.batches().iter().chain(catalog.draft_batches());
        open.for_each(|(id, it)| note_base(&mut bases, id, it));
        Ok(bases)
    }

    /// The hashes for the release with this `id`, which is to be a base. They cover the edits in drafts too.
    pub async fn find_ages(self: Arc<Self>, id: String) -> Result<Arc<[u64]>, Error> {
        let catalog = self.node.catalog().await?;
        let release = self.node.with_batch(catalog.clone(), &id).await?.batch(&id)?.clone();
        let (base, graphs) = (release.sequence, BTreeSet::from_iter(graphs_of(&release).map(String::from)));
        let earlier = Arc::new(self.bases(&catalog).await?);
        let (mut pages, mut hashes) = (self.node.pages(catalog.clone(), 0), BTreeSet::new());
        let unseen = PurgedMasks::default();
        let later = |(id, it): (&String, &Arc<Batch>)| {
            (id.clone(), Arc::new(Batch { sequence: u64::MAX, ..Batch::clone(it) }))
        };
        let mut page: Option<Vec<Record>> = Some(catalog.draft_batches().map(later).collect());
        while let Some(mut edits) = page {
            edits.retain(|it| it.1.withdrawn.is_none() && may_edit(it, &graphs));
            let mut rows = Rows::of(&self.node, &edits, &unseen, &graphs);
            while let Some((edited, _)) = rows.next().await? {
                let (graphs, earlier, reader) =
                    (graphs.clone(), earlier.clone(), self.open(Wanted::default()).await?);
                hashes.extend(reader.run(move |it| it.ages(&graphs, base, &edited, &earlier)).await?);
            }
            page = pages.next().await?;
        }
        Ok(hashes.into_iter().collect())
    }
}
