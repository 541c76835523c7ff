//! `tessera token`: makes a token from the cluster's secret, without asking the cluster.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessera_http::{Rights, Role, issue_token};
use tessera_peer::Secret;

use crate::exit::bad_input;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The file that the nodes were given
    #[arg(long, env = "TESSERA_SECRET_FILE", value_name = "FILE")]
    secret_file: PathBuf,
    #[command(flatten)]
    rights: Rights,
    /// Whose it is, for the audit log and the list of batches. NAME~2 is revoked apart from NAME, and has the same batches. A writer with --dataset needs one [default: a random name]
    #[arg(long, value_parser = parse_name)]
    name: Option<String>,
    /// How long it is accepted, such as 12h or 90d
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = humantime::parse_duration)]
    expires_in: Duration,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let secret = read_secret(&args.secret_file)?;
    let rights = args.rights.checked().map_err(bad_input)?;
    // Nothing else tells a renewed token, which must keep its batches, from another writer's, which must not get them.
    if args.name.is_none() && rights.role >= Role::Write && !rights.datasets.is_empty() {
        return Err(bad_input("a token that writes to a dataset needs a --name, which owns its batches"));
    }
    let mut output = Output::stdout();
    writeln!(output, "{}", issue_token(&secret, rights, args.name, args.expires_in))?;
    output.finish()
}

pub fn read_secret(path: &Path) -> anyhow::Result<Secret> {
    Secret::read(path).map_err(|error| bad_input(format!("{}: {error}", path.display())))
}

fn parse_name(text: &str) -> Result<String, String> {
    tessera_http::check_token_name(text)?;
    let is_plain = (1..=64).contains(&text.len()) && !text.contains(char::is_control);
    is_plain.then(|| text.to_owned()).ok_or("a name has 1 to 64 bytes, and no control characters".into())
}
