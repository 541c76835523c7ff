//! Answers a query. Its sandbox writes the answer, and the node passes that on.

use std::cell::Cell;
use std::io;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_query::sparql::{Dataset, PlanDetail, Query, ResultKind};
use tessera_query::{Error, View};
use tessera_sandbox::{Parent, Task};

use super::negotiate::negotiate;
use super::running::Principal;
use super::sandboxed::{ReadGrant, SandboxCall};
use super::shared::Queries;
use super::supervisor::Supervisor;
use crate::stream;
use crate::stream::Output;
use crate::versions::VersionReader;

/// A query, and how it is to be answered.
#[derive(Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Query` has the same fields")]
pub struct QueryRequest {
    pub text: String,
    pub base_iri: String,
    pub view: View,
    pub dataset: Dataset,
    /// If its plan is wanted, and not its answer.
    pub plan: Option<PlanDetail>,
    /// The media types that will do, as `Accept` lists them.
    pub accept: String,
    pub time_limit: Duration,
}

/// The answer to a query.
pub struct QueryOutput {
    /// The one that was chosen.
    pub media_type: String,
    /// Its text.
    pub output: Output,
    /// How many solutions or triples have been written to that so far.
    pub rows: Arc<AtomicU64>,
}

impl Queries {
    /// Refuses a query at the least cost, if its sender sends more than this node can answer.
    pub fn check_load(&self, sender: &Principal) -> Result<(), tessera_node::Error> {
        Ok(self.versions.admission.check_load(sender.id())?)
    }

    /// Answers a query from the version of `reader`.
    pub async fn answer(
        self: &Arc<Self>,
        reader: VersionReader,
        request: QueryRequest,
        sender: Principal,
    ) -> Result<QueryOutput, tessera_node::Error> {
        self.versions.node.network.throttle.note_query();
        match self.pass_on(&request, reader.version, &sender).await {
            Some(answer) => Ok(answer),
            None => self.answer_here(reader, request, sender).await,
        }
    }

    pub(super) async fn answer_here(
        self: &Arc<Self>,
        reader: VersionReader,
        request: QueryRequest,
        sender: Principal,
    ) -> Result<QueryOutput, tessera_node::Error> {
        let place =
            self.versions.admission.long_query(sender.id(), &request.text, request.time_limit / 2).await?;
        let permit = self.versions.admission.look_up(sender.id()).await?;
        let (listed, media_type) =
            (self.running.add(sender, &reader, &request.text), Arc::new(OnceLock::new()));
        let rows = Arc::<AtomicU64>::default();
        let (queries, chosen, counted) = (self.clone(), media_type.clone(), rows.clone());
        let output = stream::output(reader.replicas.cancelled.clone(), move |out| {
            let _place = place;
            let supervisor = Supervisor::new(&queries, &reader, permit, request.time_limit)?;
            let mut out = supervisor.watch(out);
            let mut write = |AnswerPart { media_type, bytes, rows }| {
                counted.store(rows, Relaxed);
                chosen.get_or_init(|| media_type);
                Ok(out.write_all(&bytes)?)
            };
            let last = supervisor.run(&QueryEvaluation(request, supervisor.grant()), &mut write);
            Ok(write(last.map_err(|error| listed.explain(error))?)?)
        });
        let output = output.await?;
        let media_type = media_type.get().expect("the format is chosen before anything is written").clone();
        Ok(QueryOutput { media_type, output, rows })
    }
}

/// The task of answering a query.
#[derive(Serialize, Deserialize)]
pub(super) struct QueryEvaluation(QueryRequest, ReadGrant);

/// Some of an answer.
#[derive(Serialize, Deserialize)]
pub(super) struct AnswerPart {
    media_type: String,
    bytes: Bytes,
    /// Those that have been begun, in this part and the earlier ones.
    rows: u64,
}

impl Task for QueryEvaluation {
    const NAME: &'static str = "query";
    type Call = SandboxCall<AnswerPart>;
    /// The last piece.
    type Outcome = Result<AnswerPart, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let Self(QueryRequest { text, base_iri, view, dataset, plan, accept, .. }, grant) = self;
        let query = Query { text: &text, base_iri: Some(&base_iri), view, dataset: &dataset };
        let (media_type, rows) = (Cell::new("text/plain"), Cell::new(0));
        let choose = |shape: ResultKind| {
            let Some(&(name, format)) = negotiate(&accept, shape.formats()) else {
                let names: Vec<_> = shape.formats().iter().map(|(name, _)| *name).collect();
                return Err(Error::Unwritable(format!(
                    "the answer to this query comes as {}",
                    names.join(", ")
                )));
            };
            media_type.set(name);
            Ok(format)
        };
        let mut out = AnswerWriter { parent, media_type: &media_type, rows: &rows, unsent: Vec::new() };
        grant.read(parent, |closure, limits| match plan {
            Some(detail) => Ok(out.write_all(query.plan(closure, limits, detail)?.as_bytes())?),
            None => query.answer_counting(closure, limits, choose, (&mut out, &rows)),
        })?;
        Ok(out.cut())
    }
}

/// Sends an answer to the node, but for its end.
struct AnswerWriter<'a> {
    parent: Parent,
    media_type: &'a Cell<&'static str>,
    rows: &'a Cell<u64>,
    unsent: Vec<u8>,
}

impl AnswerWriter<'_> {
    fn cut(&mut self) -> AnswerPart {
        AnswerPart {
            media_type: self.media_type.get().to_owned(),
            bytes: std::mem::take(&mut self.unsent).into(),
            rows: self.rows.get(),
        }
    }
}

impl Write for AnswerWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent.len() == stream::PIECE_BYTES {
            let piece = self.cut();
            self.parent.call::<()>(&SandboxCall::Part(piece));
        }
        self.unsent.write(&bytes[..bytes.len().min(stream::PIECE_BYTES - self.unsent.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
