//! The data graph: one view of one version, read for many nodes at a time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::SystemTime;

use hashbrown::{HashMap, HashSet};
use tessera_query::sparql::Limits;
use tessera_query::{Closure, Error, Names, View};
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order};

use crate::shapes::{Constant, Link, Path, SUBCLASS_OF, Shapes};

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// What one item of a list may come to, with the copies that nested shapes and sorting hold.
const BYTES_PER_ITEM: usize = 256;
/// The more there are, the more of their values share a block of entries or of text.
const NODES_AT_ONCE_MAX: usize = 1 << 15;

/// A term's key, or else a constant that the version lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Node(u64);

impl From<Id> for Node {
    fn from(key: Id) -> Self {
        Self(key.bits())
    }
}

impl Node {
    const FIRST_ABSENT: u64 = 1 << Id::BITS;

    pub fn key(self) -> Option<Id> {
        (self.0 < Self::FIRST_ABSENT).then(|| Id::from_bits(self.0))
    }

    fn absent_text(self, shapes: &Shapes) -> &[u8] {
        shapes.constants[(self.0 - Self::FIRST_ABSENT) as usize].as_bytes()
    }
}

/// A node that has been reached from one in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reached {
    /// The position of that one.
    pub from: usize,
    pub node: Node,
    /// The last triple on the way, unless the way is empty.
    pub by: Option<[Id; 3]>,
}

impl Reached {
    /// The value of an `entry` in some order.
    pub fn by(from: usize, entry: Entry, order: Order) -> Self {
        Self { from, node: entry.value().into(), by: Some(entry.triple(order)) }
    }

    /// Each of `nodes`, from itself.
    pub fn starts(nodes: &[Node]) -> Vec<Self> {
        nodes.iter().enumerate().map(|(from, &node)| Self { from, node, by: None }).collect()
    }

    /// Those of a sorted list that are from one position.
    pub fn of(all: &[Self], from: usize) -> &[Self] {
        let later = &all[all.partition_point(|it| it.from < from)..];
        &later[..later.partition_point(|it| it.from == from)]
    }
}

/// Sorted, and each once.
pub(crate) fn distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

/// The texts of some nodes.
pub(crate) struct Texts<'a>(Names, &'a Shapes);

impl Texts<'_> {
    pub fn of(&self, node: Node) -> &[u8] {
        node.key().map_or_else(|| node.absent_text(self.1), |key| self.0.one(key))
    }

    pub fn string(&self, node: Node) -> String {
        String::from_utf8_lossy(self.of(node)).into_owned()
    }
}

pub(crate) struct Data<'a> {
    pub shapes: &'a Shapes,
    pub closure: &'a Closure,
    pub view: View,
    pub limits: Limits<'a>,
    pub now: SystemTime,
    /// The node of each of the shapes' constants. In the canonical form, any member of a clique names the clique.
    pub constants: Vec<Node>,
    constants_of: HashMap<Node, Vec<Constant>>,
    /// For the classes met so far, the constants among them and their superclasses.
    superclasses: RefCell<HashMap<Node, Rc<[Constant]>>>,
}

impl<'a> Data<'a> {
    pub fn new(
        shapes: &'a Shapes,
        closure: &'a Closure,
        view: View,
        limits: Limits<'a>,
        now: SystemTime,
    ) -> Result<Self> {
        // The key of a canonical name is its clique's representative.
        let by = if view == View::Canonical { View::Stored } else { view };
        let keys = closure.keys(by, &Vec::from_iter(shapes.constants.iter().map(String::as_bytes)))?;
        let node = |(key, absent): (Option<Id>, u64)| key.map_or(Node(absent), Node::from);
        let constants = Vec::from_iter(keys.into_iter().zip(Node::FIRST_ABSENT..).map(node));
        let mut constants_of = HashMap::<_, Vec<_>>::new();
        constants.iter().zip(0..).for_each(|(&node, at)| constants_of.entry(node).or_default().push(at));
        Ok(Self {
            shapes,
            closure,
            view,
            limits,
            now,
            constants,
            constants_of,
            superclasses: RefCell::default(),
        })
    }

    /// Fails if a list of so many `items` is too long to hold. The work may then be tried for fewer nodes.
    pub fn hold(&self, items: usize) -> Result<()> {
        if items > self.limits.memory_bytes / BYTES_PER_ITEM {
            return Err(Error::OverLimit(format!(
                "a focus node has more values than can be validated in {} MiB of memory",
                self.limits.memory_bytes >> 20
            )));
        }
        (self.limits.proceed)()
    }

    /// How many nodes to validate together, which leaves room for a few values of each.
    pub fn nodes_at_once(&self) -> usize {
        (self.limits.memory_bytes / BYTES_PER_ITEM / 8).clamp(1, NODES_AT_ONCE_MAX)
    }

    /// [`Data::hold`] for bare ids or entries, which are smaller.
    pub fn hold_ids(&self, ids: usize) -> Result<()> {
        self.hold(ids / 4)
    }

    pub fn kind(&self, node: Node) -> Kind {
        node.key().map_or_else(|| Kind::of(node.absent_text(self.shapes)), Id::kind)
    }

    pub fn texts(&self, nodes: impl IntoIterator<Item = Node>) -> Result<Texts<'a>> {
        let keys = nodes.into_iter().filter_map(Node::key).collect();
        Ok(Texts(
            self.closure.holding_at_most(self.limits.memory_bytes / 4).names(self.view, keys)?,
            self.shapes,
        ))
    }

    /// The entries by which `link` leads on from any of `nodes`, sorted by those.
    pub fn entries(&self, link: Link, nodes: impl IntoIterator<Item = Node>) -> Result<Vec<Entry>> {
        self.entries_where(link, nodes, |_| true)
    }

    /// The same, but only those that are wanted.
    pub fn entries_where(
        &self,
        link: Link,
        nodes: impl IntoIterator<Item = Node>,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>> {
        let predicate = link.predicate.map(|it| self.constants[it].key());
        let (mut found, keys) = (Vec::new(), nodes.into_iter().filter_map(Node::key));
        if predicate != Some(None) {
            let keys = distinct(keys.filter(|key| link.order == Order::ByObject || key.is_resource()));
            self.closure.entries_of(self.view, link.order, predicate.flatten(), &keys, &mut |page| {
                found.extend(page.into_iter().filter(&is_wanted));
                self.hold(found.len())
            })?;
        }
        found.sort_by_key(|entry| entry.key());
        Ok(found)
    }

    /// Where `path` leads from each of `starts`: sorted, and each node once for each position.
    pub fn walk(&self, path: &Path, starts: &[Reached]) -> Result<Vec<Reached>> {
        let mut ends = match path {
            Path::Link(link) => self.step(*link, starts)?,
            Path::Sequence(parts) => return self.walk(&parts[1], &self.walk(&parts[0], starts)?),
            Path::Alternative(parts) => {
                [self.walk(&parts[0], starts)?, self.walk(&parts[1], starts)?].concat()
            }
            Path::ZeroOrOne(inner) => [starts, &self.walk(inner, starts)?].concat(),
            Path::OneOrMore(inner) => {
                let (mut all, mut seen, mut last) = (Vec::new(), HashSet::new(), starts.to_vec());
                while !last.is_empty() {
                    last = self.walk(inner, &last)?;
                    last.retain(|it| seen.insert((it.from, it.node)));
                    all.extend(&last);
                    self.hold(all.len())?;
                }
                all
            }
        };
        ends.sort_unstable();
        ends.dedup_by_key(|it| (it.from, it.node));
        self.hold(ends.len()).map(|()| ends)
    }

    /// The objects that each of `nodes` has for `predicate`, as [`Data::walk`] gives them.
    pub fn objects(&self, predicate: Constant, nodes: &[Node]) -> Result<Vec<Reached>> {
        self.walk(&Path::Link(Link::along(predicate)), &Reached::starts(nodes))
    }

    fn step(&self, link: Link, starts: &[Reached]) -> Result<Vec<Reached>> {
        let entries = self.entries(link, starts.iter().map(|it| it.node))?;
        let (mut ends, mut rest, mut last) = (Vec::with_capacity(entries.len()), &entries[..], None);
        for &Reached { from, node, .. } in starts {
            // Focus nodes come in order, and then each one's entries follow those of the one before.
            if last.replace(node) >= Some(node) || rest.first().is_some_and(|it| Node::from(it.key()) < node)
            {
                rest = &entries[entries.partition_point(|it| Node::from(it.key()) < node)..];
            }
            let own;
            (own, rest) = rest.split_at(rest.iter().take_while(|it| Node::from(it.key()) == node).count());
            ends.extend(own.iter().map(|&it| Reached::by(from, it, link.order)));
            self.hold(ends.len())?;
        }
        Ok(ends)
    }

    /// For each of `classes`, the constants among it and its superclasses.
    pub fn superclasses(&self, classes: impl Iterator<Item = Node> + Clone) -> Result<Vec<Rc<[Constant]>>> {
        let mut known = self.superclasses.borrow_mut();
        let new = distinct(classes.clone().filter(|class| !known.contains_key(class)));
        in_halves(&new, &mut |new| {
            let above = self.walk(&superclass_path(), &Reached::starts(new))?;
            for own in above.chunk_by(|one, other| one.from == other.from) {
                known.insert(
                    new[own[0].from],
                    own.iter().filter_map(|it| self.constants_of.get(&it.node)).flatten().copied().collect(),
                );
            }
            Ok(())
        })?;
        Ok(classes.map(|class| known[&class].clone()).collect())
    }
}

/// `rdfs:subClassOf*`
pub(crate) fn superclass_path() -> Path {
    Path::ZeroOrOne(Path::OneOrMore(Path::Link(Link::along(SUBCLASS_OF)).into()).into())
}

/// Does `work` for all `nodes` at once or, if that is over a limit, for each half in the same way.
pub(crate) fn in_halves(nodes: &[Node], work: &mut dyn FnMut(&[Node]) -> Result<()>) -> Result<()> {
    match if nodes.is_empty() { Ok(()) } else { work(nodes) } {
        Err(Error::OverLimit(_)) if nodes.len() > 1 => {
            nodes.chunks(nodes.len().div_ceil(2)).try_for_each(|half| in_halves(half, work))
        }
        outcome => outcome,
    }
}
