//! Finds the focus nodes of each shape: all those of a partition, or those among some nodes.

use std::collections::BTreeMap;

use tessera_store::{Entry, Id, Order};

use crate::data::{Data, Node, Result};
use crate::shapes::{Constant, Link, ShapeId, TYPE, Target};

/// Bounds the lists that a scan makes of one page.
const ENTRIES_AT_ONCE: usize = 1 << 15;

/// For some shapes, some of their focus nodes, each with a triple that makes it one. A node may be listed twice.
pub(crate) type Focus = BTreeMap<ShapeId, Vec<(Node, Option<[Id; 3]>)>>;

pub(crate) struct Targets<'a> {
    data: &'a Data<'a>,
    shapes: BTreeMap<(Target, Constant), Vec<ShapeId>>,
}

impl<'a> Targets<'a> {
    pub fn new(data: &'a Data<'a>) -> Self {
        let mut shapes = BTreeMap::<_, Vec<_>>::new();
        for &(target, term, shape) in &data.shapes.targets {
            if !data.shapes.shapes[shape].constraints.is_empty() {
                shapes.entry((target, term)).or_default().push(shape);
            }
        }
        Self { data, shapes }
    }

    /// The nodes that `sh:targetNode` names and that are wanted.
    pub fn named(&self, is_wanted: impl Fn(Node) -> bool) -> Focus {
        let mut focus = Focus::new();
        for (&(_, term), shapes) in self.shapes.iter().filter(|((target, _), _)| *target == Target::Node) {
            let node = self.data.constants[term];
            shapes
                .iter()
                .filter(|_| is_wanted(node))
                .for_each(|&shape| focus.entry(shape).or_default().push((node, None)));
        }
        focus
    }

    /// The focus nodes among the sorted `nodes`.
    pub fn among(&self, nodes: &[Node]) -> Result<Focus> {
        let mut focus = self.named(|node| nodes.binary_search(&node).is_ok());
        for (target, predicate) in self.sources() {
            let entries = match (target, self.data.constants[predicate].key()) {
                (_, None) => continue,
                (Target::Class, _) => self.data.entries(Link::along(TYPE), nodes.iter().copied())?,
                (_, Some(predicate)) => self.one_entry_each(order(target), predicate, nodes)?,
            };
            self.add(target, predicate, &entries, &mut focus)?;
        }
        Ok(focus)
    }

    /// Hands `take` the nodes that the entries of one partition make focus nodes, some at a time.
    pub fn scan(&self, partition: usize, take: &mut dyn FnMut(Focus) -> Result<()>) -> Result<()> {
        for (target, predicate) in self.sources() {
            let Some(key) = self.data.constants[predicate].key() else { continue };
            self.data.closure.entries_in(self.data.view, order(target), key, partition, &mut |page| {
                page.chunks(ENTRIES_AT_ONCE).try_for_each(|entries| {
                    let mut focus = Focus::new();
                    self.add(target, predicate, entries, &mut focus)?;
                    take(focus)
                })
            })?;
        }
        Ok(())
    }

    /// The predicates whose triples make focus nodes, and how they do.
    fn sources(&self) -> Vec<(Target, Constant)> {
        let sources = self.shapes.keys().filter(|(target, _)| *target != Target::Node);
        crate::data::distinct(
            sources.map(|&(target, term)| (target, if target == Target::Class { TYPE } else { term })),
        )
    }

    /// A node may be the object of millions of triples, of which one is enough.
    fn one_entry_each(&self, order: Order, predicate: Id, nodes: &[Node]) -> Result<Vec<Entry>> {
        let pattern = |key| match order {
            Order::BySubject => [Some(key), Some(predicate), None],
            Order::ByObject => [None, Some(predicate), Some(key)],
        };
        let patterns = Vec::from_iter(nodes.iter().filter_map(|node| node.key()).map(pattern));
        let triples = self.data.closure.triples(self.data.view, &patterns, Some(1))?.into_iter().flatten();
        let entries = triples.map(|[subject, _, object]| Entry::new(predicate, subject, object));
        Ok(entries.map(|entry| if order == Order::BySubject { entry } else { entry.flipped() }).collect())
    }

    fn add(&self, target: Target, predicate: Constant, entries: &[Entry], focus: &mut Focus) -> Result<()> {
        let mut note = |term, entry: &Entry| {
            for &shape in self.shapes.get(&(target, term)).into_iter().flatten() {
                focus.entry(shape).or_default().push((entry.key().into(), Some(entry.triple(order(target)))));
            }
        };
        if target == Target::Class {
            let classes = self.data.superclasses(entries.iter().map(|entry| entry.value().into()))?;
            for (entry, classes) in entries.iter().zip(classes) {
                classes.iter().for_each(|&class| note(class, entry));
            }
        } else {
            entries.chunk_by(|one, other| one.key() == other.key()).for_each(|own| note(predicate, &own[0]));
        }
        Ok(())
    }
}

/// The order in which the focus nodes of such a target are the keys.
pub(crate) fn order(target: Target) -> Order {
    if target == Target::ObjectsOf { Order::ByObject } else { Order::BySubject }
}
