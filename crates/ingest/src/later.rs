//! Finds the terms that erasures and [releases](crate::sieve) have shown to be an erased person's. The filter has only their hashes, so the
//! holders of the chunks look for those.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::Setting;
use tessera_catalog::{Catalog, FileId};
use tessera_node::priority::spawn_in_background;
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_rdf::erasure::{ALIAS_STEP, Key, waypoint_iri};
use tessera_rdf::{Chunk, Kind};
use xxhash_rust::xxh3::xxh3_128;

use crate::Uploads;
use crate::filter::{Filter, Marks};
use crate::holders::{Holders, ReadsChunk, serve};

/// One such term that some batch still has.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaterTerm {
    /// The person.
    pub owner: String,
    /// In canonical text.
    pub term: String,
    /// What the filter says of it.
    pub marks: Marks,
    /// Whether a sender has shown it who may change only some graphs, and so must not decide what the others lose.
    pub is_confined: bool,
    /// If it is a waypoint: the steps that have led to it.
    pub steps: Option<String>,
}

type OwnedList = ((String, bool), Arc<Setting>);
/// What each chunk has, by its file and its offset there.
type ByChunk = HashMap<(FileId, Option<u32>), Vec<LaterTerm>>;

/// One erasure asks for the same people many times, and then for their aliases.
const SEARCHES_KEPT: usize = 4;

/// The last searches, each by a hash of what it was for. Chunks never change, so one that is repeated reads only the new ones.
#[derive(Default)]
pub(crate) struct LastSearches(Mutex<VecDeque<(u128, ByChunk)>>);

#[derive(Clone, Serialize, Deserialize)]
struct Find {
    /// Each after its owner, and whether its sender was confined.
    lists: Arc<Vec<OwnedList>>,
    open_steps: Arc<BTreeSet<String>>,
    chunk: tessera_catalog::Chunk,
}

impl Call for Find {
    const NAME: &'static str = "filter.find";
    type Reply = Result<Vec<LaterTerm>, String>;
}

impl ReadsChunk<Vec<LaterTerm>> for Find {
    fn chunk(&self) -> tessera_catalog::Chunk {
        self.chunk
    }

    fn reply(self, rows: &Chunk) -> Vec<LaterTerm> {
        self.among(rows)
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    serve::<Find, _>(node);
}

impl Find {
    fn among(&self, chunk: &Chunk) -> Vec<LaterTerm> {
        let filter_of = |lists: &[OwnedList]| Filter::of(lists.iter().map(|it| it.1.clone()), Vec::new());
        let (all, mut of_owners, mut found) = (filter_of(&self.lists), BTreeMap::new(), Vec::new());
        let has_waypoints = |steps: &&String| !all.marks(waypoint_iri(steps, b"").as_bytes()).is_empty();
        let named = Vec::from_iter(chunk.terms.iter().filter(|it| Kind::of(it) != Kind::Blank));
        for steps in self.open_steps.iter().filter(has_waypoints).map(Some).chain([None]) {
            let waypoints = steps
                .map(|steps| Vec::from_iter(named.iter().map(|it| Key::of_waypoint(steps, it).iri_bytes())));
            let entries =
                waypoints.as_ref().map_or(named.clone(), |all| all.iter().map(|it| &it[..]).collect());
            for at in all.positions_among(&entries) {
                for lists in self.lists.chunk_by(|a, b| a.0 == b.0) {
                    let marks =
                        of_owners.entry(&lists[0].0).or_insert_with(|| filter_of(lists)).marks(entries[at]);
                    if !marks.is_empty()
                        && (steps.is_some()
                            || !marks.contains(Marks::WAYPOINT)
                            || marks.contains(Marks::RECORD))
                    {
                        let ((owner, is_confined), term) =
                            (lists[0].0.clone(), String::from_utf8_lossy(named[at]).into_owned());
                        found.push(LaterTerm { owner, term, marks, is_confined, steps: steps.cloned() });
                    }
                }
            }
        }
        found
    }
}

impl Uploads {
    /// Those of these `owners`, in any batch. No chunk is read unless the filter has any.
    pub async fn later_terms(
        &self,
        catalog: &Arc<Catalog>,
        owners: &[String],
    ) -> Result<BTreeSet<LaterTerm>, Error> {
        let filter =
            self.whole_filter(catalog, &Vec::from_iter(catalog.drafts.open().keys().cloned())).await?;
        let (open_steps, owners, node) =
            (Arc::new(&filter.open_steps() | &[ALIAS_STEP.to_owned()].into()), owners.to_vec(), &*self.node);
        let lists = spawn_in_background(move || filter.lists_of(&owners)).await.map_err(Error::internal)?;
        let mut lists = Vec::from_iter(
            lists.into_iter().map(|(owner, list, scope)| ((owner, scope.graphs.is_some()), list)),
        );
        if lists.is_empty() {
            return Ok(BTreeSet::new());
        }
        lists.sort_by_cached_key(|(owner, list)| (owner.clone(), list.name.clone()));
        lists.dedup();
        let (lists, mut pages) = (Arc::new(lists), node.pages(catalog.clone(), 0));
        let mut chunks = Vec::from_iter(catalog.draft_batches().flat_map(|(_, it)| it.chunks.clone()));
        while let Some(page) = pages.next().await? {
            chunks.extend(page.iter().flat_map(|(_, it)| &it.chunks));
        }
        let names = Vec::from_iter(lists.iter().map(|(owner, list)| (owner, &list.name)));
        let search = xxh3_128(format!("{names:?} {open_steps:?}").as_bytes());
        let place = |it: &tessera_catalog::Chunk| (it.file, it.part.map(|it| it.offset));
        let (mut all, searches) = (ByChunk::new(), &self.last_searches.0);
        {
            let (present, mut searches) =
                (HashSet::<_>::from_iter(chunks.iter().map(place)), searches.lock());
            // What a purge has erased goes from here too.
            searches.iter_mut().for_each(|it| it.1.retain(|place, _| present.contains(place)));
            all.extend(searches.iter().filter(|it| it.0 == search).flat_map(|it| it.1.clone()));
        }
        chunks.retain(|it| !all.contains_key(&place(it)));
        let nodes = &Vec::from_iter(catalog.usable_nodes());
        let tasks = chunks.iter().map(|it| (it.file, it.triples)).collect();
        let find =
            |at: usize| Find { lists: lists.clone(), open_steps: open_steps.clone(), chunk: chunks[at] };
        let found =
            Holders { node, catalog, nodes, at_once: node.config.workers }.ask_any(tasks, find).await?;
        all.extend(chunks.iter().map(place).zip(found));
        let (terms, mut searches) = (all.values().flatten().cloned().collect(), searches.lock());
        searches.retain(|it| it.0 != search);
        searches.push_front((search, all));
        searches.truncate(SEARCHES_KEPT);
        Ok(terms)
    }
}
