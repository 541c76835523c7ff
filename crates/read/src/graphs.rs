//! Which graphs a version has, and what a batch did to them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::{Batch, BatchKind, Effect, Graphs, ListedGraph};
use tessera_catalog::{Command, InputCommand};
use tessera_node::Error;
use tessera_rdf::erasure::RowPattern;
use tessera_rdf::{Action, Chunk, ChunkBuilder};

use crate::batches::with_chunk;
use crate::gate::SenderId;
use crate::versions::{VersionReader, Versions, Wanted};

const LISTED_MAX: usize = 10_000;

impl Versions {
    /// A page of the graphs of a closure, with their sizes and the batches that last named them.
    pub async fn graphs(
        self: &Arc<Self>,
        wanted: Wanted,
        from: u64,
        limit: Option<usize>,
    ) -> Result<Graphs, Error> {
        let reader = self.open(wanted).await?;
        let (shown, is_whole) = (reader.name.version, reader.name.dataset.is_none());
        let _permit = self.admission.export().await?;
        reader.mark_heavy();
        let (version, limit) = (reader.version, limit.unwrap_or(LISTED_MAX).clamp(1, LISTED_MAX));
        let page = reader.run(move |closure| closure.graph_page(from, limit)).await?;

        let catalog = self.node.consensus.local();
        let mut last = HashMap::<_, _>::from_iter(
            page.graphs.iter().flat_map(|(graph, _)| graph.clone()).map(|it| (it, None)),
        );
        let mut pages =
            self.node.pages(catalog.clone(), 0).held_by(version).only_from(|volume| volume.names_graphs);
        // The record of a batch tells of other graphs too, and its sequence number counts their batches.
        while is_whole && let Some(batches) = pages.next().await? {
            for (id, batch) in batches {
                if let Some(last) = batch.source.graph.as_ref().and_then(|graph| last.get_mut(graph)) {
                    *last = Some((id, batch));
                }
            }
        }
        let listed = |(graph, triples): (Option<String>, u64)| {
            let last_batch = graph.as_ref().and_then(|graph| last[graph].as_ref());
            ListedGraph {
                last_batch: last_batch.map(|(id, batch)| catalog.listed(id, batch)),
                graph,
                triples,
            }
        };
        Ok(Graphs { version: shown, graphs: page.graphs.into_iter().map(listed).collect(), next: page.next })
    }

    /// [`VersionReader::graphs_reached_by`] for several chunks, in the last version that this node knows of, whose number it also gives.
    pub async fn find_graphs(
        self: Arc<Self>,
        chunks: Vec<Chunk>,
    ) -> Result<(u64, BTreeSet<Option<String>>), Error> {
        let reader = self.open_in(&self.node.consensus.local(), None)?;
        let _stop = reader.stop_on_drop();
        let find = move || {
            let found =
                chunks.iter().map(|chunk| reader.graphs_reached_by(chunk)).collect::<Result<Vec<_>, _>>()?;
            Ok((reader.version, found.into_iter().flatten().collect()))
        };
        tokio::task::spawn_blocking(find).await.map_err(Error::internal)?
    }

    /// [`Closure::rows_matching`](tessera_query::Closure::rows_matching) in the same version: those that the heads of their graphs have, and the others.
    pub async fn find_rows(self: Arc<Self>, patterns: Vec<RowPattern>) -> Result<[Chunk; 2], Error> {
        let reader = self.open_in(&self.node.consensus.local(), None)?;
        reader.mark_heavy();
        let find = reader.run(move |closure| {
            let rows = closure.rows_matching(&patterns)?;
            let supplied = BTreeSet::from_iter(closure.supplied(&rows)?);
            Ok([true, false].map(|is_supplied| {
                let mut some = ChunkBuilder::default();
                some.append(&rows, |at, _| supplied.contains(&at) == is_supplied);
                some.finish()
            }))
        });
        find.await
    }

    /// What a batch did, in all graphs or in a dataset, if its version can be read. An error in its place would make a client doubt that it took effect.
    pub async fn effect(self: &Arc<Self>, batch: &Batch, dataset: Option<&str>) -> Option<Effect> {
        let (catalog, &Batch { version, sequence, .. }) = (self.node.consensus.local(), batch);
        if let Some(noted) = catalog.effect(batch).filter(|_| dataset.is_none()) {
            return Some(noted);
        }
        // A purge leaves no trace of what was deleted.
        let record = catalog.batch(&batch.batch).ok().filter(|it| it.purged_in().is_none())?;
        let reader = self.open_dataset_in(&catalog, version, dataset).ok()?;
        let effect = self.count_effect(reader, record, sequence).await?;
        if dataset.is_none() {
            self.unnoted_effects.send_modify(|it| {
                it.push(InputCommand::NoteEffect { batch: batch.batch.clone(), effect }.into())
            });
        }
        Some(effect)
    }

    /// All the effects that have gathered during one commit share the next.
    pub(crate) async fn keep_noting_effects(self: Arc<Self>) {
        let mut unnoted = self.unnoted_effects.subscribe();
        while unnoted.wait_for(|effects| !effects.is_empty()).await.is_ok() {
            drop(self.node.propose(Command::InTurn(self.unnoted_effects.send_replace(Vec::new()))).await);
        }
    }

    /// What the batch `id` of a draft did in the closure of `reader`.
    pub async fn effect_in_draft(&self, reader: VersionReader, id: &str) -> Option<Effect> {
        let catalog = self.node.consensus.local();
        let own = catalog.batches_of_preview(catalog.drafts.previews().get(&reader.version)?, Vec::new());
        let (_, record) = own.into_iter().find(|(other, _)| *other == id)?;
        record.purged.is_none().then_some(())?;
        self.count_effect(reader, &record, record.sequence).await
    }

    async fn count_effect(
        &self,
        reader: VersionReader,
        record: &tessera_catalog::Batch,
        sequence: u64,
    ) -> Option<Effect> {
        let counted = async {
            let cleared = self.cleared_by(record).await?;
            reader.run(move |closure| closure.effect_of(sequence, &cleared)).await
        };
        counted.await.inspect_err(|error| tracing::warn!(%error, "cannot count what an update did")).ok()
    }

    /// The graphs that a patch clears, as terms, and whether it then adds to each. `None` is the unnamed one.
    async fn cleared_by(
        &self,
        batch: &tessera_catalog::Batch,
    ) -> Result<Vec<(Option<Vec<u8>>, bool)>, Error> {
        let mut graphs = BTreeMap::new();
        for chunk in batch.chunks.iter().filter(|_| batch.source.kind == BatchKind::Patch) {
            let note = move |chunk: Chunk| {
                for (action, graph, _) in chunk.changes() {
                    let graph = chunk.graph(graph).map(<[u8]>::to_vec);
                    match action {
                        Action::Clear | Action::End => drop(graphs.insert(graph, false)),
                        Action::Add => {
                            drop(graphs.entry(graph).and_modify(|is_refilled| *is_refilled = true))
                        }
                        Action::Delete | Action::DeleteEverywhere => {}
                    }
                }
                graphs
            };
            graphs = with_chunk(&self.node, *chunk, note).await?;
        }
        Ok(Vec::from_iter(graphs))
    }
}

impl VersionReader {
    /// The graphs that hold any triple which `chunk` deletes from every graph. `None` is the unnamed one. It blocks.
    pub fn graphs_reached_by(&self, chunk: &Chunk) -> Result<BTreeSet<Option<String>>, Error> {
        let mut graphs = BTreeSet::new();
        for (_, _, triples) in chunk.changes().filter(|(action, ..)| *action == Action::DeleteEverywhere) {
            let texts =
                Vec::from_iter(triples.iter().map(|triple| triple.map(|at| chunk.terms.get(at as usize))));
            self.for_graphs_holding(&texts, |_, holding| graphs.extend(holding))?;
        }
        Ok(graphs)
    }

    /// Hands `take` each of `triples`, with the IRIs of the graphs that hold it. It blocks.
    pub fn for_graphs_holding<'a>(
        &self,
        triples: &[[&'a [u8]; 3]],
        mut take: impl FnMut([&'a [u8]; 3], Vec<Option<String>>),
    ) -> Result<(), Error> {
        for some in triples.chunks(LISTED_MAX) {
            for (triple, holding) in some.iter().zip(self.bounded().graphs_holding(some)?) {
                take(*triple, holding.into_iter().map(|it| it.graph).collect());
            }
        }
        Ok(())
    }

    /// How many triples a named graph, or the unnamed one, holds, or at least `enough`.
    pub async fn size_up_to(self, graph: Option<String>, enough: u64) -> Result<u64, Error> {
        let _permit = self.replicas.versions.admission.look_up(SenderId::current()).await?;
        self.run(move |closure| closure.size_up_to(graph.as_deref(), enough)).await
    }

    /// Whether a named graph, or the unnamed one, holds anything.
    pub async fn has_graph(self, graph: Option<String>) -> Result<bool, Error> {
        let _permit = self.replicas.versions.admission.look_up(SenderId::current()).await?;
        self.run(move |closure| closure.holds_any_in(graph.as_deref())).await
    }
}
