//! The drafts of a backup.

use std::collections::HashMap;

use anyhow::Context;
use tessera_api::{DraftIds, History, Link, PastBatch, PastDraft};
use tessera_backup::{Archive, Chunks};
use tessera_client::{Client, Error};
use tessera_ingest::drafts::backup::id_in;

use super::{Known, copy_missing, lacks_purge};
use crate::progress::Progress;

/// Copies the chunks that are not `present`. A draft that is discarded meanwhile is taken out of the `history`.
pub(super) fn copy(
    history: &mut History,
    present: &Chunks,
    client: &Client,
    place: (&Archive, &Known),
    progress: &Progress,
) -> anyhow::Result<Chunks> {
    let mut copied = Chunks::new();
    for draft in std::mem::take(&mut history.drafts) {
        // Clients see other ids than a history has.
        let is_it = |it: &tessera_api::Draft| (&it.draft, it.created_ms) == (&draft.draft, draft.created_ms);
        // A draft that has been published is gone too.
        let is_gone = || {
            client.drafts().is_ok_and(|all| !all.iter().any(is_it))
                && draft.batches().all(|it| matches!(client.batch(id_in(&it.batch)), Ok(None)))
        };
        match copy_missing(draft.batches(), present, client, place, progress) {
            Err(error) if error.downcast_ref().and_then(Error::status) == Some(404) && is_gone() => continue,
            chunks => copied.extend(chunks.with_context(|| format!("draft {}", draft.draft))?),
        }
        history.drafts.push(draft);
    }
    Ok(copied)
}

/// Says which of a backup's `drafts` the cluster has, and under which names.
pub(super) fn report(drafts: &[PastDraft], client: &Client, progress: &Progress) -> anyhow::Result<()> {
    for now in client.drafts()? {
        let same = Vec::from_iter(
            drafts.iter().filter(|it| (&it.owner, it.created_ms) == (&now.owner, now.created_ms)),
        );
        match same.first() {
            None => {}
            Some(past) if same.iter().all(|it| it.draft != now.draft) => progress.line(format!(
                "restored the lost changes of draft {} as draft {}, since the first has ended or begun anew; publish or discard it",
                past.draft, now.draft
            )),
            Some(_) => progress.line(format!("restored draft {}", now.draft)),
        }
    }
    Ok(())
}

/// A change, a purge or the end of a draft that the `last` backup has, and `history` has never had.
pub(super) fn lacking(last: &History, history: &History) -> Option<String> {
    // Only release 0.4 has left changes without links, and directories that name no cluster.
    let knows = |draft: u64, link: Option<Link>| {
        let is_ancestor = |ids: &DraftIds| link.is_none() && ids.cluster == Some(DraftIds::UNNAMED_ANCESTOR);
        let mut of_it = history
            .draft_ids
            .iter()
            .filter(|ids| ids.may_be_of(last.cluster_of_drafts()) || is_ancestor(ids));
        of_it.any(|ids| ids.knows(link.map_or(draft, |it| it.id)))
    };
    for draft in &last.drafts {
        let now =
            history.drafts.iter().find(|it| (&it.draft, it.created_ms) == (&draft.draft, draft.created_ms));
        let batches = now.into_iter().flat_map(PastDraft::batches).chain(&history.batches);
        let saved = HashMap::<_, _>::from_iter(batches.map(|it| ((id_in(&it.batch), it.content_hash), it)));
        for (position, change) in draft.changes.iter().enumerate() {
            let both =
                change.record().and_then(|it| Some((it, *saved.get(&(id_in(&it.batch), it.content_hash))?)));
            let is_known = match (draft.link(position), now) {
                (None, Some(now)) => position < now.changes.len(),
                (link, _) => knows(draft.id, link),
            };
            let is_uncut = |(earlier, now): (&PastBatch, &PastBatch)| {
                earlier.source.saved_ms == now.source.saved_ms && lacks_purge(earlier, now)
            };
            if both.map_or(!is_known, is_uncut) {
                return Some(format!("a change of draft {}", draft.draft));
            }
        }
    }
    let has_ended = |of: &History, cluster, id| {
        of.draft_ids.iter().any(|it| it.cluster == cluster && it.has_ended(id, None))
    };
    let mut open = history.draft_ids.iter().flat_map(|ids| ids.open.iter().map(|id| (ids.cluster, *id)));
    let is_any_ended =
        open.any(|(cluster, id)| has_ended(last, cluster, id) && !has_ended(history, cluster, id));
    is_any_ended.then(|| "the end of a draft".to_owned())
}
