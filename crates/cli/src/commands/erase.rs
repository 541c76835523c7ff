//! `tessera erase`
//!
//! One patch deletes what was shown, and a purge takes it off the disks. A purge builds its version from nothing, so a
//! term that it still knows is still named by something. After a failure at any step, the same command goes on.

use std::io;

use tessera_api::Mentions;
use tessera_client::{Client, Method};
use tessera_rdf::Format;

use super::batches::date_and_sender;
use super::in_n_triples;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::progress::Progress;
use crate::table::table;
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    /// Terms as in N-Triples, such as '<http://example.org/donor-7>', or prefixed names. Their aliases are erased too
    #[arg(required = true, value_name = "TERM")]
    terms: Vec<String>,
    /// Do not ask. Without this, nothing is erased unless the answer on stdin is "yes"
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let prefixes = client.prefixes()?;
    let mut terms =
        args.terms.iter().map(|term| in_n_triples(term, &prefixes)).collect::<Result<Vec<_>, _>>()?;
    // Batches that are waiting may name these terms too.
    super::run::publish(&client, false, &Progress::start(), |_| {})?;
    let found = mentions(&client, &terms)?;
    let patch = String::from_iter(found.quads.iter().map(|quad| format!("D {} .\n", quad.join(" "))));
    if patch.is_empty() {
        eprintln!(
            "not found: version {} asserts nothing about {}. Check the spelling.",
            found.version,
            terms.join(", ")
        );
        eprintln!("A purge would still erase whatever has been withdrawn, deleted or replaced.");
    } else {
        show(&found, &patch)?;
    }
    if !args.yes {
        confirm()?;
    }

    if !patch.is_empty() {
        let id = super::update::new_id("erase");
        client.upload_text(&id, Format::Patch, |body| body.write_all(patch.as_bytes()))?;
    }
    let progress = Progress::start();
    let purged = super::run::follow(&client, client.start_purge()?, &progress, |_| {})?;
    terms.extend(found.terms);
    let left = mentions(&client, &terms)?;
    anyhow::ensure!(
        left.terms.is_empty(),
        "purged, but version {} still has {}: {}",
        left.version,
        left.terms.join(", "),
        if left.quads.is_empty() {
            "a graph's name, a rule or a batch saved meanwhile has it"
        } else {
            "it was sent again meanwhile. Stop its source, and run this again"
        }
    );
    progress.line(format!(
        "erased: no version has these terms, and those before {} are dropped. Earlier backups still have them: \
         make a new one with `tessera backup TO --keep 1`",
        purged.version
    ));
    Ok(())
}

fn mentions(client: &Client, terms: &[String]) -> anyhow::Result<Mentions> {
    Ok(client.call(Method::POST, &["admin", "mentions"], |request| request.json(terms))?)
}

/// Only the patch goes to stdout.
fn show(Mentions { version, terms, quads, batches }: &Mentions, patch: &str) -> anyhow::Result<()> {
    print(patch.trim_end())?;
    eprintln!(
        "\nVersion {version} has these {} triples about {}.",
        count(quads.len() as u64),
        terms.join(", ")
    );
    eprintln!("They came in these batches. Tell their senders, or their next release will bring them back:");
    let rows = batches.iter().map(|listed| {
        let [saved, by] = date_and_sender(&listed.source);
        vec![listed.batch.batch.clone(), listed.source.graph.clone().unwrap_or_else(|| "-".into()), saved, by]
    });
    eprintln!("{}", table(&["batch", "graph", "saved", "by"], rows));
    Ok(())
}

fn confirm() -> anyhow::Result<()> {
    eprint!(
        "A purge cannot be undone, and makes all earlier withdrawals and deletions final too. Type yes to erase: "
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim() == "yes" {
        Ok(())
    } else {
        Err(bad_input("nothing was erased. Answer yes, or pass --yes"))
    }
}
