//! What releases have [shown](crate::sieve) to belong to erased people, but no operator has seen yet.
//!
//! It is in the records of the releases, and counts only through the heads of the sources. So it holds in a draft alone until that is
//! published, and ends with a withdrawal, or with the owner's block. A whole release keeps what its head had learnt of the records that it
//! lacks. Of the others, and of aliases, it keeps what it shows again, so a publisher can correct a wrong link. A repeated erasure makes it final.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use tessera_api::{Setting, SettingKind};
use tessera_catalog::Catalog;
use tessera_node::Error;
use tessera_rdf::erasure::waypoint_iri;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};

use super::{Change, Filter, Hash, LIST_ENTRIES_MAX, List, Marks, hash};
use crate::Uploads;

pub(super) fn setting((name, value): Change) -> Arc<Setting> {
    Arc::new(Setting { kind: SettingKind::Blocked, name, number: 1, value, seen: Default::default() })
}

impl Uploads {
    /// The filter for a write to the live graphs or to a `draft`. A `release` comes with its source's graph, and says whether it is whole.
    /// No unprotected source decides what a protected one loses.
    pub(crate) async fn filter_for(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        release: Option<(Option<&str>, bool)>,
    ) -> Result<Arc<Filter>, Error> {
        let base = self.filter(catalog);
        if base.is_empty() {
            return Ok(base);
        }
        let (sources, protection) = (self.sources(catalog, draft).await?, catalog.settings.protection());
        let (heads, release) =
            (sources.heads_that_learnt(), release.map(|it| (it.0.unwrap_or(UNNAMED_GRAPH), it.1)));
        if heads.is_empty() {
            return Ok(base);
        }
        let all = (!protection.patterns.is_empty()).then(|| sources.heads()).into_iter().flatten();
        let protected =
            BTreeSet::from_iter(all.filter(|it| protection.covers(&it.graph)).map(|it| &*it.source));
        let is_protected = |source: &str| protection.covers(source) || protected.contains(source);
        let counts = |source: &str| {
            release.is_none_or(|(graph, is_whole)| {
                !(source == graph && is_whole) && (is_protected(source) || !is_protected(graph))
            })
        };
        let lists =
            Vec::from_iter(heads.iter().filter(|it| counts(&it.graph)).flat_map(|it| it.learnt.clone()));
        let own = release.and_then(|(graph, is_whole)| Some((sources.head(graph)?.learnt.clone(), is_whole)));
        let join = move || {
            let (others, own) =
                (base.in_force(lists), own.map(|(it, is_whole)| (Arc::new(base.in_force(it)), is_whole)));
            let digest = base.digest
                ^ others.digest.rotate_left(1)
                ^ own.as_ref().map_or(0, |it| it.0.digest.rotate_left(2));
            Arc::new(Filter { paths: base.paths.clone(), digest, base: Some(base), own, ..others })
        };
        tokio::task::spawn_blocking(join).await.map_err(Error::internal)
    }
}

impl Filter {
    /// That of the catalog alone.
    pub(crate) fn base(&self) -> &Self {
        self.base.as_deref().unwrap_or(self)
    }

    /// Those of some learnt `lists` whose owners it still has.
    fn in_force(&self, lists: Vec<Arc<Setting>>) -> Self {
        let has_owner = |list: List| {
            let index = self.indexes().get(&list.key);
            index.is_some_and(|it| it.entries.binary_search_by_key(&list.entries[0].0, |it| it.0).is_ok())
        };
        Self::of(lists.into_iter().filter(|it| List::of(it).is_some_and(has_owner)), Vec::new())
    }

    /// The first steps of its paths, from which those go on.
    pub(crate) fn open_steps(&self) -> BTreeSet<String> {
        self.paths.iter().flat_map(|path| (0..path.0.len()).filter_map(|it| path.open_after(it))).collect()
    }

    /// Whether the head of the release's source has learnt anything of a `term`.
    pub(crate) fn has_learnt(&self, term: &[u8]) -> bool {
        self.own.as_ref().is_some_and(|(own, _)| !own.marks(term).is_empty())
    }

    /// Those terms of a `chunk` of which the release has to show that again. A patch takes a link back by deleting it, and nothing else
    /// of the record.
    pub(crate) fn in_doubt(&self, chunk: &Chunk) -> Vec<String> {
        let Some((_, is_whole)) = self.own.as_ref().filter(|it| !it.0.is_empty()) else { return Vec::new() };
        let (terms, mut unlinked, mut emptied) =
            (Vec::from_iter(chunk.terms.iter()), BTreeSet::new(), BTreeSet::new());
        let is_blocked = |at: u32| self.base().marks(terms[at as usize]).contains(Marks::BLOCKED);
        for &[subject, _, object] in chunk.changes().filter(|it| it.0 == Action::Delete).flat_map(|it| it.2) {
            match (is_blocked(subject), is_blocked(object)) {
                (true, _) => unlinked.insert(object as usize),
                (_, true) => unlinked.insert(subject as usize),
                _ => emptied.insert(subject as usize),
            };
        }
        let is_doubted = |at: &usize| *is_whole || (unlinked.contains(at) && !emptied.contains(at));
        let doubted =
            (0..terms.len()).filter(is_doubted).map(|at| terms[at]).filter(|it| self.has_learnt(it));
        doubted.map(|it| String::from_utf8_lossy(it).into_owned()).collect()
    }

    /// The lists for the record of a release: those of its head but for the terms in `doubt`, and its `lessons`. Each of those follows the
    /// entry that has led to it, and goes to whomever that belongs to. The same knowledge gives the same lists.
    pub(crate) fn learning(
        &self,
        lessons: &BTreeMap<String, Vec<(String, Marks)>>,
        doubt: &BTreeSet<String>,
    ) -> Vec<Arc<Setting>> {
        let (mut lists, steps) = (BTreeMap::<_, BTreeMap<Hash, Marks>>::new(), self.open_steps());
        let of_node = |key, node: &[u8]| {
            Vec::from_iter(steps.iter().map(|it| hash(key, waypoint_iri(it, node).as_bytes())))
        };
        let (mut doubted, is_whole) = (BTreeMap::new(), self.own.as_ref().is_some_and(|it| it.1));
        for List { key, entries } in self.own.iter().flat_map(|it| it.0.all_lists()) {
            let hashes = || {
                doubt
                    .iter()
                    .flat_map(|it| [vec![hash(key, it.as_bytes())], of_node(key, it.as_bytes())].concat())
                    .collect()
            };
            let doubted: &HashSet<_> = doubted.entry(key).or_insert_with(hashes);
            let has_ended = |marks: Marks| is_whole && marks.contains(Marks::BLOCKED);
            let kept = entries[1..].iter().filter(|it| !doubted.contains(&it.0) && !has_ended(it.1));
            lists.entry((key, entries[0].0)).or_default().extend(kept.copied());
        }
        for (terms, (key, owner)) in lessons.values().zip(self.owners_of(lessons.keys())) {
            let list = lists.entry((key, owner)).or_default();
            terms.iter().for_each(|(term, marks)| {
                *list.entry(hash(key, term.as_bytes())).or_default() |= *marks | Marks::LATER
            });
        }
        let mut settings = Vec::new();
        for ((key, owner), entries) in lists {
            let (signs, entries) = (of_node(key, b""), Vec::from_iter(entries));
            let is_any = entries.iter().any(|it| !signs.contains(&it.0));
            let lists =
                entries.chunks(LIST_ENTRIES_MAX).map(|some| [&[(owner, Marks::empty())], some].concat());
            settings.extend(
                lists.filter(|_| is_any).filter_map(|entries| List { key, entries }.added()).map(setting),
            );
        }
        settings
    }

    /// For each of some `entries`, the key and the hash of the term whose list has it, or else its own.
    fn owners_of<'a>(&self, entries: impl Iterator<Item = &'a String> + Clone) -> Vec<(u128, Hash)> {
        let (key, mut wanted) = (self.key_for_new_lists(), BTreeMap::new());
        let mut owners = Vec::from_iter(entries.clone().map(|it| (key, hash(key, it.as_bytes()))));
        let is_any = !owners.is_empty();
        let lists =
            self.all_lists().chain(self.base.iter().flat_map(|it| it.all_lists())).take_while(|_| is_any);
        for list in lists.filter(|it| it.entries[0].1.is_empty()) {
            let hashes = || entries.clone().map(|it| hash(list.key, it.as_bytes())).zip(0..).collect();
            let wanted: &HashMap<_, usize> = wanted.entry(list.key).or_insert_with(hashes);
            let found = list.entries.iter().filter_map(|it| wanted.get(&it.0));
            found.for_each(|&at| owners[at] = (list.key, list.entries[0].0));
        }
        owners
    }

    /// Those of its lists that belong to any of these `owners`, each after its owner.
    pub(crate) fn lists_of(&self, owners: &[String]) -> Vec<(String, Arc<Setting>)> {
        let (mut wanted, mut found) = (BTreeMap::new(), Vec::new());
        for (setting, list) in self.lists.iter().filter_map(|it| Some((it, List::of(it)?))) {
            let hashes = || owners.iter().map(|it| (hash(list.key, it.as_bytes()), it)).collect();
            let wanted: &HashMap<_, _> = wanted.entry(list.key).or_insert_with(hashes);
            found.extend(wanted.get(&list.entries[0].0).map(|it| ((*it).clone(), setting.clone())));
        }
        found
    }
}
