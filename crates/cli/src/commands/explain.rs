//! `tessera explain`

use tessera_client::Method;

use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::Output;

/// The prefixes that need no `--prefix`.
const PREFIXES: [(&str, &str); 6] = [
    ("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#"),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
    ("owl", "http://www.w3.org/2002/07/owl#"),
    ("xsd", "http://www.w3.org/2001/XMLSchema#"),
    ("skos", "http://www.w3.org/2004/02/skos/core#"),
    ("obo", "http://purl.obolibrary.org/obo/"),
];

#[derive(clap::Args)]
pub struct Args {
    /// A term as in N-Triples, such as '<http://example.org/a>', or a prefixed name, such as obo:BFO_0000040.
    /// An IRI with :// may go without its brackets
    subject: String,
    /// Likewise
    predicate: String,
    /// Likewise, or a literal such as '"text"@en'
    object: String,
    /// A prefix beside rdf, rdfs, owl, xsd, skos and obo; may be repeated
    #[arg(long = "prefix", value_name = "NAME=IRI", value_parser = parse_prefix)]
    prefixes: Vec<(String, String)>,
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
    let term = |text| in_n_triples(text, &args.prefixes);
    let mut query =
        vec![("s", term(&args.subject)?), ("p", term(&args.predicate)?), ("o", term(&args.object)?)];
    query.extend(args.version.map(|version| ("version", version.to_string())));
    let accept = if args.json { "application/json" } else { "text/plain" };
    let client = args.connection.client()?;
    let mut proof =
        client.open(Method::GET, &["explain"], |request| request.query(&query).header("accept", accept))?;
    let mut output = Output::stdout();
    std::io::copy(&mut proof, &mut output)?;
    output.finish()
}

fn parse_prefix(text: &str) -> Result<(String, String), &'static str> {
    let (name, iri) = text.split_once('=').ok_or("expected NAME=IRI, such as ex=http://example.org/")?;
    Ok((name.trim_end_matches(':').to_owned(), iri.trim_matches(['<', '>']).to_owned()))
}

/// `a:b` could be an IRI too, but to guess so would turn a mistyped prefix into a fact that does not hold.
fn in_n_triples(term: &str, declared: &[(String, String)]) -> anyhow::Result<String> {
    if term.starts_with(['<', '"']) || term.starts_with("_:") {
        return Ok(term.to_owned());
    }
    let declared = declared.iter().map(|(name, iri)| (name.as_str(), iri.as_str()));
    let namespace = |prefix| declared.chain(PREFIXES).find(|(name, _)| *name == prefix);
    match term.split_once(':') {
        Some((_, rest)) if rest.starts_with("//") => Ok(format!("<{term}>")),
        Some((prefix, local)) if let Some((_, iri)) = namespace(prefix) => {
            Ok(format!("<{iri}{}>", local.replace('\\', "")))
        }
        Some((prefix, _)) => Err(bad_input(format!(
            "the prefix of {term} is not known: add --prefix {prefix}=IRI, or write '<{term}>' if that is the whole IRI"
        ))),
        None => Err(bad_input(format!("{term} is not a term: write '<IRI>', prefix:name or '\"text\"'"))),
    }
}
