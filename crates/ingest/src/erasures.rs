//! Keeps an erasure in force until its purge, which makes all earlier batches final.
//!
//! An erasure deletes only what is asserted. What earlier batches have deleted or replaced of that person is still on the disks, and nobody
//! knows which triples those are. So such batches cannot be withdrawn meanwhile, unless blocked terms tell.
//!
//! Until 0.5 an erasure blocked its terms only if it was asked to, and a purged one has left no trace of them. So the operator is told
//! to repeat those erasures, and says when that is done.

use std::sync::Arc;
use std::time::Duration;

use tessera_api::{BatchKind, SettingKind};
use tessera_catalog::{Batch, Catalog, Refusal, SettingCommand};
use tessera_consensus::GuardCheck;
use tessera_node::{Error, now_ms};

use crate::Uploads;

const NOTE_PREFIX: &str = "erase-file-";
/// The setting which says that the older erasures have been repeated.
const REPEATED: &str = "erasures-repeated";
const RETRY_AFTER: Duration = Duration::from_secs(5);
const LOOK_FOR_QUORUM_EVERY: Duration = Duration::from_millis(100);
/// The status waits no longer for the first count.
const COUNT_TIME_MAX: Duration = Duration::from_secs(3);

/// Refuses any change once an erasure has been saved that `catalog` lacks.
pub fn same_erasures(catalog: &Catalog) -> GuardCheck {
    let last = catalog.inputs.last_sequence();
    Arc::new(move |now| {
        let is_any_new =
            now.inputs.batches().values().any(|it| it.source.traces.is_erasure && it.sequence > last);
        if is_any_new { Err(Refusal::GuardsChanged) } else { Ok(()) }
    })
}

/// Counts the [older erasures](Batch::is_older_erasure) when the node starts, and after each restore.
pub(crate) async fn keep_counting(uploads: Arc<Uploads>) {
    let mut catalogs = uploads.node.consensus.watch();
    loop {
        _ = catalogs.wait_for(|it| is_to_be_counted(it)).await;
        let Ok(catalog) = uploads.node.catalog().await else {
            tokio::time::sleep(LOOK_FOR_QUORUM_EVERY).await;
            continue;
        };
        let counted = uploads.count_older_erasures(catalog).await.ok();
        uploads.older_erasures.send_replace(counted.or(Some(0)));
        let Some(count) = counted else {
            tokio::time::sleep(RETRY_AFTER).await;
            continue;
        };
        if count > 0 {
            tracing::warn!(
                count,
                "erasures of an earlier release may have to be repeated; see `tessera status`"
            );
        }
        _ = catalogs.wait_for(|it| it.is_restoring()).await;
        uploads.older_erasures.send_replace(None);
    }
}

fn is_to_be_counted(catalog: &Catalog) -> bool {
    catalog.is_created()
        && !catalog.is_restoring()
        && catalog.setting(SettingKind::Option, REPEATED).is_none()
}

impl Uploads {
    async fn count_older_erasures(&self, catalog: Arc<Catalog>) -> Result<u64, Error> {
        let (mut pages, mut count) = (self.node.pages(catalog, 0), 0);
        while let Some(page) = pages.next().await? {
            count += page.iter().filter(|(id, it)| it.is_older_erasure(id) && !is_note(id)).count() as u64;
        }
        Ok(count)
    }

    /// How many erasures an earlier release has made, until the operator says that they have been repeated.
    pub async fn erasures_to_repeat(&self, catalog: &Catalog) -> u64 {
        if !is_to_be_counted(catalog) {
            return 0;
        }
        let mut counts = self.older_erasures.subscribe();
        _ = tokio::time::timeout(COUNT_TIME_MAX, counts.wait_for(Option::is_some)).await;
        counts.borrow().unwrap_or(0)
    }

    /// Records that the operator has said so.
    pub async fn note_erasures_repeated(&self) -> Result<(), Error> {
        let changes = vec![(REPEATED.to_owned(), Some(String::new()))];
        self.node
            .propose(SettingCommand::Set { kind: SettingKind::Option, changes, at_ms: now_ms() }.into())
            .await
            .map(drop)
    }

    /// Refuses to withdraw a batch if that could bring back somebody who has been erased since it was sent.
    pub async fn check_stays_erased(&self, draft: Option<&str>, id: &str) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?;
        let view = catalog.clone().with_draft(draft);
        if view.inputs.batches().get(id).is_none_or(|it| it.withdrawn.is_some()) {
            return Ok(());
        }
        let batch = catalog.batch_in(draft, id)?;
        // The filter guards a later erasure. To give up a lost deletion, the erasure has to go first.
        let is_unguarded =
            batch.is_older_erasure(id) && batch.purged.is_none() && !catalog.has_lost_a_chunk();
        if !is_unguarded && !self.is_before_erasure(&view, batch).await? {
            return Ok(());
        }
        Err(Error::Conflict(
            "nothing was withdrawn, as that could bring back somebody who has been erased since. Send the earlier data again without that person"
                .into(),
        ))
    }

    /// Whether a draft withdraws a live batch of that kind. An erasure has searched each draft, but not what two of them bring back together.
    pub async fn may_undo_erasure(&self, catalog: &Arc<Catalog>, draft: &str) -> Result<bool, Error> {
        for id in catalog.draft(draft)?.contents().withdrawn {
            if let Some(batch) = catalog.inputs.batches().get(id).filter(|it| it.withdrawn.is_none())
                && self.is_before_erasure(&catalog.clone().with_draft(Some(draft)), batch).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `batch` removes triples, and was sent before an erasure that has neither a purge nor a block to guard it.
    async fn is_before_erasure(&self, catalog: &Arc<Catalog>, batch: &Batch) -> Result<bool, Error> {
        if !may_remove(batch) || batch.purged.is_some() {
            return Ok(false);
        }
        let sent = sent_at(catalog, batch);
        let mut pages = self.node.pages(catalog.clone(), sent.0.max(catalog.inputs.ledger().final_through));
        while let Some(page) = pages.next().await? {
            for (_, it) in page.iter().filter(|(id, it)| it.is_erasure(id) && !is_note(id)) {
                if it.withdrawn.is_none()
                    && it.purged.is_none()
                    && sent < sent_at(catalog, it)
                    && !self.has_only_blocked_rows(catalog, it).await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether it is one of the empty batches that 0.5 saved beside an erasure's own patch, for the files of drafts.
fn is_note(id: &str) -> bool {
    id.starts_with(NOTE_PREFIX)
}

fn may_remove(Batch { source, .. }: &Batch) -> bool {
    let only_adds = source.traces.reach.as_ref().is_some_and(|reach| {
        reach.everywhere.is_none() && reach.removes_from.as_ref().is_some_and(|it| it.0.is_empty())
    });
    source.kind == BatchKind::Replace || (source.kind == BatchKind::Patch && !only_adds)
}

/// Orders batches by when they were sent. One that was sent to a draft takes effect later than that.
fn sent_at(catalog: &Catalog, batch: &Batch) -> (u64, u64) {
    let was_drafted =
        batch.is_in_draft() || catalog.version(batch.version).is_some_and(|it| it.draft.is_some());
    match batch.source.traces.drafted_after {
        Some(sequence) => (sequence.get(), batch.sequence),
        None if was_drafted && !batch.source.traces.is_erasure => (0, 0),
        None => (batch.sequence, 0),
    }
}
