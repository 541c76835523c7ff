//! What `tessera erase` has found, in *waves* of as many people as a node can list at once.
//!
//! The waves wait in a nameless file, so that all are checked and shown before any is deleted, and only one is in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use serde::{Deserialize, Serialize};
use tessera_api::{ERASURE_PREFIX, Mentions};
use tessera_client::{Client, Method, Target};
use tessera_rdf::Format;

use super::batches::date_and_sender;
use super::erase_search::{Found, Unclear, records_in, search};
use crate::exit::bad_input;
use crate::output::print;
use crate::table::table;
use crate::units::count;

const TERMS_PER_WAVE_MAX: usize = 10_000;
const TERMS_LISTED_MAX: usize = 50;

/// What goes of some people.
#[derive(Serialize, Deserialize)]
pub struct Wave {
    asked: Vec<String>,
    pub live: Mentions,
    /// Each after its name.
    drafts: Vec<(String, Mentions)>,
    tagged: Vec<Mentions>,
    overtaken: BTreeSet<String>,
    /// The IRIs of their records, each after the term that it belongs to.
    records: Vec<[String; 2]>,
}

pub struct Waves(File);

impl Waves {
    /// Searches for all `terms`, also in the versions that have `tags`.
    pub fn find(
        client: &Client,
        terms: &[String],
        options: (Option<Unclear>, &BTreeSet<u64>),
    ) -> anyhow::Result<Self> {
        let (file, all) = (tempfile::tempfile()?, BTreeSet::from_iter(terms));
        let (mut out, mut left, mut size) = (BufWriter::new(&file), terms, TERMS_PER_WAVE_MAX);
        while !left.is_empty() {
            size = size.min(left.len());
            match Wave::find(client, &left[..size], &all, options) {
                Ok(wave) => {
                    writeln!(out, "{}", serde_json::to_string(&wave)?)?;
                    left = &left[size..];
                }
                Err(error) if size > 1 && is_too_much(&error) => size = size.div_ceil(4),
                Err(error) => return Err(error),
            }
        }
        out.flush()?;
        drop(out);
        Ok(Self(file))
    }

    pub fn iter(&self) -> anyhow::Result<impl Iterator<Item = serde_json::Result<Wave>>> {
        (&self.0).rewind()?;
        Ok(BufReader::new(&self.0)
            .lines()
            .map(|line| serde_json::from_str(&line.map_err(serde_json::Error::io)?)))
    }

    pub fn for_each(&self, mut work: impl FnMut(Wave) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.iter()?.try_for_each(|wave| work(wave?))
    }
}

fn is_too_much(error: &anyhow::Error) -> bool {
    error.downcast_ref::<tessera_client::Error>().is_some_and(|it| it.status() == Some(422))
}

impl Wave {
    /// For the terms that are `asked`, which are among `all`.
    fn find(
        client: &Client,
        asked: &[String],
        all: &BTreeSet<&String>,
        (choice, tags): (Option<Unclear>, &BTreeSet<u64>),
    ) -> anyhow::Result<Self> {
        let Found { mut live, drafts, mut tagged, overtaken } =
            search(client, asked, (choice, tags), "nothing was erased")?;
        let name = |client: Client| client.draft().unwrap_or_default().to_owned();
        let mut drafts = Vec::from_iter(drafts.into_iter().map(|(client, found)| (name(client), found)));
        let mut places = Vec::from_iter(drafts.iter_mut().map(|it| &mut it.1).chain([&mut live]));
        // The people of other waves go anyway.
        let every_place = places.iter_mut().map(|it| &mut **it).chain(&mut tagged);
        every_place.for_each(|found| found.unclear.retain(|quad| !all.contains(&quad[0])));
        let mut records = BTreeSet::new();
        if choice.is_some() || places.iter().map(|it| &**it).chain(&tagged).all(|it| it.unclear.is_empty()) {
            records = take_unclear(places, choice);
            records.extend(tagged.iter_mut().flat_map(|found| take_unclear(vec![found], choice)));
        }
        Ok(Self {
            asked: asked.to_vec(),
            live,
            drafts,
            tagged,
            overtaken,
            records: records.into_iter().collect(),
        })
    }

    fn every_place(&self) -> impl Iterator<Item = &Mentions> {
        self.drafts.iter().map(|it| &it.1).chain(&self.tagged).chain([&self.live])
    }

    /// The records, and the labels of the blank nodes that go, each after the term that it belongs to. With those blocked, no edit can
    /// add to what has been found.
    pub fn to_block(&self) -> Vec<[&String; 2]> {
        let (mut neighbours, mut labels) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let is_blank = |term: &String| term.starts_with("_:");
        for quad in self.places().flat_map(|(_, found)| &found.quads) {
            // A node that stays may lose its link to the person.
            let datatype = quad[2].rsplit_once("^^").map(|it| it.1);
            let mut named = quad[1..].iter().map(String::as_str).chain(datatype);
            let is_link =
                named.any(|term| self.live.terms.binary_search_by_key(&term, |it| it.as_str()).is_ok());
            labels.extend(Some(&quad[0]).filter(|it| is_blank(it) && !is_link));
            for [from, to] in [[0, 2], [2, 0]].into_iter().filter(|[_, to]| is_blank(&quad[*to])) {
                neighbours.entry(&quad[from]).or_default().push(&quad[to]);
            }
        }
        let mut all = Vec::from_iter(self.records.iter().map(|it| it.each_ref()));
        let named = self.live.terms.iter().filter(|it| !is_blank(it)).map(|it| [it; 2]);
        let mut next = Vec::from_iter(named.chain(all.iter().copied()));
        while let Some([owner, node]) = next.pop() {
            all.extend(labels.take(node).map(|label| [owner, label]));
            next.extend(neighbours.remove(node).into_iter().flatten().map(|it| [owner, it]));
        }
        all.extend(labels.into_iter().map(|label| [&self.asked[0], label]));
        all
    }

    pub fn finds_any(&self) -> bool {
        self.every_place().any(|it| !it.quads.is_empty())
    }

    /// Stops if the operator has something to decide, and has made no `choice`.
    pub fn check_clear(&self, choice: Option<Unclear>) -> anyhow::Result<()> {
        if choice.is_none() && !self.live.without_key.is_empty() {
            return Err(bad_input(format!(
                "nothing was erased, as it is unclear whether the person would stay out: {}. \
                 To go on all the same, say --unclear keep or --unclear erase",
                without_key(&self.live)
            )));
        }
        refuse_unclear(self.every_place(), choice)
    }

    /// Those that get a patch, each after the name of its draft. The drafts come first, so that none is published with the triples once
    /// they are gone from the live graphs.
    fn places(&self) -> impl Iterator<Item = (Option<&str>, &Mentions)> {
        let drafts = self.drafts.iter().map(|(name, found)| (Some(name.as_str()), found));
        drafts.chain([(None, &self.live)]).filter(|(_, found)| !found.quads.is_empty())
    }

    fn redactions(&self) -> impl Iterator<Item = &Mentions> {
        self.tagged.iter().filter(|found| !found.quads.is_empty())
    }

    /// Says whether nothing stays that may be these people's.
    pub fn show(&self, choice: Option<Unclear>) -> anyhow::Result<bool> {
        if self.live.quads.is_empty() {
            eprintln!("Version {} asserts nothing about {}.", self.live.version, listed(&self.asked));
            eprintln!("A purge will still erase whatever has been withdrawn, deleted or replaced.");
        }
        self.places().try_for_each(|(draft, found)| show(draft, found))?;
        self.redactions().for_each(|it| show_tagged(it, &self.live));
        self.live.records.iter().for_each(|it| eprintln!("No purge reaches {it}, which will keep the name."));
        for name in &self.overtaken {
            eprintln!(
                "warning: a later release has overtaken that of draft {name}, so it may keep values of the person's records whose links have gone. \
                 Discard it, and run this again"
            );
        }
        Ok(warn_of_what_stays(&self.live, choice) && self.overtaken.is_empty())
    }

    /// Whether more than was shown has come before the block, with which the cluster has this `version`. A record's new triple could not be found once
    /// its link has been deleted. `all` are the terms of all waves.
    pub fn has_more_come(
        &self,
        client: &Client,
        (version, choice): (u64, Option<Unclear>),
        all: &[String],
    ) -> anyhow::Result<bool> {
        if version == self.live.version && client.drafts()?.is_empty() {
            return Ok(false);
        }
        let now = Self::find(client, &self.asked, &all.iter().collect(), (choice, &BTreeSet::new()))?;
        let has_more = |(draft, found): (Option<&str>, &Mentions)| {
            let shown = self.places().find(|it| it.0 == draft).map_or(&[][..], |it| &it.1.quads);
            found.quads.iter().any(|quad| shown.binary_search(quad).is_err())
        };
        Ok(now.places().any(has_more) || now.every_place().any(|it| !it.unclear.is_empty()))
    }

    pub fn redact(&self, client: &Client) -> anyhow::Result<()> {
        self.redactions().try_for_each(|found| redact(client, found))
    }

    pub fn delete(&self, client: &Client) -> anyhow::Result<()> {
        self.places().try_for_each(|(draft, found)| match draft {
            Some(name) => save_erasure(&client.in_draft(name)?, &patch_of(found)),
            None => save_erasure(client, &patch_of(found)),
        })
    }
}

fn listed(terms: &[String]) -> String {
    match terms.split_at_checked(TERMS_LISTED_MAX) {
        Some((first, others @ [_, ..])) => {
            format!("{} and {} others", first.join(", "), count(others.len() as u64))
        }
        _ => terms.join(", "),
    }
}

fn save_erasure(client: &Client, patch: &str) -> anyhow::Result<()> {
    let id = super::update::new_id(ERASURE_PREFIX.trim_end_matches('-'));
    let target = Target { is_erasure: true, ..Target::from(&id) };
    Ok(client.upload_text(target, Format::Patch, |body| body.write_all(patch.as_bytes())).map(drop)?)
}

fn redact(client: &Client, found: &Mentions) -> anyhow::Result<()> {
    let (version, patch) = (found.version.to_string(), patch_of(found));
    Ok(client.call(Method::POST, &["admin", "redactions", &version], |it| {
        it.header("content-type", Format::Patch.media_type()).body(patch.clone())
    })?)
}

/// Stops if any of the `places` has unclear nodes, and there is no `choice`.
fn refuse_unclear<'a>(
    places: impl Iterator<Item = &'a Mentions>,
    choice: Option<Unclear>,
) -> anyhow::Result<()> {
    let unclear = BTreeSet::from_iter(places.flat_map(|found| &found.unclear));
    if choice.is_none() && !unclear.is_empty() {
        // They are no part of the patch.
        unclear.iter().for_each(|quad| eprintln!("{} .", quad.join(" ")));
        return Err(bad_input(
            "nothing was erased, as the nodes above are linked with these terms. They may be the person's records, or may be about others. \
             Say --unclear keep or --unclear erase. To erase only some, first give their paths to `tessera admin owns`, and keep the rest",
        ));
    }
    Ok(())
}

/// Adds the triples of the unclear nodes to those that go. Gives the IRI of each record that goes, after the term that it belongs to.
fn take_unclear(places: Vec<&mut Mentions>, choice: Option<Unclear>) -> BTreeSet<[String; 2]> {
    let unclear = BTreeSet::from_iter(places.iter().flat_map(|found| &found.unclear));
    let records = records_in(&Vec::from_iter(places.iter().map(|it| &**it)), choice);
    // A draft may link to a record that is live. The live graphs come last.
    let of_records = places.iter().flat_map(|found| {
        let named = BTreeSet::from_iter(found.owned.iter().map(|[_, record]| record));
        let quads = if named.is_empty() { &[] } else { &found.quads[..] };
        quads.iter().filter(move |quad| named.contains(&quad[0]) || quad[0].starts_with("_:"))
    });
    let mut everywhere = Vec::from_iter(unclear.into_iter().chain(of_records).cloned());
    for found in places.into_iter().rev() {
        found.quads.append(&mut everywhere);
        found.quads.append(&mut found.unclear);
        found.quads.sort();
        found.quads.dedup();
    }
    records
}

/// Says whether nothing stays that may be the person's.
fn warn_of_what_stays(found: &Mentions, choice: Option<Unclear>) -> bool {
    if !found.without_key.is_empty() {
        eprintln!("warning: {}", without_key(found));
    }
    if !found.further_links.is_empty() {
        eprintln!(
            "warning: these stay, and are linked with a node that is linked with the terms, or are in its graph. If they are the person's too, give their path to `tessera admin owns` before erasing, \
             or erase them by name:"
        );
        found.further_links.iter().for_each(|quad| eprintln!("  {} .", quad.join(" ")));
    }
    // Nothing shows any more whom those nodes linked to, but their release does.
    let is_decided = found.undecided.is_empty() || choice == Some(Unclear::Keep);
    if !is_decided {
        eprintln!(
            "warning: nodes that linked to a blocked term stay, without that link, and may be the person's. They came in {}. \
             Once this command has been given --unclear, send each of those releases again, and then run `tessera admin purge`",
            found.undecided.join(", ")
        );
    }
    found.further_links.is_empty() && found.without_key.is_empty() && is_decided
}

fn without_key(found: &Mentions) -> String {
    format!(
        "a later release may bring back {}, since a blank node has no name to block, and no rule gives a key for it. \
         Have its sender drop it, or erase the value that identifies it too",
        found.without_key.join(", ")
    )
}

fn patch_of(found: &Mentions) -> String {
    found.quads.iter().map(|quad| format!("D {} .\n", quad.join(" "))).collect()
}

/// Only the patch goes to stdout.
fn show(
    draft: Option<&str>,
    found @ Mentions { version, terms, quads, batches, .. }: &Mentions,
) -> anyhow::Result<()> {
    let place = draft.map_or_else(|| format!("Version {version}"), |name| format!("Draft {name}"));
    print(patch_of(found).trim_end())?;
    eprintln!("\n{place} has these {} triples about {}.", count(quads.len() as u64), listed(terms));
    eprintln!("They came in these batches. Tell their senders, who still have them:");
    let rows = batches.iter().map(|listed| {
        let [saved, by] = date_and_sender(&listed.source);
        vec![listed.batch.batch.clone(), listed.source.graph.clone().unwrap_or_else(|| "-".into()), saved, by]
    });
    eprintln!("{}", table(&["batch", "graph", "saved", "by"], rows));
    Ok(())
}

/// They are no part of the patch, and only those are listed that the `live` graphs lack.
fn show_tagged(Mentions { version, quads, .. }: &Mentions, live: &Mentions) {
    let own = Vec::from_iter(quads.iter().filter(|quad| live.quads.binary_search(quad).is_err()));
    let [all, further] = [quads.len(), own.len()].map(|it| count(it as u64));
    eprintln!(
        "The tagged version {version} will be redacted by {all} triples, {further} of which are not listed above."
    );
    own.iter().for_each(|quad| eprintln!("  {} .", quad.join(" ")));
}
