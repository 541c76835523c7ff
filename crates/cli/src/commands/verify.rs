//! `tessera verify`

use std::io::BufRead;
use std::time::Duration;

use tessera_api::{Verification, Verifying};
use tessera_client::{Client, Method};

use crate::connection::{Connection, dataset_name};
use crate::contradictions;
use crate::output::print;
use crate::progress::Progress;
use crate::units::{count, parse_count};

/// An audit starts again if a node fails in the middle of it.
const TRIES_MAX: usize = 10;
const PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The version to check [default: the latest]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Check the closure of this dataset, against the rows of its graphs in all batches
    #[arg(long, value_name = "NAME", value_parser = dataset_name)]
    dataset: Option<String>,
    /// About how many random facts to prove from asserted triples
    #[arg(long, value_name = "N", default_value = "1000", value_parser = parse_count)]
    sample: u64,
    /// Check nothing, and only print the fingerprint, which is several times quicker
    #[arg(long, conflicts_with = "sample")]
    fingerprint_only: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Only the fingerprint goes to stdout, so that it can be compared with that of `reason` or `reference`.
pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?.in_dataset(args.dataset.as_deref());
    let version = client.version_number(args.version)?;
    let progress = Progress::start();
    let found = audit(&client, version, &args, &progress)?;
    let part = args.dataset.as_ref().map(|name| format!("dataset {name} of ")).unwrap_or_default();
    anyhow::ensure!(
        found.problems.is_empty(),
        "{part}version {version} fails:\n  {}",
        found.problems.join("\n  ")
    );
    if args.fingerprint_only {
        drop(progress);
        return print(found.fingerprint);
    }

    let copies = if found.copies == 0 { "all".into() } else { count(found.copies) };
    progress.line(format!("{copies} copies of files are whole, and no file is short of copies"));
    progress.line(format!("all {} triples of its batches are in it", count(found.asserted)));
    progress.line("applying every rule once more gives nothing new");
    progress.line(format!("{} random facts were proved from its batches", count(found.proved)));
    if found.undecided > 0 {
        progress.line(format!("for {} more, the search for a proof was given up", count(found.undecided)));
    }
    if let Some(list) = contradictions::one_by_one(&found.contradictions) {
        progress.line(format!("it is the closure of its batches, but those contradict themselves:{list}"));
    }
    let triples = count(found.triples);
    progress.line(format!(
        "{part}version {version} passed; the fingerprint of its {triples} triples, with all blank nodes alike:"
    ));
    drop(progress);
    print(found.fingerprint)
}

fn audit(client: &Client, version: u64, args: &Args, progress: &Progress) -> anyhow::Result<Verification> {
    for _ in 0..TRIES_MAX {
        let lines = client.open(Method::POST, &["versions", &version.to_string(), "verify"], |request| {
            let switches = [("fingerprint-only", args.fingerprint_only), ("progress", true)];
            request.query(&[("sample", args.sample)]).query(&switches)
        })?;
        let mut why = "the answer broke off".to_owned();
        for line in lines.lines().map_while(Result::ok) {
            match serde_json::from_str(&line)? {
                Verifying::Step { step, done, total } => {
                    progress
                        .show(format!("version {version}: {step}"), Some(done as f64 / total.max(1) as f64));
                }
                Verifying::Done(found) => return Ok(found),
                Verifying::Failed(reason) => why = reason,
            }
        }
        progress.line(format!("the checks could not be finished: {why}"));
        std::thread::sleep(PAUSE);
    }
    anyhow::bail!("version {version} could not be checked in {TRIES_MAX} tries")
}
