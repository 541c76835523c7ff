//! The shapes graph, with terms as canonical text. Everything is listed in the order of that text.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use oxrdf::{Literal, NamedNodeRef};
use tessera_rdf::Kind;

use super::{Result, ShapesError};

/// How the text of each of SHACL's terms begins.
pub(crate) const SH: &str = "<http://www.w3.org/ns/shacl#";
pub(super) const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
pub(super) const FIRST: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#first>";
const REST: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#rest>";
const NIL: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#nil>";
pub(super) const SUBCLASS_OF: &str = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>";
pub(super) const IMPORTS: &str = "<http://www.w3.org/2002/07/owl#imports>";

/// The term of SHACL that has this local name.
pub(super) fn sh(name: &str) -> String {
    format!("{SH}{name}>")
}

/// The local name of a term of SHACL.
pub(super) fn local_name(term: &str) -> Option<&str> {
    term.strip_prefix(SH)?.strip_suffix('>')
}

pub(super) fn kind(term: &str) -> Kind {
    Kind::of(term.as_bytes())
}

type Index = BTreeMap<String, BTreeMap<String, BTreeSet<String>>>;

#[derive(Default)]
pub(super) struct Graph {
    /// Subject, predicate, object.
    by_subject: Index,
    /// Predicate, object, subject.
    by_predicate: Index,
}

impl Graph {
    pub fn parse(turtle: &str) -> Result<Self> {
        let mut graph = Self::default();
        for triple in oxttl::TurtleParser::new().for_slice(turtle.trim_start_matches('\u{feff}')) {
            let triple =
                triple.map_err(|error| ShapesError(format!("the shapes are not Turtle: {error}")))?;
            let [s, p, o] =
                [triple.subject.to_string(), triple.predicate.to_string(), triple.object.to_string()];
            graph.by_subject.entry(s.clone()).or_default().entry(p.clone()).or_default().insert(o.clone());
            graph.by_predicate.entry(p).or_default().entry(o).or_default().insert(s);
        }
        Ok(graph)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &str> {
        self.by_subject.keys().map(String::as_str)
    }

    pub fn predicates(&self, subject: &str) -> Vec<&str> {
        self.by_subject.get(subject).into_iter().flat_map(BTreeMap::keys).map(String::as_str).collect()
    }

    pub fn objects(&self, subject: &str, predicate: &str) -> Vec<&str> {
        look_up(&self.by_subject, subject, predicate)
    }

    pub fn subjects(&self, predicate: &str, object: &str) -> Vec<&str> {
        look_up(&self.by_predicate, predicate, object)
    }

    /// The objects of `predicate`, whatever their subject.
    pub fn all_objects(&self, predicate: &str) -> Vec<&str> {
        self.by_predicate.get(predicate).into_iter().flat_map(BTreeMap::keys).map(String::as_str).collect()
    }

    /// The instances of `class` and of its subclasses.
    pub fn instances(&self, class: &str) -> BTreeSet<&str> {
        let classes = reachable(vec![class], |class| self.subjects(SUBCLASS_OF, class));
        classes.into_iter().flat_map(|class| self.subjects(TYPE, class)).collect()
    }

    /// The values that `node` has for the property of SHACL with this local `name`.
    pub fn values<'a>(&'a self, node: &'a str, name: &'a str) -> Vec<Parameter<'a>> {
        self.objects(node, &sh(name))
            .into_iter()
            .map(|value| Parameter { graph: self, node, name, value })
            .collect()
    }

    /// The same, where there may be only one.
    pub fn value<'a>(&'a self, node: &'a str, name: &'a str) -> Result<Option<Parameter<'a>>> {
        match self.values(node, name)[..] {
            [] => Ok(None),
            [only] => Ok(Some(only)),
            _ => Err(self.refusal(node, format!("has more than one sh:{name}"))),
        }
    }

    /// The same, where there must be one.
    pub fn required<'a>(&'a self, node: &'a str, name: &'a str) -> Result<Parameter<'a>> {
        self.value(node, name)?.ok_or_else(|| self.refusal(node, format!("has no sh:{name}")))
    }

    /// Whether that value is `true`. The standard's tests do not let `"1"^^xsd:boolean` count.
    pub fn is_set(&self, node: &str, name: &str) -> Result<bool> {
        let Some(flag) = self.value(node, name)? else { return Ok(false) };
        Ok(flag.typed(oxrdf::vocab::xsd::BOOLEAN, "true or false")? == "true")
    }

    pub fn messages(&self, node: &str) -> Result<Vec<Literal>> {
        self.values(node, "message").into_iter().map(Parameter::literal).collect()
    }

    /// An error about `node`. A blank node's label is in no file, so the node is described by its path and by what refers to it.
    pub fn refusal(&self, node: &str, problem: impl fmt::Display) -> ShapesError {
        if kind(node) != Kind::Blank {
            return ShapesError(format!("{node} {problem}"));
        }
        let referring = |node: &str| match kind(node) {
            Kind::Blank => self.by_predicate.keys().flat_map(|it| self.subjects(it, node)).collect(),
            _ => Vec::new(),
        };
        let named = |terms: Vec<&str>, word| {
            terms
                .iter()
                .find(|it| kind(it) == Kind::Iri)
                .map(|it| format!(" {word} {it}"))
                .unwrap_or_default()
        };
        let owner = named(reachable(vec![node], referring).into_iter().collect(), "in");
        ShapesError(format!("a blank node{}{owner} {problem}", named(self.objects(node, &sh("path")), "for")))
    }
}

impl fmt::Display for Graph {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (subject, predicates) in &self.by_subject {
            for (predicate, objects) in predicates {
                objects.iter().try_for_each(|object| writeln!(out, "{subject} {predicate} {object} ."))?;
            }
        }
        Ok(())
    }
}

fn look_up<'a>(index: &'a Index, first: &str, second: &str) -> Vec<&'a str> {
    index.get(first).and_then(|it| it.get(second)).into_iter().flatten().map(String::as_str).collect()
}

/// The `waiting` nodes, and all to which `next` leads from them.
pub(super) fn reachable<'a>(
    mut waiting: Vec<&'a str>,
    next: impl Fn(&'a str) -> Vec<&'a str>,
) -> BTreeSet<&'a str> {
    let mut found = BTreeSet::new();
    while let Some(node) = waiting.pop() {
        if found.insert(node) {
            waiting.extend(next(node));
        }
    }
    found
}

/// One value of one of SHACL's properties. Its methods refuse a value of the wrong sort.
#[derive(Clone, Copy)]
pub(super) struct Parameter<'a> {
    graph: &'a Graph,
    pub node: &'a str,
    pub name: &'a str,
    pub value: &'a str,
}

impl<'a> Parameter<'a> {
    pub fn is_not(self, wanted: &str) -> ShapesError {
        self.graph
            .refusal(self.node, format!("has sh:{} {:.200}, which is not {wanted}", self.name, self.value))
    }

    pub fn iri(self) -> Result<&'a str> {
        if kind(self.value) == Kind::Iri { Ok(self.value) } else { Err(self.is_not("an IRI")) }
    }

    pub fn resource(self) -> Result<&'a str> {
        if kind(self.value) == Kind::Literal {
            Err(self.is_not("an IRI or a blank node"))
        } else {
            Ok(self.value)
        }
    }

    pub fn literal(self) -> Result<Literal> {
        self.value.parse().map_err(|_| self.is_not("a literal"))
    }

    fn typed(self, datatype: NamedNodeRef, wanted: &str) -> Result<String> {
        let is_valid = !tessera_rules::is_ill_typed(&tessera_expression::Value::parse(self.value.as_bytes()));
        let literal = self.literal().ok().filter(|it| is_valid && it.datatype() == datatype);
        Ok(literal.ok_or_else(|| self.is_not(wanted))?.value().to_owned())
    }

    pub fn string(self) -> Result<String> {
        self.typed(oxrdf::vocab::xsd::STRING, "a string")
    }

    pub fn count(self) -> Result<usize> {
        match tessera_expression::Value::parse(self.value.as_bytes()).interpreted() {
            tessera_expression::Value::Integer(count @ 0..) => Ok(count as usize),
            _ => Err(self.is_not("an integer from 0 up")),
        }
    }

    /// The members of a list.
    pub fn list(self) -> Result<Vec<Self>> {
        let (mut members, mut cell) = (Vec::new(), self.value);
        while cell != NIL {
            match (&self.graph.objects(cell, FIRST)[..], &self.graph.objects(cell, REST)[..]) {
                (&[value], &[rest]) if members.len() < self.graph.by_subject.len() => {
                    members.push(Self { value, ..self });
                    cell = rest;
                }
                _ => return Err(self.is_not("a list")),
            }
        }
        Ok(members)
    }
}
