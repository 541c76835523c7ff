//! `tessera erase` and `tessera admin block`
//!
//! One patch deletes what was shown, in a version of its own, and a purge takes it off the disks.
//! A purge builds its version from nothing, so a
//! term that it still knows is still named by something. After a failure at any step, the same command goes on.
//!
//! None of that can be undone, so nothing is guessed: a name means only what the command itself was told, and a term that the
//! cluster does not have is taken for a mistake.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::ensure;
use tessera_api::{ERASURE_PREFIX, Mentions, Prefixes};
use tessera_client::{Client, Method, Target};
use tessera_rdf::Format;

use super::batches::date_and_sender;
use super::erase_notes::note_files_of_drafts;
use super::erase_search::{Found, Unclear, fits_a_request, mentions, portions, search};
use super::explain::parse_prefix;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::progress::Progress;
use crate::table::table;
use crate::units::count;

const SENT_AGAIN: &str = "it was sent again meanwhile. Stop its source, and run this again";

#[derive(clap::Args)]
struct Terms {
    /// Terms as in N-Triples, such as '<http://example.org/donor-7>', or names with a --prefix
    #[arg(required = true, value_name = "TERM")]
    terms: Vec<String>,
    /// A prefix for the terms; may be repeated. Those of the ingested files do not count here
    #[arg(long = "prefix", value_name = "NAME=IRI", value_parser = parse_prefix)]
    prefixes: Vec<(String, String)>,
}

impl Terms {
    fn in_full(&self) -> anyhow::Result<Vec<String>> {
        let prefixes = Prefixes(self.prefixes.iter().cloned().collect());
        self.terms.iter().map(|term| in_full(term, &prefixes)).collect()
    }
}

#[derive(clap::Args)]
pub struct BlockArgs {
    #[command(flatten)]
    terms: Terms,
    /// Accept these terms again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn block(BlockArgs { terms, undo, connection }: BlockArgs) -> anyhow::Result<()> {
    let blocked =
        change_block(&connection.client()?, if undo { "unblock" } else { "block" }, &terms.in_full()?)?;
    print(format!("{} terms are blocked", count(blocked)))
}

/// Gives the number of terms that are blocked afterwards.
fn change_block(client: &Client, route: &str, terms: &[String]) -> anyhow::Result<u64> {
    Ok(portions(terms)
        .try_fold(0, |_, terms| client.call(Method::POST, &["admin", route], |it| it.json(terms)))?)
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    terms: Terms,
    /// Only delete the triples, as an ordinary version. They stay on the disks until `tessera admin purge`
    #[arg(long, conflicts_with_all = ["drop_tags", "grace"])]
    no_purge: bool,
    /// The pause between the deletion and the purge, in which followers of the changes can read the deletion
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    grace: Duration,
    /// Refuse every later batch that adds one of the terms or their aliases
    #[arg(long)]
    block: bool,
    /// Do not ask. Without this, nothing is erased unless the answer on stdin is "yes"
    #[arg(long)]
    yes: bool,
    /// What to do with linked blank nodes that may be about others too. Without this, nothing is erased while there are any
    #[arg(long, value_name = "CHOICE")]
    unclear: Option<Unclear>,
    /// Drop tagged versions too, with their tags. Without this, nothing is erased while there are any
    #[arg(long)]
    drop_tags: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let mut terms = args.terms.in_full()?;
    if let Some((tag, _)) = client.tags()?.pop_first().filter(|_| !args.drop_tags && !args.no_purge) {
        return Err(bad_input(format!(
            "nothing was erased, as a purge would drop tagged versions, such as {tag}. Say --drop-tags"
        )));
    }
    // Batches that are waiting may name these terms too.
    super::run::publish(&client, false, &Progress::start(), |_| {})?;
    let Found { live: found, drafts: in_drafts } =
        search(&client, &terms, args.unclear, "nothing was erased")?;
    let note = note_of(found.cluster, &terms);
    if !found.unknown.is_empty() && !note.exists() {
        return refuse_unknown(&client, &found, args.block, args.yes);
    }
    if found.quads.is_empty() {
        eprintln!("Version {} asserts nothing about {}.", found.version, terms.join(", "));
        eprintln!("A purge will still erase whatever has been withdrawn, deleted or replaced.");
    }
    // The drafts come first, so that none is published with the triples once they are gone from the live graphs.
    let places = in_drafts.iter().map(|(client, found)| (client, found)).chain([(&client, &found)]);
    check_clear(places.clone().map(|(_, found)| found))?;
    let places = Vec::from_iter(places.filter(|(_, found)| !found.quads.is_empty()));
    places.iter().try_for_each(|(client, found)| show(client, found))?;
    found.records.iter().for_each(|record| eprintln!("No purge reaches {record}, which will keep the name."));
    if !args.yes {
        confirm()?;
    }

    if let Err(error) = note.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&note, "")) {
        eprintln!(
            "cannot write {}: {error}. If this is interrupted, finish with `tessera admin purge`",
            note.display()
        );
    }
    let (aliases, too_long): (Vec<_>, _) = found.terms.iter().cloned().partition(|term| fits_a_request(term));
    terms.extend(aliases);
    if args.block {
        change_block(&client, "block", &terms)?;
    }
    for (client, found) in places {
        save_erasure(client, &patch_of(found))?;
    }
    let progress = Progress::start();
    if !found.quads.is_empty() {
        note_files_of_drafts(&client)?;
    }
    let mut deleted = super::run::publish(&client, false, &progress, |_| {})?;
    // `ingest` knows an erasure by its patch, so there is one even if only old batches have the terms.
    // It gets no version of its own before the purge, since that would cut off the followers.
    if found.quads.is_empty() {
        save_erasure(&client, "")?;
        note_files_of_drafts(&client)?;
        if args.no_purge {
            // Until now, an earlier deletion could be withdrawn.
            deleted = super::run::publish(&client, false, &progress, |_| {})?;
        }
    }
    if args.no_purge {
        // This also gives each draft a base without the triples.
        let Found { live, drafts } =
            search(&client, &terms, Some(Unclear::Keep), "the deletion is not checked")?;
        let is_gone = live.quads.is_empty() && drafts.iter().all(|(_, found)| found.quads.is_empty());
        _ = fs::remove_file(note);
        ensure!(is_gone, "deleted, but {SENT_AGAIN}");
        progress.line(format!(
            "deleted in version {}. The disks and backups keep the triples until `tessera admin purge`",
            deleted.version
        ));
        return Ok(());
    }
    if !found.quads.is_empty() {
        std::thread::sleep(args.grace);
    }
    let purged = super::run::follow(&client, client.start_purge(args.drop_tags)?, &progress, |_| {})?;
    tessera_failpoints::failpoint("erase-after-purge");
    let left = mentions(&client, &terms, Some(Unclear::Keep))?;
    _ = fs::remove_file(note);
    check_erased(&left, &progress)?;
    ensure!(
        too_long.is_empty(),
        "the triples are purged, but an alias has over 2 MiB, and no node can be asked whether it was sent again meanwhile"
    );
    progress.line(format!(
        "{}: no version has these terms, and those before {} are dropped. Earlier backups still have them: \
         make a new one with `tessera backup TO --keep 1`{}",
        if left.similar.is_empty() { "erased" } else { "purged" },
        purged.version,
        super::status::former_archives(&client.status()?)
    ));
    Ok(())
}

/// Fails for the terms that no batch has.
fn refuse_unknown(client: &Client, found: &Mentions, blocks: bool, is_confirmed: bool) -> anyhow::Result<()> {
    let mut records =
        Vec::from_iter(found.records.iter().map(|record| format!(" No purge reaches {record}.")));
    records.extend(found.within.iter().map(|term| format!(" It is spelt out in {term}.")));
    // If only those were blocked who had been here, a refusal would tell a writer who has.
    if blocks {
        if !is_confirmed {
            eprintln!("No batch has {}, so it can only be blocked.", found.unknown.join(", "));
            confirm()?;
        }
        change_block(client, "block", &found.unknown)?;
        records.push(" It is blocked all the same; `tessera admin block --undo` lifts that.".into());
    }
    Err(bad_input(format!(
        "nothing was erased, as no batch has a triple with {}. Check the spelling, unless a purge has erased it already.{}",
        found.unknown.join(", "),
        records.concat()
    )))
}

fn save_erasure(client: &Client, patch: &str) -> anyhow::Result<()> {
    let id = super::update::new_id(ERASURE_PREFIX.trim_end_matches('-'));
    let target = Target { is_erasure: true, ..Target::from(&id) };
    Ok(client.upload_text(target, Format::Patch, |body| body.write_all(patch.as_bytes())).map(drop)?)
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

/// An empty file that is there while these terms are being erased. Once the purge has published, nothing else tells a repeated
/// command from a misspelt one. It is not kept in the cluster, where its name would confirm a guess at who was erased.
fn note_of(cluster: u32, terms: &[String]) -> PathBuf {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state"))).unwrap_or_else(env::temp_dir);
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(terms.join("\n").as_bytes(), cluster.into());
    state.join(format!("tessera/erasing-{hash:016x}"))
}

fn check_erased(left: &Mentions, progress: &Progress) -> anyhow::Result<()> {
    if !left.similar.is_empty() {
        progress.line(format!(
            "warning: these stay, and have a similar name. See whether they mean the same person:\n  {}",
            left.similar.join("\n  ")
        ));
    }
    ensure!(
        left.terms.is_empty(),
        "purged, but version {} still has {}: {}",
        left.version,
        left.terms.join(", "),
        if left.quads.is_empty() {
            "a graph's name, a rule or a batch saved meanwhile has it"
        } else {
            SENT_AGAIN
        }
    );
    ensure!(
        left.only_in_batches.is_empty(),
        "purged, but a batch still has {}: {SENT_AGAIN}",
        left.only_in_batches.join(", ")
    );
    ensure!(
        left.records.is_empty() && left.within.is_empty(),
        "the triples are purged, but the name stays in {}, and so on the nodes and in backups{}",
        [&left.records[..], &left.within].concat().join(", "),
        if left.within.is_empty() {
            ""
        } else {
            ". If those longer terms mean the same person, erase them too, or reword them and purge"
        }
    );
    Ok(())
}

/// Stops while some blank nodes may be about others too. Their triples go to stderr, since they are no part of the patch.
fn check_clear<'a>(places: impl Iterator<Item = &'a Mentions>) -> anyhow::Result<()> {
    let unclear = BTreeSet::from_iter(places.flat_map(|found| &found.unclear));
    unclear.iter().for_each(|quad| eprintln!("{} .", quad.join(" ")));
    if unclear.is_empty() {
        return Ok(());
    }
    Err(bad_input(
        "nothing was erased, as the blank nodes above are linked with these terms, but may be about others. Say --unclear keep or \
         --unclear erase. To erase only some, add those to the terms, and keep the rest",
    ))
}

fn patch_of(found: &Mentions) -> String {
    found.quads.iter().map(|quad| format!("D {} .\n", quad.join(" "))).collect()
}

/// Only the patch goes to stdout.
fn show(
    client: &Client,
    found @ Mentions { version, terms, quads, batches, .. }: &Mentions,
) -> anyhow::Result<()> {
    let place = client.draft().map_or_else(|| format!("Version {version}"), |name| format!("Draft {name}"));
    print(patch_of(found).trim_end())?;
    eprintln!("\n{place} has these {} triples about {}.", count(quads.len() as u64), terms.join(", "));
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
