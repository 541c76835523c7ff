//! `tessera withdraw`

use crate::connection::ReadConnection;
use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    /// The ids that `ingest` printed
    #[arg(required = true, value_name = "BATCH")]
    batches: Vec<String>,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    args.batches.iter().try_for_each(|batch| {
        let version = client.withdraw(batch)?.version;
        match client.draft() {
            Some(name) => print(format!("{batch}: left out in draft {name}")),
            None => print(format!("{batch}: left out from version {version} on")),
        }
    })
}
