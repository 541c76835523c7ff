//! Finds the shapes of a graph and their targets, and refuses those that say anything that is not understood.

use std::collections::{BTreeSet, HashMap};

use spargebra::algebra::PropertyPathExpression as SparqlPath;

use super::constraints::PARAMETERS;
use super::graph::{Graph, SUBCLASS_OF, TYPE, local_name, sh};
use super::sparql::Component;
use super::{Constant, Path, Result, Shape, ShapeId, Shapes, ShapesError, Target, path};

const DEPTH_MAX: usize = 64;
const TARGETS: [(&str, Target); 4] = [
    ("targetNode", Target::Node),
    ("targetClass", Target::Class),
    ("targetSubjectsOf", Target::SubjectsOf),
    ("targetObjectsOf", Target::ObjectsOf),
];
/// What else of SHACL a shape may have: what qualifies a constraint, what is for forms, and what it needs to be its own `sh:sparql`.
const OTHER_PROPERTIES: &str = "path severity message deactivated flags ignoredProperties qualifiedValueShape \
    qualifiedValueShapesDisjoint name description order group defaultValue optional select prefixes declare labelTemplate";
/// `owl:Class` is a subclass of `rdfs:Class`, though few shapes graphs say so.
const CLASSES: [&str; 2] =
    ["<http://www.w3.org/2000/01/rdf-schema#Class>", "<http://www.w3.org/2002/07/owl#Class>"];

pub(super) struct Parser<'a> {
    pub graph: &'a Graph,
    pub components: &'a [Component<'a>],
    shapes: Shapes,
    /// `None` while the shape is being read.
    ids: HashMap<&'a str, Option<ShapeId>>,
    depth: usize,
}

pub(super) fn shapes(graph: &Graph) -> Result<Shapes> {
    check_whole(graph)?;
    let constants = [TYPE, SUBCLASS_OF].map(str::to_owned).into();
    let shapes = Shapes { shapes: Vec::new(), targets: Vec::new(), constants };
    let components = &Component::all(graph)?;
    let mut parser = Parser { graph, components, shapes, ids: HashMap::new(), depth: 0 };
    let declared = &graph.instances(&sh("NodeShape")) | &graph.instances(&sh("PropertyShape"));
    let classes = BTreeSet::from_iter(CLASSES.iter().flat_map(|class| graph.instances(class)));
    let marks_shape =
        |name: &str| name.starts_with("target") || name == "rule" || PARAMETERS.iter().any(|it| it.0 == name);
    for node in graph.nodes() {
        if !declared.contains(node)
            && !graph.predicates(node).into_iter().filter_map(local_name).any(marks_shape)
        {
            continue;
        }
        let shape = parser.shape(node)?;
        let mut targets = Vec::from_iter(
            (declared.contains(node) && classes.contains(node)).then_some((Target::Class, node)),
        );
        for (name, target) in TARGETS {
            for it in graph.values(node, name) {
                targets.push((target, if target == Target::Node { it.value } else { it.iri()? }));
            }
        }
        for (target, term) in targets {
            let term = parser.constant(term);
            parser.shapes.targets.push((target, term, shape));
        }
    }
    Ok(parser.shapes)
}

/// Refuses a graph that needs more than SHACL 1.0.
fn check_whole(graph: &Graph) -> Result<()> {
    if let Some(regime) = graph.all_objects(&sh("entailment")).first() {
        return Err(ShapesError(format!(
            "sh:entailment {regime} is not supported: remove it, and give --infer"
        )));
    }
    if let Some(node) = graph.instances(&sh("ShapeClass")).first() {
        return Err(
            graph.refusal(node, "is a sh:ShapeClass, which is not in SHACL 1.0: give it a sh:targetClass")
        );
    }
    Ok(())
}

impl<'a> Parser<'a> {
    pub fn constant(&mut self, term: &str) -> Constant {
        self.shapes.constants.insert_full(term.to_owned()).0
    }

    pub fn path(&mut self, path: &SparqlPath) -> Path {
        Path::of(path, false, &mut |term| self.constant(term))
    }

    /// Reads the shape at `node`, unless that has been done.
    pub fn shape(&mut self, node: &'a str) -> Result<ShapeId> {
        if let Some(known) = self.ids.get(node) {
            return known.ok_or_else(|| {
                self.graph.refusal(node, "refers to itself, and SHACL gives recursive shapes no meaning")
            });
        }
        if self.depth == DEPTH_MAX {
            return Err(self.graph.refusal(node, format!("is nested in more than {DEPTH_MAX} shapes")));
        }
        self.ids.insert(node, None);
        self.depth += 1;
        let shape = self.read(node)?;
        self.depth -= 1;
        self.ids.insert(node, Some(self.shapes.shapes.len()));
        self.shapes.shapes.push(shape);
        Ok(self.shapes.shapes.len() - 1)
    }

    fn read(&mut self, node: &'a str) -> Result<Shape> {
        let graph = self.graph;
        let is_known = |name: &str| {
            let known = PARAMETERS.iter().map(|it| it.0).chain(TARGETS.map(|it| it.0));
            known.chain(OTHER_PROPERTIES.split(' ')).any(|it| it == name)
        };
        if let Some(name) = graph.predicates(node).into_iter().filter_map(local_name).find(|it| !is_known(it))
        {
            return Err(
                graph.refusal(node, format!("has sh:{name}, which is not in SHACL 1.0 Core or SHACL-SPARQL"))
            );
        }
        let path = graph.value(node, "path")?.map(|it| path::read(graph, it)).transpose()?;
        let wrong_class = if path.is_some() { "NodeShape" } else { "PropertyShape" };
        if graph.objects(node, TYPE).contains(&&*sh(wrong_class)) {
            return Err(graph.refusal(
                node,
                format!(
                    "is a sh:{wrong_class} {} a sh:path",
                    if path.is_some() { "with" } else { "without" }
                ),
            ));
        }
        let mut constraints = Vec::new();
        if !graph.is_set(node, "deactivated")? {
            let path = path.as_ref().map(|(path, _)| path);
            constraints = self.constraints(node, path)?;
            constraints.extend(self.uses_of_components(node, path)?);
        }
        let nested = constraints.iter().flat_map(|(_, it)| it.shapes());
        let height = 1 + nested.map(|shape| self.shapes.shapes[shape].height).max().unwrap_or(0);
        if height > DEPTH_MAX {
            return Err(graph.refusal(node, format!("nests shapes more than {DEPTH_MAX} deep")));
        }
        Ok(Shape {
            name: node.to_owned(),
            path: path.map(|(path, text)| (self.path(&path), text)),
            severity: graph
                .value(node, "severity")?
                .map_or(Ok(sh("Violation")), |it| it.iri().map(str::to_owned))?,
            messages: graph.messages(node)?,
            constraints,
            height,
        })
    }
}
