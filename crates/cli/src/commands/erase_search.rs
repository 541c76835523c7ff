//! Finds what `tessera erase` is to delete: all names of a person, in the latest version, in every draft and in every tagged version.

use std::collections::BTreeSet;
use std::iter;

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use tessera_api::{Draft, Mentions};
use tessera_client::{Client, Error, Method};

use crate::exit::bad_input;
use crate::progress::Progress;

/// What a node takes in one request.
const REQUEST_BYTES_MAX: usize = 2 << 20;

/// What becomes of the linked nodes, which may be the person's records or may be about others.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Unclear {
    /// Delete only their triples that name the terms
    Keep,
    /// Delete all their triples, and those of the blank nodes below them
    Erase,
}

/// Where a person is.
pub struct Found {
    /// Its terms, its records and its links to unclear nodes are those of the drafts too.
    pub live: Mentions,
    /// What each draft brings itself, with a client for that draft.
    pub drafts: Vec<(Client, Mentions)>,
    /// What a purge would keep in each tagged version.
    pub tagged: Vec<Mentions>,
    /// The names of the drafts whose releases later ones have overtaken. They lie on heads that may lack the links to their records.
    pub overtaken: BTreeSet<String>,
}

/// A tagged version may have a wrong link that has been corrected since. So the operator decides whether what only it links goes from
/// the other places too.
pub fn search(
    client: &Client,
    terms: &[String],
    (unclear, tags): (Option<Unclear>, &BTreeSet<u64>),
    outcome: &str,
) -> anyhow::Result<Found> {
    let mut seen = BTreeSet::new();
    let (all, mut today, further) = loop {
        let all = search_everywhere(client, terms, client.drafts()?, (unclear, tags), outcome)?;
        if tags.is_empty() || unclear == Some(Unclear::Erase) || all.untagged_quads().is_empty() {
            return Ok(all);
        }
        let today = search_everywhere(client, terms, client.drafts()?, (unclear, &BTreeSet::new()), outcome)?;
        let further = BTreeSet::from_iter(
            all.untagged_quads().difference(&today.untagged_quads()).map(|it| it.join(" ")),
        );
        if further.is_empty() {
            return Ok(all);
        }
        // A write between the two searches makes a difference too, but not the same one twice.
        if !further.is_disjoint(&seen) {
            break (all, today, further);
        }
        seen = further;
    };
    if unclear.is_none() {
        further.iter().for_each(|quad| eprintln!("{quad} ."));
        return Err(bad_input(format!(
            "{outcome}, as only a tagged version links the triples above with these terms. They may be the person's, or the link \
             may have been wrong. Say --unclear keep or --unclear erase"
        )));
    }
    for found in all.tagged {
        today.live.unknown.retain(|term| found.terms.binary_search(term).is_err());
        today.tagged.push(Mentions { owned: Vec::new(), ..found });
    }
    Ok(today)
}

impl Found {
    fn untagged_quads(&self) -> BTreeSet<&Vec<String>> {
        self.drafts.iter().map(|it| &it.1).chain([&self.live]).flat_map(|it| &it.quads).collect()
    }
}

/// An alias or a record from one place is looked for in all others. Each of the drafts with these `names` first gets the latest version as its base, as the purge would give it.
/// If one cannot be searched, the error begins with the `outcome`.
fn search_everywhere(
    client: &Client,
    terms: &[String],
    names: Vec<Draft>,
    (unclear, tags): (Option<Unclear>, &BTreeSet<u64>),
    outcome: &str,
) -> anyhow::Result<Found> {
    let mut live = mentions(client, terms, &[], (unclear, None))?;
    tessera_failpoints::failpoint("erase-before-drafts");
    let mut wanted = BTreeSet::from_iter(terms.iter().cloned());
    let (mut records, mut overtaken) = (BTreeSet::new(), BTreeSet::new());
    loop {
        wanted.extend(live.terms.iter().filter(fits_a_request).cloned());
        let (asked, known, mut drafts) =
            (Vec::from_iter(wanted.clone()), Vec::from_iter(records.clone()), Vec::new());
        for Draft { draft: name, .. } in &names {
            let draft = client.in_draft(name)?;
            let run = super::run::publish(&draft, false, &Progress::start(), |_| {});
            // A draft whose release has been overtaken cannot be read, but its closure still has all that it brings.
            let is_overtaken =
                run.as_ref().is_err_and(|it| it.downcast_ref().and_then(Error::status) == Some(409));
            overtaken.extend(is_overtaken.then(|| name.clone()));
            let found = match run {
                Err(error) if !is_overtaken => Err(error),
                _ => mentions(&draft, &asked, &known, (unclear, None)),
            };
            if found.is_err()
                && let mut open = client.drafts()?
                && open.iter().all(|it| it.draft != *name)
            {
                // What it brought may be live now. Later drafts are left to the search after the block, or a busy job could keep this one from ending.
                open.retain(|it| names.iter().any(|listed| listed.draft == it.draft));
                return search_everywhere(client, terms, open, (unclear, tags), outcome);
            }
            let found = found.with_context(|| {
                format!("{outcome}, as draft {name} cannot be searched. Try again, or discard it")
            })?;
            wanted.extend(found.terms.iter().filter(fits_a_request).cloned());
            drafts.push((draft, found));
        }
        let mut tagged = Vec::new();
        for &version in tags {
            let found = mentions(client, &asked, &known, (unclear, Some(version))).with_context(|| {
                format!("{outcome}, as version {version} cannot be searched. Try again, or delete its tag")
            })?;
            wanted.extend(found.terms.iter().filter(fits_a_request).cloned());
            tagged.push(found);
        }
        let places = Vec::from_iter(drafts.iter().map(|(_, found)| found).chain(&tagged).chain([&live]));
        // What every place has found by itself need not be asked for again.
        let is_news = |record: &[String; 2]| {
            !records.is_empty() || places.iter().any(|found| found.owned.binary_search(record).is_err())
        };
        let found = Vec::from_iter(records_in(&places, unclear).into_iter().filter(|_| places.len() > 1));
        if found.iter().any(is_news) || wanted.len() > asked.len() {
            records.extend(found);
        }
        if wanted.len() > asked.len() || records.len() > known.len() {
            let unknown = live.unknown;
            live = Mentions {
                unknown,
                ..mentions(
                    client,
                    &Vec::from_iter(wanted.clone()),
                    &Vec::from_iter(records.clone()),
                    (unclear, None),
                )?
            };
            continue;
        }
        for (
            _,
            Mentions { quads, unclear, further_links, drafted_graphs, terms, records, without_key, .. },
        ) in &mut drafts
        {
            let graph = |quad: &[String]| {
                quad.get(3).map_or(tessera_rdf::UNNAMED_GRAPH.into(), |it| it[1..it.len() - 1].to_owned())
            };
            for (own, live) in [(quads, &live.quads), (unclear, &live.unclear)] {
                own.retain(|quad| live.binary_search(quad).is_err() || drafted_graphs.covers(&graph(quad)));
            }
            merge(&mut live.further_links, further_links.clone());
            merge(&mut live.terms, terms.clone());
            merge(&mut live.without_key, without_key.clone());
            merge(&mut live.records, records.clone());
        }
        for found in &tagged {
            merge(&mut live.terms, found.terms.clone());
            merge(&mut live.without_key, found.without_key.clone());
            merge(&mut live.further_links, found.further_links.clone());
            live.unknown.retain(|term| found.terms.binary_search(term).is_err());
        }
        merge(&mut live.owned, known);
        // An earlier command may have erased it, and named the longer term that is now given too. So it is no misspelling.
        let is_spelt_out = |term: &str| {
            let iri = term.strip_prefix('<').and_then(|it| it.strip_suffix('>'));
            let has_it = |other: &String| {
                iri.is_some_and(|iri| {
                    other
                        .split(iri)
                        .skip(1)
                        .any(|rest| !rest.starts_with(|it: char| it.is_ascii_alphanumeric()))
                })
            };
            terms.iter().any(|other| has_it(other) && !live.unknown.contains(other))
        };
        let unknown = live.unknown.iter().filter(|term| !is_spelt_out(term)).cloned().collect();
        let live = Mentions { unknown, ..live };
        return Ok(Found { live, drafts, tagged, overtaken });
    }
}

/// The IRI of each record that goes under a `choice`, after the term that it belongs to.
pub fn records_in(places: &[&Mentions], choice: Option<Unclear>) -> BTreeSet<[String; 2]> {
    let unclear = places.iter().flat_map(|found| &found.unclear).filter(|_| choice == Some(Unclear::Erase));
    let nodes = BTreeSet::from_iter(unclear.map(|quad| &quad[0]).filter(|it| it.starts_with('<')));
    let terms = BTreeSet::from_iter(places.iter().flat_map(|found| &found.terms));
    let links = places.iter().flat_map(|found| &found.quads).filter(|quad| nodes.contains(&quad[0]));
    let record = |quad: &Vec<String>| {
        let datatype = quad[2].rsplit_once("^^").map(|it| it.1).filter(|_| !terms.contains(&quad[2]));
        Some([datatype.unwrap_or(&quad[2]).to_owned(), quad[0].clone()]).filter(|it| terms.contains(&it[0]))
    };
    let linked = places
        .iter()
        .flat_map(|found| &found.quads)
        .filter(|quad| terms.contains(&quad[0]) && nodes.contains(&quad[2]));
    let owned = places
        .iter()
        .flat_map(|found| &found.owned)
        .cloned()
        .chain(linked.map(|quad| [0, 2].map(|at| quad[at].clone())));
    let mut all = BTreeSet::from_iter(links.filter_map(record).chain(owned));
    // The others are aliases of those, or only a release has linked them.
    let others = &nodes - &all.iter().map(|[_, record]| record).collect();
    let owner = terms.iter().find(|it| it.starts_with('<')).or(terms.first());
    all.extend(Vec::from_iter(others.into_iter().map(|it| [*owner.unwrap_or(&it), it].map(String::clone))));
    all.into_iter().filter(fits_a_request).collect()
}

/// What one closure has of any number of terms, and of some `records` that are known to be theirs. That is the one for a `tagged` version, if there is one. Its lists are sorted.
pub fn mentions(
    client: &Client,
    terms: &[String],
    records: &[[String; 2]],
    (unclear, tagged): (Option<Unclear>, Option<u64>),
) -> anyhow::Result<Mentions> {
    let terms = Vec::from_iter(terms.iter().map(|it| json!(it)).chain(records.iter().map(|it| json!(it))));
    let (mut all, options) = (Mentions::default(), [("unclear", unclear != Some(Unclear::Keep))]);
    for terms in portions(&terms) {
        let found: Mentions = client.call(Method::POST, &["admin", "mentions"], |it| {
            it.query(&options).query(&[("tagged", tagged)]).json(terms)
        })?;
        (all.version, all.cluster) = (found.version, found.cluster);
        merge(&mut all.terms, found.terms);
        merge(&mut all.quads, found.quads);
        merge(&mut all.owned, found.owned);
        merge(&mut all.undecided, found.undecided);
        merge(&mut all.without_key, found.without_key);
        merge(&mut all.unclear, found.unclear);
        merge(&mut all.further_links, found.further_links);
        merge(&mut all.drafted_graphs.0, found.drafted_graphs.0);
        merge(&mut all.only_in_batches, found.only_in_batches);
        merge(&mut all.unknown, found.unknown);
        merge(&mut all.records, found.records);
        merge(&mut all.within, found.within);
        merge(&mut all.similar, found.similar);
        all.batches.extend(found.batches);
    }
    // One portion's terms may link to another's.
    all.unclear.retain(|quad| all.quads.binary_search(quad).is_err());
    all.further_links
        .retain(|quad| [&all.quads, &all.unclear].iter().all(|it| it.binary_search(quad).is_err()));
    all.batches.sort_by_key(|it| it.batch.sequence);
    all.batches.dedup();
    Ok(all)
}

fn merge<T: Ord>(all: &mut Vec<T>, more: Vec<T>) {
    all.extend(more);
    all.sort();
    all.dedup();
}

pub fn fits_a_request(term: &(impl Serialize + ?Sized)) -> bool {
    bytes_in_request(term) <= REQUEST_BYTES_MAX
}

/// A term may have more aliases than fit one request.
pub fn portions<T: Serialize>(terms: &[T]) -> impl Iterator<Item = &[T]> {
    let mut rest = terms;
    iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = rest.iter().take_while(|term| {
            bytes += bytes_in_request(term);
            bytes <= REQUEST_BYTES_MAX / 2
        });
        rest.split_off(..fitting.count().max(1))
    })
}

fn bytes_in_request(term: &(impl Serialize + ?Sized)) -> usize {
    json!([term]).to_string().len()
}
