//! Tells whether an update that has read a version would read the same after all the changes that are on record.
//!
//! Other writes may be waiting for the answer, so this work has the priority of a look-up.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use tessera_catalog::{Batch, Catalog, Draft};
use tessera_failpoints::planted;
use tessera_node::Error;
use tessera_query::{Footprint, Influence};
use tessera_rdf::Chunk;
use tessera_rules::RuleSet;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::shared::Queries;
use crate::admission::Weight;
use crate::batches::part_of;
use crate::versions::{ClosureName, dropped};

/// More than these are taken to change anything, since a run would be quicker than going through them.
const LATER_TRIPLES_MAX: u64 = 2_000;
const LATER_BATCHES_MAX: usize = 1_000;
const VERSIONS_KEPT: usize = 3;
const READS_AT_ONCE: usize = 4;
/// Chunks are noted together until their terms have so many bytes.
const PORTION_BYTES: usize = 256 << 10;

/// What some batches can do to a closure, and the sequence of the last of them.
type Noted = (Influence, u64);

/// For the last few versions and their closures, what the batches after each can do to it.
#[derive(Default)]
pub(super) struct Influences(Mutex<BTreeMap<(u64, u64), Noted>>);

/// The closure of a draft's first changes, and what the next ones can do to it.
pub struct EarlierClosure {
    /// That of the closure.
    pub number: u64,
    changes: usize,
    influence: Option<Noted>,
}

impl EarlierClosure {
    /// For the closure with this `number`, which has so many `changes`.
    pub fn new(number: u64, changes: usize) -> Self {
        Self { number, changes, influence: None }
    }
}

impl Queries {
    /// Whether the update at a `position` of a `draft` is sure to `read` the same in an `earlier` closure as in its own.
    pub async fn reads_the_same(
        &self,
        earlier: &mut EarlierClosure,
        (draft, position): (&Draft, usize),
        read: &Footprint,
    ) -> bool {
        let between = draft.changes.range(earlier.changes..position).map(|(_, change)| {
            change
                .as_batch()
                .map(|(_, batch)| batch)
                .filter(|it| it.triples() <= LATER_TRIPLES_MAX && it.purged.is_none())
        });
        let Some(between) = between.collect::<Option<Vec<_>>>() else { return false };
        let (catalog, known) = (self.versions.node.consensus.local(), earlier.influence.take());
        let Ok((may_reach, known)) = self.follow(&catalog, earlier.number, known, &between, read).await
        else {
            return false;
        };
        earlier.influence = Some(known);
        !may_reach
    }

    /// Whether the changes in `catalog` that a closure lacks may reach what an update has `read` in it. If it cannot tell, they may.
    pub async fn may_have_changed(&self, catalog: &Catalog, name: &ClosureName, read: &Footprint) -> bool {
        match batches_after(catalog, name.version) {
            None => true,
            Some(later) if later.is_empty() => false,
            Some(later) => self.may_reach(catalog, name, &later, read).await.unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot tell whether later batches affect an update");
                true
            }),
        }
    }

    async fn may_reach(
        &self,
        catalog: &Catalog,
        name: &ClosureName,
        later: &[&Batch],
        read: &Footprint,
    ) -> Result<bool, Error> {
        let number = catalog.closure_in(name.version, name.dataset.as_deref())?;
        let (key, mut influences) = ((name.version, number), self.influences.0.lock().await);
        let (may_reach, known) = self.follow(catalog, number, influences.remove(&key), later, read).await?;
        influences.insert(key, known);
        if influences.len() > VERSIONS_KEPT {
            influences.pop_first();
        }
        Ok(may_reach)
    }

    /// Notes those of the `later` batches that are not `known`. Says whether any may reach what is `read` in the closure with this `number`.
    async fn follow(
        &self,
        catalog: &Catalog,
        number: u64,
        known: Option<Noted>,
        later: &[&Batch],
        read: &Footprint,
    ) -> Result<(bool, Noted), Error> {
        let dataset = catalog.dataset_of(number);
        let open = || self.versions.open_in(catalog, Some(number)).map(|reader| reader.without_hold());
        let (mut influence, mut noted) = match known {
            Some(known) => known,
            None => {
                let files = catalog.rules_of(catalog.version(number).ok_or_else(|| dropped(number))?).clone();
                let new = open()?.run_as(Weight::Light, move |closure| {
                    let files = if planted("unforeseen-inference") { &[][..] } else { &files };
                    Ok(RuleSet::parse(files).map(|rules| Influence::new(closure, &rules)))
                });
                (new.await?.map_err(Error::internal)??, 0)
            }
        };
        // One round trip for each would fall behind a stream of small edits.
        let unnoted = later.iter().skip_while(|batch| batch.sequence <= noted);
        let stored = Vec::from_iter(unnoted.flat_map(|batch| batch.chunks.iter().copied()));
        let mut chunks = stream::iter(stored).map(|it| self.decoded(it)).buffered(READS_AT_ONCE).fuse();
        while !chunks.is_done() {
            let (mut portion, mut bytes) = (Vec::new(), 0);
            while bytes < PORTION_BYTES
                && let Some(chunk) = chunks.next().await.transpose()?
            {
                bytes += chunk.terms.text_bytes();
                portion.push(part_of(chunk, dataset.map(|it| &**it)));
            }
            if !portion.is_empty() {
                let note = move |closure: &_| influence.note(closure, &portion).map(|()| influence);
                influence = open()?.run_as(Weight::Light, note).await?;
            }
        }
        noted = later.last().map_or(noted, |batch| batch.sequence.max(noted));
        let read = read.clone();
        let reach = open()?
            .run_as(Weight::Light, move |closure| Ok((influence.may_reach(closure, &read)?, influence)));
        let (may_reach, influence) = reach.await?;
        Ok((may_reach, (influence, noted)))
    }

    async fn decoded(&self, chunk: tessera_catalog::Chunk) -> Result<Chunk, Error> {
        let bytes = self.versions.node.read_chunk(chunk).await?;
        spawn_blocking(move || Chunk::decode(&bytes)).await.map_err(Error::internal)?.map_err(Error::internal)
    }
}

/// The batches that `version` lacks, in order. `None` if they are too large or sealed, or if anything else has changed.
fn batches_after(catalog: &Catalog, version: u64) -> Option<Vec<&Batch>> {
    let (read, records) = (catalog.version(version)?, catalog.runs.main().versions.range(version + 1..));
    (version >= catalog.inputs.ledger().end().version).then_some(())?;
    let mut later =
        Vec::from_iter(catalog.pending_batches().map(|(_, batch)| batch).take(LATER_BATCHES_MAX + 1));
    for (_, record) in records {
        (record.withdrawn.is_empty() && record.rules == read.rules).then_some(())?;
        for id in record.batches.iter().take(LATER_BATCHES_MAX + 1) {
            later.push(catalog.inputs.batches().get(id)?);
        }
        (later.len() <= LATER_BATCHES_MAX).then_some(())?;
    }
    later.sort_by_key(|batch| batch.sequence);
    let is_small = later.len() <= LATER_BATCHES_MAX
        && later.iter().map(|it| it.triples()).sum::<u64>() <= LATER_TRIPLES_MAX;
    let are_as_sent = later.iter().all(|batch| batch.withdrawn.is_none() && batch.purged.is_none());
    let has_its_rules = catalog.runs.main().rules == *catalog.rules_of(read)
        && !catalog.is_restoring()
        && !catalog.is_outdated(version);
    let has_its_labels = !catalog.runs.main().has_old_labels && version >= catalog.runs.main().labels_from;
    (is_small && are_as_sent && has_its_rules && has_its_labels).then_some(later)
}
