//! `tessera up --demo`: the nightly job in small, told as it happens.
//!
//! Each step is safe to repeat, so a second start on the same folder picks up where the first stopped.

use tessera_client::{Client, Query, Settings};
use tessera_generate::Graph;

use super::bench::Workload;
use super::{query, run};
use crate::exit::bad_input;
use crate::output::print;
use crate::progress::Progress;
use crate::units::count;

const TRIPLES: u64 = 1_000_000;

const QUERY: &str = "\
PREFIX v: <https://ontology.verdant.example/core#>
SELECT (COUNT(*) AS ?macromolecules) { ?x a v:Macromolecule }";

pub fn show(addresses: &[String]) -> anyhow::Result<()> {
    let (client, workload) = (Client::new(Settings::new(addresses))?, Workload::new(Graph::new(TRIPLES, 0)));
    if client.status()?.batches > 0 && client.batch(&workload.batch_id(0, 0))?.is_none() {
        return Err(bad_input(
            "this cluster holds data of yours; give the demo a folder of its own with --data",
        ));
    }
    for (night, what) in [(0, "A generated graph of universities and biology"), (1, "A night's new data")] {
        let progress = Progress::start();
        print(format!("\n{what}: {} triples.", count(workload.graph.triples(night))))?;
        workload.ingest(&client, night, 1, &progress)?;
        let batch = client.batch(&workload.batch_id(night, 0))?;
        let version = batch.map(|batch| batch.version);
        if version > Some(client.status()?.version) {
            let run = run::publish(&client, false, &progress, |_| {})?;
            print(format!("Reasoning took {} rounds and {:.1} s.", run.rounds.len(), run.seconds))?;
        }
        let version = client.version(version)?;
        print(format!("Version {} is published, with {} triples.", version.version, count(version.triples)))?;
    }

    print(format!("\n{QUERY}\n\nThe input calls nothing a macromolecule:\n"))?;
    query::show(&client, &Query { query: QUERY.into(), infer: Some(false), ..Query::default() })?;
    print("\nBut every protein is one, under each of its names:\n")?;
    query::show(&client, &Query { query: QUERY.into(), ..Query::default() })?;

    let url = format!("http://{}", addresses[0]);
    print(format!(
        "\nThe cluster stays up until Ctrl-C. Its console is at {url}/, and its SPARQL endpoint at {url}/sparql.\n\
         In another terminal, try:\n\n  \
         cargo run --release -- status --url {url}\n  \
         cargo run --release -- query --url {url} 'SELECT * {{ ?s ?p ?o }} LIMIT 5'"
    ))
}
