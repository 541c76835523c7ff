//! `/explain`: why a fact holds. The proof is found on demand, so runs record nothing for it.

use std::{collections::HashMap, sync::Arc};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, header::ACCEPT, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tessera_catalog::Rules;
use tessera_proof::{Fact, Origin, Verdict, explain};
use tessera_query::{Closure, Error};
use tessera_rules::RuleSet;
use tessera_sandbox::{Parent, Task};
use tokio::task::spawn_blocking;

use super::sandboxed::{Access, Call};
use super::{
    Reading, admission::Supervisor, leaves, open, parameters::TIME_LIMIT_MAX, sparql::version_headers,
};
use crate::{Node, http::Problem};

#[derive(Deserialize)]
pub(super) struct Question {
    s: String,
    p: String,
    o: String,
    version: Option<u64>,
}

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Query(question): Query<Question>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let fact: Fact = [canonical(&question.s)?, canonical(&question.p)?, canonical(&question.o)?];
    let line = fact.join(" ");
    let reading = open(&node, question.version).await?;
    let (version, catalog) = (reading.version, node.consensus.local());
    let _until_answered = reading.closure.clone();
    let _permit = node.reads.admission.export().await?;
    let _stop = reading.replicas.cancelled.clone().drop_guard();
    let rules = catalog.rules_of(&catalog.versions[&version]).clone();
    let (host, place) = (node.clone(), node.reads.admission.look_up().await?);
    let prove = spawn_blocking(move || {
        let supervisor = Supervisor::new(&host, &reading, place, TIME_LIMIT_MAX)?;
        supervisor.run(&Proving { access: supervisor.access(), rules, fact }, Ok)
    });
    let verdict = prove.await.map_err(Problem::internal)??;
    let proof = match verdict {
        Verdict::Proved(proof) => proof,
        Verdict::Absent => {
            let absent = Problem::not_found(format!("{line} does not hold in version {version}"));
            return Ok((version_headers(version), absent).into_response());
        }
        Verdict::Unfounded => {
            return Err(Problem::internal(format!(
                "version {version} has the fact, but it has no proof; run `tessera verify`"
            )));
        }
    };
    let origins = origins(&node, version, proof.leaves().cloned().collect()).await?;
    let (media_type, body) = match headers.get(ACCEPT).is_some_and(|accept| accept == "text/plain") {
        true => ("text/plain; charset=utf-8", proof.to_text(&origins)),
        false => ("application/json", proof.to_json(&origins)),
    };
    Ok((version_headers(version), [(CONTENT_TYPE, media_type)], body).into_response())
}

/// The task of finding a proof, which may be of any size.
#[derive(Serialize, Deserialize)]
pub(super) struct Proving {
    access: Access,
    rules: Rules,
    fact: Fact,
}

impl Task for Proving {
    const NAME: &'static str = "proof";
    type Call = Call;
    type Outcome = Result<Verdict, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let rules = RuleSet::parse(&self.rules).expect("the rules of a version");
        self.access.read(parent, |closure, _| explain(closure, &rules, &self.fact))
    }
}

async fn origins(
    node: &Arc<Node>,
    version: u64,
    leaves: Arc<[Fact]>,
) -> Result<HashMap<Fact, Origin>, Problem> {
    let (mut batches, facts) = (leaves::batches(node, version, leaves.clone()).await?, leaves.clone());
    let holding = move |closure: &Closure| {
        closure
            .graphs_holding(&Vec::from_iter(facts.iter().map(|fact| fact.each_ref().map(String::as_bytes))))
    };
    let graphs = Reading::new(node, &node.consensus.local(), Some(version))?.run(holding).await?;
    let origin = |(fact, graphs): (&Fact, _)| (fact.clone(), Origin { batch: batches.remove(fact), graphs });
    Ok(leaves.iter().zip(graphs).map(origin).collect())
}

pub(super) fn canonical(term: &str) -> Result<String, Problem> {
    term.parse::<oxrdf::Term>().map(|term| term.to_string()).map_err(|error| {
        Problem::bad_request(format!(
            "{term} is not a term as N-Triples writes it, like <http://a.example/b>: {error}"
        ))
    })
}
