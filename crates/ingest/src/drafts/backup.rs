//! Drafts in backups. A restore brings them back once it has published its version, one change after another.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::sync::Arc;

use tessera_api::{self as api, PastChange, PastDraft, RestoredChange};
use tessera_catalog::{
    Batch, Catalog, Command, DraftChange, DraftRecord, DraftUpdate, Event, NewChunk, Purpose, ToDraft,
};
use tessera_node::Error;
use tokio::task::spawn_blocking;

use crate::backup::{describe_batch, read_chunk, record_of, rule_files, rule_sets};
use crate::packs::NewFiles;
use crate::{Uploads, check_id};

/// Parts a draft's id from a batch's id in the name under which a backup has the batch's chunks. No id has this character.
const SEPARATOR: char = '\u{1f}';
const HEAD_BYTES_MAX: u64 = 8 << 20;

/// The drafts that these `records` tell of. Each draft's must be in order.
pub fn describe<'a>(records: impl IntoIterator<Item = &'a DraftRecord>) -> Vec<PastDraft> {
    let mut drafts = BTreeMap::new();
    for DraftRecord { draft, id, change, labels, .. } in records {
        let change = match &**change {
            DraftChange::Batch { id: batch, record, update } => {
                let checksums =
                    labels.iter().map(|label| format!("{:016x}", label.checksums.whole)).collect();
                let record =
                    Box::new(api::PastBatch { checksums, ..describe_batch(&key_of(*id, batch), record) });
                let (read, request) = update.clone().map(|it| (it.base, it.request)).unzip();
                PastChange::Batch { batch: batch.clone(), record, read, request: request.flatten() }
            }
            DraftChange::Withdrawal(batch) => PastChange::Withdrawal { batch: batch.clone() },
            DraftChange::Rules(rules) => PastChange::Rules { rules: rule_sets(rules) },
        };
        let ToDraft { name: draft, sender: owner, at_ms: created_ms, .. } = draft.clone();
        drafts
            .entry(*id)
            .or_insert(PastDraft { draft, id: *id, owner, created_ms, changes: Vec::new() })
            .changes
            .push(change);
    }
    drafts.into_values().collect()
}

/// The name under which a backup has the chunks of a draft's batch.
pub fn key_of(draft: u64, batch: &str) -> String {
    format!("{draft}{SEPARATOR}{batch}")
}

/// The id in a backup's name for a batch, and the name of its draft. There is no draft if it is live, or has since been published.
pub fn split_key<'a>(catalog: &Catalog, key: &'a str) -> (Option<String>, &'a str) {
    let Some((draft, id)) = key.split_once(SEPARATOR) else { return (None, key) };
    (catalog.drafts.iter().find(|(_, it)| it.id.to_string() == draft).map(|(name, _)| name.clone()), id)
}

/// What the clients of these drafts may have been told.
pub(crate) fn events_of(drafts: &[PastDraft]) -> impl Iterator<Item = Event> {
    drafts.iter().flat_map(|past| {
        past.changes.iter().enumerate().map(|(position, change)| {
            let saved_ms = change.record().map_or(0, |record| record.source.saved_ms);
            Event::Drafted { draft: past.draft.clone(), id: past.id, position, saved_ms }
        })
    })
}

impl Uploads {
    /// Restores one change of the draft `name`. The `body` is a line of JSON, and then the chunks as for a batch.
    pub async fn restore_in_draft(
        &self,
        name: String,
        body: impl Read + Send + 'static,
    ) -> Result<(), Error> {
        let (mut body, mut head) = (BufReader::new(body), Vec::new());
        let read =
            move || (&mut body).take(HEAD_BYTES_MAX).read_until(b'\n', &mut head).map(|_| (body, head));
        (body, head) = spawn_blocking(read).await.map_err(Error::internal)?.map_err(Error::unavailable)?;
        let RestoredChange { owner, created_ms, position, change } =
            serde_json::from_slice(&head).map_err(Error::bad_input)?;

        let _turn = self.turns.take("a restore").await?;
        let (catalog, job) = (self.node.catalog().await?, self.node.consensus.open(Purpose::Write).await?);
        let (files, mut chunks) = (NewFiles::new(self, &catalog, job.id()), Vec::new());
        for _ in 0..change.as_ref().and_then(PastChange::record).map_or(0, |record| record.chunks) {
            let read = move || {
                let chunk =
                    read_chunk(&mut body)?.ok_or_else(|| Error::bad_input("the batch lacks a chunk"))?;
                Ok::<_, Error>((body, chunk.triples.len() as u64, chunk.encode()))
            };
            let (rest, triples, content) = spawn_blocking(read).await.map_err(Error::internal)??;
            chunks.push(NewChunk { file: files.write(files.name(), content.into()).await?, triples });
            body = rest;
        }
        self.read_back(chunks.iter_mut().map(|chunk| &mut chunk.file).collect()).await?;

        let change = match change {
            None => None,
            Some(PastChange::Withdrawal { batch }) => Some(DraftChange::Withdrawal(batch)),
            Some(PastChange::Rules { rules }) => Some(DraftChange::Rules(rule_files(rules))),
            Some(PastChange::Batch { batch: id, record, read, request }) => {
                check_id(&id)?;
                let version =
                    self.node.catalog_with_batch(&id).await?.batches.get(&id).map_or(0, |live| live.version);
                let record = Arc::new(Batch { version, withdrawn: None, ..record_of(*record)? });
                Some(DraftChange::Batch {
                    id,
                    record,
                    update: read.map(|base| DraftUpdate { base, request }),
                })
            }
        };
        let withdrawn = if let Some(DraftChange::Withdrawal(id)) = &change { Some(id.clone()) } else { None };
        let draft = ToDraft { name, sender: owner, at_ms: created_ms, if_closure: None };
        let command =
            Command::RestoreInDraft { draft, job: job.id(), change: change.map(|it| (position, it)), chunks };
        match withdrawn {
            Some(id) => self.node.propose_for_batch(&id, command).await?,
            None => self.node.propose(command).await?,
        };
        Ok(self.node.consensus.confirm_history(None).await?)
    }
}
