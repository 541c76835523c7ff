//! The routes about access itself: who the caller is, where to sign in, the grants, and the names that are revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use tessera_api::SettingKind;
use tessera_catalog::SettingCommand;
use tessera_node::{Node, now_ms};

use super::{Gate, Rights, provider_url};
use crate::Problem;
use crate::admin::WithCaller;

const NAME_BYTES_MAX: usize = 512;

type Grants = Result<Json<BTreeMap<String, Value>>, Problem>;
type Names = Result<Json<BTreeSet<String>>, Problem>;

/// The name in a path. A proxy may have decoded its slashes and merged them, which shows if the client has sent it in the query too.
struct Name(String);

impl<S: Send + Sync> FromRequestParts<S> for Name {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, state: &S) -> Result<Self, Problem> {
        let Path(name) =
            Path::<String>::from_request_parts(head, state).await.map_err(Problem::bad_request)?;
        let mut query = form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
        match query.find(|(key, sent)| key == "sent-name" && *sent != name) {
            Some((_, sent)) => Err(Problem::bad_request(format!(
                "nothing was changed, as the name {sent:?} has arrived as {name:?}. Ask a node itself, or have the proxy pass paths on as they are"
            ))),
            None => Ok(Self(name)),
        }
    }
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/whoami", get(who_am_i))
        .route("/login", get(login))
        .route("/admin/grants", get(grants))
        .route("/admin/grants/{name}", put(grant).delete(take_away))
        .route("/admin/revoked", get(revoked))
        .route("/admin/revoked/{name}", put(revoke).delete(revoke))
}

async fn who_am_i(State(node): State<Arc<Node>>, caller: WithCaller) -> Result<Json<Value>, Problem> {
    caller.confirm(&node).await?;
    Ok(Json(json!({"name": caller.identity.name, "role": caller.role, 
"datasets": caller.datasets, "graphs": caller.writable.patterns()})))
}

/// What the console needs for the code flow.
async fn login(Extension(gate): Extension<Arc<Gate>>) -> Result<Json<Value>, Problem> {
    let Some(provider) = &gate.provider else { return Ok(Json(json!({}))) };
    let published = if let Some(known) = provider.published() { known } else { provider.refreshed().await? };
    let (settings, discovery) = (&provider.settings, &published.discovery);
    let offered = ["profile", "email", "groups"]
        .into_iter()
        .filter(|it| discovery.scopes_supported.iter().any(|scope| scope == it));
    let usual = || Vec::from_iter(["openid"].into_iter().chain(offered)).join(" ");
    let checked = |address: &Option<String>| address.clone().filter(|it| provider_url(it).is_ok());
    Ok(Json(json!({
        "authorization_endpoint": checked(&discovery.authorization_endpoint),
        "token_endpoint": checked(&discovery.token_endpoint),
        "client_id": settings.client,
        "audience": settings.audience,
        "scope": settings.scope.clone().unwrap_or_else(usual),
    })))
}

async fn grants(State(node): State<Arc<Node>>) -> Grants {
    let read = |(group, rights): (&str, &str)| (group.to_owned(), rights.parse().unwrap_or_default());
    Ok(Json(node.catalog().await?.settings_of(SettingKind::Grant).map(read).collect()))
}

async fn grant(
    node: State<Arc<Node>>,
    caller: WithCaller,
    Name(group): Name,
    Json(rights): Json<Rights>,
) -> Grants {
    let rights = json!(rights.checked().map_err(Problem::bad_request)?).to_string();
    caller.changes(rights.clone());
    set(&node, SettingKind::Grant, group, Some(rights)).await?;
    grants(node).await
}

async fn take_away(node: State<Arc<Node>>, Name(group): Name) -> Grants {
    set(&node, SettingKind::Grant, group, None).await?;
    grants(node).await
}

async fn revoked(State(node): State<Arc<Node>>) -> Names {
    Ok(Json(
        node.catalog().await?.settings_of(SettingKind::Revoked).map(|(name, _)| name.to_owned()).collect(),
    ))
}

async fn revoke(node: State<Arc<Node>>, method: Method, Name(name): Name) -> Names {
    set(&node, SettingKind::Revoked, name, (method == Method::PUT).then(String::new)).await?;
    revoked(node).await
}

async fn set(node: &Node, kind: SettingKind, name: String, value: Option<String>) -> Result<(), Problem> {
    if name.len() > NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Problem::bad_request(format!(
            "a name has up to {NAME_BYTES_MAX} bytes, and no control characters"
        )));
    }
    node.propose(SettingCommand::Set { kind, changes: vec![(name, value)], at_ms: now_ms() }.into()).await?;
    Ok(())
}
