//! Works out the [ages](Ages) for a fold, and finds those of the present bases.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_catalog::{Batch, Catalog, FileId};
use tessera_node::Error;
use tessera_query::{Ages, Bases, EditedTriple};
use tessera_rdf::{Action, UNNAMED_GRAPH};

use crate::batches::with_chunk;
use crate::corrections::{Record, TRIPLES_AT_ONCE, may_edit, may_mask, triples_of};
use crate::versions::{Versions, Wanted};

/// Those in each volume that has been read, by its file.
pub(crate) type SealedBases = Mutex<HashMap<FileId, Arc<Bases>>>;

fn keep_latest(bases: &mut Bases, graph: &str, ages: &Ages) {
    if bases.get(graph).is_none_or(|it| it.base <= ages.base) {
        bases.insert(graph.to_owned(), ages.clone());
    }
}

/// The IRIs of the graphs that a `release` may have rows for.
fn graphs_of(release: &Batch) -> impl Iterator<Item = &str> {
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
        let note = async |edited: Vec<EditedTriple>| {
            let (graphs, earlier) = (graphs.clone(), earlier.clone());
            self.open(Wanted::default()).await?.run(move |it| it.ages(&graphs, base, &edited, &earlier)).await
        };
        let (mut pages, mut hashes, mut edited) =
            (self.node.pages(catalog.clone(), 0), BTreeSet::new(), Vec::new());
        let mut page: Option<Vec<Record>> =
            Some(catalog.draft_batches().map(|(id, it)| (id.clone(), it.clone())).collect());
        while let Some(mut edits) = page {
            edits.retain(|it| it.1.withdrawn.is_none() && may_mask(&it.1) && may_edit(it, &graphs));
            for edit in edits {
                for &stored in &edit.1.chunks {
                    let chunk = with_chunk(&self.node, stored, |chunk| chunk).await?;
                    let mut rows =
                        triples_of(&chunk, &edit, |it| it != Action::Add || edit.1.purged.is_some());
                    rows.iter_mut().filter(|_| edit.1.is_in_draft()).for_each(|it| it.sequence = u64::MAX);
                    edited.append(&mut rows);
                    if edited.len() >= TRIPLES_AT_ONCE {
                        hashes.extend(note(std::mem::take(&mut edited)).await?);
                    }
                }
            }
            page = pages.next().await?;
        }
        if !edited.is_empty() {
            hashes.extend(note(edited).await?);
        }
        Ok(hashes.into_iter().collect())
    }
}
