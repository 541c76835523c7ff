//! Labels the blank nodes that an update makes.
//!
//! Invariant: a label tells a reader of its graph nothing of other graphs. So each graph has its own numbers, and they follow the triples
//! that the nodes get there, and not the order of the solutions, which all graphs decide. A node that cannot be numbered so is labelled by chance.

use hashbrown::{HashMap, HashSet};
use indexmap::{IndexMap, IndexSet};
use oxrdf::BlankNode;
use spargebra::term::{GraphNamePattern, QuadPattern, TermPattern};
use tessera_rdf::{IdentityHash, Numbering};

use super::Step;

/// The text of each blank node of a template.
pub(super) type NewNodes<'t> = IndexMap<&'t BlankNode, Vec<u8>>;

/// What a quad of a template comes to for one solution. The place of a blank node has no text yet.
pub(super) struct Instance<'t> {
    pub pattern: &'t QuadPattern,
    pub graph: Option<Vec<u8>>,
    pub terms: [Vec<u8>; 3],
}

/// The blank nodes of `quad`, each with its place.
pub(super) fn blank_nodes(quad: &QuadPattern) -> impl Iterator<Item = (usize, &BlankNode)> {
    [(0, &quad.subject), (2, &quad.object)].into_iter().filter_map(|(place, term)| match term {
        TermPattern::BlankNode(node) => Some((place, node)),
        _ => None,
    })
}

/// The nodes that one solution has in one graph.
struct Group<'t> {
    solution: usize,
    graph: Option<Vec<u8>>,
    /// Of the solution's triples in that graph.
    hash: u128,
    nodes: IndexSet<&'t BlankNode>,
}

/// Solutions that wait for their numbers.
pub(super) struct Unnumbered<'t> {
    /// The nodes that the template may put into several graphs. No number could depend on each of those alone.
    shared: HashSet<&'t BlankNode>,
    groups: Vec<Group<'t>>,
    solutions: usize,
}

impl<'t> Unnumbered<'t> {
    pub fn of(template: &'t [QuadPattern]) -> Self {
        let (mut graphs, mut shared) = (HashMap::<_, &GraphNamePattern>::new(), HashSet::new());
        for quad @ QuadPattern { graph_name, .. } in template {
            let is_shared = |node: &&'t BlankNode| *graphs.entry(*node).or_insert(graph_name) != graph_name;
            shared.extend(blank_nodes(quad).map(|it| it.1).filter(is_shared));
        }
        Self { shared, groups: Vec::new(), solutions: 0 }
    }

    /// Adds a solution with these `quads`, and says about how many bytes that takes.
    pub fn push(&mut self, quads: impl Iterator<Item = Instance<'t>>) -> usize {
        let mut graphs = IndexMap::<_, (IdentityHash, IndexSet<_>)>::new();
        for Instance { pattern, graph, mut terms } in quads {
            let (hash, nodes) = graphs.entry(graph).or_default();
            for (place, node) in blank_nodes(pattern).filter(|it| !self.shared.contains(it.1)) {
                terms[place] = nodes.insert_full(node).0.to_string().into();
            }
            terms.iter().for_each(|term| hash.update(&[&term[..], b"\n"].concat()));
        }
        let (solution, before) = (self.solutions, self.groups.len());
        let groups = graphs.into_iter().filter(|(_, (_, nodes))| !nodes.is_empty());
        self.groups.extend(groups.map(|(graph, (hash, nodes))| Group {
            solution,
            graph,
            hash: hash.finish(),
            nodes,
        }));
        self.solutions += 1;
        self.groups[before..]
            .iter()
            .map(|it| 256 + it.graph.as_ref().map_or(0, Vec::len) + 128 * it.nodes.len())
            .sum()
    }
}

/// Gives out the labels of one step.
pub(super) struct Labeller<'a> {
    setting: &'a Step,
    /// Numbering the new blank nodes makes a repeated request give the same content.
    pub numbering: Numbering,
    /// The labels in the update that look like those which the parser draws for nodes without one.
    hex_labels: HashSet<&'a str>,
}

impl<'a> Labeller<'a> {
    pub fn new(setting: &'a Step, update: &'a str) -> Self {
        let labels = update.split("_:").skip(1);
        Self {
            setting,
            numbering: if setting.numbers_by_graph {
                setting.made.numbering.clone()
            } else {
                Numbering::default()
            },
            hex_labels: labels
                .filter_map(|rest| rest.split(|it: char| !it.is_ascii_hexdigit()).next())
                .collect(),
        }
    }

    fn next_in(&mut self, graph: Option<&[u8]>) -> Vec<u8> {
        let label = match (self.numbering.take(graph, 1), self.setting.number) {
            ((_, number), step @ 1..) if !self.setting.numbers_by_graph => format!("s{step}x{}", number + 1),
            ((0, number), _) => (number + 1).to_string(),
            ((series, number), _) => format!("g{series:x}n{}", number + 1),
        };
        self.setting.scope.label(label.as_bytes())
    }

    /// For a node of `INSERT DATA` that is first put into `graph`. Only one with a label can be in several.
    pub fn of_data(&mut self, node: &BlankNode, graph: Option<&[u8]>) -> Vec<u8> {
        if node.as_ref().unique_id().is_some() && !self.hex_labels.contains(node.as_str()) {
            return self.next_in(graph);
        }
        // No other data of the request may have that label.
        self.setting.scope.label(format!("d{:x}", IdentityHash::of(&[node.as_str().as_bytes()])).as_bytes())
    }

    /// For the nodes of each solution, in the order in which those were added. Shared nodes get no number.
    pub fn of_solutions<'t>(
        &mut self,
        Unnumbered { mut groups, solutions, .. }: Unnumbered<'t>,
    ) -> Vec<NewNodes<'t>> {
        let mut all = vec![NewNodes::new(); solutions];
        // Groups with one hash differ in nothing but their labels.
        groups.sort_by_key(|it| it.hash);
        for Group { solution, graph, nodes, .. } in groups {
            all[solution].extend(nodes.into_iter().map(|node| (node, self.next_in(graph.as_deref()))));
        }
        all
    }

    pub fn by_chance(&self) -> Vec<u8> {
        self.setting.scope.label(format!("r{}", BlankNode::default().as_str()).as_bytes())
    }

    /// Release 0.4 numbered all nodes of a `template` through the whole step. An update that it has saved must give the same rows again.
    pub fn as_in_0_4<'t>(&mut self, template: &'t [QuadPattern]) -> NewNodes<'t> {
        let nodes = template.iter().filter(|_| !self.setting.numbers_by_graph).flat_map(blank_nodes);
        let nodes = IndexSet::<_>::from_iter(nodes.map(|it| it.1));
        nodes.into_iter().map(|node| (node, self.next_in(None))).collect()
    }
}
