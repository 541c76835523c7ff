//! Finds the terms that erasures and [releases](crate::sieve) have shown to be an erased person's. The filter has only their hashes, so the
//! holders of the chunks look for those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::Setting;
use tessera_catalog::Catalog;
use tessera_node::priority::spawn_in_background;
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_rdf::erasure::{ALIAS_STEP, waypoint_iri};
use tessera_rdf::{Chunk, Kind};

use crate::Uploads;
use crate::filter::{Filter, Marks};
use crate::holders::{Holders, ReadsChunk, serve};

/// One such term that some batch still has.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
        let steps = Vec::from_iter(self.open_steps.iter().filter(has_waypoints).map(Some).chain([None]));
        let named = chunk.terms.iter().filter(|it| Kind::of(it) != Kind::Blank);
        for (term, steps) in named.flat_map(|term| steps.iter().map(move |steps| (term, *steps))) {
            let entry = steps.map_or_else(|| term.to_vec(), |it| waypoint_iri(it, term).into_bytes());
            for lists in self.lists.chunk_by(|a, b| a.0 == b.0).take_while(|_| !all.marks(&entry).is_empty())
            {
                let marks = of_owners.entry(&lists[0].0).or_insert_with(|| filter_of(lists)).marks(&entry);
                if !marks.is_empty()
                    && (steps.is_some() || !marks.contains(Marks::WAYPOINT) || marks.contains(Marks::RECORD))
                {
                    let ((owner, is_confined), term) =
                        (lists[0].0.clone(), String::from_utf8_lossy(term).into_owned());
                    found.push(LaterTerm { owner, term, marks, is_confined, steps: steps.cloned() });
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
        let nodes = &Vec::from_iter(catalog.usable_nodes());
        let tasks = chunks.iter().map(|it| (it.file, it.triples)).collect();
        let find =
            |at: usize| Find { lists: lists.clone(), open_steps: open_steps.clone(), chunk: chunks[at] };
        let found =
            Holders { node, catalog, nodes, at_once: node.config.workers }.ask_any(tasks, find).await?;
        Ok(found.into_iter().flatten().collect())
    }
}
