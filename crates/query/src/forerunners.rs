//! What the things of one version were in an earlier one, so that their faults can be compared.
//!
//! A clique was the cliques of those of its members that the earlier version knew. A blank node that it did not know was its *twin*, if it has one: the node
//! that had its place in an equal structure of the same graph, and is gone. No node is the twin of two.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::collections::hash_map::{Entry, HashMap};

use tessera_rdf::{Kind, Relabelling, Structures};
use tessera_store::Id;

use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, Pattern, View};

const NODES_AT_ONCE: usize = 1 << 13;

/// Two versions, which need not have the same ids.
pub struct Forerunners<'a> {
    pub(crate) earlier: &'a Closure,
    later: &'a Closure,
    /// For each graph of the later version that has been looked at, unless it did not fit.
    twins: HashMap<Id, Option<Relabelling>>,
    triples_left: usize,
}

impl<'a> Forerunners<'a> {
    /// It finds twins only in as many graphs as the reader of the `earlier` one [may hold](Closure::holding_at_most).
    pub fn new(earlier: &'a Closure, later: &'a Closure) -> Self {
        Self {
            earlier,
            later,
            twins: HashMap::new(),
            triples_left: earlier.held_bytes_max / Structures::TRIPLE_BYTES,
        }
    }

    /// For each of some `terms` of [`View::Canonical`] or [`View::Asserted`], the names that its forerunners had there.
    pub fn names(&mut self, view: View, terms: &[&[u8]]) -> Result<Vec<Vec<String>>> {
        let by = if view == View::Asserted { view } else { View::Stored };
        let mut keys = self.later.keys(by, terms)?;
        if by != view {
            // An alias stands for itself, in the one triple that the canonical form has of it.
            let own = self.later.keys(view, terms)?;
            keys.iter_mut().zip(own).for_each(|(key, own)| *key = key.filter(|it| Some(*it) == own));
        }
        let (known, texts): (Vec<_>, Vec<_>) =
            keys.iter().zip(terms).filter_map(|(key, text)| Some(((*key)?, *text))).unzip();
        let before = match view {
            View::Asserted => {
                self.earlier_keys(view, &known, &texts)?.into_iter().map(BTreeSet::from_iter).collect()
            }
            _ => self.of(&known)?,
        };
        let names = self.earlier.names(view, before.iter().flatten().copied().collect())?;
        let mut before = before.iter().map(|keys| keys.iter().map(|&key| names.text(key)).collect());
        Ok(keys.iter().map(|key| key.and_then(|_| before.next()).unwrap_or_default()).collect())
    }

    /// For each of some `representatives`, those of its forerunners.
    pub(crate) fn of(&mut self, representatives: &[Id]) -> Result<Vec<BTreeSet<Id>>> {
        let mut all = vec![BTreeSet::new(); representatives.len()];
        self.later.for_each_members(representatives, |members, texts| {
            let keys =
                self.earlier_keys(View::Stored, &Vec::from_iter(members.iter().map(|it| it.1)), texts)?;
            members.iter().zip(keys).for_each(|(&(position, _), key)| all[position].extend(key));
            Ok(())
        })?;
        let merged = all.iter().filter(|keys| keys.len() > 1).flatten().copied();
        let used = self.earlier.used_among(merged)?;
        all.iter_mut().filter(|keys| keys.len() > 1).for_each(|keys| keys.retain(|key| used.contains(key)));
        Ok(all)
    }

    /// The keys that some terms, or else their twins, had in `view`.
    fn earlier_keys(&mut self, view: View, ids: &[Id], texts: &[&[u8]]) -> Result<Vec<Option<Id>>> {
        let mut keys = self.earlier.keys(view, texts)?;
        let mut new = Vec::from_iter((0..ids.len()).filter(|&at| ids[at].kind() == Kind::Blank));
        let used = self.earlier.uses(&Vec::from_iter(new.iter().map(|&at| texts[at])))?;
        let mut used = used.into_iter();
        new.retain(|_| used.next() == Some(false));
        let (patterns, mut graphs) =
            (Vec::from_iter(new.iter().flat_map(|&at| mentioning(ids[at]))), HashMap::new());
        self.later.quads(&patterns, &GraphFilter::All, None, NODES_AT_ONCE, &mut |found| {
            graphs.extend(found.into_iter().map(|(position, _, graph)| (new[position / 2], graph)));
            Ok(())
        })?;
        BTreeSet::from_iter(graphs.values()).into_iter().try_for_each(|&graph| self.pair_in(graph))?;
        let twin = |(&at, graph): (&usize, &Id)| Some((at, self.twins[graph].as_ref()?.partner(texts[at])?));
        let (positions, twins): (Vec<_>, Vec<_>) = graphs.iter().filter_map(twin).unzip();
        positions.into_iter().zip(self.earlier.keys(view, &twins)?).for_each(|(at, key)| keys[at] = key);
        Ok(keys)
    }

    fn pair_in(&mut self, graph: Id) -> Result<()> {
        let (Entry::Vacant(place), earlier, later) = (self.twins.entry(graph), self.earlier, self.later)
        else {
            return Ok(());
        };
        let left = Cell::new(self.triples_left);
        let only_in = |closure: &Closure, graph: Option<Id>, other: &Closure| {
            let mut structures = Structures::default();
            let take_room = |triples| left.get().checked_sub(triples).map(|it| left.set(it)).is_some();
            graph.map(|graph| closure.add_structures_of(graph, &mut structures, take_room)).transpose()?;
            for nodes in Vec::from_iter(structures.nodes().clone().iter()).chunks(NODES_AT_ONCE) {
                let shared = nodes.iter().zip(other.uses(nodes)?).filter(|(_, is_used)| *is_used);
                shared.for_each(|(node, _)| _ = structures.withhold(node));
            }
            Ok::<_, Error>(structures)
        };
        let before = match graph {
            Id::UNNAMED_GRAPH => Some(graph),
            _ => earlier.keys(View::Asserted, &[later.names(View::Asserted, vec![graph])?.one(graph)])?[0],
        };
        let paired = only_in(earlier, before, later)
            .and_then(|gone| Ok(Relabelling::of_move(only_in(later, Some(graph), earlier)?, gone, false)));
        match paired {
            Err(Error::OverLimit(_)) => _ = place.insert(None),
            paired => {
                place.insert(Some(paired?));
                self.triples_left = left.get();
            }
        }
        Ok(())
    }
}

fn mentioning(key: Id) -> [Pattern; 2] {
    [[Some(key), None, None], [None, None, Some(key)]]
}

impl Closure {
    /// Those of some representatives that have a triple. A term keeps its id when its last triple goes.
    fn used_among(&self, keys: impl Iterator<Item = Id>) -> Result<BTreeSet<Id>> {
        let keys = Vec::from_iter(keys);
        let found =
            self.triples(View::Stored, &Vec::from_iter(keys.iter().copied().flat_map(mentioning)), Some(1))?;
        let used = keys.into_iter().zip(found.chunks(2)).filter(|(_, it)| !it.iter().all(Vec::is_empty));
        Ok(used.map(|(key, _)| key).collect())
    }

    fn uses(&self, terms: &[&[u8]]) -> Result<Vec<bool>> {
        let keys = self.keys(View::Stored, terms)?;
        let used = self.used_among(keys.iter().flatten().copied())?;
        Ok(keys.iter().map(|key| key.is_some_and(|key| used.contains(&key))).collect())
    }
}
