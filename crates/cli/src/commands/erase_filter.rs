//! `tessera admin block` and `tessera admin owns`, which say what the filter keeps out.

use std::path::PathBuf;

use tessera_api::{OwningPath, Prefixes};
use tessera_client::{Client, Method};

use super::erase_requests::{Unclear, portions};
use super::explain::parse_prefix;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::units::count;

#[derive(clap::Args)]
pub struct Terms {
    /// Terms as in N-Triples, such as '<http://example.org/donor-7>', or names with a --prefix
    #[arg(required_unless_present = "from", value_name = "TERM")]
    terms: Vec<String>,
    /// A file with further terms, one in each line
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// A prefix for the terms; may be repeated. Those of the ingested files do not count here
    #[arg(long = "prefix", value_name = "NAME=IRI", value_parser = parse_prefix)]
    prefixes: Vec<(String, String)>,
}

impl Terms {
    pub fn in_full(&self) -> anyhow::Result<Vec<String>> {
        let prefixes = Prefixes(self.prefixes.iter().cloned().collect());
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).map_err(|error| bad_input(format!("{}: {error}", path.display())))
        };
        let listed = self.from.as_ref().map(read).transpose()?.unwrap_or_default();
        let listed = listed.lines().map(str::trim).filter(|line| !line.is_empty());
        let terms = Vec::from_iter(self.terms.iter().map(String::as_str).chain(listed));
        if terms.is_empty() {
            return Err(bad_input("nothing was changed, as the file has no term"));
        }
        terms.into_iter().map(|term| in_full(term, &prefixes)).collect()
    }
}

#[derive(clap::Args)]
pub struct BlockArgs {
    #[command(flatten)]
    terms: Terms,
    /// Accept these terms again, and the records that were erased with them
    #[arg(long)]
    undo: bool,
    /// What becomes of the nodes that later releases link with these terms. Without this, such a release is refused
    #[arg(long, value_name = "CHOICE", conflicts_with = "undo")]
    unclear: Option<Unclear>,
    #[command(flatten)]
    connection: Connection,
}

pub fn block(BlockArgs { terms, undo, unclear, connection }: BlockArgs) -> anyhow::Result<()> {
    let blocked = change_block(
        &connection.client()?,
        if undo { "unblock" } else { "block" },
        (unclear, false),
        &terms.in_full()?,
    )?;
    print(format!("{} terms are blocked", count(blocked)))
}

/// Drops what an erasure of these `terms` has sent, if that has ended before it blocked them.
pub fn drop_waiting_records(client: &Client, terms: &[String]) -> anyhow::Result<()> {
    let send = |terms| {
        client.call(Method::POST, &["admin", "unblock"], |it| it.query(&[("waiting", true)]).json(terms))
    };
    Ok(portions(terms).try_for_each(|it| send(it).map(|_: u64| ()))?)
}

/// Puts some `records` into the filter, each after its owner. They hold from when that is blocked.
pub fn block_records(client: &Client, are_settled: bool, records: &[[String; 2]]) -> anyhow::Result<()> {
    let options = [("erased", are_settled), ("wait", true)];
    let send =
        |records| client.call(Method::POST, &["admin", "block"], |it| it.query(&options).json(records));
    Ok(portions(records).try_for_each(|it| send(it).map(|_: u64| ()))?)
}

/// The filter also keeps what is to become of the `unclear`, and whether the terms are being `erased`. Gives the number of terms that are
/// blocked afterwards.
pub fn change_block(
    client: &Client,
    route: &str,
    (unclear, erased): (Option<Unclear>, bool),
    terms: &[String],
) -> anyhow::Result<u64> {
    let send = |_, terms| {
        client.call(Method::POST, &["admin", route], |it| {
            it.query(&[("unclear", unclear)]).query(&[("erased", erased.then_some(true))]).json(terms)
        })
    };
    Ok(portions(terms).try_fold(0, send)?)
}

/// The cluster's prefixes are whatever some file seemed to declare first, and a purge forgets them. So they do not count here.
fn in_full(term: &str, prefixes: &Prefixes) -> anyhow::Result<String> {
    let is_given = |prefix| prefixes.0.contains_key(prefix);
    match term.split_once(':') {
        _ if term.starts_with(['<', '"']) || term.starts_with("_:") => Ok(term.to_owned()),
        Some((prefix, _))
            if is_given(prefix)
                && let Some(iri) = prefixes.expand(term) =>
        {
            Ok(format!("<{iri}>"))
        }
        Some((scheme, rest)) if scheme == "urn" || rest.starts_with("//") => Ok(format!("<{term}>")),
        _ => Err(bad_input(format!(
            "nothing was erased, as {term} could mean several things: write '<IRI>' or '\"text\"', or give --prefix NAME=IRI"
        ))),
    }
}

#[derive(clap::Args)]
pub struct OwnsArgs {
    /// Properties with / between them, each perhaps after ^ and before +, such as '^:patient/:result'
    #[arg(value_name = "PATH")]
    paths: Vec<String>,
    /// A prefix for the paths, beside those of the ingested files; may be repeated
    #[arg(long = "prefix", value_name = "NAME=IRI", value_parser = parse_prefix)]
    prefixes: Vec<(String, String)>,
    /// Forget these paths
    #[arg(long, requires = "paths")]
    remove: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn owns(OwnsArgs { paths, prefixes, remove, connection }: OwnsArgs) -> anyhow::Result<()> {
    let (client, route) = (connection.client()?, ["admin", "owns"]);
    let mut all: Vec<String> = client.get(&route)?;
    if !paths.is_empty() {
        let mut known = client.prefixes()?;
        known.0.extend(prefixes);
        let in_full =
            |text: &String| OwningPath::parse(text, |name| known.expand(name)).map(|it| it.to_string());
        let paths = paths.iter().map(in_full).collect::<Result<Vec<_>, _>>().map_err(bad_input)?;
        if let Some(path) = paths.iter().find(|it| remove && !all.contains(it)) {
            return Err(bad_input(format!("nothing was changed, as {path} is not among the paths")));
        }
        all = client.call(Method::PATCH, &route, |it| it.query(&[("remove", remove)]).json(&paths))?;
    }
    all.into_iter().try_for_each(print)
}
