//! Compares answers up to the labels of blank nodes, by writing each as a graph in canonical form.

use std::{collections::BTreeMap, path::Path};

use oxrdf::{BlankNode, Graph, Literal, NamedNode, Term, Triple, graph::CanonicalizationAlgorithm};
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput as Parsed};
use spareval::ExpressionTerm;

use crate::manifest::{Node, read_graph};

const RS: &str = "http://www.w3.org/2001/sw/DataAccess/tests/result-set#";

type Solution = BTreeMap<String, Term>;

#[derive(Debug)]
pub enum Results {
    Boolean(bool),
    Solutions(Vec<Solution>),
    Graph(Box<Graph>),
}

impl Results {
    pub fn parse(text: &str, format: QueryResultsFormat) -> Self {
        match QueryResultsParser::from_format(format).for_slice(text).unwrap() {
            Parsed::Boolean(value) => Self::Boolean(value),
            Parsed::Solutions(solutions) => {
                let cells = |solution: sparesults::QuerySolution| {
                    solution.iter().map(|(name, term)| (name.as_str().to_owned(), term.clone())).collect()
                };
                Self::Solutions(solutions.map(|solution| cells(solution.unwrap())).collect())
            }
        }
    }

    /// From an RDF file, which may describe solutions.
    pub fn read_rdf(path: &Path) -> Self {
        let graph = read_graph(path);
        let Some(set) = Node::of_class(&graph, &format!("{RS}ResultSet")).pop() else {
            return Self::Graph(graph.into());
        };
        if let Some(value) = set.one(RS, "boolean") {
            return Self::Boolean(value.text() == "true");
        }
        let mut solutions = set.all(RS, "solution");
        solutions.sort_by_key(|solution| {
            solution.one(RS, "index").map(|index| index.text().parse::<u32>().unwrap())
        });
        let cell = |cell: Node| {
            (cell.one(RS, "variable").unwrap().text(), cell.one(RS, "value").unwrap().term.into_owned())
        };
        Self::Solutions(
            solutions
                .iter()
                .map(|solution| solution.all(RS, "binding").into_iter().map(cell).collect())
                .collect(),
        )
    }

    /// Equal for equal answers. The suites write computed numbers in no one way, so literals compare by value.
    pub fn canonical(&self, ordered: bool, counted: bool) -> Vec<String> {
        let mut graph = Graph::new();
        match self {
            Self::Boolean(value) => return vec![value.to_string()],
            Self::Graph(triples) => graph.extend(triples.iter()),
            Self::Solutions(solutions) => {
                for (position, solution) in solutions.iter().enumerate() {
                    let same = || (0..solutions.len()).filter(|&other| solutions[other] == *solution);
                    if !ordered && same().next() != Some(position) {
                        continue;
                    }
                    let tag = if ordered {
                        position
                    } else if counted {
                        same().count()
                    } else {
                        1
                    };
                    let (row, tag) = (BlankNode::default(), Term::from(Literal::from(tag as u64)));
                    for (name, term) in solution.iter().chain([(&String::new(), &tag)]) {
                        let value = Term::from(ExpressionTerm::from(term.clone()));
                        graph.insert(&Triple::new(
                            row.clone(),
                            NamedNode::new_unchecked(format!("v:{name}")),
                            value,
                        ));
                    }
                }
            }
        }
        graph.canonicalize(CanonicalizationAlgorithm::Unstable);
        let mut lines: Vec<String> = graph.iter().map(|triple| triple.to_string()).collect();
        lines.sort();
        lines
    }
}
