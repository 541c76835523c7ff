//! `tessera withdraw`

use crate::connection::Connection;
use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    /// The ids that `ingest` printed
    #[arg(required = true, value_name = "BATCH")]
    batches: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    args.batches.iter().try_for_each(|batch| {
        print(format!("{batch}: left out from version {} on", client.withdraw(batch)?.version))
    })
}
