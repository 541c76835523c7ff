//! Asks one place what it has of any number of terms, in requests that a node takes.

use std::collections::BTreeSet;
use std::iter;

use serde::Serialize;
use serde_json::json;
use tessera_api::{Lead, Mentions};
use tessera_client::{Client, Method};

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

/// A version before the latest.
#[derive(Clone, Copy, PartialEq)]
pub enum Earlier {
    /// It is to outlive the purge.
    Tagged(u64),
    /// The purge will drop it.
    Kept(u64),
}

/// How a place is asked.
#[derive(Clone, Copy)]
pub struct Asking {
    pub choice: Option<Unclear>,
    pub earlier: Option<Earlier>,
}

/// What one closure has of some `terms` and their `leads`, but for the `spared` nodes. Its lists are sorted.
pub fn mentions(
    client: &Client,
    terms: &BTreeSet<String>,
    (leads, spared): (&BTreeSet<Lead>, &BTreeSet<String>),
    Asking { choice, earlier }: Asking,
) -> anyhow::Result<Mentions> {
    let given = Vec::from_iter(terms.iter().map(|it| json!(it)).chain(leads.iter().map(|it| json!(it))));
    let spared = Vec::from_iter(spared.iter().map(|it| json!({ "spared": it })));
    let options = [("unclear", choice != Some(Unclear::Keep)), ("take", choice == Some(Unclear::Erase))];
    let version = earlier.map(|it| match it {
        Earlier::Tagged(version) => [("tagged", version)],
        Earlier::Kept(version) => [("kept", version)],
    });
    let mut all = Mentions::default();
    for given in portions(&given) {
        let found: Mentions = client.call(Method::POST, &["admin", "mentions"], |it| {
            it.query(&options).query(version.as_slice().as_flattened()).json(&[given, &spared].concat())
        })?;
        (all.version, all.cluster, all.earlier) = (found.version, found.cluster, found.earlier);
        (all.needs_rebuild, all.corrected) = (found.needs_rebuild, found.corrected);
        merge(&mut all.leads, found.leads);
        merge(&mut all.shared, found.shared);
        merge(&mut all.doubted, found.doubted);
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
    let is_theirs =
        |term: &String| all.leads.binary_search_by(|it| it.term.cmp(term)).is_ok() || terms.contains(term);
    all.doubted.retain(|it| !is_theirs(it));
    all.unclear.retain(|quad| all.quads.binary_search(quad).is_err());
    all.further_links
        .retain(|quad| [&all.quads, &all.unclear].iter().all(|it| it.binary_search(quad).is_err()));
    all.batches.sort_by_key(|it| it.batch.sequence);
    all.batches.dedup();
    Ok(all)
}

pub fn merge<T: Ord>(all: &mut Vec<T>, more: Vec<T>) {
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
