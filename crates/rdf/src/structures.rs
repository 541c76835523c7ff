//! Finds the structures of blank nodes that two releases of a graph have in common, so that the later can keep their labels.
//!
//! A *structure* is a connected component: blank nodes that triples join, with all their triples. Its nodes are put in an
//! order that does not depend on their labels, and its *shape* is the hash of its triples with each node's rank for its label.
//!
//! No stored node is given out twice. So if an order depends on the labels after all, or two shapes collide, the
//! worst outcome is that a structure seems to have changed.

use hashbrown::{HashMap, HashSet};

use crate::ranking::{End, Ranking, components, node};
use crate::{Action, Chunk, ChunkBuilder, IdentityHash, Interner, Kind, Scope, Terms, term_hash};

impl Chunk {
    /// The triples without a blank node, and those with one; unless there are none of those.
    pub fn split_off_blank(&self) -> Option<[Self; 2]> {
        self.terms.iter().find(|term| is_blank(term))?;
        let mut parts = [ChunkBuilder::default(), ChunkBuilder::default()];
        for (action, graph, triples) in self.changes() {
            for triple in triples {
                let triple = triple.map(|position| self.terms.get(position as usize));
                parts[usize::from(triple.into_iter().any(is_blank))].push(action, self.graph(graph), triple);
            }
        }
        Some(parts.map(ChunkBuilder::finish))
    }

    /// The triples with a blank node that it adds, each after its graph.
    pub fn added_with_blank_nodes(&self) -> impl Iterator<Item = (Option<&[u8]>, [&[u8]; 3])> {
        let has_any = self.terms.iter().any(is_blank);
        let added = self.changes().filter(move |(action, ..)| has_any && *action == Action::Add);
        let quads = added.flat_map(move |(_, graph, triples)| {
            triples.iter().map(move |it| (self.graph(graph), it.map(|at| self.terms.get(at as usize))))
        });
        quads.filter(|(_, triple)| triple.iter().copied().any(is_blank))
    }
}

fn is_blank(term: &[u8]) -> bool {
    Kind::of(term) == Kind::Blank
}

/// The triples of one release that have blank nodes.
#[derive(Debug, Default)]
pub struct Structures {
    nodes: Interner,
    triples: Vec<[End; 3]>,
    withheld: HashSet<usize>,
}

impl Structures {
    /// About the memory that it takes for a triple, with its part of the nodes and of the matching.
    pub const TRIPLE_BYTES: usize = 96;

    /// Takes in a triple that has a blank node.
    pub fn add(&mut self, triple: [&[u8]; 3]) {
        let end =
            |term| if is_blank(term) { self.nodes.intern(term).into() } else { term_hash(term) | 1 << 63 };
        let triple = triple.map(end);
        self.triples.push(triple);
    }

    /// The blank nodes.
    pub fn nodes(&self) -> &Terms {
        self.nodes.terms()
    }

    /// Keeps the structure of `term` from being matched, if that is one of the nodes. Says whether that is news.
    pub fn withhold(&mut self, term: &[u8]) -> bool {
        self.nodes.position(term).is_some_and(|node| self.withheld.insert(node as usize))
    }

    /// A hash of the structures, without the labels of their nodes.
    pub fn digest(mut self) -> u64 {
        self.shapes().iter().fold(0, |sum, (shape, _)| sum.wrapping_add(term_hash(&shape.to_le_bytes())))
    }

    /// A node that a rule made is the rule's too, even if an update has put it in a graph.
    fn is_free(&self, node: usize) -> bool {
        !self.withheld.contains(&node) && Scope::is_from_input(self.nodes().get(node))
    }

    /// Uses up the triples.
    fn shapes(&mut self) -> Shapes {
        let (mut triples, count) = (std::mem::take(&mut self.triples), self.nodes().len());
        let roots = components(&triples, count);
        let root = |triple: &[End; 3]| triple.iter().find_map(|&end| node(end)).map(|node| roots[node]);
        triples.sort_unstable_by_key(|triple| (root(triple), *triple));
        triples.dedup();
        let mut ranking = Ranking::new(count);
        let mut shapes = Shapes::default();
        for structure in triples.chunk_by(|one, other| root(one) == root(other)) {
            let (shape, nodes) = ranking.rank(structure);
            shapes.structures.push((shape, shapes.nodes.len()..shapes.nodes.len() + nodes.len()));
            shapes.nodes.extend(nodes.into_iter().map(|node| node as u32));
        }
        shapes
    }
}

/// Each structure's shape, and its nodes by rank.
#[derive(Debug, Default)]
struct Shapes {
    structures: Vec<(u64, std::ops::Range<usize>)>,
    nodes: Vec<u32>,
}

impl Shapes {
    fn iter(&self) -> impl Iterator<Item = (u64, &[u32])> {
        self.structures.iter().map(|(shape, range)| (*shape, &self.nodes[range.clone()]))
    }
}

/// A new release, and the stored nodes that it may keep.
#[derive(Debug)]
pub struct Relabelling {
    new: (Structures, Shapes),
    stored: (Structures, Shapes),
    /// For each new node, the stored node that it is to be.
    kept: Vec<Option<u32>>,
    /// What the labels of the other nodes have before their numbers.
    pub mark: String,
    /// In a move, the nodes that have no partner, and yet must not stay as they are.
    renamed: HashSet<u32>,
}

impl Relabelling {
    /// The `chunks` must hold every triple of the release that has a blank node. No node is kept until [`Self::pair`].
    pub fn new(chunks: &[Chunk], stored: Structures) -> Self {
        let mut new = Structures::default();
        chunks.iter().flat_map(Chunk::added_with_blank_nodes).for_each(|(_, triple)| new.add(triple));
        let shapes = if stored.triples.is_empty() { Shapes::default() } else { new.shapes() };
        Self::between((new, shapes), stored)
    }

    /// For a release that is stored already, and is `moved` over the other. Its withheld structures keep their own nodes.
    /// So do those that the other lacks, unless they are to move `to_new_nodes`.
    pub fn of_move(mut moved: Structures, stored: Structures, to_new_nodes: bool) -> Self {
        let shapes = moved.shapes();
        let mut this = Self::between((moved, shapes), stored);
        let (moved, Shapes { structures, nodes }) = &mut this.new;
        structures.retain(|(_, range)| nodes[range.clone()].iter().all(|&node| moved.is_free(node as usize)));
        this.pair();
        let (stored, shapes) = &this.stored;
        let withheld =
            shapes.iter().filter(|(_, nodes)| !nodes.iter().all(|&node| stored.is_free(node as usize)));
        let withheld: HashSet<u64> = withheld.map(|(shape, _)| shape).collect();
        let twins = this
            .new
            .1
            .iter()
            .filter(|(shape, _)| to_new_nodes || withheld.contains(shape))
            .flat_map(|(_, nodes)| nodes);
        this.renamed = twins.copied().filter(|&node| this.kept[node as usize].is_none()).collect();
        this
    }

    /// What a moved `term` is to be, unless it stays as it is. A structure whose labels must change anyway gets new ones in `scope`.
    /// No other graph has ever had those, so the next release can keep them.
    pub fn moved(&self, term: &[u8], scope: &Scope) -> Option<Vec<u8>> {
        let node = is_blank(term).then(|| self.new.0.nodes.position(term))??;
        let new = || scope.label(format!("-m{:x}", IdentityHash::of(&[term])).as_bytes());
        self.partner(term).map(<[u8]>::to_vec).or_else(|| self.renamed.contains(&node).then(new))
    }

    fn between(new: (Structures, Shapes), mut stored: Structures) -> Self {
        let of_stored = stored.shapes();
        Self {
            kept: vec![None; new.0.nodes().len()],
            mark: String::new(),
            renamed: HashSet::new(),
            new,
            stored: (stored, of_stored),
        }
    }

    /// The stored nodes, of which more may be withheld.
    pub fn stored(&mut self) -> &mut Structures {
        &mut self.stored.0
    }

    /// Gives each new structure a stored one of its shape, while there is one that is not withheld. Of several, the one that was
    /// added last goes first.
    pub fn pair(&mut self) {
        let (stored, shapes) = &self.stored;
        let mut offered = HashMap::<_, Vec<_>>::new();
        for (shape, nodes) in shapes.iter() {
            if nodes.iter().all(|&node| stored.is_free(node as usize)) {
                offered.entry((shape, nodes.len())).or_default().push(nodes);
            }
        }
        self.kept.fill(None);
        for (shape, nodes) in self.new.1.iter() {
            let partners = offered.get_mut(&(shape, nodes.len())).and_then(Vec::pop).unwrap_or_default();
            nodes.iter().zip(partners).for_each(|(&node, &partner)| self.kept[node as usize] = Some(partner));
        }
    }

    /// Undoes [`Self::pair`].
    pub fn keep_none(&mut self) {
        self.kept.fill(None);
    }

    /// Whether any new node is to be a stored one.
    pub fn keeps_any(&self) -> bool {
        self.kept.iter().any(Option::is_some)
    }

    /// The stored node that `term` is to be, if it is a new node that has one.
    pub fn partner(&self, term: &[u8]) -> Option<&[u8]> {
        let node = is_blank(term).then(|| self.new.0.nodes.position(term))??;
        Some(self.stored.0.nodes().get(self.kept[node as usize]? as usize))
    }

    /// Each new node that is to be a stored one, and that one.
    pub fn pairs(&self) -> impl Iterator<Item = [&[u8]; 2]> {
        let kept = self.new.0.nodes().iter().zip(&self.kept);
        kept.filter_map(|(new, kept)| Some([new, self.stored.0.nodes().get((*kept)? as usize)]))
    }

    /// One of the new chunks, with the labels that are kept, and otherwise with its own.
    pub fn with_partners(&self, chunk: &Chunk) -> Chunk {
        let mut terms = Terms::default();
        chunk.terms.iter().for_each(|term| terms.push(self.partner(term).unwrap_or(term)));
        Chunk { terms, triples: chunk.triples.clone(), operations: chunk.operations.clone(), ..*chunk }
    }

    /// One of the release's chunks, with the labels that are kept, and otherwise with new ones in `scope`.
    pub fn apply(&self, chunk: &Chunk, scope: &Scope) -> Chunk {
        let mut terms = Terms::default();
        for term in chunk.terms.iter() {
            let node = is_blank(term).then(|| self.new.0.nodes.position(term)).flatten();
            match node.map(|node| (node, self.kept[node as usize])) {
                None => terms.push(term),
                Some((_, Some(kept))) => terms.push(self.stored.0.nodes().get(kept as usize)),
                // No label of a file begins so.
                Some((node, None)) => terms.push(&scope.label(format!("-{}{node}", self.mark).as_bytes())),
            }
        }
        Chunk { terms, triples: chunk.triples.clone(), operations: chunk.operations.clone(), ..*chunk }
    }
}
