//! Keeps the [`Sources`] that follow from the records of a catalog, so that a request need not read those records.
//!
//! A volume is read once. Of the open records, only those are looked at that differ from the last catalog's.

use std::collections::HashMap;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use tessera_catalog::{Batch, Catalog, FileId, Refusal, Volume};
use tessera_node::Error;
use tessera_writes::{SourceChange, Sources};
use tokio::sync::Mutex;

use crate::Uploads;

/// What the last catalog had.
#[derive(Default)]
pub(crate) struct KnownSources(Mutex<Known>);

#[derive(Default)]
struct Known {
    volumes: Arc<Vec<Arc<Volume>>>,
    /// What the batches in each of those do, with their sequences.
    sealed: HashMap<FileId, Arc<[(u64, SourceChange)]>>,
    /// The sources after those batches alone.
    of_sealed: Sources,
    open: OrdMap<String, Arc<Batch>>,
    sources: Sources,
}

pub(crate) fn change_of(id: &str, batch: &Batch) -> Option<SourceChange> {
    let triples = if batch.source.kind == tessera_api::BatchKind::Replace { batch.triples() } else { 0 };
    SourceChange::of(id, &batch.source, triples)
}

/// Brings the `sources` of some open records `before` up to those that are open `now`. Gives up if a record that matters has gone.
fn follow(mut sources: Sources, before: &OrdMap<String, Arc<Batch>>, now: &Catalog) -> Option<Sources> {
    for difference in before.diff(now.inputs.batches()) {
        let (old, new) = match difference {
            DiffItem::Add(id, new) => (None, Some((id, new))),
            DiffItem::Update { old, new } => (Some(old), Some(new)),
            DiffItem::Remove(id, old) => (Some((id, old)), None),
        };
        if let Some((id, old)) = old
            && let Some(change) = change_of(id, old)
        {
            // A restore may give it another place, and its own to another.
            new.filter(|(_, new)| new.sequence == old.sequence)?;
            sources.remove(old.sequence, &change);
        }
        if let Some((id, new)) = new
            && let Some(mut change) = change_of(id, new)
        {
            match new.withdrawn {
                None => sources.add(new.sequence, &mut change),
                Some(_) => sources.remove(new.sequence, &change),
            }
        }
    }
    Some(sources)
}

/// Whether each difference among the [batches of a head](Uploads::head_batches) comes right after its base. Otherwise the head is a
/// mixture of releases, as after a lost one was given up.
pub fn is_linked(head: &[(String, Arc<Batch>)]) -> bool {
    let before = [None].into_iter().chain(head.iter().map(|it| Some(&it.0)));
    head.iter()
        .zip(before)
        .all(|((_, it), before)| !it.is_difference() || it.source.difference().map(|it| &it.base) == before)
}

impl Uploads {
    /// The sources once all the batches of a `catalog` have taken effect, and then those of a `draft`.
    pub async fn sources(&self, catalog: &Arc<Catalog>, draft: Option<&str>) -> Result<Sources, Error> {
        let mut known = self.known_sources.0.lock().await;
        if !Arc::ptr_eq(&known.volumes, &catalog.inputs.ledger().volumes) {
            *known = self.sources_in_volumes(catalog, &known).await?;
        }
        let of = |known: &Known, catalog: &Catalog| {
            follow(known.sources.clone(), &known.open, catalog)
                .or_else(|| follow(known.of_sealed.clone(), &OrdMap::new(), catalog))
                .expect("no record has gone from none")
        };
        (known.sources, known.open) = (of(&known, catalog), catalog.inputs.batches().clone());
        Ok(of(&known, &catalog.clone().with_draft(draft)))
    }

    /// Refuses the withdrawal of a release that is not its source's head, unless it is lost. The `catalog` must have its record.
    pub async fn check_is_head(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        id: &str,
    ) -> Result<(), Error> {
        let view = catalog.clone().with_draft(draft);
        let batch = view.batch(id)?;
        let Some(change) = change_of(id, batch) else { return Ok(()) };
        // The catalog says why a final one cannot be.
        if batch.withdrawn.is_some() || batch.is_final() || view.is_batch_lost(batch) {
            return Ok(());
        }
        let sources = self.sources(&self.node.consensus.local(), draft).await?;
        if let Some(later) = sources.taken_after(batch.sequence, &change) {
            return Err(Refusal::RestedOn { batch: id.to_owned(), later: later.batch }.into());
        }
        let Some(own) = change.source() else { return Ok(()) };
        match sources.head(own) {
            Some(head) if head.batch == id => Ok(()),
            Some(head) => Err(Refusal::RestedOn { batch: id.to_owned(), later: head.batch }.into()),
            None => Err(Error::Conflict(format!(
                "only the latest release of a source can be withdrawn, and the graph of {id} has been dropped since: withdraw that update first"
            ))),
        }
    }

    /// The releases whose rows, replayed in this order, make up the head of a `graph`: the last whole one, and the differences since.
    pub async fn head_batches(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        graph: Option<&str>,
    ) -> Result<Vec<(String, Arc<Batch>)>, Error> {
        self.head_batches_before(catalog, draft, graph, u64::MAX).await
    }

    /// The same just before the batch with this `sequence`.
    pub async fn head_batches_before(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        graph: Option<&str>,
        sequence: u64,
    ) -> Result<Vec<(String, Arc<Batch>)>, Error> {
        let (sources, mut batches) = (self.sources(catalog, draft).await?, Vec::new());
        let releases = sources.releases_before(graph.unwrap_or(tessera_rdf::UNNAMED_GRAPH), sequence);
        for id in releases.map(|it| it.batch) {
            let found = self.node.with_batch(catalog.clone(), &id).await?;
            let batch =
                found.batch_seen_from(draft, &id).ok_or_else(|| Error::internal("a head has no record"))?;
            batches.push((id, batch.clone()));
            if !batch.is_difference() {
                break;
            }
        }
        batches.reverse();
        Ok(batches)
    }

    async fn sources_in_volumes(&self, catalog: &Catalog, before: &Known) -> Result<Known, Error> {
        let mut known = Known { volumes: catalog.inputs.ledger().volumes.clone(), ..Known::default() };
        // A batch can end only a source that has begun. That may be by a record which has stayed open.
        let open =
            catalog.inputs.batches().values().filter(|it| it.source.kind == tessera_api::BatchKind::Replace);
        let first_open = open.map(|it| it.sequence).min().unwrap_or(u64::MAX);
        let volumes = catalog.inputs.ledger().volumes.iter();
        for volume in volumes.skip_while(|it| !it.has_replacements && it.through.sequence < first_open) {
            let Some(file) = volume.labels.first().map(|it| it.id) else { continue };
            let mut add = |(sequence, mut change): (u64, SourceChange)| {
                known.of_sealed.add(sequence, &mut change);
                (sequence, change)
            };
            let changes = match before.sealed.get(&file) {
                Some(changes) => changes.iter().cloned().map(add).collect(),
                None => {
                    let records = self.node.read_volume(catalog, volume).await?;
                    let live = records.batches.iter().filter(|(_, it)| it.withdrawn.is_none());
                    live.filter_map(|(id, it)| Some(add((it.sequence, change_of(id, it)?)))).collect()
                }
            };
            known.sealed.insert(file, changes);
        }
        known.sources = known.of_sealed.clone();
        Ok(known)
    }
}
