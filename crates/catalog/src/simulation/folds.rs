//! Releases of one source, and nodes that fold them from copies of the catalog that may be old.
//!
//! A release has no facts, and its rows are only counted: a chunk without any clears the graph, and the others add theirs.

use std::cell::Cell;
use std::collections::BTreeMap;

use tessera_api::{BatchKind, Delivery, Difference, Source};

use super::node::Process;
use super::promises::{ensure, machines_with};
use super::world::{Broken, State};
use crate::{
    Batch, Catalog, Command, FileId, Fold, InputCommand, JobId, NewChunk, Outcome, Purpose, Remaining,
    Rewritten, Upload,
};

thread_local! {
    /// How many releases were collected, and how many rewritten.
    pub static FOLDED: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
}

/// The rows of each chunk, as each release was sent.
pub type Sent = BTreeMap<String, Vec<u64>>;

pub fn is_release(id: &str) -> bool {
    id.len() == 8
}

fn releases(catalog: &Catalog) -> Vec<(&String, &Batch)> {
    let mut all = Vec::from_iter(catalog.inputs.batches().iter().filter(|(id, _)| is_release(id)));
    all.sort_by_key(|(_, batch)| batch.sequence);
    all.into_iter().map(|(id, batch)| (id, &**batch)).collect()
}

fn rows_after(chunks: impl Iterator<Item = u64>) -> u64 {
    chunks.fold(0, |rows, chunk| if chunk == 0 { 0 } else { rows + chunk })
}

impl Process {
    pub async fn new_chunks(&self, job: JobId, first: u64, rows: &[u64]) -> Vec<NewChunk> {
        let mut chunks = Vec::new();
        for (number, &triples) in (first..).zip(rows) {
            chunks.push(NewChunk { triples, ..self.new_chunk(FileId { job, number }).await });
        }
        chunks
    }

    pub async fn release(self) -> Option<()> {
        let work = async |job: JobId| {
            let (view, batch) = (self.world.view(self.me.node), format!("8{:07}", job.0));
            let (is_whole, rows) = (self.world.one_in(3), [0, 1 + self.world.below(20) as u64]);
            let rows = &rows[usize::from(!is_whole)..];
            let delivery =
                Delivery { difference: (!is_whole).then(Difference::default), ..Delivery::default() };
            let source =
                Source { kind: BatchKind::Replace, delivery: Some(delivery.into()), ..Source::default() };
            let (chunks, new_through) = (self.new_chunks(job, 0, rows).await, view.inputs.last_sequence());
            self.world.state().releases.insert(batch.clone(), rows.to_vec());
            let upload = Upload { chunks, source, new_through, ..Upload::default() }.into();
            self.propose(InputCommand::SaveBatch { job, batch, upload }.into()).await
        };
        self.world.has_clients().then_some(())?;
        self.with_job(Purpose::Upload, work).await
    }

    /// Takes any release for the base, and leaves it to the catalog to refuse.
    pub async fn fold(self) -> Option<()> {
        let view = self.world.view(self.me.node);
        let view = self.world.state().whole(&view);
        let all = releases(&view);
        let live = Vec::from_iter(all.iter().filter(|(_, it)| it.withdrawn.is_none()));
        let pair = self
            .world
            .pick(live.windows(2).filter(|it| it[0].1.folded.is_none() && self.world.has_clients()))?;
        let named = |(id, batch): &(&String, &Batch)| (id.to_string(), batch.sequence);
        let (base, through) = (pair[0].1, |it: &&&(&String, &Batch)| it.1.sequence <= pair[0].1.sequence);
        let covered = all.iter().filter(|it| it.1.sequence < base.sequence).map(named).collect();
        let mut fold = Fold {
            base: named(pair[0]),
            covered,
            later: vec![named(pair[1])],
            rewritten: None,
            ages: Default::default(),
        };
        if !base.is_difference() {
            return self.reopen_and_propose(&fold.releases(), InputCommand::Fold(fold)).await.map(drop);
        }
        let work = async |job| {
            let chain = || live.iter().filter(through);
            let rows = rows_after(chain().flat_map(|it| &it.1.chunks).map(|chunk| chunk.triples));
            let from = chain().map(|(id, it)| (id.to_string(), view.digest_of_chunks(it))).collect();
            let chunks = self.new_chunks(job, 0, &[0, rows]).await.into_iter().map(Remaining::New).collect();
            fold.rewritten = Some(Rewritten { job, from, chunks });
            self.reopen_and_propose(&fold.releases(), InputCommand::Fold(fold.clone())).await
        };
        self.with_job(Purpose::Merge, work).await
    }

    pub async fn collect_releases(self) -> Option<()> {
        self.world.has_clients().then_some(())?;
        let view = self.world.view(self.me.node);
        let view = self.world.state().whole(&view);
        let due =
            releases(&view).into_iter().filter(|(_, it)| it.covered_in().is_some() && !it.is_collected());
        let releases = vec![self.world.pick(due)?.0.clone()];
        self.reopen_and_propose(&releases.clone(), InputCommand::Collect { releases }).await.map(drop)
    }

    async fn reopen_and_propose(&self, releases: &[String], command: InputCommand) -> Option<Outcome> {
        self.world.catalog().check_may_fold().ok()?;
        for id in releases {
            self.world.reopening(id).into_iter().for_each(|it| drop(self.world.apply(it)));
        }
        self.propose(command.into()).await
    }
}

/// An attempt names the chunks that it loads by their positions, so those of its releases must stay as they are.
fn check_loads(before: &Catalog, now: &Catalog, command: &Command) -> Result<(), Broken> {
    let loaded = before.attempts().flat_map(|attempt| &attempt.changesets).flat_map(|it| &it.batches);
    for id in loaded.filter(|id| is_release(id)) {
        let rows = |catalog: &Catalog| {
            let chunks = catalog.inputs.batches().get(id)?.chunks_in(before.next_version());
            Some(Vec::from_iter(chunks.iter().map(|chunk| chunk.triples)))
        };
        ensure(rows(before) == rows(now), "folded", || format!("{command:?} changed {id} during its load"))?;
    }
    Ok(())
}

/// Each version that can be read, each draft's base and the next version get the rows that their releases were sent with.
pub fn check_command(
    state: &State,
    before: &Catalog,
    command: &Command,
    was_accepted: bool,
) -> Result<(), Broken> {
    if state.releases.is_empty() || !was_accepted {
        return Ok(());
    }
    let now = state.whole(&state.catalog);
    if matches!(command, Command::Inputs(InputCommand::Collect { .. } | InputCommand::Fold(_))) {
        check_loads(before, &now, command)?;
    }
    let all = releases(&now);
    let mut counts = FOLDED.get();
    match command {
        Command::Inputs(InputCommand::Collect { .. }) => counts[0] += 1,
        Command::Inputs(InputCommand::Fold(Fold { base, rewritten: Some(_), .. })) => {
            counts[1] += 1;
            let mut chunks = now.inputs.batches()[&base.0].chunks.iter();
            ensure(chunks.all(|it| machines_with(state, &[it.file]) >= 3), "copies", || {
                format!("{base:?} was recorded early")
            })?;
        }
        _ => {}
    }
    FOLDED.set(counts);
    if all.iter().any(|(_, it)| it.is_given_up()) {
        return Ok(());
    }
    let readable = now.runs.main().closures.keys().copied().filter(|it| now.is_readable(*it));
    for version in readable.chain(now.drafts.open().values().map(|it| it.base)).chain([now.next_version()]) {
        let held = || all.iter().filter(|(_, it)| it.is_held_by(version));
        let sent = rows_after(held().flat_map(|(id, _)| state.releases[*id].iter().copied()));
        let stored = rows_after(held().flat_map(|(_, it)| it.chunks_in(version)).map(|chunk| chunk.triples));
        ensure(stored == sent, "folded", || {
            format!("version {version} has {stored} rows for {sent} after {command:?}")
        })?;
    }
    Ok(())
}
