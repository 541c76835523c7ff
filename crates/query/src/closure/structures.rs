//! The structures of blank nodes that an edit corrects, and whether a changed one stands in their place.
//!
//! A changed structure has new labels. It is a *successor* if it hangs where the corrected one hung, and has a leaf in common with
//! it. One that differs in all that the edit has left alone is another thing, such as a new address.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use tessera_api::Hook;
use tessera_rdf::{Action, Chunk, ChunkBuilder, IdentityHash, Kind, UNNAMED_GRAPH, graph_hash, term_hash};
use tessera_store::Id;

use super::mentions::at;
use crate::error::Result;
use crate::request::quads::{StoredStanding, WhichGraphs};
use crate::{Closure, Names, View};

/// A walk goes no further than these, and then says that its structures are not whole.
const NODE_ROWS_MAX: usize = 1024;
const DEPTH_MAX: usize = 1024;
const ROWS_MAX: usize = 1 << 19;
const NODES_AT_ONCE: usize = 256;
/// Of the text of all the structures that one edit corrects.
const TEXT_BYTES_MAX: usize = 64 << 20;
/// Leaves that more nodes have than this are equally poor anchors.
const SHARERS_MAX: usize = 64;
const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
/// The highest bits of a leaf are its predicate's.
const PREDICATE_SHIFT: u32 = 40;

/// Some rows of one graph that blank nodes join.
pub(super) struct Structure {
    nodes: Vec<Id>,
    rows: Vec<([Id; 3], StoredStanding)>,
    is_whole: bool,
}

/// A structure of a source that an edit corrects.
pub struct CorrectedStructure {
    /// The IRI of its graph.
    pub graph: String,
    /// Its rows, as the source has delivered them, unless an earlier edit has masked some or they are too many.
    pub rows: Option<Chunk>,
    /// It has none if no row ties it to anything else.
    pub hook: Option<Hook>,
}

/// What a structure says to the correction of the one that hung in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Unrelated,
    Conflict,
    /// Edits have made it what the correction wants.
    Settled,
    Agreed,
}

fn is_blank(term: &[u8]) -> bool {
    term.starts_with(b"_")
}

/// The lowest bit says whether the leaf tells things apart, which a class or a link does not. Records have these, so they must never change.
fn leaf([_, predicate, object]: [&[u8]; 3]) -> u64 {
    let value = if is_blank(object) { b"_" } else { object };
    let own = IdentityHash::of(&[predicate, b" ", value]) as u64 >> (u64::BITS - PREDICATE_SHIFT);
    let is_telling = predicate != TYPE && !is_blank(object);
    term_hash(predicate) >> PREDICATE_SHIFT << PREDICATE_SHIFT | own & !1 | u64::from(is_telling)
}

/// The leaves of a [`Structure`], each with how its row stands.
pub(super) type Leaves = Vec<(u64, StoredStanding)>;

/// That of a structure with these `leaves`.
pub(super) fn verdict(Hook { kept, masked, added, .. }: &Hook, leaves: &Leaves) -> Verdict {
    let is_telling = |it: &u64| it & 1 == 1;
    let is_in = |list: &[u64], leaf: &u64| list.binary_search(leaf).is_ok();
    let is_common = |leaf: &u64| is_telling(leaf) && [kept, masked, added].iter().any(|it| is_in(it, leaf));
    let is_rival = |(leaf, standing): &(u64, StoredStanding)| {
        masked.iter().any(|it| it >> PREDICATE_SHIFT == leaf >> PREDICATE_SHIFT)
            && !(standing.edit.is_some() || is_in(kept, leaf) || is_in(added, leaf))
    };
    if kept.iter().any(is_telling) && !leaves.iter().any(|it| is_common(&it.0)) {
        Verdict::Unrelated
    } else if leaves.iter().any(|it| it.1.edit.is_some()) && !leaves.iter().any(is_rival) {
        Verdict::Settled
    } else if leaves.iter().any(is_rival) || added.iter().any(|leaf| leaves.iter().all(|it| it.0 != *leaf)) {
        Verdict::Conflict
    } else {
        Verdict::Agreed
    }
}

impl Closure {
    /// The structures of the `starts` in a `graph`. Only asserted rows can be found, and of those it follows the ones that `count`.
    fn structures(
        &self,
        graph: Id,
        starts: &[Id],
        counts: fn(&StoredStanding) -> bool,
    ) -> Result<Vec<Structure>> {
        let ends = |row: [Id; 3]| [row[0], row[2]].into_iter().filter(|it| it.kind() == Kind::Blank);
        let (mut rows_of, mut count) = (HashMap::<Id, Vec<_>>::new(), 0);
        let mut seen = HashSet::<Id>::from_iter(starts.iter().copied());
        let mut next = Vec::from_iter(seen.iter().copied());
        for _ in 0..DEPTH_MAX {
            for nodes in std::mem::take(&mut next).chunks(NODES_AT_ONCE) {
                if count >= ROWS_MAX {
                    break;
                }
                let patterns = Vec::from_iter(nodes.iter().flat_map(|it| [at(0, *it), at(2, *it)]));
                let (found, mut wanted) =
                    (self.triples(View::Asserted, &patterns, Some(NODE_ROWS_MAX))?, Vec::new());
                for (node, both) in nodes.iter().zip(found.chunks(2)) {
                    if both.iter().all(|it| it.len() < NODE_ROWS_MAX) {
                        rows_of.insert(*node, Vec::new());
                        wanted.extend(both.iter().flatten().map(|row| (*node, *row)));
                    }
                }
                let standings = self.standings(wanted.iter().map(|it| (it.1, WhichGraphs::One(graph))))?;
                for (position, _, standing) in
                    standings.into_iter().filter(|it| it.2.is_asserted() && counts(&it.2))
                {
                    let (node, row) = wanted[position];
                    rows_of.entry(node).or_default().push((row, standing));
                    next.extend(ends(row).filter(|it| seen.insert(*it)));
                    count += 1;
                }
            }
        }
        seen.clear();
        let structure = |start: &Id| {
            let mut nodes = seen.insert(*start).then(|| vec![*start])?;
            let (mut rows, mut is_whole, mut done) = (BTreeMap::new(), true, 0);
            while let Some(own) = nodes.get(done).map(|it| rows_of.get(it)) {
                (is_whole, done) = (is_whole && own.is_some(), done + 1);
                for &(row, standing) in own.into_iter().flatten() {
                    nodes.extend(ends(row).filter(|it| seen.insert(*it)));
                    rows.insert(row, standing);
                }
            }
            Some(Structure { nodes, rows: rows.into_iter().collect(), is_whole })
        };
        Ok(starts.iter().filter_map(structure).collect())
    }

    fn with_names(&self, all: &[Structure], mut take: impl FnMut(usize, &Names)) -> Result<()> {
        let keys =
            |range| <[Structure]>::iter(&all[range]).flat_map(|it| &it.rows).flat_map(|it| it.0).collect();
        self.for_each_names(View::Asserted, all.len(), self.names_bytes_max, keys, |range, names| {
            range.for_each(|it| take(it, &names));
            Ok(())
        })
    }

    /// Hands `take` the nodes and the leaves of the structure of each of the `starts`, as it is asserted in a `graph`.
    pub(super) fn for_each_leaves(
        &self,
        graph: Id,
        starts: &[Id],
        mut take: impl FnMut(&[Id], Leaves),
    ) -> Result<()> {
        for starts in starts.chunks(NODES_AT_ONCE) {
            let all = self.structures(graph, starts, |_| true)?;
            self.with_names(&all, |position, names| {
                let own = all[position].rows.iter().filter(|it| it.0[0].kind() == Kind::Blank);
                take(
                    &all[position].nodes,
                    own.map(|(row, it)| (leaf(row.map(|key| names.one(key))), *it)).collect(),
                );
            })?;
        }
        Ok(())
    }

    /// Those that the heads have, and of which the rows of an `edit` name a node.
    pub fn corrected_structures(&self, edit: &Chunk) -> Result<Vec<CorrectedStructure>> {
        let text = |row: &[u32; 3]| row.map(|at| edit.terms.get(at as usize));
        let mut by_graph = BTreeMap::<String, Vec<_>>::new();
        for (action, graph, rows) in edit.changes() {
            let rows = Vec::from_iter(rows.iter().map(text));
            if action != Action::DeleteEverywhere {
                let own = by_graph.entry(edit.graph_iri(graph).into_owned()).or_default();
                own.extend(rows.into_iter().map(|it| (action == Action::Add, it)));
                continue;
            }
            for (row, holdings) in rows.iter().zip(self.graphs_holding(&rows)?) {
                for graph in holdings.into_iter().map(|it| it.graph.unwrap_or(UNNAMED_GRAPH.into())) {
                    by_graph.entry(graph).or_default().push((false, *row));
                }
            }
        }
        let (mut found, mut bytes) = (Vec::new(), 0);
        for (iri, rows) in by_graph {
            let Some(graph) = self.key_of_iri(&iri)? else { continue };
            let mut by_label = BTreeMap::<&[u8], Vec<_>>::new();
            for row in &rows {
                let ends = [row.1[0], row.1[2]].into_iter().filter(|it| is_blank(it));
                ends.for_each(|label| by_label.entry(label).or_default().push(*row));
            }
            let starts = self.keys(View::Asserted, &Vec::from_iter(by_label.keys().copied()))?;
            let starts = Vec::from_iter(starts.into_iter().flatten());
            let mut all = self.structures(graph, &starts, |it| it.supplied_since.is_some())?;
            all.retain(|it| !it.rows.is_empty());
            let (sharers, term) = (self.sharers(&all)?, (iri != UNNAMED_GRAPH).then(|| format!("<{iri}>")));
            self.with_names(&all, |position, names| {
                let Structure { nodes, rows, is_whole } = &all[position];
                let rows =
                    rows.iter().map(|(row, _)| (row.map(|it| names.one(it)), sharers.get(row).copied()));
                let (rows, mut chunk) = (Vec::from_iter(rows), ChunkBuilder::default());
                bytes += rows.iter().flat_map(|it| it.0).map(<[u8]>::len).sum::<usize>();
                let is_kept = *is_whole && bytes <= TEXT_BYTES_MAX;
                for (row, _) in rows.iter().filter(|_| is_kept) {
                    chunk.push(Action::Add, term.as_deref().map(str::as_bytes), *row);
                }
                let named =
                    Vec::from_iter(nodes.iter().filter_map(|it| by_label.get_key_value(names.one(*it))));
                let edits = Vec::from_iter(named.iter().flat_map(|it| it.1).copied());
                let nodes = named.iter().map(|it| term_hash(it.0)).collect();
                let hook = hook(&rows, &edits, nodes).map(|it| Hook { graph: graph_hash(&iri), ..it });
                found.push(CorrectedStructure {
                    graph: iri.clone(),
                    rows: is_kept.then(|| chunk.finish()),
                    hook,
                });
            })?;
        }
        Ok(found)
    }

    /// For the leaves of those structures that nothing links to: how many nodes have the same.
    fn sharers(&self, all: &[Structure]) -> Result<HashMap<[Id; 3], usize>> {
        let loose = all.iter().filter(|it| it.rows.iter().all(|row| row.0[0].kind() == Kind::Blank));
        let leaves = loose.flat_map(|it| &it.rows).map(|it| it.0).filter(|it| it[2].kind() != Kind::Blank);
        let mut sharers = HashMap::new();
        for some in Vec::from_iter(leaves).chunks(NODES_AT_ONCE) {
            let patterns = Vec::from_iter(some.iter().map(|it| [None, Some(it[1]), Some(it[2])]));
            let found = self.triples(View::Asserted, &patterns, Some(SHARERS_MAX))?;
            sharers.extend(some.iter().copied().zip(found.iter().map(Vec::len)));
        }
        Ok(sharers)
    }
}

/// That of a structure with these `rows`, of which `edits` add or delete some. It hangs from a link to it, or else from its rarest leaf.
fn hook(rows: &[([&[u8]; 3], Option<usize>)], edits: &[(bool, [&[u8]; 3])], nodes: Vec<u64>) -> Option<Hook> {
    let own = edits.iter().filter(|it| is_blank(it.1[0]) && nodes.contains(&term_hash(it.1[0])));
    let last = BTreeMap::from_iter(own.map(|&(adds, row)| (row, adds)));
    let leaves = |adds| BTreeSet::from_iter(last.iter().filter(|it| *it.1 == adds).map(|it| leaf(*it.0)));
    let (added, masked) = (leaves(true), leaves(false));
    let kept = BTreeSet::from_iter(rows.iter().filter(|it| is_blank(it.0[0])).map(|it| leaf(it.0)));
    let link = rows.iter().map(|it| it.0).filter(|it| !is_blank(it[0])).min();
    let rank = |&(row, sharers): &([_; 3], Option<usize>)| {
        Some((masked.contains(&leaf(row)), sharers?, <[u8]>::starts_with(row[2], b"\""), row))
    };
    let anchor = link.or_else(|| rows.iter().filter_map(rank).min().map(|it| it.3))?;
    Some(Hook {
        graph: 0,
        anchor: anchor.map(term_hash),
        hangs_from_subject: link.is_some(),
        nodes,
        kept: kept.difference(&masked).copied().collect(),
        masked: masked.into_iter().collect(),
        added: added.into_iter().collect(),
    })
}
