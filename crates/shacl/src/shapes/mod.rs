//! Shapes as data. Reading them refuses whatever is ill-formed or would not be checked, so no constraint is silently left out.

mod admission;
mod constraints;
mod graph;
mod parse;
mod path;
mod sparql;
mod text_test;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use indexmap::IndexSet;
use oxrdf::{Literal, NamedNode, Term};
use tessera_query::sparql::PreboundQuery;
use tessera_rdf::Kind;

pub(crate) use self::graph::SH;
pub(crate) use self::path::{Link, Path};
pub(crate) use self::text_test::{TextTest, compare};

/// Why some shapes cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ShapesError(String);

type Result<T> = std::result::Result<T, ShapesError>;

/// The position of a term among [`Shapes::constants`].
pub(crate) type Constant = usize;
/// The position of a shape among [`Shapes::shapes`].
pub(crate) type ShapeId = usize;

/// `rdf:type`
pub(crate) const TYPE: Constant = 0;
/// `rdfs:subClassOf`
pub(crate) const SUBCLASS_OF: Constant = 1;

/// A shapes graph, ready to be applied to any version.
#[derive(Debug)]
pub struct Shapes {
    /// Each comes after those that it refers to.
    pub(crate) shapes: Vec<Shape>,
    pub(crate) targets: Vec<(Target, Constant, ShapeId)>,
    /// The terms that are looked for in the data, as canonical text.
    pub(crate) constants: IndexSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    Node,
    Class,
    SubjectsOf,
    ObjectsOf,
}

/// What a result says of its constraint.
#[derive(Debug)]
pub(crate) struct Requirement {
    /// That of its component.
    pub name: String,
    /// The value of its parameter as Turtle writes it, if that is short and has no blank node.
    pub limit: Option<String>,
}

#[derive(Debug)]
pub(crate) struct Shape {
    pub name: String,
    /// That of a property shape, and how Turtle writes it.
    pub path: Option<(Path, String)>,
    pub severity: String,
    pub messages: Vec<Literal>,
    pub constraints: Vec<(Requirement, Constraint)>,
    /// How deep the shapes in it are nested, itself included.
    pub height: usize,
}

#[derive(Debug)]
pub(crate) enum Constraint {
    Class(Constant),
    Kind(&'static [Kind]),
    In(Vec<Constant>),
    Text(TextTest),
    /// To how many of these shapes each value must conform: `sh:node`, `sh:not`, `sh:and`, `sh:or` and `sh:xone`.
    Conforms(Vec<ShapeId>, RangeInclusive<usize>),
    Count(RangeInclusive<usize>),
    /// How many values must conform to the shape, and to none of its siblings.
    Qualified {
        shape: ShapeId,
        siblings: Vec<ShapeId>,
        count: RangeInclusive<usize>,
    },
    HasValue(Constant),
    UniqueLang,
    /// Compares the values with those that the focus node has for a predicate.
    Pair(Pairing, Constant),
    /// With the predicates that are allowed.
    Closed(Vec<Constant>),
    Property(ShapeId),
    Sparql(Box<SparqlConstraint>),
}

impl Constraint {
    /// If it counts some of the values, how many there must be.
    pub fn count(&self) -> Option<RangeInclusive<usize>> {
        match self {
            Self::Count(count) | Self::Qualified { count, .. } => Some(count.clone()),
            Self::HasValue(_) => Some(1..=1),
            _ => None,
        }
    }

    /// The shapes against which it validates the values.
    pub fn shapes(&self) -> Vec<ShapeId> {
        match self {
            Self::Conforms(shapes, _) => shapes.clone(),
            Self::Qualified { shape, siblings, .. } => [&[*shape], &siblings[..]].concat(),
            Self::Property(shape) => vec![*shape],
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Pairing {
    Equals,
    Disjoint,
    Ordered(fn(Ordering) -> bool),
}

/// A `sh:sparql`, or a use of a constraint component.
#[derive(Debug)]
pub(crate) struct SparqlConstraint {
    /// `$this` is pre-bound, then `$value` if it is an `ASK`, and then the parameters.
    pub query: PreboundQuery,
    pub parameters: Vec<Term>,
    /// The IRIs by which the query and the parameters name things of the data.
    pub iris: BTreeMap<NamedNode, Constant>,
    /// The value of `sh:sparql`.
    pub source: Option<String>,
    /// It overrides that of the shape.
    pub severity: Option<String>,
    pub messages: Vec<Literal>,
    /// All that it reads, unless its answer also depends on chance or on a search.
    pub reads: Option<Vec<(Start, Path)>>,
}

/// From where a query follows a path.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Start {
    Focus,
    Value,
    Anywhere,
}

impl Shapes {
    /// The class of the imported ontologies that a shapes graph holds whole.
    pub const INCLUDED: &str = "<urn:tessera:Included>";

    /// Reads a shapes graph in Turtle. One without a target is refused, since all data would conform.
    pub fn parse(turtle: &str) -> Result<Self> {
        let graph = graph::Graph::parse(turtle)?;
        admission::check(&graph)?;
        let shapes = parse::shapes(&graph)?;
        if shapes.targets.is_empty() {
            return Err(ShapesError("no shape has a target, so nothing would be validated".into()));
        }
        Ok(shapes)
    }

    /// The same for shapes that this release or an earlier one has accepted.
    pub fn parse_accepted(turtle: &str) -> Result<Self> {
        parse::shapes(&graph::Graph::parse(turtle)?)
    }

    /// The same graph as sorted N-Triples. Every blank node then has a label, so each reading gives shapes of the same names.
    pub fn labelled(turtle: &str) -> Result<String> {
        Ok(graph::Graph::parse(turtle)?.to_string())
    }

    /// Whether the results follow from the triples near each focus node, so that watched nodes can be carried to the next version.
    pub fn are_steady(&self) -> bool {
        let mut constraints = self.shapes.iter().flat_map(|shape| &shape.constraints);
        !constraints.any(|(_, it)| matches!(it, Constraint::Sparql(sparql) if sparql.reads.is_none() || sparql.query.reads_clock()))
    }
}
