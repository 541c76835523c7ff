//! Takes what has been erased out of a release, as `tessera erase` would have taken it out of the graph.
//!
//! A row that the [filter](crate::filter) stops goes as its chunk is parsed, and reaches no disk. Such a row may show that further nodes
//! belong to the erased term. Their rows may be anywhere in the release, so they go once all of it has come. Those are the
//! nodes that the release calls `owl:sameAs` one that goes, the records that the operator's [paths] lead to, the blank nodes below those
//! records that nothing else links to, and these:
//!
//! | the operator's answer | what goes too |
//! |---|---|
//! | `--unclear erase` | whatever links to the term, the blank nodes that the term links to, and the blank nodes below all those |
//! | `--unclear keep` | nothing |
//! | none | the blank nodes below the term that nothing else links to |
//!
//! The release then [records](lessons) the IRIs among them, so that they stay out of other writes too.
//!
//! A row also goes if a purge has left a [mask](crate::masks) of it. What is left depends only on the rows, the filter and those masks, and not on their order or their chunks.

mod claims;
mod lessons;
mod paths;
mod rows;
mod sharing;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::Filtered;
use tessera_node::Error;
use tessera_rdf::erasure::{Key, leads_to_class};
use tessera_rdf::{Chunk, ChunkBuilder, Kind};
use tessera_writes::Masks;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::claims::Claims;
use self::lessons::Trail;
use self::paths::{Link, Reached, Steps};
use self::rows::without;
use crate::blocking::stopping_term;
use crate::filter::{Filter, Marks};
use crate::keys::Begun;

/// The cell of a list is no record of its member.
const FIRST: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#first>";
const SAME_AS: &[u8] = b"<http://www.w3.org/2002/07/owl#sameAs>";
/// One node in a set that may have to grow.
const NODE_BYTES: u64 = 64;

/// Nodes, by a hash with a random seed.
type Nodes = HashSet<u128>;

/// The filter at work on one release.
#[derive(Clone)]
pub(crate) struct Sieve {
    filter: Arc<Filter>,
    masks: Arc<Masks>,
    steps: Steps,
    seed: u64,
    nodes_max: usize,
    found: Arc<Mutex<Found>>,
    deletions: Arc<Mutex<ChunkBuilder>>,
}

/// What a sieve knows so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Found {
    filtered: Filtered,
    /// The nodes that are the same as a marked term, with its marks.
    aliases: HashMap<u128, Marks>,
    /// The records, whose rows go.
    records: Nodes,
    /// The nodes whose rows go by the operator's answer, with all that is below them.
    going: Nodes,
    /// Whether any of either kind is an IRI.
    has_iris: bool,
    /// The blank nodes whose rows go unless they are `shared`.
    hanging: Nodes,
    shared: Nodes,
    /// The nodes that link to a term for which there is no answer, and the IRIs that only it links to.
    unclear: Nodes,
    claims: Claims,
    reached: Reached,
    /// Those of the rows that have gone, by which a path may yet go on.
    links: Vec<Link>,
    /// The beginnings of keys that blank nodes have.
    keys: BTreeSet<(u128, Key)>,
    trail: Trail,
}

/// One look at each chunk of a release that has come whole.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pass {
    /// Goes on with the keys that blank nodes have begun.
    Key,
    /// Takes out the rows that the filter would stop if it had the aliases.
    Alias,
    /// Follows the paths beyond their first steps.
    Follow,
    /// Finds out which IRIs only erased terms link to.
    Claim,
    /// Finds the aliases of the nodes that go, and the blank nodes below them.
    Descend,
    /// Finds those of them that something else links to.
    Share,
    /// Takes their rows out.
    Remove,
}

impl Sieve {
    /// It keeps track of no more nodes than fit `memory_bytes`.
    pub fn new(filter: Arc<Filter>, masks: Arc<Masks>, memory_bytes: u64) -> Self {
        let nodes_max = (memory_bytes / NODE_BYTES) as usize;
        Self {
            steps: Steps::of(&filter.paths),
            filter,
            masks,
            seed: fastrand::u64(..),
            nodes_max,
            found: Arc::default(),
            deletions: Arc::default(),
        }
    }

    fn node(&self, term: &[u8]) -> u128 {
        xxh3_128_with_seed(term, self.seed)
    }

    /// What has been left out so far, if anything.
    pub fn filtered(&self) -> Option<Filtered> {
        let found = self.found.lock();
        let unclear = found.unclear.iter().filter(|it| !found.goes(it) && !found.aliases.contains_key(it));
        Some(Filtered { unclear: unclear.count() as u64, ..found.filtered }).filter(|it| it.triples > 0)
    }

    /// The rows of a chunk that the filter and the masks pass.
    pub fn sift(&self, chunk: Chunk) -> Result<Chunk, Error> {
        Ok(self.sifted(&chunk)?.unwrap_or(chunk))
    }

    /// The same, if that is less.
    pub fn sifted(&self, chunk: &Chunk) -> Result<Option<Chunk>, Error> {
        // A link that a curator has taken away leads to no record.
        let unmasked = self.without_masked(chunk);
        let left = unmasked.as_ref().unwrap_or(chunk);
        let doubt = self.filter.in_doubt(chunk);
        self.found.lock().trail.doubt.extend(doubt);
        self.note_waypoints(left);
        let mut marked = self.filter.marks_of_terms(left);
        self.note_keys(left, Begun::new())
            .into_iter()
            .for_each(|(at, it)| *marked.entry(at).or_default() |= it);
        self.check_size(&self.found.lock())?;
        Ok(self.without_marked(left, marked)?.or(unmasked))
    }

    /// Lets the paths go on from where earlier writes have led them.
    fn note_waypoints(&self, chunk: &Chunk) {
        for (step, at, entry) in self.steps.waypoints(&self.filter, chunk) {
            let (node, cause) = (self.node(chunk.terms.get(at as usize)), self.node(entry.as_bytes()));
            let found = &mut *self.found.lock();
            found.reached.insert(step, node);
            found.trail.name(cause, entry.as_bytes());
            found.trail.add(cause, node);
        }
    }

    /// Goes on with the keys that have `begun`, and begins others. Gives the blank nodes whose keys are whole, which may have rows in any chunk.
    fn note_keys(&self, chunk: &Chunk, mut begun: Begun) -> Vec<(u32, Marks)> {
        self.filter.continue_keys(chunk, &mut begun);
        let (node, mut whole) = (|at: u32| self.node(chunk.terms.get(at as usize)), Vec::new());
        let found = &mut *self.found.lock();
        found.keys.extend(begun.iter().flat_map(|(&at, keys)| keys.iter().map(move |key| (node(at), *key))));
        for (at, marks, entry) in self.filter.whole_keys(&begun) {
            *found.aliases.entry(node(at)).or_default() |= marks;
            found.trail.name(self.node(entry.as_bytes()), entry.as_bytes());
            found.trail.add(self.node(entry.as_bytes()), node(at));
            whole.push((at, marks));
        }
        whole
    }

    /// Gives what the masks leave of the `chunk`, if that is less.
    fn without_masked(&self, chunk: &Chunk) -> Option<Chunk> {
        let (hides, mut gone) = (self.masks.hides_in(chunk), Filtered::default());
        let mut rows = chunk.changes().filter(|_| !self.masks.is_empty());
        rows.any(|(_, graph, triples)| triples.iter().any(|&it| hides(graph, it))).then_some(())?;
        let left = without(chunk, (&mut gone, None), hides);
        let all = &mut self.found.lock().filtered;
        (all.triples, all.masked) = (all.triples + gone.triples, all.masked + gone.triples);
        all.hash = all.hash.wrapping_add(gone.hash);
        left
    }

    /// Gives what is left of the `chunk`, if that is less.
    fn without_marked(&self, chunk: &Chunk, marked: HashMap<u32, Marks>) -> Result<Option<Chunk>, Error> {
        if marked.is_empty() {
            return Ok(None);
        }
        let (mut found, text) = (Found::default(), |at: u32| chunk.terms.get(at as usize));
        let marks = |at| marked.get(&at).copied().unwrap_or_default();
        let aliases =
            Vec::from_iter(equalities(chunk).filter(|&[known, alias]| !marks(alias).contains(marks(known))));
        // Each pair is a term, and one that it leads to.
        let mut leads = aliases.clone();
        let aliases = aliases.into_iter().map(|[known, alias]| (self.node(text(alias)), marks(known)));
        let mut claims = Vec::new();
        let notes = (&mut found.filtered, Some(&*self.deletions));
        let left = without(chunk, notes, |graph, triple @ [subject, predicate, object]| {
            if stopping_term(&marked, graph, triple).is_none() {
                return false;
            }
            for (link, [from, to]) in self.steps.links(chunk, triple, |at| self.node(text(at))) {
                let is_from_person = marks(from).contains(Marks::BLOCKED);
                self.note_names(&mut found.trail, &link, [from, to].map(|at| (text(at), marks(at))));
                found.links.push(Link {
                    is_from_person,
                    is_to_iri: link.is_to_iri && marks(to).is_empty(),
                    ..link
                });
            }
            let mut note = |[cause, node]: [u32; 2], marks: Marks, undecided: &mut Nodes| {
                if marks.contains(Marks::ERASE_UNCLEAR) {
                    leads.push([cause, node]);
                    found.has_iris |= !is_blank(text(node));
                    found.going.insert(self.node(text(node)));
                } else if marks.contains(Marks::RECORD)
                    || marks & (Marks::BLOCKED | Marks::KEEP_UNCLEAR) == Marks::BLOCKED
                {
                    undecided.insert(self.node(text(node)));
                }
            };
            let of_person = |at| {
                if marks(at).contains(Marks::BLOCKED) { marks(at) - Marks::RECORD } else { Marks::empty() }
            };
            if is_blank(text(object)) {
                let cause = if marks(subject).is_empty() { predicate } else { subject };
                note([cause, object], marks(subject) | of_person(predicate), &mut found.hanging);
            }
            if of_person(subject) & (Marks::BLOCKED | Marks::KEEP_UNCLEAR) == Marks::BLOCKED
                && Kind::of(text(object)) == Kind::Iri
                && marks(object).is_empty()
                && !leads_to_class(text(predicate))
            {
                claims.push([predicate, object].map(|at| self.node(text(at))));
            }
            if marks(subject).is_empty() && text(predicate) != FIRST {
                note([object, subject], of_person(object), &mut found.unclear);
            }
            true
        });
        let mut all = self.found.lock();
        all.trail.merge(found.trail);
        for [from, to] in leads {
            self.note_cause(&mut all.trail, text(from));
            all.trail.name(self.node(text(to)), text(to));
            all.trail.add(self.node(text(from)), self.node(text(to)));
        }
        all.filtered.triples += found.filtered.triples;
        all.filtered.hash = all.filtered.hash.wrapping_add(found.filtered.hash);
        all.has_iris |= found.has_iris;
        aliases.for_each(|(alias, marks)| *all.aliases.entry(alias).or_default() |= marks);
        claims.into_iter().for_each(|link| all.claims.add(link));
        all.going.extend(found.going);
        all.hanging.extend(found.hanging);
        all.unclear.extend(found.unclear);
        found.links.iter().for_each(|link| _ = all.follow(&self.steps, link));
        all.links.extend(found.links.into_iter().filter(|link| self.steps.may_follow(link)));
        self.check_size(&all).map(|()| left)
    }

    /// The passes that are due, each once the one before has been made over all chunks. One that adds no node has been the last of
    /// its kind. The flag says whether it may concern a chunk without blank nodes.
    pub fn passes(&self) -> impl Iterator<Item = (Pass, bool)> + Send {
        let all =
            [Pass::Key, Pass::Alias, Pass::Follow, Pass::Claim, Pass::Descend, Pass::Share, Pass::Remove];
        let (mut left, mut nodes) = (all.into_iter().peekable(), None);
        std::iter::from_fn(move || {
            loop {
                let pass = *left.peek()?;
                let ([is_due, is_for_all], now) = (self.begin(pass), self.found.lock().nodes());
                if is_due && nodes.replace(now) != Some(now) {
                    return Some((pass, is_for_all));
                }
                (nodes, _) = (None, left.next());
            }
        })
    }

    /// Begins a `pass`. Says whether that has anything to do, and whether that may be so even in a chunk without blank nodes.
    fn begin(&self, pass: Pass) -> [bool; 2] {
        let found = &mut *self.found.lock();
        let (links, mut nodes) = (std::mem::take(&mut found.links), None);
        while pass == Pass::Follow && nodes.replace(found.nodes()) != nodes {
            links.iter().for_each(|link| _ = found.follow(&self.steps, link));
        }
        found.links = links;
        found.unclear.extend(found.claims.unshared().filter(|_| pass == Pass::Descend));
        let is_any_going = [&found.hanging, &found.going, &found.records].iter().any(|it| !it.is_empty());
        match pass {
            Pass::Key => [!found.keys.is_empty(), true],
            Pass::Alias => [!found.aliases.is_empty(), true],
            Pass::Follow => [found.reached.nodes() > 0, true],
            Pass::Claim => {
                [found.claims.nodes().any(|it| !found.goes(it) && !found.aliases.contains_key(it)), true]
            }
            Pass::Share => [!found.hanging.is_empty(), false],
            Pass::Descend | Pass::Remove => [is_any_going, found.has_iris],
        }
    }

    /// Gives what is left of the `chunk`, if that is less.
    pub fn pass(&self, pass: Pass, chunk: &Chunk) -> Result<Option<Chunk>, Error> {
        let nodes = Vec::from_iter(chunk.terms.iter().map(|term| self.node(term)));
        let links = chunk.triples.iter().filter(|it| is_blank(chunk.terms.get(it[2] as usize)));
        let links = links.map(|&[subject, _, object]| [subject, object].map(|at| nodes[at as usize]));
        let steps = chunk.triples.iter().flat_map(|&it| self.steps.links(chunk, it, |at| nodes[at as usize]));
        let mut lock = self.found.lock();
        let found = &mut *lock;
        match pass {
            Pass::Key => {
                let keys_of =
                    |node| found.keys.range((node, Key::EMPTY)..).take_while(move |it| it.0 == node);
                let begun = (0..)
                    .zip(&nodes)
                    .map(|(at, node)| (at, BTreeSet::from_iter(keys_of(*node).map(|it| it.1))));
                let begun = Begun::from_iter(begun.filter(|(_, keys)| !keys.is_empty()));
                drop(lock);
                if !begun.is_empty() {
                    self.note_keys(chunk, begun);
                }
                return self.check_size(&self.found.lock()).map(|()| None);
            }
            Pass::Alias => {
                let aliases =
                    (0..).zip(&nodes).filter_map(|(at, node)| Some((at, *found.aliases.get(node)?)));
                let aliases = Vec::from_iter(aliases);
                drop(lock);
                let mut marked =
                    if aliases.is_empty() { HashMap::new() } else { self.filter.marks_of_terms(chunk) };
                aliases.into_iter().for_each(|(at, marks)| *marked.entry(at).or_default() |= marks);
                return self.without_marked(chunk, marked);
            }
            Pass::Follow => {
                for (link, [_, to]) in steps {
                    if found.follow(&self.steps, &link) {
                        found.trail.name(link.to, chunk.terms.get(to as usize));
                    }
                }
            }
            Pass::Claim => found.claims.weigh(chunk, &nodes),
            Pass::Descend => {
                let Found { going, records, hanging, has_iris, trail, .. } = found;
                for [known, alias] in equalities(chunk) {
                    for set in [&mut *going, &mut *records] {
                        let is_new =
                            set.contains(&nodes[known as usize]) && set.insert(nodes[alias as usize]);
                        if is_new {
                            *has_iris |= !is_blank(chunk.terms.get(alias as usize));
                            trail.name(nodes[alias as usize], chunk.terms.get(alias as usize));
                            trail.add(nodes[known as usize], nodes[alias as usize]);
                        }
                    }
                }
                hanging.extend(links.clone().filter(|[from, _]| records.contains(from)).map(|[_, to]| to));
                [going, hanging].into_iter().for_each(|nodes| descend(nodes, links.clone()));
                links
                    .filter(|[from, _]| found.going.contains(from))
                    .for_each(|[from, to]| found.trail.add(from, to));
            }
            Pass::Share => {
                // A node at which somebody else's path begins is that person's, whichever way the link goes.
                let of_others =
                    steps.filter(|(link, _)| self.steps.is_first(link)).map(|(it, _)| [it.from, it.to]);
                let stays = |node| !found.goes(&node) && !found.hanging.contains(&node);
                let from_outside = links
                    .clone()
                    .chain(of_others)
                    .filter(|&[from, to]| found.hanging.contains(&to) && stays(from));
                let from_outside = Vec::from_iter(from_outside.map(|[_, to]| to));
                let links = Vec::from_iter(links.filter(|[from, _]| !found.goes(from)));
                found.shared.extend(from_outside);
                descend(&mut found.shared, links.into_iter());
            }
            Pass::Remove => {
                let goes =
                    |node| found.goes(node) || (found.hanging.contains(node) && !found.shared.contains(node));
                let going = Vec::from_iter(nodes.iter().map(goes));
                let left = || {
                    without(chunk, (&mut found.filtered, Some(&self.deletions)), |_, it| {
                        going[it[0] as usize]
                    })
                };
                return Ok(going.contains(&true).then(left).flatten());
            }
        }
        self.check_size(found).map(|()| None)
    }

    fn check_size(&self, found: &Found) -> Result<(), Error> {
        if found.nodes() <= self.nodes_max {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "nothing was saved, as over {} nodes of the release belong to erased terms, which is more than this node has memory for. \
             Take them out at the source",
            self.nodes_max
        )))
    }
}

impl Found {
    pub fn nodes(&self) -> usize {
        self.going.len()
            + self.records.len()
            + self.aliases.len()
            + self.hanging.len()
            + self.shared.len()
            + self.unclear.len()
            + self.claims.len()
            + self.reached.nodes()
            + self.links.len()
            + self.keys.len()
            + self.trail.nodes()
    }

    /// Whether the rows of a `node` go, whatever else links to it.
    fn goes(&self, node: &u128) -> bool {
        self.going.contains(node) || self.records.contains(node)
    }

    /// Says whether the step of a `link` is taken.
    fn follow(&mut self, steps: &Steps, link: &Link) -> bool {
        let Some(is_record) = steps.take(&mut self.reached, link) else { return false };
        self.trail.add(link.from, link.to);
        if is_record {
            self.records.insert(link.to);
            self.has_iris |= link.is_to_iri;
        }
        true
    }
}

fn is_blank(term: &[u8]) -> bool {
    Kind::of(term) == Kind::Blank
}

/// The positions of the nodes that a chunk calls the same, in both orders.
fn equalities(chunk: &Chunk) -> impl Iterator<Item = [u32; 2]> {
    let text = |at: u32| chunk.terms.get(at as usize);
    let rows = chunk
        .triples
        .iter()
        .filter(move |it| text(it[1]) == SAME_AS && Kind::of(text(it[2])) != Kind::Literal);
    rows.flat_map(|&[subject, _, object]| [[subject, object], [object, subject]])
}

/// Adds all that these `links` lead to from the `nodes`.
fn descend(nodes: &mut Nodes, links: impl Iterator<Item = [u128; 2]> + Clone) {
    let is_new = |&[from, to]: &[u128; 2]| nodes.contains(&from) && !nodes.contains(&to);
    let mut next = Vec::from_iter(links.clone().filter(is_new).map(|[_, to]| to));
    let mut below = HashMap::<_, Vec<_>>::new();
    links.take_while(|_| !next.is_empty()).for_each(|[from, to]| below.entry(from).or_default().push(to));
    while let Some(node) = next.pop() {
        nodes.insert(node);
        next.extend(below.remove(&node).unwrap_or_default());
    }
}
