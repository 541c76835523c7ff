//! All that is asserted about some terms, who sent it, and where else the cluster has those terms.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::iter;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use tessera_api::{BatchKind, GraphPatterns, ListedBatch, Mentions};
use tessera_catalog::{Batch, Catalog, Chunk as Stored, Dataset};
use tessera_node::files::FileError;
use tessera_node::priority::in_background;
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_query::{Closure, Error as QueryError, Influence, Known, Mentioned};
use tessera_rdf::{Chunk, Terms, UNNAMED_GRAPH};
use tessera_rules::{RuleFile, RuleSet};
use tokio::runtime::Handle;

use super::chunks::with_chunk;
use super::entries::entries;
use super::origins::{Batches, TIME_MAX, all_batches, finder};
use super::records::{records_spelling, records_with};
use super::spellings::{Places, Spellings};
use crate::admission::Weight;
use crate::queries::Queries;
use crate::scatter::scatter;
use crate::stream::{Output, output};
use crate::versions::{VersionReader, Versions, Wanted};

/// A portion of the literals of a datatype ends when it has this much.
const PORTION_BYTES_MAX: usize = 4 << 20;
/// What it takes to look up a literal, beside its text.
const BYTES_PER_LITERAL: usize = 128;
const ANY_URI: &str = "<http://www.w3.org/2001/XMLSchema#anyURI>";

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

/// What [`Batches::mentions`] looks for, in canonical text.
#[derive(Default)]
pub struct Sought {
    /// A person's names.
    pub terms: Vec<String>,
    /// What the closure may not show to be that person's.
    pub known: Known,
    /// The person, for each waypoint among that.
    pub owners: BTreeMap<String, String>,
    /// The records among that which only releases have shown, each after the person.
    pub learnt: Vec<[String; 2]>,
    /// Those of the terms that an erasure has found before, and that are not called unknown.
    pub erased: BTreeSet<String>,
    /// Whether releases have been losing the links to any of the terms.
    pub is_any_blocked: bool,
    /// A tagged version, if it is to be sought in what a purge would keep of that.
    pub tagged: Option<u64>,
}

impl Batches {
    /// What the latest version, or a `draft`, asserts about what is sought. It is [`Mentions`] in JSON,
    /// written as the client reads it.
    pub async fn mentions(
        &self,
        queries: Arc<Queries>,
        Sought { terms: asked, known: belonging, owners, learnt, erased, is_any_blocked, tagged }: Sought,
        draft: Option<String>,
        lists_unclear: bool,
    ) -> Result<Output, Error> {
        let (node, permit) = (&self.versions.node, self.versions.admission.export().await?);
        let mut absent = BTreeSet::from_iter(asked);
        let (known, closures) = match tagged {
            Some(_) => (BTreeSet::new(), vec![None]),
            None => self.with_aliases(&absent, &draft).await?,
        };
        let catalog = node.catalog().await?;
        let (of_tag, has_batches) = (
            tagged.map(|it| catalog.closure_for_tag(it)),
            tagged.is_none_or(|it| catalog.outlived(it).is_none()),
        );
        drop(catalog);

        // No version can list the literals of a datatype, so those come from the chunks.
        let wanted = &absent | &known;
        let (mut pages, wanted) = (node.pages(node.consensus.local(), 0), Arc::new(wanted));
        let of_drafts =
            Vec::from_iter(pages.catalog.draft_batches().map(|(id, it)| (id.clone(), it.clone())));
        let (asked, inside) = (absent.clone(), Arc::new(&absent - &known));
        let mut places = Places::default();
        let (mut in_batches, mut lists) =
            in_any_batch(node, &pages.catalog, &of_drafts, [&wanted, &inside], &mut places).await?;
        while has_batches && let Some(page) = pages.next().await? {
            match in_any_batch(node, &pages.catalog, &page, [&wanted, &inside], &mut places).await {
                Ok((terms, more)) => {
                    in_batches.extend(terms);
                    lists.extend(more);
                }
                Err(error) => pages.again_after(error)?,
            }
        }
        let undecided = if is_any_blocked { with_unclear_nodes(node).await? } else { Vec::new() };

        let (versions, drafted) = (self.versions.clone(), draft.clone());
        let open = move |dataset| {
            let (versions, wanted) =
                (versions.clone(), Wanted { version: None, draft: drafted.clone(), dataset });
            async move {
                match of_tag {
                    Some(_) => versions.open_in(&versions.node.consensus.local(), of_tag),
                    None => versions.open(wanted).await,
                }
            }
        };
        let reader = open(None).await?;
        let (version, node) = (reader.name.version, node.clone());
        reader.mark_heavy();
        output(reader.replicas.cancelled.clone(), move |out| {
            let (_until_done, closure) = (permit, reader.bounded());
            let literals = literals(&node, &reader, lists);
            let (found, [unclear, links], terms) = in_background(|| {
                let terms = Vec::from_iter(&aliases_in(&closure, &wanted)? | &known);
                let mut found = closure.mentions(&terms, literals, &belonging)?;
                if !lists_unclear {
                    found.keep_unclear();
                }
                let unclear = closure.unclear(&found)?;
                Ok::<_, QueryError>((found, unclear, terms))
            })?;
            terms.iter().for_each(|term| _ = absent.remove(term));

            let mut senders = BTreeSet::new();
            for (opening, list) in [(r#"{"quads":"#, &found), (r#","unclear":"#, &unclear)] {
                out.write_all(opening.as_bytes()).map_err(Error::unavailable)?;
                senders.extend(write_quads((&node, &reader), list, tagged.is_none(), out)?);
            }
            let further_links = texts_of(&closure, &links)?;
            let find_keys = |dataset, nodes| {
                Handle::current().block_on(async { queries.keys(open(dataset).await?, nodes).await })
            };
            let (mut owned, without_key) =
                entries(&closure, (&terms, &found), &owners, (&closures, find_keys))?;
            owned.extend(learnt);
            let catalog = node.consensus.local().with_draft(draft.as_deref());
            let (batches, drafted_graphs) = list_senders(&node, &catalog, draft.as_ref(), &senders)?;

            let all = terms.iter().chain(&absent).cloned().collect();
            let (records, similar) = Handle::current().block_on(in_records(&node, &catalog, &all, &asked))?;
            let similar = similar.into_iter().chain(places.similar).collect();
            absent.retain(|term| in_batches.contains(term) || !erased.contains(term));
            let (only_in_batches, unknown) = absent.into_iter().partition(|term| in_batches.contains(term));
            let (quads, unclear, cluster) = (Vec::new(), Vec::new(), catalog.cluster);
            let rest = Mentions {
                version,
                terms,
                quads,
                unclear,
                further_links,
                owned,
                undecided,
                without_key,
                drafted_graphs,
                batches,
                only_in_batches,
                unknown,
                records,
                within: places.certain.into_iter().collect(),
                similar,
                cluster,
            };
            write_rest(rest, out)
        })
        .await
    }

    /// Those of `terms` that a `draft` has, or else the latest version or any of its datasets, with their aliases.
    /// A dataset's own rules may give aliases that no other closure has, so it also names the closures that it has asked.
    async fn with_aliases(
        &self,
        terms: &BTreeSet<String>,
        draft: &Option<String>,
    ) -> Result<(BTreeSet<String>, Vec<Option<String>>), Error> {
        let datasets = self.versions.node.catalog().await?.runs.datasets().clone();
        let (failed, sound): (Vec<_>, Vec<_>) = datasets
            .into_iter()
            .filter(|(_, it)| draft.is_none() && it.since.is_some() && it.rules.is_some())
            .partition(|(_, it)| it.failure().is_some());
        let closures = Vec::from_iter(sound.into_iter().map(|(name, _)| Some(name)).chain([None]));
        let (mut known, mut unchanged) = (BTreeSet::new(), 0);
        for dataset in closures.iter().cycle().cloned() {
            let reader = self.versions.open(Wanted { version: None, draft: draft.clone(), dataset }).await?;
            let (wanted, before) = (terms | &known, known.len());
            known.extend(reader.run(move |closure| aliases_in(closure, &wanted)).await?);
            unchanged = if known.len() == before { unchanged + 1 } else { 1 };
            if unchanged == closures.len() {
                break;
            }
        }
        for (_, dataset) in failed {
            let (reader, terms) =
                (self.versions.open(Wanted::default()).await?, Vec::from_iter(terms | &known));
            let why = dataset.failure().expect("it has failed");
            let catalog =
                self.versions.node.with_version(self.versions.node.catalog().await?, reader.version).await?;
            let rules =
                catalog.version(reader.version).map(|it| catalog.rules_of(it).clone()).unwrap_or_default();
            if reader.run(move |closure| may_give_aliases(&dataset, closure, &rules, &terms)).await? {
                return Err(Error::Conflict(format!("not all aliases can be found: {why}")));
            }
        }
        Ok((known, closures))
    }
}

/// The latest releases, live or in drafts, in which nodes have lost only their links to a blocked term.
async fn with_unclear_nodes(node: &Arc<Node>) -> Result<Vec<String>, Error> {
    let catalog = node.consensus.local();
    let (mut pages, mut latest) = (node.pages(catalog.clone(), 0), BTreeMap::new());
    while let Some(mut page) = pages.next().await? {
        page.retain(|(_, it)| it.source.kind == BatchKind::Replace && it.withdrawn.is_none());
        latest.extend(page.into_iter().map(|it| (it.1.source.graph.clone(), it)));
    }
    let all = latest.values().map(|(id, it)| (id, it)).chain(catalog.draft_batches());
    Ok(all
        .filter(|(_, it)| it.delivered_triples() > 0 && it.source.traces.unclear_nodes() > 0)
        .map(|it| it.0.clone())
        .collect())
}

/// For a `dataset` without a closure, going by that of `all` graphs, which follows the `common` rules. The dataset adds aliases only if
/// its other rules can lead to an equality, and only to terms that its graphs or its rules have.
fn may_give_aliases(
    dataset: &Dataset,
    all: &Closure,
    common: &[RuleFile],
    terms: &[String],
) -> Result<bool, QueryError> {
    let rules = dataset.rules.clone().unwrap_or_default();
    if let (Ok(common), Ok(own)) = (RuleSet::parse(common), RuleSet::parse(&rules))
        && !Influence::may_equate_more(all, &common, &own)?
    {
        return Ok(false);
    }
    let wanted = terms.iter().cloned().collect();
    let mut has_any = rules.iter().any(|file| file.has_any(&wanted).unwrap_or(true));
    let is_its_own = |quad: &Vec<String>| {
        dataset.definition.graphs.covers(quad.get(3).map_or(UNNAMED_GRAPH, |it| it.trim_matches(['<', '>'])))
    };
    all.for_each_mentioned(&all.mentions(terms, [], &Known::default())?, |quads| {
        has_any |= quads.iter().any(is_its_own);
        Ok(())
    })?;
    Ok(has_any)
}

/// A literal whose whole text is one of the IRIs counts as an alias.
fn aliases_in(closure: &Closure, terms: &BTreeSet<String>) -> Result<BTreeSet<String>, QueryError> {
    let find =
        |terms: Vec<&String>| closure.with_aliases(&Vec::from_iter(terms.into_iter().map(String::as_bytes)));
    let aliases = find(terms.iter().collect())?;
    let iris = terms.iter().chain(&aliases).filter_map(|term| term.strip_prefix('<')?.strip_suffix('>'));
    let spelt =
        BTreeSet::from_iter(iris.flat_map(|iri| [format!("\"{iri}\""), format!("\"{iri}\"^^{ANY_URI}")]));
    Ok(find(spelt.iter().collect())?.into_iter().chain(aliases).collect())
}

pub(super) fn texts_of(closure: &Closure, found: &Mentioned) -> Result<Vec<Vec<String>>, QueryError> {
    let mut all = Vec::new();
    closure.for_each_mentioned(found, |quads| {
        all.extend(quads);
        Ok(())
    })?;
    Ok(all)
}

/// Ends the object whose `quads` and `unclear` have been written.
fn write_rest(rest: Mentions, out: &mut impl Write) -> Result<(), Error> {
    let rest = serde_json::to_value(rest).map_err(Error::internal)?;
    for (name, value) in rest
        .as_object()
        .into_iter()
        .flatten()
        .filter(|(name, _)| !["quads", "unclear"].contains(&name.as_str()))
    {
        write!(out, r#","{name}":{value}"#).map_err(Error::unavailable)?;
    }
    out.write_all(b"}").map_err(Error::unavailable)
}

/// Writes what was `found` as a JSON list, and returns the batches that added any of it, if it `finds_batches`.
fn write_quads(
    (node, reader): (&Node, &VersionReader),
    found: &Mentioned,
    finds_batches: bool,
    out: &mut impl Write,
) -> Result<BTreeSet<String>, QueryError> {
    let (mut senders, mut json) = (BTreeSet::new(), serde_json::Serializer::new(out));
    let mut list = json.serialize_seq(None).map_err(io::Error::from)?;
    reader.bounded().for_each_mentioned(found, |quads| {
        if finds_batches {
            let triples =
                BTreeSet::from_iter(quads.iter().map(|quad| [0, 1, 2].map(|place| quad[place].clone())));
            let search = all_batches(node, reader.version, triples.into_iter().collect());
            let batches = Handle::current().block_on(reader.replicas.cancelled.run_until_cancelled(search));
            let batches = batches.ok_or(QueryError::Cancelled)?;
            senders.extend(batches.map_err(|error| QueryError::Unavailable(error.to_string()))?);
        }
        Ok(quads.iter().try_for_each(|quad| list.serialize_element(quad)).map_err(io::Error::from)?)
    })?;
    list.end().map_err(io::Error::from)?;
    Ok(senders)
}

/// Those of `terms` that any chunk has, even of a batch that is withdrawn or waiting, and where to ask for the literals of which they are the datatype.
/// The longer terms that have one of `inside` are added to `places`.
async fn in_any_batch(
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
fn literals(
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

/// The batches of some `senders` in their order, and the graphs that those of a `draft` reach. It blocks.
fn list_senders(
    node: &Node,
    catalog: &Arc<Catalog>,
    draft: Option<&String>,
    senders: &BTreeSet<String>,
) -> Result<(Vec<ListedBatch>, GraphPatterns), Error> {
    let batches = senders.iter().map(|id| {
        let catalog = Handle::current().block_on(node.with_batch(catalog.clone(), id))?;
        Ok(catalog.listed(id, catalog.batch(id)?))
    });
    let mut batches = batches.collect::<Result<Vec<_>, Error>>()?;
    let drafted = senders.iter().filter_map(|id| catalog.drafts.open().get(draft?)?.batch(id));
    let reached =
        |it: &Arc<Batch>| it.source.traces.reach.as_ref().map_or(vec!["*".into()], |it| it.graphs.0.clone());
    let drafted_graphs = GraphPatterns(drafted.flat_map(reached).collect());
    batches.sort_by_key(|listed| listed.batch.sequence);
    Ok((batches, drafted_graphs))
}

/// The records that have any of `all` terms or spell out one that was `asked`, and then those that have only a similar name.
async fn in_records(
    node: &Node,
    catalog: &Arc<Catalog>,
    all: &BTreeSet<String>,
    asked: &BTreeSet<String>,
) -> Result<(Vec<String>, Vec<String>), Error> {
    let mut records = records_with(node, catalog, all).await?;
    let mut spelt = records_spelling(node, catalog, &Spellings::of(asked)).await?;
    spelt.certain.retain(|it| !records.contains(it));
    records.extend(spelt.certain);
    let similar = spelt.similar.into_iter().filter(|it| !records.contains(it)).collect();
    Ok((records, similar))
}
