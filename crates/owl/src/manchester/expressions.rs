//! Names, annotations and class expressions.

use oxrdf::NamedNode;

use super::values::Expected;
use super::{Parser, is_keyword};
use crate::axioms::{Fault, Node, cardinality, check_depth, fault, iri, standard};

const RESTRICTIONS: [&str; 7] = ["some", "only", "value", "Self", "min", "max", "exactly"];

impl Parser<'_> {
    pub fn name(&mut self) -> Result<NamedNode, Fault> {
        let token = self.tokens.peek();
        let name = match token.strip_prefix('<').and_then(|it| it.strip_suffix('>')) {
            Some(full) => iri(full.to_owned())?,
            None if token.is_empty() => return Err(fault("the document is cut short")),
            None if is_keyword(token) || token.starts_with(|it| "()[]{},<>^\"'".contains(it)) => {
                return Err(fault(format!("expected a name, and not `{token}`")));
            }
            None if self.datatypes.contains(&token) => standard(&format!("xsd:{token}")),
            None => self.prefixes.expand(token)?,
        };
        self.tokens.take();
        Ok(name)
    }

    /// Those of the item that comes next. There may be none.
    pub fn annotations(&mut self, depth: usize) -> Result<Vec<Node>, Fault> {
        check_depth(depth)?;
        if !self.tokens.skip("Annotations:") {
            return Ok(Vec::new());
        }
        self.list(",", |parser| {
            let nested = parser.annotations(depth + 1)?;
            let pair = [Node::term(parser.name()?), parser.value(Expected::Either)?];
            Ok(Node::call("Annotation", nested.into_iter().chain(pair)))
        })
    }

    pub fn list(
        &mut self,
        separator: &str,
        mut item: impl FnMut(&mut Self) -> Result<Node, Fault>,
    ) -> Result<Vec<Node>, Fault> {
        let mut items = vec![item(self)?];
        while self.tokens.skip(separator) || separator == "and" && self.tokens.skip("that") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn property(&mut self) -> Result<Node, Fault> {
        if !self.tokens.skip("inverse") {
            return self.name().map(Node::term);
        }
        let has_brackets = self.tokens.skip("(");
        let inverse = Node::call("ObjectInverseOf", [Node::term(self.name()?)]);
        if has_brackets {
            self.expect(")")?;
        }
        Ok(inverse)
    }

    /// A class expression, or with the `sort` "Data" a data range.
    pub fn expression(&mut self, sort: &str, depth: usize) -> Result<Node, Fault> {
        let joined = |operator, mut operands: Vec<Node>| match operands.len() {
            1 => operands.remove(0),
            _ => call(sort, operator, operands),
        };
        let conjunction = |parser: &mut Self| parser.list("and", |it| it.primary(sort, depth));
        Ok(joined("UnionOf", self.list("or", |it| Ok(joined("IntersectionOf", conjunction(it)?)))?))
    }

    fn primary(&mut self, sort: &str, depth: usize) -> Result<Node, Fault> {
        check_depth(depth)?;
        if self.tokens.skip("not") {
            return Ok(call(sort, "ComplementOf", vec![self.primary(sort, depth + 1)?]));
        } else if self.tokens.skip("(") {
            let inner = self.expression(sort, depth + 1)?;
            return self.expect(")").map(|()| inner);
        } else if self.tokens.skip("{") {
            let expected = match sort {
                "Data" => Expected::Literal,
                _ if self.may_be_data => Expected::Either,
                _ => Expected::Individual,
            };
            let members = self.list(",", |it| it.value(expected))?;
            return self.expect("}").map(|()| call(sort, "OneOf", members));
        }
        let first =
            match sort == "Object" && !self.may_be_data && self.datatypes.contains(&self.tokens.peek()) {
                true => Node::term(self.prefixes.expand(self.tokens.take())?),
                false => self.property()?,
            };
        if self.tokens.skip("[") {
            let mut arguments = vec![first];
            while arguments.len() == 1 || self.tokens.skip(",") {
                arguments.extend([self.facet()?, self.value(Expected::Literal)?]);
            }
            self.expect("]").map(|()| Node::call("DatatypeRestriction", arguments))
        } else if RESTRICTIONS.contains(&self.tokens.peek()) {
            let is_of_objects = !matches!(&first, Node::Term(name) if !self.object_properties.contains(name));
            let outer = std::mem::replace(&mut self.may_be_data, !is_of_objects);
            let restriction = self.restriction(first, depth + 1);
            self.may_be_data = outer;
            restriction
        } else {
            Ok(first)
        }
    }

    fn facet(&mut self) -> Result<Node, Fault> {
        Ok(Node::term(standard(match self.tokens.take() {
            "<" => "xsd:maxExclusive",
            "<=" => "xsd:maxInclusive",
            ">" => "xsd:minExclusive",
            ">=" => "xsd:minInclusive",
            "length" => "xsd:length",
            "minLength" => "xsd:minLength",
            "maxLength" => "xsd:maxLength",
            "pattern" => "xsd:pattern",
            "totalDigits" => "xsd:totalDigits",
            "fractionDigits" => "xsd:fractionDigits",
            "langRange" => "rdf:langRange",
            other => return Err(fault(format!("expected a facet, and not `{other}`"))),
        })))
    }

    fn restriction(&mut self, property: Node, depth: usize) -> Result<Node, Fault> {
        let is_data = matches!(&property, Node::Term(name) if self.data_properties.contains(name));
        let sort = if is_data { "Data" } else { "Object" };
        let operator = match self.tokens.take() {
            "some" if self.tokens.skip("Self") => return Ok(call(sort, "HasSelf", vec![property])),
            "some" => return Ok(call(sort, "SomeValuesFrom", vec![property, self.primary(sort, depth)?])),
            "only" => return Ok(call(sort, "AllValuesFrom", vec![property, self.primary(sort, depth)?])),
            "value" => return self.value_of(&property).map(|it| call(sort, "HasValue", vec![property, it])),
            "Self" => return Ok(call(sort, "HasSelf", vec![property])),
            "min" => "MinCardinality",
            "max" => "MaxCardinality",
            _ => "ExactCardinality",
        };
        let mut arguments = vec![cardinality(self.tokens.take())?, property];
        let next = self.tokens.peek();
        // The property may be declared in another file.
        let sort = if next.starts_with("xsd:") || (self.may_be_data && self.datatypes.contains(&next)) {
            "Data"
        } else {
            sort
        };
        if !["", ")", ",", "and", "that", "or"].contains(&next) && !is_keyword(next) {
            // Protégé writes these two where there is no filler.
            match self.primary(sort, depth)? {
                Node::Term(top)
                    if ["owl:Thing", "rdfs:Literal"].iter().any(|it| top == standard(it).into()) => {}
                filler => arguments.push(filler),
            }
        }
        Ok(call(sort, operator, arguments))
    }
}

fn call(sort: &str, operator: &str, arguments: Vec<Node>) -> Node {
    Node::Call([sort, operator].concat().into(), arguments)
}
