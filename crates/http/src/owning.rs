//! `/admin/owns`

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use tessera_api::{OwningPath, SettingKind};
use tessera_catalog::SettingCommand;
use tessera_node::{Node, now_ms};

use crate::protection::ChangeOptions;
use crate::versions::canonical;
use crate::{Caller, Problem};

const PATHS_BYTES_MAX: usize = 64 << 10;

pub(crate) async fn list(State(node): State<Arc<Node>>) -> Result<Json<Vec<String>>, Problem> {
    Ok(Json(node.catalog().await?.owning_paths().iter().map(OwningPath::to_string).collect()))
}

/// Leaves the other paths alone, so that two requests at once lose neither.
pub(crate) async fn change(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ChangeOptions { remove }): Query<ChangeOptions>,
    Json(sent): Json<Vec<String>>,
) -> Result<Json<Vec<String>>, Problem> {
    let mut paths = Vec::new();
    for text in sent {
        let mut path = OwningPath::parse(&text, |_| None).map_err(Problem::bad_request)?;
        for step in &mut path.0 {
            step.predicate = canonical(&step.predicate)?;
        }
        paths.push(path.to_string());
    }
    let Json(present) = list(State(node.clone())).await?;
    let all = present.iter().chain(paths.iter().filter(|it| !present.contains(it)));
    if !remove && all.map(String::len).sum::<usize>() > PATHS_BYTES_MAX {
        return Err(Problem::bad_request(format!("the paths may have {PATHS_BYTES_MAX} bytes in all")));
    }
    caller.changes(paths.join(" "));
    let changes = paths.into_iter().map(|path| (path, (!remove).then(String::new))).collect();
    node.propose(SettingCommand::Set { kind: SettingKind::Owns, changes, at_ms: now_ms() }.into()).await?;
    list(State(node)).await
}
