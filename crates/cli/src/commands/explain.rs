//! `tessera explain`

use tessera_client::Method;

use crate::connection::Connection;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A term as in N-Triples, such as '<http://example.org/a>'; an IRI may also go without its brackets
    subject: String,
    /// Likewise
    predicate: String,
    /// Likewise, or a literal such as '"text"@en'
    object: String,
    /// The version to ask [default: the latest]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Write the proof as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let term =
        |text: &String| if text.starts_with(['<', '"', '_']) { text.clone() } else { format!("<{text}>") };
    let mut query = vec![("s", term(&args.subject)), ("p", term(&args.predicate)), ("o", term(&args.object))];
    query.extend(args.version.map(|version| ("version", version.to_string())));
    let accept = if args.json { "application/json" } else { "text/plain" };
    let client = args.connection.client()?;
    let mut proof =
        client.open(Method::GET, &["explain"], |request| request.query(&query).header("accept", accept))?;
    let mut output = Output::stdout();
    std::io::copy(&mut proof, &mut output)?;
    output.finish()
}
