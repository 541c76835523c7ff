//! OWL 2's [Manchester syntax](https://www.w3.org/TR/owl2-manchester-syntax/).
//!
//! The text is held whole, since only its frame tells that a property has literals as values, and that may come last.
//! The mapping to RDF is the same for the axioms of both sorts of property, so here all take the keywords of `Object`.

mod expressions;
mod tokens;
mod values;

use std::io::Read;

use hashbrown::HashSet;
use oxrdf::Term;

use self::tokens::Tokens;
use self::values::Expected;
use crate::axioms::{Fault, Node, Prefixes, Reader, fault, iri};
use tessera_rdf::Error;
use tessera_rdf::reader::{Position, read_whole};

const FRAMES: [&str; 6] =
    ["Class:", "ObjectProperty:", "DataProperty:", "AnnotationProperty:", "Individual:", "Datatype:"];
/// The axioms that are in no frame, each with its keyword in the functional syntax.
const UNFRAMED: [(&str, &str); 6] = [
    ("EquivalentClasses:", "EquivalentClasses"),
    ("DisjointClasses:", "DisjointClasses"),
    ("EquivalentProperties:", "EquivalentObjectProperties"),
    ("DisjointProperties:", "DisjointObjectProperties"),
    ("SameIndividual:", "SameIndividual"),
    ("DifferentIndividuals:", "DifferentIndividuals"),
];
/// The grammar has these as keywords.
const DATATYPES: [&str; 4] = ["integer", "decimal", "float", "string"];
const CHARACTERISTICS: [&str; 7] =
    ["Functional", "InverseFunctional", "Reflexive", "Irreflexive", "Symmetric", "Asymmetric", "Transitive"];
const SECTIONS: &str = "Annotations: SubClassOf: EquivalentTo: DisjointWith: DisjointUnionOf: HasKey: Domain: Range: \
    Characteristics: SubPropertyOf: InverseOf: SubPropertyChain: Types: Facts: SameAs: DifferentFrom:";

fn is_section(token: &str) -> bool {
    token.ends_with(':') && SECTIONS.split(' ').any(|it| it == token)
}

fn is_keyword(token: &str) -> bool {
    let others = ["Prefix:", "Ontology:", "Import:", "Rule:"];
    is_section(token)
        || FRAMES.iter().chain(&others).chain(UNFRAMED.iter().map(|it| &it.0)).any(|it| *it == token)
}

pub struct Manchester {
    text: String,
    /// Where the next token begins.
    offset: usize,
    has_begun: bool,
    prefixes: Prefixes,
    data_properties: HashSet<Term>,
    object_properties: HashSet<Term>,
    /// Those whose names resemble literals, as they are written in their frames.
    individuals: HashSet<String>,
    /// The [`DATATYPES`], but for those that the file has as names of its own.
    datatypes: Vec<&'static str>,
}

impl Manchester {
    pub fn new(text: impl Read) -> Result<Self, Error> {
        let (text, prefixes) = (read_whole(text)?, Prefixes::default());
        Ok(Self {
            text,
            offset: 0,
            has_begun: false,
            prefixes,
            data_properties: HashSet::new(),
            object_properties: HashSet::new(),
            individuals: HashSet::new(),
            datatypes: DATATYPES.into(),
        })
    }

    /// Reads the prefixes, and looks ahead for the properties.
    fn begin(&mut self) -> Result<(), Fault> {
        let mut tokens = Tokens::new(&self.text);
        while tokens.skip("Prefix:") {
            // The OWL API lets the `=` of the functional syntax pass.
            let (name, namespace) =
                (tokens.take().trim_end_matches('=').strip_suffix(':'), tokens.take().strip_prefix('<'));
            let pair = name.zip(namespace.and_then(|it| it.strip_suffix('>')));
            let (name, namespace) = pair.ok_or_else(|| fault("expected `Prefix: name: <IRI>`"))?;
            self.prefixes.declare(name, namespace);
            self.offset = self.text.len() - tokens.rest().len();
        }
        if !is_keyword(tokens.peek()) {
            return Err(fault("expected `Ontology:`"));
        }
        while !tokens.peek().is_empty() {
            let frame = tokens.take();
            if frame != "Datatype:" && FRAMES.contains(&frame) {
                self.datatypes.retain(|it| *it != tokens.peek());
            }
            if frame == "Individual:" && values::resembles_literal(tokens.peek()) {
                self.individuals.insert(tokens.peek().to_owned());
            }
            if frame == "DataProperty:" || frame == "ObjectProperty:" {
                let name = match tokens.peek().strip_prefix('<') {
                    Some(full) => iri(full.trim_end_matches('>').to_owned()),
                    None => self.prefixes.expand(tokens.peek()),
                };
                // What is wrong with it shows when its frame is read.
                let Ok(name) = name else { continue };
                let is_data = frame == "DataProperty:";
                if is_data { &mut self.data_properties } else { &mut self.object_properties }
                    .insert(name.into());
            }
        }
        Ok(())
    }
}

impl Reader for Manchester {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if is_first {
            self.begin()?;
        }
        let Self { text, offset, prefixes, data_properties, .. } = self;
        let mut parser = Parser {
            tokens: Tokens::new(&text[*offset..]),
            prefixes,
            data_properties,
            object_properties: &self.object_properties,
            individuals: &self.individuals,
            datatypes: &self.datatypes,
            may_be_data: false,
        };
        let axioms = match parser.tokens.peek() {
            _ if is_first => parser.header().map(Some),
            "" => Ok(None),
            _ => parser.frame().map(Some),
        };
        *offset = text.len() - parser.tokens.rest().len();
        axioms
    }

    fn position(&self) -> Position {
        let mut position = Position::default();
        position.advance(&self.text.as_bytes()[..self.offset]);
        position
    }
}

struct Parser<'a> {
    tokens: Tokens<'a>,
    prefixes: &'a Prefixes,
    data_properties: &'a HashSet<Term>,
    object_properties: &'a HashSet<Term>,
    individuals: &'a HashSet<String>,
    datatypes: &'a [&'static str],
    /// Whether what is read as a class are the values of a property that may have literals.
    may_be_data: bool,
}

impl Parser<'_> {
    fn expect(&mut self, token: &str) -> Result<(), Fault> {
        if self.tokens.skip(token) { Ok(()) } else { Err(fault(format!("expected `{token}`"))) }
    }

    fn header(&mut self) -> Result<Vec<Node>, Fault> {
        let (mut names, has_header) = (Vec::new(), self.tokens.skip("Ontology:"));
        while has_header && !self.tokens.peek().is_empty() && !is_keyword(self.tokens.peek()) {
            names.push(Node::term(self.name()?));
        }
        Ok(vec![Node::call("Ontology", names)])
    }

    /// Or whatever else stands at the top level.
    fn frame(&mut self) -> Result<Vec<Node>, Fault> {
        let token = self.tokens.peek();
        if token == "Annotations:" {
            return self.annotations(0);
        } else if self.tokens.skip("Import:") {
            return Ok(vec![Node::call("Import", [Node::term(self.name()?)])]);
        } else if let Some(&(_, keyword)) = UNFRAMED.iter().find(|it| self.tokens.skip(it.0)) {
            let annotations = self.annotations(0)?;
            let members = self
                .list(",", |it| if keyword.contains("Individual") { it.individual() } else { it.class() })?;
            return Ok(vec![Node::call(keyword, annotations.into_iter().chain(members))]);
        } else if token == "Rule:" {
            return Err(fault(
                "rules are not read in this syntax. Save the file in another with Protégé or `robot convert`",
            ));
        }
        let frame = FRAMES.into_iter().find(|it| self.tokens.skip(it));
        let frame =
            frame.ok_or_else(|| fault(format!("expected a frame, such as `Class:`, and not `{token}`")))?;
        self.may_be_data = frame == "Datatype:";
        let subject = if frame == "Individual:" { self.individual()? } else { self.class()? };
        let entity = if frame == "Individual:" { "NamedIndividual" } else { frame.trim_end_matches(':') };
        let is_named = matches!(subject, Node::Term(Term::NamedNode(_)));
        let mut axioms = Vec::from_iter(
            is_named.then(|| Node::call("Declaration", [Node::call(entity, [subject.clone()])])),
        );
        while is_section(self.tokens.peek()) {
            let section = self.tokens.take();
            axioms.append(&mut self.list(",", |parser| {
                let annotations = parser.annotations(0)?;
                let (keyword, arguments) = parser.axiom(frame, section, subject.clone())?;
                Ok(Node::Call(keyword.into(), annotations.into_iter().chain(arguments).collect()))
            })?);
        }
        Ok(axioms)
    }

    /// A class expression. A property is read alike, since it is a name or has a keyword of its own.
    fn class(&mut self) -> Result<Node, Fault> {
        self.expression("Object", 0)
    }

    /// One item of a section, as the keyword and the arguments of an axiom about `subject`.
    fn axiom(&mut self, frame: &str, section: &str, subject: Node) -> Result<(String, Vec<Node>), Fault> {
        self.may_be_data = (frame, section) == ("AnnotationProperty:", "Range:");
        let is_property = frame.ends_with("Property:");
        let (keyword, arguments) = match (frame, section) {
            (_, "Annotations:") => {
                ("AnnotationAssertion", vec![self.property()?, subject, self.value(Expected::Either)?])
            }
            ("Class:", "SubClassOf:") => ("SubClassOf", vec![subject, self.class()?]),
            ("Class:", "EquivalentTo:") => ("EquivalentClasses", vec![subject, self.class()?]),
            ("Class:", "DisjointWith:") => ("DisjointClasses", vec![subject, self.class()?]),
            ("Class:", "DisjointUnionOf:") => {
                ("DisjointUnion", [vec![subject], self.list(",", Self::class)?].concat())
            }
            ("Class:", "HasKey:") => {
                let mut arguments = vec![subject];
                while !self.tokens.peek().is_empty() && !is_keyword(self.tokens.peek()) {
                    arguments.push(self.property()?);
                    self.tokens.skip(",");
                }
                ("HasKey", arguments)
            }
            ("Datatype:", "EquivalentTo:") => {
                ("DatatypeDefinition", vec![subject, self.expression("Data", 0)?])
            }
            ("DataProperty:", "Range:") => ("DataPropertyRange", vec![subject, self.expression("Data", 0)?]),
            (_, "Range:") if is_property => ("ObjectPropertyRange", vec![subject, self.class()?]),
            (_, "Domain:") if is_property => ("ObjectPropertyDomain", vec![subject, self.class()?]),
            (_, "SubPropertyOf:") if is_property => ("SubObjectPropertyOf", vec![subject, self.property()?]),
            (_, "EquivalentTo:") if is_property => {
                ("EquivalentObjectProperties", vec![subject, self.property()?])
            }
            (_, "DisjointWith:") if is_property => {
                ("DisjointObjectProperties", vec![subject, self.property()?])
            }
            (_, "InverseOf:") if is_property => ("InverseObjectProperties", vec![subject, self.property()?]),
            (_, "SubPropertyChain:") if is_property => (
                "SubObjectPropertyOf",
                vec![Node::call("ObjectPropertyChain", self.list("o", Self::property)?), subject],
            ),
            (_, "Characteristics:") if is_property && CHARACTERISTICS.contains(&self.tokens.peek()) => {
                return Ok((format!("{}ObjectProperty", self.tokens.take()), vec![subject]));
            }
            ("Individual:", "Types:") => ("ClassAssertion", vec![self.class()?, subject]),
            ("Individual:", "SameAs:") => ("SameIndividual", vec![subject, self.individual()?]),
            ("Individual:", "DifferentFrom:") => ("DifferentIndividuals", vec![subject, self.individual()?]),
            ("Individual:", "Facts:") => {
                let (is_denied, property) = (self.tokens.skip("not"), self.property()?);
                let value = self.value_of(&property)?;
                let keyword = match value {
                    _ if !is_denied => "ObjectPropertyAssertion",
                    Node::Term(Term::Literal(_)) => "NegativeDataPropertyAssertion",
                    _ => "NegativeObjectPropertyAssertion",
                };
                (keyword, vec![property, subject, value])
            }
            _ => return Err(fault(format!("`{frame}` cannot have `{section} {}`", self.tokens.peek()))),
        };
        Ok((keyword.to_owned(), arguments))
    }
}
