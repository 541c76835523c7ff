//! Gives each rule the lowest stratum that it can take, or names a cycle that leaves it none.

use std::collections::HashMap;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;

use crate::{Atom, Reads, RuleError, UpperRule, atom::can_unify};

/// An atom of one rule's body can match what another concludes.
struct Dependency<'a> {
    atom: &'a Atom,
    /// Whether the other must be in a lower stratum. The W3C calls that a *closed* dependency.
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
    let predicate = |atom: &Atom| atom[1].constant().map(str::to_owned);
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
                if can_unify(atom, head, &graph[writer].blank_nodes) {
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
