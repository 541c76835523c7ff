//! One piece of a validation. Its output follows from the shapes and the version alone, so it can be done anywhere, and again.

use serde::{Deserialize, Serialize};
use tessera_query::sparql::Limits;
use tessera_query::{Closure, Error, View};
use tessera_store::Id;

use crate::check::{Finding, check};
use crate::data::{Data, Node, Result, distinct, in_halves};
use crate::reach::affected;
use crate::report::{ValidationResult, describe};
use crate::shapes::Shapes;
use crate::targets::{Focus, Targets};

/// A node holds the outputs of several jobs at once.
const RESULT_BYTES_MAX: usize = 2 << 20;

/// Some focus nodes to validate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub(crate) scope: Scope,
    /// Otherwise only the ids of the nodes that have any are wanted.
    pub(crate) wants_results: bool,
    pub(crate) now: std::time::SystemTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// Those that the triples of a partition make focus nodes.
    Partition(usize),
    /// Those that `sh:targetNode` names, if the version has their terms or else if it lacks them.
    Named { are_stored: bool },
    /// Those that the changes of some partitions since an earlier version can reach, unless those are more than `changes_max`.
    /// They are only listed, since other jobs reach many of the same.
    Changes { since: u64, partitions: Vec<usize>, changes_max: usize },
    /// Those among some keys.
    Keys(Vec<Id>),
    /// Those among some terms.
    Terms(Vec<String>),
}

/// What a [`Job`] has found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Output {
    /// The nodes that have results or, for [`Scope::Changes`], that may have.
    pub(crate) keys: Vec<Id>,
    pub(crate) results: Vec<ValidationResult>,
    /// It has given up, since the changes, or the results, are too many for one job.
    pub(crate) is_too_large: bool,
}

impl Job {
    /// The partition that it reads most, if there is one.
    pub fn partition(&self) -> Option<usize> {
        match &self.scope {
            Scope::Partition(partition) => Some(*partition),
            Scope::Changes { partitions, .. } if partitions.len() == 1 => Some(partitions[0]),
            Scope::Keys(keys) => keys.first().map(|key| key.partition()),
            _ => None,
        }
    }

    /// Does it, with the data graph that `view` shows of `closure`.
    pub fn run(&self, shapes: &Shapes, closure: &Closure, view: View, limits: Limits) -> Result<Output> {
        let data = &Data::new(shapes, closure, view, limits, self.now)?;
        let (targets, mut output, mut bytes) = (Targets::new(data), Output::default(), 0);
        let can_be_cut = matches!(&self.scope, Scope::Keys(keys) if keys.len() > 1);
        let mut note = |nodes: &[Node], findings: Vec<Finding>| {
            if !self.wants_results {
                output.keys.extend(distinct(findings.iter().filter_map(|it| nodes[it.from].key())));
            } else if !output.is_too_large {
                let results = describe(data, nodes, &findings)?;
                bytes += results.iter().map(ValidationResult::bytes).sum::<usize>();
                output.results.extend(results);
                if can_be_cut && bytes > RESULT_BYTES_MAX {
                    output = Output { is_too_large: true, ..Output::default() };
                }
            }
            Ok(())
        };
        let nodes = match &self.scope {
            Scope::Partition(partition) => {
                targets.scan(*partition, &mut |focus| validate(data, focus, &mut note))?;
                Vec::new()
            }
            Scope::Named { are_stored } => {
                validate(data, targets.named(|node| node.key().is_some() == *are_stored), &mut note)?;
                Vec::new()
            }
            Scope::Changes { since, partitions, changes_max } => {
                match reached(data, *since, partitions, *changes_max) {
                    Err(Error::OverLimit(_)) => {
                        return Ok(Output { is_too_large: true, ..Output::default() });
                    }
                    nodes => {
                        return Ok(Output {
                            keys: nodes?.into_iter().filter_map(Node::key).collect(),
                            ..Output::default()
                        });
                    }
                }
            }
            Scope::Keys(keys) => distinct(keys.iter().map(|&key| key.into())),
            Scope::Terms(terms) => {
                let keys = closure.keys(view, &Vec::from_iter(terms.iter().map(String::as_bytes)))?;
                let named = terms
                    .iter()
                    .filter_map(|term| Some(data.constants[shapes.constants.get_index_of(term)?]));
                distinct(keys.into_iter().flatten().map(Node::from).chain(named))
            }
        };
        for nodes in nodes.chunks(data.nodes_at_once()) {
            let mut found = Vec::new();
            in_halves(nodes, &mut |nodes| targets.among(nodes).map(|focus| found.push(focus)))?;
            found.into_iter().try_for_each(|focus| validate(data, focus, &mut note))?;
        }
        output.results.sort_unstable();
        Ok(Output { keys: distinct(output.keys), ..output })
    }
}

fn reached(data: &Data, since: u64, partitions: &[usize], changes_max: usize) -> Result<Vec<Node>> {
    let mut changed = Vec::new();
    data.closure.entries_differing(data.view, since, partitions, &mut |page| {
        changed.extend(page);
        data.hold_ids(if changed.len() > changes_max { usize::MAX } else { changed.len() })
    })?;
    if changed.is_empty() { Ok(Vec::new()) } else { affected(data, changed) }
}

/// Hands `take` some of the `focus` nodes at a time, with their findings.
fn validate(
    data: &Data,
    focus: Focus,
    take: &mut impl FnMut(&[Node], Vec<Finding>) -> Result<()>,
) -> Result<()> {
    for (shape, mut own) in focus {
        own.sort_unstable();
        own.dedup_by_key(|(node, _)| *node);
        let reason = |node| own[own.partition_point(|(other, _)| *other < node)].1;
        for nodes in Vec::from_iter(own.iter().map(|(node, _)| *node)).chunks(data.nodes_at_once()) {
            in_halves(nodes, &mut |nodes| {
                let findings = check(data, shape, nodes)?.into_iter();
                let blame = |finding: Finding| {
                    let triple = reason(nodes[finding.from]);
                    finding.or_blaming(triple)
                };
                take(nodes, findings.map(blame).collect())
            })?;
        }
    }
    Ok(())
}
