//! The terms that no batch may add any more. The cluster keeps only keyed hashes of them.
//!
//! The name of a term's setting is a key and 128 bits of hash. New terms take a key that is in use, so a chunk is hashed once. But
//! each setting has its own copy, so the terms of two histories, or of a backup, need not agree on one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_api::{BatchKind, GraphPatterns, SettingKind};
use tessera_catalog::{Batch, Catalog, Refusal, StandingSettings};
use tessera_consensus::GuardCheck;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};

use crate::Uploads;
use crate::protection::iri_of;
use crate::siphash::SipHash;

/// The blocked terms.
#[derive(Default, PartialEq, Eq)]
pub struct Blocked {
    /// Under each key and under its complement.
    hashes: BTreeMap<u128, BTreeSet<(u64, u64)>>,
    /// Tells them from other terms. It is 0 if there are none.
    pub(crate) digest: u32,
}

/// A triple with a blocked term.
pub struct BlockedRow {
    /// That term.
    pub term: String,
    /// In canonical text.
    pub triple: [Vec<u8>; 3],
}

/// Spares each upload the reading of all settings.
#[derive(Default)]
pub(crate) struct LastBlocked(Mutex<(StandingSettings, Arc<Blocked>)>);

impl LastBlocked {
    pub fn of(&self, catalog: &Catalog) -> Arc<Blocked> {
        let mut last = self.0.lock();
        if !last.0.ptr_eq(catalog.settings.standing()) {
            *last = (catalog.settings.standing().clone(), Arc::new(Blocked::of(catalog)));
        }
        last.1.clone()
    }
}

impl Blocked {
    /// Those of a catalog.
    pub fn of(catalog: &Catalog) -> Self {
        let mut blocked = Self::default();
        let number = |text| u128::from_str_radix(text, 16).ok();
        let names = catalog.settings_of(SettingKind::Blocked).filter_map(|(name, _)| name.split_once('-'));
        for (key, hash) in names.filter_map(|(key, hash)| number(key).zip(number(hash))) {
            blocked.hashes.entry(key).or_default().insert(((hash >> 64) as u64, hash as u64));
            blocked.digest = blocked.digest.wrapping_add(hash as u32).max(1);
        }
        blocked
    }

    /// The changes of settings that block these `terms`, which are in canonical text.
    pub fn adding(&self, terms: &[String]) -> Vec<(String, Option<String>)> {
        let key = self.hashes.keys().next().copied().unwrap_or_else(|| fastrand::u128(..));
        terms.iter().map(|term| (setting_name(key, term), Some(String::new()))).collect()
    }

    /// Those that lift the block of any of them.
    pub fn removing(&self, terms: &[String]) -> Vec<(String, Option<String>)> {
        self.hashes
            .keys()
            .flat_map(|&key| terms.iter().map(move |term| (setting_name(key, term), None)))
            .collect()
    }

    /// Why a chunk must be refused. It may delete what it likes.
    pub(crate) fn objection(&self, chunk: &Chunk) -> Option<String> {
        let term = self.rows_in(chunk, |action, _| action == Action::Add).next()?.term;
        Some(format!("{term:.200} is blocked, so nothing was saved. Take it out at its source"))
    }

    /// The rows that have a blocked term, of those that count by their action and their graph.
    fn rows_in(
        &self,
        chunk: &Chunk,
        counts: impl Fn(Action, Option<u32>) -> bool,
    ) -> impl Iterator<Item = BlockedRow> {
        let mut found = BTreeMap::new();
        for (&key, hashes) in &self.hashes {
            let terms = (0..chunk.terms.len()).map(|at| (at as u32, chunk.terms.get(at)));
            let datatypes = terms.clone().filter_map(|(at, term)| Some((at, datatype_of(term)?)));
            let texts = Vec::from_iter(terms.chain(datatypes));
            for (first, &(at, text)) in
                SipHash(key).of_each(texts.iter().map(|it| it.1)).into_iter().zip(&texts)
            {
                if hashes.range((first, 0)..=(first, u64::MAX)).any(|it| it.1 == SipHash(!key).of(text)) {
                    found.insert(at, text);
                }
            }
        }
        let is_any = !found.is_empty();
        let changes = chunk.changes().filter(move |&(action, graph, _)| is_any && counts(action, graph));
        let rows = changes.flat_map(|(_, graph, triples)| triples.iter().map(move |triple| (triple, graph)));
        rows.filter_map(move |(triple, graph)| {
            let term = triple.iter().chain(&graph).find_map(|at| found.get(at))?;
            let triple = triple.map(|at| chunk.terms.get(at as usize).to_vec());
            Some(BlockedRow { term: String::from_utf8_lossy(term).into_owned(), triple })
        })
    }
}

impl Uploads {
    /// Refuses any change once other terms are blocked than in `catalog`.
    pub fn same_blocks(self: &Arc<Self>, catalog: &Catalog) -> GuardCheck {
        let (uploads, before) = (self.clone(), self.blocked.of(catalog));
        Arc::new(move |now| (before == uploads.blocked.of(now)).then_some(()).ok_or(Refusal::GuardsChanged))
    }

    /// Refuses to withdraw a batch that has taken a blocked term out of a graph.
    pub async fn check_stays_blocked(&self, draft: Option<&str>, id: &str) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?.with_draft(draft);
        let Some(BlockedRow { term, .. }) = self.blocked_rows_taken_by(&catalog, id).await?.pop() else {
            return Ok(());
        };
        Err(Error::Conflict(format!(
            "nothing was withdrawn, as that could bring back {term:.200}, which is blocked. Send the earlier data again without that term"
        )))
    }

    /// Whether an `erasure` has rows, and each has a blocked term.
    pub(crate) async fn has_only_blocked_rows(
        &self,
        catalog: &Catalog,
        erasure: &Batch,
    ) -> Result<bool, Error> {
        let (blocked, mut rows) = (self.blocked.of(catalog), 0);
        if blocked.hashes.is_empty() || catalog.is_batch_lost(erasure) {
            return Ok(false);
        }
        for chunk in &erasure.chunks {
            let blocked = blocked.clone();
            rows +=
                self.with_chunk(chunk, move |it| blocked.rows_in(&it, |_, _| true).count() as u64).await?;
        }
        Ok(rows > 0 && rows == erasure.triples())
    }

    /// The rows with blocked terms that the changes of a draft add or bring back. A later change may take them away again.
    pub async fn blocked_rows_of_draft(
        &self,
        catalog: &Arc<Catalog>,
        name: &str,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, contents, mut rows) =
            (self.blocked.of(catalog), catalog.draft(name)?.contents(), Vec::new());
        if blocked.hashes.is_empty() {
            return Ok(rows);
        }
        for (_, batch) in contents.batches {
            rows.extend(self.blocked_rows_added_by(batch, &blocked).await?);
        }
        for id in contents.withdrawn {
            rows.extend(
                self.blocked_rows_taken_by(&self.node.with_batch(catalog.clone(), id).await?, id).await?,
            );
        }
        Ok(rows)
    }

    /// Those that a batch has taken out of a graph, by deleting them or by emptying the graph.
    async fn blocked_rows_taken_by(
        &self,
        catalog: &Arc<Catalog>,
        id: &str,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, mut rows) = (self.blocked.of(catalog), Vec::new());
        let may_undo = |it: &&Arc<Batch>| {
            it.source.kind != BatchKind::Add && it.withdrawn.is_none() && it.purged.is_none()
        };
        let Some(batch) =
            catalog.inputs.batches().get(id).filter(may_undo).filter(|_| !blocked.hashes.is_empty())
        else {
            return Ok(rows);
        };
        let is_replacement = batch.source.kind == BatchKind::Replace;
        if !is_replacement && catalog.is_batch_lost(batch) {
            return self.blocked_rows_before(catalog, batch.sequence).await;
        }
        let mut emptied = BTreeSet::from_iter(is_replacement.then(|| batch.source.graph.clone()));
        for chunk in batch.chunks.iter().filter(|_| !is_replacement) {
            let blocked = blocked.clone();
            let read = move |chunk: Chunk| {
                let clears = chunk.changes().filter(|(action, ..)| *action == Action::Clear);
                (
                    Vec::from_iter(blocked.rows_in(&chunk, |action, _| action != Action::Add)),
                    Vec::from_iter(clears.map(|(_, graph, _)| iri_of(&chunk, graph).map(String::from))),
                )
            };
            let (deleted, cleared) = self.with_chunk(chunk, read).await?;
            rows.extend(deleted);
            emptied.extend(cleared);
        }
        for (graph, chunks) in self.chunks_filling(catalog, emptied, batch.sequence).await? {
            for chunk in &chunks {
                let (blocked, graph) = (blocked.clone(), graph.clone());
                let find = move |chunk: Chunk| {
                    Vec::from_iter(blocked.rows_in(&chunk, |action, to| {
                        action == Action::Add && iri_of(&chunk, to).as_deref() == graph.as_deref()
                    }))
                };
                rows.extend(self.with_chunk(chunk, find).await?);
            }
        }
        Ok(rows)
    }

    /// Those that the batches before `sequence` add. A patch that is lost may have deleted any of them.
    async fn blocked_rows_before(
        &self,
        catalog: &Arc<Catalog>,
        sequence: u64,
    ) -> Result<Vec<BlockedRow>, Error> {
        let (blocked, mut rows) = (self.blocked.of(catalog), Vec::new());
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.after.sequence < sequence);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page.iter().filter(|(_, it)| it.sequence < sequence && it.withdrawn.is_none()) {
                rows.extend(self.blocked_rows_added_by(batch, &blocked).await?);
            }
        }
        Ok(rows)
    }

    async fn blocked_rows_added_by(
        &self,
        batch: &Batch,
        blocked: &Arc<Blocked>,
    ) -> Result<Vec<BlockedRow>, Error> {
        let mut rows = Vec::new();
        for chunk in batch.chunks.iter().filter(|_| batch.source.traces.blocked_digest != blocked.digest) {
            let blocked = blocked.clone();
            let find =
                move |chunk| Vec::from_iter(blocked.rows_in(&chunk, |action, _| action == Action::Add));
            rows.extend(self.with_chunk(chunk, find).await?);
        }
        Ok(rows)
    }

    /// For each of the `graphs`, the chunks that may have added to it before `sequence`, back to its last replacement.
    async fn chunks_filling(
        &self,
        catalog: &Arc<Catalog>,
        graphs: BTreeSet<Option<String>>,
        sequence: u64,
    ) -> Result<Vec<(Option<String>, Vec<tessera_catalog::Chunk>)>, Error> {
        let mut found = Vec::from_iter(graphs.into_iter().map(|graph| (graph, Vec::new())));
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.after.sequence < sequence);
        while !found.is_empty()
            && let Some(mut page) = pages.next().await?
        {
            page.retain(|(_, it)| it.sequence < sequence && it.withdrawn.is_none());
            for (graph, chunks) in &mut found {
                let pattern = GraphPatterns(vec![graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()]);
                for (_, batch) in &page {
                    if batch.source.kind == BatchKind::Replace && batch.source.graph == *graph {
                        chunks.clear();
                    }
                    if batch.may_reach(&pattern) {
                        chunks.extend(&batch.chunks);
                    }
                }
            }
        }
        Ok(found)
    }
}

fn setting_name(key: u128, term: &str) -> String {
    let [first, second] = [key, !key].map(|key| SipHash(key).of(term.as_bytes()));
    format!("{key:032x}-{first:016x}{second:016x}")
}

fn datatype_of(term: &[u8]) -> Option<&[u8]> {
    (term.starts_with(b"\"") && term.ends_with(b">")).then_some(())?;
    Some(&term[term.iter().rposition(|&byte| byte == b'<')?..])
}
