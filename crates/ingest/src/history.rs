//! Writes the history for a backup as its client takes it, a volume at a time.

use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tessera_api as api;
use tessera_catalog::{Batch, Catalog, Records, RuleSets};
use tessera_node::{Error, Node};

use crate::backup::{RECORDS_PER_PART, describe_batch, describe_changes, describe_history, describe_version};

/// The JSON of the [`api::History`] of `catalog`, in parts. The batches of each volume come together, by their ids.
/// `complete` fills in what this crate does not know of.
pub fn history_in_json(
    node: Arc<Node>,
    catalog: Arc<Catalog>,
    complete: impl FnOnce(&mut api::History),
) -> impl Stream<Item = Result<String, Error>> {
    let mut history = describe_history(&catalog.main.rules, std::iter::empty(), std::iter::empty());
    describe_changes(&mut history, catalog.changes(), &RuleSets::new());
    (history.cluster, history.revision) = (Some(catalog.cluster), catalog.revision);
    history.drafts = crate::drafts::backup::describe(&catalog.draft_records_since(&Catalog::default()));
    history.settings.extend(catalog.settings.values().map(|it| api::Setting::clone(it)));
    complete(&mut history);
    let mut fields = serde_json::json!(history);
    fields.as_object_mut().expect("it is a struct").retain(|name, _| name != "versions" && name != "batches");
    let fields = fields.to_string();
    let start = format!(r#"{},"versions":["#, &fields[..fields.len() - 1]);

    let (read, mut next, mut rules_before) = (catalog.clone(), 0, None);
    let versions = volumes(node.clone(), catalog.clone()).map_ok(move |((_, last), sealed)| {
        let mut view = Catalog::clone(&read);
        let (versions, rule_sets) = (sealed.versions.clone(), sealed.rule_sets.clone());
        view.put_in_view(&Records { batches: Vec::new(), versions, rule_sets });
        let records = view.main.versions.range(std::mem::replace(&mut next, last.saturating_add(1))..);
        let within = records.take_while(|(version, _)| **version <= last);
        let described = within.map(|(_, it)| describe_version(it, view.rules_of(it), &mut rules_before));
        Vec::from_iter(described.map(|version| serde_json::to_string(&version)))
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

/// The last sequence number and version of each volume, with its records. One more stands for all later ones.
fn volumes(
    node: Arc<Node>,
    catalog: Arc<Catalog>,
) -> impl Stream<Item = Result<((u64, u64), Arc<Records>), Error>> {
    let sealed = stream::iter(catalog.ledger.volumes.to_vec()).then(move |volume| {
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

fn with_checksums(catalog: &Catalog, id: &str, batch: &Batch) -> api::PastBatch {
    let checksums = batch.chunks.iter().map(|chunk| chunk.checksum(catalog.files[&chunk.file].checksums));
    api::PastBatch {
        checksums: checksums.map(|it| format!("{it:016x}")).collect(),
        ..describe_batch(id, batch)
    }
}
