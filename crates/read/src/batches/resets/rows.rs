//! What the rows of the later batches tell. They are read only when that is asked, and once for all graphs.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use tessera_api::{BatchKind, Source};
use tessera_catalog::Batch;
use tessera_node::Error;
use tessera_rdf::{Chunk, graph_hash};

use super::History;
use crate::batches::origins::Batches;
use crate::batches::undone::{Clash, Remains, clashes};

/// What has been read from the chunks.
#[derive(Default)]
pub struct Findings {
    /// The hashes of the graphs that still have some triple of the file.
    inhabited: Option<HashSet<u64>>,
    /// By the sequence of the file, or of one that has followed it.
    comparisons: BTreeMap<u64, Comparison>,
}

impl Findings {
    /// Keeps only what holds for a longer history too. A graph that has been wiped since then gets no benefit of the doubt.
    pub(super) fn forget_followers(&mut self) {
        self.comparisons.clear();
    }
}

/// How the followers clash with one batch.
#[derive(Default)]
struct Comparison {
    clashes: BTreeSet<Clash>,
    /// The positions of those that were too large to read.
    unread: BTreeSet<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Answer {
    No,
    Perhaps,
    Yes,
}

impl History<'_> {
    /// Whether the follower `at` some position adds to a graph what the file takes out of it.
    pub(super) async fn adds_against(
        &self,
        batches: &Batches,
        at: usize,
        iri: &str,
        found: &mut Findings,
    ) -> Result<Answer, Error> {
        let if_it_adds = match self.file.source.kind {
            BatchKind::Add => return Ok(Answer::No),
            BatchKind::Replace => Answer::Yes,
            BatchKind::Patch => match self.compare(batches, (at, &self.file), (iri, false), found).await? {
                Answer::No if self.file.has_lost_triples() => Answer::Perhaps,
                Answer::Perhaps => Answer::Perhaps,
                certain => return Ok(certain),
            },
        };
        Ok(if batches.adds_to(&self.followers[at].batch, &[iri]).await? { if_it_adds } else { Answer::No })
    }

    /// Whether it takes out of a graph what a `file` has put there.
    pub(super) async fn removes_from(
        &self,
        batches: &Batches,
        (at, file): (usize, &Batch),
        iri: &str,
        found: &mut Findings,
    ) -> Result<Answer, Error> {
        let batch = &self.followers[at].batch;
        if batch.source.kind != BatchKind::Patch {
            return Ok(Answer::No);
        }
        let answer = self.compare(batches, (at, file), (iri, true), found).await?;
        // A purge erases a deletion together with what it has deleted.
        let is_erased = batch.has_lost_triples() && file.has_lost_triples();
        Ok(answer.max(if is_erased { Answer::Perhaps } else { Answer::No }))
    }

    async fn compare(
        &self,
        batches: &Batches,
        (at, file): (usize, &Batch),
        (iri, removes): (&str, bool),
        found: &mut Findings,
    ) -> Result<Answer, Error> {
        if !(self.asker.reads)(iri) {
            return Ok(Answer::Perhaps);
        }
        if !found.comparisons.contains_key(&file.sequence) {
            let comparison = self.comparison(batches, file).await?;
            found.comparisons.extend([(file.sequence, comparison)]);
        }
        let Comparison { clashes, unread } = &found.comparisons[&file.sequence];
        Ok(match clashes.contains(&Clash { position: at, graph: graph_hash(iri), removes }) {
            true => Answer::Yes,
            false if unread.contains(&at) => Answer::Perhaps,
            false => Answer::No,
        })
    }

    async fn comparison(&self, batches: &Batches, file: &Batch) -> Result<Comparison, Error> {
        // Only the last removal of a triple is found, so those that may bear differently are compared apart.
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (at, it) in self.followers.iter().enumerate().filter(|it| it.1.batch.sequence > file.sequence) {
            let kind = it.batch.source.kind;
            if kind == BatchKind::Patch || (kind, file.source.kind) == (BatchKind::Add, BatchKind::Patch) {
                let sort = (it.is_file(), it.names_whole_graphs(), it.transfer.may_empty_more);
                groups.entry((it.sender, sort)).or_default().push(at);
            }
        }
        // What is added to the graph of a replacement needs no comparing.
        let kind = if file.source.kind == BatchKind::Patch { BatchKind::Patch } else { BatchKind::Add };
        let file = Batch { source: Source { kind, ..file.source.clone() }, ..file.clone() };
        let (mut comparison, _permit) = (Comparison::default(), batches.versions.admission.export().await?);
        for group in groups.into_values() {
            let later = Vec::from_iter(group.iter().map(|&at| &*self.followers[at].batch));
            match clashes(&batches.versions.node, &file, &later).await? {
                Some(all) => comparison
                    .clashes
                    .extend(all.iter().map(|&it| Clash { position: group[it.position], ..it })),
                None => comparison.unread.extend(group),
            }
        }
        Ok(comparison)
    }

    /// Whether nothing of the file is left in the graph with this `hash`.
    pub(super) async fn is_wiped(
        &self,
        batches: &Batches,
        hash: u64,
        found: &mut Findings,
    ) -> Result<bool, Error> {
        if let Some(graphs) = &found.inhabited {
            return Ok(!graphs.contains(&hash));
        }
        let (node, _permit) = (&batches.versions.node, batches.versions.admission.export().await?);
        let mut graphs = HashSet::new();
        for remains in Remains::of(node, self.catalog.clone(), (self.id, &self.file), u64::MAX).await? {
            let hashes = |chunk: Chunk| {
                let filled = chunk.changes().filter(|(.., triples)| !triples.is_empty());
                Vec::from_iter(filled.map(|(_, graph, _)| graph_hash(&chunk.graph_iri(graph))))
            };
            graphs.extend(remains.read(node, hashes).await?);
        }
        Ok(!found.inhabited.insert(graphs).contains(&hash))
    }
}
