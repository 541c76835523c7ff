//! Property paths. SHACL's are read into SPARQL's, and those are reduced to the few forms that are walked.

use oxrdf::NamedNode;
use spargebra::algebra::PropertyPathExpression as SparqlPath;
use tessera_rdf::Kind;
use tessera_store::Order;

use super::graph::{FIRST, Graph, Parameter, kind, local_name};
use super::{Constant, Result};

/// A path that has itself for a part would never end.
const PARTS_MAX: usize = 256;

/// One step: from subject to object if the order is by subject, and otherwise back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    /// `None` is any.
    pub predicate: Option<Constant>,
    pub order: Order,
}

impl Link {
    pub fn along(predicate: Constant) -> Self {
        Self { predicate: Some(predicate), order: Order::BySubject }
    }

    pub fn reversed(self) -> Self {
        Self {
            order: if self.order == Order::BySubject { Order::ByObject } else { Order::BySubject },
            ..self
        }
    }
}

#[derive(Debug)]
pub(crate) enum Path {
    Link(Link),
    Sequence(Box<[Self; 2]>),
    Alternative(Box<[Self; 2]>),
    OneOrMore(Box<Self>),
    ZeroOrOne(Box<Self>),
}

impl Path {
    /// A negated set becomes any predicate. SHACL has none, and for what a query reads it is safe to say too much.
    pub(super) fn of(
        path: &SparqlPath,
        is_reversed: bool,
        constant: &mut dyn FnMut(&str) -> Constant,
    ) -> Self {
        let order = if is_reversed { Order::ByObject } else { Order::BySubject };
        let mut of = |part: &SparqlPath| Self::of(part, is_reversed, constant);
        match path {
            SparqlPath::Sequence(first, second) if is_reversed => {
                Self::Sequence([of(second), of(first)].into())
            }
            SparqlPath::Sequence(first, second) => Self::Sequence([of(first), of(second)].into()),
            SparqlPath::Alternative(one, other) => Self::Alternative([of(one), of(other)].into()),
            SparqlPath::OneOrMore(inner) => Self::OneOrMore(of(inner).into()),
            SparqlPath::ZeroOrOne(inner) => Self::ZeroOrOne(of(inner).into()),
            SparqlPath::ZeroOrMore(inner) => Self::ZeroOrOne(Self::OneOrMore(of(inner).into()).into()),
            SparqlPath::Reverse(inner) => Self::of(inner, !is_reversed, constant),
            SparqlPath::NamedNode(iri) => {
                Self::Link(Link { predicate: Some(constant(&iri.to_string())), order })
            }
            SparqlPath::NegatedPropertySet(_) => Self::Link(Link { predicate: None, order }),
        }
    }
}

/// The path that is the value of a `sh:path`, and how Turtle writes it.
pub(super) fn read(graph: &Graph, path: Parameter) -> Result<(SparqlPath, String)> {
    read_part(graph, path, &mut 0)
}

fn read_part(graph: &Graph, path: Parameter, parts: &mut usize) -> Result<(SparqlPath, String)> {
    *parts += 1;
    if *parts > PARTS_MAX {
        return Err(path.is_not(&format!("a path of at most {PARTS_MAX} parts")));
    }
    if kind(path.value) == Kind::Iri {
        let iri = path.value.parse::<NamedNode>().ok().filter(|it| *it != oxrdf::vocab::rdf::NIL);
        return Ok((iri.ok_or_else(|| path.is_not("a path"))?.into(), path.value.to_owned()));
    }
    if !graph.objects(path.value, FIRST).is_empty() {
        return read_list(graph, path, SparqlPath::Sequence, parts);
    }
    let names = Vec::from_iter(graph.predicates(path.value).into_iter().filter_map(local_name));
    let [name] = names[..] else { return Err(path.is_not("a path")) };
    let inner = graph.required(path.value, name)?;
    let mut wrapped =
        |wrap: fn(_) -> _| read_part(graph, inner, parts).map(|(it, text)| (wrap(Box::new(it)), text));
    let (whole, text) = match name {
        "inversePath" => wrapped(SparqlPath::Reverse),
        "zeroOrMorePath" => wrapped(SparqlPath::ZeroOrMore),
        "oneOrMorePath" => wrapped(SparqlPath::OneOrMore),
        "zeroOrOnePath" => wrapped(SparqlPath::ZeroOrOne),
        "alternativePath" => read_list(graph, inner, SparqlPath::Alternative, parts),
        _ => Err(path.is_not("a path")),
    }?;
    Ok((whole, format!("[ sh:{name} {text} ]")))
}

fn read_list(
    graph: &Graph,
    list: Parameter,
    join: fn(Box<SparqlPath>, Box<SparqlPath>) -> SparqlPath,
    parts: &mut usize,
) -> Result<(SparqlPath, String)> {
    let (paths, texts): (Vec<_>, Vec<_>) =
        list.list()?.into_iter().map(|it| read_part(graph, it, parts)).collect::<Result<_>>()?;
    let whole =
        paths.into_iter().reduce(|all, next| join(all.into(), next.into())).filter(|_| texts.len() > 1);
    Ok((
        whole.ok_or_else(|| list.is_not("a list of at least two paths"))?,
        format!("( {} )", texts.join(" ")),
    ))
}
