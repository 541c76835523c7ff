//! Keeps `ingest` from bringing back what an erasure has taken out of the file of a draft.
//!
//! A discarded draft leaves no record. So each such file gets an empty live batch, whose id stands for the file.

use std::collections::BTreeSet;

use tessera_api::{BatchKind, DraftChange, ERASURE_PREFIX};
use tessera_client::{Client, Target};
use tessera_ingest::erasures::note_id;
use tessera_rdf::Format;

/// For when the drafts have got their patches. A file that has lost triples to any batch may have the terms too, and nothing can tell.
pub fn note_files_of_drafts(client: &Client) -> anyhow::Result<()> {
    let mut notes = BTreeSet::new();
    for draft in client.drafts()? {
        let there = client.in_draft(&draft.draft)?;
        for change in &draft.changes {
            let DraftChange::Batch { batch: id, .. } = change else { continue };
            if id.starts_with("update-") || id.starts_with(ERASURE_PREFIX) {
                continue;
            }
            let is_whole = |it: &tessera_api::ListedBatch| {
                it.batch.batch == *id
                    && it.withdrawn.is_none()
                    && it.purged.is_none_or(|it| it.triples_left == it.triples_sent)
            };
            let is_undone = match there.undone_by(id, usize::MAX) {
                // The draft has just been discarded.
                Err(error) if error.status() == Some(404) => true,
                all => all?.iter().any(|it| it.source.kind != BatchKind::Add),
            };
            if is_undone || !there.batches_beginning(id)?.iter().any(is_whole) {
                notes.insert(note_id(id));
            }
        }
    }
    for id in &notes {
        client.upload_text(Target { is_erasure: true, ..id.into() }, Format::Patch, |_| Ok(()))?;
    }
    Ok(())
}
