//! Which batches have added to a graph, or import it. A quad or an update may name any graph, so only the chunks tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns, Source};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH, imports_in};

use super::chunks::with_chunk;
use super::origins::Batches;

impl Batches {
    /// The ids of those batches after `sequence` that add to any of the `graphs`.
    pub async fn adding_to(
        &self,
        catalog: &Arc<Catalog>,
        graphs: &[&str],
        sequence: u64,
    ) -> Result<Vec<String>, Error> {
        let _permit = self.versions.admission.export().await?;
        let (mut pages, mut found) = (self.versions.node.pages(catalog.clone(), sequence), Vec::new());
        while let Some(page) = pages.next().await? {
            match self.those_adding_to(&page, graphs).await {
                Ok(ids) => found.extend(ids),
                Err(error) => pages.again_after(error)?,
            }
        }
        Ok(found)
    }

    /// For the last replacement of each graph, the replaced graphs that its triples import. Its record may lack some: that has
    /// room for only so many, and 0.2 noted none but those that the request named.
    pub async fn imported_graphs(
        &self,
        catalog: &Arc<Catalog>,
    ) -> Result<BTreeMap<String, BTreeSet<String>>, Error> {
        let _permit = self.versions.admission.export().await?;
        let mut pages =
            self.versions.node.pages(catalog.clone(), 0).only_from(|volume| volume.has_replacements);
        let mut latest = BTreeMap::new();
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, it)| it.source.kind == BatchKind::Replace && it.withdrawn.is_none());
            latest
                .extend(page.into_iter().map(|(id, it)| (it.source.graph.clone(), (id, it.chunks.clone()))));
        }
        let mut found = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, chunks) in latest.values() {
            for chunk in chunks {
                let read = |chunk: Chunk| Vec::from_iter(imports_in(&chunk));
                let mut imports = with_chunk(&self.versions.node, *chunk, read).await?;
                imports.retain(|iri| latest.contains_key(&Some(iri.clone())));
                found.entry(id.clone()).or_default().extend(imports);
            }
        }
        Ok(found)
    }

    /// Fails if a batch after `sequence` adds to `graph`, or if that is to be emptied and one has imports, which may lead to it.
    /// Otherwise gives the sequence up to which that is so.
    /// Unless the asker `knows` a batch, that counts only if it adds to a graph that `is_readable`, and is not named.
    pub async fn check_replaceable(
        &self,
        graph: &str,
        sequence: u64,
        empties: bool,
        knows: impl Fn(&Source) -> bool,
        is_readable: bool,
    ) -> Result<u64, Error> {
        let mut pages = self.versions.node.pages(self.versions.node.catalog().await?, sequence);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, it)| is_readable || knows(&it.source));
            let known = Vec::from_iter(page.iter().filter(|(_, it)| knows(&it.source)));
            let importing = known
                .iter()
                .find(|(_, it)| empties && it.withdrawn.is_none() && !it.source.imports.is_empty());
            let adding = self.those_adding_to(&page, &[graph]).await;
            let adding = adding.or_else(|error| pages.again_after(error).map(|()| Vec::new()))?;
            if let Some(id) = importing.map(|(id, _)| id).or(adding.first()) {
                let batch =
                    if known.iter().any(|it| it.0 == *id) { format!("batch {id}") } else { "a batch".into() };
                return Err(Error::Unmet(format!("{batch} has come meanwhile, and may need <{graph}>")));
            }
        }
        Ok(pages.catalog.inputs.last_sequence())
    }

    async fn those_adding_to(
        &self,
        page: &[(String, Arc<Batch>)],
        graphs: &[&str],
    ) -> Result<Vec<String>, Error> {
        let mut found = Vec::new();
        for (id, batch) in page {
            if batch.withdrawn.is_none() && self.adds_to(batch, graphs).await? {
                found.push(id.clone());
            }
        }
        Ok(found)
    }

    pub(super) async fn adds_to(&self, batch: &Batch, graphs: &[&str]) -> Result<bool, Error> {
        if batch.source.kind == BatchKind::Replace {
            let is_of_one = graphs.contains(&batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH));
            return Ok(is_of_one && batch.chunks.iter().any(|chunk| chunk.triples > 0));
        }
        let names = GraphPatterns(graphs.iter().map(|&iri| iri.to_owned()).collect());
        if !batch.may_reach(&names) {
            return Ok(false);
        }
        for chunk in &batch.chunks {
            let names = names.0.clone();
            let adds = move |chunk: Chunk| {
                let mut added = chunk.changes().filter(|(action, ..)| *action == Action::Add);
                added.any(|(_, graph, _)| names.iter().any(|name| *name == chunk.graph_iri(graph)))
            };
            if with_chunk(&self.versions.node, *chunk, adds).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
