//! Triples as Turtle abbreviates them, in `DATA`, a head or a body.

use oxrdf::NamedNodeRef;
use oxrdf::vocab::rdf;

use super::parser::SrlParser;
use super::tokens::{Parsed, Token, TokenKind};
use crate::{Atom, SAME_AS, Slot, SrlError, reserved};

/// Where triples are written. Only a body may have paths, and `DATA` has no variables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Section {
    Data,
    Head,
    Body,
}

/// One step of a path.
struct PathStep {
    predicate: Slot,
    is_inverse: bool,
}

fn constant(iri: NamedNodeRef) -> Slot {
    Slot::Constant(iri.to_string())
}

/// Refuses a predicate or a class that is meant as a built-in of Notation3.
fn ordinary(name: Slot, token: Token) -> Parsed<Slot> {
    let iri = name.constant().and_then(|text| text.strip_prefix('<')?.strip_suffix('>'));
    let Some(iri) = iri.filter(|iri| reserved::is_reserved(iri)) else { return Ok(name) };
    Err(token.error(match reserved::meant(iri) {
        Some(meant @ reserved::VIOLATES) => SrlError::Misspelt(iri.to_owned(), meant),
        _ => SrlError::BuiltIn(format!("<{iri}>")),
    }))
}

impl SrlParser<'_> {
    /// Takes the triples of `DATA` or of a head, with their braces.
    pub(super) fn triples_in_braces(&mut self, part: Section) -> Parsed<Vec<Atom>> {
        let mut atoms = Vec::new();
        self.reader.expect("{")?;
        while !self.reader.next.is("}") {
            self.triples(part, &mut atoms)?;
            if !self.reader.accept(".") {
                break;
            }
        }
        if self.reader.accept("}") { Ok(atoms) } else { Err(self.reader.next.instead_of("`.` or `}`")) }
    }

    /// Takes a subject and all that is said of it.
    pub(super) fn triples(&mut self, part: Section, atoms: &mut Vec<Atom>) -> Parsed<()> {
        let before = atoms.len();
        let subject = self.node(part, atoms)?;
        if atoms.len() == before || self.is_at_verb() {
            self.properties(&subject, part, atoms)
        } else {
            Ok(())
        }
    }

    fn is_at_verb(&self) -> bool {
        let next = self.reader.next;
        next.is_iri() || next.kind == TokenKind::Variable || ["a", "^", "("].contains(&next.text)
    }

    fn properties(&mut self, subject: &Slot, part: Section, atoms: &mut Vec<Atom>) -> Parsed<()> {
        loop {
            let path = self.verb(part)?;
            loop {
                let (token, mut inner) = (self.reader.next, Vec::new());
                let mut object = self.node(part, &mut inner)?;
                if path.last().is_some_and(|step| step.predicate == constant(rdf::TYPE)) {
                    object = ordinary(object, token)?;
                }
                let mut from = subject.clone();
                for (number, step) in path.iter().enumerate() {
                    let to = if number + 1 == path.len() { object.clone() } else { self.anonymous() };
                    let mut atom = [std::mem::replace(&mut from, to.clone()), step.predicate.clone(), to];
                    if step.is_inverse {
                        atom.reverse();
                    }
                    atoms.push(atom);
                }
                atoms.append(&mut inner);
                if !self.reader.accept(",") {
                    break;
                }
            }
            let semicolons = std::iter::from_fn(|| self.reader.accept(";").then_some(())).count();
            if semicolons == 0 || !self.is_at_verb() {
                return Ok(());
            }
        }
    }

    fn verb(&mut self, part: Section) -> Parsed<Vec<PathStep>> {
        let token = self.reader.next;
        let predicate = match part {
            _ if token.kind == TokenKind::Variable => self.node(part, &mut Vec::new())?,
            Section::Body => return self.path(),
            Section::Data | Section::Head => self.predicate()?,
        };
        if matches!(&predicate, Slot::Constant(iri) if iri == SAME_AS) {
            return Err(token.error(SrlError::Equates));
        }
        Ok(vec![PathStep { predicate, is_inverse: false }])
    }

    fn predicate(&mut self) -> Parsed<Slot> {
        match self.reader.next {
            _ if self.reader.accept("a") => Ok(constant(rdf::TYPE)),
            token if token.is_iri() => ordinary(constant(self.reader.iri()?.as_ref()), token),
            token => Err(token.instead_of("a predicate")),
        }
    }

    fn path(&mut self) -> Parsed<Vec<PathStep>> {
        let mut path = Vec::new();
        loop {
            let is_inverse = self.reader.accept("^");
            let mut steps = if self.reader.accept("(") {
                let steps = self.nested(Self::path)?;
                self.reader.expect(")")?;
                steps
            } else {
                vec![PathStep { predicate: self.predicate()?, is_inverse: false }]
            };
            if is_inverse {
                steps.reverse();
                steps.iter_mut().for_each(|step| step.is_inverse ^= true);
            }
            path.append(&mut steps);
            if ["*", "+", "?", "|"].contains(&self.reader.next.text) {
                return Err(self.reader.next.error(SrlError::Path));
            }
            if !self.reader.accept("/") {
                return Ok(path);
            }
        }
    }

    /// Takes a subject or an object. What `[ … ]` or `( … )` says of it goes to `atoms`.
    fn node(&mut self, part: Section, atoms: &mut Vec<Atom>) -> Parsed<Slot> {
        let token = self.reader.next;
        if let Some(literal) = self.reader.accept_literal()? {
            return Ok(Slot::Constant(literal.to_string()));
        }
        if token.is_iri() {
            return Ok(constant(self.reader.iri()?.as_ref()));
        }
        self.reader.take();
        match (token.kind, part) {
            (TokenKind::Variable | TokenKind::Blank, Section::Body) => {
                self.variables.matched(token).map(Slot::Variable)
            }
            (TokenKind::Blank, _) => Ok(Slot::Variable(self.variables.named(token))),
            (TokenKind::Variable, Section::Head) => {
                self.head_variables.push(token);
                Ok(Slot::Variable(self.variables.named(token)))
            }
            (TokenKind::Variable, Section::Data) => {
                Err(token.instead_of("an IRI, a blank node or a literal"))
            }
            _ if token.is("(") => self.nested(|parser| parser.list(part, atoms)),
            _ if token.is("[") => {
                let node = self.anonymous();
                if !self.reader.next.is("]") {
                    self.nested(|parser| parser.properties(&node, part, atoms))?;
                }
                self.reader.expect("]").map(|()| node)
            }
            _ => Err(token.instead_of("a term")),
        }
    }

    fn list(&mut self, part: Section, atoms: &mut Vec<Atom>) -> Parsed<Slot> {
        let cell = |parser: &mut Self| {
            if parser.reader.accept(")") { constant(rdf::NIL) } else { parser.anonymous() }
        };
        let first = cell(self);
        let mut current = first.clone();
        while matches!(current, Slot::Variable(_)) {
            let member = self.node(part, atoms)?;
            atoms.push([current.clone(), constant(rdf::FIRST), member]);
            let next = cell(self);
            atoms.push([std::mem::replace(&mut current, next.clone()), constant(rdf::REST), next]);
        }
        Ok(first)
    }

    fn anonymous(&mut self) -> Slot {
        Slot::Variable(self.variables.anonymous())
    }
}
