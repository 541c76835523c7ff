//! Datasets: the operator who creates and drops them, and their promises. Each batch is of one of three graphs.

use std::cell::Cell;
use std::sync::Arc;

use tessera_api::{GraphPatterns, Reach, Traces};

use super::promises::{check_facts, ensure, held_by, machines_with};
use super::world::{Broken, State, World};
use crate::{Catalog, Command, DatasetDefinition, FileCommand, RunCommand, RunState};

thread_local! {
    pub static CHECKED: Cell<usize> = const { Cell::new(0) };
}

pub fn graph_of(batch: &str) -> String {
    (batch.parse::<usize>().unwrap() % 3).to_string()
}

/// Some records do not tell the graph.
pub fn traces(batch: &str) -> Traces {
    let reach = Reach { graphs: GraphPatterns(vec![graph_of(batch)]), ..Reach::default() };
    Traces { reach: (!batch.ends_with('7')).then(|| reach.into()), ..Traces::default() }
}

pub async fn operate(world: World) {
    while world.has_faults() {
        let name = world.below(2).to_string();
        let (graphs, rules) =
            (GraphPatterns(vec![world.below(3).to_string()]), world.one_in(3).then(Arc::default));
        let command = match world.one_in(5) {
            true => RunCommand::DropDataset { name, at_ms: 0 }.into(),
            false => RunCommand::CreateDataset {
                definition: DatasetDefinition { name, graphs, rules }.into(),
                at_ms: 0,
            }
            .into(),
        };
        world.propose(command).await;
        world.idle(100).await;
    }
}

/// A new version has every dataset whose run has not failed, whole on two machines. Each kept closure holds exactly what follows from the batches of its graphs.
pub fn check_command(state: &State, before: &Catalog, command: &Command) -> Result<(), Broken> {
    let now = &state.catalog;
    for (name, dataset) in now.runs.datasets() {
        let (latest, definition) = (now.latest().version, &dataset.definition);
        let is_true = dataset.last_run.as_ref().is_none_or(|(_, report)| match report.state {
            RunState::Published => report.version <= latest,
            RunState::Running => now.runs.main().run.is_some(),
            _ => true,
        });
        ensure(is_true, "reported", || format!("the report of dataset {name} is untrue"))?;
        if latest > before.latest().version && dataset.has_failed_in(latest) {
            // An earlier failure is an excuse only while its batches and rules stay the same.
            let own_run =
                before.runs.datasets()[name].last_run.as_ref().filter(|(_, it)| it.version == latest);
            let last_run = own_run.map(|(_, report)| &report.state);
            let earlier = held_by(state, before.latest().version);
            let is_its_own = |batch: &String| definition.graphs.covers(&graph_of(batch));
            let has_news = held_by(state, latest).symmetric_difference(&earlier).any(is_its_own)
                || (definition.rules.is_none() && now.latest().rules != before.latest().rules);
            let has_failed = matches!(last_run, Some(RunState::Failed(_) | RunState::Runaway(_)))
                || (before.runs.datasets()[name].failure().is_some() && !has_news);
            let is_right = has_failed && now.closure_in(latest, Some(name)).is_err();
            ensure(is_right, "copies", || format!("version {latest} takes dataset {name} for failed"))?;
        } else if latest > before.latest().version {
            let closure = now.closure_in(latest, Some(name)).ok().and_then(|number| now.kept_closure(number));
            let is_safe =
                closure.is_some_and(|it| it.partitions.iter().all(|it| machines_with(state, it) >= 2));
            ensure(is_safe, "copies", || format!("version {latest} lacks some of dataset {name}"))?;
            CHECKED.set(CHECKED.get() + 1);
        } else if !matches!(command, Command::Files(FileCommand::Merge { .. })) {
            continue;
        }
        for &version in now.runs.main().closures.keys() {
            let Ok(number) = now.closure_in(version, Some(name)) else { continue };
            let mut batches = held_by(state, version);
            batches.retain(|batch| definition.graphs.covers(&graph_of(batch)));
            let rules = definition.rules.as_ref().unwrap_or(now.rules_of(now.version(version).unwrap()));
            check_facts(state, number, &batches, rules.len())?;
        }
    }
    Ok(())
}
