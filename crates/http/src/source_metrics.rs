//! The metrics of sources and their corrections, which take more than a look at the catalog.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tessera_api::CorrectionState;
use tessera_ingest::Uploads;
use tessera_node::{Error, now_ms};
use tessera_read::Reads;
use tokio::sync::Mutex;

use crate::InDraft;
use crate::corrections::Asker;

/// The counting of conflicts rests for so many times as long as it has taken.
const REST_FACTOR: u32 = 20;
/// A count that takes less may be repeated at once.
const QUICK: Duration = Duration::from_millis(100);
/// There may be a source for each donor.
const SERIES_MAX: usize = 1000;

/// How many corrections are in conflict. Only the leader counts, and only when it is asked.
#[derive(Default)]
pub(crate) struct ConflictCount {
    count: AtomicU64,
    /// The version that was counted, and when the next may be.
    last: Mutex<Option<(u64, Instant)>>,
}

impl ConflictCount {
    /// The last count.
    pub fn get(&self) -> u64 {
        self.count.load(Relaxed)
    }

    /// Counts again, if that is due and not under way.
    pub async fn refresh(self: Arc<Self>, uploads: Arc<Uploads>, reads: Arc<Reads>) {
        let Ok(mut last) = self.last.try_lock() else { return };
        let (version, started) = (uploads.node.consensus.local().latest().version, Instant::now());
        if uploads.node.consensus.leadership().borrow().is_none() {
            *last = None;
            return self.count.store(0, Relaxed);
        } else if last.is_some_and(|(counted, next)| counted == version || started < next) {
            return;
        }
        let (asker, mut count) = (
            Asker {
                uploads: &uploads,
                reads: &reads,
                caller: None,
                draft: &InDraft::default(),
                only_orphans: false,
                tagged: None,
            },
            0,
        );
        let counted = asker
            .for_each(None, 0, |it| (count += u64::from(it.state == CorrectionState::Conflict), true).1)
            .await;
        let next = Instant::now() + REST_FACTOR * started.elapsed().saturating_sub(QUICK);
        *last = Some((if counted.is_ok() { version } else { 0 }, next));
        counted.inspect(|()| self.count.store(count, Relaxed)).ok();
    }
}

/// For the sources of which something is expected: the name, the age of the head in seconds, and whether that is overdue. Those that are come first.
pub(crate) async fn ages(uploads: &Uploads) -> Result<Vec<(String, u64, bool)>, Error> {
    let (catalog, now, mut ages) = (uploads.node.consensus.local(), now_ms(), Vec::new());
    if catalog.expectations().next().is_none() {
        return Ok(ages);
    }
    let sources = uploads.sources(&catalog, None).await?;
    for head in Vec::from_iter(sources.heads().filter(|it| it.is_of_source())) {
        let Some(expected) = catalog.expectation_of(&head.graph) else { continue };
        let saved_ms =
            uploads.node.with_batch(catalog.clone(), &head.batch).await?.batch(&head.batch)?.source.saved_ms;
        ages.push((
            head.graph.clone(),
            now.saturating_sub(saved_ms) / 1000,
            expected.is_overdue(saved_ms, now),
        ));
    }
    // One that has never delivered is as late as can be.
    let awaited =
        catalog.expectations().filter(|(pattern, it)| it.every_seconds.is_some() && !pattern.ends_with('*'));
    ages.extend(
        awaited
            .filter(|(graph, _)| sources.head(graph).is_none())
            .map(|(graph, _)| (graph.to_owned(), now / 1000, true)),
    );
    ages.sort_by(|one, other| (!one.2, &one.0).cmp(&(!other.2, &other.0)));
    ages.truncate(SERIES_MAX);
    Ok(ages)
}
