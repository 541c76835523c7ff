//! Finds some terms in the chunks of batches, and the literals of which they are the datatype, which no version can list.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, iter};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Batch, Catalog, Chunk as Stored};
use tessera_node::files::FileError;
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_query::Error as QueryError;
use tessera_rdf::{Chunk, Terms};
use tokio::runtime::Handle;

use super::chunks::with_chunk;
use super::origins::{TIME_MAX, finder};
use super::spellings::{Places, Spellings};
use crate::admission::Weight;
use crate::scatter::scatter;
use crate::versions::{VersionReader, Versions};

/// A portion of the literals of a datatype ends when it has this much.
const PORTION_BYTES_MAX: usize = 4 << 20;
/// What it takes to look up a literal, beside its text.
const BYTES_PER_LITERAL: usize = 128;

#[derive(Serialize, Deserialize)]
pub(super) struct FindTerms {
    terms: Arc<BTreeSet<String>>,
    /// Those of them that are also looked for inside other terms.
    inside: Arc<BTreeSet<String>>,
    chunks: Vec<Stored>,
}

impl Call for FindTerms {
    const NAME: &'static str = "read.find_terms";
    /// For each chunk, those of the terms that it has, those that are the datatype of one of its literals, and with the last, the other terms that spell one out.
    type Reply = Result<Vec<([BTreeSet<String>; 2], Places)>, FileError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListLiterals {
    chunk: Stored,
    datatypes: BTreeSet<String>,
    /// A position among the chunk's terms. It is the same in all copies.
    from: usize,
}

impl Call for ListLiterals {
    const NAME: &'static str = "read.list_literals";
    /// One portion, and where the next begins if there is one.
    type Reply = Result<(Terms, Option<usize>), FileError>;
}

/// Those of `terms` that any chunk has, even of a batch that is withdrawn or waiting, and where to ask for the literals of which they are the datatype.
/// The longer terms that have one of `inside` are added to `places`.
pub(super) async fn in_any_batch(
    node: &Node,
    catalog: &Catalog,
    batches: &[(String, Arc<Batch>)],
    [terms, inside]: [&Arc<BTreeSet<String>>; 2],
    places: &mut Places,
) -> Result<(BTreeSet<String>, Vec<ListLiterals>), Error> {
    let mut files = Vec::new();
    for (id, batch) in batches.iter().filter(|_| !terms.is_empty()) {
        for chunk in &batch.chunks {
            let lost = || Error::unavailable(format!("no node that is up has all of batch {id}"));
            files.push((finder(catalog, chunk.file).ok_or_else(lost)?, *chunk));
        }
    }
    let search = |holder, chunks| async move {
        let request = FindTerms { terms: terms.clone(), inside: inside.clone(), chunks };
        let to = node.consensus.latest_addressee(catalog, holder);
        let call = node.network.call(&to, &request, TIME_MAX);
        node.while_reachable(holder, call).await??
    };
    let found: Result<_, FileError> = scatter(files.iter().copied(), search).await;
    let (mut all, mut lists) = (BTreeSet::new(), Vec::new());
    for (&(_, chunk), ([terms, datatypes], longer)) in files.iter().zip(found?) {
        places.add(longer);
        all.extend(terms.into_iter().chain(datatypes.iter().cloned()));
        lists.extend((!datatypes.is_empty()).then_some(ListLiterals { chunk, datatypes, from: 0 }));
    }
    Ok((all, lists))
}

/// All the literals of these `lists`. Each portion is fetched only when it is wanted, which blocks.
pub(super) fn literals(
    node: &Node,
    reader: &VersionReader,
    mut lists: Vec<ListLiterals>,
) -> impl Iterator<Item = Result<Terms, QueryError>> {
    let (runtime, cancelled) = (Handle::current(), &reader.replicas.cancelled);
    let fetch = move |request: &ListLiterals| {
        let catalog = node.consensus.local();
        let lost = || QueryError::Unavailable(format!("no node that is up has file {}", request.chunk.file));
        let holder = finder(&catalog, request.chunk.file).ok_or_else(lost)?;
        let to = node.consensus.latest_addressee(&catalog, holder);
        let call = async { node.while_reachable(holder, node.network.call(&to, request, TIME_MAX)).await?? };
        let reply = runtime.block_on(cancelled.run_until_cancelled(call)).ok_or(QueryError::Cancelled)?;
        reply.map_err(|error: FileError| QueryError::Unavailable(error.to_string()))
    };
    iter::from_fn(move || {
        let request = lists.pop()?;
        Some(fetch(&request).map(|(portion, next)| {
            lists.extend(next.map(|from| ListLiterals { from, ..request }));
            portion
        }))
    })
}

pub(super) async fn find_terms(
    versions: Arc<Versions>,
    FindTerms { terms, inside, chunks }: FindTerms,
) -> <FindTerms as Call>::Reply {
    let (Versions { node, admission, .. }, terms) = (&*versions, &terms);
    let spellings = tokio::task::spawn_blocking(move || (!inside.is_empty()).then(|| Spellings::of(&inside)));
    let spellings = &Arc::new(spellings.await.map_err(io::Error::from)?);
    let search = |stored| async move {
        let _permit = admission.owner_permit(Weight::Wide).await;
        let (wanted, spellings) = (terms.clone(), spellings.clone());
        let within = move |chunk: Chunk| {
            let mut longer = Places::default();
            let [mut terms, mut datatypes] = [BTreeSet::new(), BTreeSet::new()];
            for term in chunk.terms.iter().filter_map(|term| str::from_utf8(term).ok()) {
                terms.extend(wanted.get(term));
                datatypes.extend(datatype_of(term).and_then(|it| wanted.get(it)));
                let likeness = Option::as_ref(&spellings).and_then(|it| it.in_text(term));
                longer.note(likeness.filter(|_| !wanted.contains(term)), || term.to_owned());
            }
            ([terms, datatypes].map(|found| found.into_iter().cloned().collect()), longer)
        };
        with_chunk(node, stored, within).await
    };
    let (mut searches, mut all) =
        (stream::iter(chunks).map(search).buffered(node.config.workers), Vec::new());
    while let Some((terms, mut longer)) = searches.try_next().await? {
        // They all go with the last chunk, so that their number does not grow with that of the chunks.
        longer.add(all.last_mut().map(|(_, earlier)| std::mem::take(earlier)).unwrap_or_default());
        all.push((terms, longer));
    }
    Ok(all)
}

pub(super) async fn list_literals(
    versions: Arc<Versions>,
    ListLiterals { chunk: stored, datatypes, from }: ListLiterals,
) -> <ListLiterals as Call>::Reply {
    let _permit = versions.admission.owner_permit(Weight::Wide).await;
    let list = move |chunk: Chunk| {
        let mut portion = Terms::default();
        for (position, term) in chunk.terms.iter().enumerate().skip(from) {
            if str::from_utf8(term).ok().and_then(datatype_of).is_some_and(|it| datatypes.contains(it)) {
                if portion.text_bytes() + portion.len() * BYTES_PER_LITERAL >= PORTION_BYTES_MAX {
                    return (portion, Some(position));
                }
                portion.push(term);
            }
        }
        (portion, None)
    };
    with_chunk(&versions.node, stored, list).await
}

/// No IRI has a quote, so the last one ends a literal's text.
fn datatype_of(term: &str) -> Option<&str> {
    term.strip_prefix('"')?.rsplit_once('"')?.1.strip_prefix("^^")
}
