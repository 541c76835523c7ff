//! `tessera verify`

use tessera_api::Verification;
use tessera_client::Method;

use crate::connection::Connection;
use crate::output::print;
use crate::progress::Progress;
use crate::units::{count, parse_count};

#[derive(clap::Args)]
pub struct Args {
    /// The version to check [default: the latest]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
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
    let client = args.connection.client()?;
    let version = client.version(args.version)?.version;
    let progress = Progress::start();
    progress.show(format!("verifying version {version}"), None);
    let path = ["versions", &version.to_string(), "verify"];
    let found: Verification = client.call(Method::POST, &path, |request| {
        request.query(&[("sample", args.sample)]).query(&[("fingerprint-only", args.fingerprint_only)])
    })?;
    anyhow::ensure!(found.problems.is_empty(), "version {version} fails:\n  {}", found.problems.join("\n  "));
    if args.fingerprint_only {
        drop(progress);
        return print(found.fingerprint);
    }

    progress
        .line(format!("{} copies of files are whole, and no file is short of copies", count(found.copies)));
    progress.line(format!("all {} triples of its batches are in it", count(found.asserted)));
    progress.line("applying every rule once more gives nothing new");
    progress.line(format!("{} random facts were proved from its batches", count(found.proved)));
    if found.undecided > 0 {
        progress.line(format!("for {} more, the search for a proof was given up", count(found.undecided)));
    }
    let triples = count(found.triples);
    progress.line(format!(
        "version {version} is sound; the fingerprint of its {triples} triples, with all blank nodes alike:"
    ));
    drop(progress);
    print(found.fingerprint)
}
