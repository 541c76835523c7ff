//! Validates versions against shapes. A report is made when it is asked for, from the version itself, so no node keeps any term of one.

mod watched;

use std::sync::Arc;
use std::time::SystemTime;

use tessera_catalog::{Catalog, StandingShapes};
use tessera_node::Error;
use tessera_query::{Error as QueryError, Forerunners, View};
use tessera_shacl::{ReportWriter, Validation, ValidationResult};

pub(crate) use self::watched::{KeptWatched, start};
use self::watched::{can_follow_changes, with_workers};
use crate::admission::QUEUE_TIME_MAX;
use crate::batches::Senders;
use crate::gate::SenderId;
use crate::queries::{ClusterWorkers, Queries};
use crate::stream::{Output, output};
use crate::versions::VersionReader;

const VIOLATIONS_LISTED: usize = 10;

/// Some ids of a draft's closure, among which are those of all the nodes that fail the shapes of some number.
#[derive(Default)]
pub struct Failing {
    shapes: u64,
    closure: u64,
    /// The moment as of which one publication judges all closures.
    now: Option<SystemTime>,
    keys: Vec<tessera_store::Id>,
}

impl Queries {
    /// The report of the version of `reader` as Turtle, which is written as its client takes it.
    pub async fn validation_report(
        self: &Arc<Self>,
        reader: VersionReader,
        shapes: StandingShapes,
    ) -> Result<Output, Error> {
        let turn = self.versions.admission.export().await?;
        let watched = self.watched_from_leader(reader.version, &shapes).await?;
        let (catalog, workers) = (self.versions.node.consensus.local(), self.workers(reader, &shapes));
        let with_batches = self.naming_batches(catalog, workers.reader.version);
        let written = output(workers.reader.replicas.cancelled.clone(), move |out| {
            let (_until_done, validation) = (turn, workers.validation());
            let watched = watched.map_or_else(|| validation.failing(), Ok)?;
            let mut report = ReportWriter::start(out).map_err(QueryError::from)?;
            validation.results(&watched, &mut |results| {
                Ok(with_batches(results)?.iter().try_for_each(|result| report.write(result))?)
            })?;
            Ok(report.finish().map_err(QueryError::from)?)
        });
        written.await
    }

    /// If version `later` has violations of the standing shapes that version `base` lacks, a text that counts them and lists the first.
    /// `later` must have been made from `base`, or have caught up with it. If it may yet catch up, that needs the `failing` nodes.
    pub async fn new_violations(
        self: &Arc<Self>,
        base: u64,
        later: u64,
        failing: Option<&mut Failing>,
    ) -> Result<Option<String>, Error> {
        let catalog = self.versions.node.consensus.local();
        let Some(shapes) = catalog.standing_shapes() else { return Ok(None) };
        // A closure that it extends, and the nodes that fail there. Those of its base matter only to a closure that catches up.
        let start = match &failing {
            Some(Failing { shapes: number, closure, keys, .. })
                if *number == shapes.number && can_follow_changes(&catalog, *closure, later) =>
            {
                Some((*closure, keys.clone()))
            }
            _ if !can_follow_changes(&catalog, base, later) => None,
            Some(_) => self.watched_from_leader(base, shapes).await?.map(|keys| (base, keys)),
            None => Some((base, Vec::new())),
        };
        let (number, view) = (shapes.number, if shapes.infer { View::Canonical } else { View::Asserted });
        let now = failing.as_ref().and_then(|it| it.now).unwrap_or_else(SystemTime::now);
        let _permit = self.versions.admission.heavy_query(SenderId::current(), QUEUE_TIME_MAX).await?;
        let open =
            |version| self.versions.open_in(&catalog, Some(version)).map(|it| self.workers(it, shapes));
        let (before, after) = (open(base)?, open(later)?);
        let _stop = before.reader.stop_on_drop();
        [&before, &after].into_iter().for_each(|it| it.reader.mark_heavy());
        let with_batches = self.naming_batches(catalog.clone(), later);
        let [old, new] = [&before, &after]
            .map(|it| it.reader.closure.holding_at_most(self.versions.admission.query_memory_bytes));
        let compare = with_workers(after, move |validation| {
            let validation = Validation { now, ..validation };
            let changed = match start {
                Some((since, keys)) => validation.failing_since(since)?.map(|more| [keys, more].concat()),
                None => None,
            };
            let mut watched = changed.map_or_else(|| validation.failing(), Ok)?;
            watched.sort_unstable();
            watched.dedup();
            let (mut count, mut lines) = (0, String::new());
            let earlier = (before.validation(), Some((Forerunners::new(&old, &new), view)));
            validation.violations_beyond(earlier, &watched, &mut |results| {
                let wanted = VIOLATIONS_LISTED.saturating_sub(count);
                count += results.len();
                let listed = with_batches(results.into_iter().take(wanted).collect())?;
                lines.extend(listed.iter().map(|it| format!("\n  {it}")));
                Ok(())
            })?;
            let text = || format!("violations of the shapes that version {base} lacks: {count}{lines}");
            Ok(((count > 0).then(text), watched))
        });
        let (text, keys) = compare.await?;
        if let Some(failing) = failing {
            *failing = Failing { shapes: number, closure: later, now: Some(now), keys };
        }
        Ok(text)
    }

    fn workers(self: &Arc<Self>, reader: VersionReader, shapes: &StandingShapes) -> ClusterWorkers {
        ClusterWorkers { queries: self.clone(), reader, shapes: shapes.clone() }
    }

    /// Gives the origins of some results of `version` their batches. It blocks.
    fn naming_batches(
        &self,
        catalog: Arc<Catalog>,
        version: u64,
    ) -> impl Fn(Vec<ValidationResult>) -> Result<Vec<ValidationResult>, QueryError> + use<> {
        let (node, runtime) = (self.versions.node.clone(), tokio::runtime::Handle::current());
        move |mut results| {
            let held = results.iter().flat_map(|it| &it.origins).map(|it| (it.graph.clone(), it.since));
            let senders =
                runtime.spawn(Senders::of(node.clone(), (catalog.clone(), version), held.collect()));
            let senders = runtime.block_on(senders).map_err(Error::internal).flatten();
            let senders = senders.map_err(|error| QueryError::Unavailable(error.to_string()))?;
            for result in &mut results {
                for origin in &mut result.origins {
                    origin.since = senders.sequence(&origin.graph, origin.since);
                    origin.batch = senders.batch(origin.since);
                }
                result.origins.dedup();
            }
            Ok(results)
        }
    }
}
