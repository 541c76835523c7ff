//! Finds the nodes whose results some changed triples can have altered, by following the shapes' paths backwards from them.
//!
//! Only the later version is read, also for deleted triples. That is enough: if validating a node goes differently in two versions,
//! there is a first changed triple that it meets, and the way from the node to that triple is the same in both.

use std::collections::HashMap;
use std::rc::Rc;

use hashbrown::HashSet;
use tessera_query::Error;
use tessera_store::{Entry, Id, Order, Span};

use crate::data::{Data, Node, Result, distinct, superclass_path};
use crate::shapes::{Constraint, Link, Path, ShapeId, Start, TYPE, Target};
use crate::targets::order;

type Nodes = HashSet<Node>;

/// The nodes that must be validated again, given the `changed` entries by subject. It is [`Error::OverLimit`] if those are too many to
/// list, or may be any.
pub(crate) fn affected(data: &Data, changed: Vec<Entry>) -> Result<Vec<Node>> {
    let mut reach = Reach {
        data,
        changed: distinct(changed),
        renamed: Nodes::new(),
        retyped: Nodes::new(),
        known: HashMap::new(),
        held: 0,
    };
    reach.renamed = reach.renamed()?;
    let classes = reach.back(&superclass_path(), &Nodes::new())?;
    reach.retyped = reach.back_along(Link::along(TYPE), &classes)?;
    let mut all = &reach.renamed | &reach.retyped;
    for &(target, term, shape) in &data.shapes.targets {
        if matches!(target, Target::SubjectsOf | Target::ObjectsOf) {
            all.extend(reach.starts(Link { predicate: Some(term), order: order(target) }));
        }
        all.extend(reach.of_shape(shape)?.iter());
        data.hold_ids(all.len())?;
    }
    Ok(distinct(all))
}

fn everything() -> Error {
    Error::OverLimit("the changes can reach any focus node".into())
}

struct Reach<'a> {
    data: &'a Data<'a>,
    /// Sorted.
    changed: Vec<Entry>,
    /// The keys that may stand for another term than they did.
    renamed: Nodes,
    /// The nodes that may be instances of other classes than they were.
    retyped: Nodes,
    known: HashMap<ShapeId, Rc<Nodes>>,
    /// How many nodes those have together.
    held: usize,
}

impl Reach<'_> {
    fn changed_under(&self, predicate: Id) -> &[Entry] {
        let Span { start, end } = Span::predicate(predicate);
        &self.changed
            [self.changed.partition_point(|&it| it < start)..self.changed.partition_point(|&it| it < end)]
    }

    /// In the canonical form, a clique that gains or loses a member may get another name. If one of the shapes' own terms is in such
    /// a clique, the shapes no longer mean what they did.
    fn renamed(&self) -> Result<Nodes> {
        let (data, aliases) = (self.data, self.changed_under(Id::ALIAS_OF));
        let renamed = Nodes::from_iter(aliases.iter().flat_map(|it| [it.key(), it.value()]).map(Node::from));
        if !renamed.is_empty() {
            let keys = Vec::from_iter(data.constants.iter().filter_map(|it| it.key()));
            let mut named = data.closure.representatives(&keys)?.into_iter().chain(keys);
            if named.any(|key| renamed.contains(&Node::from(key)))
                || data.shapes.constants.contains(tessera_rules::SAME_AS)
            {
                return Err(everything());
            }
        }
        Ok(renamed)
    }

    /// The nodes from which `link` takes a changed triple.
    fn starts(&self, link: Link) -> impl Iterator<Item = Node> {
        let changed = match link.predicate.map(|it| self.data.constants[it].key()) {
            Some(Some(predicate)) => self.changed_under(predicate),
            Some(None) => &[],
            None => &self.changed,
        };
        changed
            .iter()
            .map(move |it| if link.order == Order::BySubject { it.key() } else { it.value() }.into())
    }

    /// The nodes from which `link` takes a changed triple, or leads to a renamed node or one of `ends`.
    fn back_along(&self, link: Link, ends: &Nodes) -> Result<Nodes> {
        let entries = self.data.entries(link.reversed(), ends.iter().chain(&self.renamed).copied())?;
        Ok(entries.iter().map(|entry| entry.value().into()).chain(self.starts(link)).collect())
    }

    /// The same for any part of a `path`.
    fn back(&self, path: &Path, ends: &Nodes) -> Result<Nodes> {
        Ok(match path {
            Path::Link(link) => self.back_along(*link, ends)?,
            Path::Sequence(parts) => self.back(&parts[0], &self.back(&parts[1], ends)?)?,
            Path::Alternative(parts) => &self.back(&parts[0], ends)? | &self.back(&parts[1], ends)?,
            Path::ZeroOrOne(inner) => &self.back(inner, ends)? | ends,
            Path::OneOrMore(inner) => {
                let (mut all, mut last) = (Nodes::new(), self.back(inner, ends)?);
                while !last.is_empty() {
                    all.extend(&last);
                    self.data.hold_ids(all.len())?;
                    last = &self.back(inner, &last)? - &all;
                }
                all
            }
        })
    }

    /// The nodes whose results for `shape` may have changed, whether or not they are its focus nodes.
    fn of_shape(&mut self, shape: ShapeId) -> Result<Rc<Nodes>> {
        if let Some(known) = self.known.get(&shape) {
            return Ok(known.clone());
        }
        let (own, none) = (&self.data.shapes.shapes[shape], &Nodes::new());
        let (mut focus, mut values) = (Nodes::new(), Nodes::new());
        for (_, constraint) in &own.constraints {
            for nested in constraint.shapes() {
                values.extend(self.of_shape(nested)?.iter());
            }
            match constraint {
                Constraint::Class(_) => values.extend(&self.retyped),
                Constraint::Closed(_) => {
                    values.extend(self.starts(Link { predicate: None, order: Order::BySubject }))
                }
                Constraint::Pair(_, predicate) => {
                    focus.extend(self.back_along(Link::along(*predicate), none)?)
                }
                Constraint::Sparql(sparql) => {
                    for (start, path) in sparql.reads.as_ref().ok_or_else(everything)? {
                        let found = self.back(path, none)?;
                        match start {
                            Start::Focus => focus.extend(found),
                            Start::Value => values.extend(found),
                            Start::Anywhere if found.is_empty() && self.renamed.is_empty() => {}
                            Start::Anywhere => return Err(everything()),
                        }
                    }
                }
                _ => {}
            }
        }
        focus.extend(match &own.path {
            Some((path, _)) if !own.constraints.is_empty() => self.back(path, &values)?,
            _ => values,
        });
        self.held += focus.len();
        self.data.hold_ids(self.held)?;
        Ok(self.known.entry(shape).or_insert(focus.into()).clone())
    }
}
