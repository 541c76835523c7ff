//! Evaluates an update. A `WHERE` is a query like any other, and its changes are passed on as it finds them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tessera_failpoints::failpoint;
use tessera_node::Error as NodeError;
use tessera_query::sparql::{Dataset, Made, Outline, Step, Update};
use tessera_query::{Error, View};
use tessera_rdf::Chunk;
use tessera_sandbox::{Parent, Task};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::running::Principal;
use super::sandboxed::{ReadGrant, SandboxCall};
use super::shared::Queries;
use super::supervisor::Supervisor;
use crate::versions::VersionReader;

/// Room for a small update and its end, so that it does not keep a query's permit while it waits to be saved.
const CHUNKS_QUEUED_MAX: usize = 2;

/// The changes of an update, for a thread that may block. They end without an error only if they are all.
pub type Chunks = Box<dyn Iterator<Item = Result<Chunk, NodeError>> + Send>;

/// The [digests](Update::changes) of the steps whose chunks have all been taken.
#[derive(Clone, Default)]
pub struct Digests(Arc<Mutex<(Vec<Option<u64>>, Made)>>);

impl Digests {
    /// `None` unless each step has one.
    pub fn all(&self) -> Option<Vec<u64>> {
        self.0.lock().0.iter().copied().collect()
    }

    /// What those steps have made.
    pub fn made(&self) -> Made {
        self.0.lock().1.clone()
    }

    fn push(&self, (digest, made): (Option<u64>, Made)) {
        let mut so_far = self.0.lock();
        so_far.0.push(digest);
        so_far.1 = made;
    }
}

/// An update, and how it is to be evaluated.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Update` has the same fields")]
pub struct UpdateRequest {
    pub text: String,
    pub base_iri: String,
    pub view: View,
    pub dataset: Dataset,
    pub deletes_only_unnamed: bool,
    pub time_limit: Duration,
}

impl UpdateRequest {
    /// A hash of all that decides what it changes in a given version, if it is sent `to` this dataset.
    pub fn digest(&self, to: Option<&str>) -> String {
        let Self { text, base_iri: _, view, dataset, deletes_only_unnamed, time_limit: _ } = self;
        let bytes = postcard::to_stdvec(&(text, view, dataset, deletes_only_unnamed)).expect("plain data");
        Sha256::digest([&bytes, to.unwrap_or_default().as_bytes()].concat())
            .iter()
            .map(|byte| format!("{byte:02x}"))
            .collect()
    }

    fn update(&self) -> Update<'_> {
        let &Self { ref text, ref base_iri, view, ref dataset, deletes_only_unnamed, .. } = self;
        Update { text, base_iri: Some(base_iri), view, dataset, deletes_only_unnamed }
    }
}

/// The task of finding an update's [`Outline`].
#[derive(Serialize, Deserialize)]
pub(super) struct OutlineEvaluation(Arc<UpdateRequest>);

impl Task for OutlineEvaluation {
    const NAME: &'static str = "outline";
    type Call = SandboxCall;
    type Outcome = Result<Outline, Error>;

    fn run(self, _: Parent) -> Self::Outcome {
        self.0.update().outline()
    }
}

/// The task of finding the changes of one of its steps.
#[derive(Serialize, Deserialize)]
pub(super) struct UpdateEvaluation {
    request: Arc<UpdateRequest>,
    step: Step,
    grant: ReadGrant,
}

impl Task for UpdateEvaluation {
    const NAME: &'static str = "update";
    type Call = SandboxCall<Chunk>;
    type Outcome = Result<(Option<u64>, Made), Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let Self { request, step, grant } = self;
        let send = &mut |chunk| {
            parent.call::<()>(&SandboxCall::Part(chunk));
            Ok(())
        };
        grant.read(parent, |closure, limits| request.update().changes(&step, closure, limits, send))
    }
}

impl Queries {
    /// What can be told of an update without any data.
    pub async fn outline(
        self: &Arc<Self>,
        reader: Arc<VersionReader>,
        request: Arc<UpdateRequest>,
        sender: &Principal,
    ) -> Result<Outline, NodeError> {
        let place =
            self.versions.admission.long_query(sender.id(), &request.text, request.time_limit / 2).await?;
        let (queries, permit) =
            (self.clone(), self.versions.admission.update(sender.id(), request.time_limit / 2).await?);
        let outline = spawn_blocking(move || {
            let _place = place;
            Supervisor::new(&queries, &reader, permit, request.time_limit)?
                .run(&OutlineEvaluation(request), Ok)
        });
        outline.await.map_err(NodeError::internal)?
    }

    /// The chunks of one `step` of its batch.
    pub async fn changes(
        self: &Arc<Self>,
        reader: Arc<VersionReader>,
        (request, step): (Arc<UpdateRequest>, Step),
        sender: Principal,
        digests: Digests,
    ) -> Result<Chunks, NodeError> {
        let (id, listed) = (sender.id(), self.running.add(sender, &reader, &request.text));
        let place = self.versions.admission.long_query(id, &request.text, request.time_limit / 2).await?;
        let (queries, permit) =
            (self.clone(), self.versions.admission.update(id, request.time_limit / 2).await?);
        let (chunks, mut received) = mpsc::channel(CHUNKS_QUEUED_MAX);
        let admitted = listed.while_admitted();
        spawn_blocking(move || {
            let send = |chunk| chunks.blocking_send(Some(Ok(chunk))).map_err(|_| Error::Cancelled);
            let outcome =
                Supervisor::new(&queries, &reader, permit, request.time_limit).and_then(|supervisor| {
                    let grant = supervisor.grant();
                    supervisor
                        .run(&UpdateEvaluation { request, step, grant }, send)
                        .map(|it| digests.push(it))
                });
            drop((place, admitted));
            failpoint("update-evaluated");
            drop(chunks.blocking_send(listed.finish(outcome).err().map(Err)));
        });
        let stopped = || Some(Err(NodeError::internal("the update stopped without a reason")));
        Ok(Box::new(std::iter::from_fn(move || received.blocking_recv().unwrap_or_else(stopped)).fuse()))
    }
}
