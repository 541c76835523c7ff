//! The drafts of a backup.

use std::io;

use anyhow::Context;
use tessera_api::{History, PastChange, PastDraft, RestoredChange};
use tessera_backup::{Archive, Chunks};
use tessera_client::{Client, Error};

use super::copy_missing;
use crate::progress::Progress;

/// Copies the chunks that are not `present`. A draft that is discarded meanwhile is taken out of the `history`.
pub(super) fn copy(
    history: &mut History,
    present: &Chunks,
    client: &Client,
    archive: &Archive,
    progress: &Progress,
) -> anyhow::Result<Chunks> {
    let mut copied = Chunks::new();
    for draft in std::mem::take(&mut history.drafts) {
        let is_gone = || client.drafts().is_ok_and(|all| all.iter().all(|it| it.id != draft.id.to_string()));
        match copy_missing(draft.batches(), present, client, archive, progress) {
            Err(error) if error.downcast_ref().and_then(Error::status) == Some(404) && is_gone() => continue,
            chunks => copied.extend(chunks.with_context(|| format!("draft {}", draft.draft))?),
        }
        history.drafts.push(draft);
    }
    Ok(copied)
}

pub(super) fn restore(
    drafts: &[PastDraft],
    chunks: &Chunks,
    client: &Client,
    archive: &Archive,
    progress: &Progress,
) -> anyhow::Result<()> {
    for PastDraft { draft: name, id, owner, created_ms, changes } in drafts {
        let send_to = |name: &str| {
            for (position, change) in changes.iter().map(Some).chain([None]).enumerate() {
                let stored = change.and_then(PastChange::record).and_then(|record| chunks.get(&record.batch));
                let read =
                    |chunk| archive.chunk(chunk).map_err(|error| io::Error::other(format!("{error:#}")));
                let head = RestoredChange {
                    owner: owner.clone(),
                    created_ms: *created_ms,
                    position,
                    change: change.cloned(),
                };
                match client.restore_in_draft(name, &head, || stored.into_iter().flatten().map(read)) {
                    // The restore has gone without the batch that it withdraws.
                    Err(error)
                        if error.status() == Some(404)
                            && matches!(change, Some(PastChange::Withdrawal { .. })) => {}
                    outcome => outcome?,
                }
            }
            progress.line(format!("restored draft {name}"));
            Ok::<_, Error>(())
        };
        let sent = match send_to(name) {
            Err(error) if error.status() == Some(409) => send_to(&format!("{name:.70}-{id}")),
            outcome => outcome,
        };
        sent.with_context(|| format!("draft {name}"))?;
    }
    Ok(())
}
