//! Why a fact holds. The proof is found on demand, so runs record nothing for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::Rules;
use tessera_node::Error;
use tessera_proof::{Fact, Origin, Verdict, explain};
use tessera_query::{Closure, Error as QueryError, Holding};
use tessera_rules::RuleSet;
use tessera_sandbox::{Parent, Task};
use tokio::task::spawn_blocking;

use crate::batches::Senders;
use crate::gate::SenderId;
use crate::queries::{Queries, ReadGrant, SandboxCall, Supervisor};
use crate::stream::{Output, output};
use crate::versions::{VersionReader, Versions, dropped};

/// With its origins, a larger proof waits until there is room for it.
const SMALL_PROOF_BYTES: usize = 1 << 20;
/// About what it takes to list one graph of one leaf, beside its name.
const HOLDING_BYTES: usize = 512;

/// Why a closure may fail this release's checks although it is as it was published.
pub(crate) const OUTDATED: &str = "an earlier release made that version, and this one concludes otherwise. \
    The first `tessera run` after an upgrade rebuilds the closure; ask again of a version since then";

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
        let catalog = self.versions.node.with_version(catalog, version).await?;
        let _until_answered = reader.closure.clone();
        let turn = self.versions.admission.export().await?;
        let _stop = reader.stop_on_drop();
        let rules = catalog
            .rules_of(catalog.version(version).ok_or_else(|| Error::unavailable(dropped(version)))?)
            .clone();
        let (name, is_outdated) = (reader.name.clone(), catalog.is_outdated(reader.name.version));
        let (queries, permit) = (self.clone(), self.versions.admission.look_up(SenderId::current()).await?);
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
                let iris = graphs.iter().flatten().filter_map(|it| it.graph.as_ref());
                let graph_bytes = iris.map(|iri| iri.len() + HOLDING_BYTES).sum::<usize>();
                if graph_bytes > SMALL_PROOF_BYTES {
                    drop(room);
                    room = Some(admission.large_proof(proof.bytes() + graph_bytes).await?);
                }
                let held = graphs.iter().flatten().map(|it| (it.graph.clone(), it.since)).collect();
                let senders = Senders::of(self.versions.node.clone(), (catalog, version), held).await?;
                let origins = origins(&senders, &leaves, graphs);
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
            Verdict::Unfounded if is_outdated => {
                Err(QueryError::OverLimit(format!("{name} has the fact, but {OUTDATED}")).into())
            }
            Verdict::Unfounded => Err(Error::internal(format!(
                "{name} has the fact, but it has no proof; run `tessera verify`"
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
        let rules = parse_stored(&self.rules)?;
        self.grant.read(parent, |closure, _| explain(closure, &rules, &self.fact))
    }
}

/// The rules of a version, which an earlier release may have accepted.
pub(crate) fn parse_stored(rules: &Rules) -> Result<RuleSet, QueryError> {
    RuleSet::parse(rules).map_err(|error| {
        QueryError::BadQuery(format!(
            "this release refuses the rules of that version: {error}\n\
             Mend them, give them to `tessera admin rules`, and ask again after a run"
        ))
    })
}

/// For each of `leaves`, the graphs that hold it.
async fn graphs_holding(
    versions: &Arc<Versions>,
    version: u64,
    leaves: Arc<[Fact]>,
) -> Result<Vec<Vec<Holding>>, Error> {
    let holding = move |closure: &Closure| {
        closure
            .graphs_holding(&Vec::from_iter(leaves.iter().map(|fact| fact.each_ref().map(String::as_bytes))))
    };
    versions.open_in(&versions.node.consensus.local(), Some(version))?.run(holding).await
}

/// Names for each leaf the earliest batch whose addition of it still stands.
fn origins(senders: &Senders, leaves: &[Fact], graphs: Vec<Vec<Holding>>) -> HashMap<Fact, Origin> {
    let origin = |(fact, held): (&Fact, Vec<Holding>)| {
        let earliest = held.iter().map(|it| senders.sequence(&it.graph, it.since)).min();
        let graphs = held.into_iter().map(|it| it.graph).collect();
        (fact.clone(), Origin { batch: earliest.and_then(|it| senders.batch(it)), graphs })
    };
    leaves.iter().zip(graphs).map(origin).collect()
}
