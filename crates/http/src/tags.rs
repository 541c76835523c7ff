//! Tags, and the parameters that name a version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{Path, Query, State};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde::Deserialize;
use tessera_catalog::SettingCommand;
use tessera_node::{Node, now_ms};
use tessera_read::{VersionName, find_version};

use crate::Problem;
use crate::in_draft::check_name;

type Tags = Result<Json<BTreeMap<String, u64>>, Problem>;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/tags", get(list))
        .route("/lost-tags", get(lost))
        .route("/redacted-tags", get(redacted))
        .route("/admin/redactions/{version}", post(crate::redaction::redact))
        .route("/tags/{name}", put(set).delete(delete))
}

/// The version that the parameters `version` and `at` name. `None` is the latest.
pub(crate) fn named(version: Option<&str>, at: Option<&str>) -> Result<Option<VersionName>, Problem> {
    match (version.filter(|name| *name != "latest"), at) {
        (None, None) => Ok(None),
        (Some(text), None) => match text.parse() {
            Ok(number) => Ok(Some(VersionName::Number(number))),
            Err(_) => check_tag(text).map(|()| Some(VersionName::Tag(text.to_owned()))),
        },
        (None, Some(time)) => {
            // The + of a time zone becomes a space if it was not encoded.
            let time = chrono::DateTime::parse_from_rfc3339(time)
                .or_else(|_| chrono::DateTime::parse_from_rfc3339(&time.replace(' ', "+")));
            let time = time.map_err(|_| {
                Problem::bad_request("`at` is a time with its zone, such as 2027-01-08T06:00:00Z")
            })?;
            Ok(Some(VersionName::At(time.timestamp_millis().try_into().unwrap_or(0))))
        }
        (Some(_), Some(_)) => Err(Problem::bad_request("name a version or a time, and not both")),
    }
}

/// A Unix time as `at` takes it.
pub(crate) fn date(time_ms: u64) -> String {
    let time =
        chrono::DateTime::<chrono::Utc>::from(UNIX_EPOCH + Duration::from_millis(time_ms.min(1 << 47)));
    time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

fn check_tag(name: &str) -> Result<(), Problem> {
    if name == "latest" || name.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Problem::bad_request(
            "a version is named by its number or by a tag, and a tag is neither a number nor `latest`",
        ));
    }
    check_name("tag", name)
}

async fn list(State(node): State<Arc<Node>>) -> Tags {
    Ok(Json(node.catalog().await?.settings.tags().clone()))
}

async fn redacted(State(node): State<Arc<Node>>) -> Tags {
    let catalog = node.catalog().await?;
    let is_redacted = |version| catalog.outlived(version).is_some_and(|it| catalog.is_redacted(it));
    Ok(Json(catalog.settings.tags().clone().into_iter().filter(|(_, it)| is_redacted(*it)).collect()))
}

async fn lost(State(node): State<Arc<Node>>) -> Tags {
    Ok(Json(node.catalog().await?.lost_tags()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetOptions {
    version: Option<u64>,
}

async fn set(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    Query(options): Query<SetOptions>,
) -> Tags {
    check_tag(&name)?;
    let catalog = node.with_version(node.catalog().await?, options.version.unwrap_or(0)).await?;
    node.propose(
        SettingCommand::SetTag {
            name,
            version: Some(find_version(&catalog, options.version)?.version),
            at_ms: now_ms(),
        }
        .into(),
    )
    .await?;
    list(State(node)).await
}

async fn delete(State(node): State<Arc<Node>>, Path(name): Path<String>) -> Tags {
    node.propose(SettingCommand::SetTag { name, version: None, at_ms: now_ms() }.into()).await?;
    list(State(node)).await
}
