//! `/admin/protected`

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use serde::Deserialize;
use tessera_api::{GraphPatterns, SettingKind};
use tessera_catalog::SettingCommand;
use tessera_node::{Node, now_ms};
use tessera_rdf::{UNNAMED_GRAPH, means_unnamed_graph};

use crate::{Caller, Problem};

const PATTERNS_BYTES_MAX: usize = 64 << 10;

pub(crate) async fn list(State(node): State<Arc<Node>>) -> Result<Json<Vec<String>>, Problem> {
    Ok(Json(node.catalog().await?.settings.protection().patterns.clone()))
}

pub(crate) async fn set(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Json(sent): Json<BTreeSet<String>>,
) -> Result<Json<Vec<String>>, Problem> {
    let GraphPatterns(patterns) = patterns(sent)?;
    caller.changes(patterns.join(" "));
    node.propose(SettingCommand::Protect { patterns, at_ms: now_ms() }.into()).await?;
    list(State(node)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChangeOptions {
    #[serde(default)]
    pub remove: bool,
}

/// Leaves the other patterns alone, so that two requests at once lose neither.
pub(crate) async fn change(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ChangeOptions { remove }): Query<ChangeOptions>,
    Json(sent): Json<BTreeSet<String>>,
) -> Result<Json<Vec<String>>, Problem> {
    let GraphPatterns(sent) = patterns(sent)?;
    if !remove {
        patterns(
            node.catalog().await?.settings.protection().patterns.iter().chain(&sent).cloned().collect(),
        )?;
    }
    caller.changes(format!("{} {}", if remove { "less" } else { "also" }, sent.join(" ")));
    let changes = sent.into_iter().map(|pattern| (pattern, (!remove).then(String::new))).collect();
    node.propose(SettingCommand::Set { kind: SettingKind::Protected, changes, at_ms: now_ms() }.into())
        .await?;
    list(State(node)).await
}

/// Checks the patterns that a client has sent, and gives the unnamed graph its one name.
pub(crate) fn patterns(patterns: BTreeSet<String>) -> Result<GraphPatterns, Problem> {
    if patterns.iter().map(String::len).sum::<usize>() > PATTERNS_BYTES_MAX {
        return Err(Problem::bad_request(format!(
            "the patterns have at most {} KiB",
            PATTERNS_BYTES_MAX >> 10
        )));
    }
    if let Some(bad) =
        patterns.iter().find(|it| *it != "*" && oxrdf::NamedNodeRef::new(it.trim_end_matches('*')).is_err())
    {
        return Err(Problem::bad_request(format!(
            "{bad} is neither the IRI of a graph, nor the start of one followed by *"
        )));
    }
    let patterns =
        patterns.into_iter().map(|it| if means_unnamed_graph(&it) { UNNAMED_GRAPH.to_owned() } else { it });
    Ok(GraphPatterns(patterns.collect()))
}
