//! `/admin/block` and `/admin/unblock`. The terms are in the body, which is never logged, and no command has them.

use std::sync::Arc;

use axum::extract::State;
use axum::http::Uri;
use axum::routing::post;
use axum::{Json, Router};
use tessera_api::SettingKind;
use tessera_catalog::SettingCommand;
use tessera_ingest::Blocked;
use tessera_node::{Node, now_ms};

use crate::Problem;
use crate::versions::canonical;

/// Every node has the hashes in memory, at about 300 bytes each.
const BLOCKED_MAX: usize = 100_000;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/admin/block", post(change)).route("/admin/unblock", post(change))
}

/// Answers with the number of terms that are blocked.
async fn change(
    State(node): State<Arc<Node>>,
    uri: Uri,
    Json(terms): Json<Vec<String>>,
) -> Result<Json<usize>, Problem> {
    let terms = terms.iter().map(|term| canonical(term)).collect::<Result<Vec<_>, _>>()?;
    let (kind, catalog) = (SettingKind::Blocked, node.catalog().await?);
    let blocked = Blocked::of(&catalog);
    let changes =
        if uri.path() == "/admin/block" { blocked.adding(&terms) } else { blocked.removing(&terms) };
    let new = changes
        .iter()
        .filter(|(name, value)| value.is_some() && catalog.setting(kind, name).is_none())
        .count();
    if new > BLOCKED_MAX.saturating_sub(catalog.settings_of(kind).count()) {
        return Err(Problem::bad_request(format!("at most {BLOCKED_MAX} terms can be blocked")));
    }
    node.propose(SettingCommand::Set { kind, changes, at_ms: now_ms() }.into()).await?;
    Ok(Json(node.consensus.local().settings_of(kind).count()))
}
