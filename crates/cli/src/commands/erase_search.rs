//! Finds what `tessera erase` is to delete, by one set of names and records that holds in every place.
//!
//! An earlier version may have the only link to a record, or a wrong link that has been corrected since. So today's places count first:
//!
//! | a node that only earlier versions link to the person | is |
//! |---|---|
//! | and that somebody else's path leads to today | not the person's |
//! | and that somebody else's path leads to in a tag | unclear |
//! | and that would take triples from today's places | unclear |
//! | by no path, and that has triples today or in a tag | [unclear](super::erase_formerly), unless it has that link with somebody else now |
//! | as an alias, even if the person is gone, since the correction may be gone too | unclear |
//! | otherwise | the person's |
//!
//! A link that a curator has deleted leads nowhere. So a version that only edits have superseded counts only if the person is gone.

use std::collections::BTreeSet;

use tessera_api::{Lead, LeadKind, Mentions};
use tessera_client::Client;

use super::erase_formerly::formerly_linked;
use super::erase_places::{Place, Search, Searched};
use super::erase_requests::{Earlier, Unclear, merge};
use crate::exit::bad_input;
use crate::units::count;

const TERMS_LISTED_MAX: usize = 50;

/// Where a person is.
#[derive(Default)]
pub struct Found {
    /// Its terms, what it has for the filter, and its warnings are those of all places.
    pub live: Mentions,
    /// What each draft brings itself, after its name.
    pub drafts: Vec<(String, Mentions)>,
    /// What a purge would keep in each tagged version.
    pub tagged: Vec<Mentions>,
    /// The names of the drafts whose releases later ones have overtaken.
    pub overtaken: BTreeSet<String>,
    /// The nodes that some place links to the person, and that stay.
    pub spared: BTreeSet<String>,
    /// Whether a version without a tag has the person.
    pub is_in_kept: bool,
}

/// How far a search looks back.
#[derive(Clone, Copy)]
pub enum Past<'a> {
    /// At all earlier versions, of which these are to outlive the purge.
    Tags(&'a BTreeSet<u64>),
    /// At none, since an earlier search has done that, and has spared these nodes.
    Spared(&'a BTreeSet<String>),
}

/// If it cannot tell, the error begins with the `outcome`.
pub fn search(
    client: &Client,
    terms: &[String],
    (choice, past): (Option<Unclear>, Past),
    outcome: &str,
) -> anyhow::Result<Found> {
    // Later drafts are left to the search after the block, or a busy job could keep this one from ending.
    let drafts = Vec::from_iter(client.drafts()?.into_iter().map(|it| Place::Draft(it.draft)));
    let mut spared = if let Past::Spared(nodes) = past { nodes.clone() } else { BTreeSet::new() };
    loop {
        let search_today = || {
            let (terms, leads, places) = (terms.iter().cloned().collect(), BTreeSet::new(), Vec::new());
            let mut search = Search { client, choice, spared: &spared, outcome, terms, leads, places };
            search.reach([Place::Live].into_iter().chain(drafts.clone())).map(|()| search)
        };
        let mut all = search_today()?;
        let mut others = if choice == Some(Unclear::Keep) { shared_today(&all) } else { BTreeSet::new() };
        let mut unclear = Vec::new();
        if let Past::Tags(tags) = past
            && others.is_subset(&spared)
        {
            let known = all.nodes().into_iter().cloned().collect();
            let kept =
                kept_versions(&all, terms).into_iter().filter(|it| !tags.contains(it)).map(Earlier::Kept);
            all.reach(kept.chain(tags.iter().copied().map(Earlier::Tagged)).map(Place::Earlier))?;
            match (choice, formerly_linked(&all)?) {
                (Some(Unclear::Erase), (leads, _)) => all.follow(leads)?,
                (_, (_, quads)) => unclear = quads,
            }
            if Doubts::of(&all, &known).is_some() {
                // What a write has linked meanwhile is not only in the past.
                let known = search_today()?.nodes().into_iter().cloned().collect();
                let listed = all.today().flat_map(|it| &it.unclear).chain(&unclear);
                others =
                    Doubts::of(&all, &known).map_or(Ok(others), |it| it.settle(choice, listed, outcome))?;
            }
            // Only today's places can show that what a tag gives to somebody else is the person's after all.
            others.extend(all.places.iter().flat_map(|it| it.spared.difference(&known)).cloned());
        }
        others.retain(|it| !terms.contains(it));
        if others.is_subset(&spared) {
            let mut found = Found::of(all.places, terms, spared);
            merge(&mut found.live.unclear, unclear);
            return Ok(found);
        }
        spared.append(&mut others);
    }
}

/// Those that may show more about some `terms` than a `search` of today's places has.
fn kept_versions(search: &Search, terms: &[String]) -> Vec<u64> {
    let Mentions { earlier, corrected, quads, .. } = &search.places[0].found;
    let asserted = BTreeSet::from_iter(quads.iter().flatten());
    let is_any_gone = terms.iter().any(|it| !asserted.contains(it));
    earlier.iter().copied().filter(|it| is_any_gone || !corrected.contains(it)).collect()
}

fn shared_today(search: &Search) -> BTreeSet<String> {
    search.today().flat_map(|it| &it.shared).map(|it| it.term.clone()).collect()
}

/// About the nodes that only earlier versions link to the person.
struct Doubts {
    of_others: BTreeSet<String>,
    unclear: BTreeSet<String>,
    /// Today's triples that would go with those.
    quads: BTreeSet<String>,
}

impl Doubts {
    /// For a search of `all` places, of which today's have found the `known` nodes by themselves.
    fn of(all: &Search, known: &BTreeSet<String>) -> Option<Self> {
        let is_old = |term: &String| !known.contains(term);
        let old = BTreeSet::from_iter(all.nodes().into_iter().filter(|it| is_old(it)));
        let (mut unclear, mut quads) = (BTreeSet::new(), BTreeSet::new());
        for quad in all.today().flat_map(|it| &it.quads) {
            if old.contains(&quad[0]) || quad.iter().any(|it| all.terms.contains(it) && is_old(it)) {
                unclear.extend(quad.iter().filter(|it| old.contains(it)).cloned());
                quads.insert(quad.join(" "));
            }
        }
        let is_new_name =
            |it: &&Lead| it.kind == LeadKind::Alias && it.term.starts_with('<') && is_old(&it.term);
        let owners = BTreeSet::from_iter(all.leads.iter().filter(is_new_name).map(|it| &it.owner));
        let names = all.leads.iter().filter(|it| matches!(it.kind, LeadKind::Alias | LeadKind::Key(_)));
        unclear.extend(
            names.filter(|it| owners.contains(&it.owner) && is_old(&it.term)).map(|it| it.term.clone()),
        );
        let of_others = BTreeSet::from_iter(shared_today(all).into_iter().filter(|it| old.contains(it)));
        (!of_others.is_empty() || !unclear.is_empty()).then_some(Self { of_others, unclear, quads })
    }

    /// Gives the nodes to spare. The `choice` would also decide about some `others`, which are shown too.
    fn settle<'a>(
        self,
        choice: Option<Unclear>,
        others: impl Iterator<Item = &'a Vec<String>>,
        outcome: &str,
    ) -> anyhow::Result<BTreeSet<String>> {
        match choice {
            Some(Unclear::Keep) => Ok(&self.of_others | &self.unclear),
            // The doubts that are left without those come up again.
            _ if !self.of_others.is_empty() => Ok(self.of_others),
            Some(Unclear::Erase) => Ok(BTreeSet::new()),
            None => {
                self.quads
                    .into_iter()
                    .chain(others.map(|it| it.join(" ")))
                    .for_each(|quad| eprintln!("{quad} ."));
                Err(bad_input(format!(
                    "{outcome}, as only an earlier version links these terms with {}. Those may be the person's, or the link \
                     may have been wrong. Say --unclear keep or --unclear erase",
                    listed(&Vec::from_iter(self.unclear))
                )))
            }
        }
    }
}

impl Found {
    fn of(mut places: Vec<Searched>, asked: &[String], spared: BTreeSet<String>) -> Self {
        let mut all = Self { live: places.remove(0).found, spared, ..Self::default() };
        let (live, given) = (&mut all.live, BTreeSet::from_iter(asked));
        live.unknown.retain(|term| given.contains(term));
        for Searched { place, mut found, is_overtaken, .. } in places {
            // No edit reaches the blank nodes of an earlier version.
            let is_earlier = matches!(place, Place::Earlier(_));
            found.owned.retain(|[_, it]| !is_earlier || !it.starts_with("_:"));
            merge(&mut live.owned, std::mem::take(&mut found.owned));
            merge(&mut live.terms, found.terms.clone());
            if is_earlier {
                live.unknown.retain(|term| found.terms.binary_search(term).is_err());
            }
            if matches!(place, Place::Earlier(Earlier::Kept(_))) {
                all.is_in_kept |= !found.quads.is_empty();
                continue;
            }
            merge(&mut live.without_key, found.without_key.clone());
            merge(&mut live.further_links, found.further_links.clone());
            let Place::Draft(name) = place else {
                all.tagged.push(found);
                continue;
            };
            merge(&mut live.records, found.records.clone());
            merge(&mut live.shared, found.shared.clone());
            // A draft loses the live triples with its next base, unless a later release keeps it on an old one.
            let follows = !is_overtaken && found.version >= live.version;
            let Mentions { quads, unclear, drafted_graphs, .. } = &mut found;
            for (own, live) in
                [(quads, &live.quads), (unclear, &live.unclear)].into_iter().filter(|_| follows)
            {
                own.retain(|quad| live.binary_search(quad).is_err() || drafted_graphs.covers(graph_of(quad)));
            }
            all.overtaken.extend(is_overtaken.then(|| name.clone()));
            all.drafts.push((name, found));
        }
        let unknown = live.unknown.iter().filter(|term| !is_spelt_out(term, asked, &live.unknown));
        live.unknown = unknown.cloned().collect();
        all
    }
}

fn graph_of(quad: &[String]) -> &str {
    quad.get(3).map_or(tessera_rdf::UNNAMED_GRAPH, |it| &it[1..it.len() - 1])
}

/// Whether one of the `asked` that is not `unknown` has the IRI of a `term`. An earlier command may have erased that, and named the longer
/// term that is now given too. So it is no misspelling.
fn is_spelt_out(term: &str, asked: &[String], unknown: &[String]) -> bool {
    let Some(iri) = term.strip_prefix('<').and_then(|it| it.strip_suffix('>')) else { return false };
    let has_it = |other: &String| {
        other.split(iri).skip(1).any(|rest| !rest.starts_with(|it: char| it.is_ascii_alphanumeric()))
    };
    asked.iter().any(|other| has_it(other) && !unknown.contains(other))
}

/// For a message.
pub fn listed(terms: &[String]) -> String {
    match terms.split_at_checked(TERMS_LISTED_MAX) {
        Some((first, others @ [_, ..])) => {
            format!("{} and {} others", first.join(", "), count(others.len() as u64))
        }
        _ => terms.join(", "),
    }
}
