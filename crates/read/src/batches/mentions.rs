//! All that is asserted about some terms, who sent it, and where else the cluster has those terms.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Arc;

use serde::Serializer;
use serde::ser::SerializeSeq;
use tessera_api::{BatchKind, GraphPatterns, LeadKind, ListedBatch, Mentions};
use tessera_catalog::{Batch, Catalog, Dataset};
use tessera_node::priority::in_background;
use tessera_node::{Error, Node};
use tessera_query::{Closure, Error as QueryError, Influence, Known, Mentioned, Whose};
use tessera_rdf::{Band, Terms, UNNAMED_GRAPH};
use tessera_rules::{RuleFile, RuleSet};
use tessera_writes::belonging::Answer;
use tokio::runtime::Handle;

use super::entries::{entries, key_leads};
use super::in_chunks::{in_any_batch, literals};
use super::origins::{Batches, all_batches};
use super::records::{records_spelling, records_with};
use super::spellings::{Places, Spellings};
use crate::queries::Queries;
use crate::stream::{Output, output};
use crate::versions::{VersionReader, Wanted};

const ANY_URI: &str = "<http://www.w3.org/2001/XMLSchema#anyURI>";

/// What [`Batches::mentions`] looks for, in canonical text.
#[derive(Default)]
pub struct Sought {
    /// A person's names.
    pub terms: BTreeSet<String>,
    /// What the closure may not show to be that person's. Its owners are among the terms.
    pub known: Known,
    /// What becomes of the unclear nodes. Without it, they are listed.
    pub answer: Option<Answer>,
    /// Those of the terms that an erasure has found before, and that are not called unknown.
    pub erased: BTreeSet<String>,
    /// Whether releases have been losing the links to any of the terms.
    pub is_any_blocked: bool,
    /// The version in which it is sought, if that is not the latest. Of a tagged one, it is what a purge would keep.
    pub earlier: Option<u64>,
    /// Whether that version is to outlive the purge. Otherwise it only shows what is whose, and no batch is read for it.
    pub is_tagged: bool,
}

impl Batches {
    /// What the latest version, or a `draft`, asserts about what is sought. It is [`Mentions`] in JSON,
    /// written as the client reads it.
    pub async fn mentions(
        &self,
        queries: Arc<Queries>,
        Sought { terms: asked, known: belonging, answer, erased, is_any_blocked, earlier, is_tagged }: Sought,
        draft: Option<String>,
    ) -> Result<Output, Error> {
        let (node, permit) = (&self.versions.node, self.versions.admission.export().await?);
        let mut absent = asked;
        let (known, closures) = match earlier {
            Some(_) => (BTreeSet::new(), vec![None]),
            None => self.with_aliases(&absent, &draft).await?,
        };
        let catalog = node.catalog().await?;
        let of_tag = earlier.map(|it| catalog.closure_for_tag(it));
        let has_batches = earlier.is_none_or(|it| is_tagged && catalog.outlived(it).is_none());
        let needs_rebuild = of_tag.is_some_and(|it| catalog.needs_rebuild(it));
        drop(catalog);

        // No version can list the literals of a datatype, so those come from the chunks.
        let (mut pages, wanted) = (node.pages(node.consensus.local(), 0), Arc::new(&absent | &known));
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
            let (found, terms) =
                in_background(|| whose(&closure, [&asked, &known], literals, (&belonging, answer)))?;
            terms.iter().for_each(|term| _ = absent.remove(term));

            let mut senders = BTreeSet::new();
            for (opening, list) in [(r#"{"quads":"#, &found.going), (r#","unclear":"#, &found.unclear)] {
                out.write_all(opening.as_bytes()).map_err(Error::unavailable)?;
                senders.extend(write_quads((&node, &reader), list, earlier.is_none(), out)?);
            }
            let further_links = texts_of(&closure, &found.further_links)?;
            let find_keys = |dataset, nodes| {
                Handle::current().block_on(async { queries.keys(open(dataset).await?, nodes).await })
            };
            let (owned, without_key) = entries(&closure, (&terms, &found), (&closures, find_keys))?;
            let catalog = node.consensus.local().with_draft(draft.as_deref());
            let (batches, drafted_graphs) = list_senders(&node, &catalog, draft.as_ref(), &senders)?;

            let all = terms.iter().chain(&absent).cloned().collect();
            let (records, similar) = Handle::current().block_on(in_records(&node, &catalog, &all, &asked))?;
            let similar = similar.into_iter().chain(places.similar).collect();
            absent.retain(|term| in_batches.contains(term) || !erased.contains(term));
            let (only_in_batches, unknown) = absent.into_iter().partition(|term| in_batches.contains(term));
            let (quads, unclear, cluster) = (Vec::new(), Vec::new(), catalog.cluster);
            let [earlier, corrected] = earlier_versions(&node.consensus.local(), version);
            let rest = Mentions {
                version,
                terms,
                quads,
                unclear,
                further_links,
                owned,
                leads: found.leads.into_iter().collect(),
                shared: found.shared.into_iter().collect(),
                doubted: found.doubted.into_iter().collect(),
                earlier,
                corrected,
                needs_rebuild,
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

/// What is theirs, and those of their names that the closure has. They were `asked` for, and other closures have given some `aliases`.
fn whose(
    closure: &Closure,
    [asked, aliases]: [&BTreeSet<String>; 2],
    literals: impl Iterator<Item = Result<Terms, QueryError>>,
    (known, answer): (&Known, Option<Answer>),
) -> Result<(Whose, Vec<String>), QueryError> {
    let mut terms = &(&aliases_in(closure, &(asked | aliases))? | aliases) - &known.spared;
    let mut found = closure.whose(&(&terms | asked), literals, (known, answer))?;
    let new = found.leads.iter().filter(|it| it.kind == LeadKind::Alias && !asked.contains(&it.term));
    terms.extend(new.map(|it| it.term.clone()));
    let terms = Vec::from_iter(terms);
    found.leads.append(&mut closure.alias_leads(asked, &terms)?);
    found.leads.extend(key_leads(closure, &terms)?.into_iter().filter(|it| !known.spared.contains(&it.term)));
    Ok((found, terms))
}

/// Those before a `version` that can be read, and then those of them whose next version has brought only edits.
fn earlier_versions(catalog: &Catalog, version: u64) -> [Vec<u64>; 2] {
    let all = catalog.kept_versions(..).chain(catalog.settings.tags().values().copied());
    let all = BTreeSet::from_iter(all.filter(|it| (1..version).contains(it)));
    let is_edit = |id: &String| catalog.batch(id).is_ok_and(|it| it.band(id) == Band::Edit);
    let next = |number: &u64| catalog.version(number + 1).filter(|it| it.withdrawn.is_empty());
    let corrected = all.iter().filter(|it| next(it).is_some_and(|it| it.batches.iter().all(is_edit)));
    [all.iter().copied().collect(), corrected.copied().collect()]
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
    all.for_each_mentioned(&all.naming(terms)?, |quads| {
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

fn texts_of(closure: &Closure, found: &Mentioned) -> Result<Vec<Vec<String>>, QueryError> {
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
