//! The update operation of the SPARQL 1.1 Protocol. A `WHERE` is a query like any other, and its changes are saved
//! as it finds them.

use std::sync::Arc;

use axum::{
    http::{StatusCode, request::Parts},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tessera_api::BatchKind;
use tessera_query::{
    Error,
    sparql::{Outline, Update},
};
use tessera_rdf::{Chunk, Scope};
use tessera_sandbox::{Parent, Task};
use tokio::{sync::mpsc, task::spawn_blocking};

use super::{
    Reading,
    admission::Supervisor,
    open,
    parameters::{Parameters, base_iri},
    running::Listed,
    sandboxed::{Access, Call},
    write::Write,
};
use crate::{
    Node,
    http::{Caller, Problem},
};

/// Room for a small update and its end, so that it does not keep a query's place while it waits to be saved.
const CHUNKS_QUEUED_MAX: usize = 2;

pub(super) async fn answer(
    node: Arc<Node>,
    head: &Parts,
    parameters: Parameters,
) -> Result<Response, Problem> {
    let write = Write::new(head, parameters.wait)?;
    if parameters.version.is_some() || parameters.plan.is_some() {
        return Err(Problem::bad_request("an update takes neither `version` nor `plan`"));
    }
    let request = Arc::new(Request { base_iri: base_iri(&node), parameters });
    let reading = Arc::new(open(&node, None).await?);
    let _stop = reading.replicas.cancelled.clone().drop_guard();
    let Outline { kind, graph, reads } = outline(node.clone(), reading.clone(), request.clone()).await?;
    let first_outcome = async || {
        let catalog = node.catalog().await?;
        Ok::<_, Problem>(catalog.batches.get(&write.id).map(|batch| batch.acknowledgement(&write.id)))
    };
    // A retry may find other solutions than the first try did, so their contents cannot be compared.
    if reads && let Some(batch) = first_outcome().await? {
        drop(reading);
        return write.respond(batch, StatusCode::OK).await;
    }

    let new = write.batch(kind, graph);
    let saved = if kind == BatchKind::Replace {
        drop(reading);
        write.uploads.save_chunks(new, std::iter::empty()).await
    } else {
        let listed = Listed::new(&node, Caller::of(head), &reading, request.update().text);
        let chunks = evaluate(node.clone(), reading, request, listed, Scope::of_batch(&write.id)).await?;
        write.uploads.save_chunks(new, chunks).await
    };
    let batch = match saved {
        Ok((_, batch)) => batch,
        // The first try may have been under way all this while.
        Err(error) if reads => first_outcome().await?.ok_or(error)?,
        Err(error) => return Err(error.into()),
    };
    write.respond(batch, StatusCode::OK).await
}

#[derive(Serialize, Deserialize)]
struct Request {
    parameters: Parameters,
    base_iri: String,
}

impl Request {
    fn update(&self) -> Update<'_> {
        let Parameters { update, view, using, deletes_only_unnamed, .. } = &self.parameters;
        let text = update.as_deref().unwrap_or_default();
        Update {
            text,
            base_iri: Some(&self.base_iri),
            view: *view,
            dataset: using,
            deletes_only_unnamed: *deletes_only_unnamed,
        }
    }
}

/// The task of finding an update's [`Outline`].
#[derive(Serialize, Deserialize)]
pub(super) struct Outlining(Arc<Request>);

impl Task for Outlining {
    const NAME: &'static str = "outline";
    type Call = Call;
    type Outcome = Result<Outline, Error>;

    fn run(self, _: Parent) -> Self::Outcome {
        self.0.update().outline()
    }
}

/// The task of finding its changes.
#[derive(Serialize, Deserialize)]
pub(super) struct Changing(Arc<Request>, Access, Scope);

impl Task for Changing {
    const NAME: &'static str = "update";
    type Call = Call<Chunk>;
    type Outcome = Result<(), Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let Self(request, access, scope) = self;
        let send = &mut |chunk| {
            parent.call::<()>(&Call::Part(chunk));
            Ok(())
        };
        access.read(parent, |closure, limits| request.update().changes(closure, limits, &scope, send))
    }
}

async fn outline(node: Arc<Node>, reading: Arc<Reading>, request: Arc<Request>) -> Result<Outline, Problem> {
    let permit = node.reads.admission.look_up().await?;
    let outline = spawn_blocking(move || {
        Supervisor::new(&node, &reading, permit, request.parameters.time_limit)?.run(&Outlining(request), Ok)
    });
    Ok(outline.await.map_err(Problem::internal)??)
}

/// The chunks of the update, for a thread that may block. They end without an error only if they are all.
async fn evaluate(
    node: Arc<Node>,
    reading: Arc<Reading>,
    request: Arc<Request>,
    listed: Listed,
    scope: Scope,
) -> Result<impl Iterator<Item = Result<Chunk, crate::Error>>, Problem> {
    let permit = node.reads.admission.look_up().await?;
    let (chunks, mut received) = mpsc::channel(CHUNKS_QUEUED_MAX);
    spawn_blocking(move || {
        let send = |chunk| chunks.blocking_send(Some(Ok(chunk))).map_err(|_| Error::Cancelled);
        let outcome = Supervisor::new(&node, &reading, permit, request.parameters.time_limit)
            .and_then(|supervisor| supervisor.run(&Changing(request, supervisor.access(), scope), send));
        drop(chunks.blocking_send(outcome.err().map(|error| Err(listed.explain(error)))));
    });
    let stopped = || Some(Err(crate::Error::internal("the update stopped without a reason")));
    Ok(std::iter::from_fn(move || received.blocking_recv().unwrap_or_else(stopped)).fuse())
}
