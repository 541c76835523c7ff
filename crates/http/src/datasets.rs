//! `/admin/datasets`

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use tessera_api as api;
use tessera_catalog::{Catalog, Dataset, DatasetDefinition, RunCommand};
use tessera_node::{Node, now_ms};

use crate::Problem;
use crate::admin::{WithCaller, check_rules, resolve};
use crate::in_draft::check_name;
use crate::protection::patterns;
use crate::status::names;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/datasets", get(list))
        .route("/admin/datasets/{name}", put(create).delete(remove))
}

async fn list(State(node): State<Arc<Node>>) -> Result<Json<Vec<api::Dataset>>, Problem> {
    let catalog = node.catalog().await?;
    Ok(Json(catalog.runs.datasets().values().map(|dataset| describe(&catalog, dataset)).collect()))
}

async fn create(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Path(name): Path<String>,
    Json(new): Json<api::NewDataset>,
) -> Result<Json<api::Dataset>, Problem> {
    check_name("dataset", &name)?;
    if new.graphs.is_empty() {
        return Err(Problem::bad_request("a dataset needs at least one pattern of graphs"));
    }
    let graphs = patterns(new.graphs)?;
    caller.changes(graphs.0.join(" "));
    let rules = if new.rules.is_empty() { None } else { Some(resolve(&node, new.rules).await?) };
    let definition = Arc::new(DatasetDefinition { name: name.clone(), graphs, rules });
    node.propose(RunCommand::CreateDataset { definition, at_ms: now_ms() }.into()).await?;
    let catalog = node.consensus.local();
    Ok(Json(describe(&catalog, catalog.dataset(&name)?)))
}

async fn remove(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
) -> Result<Json<api::Dataset>, Problem> {
    let catalog = node.catalog().await?;
    let described = describe(&catalog, catalog.dataset(&name)?);
    node.propose(RunCommand::DropDataset { name, at_ms: node.checked_ms().await }.into()).await?;
    Ok(Json(described))
}

/// The rules of a backup's datasets are trusted no more than any others.
pub(crate) async fn check_restored(node: &Node, settings: &[api::Setting]) -> Result<(), Problem> {
    for setting in settings.iter().filter(|it| it.kind == api::SettingKind::Dataset) {
        let read = setting.value.as_deref().map(serde_json::from_str).transpose();
        if let Some(DatasetDefinition { rules: Some(rules), name, .. }) =
            read.map_err(Problem::bad_request)?
        {
            let advice = format!("They are the rules of dataset {name}, among the settings in the manifest");
            check_rules(node, rules).await.map_err(|problem| problem.advising(&advice))?;
        }
    }
    Ok(())
}

fn describe(catalog: &Catalog, dataset: &Dataset) -> api::Dataset {
    let (DatasetDefinition { name, graphs, rules }, latest) = (&*dataset.definition, dataset.latest());
    let segments =
        latest.and_then(|it| catalog.kept_closure(it)).into_iter().flat_map(|it| it.partitions.concat());
    api::Dataset {
        dataset: name.clone(),
        graphs: graphs.clone(),
        rules: rules.as_ref().map(names),
        since: dataset.since,
        computed_in: latest.map(|number| catalog.base_of(number)),
        triples: latest.and_then(|number| Some(catalog.version(number)?.triples)),
        bytes: segments.map(|id| catalog.files.recorded()[&id].bytes).sum(),
    }
}
