//! Writes the history for a backup as its client takes it, a volume at a time.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tessera_api as api;
use tessera_catalog::{Batch, Catalog, Chunk, Records, RuleSets, RulesId};
use tessera_node::{Error, Node};

use crate::backup::{
    RECORDS_PER_PART, describe_batch, describe_changes, describe_history, describe_version, draft_id_of,
};

/// The JSON of the [`api::History`] of `catalog`, in parts. The batches of each volume come together, by their ids.
/// `complete` fills in what this crate does not know of.
pub fn history_in_json(
    node: Arc<Node>,
    catalog: Arc<Catalog>,
    complete: impl FnOnce(&mut api::History),
) -> impl Stream<Item = Result<String, Error>> {
    let mut history = describe_standing(&catalog);
    history.revision = catalog.revision;
    complete(&mut history);
    let mut fields = serde_json::json!(history);
    fields.as_object_mut().expect("it is a struct").retain(|name, _| name != "versions" && name != "batches");
    let fields = fields.to_string();
    let start = format!(r#"{},"versions":["#, &fields[..fields.len() - 1]);

    let (read, mut next, mut rules_before) = (catalog.clone(), 0, None);
    let versions = volumes(node.clone(), catalog.clone()).map_ok(move |((_, last), sealed)| {
        let range = std::mem::replace(&mut next, last.saturating_add(1))..=last;
        Vec::from_iter(
            versions_in(&read, range, &sealed, &mut rules_before).iter().map(serde_json::to_string),
        )
    });
    let (read, mut next) = (catalog.clone(), 0);
    let batches = volumes(node, catalog).map_ok(move |((last, _), sealed)| {
        let (mut page, read) =
            (read.page(std::mem::replace(&mut next, last.saturating_add(1))..=last, &sealed), read.clone());
        page.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        page.into_iter().map(move |(id, batch)| serde_json::to_string(&with_checksums(&read, &id, &batch)))
    });
    let text = |text: &str| stream::iter([Ok(text.to_owned())]);
    text(&start).chain(list(versions)).chain(text(r#"],"batches":["#)).chain(list(batches)).chain(text("]}"))
}

/// The history of `catalog`, but for its versions, its batches, its shapes and its revision.
pub fn describe_standing(catalog: &Catalog) -> api::History {
    let mut history = describe_history(&catalog.runs.main().rules, std::iter::empty(), std::iter::empty());
    describe_changes(&mut history, catalog.changes(), &RuleSets::new());
    history.cluster = Some(catalog.cluster);
    history.drafts = crate::drafts::backup::describe_all(catalog);
    history.draft_ids = catalog.all_draft_ids();
    history.settings.extend(catalog.settings.standing().values().map(|it| api::Setting::clone(it)));
    history
}

/// The versions of a `range`, given the volume that has those which are `sealed`.
pub fn versions_in(
    catalog: &Catalog,
    range: RangeInclusive<u64>,
    sealed: &Records,
    rules_before: &mut Option<RulesId>,
) -> Vec<api::PastVersion> {
    let mut view = catalog.clone();
    let (versions, rule_sets) = (sealed.versions.clone(), sealed.rule_sets.clone());
    view.put_in_view(&Records { batches: Vec::new(), versions, rule_sets });
    let within =
        view.runs.main().versions.range(*range.start()..).take_while(|(version, _)| *version <= range.end());
    let described = within.map(|(version, it)| api::PastVersion {
        batches: catalog.inputs.lost().reordered.contains(version).then(|| it.batches.clone()),
        draft_id: draft_id_of(it, catalog.cluster),
        ..describe_version(it, view.rules_of(it), rules_before)
    });
    described.collect()
}

/// The last sequence number and version of each volume, with its records. One more stands for all later ones.
fn volumes(
    node: Arc<Node>,
    catalog: Arc<Catalog>,
) -> impl Stream<Item = Result<((u64, u64), Arc<Records>), Error>> {
    let sealed = stream::iter(catalog.inputs.ledger().volumes.to_vec()).then(move |volume| {
        let (node, catalog, end) = (node.clone(), catalog.clone(), volume.through);
        async move { Ok(((end.sequence, end.version), node.read_volume(&catalog, &volume).await?)) }
    });
    sealed.chain(stream::iter([Ok(((u64::MAX, u64::MAX), Arc::default()))]))
}

/// The items of all `pages`, with commas between them.
fn list(
    pages: impl Stream<Item = Result<impl IntoIterator<Item = serde_json::Result<String>>, Error>>,
) -> impl Stream<Item = Result<String, Error>> {
    let items = pages.map_ok(|page| stream::iter(page).map_err(Error::internal)).try_flatten();
    let parts = items.try_chunks(RECORDS_PER_PART).map_err(|broken| broken.1).enumerate();
    parts.map(|(number, items)| Ok(format!("{}{}", if number == 0 { "" } else { "," }, items?.join(","))))
}

/// The record of a batch as a backup has it.
pub fn with_checksums(catalog: &Catalog, id: &str, batch: &Batch) -> api::PastBatch {
    let checksums = batch.chunks.iter().map(|chunk| checksum_of(catalog, chunk)).collect();
    api::PastBatch { checksums, ..describe_batch(id, batch) }
}

/// By this a backup knows one of the cluster's chunks again.
pub fn checksum_of(catalog: &Catalog, chunk: &Chunk) -> String {
    format!("{:016x}", chunk.checksum(catalog.files.recorded()[&chunk.file].checksums))
}
