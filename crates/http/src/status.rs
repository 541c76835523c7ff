//! What the cluster says about itself: readiness, status and the records of versions.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tessera_api::{Changes, NodeStatus, Status, Version};
use tessera_catalog::{Catalog, Health, Refusal, Rules};
use tessera_node::Node;
use tessera_read::find_version;

use crate::{Problem, Reading};

/// Ready means caught up, with its files checked, and in touch with a quorum at this moment. The files that it came
/// back without have been copied again too, so that an operator may go on to the next disk.
pub(crate) async fn ready(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    if !node.consensus.is_ready() {
        return Err(Problem::retry(node.consensus.why_waiting()));
    }
    if let Some(damage) = node.consensus.scrub_report().unrepaired.first() {
        return Err(Problem::retry(damage));
    }
    if let Some(file) = node.erase_in_files_put_back().await {
        return Err(Problem::retry(format!(
            "the damaged file {file} may hold what was purged. Start a node that has a good copy, or take it out of `damaged/`"
        )));
    }
    // A node that has just woken has not heard yet that it was taken for dead, or that there was a purge.
    let catalog = node.catalog().await?;
    let me = node.consensus.holder().filter(|me| catalog.is_up(me.node));
    let me = me.ok_or_else(|| Problem::retry("waiting for the catalog to accept this node"))?;
    match catalog.copies_awaited(me.node) {
        0 => Ok("ready\n"),
        files => Err(Problem::retry(format!("waiting for copies of {files} files that its disk has lost"))),
    }
}

pub(crate) async fn cluster(
    State(node): State<Arc<Node>>,
    caller: crate::admin::WithCaller,
    uploads: axum::Extension<Arc<tessera_ingest::Uploads>>,
    reading: Reading,
) -> Result<Json<Status>, Problem> {
    let catalog = node.catalog().await?;
    if caller.datasets.is_some() || reading.dataset.is_some() {
        let own = reading.dataset.as_ref().and_then(|_| record_for(&reading, &catalog, None).ok());
        let Json(Version { triples, rules, .. }) = own.unwrap_or_default();
        let failure = reading.dataset.as_ref().and_then(|name| catalog.dataset(name).ok()?.failure());
        let (version, failed_datasets) =
            (catalog.latest().version, failure.iter().map(Refusal::to_string).collect());
        let restored_version = catalog.restored_version();
        return Ok(Json(Status {
            version,
            triples,
            rules,
            failed_datasets,
            restored_version,
            ..Status::default()
        }));
    }
    Ok(Json(Status {
        erasures_to_repeat: uploads.erasures_to_repeat(&catalog).await,
        ..describe(&node, &catalog)
    }))
}

pub(crate) fn describe(node: &Node, catalog: &Catalog) -> Status {
    let (latest, consensus) = (catalog.latest(), node.consensus.status());
    let stored_bytes = catalog.files.bytes_by_holder();
    let nodes = catalog.members.nodes().iter().map(|(id, member)| NodeStatus {
        id: id.0,
        address: member.profile.address.clone(),
        machine: member.profile.machine.clone(),
        zone: member.profile.zone.clone(),
        workers: member.profile.workers as usize,
        speed_percent: catalog.present_speed_percent(*id),
        live: member.health == Health::Up,
        gone: member.health == Health::Gone,
        voter: consensus.voters.contains(id),
        leader: consensus.leader == Some(*id),
        draining: member.draining,
        stored_bytes: stored_bytes.get(id).copied().unwrap_or(0),
        short_of_room: member.short_of_room,
    });
    let noted = catalog.runs.reports().values().rev().find_map(|report| {
        let changes: Changes = serde_json::from_str(report.changes.as_ref()?).ok()?;
        Some((report.version, changes.contradictions))
    });
    let (contradictions_version, contradictions) = noted.unwrap_or_default();
    let pending = || catalog.pending_batches().map(|(_, batch)| batch);
    Status {
        version: latest.version,
        triples: latest.triples,
        contradictions,
        contradictions_version,
        rules: names(&catalog.runs.main().rules),
        batches: catalog.batch_count(),
        pending_batches: pending().filter(|batch| batch.version > latest.version).count() as u64,
        pending_withdrawals: pending().filter(|batch| batch.withdrawn.is_some()).count() as u64,
        pending_rules: catalog.runs.main().rules != *catalog.rules_of(latest),
        unfinished_purge: catalog.is_purge_unfinished(),
        erasures_to_repeat: 0,
        run: catalog.runs.main().run.as_ref().map(|run| run.id),
        last_run: catalog.runs.reports().get_max().map(|(run, _)| *run),
        under_replicated: catalog.under_replicated() as u64,
        unfinished_restore: catalog.is_restoring(),
        restored_version: catalog.restored_version(),
        lost_batches: catalog.lost_batches(),
        batch_copies: catalog.settings.copies().batch,
        segment_copies: catalog.settings.copies().segment,
        versions_kept: catalog.settings.versions_kept(),
        changes_kept_seconds: catalog.settings.changes_kept_ms() / 1000,
        archive: catalog.settings.archive().as_ref().map(|state| tessera_api::ArchiveStatus {
            place: state.place.clone(),
            backup: state.backup.clone(),
            version: state.version,
            lag_seconds: match state.behind_since_ms {
                Some(since_ms) => 1 + tessera_node::now_ms().saturating_sub(since_ms) / 1000,
                None => (state.backup.is_none() || state.version < latest.version).into(),
            },
            error: state.error.clone(),
            wait: catalog.waits_for_archive(),
        }),
        failed_datasets: catalog
            .runs
            .datasets()
            .values()
            .filter_map(|it| Some(it.failure()?.to_string()))
            .collect(),
        former_archives: catalog.settings.former_archives().iter().cloned().collect(),
        nodes: nodes.collect(),
    }
}

pub(crate) async fn latest_version(
    State(node): State<Arc<Node>>,
    reading: Reading,
) -> Result<Json<Version>, Problem> {
    record_for(&reading, &*node.catalog().await?, None)
}

pub(crate) async fn version(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    reading: Reading,
) -> Result<Response, Problem> {
    let number = reading.wanted(crate::tags::named(Some(&name), None)?).number(&node).await?;
    let catalog = node.catalog().await?;
    let number = number.unwrap_or(catalog.latest().version);
    let catalog = node.with_version(catalog, number).await?;
    let published_at = record(&catalog, Some(number))?.0.published_at;
    if let Err(Refusal::VersionDropped(_)) = catalog.closure_in(number, reading.dataset.as_deref()) {
        // A dataset's size and rules go with its closure.
        let rest = json!({"version": number, "batches": [], "withdrawn": [], "published_at": published_at});
        return Ok(Json(rest).into_response());
    }
    Ok(record_for(&reading, &catalog, Some(number))?.into_response())
}

/// For a dataset, the record says nothing of batches, since those may be of any graph.
fn record_for(reading: &Reading, catalog: &Catalog, number: Option<u64>) -> Result<Json<Version>, Problem> {
    let Json(whole) = record(catalog, number)?;
    let Some(dataset) = &reading.dataset else { return Ok(Json(whole)) };
    let own = catalog.version(catalog.closure_in(whole.version, Some(dataset))?).expect("it is kept");
    let (Version { version, published_at, .. }, rules) = (whole, names(catalog.rules_of(own)));
    Ok(Json(Version { version, published_at, rules, triples: own.triples, ..Version::default() }))
}

pub(crate) fn record(catalog: &Catalog, number: Option<u64>) -> Result<Json<Version>, Problem> {
    let version = find_version(catalog, number)?;
    Ok(Json(Version {
        version: version.version,
        batches: version.batches.clone(),
        withdrawn: version.withdrawn.clone(),
        rules: names(catalog.rules_of(version)),
        triples: version.triples,
        published_at: version.published_ms.map(crate::tags::date),
        from_draft: version.draft.as_deref().map(Into::into),
    }))
}

pub(crate) fn names(rules: &Rules) -> Vec<String> {
    rules.iter().map(|file| file.name.clone()).collect()
}
