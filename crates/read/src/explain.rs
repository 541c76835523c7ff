//! Why a fact holds. The proof is found on demand, so runs record nothing for it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::Rules;
use tessera_node::Error;
use tessera_proof::{Fact, Origin, Verdict, explain};
use tessera_query::{Closure, Error as QueryError};
use tessera_rules::RuleSet;
use tessera_sandbox::{Parent, Task};
use tokio::task::spawn_blocking;

use crate::batches::earliest_batches;
use crate::queries::{Queries, ReadGrant, SandboxCall, Supervisor};
use crate::stream::{Output, output};
use crate::versions::{VersionReader, Versions};

/// With its origins, a larger proof waits until there is room for it.
const SMALL_PROOF_BYTES: usize = 1 << 20;
/// About what it takes to replay the batches for one leaf in one graph.
const REPLAY_BYTES: usize = 512;

/// How a proof is written.
#[derive(Clone, Copy)]
pub enum ProofFormat {
    /// For programs.
    Json,
    /// For people.
    Text,
}

impl Queries {
    /// The proof of `fact`, which is written as its client takes it. `None` if it does not hold in the version of `reader`.
    pub async fn explain(
        self: &Arc<Self>,
        reader: VersionReader,
        fact: Fact,
        format: ProofFormat,
        time_limit: Duration,
    ) -> Result<Option<Output>, Error> {
        let (version, catalog) = (reader.version, self.versions.node.consensus.local());
        let _until_answered = reader.closure.clone();
        let turn = self.versions.admission.export().await?;
        let _stop = reader.stop_on_drop();
        let rules = catalog.rules_of(&catalog.main.versions[&version]).clone();
        let (queries, permit) = (self.clone(), self.versions.admission.look_up().await?);
        let prove = spawn_blocking(move || {
            let supervisor = Supervisor::new(&queries, &reader, permit, time_limit)?;
            supervisor.run(&ProofSearch { grant: supervisor.grant(), rules, fact }, Ok)
        });
        match prove.await.map_err(Error::internal)?? {
            Verdict::Proved(proof) => {
                let admission = &self.versions.admission;
                let mut room = match proof.bytes() > SMALL_PROOF_BYTES {
                    true => Some(admission.large_proof(proof.bytes()).await?),
                    false => None,
                };
                let leaves = Arc::from_iter(proof.leaves().cloned());
                let graphs = graphs_holding(&self.versions, version, leaves.clone()).await?;
                let graph_bytes =
                    graphs.iter().flatten().flatten().map(|iri| iri.len() + REPLAY_BYTES).sum::<usize>();
                if graph_bytes > SMALL_PROOF_BYTES {
                    drop(room);
                    room = Some(admission.large_proof(proof.bytes() + graph_bytes).await?);
                }
                let origins = origins(&self.versions, version, leaves, graphs).await?;
                let is_in_the_way = room.is_some().then(|| admission.is_proof_room_wanted());
                let written = output(self.versions.node.stopped.child_token(), move |out| {
                    let _until_done = (turn, room);
                    out.is_in_the_way = is_in_the_way;
                    let written = match format {
                        ProofFormat::Json => proof.write_json(&origins, out),
                        ProofFormat::Text => proof.write_text(&origins, out),
                    };
                    Ok(written.map_err(QueryError::from)?)
                });
                written.await.map(Some)
            }
            Verdict::Absent => Ok(None),
            Verdict::Unfounded => Err(Error::internal(format!(
                "version {version} has the fact, but it has no proof; run `tessera verify`"
            ))),
        }
    }
}

/// The task of finding a proof, which may be of any size.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProofSearch {
    grant: ReadGrant,
    rules: Rules,
    fact: Fact,
}

impl Task for ProofSearch {
    const NAME: &'static str = "proof";
    type Call = SandboxCall;
    type Outcome = Result<Verdict, QueryError>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let rules = RuleSet::parse(&tessera_catalog::for_parser(&self.rules)).map_err(|error| {
            QueryError::BadQuery(format!(
                "this release refuses the rules of that version: {error}\n\
                 Mend them, give them to `tessera admin rules`, and ask again after a run"
            ))
        })?;
        self.grant.read(parent, |closure, _| explain(closure, &rules, &self.fact))
    }
}

/// For each of `leaves`, the graphs that hold it.
async fn graphs_holding(
    versions: &Arc<Versions>,
    version: u64,
    leaves: Arc<[Fact]>,
) -> Result<Vec<Vec<Option<String>>>, Error> {
    let holding = move |closure: &Closure| {
        closure
            .graphs_holding(&Vec::from_iter(leaves.iter().map(|fact| fact.each_ref().map(String::as_bytes))))
    };
    versions.open_in(&versions.node.consensus.local(), Some(version))?.run(holding).await
}

async fn origins(
    versions: &Versions,
    version: u64,
    leaves: Arc<[Fact]>,
    graphs: Vec<Vec<Option<String>>>,
) -> Result<HashMap<Fact, Origin>, Error> {
    let names = BTreeSet::from_iter(graphs.iter().flatten()).into_iter();
    let names = names.map(|graph| graph.as_ref().map(|iri| format!("<{iri}>"))).collect();
    let mut batches = earliest_batches(&versions.node, version, leaves.clone(), names).await?;
    let origin = |(fact, graphs): (&Fact, _)| (fact.clone(), Origin { batch: batches.remove(fact), graphs });
    Ok(leaves.iter().zip(graphs).map(origin).collect())
}
