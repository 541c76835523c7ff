//! Drafts in backups. A restore is told of them with the rest of the history, and then awaits their batches like any others.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Read};
use std::sync::Arc;

use tessera_api::{self as api, DraftIds, PastChange, PastDraft};
use tessera_catalog::{
    BackedUpChange, Batch, Catalog, DraftChange, DraftCommand, DraftRecord, DraftUpdate, Event, NewChunk,
    Purpose, ToDraft, texts_bytes,
};
use tessera_node::Error;
use tokio::task::spawn_blocking;

use crate::backup::{describe_batch, read_chunk, record_of, rule_files, rule_sets, survivors_in};
use crate::packs::NewFiles;
use crate::{Uploads, check_stored_id};

/// Parts a draft's id from a batch's id in the name under which a backup has the batch's chunks. No id has this character.
const SEPARATOR: char = '\u{1f}';

/// The drafts that these `records` tell of. Each draft's must be in order.
pub fn describe<'a>(records: impl IntoIterator<Item = &'a DraftRecord>) -> Vec<PastDraft> {
    let mut drafts = BTreeMap::new();
    for DraftRecord { draft, id, link, replaced_rules, change, labels, position: _ } in records {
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
        let past = drafts.entry(*id).or_insert_with(|| without_changes(draft.clone(), *id));
        past.changes.push(change);
        past.links.push(*link);
        past.replaced_rules = replaced_rules.map(|it| it.0).or(past.replaced_rules);
    }
    drafts.into_values().collect()
}

/// All drafts of a catalog. One without changes has no records.
pub(crate) fn describe_all(catalog: &Catalog) -> Vec<PastDraft> {
    let mut drafts = describe(&catalog.draft_records_since(&Catalog::default()));
    drafts.extend(catalog.empty_drafts_since(&Catalog::default()).map(|(it, id)| without_changes(it, id)));
    drafts
}

pub(crate) fn without_changes(draft: ToDraft, id: u64) -> PastDraft {
    let ToDraft { name: draft, sender: owner, at_ms: created_ms, if_closure: _, request: _ } = draft;
    let (changes, links) = Default::default();
    PastDraft { draft, id, owner, created_ms, changes, links, replaced_rules: None, is_partial: false }
}

/// The name under which a backup has the chunks of a draft's batch.
pub fn key_of(draft: u64, batch: &str) -> String {
    format!("{draft}{SEPARATOR}{batch}")
}

/// The id in a backup's name for a batch.
pub fn id_in(key: &str) -> &str {
    key.rsplit_once(SEPARATOR).map_or(key, |(_, id)| id)
}

/// The same, and the name of its draft. There is no draft if it is live, or has since been published.
pub fn split_key<'a>(catalog: &Catalog, key: &'a str) -> (Option<String>, &'a str) {
    let Some((draft, id)) = key.split_once(SEPARATOR) else { return (None, key) };
    (
        catalog.drafts.open().iter().find(|(_, it)| it.id.to_string() == draft).map(|(name, _)| name.clone()),
        id,
    )
}

/// What the clients of these drafts may have been told.
pub(crate) fn events_of(drafts: &[PastDraft]) -> impl Iterator<Item = Event> {
    drafts.iter().flat_map(|past| {
        past.changes.iter().enumerate().map(|(position, change)| {
            let saved_ms = change.record().map_or(0, |record| record.source.saved_ms);
            Event::of_drafted(&past.draft, past.id, (position, past.link(position)), saved_ms)
        })
    })
}

/// The ids of a backup, so completed that they know all of its drafts. One made by 0.4 has none.
pub(crate) fn ids_in(history: &api::History) -> Vec<DraftIds> {
    let links = history.drafts.iter().flat_map(|it| &it.links).flatten().map(|link| link.id);
    let open = BTreeSet::from_iter(history.drafts.iter().map(|it| it.id));
    let (known, mut all) = (BTreeSet::from_iter(links.chain(open.clone())), history.draft_ids.clone());
    if !known.iter().all(|id| all.iter().any(|ids| ids.knows(*id))) {
        let starts = [0].into_iter().chain(known.iter().map(|id| id.saturating_add(1)));
        let gaps = starts.zip(known.iter().copied().chain([u64::MAX])).map(|(start, end)| start..end);
        let unknown = gaps.filter(|gap| !gap.is_empty()).collect();
        all.insert(0, DraftIds { cluster: history.cluster_of_drafts(), open, unknown });
    }
    all
}

/// What the catalog knows a draft by.
pub(crate) fn name_of(past: &PastDraft) -> ToDraft {
    ToDraft {
        name: past.draft.clone(),
        sender: past.owner.clone(),
        at_ms: past.created_ms,
        ..ToDraft::default()
    }
}

/// The changes of a backup's drafts as the catalog has them.
pub(crate) fn changes_in(drafts: Vec<PastDraft>) -> Result<Vec<BackedUpChange>, Error> {
    let mut all = Vec::new();
    for mut past in drafts {
        let draft = name_of(&past);
        for (position, change) in std::mem::take(&mut past.changes).into_iter().enumerate() {
            let (key, chunks) = change.record().map(|it| (it.batch.clone(), it.chunks)).unwrap_or_default();
            let change = Arc::new(match change {
                PastChange::Withdrawal { batch } => DraftChange::Withdrawal(batch),
                PastChange::Rules { rules } => DraftChange::Rules(rule_files(rules)),
                PastChange::Batch { batch: id, record, read, request } => {
                    check_stored_id(&id)?;
                    if id_in(&key) == key {
                        return Err(Error::bad_input(format!(
                            "the record of batch {id} does not name its draft"
                        )));
                    }
                    let record = Arc::new(Batch { version: 0, withdrawn: None, ..record_of(*record)? });
                    DraftChange::Batch { id, record, update: read.map(|base| DraftUpdate { base, request }) }
                }
            });
            let (draft, id, link) = (draft.clone(), past.id, past.link(position));
            let replaced_rules = past.replaced_rules.map(tessera_catalog::RulesId);
            let record =
                DraftRecord { draft, id, position, link, replaced_rules, change, labels: Vec::new() };
            all.push(BackedUpChange { record, key, chunks });
        }
    }
    Ok(all)
}

/// The memory of one of those.
pub(crate) fn bytes_of(BackedUpChange { record, key, .. }: &BackedUpChange) -> usize {
    let own = match &*record.change {
        DraftChange::Batch { id, record, update } => {
            record.record_bytes(id) + texts_bytes(update.iter().flat_map(|it| &it.request))
        }
        DraftChange::Withdrawal(id) => id.len(),
        DraftChange::Rules(rules) => texts_bytes(rules.iter().map(|file| &file.text)),
    };
    size_of::<BackedUpChange>() + texts_bytes([key, &record.draft.name, &record.draft.sender]) + own
}

impl Uploads {
    /// Saves the batch of a draft that a restore awaits under this `key`.
    pub(crate) async fn restore_in_draft(
        &self,
        key: String,
        body: impl Read + Send + 'static,
    ) -> Result<api::Batch, Error> {
        let _turn = self.turns.take("a restore").await?;
        let (catalog, mut body) = (self.node.catalog().await?, BufReader::new(body));
        let mut answer =
            api::Batch { batch: id_in(&key).to_owned(), triples: 0, version: 0, sequence: 0, left_out: None };
        let Some(awaited) = catalog.awaited_in_draft(&key) else {
            // An earlier try has brought it, and its answer was lost.
            let repeated = catalog.inputs.restore().as_ref().map(|_| answer);
            return repeated
                .ok_or_else(|| Error::NotFound(format!("no restore awaits the batch {}", id_in(&key))));
        };
        let survivors = match &awaited.left_here {
            Some(chunks) => Some(Arc::new(survivors_in(&self.node, chunks).await?)),
            None => None,
        };
        let job = self.node.consensus.open(Purpose::Write).await?;
        let (files, mut chunks) = (NewFiles::new(self, &catalog, job.id()), Vec::new());
        for _ in 0..awaited.chunks {
            let survivors = survivors.clone();
            let read = move || {
                let chunk =
                    read_chunk(&mut body)?.ok_or_else(|| Error::bad_input("the batch lacks a chunk"))?;
                let chunk = survivors.map(|it| it.among(&chunk)).unwrap_or(chunk);
                Ok::<_, Error>((body, chunk.triples.len() as u64, chunk.encode()))
            };
            let (rest, triples, content) = spawn_blocking(read).await.map_err(Error::internal)??;
            chunks.push(NewChunk { file: files.write(files.name(), content.into()).await?, triples });
            answer.triples += triples;
            body = rest;
        }
        self.read_back(chunks.iter_mut().map(|chunk| &mut chunk.file).collect()).await?;
        self.node.propose(DraftCommand::RestoreInDraft { job: job.id(), key, chunks }.into()).await?;
        self.node.consensus.confirm_history(None).await?;
        Ok(answer)
    }
}
