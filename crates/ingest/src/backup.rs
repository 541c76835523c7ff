//! The cluster's side of backup and restore.
//!
//! A backup is one reading of the catalog, and the chunks that it names. Nothing waits for a backup: the client
//! begins again if a fold has taken a chunk away, and checks at the end that no purge has published meanwhile. A restored batch is an upload
//! like any other, which the catalog takes only if its triples have the hash that the backup recorded.

use std::io;
use std::io::{BufRead, BufReader, Read};
use std::sync::Arc;

use tessera_api as api;
use tessera_catalog::{
    Batch, ChangeOfRules, Event, History, InputCommand, JobId, Purpose, RuleSets, Rules, RulesId, Version,
    last_settings,
};
use tessera_node::{Error, Node, now_ms};
use tessera_rdf::Chunk;
use tessera_rules::RuleFile;
use tessera_writes::Survivors;
use tokio::task::spawn_blocking;

use crate::drafts::backup as drafts;
pub use crate::history::{checksum_of, describe_standing, history_in_json, versions_in, with_checksums};
use crate::{Uploads, record};

/// A long history goes to a client, and into the catalog's log, in parts of so many batches or versions.
pub(crate) const RECORDS_PER_PART: usize = 1_000;
const NAME_BYTES_MAX: usize = 8 << 10;
/// More than a piece of text takes, even if it does not compress.
const CHUNK_BYTES_MAX: u32 = 128 << 20;
/// How often a record is held at once on its way into the catalog: in commands, the log, the catalog and the history file.
const RECORD_COPIES: u64 = 7;

/// The catalog's records as a backup has them.
pub fn describe_history<'a>(
    rules: &Rules,
    versions: impl Iterator<Item = (&'a Version, &'a Rules)>,
    batches: impl Iterator<Item = (&'a String, &'a Batch)>,
) -> api::History {
    let mut rules_before = None;
    let versions = versions.map(|(record, rules)| describe_version(record, rules, &mut rules_before));
    let batches = batches.map(|(id, batch)| describe_batch(id, batch)).collect();
    api::History {
        cluster: None,
        revision: 0,
        rules: rule_sets(rules),
        rule_changes: Vec::new(),
        shapes: None,
        purges: Vec::new(),
        drafts: Vec::new(),
        draft_ids: Vec::new(),
        other_places: Vec::new(),
        withdrawn_and_purged: Vec::new(),
        overruled: Vec::new(),
        settings: Vec::new(),
        protected: Vec::new(),
        versions: versions.collect(),
        batches,
    }
}

/// Its `rules` are left out if they are those of the version `before`.
pub(crate) fn describe_version(
    record: &Version,
    rules: &Rules,
    before: &mut Option<RulesId>,
) -> api::PastVersion {
    // The lists follow from the records of batches, and the stamp is its own history's.
    let Version { version, rules: id, triples, published_ms, ref draft, batches: _, withdrawn: _, stamp: _ } =
        *record;
    let rules = (before.replace(id) != Some(id)).then(|| rule_sets(rules));
    let from_draft = draft.as_deref().map(Into::into);
    api::PastVersion { version, rules, triples, published_ms, from_draft, draft_id: None, batches: None }
}

/// What clients call the draft that a version of this `cluster` came from.
pub(crate) fn draft_id_of(record: &Version, cluster: u32) -> Option<u64> {
    let id = record.draft.as_ref().map(|it| it.id).filter(|id| *id != u64::MAX)?;
    Some(tessera_catalog::public_draft_id(cluster, id))
}

/// Adds the changes of rules, the purges and the settings, with the rules that are `known`.
pub fn describe_changes<'a>(
    history: &mut api::History,
    changes: impl Iterator<Item = &'a Event>,
    known: &RuleSets,
) {
    let mut settings = Vec::new();
    for event in changes {
        match *event {
            Event::Set(ref change) => settings.push(&**change),
            Event::RulesChanged(ChangeOfRules { number, id, after, rules: hash }) => {
                let rules = known.get(&hash).map(rule_sets);
                history.rule_changes.push(api::RuleChange { number, id, after, hash: hash.0, rules })
            }
            Event::Purged { version, next_job } => {
                history.purges.push(api::PastPurge { version, id: next_job.0 })
            }
            _ => {}
        }
    }
    history.settings.extend(last_settings(settings).values().map(|it| api::Setting::clone(it)));
}

/// The same as the catalog has them.
pub fn changes_of(history: &api::History) -> Vec<Event> {
    let of_rules = history.rule_changes.iter().map(|&api::RuleChange { number, id, after, hash, .. }| {
        Event::RulesChanged(ChangeOfRules { number, id, after, rules: RulesId(hash) })
    });
    let purges =
        history.purges.iter().map(|it| Event::Purged { version: it.version, next_job: JobId(it.id) });
    let shapes = history.shapes.iter().map(|it| Event::ShapesSet { number: it.number });
    let older = history.protected.iter().map(|it| older_setting(it));
    let settings =
        history.settings.iter().cloned().chain(older).map(|it| Event::Set(it.into())).chain(shapes);
    of_rules.chain(purges).chain(settings).chain(drafts::events_of(&history.drafts)).collect()
}

/// The setting for one of the patterns that a backup has as [`protected`](api::History::protected).
pub fn older_setting(pattern: &str) -> api::Setting {
    let (kind, name) = (api::SettingKind::Protected, pattern.to_owned());
    api::Setting { kind, name, number: 1, value: Some(String::new()), seen: Default::default() }
}

/// The record of a batch as a backup has it.
pub fn describe_batch(id: &str, batch: &Batch) -> api::PastBatch {
    // Every field is named, here and in `record_of`, so that a new one cannot be forgotten.
    let Batch {
        content_hash,
        ref chunks,
        sequence,
        link,
        ref source,
        version,
        withdrawn,
        purged,
        folded,
        // These tell of the cluster's own files.
        replaces: _,
        refilled: _,
        uploaded_by: _,
    } = *batch;
    let (batch, chunks, checksums, source) = (id.to_owned(), chunks.len(), Vec::new(), source.clone());
    api::PastBatch {
        batch,
        content_hash,
        chunks,
        checksums,
        sequence,
        link,
        source,
        version,
        withdrawn,
        purged,
        folded,
    }
}

/// Gives the catalog the history of a backup, and returns the ids of the batches that it then awaits.
pub async fn begin_restore(
    node: &Node,
    backup: String,
    last_seen: u64,
    (mut history, part): (History, Option<api::RestorePart>),
    (accept_loss, keep_lost): (bool, bool),
    changes: Vec<Event>,
    rules: Option<Rules>,
) -> Result<Vec<String>, Error> {
    if backup.len() > NAME_BYTES_MAX {
        return Err(Error::bad_input(format!("a backup's name has at most {NAME_BYTES_MAX} bytes")));
    }
    // Lost batches are put among all the cluster's own, which may then be numbered anew.
    let catalog = node.consensus.read().await?;
    if catalog.has_lost_history() && part.is_none() {
        for volume in catalog.inputs.ledger().volumes.iter() {
            node.reopen(&catalog, volume).await?;
        }
    }
    let is_long = |history: &History| {
        let History { versions, batches, drafts, other_places, .. } = history;
        versions.len().max(batches.len()).max(drafts.len()).max(other_places.len()) > RECORDS_PER_PART
    };
    let job =
        if is_long(&history) { Some(node.consensus.open(Purpose::Restore(Vec::new())).await?) } else { None };
    while let Some(job) = job.as_ref().filter(|_| is_long(&history)) {
        let (versions, batches) = (last_part(&mut history.versions), last_part(&mut history.batches));
        let (drafts, other_places) = (last_part(&mut history.drafts), last_part(&mut history.other_places));
        let part = Arc::new(History { versions, batches, drafts, other_places, ..History::default() });
        node.propose(InputCommand::RestorePart { job: job.id(), part }.into()).await?;
    }
    let parts = job.as_ref().map(|job| job.id());
    node.propose(
        InputCommand::Restore {
            backup,
            last_seen,
            history: history.into(),
            parts,
            accept_loss,
            keep_lost,
            part,
            changes,
            rules,
            at_ms: now_ms(),
        }
        .into(),
    )
    .await?;
    Ok(node.consensus.local().inputs.restore().iter().flat_map(|it| it.awaited_keys().cloned()).collect())
}

/// The memory that [`begin_restore`] takes.
pub fn bytes_to_restore(history: &History, changes: &[Event], rules: Option<&Rules>) -> u64 {
    let sets = history.rule_sets.iter().chain([&history.rules]).chain(rules);
    let files =
        sets.flat_map(|set| set.iter()).map(|file| tessera_catalog::texts_bytes([&file.name, &file.text]));
    let batches = history.batches.iter().map(|(id, batch)| batch.record_bytes(id));
    let drafts = history.drafts.iter().map(drafts::bytes_of);
    let batches =
        batches.chain(drafts).chain(history.other_places.iter().map(|it| size_of_val(it) + it.batch.len()));
    let batches = batches.chain(history.versions.iter().map(|it| tessera_catalog::texts_bytes(&it.batches)));
    let fixed = size_of_val(changes) + size_of_val(&history.versions[..]);
    RECORD_COPIES * (fixed + files.chain(batches).sum::<usize>()) as u64
}

fn last_part<T>(records: &mut Vec<T>) -> Vec<T> {
    records.split_off(records.len().saturating_sub(RECORDS_PER_PART))
}

/// A backup's records as the catalog has them, but for its shapes, which this crate cannot read.
pub fn records_of(history: api::History) -> Result<History, Error> {
    let draft_ids = drafts::ids_in(&history);
    let api::History {
        rules: next_rules,
        rule_changes,
        versions: past_versions,
        batches,
        drafts,
        other_places,
        withdrawn_and_purged,
        overruled,
        // `ids_in` and `changes_of` take these.
        draft_ids: _,
        cluster: _,
        purges: _,
        settings: _,
        protected: _,
        shapes: _,
        // It only orders backups.
        revision: _,
    } = history;
    let (mut rule_sets, mut rules, mut versions) = (Vec::new(), RulesId::default(), Vec::new());
    for past in past_versions {
        if let Some(changed) = past.rules.or_else(|| versions.is_empty().then(Vec::new)).map(rule_files) {
            rules = RulesId::of(&changed);
            rule_sets.push(changed);
        }
        versions.push(Version {
            version: past.version,
            batches: past.batches.unwrap_or_default(),
            rules,
            triples: past.triples,
            published_ms: past.published_ms,
            draft: past
                .from_draft
                .map(|it| Box::new(tessera_catalog::PublishedDraft::restored(it, past.draft_id))),
            ..Version::default()
        });
    }
    rule_sets.extend(rule_changes.into_iter().filter_map(|change| change.rules).map(rule_files));
    let batches = batches.into_iter().map(|past| {
        super::check_stored_id(&past.batch)?;
        Ok((past.batch.clone(), record_of(past)?))
    });
    let batches = batches.collect::<Result<_, Error>>()?;
    let empty = drafts.iter().filter(|it| it.changes.is_empty());
    let empty_drafts = empty.map(|it| (drafts::name_of(it), it.id)).collect();
    let partial_drafts = drafts.iter().filter(|it| it.is_partial).map(|it| it.id).collect();
    let (rules, drafts) = (rule_files(next_rules), drafts::changes_in(drafts)?);
    Ok(History {
        shapes: Default::default(),
        rules,
        rule_sets,
        versions,
        batches,
        drafts,
        empty_drafts,
        partial_drafts,
        draft_ids,
        other_places,
        withdrawn_and_purged,
        overruled,
    })
}

/// One of them, without its chunks.
pub(crate) fn record_of(past: api::PastBatch) -> Result<Batch, Error> {
    let api::PastBatch {
        content_hash,
        sequence,
        link,
        source,
        version,
        withdrawn,
        purged,
        folded,
        batch: _,
        chunks: _,
        checksums: _,
    } = past;
    let source = record::restored(source)?;
    Ok(Batch { content_hash, sequence, link, source, version, withdrawn, purged, folded, ..Batch::default() })
}

impl Uploads {
    /// Saves a batch that a restore awaits, or refills one that is lost. Each of its `chunks` comes after its length.
    pub async fn restore_batch(
        self: &Arc<Self>,
        id: String,
        chunks: impl Read + Send + 'static,
    ) -> Result<api::Batch, Error> {
        if drafts::id_in(&id) != id {
            return self.restore_in_draft(id, chunks).await;
        }
        let catalog = self.node.catalog_with_batch(&id).await?;
        let awaited = catalog.inputs.restore().as_ref().and_then(|restore| restore.awaited.get(&id));
        let record =
            awaited.or(catalog.batch_seen_from(catalog.draft_that_lost(&id), &id).map(Arc::as_ref)).cloned();
        let record = record.ok_or_else(|| Error::NotFound(format!("no restore awaits the batch {id}")))?;
        let survivors = match catalog.inputs.restore().as_ref().and_then(|restore| restore.left_here.get(&id))
        {
            Some(chunks) => Some(survivors_in(&self.node, chunks).await?),
            None => None,
        };
        let mut body = BufReader::new(chunks);
        let chunks = std::iter::from_fn(move || read_chunk(&mut body).transpose());
        Ok(self.upload_restored(id, record, survivors, chunks).await?.1)
    }
}

/// They take the memory for reasoning, which is free during a restore.
pub(crate) async fn survivors_in(node: &Node, chunks: &[tessera_catalog::Chunk]) -> Result<Survivors, Error> {
    let mut survivors = Survivors::new(fastrand::u64(..));
    for chunk in chunks {
        let bytes = node.read_chunk(*chunk).await?;
        let note = move || Chunk::decode(&bytes).map(|chunk| survivors.note(&chunk)).map(|()| survivors);
        survivors = spawn_blocking(note).await.map_err(Error::internal)?.map_err(Error::internal)?;
    }
    Ok(survivors)
}

pub(crate) fn read_chunk(body: &mut impl BufRead) -> Result<Option<Chunk>, Error> {
    let broken = |error: io::Error| Error::unavailable(format!("the upload broke off: {error}"));
    if body.fill_buf().map_err(broken)?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    body.read_exact(&mut length).map_err(broken)?;
    body.take(u32::from_be_bytes(length).min(CHUNK_BYTES_MAX).into())
        .read_to_end(&mut bytes)
        .map_err(broken)?;
    Ok(Some(Chunk::decode(&bytes).map_err(Error::bad_input)?))
}

pub(crate) fn rule_sets(rules: &Rules) -> Vec<api::RuleSet> {
    rules.iter().map(|file| api::RuleSet { name: file.name.clone(), text: Some(file.text.clone()) }).collect()
}

/// Rules as the catalog has them.
pub fn rule_files(sets: Vec<api::RuleSet>) -> Rules {
    Arc::new(
        sets.into_iter().map(|set| RuleFile { name: set.name, text: set.text.unwrap_or_default() }).collect(),
    )
}
