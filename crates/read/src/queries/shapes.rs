//! Shapes are a client's text, with queries and patterns in it, so only sandboxes read and apply them. A node keeps them packed.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessera_catalog::StandingShapes;
use tessera_node::Error as NodeError;
use tessera_query::sparql::Limits;
use tessera_query::{Closure, Cluster, Error, Stage, View};
use tessera_sandbox::{Parent, Task, Usage};
use tessera_shacl::{Job, Output, Shapes, Validation, Workers};
use tokio::task::spawn_blocking;

use super::dispatch::Dispatch;
use super::shared::Queries;
use super::tasks::TaskKind;
use crate::admission::QUEUE_TIME_MAX;
use crate::gate::SenderId;
use crate::versions::VersionReader;

/// The catalog holds them, and each job carries them.
const PACKED_BYTES_MAX: usize = 1 << 20;
const READING_TIME_MAX: Duration = Duration::from_secs(30);
/// For the jobs that are dealt out together, which may validate a whole version.
const JOBS_TIME_MAX: Duration = Duration::from_secs(3600);
const OUTPUTS_HELD_MAX: usize = 4;
/// What one id comes to, with the lists that are kept and their copies.
const BYTES_PER_WATCHED_NODE: usize = 64;

impl Queries {
    /// Checks a shapes graph in Turtle, and packs it. The result has no number, and is for what is asserted.
    pub async fn pack_shapes(self: &Arc<Self>, turtle: String) -> Result<StandingShapes, NodeError> {
        let (queries, permit) =
            (self.clone(), self.versions.admission.heavy_query(SenderId::current(), QUEUE_TIME_MAX).await?);
        let pack = spawn_blocking(move || {
            let (sandbox, _permit) = (queries.versions.admission.sandboxes.lease()?, permit);
            let watch = |usage: Usage| match usage.cpu_time > READING_TIME_MAX {
                true => Err(NodeError::from(Error::OverLimit("the shapes take too long to read".into()))),
                false => Ok(()),
            };
            Ok(sandbox.run(&ShapesPacking(turtle), watch, Ok)??)
        });
        pack.await.map_err(NodeError::internal)?
    }
}

/// The N-Triples of some standing shapes.
pub fn unpack_shapes(shapes: &StandingShapes) -> String {
    let text = if shapes.packed.is_empty() { Ok(Vec::new()) } else { zstd::decode_all(&shapes.packed[..]) };
    text.ok().and_then(|it| String::from_utf8(it).ok()).expect("shapes that a sandbox has packed")
}

/// The task behind [`Queries::pack_shapes`].
#[derive(Serialize, Deserialize)]
pub(super) struct ShapesPacking(String);

impl Task for ShapesPacking {
    const NAME: &'static str = "shapes";
    type Call = ();
    type Outcome = Result<StandingShapes, Error>;

    fn run(self, _: Parent) -> Self::Outcome {
        let text = Shapes::labelled(&self.0).map_err(refusal)?;
        let shapes = Shapes::parse(&text).map_err(refusal)?;
        match zstd::encode_all(text.as_bytes(), 9).expect("it is in memory") {
            packed if packed.len() <= PACKED_BYTES_MAX => Ok(StandingShapes {
                packed: packed.into(),
                may_vary: !shapes.are_steady(),
                ..StandingShapes::default()
            }),
            _ => Err(refusal(format!(
                "the shapes take over {} MiB even when compressed",
                PACKED_BYTES_MAX >> 20
            ))),
        }
    }
}

fn refusal(why: impl ToString) -> Error {
    Error::BadQuery(why.to_string())
}

fn encode(value: &impl Serialize) -> ByteBuf {
    postcard::to_stdvec(value).expect("plain data").into()
}

/// Does one job, in a sandbox. That keeps the last shapes, since reading them can take longer than the job.
pub(super) fn run_job(
    closure: &Closure,
    limits: Limits,
    shapes: &[u8],
    job: &[u8],
) -> Result<Vec<u8>, Error> {
    static LAST: Mutex<Option<(StandingShapes, Shapes)>> = Mutex::new(None);
    let standing: StandingShapes = postcard::from_bytes(shapes).expect("the shapes of a job");
    let mut last = LAST.lock().expect("a panic ends the sandbox");
    let (standing, shapes) = match last.take().filter(|(known, _)| *known == standing) {
        Some(known) => last.insert(known),
        None => last
            .insert((standing.clone(), Shapes::parse_accepted(&unpack_shapes(&standing)).map_err(refusal)?)),
    };
    let view = if standing.infer { View::Canonical } else { View::Asserted };
    let (position, job): (usize, Job) = postcard::from_bytes(job).expect("a job");
    Ok(encode(&(position, job.run(shapes, closure, view, limits)?)).into_vec())
}

/// Deals out the jobs for one version to the nodes that hold it, as the tasks of a heavy query are. Its methods block.
pub(crate) struct ClusterWorkers {
    pub queries: Arc<Queries>,
    pub reader: VersionReader,
    pub shapes: StandingShapes,
}

impl ClusterWorkers {
    pub fn validation(&self) -> Validation<'_> {
        Validation {
            workers: self,
            partitions: self.reader.closure.layout().partitions,
            watched_max: self.queries.versions.admission.query_memory_bytes / BYTES_PER_WATCHED_NODE,
            outputs_max: OUTPUTS_HELD_MAX,
            now: std::time::SystemTime::now(),
        }
    }
}

impl Workers for ClusterWorkers {
    fn run(
        &self,
        jobs: &[Job],
        take: &mut dyn FnMut(usize, Output) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let dispatch =
            Dispatch::of_query(&self.queries, &self.reader.replicas, SenderId::current(), JOBS_TIME_MAX);
        // No node holds version 0.
        let task = |numbered: (usize, &Job)| tessera_query::Task {
            partition: numbered.1.partition().filter(|_| self.reader.version > 0),
            share: encode(&numbered),
        };
        let stage = Stage { plan: encode(&self.shapes), tasks: jobs.iter().enumerate().map(task).collect() };
        dispatch.start_as(TaskKind::Validation, stage)?;
        jobs.iter().try_for_each(|_| {
            let (position, output) = postcard::from_bytes(&dispatch.next()?).expect("the output of a job");
            take(position, output)
        })
    }
}
