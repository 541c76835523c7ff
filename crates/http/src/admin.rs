//! Creating and changing the cluster. Each request may be repeated, and answers with the new status.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tessera_api::{CopyCounts, Init, RuleSet, Status};
use tessera_catalog::{
    Command, Content, DraftCommand, MemberCommand, NodeId, PARTITIONS_MAX, Refusal, Rules, RunCommand,
    SettingCommand,
};
use tessera_consensus::Error;
use tessera_node::{Node, now_ms};
use tessera_rules::{RuleError, RuleFile};
use tessera_sandbox::Ended;

use crate::status::describe;
use crate::{Caller, InDraft, Problem};

pub(crate) type WithCaller = Extension<Arc<Caller>>;
pub(crate) type StatusAnswer = Result<Json<Status>, Problem>;

pub(crate) async fn init(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(init): Json<Init>,
) -> StatusAnswer {
    if init.nodes == 0 || init.batch_copies == Some(0) || init.segment_copies == Some(0) {
        return Err(Problem::bad_request("the numbers of nodes and copies must be at least 1"));
    }
    if init.partitions.is_some_and(|count| !(1..=PARTITIONS_MAX).contains(&count)) {
        return Err(Problem::bad_request(format!("the number of partitions must be 1 to {PARTITIONS_MAX}")));
    }
    let rules = resolve(&node, init.rules).await?;
    match node.consensus.init(init.nodes, rules.clone()).await {
        Ok(()) | Err(Error::Refused(Refusal::AlreadyCreated)) => {}
        Err(error) => return Err(error.into()),
    }
    caller.confirm(&node).await?;
    let catalog = node.catalog().await?;
    let (batch, segment) = (init.batch_copies, init.segment_copies);
    let changes_copies = batch.is_some_and(|it| it != catalog.settings.copies().batch)
        || segment.is_some_and(|it| it != catalog.settings.copies().segment);
    if RuleFile::renewed(catalog.rules_of(&catalog.runs.main().versions[&0])) != RuleFile::renewed(&rules)
        || (changes_copies && !catalog.inputs.batches().is_empty())
    {
        return Err(Problem::conflict(
            "the cluster exists already, with other settings; see `tessera admin`",
        ));
    }
    if let Some(count) = init.partitions.filter(|&count| Some(count) != catalog.settings.partitions()) {
        _ = change(&node, SettingCommand::SetPartitions { count, at_ms: now_ms() }.into()).await?;
    }
    if batch.or(segment).is_some() && catalog.inputs.batches().is_empty() {
        change(&node, SettingCommand::SetCopies { batch, segment, at_ms: now_ms() }.into()).await
    } else {
        Ok(Json(describe(&node, &catalog)))
    }
}

pub(crate) async fn set_rules(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    InDraft(draft): InDraft,
    Json(sets): Json<Vec<RuleSet>>,
) -> StatusAnswer {
    caller.changes(Vec::from_iter(sets.iter().map(|set| set.name.as_str())).join(", "));
    let rules = resolve(&node, sets).await?;
    match draft {
        Some(draft) => change(&node, DraftCommand::SetRulesInDraft { draft, rules }.into()).await,
        None => change(&node, RunCommand::SetRules { rules, at_ms: now_ms() }.into()).await,
    }
}

pub(crate) async fn set_copies(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(CopyCounts { batch, segment }): Json<CopyCounts>,
) -> StatusAnswer {
    let now = node.catalog().await?.settings.copies();
    caller.changes(format!(
        "{} copies of a batch, {} of a segment",
        batch.unwrap_or(now.batch),
        segment.unwrap_or(now.segment)
    ));
    change(&node, SettingCommand::SetCopies { batch, segment, at_ms: now_ms() }.into()).await
}

pub(crate) async fn keep_versions(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(count): Json<u64>,
) -> StatusAnswer {
    caller.changes(format!("{count} versions"));
    change(&node, SettingCommand::KeepVersions { count, at_ms: now_ms() }.into()).await
}

pub(crate) async fn keep_changes(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(seconds): Json<u64>,
) -> StatusAnswer {
    caller.changes(format!("{seconds} seconds of changes"));
    change(
        &node,
        SettingCommand::KeepChanges { kept_ms: seconds.saturating_mul(1000), at_ms: now_ms() }.into(),
    )
    .await
}

pub(crate) async fn drain(State(node): State<Arc<Node>>, Path(id): Path<u32>) -> StatusAnswer {
    change(&node, MemberCommand::Drain { node: NodeId(id), draining: true }.into()).await
}

pub(crate) async fn undrain(State(node): State<Arc<Node>>, Path(id): Path<u32>) -> StatusAnswer {
    change(&node, MemberCommand::Drain { node: NodeId(id), draining: false }.into()).await
}

/// Answers 503 until the node's data has moved, and until it has lost its vote.
pub(crate) async fn remove(State(node): State<Arc<Node>>, Path(id): Path<u32>) -> StatusAnswer {
    // To drain it with each try would end the turns of other operators' requests, which might never get through.
    if node.consensus.local().members.nodes().get(&NodeId(id)).is_none_or(|it| !it.draining) {
        match node.consensus.propose(MemberCommand::Drain { node: NodeId(id), draining: true }.into()).await {
            // An earlier try may have removed it. The removal says so too, but not while the node still votes.
            Ok(_) | Err(Error::Refused(Refusal::UnknownNode(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
    // The catalog would go by its record of the other copies. Repair has them read before it gives these up.
    if node.consensus.local().files_on(NodeId(id)).any(|(_, file)| file.content == Content::Chunk) {
        return Err(Refusal::NotDrained(NodeId(id)).into());
    }
    change(&node, MemberCommand::Remove { node: NodeId(id) }.into()).await
}

/// The operator's override for a cluster that has lost too many voters to recover by itself.
pub(crate) async fn recover(State(node): State<Arc<Node>>, caller: WithCaller) -> StatusAnswer {
    if caller.holder().is_some() && node.consensus.read().await.is_err() {
        return Err(Problem::forbidden(
            "without a quorum this node cannot tell whether the token is revoked. Give `tessera admin recover` the cluster's --secret-file",
        ));
    }
    caller.confirm(&node).await?;
    tracing::warn!("an operator is forcing recovery");
    node.consensus.force_recovery().await?;
    Ok(Json(describe(&node, &node.consensus.local())))
}

pub(crate) async fn change(node: &Node, command: Command) -> StatusAnswer {
    node.propose(command).await?;
    Ok(Json(describe(node, &node.consensus.local())))
}

/// The rule files that a client means, checked. A name is never taken for a path on this node.
pub(crate) async fn resolve(node: &Node, mut sets: Vec<RuleSet>) -> Result<Rules, Problem> {
    if sets.is_empty() {
        sets.push(RuleSet { name: "owl-horst".into(), text: None });
    }
    let mut files = Vec::new();
    for RuleSet { name, text } in sets {
        let named = match text {
            Some(text) => vec![RuleFile { name, text }],
            None => RuleFile::built_in_set(&name)
                .ok_or_else(|| Problem::bad_request(format!("there is no built-in rule set {name}")))?,
        };
        for file in named {
            if !files.contains(&file) {
                files.push(file);
            }
        }
    }
    let rules = Arc::new(files);
    check_rules(node, rules.clone()).await?;
    let check = move || RuleFile::check_none_idle(&rules).map(|()| rules);
    tokio::task::spawn_blocking(check).await.map_err(Problem::internal)?.map_err(Problem::bad_request)
}

/// Refuses rules that are invalid, or too costly for nodes to read whenever they need them.
pub(crate) async fn check_rules(node: &Node, rules: Rules) -> Result<(), Problem> {
    let bytes_max = node.config.memory().queries as usize;
    let check = move || {
        RuleFile::check_cost(&rules, bytes_max)?;
        tessera_rules::RuleSet::parse(&rules).map(drop)
    };
    tokio::task::spawn_blocking(check).await.map_err(Problem::internal)?.map_err(|error| match error {
        RuleError::TooCostly(Ended::Interrupted(_)) => Problem::retry(error),
        _ => Problem::bad_request(error),
    })
}
