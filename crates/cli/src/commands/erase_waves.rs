//! What `tessera erase` has found, in *waves* of as many people as a node can list at once.
//!
//! The waves wait in a nameless file, so that all are checked and shown before any is deleted, and only one is in memory.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use serde::{Deserialize, Serialize};
use tessera_api::{ERASURE_PREFIX, Mentions};
use tessera_client::{Client, Method, Target};
use tessera_query::entries_of;
use tessera_rdf::Format;

use super::batches::date_and_sender;
use super::erase_filter::block_records;
use super::erase_places::status;
use super::erase_requests::{Unclear, fits_a_request};
use super::erase_search::{Found, Past, listed, search};
use crate::exit::bad_input;
use crate::output::print;
use crate::table::table;
use crate::units::count;

const TERMS_PER_WAVE_MAX: usize = 10_000;

/// What goes of some people.
#[derive(Serialize, Deserialize)]
pub struct Wave {
    asked: Vec<String>,
    pub live: Mentions,
    /// Each after its name.
    drafts: Vec<(String, Mentions)>,
    tagged: Vec<Mentions>,
    overtaken: BTreeSet<String>,
    pub spared: BTreeSet<String>,
    is_in_kept: bool,
}

pub struct Waves(File);

impl Waves {
    /// Searches for all `terms`, also in the versions that have `tags`.
    pub fn find(
        client: &Client,
        terms: &[String],
        (choice, tags): (Option<Unclear>, &BTreeSet<u64>),
    ) -> anyhow::Result<Self> {
        let (file, all) = (tempfile::tempfile()?, BTreeSet::from_iter(terms));
        let (mut out, mut left, mut size) = (BufWriter::new(&file), terms, TERMS_PER_WAVE_MAX);
        while !left.is_empty() {
            size = size.min(left.len());
            match Wave::find(client, &left[..size], &all, (choice, Past::Tags(tags))) {
                Ok(wave) => {
                    writeln!(out, "{}", serde_json::to_string(&wave)?)?;
                    left = &left[size..];
                }
                Err(error) if size > 1 && status(&error) == Some(422) => size = size.div_ceil(4),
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

impl Wave {
    /// For the terms that are `asked`, which are among `all`.
    fn find(
        client: &Client,
        asked: &[String],
        all: &BTreeSet<&String>,
        options: (Option<Unclear>, Past),
    ) -> anyhow::Result<Self> {
        let Found { mut live, mut drafts, mut tagged, overtaken, spared, is_in_kept } =
            search(client, asked, options, "nothing was erased")?;
        // The people of other waves go anyway.
        for found in drafts.iter_mut().map(|it| &mut it.1).chain(&mut tagged).chain([&mut live]) {
            found.unclear.retain(|quad| !all.contains(&quad[0]));
            found.doubted.retain(|node| !all.contains(node));
            found.leads.clear();
        }
        Ok(Self { asked: asked.to_vec(), live, drafts, tagged, overtaken, spared, is_in_kept })
    }

    fn every_place(&self) -> impl Iterator<Item = &Mentions> {
        self.drafts.iter().map(|it| &it.1).chain(&self.tagged).chain([&self.live])
    }

    /// Puts their records into the filter, from which a repeated erasure has them even if their links have gone.
    pub fn block_records(&self, client: &Client, choice: Option<Unclear>) -> anyhow::Result<()> {
        let shared = self.live.shared.iter().filter(|_| choice == Some(Unclear::Erase));
        let shared = shared.flat_map(|it| entries_of(it).into_iter().map(|term| [it.owner.clone(), term]));
        for (mut records, is_settled) in [(shared.collect(), true), (self.live.owned.clone(), false)] {
            records.retain(fits_a_request);
            block_records(client, is_settled, &records)?;
        }
        Ok(())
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
        let now =
            Self::find(client, &self.asked, &all.iter().collect(), (choice, Past::Spared(&self.spared)))?;
        let has_more = |(draft, found): (Option<&str>, &Mentions)| {
            let shown = self.places().find(|it| it.0 == draft).map_or(&[][..], |it| &it.1.quads);
            found.quads.iter().any(|quad| shown.binary_search(quad).is_err())
        };
        Ok(now.places().any(has_more)
            || (choice.is_none() && now.every_place().any(|it| unclear_in(it).next().is_some())))
    }

    /// Gives the versions that a purge may keep from now on. One that has lost its tag meanwhile is not among them.
    pub fn redact(&self, client: &Client) -> anyhow::Result<BTreeSet<u64>> {
        let mut done = BTreeSet::new();
        for found in &self.tagged {
            match (!found.quads.is_empty() || found.needs_rebuild).then(|| redact(client, found)) {
                Some(Err(error)) if status(&error) == Some(404) => {}
                outcome => done.extend(outcome.transpose().map(|_| Some(found.version))?),
            }
        }
        Ok(done)
    }

    pub fn delete(&self, client: &Client) -> anyhow::Result<()> {
        // Even an empty erasure keeps the versions before it from getting a tag.
        let live = (self.is_in_kept && self.live.quads.is_empty()).then_some((None, &self.live));
        self.places().chain(live).try_for_each(|(draft, found)| match draft {
            Some(name) => save_erasure(&client.in_draft(name)?, &patch_of(found)),
            None => save_erasure(client, &patch_of(found)),
        })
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
    let unclear = BTreeSet::from_iter(places.flat_map(unclear_in));
    if choice.is_none() && !unclear.is_empty() {
        // They are no part of the patch.
        unclear.iter().for_each(|line| eprintln!("{line}"));
        return Err(bad_input(
            "nothing was erased, as the nodes above are linked with these terms. They may be the person's records, or may be about others. \
             Say --unclear keep or --unclear erase. To erase only some, first give their paths to `tessera admin owns`, and keep the rest",
        ));
    }
    Ok(())
}

/// A line for each triple of an unclear node, and for each such node that is the subject of none.
fn unclear_in(found: &Mentions) -> impl Iterator<Item = String> {
    let of = |quads: &[Vec<String>], node: &String| quads.binary_search_by(|quad| quad[0].cmp(node)).is_ok();
    let shared = found.shared.iter().map(|it| &it.term).filter(move |it| of(&found.quads, it));
    let bare = found.doubted.iter().filter(move |it| !of(&found.unclear, it)).cloned();
    let quads = found.unclear.iter().map(|quad| format!("{} .", quad.join(" ")));
    quads.chain(bare).chain(shared.map(|it| format!("{it}, which somebody else's path leads to as well")))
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
             Send each of those releases again, without --force, and erase or keep the nodes that its refusal names",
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
