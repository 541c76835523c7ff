//! `tessera explain`

use std::io::{self, BufRead, IsTerminal, Write};

use tessera_api::Prefixes;
use tessera_client::Method;

use crate::connection::ReadConnection;
use crate::exit::bad_input;
use crate::output::Output;
use crate::terminal::Harmless;
use crate::which_version::WhichVersion;

#[derive(clap::Args)]
pub struct Args {
    /// A term as in N-Triples, such as '<http://example.org/a>', or a prefixed name, such as rdf:type or GO:0005634.
    /// A URN, or an IRI with ://, may go without its brackets
    subject: String,
    /// Likewise, or `a` for rdf:type
    predicate: String,
    /// Likewise, or a literal such as '"text"@en', 42 or true
    #[arg(allow_negative_numbers = true)]
    object: String,
    /// A prefix beside the well-known ones and those of the ingested files; may be repeated
    #[arg(long = "prefix", value_name = "NAME=IRI", value_parser = parse_prefix)]
    prefixes: Vec<(String, String)>,
    #[command(flatten)]
    version: WhichVersion,
    /// Write the proof as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let mut prefixes = client.prefixes()?;
    prefixes.0.extend(args.prefixes);
    let term = |text| in_n_triples(text, &prefixes);
    let mut query =
        vec![("s", term(&args.subject)?), ("p", term(&args.predicate)?), ("o", term(&args.object)?)];
    query.extend(args.version.number(&client)?.map(|version| ("version", version.to_string())));
    let accept = if args.json { "application/json" } else { "text/plain" };
    let mut proof =
        client.open(Method::GET, &["explain"], |request| request.query(&query).header("accept", accept))?;
    let mut output = Output::stdout();
    if args.json || !io::stdout().is_terminal() {
        io::copy(&mut proof, &mut Harmless::new(&mut output))?;
    } else {
        proof.lines().try_for_each(|line| writeln!(output, "{}", shortened(&line?, &prefixes)))?;
    }
    output.finish()
}

/// A line of a proof, with prefixed names before its first literal.
fn shortened(line: &str, prefixes: &Prefixes) -> String {
    let (terms, rest) = line.split_at(line.find('"').unwrap_or(line.len()));
    let pieces = terms.split_inclusive('>').map(|piece| piece.split_at(piece.rfind('<').unwrap_or(0)));
    String::from_iter(pieces.map(|(before, iri)| format!("{before}{}", prefixes.shorten(iri)))) + rest
}

pub fn parse_prefix(text: &str) -> Result<(String, String), &'static str> {
    let (name, iri) = text.split_once('=').ok_or("expected NAME=IRI, such as ex=http://example.org/")?;
    Ok((name.trim_end_matches(':').to_owned(), iri.trim_matches(['<', '>']).to_owned()))
}

/// A term that a person has typed. `a:b` could be an IRI too, but to guess so would turn a mistyped prefix into
/// a fact that does not hold.
pub fn in_n_triples(term: &str, prefixes: &Prefixes) -> anyhow::Result<String> {
    if term.starts_with(['<', '"']) || term.starts_with("_:") {
        return Ok(term.to_owned());
    }
    match term.split_once(':') {
        None if term == "a" => Ok(oxrdf::vocab::rdf::TYPE.to_string()),
        None if let Ok(literal) = term.parse::<oxrdf::Literal>() => Ok(literal.to_string()),
        Some((scheme, rest)) if scheme == "urn" || rest.starts_with("//") => Ok(format!("<{term}>")),
        _ if let Some(iri) = prefixes.expand(term) => Ok(format!("<{iri}>")),
        Some((prefix, _)) => Err(bad_input(format!(
            "the prefix of {term} is not known: write the whole IRI between < and >. \
             `tessera explain` also takes --prefix {prefix}=IRI"
        ))),
        None => Err(bad_input(format!("{term} is not a term: write '<IRI>', prefix:name or '\"text\"'"))),
    }
}
