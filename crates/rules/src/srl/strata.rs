//! Gives each rule the lowest stratum that it can take, or names a cycle that leaves it none.

use std::collections::HashMap;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;

use crate::{Atom, Reads, RuleError, Slot, UpperRule};

/// An atom of one rule's body can match what another concludes.
struct Dependency<'a> {
    atom: &'a Atom,
    /// Whether the other must have finished first.
    is_closed: bool,
}

type Dependencies<'a> = DiGraph<&'a UpperRule, Dependency<'a>>;

pub(super) fn stratify(rules: Vec<UpperRule>) -> Result<Vec<Vec<UpperRule>>, RuleError> {
    let graph = dependencies(&rules);
    let mut numbers: Vec<Option<usize>> = vec![None; rules.len()];
    // Each comes after those that it depends on.
    for component in kosaraju_scc(&graph) {
        let mut number = 0;
        for edge in component.iter().flat_map(|&rule| graph.edges(rule)) {
            let is_closed = edge.weight().is_closed;
            match numbers[edge.target().index()] {
                Some(lower) => number = number.max(lower + usize::from(is_closed)),
                None if is_closed => return Err(cycle(&graph, edge.source(), edge.target(), edge.weight())),
                None => {}
            }
        }
        component.iter().for_each(|rule| numbers[rule.index()] = Some(number));
    }
    let mut strata = vec![Vec::new(); numbers.iter().flatten().max().map_or(0, |highest| highest + 1)];
    numbers.into_iter().flatten().zip(rules).for_each(|(number, rule)| strata[number].push(rule));
    Ok(strata)
}

fn dependencies(rules: &[UpperRule]) -> Dependencies<'_> {
    let mut graph = Dependencies::default();
    let (mut heads, mut by_predicate) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    let predicate = |atom: &Atom| if let Slot::Constant(iri) = &atom[1] { Some(iri.clone()) } else { None };
    for rule in rules {
        let node = graph.add_node(rule);
        for atom in &rule.head {
            heads.push((node, atom));
            by_predicate.entry(predicate(atom)).or_default().push((node, atom));
        }
    }
    for reader in graph.node_indices() {
        for (atom, reads) in graph[reader].atoms().into_iter().filter(|(_, reads)| *reads != Reads::Base) {
            let candidates = match predicate(atom) {
                None => [Some(&heads), None],
                named => [by_predicate.get(&named), by_predicate.get(&None)],
            };
            for &(writer, head) in candidates.into_iter().flatten().flatten() {
                if can_match(atom, head, &graph[writer].blank_nodes) {
                    graph.add_edge(
                        reader,
                        writer,
                        Dependency { atom, is_closed: reads == Reads::LowerStrata },
                    );
                }
            }
        }
    }
    graph
}

/// Whether some triple is an instance of both atoms. The head's `blank_nodes` equal no constant, nor each other.
pub(crate) fn can_match(pattern: &Atom, head: &Atom, blank_nodes: &[usize]) -> bool {
    let are_tied = |a: usize, b: usize| pattern[a] == pattern[b] || head[a] == head[b];
    let must_be_equal =
        |a: usize, b: usize| (0..3).any(|between| are_tied(a, between) && are_tied(between, b));
    let fixed = |position: usize| {
        let in_head = !matches!(head[position], Slot::Variable(variable) if !blank_nodes.contains(&variable));
        let in_pattern = matches!(pattern[position], Slot::Constant(_));
        [in_head.then_some(&head[position]), in_pattern.then_some(&pattern[position])].into_iter().flatten()
    };
    let agree = |a: usize, b: usize| fixed(a).all(|one| fixed(b).all(|other| one == other));
    (0..3).all(|a| (a..3).all(|b| agree(a, b) || !must_be_equal(a, b)))
}

/// Describes the shortest cycle through a `closed` dependency.
fn cycle(graph: &Dependencies, reader: NodeIndex, writer: NodeIndex, closed: &Dependency) -> RuleError {
    let (_, back) =
        astar(graph, writer, |rule| rule == reader, |_| 1, |_| 0).expect("they are in one component");
    let mut steps = vec![(reader, writer, closed)];
    for pair in back.windows(2) {
        steps.push((
            pair[0],
            pair[1],
            &graph[graph.find_edge(pair[0], pair[1]).expect("a step of the path")],
        ));
    }
    let describe = |(reader, writer, dependency): (NodeIndex, NodeIndex, &Dependency)| {
        let (reader, writer) = (graph[reader], graph[writer]);
        let verb = match reader.reads {
            _ if !dependency.is_closed => "reads",
            Reads::OwnStratum => "negates",
            _ => "runs once, after all is known of",
        };
        let atom = dependency.atom.each_ref().map(|slot| reader.show(slot)).join(" ");
        format!("{} {verb} `{atom}`, which {} can conclude", reader.name, writer.name)
    };
    RuleError::NotStratified(steps.into_iter().map(describe).collect())
}
