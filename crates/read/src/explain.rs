//! Why a fact holds. The proof is found on demand, so runs record nothing for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::Rules;
use tessera_node::Error;
use tessera_proof::{Fact, Origin, Proof, Verdict, explain};
use tessera_query::{Closure, Error as QueryError};
use tessera_rules::RuleSet;
use tessera_sandbox::{Parent, Task};
use tokio::task::spawn_blocking;

use crate::batches::earliest_batches;
use crate::queries::{Queries, ReadGrant, SandboxCall, Supervisor};
use crate::versions::{VersionReader, Versions};

/// Why a fact holds.
pub struct Explanation {
    /// Its derivation.
    pub proof: Proof,
    /// Where the asserted triples in that came from.
    pub origins: HashMap<Fact, Origin>,
}

impl Queries {
    /// `None` if `fact` does not hold in the version of `reader`.
    pub async fn explain(
        self: &Arc<Self>,
        reader: VersionReader,
        fact: Fact,
        time_limit: Duration,
    ) -> Result<Option<Explanation>, Error> {
        let (version, catalog) = (reader.version, self.versions.node.consensus.local());
        let _until_answered = reader.closure.clone();
        let _permit = self.versions.admission.export().await?;
        let _stop = reader.stop_on_drop();
        let rules = catalog.rules_of(&catalog.versions[&version]).clone();
        let (queries, permit) = (self.clone(), self.versions.admission.look_up().await?);
        let prove = spawn_blocking(move || {
            let supervisor = Supervisor::new(&queries, &reader, permit, time_limit)?;
            supervisor.run(&ProofSearch { grant: supervisor.grant(), rules, fact }, Ok)
        });
        match prove.await.map_err(Error::internal)?? {
            Verdict::Proved(proof) => {
                let origins = origins(&self.versions, version, proof.leaves().cloned().collect()).await?;
                Ok(Some(Explanation { proof, origins }))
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
        let rules = RuleSet::parse(&self.rules).expect("the rules of a version");
        self.grant.read(parent, |closure, _| explain(closure, &rules, &self.fact))
    }
}

async fn origins(
    versions: &Arc<Versions>,
    version: u64,
    leaves: Arc<[Fact]>,
) -> Result<HashMap<Fact, Origin>, Error> {
    let (mut batches, facts) =
        (earliest_batches(&versions.node, version, leaves.clone()).await?, leaves.clone());
    let holding = move |closure: &Closure| {
        closure
            .graphs_holding(&Vec::from_iter(facts.iter().map(|fact| fact.each_ref().map(String::as_bytes))))
    };
    let graphs = versions.open_in(&versions.node.consensus.local(), Some(version))?.run(holding).await?;
    let origin = |(fact, graphs): (&Fact, _)| (fact.clone(), Origin { batch: batches.remove(fact), graphs });
    Ok(leaves.iter().zip(graphs).map(origin).collect())
}
