//! Names the rules and predicates that have made a run outgrow the disks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tessera_catalog::{Catalog, ClosureFiles, JobId};
use tessera_node::Node;
use tessera_rules::RuleSet;
use tessera_store::{Id, Partition, guarded};

use crate::calls::{Derived, NAME_CHARS_MAX, Names, TermText};

/// The run goes on growing meanwhile.
const NAMING_TIME_MAX: Duration = Duration::from_secs(1);

pub fn answer_calls(node: &Arc<Node>) {
    let owner = node.clone();
    node.network.handle(move |TermText(attempt, id)| {
        let node = owner.clone();
        async move { read_text(&node, attempt, id).await }
    });
}

/// A sentence for the run's report.
pub async fn describe(node: &Node, attempt: JobId, derived: Derived, names: &Names) -> String {
    let catalog = node.consensus.local();
    let remedy = match catalog.inputs.ledger().final_through > 0
        || catalog.inputs.batches().values().any(|batch| batch.purged.is_some())
    {
        true => {
            "Delete the triples that are the cause with a patch (batches from before a purge cannot be withdrawn)"
        }
        false => "Withdraw the batch that is the cause",
    };
    if derived.is_empty() {
        return format!("No rule has derived much. {remedy}, make room, or add machines");
    }
    let rules = checkpoint(&catalog, attempt).and_then(|closure| RuleSet::parse(&closure.rules).ok());
    let causes = derived.iter().map(async |&((rule, predicate), triples)| {
        let rule = rules.as_ref().map_or("?", |set| set.name(rule));
        let predicate = predicate.beneath().unwrap_or(predicate);
        let predicate = match names.get(&predicate) {
            Some(name) => Some(name.clone()),
            None if !predicate.is_resource() => Some("a helper relation".to_owned()),
            None => ask_text(node, &catalog, attempt, predicate).await,
        };
        let predicate = predicate.as_deref().unwrap_or("a predicate that is not saved yet");
        format!("rule {rule} derived about {triples} triples of {predicate:.NAME_CHARS_MAX$}")
    });
    let causes = join_all(causes).await.join("; ");
    format!("Growing most: {causes}. {remedy}, change the rules, or make room")
}

fn checkpoint(catalog: &Catalog, attempt: JobId) -> Option<&ClosureFiles> {
    catalog.open_attempt(attempt).ok().map(|(slot, _)| catalog.checkpointed(slot))
}

async fn ask_text(node: &Node, catalog: &Catalog, attempt: JobId, id: Id) -> Option<String> {
    let server = *catalog.servers(checkpoint(catalog, attempt)?, id.partition() as u32).first()?;
    node.network
        .call(&node.consensus.latest_addressee(catalog, server), &TermText(attempt, id), NAMING_TIME_MAX)
        .await
        .ok()?
}

async fn read_text(node: &Node, attempt: JobId, id: Id) -> Option<String> {
    let catalog = node.consensus.read().await.ok()?;
    let files = checkpoint(&catalog, attempt)?.partitions.get(id.partition())?;
    let labels: Vec<_> = files.iter().map(|file| catalog.label(*file)).collect::<Option<_>>()?;
    let read = node.files.on_disk(move |store| {
        let segments = labels.iter().map(|label| store.open_segment(*label));
        let partition = Partition::new(id.partition(), segments.collect::<Result<_, _>>()?);
        let mut found = None;
        if id.sequence() < partition.term_count() {
            _ = guarded(|| partition.texts(&[id], |_, text| found = String::from_utf8(text.into()).ok()));
        }
        Ok(found)
    });
    read.await.ok()?
}
