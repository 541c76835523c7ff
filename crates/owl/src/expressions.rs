//! The part of the mapping to RDF that gives a term: class expressions, data ranges, lists, and the atoms of
//! [SWRL](https://www.w3.org/submissions/SWRL/#5) rules.

use oxrdf::{Literal, Term};

use super::axioms::{Fault, Node, standard};
use super::mapping::{Mapping, entity_class, malformed};

impl Mapping {
    /// The term that stands for `node`. The triples that describe it are added.
    pub fn term(&mut self, node: &Node) -> Result<Term, Fault> {
        let (keyword, arguments) = match node {
            Node::Term(term) => return Ok(term.clone()),
            Node::Call(keyword, arguments) => (keyword.as_ref(), arguments.as_slice()),
        };
        let is_data = keyword.starts_with("Data");
        let class = if is_data { "rdfs:Datatype" } else { "owl:Class" };
        let operator = keyword.strip_prefix("Object").or(keyword.strip_prefix("Data")).unwrap_or_default();
        let part = match (operator, arguments) {
            (_, [Node::Term(name)]) if entity_class(keyword).is_some() => return Ok(name.clone()),
            (_, [Node::Term(name)]) if keyword == "Variable" => {
                return self.link(name, "rdf:type", standard("swrl:Variable").into()).map(|()| name.clone());
            }
            (_, [datatype, facets @ ..]) if keyword == "DatatypeRestriction" && facets.len() % 2 == 0 => {
                let parts = [
                    ("owl:onDatatype", self.term(datatype)?),
                    ("owl:withRestrictions", self.facets(facets)?),
                ];
                return self.node(class, parts);
            }
            ("InverseOf", [property]) => {
                let property = self.term(property)?;
                return self.untyped_node([("owl:inverseOf", property)]);
            }
            ("IntersectionOf", [_, ..]) => ("owl:intersectionOf", self.list(arguments)?),
            ("UnionOf", [_, ..]) => ("owl:unionOf", self.list(arguments)?),
            ("OneOf", _) => ("owl:oneOf", self.list(arguments)?),
            ("ComplementOf", [other]) if is_data => ("owl:datatypeComplementOf", self.term(other)?),
            ("ComplementOf", [other]) => ("owl:complementOf", self.term(other)?),
            _ => {
                let parts = self.restriction(operator, is_data, arguments)?;
                return self.node("owl:Restriction", parts.ok_or_else(|| malformed(keyword))?);
            }
        };
        self.node(class, [part])
    }

    fn restriction(
        &mut self,
        operator: &str,
        is_data: bool,
        arguments: &[Node],
    ) -> Result<Option<Vec<(&'static str, Term)>>, Fault> {
        const ON: &str = "owl:onProperty";
        let filler = if is_data { "owl:onDataRange" } else { "owl:onClass" };
        let predicates: &[_] = match (operator, arguments.len()) {
            ("SomeValuesFrom", 2) => &[ON, "owl:someValuesFrom"],
            ("AllValuesFrom", 2) => &[ON, "owl:allValuesFrom"],
            ("HasValue", 2) => &[ON, "owl:hasValue"],
            ("HasSelf", 1) => &[ON],
            ("MinCardinality", 2) => &["owl:minCardinality", ON],
            ("MaxCardinality", 2) => &["owl:maxCardinality", ON],
            ("ExactCardinality", 2) => &["owl:cardinality", ON],
            ("MinCardinality", 3) => &["owl:minQualifiedCardinality", ON, filler],
            ("MaxCardinality", 3) => &["owl:maxQualifiedCardinality", ON, filler],
            ("ExactCardinality", 3) => &["owl:qualifiedCardinality", ON, filler],
            _ => return Ok(None),
        };
        let mut parts = self.parts(predicates, arguments)?;
        parts.extend((operator == "HasSelf").then(|| ("owl:hasSelf", Literal::from(true).into())));
        Ok(Some(parts))
    }

    fn parts<'p>(&mut self, predicates: &[&'p str], nodes: &[Node]) -> Result<Vec<(&'p str, Term)>, Fault> {
        predicates.iter().zip(nodes).map(|(&predicate, node)| Ok((predicate, self.term(node)?))).collect()
    }

    /// `pairs` are a facet and its value in turn.
    fn facets(&mut self, pairs: &[Node]) -> Result<Term, Fault> {
        self.list_of(pairs.chunks(2), None, |mapping, pair| {
            let node = mapping.blank_node();
            let triple = [node.clone(), mapping.term(&pair[0])?, mapping.term(&pair[1])?];
            mapping.push(triple).map(|()| node)
        })
    }

    pub fn list(&mut self, items: &[Node]) -> Result<Term, Fault> {
        self.list_of(items.iter(), None, Self::term)
    }

    pub fn atoms(&mut self, atoms: &[Node]) -> Result<Term, Fault> {
        self.list_of(atoms.iter(), Some("swrl:AtomList"), Self::atom)
    }

    fn list_of<T>(
        &mut self,
        items: impl DoubleEndedIterator<Item = T>,
        cell_class: Option<&str>,
        term: impl Fn(&mut Self, T) -> Result<Term, Fault>,
    ) -> Result<Term, Fault> {
        items.rev().try_fold(standard("rdf:nil").into(), |rest, item| {
            let class = cell_class.map(|class| ("rdf:type", standard(class).into()));
            let cell = [("rdf:first", term(self, item)?), ("rdf:rest", rest)];
            self.untyped_node(cell.into_iter().chain(class))
        })
    }

    fn atom(&mut self, atom: &Node) -> Result<Term, Fault> {
        const PROPERTY: [&str; 3] = ["swrl:propertyPredicate", "swrl:argument1", "swrl:argument2"];
        let Node::Call(keyword, arguments) = atom else { return Err(malformed("DLSafeRule")) };
        let (class, predicates): (_, &[_]) = match (keyword.as_ref(), arguments.as_slice()) {
            ("ClassAtom", [_, _]) => ("swrl:ClassAtom", &["swrl:classPredicate", "swrl:argument1"]),
            ("DataRangeAtom", [_, _]) => ("swrl:DataRangeAtom", &["swrl:dataRange", "swrl:argument1"]),
            ("ObjectPropertyAtom", [_, _, _]) => ("swrl:IndividualPropertyAtom", &PROPERTY),
            ("DataPropertyAtom", [_, _, _]) => ("swrl:DatavaluedPropertyAtom", &PROPERTY),
            ("SameIndividualAtom", [_, _]) => ("swrl:SameIndividualAtom", &PROPERTY[1..]),
            ("DifferentIndividualsAtom", [_, _]) => ("swrl:DifferentIndividualsAtom", &PROPERTY[1..]),
            ("BuiltInAtom", [name, rest @ ..]) => {
                let parts = [("swrl:builtin", self.term(name)?), ("swrl:arguments", self.list(rest)?)];
                return self.node("swrl:BuiltinAtom", parts);
            }
            _ => return Err(malformed(keyword)),
        };
        let parts = self.parts(predicates, arguments)?;
        self.node(class, parts)
    }
}
